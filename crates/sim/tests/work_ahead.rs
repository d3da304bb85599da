//! Segments reduce a window's last files without waiting for the pin, whatever has gone before. Every result is checked.

use xorcast_sim::{MainJob, run_main_job};

/// One box is late, and so is the pin.
#[track_caller]
fn assert_works_ahead(options: &str) {
    let job = MainJob::from_options(&format!("--segments 4 --boxes 8 --meters 4000 --spools --late-by 2 {options}"));
    let (outcome, figures) = run_main_job(&job, 0);
    assert_eq!(outcome.violation, None);
    assert!(figures.timeline.share_reduced_before_the_pin() > Some(0.4), "{figures}");
}

#[test]
fn under_a_leader_that_did_not_lead_the_window_before() {
    assert_works_ahead("--files 2 --file-gap 20 --windows 2 --strike-leader --leave-out 1 --storm-before 41");
}

#[test]
fn in_a_window_that_has_no_rounds() {
    assert_works_ahead("--files 1 --file-gap 20 --windows 2");
}
