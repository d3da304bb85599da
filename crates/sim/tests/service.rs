//! A short sweep of clusters in service. The program runs long ones, with `--service`.

use std::time::Duration;

use rayon::prelude::*;
use xorcast_model::Grid;
use xorcast_node::Policy;
use xorcast_sim::{Scenario, make_table_after, run, start_all_spools};

#[test]
fn the_first_seeds_keep_every_promise() {
    let failure =
        |seed| run(&Scenario::in_service(seed)).violation.map(|violation| format!("seed {seed}: {violation}"));
    assert_eq!((0..100).into_par_iter().filter_map(failure).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn the_first_seeds_with_announced_sources_keep_every_promise() {
    let seeds = (0..40).into_par_iter().map(|it| 1_000_000_000_000 + it);
    seeds.for_each(|seed| assert_eq!(run(&Scenario::in_service(seed)).violation, None, "seed {seed}"));
}

#[test]
fn seeds_that_once_waited_for_ever_keep_every_promise() {
    let seeds = [178, 273, 688, 751, 772, 779, 826, 851, 1_145, 1_330, 1_337, 1_492, 100_580, 105_214, 108_642];
    seeds.into_par_iter().for_each(|seed| assert_eq!(run(&Scenario::in_service(seed)).violation, None, "seed {seed}"));
}

#[test]
fn seeds_that_once_miscounted_set_aside_rows_keep_every_promise() {
    for seed in [133, 426] {
        assert_eq!(run(&Scenario::in_service(seed)).violation, None, "seed {seed}");
    }
}

#[test]
fn four_hundred_spools_can_start_at_once_on_a_thin_link() {
    [(5_000_000, true), (1_000_000, true), (1_000_000, false)].into_par_iter().for_each(start_four_hundred_spools);
}

fn start_four_hundred_spools((bits_per_second, is_table_late): (u64, bool)) {
    let grid = Grid::uniform(16, 25);
    let policy = Policy { faults_max: Policy::default_faults_max(&grid), ..Policy::default() };
    let conditions = Default::default();
    let outcome = start_all_spools(
        &Scenario { grid, policy, bits_per_second, conditions, ..Scenario::in_service(0) },
        is_table_late,
    );
    println!("{}", outcome.events.join("\n"));
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_seed_replays_exactly() {
    (100..110).into_par_iter().for_each(|seed| {
        let scenario = Scenario::in_service(seed);
        let elsewhere = std::thread::scope(|scope| scope.spawn(|| run(&scenario)).join().unwrap());
        assert!(elsewhere.events.len() > 30);
        assert_eq!(run(&scenario), elsewhere, "seed {seed}");
    });
}

/// Some box then reads the log's position just before the table is made, and the table just after.
#[test]
fn a_table_may_be_made_at_any_moment_of_the_spools_polling() {
    let (grid, round_trip_between_segments) = (Grid::uniform(3, 1), Duration::from_millis(100));
    let (policy, conditions) = (Policy { faults_max: 1, ..Policy::default() }, Default::default());
    let scenario = Scenario { grid, policy, conditions, round_trip_between_segments, ..Scenario::in_service(0) };
    (0..16).into_par_iter().map(|step| step * round_trip_between_segments / 2).for_each(|delay| {
        assert_eq!(make_table_after(&scenario, Duration::from_secs(3) + delay), None, "after {delay:?}");
    });
}

#[test]
fn streams_lose_no_row_and_no_window_is_final_without_one() {
    let check = |seed| xorcast_sim::run_streams(&xorcast_sim::streams_scenario(seed)).violation;
    // From 1,000 on, a box is put back on an older copy of its disk. From 2,000 on, sources and commands are varied.
    (0..8)
        .chain([39, 7_300_003])
        .chain(1_000..1_004)
        .chain(2_000..2_007)
        // In these, the first write that some box got was mostly of wrong clocks.
        .chain([2_043, 2_063, 2_072, 2_073, 2_077, 2_086])
        // Wrong clocks stood at the edge of a gap, or had rows on a disk that was lost at once.
        .chain([2_041, 2_200, 2_272, 2_357, 2_360])
        .par_bridge()
        .for_each(|seed| assert_eq!(check(seed), None, "seed {seed}"));
}

#[test]
fn nor_with_very_slow_clocks_alters_that_change_values_drains_and_damaged_pages() {
    let run = |seed| xorcast_sim::run_streams(&xorcast_sim::streams_scenario(seed));
    let outcomes: Vec<_> = (500_010..500_022).into_par_iter().map(|seed| (seed, run(seed))).collect();
    outcomes.iter().for_each(|(seed, it)| assert_eq!(it.violation, None, "seed {seed}"));
    for event in ["alters that changed values", "drained boxes switched off", "pages damaged"] {
        assert!(outcomes.iter().any(|(_, it)| it.counts.contains_key(event)), "no {event}");
    }
}
