//! Nothing is final or current until an operator has confirmed its tables.

use xorcast_model::JobError;

use super::*;

fn submitting(id: &str, table: &str, index: i64, provisional: bool) -> Command {
    let (id, tables, windows) = (id.into(), [table.to_owned()].into(), [nth(index)].into());
    let results = schedule_behind(table).map(|_| (table.to_owned(), vec!["n".to_owned()])).into_iter().collect();
    Command::Submit(Submission { id, tables, windows, results, provisional, ..Submission::default() })
}

fn altering(log: &Log) -> Command {
    let Table { name, created_at: id, definition: from, .. } = log.0.input().table(LOAD).unwrap();
    let (to, traits) = (format!("{from} in local time"), Traits { window_s: 900, ..Traits::default() });
    input::Command::AlterTable { name, id, from, to, statement: String::new(), traits, by: Stamp::default() }.into()
}

fn spooling(index: i64) -> Command {
    let Command::Input(input::Command::Intake { table, intake: Intake::Deliver(pushed) }) = pushing(1, LOAD, index, 77)
    else {
        unreachable!()
    };
    let delivery = Delivery { route: Route::Spooled, source: Source::new(NodeId(1), Source::SPOOL), ..pushed };
    input::Command::Intake { table, intake: Intake::Deliver(delivery) }.into()
}

fn recovered(mut log: Log) -> Log {
    log.0.begin_epoch(1);
    log
}

fn with_roll_up() -> Log {
    let mut log = joining();
    log.set("up", &["results.s"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log
}

#[test]
fn new_results_are_provisional_until_each_table_behind_them_is_confirmed_and_then_run_again() {
    for mut log in [recovered(with_roll_up()), with_roll_up().restored(Rules::V3)] {
        log.deliver(2);
        for table in [OTHER, "names", LOAD] {
            for name in ["s", "up"] {
                assert!(log.0.result(name, nth(2)).is_some() && !log.is_final(name, 2), "{name} before {table}");
                assert!(log.0.results(name, Some(nth(1)), true, 1)[0].since_pin.is_outdated);
            }
            assert!(matches!(log.0.apply(submitting("j", "results.up", 1, false)), Err(Refusal::Incomplete(_))));
            assert_eq!(log.needed()[0], [1, 2]);
            log.confirm(Confirmation::Table(table.into()));
            log.catch_up_while_input_expires();
        }
        for name in ["s", "up"] {
            let earlier = log.0.results(name, Some(nth(1)), true, 1).remove(0);
            assert!(log.is_final(name, 2) && earlier.revision == 1 && !earlier.since_pin.is_outdated);
        }
        assert!(log.0.unconfirmed_tables().is_empty() && log.trouble_count() == 0);
    }
}

#[test]
fn a_restored_schedule_gives_final_results_only_by_the_sql_that_it_has_at_the_confirmation() {
    let mut log = joining().restored(Rules::V3);
    log.apply(load(1));
    log.deliver(2);
    assert!(!log.is_final("s", 2));
    log.set("s", &[LOAD], 1, 900, 0);
    log.confirm(Confirmation::All);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 2) && log.result("s").sql == LOAD);
}

#[test]
fn a_window_keeps_the_version_of_a_lookup_table_that_was_confirmed_when_it_first_ran() {
    let mut log = recovered(joining());
    log.confirm(Confirmation::Table("names".into()));
    log.deliver(2);
    let versions = log.result("s").pin.versions;
    log.apply(load(2));
    log.confirm(Confirmation::All);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 2) && log.result("s").pin.versions == versions);
}

#[test]
fn a_job_by_hand_is_not_current_after_a_recovery_has_lost_a_late_file() {
    let mut log = joining();
    log.apply(submitting("j", LOAD, 1, false));
    log.commit("j".into());
    assert!(log.lose_unconfirmed([pushing(0, LOAD, 1, 7)]).is_empty());
    assert!(log.0.job("j").unwrap().since_pin.is_outdated);
}

#[test]
fn a_result_that_comes_back_without_its_table_is_not_current() {
    let mut lost = Log::new(1, &[]);
    lost.apply(submitting("j", LOAD, 1, false));
    lost.commit("j".into());
    let mut log = recovered(Log(State::default()));
    let committed = vec![lost.0.job("j").unwrap()];
    log.apply(Command::Recovery(RecoveryChange::Restore { committed, started: Vec::new() }));
    assert!(log.0.job("j").unwrap().since_pin.is_outdated);
    log.confirm(Confirmation::Table(LOAD.into()));
    assert!(!log.0.job("j").unwrap().since_pin.is_outdated);
}

#[test]
fn no_job_is_final_and_no_spool_goes_on_over_a_table_that_a_lost_history_had_replaced() {
    let mut log = joining();
    let (name, id) = (LOAD.into(), log.0.input().table_id(LOAD).unwrap());
    let drop = input::Command::DropTable { name, id, by: Stamp::default() };
    let lost = [removing("s"), drop.into(), creating(LOAD), setting("s", &[LOAD], 1, 900, 0)];
    log.lose_unconfirmed(lost).into_iter().rev().for_each(|it| log.apply(it));
    let refusal = log.0.apply(submitting("j", LOAD, 1, false)).unwrap_err().to_string();
    assert!(refusal.contains("`xorcast confirm --table load`"), "{refusal}");
    log.apply(submitting("j", LOAD, 1, true));
    assert!(log.0.job("j").unwrap().is_provisional() && log.0.holds_spools(LOAD));
}

