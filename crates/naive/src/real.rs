//! Says a history's steps to the real state as the boxes would, and reads its answers back in the model's terms.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_book::{self as book, Command, ScheduleChange, State, Submission};
use xorcast_input::{self as input, Intake, Label, Position, Stamp};
use xorcast_model::{self as real, Cell, Design, Digest, NodeId, Object, ObjectId, Placement, SegmentId};

use crate::model::{Lack, Verdict};
use crate::step::*;

pub const TABLE: &str = "meters";
pub const LOOKUP: &str = "feeders";
pub const LENIENT: &str = "lenient";
pub const WINDOW_S: u32 = 900;
const FIRST_UNIX_S: i64 = 1_800_000_000;

pub fn window(index: Window) -> real::Window {
    real::Window { start_unix_s: FIRST_UNIX_S + index as i64 * i64::from(WINDOW_S) }
}

pub fn index_of(window: real::Window) -> Window {
    ((window.start_unix_s - FIRST_UNIX_S) / i64::from(WINDOW_S)) as Window
}

fn source(source: Source) -> input::Source {
    match source {
        Source::Spool(node) => input::Source::new(NodeId(node), input::Source::SPOOL),
        Source::Folder(node) => input::Source::new(NodeId(node), "a"),
        Source::Pusher(node) => input::Source::new(NodeId(node), input::Source::INGEST),
        Source::Named => input::Source::named("@x"),
    }
}

fn whom(whom: Whom) -> input::Whom {
    match whom {
        Whom::Box(node) => input::Whom::Box(NodeId(node)),
        Whom::One(one) => input::Whom::Source(source(one)),
    }
}

fn digest(kind: u8, Bytes { number, has_bad_row, .. }: Bytes) -> Digest {
    Digest::of(&[kind, number, has_bad_row.into()])
}

fn sha256(bytes: Bytes) -> Digest {
    digest(0, bytes)
}

pub fn blake3(bytes: Bytes) -> Digest {
    digest(1, bytes)
}

impl Schedule {
    pub fn name(self) -> &'static str {
        ["load", "pairs", "roll_up", "top"][self as usize]
    }
}

/// Makes the commands of a box or an operator that last saw the log in this state.
pub struct Sender<'a> {
    pub seen: &'a State,
    /// Tells this request from all others.
    pub nonce: Position,
    pub by: Stamp,
    pub read_at: Option<Position>,
}

