//! A short sweep of rounds whose input changes under them. The program runs long ones, with `--rounds`.

use rayon::prelude::*;
use xorcast_sim::{Emphasis, Scenario, run_in_service};

#[test]
fn rounds_survive_every_upset_and_results_still_build_on_them() {
    let run = |seed| (seed, run_in_service(&Scenario::for_rounds(seed), Emphasis::Rounds));
    let outcomes: Vec<_> = (0..40).into_par_iter().map(run).collect();
    outcomes.iter().for_each(|(seed, it)| assert_eq!(it.violation, None, "seed {seed}"));
    for upset in [
        "Withdrawal",
        "LateRows",
        "NewLookup",
        "NewSql",
        "NoRoute",
        "Failover",
        "PausedBox",
        "SegmentAway",
        "ForcedRecovery",
    ] {
        let event = format!("results: built on rounds, in a window with {upset}");
        assert!(outcomes.iter().any(|(_, it)| it.counts.contains_key(&event)), "no {event}");
    }
}
