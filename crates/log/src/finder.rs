//! Keeps track of who leads. A new leader tells every box, and a box that knows of none asks around.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use xorcast_model::NodeId;
use xorcast_net::Class;

use crate::context::Context;
use crate::message::{LeaderInfo, Report, Request};
use crate::releases;

/// For boxes that missed the first announcement, and have had no reason to ask.
pub const ANNOUNCE_EVERY: Duration = Duration::from_secs(10);
/// An idle box would otherwise go on naming a leader that is up, but has restarted or stepped down.
const SILENCE_MAX: Duration = Duration::from_secs(12);
/// From when a leader is found down. Until then there is nobody to find, and its successor then tells every box.
const ELECTION: Duration = Duration::from_millis(700);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

/// Takes a leader's own word, unless a later one is known and alive.
pub fn accept(context: &Context, info: LeaderInfo) {
    context.last_leader.send_if_modified(|known| {
        let is_latest = known.as_ref().is_none_or(|known| known.applied.leader_id <= info.applied.leader_id);
        if !is_latest && context.leader.borrow().is_some() {
            return false;
        }
        releases::follow(context, &info);
        let serving = info.obstacle().is_none().then_some(info.leader);
        context.leader.send_if_modified(|leader| std::mem::replace(leader, serving) != serving);
        *context.obstacle_found.lock() = None;
        *context.obstacle_heard.lock() = info.obstacle();
        *known = Some(info);
        true
    });
}

pub fn forget(context: &Context, node: NodeId) {
    context.leader.send_if_modified(|leader| leader.take_if(|leader| *leader == node).is_some());
}

pub async fn follow(context: &Context) -> ! {
    let (mut leader, mut health) = (context.leader.subscribe(), context.link.health());
    let (mut announcements, mut pause) = (context.last_leader.subscribe(), FIRST_PAUSE);
    loop {
        let known = *leader.borrow_and_update();
        match known {
            Some(node) if node != context.link.id() && !context.link.is_up(node) => {
                forget(context, node);
                tokio::select! { biased;
                    _ = leader.wait_for(Option::is_some) => {}
                    Ok(_) = health.wait_for(|it| !it.down.contains(&node)), if context.link.grid().members.contains_key(&node) => {}
                    () = sleep(context.pace.stretch(ELECTION) + context.pace.search) => {}
                }
            }
            Some(node) => {
                pause = FIRST_PAUSE;
                tokio::select! { biased;
                    _ = leader.changed() => {}
                    Ok(()) = health.changed() => {}
                    heard = timeout(context.pace.stretch(SILENCE_MAX), announcements.changed()) => {
                        if heard.is_err() {
                            verify_leader(context, node).await;
                        }
                    }
                }
            }
            None => {
                let search = async {
                    ask_around(context).await;
                    sleep(context.pace.stretch(pause)).await;
                };
                tokio::select! { biased;
                    _ = leader.changed() => {}
                    () = search => {}
                }
                pause = PAUSE_MAX.min(pause * 2);
            }
        }
    }
}

async fn verify_leader(context: &Context, node: NodeId) {
    let report =
        context.call_within::<Report>(context.pace.stretch(ASK_TIMEOUT), node, Class::Control, &Request::Report).await;
    if report.is_ok_and(|report| report.own_leadership(node).is_none_or(|info| info.obstacle().is_some())) {
        forget(context, node);
    }
}

/// Asks the last leader, a voter and, in case all voters have changed since, any box.
async fn ask_around(context: &Context) {
    let last = context.last_leader.borrow().clone();
    let mut asked = Vec::from_iter(last.as_ref().map(|last| last.leader));
    let voters = last.map_or_else(|| context.founders(), |last| last.voters);
    let voter = voters.into_iter().filter(|&node| context.link.is_up(node)).choose(&mut *context.rng.lock());
    let voter = voter.or_else(|| context.first_box_up());
    asked.extend(voter);
    asked.extend(context.link.grid().nodes().choose(&mut *context.rng.lock()));
    asked.retain(|&node| context.link.is_up(node));
    asked.sort();
    asked.dedup();
    let verify = async |(from, report): (NodeId, Report)| {
        if Some(from) == voter {
            *context.obstacle_heard.lock() = report.obstacle;
        }
        let hearsay = report.leader.filter(|info| context.link.is_up(info.leader))?;
        if hearsay.leader == from {
            return Some(hearsay);
        }
        let report: Report = context.call(hearsay.leader, Class::Control, &Request::Report).await.ok()?;
        report.leader.filter(|info| info.leader == hearsay.leader)
    };
    let verified = context.survey(&asked, &Request::Report).filter_map(verify);
    if let Ok(Some(info)) = timeout(context.pace.stretch(ASK_TIMEOUT), pin!(verified).next()).await {
        accept(context, info);
    }
}
