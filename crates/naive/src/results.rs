//! The rules for results. A job keeps a copy of all that it read, and is compared with the input anew each time.

use crate::model::{Listing, Model};
use crate::step::*;

#[derive(Clone, Debug)]
pub struct Job {
    pub id: String,
    pub schedule: Option<Schedule>,
    pub window: Window,
    pub revision: u32,
    /// Its SQL, and its lookup table's version.
    pub query: (String, Option<u64>),
    pub pinned_at: Time,
    pub read: Read,
    pub is_provisional: bool,
    pub is_committed: bool,
    /// The log gave it up in a forced recovery, and it came back from a box.
    pub was_restored: bool,
    /// When a table was last dropped while it was not void.
    pub outlived_at: Option<Time>,
    /// When a table was first dropped while it was its window's result, and outdated.
    pub left_outdated_at: Option<Time>,
}

#[derive(Clone, Debug)]
pub enum Read {
    Rows { table: Option<Time>, without: Option<u16>, skipped: Option<Listing>, listings: Vec<Listing> },
    Results(Vec<Job>),
}

impl Read {
    pub fn skip_the_oldest_file(&mut self) {
        if let Self::Rows { skipped, listings, .. } = self {
            *skipped = listings.iter().position(|it| it.rows > 0).map(|at| listings.remove(at));
        }
    }
}

#[derive(Clone, Default)]
pub struct Jobs(pub Vec<Job>);

impl Job {
    pub fn windows(&self) -> Vec<Window> {
        self.schedule.map_or(vec![self.window], |it| it.reads(self.window))
    }

    fn would_read(&self, listing: &Listing) -> bool {
        let is_left_out = matches!(self.read, Read::Rows { without, .. } if without == Some(segment_of(listing.via)));
        let is_skipped = matches!(self.read, Read::Rows { skipped: Some(it), .. } if it.from == listing.from);
        self.windows().contains(&listing.window) && !is_left_out && !is_skipped
    }

    fn all_holdings(&self, model: &Model) -> Vec<Listing> {
        self.windows().into_iter().flat_map(|window| model.holdings(window)).collect()
    }

    fn holdings(&self, model: &Model) -> Vec<Listing> {
        let all = self.all_holdings(model);
        // A recovery may have lost the file that it read, and kept the equal one that it left out.
        if self.was_restored && matches!(self.read, Read::Rows { without: None, .. }) && !self.differs_from(&all) {
            return all;
        }
        let mut held = Vec::from_iter(all.into_iter().filter(|it| self.would_read(it)));
        // The file that it left out may have gone in a recovery, and come again.
        if let Read::Rows { table, skipped: Some(then), .. } = &self.read
            && *table == model.table
            && model.listings.iter().all(|it| it.from != then.from)
            && self.differs_from(&held)
            && let Some(again) =
                held.iter().position(|it| Listing::content([it].into_iter()) == Listing::content([then].into_iter()))
        {
            held.remove(again);
        }
        held
    }

    fn differs_from(&self, now: &[Listing]) -> bool {
        Listing::content(self.listings().iter()) != Listing::content(now.iter())
    }

    /// Its report names the file as sound, and it has come into doubt since.
    fn misnames_its_skipped_file(&self, model: &Model) -> bool {
        let Read::Rows { skipped: Some(then), .. } = &self.read else { return false };
        model.live().any(|it| (it.from, it.window) == (then.from, then.window) && it.suspected_at != then.suspected_at)
    }

    fn precedes_a_short_refill(&self, model: &Model) -> bool {
        self.windows().into_iter().any(|it| model.was_refilled_short_since(it, self.pinned_at))
    }

    pub fn restore(&mut self, kept_until: Time) {
        self.was_restored |= self.pinned_at > kept_until;
        self.left_outdated_at.take_if(|at| *at >= kept_until);
        if let Read::Results(results) = &mut self.read {
            results.iter_mut().for_each(|it| it.restore(kept_until));
        }
    }

    pub fn may_hold_any_withdrawn_file(&self, model: &Model) -> bool {
        match &self.read {
            Read::Rows { .. } => {
                let has_lost_rows = |&it: &Window| {
                    model.was_thinned_since(it, self.pinned_at) || model.was_read_otherwise_since(it, self.pinned_at)
                };
                self.was_restored && self.windows().iter().any(has_lost_rows)
            }
            Read::Results(results) => results.iter().any(|it| it.may_hold_any_withdrawn_file(model)),
        }
    }

