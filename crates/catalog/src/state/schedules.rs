//! Schedules: named queries that run after every window.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

use super::{JobOptions, Refusal, State, Verdict, changed, check_name};

/// A named query that runs after every window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub sql: String,
    pub tables: BTreeSet<String>,
    pub format: OutputFormat,
    pub options: JobOptions,
    /// The first window that it covers, and the length of each.
    pub from: Window,
    pub window_s: u32,
    /// How long after a window's close it waits for marks.
    pub grace_ms: u32,
    pub coverage: Option<Coverage>,
}

/// The columns of a schedule's output by which results are compared, to judge what a provisional one lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub key: String,
    /// The number of input rows behind a row of output.
    pub count: String,
}

/// What schedules have gained since [`Schedule`] was first stored. An older snapshot has the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ScheduleBook {}

/// A stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleChange {}

impl State {
    pub fn schedules(&self) -> BTreeMap<String, Schedule> {
        self.schedules.clone()
    }

    pub(super) fn change_schedules(&mut self, change: ScheduleChange) -> Verdict {
        match change {}
    }

    pub(super) fn set_schedule(&mut self, name: String, schedule: Option<Schedule>) -> Verdict {
        check_name("a schedule's name", &name)?;
        match schedule {
            Some(Schedule { window_s: 0, .. }) => Err(Refusal::Invalid("a window cannot last 0 seconds".into())),
            Some(schedule) => changed(self.schedules.insert(name, schedule.clone()) != Some(schedule)),
            None => changed(self.schedules.remove(&name).is_some()),
        }
    }
}
