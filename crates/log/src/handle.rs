//! The handle that the rest of a box uses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_model::cbor::Cbor;
use xorcast_model::{Cpu, NodeId, vital};
use xorcast_net::{CallError, Class, Link};
use xorcast_store::Disk;

use crate::context::Context;
use crate::gather::{self, Errand, Haste};
use crate::leadership::proposal_of;
use crate::message::{Message, NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::election::three_quarters;
use crate::raft::foreign::Coded;
use crate::raft::{GatheredCommand, pulse};
use crate::{Application, ClusterVersion, Config, Error, LeaderId, Leadership, LogId, Obstacle, Release, Result};
use crate::{cold_start, finder, founding, quorum, reach, releases, service, supervisor, witness};

const RETRY: Duration = Duration::from_millis(20);
const RELEASES_WAIT_MAX: Duration = Duration::from_secs(3);
/// A window's listings.
const LONG_ANSWER_BYTES_PER_BOX: usize = 2_000;
/// It leaves time for an election or two.
const USUAL_WAIT: Duration = Duration::from_secs(10);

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
    pub voters: BTreeSet<NodeId>,
    /// Why there is no leader, if it is more than an election or absent voters.
    pub obstacle: Option<Obstacle>,
    pub disk_is_failing: bool,
    /// The highest that this box has heard of.
    pub cluster_version: Option<ClusterVersion>,
}

/// Its tasks run until it is shut down.
#[derive(Clone)]
pub struct ReplicatedLog {
    pub context: Arc<Context>,
    parts: Arc<Parts>,
}

impl ReplicatedLog {
    /// Keeps its files in the disk's folder `catalog`. The voters follow the link's grid.
    pub fn start(link: Link, disk: Arc<dyn Disk>, cpu: Cpu, config: Config, application: Arc<dyn Application>) -> Self {
        let context = Arc::new(Context::new(link, disk, cpu, config, application));
        let parts = Arc::new(Parts::new(context.clone()));
        let (served, watched) = (parts.clone(), parts.clone());
        service::serve(&context, move |from, request| service::answer(served.clone(), from, request));
        pulse::serve(&context);
        reach::serve(&context.link);
        tokio::spawn(vital::task(supervisor::run(parts.clone())));
        tokio::spawn(context.stop.clone().run_until_cancelled_owned(vital::task(async move {
            let Parts { context, witness, .. } = &*watched;
            tokio::join!(biased; finder::follow(context), gather::run(context), service::write_rounds(&watched), witness.meet_leaders(context), cold_start::run(&watched), releases::keep_version(context), releases::correct_leaders(context));
        })));
        Self { context, parts }
    }

    /// Answers the application's own requests. Each answer is made by [`crate::reply`].
    pub fn serve<M: Message, F>(&self, answer: impl Fn(NodeId, M) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        service::serve(&self.context, answer);
    }

    pub fn shut_down(&self) {
        self.context.stop.cancel();
    }

    /// The usual deadline of a request that starts now. On a thin link it may queue behind one from every other box, and
    /// giving up would only put it at the back again.
    pub fn deadline(&self) -> Instant {
        Instant::now() + self.context.pace.stretch(USUAL_WAIT)
    }

    /// Returns the verdict and a committed entry, once a majority of the voters has fsynced the command. It takes effect at
    /// most once, however often it has to be sent. The time that its bytes take to reach the voters is added to the deadline.
    pub async fn propose(&self, command: Bytes, deadline: &mut Instant) -> Result<(Bytes, LogId)> {
        let proposal = proposal_of(&self.context, command)?;
        *deadline += self.time_to_replicate(proposal.command.len());
        let (Coded(verdict), Coded(entry)) = self.ask_leader(&Request::Propose(proposal), *deadline).await?;
        Ok((verdict, entry))
    }

    /// The same in a batch with those of the segment's other boxes. A command that has to be sent again may take effect
    /// twice, but not after it has been acknowledged.
    pub async fn propose_gathered(
        &self,
        command: Bytes,
        haste: Haste,
        deadline: &mut Instant,
    ) -> Result<(Bytes, LogId)> {
        if command.len() > gather::COMMAND_BYTES_MAX {
            return self.propose(command, deadline).await;
        }
        *deadline += self.time_to_replicate(command.len());
        let command = GatheredCommand { nonce: self.context.random() as u32, is_repeat: false, command };
        let (Coded(verdict), Coded(entry)) = self.run_errand(Errand::Propose(command, haste), *deadline).await?;
        Ok((verdict, entry))
    }

    fn time_to_replicate(&self, bytes: usize) -> Duration {
        let copies = self.context.last_leader.borrow().as_ref().map_or(1, |info| info.voters.len());
        self.context.pace.transfer_time(bytes * copies)
    }