#[test]
fn spools_wait_once_an_unconfirmed_table_is_known_to_have_had_two_definitions() {
    let alter = altering(&joining());
    for way in ["handed in", "handed in late", "repeated"] {
        let mut log = if way == "repeated" { joining().restored(Rules::V3) } else { joining() };
        let news = match way {
            "handed in" => log.lose_unconfirmed([alter.clone()]),
            "handed in late" => log.lose([alter.clone()]),
            _ => vec![alter.clone()],
        };
        assert!(log.0.clone().apply(spooling(2)).is_ok(), "{way}");
        news.into_iter().for_each(|it| log.apply(it));
        assert!(log.0.holds_spools(LOAD) && !log.0.holds_spools(OTHER) && log.0.apply(spooling(2)).is_err(), "{way}");
        log.confirm(Confirmation::All);
        log.apply(spooling(2));
    }
}

#[test]
fn a_table_that_got_files_before_its_alteration_was_repeated_must_be_confirmed_by_name() {
    let mut log = joining().restored(Rules::V3);
    log.apply(spooling(2));
    log.apply(altering(&log));
    let all = Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default()));
    assert!(log.0.apply(all.clone()).unwrap_err().to_string().contains(&nth(2).to_string()));
    log.confirm(Confirmation::Table(LOAD.into()));
    log.apply(all);
}

#[test]
fn a_word_from_before_a_recovery_confirms_nothing() {
    let seen = joining().0.position();
    let all = Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default()));
    assert_eq!(recovered(joining()).0.apply(all.as_of(seen)), Err(Refusal::Overtaken));
}

#[test]
fn a_query_that_fails_is_not_run_again_and_again_after_a_result_with_a_doubted_lookup() {
    let mut log = recovered(joining());
    log.deliver(2);
    log.confirm(Confirmation::All);
    let (job, error) = (log.start(NOW_UNIX_MS).unwrap(), JobError::Query("it overflows".into()));
    let attempt = log.0.job(&job).unwrap().attempt;
    log.apply(Command::Fail { job, attempt, error, unix_ms: NOW_UNIX_MS });
    assert_eq!(log.start(NOW_UNIX_MS), None);
}

/// What a schedule's feed has said since the first commit, and whether that was only of a confirmation.
fn told(log: &mut Log, name: &str) -> Vec<(Standing, bool)> {
    log.apply(Command::Review);
    let feed = log.0.changes(name, Default::default(), 99).unwrap().unwrap().changes;
    feed.iter().filter_map(|it| Some((it.standing?, it.is_of_confirmation.is_some()))).collect()
}

#[test]
fn the_feed_calls_a_result_outdated_until_the_last_table_behind_it_is_confirmed() {
    for mut log in [recovered(with_roll_up()), with_roll_up().restored(Rules::default())] {
        for table in [OTHER, "names", LOAD] {
            assert_eq!(["s", "up"].map(|it| told(&mut log, it)), [[(Standing::Outdated, true)]; 2], "before {table}");
            assert!(log.0.news_of_outdated_results("s", &Default::default()).is_empty(), "it has had no late input");
            log.confirm(Confirmation::Table(table.into()));
        }
        for name in ["s", "up"] {
            assert_eq!(told(&mut log, name), [(Standing::Outdated, true), (Standing::Current, true)]);
        }
        assert_eq!(log.start(NOW_UNIX_MS), None);
    }
}

#[test]
fn a_confirmation_makes_no_result_current_that_late_input_has_outdated_meanwhile() {
    let mut log = recovered(joining());
    log.apply(Command::Review);
    log.push_from(0, LOAD, 1, 7);
    log.confirm(Confirmation::All);
    assert_eq!(told(&mut log, "s"), [(Standing::Outdated, true), (Standing::Outdated, false)]);
}

#[test]
fn a_result_whose_late_file_is_withdrawn_is_current_only_at_the_confirmation() {
    let mut log = joining();
    log.push_from(0, LOAD, 1, 7);
    let mut log = recovered(log);
    log.withdraw_late_file();
    assert_eq!(told(&mut log, "s").last(), Some(&(Standing::Outdated, false)));
    log.confirm(Confirmation::All);
    assert_eq!(told(&mut log, "s").last(), Some(&(Standing::Current, false)));
}

#[test]
fn a_job_that_commits_across_a_recovery_is_told_as_outdated() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    let job = log.start(NOW_UNIX_MS).unwrap();
    let mut log = recovered(log);
    log.apply(Command::Review);
    log.commit(job);
    assert_eq!(told(&mut log, "s"), [(Standing::Outdated, true)]);
}

#[test]
fn a_window_that_still_lacks_a_source_runs_again_after_the_confirmation() {
    for is_running in [false, true] {
        let mut log = recovered(joining());
        log.push(LOAD, 2);
        let job = log.start(NOW_UNIX_MS).unwrap();
        if !is_running {
            log.commit(job.clone());
        }
        log.confirm(Confirmation::All);
        log.commit(job);
        log.catch_up(NOW_UNIX_MS + 60_000);
        let Job { revision, pin, .. } = log.result("s");
        assert_eq!((revision, pin.gaps.doubted_tables, pin.gaps.shortfalls.len()), (2, None, 1));
    }
}

#[test]
fn a_roll_up_that_runs_across_the_confirmation_runs_again_though_it_still_lacks_a_result() {
    let mut log = recovered(joining());
    log.set("up", &["results.s"], 0, 1800, 0);
    let job = log.start(NOW_UNIX_MS).unwrap();
    log.set("s", &[LOAD, "names"], 0, 900, 0);
    log.confirm(Confirmation::All);
    log.commit(job);
    // The recent windows are looked at whether or not they have settled.
    assert_eq!(log.0.unsettled_windows(log.0.schedule("up").unwrap(), nth(2)).count(), 1);
    log.catch_up(NOW_UNIX_MS + 60_000);
    assert!(log.result("up").is_provisional() && log.result("up").pin.gaps.doubted_tables.is_none());
}
