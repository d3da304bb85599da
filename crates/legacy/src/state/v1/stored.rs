//! The types that have changed since snapshot version 2, as they were then.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::OutputFormat;
use xorcast_model::wire::{self, Malformed};
use xorcast_model::{Digest, NodeId, SegmentId, Window};

use super::continuity::Continuity;
use super::doubts::Doubts;
use super::marks::{Feed, TableMarks};
use crate::state::files::{Shelf, WindowFiles};
use crate::state::objects::{Condemned, ObjectIndex};
use crate::state::{
    self as now, AuditEntry, JobOptions, JobState, LookupVersion, Position, RefusedFile, Schedule, Setting, Stamp,
    State, Table, Totals,
};

/// Comes before the tail of a snapshot of version 2.
const VERSION_2: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub id: String,
    pub sql: String,
    pub windows: BTreeSet<Window>,
    pub tables: BTreeSet<String>,
    pub format: OutputFormat,
    pub options: JobOptions,
    pub provisional: bool,
    pub leave_out: BTreeSet<SegmentId>,
    pub schedule: Option<String>,
    pub by: Stamp,
}

impl From<Submission> for now::Submission {
    fn from(old: Submission) -> Self {
        let Submission { id, sql, windows, tables, format, options, provisional, leave_out, schedule, by } = old;
        Self { id, sql, windows, tables, format, options, provisional, leave_out, schedule, by, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    pub(super) missing_boxes: BTreeSet<NodeId>,
    pub(super) refused_files: Vec<RefusedFile>,
    left_out: BTreeSet<SegmentId>,
}

impl From<Gaps> for now::Gaps {
    fn from(Gaps { missing_boxes, refused_files, left_out }: Gaps) -> Self {
        Self { missing_boxes, refused_files, left_out, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct Job {
    id: String,
    sql: String,
    windows: BTreeSet<Window>,
    format: OutputFormat,
    schedule: Option<String>,
    submitted: Stamp,
    pin: (Position, BTreeMap<String, Totals>, BTreeMap<String, Position>, Gaps),
    attempt: u32,
    options: JobOptions,
    state: JobState,
}

impl From<Job> for now::Job {
    fn from(Job { id, sql, windows, format, schedule, submitted, pin, attempt, options, state }: Job) -> Self {
        let (position, tables, versions, gaps) = pin;
        let pin = now::Pin { position, tables, versions, gaps: gaps.into(), ..Default::default() };
        Self {
            id,
            sql,
            windows,
            format,
            schedule,
            submitted,
            pin,
            attempt,
            options,
            state,
            since_pin: Default::default(),
        }
    }
}

#[derive(Deserialize)]
enum Page {
    Open(Box<Job>),
    Packed { sql: Digest, rest: Bytes },
}

#[derive(Deserialize)]
struct JobBook {
    _positions: BTreeMap<String, Position>,
    pages: BTreeMap<Position, Page>,
    sql: BTreeMap<Digest, Arc<str>>,
    _running: BTreeSet<Position>,
    ended: VecDeque<Position>,
    _scheduled: BTreeMap<String, BTreeSet<(Window, Position)>>,
}

impl JobBook {
    fn migrate(self) -> Result<now::job_book::JobBook, Malformed> {
        let mut book = now::job_book::JobBook::default();
        for page in self.pages.into_values() {
            let job = match page {
                Page::Open(job) => *job,
                Page::Packed { sql, rest } => {
                    let (mut job, stats): (Job, _) = wire::decode_front(&rest)?;
                    if let (JobState::Committed(committed), false) = (&mut job.state, stats.is_empty()) {
                        committed.stats = wire::decode_compressed(stats)?;
                    }
                    Job { sql: self.sql.get(&sql).map(ToString::to_string).unwrap_or_default(), ..job }
                }
            };
            book.put(job.into());
        }
        book.ended = self.ended;
        Ok(book)
    }
}

#[derive(Deserialize)]
struct StoredWindow {
    shelf: Shelf,
    totals: Totals,
    refused: BTreeMap<(NodeId, String), String>,
    opened_at: Position,
    newest_unix_ms: i64,
}

#[derive(Deserialize)]
struct TableData {
    table: Table,
    windows: BTreeMap<Window, StoredWindow>,
    versions: BTreeMap<Position, LookupVersion>,
    feeds: BTreeMap<NodeId, Feed>,
    expired: Option<RangeInclusive<Window>>,
}

#[derive(Default, Deserialize)]
struct Continuities {
    of_feeds: BTreeMap<String, BTreeMap<NodeId, Continuity<()>>>,
    excused: BTreeMap<String, BTreeSet<NodeId>>,
}

#[derive(Deserialize)]
pub(crate) struct StoredState {
    position: Position,
    tables: BTreeMap<String, TableData>,
    objects: ObjectIndex,
    condemned: Condemned,
    jobs: JobBook,
    schedules: BTreeMap<String, Schedule>,
    settings: BTreeMap<String, Setting>,
    audit: VecDeque<AuditEntry>,
}

impl StoredState {
    /// `tail` is what follows the replica in the snapshot. The oldest snapshots have none.
    pub fn migrate(self, tail: &[u8]) -> Result<State, Malformed> {
        let Self { position, tables, objects, condemned, jobs, schedules, settings, audit } = self;
        let jobs = jobs.migrate()?;
        let mut state = State { position, objects, condemned, jobs, schedules, settings, audit, ..State::default() };
        for (name, TableData { table, windows, versions, feeds, expired }) in tables {
            let mut marks = TableMarks { feeds, expired, ..TableMarks::default() };
            let mut data = now::tables::TableData { versions, ..now::tables::TableData::new(table) };
            for (window, StoredWindow { shelf, totals, refused, opened_at, newest_unix_ms }) in windows {
                shelf.check()?;
                let mut files = WindowFiles { shelf, totals, opened_at, ..WindowFiles::dated(newest_unix_ms) };
                files.changed_at = files.files().values().map(|listed| listed.added_at).max().unwrap_or(0);
                data.windows.insert(window, files);
                marks.refused.insert(window, refused);
            }
            state.marks.tables.insert(name.clone(), marks);
            state.tables.insert(name, data);
        }
        let (continuities, doubts): (Continuities, Vec<Option<Doubts>>) = match tail.strip_prefix(VERSION_2) {
            Some(tail) => wire::decode(tail)?,
            None if tail.is_empty() => Default::default(),
            None => (wire::decode(tail)?, Vec::new()),
        };
        state.marks.keeps_doubts = tail.starts_with(VERSION_2);
        let mut doubts = doubts.into_iter();
        for (name, boxes) in continuities.of_feeds {
            let boxes = boxes.into_iter().map(|(node, it)| (node, it.with(doubts.next().flatten()))).collect();
            state.marks.tables.entry(name).and_modify(|marks| marks.continuities = Some(boxes));
        }
        for (name, excused) in continuities.excused {
            state.marks.tables.entry(name).and_modify(|marks| marks.excused = excused);
        }
        Ok(state)
    }
}
