//! Commands to build a state from.

use std::collections::BTreeSet;
use std::ops::Deref;

use itertools::Itertools;
use xorcast_input::*;
use xorcast_model::*;

pub const WINDOW: Window = nth(1);
pub const NEXT: Window = nth(2);
pub const BOX: NodeId = NodeId(0);
pub const OTHER: NodeId = NodeId(1);
pub const TABLE: &str = "readings";
pub const PLAIN: Traits =
    Traits { is_lookup: false, window_s: 900, has_key: false, counts_equal_files: false, takes_only_announced: None };

#[derive(Clone, Default)]
pub struct State {
    pub input: Input,
    pub position: Position,
}

impl Deref for State {
    type Target = Input;

    fn deref(&self) -> &Input {
        &self.input
    }
}

impl State {
    pub fn advance(&mut self) -> Position {
        self.position += 1;
        self.position
    }

    /// As a box does, it sends a file once more if that must be read or split as it was before.
    pub fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        match (self.apply_once(command.clone()), command) {
            (Err(Refusal::ReadBefore(first)), Command::Intake { intake: Intake::Deliver(delivery), .. }) => {
                self.apply_once(deliver(Delivery { read_at: Some(first.at), ..delivery }))
            }
            (Err(Refusal::NeedsSplit { .. }), Command::Intake { intake: Intake::Deliver(whole), .. })
                if !whole.has_optional_column =>
            {
                let first = self.unsealed().unwrap().first_reading(TABLE, &whole.source, [whole.sha256; 2], None);
                let (first, last) = first.and_then(|it| it.windows).unwrap_or((whole.parts[0].0, whole.parts[0].0));
                let parts =
                    [first, last].into_iter().dedup().map(|window| (window, whole.parts[0].1.clone())).collect();
                self.apply(deliver(Delivery { route: Route::PushedByTime, parts, ..whole }))
            }
            (verdict, _) => verdict,
        }
    }

    fn apply_once(&mut self, command: Command) -> Result<Applied, Refusal> {
        let (before, now) = (self.input.clone(), self.advance());
        let verdict = self.input.apply(command, now).map(|(applied, _)| applied);
        assert!(verdict.is_ok() || self.input == before, "{verdict:?} has changed something");
        verdict
    }

    pub fn unlisted(&self, ids: &[ObjectId]) -> Vec<ObjectId> {
        ids.iter().copied().filter(|&id| !self.lists(id)).collect()
    }
}

pub fn apply(state: &mut State, commands: impl IntoIterator<Item = Command>) {
    commands.into_iter().for_each(|command| _ = state.apply(command).unwrap());
}

pub fn after(commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = State::default();
    apply(&mut state, [create(TABLE, false)].into_iter().chain(commands));
    state
}

/// The window that is so many after the first.
pub const fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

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

pub fn sha256(id: u64) -> Digest {
    Digest::of(&Digest::of(&id.to_le_bytes()).0)
}

pub fn delivery(source: &str, parts: Vec<(Window, File)>) -> Delivery {
    let (via, blake3) = (parts[0].1.node, parts[0].1.content);
    let route = if source == Source::INGEST { Route::Pushed } else { Route::Spooled };
    let plain =
        Delivery::new(Source::new(via, source), via, route, [Digest::of(&blake3.0), blake3], WINDOW, Position::MAX);
    Delivery { parts, ..plain }
}

pub fn spooled(source: &str, id: u64, windows: &[Window]) -> Delivery {
    spooled_on(BOX, source, id, windows)
}

pub fn spooled_on(NodeId(node): NodeId, source: &str, id: u64, windows: &[Window]) -> Delivery {
    let name = Label::new(&format!("{id}.csv"), sha256(id)).to_string();
    let part = |(index, &window)| {
        let objects = vec![object(id + 100 * index as u64 + 10_000 * u64::from(node))];
        (window, File { name: name.clone(), objects, ..file(node, id) })
    };
    delivery(source, windows.iter().enumerate().map(part).collect())
}

