//! Every job that was ever submitted.

use std::borrow::Cow;

use bytes::Bytes;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule, Rules};
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{Digest, JobStats};

use crate::packed::Packed;
use crate::pin_runs::PinRuns;
use crate::stored::{List, Map};
use crate::{Job, JobState, effort, is_query_id};

const RECENT_JOBS_MAX: usize = 1_000;
/// A longer job would make its whole block slow to unpack.
const PLAIN_BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(transparent)]
struct Shared<T: cbor::shared::Shared>(#[cbor(n(0), with = "cbor::shared")] T);

/// A job that has ended, without its SQL and its statistics. A schedule adds 70,000 a year.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
struct Page {
    #[n(0)]
    sql: Digest,
    #[cbor(n(1), with = "cbor::shared")]
    job: Bytes,
    #[n(2)]
    is_compressed: bool,
    /// The job comes with [`PinRuns`]. From cluster version 4 on.
    #[n(3)]
    has_runs: Option<bool>,
}

impl Page {
    fn new(sql: Digest, content: &impl Cbor, has_runs: Option<bool>) -> Self {
        let plain = cbor::encode(content);
        let is_compressed = plain.len() > PLAIN_BYTES_MAX;
        let job = if is_compressed { cbor::encode_compressed(content) } else { plain };
        Self { sql, job, is_compressed, has_runs }
    }

    fn content<T: Cbor>(&self) -> T {
        if self.is_compressed { cbor::decode_compressed(&self.job) } else { cbor::decode(&self.job) }
            .expect("`pack` wrote it")
    }

    fn job(&self) -> Job {
        if self.has_runs.is_none() {
            return self.content();
        }
        let (mut job, runs): (Job, PinRuns) = self.content();
        runs.restore(&mut job.pin);
        job
    }
}

/// Jobs go by the positions of their pins.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Shelf {
    /// Running jobs, and queries, which are soon forgotten.
    #[n(0)]
    open_positions: Map<String, Position>,
    #[n(1)]
    open: Map<Position, Shared<std::sync::Arc<Job>>>,
    #[n(2)]
    positions: Packed<String, Position>,
    #[n(3)]
    pages: Packed<Position, Page>,
    #[n(4)]
    sql: Map<Digest, String>,
    #[n(5)]
    running: Map<Position, ()>,
    /// Those that still have their statistics, in the order in which they ended.
    #[n(6)]
    ended: List<Position>,
    /// Compressed.
    #[n(7)]
    stats: Map<Position, Shared<Bytes>>,
    /// Those whose outputs are stored by themselves.
    #[n(8)]
    loose: Map<Position, ()>,
}

impl Shelf {
    pub fn position(&self, id: &str) -> Option<Position> {
        self.open_positions.get(id).copied().or_else(|| self.positions.get(&id.to_owned()).map(|it| *it))
    }

    pub fn get(&self, id: &str) -> Option<Cow<'_, Job>> {
        self.position(id).map(|position| self.at(position))
    }

    /// It may lack its statistics, which take far longer to unpack than the rest.
    pub fn at(&self, position: Position) -> Cow<'_, Job> {
        if let Some(Shared(job)) = self.open.get(&position) {
            return Cow::Borrowed(job);
        }
        let page = self.pages.get(&position).expect("a job has this position");
        effort::spend(effort::OF_A_JOB);
        Cow::Owned(Job { sql: self.sql[&page.sql].clone(), ..page.job() })
    }

    pub fn with_stats(&self, position: Position) -> Job {
        let mut job = self.at(position).into_owned();
        if let (JobState::Committed(committed), Some(Shared(stats))) = (&mut job.state, self.stats.get(&position)) {
            committed.stats = cbor::decode_compressed(stats).expect("`pack` wrote it");
        }
        job
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.open_positions.get(id).is_some_and(|position| self.running.contains_key(position))
    }

    pub fn is_running_at(&self, position: Position) -> bool {
        self.running.contains_key(&position)
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    /// Oldest first.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.running.keys().map(|position| &*self.open[position].0)
    }

    /// Newest first.
    pub fn loose(&self) -> impl Iterator<Item = Cow<'_, Job>> {
        self.loose.keys().rev().map(|&position| self.at(position))
    }

    pub fn last_ended(&self) -> Option<Position> {
        self.ended.back().copied()
    }

    /// Newest first.
    pub fn before(&self, position: Position) -> impl Iterator<Item = Cow<'_, Job>> {
        let open = self.open.range(..position).rev().map(|(&position, _)| position);
        let packed = self.pages.range(..position).rev().map(|(position, _)| position);
        open.merge_by(packed, |a, b| a > b).map(|position| self.at(position))
    }

    /// Of queries and running jobs, in order.
    pub fn open_ids_with(&self, prefix: &str) -> impl Iterator<Item = &str> {
        let ids = self.open_positions.range(prefix.to_owned()..).map(|(id, _)| &**id);
        ids.take_while(move |id| id.starts_with(prefix))
    }

    pub fn put(&mut self, mut job: Job, rules: Rules) {
        job.since_pin = Default::default();
        job.set_place(None);
        let (position, is_new) = (job.pin.position, self.position(&job.id).is_none());
        let was_running = self.running.remove(&position).is_some();
        match job.output_objects().next() {
            Some(_) => self.loose.insert(position, ()),
            None => self.loose.remove(&position),
        };
        if job.is_running() {
            self.running.insert(position, ());
            if !is_new && !was_running {
                self.ended.retain(|&it| it != position);
                self.positions.remove(&job.id);
                self.pages.remove(&position);
            }
        }
        // A query must not push other jobs' statistics out.
        if job.is_running() || is_query_id(&job.id) {
            self.open_positions.insert(job.id.clone(), position);
            self.open.insert(position, Shared(job.into()));
            return;
        }
        if is_new || was_running {
            self.open_positions.remove(&job.id);
            self.open.remove(&position);
            self.positions.insert(job.id.clone(), position);
            self.ended.push_back(position);
        }
        self.pack(job, rules);
        if self.ended.len() > RECENT_JOBS_MAX {
            self.ended.pop_front().and_then(|oldest| self.stats.remove(&oldest));
        }
    }

    /// For a query. One that is running stays.
    pub fn forget(&mut self, id: &str) -> Option<Job> {
        let job = self.get(id).filter(|job| !job.is_running())?.into_owned();
        self.open_positions.remove(id);
        self.open.remove(&job.pin.position);
        self.loose.remove(&job.pin.position);
        Some(job)
    }

    /// Statistics that the job comes without stay as they are.
    fn pack(&mut self, mut job: Job, rules: Rules) {
        let position = job.pin.position;
        if let JobState::Committed(committed) = &mut job.state
            && committed.stats != JobStats::default()
        {
            // An encoder leaves room for more, which would stay allocated.
            let stats = cbor::encode_compressed(&std::mem::take(&mut committed.stats));
            self.stats.insert(position, Shared(Bytes::copy_from_slice(&stats)));
        }
        let (sql, text) = (Digest::of(job.sql.as_bytes()), std::mem::take(&mut job.sql));
        self.sql.entry(sql).or_insert(text);
        let page = match rules.has(Rule::PinsInRuns).then(|| PinRuns::take_from(&mut job.pin)).flatten() {
            Some(runs) => Page::new(sql, &(job, runs), Some(true)),
            None => Page::new(sql, &job, None),
        };
        self.pages.insert(position, page);
    }
}
