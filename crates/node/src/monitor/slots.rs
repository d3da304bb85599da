//! Each scheduled window's time against its slot, which runs from its close to the next window's.

use std::borrow::Cow;
use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use xorcast_catalog::{Job, JobState, Schedule, State};
use xorcast_model::Window;

const WINDOWS_MAX: usize = 24;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub schedule: String,
    pub window: String,
    pub state: SlotState,
    /// The newest that committed, or else the newest.
    pub job_id: Option<String>,
    /// From the close to the first result, or to now if there is none.
    pub elapsed_s: f64,
    pub slot_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

pub(super) fn recent(state: &State, now_unix_ms: i64) -> Vec<Slot> {
    let mut slots = Vec::new();
    for (name, schedule) in state.schedules() {
        let length_s = i64::from(schedule.window_s.max(1));
        let closed = (now_unix_ms / 1000 - schedule.from.start_unix_s).div_euclid(length_s);
        for index in (0..closed).rev().take(WINDOWS_MAX) {
            let window = Window { start_unix_s: schedule.from.start_unix_s + index * length_s };
            let jobs: Vec<_> = state.revisions(&name, window).collect();
            slots.push((window, slot(&name, &schedule, window, &jobs, now_unix_ms)));
        }
    }
    slots.sort_by_key(|&(window, _)| Reverse(window));
    slots.into_iter().map(|(_, slot)| slot).collect()
}

/// `jobs` are newest first.
fn slot(name: &str, schedule: &Schedule, window: Window, jobs: &[Cow<Job>], now_unix_ms: i64) -> Slot {
    let committed_at = |job: &Cow<Job>| match &job.state {
        JobState::Committed(committed) => Some(committed.unix_ms),
        _ => None,
    };
    let close_unix_ms = window.close_unix_ms(schedule.window_s);
    let elapsed_s = (jobs.iter().filter_map(committed_at).min().unwrap_or(now_unix_ms) - close_unix_ms) as f64 / 1e3;
    let shown = jobs.iter().find(|job| job.output().is_some()).or(jobs.first());
    let state = match shown.map(|job| (&job.state, job.is_provisional())) {
        Some((JobState::Committed(_), false)) => SlotState::Final,
        Some((JobState::Committed(_), true)) => SlotState::Provisional,
        Some((JobState::Running(_), _)) => SlotState::Running,
        Some(_) => SlotState::Failed,
        None if elapsed_s < schedule.window_s.into() => SlotState::Waiting,
        None => SlotState::Absent,
    };
    Slot {
        schedule: name.to_owned(),
        window: window.to_string(),
        state,
        job_id: shown.map(|job| job.id.clone()),
        elapsed_s: elapsed_s.max(0.0),
        slot_s: schedule.window_s,
    }
}
