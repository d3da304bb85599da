//! A voter's side of an offer of the lead. It accepts only if it would clearly do better, so the lead never goes round
//! when all are slow.

use std::time::Duration;

use futures::StreamExt;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;

use crate::context::Context;
use crate::message::{NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::{Vote, pulse};
use crate::voter::Voter;
use crate::{campaign, reach};

/// Its reach must take under half of the leader's, less this.
const MARGIN: Duration = Duration::from_millis(75);
/// If the leader's trouble is another. It admits the longest round trips that a site may have.
const ANY_REACH: Duration = Duration::from_secs(2);
/// In heartbeats. An orderly hand-over is better, as it first stops the log from growing.
const HAND_OVER_WAIT: u32 = 2;
/// At once. Each times its reach, which takes airtime.
pub const VOTERS_ASKED: usize = 3;
const CANVASSES_MAX: usize = 5;

pub async fn consider(parts: &Parts, leader: Vote, to_beat: Option<Duration>) -> Result<bool, NoAnswer> {
    let (context, voter) = (parts.context.clone(), parts.log.voter().ok_or(NoAnswer::NotVoting)?);
    if !follows(&context, &voter, leader) {
        return Ok(false);
    }
    let Ok(only_one) = voter.considering.clone().try_lock_owned() else { return Ok(false) };
    // The call may well be lost before this ends.
    let trial = tokio::spawn(async move {
        let is_fit = would_do_better(&context, &voter, leader.leader_id.node_id, to_beat).await;
        if is_fit {
            *voter.accepted_offer_at.lock() = Some(Instant::now());
            tokio::spawn(async move {
                let _only_one = only_one;
                context.stop.run_until_cancelled(take_over(&context, &voter, leader, to_beat)).await
            });
        }
        is_fit
    });
    trial.await.map_err(|_| NoAnswer::NotVoting)
}

pub fn time_allowed(context: &Context, to_beat: Option<Duration>) -> Duration {
    to_beat.map_or(context.pace.stretch(ANY_REACH), |it| (it / 2).saturating_sub(context.pace.stretch(MARGIN)))
}

async fn would_do_better(context: &Context, voter: &Voter, leader: NodeId, to_beat: Option<Duration>) -> bool {
    let limit = time_allowed(context, to_beat);
    let own = reach::time(context, voter.raft.voter_ids().collect(), limit);
    let (own, is_on_time) = tokio::join!(biased; own, pulse::runs_on_time(context));
    let Some(own) = own.filter(|&it| it < limit && is_on_time) else { return false };
    // What held the leader up may have held up all, and be over.
    let far = 2 * (own + context.pace.stretch(MARGIN));
    to_beat.is_none() || reach::time(context, vec![leader], far).await == Some(far)
}

fn follows(context: &Context, voter: &Voter, leader: Vote) -> bool {
    voter.log.vote() == Some(leader)
        && context.awaited() == Some(leader.leader_id.node_id)
        && campaign::may_stand(context, voter)
}

/// It needs no more of the log than most voters have, as in any election. If it has less, it passes the offer on.
async fn take_over(context: &Context, voter: &Voter, leader: Vote, to_beat: Option<Duration>) {
    for round in 0..CANVASSES_MAX {
        // Over a failing link the hand-over is not worth waiting for.
        if round > 0 || to_beat.is_none() {
            sleep(context.pace.heartbeat * HAND_OVER_WAIT).await;
        }
        if !follows(context, voter, leader) {
            return;
        }
        match campaign::would_win_on_offer(context, voter).await {
            Ok(()) if follows(context, voter, leader) => {
                tracing::info!("standing for election, as the leader has asked");
                _ = voter
                    .raft
                    .handle_transfer_leader(TransferLeaderRequest::new(leader, context.link.id(), None))
                    .await;
                return;
            }
            Ok(()) => return,
            Err(mut newer) => {
                newer.retain(|&it| it != leader.leader_id.node_id);
                newer.truncate(VOTERS_ASKED);
                tokio::spawn(context.survey::<bool>(&newer, &Request::Offer { leader, to_beat }).count());
            }
        }
    }
}