    /// Through any results that it read.
    pub fn listings(&self) -> Vec<Listing> {
        match &self.read {
            Read::Rows { listings, .. } => listings.clone(),
            Read::Results(results) => results.iter().flat_map(Self::listings).collect(),
        }
    }
}

impl Jobs {
    /// Newest first. A provisional answer from no rows is not a window's first result.
    pub fn results(&self, schedule: Schedule, window: Window) -> impl Iterator<Item = &Job> {
        let committed =
            self.0.iter().filter(|it| it.is_committed && (it.schedule, it.window) == (Some(schedule), window));
        let is_of_no_use = |job: &&Job| job.is_provisional && job.listings().iter().all(|it| it.rows == 0);
        Vec::from_iter(committed.skip_while(is_of_no_use)).into_iter().rev()
    }

    /// What a job would read now, and whether it would be provisional.
    pub fn pin(
        &self,
        model: &Model,
        schedule: Option<Schedule>,
        windows: &[Window],
        without: Option<u16>,
    ) -> (Read, bool) {
        if let Some(below) = schedule.and_then(Schedule::below) {
            let results = Vec::from_iter(windows.iter().filter_map(|&it| self.results(below, it).next().cloned()));
            let is_final = results.len() == windows.len() && results.iter().all(|it| self.is_final(model, it));
            return (Read::Results(results), !is_final);
        }
        let is_read = |it: &&Listing| windows.contains(&it.window) && Some(segment_of(it.via)) != without;
        let listings = model.live().filter(is_read).copied().collect();
        let is_whole = windows.iter().all(|&it| model.verdict(it, schedule.is_some()).is_whole());
        (Read::Rows { table: model.table, without, skipped: None, listings }, !is_whole || without.is_some())
    }

    /// Just before the table is dropped.
    pub fn outlive_table(&mut self, model: &Model) {
        for index in 0..self.0.len() {
            // A dropped table leaves no word of segments, so a copy on one that the job left out will do.
            let job = &self.0[index];
            let has_its_rows = matches!(job.read, Read::Rows { table, .. } if table == model.table)
                && !job.differs_from(&job.all_holdings(model));
            if has_its_rows || !self.has_withdrawn_input(model, job) {
                self.0[index].outlived_at = Some(model.now);
                let job = &self.0[index];
                let is_result =
                    job.schedule.and_then(|it| self.results(it, job.window).next()).is_some_and(|it| it.id == job.id);
                let differs = self.is_outdated(model, job) && !self.lacks_nothing(model, job);
                if is_result && differs && matches!(job.read, Read::Rows { .. }) {
                    self.0[index].left_outdated_at.get_or_insert(model.now);
                }
            }
        }
    }

    /// A roll-up has its own copies of the results that it read.
    fn stays_outdated(&self, job: &Job) -> bool {
        self.0.iter().any(|it| it.id == job.id && it.left_outdated_at.is_some())
    }

    /// The results that a roll-up read are no longer the last.
    fn is_revised(&self, job: &Job) -> bool {
        let (Read::Results(read), Some(below)) = (&job.read, job.schedule.and_then(Schedule::below)) else {
            return false;
        };
        let last = job.windows().into_iter().filter_map(|it| self.results(below, it).next());
        last.map(|it| &it.id).ne(read.iter().map(|it| &it.id))
    }

    /// A roll-up has nothing new to read until the schedule below it has run again.
    pub fn has_other_input(&self, model: &Model, job: &Job) -> bool {
        if matches!(job.read, Read::Results(_)) { self.is_revised(job) } else { self.differs(model, job) }
    }

    pub fn is_outdated(&self, model: &Model, job: &Job) -> bool {
        self.stays_outdated(job) || self.differs(model, job)
    }

    fn differs(&self, model: &Model, job: &Job) -> bool {
        match &job.read {
            Read::Results(read) => self.is_revised(job) || read.iter().any(|it| self.is_outdated(model, it)),
            // A result outlives its table. Another of that name says something of it only by having other rows.
            Read::Rows { table, .. } if *table != model.table => {
                let now = Vec::from_iter(job.holdings(model).into_iter().filter(|it| it.rows > 0));
                !now.is_empty() && job.differs_from(&now)
            }
            Read::Rows { .. } => {
                job.differs_from(&job.holdings(model))
                    || job.precedes_a_short_refill(model)
                    || job.misnames_its_skipped_file(model)
            }
        }
    }