impl Sender<'_> {
    /// Each goes only if the one before it was accepted.
    pub fn commands(&self, action: &Action, traits: Traits) -> Vec<Command> {
        let intake = |intake| Command::Input(input::Command::Intake { table: TABLE.into(), intake });
        if let Action::Deliver(delivery) = *action {
            return self.entries(delivery, traits).map(Intake::Deliver).map(intake).collect();
        }
        if let Action::Deny(node) = *action {
            let (without, boxes) = ([NodeId(node)].into(), vec![NodeId(node)..=NodeId(node)]);
            let denial = input::Denial { seen: self.seen.position(), unix_s: self.by.unix_ms / 1000 };
            let words = [Intake::RollCall { presumed: BTreeSet::new(), without }, Intake::Denials { boxes, denial }];
            return words.map(intake).into();
        }
        let by_an_operator = || self.word(action).map(intake).or_else(|| self.change(action, traits));
        Vec::from_iter(self.news(action).map(intake).or_else(|| Some(by_an_operator()?.as_of(self.seen.position()))))
    }

    fn news(&self, action: &Action) -> Option<Intake> {
        Some(match *action {
            Action::OpenSpool { node, ref folders, holds_files } => {
                let folder =
                    |holds| input::Folder { has_files: holds == Holds::Files, has_receipt: holds == Holds::Receipt };
                let folders = folders.iter().map(|&(it, holds)| (source(it).name, folder(holds))).collect();
                Intake::OpenSpool {
                    node: NodeId(node),
                    folders,
                    holds_files,
                    has_stood_alone: false,
                    ids: None,
                    grid: vec![NodeId(0)..=NodeId(BOXES.end - 1)],
                }
            }
            Action::Silence(node) => Intake::RollCall { presumed: [NodeId(node)].into(), without: BTreeSet::new() },
            Action::Reject { source: from, via, bytes } => {
                let windows = bytes.likely_windows().map(window).collect();
                let rejection = input::Rejection {
                    name: label(bytes),
                    reason: "it cannot be read".into(),
                    windows,
                    unpacked: None,
                };
                Intake::Reject { source: source(from), via: NodeId(via), sha256: sha256(bytes), rejection }
            }
            Action::Receipt(ref receipt) => Intake::Receipt {
                source: source(receipt.source),
                via: NodeId(receipt.via),
                window: window(receipt.window),
                files: receipt
                    .lines
                    .iter()
                    .unique()
                    .map(|&(bytes, name)| (sha256(bytes), format!("{name:?}")))
                    .collect(),
                is_pushed: receipt.is_pushed,
                seen: self.seen.position(),
            },
            _ => return None,
        })
    }

    fn word(&self, action: &Action) -> Option<Intake> {
        let by = self.by.clone();
        Some(match *action {
            Action::Withdraw { whom: of, window: index, target } => {
                let file = match target {
                    Target::Digest(bytes) => sha256(bytes).to_string(),
                    Target::Name(name) => format!("{name:?}"),
                };
                Intake::Withdraw { whom: whom(of), window: window(index), file, by }
            }
            Action::Dismiss { window: index, keep_rows } => Intake::Dismiss { window: window(index), keep_rows, by },
            Action::DeclareLost { whom: of, window: index } => {
                Intake::DeclareLost { whom: whom(of), window: index.map(window), before: window(WINDOWS.end), by }
            }
            Action::StartFeeding(it) => Intake::StartFeeding { source: source(it), by },
            Action::StopFeeding(of) => Intake::StopFeeding { whom: whom(of), by },
            Action::WriteOff { segment, window: index } => {
                let files = files(self.seen, index);
                let lost = files.iter().flat_map(|file| &file.objects).map(|object| object.id).collect();
                Intake::WriteOff { segment: SegmentId(segment), windows: [window(index)].into(), lost, by }
            }
            _ => return None,
        })
    }

    fn change(&self, action: &Action, traits: Traits) -> Option<Command> {
        let (name, by, table) = (TABLE.to_owned(), self.by.clone(), self.seen.input().table(TABLE));
        let definition =
            |it: Traits| format!("{} definition {}", if it.is_lenient { LENIENT } else { "strict" }, self.nonce);
        let real = |Traits { has_key, counts_equal_files, takes_only_announced, .. }| input::Traits {
            is_lookup: false,
            window_s: WINDOW_S,
            has_key,
            counts_equal_files,
            takes_only_announced: Some(takes_only_announced),
        };
        Some(match *action {
            Action::Create(traits) => {
                input::Command::CreateTable { name, definition: definition(traits), traits: real(traits), by }.into()
            }
            Action::Alter(alteration) => {
                let (input::Table { created_at: id, definition: from, .. }, statement) =
                    (table?, format!("{alteration:?}"));
                input::Command::AlterTable {
                    name,
                    id,
                    from,
                    to: definition(traits.after(alteration)),
                    traits: real(traits.after(alteration)),
                    statement,
                    by,
                }
                .into()
            }
            Action::Drop => input::Command::DropTable { name, id: table?.created_at, by }.into(),
            Action::LoadLookup => {
                let files = vec![self.file(0, "feeders.csv".into(), Digest::of(&self.nonce.to_le_bytes()), 0, 1)];
                input::Command::LoadLookup {
                    table: LOOKUP.into(),
                    set_aside_rows: None,
                    files,
                    seen: self.seen.position(),
                    by,
                }
                .into()
            }
            Action::SetSchedule(schedule) if table.is_some() => Command::Schedules(self.setting(schedule)),
            Action::RemoveSchedule(it) => Command::Schedules(ScheduleChange::Remove { name: it.name().into(), by }),
            Action::Backfill(it, index) => {
                let plan = self.seen.backfill_plan(it.name(), window(index), window(index + 1))?;
                Command::Schedules(ScheduleChange::Backfill {
                    name: it.name().into(),
                    windows: plan.windows.into_iter().collect(),
                    by,
                })
            }
            Action::RunByHand { window: index, without } => Command::Submit(Submission {
                id: format!("by-hand-{}", self.nonce),
                sql: "by hand".into(),
                windows: [window(index)].into(),
                tables: [name].into(),
                provisional: true,
                leave_out: without.into_iter().map(SegmentId).collect(),
                by,
                ..Default::default()
            }),
            // The model cannot tell which file an overtaken request meant.
            Action::RunWithoutAFile(index) if self.seen.position() == self.nonce => {
                let files = with_files(self.seen).input().listed_files(TABLE, window(index)).into_iter().map(|it| it.0);
                let leave_out_files = [(name, [files.min_by_key(|it| it.added_at)?].into())].into();
                let Command::Submit(whole) =
                    self.change(&Action::RunByHand { window: index, without: None }, traits)?
                else {
                    return None;
                };
                Command::Submit(Submission { leave_out_files, ..whole })
            }
            _ => return None,
        })
    }

    fn setting(&self, of: Schedule) -> ScheduleChange {
        let (columns, below) = (vec!["n".to_owned()], of.below().map(|it| format!("results.{}", it.name())));
        let tables = match of {
            Schedule::Load => [TABLE.to_owned(), LOOKUP.to_owned()].into(),
            _ => [below.clone().unwrap_or(TABLE.into())].into(),
        };
        let reach = book::Reach {
            lookback_s: if of == Schedule::Top { 2 * WINDOW_S } else { 0 },
            step_s: matches!(of, Schedule::Pairs | Schedule::RollUp).then_some(WINDOW_S),
            results: BTreeMap::from_iter(below.map(|table| (table, columns.clone()))),
            given_lookback: None,
            lookahead_s: None,
            reads_forecasts: None,
            handled_gaps: None,
        };
        let (sql, from, window_s) = (format!("query {}", self.nonce), window(0), of.length() as u32 * WINDOW_S);
        let (format, options, grace_ms, coverage, deadline_ms) = Default::default();
        let schedule = book::Schedule {
            sql,
            tables,
            format,
            options,
            from,
            window_s,
            grace_ms,
            coverage,
            deadline_ms,
            keep_s: None,
            alert: None,
        };
        ScheduleChange::Set { name: of.name().into(), schedule, priority: None, reach, columns, by: self.by.clone() }
    }

    fn entries(&self, delivery: Delivery, traits: Traits) -> impl Iterator<Item = input::Delivery> {
        let (Delivery { via, bytes, .. }, whole_into) = (delivery, delivery.whole_into(traits));
        let (route, name) = match delivery.route {
            Route::Spooled(_) => (input::Route::Spooled, label(bytes)),
            Route::Pushed { .. } => {
                let route = if whole_into.is_some() { input::Route::Pushed } else { input::Route::PushedByTime };
                (route, format!("{:?}", delivery.name()))
            }
        };
        delivery.entries(traits).into_iter().map(move |windows| {
            let by_time = windows.clone().map(|it| (it, bytes.rows_read(it, traits))).filter(|it| it.1 > 0);
            let rows = whole_into.map_or(by_time.collect(), |window| vec![(window, bytes.all_rows())]);
            let part = |(index, rows)| (window(index), self.file(via, name.clone(), blake3(bytes), index, rows));
            let plain = input::Delivery::new(
                source(delivery.source),
                NodeId(via),
                route,
                [sha256(bytes), blake3(bytes)],
                window(delivery.arrived_in()),
                self.seen.position(),
            );
            input::Delivery {
                parts: rows.into_iter().map(part).collect(),
                listed_from: (windows.end < WINDOWS.end).then(|| window(windows.end)),
                is_complete: windows.start == 0,
                flaw: bytes.is_flawed(traits).then(|| "it has a bad row".into()),
                set_aside_rows: bytes.is_flawed(traits).into(),
                has_optional_column: bytes.has_optional_column,
                read_at: self.read_at,
                ..plain
            }
        })
    }

    fn file(&self, via: BoxId, name: String, content: Digest, index: Window, rows: u64) -> input::File {
        let (node, id) = (NodeId(via), ObjectId(self.nonce << 8 | index as u64));
        let objects = Vec::from_iter((rows > 0).then(|| object(id, node, content, rows)));
        input::File { node, segment: SegmentId(segment_of(via)), name, content, rows, objects }
    }
}

