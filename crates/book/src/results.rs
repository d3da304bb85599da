//! The jobs of a schedule, and which of them is a window's result. A window has a job for each time that its input changed.

use std::borrow::Cow;

use xorcast_input::Rule;
use xorcast_model::Window;

use crate::ranges::LATEST;
use crate::series::{HeldSlot, Summary};
use crate::staleness::Comparison;
use crate::{Job, PAGE_ITEMS_MAX, State, window_after};

impl State {
    /// Newest first, and without their statistics.
    pub fn revisions<'a>(&'a self, schedule: &str, window: Window) -> impl Iterator<Item = Cow<'a, Job>> + use<'a> {
        let jobs = self.slot(schedule, window).into_iter().flat_map(|slot| slot.jobs.clone());
        jobs.rev().map(|(_, position)| self.jobs.at(position))
    }

    /// The windows for which a schedule has had a job, newest first.
    pub fn windows_run(&self, schedule: &str) -> impl DoubleEndedIterator<Item = Window> {
        self.slots_before(schedule, LATEST).filter(|(_, slot)| !slot.jobs.is_empty()).map(|(window, _)| window)
    }

    /// A window's last result, without its statistics. The window keeps its query.
    pub fn result(&self, schedule: &str, window: Window) -> Option<Cow<'_, Job>> {
        Some(self.jobs.at(self.slot(schedule, window)?.result.as_ref()?.position))
    }

    /// The last result of each window, or its last final one, newest window first.
    ///
    /// A final result stays when a provisional one follows it, unless it is known to be wrong.
    pub fn results(&self, schedule: &str, through: Option<Window>, only_final: bool, limit: usize) -> Vec<Job> {
        let mut comparison = Comparison::new(self);
        let given =
            self.slots_before(schedule, through.map_or(LATEST, |it| window_after(it, 1))).filter_map(|(_, slot)| {
                match only_final {
                    true => slot.last_final.filter(|&position| comparison.is_final(position)),
                    false => slot.result.as_ref().map(|result| result.position),
                }
            });
        given.take(limit.min(PAGE_ITEMS_MAX)).map(|position| self.read_job(position)).collect()
    }

    /// Among so many windows, up to this one.
    pub(crate) fn has_final_among(&self, schedule: &str, through: Window, windows: usize) -> bool {
        self.slots_before(schedule, window_after(through, 1)).take(windows).any(|(_, slot)| slot.last_final.is_some())
    }

    /// Whether its schedule has yet to give any result for this job's window or a later one.
    pub fn is_urgent(&self, job: &Job) -> bool {
        job.slot().is_some_and(|(schedule, own)| {
            self.slots_before(schedule, LATEST)
                .take_while(|&(window, _)| window >= own)
                .all(|(_, slot)| slot.result.is_none())
        })
    }

    /// Newest first.
    fn slots_before(&self, schedule: &str, end: Window) -> impl DoubleEndedIterator<Item = (Window, HeldSlot)> {
        self.series.get(schedule).into_iter().flat_map(move |series| series.slots_in(Window::EARLIEST..end).rev())
    }

    /// After this job of the window has committed. Says whether the window has another result for it.
    pub(crate) fn choose_result(&mut self, schedule: &str, window: Window, job: &Job) -> bool {
        let slot = self.series[schedule].slot(window);
        let (mut result, mut last_final, mut first) = (self.result(schedule, window), slot.last_final, job.revision);
        // A forced recovery takes them back in any order.
        if result.as_ref().is_some_and(|it| it.revision >= job.revision) {
            (result, last_final, first) = (None, None, 0);
        }
        for job in
            slot.jobs.iter().filter(|&&(revision, _)| revision >= first).map(|&(_, position)| self.jobs.at(position))
        {
            let rights_a_wrong = |earlier: &Job| {
                self.rules().has(Rule::JudgedResults)
                    && job.pin.window_rows() > 0
                    && job.pin.gaps.expired.is_empty()
                    && self.since_pin(earlier).has_withdrawn_input
            };
            if job.output().is_some()
                && (replaces(&job, result.as_deref()) || result.as_deref().is_some_and(rights_a_wrong))
            {
                last_final = if job.is_provisional() { last_final } else { Some(job.pin.position) };
                result = Some(job);
            }
        }
        // A job that is in a volume no longer says how large it was by itself.
        let known = slot.result.as_ref().filter(|it| Some(it.position) == result.as_ref().map(|job| job.pin.position));
        let result = known.cloned().or_else(|| result.as_deref().map(Summary::of));
        drop(slot);
        let slot = self.series_mut(schedule).slot_mut(window);
        slot.last_final = last_final;
        std::mem::replace(&mut slot.result, result) != slot.result
    }
}

/// A later job may have fewer rows because a file was withdrawn, but not because it could not read them. And a first
/// answer from no rows would pass for the window's, and hide the last window that has a real one.
pub(crate) fn replaces(job: &Job, earlier: Option<&Job>) -> bool {
    let Some(earlier) = earlier else { return !job.is_provisional() || job.pin.window_rows() > 0 };
    let could_read_as_much = !job.pin.gaps.leaves_out_more_than(&earlier.pin.gaps) && job.pin.gaps.expired.is_empty();
    could_read_as_much || job.pin.window_rows() >= earlier.pin.window_rows()
}
