//! Windows without a record, and windows that must wait for a source.

use std::collections::BTreeSet;
use std::time::Duration;

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

fn declare_lost(window: Option<Window>) -> Command {
    intake(Intake::DeclareLost { whom: Whom::Box(NodeId(0)), window, before: nth(9), by: Stamp::default() })
}

/// Those of the `overdue` windows that wait for a box which has been up for so long.
fn awaited(state: &State, overdue: &[i64], up_for: Option<Duration>) -> Vec<Window> {
    let overdue = BTreeSet::from_iter(overdue.iter().copied().map(nth));
    Vec::from_iter(&state.windows_awaited(TABLE, &overdue, nth(10), |_| up_for) & &overdue)
}

#[test]
fn a_source_is_shown_to_owe_the_windows_for_which_nothing_came() {
    let owed = |loaded_unix_ms| {
        let dating = age(loaded_unix_ms, None, Spared::new());
        let state = after([vouched(nth(1), 1), vouched(nth(3), 2)].concat().into_iter().chain([dating]));
        Vec::from_iter(state.feeds(TABLE, nth(6), false)[0].shortfalls.iter().map(|&(window, _)| window))
    };
    assert_eq!(owed(0), [5, 4, 2].map(nth));
    assert_eq!(owed(5 * 900_000), [5, 2].map(nth), "no collector ran before a history was loaded");
}

#[test]
fn a_window_that_a_source_owes_outlasts_its_retention_until_it_is_given_up() {
    let unvouched = [push(nth(1), file(0, 1)), push(nth(3), file(0, 3))];
    let mut state = after(unvouched.into_iter().chain(vouched(nth(2), 2)).chain([expire(0)]));
    assert_eq!(awaited(&state, &[1, 2, 3], None), [1, 3].map(nth));
    assert_eq!(awaited(&state, &[1, 3], Some(Duration::MAX)), [1, 3].map(nth), "it has only just come back");
    let spared = [(TABLE.into(), awaited(&state, &[1, 2, 3], Some(Duration::MAX)).into_iter().collect())].into();
    state.apply(age(1 << 40, Some(10), spared)).unwrap();
    assert!(state.windows(TABLE, None, 9, false).iter().map(|it| it.window).eq([nth(3)]));
    assert_eq!(awaited(&state, &[3], Some(Duration::MAX)), [nth(3)]);
    state.apply(declare_lost(None)).unwrap();
    assert_eq!(awaited(&state, &[3], None), []);
}

#[test]
fn a_box_that_returns_has_a_whole_retention_to_send_its_older_receipts() {
    let state = after([push(nth(1), file(0, 1))].into_iter().chain(vouched(nth(2), 2)));
    let is_awaited = |up_s| !awaited(&state, &[1, 2], Some(Duration::from_secs(up_s))).is_empty();
    assert_eq!([0, DEFAULT_RETENTION_S - 1, DEFAULT_RETENTION_S].map(is_awaited), [true, true, false]);
}

#[test]
fn a_window_outlasts_its_retention_while_a_file_that_its_receipt_names_is_refused() {
    let ([_, receipt], sha256) = (vouched(nth(1), 1), Digest::of(&file(0, 1).content.0));
    let rejection =
        Rejection { name: "1.csv".into(), reason: "line 3".into(), windows: [nth(1)].into(), unpacked: None };
    let reject = intake(Intake::Reject { source: Source::new(NodeId(0), Source::INGEST), via: BOX, sha256, rejection });
    let mut state = after([push(nth(1), file(1, 2)), reject, receipt]);
    let by = Stamp::default;
    let stop = Intake::DeclareLost { whom: Whom::Box(NodeId(1)), window: None, before: nth(9), by: by() };
    state.apply(intake(stop)).unwrap();
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), [nth(1)]);
    state.apply(intake(Intake::Dismiss { window: nth(1), keep_rows: false, by: by() })).unwrap();
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), []);
}

#[test]
fn a_query_learns_who_has_not_vouched_for_the_time_before_the_first_receipt() {
    let mut state = after(vouched(nth(3), 1));
    let unvouched = |state: &State, from| state.windows_needed(TABLE, from..nth(4), nth(9)).unwrap().unvouched;
    assert_eq!(unvouched(&state, nth(1)), Some((nth(2), [NodeId(0)].into())));
    assert_eq!([nth(3), Window::EARLIEST].map(|from| unvouched(&state, from)), [None, unvouched(&state, nth(1))]);
    state.apply(declare_lost(None)).unwrap();
    assert_eq!(unvouched(&state, nth(1)), None);
}

#[test]
fn a_window_waits_for_a_box_that_went_away_before_a_receipt_named_its_late_rows() {
    let state = after(vouched(nth(1), 1).into_iter().chain([push(nth(1), file(0, 2))]));
    assert_eq!(awaited(&state, &[1], None), [nth(1)]);
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), []);
}

#[test]
fn windows_that_have_not_begun_push_out_none_that_is_owed() {
    let ahead = (100..1_200).map(|index| push(nth(index), file(0, index as u64)));
    let state = after(vouched(nth(0), 1).into_iter().chain([add(file(0, 2))]).chain(ahead));
    assert!(state.windows_awaited(TABLE, &[WINDOW].into(), nth(10), |_| None).contains(&WINDOW));
}
