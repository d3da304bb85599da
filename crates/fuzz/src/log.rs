//! Seeds for the catalog's targets.

use xorcast_catalog::fuzz::{SEPARATOR, record_seeds};
use xorcast_catalog::input::Command::{Age, AlterTable, CreateTable, DropTable, LoadLookup, NoteSpills};
use xorcast_catalog::{
    Command, Delivery, File, Folder, Intake, Owner, RecoveryChange, Rejection, Route, Schedule, ScheduleChange, Source,
    Spills, Stamp, Submission, Traits, Whom, input,
};
use xorcast_model::{
    Cell, Design, Digest, JobError, NodeId, Object, ObjectId, Output, OutputPart, Placement, SegmentId, Window, cbor,
};

pub fn seeds() -> Vec<Vec<u8>> {
    let join = |commands: Vec<_>| Vec::from_iter(commands.iter().map(|it| cbor::encode(it).to_vec())).join(&SEPARATOR);
    [stories().map(join), record_seeds()].concat()
}

/// What each story leaves on a disk, at several points.
pub fn file_seeds() -> Vec<Vec<u8>> {
    let stories = stories();
    let beginnings = stories.iter().flat_map(|story| (0..story.len()).step_by(4).map(|end| story[..end].to_vec()));
    beginnings.flat_map(xorcast_catalog::fuzz::files_after).collect()
}

