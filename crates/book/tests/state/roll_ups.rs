//! Jobs over results, and what becomes of results whose input is withdrawn, revised or dropped.

use std::ops::Range;

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;

pub const RESULTS: &str = "results.load";

pub fn set(name: &str, tables: &[&str], from: Window, window_s: u32, lookback_s: u32) -> Command {
    let (columns, tables) = (vec!["n".to_owned()], tables.iter().map(|&it| it.to_owned()));
    let results = tables.clone().filter(|it| it.starts_with("results.")).map(|it| (it, columns.clone())).collect();
    let reach = Reach { lookback_s, step_s: (window_s != 900).then_some(900), results, ..Reach::default() };
    let (sql, format, options) = ("q".into(), Default::default(), Default::default());
    let schedule = Schedule {
        sql,
        tables: tables.collect(),
        format,
        options,
        from,
        window_s,
        grace_ms: 0,
        coverage: None,
        deadline_ms: None,
        keep_s: None,
        alert: None,
    };
    Command::Schedules(ScheduleChange::Set {
        name: name.into(),
        schedule,
        priority: None,
        reach,
        columns,
        by: Stamp::default(),
    })
}

pub fn load(from: Window) -> Command {
    set("load", &[TABLE], from, 900, 0)
}

pub fn sum() -> Command {
    set("sum", &[RESULTS], nth(0), 1_800, 0)
}

pub fn remove(name: &str) -> Command {
    Command::Schedules(ScheduleChange::Remove { name: name.into(), by: Stamp::default() })
}

pub fn withdraw(window: Window, id: u64) -> Command {
    intake(Intake::Withdraw { whom: Whom::Box(NodeId(0)), window, file: format!("{id}.csv"), by: Stamp::default() })
}

pub fn ranked(state: &State, name: &str) -> RankedSchedule {
    state.ranked_schedules().into_iter().find(|it| it.name == name).unwrap()
}

/// Submits and commits a schedule's job.
pub fn run(state: &mut State, name: &str, window: Window) -> Job {
    run_as(state, name, window, format!("{name}@{window}.{}", state.position()))
}

pub fn run_as(state: &mut State, name: &str, window: Window, id: String) -> Job {
    let of = ranked(state, name);
    let (range, tables, results) = (of.range(window), of.schedule.tables, of.reach.results);
    let (windows, schedule) = ([window].into(), Some(name.into()));
    let scheduled = Submission { windows, range, tables, results, schedule, provisional: true, ..submission(&id) };
    state.apply(Command::Submit(scheduled)).unwrap();
    let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
    let yardstick = state.yardstick(&id).map(Box::new);
    job(state, Command::Commit { job: id, attempt: 1, output, stats, unix_ms: 0, yardstick })
}

fn final_result(state: &State, name: &str, window: Window) -> Option<Job> {
    state.results(name, Some(window), true, 1).pop().filter(|job| job.windows.contains(&window))
}

/// What a query of `load` lacks.
pub fn query(state: &State, range: Range<Window>) -> ResultGaps {
    let (tables, results) = ([RESULTS.into()].into(), [(RESULTS.into(), vec!["n".into()])].into());
    let id = format!(".sql/{:032}", 0);
    let query =
        Submission { windows: [].into(), range: Some(range), tables, results, provisional: true, ..submission(&id) };
    job(&mut state.clone(), Command::Submit(query)).pin.gaps.results.remove(RESULTS).unwrap_or_default()
}

/// Windows 0 and 1 have a file each, and their final results are rolled up twice over.
pub fn rolled_up(mut state: State) -> State {
    let total = set("total", &["results.sum"], nth(0), 1_800, 0);
    apply(
        &mut state,
        [vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0)), sum(), total]),
    );
    for (name, index) in [("load", 0), ("load", 1), ("sum", 0), ("total", 0)] {
        assert!(!run(&mut state, name, nth(index)).is_provisional());
    }
    state
}