    /// Has a box that does not vote witness a proposal's entry. No change may be acknowledged before that. Only for input
    /// does it insist on such a box.
    pub async fn secure(&self, entry: LogId, is_input: bool, deadline: Instant) -> Result<()> {
        let secured = timeout_at(deadline, witness::secure(&self.context, entry, is_input));
        match self.context.stop.run_until_cancelled(secured).await {
            Some(Ok(())) => Ok(()),
            _ => Err(Error::Unavailable("no box could note the change on its disk in time".into())),
        }
    }

    /// Returns once this box's disk has this committed entry, or a later one of its history.
    pub async fn witness(&self, entry: LogId) -> Result<(), NoAnswer> {
        self.parts.witness.note(&self.context, entry, Vec::new()).await
    }

    /// The latest leader that is known to have had all that this box would hand in.
    pub fn met(&self) -> watch::Receiver<Option<LeaderId>> {
        self.parts.witness.met.subscribe()
    }

    /// Takes in what a witness hands in, one witness at a time, whether or not the log serves yet. A forced recovery waits
    /// for as long as these keep coming.
    pub async fn take_back<F>(&self, take: impl FnOnce(Leadership) -> F) -> Result<(), NoAnswer>
    where
        F: Future<Output = Result<(), NoAnswer>>,
    {
        let _alone = self.parts.restoring.lock().await;
        let leadership = self.parts.leading.lock().clone().ok_or(NoAnswer::NotVoting)?;
        take(leadership).await?;
        self.parts.restored.send_replace(());
        Ok(())
    }

    /// What each box in reach runs.
    pub async fn releases(&self) -> BTreeMap<NodeId, Release> {
        let (context, limit) = (&self.context, self.context.pace.stretch(RELEASES_WAIT_MAX));
        context.survey_by_segment(limit, &context.boxes_up(), &Request::Release).collect().await
    }

    /// Raises the cluster version for good. A box that does not know it stops.
    pub async fn upgrade(&self, to: ClusterVersion, deadline: Instant) -> Result<()> {
        self.ask_leader(&Request::Upgrade(to), deadline).await.inspect(|()| self.context.raise_version(to))
    }

    /// Resolves, with the reason, once this box has found that it is too old or too new for the grid.
    pub async fn misfit(&self) -> String {
        let (release, mut versions) = (&self.context.config.release, self.context.version.subscribe());
        let misfit = |&version: &_| release.misfit(version, "the grid").filter(|_| version > 0);
        let version = versions.wait_for(|it| misfit(it).is_some()).await.expect("the context holds the sender");
        misfit(&version).unwrap_or_default()
    }

    /// Who this box believes to lead.
    pub fn leader(&self) -> watch::Receiver<Option<NodeId>> {
        self.context.leader.subscribe()
    }

    /// Resolves when this box leads and has applied the whole log.
    pub async fn lead(&self) -> Leadership {
        let mut leadership = self.parts.serving.subscribe();
        let leadership = leadership.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        leadership.expect("`self` holds the sender")
    }

    /// The same, if it does now.
    pub fn leadership(&self) -> Option<Leadership> {
        self.parts.serving.borrow().clone()
    }

    pub fn status(&self) -> Status {
        let (context, voter) = (&self.context, self.parts.log.voter());
        let leader = *context.leader.borrow();
        let by_log = voter.as_ref().map(|voter| voter.raft.voter_ids().collect::<BTreeSet<_>>());
        let announced = context.last_leader.borrow().as_ref().map(|info| info.voters.clone());
        let leads = self.parts.serving.borrow().is_some();
        let voters = if leader.is_some() && !leads { announced } else { by_log.or(announced) }.unwrap_or_default();
        let role = match voters.contains(&context.link.id()) {
            _ if leads => Role::Leader,
            true if context.standing.lock().is_proven() => Role::Follower,
            true => Role::Recovering,
            false => Role::Client,
        };
        let found = context.obstacle_found.lock().clone();
        Status {
            role,
            leader,
            voters,
            obstacle: found.or_else(|| context.obstacle_heard.lock().clone()).filter(|_| leader.is_none()),
            disk_is_failing: context.disk.is_stuck() || voter.is_some_and(|voter| voter.log.is_stuck()),
            cluster_version: Some(context.cluster_version()).filter(|&version| version > 0),
        }
    }

    /// Whether the log would go on if this box restarted now, and any others with it. Either this box counts for nothing
    /// yet, or enough boxes are up for a start without a running majority.
    pub fn outlasts_a_restart(&self) -> bool {
        let Status { role, voters, .. } = self.status();
        let is_up = |&&node: &&NodeId| self.context.link.is_up(node);
        let (grid, s) = (self.context.link.grid(), self.context.config.s);
        matches!(role, Role::Client | Role::Recovering)
            || voters.iter().filter(is_up).count() >= three_quarters(voters.len())
                && quorum::needed_for_a_start(|it| is_up(&it), &grid, s).is_none()
    }

    /// Of the last leader that this box has heard of. Each forced recovery raises it.
    pub fn epoch(&self) -> u64 {
        self.context.last_leader.borrow().as_ref().map_or(0, |info| crate::term::epoch_of(info.applied.leader_id.term))
    }

