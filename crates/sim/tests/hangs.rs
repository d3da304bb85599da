//! One box's disk, pool or service never answers, while its pings do. The window must have its result by the deadline.

use std::time::Duration;

use rayon::prelude::*;
use xorcast_sim::{MainJob, run_main_job};

const DEADLINE_S: u64 = 30;
const GRID: &str = "--segments 4 --boxes 3 --meters 4000";
const PARTS: [&str; 6] = ["disk", "brief", "heavy", "planning", "decoding", "scheduling"];
/// All that the main job calls.
const SERVICES: [u8; 25] =
    [9, 11, 16, 17, 20, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 38, 41, 42, 45, 46, 58, 82, 113, 170];

/// Those with which the result is late or wrong.
fn failures(grid: &str, places: &[&str], hangs: impl Iterator<Item = String>) -> Vec<String> {
    let cases = Vec::from_iter(hangs.flat_map(|hang| places.iter().map(move |place| format!("--hang {hang} {place}"))));
    let fails = |case: &String| {
        let options = format!("{grid} --files 3 --deadline {DEADLINE_S} --patience {DEADLINE_S} {case}");
        let (outcome, figures) = run_main_job(&MainJob::from_options(&options), 0);
        outcome.violation.is_some() || figures.first_result.is_none_or(|it| it > Duration::from_secs(DEADLINE_S))
    };
    cases.into_par_iter().filter(fails).collect()
}

fn each_hang() -> impl Iterator<Item = String> {
    let since_a_window = PARTS.map(|part| format!("{part} --windows 2 --hang-before 40"));
    PARTS.map(String::from).into_iter().chain(since_a_window).chain(SERVICES.map(|it| it.to_string()))
}

#[test]
fn a_window_has_its_result_in_time_whatever_hangs_on_a_delegate_an_importer_or_an_owner() {
    assert_eq!(failures(GRID, &["--hang-on 0", "--hang-on 1", "--hang-on 2"], each_hang()), [""; 0]);
}

/// Each has the only whole copy of half of the segment's input.
#[test]
fn a_window_has_its_result_in_time_though_one_of_two_boxes_hangs() {
    let hangs = PARTS.map(String::from).into_iter();
    assert_eq!(failures("--segments 5 --boxes 2", &["--hang-on 0", "--hang-on 1"], hangs), [""; 0]);
}

/// Each wait for it takes 3 s or more to stall, and they follow each other.
#[test]
fn known_issue_a_hung_pool_can_cost_a_short_deadline() {
    let options = "--segments 4 --boxes 3 --files 3 --deadline 15 --hang brief --hang-on 0";
    let (outcome, figures) = run_main_job(&MainJob::from_options(options), 0);
    assert!(outcome.violation.is_none() && figures.first_result.is_some_and(|it| it.as_secs() >= 15), "{figures}");
}

#[test]
fn a_window_has_its_result_in_time_whatever_hangs_on_the_leader() {
    assert_eq!(failures(GRID, &[""], each_hang()), [""; 0]);
}

#[test]
fn a_leader_that_hangs_does_not_win_the_election_after_its_hand_over() {
    let options = "--segments 3 --boxes 8 --files 3 --patience 60 --hang brief";
    let (outcome, figures) = run_main_job(&MainJob::from_options(options), 0);
    assert!(outcome.violation.is_none() && figures.terms == 2, "{figures}");
}
