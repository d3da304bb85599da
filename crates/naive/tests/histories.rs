//! About half a minute of histories on four cores. The program plays more.

use rayon::prelude::*;
use xorcast_naive::play_seed;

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
