//! Every job that was ever submitted.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, JobStats, Window, wire};

use super::{Job, JobState, Position, window_after};

const RECENT_JOBS_MAX: usize = 1_000;

/// Results are kept for ever, and a schedule adds 70,000 a year. So a job is packed when it ends, and shares its SQL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Page {
    Open(Arc<Job>),
    /// While the job is recent, its statistics follow it in `rest`, compressed.
    Packed {
        sql: Digest,
        rest: Bytes,
    },
    /// A revision, whose many parts repeat a few objects. So the job is compressed too.
    Compressed {
        sql: Digest,
        job: Bytes,
        stats: Bytes,
    },
}

/// Jobs go by the positions of their pins.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct JobBook {
    positions: BTreeMap<Arc<str>, Position>,
    pages: BTreeMap<Position, Page>,
    sql: BTreeMap<Digest, Arc<str>>,
    running: BTreeSet<Position>,
    pub ended: VecDeque<Position>,
    pub(super) scheduled: BTreeMap<String, BTreeSet<(Window, Position)>>,
}

impl JobBook {
    pub fn get(&self, id: &str) -> Option<Cow<'_, Job>> {
        self.positions.get(id).map(|position| self.read(&self.pages[position]))
    }

    /// The other ways to read a job may leave its statistics out.
    pub fn with_stats(&self, position: Position) -> Job {
        let (job, stats) = self.unpack(&self.pages[&position]);
        let mut job = job.into_owned();
        if let (JobState::Committed(committed), false) = (&mut job.state, stats.is_empty()) {
            committed.stats = wire::decode_compressed(stats).expect("`pack` wrote it");
        }
        job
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
            Page::Open(job) => &**job,
            _ => unreachable!("only ended jobs are packed"),
        })
    }

    /// Newest first.
    pub fn before(&self, position: Position) -> impl Iterator<Item = Cow<'_, Job>> {
        self.pages.range(..position).rev().map(|(_, page)| self.read(page))
    }

    /// Oldest first.
    pub fn since(&self, position: Position) -> impl Iterator<Item = Cow<'_, Job>> {
        self.pages.range(position..).map(|(_, page)| self.read(page))
    }

    pub fn at(&self, position: Position) -> Cow<'_, Job> {
        self.read(&self.pages[&position])
    }

    /// The window and the position of each of a schedule's jobs, oldest first. No job is unpacked for this.
    pub fn slots(&self, name: &str, windows: Range<Window>) -> impl Iterator<Item = (Window, Position)> {
        let keys = self.scheduled.get(name).filter(|_| !windows.is_empty());
        keys.into_iter().flat_map(move |keys| keys.range((windows.start, 0)..(windows.end, 0)).copied())
    }

    /// By window and then by submission, newest first.
    pub fn of_schedule(&self, name: &str, through: Window) -> impl Iterator<Item = Cow<'_, Job>> {
        let keys = self.scheduled.get(name).into_iter().flat_map(move |keys| keys.range(..=(through, Position::MAX)));
        keys.rev().map(|(_, position)| self.read(&self.pages[position]))
    }

    /// The jobs of any schedule, even one that was removed, for these windows or for longer ones in which they lie.
    pub fn scheduled_in<'a>(&'a self, windows: &'a BTreeSet<Window>) -> impl Iterator<Item = Cow<'a, Job>> {
        let in_window = |keys: &'a BTreeSet<(Window, Position)>| {
            let around = windows.iter().filter_map(|&it| Some(keys.range(..=(it, Position::MAX)).next_back()?.0));
            BTreeSet::from_iter(around).into_iter().flat_map(|it| keys.range((it, 0)..=(it, Position::MAX)))
        };
        self.scheduled.values().flat_map(in_window).map(|(_, position)| self.read(&self.pages[position]))
    }

    /// Also the later jobs that look back over them. A schedule's are searched for `lookback_s`, and for as long as they do.
    pub fn scheduled_over<'a>(
        &'a self,
        windows: &'a BTreeSet<Window>,
        lookback_s: impl Fn(&str) -> u32,
    ) -> Vec<Cow<'a, Job>> {
        let mut jobs = Vec::from_iter(self.scheduled_in(windows));
        for name in self.scheduled.keys() {
            let ends = windows.iter().copied().skip(1).chain([super::results::LATEST]);
            for (&window, end) in windows.iter().zip(ends) {
                let later =
                    self.slots(name, window_after(window, 1)..end).map(|(own, position)| (own, self.at(position)));
                let reach = window_after(window, lookback_s(name).into());
                jobs.extend(
                    later.take_while(|(own, job)| *own <= reach || job.span().start <= window).map(|(_, job)| job),
                );
            }
        }
        jobs.retain(|job| windows.range(job.span()).next().is_some());
        jobs.sort_by_key(|job| job.pin.position);
        jobs.dedup_by_key(|job| job.pin.position);
        jobs
    }

    pub fn put(&mut self, job: Job) {
        let job = Job { since_pin: Default::default(), ..job };
        let position = job.pin.position;
        self.list_among_revisions(&job);
        self.positions.insert(job.id.as_str().into(), position);
        if job.is_running() {
            self.running.insert(position);
            self.ended.retain(|&ended| ended != position);
            self.pages.insert(position, Page::Open(Arc::new(job)));
        } else if super::is_query_id(&job.id) {
            // It is soon forgotten, and must not push other jobs' statistics out meanwhile.
            self.running.remove(&position);
            self.pages.insert(position, Page::Open(Arc::new(job)));
        } else {
            self.ended.extend(self.running.take(&position));
            self.pack(job);
        }
        if self.ended.len() > RECENT_JOBS_MAX
            && let Some(oldest) = self.ended.pop_front()
        {
            let mut job = self.read(&self.pages[&oldest]).into_owned();
            take_stats(&mut job);
            self.pack(job);
        }
    }

    /// A forced recovery takes committed jobs back in any order. One that would pass for newer than a later revision is
    /// not among its window's jobs, and is found only by its ID.
    fn list_among_revisions(&mut self, job: &Job) {
        let (Some(schedule), Some(&window)) = (&job.schedule, job.windows.last()) else { return };
        let (own, mut keys) = ((window, job.pin.position), self.scheduled.remove(schedule).unwrap_or_default());
        if keys.insert(own) && job.output().is_some() {
            for other in Vec::from_iter(keys.range((window, 0)..=(window, Position::MAX)).copied()) {
                let Some(listed) = self.pages.get(&other.1).filter(|_| other != own).map(|it| self.read(it)) else {
                    continue;
                };
                match (other < own, revision(&listed.id).cmp(&revision(&job.id))) {
                    (true, Ordering::Greater) if listed.output().is_some() => _ = keys.remove(&own),
                    (false, Ordering::Less) if !listed.is_running() => _ = keys.remove(&other),
                    _ => {}
                }
            }
        }
        self.scheduled.insert(schedule.clone(), keys);
    }

    /// In order, from `first` on.
    pub fn ids_from(&self, first: &str) -> impl Iterator<Item = &str> {
        self.positions.range(Arc::from(first)..).map(|(id, _)| &**id)
    }

    /// For a query. One that is running stays.
    pub fn forget(&mut self, id: &str) -> Option<Job> {
        let job = self.get(id).filter(|job| !job.is_running())?.into_owned();
        self.positions.remove(id);
        self.pages.remove(&job.pin.position);
        Some(job)
    }

    fn pack(&mut self, mut job: Job) {
        let stats = take_stats(&mut job).map(|stats| wire::encode_compressed(&stats)).unwrap_or_default();
        let (sql, text) = (Digest::of(job.sql.as_bytes()), std::mem::take(&mut job.sql));
        self.sql.entry(sql).or_insert_with(|| text.into());
        let page = if job.output().is_some_and(|output| output.parts.iter().any(|part| part.object.excerpt.is_some())) {
            // A compressor leaves room for the worst case, which would stay allocated.
            let [job, stats] = [wire::encode_compressed(&job), stats].map(|it| Bytes::copy_from_slice(&it));
            Page::Compressed { sql, job, stats }
        } else {
            Page::Packed { sql, rest: [wire::encode(&job), stats].concat().into() }
        };
        self.pages.insert(job.pin.position, page);
    }

    /// It may lack its statistics, which take far longer to unpack than the rest.
    fn read<'a>(&self, page: &'a Page) -> Cow<'a, Job> {
        self.unpack(page).0
    }

    fn unpack<'a>(&self, page: &'a Page) -> (Cow<'a, Job>, &'a [u8]) {
        let (sql, unpacked) = match page {
            Page::Open(job) => return (Cow::Borrowed(job), &[]),
            Page::Packed { sql, rest } => (sql, wire::decode_front(rest)),
            Page::Compressed { sql, job, stats } => (sql, wire::decode_compressed(job).map(|job| (job, &stats[..]))),
        };
        let (job, stats) = unpacked.expect("`pack` wrote it");
        (Cow::Owned(Job { sql: self.sql[sql].to_string(), ..job }), stats)
    }
}

/// Of a scheduled job, which is called `NAME@WINDOW`, then `NAME@WINDOW.2` and so on.
pub(super) fn revision(id: &str) -> u64 {
    id.rsplit_once('.').and_then(|(_, number)| number.parse().ok()).unwrap_or(1)
}

fn take_stats(job: &mut Job) -> Option<JobStats> {
    let JobState::Committed(committed) = &mut job.state else { return None };
    Some(std::mem::take(&mut committed.stats)).filter(|stats| *stats != JobStats::default())
}
