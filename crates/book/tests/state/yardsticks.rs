//! What a result is compared with, and what it keeps from earlier ones.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::*;

/// `load` with a change to its settings.
fn load_with(change: impl FnOnce(&mut Schedule)) -> Command {
    let mut command = load(nth(0));
    let Command::Schedules(ScheduleChange::Set { schedule, .. }) = &mut command else { unreachable!() };
    change(schedule);
    command
}

#[test]
fn a_lookback_does_not_hide_what_a_window_lacks() {
    let mut state = after([load(nth(0)), set("back", &[TABLE], nth(0), 900, 900)]);
    apply(&mut state, [set("over", &["results.load"], nth(0), 900, 9_000)]);
    let files = [(-1, 8), (-1, 9), (0, 1), (0, 2), (1, 3), (1, 4), (2, 5)];
    apply(&mut state, files.into_iter().flat_map(|(index, id)| vouched(nth(index), id)));
    for name in ["load", "back", "over"] {
        let [.., job] = [0, 1, 2].map(|index| run(&mut state, name, nth(index)));
        assert_eq!(state.baselines(&job.id).share_of_rows(&job), Some(0.5), "{name}");
    }
}

#[test]
fn counts_by_another_version_of_a_lookup_table_prove_no_loss() {
    let joined = load_with(|it| {
        it.tables.insert("names".into());
        it.coverage = Some(Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() });
    });
    let mut state = after([create("names", true), load_names(90), joined]);
    apply(&mut state, (0..3).flat_map(|index| vouched(nth(index), index as u64)));
    run(&mut state, "load", nth(0));
    apply(&mut state, [load_names(91)]);
    let [_, job] = [1, 2].map(|index| run(&mut state, "load", nth(index)));
    let Some(Yardstick::ByKey { alike, others, .. }) = state.yardstick(&job.id) else { panic!() };
    assert_eq!((alike.len(), others.len()), (1, 1));
}

#[test]
fn a_window_keeps_the_now_of_its_first_result_until_its_query_changes() {
    let mut state = after([load(nth(0))].into_iter().chain(vouched(WINDOW, 1)));
    let nows = [(1, "q"), (2, "q"), (3, "other")].map(|(revision, sql)| {
        let (id, by) = (scheduled_id("load", WINDOW, revision), Stamp { who: "ops".into(), unix_ms: revision.into() });
        let scheduled = Submission { schedule: Some("load".into()), sql: sql.into(), engine: 8, by, ..submission(&id) };
        apply(&mut state, [Command::Submit(scheduled)]);
        let now_unix_ms = state.unsealed().unwrap().pinned_input(&id).unwrap().query.now_unix_ms;
        let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
        apply(&mut state, [Command::Commit { job: id, attempt: 1, output, stats, unix_ms: 0, yardstick: None }]);
        now_unix_ms
    });
    assert_eq!(nows, [1, 1, 3]);
}

#[test]
fn a_roll_up_that_lacks_only_the_time_before_its_schedule_holds_no_result() {
    let from_half_way = load_with(|it| (it.from, it.keep_s) = (nth(1), Some(1_800)));
    let mut state = after([from_half_way, sum()].into_iter().chain(vouched(nth(1), 1)));
    run(&mut state, "load", nth(1));
    assert!(state.due_to_expire(9_000_000).is_empty());
    assert!(run(&mut state, "sum", nth(0)).is_provisional());
    assert!(state.due_to_expire(9_000_000).get("load") > Some(&nth(1)));
}

#[test]
fn results_outlast_their_time_until_the_roll_up_over_them_is_final() {
    let mut state = after([load_with(|it| it.keep_s = Some(1_800)), sum()].into_iter().chain(vouched(nth(0), 1)));
    apply(&mut state, [push(nth(1), file(0, 2))]);
    for (name, index) in [("load", 0), ("load", 1), ("sum", 0)] {
        run(&mut state, name, nth(index));
    }
    assert!(state.due_to_expire(9_000_000).is_empty());
    apply(&mut state, vouched(nth(1), 2));
    run(&mut state, "load", nth(1));
    assert!(state.due_to_expire(9_000_000).is_empty());
    assert!(!run(&mut state, "sum", nth(0)).is_provisional());
    assert!(state.due_to_expire(9_000_000)["load"] > nth(1));
}

