//! Where other boxes reach the jobs that this box coordinates.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use xorcast_model::{Digest, NodeId, wire};
use xorcast_net::Link;
use xxhash_rust::xxh3::xxh3_64;

use super::outline::Outlined;
use crate::protocol::*;

const REPORTS_QUEUED_MAX: usize = 256;
/// What older jobs have left on the boxes goes when its lease ends.
const UNRELEASED_JOBS_MAX: usize = 1024;

/// Map, shuffle and reduce overlap. The phase is the earliest of them that is not over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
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
pub struct Registry {
    /// A stage runs for as long as anything holds its outline.
    stages: Mutex<BTreeMap<Digest, Weak<Outlined>>>,
    inboxes: Mutex<BTreeMap<Digest, mpsc::Sender<(NodeId, TaskEnded)>>>,
    phases: Mutex<BTreeMap<Digest, Phase>>,
    attempts: AtomicU64,
    /// By job, a box of each cell that has had work. The newest is last.
    touched: Mutex<VecDeque<(Digest, BTreeSet<NodeId>)>>,
}

impl Registry {
    /// Boxes may ask about the stage until the last clone is dropped.
    pub(super) fn publish(&self, outlined: Arc<Outlined>) -> Arc<Outlined> {
        self.touch(outlined.job, outlined.cells.iter().flat_map(|it| it.cell.members.first()).copied());
        let mut stages = self.stages.lock();
        stages.retain(|_, stage| stage.strong_count() > 0);
        let known = stages.entry(outlined.key()).or_insert_with(|| Arc::downgrade(&outlined));
        known.upgrade().unwrap_or(outlined)
    }

    pub(super) fn touch(&self, job: Digest, boxes: impl Iterator<Item = NodeId>) {
        let mut touched = self.touched.lock();
        let known = touched.iter().position(|it| it.0 == job).and_then(|place| touched.remove(place));
        let (_, mut nodes) = known.unwrap_or_default();
        nodes.extend(boxes);
        touched.push_back((job, nodes));
        if touched.len() > UNRELEASED_JOBS_MAX {
            touched.pop_front();
        }
    }

    pub fn touched(&self, release: &Release) -> BTreeSet<NodeId> {
        let (mut touched, Release::Ended(job) | Release::Suspended(job)) = (self.touched.lock(), release);
        let Some(place) = touched.iter().position(|it| it.0 == *job) else { return BTreeSet::new() };
        match release {
            Release::Ended(_) => touched.remove(place).unwrap_or_default().1,
            Release::Suspended(_) => touched[place].1.clone(),
        }
    }

    pub(super) fn open_inbox(&self, stage: Digest) -> mpsc::Receiver<(NodeId, TaskEnded)> {
        let ((sender, reports), mut inboxes) = (mpsc::channel(REPORTS_QUEUED_MAX), self.inboxes.lock());
        inboxes.retain(|_, inbox| !inbox.is_closed());
        inboxes.insert(stage, sender);
        reports
    }

    /// Differs from that of any other attempt at any stage, from any box.
    pub fn next_attempt(&self, link: &Link, stage: Digest) -> u32 {
        let attempt = (stage, link.id(), link.incarnation(link.id()), self.attempts.fetch_add(1, Ordering::Relaxed));
        xxh3_64(&wire::encode(&attempt)) as u32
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

    pub async fn report(&self, TasksEnded(all): TasksEnded) -> Outcome<()> {
        for (node, ended) in all {
            // A report that nobody awaits needs no repeating.
            let reports = self.inboxes.lock().get(&ended.stage).cloned();
            if let Some(reports) = reports {
                drop(reports.send((node, ended)).await);
            }
        }
        Ok(())
    }

    pub fn describe(&self, request: &Describe) -> Outcome<Bytes> {
        let part =
            self.stages.lock().get(&request.stage).and_then(Weak::upgrade).and_then(|entry| match request.part {
                StagePart::Nothing => Some(Bytes::new()),
                StagePart::Spec => Some(entry.spec.clone()),
                StagePart::Manifest(cell) => entry.manifests.get(usize::from(cell)).cloned(),
            });
        part.ok_or_else(|| Failure::of_box("the stage is not running"))
    }
}
