//! The main job on boxes that are short of processor time. Every result is checked.

use std::time::Duration;

use xorcast_sim::{Figures, MainJob, run_main_job};

/// A grid that has to work for longer than its files leave it.
const HURRIED: &str = "--segments 3 --boxes 8 --files 8 --file-gap 3 --patience 60";

fn figures(options: &str) -> Figures {
    let (outcome, figures) = run_main_job(&MainJob::from_options(options), 0);
    assert_eq!(outcome.violation, None);
    figures
}

fn is_final_within(figures: &Figures, seconds: u64) -> bool {
    figures.final_result.is_some_and(|it| it < Duration::from_secs(seconds))
}

#[test]
fn a_strike_at_the_close_costs_one_term_and_one_job() {
    let figures = figures("--segments 2 --files 3 --faults 6 --strike-leader");
    assert!(is_final_within(&figures, 5) && (figures.terms, figures.jobs) == (2, 1), "{figures}");
}

#[test]
fn a_grid_that_is_short_of_processor_time_keeps_its_leader() {
    let figures = figures(&format!("{HURRIED} --cores 0.05"));
    assert!(is_final_within(&figures, 30) && figures.needless_changes == 0, "{figures}");
}

#[test]
fn a_stall_just_before_the_close_moves_no_lead() {
    let figures = figures("--segments 3 --boxes 8 --files 6 --file-gap 3 --stall-leader 8,1");
    assert!(is_final_within(&figures, 5) && figures.needless_changes == 0, "{figures}");
}

/// Sound segments were called poor, which ended rounds and jobs: 3 jobs and 44 s.
#[test]
fn segments_that_stall_or_choke_for_a_moment_cost_no_job() {
    let job = MainJob::from_options("--segments 6 --boxes 8 --files 5 --file-gap 6 --hiccups 5 --cores 0.1");
    let (outcome, figures) = run_main_job(&job, 2);
    assert!(outcome.violation.is_none() && is_final_within(&figures, 20) && figures.jobs == 1, "{figures}");
}

/// They were polled and pinged, and their boxes missed files that were then shuffled: 1.9 times the usual air.
#[test]
fn starved_segments_get_little_more_to_do_than_the_others() {
    let figures = figures("--segments 6 --files 3 --file-gap 10 --spools --cores 0.16 --starved 2 --starved-share 0.2");
    let (starved, usual) = (figures.starved.expect("two are"), figures.usual);
    assert!(figures.jobs == 1 && starved.air < usual.air * 3 / 2 && starved.calls < usual.calls * 2, "{figures}");
}

/// A revision for each few files of the backlog would take the processors from the rest of them.
#[test]
fn an_overloaded_grid_runs_a_window_again_only_when_its_backlog_is_in() {
    let figures = figures(&format!("{HURRIED} --cores 0.03"));
    assert!(is_final_within(&figures, 60) && (figures.jobs, figures.needless_changes) == (2, 0), "{figures}");
}
