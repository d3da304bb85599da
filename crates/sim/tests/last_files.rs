//! The way of a window's last files, on boxes that are short of processor time at the close. Every result is checked.

use std::time::Duration;

use xorcast_sim::{Figures, MainJob, run_main_job};

fn figures(options: &str) -> Figures {
    let job = MainJob::from_options(&format!("--files 4 --file-gap 8 --spools --faults 3% {options}"));
    let (outcome, figures) = run_main_job(&job, 0);
    assert_eq!(outcome.violation, None);
    figures
}

#[test]
fn a_new_leader_pins_no_job_without_the_files_of_boxes_that_lag() {
    let figures = figures("--strike-leader --cores 0.045 --laggards 2");
    assert_eq!((figures.terms, figures.jobs), (2, 1), "{figures}");
}

/// Each gatherer and each keeper straggled in its turn, and others were asked in their place: 12 s.
#[test]
fn boxes_that_are_all_busy_do_not_ask_ever_more_of_each_other() {
    let figures = figures("--cores 0.035");
    assert!(figures.final_result.is_some_and(|it| it < Duration::from_secs(9)), "{figures}");
}
