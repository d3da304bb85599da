//! Seeds for the catalog's targets.

use xorcast_catalog::fuzz::SEPARATOR;
use xorcast_catalog::v1::{self, Span, SpoolLife};
use xorcast_catalog::{
    Command, Delivery, File, Intake, Mending, Owner, RecoveryChange, Rejection, Schedule, ScheduleChange, Source,
    Spills, Stamp, Submission, TableChange,
};
use xorcast_model::{
    Cell, Design, Digest, JobError, NodeId, Object, ObjectId, Output, OutputPart, Placement, SegmentId, Window, wire,
};

pub fn seeds() -> Vec<Vec<u8>> {
    let join = |commands: Vec<_>| Vec::from_iter(commands.iter().map(|it| wire::encode(it).to_vec())).join(&SEPARATOR);
    stories().map(join).into()
}

/// What each story leaves on a disk, at several points.
pub fn file_seeds() -> Vec<Vec<u8>> {
    let stories = stories();
    let beginnings = stories.iter().flat_map(|story| (0..story.len()).step_by(4).map(|end| story[..end].to_vec()));
    beginnings.flat_map(xorcast_catalog::fuzz::files_after).collect()
}

/// One from the last release's commands on, and one of a schedule.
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
    let intake = |intake| Command::Intake { table: name("t"), intake };
    let deliver = |source, id: u64| {
        intake(Intake::Deliver(Delivery {
            source: Source::new(node, source),
            sha256: Digest([!id as u8; 16]),
            blake3: file(id).content,
            window_s: 9,
            arrived_in: window,
            parts: vec![(window, file(id))],
            is_complete: true,
            set_aside_rows: 1,
            stored_after: 99,
            replaces: [ObjectId(id)].into_iter().filter(|_| source == "a").collect(),
        }))
    };
    let spans = vec![Span { seconds: 1..3, silence_s_max: [1, 1] }];
    let output = Output { parts: vec![OutputPart { object: object(5), bytes: 1 }] };
    let commands = [
        Command::CreateTable { name: name("t"), definition: name("t"), is_lookup: false, by: by() },
        Command::CreateTable { name: name("l"), definition: name("l"), is_lookup: true, by: by() },
        Command::LoadLookup { table: name("l"), files: vec![file(1)], by: by() },
        Command::AddFile { table: name("t"), window, file: file(2), unix_ms: 0 },
        Command::SubmitV1(v1::Submission {
            id: name("old"),
            windows: [window].into(),
            tables: [name("t")].into(),
            ..Default::default()
        }),
        Command::StartFeeding { table: name("t"), node, from: window },
        Command::OpenSpool {
            table: name("t"),
            node,
            window_s: 9,
            life: SpoolLife { id: 1, marked_through: window },
            by: by(),
        },
        Command::AddSpooledFile { table: name("t"), window, file: file(4), spans, unix_ms: 0 },
        Command::NoteMarker { table: name("t"), node, window },
        Command::AdoptDoubts,
        Command::OpenSpool { table: name("t"), node, window_s: 9, life: SpoolLife::UNRECORDED, by: by() },
        Command::Mark { table: name("t"), node, through: window, refused: Vec::new(), unix_ms: 0 },
        Command::DeclareLost { table: name("t"), node, window: None, by: by() },
        Command::LoadLookup { table: name("l"), files: vec![file(3)], by: by() },
        intake(Intake::OpenSpool {
            node,
            folders: [name("a")].into(),
            holds_files: true,
            grid: vec![node..=NodeId(1)],
        }),
        intake(Intake::RollCall { presumed: [].into(), without: [NodeId(1)].into() }),
        deliver(Source::INGEST, 7),
        deliver(Source::SPOOL, 7),
        deliver("a", 4),
        intake(Intake::Receipt {
            source: Source::new(node, "a"),
            window,
            window_s: 9,
            files: vec![(Digest([8; 16]), name("8"))],
        }),
        intake(Intake::Reject {
            source: Source::new(node, "a"),
            sha256: Digest([8; 16]),
            rejection: Rejection { name: name("8"), reason: name(""), windows: [window].into() },
        }),
        intake(Intake::Dismiss { window, by: by() }),
        intake(Intake::KeepRefusedRows { window, by: by() }),
        intake(Intake::Supersede {
            mending: Mending { sha256: Digest([8; 16]), refused: (node, name("8")), copy: (node, name("4")), seen: 9 },
            by: by(),
        }),
        intake(Intake::Withdraw { node, window, file: name("4"), by: by() }),
        intake(Intake::DeclareLost { node, source: None, window: Some(window), before: window, by: by() }),
        submit(),
        Command::Fail { job: name("j"), attempt: 1, error: JobError::Query(name("")), unix_ms: 0 },
        submit(),
        Command::Commit { job: name("j"), attempt: 2, output, stats: Default::default(), unix_ms: 0 },
        Command::ReplaceObject { owner: Owner::Output { job: name("j") }, old: object(5), new: object(6) },
        Command::Expire { now_unix_ms: 5_000, default_retention_s: 1 },
        intake(Intake::StopFeeding { node, source: None, by: by() }),
        Command::Age { agreed_unix_ms: 0, default_retention_s: None },
        Command::Age { agreed_unix_ms: 50_000, default_retention_s: Some(1) },
        Command::DropTable { name: name("t"), by: by() },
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
    };
    let commit = |job, object| {
        let output = Output { parts: vec![OutputPart { object, bytes: 1 }] };
        Command::Commit { job: name(job), attempt: 1, output, stats: Default::default(), unix_ms: 0 }
    };
    let (s, mut spills) = (|| name("s"), Spills::default());
    spills.add(Window { start_unix_s: 9 });
    let excerpt = File { objects: vec![Object { chunks: 3, ..object(2) }.excerpt(1, 1, 1)], ..file(2) };
    let scheduled = Submission { schedule: Some(s()), ..submission("s@0", "t") };
    let of_results =
        Submission { results: [(name("results.s"), vec![s()])].into(), ..submission(".sql/1", "results.s") };
    let alter = TableChange::Alter { from: name("t"), to: name("u"), statement: name("") };
    let in_service = [
        Command::Recovery(RecoveryChange::Rules(xorcast_catalog::Rules::LATEST)),
        Command::Recovery(RecoveryChange::Open { identity: Default::default(), epoch: 0 }),
        Command::CreateTable { name: name("t"), definition: name("t"), is_lookup: false, by: by() },
        Command::CreateTable { name: name("l"), definition: name("l"), is_lookup: true, by: by() },
        Command::LoadLookup { table: name("l"), files: vec![excerpt], by: by() },
        Command::Schedules(ScheduleChange::Set {
            name: s(),
            schedule,
            priority: Some(1),
            reach: Default::default(),
            columns: vec![s()],
            by: by(),
        }),
        Command::NoteSpills { table: name("t"), window, spills },
        deliver(Source::SPOOL, 7),
        intake(Intake::Receipt {
            source: Source::new(node, Source::SPOOL),
            window,
            window_s: 9,
            files: vec![(Digest([!7; 16]), name("7"))],
        }),
        Command::Schedules(ScheduleChange::Submit { submission: scheduled, seen: 99 }),
        commit("s@0", object(5)),
        Command::Submit(of_results),
        commit(".sql/1", object(6)),
        Command::ForgetQueries { ids: vec![name(".sql/1")] },
        Command::Schedules(ScheduleChange::Backfill { name: s(), windows: [window].into(), by: by() }),
        Command::ChangeTable { name: name("t"), created_at: 3, change: alter, by: by() },
        Command::Recovery(RecoveryChange::Halt { witness: node, epoch: 0 }),
        Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started: vec![name("k")] }),
        Command::Recovery(RecoveryChange::Open { identity: Default::default(), epoch: 1 }),
        Command::Schedules(ScheduleChange::Remove { name: s(), by: by() }),
        Command::ChangeTable { name: name("t"), created_at: 3, change: TableChange::Drop, by: by() },
    ];
    [commands.into(), in_service.into()]
}
