//! This box's time as leader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use openraft::ReadPolicy;
use openraft::raft::WriteOption;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use xorcast_model::NodeId;

use crate::catalog::encode_proposal;
use crate::message::{NoAnswer, Reign, Request};
use crate::raft::Replica;
use crate::raft::{Proposal, Vote};
use crate::seat::Voter;
use crate::shared::Shared;
use crate::state::Verdict;
use crate::{Applied, Command, Error, Result, State, finder, steward};

/// For boxes that missed the first announcement, and have had no reason to ask.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(10);

/// Given by [`crate::Catalog::lead`]. It is of no use once lost, even if the box leads again.
#[derive(Clone)]
pub struct Leadership {
    shared: Arc<Shared>,
    voter: Arc<Voter>,
    vote: Vote,
    term: u64,
    replica: watch::Receiver<Replica>,
    lost: CancellationToken,
}

impl Leadership {
    /// Greater than that of any earlier leadership, on any box.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Everything committed so far, unless another box has taken over unnoticed. Applying waits for `read`.
    pub fn state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.replica.borrow().state)
    }

    /// As committed. During a change, both the old voters and the new.
    pub fn voters(&self) -> Vec<NodeId> {
        self.replica.borrow().meta.last_membership.voter_ids().collect()
    }

    /// Resolves once the state has changed since this last resolved.
    pub async fn changed(&mut self) {
        self.replica.changed().await.expect("the voter holds the sender");
    }

    pub fn lost(&self) -> impl Future<Output = ()> + Send + use<> {
        self.lost.clone().cancelled_owned()
    }

    /// Never forwarded, so a leader that has been replaced commits nothing.
    pub async fn propose(&self, command: Command) -> Result<Applied> {
        let verdict = self.write(encode_proposal(&self.shared, &command)?).await;
        Ok(verdict.map_err(|_| Error::Unavailable("this box no longer leads".into()))??)
    }

    /// Hands over to the up-to-date voter that answered last, if there is one. For a box that finds itself slow.
    pub async fn step_down(&self) {
        let successor = self.voter.metrics(|metrics| {
            let (matched, heard) = (metrics.replication.as_ref()?, metrics.heartbeat.as_ref()?);
            let others = metrics.membership_config.voter_ids().filter(|&node| node != metrics.id);
            let others = others.filter(|&node| self.shared.link.is_up(node));
            others.max_by_key(|node| {
                (matched.get(node).copied().flatten(), heard.get(node).copied().flatten().map(|at| *at))
            })
        });
        if let Some(successor) = successor.filter(|_| !self.lost.is_cancelled()) {
            _ = self.voter.raft.trigger().transfer_leader(successor).await;
        }
    }

    pub(crate) fn reign(&self) -> Reign {
        let voters = self.voter.metrics(|metrics| metrics.membership_config.voter_ids().collect());
        let voters_changed_at = *self.replica.borrow().meta.last_membership.log_id();
        Reign { leader: self.shared.link.id(), term: self.term, voters, voters_changed_at }
    }

    pub(crate) async fn write(&self, proposal: Proposal) -> Result<Verdict, NoAnswer> {
        let write = async {
            let option = WriteOption::default().with_leader(self.vote.leader_id);
            let mut results = self.voter.raft.client_write_many([proposal], option).await.ok()?;
            Some(results.next().await?.ok()?.ok()?.response)
        };
        self.lost.run_until_cancelled(write).await.flatten().ok_or(NoAnswer::NotLeader)
    }

    /// Asks a majority, and trusts no clock, so a leader that wakes from a pause cannot answer from old state.
    pub(crate) async fn confirm(&self) -> Result<(), NoAnswer> {
        let confirm = async {
            while self.voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        self.lost.run_until_cancelled(confirm).await.ok_or(NoAnswer::NotLeader)
    }
}

/// Ends a leadership however its task ends.
struct Abdicate<'a>(&'a Shared);

impl Drop for Abdicate<'_> {
    fn drop(&mut self) {
        if let Some(leadership) = self.0.leadership.send_replace(None) {
            leadership.lost.cancel();
            finder::forget(self.0, self.0.link.id());
        }
    }
}

/// Does the leader's work whenever Raft makes this box the leader.
pub async fn serve(shared: &Arc<Shared>, voter: &Arc<Voter>) -> ! {
    let mut vote = None;
    loop {
        vote = tokio::select! { biased;
            next = voter.leading_vote_after(vote) => next,
            never = lead(shared, voter, vote) => never,
        };
    }
}

async fn lead(shared: &Arc<Shared>, voter: &Arc<Voter>, vote: Option<Vote>) -> ! {
    let Some(vote) = vote else { std::future::pending().await };
    shared.standing.lock().won_election();
    // Once an entry of its own is applied, so is every earlier one. That entry's index then numbers the leadership:
    // openraft's terms do not, since two boxes may lead in one term, one after the other.
    let mut replica = voter.machine.replica.subscribe();
    let is_own = |replica: &Replica| replica.meta.last_log_id.is_some_and(|last| last.leader_id == vote.leader_id);
    let term = replica.wait_for(is_own).await.ok().and_then(|it| it.meta.last_log_id).map_or(0, |last| last.index);
    let lost = CancellationToken::new();
    let leadership = Leadership { shared: shared.clone(), voter: voter.clone(), vote, term, replica, lost };
    tracing::info!(term, "this box leads");
    let _abdicate = Abdicate(shared);
    shared.leadership.send_replace(Some(leadership.clone()));
    tokio::select! { biased;
        never = announce(shared, &leadership) => never,
        never = steward::tend(shared, voter, &leadership) => never,
    }
}

async fn announce(shared: &Shared, leadership: &Leadership) -> ! {
    loop {
        finder::accept(shared, leadership.reign());
        let others: Vec<NodeId> = shared.link.grid().nodes().filter(|&node| node != shared.link.id()).collect();
        shared.survey::<()>(&others, &Request::Announce(leadership.reign())).count().await;
        tokio::time::sleep(ANNOUNCE_EVERY).await;
    }
}
