//! Jobs, from the log or from a box that holds their output.

use std::collections::BTreeMap;

use xorcast_book as book;
use xorcast_input::Input;
use xorcast_model::{Window, wire};

use super::readings::unknown_reading;
use crate::state::job_book::revision;
use crate::state::result_tables::digest_of;
use crate::state::{Job, Pin, PinnedResults, Position, SincePin, State, schedule_behind};

const HELD_RESULT_FORMAT: u8 = 1;
/// Of a result that a roll-up read, where nobody knows which. Any real one is later.
const UNKNOWN_REVISION: u32 = 0;

/// The window and the revision of each scheduled job.
pub type Slots = BTreeMap<Position, (Window, u32)>;

/// The content of a file in a box's `results` folder. A recovery compares its totals with the log's.
pub fn held_result(content: &[u8]) -> Option<book::Job> {
    let job: Job = wire::decode(content.strip_prefix(&[HELD_RESULT_FORMAT])?).ok()?;
    let mut job = unbound(job);
    let withdrawn = book::SincePin { has_withdrawn_input: true, ..Default::default() };
    job.pin.carried = job.since_pin.has_withdrawn_input.then_some(withdrawn);
    Some(job)
}

fn revision_in(slots: &Slots, job: &Job) -> u32 {
    slots.get(&job.pin.position).map_or_else(|| book::revision_of(&job.id), |&(_, revision)| revision)
}

/// Without anything that only the state can tell.
fn unbound(job: Job) -> book::Job {
    let reads = job.pin.readings().map(|(table, _)| (table.clone(), unknown_reading(&job, table, 0))).collect();
    let first = job.span().start;
    let Job { id, sql, windows, format, schedule, submitted, pin, attempt, options, state, since_pin } = job;
    let Pin { position, tables, versions, gaps, set_aside_rows, range, results } = pin;
    let SincePin { later_rows, has_withdrawn_input, has_revised_input } = since_pin;
    let results = results.into_iter().map(|(table, PinnedResults { columns, jobs, .. })| {
        (table, book::PinnedResults { columns, read: Vec::from_iter(jobs.first().map(|_| (first, UNKNOWN_REVISION))) })
    });
    let pin = book::Pin {
        position,
        tables: tables.into_iter().map(|(table, totals)| (table, totals.into())).collect(),
        reads,
        versions,
        results: results.collect(),
        gaps: gaps.into(),
        set_aside_rows,
        range,
        ..book::Pin::default()
    };
    book::Job {
        revision: book::revision_of(&id),
        id,
        sql,
        windows,
        format,
        schedule,
        submitted: submitted.into(),
        pin,
        attempt,
        options: options.into(),
        engine: 0,
        state: state.into(),
        since_pin: book::SincePin { later_rows, has_withdrawn_input, has_revised_input, ..Default::default() },
    }
}

impl State {
    pub(super) fn converted_job(&self, position: Position, input: &Input, slots: &Slots) -> book::ImportedJob {
        let old = self.read_job(position);
        let (mut job, mut lost_tables) = (unbound(old.clone()), Vec::new());
        for (table, reading) in &mut job.pin.reads {
            let is_lost;
            (*reading, is_lost) = self.converted_reading(&old, table, input);
            job.pin.lengths_s.extend(old.pin.range.is_some().then(|| (table.clone(), self.likely_window_s(table))));
            lost_tables.extend(is_lost.then(|| table.clone()));
        }
        for (table, pinned) in &mut job.pin.results {
            if let Some(read) = self.results_read_by(&old, table, slots) {
                pinned.read = read;
            }
        }
        job.revision = revision_in(slots, &old);
        job.pin.given_up = self.additions.given_up.get(&position).cloned().unwrap_or_default();
        job.since_pin.is_void = self.is_void(&old) || self.was_taken_back(&old);
        book::ImportedJob { job, lost_tables }
    }

    /// A forced recovery gave jobs other positions, so the results that a roll-up read may also be the present ones.
    fn results_read_by(&self, job: &Job, table: &str, slots: &Slots) -> Option<Vec<(Window, u32)>> {
        let pinned = &job.pin.results[table];
        let confirmed = |positions: &[Position]| {
            let jobs: Vec<_> =
                positions.iter().map(|position| self.jobs.before(position + 1).next()).collect::<Option<_>>()?;
            let read = jobs.iter().map(|it| Some((*it.windows.last()?, revision_in(slots, it))));
            read.collect::<Option<_>>().filter(|_| digest_of(jobs.iter().map(|it| &it.id)) == pinned.digest)
        };
        confirmed(&pinned.jobs).or_else(|| {
            let present = self.results_in(schedule_behind(table)?, &job.windows, job.pin.range.as_ref());
            confirmed(&Vec::from_iter(present.iter().map(|it| it.pin.position)))
        })
    }

    /// Whether it is final, and was withheld though no later one is, as when a provisional one had read less.
    fn was_taken_back(&self, job: &Job) -> bool {
        let (Some(schedule), Some(&window)) = (&job.schedule, job.windows.last()) else { return false };
        let jobs = Vec::from_iter(self.revisions(schedule, window));
        let is_final = |it: &Job| it.output().is_some() && !it.is_provisional();
        is_final(job)
            && !jobs.iter().any(|it| is_final(it) && revision(&it.id) > revision(&job.id))
            && self.result_among(&jobs, true).is_none_or(|served| revision(&served.id) < revision(&job.id))
            && !self.may_have_lost_successor(job)
    }

    pub(super) fn slots(&self) -> Slots {
        let mut slots = Slots::new();
        for keys in self.jobs.scheduled.values() {
            let mut last = None;
            for &(window, position) in keys {
                let least = last
                    .filter(|&(it, _)| it == window)
                    .map_or(1, |(_, revision): (_, u32)| revision.saturating_add(1));
                slots
                    .insert(position, *last.insert((window, book::revision_of(&self.jobs.at(position).id).max(least))));
            }
        }
        slots
    }

    pub(super) fn backfills(&self) -> impl Iterator<Item = (String, Window, Position)> {
        let all = self.schedule_book.backfills.iter().flat_map(|(name, it)| it.iter().map(move |it| (name, it)));
        all.filter(|&(_, (_, &at))| at > 0).map(|(name, (&window, &at))| (name.clone(), window, at))
    }

    /// A forced recovery took the ID of each with a job that has no window.
    pub(super) fn lost_revisions(&self) -> impl Iterator<Item = (String, Window, u32)> {
        self.jobs.since(0).filter(|job| job.windows.is_empty() && job.sql.is_empty()).filter_map(|job| {
            let ((_, window), (name, _)) = (self.slot_of(&job.id)?, job.id.rsplit_once('@')?);
            Some((name.to_owned(), window, book::revision_of(&job.id)))
        })
    }
}
