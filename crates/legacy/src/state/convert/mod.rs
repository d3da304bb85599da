//! Turns the old state into today's. Every voter does it at the same entry, so it depends on nothing but that state.
//!
//! Facts are carried over with their positions. Where the old state does not know one, the doubt goes against a final
//! result, and never against the start.

mod cautions;
mod files;
mod former;
mod jobs;
mod listings;
mod readings;
mod sources;
mod tables;
mod untraced;
mod values;

use xorcast_book as book;

pub use self::cautions::caution;
pub use self::jobs::held_result;
use super::{Command, RecoveryChange, Rules, ScheduleChange, State};

impl State {
    /// Does what 0.5.0 would have done first with a log of an earlier release.
    pub fn catch_up(&mut self) {
        _ = self.apply(Command::Recovery(RecoveryChange::Rules(Rules::LATEST)));
        _ = self.apply(Command::Schedules(ScheduleChange::Adopt));
        self.tables.values_mut().for_each(|data| data.learn_calendar());
    }

    pub fn convert(mut self) -> book::State {
        self.catch_up();
        self.expire_what_jobs_miss();
        let import = book::Import {
            position: self.position,
            input: self.converted_input(),
            schedules: self.ranked_schedules().into_iter().map(Into::into).collect(),
            removed_lengths_s: self.additions.removed_lengths_s.clone(),
            backfills: self.backfills().collect(),
            lost_revisions: self.lost_revisions().collect(),
            altered_at: self.alterations().collect(),
            settings: self.settings.iter().map(|(name, it)| (name.clone(), it.clone().into())).collect(),
            audit: self.audit.iter().cloned().map(Into::into).collect(),
            condemned: self.condemned.order.iter().copied().collect(),
            recalled: self.additions.recalled.clone(),
        };
        let (input, slots) = (import.input.clone(), self.slots());
        book::State::import(import, self.jobs.since(0).map(|job| self.converted_job(job.pin.position, &input, &slots)))
    }
}
