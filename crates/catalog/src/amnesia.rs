//! The leader tells the log how much a forced recovery may have forgotten, beyond what boxes hand in.

use std::collections::BTreeSet;
use std::sync::{OnceLock, Weak};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use xorcast_log::Leadership;
use xorcast_model::{Digest, NodeId, cbor, wire};

use crate::{Command, RecoveryChange, Rules};

/// Gives the grid's time in Unix milliseconds.
pub type GridClock = dyn Fn() -> BoxFuture<'static, i64> + Send + Sync;

#[derive(Default)]
pub struct Amnesia {
    pub clock: OnceLock<Weak<GridClock>>,
    /// The boxes that had witnessed nothing when they handed in, each with the epoch of that time.
    wiped: Mutex<BTreeSet<(u64, NodeId)>>,
}

impl Amnesia {
    pub fn note_wiped(&self, leadership: &Leadership, node: NodeId) {
        self.wiped.lock().insert((leadership.epoch(), node));
    }

    /// `None` until the cluster version has it. `key` stands for the history that was lost.
    pub async fn distrust(&self, leadership: &Leadership, key: Digest, may_lack_ids: bool) -> Option<RecoveryChange> {
        let clock = self.clock.get()?.upgrade().filter(|_| Rules::of(leadership.cluster_version()).has_v2())?;
        let (key, grid) = (Digest::of(&key.0), leadership.context.boxes().into_iter().collect());
        Some(RecoveryChange::Distrust { key, grid, unix_ms: clock().await, may_lack_ids })
    }

    /// Every box that is up notes a job's ID. So one of those that have handed in knows it, if they are most of the grid.
    pub async fn end_recovery(&self, leadership: &Leadership) -> xorcast_log::Result<()> {
        let (context, epoch) = (&leadership.context, leadership.epoch());
        let remembering =
            context.boxes_up().into_iter().filter(|&node| !self.wiped.lock().contains(&(epoch, node))).count();
        if 2 * remembering <= context.boxes().len()
            && let Some(change) = self.distrust(leadership, Digest::of(&wire::encode(&("IDs", epoch))), true).await
        {
            leadership.record(cbor::encode(&Command::Recovery(change))).await?;
        }
        Ok(())
    }
}