pub fn object(id: ObjectId, node: NodeId, digest: Digest, bytes: u64) -> Object {
    let (cell, keepers) =
        (Cell { members: vec![node], design: Design::Subsets { r: 1 } }, vec![real::Keeper { node, shard: 0 }]);
    let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers };
    Object { id, digest, chunks: 1, bytes, placement, excerpt: None }
}

fn label(bytes: Bytes) -> String {
    Label::new(&format!("{:?}", bytes.name(false)), sha256(bytes)).to_string()
}

pub fn lookup_table() -> Command {
    let (traits, by) = (input::Traits { is_lookup: true, ..Default::default() }, Stamp::default());
    input::Command::CreateTable { name: LOOKUP.into(), definition: LOOKUP.into(), traits, by }.into()
}

/// Dates all input or, once the retention has passed, lets one window expire.
pub fn aging(agreed_unix_ms: i64, expiring: Option<Window>) -> Command {
    let spared = [(TABLE.to_owned(), WINDOWS.filter(|&it| Some(it) != expiring).map(window).collect())].into();
    let default_retention_s = expiring.map(|_| input::DEFAULT_RETENTION_S);
    input::Command::Age { agreed_unix_ms, default_retention_s, spared, spared_versions: BTreeSet::new() }.into()
}

pub fn files(state: &State, index: Window) -> Vec<input::File> {
    with_files(state).input().files(TABLE, window(index), None, input::PAGE_ITEMS_MAX)
}

