//! What has been found out about results during one read, or one entry of the log.
//!
//! Thousands of results may each have read the same thousands below them. Those are then unpacked and compared once.
//! This only saves work: every answer is the same without it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use xorcast_input::Position;
use xorcast_model::{NodeId, Window};

use crate::packed::Unpacked;
use crate::series::Slot;
use crate::{SincePin, State};

/// About one job.
#[derive(Default)]
pub(crate) struct Finding {
    pub since: SincePin,
    pub is_provisional: bool,
    /// See [`State::lacks_only_time_before_schedules`].
    pub lacks_only_earlier_time: bool,
    pub missing_boxes: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(crate) struct Findings {
    jobs: Mutex<Jobs>,
    pub slots: Unpacked<Window, Slot>,
}

#[derive(Default)]
struct Jobs {
    all: BTreeMap<Position, Arc<Finding>>,
    /// Those that read results, by their schedule. Another job can change what holds of them.
    roll_ups: BTreeMap<Option<String>, Vec<Position>>,
}

impl Findings {
    pub fn get(&self, position: Position) -> Option<Arc<Finding>> {
        self.jobs().all.get(&position).cloned()
    }

    pub fn keep(&self, job: &crate::Job, finding: Arc<Finding>) {
        let mut jobs = self.jobs();
        jobs.all.insert(job.pin.position, finding);
        if !job.pin.results.is_empty() {
            jobs.roll_ups.entry(job.schedule.clone()).or_default().push(job.pin.position);
        }
    }

    fn jobs(&self) -> MutexGuard<'_, Jobs> {
        self.jobs.lock().expect("nothing panics with it")
    }
}

/// The state's place for them. It is no part of the state, and a clone, which may change, has none.
#[derive(Default)]
pub(crate) struct Kept(pub Option<Arc<Findings>>);

impl Clone for Kept {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl PartialEq for Kept {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for Kept {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl State {
    /// For a read that looks at many results.
    pub fn study<T>(&mut self, read: impl FnOnce(&Self) -> T) -> T {
        self.with_findings(|state| read(state))
    }

    /// `work` must leave the input alone, and may change jobs and results only through [`Self::adopt`].
    pub(crate) fn with_findings<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        if self.findings.0.is_some() {
            return work(self);
        }
        self.findings.0 = Some(Arc::default());
        let answer = work(self);
        self.findings.0 = None;
        answer
    }

    /// After this job has changed, or has become a result.
    pub(crate) fn forget_findings_on(&self, job: &crate::Job) {
        let Some(findings) = &self.findings.0 else { return };
        let Jobs { all, roll_ups } = &mut *findings.jobs();
        let may_read_it = |reader: &Option<String>, _: &mut _| {
            let names = job.schedule.as_deref().map(|own| (own, reader.as_deref()));
            names.is_some_and(|(own, reader)| reader.is_none_or(|it| self.schedules_below(it).contains(own)))
        };
        for position in roll_ups.extract_if(.., may_read_it).flat_map(|(_, it)| it).chain([job.pin.position]) {
            all.remove(&position);
        }
    }
}
