//! Which windows take a lookup version that is said to have held earlier.

use xorcast_catalog::*;
use xorcast_model::Window;

use super::lost_changes_tests::load;
use crate::test_log::*;

fn present(log: &Log) -> Position {
    log.0.input().lookup_version("names", None).unwrap().0
}

fn backdating(log: &Log, from: Window) -> Command {
    Command::Backdate(Backdating { table: "names".into(), version: present(log), from, by: Stamp::default() })
}

/// Schedule `s` joins a lookup table, and has input for windows 1 to 3.
fn joining() -> Log {
    let mut log = Log::new(3, &[]);
    log.create_with("names", Traits { is_lookup: true, ..Traits::default() });
    log.apply(load(1));
    log.set("s", &[LOAD, "names"], 1, 900, 0);
    log
}

#[test]
fn the_windows_that_end_after_its_time_are_outdated_and_run_again_with_their_own_sql() {
    let mut log = joining();
    log.set("up", &["results.s"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    let (first, sql) = (present(&log), log.result("s").sql);
    log.set("s", &["names", LOAD], 1, 900, 0);
    log.apply(load(2));
    assert_eq!((log.start(NOW_UNIX_MS), log.0.earlier_results("names")[0].kept), (None, Some((nth(1), nth(3), 3))));

    log.apply(backdating(&log, window_after(nth(2), 600)));
    let EarlierResults { kept, due, .. } = log.0.earlier_results("names").remove(0);
    assert_eq!((kept, due), (Some((nth(1), nth(1), 1)), Some((nth(2), nth(3), 2))));
    let outdated =
        |log: &Log, name| [1, 2, 3].map(|it| log.0.since_pin(&log.0.result(name, nth(it)).unwrap()).is_outdated);
    assert_eq!(["s", "up"].map(|it| outdated(&log, it)), [[false, true, true]; 2]);
    assert_eq!(
        log.0.changes("s", Default::default(), 9).unwrap().unwrap().changes[4].standing,
        Some(Standing::Outdated)
    );

    // A later load says nothing of those windows.
    let second = present(&log);
    log.apply(load(3));
    log.catch_up_while_input_expires();
    assert_eq!(["s", "up"].map(|it| outdated(&log, it)), [[false; 3]; 2]);
    for (index, version) in [(1, first), (2, second), (3, second)] {
        let result = log.0.result("s", nth(index)).unwrap();
        assert!(result.pin.versions["names"] == version && result.sql == sql && !result.is_provisional(), "{index}");
    }
}

#[test]
fn a_job_that_was_running_is_followed_by_another() {
    let mut log = joining();
    let job = log.start(NOW_UNIX_MS).unwrap();
    log.apply(load(2));
    log.apply(backdating(&log, nth(0)));
    log.commit(job);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.0.results("s", None, true, 9).iter().all(|it| it.pin.versions["names"] == present(&log)));
}

#[test]
fn a_window_whose_input_has_expired_stays_outdated() {
    let mut log = joining();
    log.catch_up_while_input_expires();
    log.apply(load(2));
    log.apply(backdating(&log, nth(3)));
    assert_eq!(log.0.earlier_results("names")[0].stuck, Some((nth(3), nth(3), 1)));
    assert!(log.start(NOW_UNIX_MS).is_none() && log.result("s").since_pin.is_outdated);
}

#[test]
fn a_window_keeps_its_own_query_though_it_ran_again_for_a_switch_while_its_tables_were_unconfirmed() {
    let mut log = joining();
    log.catch_up(NOW_UNIX_MS);
    let sql = log.result("s").sql;
    log.0.begin_epoch(1);
    log.apply(load(2));
    log.apply(backdating(&log, nth(3)));
    log.catch_up(2 * NOW_UNIX_MS);
    assert!(log.result("s").is_provisional());
    let second = present(&log);
    log.apply(load(3));
    log.set("s", &["names", LOAD], 1, 900, 0);
    log.apply(Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default())));
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 3));
    assert_eq!((log.result("s").sql, log.result("s").pin.versions["names"]), (sql, second));
}

#[test]
fn a_result_can_run_again_though_a_recovery_has_lost_the_version_that_is_replaced() {
    let mut log = joining();
    let mut lost = Log(log.0.clone());
    lost.apply(load(2));
    lost.catch_up(NOW_UNIX_MS);
    log.0.begin_epoch(1);
    log.apply(Command::Recovery(RecoveryChange::Restore { committed: vec![lost.result("s")], started: Vec::new() }));
    log.apply(load(2));
    log.apply(backdating(&log, nth(3)));
    log.apply(Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default())));
    log.catch_up(2 * NOW_UNIX_MS);
    assert!(log.is_final("s", 3) && log.result("s").pin.versions["names"] == present(&log));
}

#[test]
fn known_issue_a_window_needs_its_receipts_again_if_a_recovery_loses_its_rerun_for_a_switch() {
    let mut log = joining();
    log.catch_up(NOW_UNIX_MS);
    log.apply(load(2));
    log.apply(backdating(&log, nth(3)));
    let started = Vec::from_iter(Log(log.0.clone()).start(NOW_UNIX_MS));
    log.apply(RecoveryChange::Restore { committed: Vec::new(), started }.handed_in(1, Rules::default()));
    log.apply(Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default())));
    assert!(log.start(2 * NOW_UNIX_MS).is_none() && !log.is_final("s", 3));
}
