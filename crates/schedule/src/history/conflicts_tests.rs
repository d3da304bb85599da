//! What a schedule does with a result that has met two values under one key and version.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::test_log::*;

fn commit_with_conflicts(job: String) -> Command {
    let stats = JobStats { counts: [("conflicting_rows".into(), 3)].into(), ..JobStats::default() };
    Command::Commit { job, attempt: 1, output: Output { parts: Vec::new() }, stats, unix_ms: 0, yardstick: None }
}

/// Window 1 of schedule `s` has met conflicts, and `up` has rolled it up.
fn conflicting(rules: Rules) -> Log {
    let mut log = Log::new(1, &[]);
    log.0.set_rules(rules);
    log.set("s", &[LOAD], 1, 900, 0);
    log.set("up", &["results.s"], 1, 900, 0);
    let job = log.start(NOW_UNIX_MS).unwrap();
    log.apply(commit_with_conflicts(job));
    log.catch_up(NOW_UNIX_MS);
    log
}

#[test]
fn the_result_and_its_roll_up_are_provisional_and_run_again_only_for_other_rows_or_another_definition() {
    let Table { name, created_at: id, definition: from, .. } = conflicting(Rules::V3).0.input().table(LOAD).unwrap();
    let (to, traits, by) = ("greatest".into(), Traits { window_s: 900, ..Traits::default() }, Stamp::default());
    let alter = input::Command::AlterTable { name, id, from, to, statement: String::new(), traits, by };
    let (source, window) = (Source::new(NodeId(0), Source::INGEST), nth(1));
    let files = [1_i64, 7].map(|it| (Digest::of(&it.to_le_bytes()), it.to_string())).into();
    let intake = Intake::Receipt { source, window, via: NodeId(0), is_pushed: true, seen: Position::MAX, files };
    let correction = vec![pushing(0, LOAD, 1, 7), input::Command::Intake { table: LOAD.into(), intake }.into()];
    for remedy in [vec![alter.into()], correction] {
        for is_in_vain in [false, true] {
            let mut log = conflicting(Rules::V3);
            assert!(log.result("s").is_provisional() && log.result("up").is_provisional());
            assert_eq!(log.0.troubles()[0].kind, TroubleKind::ConflictingRows(3));
            assert_eq!((log.start(2 * NOW_UNIX_MS), log.result("s").revision), (None, 1));
            remedy.iter().for_each(|it| log.apply(it.clone()));
            let job = log.start(2 * NOW_UNIX_MS).unwrap();
            if is_in_vain {
                log.apply(commit_with_conflicts(job));
            } else {
                log.commit(job);
            }
            log.catch_up(3 * NOW_UNIX_MS);
            assert_eq!(["s", "up"].map(|it| log.is_final(it, 1)), [!is_in_vain; 2]);
            assert_eq!(log.result("s").revision, 2);
        }
    }
}

#[test]
fn a_result_that_was_final_under_version_2_stays_so() {
    let mut log = conflicting(Rules::V2);
    log.0.set_rules(Rules::V3);
    assert!(log.start(NOW_UNIX_MS).is_none() && log.is_final("s", 1));
    assert_eq!(log.0.troubles()[0].kind, TroubleKind::EarlierConflicts(3));
    log.backfill("s", 1);
    assert_eq!(log.0.troubles(), []);
}

#[test]
fn a_result_is_still_provisional_if_a_recovery_loses_only_its_commit() {
    let mut log = Log::new(1, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    let (job, mut lost) = (log.start(NOW_UNIX_MS).unwrap(), Log(log.0.clone()));
    lost.apply(commit_with_conflicts(job));
    log.apply(Command::Recovery(RecoveryChange::Restore { committed: vec![lost.result("s")], started: Vec::new() }));
    assert!(log.result("s").is_provisional());
}

#[test]
fn a_conflict_in_its_forecasts_ends_with_a_later_forecast() {
    let (mut log, mut set) = (Log::new(1, &[]), setting("s", &[LOAD], 1, 900, 0));
    let Command::Schedules(ScheduleChange::Set { reach, .. }) = &mut set else { unreachable!() };
    (reach.lookahead_s, reach.reads_forecasts) = (Some(900), Some(true));
    log.apply(set);
    let job = log.start(NOW_UNIX_MS).unwrap();
    log.apply(commit_with_conflicts(job));
    log.catch_up(NOW_UNIX_MS);
    assert!(!log.is_final("s", 1));
    log.apply(pushing(0, LOAD, 2, 7));
    log.catch_up(2 * NOW_UNIX_MS);
    assert!(log.is_final("s", 1));
}