    /// Whether it was final, and has read all that write-offs have left of its windows.
    pub fn lacks_nothing(&self, model: &Model, job: &Job) -> bool {
        match &job.read {
            Read::Results(read) => {
                !self.is_revised(job)
                    && read.iter().all(|it| !self.is_outdated(model, it) || self.lacks_nothing(model, it))
            }
            Read::Rows { listings, .. } => {
                let content = |it: &Listing| Listing::content([it].into_iter());
                let times =
                    |one: &Listing, all: &[Listing]| all.iter().filter(|it| content(it) == content(one)).count();
                let now = job.holdings(model);
                let lost = model.written_off_since(job.pinned_at);
                !job.is_provisional
                    && !self.stays_outdated(job)
                    && !job.precedes_a_short_refill(model)
                    && now.iter().all(|it| it.rows == 0 || times(it, &now) <= times(it, listings))
                    && listings
                        .iter()
                        .all(|it| it.rows == 0 || times(it, listings) <= times(it, &now) + times(it, &lost))
            }
        }
    }

    /// In whichever table of that name.
    pub fn has_other_rows(&self, model: &Model, job: &Job) -> bool {
        match &job.read {
            Read::Results(read) => read.iter().any(|it| self.has_other_rows(model, it)),
            Read::Rows { .. } => job.differs_from(&job.holdings(model)),
        }
    }

    /// A file that was withdrawn spoils nothing if it has come back, or an equal one stays.
    pub fn has_withdrawn_input(&self, model: &Model, job: &Job) -> bool {
        match &job.read {
            Read::Results(read) => {
                self.0.iter().any(|it| read.iter().any(|read| read.id == it.id) && self.has_withdrawn_input(model, it))
            }
            Read::Rows { listings, .. } => {
                let is_news = |it: &&Listing| job.outlived_at.is_none_or(|at| model.was_thinned_since(it.window, at));
                let times = |one: &Listing, all: &[Listing]| {
                    all.iter()
                        .filter(|it| Listing::content([*it].into_iter()) == Listing::content([one].into_iter()))
                        .count()
                };
                let mut withdrawn = listings.iter().filter(|it| model.was_withdrawn(it)).filter(is_news);
                withdrawn.any(|it| times(it, &job.holdings(model)) < times(it, listings))
            }
        }
    }

    pub fn is_final(&self, model: &Model, job: &Job) -> bool {
        !job.is_provisional && !self.has_withdrawn_input(model, job) && !self.may_have_lost_a_successor(model, job)
    }

    /// Until an operator calls its window whole.
    pub fn may_have_lost_a_successor(&self, model: &Model, job: &Job) -> bool {
        let is_successor =
            |it: &&Job| (it.schedule, it.window) == (job.schedule, job.window) && it.revision > job.revision;
        matches!(job.read, Read::Rows { .. })
            && job.windows().into_iter().any(|it| model.is_lost(it))
            && self.0.iter().filter(is_successor).any(|it| it.was_restored && !it.is_committed)
    }

    /// Rows that its windows have now, in files that they did not have at its pin.
    pub fn later_rows(&self, model: &Model, job: &Job) -> u64 {
        let mut read = job.listings();
        read.extend(if let Read::Rows { skipped, .. } = job.read { skipped } else { None });
        let is_new = |it: &Listing| !read.iter().any(|old| (old.file.1, old.window) == (it.file.1, it.window));
        match &job.read {
            Read::Results(results) => results.iter().map(|it| self.later_rows(model, it)).sum(),
            Read::Rows { table, without: None, .. }
                if *table == model.table
                    && read
                        .iter()
                        .all(|it| !it.file.1.has_optional_column || model.live().any(|live| live.from == it.from))
                    && !job.windows().iter().any(|&it| model.has_ever_expired(it) || model.had_a_write_off(it)) =>
            {
                job.holdings(model).iter().filter(|it| it.from > job.pinned_at && is_new(it)).map(|it| it.rows).sum()
            }
            Read::Rows { .. } => 0,
        }
    }
}
