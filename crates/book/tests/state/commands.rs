//! Commands to build a state from.

use xorcast_book::*;
pub use xorcast_input::{
    Command as InputCommand, Delivery, File, Intake, Position, Route, Source, Stamp, Traits, Whom,
};
use xorcast_model::*;

pub const WINDOW: Window = Window { start_unix_s: 900 };

pub const BOX: NodeId = NodeId(0);
pub const TABLE: &str = "readings";

pub fn object(id: u64) -> Object {
    let cell = Cell { members: (0..25).map(NodeId).collect(), design: Design::Subsets { r: 3 } };
    let keepers = (0..25).map(|shard| Keeper { node: NodeId(shard.into()), shard }).collect();
    let placement = Placement { cell, first_slot: id as u32, k: 10, shards: 25, keepers };
    Object { id: ObjectId(id), digest: Digest::of(&id.to_le_bytes()), chunks: 1, bytes: 100, placement, excerpt: None }
}

/// Box `i` is on segment `i / 10`.
pub fn file(node: u16, id: u64) -> File {
    let (content, objects) = (Digest::of(&id.to_le_bytes()), vec![object(id)]);
    File { node: NodeId(node), segment: SegmentId(node / 10), name: format!("{id}.csv"), content, rows: 5, objects }
}

pub fn delivery(source: &str, parts: Vec<(Window, File)>) -> Delivery {
    let (node, blake3) = (parts[0].1.node, parts[0].1.content);
    let route = if source == Source::INGEST { Route::Pushed } else { Route::Spooled };
    let plain = Delivery::new(
        Source::new(node, source),
        node,
        route,
        [Digest::of(&blake3.0), blake3],
        parts[0].0,
        Position::MAX,
    );
    Delivery { parts, ..plain }
}

pub fn intake(intake: Intake) -> Command {
    InputCommand::Intake { table: TABLE.into(), intake }.into()
}

pub fn push(window: Window, file: File) -> Command {
    intake(Intake::Deliver(delivery(Source::INGEST, vec![(window, file)])))
}

pub fn add(file: File) -> Command {
    push(WINDOW, file)
}

pub fn apply(state: &mut State, commands: impl IntoIterator<Item = Command>) {
    commands.into_iter().for_each(|command| _ = state.apply(command).unwrap());
}

/// The window that is so many after the first.
pub fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

/// A pushed file, and a receipt that names it.
pub fn vouched(window: Window, id: u64) -> [Command; 2] {
    let files = vec![(Digest::of(&file(0, id).content.0), format!("{id}.csv"))];
    let receipt = Intake::Receipt {
        source: Source::new(NodeId(0), Source::INGEST),
        window,
        via: BOX,
        is_pushed: true,
        seen: Position::MAX,
        files,
    };
    [push(window, file(0, id)), intake(receipt)]
}

pub fn submission(id: &str) -> Submission {
    let by = Stamp { who: "ops".into(), unix_ms: 7 };
    Submission {
        id: id.into(),
        sql: "q".into(),
        windows: [WINDOW].into(),
        tables: [TABLE.into()].into(),
        by,
        ..Default::default()
    }
}

pub fn commit(attempt: u32, id: u64) -> Command {
    let output = Output { parts: vec![OutputPart { object: object(id), bytes: 1 }] };
    Command::Commit { job: "j".into(), attempt, output, stats: JobStats::default(), unix_ms: 0, yardstick: None }
}

pub fn cancel() -> Command {
    Command::Cancel { job: "j".into(), by: Stamp::default() }
}

pub fn job(state: &mut State, command: Command) -> Job {
    state.apply(command).unwrap().into_job().unwrap()
}

pub fn pinned(state: &State, job: &str, table: &str) -> Vec<u64> {
    state.unsealed().unwrap().pinned_input(job).unwrap().objects(table).map(|object| object.id.0).collect()
}

pub fn create(name: &str, is_lookup: bool) -> Command {
    let traits = Traits { is_lookup, window_s: 900, ..Traits::default() };
    InputCommand::CreateTable { name: name.into(), definition: name.into(), traits, by: Stamp::default() }.into()
}

pub fn drop_table(state: &State, name: &str) -> Command {
    InputCommand::DropTable {
        name: name.into(),
        id: state.input().table(name).unwrap().created_at,
        by: Stamp::default(),
    }
    .into()
}

pub fn load_names(id: u64) -> Command {
    let files = vec![file(0, id)];
    InputCommand::LoadLookup {
        table: "names".into(),
        set_aside_rows: None,
        files,
        seen: Position::MAX,
        by: Stamp::default(),
    }
    .into()
}

pub fn expire(agreed_unix_ms: i64) -> Command {
    let (spared, spared_versions) = Default::default();
    InputCommand::Age { agreed_unix_ms, default_retention_s: Some(10), spared, spared_versions }.into()
}

pub fn after(commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = State::default();
    apply(&mut state, [create(TABLE, false)].into_iter().chain(commands));
    state
}