/// A final roll-up, of whose two results the first has expired. All readings are kept.
fn half_expired() -> State {
    let files = (0..2).flat_map(|index| vouched(nth(index), index as u64)).chain(vouched(nth(1), 2));
    let mut state = after([load_with(|it| it.keep_s = Some(1_800)), sum()].into_iter().chain(files));
    for (name, index) in [("load", 0), ("load", 1), ("sum", 0)] {
        assert!(!run(&mut state, name, nth(index)).is_provisional());
    }
    let before = state.due_to_expire((nth(1).start_unix_s + 1_800) * 1000)["load"];
    apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before }]);
    state
}

#[test]
fn a_roll_up_that_an_expired_result_keeps_from_running_again_is_a_trouble() {
    assert_eq!(half_expired().troubles(), []);
    for change in [Vec::from_iter(vouched(nth(1), 3)), vec![withdraw(nth(1), 2)]] {
        let mut state = half_expired();
        apply(&mut state, change);
        run(&mut state, "load", nth(1));
        let kind = TroubleKind::ExpiredResult("load".into(), nth(0));
        assert_eq!(state.troubles(), [Trouble { schedule: "sum".into(), window: nth(0), kind }]);
    }
}

#[test]
fn known_issue_a_roll_up_over_an_expired_result_stays_void_though_all_readings_are_kept() {
    let mut state = half_expired();
    apply(&mut state, [withdraw(nth(1), 2)]);
    run(&mut state, "load", nth(1));
    assert!(state.since_pin(&state.result("sum", nth(0)).unwrap()).is_void);
    assert_eq!(state.backfill_plan("sum", nth(0), nth(2)).unwrap().expired.len(), 1);
}

#[test]
fn a_roll_up_over_a_result_that_is_good_again_is_still_owed_a_job() {
    let mut state = after([load(nth(0)), sum()].into_iter().chain(vouched(nth(0), 1)).chain(vouched(nth(1), 2)));
    for index in [0, 1] {
        run(&mut state, "load", nth(index));
    }
    apply(&mut state, [withdraw(nth(0), 1)]);
    assert!(run(&mut state, "sum", nth(0)).is_provisional());
    apply(&mut state, vouched(nth(0), 1));
    state.settle_all();
    assert_eq!(Vec::from_iter(state.unsettled_windows(&ranked(&state, "sum"), nth(2))), [nth(0)]);
}

#[test]
fn a_small_query_hears_that_a_result_is_due() {
    let mut state = after([load(nth(0))].into_iter().chain(vouched(WINDOW, 1)));
    let is_pressed = |state: &State, unix_s: i64| {
        let query = Submission { by: Stamp { who: "ops".into(), unix_ms: unix_s * 1000 }, ..submission("q") };
        state.unsealed().unwrap().glance(query).unwrap().unwrap().is_pressed
    };
    assert_eq!([1_700, 1_799, 1_810, 1_900].map(|at| is_pressed(&state, at)), [false, true, true, false]);
    run(&mut state, "load", WINDOW);
    assert!(!is_pressed(&state, 1_810));
}

/// As a leader that finds every highest count in this window's result.
fn examine(state: &mut State, peak: Window) {
    let Examination { outcome, results, .. } = state.examination("load").unwrap();
    let peaks = results.into_iter().filter(|(_, job)| job.windows.contains(&peak)).map(|(peak, _)| peak).collect();
    let change = NormalChange::Examined(Normal { peaks, ..outcome });
    assert_eq!(state.apply(Command::Normal { schedule: "load".into(), change }), Ok(Applied::Changed));
}

