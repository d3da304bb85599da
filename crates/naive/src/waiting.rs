//! A window waits when it must, and never for ever without a word.

use xorcast_book::Standing;

use crate::model::{End, Listing};
use crate::play::{Log, Play};
use crate::results::{Job, Read};
use crate::step::*;
use crate::{Check, Kind, ensure, real};

impl Play {
    /// With the scheduler at rest, whatever could have a final and current result has one, or `doctor` can name it.
    pub fn check_that_nothing_is_owed(&self) -> Check {
        let Log { state, model, jobs, .. } = &self.log;
        for schedule in Schedule::ALL.into_iter().filter(|it| state.schedules().contains_key(it.name())) {
            // It was last set on a table that went in a forced recovery.
            if state.is_schedule_outdated(schedule.name())
                && self.told.iter().any(|it| it.was_given_up && matches!(it.action, Action::Create(_)))
            {
                continue;
            }
            for window in schedule.windows() {
                let (read, is_provisional) = jobs.pin(model, Some(schedule), &schedule.reads(window), None);
                let last = jobs.results(schedule, window).next();
                let may_rest = match last {
                    _ if is_provisional || self.reads_a_void_result(&read) => true,
                    Some(last) => {
                        !last.is_provisional && !jobs.has_other_input(model, last) || self.may_stay(last, &read)
                    }
                    None => matches!(read, Read::Rows { listings, .. } if listings.is_empty()),
                };
                ensure!(
                    may_rest,
                    Kind::Progress,
                    "window {window} of {schedule:?} is left with {:?}",
                    last.map(|it| &it.id)
                );
            }
        }
        Ok(())
    }

    /// Whether a result may stay though a new one would read something else, or be final.
    fn may_stay(&self, last: &Job, now: &Read) -> bool {
        let (Log { state, model, .. }, windows) = (&self.log, last.windows());
        let (Read::Rows { table: old_table, listings: old, .. }, Read::Rows { table, listings, .. }) =
            (&last.read, now)
        else {
            return false;
        };
        // Other files do not make up for one that has expired, however many rows they have.
        let rows = |all: &[Listing]| all.iter().map(|it| it.rows).sum::<u64>();
        let is_gone = |old: &Listing| {
            let has_expired =
                |it: &Listing| it.from == old.from && !it.is_withdrawn && matches!(it.end, Some((_, End::Expired)));
            old.rows > 0 && model.listings.iter().any(has_expired) && listings.iter().all(|it| it.file.1 != old.file.1)
        };
        let would_lack_rows = rows(listings) < rows(old) || old.iter().any(is_gone);
        let has_gone = table != old_table
            || self.epoch > 0
            || windows.iter().any(|&it| model.has_ever_expired(it) || model.had_a_write_off(it));
        let first_stuck = last.schedule.and_then(|it| state.stuck_windows().remove(it.name()));
        let may_be_short = would_lack_rows || !windows.iter().all(|&it| model.has_every_receipt(it));
        let was_altered = self.told.iter().any(|it| matches!(it.action, Action::Alter(_)));
        (has_gone || was_altered) && first_stuck.is_some_and(|it| it <= real::window(last.window))
            || has_gone && may_be_short && self.standing(last) != Standing::Void
    }

    /// A window must wait if its restored result read other rows than the log has, and may only if something of it was lost.
    pub fn check_what_was_lost(&mut self, lost: &Log, kept_until: Time, newly_held: &[Window]) -> Check {
        let Log { model, jobs, .. } = &self.log;
        for job in
            jobs.0.iter().filter(|it| it.pinned_at > kept_until && it.schedule.is_some_and(|it| it.below().is_none()))
        {
            let is_last =
                jobs.results(job.schedule.expect("it has one"), job.window).next().is_some_and(|it| it.id == job.id);
            let is_held = job.windows().into_iter().any(|it| model.is_lost(it) || model.is_expired(it));
            ensure!(
                is_held || !is_last || !jobs.is_outdated(model, job),
                Kind::Recovery,
                "{} read rows that are lost, and its window goes on",
                job.id
            );
        }
        for &window in newly_held {
            let had_a_job = lost.jobs.0.iter().any(|it| it.windows().contains(&window));
            ensure!(
                had_a_job || lost.model.has_withdrawn_since(kept_until),
                Kind::Recovery,
                "window {window} waits for no reason"
            );
        }
        self.count("forced recoveries");
        Ok(())
    }
}
