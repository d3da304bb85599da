//! A short sweep of clusters in service. The program runs long ones, with `--service`.

use rayon::prelude::*;
use xorcast_sim::{Scenario, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    let failure =
        |seed| run(&Scenario::in_service(seed)).violation.map(|violation| format!("seed {seed}: {violation}"));
    assert_eq!((0..100).into_par_iter().filter_map(failure).collect::<Vec<_>>(), [""; 0]);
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
