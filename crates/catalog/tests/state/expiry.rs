//! What the ledger remembers of windows that have expired.

use xorcast_catalog::*;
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
    assert_eq!(state.apply(Command::Submit(submission("j"))), Err(Refusal::WindowExpired(WINDOW)));
    assert_eq!(state.apply(intake(Intake::Deliver(stale))), Err(Refusal::Swept));
    state.apply(add(file(0, 2))).unwrap();
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
    state.apply(dismiss()).unwrap();
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
}

#[test]
fn a_file_without_rows_is_remembered_while_older_windows_expire() {
    let empty = Delivery { parts: Vec::new(), arrived_in: NEXT, ..spooled(Source::SPOOL, 2, &[NEXT]) };
    let mut state = after([spool(1, &[WINDOW]), intake(Intake::Deliver(empty)), expire(0), expire(2_000_000)]);
    state.apply(receipt(NEXT, &[2])).unwrap();
    assert!(state.gaps(&[TABLE.into()].into(), &[NEXT].into()).is_empty() && rows(&state) == [0]);
}

#[test]
fn a_day_of_files_without_rows_and_the_newest_older_ones_outlast_the_windows_in_which_they_came() {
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
        assert_eq!(lacks_after(&mut state, named), "n000 has not delivered \"2.csv\"");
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
fn a_lookup_version_stays_while_a_window_that_read_it_may_run_again() {
    let load = |id| Command::LoadLookup { table: "names".into(), files: vec![file(0, id)], by: Stamp::default() };
    let tables = [TABLE.into(), "names".into()].into();
    let scheduled = Submission { tables, schedule: Some("s".into()), provisional: true, ..submission("j") };
    let mut state = after([create("names", true), load(2), spool(1, &[WINDOW])]);
    let lookups = job(&mut state, Command::Submit(scheduled.clone())).pin.versions;
    for command in [commit(1, 10), load(3), expire(0), expire(20_000)] {
        state.apply(command).unwrap();
    }
    state.apply(Command::Submit(Submission { id: "again".into(), lookups, ..scheduled })).unwrap();
    assert_eq!(pinned(&state, "again", "names"), [2]);
}
