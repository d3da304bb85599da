//! A box's one memory of which others have been late, whether with a put, a fetch, a wave or a task.
//!
//! It steers the choice of whom to ask next, and neither safety nor an answer rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::NodeId;

use crate::Link;

const MEMORY: Duration = Duration::from_secs(30);
/// One hiccup makes a box late for many things at once, so reports this close together count as one.
const SPACING: Duration = Duration::from_millis(1_500);

/// A box that is late again, and has not been prompt in between, goes up by one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lateness {
    /// Something went on without it, at no cost.
    Slight,
    /// It held something up, but the cause may be elsewhere or may pass.
    Costly,
    /// It fell behind by itself, or could not do its work.
    Severe,
    Persistent,
}

impl Lateness {
    fn worse(self) -> Self {
        match self {
            Self::Slight => Self::Costly,
            Self::Costly => Self::Severe,
            Self::Severe | Self::Persistent => Self::Persistent,
        }
    }

    /// A passing hiccup costs a box a wave or two, and lasting slowness costs a job little.
    fn avoided_for(self) -> Duration {
        match self {
            Self::Slight => Duration::ZERO,
            Self::Costly => SPACING,
            Self::Severe => SPACING * 4,
            Self::Persistent => SPACING * 16,
        }
    }
}

#[derive(Default)]
pub(crate) struct Records(BTreeMap<NodeId, (Lateness, Instant)>);

impl Records {
    /// With its age.
    fn get(&self, node: NodeId, now: Instant) -> Option<(Lateness, Duration)> {
        self.0.get(&node).map(|&(lateness, at)| (lateness, now - at)).filter(|&(_, age)| age < MEMORY)
    }

    fn note(&mut self, node: NodeId, lateness: Lateness, now: Instant) {
        let lateness = match self.get(node, now) {
            Some((old, age)) if age >= SPACING => lateness.max(old.worse()),
            Some((old, _)) if old >= lateness => return,
            _ => lateness,
        };
        self.0.insert(node, (lateness, now));
    }

    fn is_avoided(&self, node: NodeId, now: Instant) -> bool {
        self.get(node, now).is_some_and(|(lateness, age)| age < lateness.avoided_for())
    }
}

impl Link {
    pub fn note_late(&self, node: NodeId, lateness: Lateness) {
        self.paces().lock().records.note(node, lateness, Instant::now());
    }

    /// For a leader whose heartbeats have stopped, which shows sooner than that it is down.
    pub fn note_silent(&self, node: NodeId) {
        self.note_late(node, Lateness::Costly);
        self.paces().lock().straggled_at.insert(node, Instant::now());
    }

    /// It has done some work in time, which clears its record.
    pub fn note_prompt(&self, node: NodeId) {
        self.paces().lock().records.0.remove(&node);
    }

    /// Whether the box has lately been at least this late. For a choice that costs nothing, such as an order.
    pub fn has_been_late(&self, node: NodeId, least: Lateness) -> bool {
        self.paces().lock().records.get(node, Instant::now()).is_some_and(|(lateness, _)| lateness >= least)
    }

    /// Whether to do without the box for now, even at some cost.
    pub fn is_avoided(&self, node: NodeId) -> bool {
        !self.keeps_pace(node) || self.paces().lock().records.is_avoided(node, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hiccup_counts_once_a_relapse_for_longer_and_all_is_forgotten_in_time() {
        let (mut records, start, node) = (Records::default(), Instant::now(), NodeId(1));
        let mut avoided_after = |ms| {
            let now = start + Duration::from_millis(ms);
            records.note(node, Lateness::Costly, now);
            (0..).find(|&s| !records.is_avoided(node, now + Duration::from_secs(s))).unwrap()
        };
        assert_eq!([0, 500, 2_000, 9_000, 34_000, 70_000].map(&mut avoided_after), [2, 1, 6, 24, 24, 2]);
    }
}
