//! Boxes that are up, but that the job leaves out for a while because they lagged or failed.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::NodeId;

/// It doubles each time, so a passing hiccup costs a box one wave and lasting slowness costs the job little.
const FIRST_SPELL: Duration = Duration::from_millis(1000);
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub struct Bench(BTreeMap<NodeId, (Instant, u32)>);

impl Bench {
    pub fn add(&mut self, node: NodeId, doublings: u32, now: Instant) {
        let (until, doubled) = self.0.entry(node).or_insert((now, 0));
        if *until <= now || doublings > *doubled {
            *doubled = (*doubled).max(doublings);
            *until = now + FIRST_SPELL * (1 << (*doubled).min(DOUBLINGS_MAX));
            *doubled += 1;
        }
    }

    pub fn has(&self, node: NodeId, now: Instant) -> bool {
        self.0.get(&node).is_some_and(|&(until, _)| now < until)
    }
}
