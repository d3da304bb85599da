//! The handle that the rest of a box uses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::DropGuard;
use xorcast_model::{Cpu, NodeId, wire};
use xorcast_net::{CallError, Class, Link};
use xorcast_store::Disk;

use crate::message::{NoAnswer, Request, SERVICE};
use crate::raft::Proposal;
use crate::reads::Read;
use crate::shared::Shared;
use crate::state::Verdict;
use crate::{Applied, Command, Job, Leadership, Refusal, finder, founding, seat, service};

const COMMAND_BYTES_MAX: usize = 8 << 20;
const RETRY: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Config {
    /// The faults to survive. There are 2s+1 voters.
    pub s: u16,
    /// Must differ each time the box starts.
    pub seed: u64,
    /// How long a voter may stay away. Replacing it costs a copy of the catalog on the wire.
    pub replace_after: Duration,
    /// The fewest entries between two snapshots, and how many are kept behind one for followers that lag.
    pub compaction_entries: u64,
}

impl Config {
    pub fn new(s: u16, seed: u64) -> Self {
        Self { s, seed, replace_after: Duration::from_secs(20), compaction_entries: 2_000 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A proposal may still take effect.
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Client,
    /// A voter that has restarted, and has not caught up yet.
    Recovering,
    Follower,
    Leader,
}

/// One box's own view, which costs no traffic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub role: Role,
    pub leader: Option<NodeId>,
    pub term: Option<u64>,
    pub voters: BTreeSet<NodeId>,
    pub disk_is_failing: bool,
}

/// Its tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
    _stop: Arc<DropGuard>,
}

impl Catalog {
    /// Keeps its files in the disk's folder `catalog`. The voters follow the link's grid.
    pub fn start(link: Link, disk: Arc<dyn Disk>, cpu: Cpu, config: Config) -> Self {
        let shared = Arc::new(Shared::new(link, disk, cpu, config));
        let served = shared.clone();
        shared.link.serve(SERVICE, move |from, request| service::handle(served.clone(), from, request));
        tokio::spawn(seat::keep(shared.clone()));
        tokio::spawn(shared.stop.clone().run_until_cancelled_owned(finder::follow(shared.clone())));
        tokio::spawn(shared.stop.clone().run_until_cancelled_owned(founding::found_if_new(shared.clone())));
        Self { _stop: Arc::new(shared.stop.clone().drop_guard()), shared }
    }

    pub fn shut_down(&self) {
        self.shared.stop.cancel();
    }

    /// Returns once a majority of the voters has fsynced the command. It takes effect at most once, however often it
    /// has to be sent.
    pub async fn propose(&self, command: Command, deadline: Instant) -> Result<Applied> {
        let proposal = encode_proposal(&self.shared, &command)?;
        Ok(self.ask_leader::<Verdict>(Request::Propose(proposal), deadline).await??)
    }

    /// Waits until the job has ended. At the deadline it gives the job as last seen, which is still running.
    pub async fn wait_for_job(&self, id: String, deadline: Instant) -> Result<Job> {
        let mut seen = self.job(id.clone(), deadline).await?.ok_or_else(|| Refusal::NoJob(id.clone()))?;
        while seen.is_running()
            && let Ok(Some(job)) = self.ask_leader(Request::WaitForJob(id.clone()), deadline).await
        {
            seen = job;
        }
        Ok(seen)
    }

    /// Who this box believes to lead.
    pub fn leader(&self) -> watch::Receiver<Option<NodeId>> {
        self.shared.leader.subscribe()
    }

    /// Resolves when this box leads and has applied the whole log.
    pub async fn lead(&self) -> Leadership {
        let mut leadership = self.shared.leadership.subscribe();
        let leadership = leadership.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        leadership.expect("`self` holds the sender")
    }

    /// Runs `duty` whenever this box leads, and drops it when the lead is lost. It never returns.
    pub async fn while_leading<F: Future<Output = ()>>(&self, duty: impl Fn(Leadership) -> F) {
        loop {
            let lead = self.lead().await;
            tokio::select! { biased;
                () = lead.lost() => {}
                () = duty(lead.clone()) => {}
            }
        }
    }

