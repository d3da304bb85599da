//! One box's log, put together.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Leadership;
use crate::context::Context;
use crate::lane::{Gate, Lane};
use crate::message::{NoAnswer, Report};
use crate::raft::Proposal;
use crate::version::Versions;
use crate::voter::{LocalLog, LogState, Voter};
use crate::witness::Witness;

pub struct Parts {
    pub context: Arc<Context>,
    pub log: LocalLog,
    pub witness: Witness,
    /// While Raft has this box lead, even if the log is halted or not yet open.
    pub leading: Mutex<Option<Leadership>>,
    /// While it also serves the cluster.
    pub serving: watch::Sender<Option<Leadership>>,
    /// Held while the leader takes in what a witness hands in, so that it goes into the log once.
    pub restoring: tokio::sync::Mutex<()>,
    /// Marked whenever it has.
    pub restored: watch::Sender<()>,
    /// The gatherers' batches, on their way into the log.
    pub rounds: Lane<Proposal, Bytes>,
    /// For reads that can wait.
    pub poll_rounds: Gate,
    pub founding_key: Mutex<Option<u64>>,
    /// When an operator last had this box stand.
    pub operator_ordered_at: Mutex<Option<Instant>>,
}

impl Parts {
    pub fn new(context: Arc<Context>) -> Self {
        let (log, witness, leading, serving, restoring, restored, founding_key, operator_ordered_at) =
            Default::default();
        let (rounds, poll_rounds) = Default::default();
        Self {
            context,
            log,
            witness,
            leading,
            serving,
            restoring,
            restored,
            rounds,
            poll_rounds,
            founding_key,
            operator_ordered_at,
        }
    }

    /// Fails if the box has not read its disk, so that it never passes for a new one.
    pub fn report(&self) -> Result<Report, NoAnswer> {
        if matches!(*self.log.state.borrow(), LogState::Loading) {
            return Err(NoAnswer::NotVoting);
        }
        let (context, voter) = (&self.context, self.log.voter());
        let (me, voter) = (context.link.id(), voter.as_deref());
        let own = self.leading.lock().as_ref().map(Leadership::info);
        let witnessed = self.witness.entry().max(voter.and_then(|voter| voter.committed()));
        let voted = voter.and_then(|voter| voter.log.vote()).map(|vote| vote.leader_id);
        let is_proven = context.standing.lock().is_proven();
        let leader = own.or_else(|| context.last_leader.borrow().clone().filter(|info| info.leader != me));
        Ok(Report {
            leader,
            last: voter.and_then(|voter| voter.log.last()),
            term: voted.max(witnessed.map(|entry| entry.leader_id)).map_or(0, |leader| leader.term),
            witnessed,
            is_blank: voter.is_none(),
            voters: voter.map(Voter::configurations).unwrap_or_default(),
            witnessed_voters: self.witness.voters(),
            disk_is_failing: voter.is_some_and(|voter| voter.log.is_stuck()),
            is_proven,
            run: voter.map(|_| context.standing.lock().run),
            obstacle: context.obstacle_found.lock().clone(),
            founding_key: *self.founding_key.lock(),
            versions: Some(Versions {
                stored: context.cluster_version(),
                last_known: *context.config.release.cluster_versions.end(),
            }),
        })
    }
}
