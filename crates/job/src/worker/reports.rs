//! On a wide grid, tasks report through their wave's delegate, so that the coordinator is called for cells and not for boxes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use xorcast_model::NodeId;
use xorcast_model::motion::Motion;
use xorcast_net::{Class, Link};

use super::Shared;
use crate::protocol::*;

/// Such tasks all get their last rows at once, and so end at about the same time.
const GATHERING_TIME: Duration = Duration::from_millis(50);
const TRIES: u32 = 5;
const PAUSE: Duration = Duration::from_millis(300);

type Waiting = ((NodeId, TaskEnded), oneshot::Sender<Outcome<()>>);

/// By coordinator. Each report's task is waiting for it to arrive.
#[derive(Default)]
pub struct Outbox(Mutex<BTreeMap<NodeId, Vec<Waiting>>>, Motion);

pub async fn send(link: &Link, coordinator: NodeId, delegate: Option<NodeId>, ended: TaskEnded) {
    let request = PassOn { coordinator, ended };
    if let Some(delegate) = delegate
        && let Some(Ok(())) = link.unless_stalled(0, call(link, delegate, Class::Control, &request)).await
    {
        return;
    }
    let request = TasksEnded(vec![(link.id(), request.ended)]);
    for _ in 0..TRIES {
        match call(link, coordinator, Class::Control, &request).await {
            Ok(()) => break,
            Err(_) => sleep(PAUSE).await,
        }
    }
}

pub async fn pass_on(worker: Arc<Shared>, from: NodeId, PassOn { coordinator, ended }: PassOn) -> Outcome<()> {
    let (tell, told) = oneshot::channel();
    let is_first = {
        let mut outbox = worker.outbox.0.lock();
        let waiting = outbox.entry(coordinator).or_default();
        waiting.push(((from, ended), tell));
        waiting.len() == 1
    };
    if is_first {
        worker.spawn(worker.outbox.1.scope(flush(worker.clone(), coordinator)));
    }
    worker.outbox.1.carry(told).await.map_err(|_| Failure::of_box("the box is shutting down"))?
}

async fn flush(worker: Arc<Shared>, coordinator: NodeId) {
    sleep(GATHERING_TIME).await;
    let waiting = worker.outbox.0.lock().remove(&coordinator).unwrap_or_default();
    let (reports, senders): (_, Vec<_>) = waiting.into_iter().unzip();
    let (link, request) = (&worker.env.link, TasksEnded(reports));
    let outcome = link.unless_hung(call(link, coordinator, Class::Control, &request)).await;
    let outcome = outcome.unwrap_or_else(|| Err(Failure::stalled()));
    senders.into_iter().for_each(|sender| _ = sender.send(outcome.clone()));
}
