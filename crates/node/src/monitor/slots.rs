//! Each scheduled window's time against its slot, which runs from its close to the next window's.

use std::cmp::Reverse;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::{Job, JobState, RankedSchedule, State};
use xorcast_model::Window;

const WINDOWS_MAX: usize = 24;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Slot {
    pub schedule: String,
    pub window: String,
    pub state: SlotState,
    /// The window's result, or else its newest job.
    pub job_id: Option<String>,
    /// From the close to the first result, or to now if there is none.
    pub elapsed_s: f64,
    pub slot_s: u32,
    /// It had closed when its schedule was made, so it had no slot to miss.
    #[serde(default)]
    pub is_backfilled: bool,
    /// Oldest first.
    pub runs: Vec<Run>,
}

/// One of a window's jobs. Its times are from the close.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Run {
    pub job_id: String,
    pub state: SlotState,
    pub submitted_s: f64,
    pub ended_s: Option<f64>,
    pub withdrawn_input: bool,
    pub outdated: bool,
    /// It is final and current, and nothing of its input was given up.
    pub is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum SlotState {
    Final,
    Provisional,
    Running,
    Failed,
    /// It has no job yet, and its slot is not over.
    Waiting,
    /// It has had no job, say because no readings came.
    Absent,
}

impl Slot {
    pub fn has_result(&self) -> bool {
        matches!(self.state, SlotState::Final | SlotState::Provisional)
    }

    /// A result for a window from before its schedule was set does not count as late.
    pub(super) fn is_missed(&self) -> bool {
        self.elapsed_s > self.slot_s.into() && !(self.has_result() && self.is_backfilled)
    }
}

pub(super) fn recent(state: &State, now_unix_ms: i64) -> Vec<Slot> {
    let mut slots = Vec::new();
    for of @ RankedSchedule { schedule, .. } in &state.ranked_schedules() {
        let length_s = i64::from(schedule.window_s.max(1));
        let closed = (now_unix_ms / 1000 - schedule.from.start_unix_s).div_euclid(length_s);
        for index in (0..closed).rev().take(WINDOWS_MAX) {
            let window = Window { start_unix_s: schedule.from.start_unix_s + index * length_s };
            slots.push((window, slot(state, of, window, now_unix_ms)));
        }
    }
    slots.sort_by_key(|&(window, _)| Reverse(window));
    slots.into_iter().map(|(_, slot)| slot).collect()
}

fn slot(state: &State, of: &RankedSchedule, window: Window, now_unix_ms: i64) -> Slot {
    let RankedSchedule { name, schedule, rank, .. } = of;
    let since_close_s = |unix_ms: i64| unix_ms.saturating_sub(window.close_unix_ms(schedule.window_s)) as f64 / 1e3;
    let run = |job: &Job| {
        let since_pin = state.told_since_pin(job);
        let (state, ended_unix_ms) = match &job.state {
            JobState::Running(_) => (SlotState::Running, None),
            JobState::Committed(it) if job.is_provisional() || since_pin.is_void => {
                (SlotState::Provisional, Some(it.unix_ms))
            }
            JobState::Committed(it) => (SlotState::Final, Some(it.unix_ms)),
            JobState::Failed(it) => (SlotState::Failed, Some(it.unix_ms)),
            JobState::Cancelled(it) => (SlotState::Failed, Some(it.by.unix_ms)),
        };
        let (submitted_s, ended_s) = (since_close_s(job.submitted.unix_ms), ended_unix_ms.map(since_close_s));
        let (withdrawn_input, outdated) = (since_pin.has_withdrawn_input, since_pin.is_outdated);
        let is_whole = state == SlotState::Final && !outdated && job.pin.given_up.is_empty();
        Run { job_id: job.id.clone(), state, submitted_s, ended_s, withdrawn_input, outdated, is_whole }
    };
    let jobs: Vec<_> = state.revisions(name, window).collect();
    let first_result = jobs.iter().rfind(|job| job.output().is_some());
    let elapsed_s = first_result.and_then(|job| run(job).ended_s).unwrap_or(since_close_s(now_unix_ms));
    let shown = state.result(name, window).as_deref().or(jobs.first().map(|job| &**job)).map(run);
    let without_job = if elapsed_s < schedule.window_s.into() { SlotState::Waiting } else { SlotState::Absent };
    Slot {
        schedule: name.to_owned(),
        window: window.to_string(),
        state: shown.as_ref().map_or(without_job, |run| run.state),
        job_id: shown.map(|run| run.job_id),
        elapsed_s: elapsed_s.max(0.0),
        slot_s: schedule.window_s,
        is_backfilled: rank.made_unix_ms.is_some_and(|it| since_close_s(it) > 0.0),
        runs: jobs.iter().rev().map(|job| run(job)).collect(),
    }
}
