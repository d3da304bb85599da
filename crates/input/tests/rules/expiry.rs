//! What is remembered of windows that have expired, and when they are whole again.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn a_file_that_spans_an_expired_window_and_a_kept_one_can_fill_the_first_again() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), expire(0), expire(2_000_000), receipt(WINDOW, &[1]), dismiss()]);
    assert_eq!((lacks(&state), rows(&state)), ("n000 has not delivered \"1.csv\"".into(), vec![0, 5]));
    assert_eq!((lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), rows(&state)), (String::new(), vec![5, 5]));
}

#[test]
fn an_expired_window_says_so_and_takes_no_stale_listing() {
    let stale = Delivery { stored_after: 2, ..delivery(Source::INGEST, vec![(WINDOW, file(0, 1))]) };
    let mut state = after([intake(Intake::Deliver(stale.clone())), expire(i64::MAX - 20_000)]);
    assert_eq!(rows(&state), [5], "input is dated before it can expire");
    state.apply(expire(i64::MAX)).unwrap();
    assert!(by_hand(&state).is_expired);
    assert_eq!(state.apply(intake(Intake::Deliver(stale))), Err(Refusal::Swept));
    state.apply(add(file(0, 2))).unwrap();
    assert!(by_hand(&state).is_expired);
    state.apply(dismiss()).unwrap();
    assert!(by_hand(&state).is_whole());
}

#[test]
fn a_file_without_rows_is_remembered_while_older_windows_expire() {
    let empty = Delivery { parts: Vec::new(), arrived_in: NEXT, ..spooled(Source::SPOOL, 2, &[NEXT]) };
    let mut state = after([spool(1, &[WINDOW]), intake(Intake::Deliver(empty)), expire(0), expire(2_000_000)]);
    state.apply(receipt(NEXT, &[2])).unwrap();
    assert!(state.wholeness(TABLE, NEXT, true).is_whole() && rows(&state) == [0]);
}

#[test]
fn files_without_rows_outlast_the_windows_in_which_they_came() {
    let empty = |id, start_unix_s| {
        let arrived_in = Window { start_unix_s };
        intake(Intake::Deliver(Delivery { parts: Vec::new(), arrived_in, ..spooled(Source::SPOOL, id, &[NEXT]) }))
    };
    for last in [258, 600] {
        let (oldest, early) = (empty(2, -90_000), (3..last).map(|id| empty(id, 0)));
        let late = empty(last, NEXT.start_unix_s);
        let mut state = after(early.chain([oldest, late, expire(0), expire(3_000_000), spool(1, &[WINDOW])]));
        assert_eq!(rows(&state), [5]);
        let named = receipt(WINDOW, &Vec::from_iter(1..=last));
        assert_eq!(lacks_after(&mut state, named), "");
    }
}

#[test]
fn a_withdrawn_file_stays_out_when_its_last_window_has_expired() {
    let mut state = after([spool(2, &[WINDOW, NEXT]), withdraw("2.csv"), expire(0), spool(1, &[WINDOW])]);
    state.apply(expire(3_000_000)).unwrap();
    assert_eq!(rows(&state), [5]);
    assert_eq!(state.apply(spool(2, &[WINDOW, NEXT])), Err(Refusal::Withdrawn));
}

#[test]
fn a_further_receipt_does_not_wait_for_a_late_file_whose_own_window_has_expired() {
    let earlier = Window { start_unix_s: 0 };
    let mut state = after([spool(1, &[earlier]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2]), expire(0)]);
    state.apply(expire(1_000_000)).unwrap();
    assert_eq!((lacks_after(&mut state, receipt(WINDOW, &[1, 2])), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_job_by_hand_takes_an_expired_window_for_whole_only_once_it_has_its_rows_back() {
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41), add(file(0, 1))]);
    state.apply(intake(Intake::Dismiss { window: WINDOW, keep_rows: false, by: Stamp::default() })).unwrap();
    assert!(by_hand(&state).is_expired);
    state.apply(add(file(0, 2))).unwrap();
    assert!(by_hand(&state).is_whole());
}

#[test]
fn a_short_refill_that_expires_does_not_lower_what_the_window_had() {
    let dismiss = || intake(Intake::Dismiss { window: WINDOW, keep_rows: false, by: Stamp::default() });
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41)]);
    apply(&mut state, [add(file(0, 3)), dismiss(), expire(1 << 42), expire(1 << 43), add(file(0, 4)), dismiss()]);
    assert!(by_hand(&state).is_expired);
}

#[test]
fn the_state_stops_growing_once_it_remembers_enough_expired_files() {
    let mut state = after([]);
    let mut bytes_after = |windows: std::ops::Range<u64>| {
        for index in windows {
            let (window, ids) = (nth(index as i64), Vec::from_iter(index * 10_000..(index + 1) * 10_000));
            apply(&mut state, [spool(ids[0], &[window]), receipt(window, &ids), expire(0), expire(1 << 40)]);
        }
        cbor::encode(&state.input).len()
    };
    let [half, full, later] = [0..7, 7..14, 14..21].map(&mut bytes_after);
    assert!(later.abs_diff(full) < half / 50, "{half}, {full}, {later}");
}

#[test]
fn with_a_key_half_the_rows_sent_twice_do_not_pass_for_a_refill() {
    let mut state = after([]);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    apply(&mut state, [add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41)]);
    apply(&mut state, [add(file(0, 1)), add(file(1, 1)), dismiss()]);
    assert!(by_hand(&state).is_expired);
    for sign in [add(file(0, 2)), give_up(BOX), receipt_via(BOX, Source::INGEST, WINDOW, &[1])] {
        let mut state = state.clone();
        state.apply(sign).unwrap();
        assert!(!by_hand(&state).is_expired);
    }
}