#[test]
fn a_peak_outlasts_its_time_and_a_backlog_gives_no_share_of_0_until_it_is_examined() {
    let coverage = Some(Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() });
    let mut state = after([load_with(|it| (it.coverage, it.keep_s) = (coverage, Some(1_800)))]);
    let next = |state: &mut State, index: i64| {
        apply(state, vouched(nth(index), index as u64));
        let job = run(state, "load", nth(index));
        let Some(Yardstick::ByKey { evidence, alike, .. }) = job.committed().unwrap().yardstick.as_deref() else {
            panic!()
        };
        (*evidence, alike.len())
    };
    (0..11).for_each(|index| _ = next(&mut state, index));
    assert_eq!(next(&mut state, 11), (Evidence::LowerBound, 4));
    examine(&mut state, nth(0));
    apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before: nth(10) }]);
    assert_eq!(next(&mut state, 12), (Evidence::Vouched, 5));
    assert!(state.result("load", nth(0)).unwrap().committed().unwrap().moved.is_none());
}

#[test]
fn the_first_examination_begins_with_the_first_of_any_number_of_results() {
    let mut state = after([load(nth(0))]);
    for index in 0..710 {
        apply(&mut state, vouched(nth(index), index as u64));
        run(&mut state, "load", nth(index));
    }
    assert!(state.examination("load").unwrap().results[0].1.windows.contains(&nth(0)));
}

#[test]
fn other_columns_begin_the_examination_anew_and_it_knows_what_has_expired() {
    let counting = |count: &str| {
        let coverage = Some(Coverage { key: "k".into(), count: count.into(), ..Coverage::default() });
        load_with(|it| (it.coverage, it.keep_s) = (coverage, Some(1_800)))
    };
    let mut state = after([counting("n")]);
    for index in 0..12 {
        apply(&mut state, vouched(nth(index), index as u64));
        run(&mut state, "load", nth(index));
    }
    examine(&mut state, nth(11));
    let next = |state: &State| state.examination("load").map(|it| (it.results.len(), it.outcome.has_forgotten));
    assert_eq!(next(&state), Some((1, false)));
    apply(&mut state, [counting("m")]);
    assert_eq!(next(&state), Some((12, false)));
    apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before: nth(10) }]);
    assert!(next(&state).unwrap().1);
}

#[test]
fn expired_outputs_stay_for_as_long_as_a_kept_result_is_judged_by_them() {
    let coverage = Some(Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() });
    let mut state = after([load_with(|it| (it.coverage, it.keep_s) = (coverage, Some(1_800)))]);
    // The first is the last whole one for all up to the eighth, though the third becomes whole afterwards.
    for index in 0..14 {
        let is_whole = index == 0 || index >= 8;
        apply(&mut state, vouched(nth(index), index as u64).into_iter().take(if is_whole { usize::MAX } else { 0 }));
        apply(&mut state, (!is_whole).then(|| push(nth(index), file(0, index as u64))));
        run(&mut state, "load", nth(index));
        examine(&mut state, nth(index));
    }
    apply(&mut state, vouched(nth(2), 2));
    run(&mut state, "load", nth(2));
    let edition = |state: &State, index| (nth(index), state.result("load", nth(index)).unwrap().revision);
    let counted = |state: &State, index| {
        Bundle::all_of(&state.yardsticks("results.load", &[(edition(state, index), false)]).unwrap().bundles)
    };
    let before = [8, 13].map(|index| counted(&state, index));
    assert_eq!(before.clone().map(|it| it.len()), [6, 5]);
    for (index, before) in [8, 13].into_iter().zip(before) {
        apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before: nth(index) }]);
        assert_eq!(counted(&state, index), before);
        let expired = state.results("load", Some(nth(index - 1)), false, 1).remove(0);
        assert_eq!(expired.committed().unwrap().moved, Some(Moved { bytes: 0, place: None }));
    }
    let is_stored = |&index: &i64| state.result("load", nth(index)).unwrap().committed().unwrap().moved.is_none();
    assert_eq!(Vec::from_iter((0..14).filter(is_stored)), [9, 10, 11, 12, 13]);
}

