//! Input that this box has stored, and the log has yet to list. A file may take any time to store, so a sweep cannot tell
//! its first objects from orphans by their age. It asks the boxes instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, future, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_model::{NodeId, ObjectId};
use xorcast_net::{Class, Link};

use crate::confirm::ROLL_CALLS_MAX;
use crate::keeper::{reply, serve_typed};
use crate::{HAS_HOLDS, HELD, Vault};

/// A box that is silent for longer loses only its file's progress: the log refuses what has been swept.
const ANSWER_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Holds(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    last_hold: u64,
    open: BTreeSet<u64>,
    /// Those of them whose input is not on its way.
    resting: BTreeSet<u64>,
    /// With the last hold that had begun when each put did, and the time of the oldest word that a keeper may have given.
    puts: BTreeMap<ObjectId, (u64, Instant)>,
}

/// While it lives, no box sweeps the input that this box has put since it began.
#[must_use]
pub struct Hold(Holds, u64);

impl Hold {
    /// Its input now waits for a client, who may never come. So no window waits for it.
    pub fn resting(self) -> Self {
        self.0.0.lock().resting.insert(self.1);
        self
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock();
        state.open.remove(&self.1);
        state.resting.remove(&self.1);
        let oldest = state.open.first().copied().unwrap_or(u64::MAX);
        state.puts.retain(|_, &mut (last_hold, _)| last_hold >= oldest);
    }
}

impl Holds {
    pub fn serve(&self, link: &Link) {
        let holds = self.clone();
        serve_typed(link, HELD, move |()| future::ready(Vec::from_iter(holds.0.lock().puts.keys().copied())));
        let holds = self.clone();
        serve_typed(link, HAS_HOLDS, move |()| future::ready(holds.has_input_on_its_way()));
    }

    fn has_input_on_its_way(&self) -> bool {
        let state = self.0.lock();
        state.open.len() > state.resting.len()
    }

    pub fn note_put(&self, id: ObjectId) {
        let state = &mut *self.0.lock();
        if !state.open.is_empty() {
            state.puts.insert(id, (state.last_hold, Instant::now()));
        }
    }

    /// The first other box has just answered. Until then the object may only have been queueing. After long, this box may
    /// instead have been paused, and the answer be old.
    pub fn note_first_answer(&self, id: ObjectId) {
        const QUEUEING_MAX: Duration = Duration::from_secs(5);
        if let Some((_, at)) = self.0.lock().puts.get_mut(&id).filter(|(_, at)| at.elapsed() < QUEUEING_MAX) {
            *at = Instant::now();
        }
    }

    /// Since the first other box confirmed a held object.
    pub fn age(&self, id: ObjectId) -> Option<Duration> {
        self.0.lock().puts.get(&id).map(|(_, began)| began.elapsed())
    }
}

/// As their answers come, the boxes that say that they have no input on its way to the log, from its parsing on.
pub fn idle_among(link: &Link, boxes: &[NodeId]) -> impl Stream<Item = NodeId> + Send + use<> {
    let answers = link.multicall_by_segment(boxes, HAS_HOLDS, Class::Control, Bytes::new());
    answers.filter_map(|(node, answer)| future::ready(matches!(reply(answer), Ok(false)).then_some(node)))
}

impl Vault {
    /// Take one before a file's first put, and keep it until the file is listed or given up.
    pub fn hold_puts(&self) -> Hold {
        let state = &mut *self.0.holds.0.lock();
        state.last_hold += 1;
        state.open.insert(state.last_hold);
        Hold(self.0.holds.clone(), state.last_hold)
    }

    /// What the boxes that answer are still on their way to the log with.
    pub async fn held_anywhere(&self) -> BTreeSet<ObjectId> {
        let link = &self.0.link;
        let ask = async |node| {
            let call = link.call(node, HELD, Class::Control, Bytes::new());
            reply::<Vec<ObjectId>>(self.while_up(node, ANSWER_WAIT.mul_f64(link.slowness()), call).await?).ok()
        };
        let calls: Vec<_> = link.grid().nodes().map(ask).collect();
        let answers = stream::iter(calls).buffer_unordered(ROLL_CALLS_MAX).filter_map(future::ready);
        answers.flat_map(stream::iter).collect().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_first_answer_that_was_long_in_coming_does_not_pass_for_fresh() {
        for (waited_ms, age_ms) in [(4_900, 0), (5_100, 5_100)] {
            let (holds, id) = (Holds::default(), ObjectId(1));
            holds.0.lock().open.insert(0);
            holds.note_put(id);
            tokio::time::sleep(Duration::from_millis(waited_ms)).await;
            holds.note_first_answer(id);
            assert_eq!(holds.age(id), Some(Duration::from_millis(age_ms)));
        }
    }
}
