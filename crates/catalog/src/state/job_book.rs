//! Every job that was ever submitted.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, JobStats, Window, wire};

use super::{Job, JobState, Position};

const RECENT_JOBS_MAX: usize = 1_000;

/// Results are kept for ever, and a schedule adds 70,000 a year. So an old job loses its statistics and shares its SQL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Page {
    Recent(Arc<Job>),
    Old { sql: Digest, rest: Bytes },
}

/// Jobs go by the positions of their pins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct JobBook {
    positions: BTreeMap<Arc<str>, Position>,
    pages: BTreeMap<Position, Page>,
    sql: BTreeMap<Digest, Arc<str>>,
    running: BTreeSet<Position>,
    ended: VecDeque<Position>,
    scheduled: BTreeMap<String, BTreeSet<(Window, Position)>>,
}

impl JobBook {
    pub fn get(&self, id: &str) -> Option<Cow<'_, Job>> {
        self.positions.get(id).map(|position| self.read(&self.pages[position]))
    }

    pub fn is_running(&self, id: &str) -> bool {
        self.positions.get(id).is_some_and(|position| self.running.contains(position))
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    /// Oldest first.
    pub fn running(&self) -> impl DoubleEndedIterator<Item = &Job> {
        self.running.iter().map(|position| match &self.pages[position] {
            Page::Recent(job) => &**job,
            Page::Old { .. } => unreachable!("only ended jobs grow old"),
        })
    }

    /// Newest first.
    pub fn before(&self, position: Position) -> impl Iterator<Item = Cow<'_, Job>> {
        self.pages.range(..position).rev().map(|(_, page)| self.read(page))
    }

    /// By window and then by submission, newest first.
    pub fn of_schedule(&self, name: &str, through: Window) -> impl Iterator<Item = Cow<'_, Job>> {
        let keys = self.scheduled.get(name).into_iter().flat_map(move |keys| keys.range(..=(through, Position::MAX)));
        keys.rev().map(|(_, position)| self.read(&self.pages[position]))
    }

    pub fn put(&mut self, job: Job) {
        let position = job.pin.position;
        if let (Some(schedule), Some(&window)) = (&job.schedule, job.windows.last()) {
            self.scheduled.entry(schedule.clone()).or_default().insert((window, position));
        }
        self.positions.insert(job.id.as_str().into(), position);
        if job.is_running() {
            self.running.insert(position);
            self.ended.retain(|&ended| ended != position);
        } else if self.running.remove(&position) {
            self.ended.push_back(position);
        }
        let was_old = matches!(self.pages.insert(position, Page::Recent(Arc::new(job))), Some(Page::Old { .. }));
        if was_old && !self.running.contains(&position) {
            self.age(position);
        }
        if self.ended.len() > RECENT_JOBS_MAX
            && let Some(oldest) = self.ended.pop_front()
        {
            self.age(oldest);
        }
    }

    fn age(&mut self, position: Position) {
        let mut job = self.read(&self.pages[&position]).into_owned();
        if let JobState::Committed(committed) = &mut job.state {
            committed.stats = JobStats::default();
        }
        let sql = Digest::of(job.sql.as_bytes());
        self.sql.insert(sql, std::mem::take(&mut job.sql).into());
        self.pages.insert(position, Page::Old { sql, rest: Bytes::copy_from_slice(&wire::encode(&job)) });
    }

    fn read<'a>(&self, page: &'a Page) -> Cow<'a, Job> {
        match page {
            Page::Recent(job) => Cow::Borrowed(job),
            Page::Old { sql, rest } => {
                Cow::Owned(Job { sql: self.sql[sql].to_string(), ..wire::decode(rest).expect("`age` wrote it") })
            }
        }
    }
}
