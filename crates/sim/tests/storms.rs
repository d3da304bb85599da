//! Storms strike whole segments, and every window must have a result by its deadline.

use rayon::prelude::*;
use xorcast_model::Grid;
use xorcast_sim::{
    Promise, Scenario, island_scenario, overload_scenario, run_in_storm, run_on_islands, run_overloaded, storm_scenario,
};

fn check(seeds: Vec<u64>) {
    seeds
        .into_par_iter()
        .for_each(|seed| assert_eq!(run_in_storm(&storm_scenario(seed)).violation, None, "seed {seed}"));
}

#[test]
fn deadlines_are_kept_in_storms() {
    check((0..16).collect());
}

#[test]
fn islands_give_exact_live_results_and_every_row_counts_once_afterwards() {
    [6, 10, 14]
        .into_par_iter()
        .for_each(|seed| assert_eq!(run_on_islands(&island_scenario(seed)).violation, None, "seed {seed}"));
}

/// The leader is behind a bad uplink, a sound segment gets the blame, shards lie on a lossy one, and holders on a thin one.
#[test]
fn storms_that_once_broke_a_deadline() {
    check(vec![57, 140, 2020, 289, 374, 269, 1165, 31_196, 8_850_019, 9_950_236]);
}

#[test]
fn one_successor_gives_a_final_result_when_a_large_grid_loses_its_leader_at_the_close() {
    let mut scenario = Scenario { grid: Grid::uniform(12, 25), bits_per_second: 20_000_000, ..storm_scenario(0) };
    scenario.policy.faults_max = 12;
    assert_eq!(xorcast_sim::run_with_struck_close(&scenario).violation, None);
}

#[test]
fn known_issue_live_figures_behind_a_lossy_uplink_lack_its_own_segment() {
    let mut scenario = Scenario { grid: Grid::uniform(4, 3), ..storm_scenario(0) };
    scenario.policy.faults_max = 1;
    let broken = |loss| xorcast_sim::run_behind_lossy_uplink(&scenario, loss).violation.map(|it| it.promise);
    assert_eq!([0.0, 0.75, 1.0].map(broken), [None, Some(Promise::Progress), None]);
}

#[test]
fn a_flood_of_queries_costs_no_deadline() {
    assert_eq!(run_overloaded(&overload_scenario(0)).violation, None);
}

/// The deadlines are checked last, so all else has held: few elections and jobs, and final results afterwards.
#[test]
fn known_issue_windows_miss_their_deadlines_while_every_box_stalls() {
    let run = |seed| run_overloaded(&overload_scenario(seed)).violation.map(|it| it.to_string());
    let broken: Vec<_> = [2, 8_860_003].into_par_iter().filter_map(run).collect();
    assert!(!broken.is_empty() && broken.iter().all(|it| it.contains("missed their deadlines")), "{broken:?}");
}

#[test]
#[should_panic(expected = "has no result by its deadline")]
fn known_issue_a_storm_can_cost_a_deadline() {
    check(vec![52_033]);
}