#[test]
fn no_result_that_holds_a_withdrawn_file_passes_for_final_from_that_moment_on() {
    let mut state = rolled_up(after([]));
    apply(&mut state, vouched(nth(1), 3).into_iter().chain([withdraw(nth(1), 2)]));
    let mut expired = state.clone();
    apply(&mut expired, [expire(1 << 40), expire(1 << 41)]);
    for state in [&state, &expired] {
        assert!(final_result(state, "load", nth(0)).is_some());
        for (name, index) in [("load", 1), ("sum", 0), ("total", 0)] {
            assert_eq!(final_result(state, name, nth(index)), None);
            assert!(state.results(name, None, false, 1)[0].since_pin.has_withdrawn_input);
        }
        assert_eq!(query(state, nth(0)..nth(2)).provisional, [nth(1)].into());
    }
    let early = run(&mut state, "sum", nth(0));
    assert!(early.is_provisional() && early.since_pin.has_withdrawn_input);
    assert!(state.unsealed().unwrap().pinned_input(&early.id).unwrap().results[RESULTS][0].results[0].is_provisional);
    for (name, index) in [("load", 1), ("sum", 0), ("total", 0)] {
        let id = run(&mut state, name, nth(index)).id;
        assert_eq!(final_result(&state, name, nth(index)).unwrap().id, id);
    }
}

#[test]
fn a_file_that_no_result_holds_is_withdrawn_without_harm() {
    let mut state = rolled_up(after([]));
    apply(&mut state, [push(nth(1), file(0, 3)), withdraw(nth(1), 3)]);
    assert_eq!(final_result(&state, "total", nth(0)).unwrap().since_pin, SincePin::default());
}

#[test]
fn a_roll_up_says_how_many_later_rows_it_lacks() {
    let mut state = rolled_up(after([]));
    let later =
        |state: &State| ["sum", "total"].map(|it| final_result(state, it, nth(0)).unwrap().since_pin.later_rows);
    apply(&mut state, vouched(nth(1), 3));
    assert_eq!(later(&state), [5, 5]);
    for (name, index, expected) in [("load", 1, [5, 5]), ("sum", 0, [0, 5]), ("total", 0, [0, 0])] {
        run(&mut state, name, nth(index));
        assert_eq!(later(&state), expected);
    }
}

#[test]
fn a_roll_up_lacks_its_own_windows_before_its_sources_first_but_none_of_its_lookback() {
    let back = set("back", &[RESULTS], nth(1), 900, 900);
    let mut state =
        after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1)), sum(), back]));
    run(&mut state, "load", nth(1));
    assert_eq!(run(&mut state, "sum", nth(0)).pin.gaps.results[RESULTS].missing, [nth(0)].into());
    assert!(!run(&mut state, "back", nth(1)).is_provisional());
    assert_eq!(query(&state, nth(-9)..nth(2)).missing, [nth(0)].into());
    assert_eq!(query(&state, Window::EARLIEST..nth(2)), ResultGaps::default());
}

#[test]
fn a_schedule_that_is_set_again_lacks_the_windows_between_and_still_corrects_its_old_ones() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0))]));
    run(&mut state, "load", nth(0));
    apply(&mut state, [remove("load"), load(nth(2))]);
    assert_eq!(query(&state, Window::EARLIEST..nth(2)).missing, [nth(1)].into());
    assert_eq!(Vec::from_iter(state.scheduled_windows(&ranked(&state, "load"), Window::EARLIEST..nth(9))), [nth(0)]);
}

#[test]
fn a_gap_is_found_after_any_number_of_results() {
    let (mut state, count) = (after([load(nth(0))]), GAP_WINDOWS_MAX as i64 + 10);
    for index in 0..count {
        let source = Source::new(NodeId(0), Source::INGEST);
        state
            .apply(intake(Intake::Receipt {
                source,
                window: nth(index),
                via: BOX,
                is_pushed: true,
                seen: Position::MAX,
                files: Vec::new(),
            }))
            .unwrap();
        run(&mut state, "load", nth(index));
    }
    assert_eq!(query(&state, nth(0)..nth(count + 1)).missing, [nth(count)].into());
}

