//! Outputs that move into volumes, or expire.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::*;

fn submit(state: &mut State, index: i64, revision: u32) -> String {
    let id = scheduled_id("load", nth(index), revision);
    let (windows, schedule) = ([nth(index)].into(), Some("load".into()));
    state.apply(Command::Submit(Submission { windows, schedule, provisional: true, ..submission(&id) })).unwrap();
    id
}

/// The output of window `i` is object `100 + i`.
fn with_results(count: i64) -> State {
    let mut state = after([load(nth(0))]);
    for index in 0..count {
        apply(&mut state, vouched(nth(index), index as u64));
        let output = Output { parts: vec![OutputPart { object: object(100 + index as u64), bytes: 7 }] };
        let id = submit(&mut state, index, 1);
        job(
            &mut state,
            Command::Commit { job: id, attempt: 1, output, stats: JobStats::default(), unix_ms: 0, yardstick: None },
        );
    }
    state
}

fn add_volume(id: u64, windows: std::ops::Range<i64>) -> Command {
    let members = windows.map(|index| (nth(index), 1)).collect();
    Command::AddVolume(Volume { id: 0, schedule: "load".into(), members, weight: 1, objects: vec![object(id)] })
}

fn listed(state: &State) -> Vec<u64> {
    let mut ids = Vec::from_iter(state.objects().map(|(_, it)| it.id.0).filter(|&id| id >= 100));
    ids.sort();
    assert!((100..210).all(|id| state.unlisted(&[ObjectId(id)]).is_empty() == ids.contains(&id)));
    ids
}

/// The object from which each window's first job is read.
fn read_from(state: &State, count: i64) -> Vec<Option<u64>> {
    let object = |index| Some(state.job(&scheduled_id("load", nth(index), 1))?.stored_objects().next()?.id.0);
    (0..count).map(object).collect()
}

#[test]
fn a_volume_is_listed_until_its_last_member_has_left() {
    let mut state = with_results(4);
    apply(&mut state, [add_volume(200, 0..3), add_volume(201, 0..2)]);
    assert_eq!((listed(&state), read_from(&state, 4)), (vec![103, 200, 201], [201, 201, 200, 103].map(Some).into()));
    apply(&mut state, [add_volume(202, 2..4)]);
    assert_eq!(listed(&state), [201, 202]);
    state.apply(Command::Condemn { ids: vec![ObjectId(203)] }).unwrap();
    assert_eq!(state.apply(add_volume(203, 0..4)), Err(Refusal::Swept));
    assert_eq!(cbor::decode::<State>(&cbor::encode(&state)).unwrap(), state);
}

#[test]
fn a_running_revision_keeps_the_parts_that_it_may_use_again() {
    let mut state = with_results(2);
    submit(&mut state, 1, 2);
    apply(&mut state, [add_volume(200, 0..2)]);
    assert_eq!(listed(&state), [101, 200]);
}

#[test]
fn a_revised_or_withdrawn_result_is_not_served_from_its_volume() {
    let mut state = with_results(3);
    apply(&mut state, [add_volume(200, 0..3), withdraw(nth(0), 0)]);
    assert!(query(&state, nth(0)..nth(3)).provisional.iter().eq(&[nth(0)]));
    apply(&mut state, vouched(nth(1), 50));
    let revised = run(&mut state, "load", nth(1));
    let (tables, results) = (["results.load".into()].into(), [("results.load".into(), vec!["n".into()])].into());
    let (windows, range) = (Default::default(), Some(nth(0)..nth(3)));
    let reader = Submission { tables, results, windows, range, provisional: true, ..submission("reader") };
    job(&mut state, Command::Submit(reader));
    let bundles = &state.unsealed().unwrap().pinned_input("reader").unwrap().results["results.load"];
    let read =
        bundles.iter().flat_map(|it| &it.results).map(|it| (it.window, it.revision, it.member, it.is_provisional));
    assert!(read.eq([(nth(1), revised.revision, 0, false), (nth(0), 1, 0, true), (nth(2), 1, 2, false)]));
}

