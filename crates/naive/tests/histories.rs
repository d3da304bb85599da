//! About half a minute of histories on four cores. The program plays more.

use rayon::prelude::*;
use xorcast_input::Rules;
use xorcast_naive::rows::{self, Rule};
use xorcast_naive::{loads, play_seed};

const SEEDS: u64 = 8_000;

#[test]
fn the_state_agrees_with_the_model_and_keeps_its_promise() {
    let played: Result<Vec<_>, _> = (0..SEEDS).into_par_iter().map(play_seed).collect();
    let counts = played.unwrap_or_else(|failure| panic!("{}", failure.shrunk()));
    // Histories in which nothing becomes final would check little.
    for outcome in ["jobs: final", "roll-ups: final", "final after an expiry", "final after a forced recovery"] {
        let times: u64 = counts.iter().filter_map(|counts| counts.get(outcome)).sum();
        assert!(times > SEEDS / 50, "{outcome}: {times}");
    }
    let ended_early = counts.iter().filter(|counts| counts.contains_key(xorcast_naive::ENDED_EARLY)).count();
    assert!(ended_early as f64 <= SEEDS as f64 * xorcast_naive::ENDED_EARLY_SHARE_MAX, "{ended_early} ended early");
}

#[test]
fn acknowledged_rows_stay_and_count_once_and_withdrawn_ones_stay_out() {
    let played: Result<Vec<_>, _> =
        (0..SEEDS).into_par_iter().map(|seed| rows::play_seed(seed, Rules::default())).collect();
    let counts = played.unwrap_or_else(|breach| panic!("{}", breach.story));
    for outcome in [
        "acknowledged files that came again",
        "final rows of collectors",
        "final rows of loads",
        "final rows of streams",
    ] {
        let histories = counts.iter().filter(|counts| counts.contains_key(outcome)).count() as u64;
        assert!(histories > SEEDS / 50, "{outcome}: {histories}");
    }
}

#[test]
fn the_same_checks_find_the_faults_of_version_1() {
    for rule in [Rule::RowsStay, Rule::RowsCountOnce, Rule::WithdrawnRowsStayOut] {
        let breaks_it = |seed| rows::play_seed(seed, Rules::V1).is_err_and(|breach| breach.rule == rule);
        assert!((0..SEEDS).into_par_iter().any(breaks_it), "{rule:?}");
    }
}

#[test]
fn a_withdrawn_load_is_owed_until_a_later_word() {
    let played: Result<Vec<_>, _> = (0..SEEDS).into_par_iter().map(loads::play_seed).collect();
    let counts = played.unwrap_or_else(|story| panic!("{story}"));
    for outcome in ["windows in debt", "whole after a withdrawal"] {
        assert!(counts.iter().filter(|counts| counts[outcome] > 0).count() as u64 > SEEDS / 10, "{outcome}");
    }
}
