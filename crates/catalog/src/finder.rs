//! Keeps track of who leads. A new leader tells every box, and a box that knows of none asks around.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::message::{Reign, Report, Request};
use crate::raft::record;
use crate::shared::Shared;

/// Present on every box that has ever heard from a leader. Any one of them stops a second cluster being founded.
/// It holds [`Shared::voters_changed_at`].
const JOINED_FILE: &str = "catalog/joined";
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn recall_cluster(shared: &Shared) -> io::Result<()> {
    let mut joined = record::read_or_empty(&*shared.disk, JOINED_FILE).await?;
    let has_heard = shared.knows_of_a_cluster.fetch_or(!joined.is_empty(), Ordering::Relaxed);
    if let Some(content) = record::take(&mut joined)?.filter(|_| !has_heard) {
        shared.voters_changed_at.send_replace(record::decode(&content)?);
    }
    Ok(())
}

/// Takes a leader's own word, unless a later one is known and alive.
pub fn accept(shared: &Shared, reign: Reign) {
    let known = &mut *shared.reign.lock();
    if shared.leader.borrow().is_none() || known.as_ref().is_none_or(|known| known.term <= reign.term) {
        shared.leader.send_if_modified(|leader| leader.replace(reign.leader) != Some(reign.leader));
        shared.knows_of_a_cluster.store(true, Ordering::Relaxed);
        // It moves back only after a forced recovery that lost entries.
        let changed_at = reign.voters_changed_at;
        shared.voters_changed_at.send_if_modified(|known| std::mem::replace(known, changed_at) != changed_at);
        *known = Some(reign);
    }
}

pub fn forget(shared: &Shared, node: NodeId) {
    shared.leader.send_if_modified(|leader| leader.take_if(|leader| *leader == node).is_some());
}

pub async fn follow(shared: Arc<Shared>) {
    let (mut leader, mut health) = (shared.leader.subscribe(), shared.link.health());
    let mut pause = FIRST_PAUSE;
    let (mut voters_changed_at, mut recorded) = (shared.voters_changed_at.subscribe(), None);
    loop {
        let known = *leader.borrow_and_update();
        match known {
            Some(node) if node != shared.link.id() && !shared.link.is_up(node) => forget(&shared, node),
            Some(_) => {
                pause = FIRST_PAUSE;
                let at = *voters_changed_at.borrow_and_update();
                if recorded != Some(at) && shared.disk.put(JOINED_FILE, record::frame(wire::encode(&at))).await.is_ok()
                {
                    recorded = Some(at);
                }
                tokio::select! { biased;
                    _ = voters_changed_at.changed() => {}
                    _ = leader.changed() => {}
                    Ok(()) = health.changed() => {}
                }
            }
            None => {
                let search = async {
                    ask_around(&shared).await;
                    sleep(pause).await;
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

/// Asks the last leader, a voter and, in case all voters have changed since, any box.
async fn ask_around(shared: &Shared) {
    let reign = shared.reign.lock().clone();
    let mut asked = Vec::from_iter(reign.as_ref().map(|reign| reign.leader));
    let voters = reign.map_or_else(|| shared.founders(), |reign| reign.voters);
    asked.extend(voters.into_iter().filter(|&node| shared.link.is_up(node)).choose(&mut *shared.rng.lock()));
    asked.extend(shared.link.grid().nodes().choose(&mut *shared.rng.lock()));
    asked.retain(|&node| shared.link.is_up(node));
    asked.sort();
    asked.dedup();
    let verify = async |(from, report): (NodeId, Report)| {
        let hearsay = report.reign.filter(|reign| shared.link.is_up(reign.leader))?;
        if hearsay.leader == from {
            return Some(hearsay);
        }
        let report: Report = shared.call(hearsay.leader, Class::Control, &Request::Report).await.ok()?;
        report.reign.filter(|reign| reign.leader == hearsay.leader)
    };
    let verified = shared.survey(&asked, &Request::Report).filter_map(verify);
    if let Ok(Some(reign)) = timeout(ASK_TIMEOUT, pin!(verified).next()).await {
        accept(shared, reign);
    }
}
