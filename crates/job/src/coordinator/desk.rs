//! Where other boxes reach the jobs that this box coordinates.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use xorcast_model::{Digest, NodeId};

use crate::protocol::*;

const REPORTS_QUEUED_MAX: usize = 256;

/// Map, shuffle and reduce overlap. The phase is the earliest of them that is not over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Suspended,
    Plan,
    Map,
    Shuffle,
    Reduce,
    Output,
}

impl Phase {
    pub fn name(self) -> &'static str {
        ["suspended", "plan", "map", "shuffle", "reduce", "output"][self as usize]
    }
}

#[derive(Default)]
pub struct Desk {
    stages: Mutex<BTreeMap<Digest, Entry>>,
    phases: Mutex<BTreeMap<Digest, Phase>>,
    attempts: AtomicU64,
}

struct Entry {
    spec: Bytes,
    manifests: Vec<Bytes>,
    reports: mpsc::Sender<(NodeId, TaskEnded)>,
}

/// A stage's reports. The stage is listed until this is dropped.
pub struct Inbox<'a> {
    desk: &'a Desk,
    stage: Digest,
    pub reports: mpsc::Receiver<(NodeId, TaskEnded)>,
}

impl Desk {
    pub(super) fn open(&self, stage: Digest, spec: Bytes, manifests: Vec<Bytes>) -> Inbox<'_> {
        let (sender, reports) = mpsc::channel(REPORTS_QUEUED_MAX);
        self.stages.lock().insert(stage, Entry { spec, manifests, reports: sender });
        Inbox { desk: self, stage, reports }
    }

    pub(super) fn next_attempt(&self) -> u64 {
        self.attempts.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn set_phase(&self, job: Digest, phase: Option<Phase>) {
        match phase {
            Some(phase) => self.phases.lock().insert(job, phase),
            None => self.phases.lock().remove(&job),
        };
    }

    pub fn phase(&self, job: Digest) -> Option<Phase> {
        self.phases.lock().get(&job).copied()
    }

    pub async fn report(&self, from: NodeId, ended: TaskEnded) -> Outcome<()> {
        // A report that nobody awaits needs no repeating.
        let reports = self.stages.lock().get(&ended.stage).map(|entry| entry.reports.clone());
        if let Some(reports) = reports {
            drop(reports.send((from, ended)).await);
        }
        Ok(())
    }

    pub fn describe(&self, request: &Describe) -> Outcome<Bytes> {
        let part = self.stages.lock().get(&request.stage).and_then(|entry| match request.part {
            StagePart::Nothing => Some(Bytes::new()),
            StagePart::Spec => Some(entry.spec.clone()),
            StagePart::Manifest(cell) => entry.manifests.get(usize::from(cell)).cloned(),
        });
        part.ok_or_else(|| Failure::of_box("the stage is not running"))
    }
}

impl Drop for Inbox<'_> {
    fn drop(&mut self) {
        self.reports.close();
        let mut stages = self.desk.stages.lock();
        if stages.get(&self.stage).is_some_and(|entry| entry.reports.is_closed()) {
            stages.remove(&self.stage);
        }
    }
}