    pub fn status(&self) -> Status {
        let shared = &self.shared;
        let (voter, reign, leader) = (shared.voter(), shared.reign.lock().clone(), *shared.leader.borrow());
        let by_log = voter.as_ref().map(|voter| voter.raft.voter_ids().collect::<BTreeSet<_>>());
        let announced = reign.as_ref().map(|reign| reign.voters.clone());
        let leads = shared.leadership.borrow().is_some();
        let voters = if leader.is_some() && !leads { announced } else { by_log.or(announced) }.unwrap_or_default();
        let role = match voters.contains(&shared.link.id()) {
            _ if leads => Role::Leader,
            true if shared.standing.lock().is_proven() => Role::Follower,
            true => Role::Recovering,
            false => Role::Client,
        };
        Status {
            role,
            leader,
            term: reign.map(|reign| reign.term),
            voters,
            disk_is_failing: voter.is_some_and(|voter| voter.log.is_failing()),
        }
    }

    /// An operator's word that no box that is away holds anything newer. The newest log among the boxes that answer
    /// then needs only a majority of the voters, and wiped ones count. If that word is wrong, commits are lost.
    /// It does nothing while there is a leader.
    pub async fn force_recovery(&self) -> Result<()> {
        let forced = founding::force_best(&self.shared).await;
        forced.map_err(|cause| Error::Unavailable(format!("could not reach the box with the newest log: {cause}")))
    }

    pub(crate) async fn read<T: DeserializeOwned>(&self, read: Read, deadline: Instant) -> Result<T> {
        let answer: Bytes = self.ask_leader(Request::Read(read), deadline).await?;
        wire::decode_compressed(&answer).map_err(|error| Error::Unavailable(error.to_string()))
    }

    async fn ask_leader<T: DeserializeOwned>(&self, request: Request, deadline: Instant) -> Result<T> {
        let shared = &self.shared;
        let mut leader = shared.leader.subscribe();
        let ask = async {
            loop {
                let Some(node) = leader.wait_for(Option::is_some).await.ok().and_then(|it| *it) else { continue };
                let answer = tokio::select! { biased;
                    answer = shared.call(node, Class::Control, &request) => answer,
                    _ = leader.wait_for(|now| now.is_some_and(|now| now != node)) => continue,
                };
                match answer {
                    Ok(answer) => return Ok(answer),
                    Err(NoAnswer::Link(error @ (CallError::TooLarge | CallError::Closed))) => return Err(error),
                    Err(_) => finder::forget(shared, node),
                }
                sleep(RETRY).await;
            }
        };
        if Instant::now() >= deadline {
            return Err(self.unavailable());
        }
        match shared.stop.run_until_cancelled(timeout_at(deadline, ask)).await {
            Some(Ok(answer)) => answer.map_err(|error| Error::Unavailable(error.to_string())),
            Some(Err(_)) => Err(self.unavailable()),
            None => Err(Error::Unavailable("this box is shutting down".into())),
        }
    }

    fn unavailable(&self) -> Error {
        let (Status { leader, voters, .. }, grid) = (self.status(), self.shared.link.grid());
        let voters = if voters.is_empty() { self.shared.founders() } else { voters };
        let away: Vec<_> =
            voters.iter().filter(|&&node| !self.shared.link.is_up(node)).map(|&it| grid.name(it)).collect();
        Error::Unavailable(match leader {
            Some(leader) => format!("the leader, {}, did not answer in time", grid.name(leader)),
            None if away.is_empty() => "the cluster has no leader".into(),
            None => format!(
                "the cluster has no leader: {} of {} voters are away ({})",
                away.len(),
                voters.len(),
                away.join(", ")
            ),
        })
    }
}

pub(crate) fn encode_proposal(shared: &Shared, command: &Command) -> Result<Proposal, Refusal> {
    let proposal = Proposal::new(command, shared.random());
    if proposal.command.len() > COMMAND_BYTES_MAX {
        return Err(Refusal::Invalid(format!("a catalog entry may have at most {} MiB", COMMAND_BYTES_MAX >> 20)));
    }
    Ok(proposal)
}