/// One of input and its mishaps, and one of a schedule.
fn stories() -> [Vec<Command>; 2] {
    let (window, node, by, name) = (Window { start_unix_s: 0 }, NodeId(0), Stamp::default, String::from);
    let object = |id| {
        let cell = Cell { members: vec![node], design: Design::Subsets { r: 1 } };
        let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers: Vec::new() };
        Object { id: ObjectId(id), digest: Digest([0; 16]), chunks: 1, bytes: 1, placement, excerpt: None }
    };
    let file = |id| {
        let (segment, content) = (SegmentId(0), Digest([id as u8; 16]));
        File { node, segment, name: format!("{id}"), content, rows: 1, objects: vec![object(id)] }
    };
    let submit = || {
        let (windows, tables) = ([window].into(), [name("t"), name("l")].into());
        Command::Submit(Submission { id: name("j"), windows, tables, ..Submission::default() })
    };
    let intake = |intake| Command::Input(input::Command::Intake { table: name("t"), intake });
    let create = |table, window_s| {
        let traits = Traits { is_lookup: window_s == 0, window_s, ..Traits::default() };
        CreateTable { name: name(table), definition: name(table), traits, by: by() }.into()
    };
    let load =
        |file| LoadLookup { table: name("l"), set_aside_rows: None, files: vec![file], seen: 99, by: by() }.into();
    let age = |agreed_unix_ms, default_retention_s| {
        Age { agreed_unix_ms, default_retention_s, spared: [].into(), spared_versions: [].into() }.into()
    };
    let receipt = |source, id: u8| {
        let (source, files) = (Source::new(node, source), vec![(Digest([!id; 16]), id.to_string())]);
        intake(Intake::Receipt { source, via: node, window, files, is_pushed: false, seen: 99 })
    };
    let deliver = |source, id: u64| {
        let route = if source == Source::INGEST { Route::Pushed } else { Route::Spooled };
        let plain = Delivery::new(
            Source::new(node, source),
            node,
            route,
            [Digest([!id as u8; 16]), file(id).content],
            window,
            99,
        );
        intake(Intake::Deliver(Delivery {
            flaw: (id == 9).then(String::new),
            parts: vec![(window, file(id))],
            set_aside_rows: 1,
            replaces: [ObjectId(id)].into_iter().filter(|_| source == "a").collect(),
            ..plain
        }))
    };
    let output = Output { parts: vec![OutputPart { object: object(5), bytes: 1 }] };
    let commands = [
        create("t", 9),
        create("l", 0),
        load(file(1)),
        load(file(3)),
        intake(Intake::StartFeeding { source: Source::named("@b"), by: by() }),
        intake(Intake::OpenSpool {
            node,
            folders: [(name("a"), Folder::default())].into(),
            holds_files: true,
            has_stood_alone: false,
            ids: None,
            grid: vec![node..=NodeId(1)],
        }),
        intake(Intake::RollCall { presumed: [].into(), without: [NodeId(1)].into() }),
        deliver(Source::INGEST, 7),
        deliver(Source::SPOOL, 7),
        deliver("@b", 7),
        deliver("@b", 9),
        deliver("a", 4),
        receipt("a", 8),
        intake(Intake::Reject {
            source: Source::new(node, "a"),
            via: node,
            sha256: Digest([!8; 16]),
            rejection: Rejection { name: name("8"), reason: name(""), windows: [window].into(), unpacked: None },
        }),
        intake(Intake::Dismiss { window, keep_rows: false, by: by() }),
        intake(Intake::Dismiss { window, keep_rows: true, by: by() }).as_of(99),
        intake(Intake::Withdraw { whom: Whom::Box(node), window, file: name("4"), by: by() }),
        intake(Intake::DeclareLost { whom: Whom::Box(node), window: Some(window), before: window, by: by() }),
        receipt("@b", 7),
        receipt("@b", 9),
        submit(),
        Command::Fail { job: name("j"), attempt: 1, error: JobError::Query(name("")), unix_ms: 0 },
        submit(),
        Command::Commit { job: name("j"), attempt: 2, output, stats: Default::default(), unix_ms: 0, yardstick: None },
        Command::ReplaceObject { owner: Owner::Output { job: name("j") }, old: object(5), new: object(6) },
        intake(Intake::WriteOff {
            segment: SegmentId(0),
            windows: [window].into(),
            lost: [ObjectId(9)].into(),
            by: by(),
        }),
        intake(Intake::StopFeeding { whom: Whom::Box(node), by: by() }),
        age(0, None),
        age(50_000, Some(1)),
        DropTable { name: name("t"), id: 1, by: by() }.into(),
    ];
    let submission = |id, table| Submission {
        id: name(id),
        windows: [window].into(),
        tables: [name(table)].into(),
        ..Submission::default()
    };
    let schedule = Schedule {
        sql: name(""),
        tables: [name("t")].into(),
        format: Default::default(),
        options: Default::default(),
        from: window,
        window_s: 9,
        grace_ms: 1,
        coverage: None,
        deadline_ms: None,
        keep_s: None,
        alert: None,
    };
    let commit = |job, object| {
        let output = Output { parts: vec![OutputPart { object, bytes: 1 }] };
        Command::Commit { job: name(job), attempt: 1, output, stats: Default::default(), unix_ms: 0, yardstick: None }
    };
    let (s, mut spills) = (|| name("s"), Spills::default());
    spills.add(Window { start_unix_s: 9 });
    let excerpt = File { objects: vec![Object { chunks: 3, ..object(2) }.excerpt(1, 1, 1)], ..file(2) };
    let scheduled = Submission { schedule: Some(s()), ..submission("s@0", "t") };
    let of_results =
        Submission { results: [(name("results.s"), vec![s()])].into(), ..submission(".sql/1", "results.s") };
    let in_service = [
        create("t", 9),
        create("l", 0),
        load(excerpt),
        Command::Schedules(ScheduleChange::Set {
            name: s(),
            schedule,
            priority: Some(1),
            reach: Default::default(),
            columns: vec![s()],
            by: by(),
        }),
        NoteSpills { table: name("t"), window, spills }.into(),
        deliver(Source::SPOOL, 7),
        receipt(Source::SPOOL, 7),
        Command::Schedules(ScheduleChange::Submit { submission: scheduled, seen: 99 }),
        commit("s@0", object(5)),
        Command::Submit(of_results),
        commit(".sql/1", object(6)),
        Command::ForgetQueries { ids: vec![name(".sql/1")] },
        Command::Schedules(ScheduleChange::Backfill { name: s(), windows: [window].into(), by: by() }),
        AlterTable {
            name: name("t"),
            id: 1,
            from: name("t"),
            to: name("u"),
            traits: Traits { window_s: 9, has_key: true, ..Traits::default() },
            statement: name(""),
            by: by(),
        }
        .into(),
        Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started: vec![name("k")] }),
        Command::Schedules(ScheduleChange::Remove { name: s(), by: by() }),
        DropTable { name: name("t"), id: 1, by: by() }.into(),
    ];
    [commands.into(), in_service.into()]
}
