use xorcast_catalog::{Command, Intake, RecoveryChange, Rules, ScheduleChange, Stamp, State, TableChange};

use crate::test_log::*;

#[test]
fn a_window_reads_all_its_time_in_a_table_that_is_made_again_with_shorter_windows() {
    let mut log = Log::new(0, &[]);
    log.push(LOAD, 2);
    log.apply(Command::Intake { table: LOAD.into(), intake: Intake::Calendar { window_s: 1_800 } });
    let mut plain = setting("s", &[LOAD], 2, 1_800, 0);
    if let Command::Schedules(ScheduleChange::Set { reach, .. }) = &mut plain {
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
fn the_sql_of_a_removed_schedule_is_checked_by_an_alter_and_runs_again_once_it_is_set() {
    let mut log = Log::new(1, &[1]);
    log.push(LOAD, 1);
    log.set("s", &[LOAD], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.remove("s");
    assert_eq!(log.0.scheduled_queries(LOAD)[0].kept_from, Some(nth(1)));
    log.change_table(LOAD, TableChange::Alter { from: LOAD.into(), to: "wider".into(), statement: String::new() });
    log.set("s", &[OTHER], 1, 900, 0);
    log.vouch(LOAD, 1);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 1));
}

#[test]
fn a_window_that_is_out_of_date_and_whose_table_is_gone_is_named_until_a_backfill() {
    let mut log = Log::new(1, &[1]);
    log.push(LOAD, 1);
    log.set("s", &[LOAD, OTHER], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.remove("s");
    log.change_table(OTHER, TableChange::Drop);
    log.set("s", &[LOAD], 1, 900, 0);
    assert!(log.0.stuck_windows().is_empty(), "its result is up to date");
    log.vouch(LOAD, 1);
    assert_eq!(log.0.stuck_windows()["s"], nth(1));
    log.backfill("s", 1);
    assert!(log.0.stuck_windows().is_empty() && log.is_final("s", 1));
}

#[test]
fn known_issue_earlier_sql_runs_unchecked_on_a_table_that_is_made_again_with_other_columns() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("s", &[OTHER], 1, 900, 0);
    log.change_table(LOAD, TableChange::Drop);
    let (name, definition) = (LOAD.into(), "other columns".into());
    log.apply(Command::CreateTable { name, definition, is_lookup: false, by: Stamp::default() });
    log.push(LOAD, 1);
    log.vouch(LOAD, 1);
    log.catch_up(NOW_UNIX_MS);
    let result = log.result("s");
    assert!(result.id.ends_with(".2") && result.sql == LOAD && !result.is_provisional());
}

#[test]
fn a_roll_up_that_has_moved_on_needs_its_columns_only_of_results_with_other_sql() {
    let mut log = Log::new(1, &[]);
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("sum", &["results.load"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("sum", &[OTHER], 1, 900, 0);
    for (table, dropped) in [(LOAD, 0), (OTHER, 1)] {
        log.set("load", &[table], 1, 900, 0);
        let (name, windows, by) = ("load".into(), [nth(1)].into(), Stamp::default());
        log.apply(Command::Schedules(ScheduleChange::Backfill { name, windows, by }));
        let revision = log.start(NOW_UNIX_MS).unwrap();
        log.commit(revision);
        let roll_up = log.start(NOW_UNIX_MS).unwrap();
        assert_eq!(log.0.pinned_input(&roll_up).unwrap().results["results.load"][0].dropped_columns.len(), dropped);
        log.commit(roll_up);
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

fn under_earlier_rules(rules: Rules) -> Log {
    let mut log = Log(State::default());
    log.apply(Command::Recovery(RecoveryChange::Rules(rules)));
    [LOAD, OTHER].into_iter().for_each(|table| log.create(table));
    log.push(LOAD, 2);
    log.vouch(LOAD, 2);
    log.set("a", &[LOAD], 2, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log
}

#[test]
fn a_window_keeps_its_length_though_release_0_4_0_moved_its_schedule_to_longer_ones() {
    let mut log = under_earlier_rules(Rules::First);
    let mut moved = setting("a", &[OTHER], 2, 1_800, 0);
    if let Command::Schedules(ScheduleChange::Set { reach, .. }) = &mut moved {
        reach.step_s = None;
    }
    log.apply(moved);
    log.apply(Command::Recovery(RecoveryChange::Rules(Rules::LATEST)));
    assert_eq!(log.0.range_of_rerun(&log.result("a")), None);
}

#[test]
fn schedules_that_changed_places_before_an_upgrade_are_not_backfilled_into_a_circle() {
    let mut log = under_earlier_rules(Rules::Third);
    log.set("b", &["results.a"], 2, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("b", &[LOAD], 2, 900, 0);
    log.remove("a");
    log.set("a", &["results.b"], 2, 900, 0);
    log.apply(Command::Recovery(RecoveryChange::Rules(Rules::LATEST)));
    let backfill = ScheduleChange::Backfill { name: "a".into(), windows: [nth(2)].into(), by: Stamp::default() };
    assert!(log.0.apply(Command::Schedules(backfill)).unwrap_err().to_string().contains("still read"));
    log.backfill("b", 2);
    log.backfill("a", 2);
}

#[test]
fn known_issue_an_alter_is_not_checked_against_the_earlier_sql_of_a_roll_up_whose_readings_have_expired() {
    let (mut log, names) = (Log::new(1, &[]), || "names".to_owned());
    log.apply(Command::CreateTable { name: names(), definition: names(), is_lookup: true, by: Stamp::default() });
    log.apply(Command::LoadLookup { table: names(), files: Vec::new(), by: Stamp::default() });
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("sum", &["results.load", "names"], 1, 900, 0);
    log.catch_up_while_input_expires();
    log.set("sum", &["results.load"], 1, 900, 0);
    assert!(log.0.can_run_again(&log.result("sum")) && log.0.scheduled_queries("names").is_empty());
}

#[test]
fn known_issue_a_window_stays_provisional_once_a_schedule_that_only_its_earlier_sql_reads_is_removed() {
    let mut log = Log::new(1, &[1]);
    log.push(LOAD, 1);
    log.set("source", &[OTHER], 1, 900, 0);
    log.set("join", &["results.source", LOAD], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("join", &[LOAD], 1, 900, 0);
    log.remove("source");
    log.vouch(LOAD, 1);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.result("join").is_provisional() && log.0.stuck_windows().is_empty());
}
