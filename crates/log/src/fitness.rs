//! A leader whose own disk or port holds everything up hands over. It goes by a comparison with other boxes, so that the
//! lead does not go round when all are slow.

use std::time::Duration;

use bytes::Bytes;
use openraft::Instant as _;
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::Leadership;
use crate::context::Context;
use crate::message::{NoAnswer, Request};
use crate::raft::foreign::Coded;
use crate::voter::Voter;

const ROUND: Duration = Duration::from_millis(500);
/// For so long the other voters may commit what this box has yet to sync, while it syncs nothing.
const OUTRUN_TIME_MAX: Duration = Duration::from_secs(3);
/// Ports are also compared when entries wait for so long, and none commits.
const STANDSTILL_MAX: Duration = Duration::from_secs(2);
/// In heartbeats. Ports are compared only when most voters' last answer is older.
const PROMPT_ANSWER_AGE_MAX: u32 = 2;
/// A port is slow if an echo takes this long, and so many times as long as the neighbour's.
const SLOW_ECHO_MIN: Duration = Duration::from_secs(1);
const SLOW_ECHO_TIMES: u32 = 8;
const NEIGHBOUR_ECHO_MAX: Duration = Duration::from_secs(1);
const JUDGES: usize = 2;
/// A comparison takes the airtime of four batches.
const COMPARISON_PAUSE: Duration = Duration::from_secs(5);

pub async fn watch(context: &Context, voter: &Voter, leadership: &Leadership) -> ! {
    tokio::select! { biased;
        never = watch_disk(voter, leadership) => never,
        never = watch_port(context, voter, leadership) => never,
        never = watch_commits(context, voter, leadership) => never,
    }
}

async fn watch_disk(voter: &Voter, leadership: &Leadership) -> ! {
    let mut kept_up = (None, Instant::now());
    loop {
        sleep(ROUND).await;
        let synced = voter.metrics(|it| *it.replication.as_ref()?.get(&it.id)?);
        if synced != kept_up.0 || synced >= voter.machine.applied() || !voter.log.is_writing() {
            kept_up = (synced, Instant::now());
        }
        if voter.log.is_failing() || kept_up.1.elapsed() >= OUTRUN_TIME_MAX {
            tracing::warn!("this box's disk does not take the log, so it hands over the lead");
            leadership.step_down().await;
        }
    }
}

async fn watch_port(context: &Context, voter: &Voter, leadership: &Leadership) -> ! {
    loop {
        // Not in step with the heartbeats.
        sleep(context.pace.heartbeat.mul_f64(1.0 + context.random_share())).await;
        let age = voter.metrics(|it| it.last_quorum_acked.map(|at| at.elapsed()));
        if age.is_some_and(|age| age > context.pace.heartbeat * PROMPT_ANSWER_AGE_MAX) {
            if let Some(judge) = finds_port_slow(context, leadership).await {
                tracing::warn!("this box's port is slow, so it hands over the lead");
                leadership.hand_over(judge).await;
            }
            sleep(context.pace.stretch(COMPARISON_PAUSE)).await;
        }
    }
}

/// Heartbeats are short, and pass a port that loses every entry.
async fn watch_commits(context: &Context, voter: &Voter, leadership: &Leadership) -> ! {
    let mut moved = (None, Instant::now());
    loop {
        sleep(ROUND).await;
        let applied = voter.machine.applied().map(|it| it.index);
        if applied != moved.0 || voter.metrics(|it| it.last_log_index) <= applied {
            moved = (applied, Instant::now());
        } else if moved.1.elapsed() >= context.pace.stretch(STANDSTILL_MAX) {
            if let Some(judge) = finds_port_slow(context, leadership).await {
                tracing::warn!("this box's port does not pass its entries, so it gives up the lead");
                // It has the longest log, so no other voter can simply take over.
                leadership.resign(judge, |it| it == context.link.id()).await;
            }
            sleep(context.pace.stretch(COMPARISON_PAUSE)).await;
        }
    }
}

/// A voter that does, if another agrees. Its own port is then known to be quick.
async fn finds_port_slow(context: &Context, leadership: &Leadership) -> Option<NodeId> {
    let (me, grid) = (context.link.id(), context.link.grid());
    let mut judges = leadership.voters();
    judges.retain(|&node| node != me && context.link.is_up(node));
    judges.sort_by_cached_key(|_| context.random());
    for &judge in judges.iter().cycle().take(JUDGES) {
        let others = context.boxes_up().into_iter().filter(|node| ![me, judge].contains(node));
        let neighbour = others.min_by_key(|&node| (grid.segment_of(node) != grid.segment_of(me), context.random()))?;
        let limit = context.pace.stretch(NEIGHBOUR_ECHO_MAX * SLOW_ECHO_TIMES * 2);
        if context.call_within(limit, judge, Class::Control, &Request::ComparePorts { neighbour }).await != Ok(true) {
            return None;
        }
    }
    judges.first().copied()
}

pub async fn compare_ports(context: &Context, leader: NodeId, neighbour: NodeId) -> Result<bool, NoAnswer> {
    let (echo, began) = (Request::Echo(vec![0; context.pace.batch_bytes].into()), Instant::now());
    context
        .call_within::<Coded<Bytes>>(context.pace.stretch(NEIGHBOUR_ECHO_MAX), neighbour, Class::Control, &echo)
        .await?;
    let limit = context.pace.stretch(SLOW_ECHO_MIN).max(began.elapsed() * SLOW_ECHO_TIMES);
    Ok(context.call_within::<Coded<Bytes>>(limit, leader, Class::Control, &echo).await == Err(NoAnswer::TimedOut))
}
