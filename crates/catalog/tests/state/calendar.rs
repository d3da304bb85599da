//! Windows without a record, and windows that must wait for a source.

use std::collections::BTreeSet;
use std::time::Duration;

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, ranked, run};

fn declare_lost(window: Option<Window>) -> Command {
    intake(Intake::DeclareLost { node: NodeId(0), source: None, window, before: nth(9), by: Stamp::default() })
}

/// Those of the `overdue` windows that wait for a box which has been up for so long.
fn awaited(state: &State, overdue: &[i64], up_for: Option<Duration>) -> Vec<Window> {
    let overdue = BTreeSet::from_iter(overdue.iter().copied().map(nth));
    Vec::from_iter(&state.windows_awaited(TABLE, &overdue, nth(10), |_| up_for) & &overdue)
}

#[test]
fn a_source_is_shown_to_owe_the_windows_for_which_nothing_came() {
    let owed = |loaded_unix_ms| {
        let dating = Command::Age { agreed_unix_ms: loaded_unix_ms, default_retention_s: None };
        let state = after([vouched(nth(1), 1), vouched(nth(3), 2)].concat().into_iter().chain([dating]));
        Vec::from_iter(state.feeds(TABLE, nth(6))[0].shortfalls.iter().map(|&(window, _)| window))
    };
    assert_eq!(owed(0), [5, 4, 2].map(nth));
    assert_eq!(owed(5 * 900_000), [5, 2].map(nth), "no collector ran before a history was loaded");
}

#[test]
fn a_window_that_is_declared_lost_gets_a_final_empty_result() {
    for window in [None, Some(nth(2))] {
        let mut state = after([vouched(nth(1), 1), vouched(nth(3), 2)].concat().into_iter().chain([load(nth(1))]));
        let due = |state: &State| state.scheduled_windows(&ranked(state, "load"), nth(9));
        assert_eq!(due(&state), [3, 1].map(nth));
        state.apply(declare_lost(window)).unwrap();
        assert_eq!(due(&state), [3, 2, 1].map(nth));
        assert!(!run(&mut state, "load", nth(2)).is_provisional());
    }
}

#[test]
fn a_window_that_a_source_owes_outlasts_its_retention_until_it_is_given_up() {
    let unvouched = [push(nth(1), file(0, 1)), push(nth(3), file(0, 3))];
    let mut state = after(unvouched.into_iter().chain(vouched(nth(2), 2)).chain([expire(0)]));
    assert_eq!(awaited(&state, &[1, 2, 3], None), [1, 3].map(nth));
    assert_eq!(awaited(&state, &[1, 3], Some(Duration::MAX)), [1, 3].map(nth), "it has only just come back");
    let spared = [(TABLE.into(), awaited(&state, &[1, 2, 3], Some(Duration::MAX)).into_iter().collect())].into();
    state.apply(Command::AgeSparing { agreed_unix_ms: 1 << 40, default_retention_s: 10, spared }).unwrap();
    assert!(state.windows(TABLE, None, 9).iter().map(|it| it.window).eq([nth(3)]));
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
    let rejection = Rejection { name: "1.csv".into(), reason: "line 3".into(), windows: [nth(1)].into() };
    let reject = intake(Intake::Reject { source: Source::new(NodeId(0), Source::INGEST), sha256, rejection });
    let mut state = after([push(nth(1), file(1, 2)), reject, receipt]);
    let by = Stamp::default;
    let stop = Intake::DeclareLost { node: NodeId(1), source: None, window: None, before: nth(9), by: by() };
    state.apply(intake(stop)).unwrap();
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), [nth(1)]);
    state.apply(intake(Intake::Dismiss { window: nth(1), by: by() })).unwrap();
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), []);
}

#[test]
fn rows_that_expire_without_reaching_a_result_stay_among_its_later_rows() {
    let mut state = after(vouched(nth(1), 1).into_iter().chain([load(nth(1))]));
    let id = run(&mut state, "load", nth(1)).id;
    for (round, file_id) in [(1, 2), (2, 3)] {
        apply(&mut state, [push(nth(1), file(0, file_id)), expire(round << 40), expire(round << 41)]);
        assert!(state.windows(TABLE, None, 1).is_empty());
        assert_eq!(state.job(&id).unwrap().since_pin.later_rows, 5 * round as u64);
    }
}

#[test]
fn an_expired_window_that_is_called_whole_replaces_no_result_that_read_more() {
    let mut state = after([vouched(nth(1), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1))]));
    let result = run(&mut state, "load", nth(1));
    apply(&mut state, [expire(1 << 40), expire(1 << 41), push(nth(1), file(0, 3))]);
    state.apply(intake(Intake::Dismiss { window: nth(1), by: Stamp::default() })).unwrap();
    assert!(state.lacks_expired_input(&result));
    apply(&mut state, [push(nth(1), file(0, 4)), declare_lost(None)]);
    assert!(state.lacks_expired_input(&result), "as many rows may be other ones");
    apply(&mut state, vouched(nth(1), 4));
    assert!(!state.lacks_expired_input(&result));
}

