//! The order of one box's bulk work: by urgency, and then in turns.

use std::collections::VecDeque;

use super::frame::FULL_FRAME_BYTES;
use super::schedule::Work;
use crate::Urgency;

/// While more urgent work waits, the rest gets one part of the air in this many. So it ends, and its calls stay alive.
pub const YIELDING_ONE_IN: i64 = 12;
/// Urgent work that is shorter than this never waits for the rest.
const HEAD_START_BYTES: i64 = 32 * FULL_FRAME_BYTES as i64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BulkLane {
    /// Another segment has already set airtime aside for it.
    Awaited,
    Credit,
    Calls,
    /// One after another, since every receiver must find room for all that the segment's boxes have begun.
    Multicast,
    Spray,
}

/// The two lanes of a pair take turns. The pairs get equal bytes, or a spray would take a whole slot for each short call.
const PAIRS: [[BulkLane; 2]; 2] = [[BulkLane::Credit, BulkLane::Calls], [BulkLane::Multicast, BulkLane::Spray]];

/// The work of one urgency.
#[derive(Default)]
struct Tier {
    lanes: [VecDeque<Work>; 5],
    /// For each pair, which lane went last.
    turns: [usize; 2],
    /// What each pair has had since both have had work.
    spent_bytes: [i64; 2],
    /// The pair of the latest work.
    serving: Option<usize>,
    /// What it has had beyond its part, since it and a less urgent tier have both had work.
    ahead_bytes: i64,
}

impl Tier {
    fn has_work(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.is_empty())
    }

    fn pop(&mut self) -> Option<Work> {
        self.serving = None;
        if let Some(work) = self.lanes[BulkLane::Awaited as usize].pop_front() {
            return Some(work);
        }
        let has_work = PAIRS.map(|pair| pair.iter().any(|&lane| !self.lanes[lane as usize].is_empty()));
        if has_work.contains(&false) {
            self.spent_bytes = [0; 2];
        }
        let pair = (0..PAIRS.len()).filter(|&pair| has_work[pair]).min_by_key(|&pair| self.spent_bytes[pair])?;
        self.serving = Some(pair);
        (0..2).find_map(|_| {
            self.turns[pair] ^= 1;
            self.lanes[PAIRS[pair][self.turns[pair]] as usize].pop_front()
        })
    }
}

#[derive(Default)]
pub struct Bulk {
    tiers: [Tier; Urgency::ALL.len()],
    /// The tier of the latest work.
    serving: usize,
}

impl Bulk {
    pub fn lane(&mut self, lane: BulkLane, urgency: Urgency) -> &mut VecDeque<Work> {
        &mut self.tiers[urgency as usize].lanes[lane as usize]
    }

    pub fn pop(&mut self) -> Option<Work> {
        let has_work = self.tiers.each_ref().map(Tier::has_work);
        for (rank, tier) in self.tiers.iter_mut().enumerate() {
            if !has_work[rank] || !has_work[rank + 1..].contains(&true) {
                tier.ahead_bytes = 0;
            }
        }
        self.serving = self.tiers.iter().position(|tier| tier.has_work() && tier.ahead_bytes < HEAD_START_BYTES)?;
        self.tiers[self.serving].pop()
    }

    /// Says what the latest work has cost.
    pub fn charge(&mut self, bytes: i64) {
        self.tiers[..self.serving].iter_mut().for_each(|tier| tier.ahead_bytes -= (YIELDING_ONE_IN - 1) * bytes);
        let tier = &mut self.tiers[self.serving];
        tier.ahead_bytes += bytes;
        tier.serving.inspect(|&pair| tier.spent_bytes[pair] += bytes);
    }

    /// Most urgent first.
    pub fn iter(&self) -> impl Iterator<Item = (Urgency, Work)> + '_ {
        let tiers = Urgency::ALL.into_iter().zip(&self.tiers);
        tiers.flat_map(|(urgency, tier)| tier.lanes.iter().flatten().map(move |&work| (urgency, work)))
    }
}
