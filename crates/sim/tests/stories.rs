//! What failing seeds came down to. Seeds shift with every change, so these are scripted.

use rayon::prelude::*;
use xorcast_model::Grid;
use xorcast_node::Policy;
use xorcast_sim::{Emphasis, Outcome, Regime, Scenario, lose_voters_after_a_restart, run_in_service};

/// Gives how often the event came up.
fn check(seeds: u64, event: &str, run: impl Fn(u64) -> Outcome + Sync) -> u64 {
    let outcomes: Vec<_> = (0..seeds).into_par_iter().map(&run).collect();
    let failures =
        outcomes.iter().enumerate().filter_map(|(seed, it)| Some(format!("{seed}: {}", it.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
    outcomes.iter().filter_map(|it| it.counts.get(event)).sum()
}

fn on(grid: Grid, faults_max: u8, regime: Regime, usual: Scenario) -> Scenario {
    Scenario { grid, regime, policy: Policy { faults_max, ..Policy::default() }, ..usual }
}

#[test]
fn s_voters_may_die_once_those_that_restarted_have_recovered() {
    let scenario = |seed| on(Grid::uniform(1, 6), 2, Regime::Within, Scenario::from_seed(seed));
    assert_eq!(check(16, "fault: Crash", |seed| lose_voters_after_a_restart(&scenario(seed))), 32);
}

#[test]
fn voters_that_are_set_apart_leave_out_only_what_their_side_cannot_read() {
    let scenario = |seed| on(Grid::uniform(2, 4), 1, Regime::Storm, Scenario::in_service(seed));
    assert!(check(8, "files left out", |seed| run_in_service(&scenario(seed), Emphasis::VotersApart)) > 0);
}

#[test]
fn a_lost_file_that_is_sent_again_is_soon_read() {
    let scenario = |seed| on(Grid::uniform(2, 4), 3, Regime::Amnesia, Scenario::in_service(seed));
    assert!(check(24, "files left out", |seed| run_in_service(&scenario(seed), Emphasis::LongCalm)) > 0);
}