/// Sorted, and without those that have no rows.
pub fn rows_by_file(files: &[input::File], known: &BTreeMap<Digest, Bytes>) -> Vec<(Bytes, u64)> {
    files.iter().filter(|file| file.rows > 0).map(|file| (known[&file.content], file.rows)).sorted().collect()
}

/// Both digests of each file that a history has.
pub fn digests(history: &[Step]) -> BTreeMap<Digest, Bytes> {
    let files =
        history.iter().filter_map(|step| if let Action::Deliver(it) = step.action { Some(it.bytes) } else { None });
    files.flat_map(|bytes| [(sha256(bytes), bytes), (blake3(bytes), bytes)]).collect()
}

pub fn verdict(wholeness: &input::Wholeness, known: &BTreeMap<Digest, Bytes>) -> Verdict {
    let input::Wholeness { is_expired, is_sourceless, ref shortfalls, .. } = *wholeness;
    let lack = |(of, it): &(input::Source, input::Shortfall)| {
        let (awaited_files, unnamed_files) = (it.awaited_files as usize, it.unnamed_files as usize);
        let lack = Lack { receipt: it.lacks_receipt || it.is_undecided, awaited_files, unnamed_files };
        (Source::all().find(|&it| source(it) == *of).expect("no other source was named"), lack)
    };
    let lacks = shortfalls.iter().map(lack).filter(|it| it.1 != Lack::default()).collect();
    let in_doubt = shortfalls
        .iter()
        .flat_map(|it| it.1.doubts.iter().unique_by(|it| it.sha256))
        .map(|it| known[&it.sha256])
        .sorted()
        .collect();
    Verdict { is_expired, is_sourceless, lacks, in_doubt }
}

pub fn with_files(state: &State) -> xorcast_book::WithFiles<'_> {
    state.unsealed().expect("only a copy that has all its files back is read")
}
