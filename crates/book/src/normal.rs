//! What is normal for a schedule: the few results that together have each key's highest count. So a fall that lasts
//! never comes to look whole. The log has no counts, so the leader examines each result and says which to keep. Where that
//! would take too many, it stores the counts of the rest.

use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule, Stamp};
use xorcast_model::{Object, Window};

use crate::command::Verdict;
use crate::precedents::PRECEDENTS_MAX;
use crate::series::Series;
use crate::{Applied, BASELINE_WINDOWS, Coverage, Job, Owner, Refusal, State, Submission, is_query_id};

/// Every one is read for a result's shares.
pub const PEAKS_MAX: usize = 8;
/// So many results may wait for their examination and be read meanwhile.
const UNEXAMINED_MAX: usize = 2 * BASELINE_WINDOWS;
const EXAMINED_AT_ONCE_MAX: usize = 32;
/// Of the feed's entries. After a restore, two for each result tell of no commit.
const PASSED_AT_ONCE_MAX: usize = 1 << 16;
/// How far back in the feed unexamined results are looked for. Before cluster version 4, examinations began there.
const REEXAMINED_ENTRIES: usize = 700;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Normal {
    /// By an operator's word, the windows before this say nothing of those from it on.
    #[n(0)]
    pub from: Option<Window>,
    /// The number of the feed's first entry that is not yet reflected here.
    #[n(1)]
    pub examined_to: usize,
    #[n(2)]
    pub peaks: Vec<Peak>,
    /// Some key's highest count is neither in a peak nor in `highest`.
    #[n(3)]
    pub has_forgotten: bool,
    /// The highest counts of results that were peaks, and had to make room. It is a compressed `xorcast_live::Highest`.
    #[n(4)]
    pub highest: Option<Object>,
    /// Jobs by the present query that had the boxes which the newest result lacks.
    #[n(5)]
    pub precedents: Option<Vec<String>>,
    /// The key and the count by which the peaks were chosen.
    #[n(6)]
    pub columns: Option<Box<(String, String)>>,
}

