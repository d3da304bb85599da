//! The windows that `doctor` names.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, run, set, withdraw};

fn troubles(state: &State) -> Vec<(Window, TroubleKind)> {
    state.troubles().into_iter().map(|it| (it.window, it.kind)).collect()
}

fn with_two_files() -> State {
    after([vouched(nth(1), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1))]))
}

fn submit(state: &mut State) {
    apply(state, [Command::Submit(Submission { schedule: Some("load".into()), ..submission("j") })]);
}

fn write_off(id: u64) -> Command {
    let (windows, lost) = ([nth(1)].into(), [ObjectId(id)].into());
    intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() })
}

#[test]
fn a_window_that_a_moved_collector_owes_is_named_until_it_is_excused() {
    let (mut state, via, by) = (with_two_files(), NodeId(1), Stamp::default());
    run(&mut state, "load", nth(1));
    let (source, window, seen) = (Source::new(via, Source::INGEST), nth(2), Position::MAX);
    let receipt = Intake::Receipt { source: source.clone(), window, via, is_pushed: true, seen, files: Vec::new() };
    apply(&mut state, [intake(Intake::StopFeeding { whom: Whom::Box(BOX), by: by.clone() }), intake(receipt)]);
    assert_eq!(troubles(&state), []);
    apply(&mut state, [withdraw(nth(1), 2)]);
    run(&mut state, "load", nth(1));
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Newcomer(source, nth(1)))]);
    apply(&mut state, [intake(Intake::DeclareLost { whom: Whom::Box(via), window: None, before: nth(2), by })]);
    assert_eq!(troubles(&state), []);
}

#[test]
fn an_expired_window_is_named_if_its_result_is_void_and_not_if_it_is_provisional() {
    let mut state = with_two_files();
    apply(&mut state, [push(nth(0), file(0, 3))]);
    assert_eq!([0, 1].map(|it| run(&mut state, "load", nth(it)).is_provisional()), [true, false]);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!(troubles(&state), []);
    apply(&mut state, [push(nth(1), file(0, 2)), withdraw(nth(1), 2), expire(1 << 42), expire(1 << 43)]);
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Expired(nth(1)))]);
}

#[test]
fn conflicting_rows_are_named_behind_any_number_of_jobs_until_they_expire() {
    let mut state = with_two_files();
    submit(&mut state);
    let stats = JobStats { counts: [("conflicting_rows".into(), 3)].into(), ..JobStats::default() };
    let output = Output { parts: Vec::new() };
    apply(&mut state, [Command::Commit { job: "j".into(), attempt: 1, output, stats, unix_ms: 0, yardstick: None }]);
    for index in 3..400 {
        apply(&mut state, vouched(nth(index), index as u64));
        run(&mut state, "load", nth(index));
    }
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::ConflictingRows(3))]);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!(troubles(&state), []);
}

#[test]
fn a_void_result_whose_rerun_was_cancelled_is_named() {
    let mut state = with_two_files();
    run(&mut state, "load", nth(1));
    apply(&mut state, [withdraw(nth(1), 2)]);
    submit(&mut state);
    assert_eq!(troubles(&state), []);
    apply(&mut state, [cancel()]);
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Cancelled("j".into()))]);
}

#[test]
fn a_provisional_result_gives_way_when_its_files_are_written_off() {
    let mut state = after(vouched(nth(1), 1).into_iter().chain([push(nth(1), file(0, 2)), load(nth(1))]));
    let result = run(&mut state, "load", nth(1));
    apply(&mut state, [write_off(2)]);
    assert!(result.is_provisional() && !state.lacks_input_of(&result));
    assert!(!run(&mut state, "load", nth(1)).is_provisional());
}

#[test]
fn a_final_result_outlasts_a_write_off_and_is_named_once_it_lacks_later_rows() {
    let mut state = with_two_files();
    let result = run(&mut state, "load", nth(1));
    apply(&mut state, [write_off(1), write_off(2)]);
    assert!(state.lacks_input_of(&result));
    assert_eq!(troubles(&state), []);
    apply(&mut state, vouched(nth(1), 3));
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::InputIsGone)]);
}

#[test]
fn a_running_job_is_known_to_have_written_off_input_whatever_has_come_since() {
    let mut state = with_two_files();
    submit(&mut state);
    for (command, expected) in
        [(add(file(0, 3)), false), (write_off(3), false), (add(file(0, 4)), false), (write_off(2), true)]
    {
        apply(&mut state, [command]);
        assert_eq!(state.has_written_off_input(&state.job("j").unwrap()), expected);
    }
}

#[test]
fn a_window_whose_only_job_failed_is_named_behind_later_results_while_it_has_input() {
    let mut state = with_two_files();
    apply(&mut state, vouched(nth(2), 3));
    run(&mut state, "load", nth(2));
    submit(&mut state);
    let error = JobError::Query("division by zero".into());
    apply(&mut state, [Command::Fail { job: "j".into(), attempt: 1, error, unix_ms: 0 }]);
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Failed("j".into()))]);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!(troubles(&state), []);
}

#[test]
fn an_outdated_result_is_named_if_its_lookback_has_expired() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([expire(0), set("load", &[TABLE], nth(1), 900, 900)]));
    apply(&mut state, vouched(nth(1), 2));
    assert!(!run(&mut state, "load", nth(1)).is_provisional());
    apply(&mut state, [expire(1 << 40)]);
    assert_eq!(troubles(&state), []);
    apply(&mut state, vouched(nth(1), 3));
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Expired(nth(0)))]);
}

#[test]
fn later_rows_do_not_make_up_for_a_file_that_was_written_off_but_that_file_does() {
    let mut state = with_two_files();
    let result = run(&mut state, "load", nth(1));
    apply(&mut state, [write_off(1)].into_iter().chain([3, 4].into_iter().flat_map(|id| vouched(nth(1), id))));
    assert!(state.lacks_input_of(&result));
    apply(&mut state, [push(nth(1), File { objects: vec![object(9)], ..file(0, 1) })]);
    assert!(!state.lacks_input_of(&result));
}

#[test]
fn a_gap_in_the_lookback_is_named_and_not_the_window_that_reads_it() {
    let files = vec![delivery("@load", vec![(nth(1), file(0, 1))])];
    let mut state = after([intake(Intake::Load { files, by: Stamp::default() }), set("s", &[TABLE], nth(1), 900, 900)]);
    run(&mut state, "s", nth(1));
    assert_eq!(troubles(&state), [(nth(1), TroubleKind::Sourceless(TABLE.into(), Some(nth(0))))]);
}
