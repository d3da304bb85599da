//! What the log needs of the program that uses it. Commands, verdicts and states are only bytes here.

use std::any::Any;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use xorcast_model::NodeId;
use xorcast_net::Service;

use crate::{ClusterVersion, Context, LeaderId, Leadership, NoAnswer, Opening, SnapshotMeta, Terms, Witnessed};

/// A pure function of the commands applied to it. It fails only on bytes that it cannot read, and that stops the voter.
pub trait StateMachine: Any + Send + Sync {
    fn apply(&mut self, command: &[u8]) -> io::Result<Outcome>;

    /// The verdict for a retry of a command that left this [`Outcome::memo`].
    fn repeat(&self, command: &[u8], memo: &Bytes) -> io::Result<Bytes>;

    /// A forced recovery has ended. Entries of earlier epochs may have been given up.
    fn begin_epoch(&mut self, epoch: u64);

    /// Later commands are of this cluster version. It is also told after it has been loaded.
    fn begin_version(&mut self, _: ClusterVersion) {}

    /// A copy, which must be cheap: the log waits for it.
    fn fork(&self) -> Box<dyn StateMachine>;

    /// Appends what [`Application::load_state`] reads.
    fn save(&self, snapshot: &mut Vec<u8>);
}

pub struct Outcome {
    pub verdict: Bytes,
    /// Kept for retries. Without one, a retry is applied again, which suits a command that is idempotent.
    pub memo: Option<Bytes>,
}

/// The state machine of a log from before cluster versions, whose commands and snapshots also held the log's own state.
/// It is given that log's entries as they turn out to be committed, and is converted at the entry that ends them.
pub trait Unversioned: Send + Sync {
    fn apply(&mut self, id: u64, command: &[u8]) -> io::Result<()>;

    fn opening(&self) -> Opening;

    /// Of the snapshot that it was loaded from.
    fn origin(&self) -> (SnapshotMeta, Terms);

    fn fork(&self) -> Box<dyn Unversioned>;

    /// Appends what [`Application::load_unversioned`] reads.
    fn save(&self, snapshot: &mut Vec<u8>);

    /// Every voter does this for itself, and must get the same.
    fn convert(self: Box<Self>) -> Box<dyn StateMachine>;
}

#[async_trait]
pub trait Application: Send + Sync {
    /// Its own, which the leader must answer too.
    fn service(&self) -> Option<Service> {
        None
    }

    fn new_state(&self) -> Box<dyn StateMachine>;

    fn load_state(&self, saved: &[u8]) -> io::Result<Box<dyn StateMachine>>;

    /// Without a snapshot, as it was before its first entry.
    fn load_unversioned(&self, snapshot: Option<&[u8]>) -> io::Result<Box<dyn Unversioned>>;

    /// Runs on the leader between the commit of a forwarded command and its answer.
    async fn before_answer(&self, leadership: &Leadership, command: &[u8], verdict: &[u8]) -> Result<(), NoAnswer>;

    /// Runs on the leader once the witnesses of a forced recovery have handed in, before the log serves.
    /// It is given the boxes of which this leader has heard all.
    async fn end_recovery(&self, _: &Leadership, _: &[NodeId]) -> crate::Result<()> {
        Ok(())
    }

    /// Gives the leader what this box holds of entries that a forced recovery may have given up. The box witnesses
    /// nothing more until that has succeeded. Older IDs than `job_ids` are in [`crate::old_job_ids`].
    async fn hand_in(
        &self,
        context: &Context,
        leader: LeaderId,
        witnessed: Option<Witnessed>,
        job_ids: &[String],
    ) -> Result<(), NoAnswer>;
}
