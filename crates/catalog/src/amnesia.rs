//! The leader tells the log how much a forced recovery may have forgotten, beyond what boxes hand in.

use std::collections::BTreeSet;
use std::sync::{OnceLock, Weak};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use xorcast_log::Leadership;
use xorcast_model::{Digest, NodeId, wire};

use crate::leadership::hand_in;
use crate::{RecoveryChange, Rule, Rules};

/// Gives the grid's time in Unix milliseconds.
pub type GridClock = dyn Fn() -> BoxFuture<'static, i64> + Send + Sync;

#[derive(Default)]
pub struct Amnesia {
    pub clock: OnceLock<Weak<GridClock>>,
    /// The boxes that became witnesses after the log ends, each with the epoch in which it handed in.
    latecomers: Mutex<BTreeSet<(u64, NodeId)>>,
}

impl Amnesia {
    pub fn note_latecomer(&self, leadership: &Leadership, node: NodeId) {
        self.latecomers.lock().insert((leadership.epoch(), node));
    }

    /// `None` until the cluster version has it. `key` stands for the history that was lost.
    pub async fn distrust(&self, leadership: &Leadership, key: Digest, may_lack_ids: bool) -> Option<RecoveryChange> {
        let clock =
            self.clock.get()?.upgrade().filter(|_| Rules::of(leadership.cluster_version()).has(Rule::KeptCautions))?;
        let (key, grid) = (Digest::of(&key.0), leadership.context.boxes().into_iter().collect());
        Some(RecoveryChange::Distrust { key, grid, unix_ms: clock().await, may_lack_ids })
    }

    /// Every box that is up notes a job's ID. So a lost one is handed in, if most of the grid has been a witness
    /// since before the log ends.
    pub async fn end_recovery(&self, leadership: &Leadership, heard: &[NodeId]) -> xorcast_log::Result<()> {
        let (context, epoch) = (&leadership.context, leadership.epoch());
        let remembering = heard.iter().filter(|&&node| !self.latecomers.lock().contains(&(epoch, node))).count();
        if 2 * remembering <= context.boxes().len()
            && let Some(change) = self.distrust(leadership, Digest::of(&wire::encode(&("IDs", epoch))), true).await
        {
            leadership.record(hand_in(leadership, change)).await?;
        }
        Ok(())
    }
}
