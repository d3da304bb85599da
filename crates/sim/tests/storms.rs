//! Storms strike whole segments, and every window must have a result by its deadline.

use rayon::prelude::*;
use xorcast_sim::{island_scenario, run_in_storm, run_on_islands, storm_scenario};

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