#[test]
fn a_withdrawal_lets_an_expired_window_run_on_fewer_rows_only_if_its_receipts_are_met() {
    let mut state = after([vouched(nth(1), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1))]));
    let (result, by) = (run(&mut state, "load", nth(1)), Stamp::default());
    let withdraw = intake(Intake::Withdraw { node: NodeId(0), window: nth(1), file: "2.csv".into(), by: by.clone() });
    apply(&mut state, [withdraw, expire(1 << 40), expire(1 << 41), push(nth(1), File { rows: 1, ..file(0, 3) })]);
    apply(&mut state, [declare_lost(None), intake(Intake::Dismiss { window: nth(1), by })]);
    assert!(state.lacks_expired_input(&result));
    let [file, receipt] = vouched(nth(1), 1);
    apply(&mut state, [vouched(nth(1), 3)[1].clone(), receipt, declare_lost(None)]);
    assert!(state.lacks_expired_input(&result), "a file that it names was given up");
    state.apply(file).unwrap();
    assert!(!state.lacks_expired_input(&result));
}

#[test]
fn a_job_by_hand_takes_an_expired_window_for_whole_only_once_it_has_its_rows_back() {
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41), add(file(0, 1))]);
    state.apply(intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() })).unwrap();
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
    state.apply(add(file(0, 2))).unwrap();
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
}

#[test]
fn a_short_refill_that_expires_does_not_lower_what_the_window_had() {
    let dismiss = || intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() });
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41)]);
    apply(&mut state, [add(file(0, 3)), dismiss(), expire(1 << 42), expire(1 << 43), add(file(0, 4)), dismiss()]);
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
}

#[test]
fn dismiss_alone_does_not_make_a_window_whole_whose_size_is_unknown() {
    let dismiss = || intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() });
    let mut state = after_under(Rules::First, [add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41)]);
    state.apply(latest_rules()).unwrap();
    for (id, unix_ms) in [(3, 1 << 42), (4, 1 << 44)] {
        apply(&mut state, [expire(unix_ms), expire(unix_ms * 2), add(file(0, id)), dismiss()]);
        assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
    }
    state.apply(declare_lost(Some(WINDOW))).unwrap();
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
    assert_eq!(state.baselines("j").given_up.len(), 1);
}

#[test]
fn a_query_learns_who_has_not_vouched_for_the_time_before_the_first_receipt() {
    let mut state = after(vouched(nth(3), 1));
    let unvouched = |state: &State, from| state.windows_needed(TABLE, from..nth(4), nth(9), 900).unwrap().unvouched;
    assert_eq!(unvouched(&state, nth(1)), Some((nth(2), [NodeId(0)].into())));
    assert_eq!([nth(3), Window::EARLIEST].map(|from| unvouched(&state, from)), [None, unvouched(&state, nth(1))]);
    state.apply(declare_lost(None)).unwrap();
    assert_eq!(unvouched(&state, nth(1)), None);
}

#[test]
fn a_query_needs_a_window_whose_input_went_in_a_forced_recovery() {
    let mut lost = after(vouched(nth(1), 1).into_iter().chain([load(nth(1))]));
    let committed = vec![run(&mut lost, "load", nth(1))];
    let state = after([Command::Recovery(RecoveryChange::Restore { committed, started: Vec::new() })]);
    assert_eq!(state.windows_needed(TABLE, nth(0)..nth(4), nth(9), 900).unwrap().within, [nth(1)].into());
}

#[test]
fn windows_that_expired_under_0_3_0_are_not_taken_for_empty() {
    let old = |index, unix_ms| Command::AddFile {
        table: TABLE.into(),
        window: nth(index),
        file: file(0, index as u64),
        unix_ms,
    };
    let ranged = Command::Submit(Submission { windows: [].into(), range: Some(nth(1)..nth(3)), ..submission("j") });
    for (later_unix_ms, has_expired) in [(1_000, false), (90_000_000, true)] {
        let mut state = State::default();
        let expiry = Command::Expire { now_unix_ms: later_unix_ms, default_retention_s: 86_400 };
        apply(&mut state, [create(TABLE, false), old(1, 0), old(2, later_unix_ms), expiry, latest_rules()]);
        assert_eq!(state.apply(ranged.clone()).is_err(), has_expired);
        assert!(state.windows_needed(TABLE, nth(1)..nth(3), nth(9), 900).unwrap().within.contains(&nth(1)));
    }
}

#[test]
fn a_pushed_table_of_which_0_3_0_expired_every_window_does_not_pass_for_never_fed() {
    let (mut state, file) = (State::default(), file(0, 1));
    let old = Command::AddFile { table: TABLE.into(), window: nth(1), file, unix_ms: 0 };
    let expiry = Command::Expire { now_unix_ms: 90_000_000, default_retention_s: 86_400 };
    apply(&mut state, [create(TABLE, false), old, expiry, latest_rules()]);
    assert!(state.has_undated_input());
    apply(&mut state, [expire(90_000_000)]);
    let needed = |range| state.windows_needed(TABLE, range, nth(100), 900).unwrap().within;
    assert!(needed(nth(1)..nth(3)).contains(&nth(1)) && needed(nth(4)..nth(99)).is_empty());
}

#[test]
fn a_window_waits_for_a_box_that_went_away_before_a_receipt_named_its_late_rows() {
    let state = after(vouched(nth(1), 1).into_iter().chain([push(nth(1), file(0, 2))]));
    assert_eq!(awaited(&state, &[1], None), [nth(1)]);
    assert_eq!(awaited(&state, &[1], Some(Duration::MAX)), []);
}