#[test]
fn the_latest_volume_counts_in_whatever_order_a_recovery_gets_them() {
    let (empty, mut lost) = (after([load(nth(0))]), with_results(3));
    let (loose, early) = (Vec::from_iter(lost.loose_jobs().map(|it| it.into_owned())), lost.clone());
    let mut held = vec![RecoveryChange::Restore { committed: loose, started: Vec::new() }];
    for command in [add_volume(200, 0..2), add_volume(201, 0..3)] {
        apply(&mut lost, [command]);
        let volume = lost.volumes().next().unwrap();
        let jobs = lost.jobs_in(&volume).map(|(_, job)| job).collect();
        held.push(RecoveryChange::RestoreVolume { volume, jobs });
    }
    for (mut state, order) in [empty, early]
        .into_iter()
        .flat_map(|it| [[0, 1, 2], [2, 1, 0], [1, 2, 0], [2, 0, 1]].map(|order| (it.clone(), order)))
    {
        state.begin_epoch(1);
        apply(&mut state, order.map(|index| Command::Recovery(held[index].clone())));
        assert_eq!((listed(&state), read_from(&state, 3)), (vec![201], vec![Some(201); 3]), "{order:?}");
    }
}

#[test]
fn an_expired_result_is_missed_by_a_query_that_names_its_time_and_leaves_its_readers_current() {
    let mut state = with_results(4);
    apply(&mut state, [sum(), add_volume(200, 0..2)]);
    let roll_up = run(&mut state, "sum", nth(0));
    run(&mut state, "sum", nth(2));
    let keep = |state: &State, keep_s| {
        let Command::Schedules(mut change) = load(nth(0)) else { unreachable!() };
        let ScheduleChange::Set { schedule, .. } = &mut change else { unreachable!() };
        *schedule = Schedule { keep_s: Some(keep_s), ..ranked(state, "load").schedule };
        Command::Schedules(change)
    };
    assert!(state.apply(keep(&state, 900)).is_err());
    state.apply(keep(&state, 1_800)).unwrap();
    let before = state.due_to_expire(nth(5).start_unix_s * 1000)["load"];
    apply(&mut state, [Command::ExpireResults { schedule: "load".into(), before }]);
    assert_eq!((listed(&state), read_from(&state, 4)), (vec![103], vec![None, None, None, Some(103)]));
    assert_eq!(state.job(&roll_up.id).unwrap().since_pin, SincePin::default());
    let gaps = state.gaps_in(&["results.load".into()].into(), &Default::default(), Some(&(nth(2)..nth(4))), false);
    assert!(gaps.expired.iter().eq(&[nth(2)]));
    assert_eq!(query(&state, Window::EARLIEST..nth(4)), ResultGaps::default());
    assert!(state.backfill_plan("load", nth(0), nth(4)).unwrap().windows.iter().eq(&[nth(3)]));
}

#[test]
fn a_result_that_runs_before_the_windows_before_it_has_no_share() {
    let mut state = after([load(nth(0))]);
    (0..2).for_each(|index| apply(&mut state, vouched(nth(index), index as u64)));
    let (later, first) = (submit(&mut state, 1, 1), submit(&mut state, 0, 1));
    assert_eq!([&later, &first].map(|id| state.yardstick(id)), [None, Some(Yardstick::Overall(Some(0.0)))]);
    run(&mut state, "load", nth(0));
    assert_eq!(state.yardstick(&later), Some(Yardstick::Overall(Some(0.0))));
}

#[test]
fn a_query_lacks_the_results_that_were_written_off_until_they_are_back() {
    let mut state = with_results(4);
    apply(&mut state, [add_volume(200, 0..2)]);
    for (lost, windows) in [(&[200, 103][..], &[0, 1, 3][..]), (&[103], &[3]), (&[], &[])] {
        let ids = lost.iter().copied().map(ObjectId).collect();
        state.apply(state.setting_written_off_results(ids, Stamp::default())).unwrap();
        assert_eq!(query(&state, nth(0)..nth(4)).unreadable, windows.iter().copied().map(nth).collect());
    }
}

#[test]
fn no_result_expires_while_a_table_behind_it_is_unconfirmed() {
    let mut state = with_results(2);
    let Command::Schedules(mut change) = load(nth(0)) else { unreachable!() };
    let ScheduleChange::Set { schedule, .. } = &mut change else { unreachable!() };
    schedule.keep_s = Some(1_800);
    apply(&mut state, [Command::Schedules(change)]);
    state.begin_epoch(1);
    let expire = Command::ExpireResults { schedule: "load".into(), before: nth(2) };
    apply(&mut state, [expire.clone()]);
    assert_eq!((listed(&state), state.due_to_expire(9_000_000).len()), (vec![100, 101], 0));
    apply(&mut state, [Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default()))]);
    assert_eq!(state.due_to_expire(9_000_000).len(), 1);
    apply(&mut state, [expire]);
    assert!(listed(&state).is_empty());
}