#[test]
fn history_that_is_older_than_an_expired_result_runs_is_rolled_up_and_expires_in_its_turn() {
    let mut state = after([load_with(|it| it.keep_s = Some(1_800)), sum()]);
    for first in [2, 0] {
        apply(&mut state, (first..first + 2).flat_map(|index| vouched(nth(index), index as u64)));
        for index in [first + 1, first] {
            assert!(state.unsettled_windows(&ranked(&state, "load"), nth(9)).any(|it| it == nth(index)), "{index}");
            run(&mut state, "load", nth(index));
            assert!(state.due_to_expire(90_000_000).is_empty());
        }
        let sum = run(&mut state, "sum", nth(first));
        assert_eq!((sum.is_provisional(), sum.pin.results["results.load"].read.len()), (false, 2));
        let (tables, results) = (["results.load".into()].into(), [("results.load".into(), vec!["n".into()])].into());
        let (range, id) = (Some(Window::EARLIEST..nth(4)), format!(".sql/{:032}", 0));
        let all = Submission { windows: [].into(), range, tables, results, provisional: true, ..submission(&id) };
        assert_eq!(
            job(&mut state.clone(), Command::Submit(all)).pin.results,
            sum.pin.results,
            "a query without a start"
        );
        let before = state.due_to_expire(90_000_000)["load"];
        apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before }]);
    }
    assert_eq!(state.backfill_plan("load", nth(0), nth(4)).unwrap().expired.len(), 4);
}

#[test]
fn results_outlast_their_time_while_a_running_job_reads_them() {
    let mut state = after([load_with(|it| it.keep_s = Some(1_800))].into_iter().chain(vouched(nth(0), 1)));
    run(&mut state, "load", nth(0));
    let expiry = Command::ExpireResults { schedule: "load".into(), before: state.due_to_expire(9_000_000)["load"] };
    let reader = Submission { windows: [nth(0)].into(), tables: ["results.load".into()].into(), ..submission("j") };
    let results = [("results.load".into(), vec!["n".into()])].into();
    job(&mut state, Command::Submit(Submission { results, ..reader }));
    assert!(state.due_to_expire(9_000_000).is_empty());
    assert_eq!(state.apply(expiry.clone()), Ok(Applied::Unchanged));
    apply(&mut state, [cancel()]);
    assert_eq!(state.apply(expiry), Ok(Applied::Changed));
}

#[test]
fn stored_counts_are_listed_until_others_take_their_place_and_stay_where_repair_has_put_them() {
    let mut state = after([load(nth(0))]);
    let store = |highest: Object| {
        let change = NormalChange::Examined(Normal { highest: Some(highest), ..Normal::default() });
        Command::Normal { schedule: "load".into(), change }
    };
    let (owner, moved) = (Owner::Counts { schedule: "load".into() }, Object { id: ObjectId(9), ..object(1) });
    let repair = Command::ReplaceObject { owner: owner.clone(), old: object(1), new: moved.clone() };
    apply(&mut state, [store(object(1)), repair, store(object(1))]);
    assert_eq!(Vec::from_iter(state.objects()), [(owner, moved)]);
    let ids = [1, 2, 9].map(ObjectId);
    assert_eq!(state.unlisted(&ids), [1, 2].map(ObjectId));
    apply(&mut state, [store(object(2))]);
    assert_eq!(state.unlisted(&ids), [1, 9].map(ObjectId));
}

#[test]
fn the_newest_result_of_a_backlog_is_judged_by_the_peaks_of_windows_that_ran_after_it() {
    let mut state = after((0..7).flat_map(|index| vouched(nth(index), index as u64)).chain([load(nth(0))]));
    let jobs = Vec::from_iter((0..7).rev().map(|index| run(&mut state, "load", nth(index))));
    examine(&mut state, nth(0));
    assert!(state.baselines(&jobs[0].id).lasting.contains(&jobs[6].id));
}
