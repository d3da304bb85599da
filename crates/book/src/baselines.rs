//! The earlier results by which a result's missing shares are judged.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule};
use xorcast_model::{NodeId, Object, Window};

use crate::normal::Lasting;
use crate::{Baseline, Job, Normal, Peak, State, schedule_behind, window_after};

pub const BASELINE_WINDOWS: usize = 4;
/// How many final results back to look for one of which nothing was given up.
const FINALS_SEARCHED_MAX: usize = 200;
/// How many windows back to look for each. A table without receipts has none in years.
const WINDOWS_SEARCHED_MAX: usize = 700;

/// Each job comes with the boxes of which an operator gave something up.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Baselines {
    #[n(0)]
    pub given_up: BTreeSet<NodeId>,
    /// The results just before, the last whole one, the peaks and the precedents. Their boxes include those that have become
    /// sources since.
    #[n(1)]
    pub earlier: Vec<(Job, BTreeSet<NodeId>)>,
    /// By job, the rows behind its own window, if they can still be told from those of a lookback.
    #[cbor(n(2), default)]
    pub own_rows: BTreeMap<String, Option<u64>>,
    /// Those of `earlier` that are there only as peaks or precedents. One may be of this window or a later one.
    #[cbor(n(3), default)]
    pub lasting: BTreeSet<String>,
    /// Some earlier result may have a higher count than all of these, and than `highest`.
    #[cbor(n(4), default)]
    pub is_partial: bool,
    /// The results that the schedule reads may be made with lookup tables, whose versions its pins do not have.
    #[cbor(n(5), default)]
    pub has_lookups_below: bool,
    /// See [`Normal::highest`].
    #[n(6)]
    pub highest: Option<Object>,
}

impl Job {
    pub(crate) fn reads_other_windows(&self) -> bool {
        self.slot().is_some_and(|(_, window)| self.span().start < window || self.own_end() < self.span().end)
    }
}

impl State {
    pub fn baselines(&self, id: &str) -> Baselines {
        let Some(job) = self.jobs.get(id) else { return Baselines::default() };
        let given_up = job.pin.given_up.clone();
        let Some((name, window)) = job.slot() else { return Baselines { given_up, ..Baselines::default() } };
        let mut baselines = self.baselines_of(name, window, job.is_provisional() || !given_up.is_empty());
        baselines.earlier.retain(|(it, _)| it.id != job.id);
        baselines.own_rows.insert(job.id.clone(), self.own_rows(&job));
        Baselines { given_up, ..baselines }
    }

    /// For the window after the newest that has a result.
    pub fn next_baselines(&self, name: &str) -> Baselines {
        let newest = self.results(name, None, false, 1).pop().and_then(|job| job.windows.last().copied());
        let next = newest.map(|window| window_after(window, 1)).max(self.accepted_from(name));
        next.map(|window| self.baselines_of(name, window, true)).unwrap_or_default()
    }

    /// It changes whenever those may have.
    pub fn stamp_of_baselines(&self, name: &str) -> Option<(usize, Option<Normal>)> {
        self.series.get(name).map(|series| (series.feed_entries, series.normal.clone()))
    }

    /// For any result of this window.
    fn baselines_of(&self, name: &str, window: Window, may_lack_boxes: bool) -> Baselines {
        let before = |job: &Job| job.windows.last().map(|&window| window_after(window, -1));
        let final_through = |through: Option<Window>| {
            let through = through.filter(|&it| self.has_final_among(name, it, WINDOWS_SEARCHED_MAX))?;
            self.results(name, Some(through), true, 1).pop()
        };
        let through = Some(window_after(window, -1));
        let finals = std::iter::successors(final_through(through), |job| final_through(before(job)));
        let last_whole = finals.take(FINALS_SEARCHED_MAX).find(|it| it.pin.given_up.is_empty());
        let mut earlier = self.results(name, through, false, BASELINE_WINDOWS);
        earlier.retain(|it| !it.since_pin.has_withdrawn_input);
        earlier.extend(last_whole.filter(|whole| earlier.iter().all(|it| it.id != whole.id)));
        let mut own_rows = BTreeMap::from_iter(earlier.iter().map(|it| (it.id.clone(), self.own_rows(it))));

        let (Lasting { peaks, is_partial, highest }, mut lasting) = (self.lasting(name, window), BTreeSet::new());
        for Peak { job, rows } in peaks {
            let job = self.read_job(job);
            if !own_rows.contains_key(&job.id) {
                own_rows.insert(job.id.clone(), rows.or_else(|| self.own_rows(&job)));
                lasting.insert(job.id.clone());
                earlier.push(job);
            }
        }
        let from = self.accepted_from(name).filter(|&from| from <= window);
        earlier.retain(|it| it.windows.last().copied() >= from);
        let mut earlier = Vec::from_iter(earlier.into_iter().map(|it| self.baseline(it)));
        // An operator who accepts the counts does not speak for boxes that are away, so these may be from before that.
        for (job, unseen) in self.precedents(self.precedents_of(name)).filter(|_| may_lack_boxes) {
            if job.committed().is_some() && job.span().start < window && earlier.iter().all(|it| it.0.id != job.id) {
                own_rows.entry(job.id.clone()).or_insert_with(|| self.own_rows(&job));
                lasting.insert(job.id.clone());
                earlier.push((job, unseen));
            }
        }
        let has_lookups_below = self.rules().has(Rule::KnownShares) && self.has_lookups_below(name);
        Baselines { given_up: BTreeSet::new(), earlier, own_rows, lasting, is_partial, has_lookups_below, highest }
    }

