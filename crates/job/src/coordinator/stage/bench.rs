//! Boxes that are up, but that the job leaves out for a while because they lagged or failed.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::NodeId;

/// Each spell is longer than the last, so a passing hiccup costs a box a few waves and lasting slowness costs the job little.
const GROWTH: u32 = 4;
const SPELL_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Offence {
    /// It was late with its count. That costs it only the first wave, as the second has time to wait and see.
    Uncounted,
    /// Its cell went on without it and several others, which suggests a common and passing cause.
    Late,
    /// It fell behind by itself, or could not do a task.
    Slow,
}

/// When each box's latest spell ends, and how long it was.
#[derive(Default)]
pub struct Bench(BTreeMap<NodeId, (Instant, Duration)>);

impl Bench {
    pub fn add(&mut self, node: NodeId, offence: Offence, now: Instant) {
        let least = Duration::from_millis(match offence {
            Offence::Uncounted => 50,
            Offence::Late => 1500,
            Offence::Slow => 6000,
        });
        let (until, spell) = self.0.entry(node).or_insert((now, Duration::ZERO));
        // A box that fails its second chance would otherwise be back for the last wave, where nothing hides the wait.
        let is_relapse = *until <= now && !spell.is_zero();
        *spell = (least.max(*spell) * if is_relapse { GROWTH } else { 1 }).min(SPELL_MAX);
        *until = now + *spell;
    }

    pub fn has(&self, node: NodeId, now: Instant) -> bool {
        self.0.get(&node).is_some_and(|&(until, _)| now < until)
    }
}