pub fn intake(intake: Intake) -> Command {
    Command::Intake { table: TABLE.into(), intake }
}

pub fn deliver(delivery: Delivery) -> Command {
    intake(Intake::Deliver(delivery))
}

pub fn reread(delivery: Delivery) -> Command {
    deliver(Delivery { has_optional_column: true, ..delivery })
}

pub fn push(window: Window, file: File) -> Command {
    deliver(delivery(Source::INGEST, vec![(window, file)]))
}

pub fn add(file: File) -> Command {
    push(WINDOW, file)
}

pub fn spool(id: u64, windows: &[Window]) -> Command {
    deliver(spooled(Source::SPOOL, id, windows))
}

pub fn receipt_via(via: NodeId, source: &str, window: Window, ids: &[u64]) -> Command {
    let files = ids.iter().map(|&id| (sha256(id), format!("{id}.csv"))).collect();
    let (source, is_pushed) = (Source::new(via, source), source == Source::INGEST);
    intake(Intake::Receipt { source, via, window, files, is_pushed, seen: Position::MAX })
}

pub fn receipt_of(source: Source, window: Window, ids: &[u64]) -> Command {
    receipt_via(source.node.unwrap(), &source.name, window, ids)
}

pub fn receipt(window: Window, ids: &[u64]) -> Command {
    receipt_via(BOX, Source::SPOOL, window, ids)
}

/// A pushed file, and a receipt that names it.
pub fn vouched(window: Window, id: u64) -> [Command; 2] {
    [push(window, file(0, id)), receipt_via(BOX, Source::INGEST, window, &[id])]
}

/// A spooled file of the first window, and a receipt that names it.
pub fn sent(via: NodeId, source: &str, id: u64) -> [Command; 2] {
    [deliver(spooled_on(via, source, id, &[WINDOW])), receipt_via(via, source, WINDOW, &[id])]
}

pub fn open_with(node: u16, folders: &[&str], folder: Folder, holds_files: bool) -> Command {
    let folders = folders.iter().map(|&name| (name.into(), folder)).collect();
    let (node, has_stood_alone) = (NodeId(node), false);
    intake(Intake::OpenSpool { node, folders, holds_files, grid: vec![BOX..=node], has_stood_alone, ids: None })
}

/// Each folder has a receipt.
pub fn open(node: u16, folders: &[&str], holds_files: bool) -> Command {
    open_with(node, folders, Folder { has_files: false, has_receipt: true }, holds_files)
}

pub fn withdraw_from(node: NodeId, file: &str) -> Command {
    intake(Intake::Withdraw { whom: Whom::Box(node), window: WINDOW, file: file.into(), by: Stamp::default() })
}

pub fn withdraw(file: &str) -> Command {
    withdraw_from(BOX, file)
}

pub fn dismiss() -> Command {
    intake(Intake::Dismiss { window: WINDOW, keep_rows: false, by: Stamp::default() })
}

pub fn keep() -> Command {
    intake(Intake::Dismiss { window: WINDOW, keep_rows: true, by: Stamp::default() })
}

pub fn give_up(node: NodeId) -> Command {
    intake(Intake::DeclareLost { whom: Whom::Box(node), window: Some(WINDOW), before: NEXT, by: Stamp::default() })
}

pub fn stop_feeding(node: NodeId, source: Option<&str>) -> Command {
    intake(Intake::StopFeeding { whom: Whom::new(node, source), by: Stamp::default() })
}

pub fn start_feeding(node: NodeId, source: &str) -> Command {
    intake(Intake::StartFeeding { source: Source::new(node, source), by: Stamp::default() })
}

pub fn create(name: &str, is_lookup: bool) -> Command {
    Command::CreateTable {
        name: name.into(),
        definition: name.into(),
        traits: Traits { is_lookup, ..PLAIN },
        by: Stamp::default(),
    }
}

