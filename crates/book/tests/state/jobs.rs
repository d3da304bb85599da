//! A job from its pin to its commit, and the objects that it keeps.

use std::collections::BTreeSet;

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn an_empty_window_does_not_use_up_the_id() {
    let mut state = after([]);
    assert_eq!(state.apply(Command::Submit(submission("j"))), Err(Refusal::EmptyWindow(WINDOW)));
    state.apply(add(file(0, 1))).unwrap();
    assert!(job(&mut state, Command::Submit(Submission { sql: "other".into(), ..submission("j") })).is_running());
}

#[test]
fn an_id_keeps_its_query_its_input_and_its_first_commit() {
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j")), add(file(0, 2)), cancel()]);
    let later = Submission { by: Stamp { who: "other".into(), unix_ms: 99 }, ..submission("j") };
    assert_eq!(job(&mut state, Command::Submit(later.clone())).attempt, 2);
    assert_eq!(
        (pinned(&state, "j", TABLE), state.unsealed().unwrap().pinned_input("j").unwrap().query.now_unix_ms),
        (vec![1], 7)
    );

    assert!(job(&mut state, commit(1, 10)).is_running(), "the cancelled attempt is too late");
    let committed = job(&mut state, commit(2, 11));
    let error = JobError::Query("no".into());
    let fail = Command::Fail { job: "j".into(), attempt: 2, error, unix_ms: 0 };
    for command in [commit(2, 12), fail, cancel(), Command::Submit(later)] {
        assert_eq!(job(&mut state, command), committed);
    }
    assert_eq!(state.unlisted(&[10, 11, 12].map(ObjectId)), [10, 12].map(ObjectId));
    for different in
        [Submission { sql: "r".into(), ..submission("j") }, Submission { windows: [].into(), ..submission("j") }]
    {
        assert_eq!(state.apply(Command::Submit(different)), Err(Refusal::JobIdTaken("j".into())));
    }
}

#[test]
fn only_a_provisional_job_may_leave_out_a_segment() {
    let mut state = after([add(file(0, 1)), add(file(12, 2))]);
    let partial = Submission { leave_out: [SegmentId(1)].into(), ..submission("j") };
    assert!(matches!(state.apply(Command::Submit(partial.clone())), Err(Refusal::Incomplete(_))));
    let job = job(&mut state, Command::Submit(Submission { provisional: true, ..partial }));
    assert_eq!((pinned(&state, "j", TABLE), job.pin.gaps.missing_boxes), (vec![1], [NodeId(12)].into()));
}

#[test]
fn input_expires_unless_a_running_job_reads_it_and_results_stay() {
    let mut state = after([add(file(0, 1)), expire(1_000), Command::Submit(submission("j"))]);
    assert_eq!(state.apply(expire(20_000)), Ok(Applied::Unchanged));
    state.apply(commit(1, 10)).unwrap();
    assert_eq!(state.apply(expire(11_000)), Ok(Applied::Unchanged));
    assert_eq!(state.apply(expire(11_001)), Ok(Applied::Changed));
    assert_eq!(state.unlisted(&[1, 10].map(ObjectId)), [ObjectId(1)]);
    assert!(job(&mut state, Command::Submit(submission("j"))).output().is_some());
}

#[test]
fn a_job_is_not_tried_again_on_a_window_that_expired_and_was_refilled() {
    let mut state = after([
        add(file(0, 1)),
        Command::Submit(submission("j")),
        cancel(),
        expire(0),
        expire(20_000),
        add(file(0, 2)),
    ]);
    assert_eq!(state.apply(Command::Submit(submission("j"))), Err(Refusal::InputExpired("j".into())));
}

#[test]
fn a_job_keeps_the_lookup_version_that_it_pinned() {
    let load = load_names;
    let submit = |id| Command::Submit(Submission { tables: [TABLE.into(), "names".into()].into(), ..submission(id) });
    let mut state = after([create("names", true), add(file(0, 1))]);
    assert_eq!(state.apply(submit("j")), Err(Refusal::NotLoaded("names".into())));
    for command in [load(2), submit("j"), load(3), submit("k"), expire(0), expire(20_000)] {
        state.apply(command).unwrap();
    }
    assert_eq!((pinned(&state, "j", "names"), pinned(&state, "k", "names")), (vec![2], vec![3]));
    assert_eq!(state.apply(load(3)), Ok(Applied::Unchanged));
    state.apply(cancel()).unwrap();
    state.apply(expire(20_000)).unwrap();
    assert_eq!(state.unlisted(&[2, 3].map(ObjectId)), [ObjectId(2)]);
}

#[test]
fn repair_moves_an_object_only_from_where_it_is() {
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j")), commit(1, 10)]);
    for (owner, old) in state.clone().objects() {
        let replace = |new| Command::ReplaceObject { owner: owner.clone(), old: old.clone(), new };
        let moved = |by| Object { id: ObjectId(old.id.0 + by), ..old.clone() };
        assert!(matches!(state.apply(replace(object(99))), Err(Refusal::Invalid(_))));
        assert_eq!(state.apply(replace(moved(100))), Ok(Applied::Changed));
        assert_eq!(state.apply(replace(moved(100))), Ok(Applied::Unchanged));
        assert_eq!(state.apply(replace(moved(200))), Err(Refusal::ObjectMoved));
    }
    assert_eq!(pinned(&state, "j", TABLE), [101]);
    assert_eq!(state.unlisted(&[1, 10, 101, 110].map(ObjectId)), [1, 10].map(ObjectId));
}

