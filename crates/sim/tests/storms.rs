//! Storms strike whole segments, and every window must have a result by its deadline.

use rayon::prelude::*;
use xorcast_model::Grid;
use xorcast_sim::{
    Scenario, island_scenario, overload_scenario, run_in_storm, run_on_islands, run_overloaded, storm_scenario,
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

#[test]
fn a_side_that_keeps_the_log_with_too_few_boxes_to_store_a_file_has_live_figures() {
    assert_eq!(run_on_islands(&island_scenario(3_100_042)).violation, None);
}

/// The leader is behind a bad uplink, a sound segment gets the blame, shards lie on a lossy one, and holders on a thin one.
#[test]
fn storms_that_once_broke_a_deadline() {
    check(vec![57, 140, 2020, 289, 374, 269, 1165, 31_196, 8_850_019, 9_950_236]);
}

#[test]
fn a_leader_behind_a_lossy_uplink_leaves_a_successor() {
    check(vec![4_100_038, 4_100_230, 4_100_284]);
}

#[test]
fn one_successor_gives_a_final_result_when_a_large_grid_loses_its_leader_at_the_close() {
    let mut scenario = Scenario { grid: Grid::uniform(12, 25), bits_per_second: 20_000_000, ..storm_scenario(0) };
    scenario.policy.faults_max = 12;
    assert_eq!(xorcast_sim::run_with_struck_close(&scenario).violation, None);
}

#[test]
fn the_open_window_keeps_its_slots_when_segments_return_with_a_backlog() {
    let run = |seed| xorcast_sim::run_with_backlog(&xorcast_sim::backlog_scenario(seed)).violation;
    (0..2).into_par_iter().for_each(|seed| assert_eq!(run(seed), None, "seed {seed}"));
}

/// With three voters, that storm stops the log. The island's first box is behind the lossy uplink.
#[test]
fn a_lossy_segment_does_not_hold_up_the_live_figures_of_its_island() {
    let mut scenario = xorcast_sim::backlog_scenario(0);
    scenario.policy.faults_max = 1;
    let run = |loss| xorcast_sim::run_with_backlog_at(&scenario, loss).violation;
    [1.0, 0.8].into_par_iter().for_each(|loss| assert_eq!(run(loss), None, "{loss}"));
}

#[test]
fn live_figures_behind_a_lossy_uplink_have_its_own_segment() {
    let mut scenario = Scenario { grid: Grid::uniform(4, 3), ..storm_scenario(0) };
    scenario.policy.faults_max = 1;
    let broken = |loss| xorcast_sim::run_behind_lossy_uplink(&scenario, loss).violation.map(|it| it.promise);
    assert_eq!([0.0, 0.3, 0.5, 0.65, 0.75, 0.85, 0.95, 1.0].map(broken), [None; 8]);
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
fn a_job_does_without_a_list_of_files_that_is_left_only_behind_a_thin_uplink() {
    check(vec![52_033]);
}

#[test]
fn a_refused_candidate_does_not_wait_for_a_voter_behind_a_lossy_uplink() {
    check(vec![52_154]);
}

#[test]
fn a_leader_that_was_cut_off_for_a_moment_leaves_out_no_sound_files() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario { grid: Grid::uniform(4, 4), ..storm_scenario(seed) };
        scenario.policy.faults_max = 1;
        assert_eq!(xorcast_sim::run_with_cut_leader(&scenario).violation, None, "seed {seed}");
    });
}