pub fn drop_table(state: &State, name: &str) -> Command {
    Command::DropTable { name: name.into(), id: state.table_id(name).unwrap(), by: Stamp::default() }
}

pub fn remake(state: &mut State) {
    let drop = drop_table(state, TABLE);
    apply(state, [drop, create(TABLE, false)]);
}

pub fn alter_to(state: &mut State, traits: Traits) {
    let Table { name, created_at: id, definition: from, .. } = state.table(TABLE).unwrap();
    let (to, statement, by) = (format!("{from}+"), String::new(), Stamp::default());
    state.apply(Command::AlterTable { name, id, from, to, traits, statement, by }).unwrap();
}

pub fn alter(state: &mut State) {
    alter_to(state, PLAIN);
}

pub fn age(agreed_unix_ms: i64, default_retention_s: Option<u64>, spared: Spared) -> Command {
    Command::Age { agreed_unix_ms, default_retention_s, spared, spared_versions: BTreeSet::new() }
}

pub fn expire(now_unix_ms: i64) -> Command {
    age(now_unix_ms, Some(10), Spared::new())
}

pub fn is_new(state: &mut State, command: Command) -> bool {
    let Applied::Delivered(delivered) = state.apply(command).unwrap() else { panic!("it is no delivery") };
    delivered.is_new
}

/// What a scheduled job over the first window would lack.
pub fn lacks(state: &State) -> String {
    let Wholeness { is_expired, is_sourceless, shortfalls, refused_files } = state.wholeness(TABLE, WINDOW, true);
    let causes = [is_expired.then_some("expired"), is_sourceless.then_some("no source")].into_iter().flatten();
    let refused = refused_files.iter().map(|it| format!("{} refused {:?} ({})", it.node, it.name, it.reason));
    let owing = shortfalls.iter().map(|(source, shortfall)| format!("{source} {shortfall}"));
    causes.map(String::from).chain(refused).chain(owing).join("; ")
}

pub fn lacks_after(state: &mut State, command: Command) -> String {
    state.apply(command).unwrap();
    lacks(state)
}

pub fn by_hand(state: &State) -> Wholeness {
    state.wholeness(TABLE, WINDOW, false)
}

pub fn rows(state: &State) -> Vec<u64> {
    state.windows(TABLE, None, 10, false).iter().rev().map(|summary| summary.totals.rows).collect()
}

/// The boxes of which a final job over the first window is known to lack rows.
pub fn given_up(state: State) -> usize {
    assert!(by_hand(&state).is_whole(), "{}", lacks(&state));
    state.given_up(TABLE, WINDOW).len()
}

/// What a job keeps of its input.
pub struct Pin {
    pub reading: Reading,
    pub windows: BTreeSet<Window>,
    pub left_out: BTreeSet<SegmentId>,
}

pub fn pin_all(state: &mut State, windows: &[Window], left_out: &[SegmentId]) -> Pin {
    let (windows, left_out, now) =
        (windows.iter().copied().collect(), left_out.iter().copied().collect(), state.advance());
    Pin { reading: state.read(TABLE, &windows, &left_out, now).unwrap(), windows, left_out }
}

pub fn pin(state: &mut State, window: Window) -> Pin {
    pin_all(state, &[window], &[])
}

impl Pin {
    pub fn since(&self, state: &State) -> SincePin {
        state.since_pin(TABLE, &self.reading, &self.windows, &self.left_out)
    }

    pub fn files(&self, state: &State) -> Option<Vec<File>> {
        state.unsealed().unwrap().files_read(TABLE, &self.reading, &self.windows, &self.left_out)
    }

    pub fn objects(&self, state: &State) -> Vec<u64> {
        self.files(state).unwrap().iter().flat_map(|file| &file.objects).map(|object| object.id.0).sorted().collect()
    }
}
