//! Runs Raft on a box that has a log, or is asked to start one.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::Membership;
use openraft::entry::RaftEntry;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;

use crate::context::Context;
use crate::parts::Parts;
use crate::raft::log::{self, Log};
use crate::raft::machine::{self, Machine};
use crate::raft::peer::Peers;
use crate::raft::standing::{Clearance, Standing};
use crate::raft::{self, Entry, LogId, Raft, Runtime, Vote};
use crate::voter::{LogState, Order, Voter};
use crate::{campaign, compaction, incumbent, leader, witness};

const RETRY: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Until the catalog is shut down. After a fault in Raft it starts again from the disk, as a restarted box would.
pub async fn run(parts: Arc<Parts>) {
    let context = &*parts.context;
    while !context.stop.is_cancelled() {
        let mut open_log = None;
        let outcome = context.stop.run_until_cancelled(keep_log(&parts, &mut open_log)).await;
        open_log.inspect(Log::close);
        if let LogState::Running(voter) = parts.log.state.send_replace(LogState::Loading) {
            _ = voter.raft.shutdown().await;
        }
        *context.standing.lock() = Standing::new(context.random());
        let outcome = match outcome {
            Some(Ok(())) => set_log_aside(context).await,
            outcome => outcome.unwrap_or(Ok(())),
        };
        if let Err(error) = outcome {
            tracing::error!(%error, "this box is not keeping the catalog's log");
            context.stop.run_until_cancelled(sleep(RETRY)).await;
        }
    }
}

/// The copies are for an operator, and are made only if there is room.
async fn set_log_aside(context: &Context) -> io::Result<()> {
    tracing::warn!("a forced recovery gave up commits in this box's log, so it starts again without one");
    for name in [machine::FILE, log::FILE] {
        let content = raft::record::read_or_empty(&*context.disk, name).await?;
        if !content.is_empty() {
            _ = context.disk.put(&format!("{name}.given-up"), content).await;
        }
        // Unlike a removal, this is durable.
        context.disk.put(name, Default::default()).await?;
    }
    Ok(())
}

/// Returns when the log must be set aside.
async fn keep_log(parts: &Parts, open_log: &mut Option<Log>) -> io::Result<()> {
    let context = &parts.context;
    parts.witness.load(context).await?;
    let stop = context.stop.child_token();
    let _stop_machine = stop.clone().drop_guard();
    let machine = Machine::load(context.application.clone(), context.disk.clone(), context.cpu.clone(), stop).await?;
    let own = Arc::downgrade(context);
    let machine = machine.following_while(move || own.upgrade().is_some_and(|it| it.hears_a_leader()));
    witness::check_identity(machine.replica.borrow().lineage.opening.identity, context.config.identity)?;
    let (log, file) = Log::load(&*context.disk, machine.applied()).await?;
    let log = &*open_log.insert(log.owned_by(context.link.id(), context.pace.batch_bytes, context.ahead.clone()));
    let mut order = Order::Join;
    if log.vote().is_none() {
        parts.log.state.send_replace(LogState::Blank);
        order = parts.log.next_order().await;
    }
    let serve = async {
        loop {
            log.synced().await?;
            log.set_tentative(None);
            match &order {
                Order::Join => {}
                Order::Stand(clearance, voters) => prepare_to_stand(context, log, *clearance, voters.clone()),
                Order::SetAside => return Ok(()),
            }
            let voter = start(context, log, &machine).await?;
            parts.log.state.send_replace(LogState::Running(voter.clone()));
            if matches!(order, Order::Stand(..)) {
                _ = voter.raft.trigger().elect(false).await;
            }
            // Only a new instance on the same log can change its term, or step down by itself.
            order = tokio::select! { biased;
                order = order_for_running(parts) => order,
                error = until_stopped(&voter) => return Err(error),
                () = incumbent::run(context, &voter) => Order::Join,
                () = nomination_fails(context, &voter) => Order::Join,
                never = compaction::run(&voter) => never,
                never = leader::run(parts, &voter) => never,
                never = campaign::run(context, &voter) => never,
            };
            _ = voter.raft.shutdown().await;
        }
    };
    tokio::select! { biased;
        never = log.write_for_ever(&*context.disk, file) => never,
        result = serve => result,
    }
}

async fn order_for_running(parts: &Parts) -> Order {
    loop {
        match parts.log.next_order().await {
            Order::Join => {}
            order => return order,
        }
    }
}

/// Sets the term so that the next election is in the one that is cleared.
fn prepare_to_stand(context: &Context, log: &Log, clearance: Clearance, voters: Option<BTreeSet<NodeId>>) {
    let vote = Vote::new(clearance.term - 1, context.link.id());
    log.raise_vote(vote);
    if let Some(voters) = voters {
        let id = LogId::new(vote.leader_id, log.last().map_or(0, |last| last.index + 1));
        log.set_tentative(Some(Entry::new_membership(id, Membership::new_with_defaults(vec![voters], []))));
    }
    context.standing.lock().clear(clearance);
}

/// Resolves once the election for which this box has nominated voters is lost.
async fn nomination_fails(context: &Context, voter: &Voter) {
    let mut at_work_at = Instant::now();
    while voter.log.has_tentative() {
        if voter.is_campaigning() || voter.leads() {
            at_work_at = Instant::now();
        } else if at_work_at.elapsed() > context.pace.heartbeat {
            return;
        }
        sleep(context.pace.heartbeat / 2).await;
    }
    std::future::pending().await
}

async fn start(context: &Arc<Context>, log: &Log, machine: &Machine) -> io::Result<Arc<Voter>> {
    let config = Arc::new(raft::config(context.pace.heartbeat, context.config.compaction_entries));
    let peers = Peers::new(context.clone(), log.clone());
    let raft = Raft::new(context.link.id(), config, peers.clone(), log.clone(), machine.for_new_instance());
    let raft = Runtime::scope(context.random(), raft).await.map_err(io::Error::other)?;
    _ = peers.metrics.set(raft.metrics());
    Ok(Arc::new(Voter::new(raft, log.clone(), machine.clone(), peers)))
}

async fn until_stopped(voter: &Voter) -> io::Error {
    // Raft does not answer while it waits for the disk.
    while !matches!(timeout(CHECK_EVERY, voter.raft.is_initialized()).await, Ok(Err(_))) {
        sleep(CHECK_EVERY).await;
    }
    io::Error::other(format!("Raft stopped: {:?}", voter.metrics(|metrics| metrics.running_state.clone())))
}