    pub(crate) fn baseline(&self, job: Job) -> Baseline {
        // Its output may linger for just this.
        let Job { state, .. } = self.with_stored_place(self.jobs.at(job.pin.position).into_owned());
        self.baseline_of_pin(Job { state, ..job })
    }

    pub(crate) fn baseline_of_pin(&self, job: Job) -> Baseline {
        let unseen = &job.pin.given_up | &self.later_sources(&job);
        (job, unseen)
    }

    /// Earlier SQL counts too, since its results are still read and compared. A table that is gone may have been one.
    fn has_lookups_below(&self, name: &str) -> bool {
        let tables_of = |name: &str| self.series.get(name).into_iter().flat_map(|series| &series.tables);
        let (mut below, mut unseen) = (BTreeSet::new(), Vec::from_iter(tables_of(name)));
        while let Some(table) = unseen.pop() {
            unseen.extend(schedule_behind(table).into_iter().flat_map(tables_of).filter(|&it| below.insert(it)));
        }
        below.iter().any(|it| schedule_behind(it).is_none() && self.input.table(it).is_none_or(|it| it.is_lookup))
    }

    /// A pin has only the sum over all that it reads, in which a loss in the newest window would hardly show.
    pub(crate) fn own_rows(&self, job: &Job) -> Option<u64> {
        self.own_rows_knowing(job, &mut BTreeMap::new())
    }

    /// `known` has those of the results below that were met on other paths.
    fn own_rows_knowing(&self, job: &Job, known: &mut BTreeMap<Position, Option<u64>>) -> Option<u64> {
        if !job.reads_other_windows() && job.pin.results.is_empty() {
            return Some(job.pin.window_rows());
        }
        let (_, own) = job.slot()?;
        let of_readings = job.pin.reads.iter().map(|(table, pinned)| {
            if !job.reads_other_windows() {
                return Some(pinned.read.totals.rows);
            }
            let read = |windows: &BTreeSet<_>| {
                self.input.read(table, windows, job.pin.gaps.left_out_of(table), self.position).ok()
            };
            let all = self.windows_of(job, table);
            let newest = all.range(own..job.own_end()).copied().collect();
            (read(&all)?.read == pinned.read).then_some(read(&newest)?.read.totals.rows)
        });
        let of_results = job.pin.results.iter().map(|(table, pinned)| {
            let name = schedule_behind(table)?;
            if !job.reads_other_windows() && self.schedules.get(name).is_none_or(|it| it.reach.beyond_s() == 0) {
                return Some(job.pin.tables.get(table)?.rows);
            }
            let rows_of = |&(window, revision): &(_, u32)| {
                let position = self.slot(name, window)?.position_of(revision).filter(|&it| it < job.pin.position)?;
                if !known.contains_key(&position) {
                    let rows = self.own_rows_knowing(&self.jobs.at(position), known);
                    known.insert(position, rows);
                }
                known[&position]
            };
            pinned.read.iter().filter(|(window, _)| (own..job.own_end()).contains(window)).map(rows_of).sum()
        });
        of_readings.chain(of_results).sum()
    }

    /// The boxes with a source that was not known to this job. A table of results stands for those that its schedule reads.
    fn later_sources(&self, job: &Job) -> BTreeSet<NodeId> {
        let (mut left, mut seen) = (Vec::from_iter(job.pin.tables.keys()), BTreeSet::new());
        while let Some(table) = left.pop() {
            let behind = schedule_behind(table).and_then(|name| self.schedules.get(name));
            if seen.insert(table) {
                left.extend(behind.into_iter().flat_map(|it| &it.schedule.tables));
            }
        }
        let later = seen.into_iter().flat_map(|table| self.input.later_sources(table, job.span().end));
        later.filter(|node| !job.pin.gaps.missing_boxes.contains(node)).collect()
    }
}
