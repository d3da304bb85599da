//! A seed of any kind replays exactly. A run's last event has a digest of every frame and its time.

use std::ops::Range;

use rayon::prelude::*;
use xorcast_sim::*;

/// A fresh thread has other hash keys and empty caches.
fn check(seeds: Range<u64>, play: impl Fn(u64) -> Outcome + Sync) {
    seeds.into_par_iter().for_each(|seed| {
        let elsewhere = std::thread::scope(|scope| scope.spawn(|| play(seed)).join().unwrap());
        assert!(elsewhere.events.last().is_some_and(|it| it.contains("digest")), "{:?}", elsewhere.violation);
        let here = play(seed);
        assert_eq!(here.events.iter().zip(&elsewhere.events).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(here, elsewhere, "seed {seed}");
    });
}

#[test]
fn jobs() {
    check(100..120, |seed| run(&Scenario::from_seed(seed)));
}

#[test]
fn service() {
    check(0..12, |seed| run(&Scenario::in_service(seed)));
}

#[test]
fn storms() {
    check(0..3, |seed| run_in_storm(&storm_scenario(seed)));
}

#[test]
fn islands() {
    check(0..2, |seed| run_on_islands(&island_scenario(seed)));
}

#[test]
fn streams() {
    check(0..4, |seed| run_streams(&streams_scenario(seed)));
}

#[test]
fn queries() {
    check(0..1, |seed| run_overloaded(&overload_scenario(seed)));
}

#[test]
fn main_job() {
    let job = MainJob::from_options("--segments 2 --boxes 8 --files 4 --faults 2 --strike-leader --field-links");
    check(0..2, |seed| run_main_job(&job, seed).0);
}

#[test]
fn main_job_on_several_threads() {
    let job = MainJob::from_options("--segments 5 --boxes 4 --files 3 --faults 1 --strike-leader --threads 3");
    check(0..2, |seed| run_main_job(&job, seed).0);
}
