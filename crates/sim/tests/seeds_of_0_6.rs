//! Seeds that broke a promise with release 0.6.0.

use rayon::prelude::*;
use xorcast_sim::{Outcome, Scenario};

fn check(scenario: fn(u64) -> Scenario, run: fn(&Scenario) -> Outcome, seeds: &[u64]) {
    let failure = |&seed: &u64| run(&scenario(seed)).violation.map(|violation| format!("seed {seed}: {violation}"));
    assert_eq!(seeds.par_iter().filter_map(failure).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn an_acknowledged_file_is_listed_and_left_out_only_with_a_cause() {
    check(Scenario::in_service, xorcast_sim::run, &[8_830_222, 9_930_656, 9_931_062, 9_931_075, 9_931_373]);
}

#[test]
fn rows_that_were_set_aside_are_counted_rightly() {
    check(Scenario::in_service, xorcast_sim::run, &[7_300_030, 8_830_130, 8_830_179, 9_930_038]);
}

#[test]
fn a_storm_costs_no_deadline() {
    check(xorcast_sim::storm_scenario, xorcast_sim::run_in_storm, &[9_950_287]);
}

#[test]
fn an_island_has_a_live_result() {
    check(xorcast_sim::island_scenario, xorcast_sim::run_on_islands, &[9_940_008]);
}