/// A result that has a higher count than the others, for some key or in all.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Peak {
    #[n(0)]
    pub job: Position,
    /// Those of its own window, which can be told only while its input is kept.
    #[n(1)]
    pub rows: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum NormalChange {
    /// Does nothing if an operator has spoken since.
    #[n(0)]
    Examined(#[n(0)] Normal),
    #[n(1)]
    Accept {
        #[n(0)]
        from: Window,
        #[n(1)]
        by: Stamp,
    },
}

/// The leader's next step.
pub struct Examination {
    pub coverage: Option<Coverage>,
    /// What it leads to, but for the peaks.
    pub outcome: Normal,
    /// The peaks so far, and the results to examine. Their jobs say where the outputs are.
    pub results: Vec<(Peak, Job)>,
    /// To be submitted, and added to the precedents.
    pub further_precedent: Option<Submission>,
    /// What it leads to instead, but for `highest`, if some of those counts turn out to be wrong.
    pub after_correction: Normal,
    /// The same, if they are lost or of other columns.
    pub after_loss: Normal,
}

/// The results that stand for all that a window is to be compared with, beyond those just before it.
#[derive(Default)]
pub(crate) struct Lasting {
    pub peaks: Vec<Peak>,
    pub highest: Option<Object>,
    /// A higher count may be in none of these.
    pub is_partial: bool,
}

impl Series {
    /// Whether it tells only of results that this feed has.
    fn fits(&self, normal: &Normal) -> bool {
        let is_known = |peak: &Peak| {
            self.normal.as_ref().is_some_and(|it| it.peaks.contains(peak))
                || self.feed.range(0..normal.examined_to).rev().any(|(_, entry)| entry.job == peak.job)
        };
        normal.examined_to <= self.feed_entries
            && normal.peaks.iter().all(is_known)
            && normal.precedents.iter().flatten().count() <= PRECEDENTS_MAX
            && !normal.precedents.iter().flatten().any(|it| is_query_id(it))
    }
}

impl State {
    pub(crate) fn change_normal(&mut self, name: &str, change: NormalChange) -> Verdict {
        if !self.rules().has(Rule::KnownShares) {
            return Err(Refusal::Invalid("that needs cluster version 3: finalize the upgrade first".into()));
        }
        let Some(series) = self.series.get(name).filter(|_| self.schedules.contains_key(name)) else {
            return Err(Refusal::Invalid(format!("there is no schedule {name:?}")));
        };
        let Normal { highest, precedents, .. } = series.normal.clone().unwrap_or_default();
        let mut normal = match change {
            NormalChange::Examined(normal) if normal.from == self.accepted_from(name) && series.fits(&normal) => normal,
            NormalChange::Examined(_) => return Ok(Applied::Unchanged),
            NormalChange::Accept { from, by } => {
                let later = series.slots_in(from..Window { start_unix_s: i64::MAX });
                let first = later.filter_map(|(_, slot)| slot.result.as_ref().map(|it| it.position)).min();
                let entries = series.feed.range(0..series.feed_entries).rev();
                let since = entries.take_while(|(_, entry)| first.is_some_and(|first| entry.at >= first)).count();
                let examined_to = series.feed_entries - since;
                self.record(by, format!("accepted the counts of schedule {name:?} from window {from} on"));
                Normal { from: Some(from), examined_to, precedents, ..Normal::default() }
            }
        };
        // Repair may have moved it since the examination began.
        if normal.highest.as_ref().map(|it| it.digest) == highest.as_ref().map(|it| it.digest) {
            normal.highest.clone_from(&highest);
        }
        self.condemned.check(&normal.highest)?;
        self.outputs.list(&normal.highest);
        self.outputs.unlist(&highest);
        self.series_mut(name).normal = Some(normal);
        Ok(Applied::Changed)
    }

    pub(crate) fn highest_objects(&self) -> impl Iterator<Item = (Owner, Object)> {
        let own = |(name, series): (&String, &Series)| {
            Some((Owner::Counts { schedule: name.clone() }, series.normal.as_ref()?.highest.clone()?))
        };
        self.series.iter().filter_map(own)
    }

    pub(crate) fn highest_mut(&mut self, name: &str) -> Option<&mut Object> {
        self.series.get_mut(name)?.normal.as_mut()?.highest.as_mut()
    }

    pub(crate) fn move_highest(&mut self, name: &str, old: &Object, new: &Object) -> Option<bool> {
        let object = self.highest_mut(name).filter(|it| [old, new].contains(&&**it))?;
        let earlier = std::mem::replace(object, new.clone());
        self.outputs.unlist([&earlier]);
        self.outputs.list([new]);
        Some(earlier != *new)
    }

    pub(crate) fn precedents_of(&self, name: &str) -> &[String] {
        self.judged_series(name).and_then(|it| it.normal.as_ref()?.precedents.as_deref()).unwrap_or_default()
    }

    pub fn accepted_from(&self, name: &str) -> Option<Window> {
        self.series.get(name)?.normal.as_ref()?.from
    }

    /// `None` if the schedule's query says itself what is due.
    fn judged_series(&self, name: &str) -> Option<&Series> {
        let states_due = self.schedules.get(name)?.schedule.coverage.as_ref().is_some_and(|it| it.expected.is_some());
        self.series.get(name).filter(|_| !states_due && self.rules().has(Rule::KnownShares))
    }

    /// Those that have results to examine.
    pub fn unexamined_schedules(&self) -> Vec<String> {
        let is_behind = |it: &Series| it.normal.as_ref().map_or(0, |it| it.examined_to) < it.feed_entries;
        self.schedules.keys().filter(|name| self.judged_series(name).is_some_and(is_behind)).cloned().collect()
    }

    pub fn examination(&self, name: &str) -> Option<Examination> {
        let series = self.judged_series(name)?;
        let mut outcome = self.sound_normal(name, series);
        let (precedents, further_precedent) = self.choose_precedents(name, self.precedents_of(name));
        outcome.precedents = Some(precedents).filter(|it| !it.is_empty());
        // What was wrong may have hidden lower counts. What is lost can be found again only in results that are kept.
        let after_correction = self.begun_anew(name, series, outcome.clone());
        let after_loss = match self.keeps_all_for(name, &outcome) {
            true => Normal { examined_to: 0, highest: None, ..outcome.clone() },
            false => Normal { has_forgotten: true, highest: None, ..outcome.clone() },
        };
        let end = series.feed_entries.min(outcome.examined_to + PASSED_AT_ONCE_MAX);
        let mut commits = series.feed.range(outcome.examined_to..end).filter(|(_, entry)| entry.standing.is_none());
        let entries = outcome.examined_to..commits.nth(EXAMINED_AT_ONCE_MAX).map_or(end, |(index, _)| index);
        let new = Vec::from_iter(self.results_among(name, series, entries.clone(), &outcome));
        outcome.examined_to = entries.end;
        let new = new.into_iter().map(|job| Peak { job, rows: self.own_rows(&self.jobs.at(job)) });
        let with_job = |peak: Peak| (peak, self.with_stored_place(self.jobs.at(peak.job).into_owned()));
        let results = std::mem::take(&mut outcome.peaks).into_iter().chain(new).map(with_job).collect();
        let coverage = self.schedules.get(name)?.schedule.coverage.clone();
        Some(Examination { coverage, outcome, results, further_precedent, after_correction, after_loss })
    }

    /// Without the peaks that have turned out to be wrong. They may have hidden lower ones, which must be found again.
    fn sound_normal(&self, name: &str, series: &Series) -> Normal {
        let first = || self.begun_anew(name, series, Normal { examined_to: usize::MAX, ..Normal::default() });
        let mut normal = series.normal.clone().unwrap_or_else(first);
        // One that was replaced stays until the examination has met its successor, which mostly has all its counts.
        let is_wrong = |peak: &mut Peak| {
            let job = self.jobs.at(peak.job);
            let present = job.slot().and_then(|(_, window)| self.result(name, window)).map(|it| it.pin.position);
            let was_met = |present| {
                let examined = series.feed.range(0..normal.examined_to).rev().map(|(_, entry)| *entry);
                examined.take_while(|it| it.at >= present).any(|it| it.job == present)
            };
            self.since_pin_at(peak.job).has_withdrawn_input || present.is_some_and(|it| it != peak.job && was_met(it))
        };
        let had_wrong_peaks = normal.peaks.extract_if(.., is_wrong).count() > 0;
        let Coverage { key, count, .. } = self.schedules[name].schedule.coverage.clone().unwrap_or_default();
        let columns = self.rules().has(Rule::WholeExaminations).then(|| Box::new((key, count)));
        let had_other_columns = normal.columns.is_some() && normal.columns != columns;
        let normal = Normal { columns, ..normal };
        if had_wrong_peaks || had_other_columns { self.begun_anew(name, series, normal) } else { normal }
    }

    fn begun_anew(&self, name: &str, series: &Series, normal: Normal) -> Normal {
        if !self.rules().has(Rule::WholeExaminations) {
            let start = series.feed_entries.saturating_sub(REEXAMINED_ENTRIES);
            return Normal { examined_to: normal.examined_to.min(start), ..normal };
        }
        Normal { examined_to: 0, has_forgotten: normal.has_forgotten || !self.keeps_all_for(name, &normal), ..normal }
    }

    fn keeps_all_for(&self, name: &str, normal: &Normal) -> bool {
        self.kept_from(name) <= normal.from.unwrap_or(Window::EARLIEST)
    }

    /// The jobs that these entries tell of, if they are results that may become peaks.
    fn results_among<'a>(
        &'a self,
        name: &'a str,
        series: &'a Series,
        entries: Range<usize>,
        normal: &'a Normal,
    ) -> impl Iterator<Item = Position> + 'a {
        let commits = series.feed.range(entries).filter(|(_, entry)| entry.standing.is_none());
        commits.map(|(_, entry)| entry.job).filter(move |&position| {
            let job = self.jobs.at(position);
            let is_result = |(_, window)| {
                Some(window) >= normal.from
                    && self.stores_outputs_of(name, window)
                    && series.slot(window).result.as_ref().is_some_and(|it| it.position == position)
            };
            normal.peaks.iter().all(|it| it.job != position)
                && job.slot().is_some_and(is_result)
                && !self.since_pin_at(position).has_withdrawn_input
        })
    }

    /// For a result of this window.
    pub(crate) fn lasting(&self, name: &str, window: Window) -> Lasting {
        let Some(series) = self.judged_series(name) else { return Lasting::default() };
        let is_sound = |peak: &Peak| !self.since_pin_at(peak.job).has_withdrawn_input;
        let noted = self.slot(name, window).and_then(|slot| slot.peaks.clone());
        if let Some(peaks) = noted.filter(|it| it.iter().all(is_sound)) {
            return Lasting { peaks, ..Lasting::default() };
        }
        let normal = self.sound_normal(name, series);
        let first = normal.examined_to.max(series.feed_entries.saturating_sub(REEXAMINED_ENTRIES));
        let unexamined = self.results_among(name, series, first..series.feed_entries, &normal);
        let unexamined = Vec::from_iter(unexamined.take(UNEXAMINED_MAX + 1));
        let is_behind = first > normal.examined_to || unexamined.len() > UNEXAMINED_MAX;
        let unexamined = unexamined.into_iter().filter(|_| !is_behind).map(|job| Peak { job, rows: None });
        Lasting {
            is_partial: is_behind || normal.has_forgotten || Some(window) < normal.from,
            peaks: normal.peaks.iter().copied().chain(unexamined).collect(),
            highest: normal.highest,
        }
    }

    /// Before a window's first result is noted. Later results may put these peaks out of the list, and say nothing of it.
    pub(crate) fn note_peaks(&mut self, name: &str, window: Window) {
        if self.judged_series(name).is_none() || self.result(name, window).is_some() {
            return;
        }
        // A backlog runs newest first, so the peaks of earlier windows may be yet to come.
        let earlier = self.scheduled_windows(&self.schedules[name], Window::EARLIEST..window);
        if earlier.take(EXAMINED_AT_ONCE_MAX).any(|it| self.result(name, it).is_none()) {
            return;
        }
        let Lasting { peaks, highest, is_partial } = self.lasting(name, window);
        if !is_partial && highest.is_none() && peaks.iter().all(|it| self.window_of(it) < Some(window)) {
            self.series_mut(name).slots.get_or_default(window).peaks = Some(peaks);
        }
    }

    pub(crate) fn window_of(&self, peak: &Peak) -> Option<Window> {
        self.jobs.at(peak.job).slot().map(|(_, window)| window)
    }

    /// Those whose outputs later results may yet be compared with.
    pub(crate) fn peak_windows(&self, name: &str) -> Vec<Window> {
        let peaks = self.judged_series(name).and_then(|it| it.normal.as_ref()).into_iter().flat_map(|it| &it.peaks);
        let precedents = self.precedents_of(name).iter().filter_map(|id| Some(self.jobs.get(id)?.slot()?.1));
        peaks.filter_map(|peak| self.window_of(peak)).chain(precedents).collect()
    }
}