#[test]
fn a_roll_up_keeps_its_lookup_version_or_is_withheld_once_it_cannot_follow_a_revision() {
    let mut state = rolled_up(after([create("names", true), load_names(100)]));
    state.apply(set("named", &["results.sum", "names"], nth(0), 1_800, 0)).unwrap();
    let first = run(&mut state, "named", nth(0));
    apply(&mut state, [load_names(101), expire(1 << 39), expire(1 << 40), expire(1 << 41)]);
    assert!(state.can_run_again(&first));
    for id in 102..140 {
        state.apply(load_names(id)).unwrap();
        run(&mut state, "named", nth(2));
    }
    apply(&mut state, [expire(1 << 42), expire(1 << 43)]);
    assert!(!state.can_run_again(&first) && final_result(&state, "named", nth(0)).is_some());
    run(&mut state, "sum", nth(0));
    assert!(state.job(&first.id).unwrap().since_pin.has_revised_input);
    assert_eq!(final_result(&state, "named", nth(0)), None);
}

#[test]
fn a_roll_up_over_one_that_cannot_follow_a_revision_is_withheld_too() {
    let mut state = rolled_up(after([create("names", true), load_names(100)]));
    let over = |name, tables: &[&str]| set(name, tables, nth(0), 1_800, 0);
    apply(&mut state, [over("named", &["results.sum", "names"]), over("above", &["results.named"])]);
    state.apply(over("top", &["results.above"])).unwrap();
    ["named", "above"].into_iter().for_each(|name| _ = run(&mut state, name, nth(0)));
    for id in 101..140 {
        state.apply(load_names(id)).unwrap();
        run(&mut state, "named", nth(2));
    }
    apply(&mut state, [expire(1 << 41), expire(1 << 42), expire(1 << 43)]);
    let top = run(&mut state, "top", nth(0));
    let served = |state: &State| ["named", "above", "top"].map(|it| final_result(state, it, nth(0)).is_some());
    assert_eq!(served(&state), [true; 3]);
    run(&mut state, "sum", nth(0));
    assert_eq!(served(&state), [false; 3]);
    assert!(state.job(&top.id).unwrap().since_pin.has_revised_input);
    ["named", "above", "top"].into_iter().for_each(|name| _ = run(&mut state, name, nth(0)));
    assert_eq!(served(&state), [true; 3]);
}

#[test]
fn a_table_is_not_dropped_while_a_window_that_may_run_again_reads_it() {
    let joined = set("load", &[TABLE, "names"], nth(0), 900, 0);
    let mut state = after([create("names", true), load_names(100), joined].into_iter().chain(vouched(nth(0), 1)));
    run(&mut state, "load", nth(0));
    state.apply(load(nth(0))).unwrap();
    let drop = drop_table(&state, "names");
    assert!(state.apply(drop.clone()).unwrap_err().to_string().contains("schedule backfill"));
    apply(&mut state.clone(), [expire(1 << 40), expire(1 << 41), drop.clone()]);
    run(&mut state, "load", nth(0));
    state.apply(drop).unwrap();
}

#[test]
fn a_result_knows_for_ever_what_was_given_up_in_any_window_behind_it() {
    let (window, by) = (Some(nth(1)), Stamp::default());
    let lost = intake(Intake::DeclareLost { whom: Whom::Box(NodeId(0)), window, before: nth(2), by });

    let mut state = after([]);
    let schedules = [load(nth(0)), sum(), set("wide", &[TABLE], nth(0), 1_800, 0)];
    apply(&mut state, vouched(nth(0), 1).into_iter().chain([push(nth(1), file(0, 2)), lost.clone()]));
    apply(&mut state, schedules);
    let slots = [("load", 0), ("load", 1), ("sum", 0), ("wide", 0)];
    let ids = slots.map(|(name, index)| run(&mut state, name, nth(index)).id);

    for later in [vec![], vouched(nth(1), 2).into(), vec![expire(1 << 40), expire(1 << 41)]] {
        apply(&mut state, later);
        assert_eq!(ids.each_ref().map(|id| state.baselines(id).given_up.len()), [0, 1, 1, 1]);
    }
}

