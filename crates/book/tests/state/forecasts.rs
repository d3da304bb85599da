//! Schedules that read forecasts, and results as they were first issued.

use xorcast_book::*;

use crate::commands::*;
use crate::roll_ups::{load, run, set, withdraw};

fn looking_ahead(reads_forecasts: Option<bool>) -> Command {
    let mut command = set("ahead", &[TABLE], nth(0), 900, 0);
    if let Command::Schedules(ScheduleChange::Set { reach, .. }) = &mut command {
        (reach.lookahead_s, reach.reads_forecasts) = (Some(1_800), reads_forecasts);
    }
    command
}

/// Window 0 is whole, and the next three have a file each that nobody has vouched for.
fn with_forecasts(reads_forecasts: Option<bool>) -> State {
    let ahead = (1..=3).map(|index| push(nth(index), file(0, 10 + index as u64)));
    after(vouched(nth(0), 1).into_iter().chain(ahead).chain([looking_ahead(reads_forecasts)]))
}

#[test]
fn forecasts_owe_nothing_and_later_ones_outdate_nothing() {
    for (reads_forecasts, is_record) in [(None, false), (Some(true), true)] {
        let mut state = with_forecasts(reads_forecasts);
        let job = run(&mut state, "ahead", nth(0));
        assert_eq!((job.is_provisional(), job.pin.tables[TABLE].files), (!is_record, 3));
        apply(&mut state, [push(nth(1), file(0, 20))]);
        assert_eq!(pinned(&state, &job.id, TABLE), [1, 11, 12]);
        assert_eq!([state.since_pin(&job).is_outdated, state.has_other_input(&job)], [!is_record; 2]);
    }
}

#[test]
fn a_withdrawn_forecast_voids_what_was_made_from_it() {
    let mut state = with_forecasts(Some(true));
    let job = run(&mut state, "ahead", nth(0));
    apply(&mut state, [withdraw(nth(3), 13)]);
    assert_eq!(state.since_pin(&job), SincePin::default());
    apply(&mut state, [withdraw(nth(2), 12)]);
    assert!(state.since_pin(&job).is_void && state.has_other_input(&job));
    let told = state.changes("ahead", Cursor::default(), 10).unwrap().unwrap().changes;
    assert_eq!(told.last().unwrap().standing, Some(Standing::Void));
    let again = run(&mut state, "ahead", nth(0));
    assert_eq!(pinned(&state, &again.id, TABLE), [1, 11]);
}

#[test]
fn a_window_keeps_its_forecasts_when_its_schedule_stops_reading_them() {
    let mut state = with_forecasts(Some(true));
    run(&mut state, "ahead", nth(0));
    let range = crate::roll_ups::ranked(&state, "ahead").range(nth(0));
    apply(&mut state, [set("ahead", &[TABLE], nth(0), 900, 0), push(nth(0), file(0, 2))]);
    let (windows, schedule, sql) = ([nth(0)].into(), Some("ahead".into()), "q".into());
    let again = Submission { windows, range, schedule, sql, provisional: true, ..submission("again") };
    apply(&mut state, [Command::Submit(again)]);
    assert_eq!(pinned(&state, "again", TABLE), [1, 2, 11, 12]);
}

#[test]
fn first_results_are_read_as_they_were_issued_unless_they_are_void() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0))]));
    let first = [0, 1].map(|index| run(&mut state, "load", nth(index)).revision);
    apply(&mut state, [push(nth(0), file(0, 3))]);
    let second = run(&mut state, "load", nth(0)).revision;
    let read = |state: &State, table: &str| {
        let (tables, results) = ([table.into()].into(), [(table.into(), vec!["n".into()])].into());
        let (windows, range, id) = ([].into(), Some(nth(0)..nth(2)), format!(".sql/{:032}", 0));
        let query = Submission { windows, range, tables, results, provisional: true, ..submission(&id) };
        let job = job(&mut state.clone(), Command::Submit(query));
        (job.pin.results[table].read.clone(), job.is_provisional())
    };
    assert_eq!(read(&state, "results.load"), (vec![(nth(1), first[1]), (nth(0), second)], true));
    assert_eq!(read(&state, "first.load"), (vec![(nth(1), first[1]), (nth(0), first[0])], false));
    apply(&mut state, [withdraw(nth(0), 1)]);
    assert!(read(&state, "first.load").1);
}

