//! Commands to build a state from.

use xorcast_catalog::*;
use xorcast_model::*;

pub const WINDOW: Window = Window { start_unix_s: 900 };
pub const NEXT: Window = Window { start_unix_s: 1_800 };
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
    Delivery {
        source: Source::new(node, source),
        sha256: Digest::of(&blake3.0),
        blake3,
        window_s: 900,
        arrived_in: WINDOW,
        parts,
        is_complete: true,
        set_aside_rows: 0,
        stored_after: Position::MAX,
        replaces: Default::default(),
    }
}

pub fn intake(intake: Intake) -> Command {
    Command::Intake { table: TABLE.into(), intake }
}

pub fn push(window: Window, file: File) -> Command {
    intake(Intake::Deliver(delivery(Source::INGEST, vec![(window, file)])))
}

pub fn add(file: File) -> Command {
    push(WINDOW, file)
}

pub fn is_new(state: &mut State, command: Command) -> bool {
    let Applied::Delivered(delivered) = state.apply(command).unwrap() else { panic!("it is no delivery") };
    delivered.is_new
}

pub fn create(name: &str, is_lookup: bool) -> Command {
    Command::CreateTable { name: name.into(), definition: name.into(), is_lookup, by: Stamp::default() }
}

pub fn drop_table(state: &State, name: &str) -> Command {
    let created_at = state.table(name).unwrap().created_at;
    Command::ChangeTable { name: name.into(), created_at, change: TableChange::Drop, by: Stamp::default() }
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
    let receipt = Intake::Receipt { source: Source::new(NodeId(0), Source::INGEST), window, window_s: 900, files };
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
    Command::Commit { job: "j".into(), attempt, output, stats: JobStats::default(), unix_ms: 0 }
}

pub fn cancel() -> Command {
    Command::Cancel { job: "j".into(), by: Stamp::default() }
}

pub fn expire(now_unix_ms: i64) -> Command {
    Command::Age { agreed_unix_ms: now_unix_ms, default_retention_s: Some(10) }
}

pub fn latest_rules() -> Command {
    Command::Recovery(RecoveryChange::Rules(Rules::LATEST))
}

pub fn after(commands: impl IntoIterator<Item = Command>) -> State {
    after_under(Rules::LATEST, commands)
}

pub fn after_under(rules: Rules, commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = State::default();
    apply(&mut state, [Command::Recovery(RecoveryChange::Rules(rules)), create(TABLE, false)]);
    apply(&mut state, commands);
    state
}

pub fn job(state: &mut State, command: Command) -> Job {
    state.apply(command).unwrap().into_job().unwrap()
}

pub fn pinned(state: &State, job: &str, table: &str) -> Vec<u64> {
    state.pinned_input(job).unwrap().objects(table).map(|object| object.id.0).collect()
}

pub fn sha256(id: u64) -> Digest {
    Digest::of(&file(0, id).content.0)
}

pub fn open(node: u16, folders: &[&str], holds_files: bool) -> Command {
    let folders = folders.iter().map(|&name| name.into()).collect();
    intake(Intake::OpenSpool { node: NodeId(node), folders, holds_files, grid: vec![BOX..=NodeId(node)] })
}

pub fn spooled(source: &str, id: u64, windows: &[Window]) -> Delivery {
    let name = Label::new(&format!("{id}.csv"), sha256(id)).to_string();
    let part = |(index, &window)| {
        (window, File { name: name.clone(), objects: vec![object(id + 100 * index as u64)], ..file(0, id) })
    };
    delivery(source, windows.iter().enumerate().map(part).collect())
}

pub fn spool(id: u64, windows: &[Window]) -> Command {
    intake(Intake::Deliver(spooled(Source::SPOOL, id, windows)))
}

pub fn receipt_of(source: Source, window: Window, ids: &[u64]) -> Command {
    let files = ids.iter().map(|&id| (sha256(id), format!("{id}.csv"))).collect();
    intake(Intake::Receipt { source, window, window_s: 900, files })
}

pub fn receipt(window: Window, ids: &[u64]) -> Command {
    receipt_of(Source::new(BOX, Source::SPOOL), window, ids)
}

pub fn withdraw(file: &str) -> Command {
    intake(Intake::Withdraw { node: BOX, window: WINDOW, file: file.into(), by: Stamp::default() })
}

pub fn dismiss() -> Command {
    intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() })
}

pub fn lacks(state: &State) -> String {
    state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).to_string().replace(&format!("for {WINDOW}, "), "")
}

pub fn lacks_after(state: &mut State, command: Command) -> String {
    state.apply(command).unwrap();
    lacks(state)
}

pub fn rows(state: &State) -> Vec<u64> {
    state.windows(TABLE, None, 10).iter().rev().map(|summary| summary.totals.rows).collect()
}

pub fn alter(state: &mut State) {
    let change = TableChange::Alter { from: TABLE.into(), to: "wider".into(), statement: String::new() };
    let created_at = state.table(TABLE).unwrap().created_at;
    state.apply(Command::ChangeTable { name: TABLE.into(), created_at, change, by: Stamp::default() }).unwrap();
}

/// The boxes of which a job over the first window is known to lack rows.
pub fn given_up(mut state: State) -> usize {
    state.apply(Command::Submit(submission("j"))).unwrap();
    state.baselines("j").given_up.len()
}