    /// Starts the log of a new cluster, once three quarters of its boxes answer, and returns when it serves. It is refused
    /// if any of them has heard of a log, unless a request with the same `key` founded that.
    pub async fn found(&self, key: Option<u64>, deadline: Instant) -> Result<()> {
        founding::found(&self.context, key.unwrap_or_else(|| self.context.random()), deadline).await
    }

    /// An operator's word that what is out of reach may be given up. The newest log among the boxes that answer then
    /// needs only a majority of the voters, and wiped ones count. It returns once that log has a leader, which serves
    /// when it has taken back the jobs that witnesses hold. This does nothing while the log serves.
    pub async fn force_recovery(&self, deadline: Instant) -> Result<()> {
        self.force_recovery_if(|| true, deadline).await
    }

    /// The same, unless it has ceased to be wanted by the time that enough boxes answer.
    pub async fn force_recovery_if(&self, is_wanted: impl Fn() -> bool, deadline: Instant) -> Result<()> {
        founding::force(&self.context, is_wanted, deadline).await
    }

    /// Asks again, whoever leads, until there is an answer.
    pub async fn ask_leader<T: Cbor>(&self, request: &impl Message, deadline: Instant) -> Result<T> {
        self.until_answered(|leader| self.context.call(leader, Class::Control, request), deadline).await
    }

    /// The same for an answer that grows with the grid. It travels as bulk, and its usual airtime is added to the deadline.
    pub async fn ask_leader_for_much<T: Cbor>(&self, request: &impl Message, deadline: Instant) -> Result<T> {
        let bytes = self.context.link.grid().members.len() * LONG_ANSWER_BYTES_PER_BOX;
        let deadline = deadline + self.context.pace.transfer_time(bytes);
        self.until_answered(|leader| self.context.call(leader, Class::Output, request), deadline).await
    }

    /// The same through the segment's gatherer, for a short request that may be answered twice. Those of several boxes
    /// share a call that begins after each of them, and equal ones share an answer.
    pub async fn ask_gathered<T: Cbor>(&self, request: &impl Message, haste: Haste, deadline: Instant) -> Result<T> {
        self.run_errand(Errand::ask(&self.context, request, haste), deadline).await
    }

    async fn run_errand<T: Cbor>(&self, errand: Errand, deadline: Instant) -> Result<T> {
        let trip = gather::Trip::new(errand);
        let answer = self.until_answered(|leader| gather::send(&self.context, leader, &trip), deadline).await;
        answer.inspect(|_| trip.lock().tell_if_slow(&self.context))
    }

    async fn until_answered<T, F>(&self, call: impl Fn(NodeId) -> F, deadline: Instant) -> Result<T>
    where
        F: Future<Output = Result<T, NoAnswer>>,
    {
        let context = &self.context;
        let mut leader = context.leader.subscribe();
        let ask = async {
            loop {
                let Some(node) = leader.wait_for(Option::is_some).await.ok().and_then(|it| *it) else { continue };
                let answer = tokio::select! { biased;
                    answer = call(node) => answer,
                    _ = leader.wait_for(|now| now.is_some_and(|now| now != node)) => continue,
                };
                match answer {
                    Ok(answer) => return Ok(answer),
                    Err(NoAnswer::Link(error @ (CallError::TooLarge | CallError::Closed))) => return Err(error),
                    Err(_) => finder::forget(context, node),
                }
                sleep(RETRY).await;
            }
        };
        if Instant::now() >= deadline {
            return Err(self.unavailable());
        }
        match context.stop.run_until_cancelled(timeout_at(deadline, ask)).await {
            Some(Ok(answer)) => answer.map_err(|error| Error::Unavailable(error.to_string())),
            Some(Err(_)) => Err(self.unavailable()),
            None => Err(Error::Unavailable("this box is shutting down".into())),
        }
    }

    fn unavailable(&self) -> Error {
        let (Status { leader, voters, obstacle, .. }, grid) = (self.status(), self.context.link.grid());
        let voters = if voters.is_empty() { self.context.founders() } else { voters };
        let away: Vec<_> =
            voters.iter().filter(|&&node| !self.context.link.is_up(node)).map(|&it| grid.name(it)).collect();
        let obstacle = obstacle.filter(|obstacle| obstacle.needs_operator() || 2 * away.len() < voters.len());
        let why = obstacle.map_or(String::new(), |obstacle| format!("; {}", obstacle.describe(&grid)));
        Error::Unavailable(match leader {
            Some(leader) => format!("the leader, {}, did not answer in time", grid.name(leader)),
            None if away.is_empty() => format!("the cluster has no leader{why}"),
            None => format!(
                "the cluster has no leader: {} of {} voters are away ({}){why}",
                away.len(),
                voters.len(),
                away.join(", ")
            ),
        })
    }
}
