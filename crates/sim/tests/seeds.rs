//! A short sweep. The program runs long ones.

use rayon::prelude::*;
use xorcast_sim::{Scenario, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    let failure = |seed| run(&Scenario::from_seed(seed)).violation.map(|violation| format!("seed {seed}: {violation}"));
    assert_eq!((0..100).into_par_iter().filter_map(failure).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn an_output_is_stored_on_the_last_boxes_though_they_are_far() {
    let round_trip_between_segments = std::time::Duration::from_millis(400);
    assert_eq!(run(&Scenario { round_trip_between_segments, ..Scenario::from_seed(59) }).violation, None);
}

#[test]
fn files_are_ingested_over_long_round_trips() {
    let round_trip_between_segments = std::time::Duration::from_millis(400);
    assert_eq!(run(&Scenario { round_trip_between_segments, ..Scenario::from_seed(9) }).violation, None);
}