#[test]
fn a_condemned_object_is_never_listed() {
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j"))]);
    let condemn = Command::Condemn { ids: vec![ObjectId(1), ObjectId(2)] };
    assert_eq!(state.apply(condemn), Ok(Applied::Condemned(vec![ObjectId(2)])));
    assert_eq!(state.apply(add(file(0, 2))), Err(Refusal::Swept));
    assert_eq!(state.apply(commit(1, 2)), Err(Refusal::Swept));
}

#[test]
fn pages_cover_every_item_once() {
    let submit = |id: u64| Command::Submit(submission(&id.to_string()));
    let state = after((0..7).flat_map(|id| [add(file(id as u16 % 3, id)), submit(id)]));
    let (mut ids, mut before) = (Vec::new(), None);
    while let page @ [.., last] = &state.jobs(&JobFilter::default(), before, 3)[..] {
        ids.extend(page.iter().map(|job| job.id.clone()));
        before = Some(last.pin.position);
    }
    assert_eq!(ids, ["6", "5", "4", "3", "2", "1", "0"]);
    let first = state.input().unsealed().unwrap().files(TABLE, WINDOW, None, 4);
    let rest = state.input().unsealed().unwrap().files(
        TABLE,
        WINDOW,
        first.last().map(|file| (file.node, file.name.clone())),
        4,
    );
    assert_eq!((rest.len(), first.iter().chain(&rest).map(|it| &it.name).collect::<BTreeSet<_>>().len()), (3, 7));
    let newest = &state.audit(None, 1)[0];
    assert_eq!((&*newest.by.who, &*newest.what), ("ops", "submitted job \"6\", attempt 1"));
    assert_eq!(state.audit(Some(newest.position), 100).len(), 7);
}

#[test]
fn a_setting_changes_only_from_the_version_that_was_read() {
    let set = |replaces_version| Command::SetSetting {
        name: "inventory".into(),
        replaces_version,
        value: vec![1],
        by: Stamp::default(),
    };
    let mut state = after([set(0), set(1)]);
    assert_eq!(state.apply(set(1)), Err(Refusal::SettingChanged { name: "inventory".into(), version: 2 }));
}

#[test]
fn an_old_job_keeps_its_result_in_little_room_and_can_still_be_repaired() {
    let sql = "select ".repeat(300);
    let mut state = after([add(file(0, 0))]);
    let mut run = |id: u64| {
        state.apply(Command::Submit(Submission { sql: sql.clone(), ..submission(&id.to_string()) })).unwrap();
        let Command::Commit { output, stats, .. } = commit(1, id) else { unreachable!() };
        let committed = job(
            &mut state,
            Command::Commit { job: id.to_string(), attempt: 1, output, stats, unix_ms: 0, yardstick: None },
        );
        (committed, id.is_multiple_of(1_000).then(|| cbor::encode(&state).len()))
    };
    let runs: Vec<_> = (1..=3_000).map(&mut run).collect();
    assert!(runs[2_999].1.unwrap() - runs[1_999].1.unwrap() < 300_000, "300 bytes a job");
    assert_eq!(job(&mut state, Command::Submit(Submission { sql, ..submission("1") })), runs[0].0);

    let new = Object { id: ObjectId(9_999), ..object(1) };
    let owner = Owner::Output { job: "1".into() };
    state.apply(Command::ReplaceObject { owner, old: object(1), new: new.clone() }).unwrap();
    assert_eq!(state.job("1").unwrap().output().unwrap().parts[0].object, new);
}

#[test]
fn a_recent_job_of_sixteen_cells_keeps_its_timeline_in_under_two_kilobytes() {
    let event = |i: u16| {
        let (cell, wave) = (i / 2 % 16, i / 2);
        let (kind, detail) = match i % 2 {
            0 => ("wave", format!("cell {cell}, wave {wave}: {} bytes deliver {}", 9_001 + i * 97, 20_011 + i * 211)),
            _ => ("wave_end", format!("cell {cell}, wave {wave}")),
        };
        TimelineEvent { at_s: f64::from(i).sqrt(), kind: kind.into(), nodes: Vec::new(), detail }
    };
    let stats = JobStats { timeline: (0..64).map(event).collect(), ..JobStats::default() };
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j"))]);
    let (before, output) = (cbor::encode(&state).len(), Output { parts: Vec::new() });
    state
        .apply(Command::Commit {
            job: "j".into(),
            attempt: 1,
            output,
            stats: stats.clone(),
            unix_ms: 0,
            yardstick: None,
        })
        .unwrap();
    assert!(cbor::encode(&state).len() - before < 2_000);
    for job in [state.job("j").unwrap(), state.jobs(&JobFilter::default(), None, 1).remove(0)] {
        assert!(matches!(job.state, JobState::Committed(it) if it.stats == stats));
    }
}

#[test]
fn a_list_of_jobs_has_each_object_of_an_output_once() {
    let parts = (0..1_000).map(|index| OutputPart { object: object(10 + index % 2), bytes: 3 }).collect();
    let mut commit = commit(1, 10);
    if let Command::Commit { output, .. } = &mut commit {
        *output = Output { parts };
    }
    let state = after([add(file(0, 1)), Command::Submit(submission("j")), commit]);
    let listed = &state.job_outlines(&JobFilter::default(), None, 1)[0];
    assert_eq!((listed.output_bytes(), listed.stored_objects().count()), (Some(3_000), 2));
}
