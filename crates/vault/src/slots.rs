//! A counter for each cell, so that the chunks of all origins tile its batches evenly. Only coding gain rests on it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_coding::Layout;
use xorcast_model::{Cell, wire};
use xorcast_net::{Class, Lateness, Link};

use crate::keeper::{reply, serve_typed};
use crate::{Purpose, SLOTS, Vault, plan};

const WAIT_MAX: Duration = Duration::from_millis(250);
const COUNTERS_MAX: usize = 64;

pub fn serve(link: &Link) {
    let (me, counters) = (link.id(), Mutex::new(VecDeque::<(Purpose, u64)>::new()));
    serve_typed(link, SLOTS, move |(purpose, count): (Purpose, u32)| {
        let mut counters = counters.lock();
        let known = counters.iter().position(|counter| counter.0 == purpose).and_then(|at| counters.remove(at));
        // A box that takes over the counting must not cover the same batches again.
        let first = known.map_or_else(|| plan::hash(&(me, purpose)) >> 48, |counter| counter.1);
        counters.push_front((purpose, first + u64::from(count)));
        counters.truncate(COUNTERS_MAX);
        std::future::ready(first)
    });
}

impl Vault {
    pub(crate) async fn first_slot(&self, cell: &Cell, purpose: Purpose, chunks: u32) -> u32 {
        let link = &self.0.link;
        let counted = async {
            let &counter = cell
                .members
                .iter()
                .find(|&&node| link.keeps_pace(node) && !link.has_been_late(node, Lateness::Severe))?;
            let call = link.call(counter, SLOTS, Class::Control, wire::encode(&(purpose, chunks)));
            tokio::select! { biased;
                answer = tokio::time::timeout(WAIT_MAX, call) => reply::<u64>(answer.ok()?).ok(),
                () = link.straggles(counter) => None,
            }
        };
        let slot = counted.await.unwrap_or_else(|| self.random());
        Layout::of(cell).map_or(0, |layout| (slot % u64::from(layout.batches())) as u32)
    }
}