#[test]
fn a_tables_scheduled_queries_include_those_that_its_windows_keep() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([load(nth(0))]));
    run(&mut state, "load", nth(0));
    let schedule = Schedule { sql: "new".into(), ..ranked(&state, "load").schedule };
    let (name, (priority, reach, columns, by)) = ("load".into(), Default::default());
    state.apply(Command::Schedules(ScheduleChange::Set { name, schedule, priority, reach, columns, by })).unwrap();
    let queries =
        |state: &State| Vec::from_iter(state.scheduled_queries(TABLE).into_iter().map(|it| (it.sql, it.kept_from)));
    assert_eq!(queries(&state), [("new".into(), None), ("q".into(), Some(nth(0)))]);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!(queries(&state), [("new".into(), None)]);
}

#[test]
fn a_schedule_that_has_results_cannot_go_on_with_a_table_of_other_windows() {
    let mut state = after([]);
    apply(&mut state, [vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0))]));
    (0..2).for_each(|index| _ = run(&mut state, "load", nth(index)));
    let (schedule, mut removed) = (ranked(&state, "load").schedule, state.clone());
    apply(&mut removed, [remove("load")]);

    for mut state in [state, removed] {
        for window_s in [300, 3_600] {
            let (name, schedule) = ("load".into(), Schedule { window_s, ..schedule.clone() });
            let (reach, columns, by) = Default::default();
            let set = ScheduleChange::Set { name, schedule, priority: None, reach, columns, by };
            assert!(state.apply(Command::Schedules(set)).unwrap_err().to_string().contains("another length"));
        }
        state.apply(load(nth(0))).unwrap();
    }
}

#[test]
fn a_result_keeps_count_of_the_late_rows_that_expire_in_its_lookback() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2), vouched(nth(2), 3)].concat());
    state.apply(set("back", &[TABLE], nth(2), 900, 1_800)).unwrap();
    let id = run(&mut state, "back", nth(2)).id;
    apply(&mut state, [expire(1 << 40), push(nth(1), file(0, 4)), expire(1 << 41), expire(1 << 42)]);
    assert_eq!((state.windows(TABLE, None, 1).len(), state.job(&id).unwrap().since_pin.later_rows), (0, 5));
}

#[test]
fn a_file_that_is_sent_again_and_withdrawn_marks_the_results_of_its_first_copy_and_a_straggler_none() {
    let start = rolled_up(after([]));
    let remade = [remove("total"), remove("sum"), remove("load"), drop_table(&start, TABLE), create(TABLE, false)];
    for loss in [&remade[..], &[expire(1 << 40), expire(1 << 41)]] {
        for (id, is_held) in [(2, true), (3, false)] {
            let mut state = start.clone();
            apply(&mut state, loss.iter().cloned().chain([push(nth(1), file(0, id)), withdraw(nth(1), id)]));
            let are_withheld =
                [("load", 0), ("load", 1), ("total", 0)].map(|(it, n)| final_result(&state, it, nth(n)).is_none());
            assert_eq!(are_withheld, [false, is_held, is_held]);
        }
    }
}

#[test]
fn a_roll_up_follows_a_revision_that_a_forced_recovery_restores_and_waits_for_one_that_it_lost() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0)), sum()]));
    (0..2).for_each(|index| _ = run(&mut state, "load", nth(index)));
    let (roll_up, mut lost) = (run(&mut state, "sum", nth(0)), state.clone());
    apply(&mut lost, vouched(nth(1), 3));
    let revision = run(&mut lost, "load", nth(1));
    let restore = |committed, started| Command::Recovery(RecoveryChange::Restore { committed, started });
    let mut without_output = state.clone();
    apply(&mut without_output, [restore(Vec::new(), vec![revision.id.clone()])]);
    assert!(run(&mut without_output, "sum", nth(0)).is_provisional());
    apply(&mut state, [restore(vec![revision], Vec::new())]);
    assert!(state.job(&roll_up.id).unwrap().since_pin.has_revised_input);
}

