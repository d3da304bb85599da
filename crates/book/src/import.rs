//! Builds a state from facts that were kept elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_input::{Input, Position};
use xorcast_model::{Digest, ObjectId, Window};

use crate::{AuditEntry, Job, RankedSchedule, Setting, SincePin, State};

/// All but the jobs.
pub struct Import {
    pub position: Position,
    pub input: Input,
    pub schedules: Vec<RankedSchedule>,
    /// The length of each removed schedule's windows.
    pub removed_lengths_s: BTreeMap<String, u32>,
    /// These two go by schedule and window.
    pub backfills: Vec<(String, Window, Position)>,
    pub lost_revisions: Vec<(String, Window, u32)>,
    /// When each table was last altered.
    pub altered_at: BTreeMap<String, Position>,
    pub settings: BTreeMap<String, Setting>,
    /// These two have the oldest first.
    pub audit: Vec<AuditEntry>,
    pub condemned: Vec<ObjectId>,
    pub recalled: BTreeSet<Digest>,
}

pub struct ImportedJob {
    /// Whatever its `since_pin` says and the input does not show stays with it.
    pub job: Job,
    /// Those of which it read files that the input has never had.
    pub lost_tables: Vec<String>,
}

impl State {
    /// The jobs come oldest first.
    pub fn import(import: Import, jobs: impl Iterator<Item = ImportedJob>) -> Self {
        let Import { position, input, .. } = import;
        let mut state = Self { position, input, plans_changed_at: position, ..Self::default() };
        state.revisions.floor = position;
        state.settings.extend(import.settings);
        state.audit.extend(import.audit);
        state.recalled.extend(import.recalled.into_iter().map(|key| (key, ())));
        import.condemned.into_iter().for_each(|id| state.condemned.add(id));
        import.removed_lengths_s.into_iter().for_each(|(name, length_s)| state.series_mut(&name).window_s = length_s);
        import.schedules.into_iter().for_each(|schedule| state.put_schedule(schedule));
        for (name, window, at) in import.backfills {
            state.series_mut(&name).slot_mut(window).backfilled_at = Some(at);
        }
        for (name, window, revision) in import.lost_revisions {
            let lost = &mut state.series_mut(&name).slot_mut(window).lost_revision;
            *lost = revision.max(*lost);
        }

        let mut outdated = Vec::new();
        for ImportedJob { job, lost_tables } in jobs {
            for table in lost_tables {
                let windows = state.windows_read(&table, &job.windows, job.readings_range());
                state.input.note_lost_pin(&table, &windows, job.pin.position);
            }
            outdated.extend((job.since_pin != SincePin::default()).then_some((job.pin.position, job.since_pin)));
            let schedule = job.slot().map(|(name, _)| name.to_owned());
            state.adopt(job);
            // Nothing has settled until all is carried over. And a commit costs a step for each settled run.
            schedule.into_iter().for_each(|name| state.series_mut(&name).settled = Default::default());
        }
        outdated.into_iter().for_each(|(position, known)| state.carry(position, known));
        for (table, at) in import.altered_at {
            state.position = at;
            state.note_alteration(table);
        }
        state.position = position;
        state.settle_all();
        state
    }

    fn carry(&mut self, position: Position, known: SincePin) {
        let mut job = self.read_job(position);
        let shown = job.since_pin;
        let is_void = known.is_void && !shown.is_void;
        let carried = SincePin {
            is_outdated: false,
            later_rows: known.later_rows.saturating_sub(shown.later_rows),
            has_withdrawn_input: known.has_withdrawn_input,
            has_revised_input: known.has_revised_input && is_void,
            is_void,
            has_uncounted_rows: None,
        };
        if carried != SincePin::default() {
            job.pin.carried = Some(carried);
            self.jobs.put(job, self.input.rules());
        }
    }
}
