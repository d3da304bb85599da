//! The leader has keepers restore what its surveys find short, and lists the new places.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use xorcast_catalog::{Command, Leadership, Owner, Sealing, input};
use xorcast_model::{Object, SegmentId};
use xorcast_net::Urgency;

use super::queue::{Queue, Task};
use crate::{Node, Result};

const JOB_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Repairs {
    pub queue: Mutex<Queue>,
    pub surveyed: Notify,
    pub lost_manifests: super::sealing::Lost,
}

pub(super) async fn run(node: &Node, lead: &Leadership, repairs: &Repairs) {
    let (mut running, mut busy_since) = (FuturesUnordered::new(), None);
    loop {
        let (now, is_idle) = (Instant::now(), repairs.queue.lock().is_empty());
        busy_since = (!is_idle && super::has_running_jobs(lead)).then(|| busy_since.unwrap_or(now));
        let next = repairs.queue.lock().take(busy_since.map(|since| now - since), now);
        let due = match next {
            Ok(task) => {
                running.push(async move { (Urgency::Background.scope(restore(node, lead, &task)).await, task) });
                continue;
            }
            Err(due) => due.into_iter().fold(now + JOB_POLL_INTERVAL, Instant::min),
        };
        tokio::select! { biased;
            Some((outcome, task)) = running.next() => {
                if let Err(error) = &outcome {
                    tracing::warn!(owner = ?task.owner, %error, "cannot restore an object's redundancy");
                }
                repairs.queue.lock().end(&task, outcome.is_err(), Instant::now());
            }
            () = repairs.surveyed.notified() => {}
            () = sleep_until(due), if !is_idle => {}
        }
    }
}

/// A keeper fetches the object, and then sends packs that add up to no more than it.
pub(super) fn airtime(node: &Node, segment: Option<SegmentId>, object: &Object) -> Duration {
    node.link.airtime(segment, 2 * object.bytes)
}

async fn restore(node: &Node, lead: &Leadership, Task { owner, object, lost, far, segment, .. }: &Task) -> Result<()> {
    // It may have expired since the survey.
    if !lead.state(|state| state.unlisted(&[object.id]).is_empty()) {
        return Ok(());
    }
    let Some(lost) = lost else {
        let (&Owner::Manifest { id, .. }, &Some(segment)) = (owner, segment) else { return Ok(()) };
        let mended = super::steward::mend_on(node, segment, id).await?;
        return Ok(lead.propose(input::Command::Sealing(Sealing::Mend(mended)).into()).await.map(drop)?);
    };
    let (protection, s) = (super::protection_of(owner), node.least_faults_max());
    let new = node.vault.restore_by_keeper(object, protection, *far, s, lost).await?;
    tracing::debug!(?owner, has_moved = new != *object, "restored");
    if new != *object {
        lead.propose(Command::ReplaceObject { owner: owner.clone(), old: object.clone(), new }).await?;
    }
    Ok(())
}