#[test]
fn a_provisional_backfill_that_looks_less_far_back_does_not_hide_the_final_result() {
    let looks_back = |lookback_s| set("back", &[TABLE], nth(1), 900, lookback_s);
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([looks_back(900)]));
    let result = run(&mut state, "back", nth(1));
    let (source, via, seen) = (Source::new(NodeId(1), Source::INGEST), NodeId(1), Position::MAX);
    let earlier = Intake::Receipt { source, window: nth(0), via, is_pushed: true, seen, files: Vec::new() };
    apply(&mut state, [intake(earlier), looks_back(0)]);
    assert!(run(&mut state, "back", nth(1)).is_provisional());
    assert_eq!(final_result(&state, "back", nth(1)).unwrap().id, result.id);
}

#[test]
fn a_backfill_on_a_table_that_is_made_again_needs_as_many_rows_or_every_receipt() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(0), 2)].concat().into_iter().chain([load(nth(0))]));
    let (result, drop) = (run(&mut state, "load", nth(0)), drop_table(&state, TABLE));
    apply(&mut state, [remove("load"), drop, create(TABLE, false), load(nth(0)), push(nth(0), file(0, 3))]);
    let given_up = vec![crate::refills::declare_lost(None)];
    for (commands, can_run) in
        [(vec![], false), (given_up, false), (vec![push(nth(0), file(0, 4))], true), (vouched(nth(0), 3).into(), true)]
    {
        let mut state = state.clone();
        apply(&mut state, commands);
        assert!(!state.can_run_again(&result) && final_result(&state, "load", nth(0)).is_some());
        let plan = state.backfill_plan("load", nth(0), nth(1)).unwrap();
        assert_eq!(
            [plan.windows.len(), 1 - plan.expired.len(), state.stuck_windows().len()],
            [usize::from(can_run); 3]
        );
    }
}

#[test]
fn a_provisional_window_that_is_whole_in_a_table_that_was_made_again_is_named() {
    let mut state = after([push(nth(0), file(0, 1)), load(nth(0))]);
    let (result, drop) = (run(&mut state, "load", nth(0)), drop_table(&state, TABLE));
    apply(&mut state, [remove("load"), drop, create(TABLE, false), load(nth(0))].into_iter().chain(vouched(nth(0), 1)));
    assert!(result.is_provisional() && state.stuck_windows()["load"] == nth(0));
}

fn wide() -> State {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([set(
        "wide",
        &[TABLE],
        nth(0),
        1_800,
        0,
    )]));
    run(&mut state, "wide", nth(0));
    state
}

#[test]
fn a_result_with_a_withdrawn_file_in_its_second_window_stays_void_when_its_table_is_dropped() {
    let mut state = wide();
    let drop = drop_table(&state, TABLE);
    apply(&mut state, [withdraw(nth(1), 2), remove("wide"), drop]);
    assert_eq!(final_result(&state, "wide", nth(0)), None);
}

#[test]
fn a_result_that_may_have_lost_its_successor_waits_for_a_word_on_each_of_its_windows() {
    let (mut state, started) = (wide(), vec![scheduled_id("wide", nth(0), 99)]);
    state.apply(Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started })).unwrap();
    for index in 0..2 {
        state.apply(intake(Intake::Dismiss { window: nth(index), keep_rows: false, by: Stamp::default() })).unwrap();
        assert_eq!(final_result(&state, "wide", nth(0)).is_some(), index == 1);
    }
}

#[test]
fn a_withdrawal_from_a_table_that_was_made_again_does_not_bar_the_backfill() {
    let files = [vouched(nth(0), 1), vouched(nth(0), 2)].concat();
    let mut state = after(files.iter().cloned().chain([load(nth(0))]));
    run(&mut state, "load", nth(0));
    let remade = [remove("load"), drop_table(&state, TABLE), create(TABLE, false), load(nth(0))];
    apply(&mut state, remade.into_iter().chain(files).chain([withdraw(nth(0), 2)]));
    assert_eq!(state.stuck_windows()["load"], nth(0));
    assert_eq!(state.backfill_plan("load", nth(0), nth(1)).unwrap().windows, [nth(0)].into());
}