#[test]
fn a_restored_result_is_void_once_its_lost_forecast_has_come_again_and_been_withdrawn() {
    let mut state = with_forecasts(Some(true));
    let mut lost = state.clone();
    apply(&mut lost, [push(nth(1), file(0, 20))]);
    let job = run(&mut lost, "ahead", nth(0));
    let restore = RecoveryChange::Restore { committed: vec![job.clone()], started: Vec::new() };
    state.apply(restore.handed_in(1, state.rules())).unwrap();
    apply(&mut state, [push(nth(1), file(0, 20))]);
    assert!(!state.job(&job.id).unwrap().since_pin.is_void);
    apply(&mut state, [withdraw(nth(1), 20)]);
    assert!(state.job(&job.id).unwrap().since_pin.is_void);
}

#[test]
fn a_window_has_no_first_result_while_a_lost_job_may_have_given_it() {
    let mut state = after(vouched(WINDOW, 1).into_iter().chain([crate::results::set("s", None)]));
    let mut lost = state.clone();
    let ids = [1, 2].map(|it| scheduled_id("s", WINDOW, it));
    ids.iter().for_each(|id| _ = crate::results::run(&mut lost, crate::results::scheduled(id)));
    let mut firsts_after = |committed: &str, started: &[String]| {
        let restore =
            RecoveryChange::Restore { committed: vec![lost.job(committed).unwrap()], started: started.into() };
        state.apply(restore.handed_in(1, state.rules())).unwrap();
        Vec::from_iter(state.results_read("first.s", &[WINDOW].into(), None).map(|it| it.1.revision))
    };
    assert!(firsts_after(&ids[1], &ids[..1]).is_empty());
    assert_eq!(firsts_after(&ids[0], &[]), [1], "a box that held it is back");
}

fn submission_for(state: &State, revision: u32, unix_ms: i64) -> Submission {
    let (range, schedule) = (crate::roll_ups::ranked(state, "ahead").range(nth(0)), Some("ahead".into()));
    let (windows, by) = ([nth(0)].into(), Stamp { unix_ms, ..Stamp::default() });
    Submission {
        windows,
        range,
        schedule,
        by,
        provisional: true,
        ..submission(&scheduled_id("ahead", nth(0), revision))
    }
}

#[test]
fn a_job_that_ran_beforehand_does_not_pin_the_same_once_a_forecast_is_withdrawn() {
    let mut state = with_forecasts(Some(true));
    let before = state.pin_digest(&submission_for(&state, 1, 0));
    apply(&mut state, [withdraw(nth(2), 12)]);
    assert_ne!(state.pin_digest(&submission_for(&state, 1, 0)), before);
}

#[test]
fn a_job_has_one_now_whenever_the_job_that_it_overtakes_commits() {
    let mut state = with_forecasts(Some(true));
    let [first, second] = [(1, 5), (2, 9)].map(|(revision, unix_ms)| submission_for(&state, revision, unix_ms));
    let now = |state: &State| state.unsealed().unwrap().pinned_input(&second.id).unwrap().query.now_unix_ms;
    apply(&mut state, [first.clone(), second.clone()].map(Command::Submit));
    let at_its_start = now(&state);
    let (output, stats) = (xorcast_model::Output { parts: Vec::new() }, Default::default());
    apply(&mut state, [Command::Commit { job: first.id, attempt: 1, output, stats, unix_ms: 0, yardstick: None }]);
    assert_eq!([at_its_start, now(&state)], [5, 5]);
}

#[test]
fn a_forecast_that_is_in_doubt_makes_a_result_provisional_until_it_is_kept() {
    let mut state = with_forecasts(Some(true));
    let earlier = run(&mut state, "ahead", nth(0));
    let again = intake(Intake::Deliver(delivery("@again", vec![(nth(2), file(0, 12))])));
    apply(&mut state, [withdraw(nth(2), 12), again]);
    let job = run(&mut state, "ahead", nth(0));
    assert!(job.pin.gaps.to_string().contains("12.csv"), "{}", job.pin.gaps);
    assert!(state.lasting_doubts(&job).is_some() && state.lasting_doubts(&earlier).is_none());
    apply(&mut state, [intake(Intake::Dismiss { window: nth(2), keep_rows: true, by: Stamp::default() })]);
    assert!(state.lasting_doubts(&job).is_none() && !run(&mut state, "ahead", nth(0)).is_provisional());
}
