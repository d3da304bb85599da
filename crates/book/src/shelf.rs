//! Every job that was ever submitted.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::{Digest, JobStats, cbor};

use crate::stored::{List, Map};
use crate::{Job, JobState, is_query_id};

const RECENT_JOBS_MAX: usize = 1_000;
/// A longer job repeats itself: in the parts of a revision, in its sources, or in the results that it read.
const PLAIN_BYTES_MAX: usize = 768;

/// Results are kept for ever, and a schedule adds 70,000 a year. So a job is packed when it ends, and shares its SQL.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
enum Page {
    #[n(0)]
    Open(#[cbor(n(0), with = "cbor::shared")] Arc<Job>),
    #[n(1)]
    Packed {
        #[n(0)]
        sql: Digest,
        #[cbor(n(1), with = "cbor::shared")]
        job: Bytes,
        #[n(2)]
        is_compressed: bool,
        /// Compressed, and empty once the job is no longer recent.
        #[cbor(n(3), with = "cbor::shared")]
        stats: Bytes,
    },
}

/// Jobs go by the positions of their pins.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Shelf {
    #[n(0)]
    positions: Map<String, Position>,
    #[n(1)]
    pages: Map<Position, Page>,
    #[n(2)]
    sql: Map<Digest, String>,
    #[n(3)]
    running: Map<Position, ()>,
    /// Those that still have their statistics, in the order in which they ended.
    #[n(4)]
    ended: List<Position>,
}

impl Shelf {
    pub fn position(&self, id: &str) -> Option<Position> {
        self.positions.get(id).copied()
    }

    pub fn get(&self, id: &str) -> Option<Cow<'_, Job>> {
        self.position(id).map(|position| self.at(position))
    }

    /// It may lack its statistics, which take far longer to unpack than the rest.
    pub fn at(&self, position: Position) -> Cow<'_, Job> {
        match &self.pages[&position] {
            Page::Open(job) => Cow::Borrowed(job),
            Page::Packed { sql, job, is_compressed, .. } => {
                let job = if *is_compressed { cbor::decode_compressed(job) } else { cbor::decode(job) };
                Cow::Owned(Job { sql: self.sql[sql].clone(), ..job.expect("`pack` wrote it") })
            }
        }
    }

    pub fn with_stats(&self, position: Position) -> Job {
        let mut job = self.at(position).into_owned();
        if let (JobState::Committed(committed), Page::Packed { stats, .. }) = (&mut job.state, &self.pages[&position])
            && !stats.is_empty()
        {
            committed.stats = cbor::decode_compressed(stats).expect("`pack` wrote it");
        }
        job
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.positions.get(id).is_some_and(|position| self.running.contains_key(position))
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    /// Oldest first.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.running.keys().map(|position| match &self.pages[position] {
            Page::Open(job) => &**job,
            Page::Packed { .. } => unreachable!("only ended jobs are packed"),
        })
    }

    pub fn last_ended(&self) -> Option<Position> {
        self.ended.back().copied()
    }

    /// Newest first.
    pub fn before(&self, position: Position) -> impl Iterator<Item = Cow<'_, Job>> {
        self.pages.range(..position).rev().map(|(&position, _)| self.at(position))
    }

    /// In order.
    pub fn ids_with(&self, prefix: &str) -> impl Iterator<Item = &str> {
        self.positions.range(prefix.to_owned()..).map(|(id, _)| &**id).take_while(move |id| id.starts_with(prefix))
    }

    pub fn put(&mut self, job: Job) {
        let job = Job { since_pin: Default::default(), ..job };
        let position = job.pin.position;
        let is_new = self.positions.insert(job.id.clone(), position).is_none();
        let was_running = self.running.remove(&position).is_some();
        if job.is_running() {
            self.running.insert(position, ());
            if let Some(index) = (!is_new).then(|| self.ended.index_of(&position)).flatten() {
                self.ended.remove(index);
            }
        }
        // A query is soon forgotten, and must not push other jobs' statistics out meanwhile.
        if job.is_running() || is_query_id(&job.id) {
            self.pages.insert(position, Page::Open(Arc::new(job)));
            return;
        }
        self.pack(job);
        self.ended.extend((is_new || was_running).then_some(position));
        if self.ended.len() > RECENT_JOBS_MAX
            && let Some(Page::Packed { stats, .. }) = self.ended.pop_front().and_then(|it| self.pages.get_mut(&it))
        {
            *stats = Bytes::new();
        }
    }

    /// For a query. One that is running stays.
    pub fn forget(&mut self, id: &str) -> Option<Job> {
        let job = self.get(id).filter(|job| !job.is_running())?.into_owned();
        self.positions.remove(id);
        self.pages.remove(&job.pin.position);
        Some(job)
    }

    fn pack(&mut self, mut job: Job) {
        let stats = match &mut job.state {
            JobState::Committed(it) if it.stats != JobStats::default() => {
                cbor::encode_compressed(&std::mem::take(&mut it.stats))
            }
            _ => Bytes::new(),
        };
        let (sql, text) = (Digest::of(job.sql.as_bytes()), std::mem::take(&mut job.sql));
        self.sql.entry(sql).or_insert(text);
        let (position, plain) = (job.pin.position, cbor::encode(&job));
        let is_compressed = plain.len() > PLAIN_BYTES_MAX;
        let job = if is_compressed { cbor::encode_compressed(&job) } else { plain };
        // An encoder leaves room for more, which would stay allocated.
        let [job, stats] = [job, stats].map(|it| Bytes::copy_from_slice(&it));
        self.pages.insert(position, Page::Packed { sql, job, is_compressed, stats });
    }
}
