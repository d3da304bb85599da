use xorcast_catalog::{Command, Intake, Source, Stamp, TableChange};
use xorcast_model::NodeId;

use crate::test_log::*;

#[test]
fn a_window_reads_all_its_time_in_a_table_that_is_made_again_with_shorter_windows() {
    let mut log = Log::new(0, &[]);
    log.push(LOAD, 2);
    log.apply(Command::Intake { table: LOAD.into(), intake: Intake::Calendar { window_s: 1_800 } });
    let mut plain = setting("s", &[LOAD], 2, 1_800, 0);
    if let Command::Schedules(xorcast_catalog::ScheduleChange::Set { reach, .. }) = &mut plain {
        reach.step_s = None;
    }
    log.apply(plain);
    log.catch_up(NOW_UNIX_MS);
    log.remove("s");
    log.change_table(LOAD, TableChange::Drop);
    log.create(LOAD);
    log.set("s", &[LOAD], 2, 1_800, 0);
    for index in [3, 2] {
        log.push(LOAD, index);
        log.vouch(LOAD, index);
        log.catch_up(NOW_UNIX_MS);
    }
    assert_eq!((log.is_final("s", 2), log.result("s").pin.window_rows()), (true, 10));
}

#[test]
fn sql_that_no_one_has_checked_against_its_altered_table_waits_for_a_backfill_and_is_named() {
    for (is_removed, tables) in [(true, &[OTHER][..]), (true, &[LOAD]), (false, &[OTHER])] {
        let mut log = Log::new(1, &[1]);
        log.push(LOAD, 1);
        log.set("s", &[LOAD], 1, 900, 0);
        log.catch_up(NOW_UNIX_MS);
        is_removed.then(|| log.remove("s"));
        log.change_table(LOAD, TableChange::Alter { from: LOAD.into(), to: "wider".into(), statement: String::new() });
        log.set("s", tables, 1, 900, 0);
        assert!(log.0.stuck_windows().is_empty(), "its result is up to date");
        let withdraw = Intake::Withdraw { node: NodeId(0), window: nth(1), file: "f".into(), by: Stamp::default() };
        let (source, window, window_s, files) = (Source::new(NodeId(0), Source::INGEST), nth(1), 900, Vec::new());
        for intake in [withdraw, Intake::Receipt { source, window, window_s, files }] {
            log.apply(Command::Intake { table: LOAD.into(), intake });
        }
        log.catch_up(NOW_UNIX_MS);
        let is_stuck = is_removed && tables != [LOAD];
        assert_eq!(
            (log.0.stuck_windows().get("s").copied(), log.is_final("s", 1)),
            (is_stuck.then(|| nth(1)), !is_stuck)
        );
        log.backfill("s", 1);
        assert!(log.0.stuck_windows().is_empty() && log.is_final("s", 1));
    }
}

#[test]
fn two_schedules_change_places_only_when_no_window_would_then_revise_its_own_input() {
    let mut log = Log::new(1, &[]);
    log.set("a", &[LOAD], 1, 900, 0);
    log.set("b", &["results.a"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("b", &[LOAD], 1, 900, 0);
    log.set("c", &["results.b"], 1, 900, 0);
    log.remove("a");
    for table in ["results.b", "results.c"] {
        assert!(log.0.apply(setting("a", &[table], 1, 900, 0)).unwrap_err().to_string().contains("still read"));
    }
    log.backfill("b", 1);
    log.set("a", &["results.c"], 1, 900, 0);
}

#[test]
fn a_roll_up_follows_the_results_that_its_window_keeps_after_the_readings_have_expired() {
    let mut log = Log::new(1, &[]);
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("hourly", &["results.load"], 1, 900, 0);
    log.set("daily", &["results.hourly"], 1, 900, 0);
    log.catch_up_while_input_expires();
    log.set("daily", &[OTHER], 1, 900, 0);
    log.backfill("hourly", 1);
    assert!(log.result("daily").id.ends_with(".2"));
}
