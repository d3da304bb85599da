//! Has the reducers store the results that they have held back, once the shuffle no longer needs the air.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use xorcast_model::engine::TokenRange;
use xorcast_model::{NodeId, OutputPart};
use xorcast_net::{Class, Link};

use crate::protocol::*;

/// One is sent while the other is written.
const STORES_PER_BOX_MAX: usize = 2;
/// The last boxes are given up on when none has stored anything for this long, beyond the time that their bytes and
/// their peers' took. It grows with each setback, so work that is slow everywhere still ends.
const PATIENCE: Duration = Duration::from_secs(3);
/// A copy may cross the air more than once, and other traffic shares it.
const AIRTIME_FACTOR: f64 = 4.0;

pub struct Part {
    pub ranges: Vec<TokenRange>,
    pub held: Held,
}

/// Returns every part, with where it is now stored or why it is not.
pub async fn make(
    link: &Link,
    stage: StageRef,
    parts: Vec<Part>,
    setbacks: u32,
) -> Vec<(Part, Outcome<Vec<OutputPart>>)> {
    let store = |number: usize| {
        let (node, request) = (parts[number].held.node, Store { stage, ranges: parts[number].ranges.clone() });
        async move {
            let began = Instant::now();
            (number, call(link, node, Class::Control, &request).await, began.elapsed())
        }
    };
    let mut queues = BTreeMap::<NodeId, Vec<usize>>::new();
    parts.iter().enumerate().for_each(|(number, part)| queues.entry(part.held.node).or_default().push(number));
    let (mut stores, mut under_way) = (FuturesUnordered::new(), BTreeMap::<NodeId, Vec<usize>>::new());
    for (&node, queue) in &mut queues {
        let first = queue.split_off(queue.len().saturating_sub(STORES_PER_BOX_MAX));
        stores.extend(first.iter().map(|&number| store(number)));
        under_way.insert(node, first);
    }

    let mut outcomes = vec![Err(Failure::of_box("boxes keep failing to store their results")); parts.len()];
    let mut slowest = Duration::ZERO;
    while !under_way.is_empty() {
        let airtime: Duration = under_way.values().flatten().map(|&number| airtime(link, parts[number].held)).sum();
        let patience = (PATIENCE + airtime.mul_f64(AIRTIME_FACTOR) + slowest * 2) * (1 + setbacks);
        // While most boxes are at it, the work is slow and not the box.
        let is_general = under_way.len() > 1 && under_way.len() * 2 > queues.len();
        let next = timeout(if is_general { patience * 10 } else { patience }, stores.next()).await;
        let Ok(Some((number, outcome, took))) = next else { break };
        let node = parts[number].held.node;
        let (queue, own) = (queues.entry(node).or_default(), under_way.entry(node).or_default());
        own.retain(|&other| other != number);
        if outcome.is_ok() {
            slowest = slowest.max(took);
            own.extend(queue.pop().inspect(|&next| stores.push(store(next))));
        }
        under_way.retain(|_, own| !own.is_empty());
        outcomes[number] = outcome;
    }
    drop(stores);
    parts.into_iter().zip(outcomes).collect()
}

fn airtime(link: &Link, held: Held) -> Duration {
    link.airtime(link.grid().segment_of(held.node), held.bytes)
}
