use xorcast_catalog::{Command, Position, ScheduleChange, Stamp, Traits, input};
use xorcast_model::JobError;
use xorcast_model::engine::EngineError;

use crate::test_log::*;

#[test]
fn a_windows_query_never_runs_on_a_table_that_is_made_again_whatever_its_windows() {
    for window_s in [300, 900, 1_800] {
        let mut log = Log::new(2, &[1]);
        log.set("s", &[LOAD], 2, 900, 0);
        log.catch_up(NOW_UNIX_MS);
        let result = log.result("s");
        log.set("s", &[OTHER], 2, 900, 0);
        log.drop_table(LOAD);
        log.create_with(LOAD, Traits { window_s, ..Traits::default() });
        log.push(LOAD, 2);
        log.vouch(LOAD, 2);
        assert_eq!((log.start(NOW_UNIX_MS), log.result("s")), (None, result));
    }
}

#[test]
fn the_sql_of_a_removed_schedule_is_checked_by_an_alter_and_runs_again_once_it_is_set() {
    let mut log = Log::new(1, &[1]);
    log.push(LOAD, 1);
    log.set("s", &[LOAD], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.remove("s");
    assert_eq!(log.0.scheduled_queries(LOAD)[0].kept_from, Some(nth(1)));
    log.alter(LOAD);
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
    log.drop_table(OTHER);
    log.set("s", &[LOAD], 1, 900, 0);
    assert!(log.0.stuck_windows().is_empty(), "its result is up to date");
    log.vouch(LOAD, 1);
    assert_eq!(log.0.stuck_windows()["s"], nth(1));
    log.backfill("s", 1);
    assert!(log.0.stuck_windows().is_empty() && log.is_final("s", 1));
}

#[test]
fn earlier_sql_that_an_alter_did_not_check_never_runs_on_the_new_columns() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    log.catch_up_while_input_expires();
    log.set("s", &[OTHER], 1, 900, 0);
    assert!(log.0.can_run_again(&log.result("s")) && log.0.scheduled_queries(LOAD).is_empty());
    for _ in 0..2 {
        log.alter(LOAD);
        assert!(!log.0.can_run_again(&log.result("s")));
    }
}

#[test]
fn every_window_from_the_first_runs_and_the_oldest_is_corrected_behind_any_number_that_wait() {
    let mut log = Log::new(0, &[]);
    (1..=1_100).for_each(|index| log.push(LOAD, index));
    log.set("s", &[LOAD], 1, 900, 0);
    let now_unix_ms = 2_000 * 900_000 + 60_000;
    log.catch_up(now_unix_ms);
    assert_eq!(log.0.windows_run("s").count(), 1_100);
    log.vouch(LOAD, 1);
    let (pages, of) = (crate::pages::Pages::default(), log.0.ranked_schedules().remove(0));
    let looks = Vec::from_iter((0..5).map(|_| pages.turn(&log.0, &of, nth(2_000))));
    assert!(looks.iter().all(|windows| windows.len() <= 400) && looks.concat().contains(&nth(1)));
    assert!(crate::due::is_owed_a_job(&log.0, &of, nth(1)));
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
        assert_eq!(
            log.0.unsealed().unwrap().pinned_input(&roll_up).unwrap().results["results.load"][0].results[0]
                .dropped_columns
                .len(),
            dropped
        );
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

#[test]
fn an_alter_is_checked_against_the_earlier_sql_of_a_roll_up_whose_readings_have_expired() {
    let (mut log, names) = (Log::new(1, &[]), || "names".to_owned());
    log.create_with("names", Traits { is_lookup: true, ..Traits::default() });
    log.apply(input::Command::LoadLookup {
        table: names(),
        set_aside_rows: None,
        files: Vec::new(),
        seen: Position::MAX,
        by: Stamp::default(),
    });
    log.set("load", &[LOAD], 1, 900, 0);
    log.set("sum", &["results.load", "names"], 1, 900, 0);
    log.catch_up_while_input_expires();
    log.set("sum", &["results.load"], 1, 900, 0);
    assert_eq!(log.0.scheduled_queries("names")[0].kept_from, Some(nth(1)));
}

#[test]
fn a_window_whose_earlier_sql_reads_a_removed_schedule_is_named_until_a_backfill() {
    let mut log = Log::new(1, &[1]);
    log.push(LOAD, 1);
    log.set("source", &[OTHER], 1, 900, 0);
    log.set("join", &["results.source", LOAD], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log.set("join", &[LOAD], 1, 900, 0);
    log.remove("source");
    log.vouch(LOAD, 1);
    log.catch_up(NOW_UNIX_MS);
    assert_eq!(log.0.stuck_windows()["join"], nth(1));
    log.backfill("join", 1);
    assert!(log.0.stuck_windows().is_empty() && log.is_final("join", 1));
}

#[test]
fn a_window_whose_job_lacked_memory_gets_three_tries() {
    let (mut log, mut tries) = (Log::new(1, &[]), 0);
    log.set("s", &[LOAD], 1, 900, 0);
    for unix_ms in (0..6).map(|it| NOW_UNIX_MS + it * 6_000) {
        let Some(job) = log.start(unix_ms) else { continue };
        let (attempt, error) = (log.0.job(&job).unwrap().attempt, EngineError::Memory("a step".into()).to_string());
        log.apply(Command::Fail { job, attempt, error: JobError::Query(error), unix_ms });
        tries += 1;
    }
    assert_eq!(tries, 3);
}
