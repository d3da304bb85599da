//! Flow control for a whole segment: a calendar of airtime, of which every box keeps a copy.
//!
//! A box with something to send multicasts a claim for the next free slot, a few milliseconds long, and sends when
//! the slot comes. Everyone adds the claims that they hear to their copy. Bytes that could not wait, and bytes that
//! came from other segments unasked, are booked with the next claim. So the boxes together keep to the share, whoever
//! is slow or dead, and loss has no bearing on the rate.
//!
//! Claims are entered at the time when they were made, not heard, so the copies agree even if a box reads them late.
//! The difference between those two times is the queueing delay. It matters only when the wire gives us less than
//! our share: the boxes then book more time for each byte, until the queue is short again.

use rustc_hash::FxHashMap;
use xorcast_model::NodeId;

use super::clock::Time;
use super::frame::{Claim, FULL_FRAME_BYTES};

type Micros = i64;

/// The rest of the share lets the queue drain after a burst.
const SHARE_USED: f64 = 0.99;
/// How long the busy boxes take to have one slot each.
const ROUND: Micros = 40_000;
const SLOT_MAX: Micros = 8_000;
/// Slots open this early, so that the wire stays busy when a sender wakes late.
const LEAD: Micros = 10_000;
/// No slot opens before claims made at the same moment have had time to arrive.
const LISTEN: Micros = 3_000;
/// Claims closer than this are ordered by their boxes' numbers.
const TIE: Micros = 1_500;
/// A box that has not claimed for this long is not busy.
const IDLE: Micros = 150_000;
/// Unbooked airtime is announced, and unused airtime forgotten, beyond this.
const SLACK_BYTES: i64 = 8_000;
/// Clocks may differ in pace by one part in this many.
const CLOCK_DRIFT: Micros = 5_000;

const SOUNDING_INTERVAL: Micros = 25_000;
const STEERING_INTERVAL: Micros = 100_000;
const DELAY_TARGET: Micros = 15_000;
const STRETCH_MAX: f64 = 10.0;

struct Slot {
    claimed_at: Micros,
    starts_at: Micros,
    bytes: i64,
}

struct Neighbour {
    /// Our clock less theirs, for the quickest claim so far.
    offset: Micros,
    claimed_at: Micros,
    total: u32,
    busy_until: Micros,
}

/// What a box would like to send.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub bytes: usize,
    /// How much of it is control traffic, which may take longer slots.
    pub control_bytes: usize,
    /// The cost of one claim, which is high where multicast fails.
    pub claim_bytes: usize,
}

pub struct Calendar {
    me: NodeId,
    bytes_per_micro: f64,
    boxes: i64,
    full_until: Micros,
    neighbours: FxHashMap<NodeId, Neighbour>,
    slot: Option<Slot>,
    /// The bytes of all our slots that have opened. Less our cost so far, it is what we may still send.
    paid_bytes: i64,
    total: u32,
    claimed_at: Micros,
    slot_opened_at: Micros,
    /// The longest slot that we may claim. It starts short, in case all boxes start at once.
    slot_micros: Micros,
    /// A small allowance for sending without a slot, and when it was last topped up.
    spare: (f64, Micros),
    stretch: f64,
    least_delay: Option<Micros>,
    steered_at: Micros,
}

fn micros(time: Time) -> Micros {
    time.as_micros() as Micros
}

impl Calendar {
    pub fn new(me: NodeId, share_bits_per_second: u64, boxes: usize) -> Self {
        let mut calendar = Self {
            me,
            bytes_per_micro: 0.0,
            boxes: 0,
            full_until: 0,
            neighbours: FxHashMap::default(),
            slot: None,
            paid_bytes: 0,
            total: 0,
            claimed_at: -IDLE,
            slot_opened_at: -IDLE,
            slot_micros: 0,
            spare: (f64::MAX, 0),
            stretch: 1.0,
            least_delay: None,
            steered_at: 0,
        };
        calendar.reconfigure(share_bits_per_second, boxes);
        calendar
    }

    pub fn reconfigure(&mut self, share_bits_per_second: u64, boxes: usize) {
        self.bytes_per_micro = share_bits_per_second as f64 * SHARE_USED / 8e6;
        self.boxes = boxes as i64;
    }

    pub fn forget(&mut self, node: NodeId) {
        self.neighbours.remove(&node);
    }

    fn bytes_in(&self, time: Micros) -> i64 {
        (time as f64 * self.bytes_per_micro / self.stretch) as i64
    }

    /// What this box can expect to send, or to have sent to it, in one turn.
    pub fn slot_bytes(&self) -> usize {
        self.bytes_in(self.slot_micros).max(2 * FULL_FRAME_BYTES as i64) as usize
    }

    /// Enters a neighbour's claim. `sounding` says that its delay is a fair measure of the queue.
    pub fn hear(&mut self, now: Time, from: NodeId, claim: Claim, sounding: bool) {
        let (now, airtime) = (micros(now), Micros::from(claim.airtime));
        let their_clock = claim.at.min(1 << 60) as Micros;
        let neighbour = self.neighbours.entry(from).or_insert(Neighbour {
            offset: now - their_clock,
            claimed_at: their_clock,
            total: claim.total.wrapping_sub(claim.airtime),
            busy_until: 0,
        });
        let (elapsed, unheard) = (their_clock - neighbour.claimed_at, claim.total.wrapping_sub(neighbour.total));
        if elapsed < 0 || (unheard as i32) < 0 {
            return;
        }
        neighbour.offset = (neighbour.offset + elapsed / CLOCK_DRIFT).min(now - their_clock);
        (neighbour.claimed_at, neighbour.total) = (their_clock, claim.total);
        let at = their_clock + neighbour.offset;
        if airtime > 0 {
            neighbour.busy_until = at + IDLE;
        }
        // What we missed long ago has long been sent.
        let booked = if elapsed < 3 * IDLE { Micros::from(unheard).min(airtime + ROUND) } else { airtime };

        // A copy that is far fuller than the others would starve its box.
        let excess = self.full_until - at - Micros::from(claim.ahead) - ROUND;
        self.full_until = (self.full_until - excess.max(0) / 8).max(at) + booked;
        if let Some(slot) = &mut self.slot {
            let tied = (at - slot.claimed_at).abs() < TIE;
            if if tied { from < self.me } else { at < slot.claimed_at } {
                slot.starts_at += booked;
            }
        }
        if sounding {
            self.least_delay = Some(self.least_delay.map_or(now - at, |least| least.min(now - at)));
        }
        self.steer(now);
    }

    /// Uses the least delay of an interval, since a busy processor only ever adds to it.
    fn steer(&mut self, now: Micros) {
        let elapsed = now - self.steered_at;
        if elapsed < STEERING_INTERVAL {
            return;
        }
        self.steered_at = now;
        if let Some(delay) = self.least_delay.take().filter(|_| elapsed < 2 * STEERING_INTERVAL) {
            let error = (delay - DELAY_TARGET).min(ROUND) as f64 / STEERING_INTERVAL as f64;
            self.stretch = (self.stretch * (1.0 + error / 2.0)).clamp(1.0, STRETCH_MAX);
        }
    }

    /// An empty claim, by which a lone sender can measure the queue.
    pub fn sound(&mut self, now: Time) -> Option<Claim> {
        let now = micros(now);
        (now - self.claimed_at >= SOUNDING_INTERVAL).then(|| self.book(now, 0))
    }

    pub fn opens_at(&self) -> Option<Time> {
        let opens_at = |slot: &Slot| (slot.starts_at - LEAD).max(slot.claimed_at + LISTEN);
        self.slot.as_ref().map(|slot| Time::from_micros(opens_at(slot) as u64))
    }

    /// How many bytes our slots allow now, given all that we have cost so far.
    pub fn allowance(&mut self, now: Time, cost_bytes: i64) -> i64 {
        if self.opens_at().is_some_and(|at| at <= now) {
            self.paid_bytes += self.slot.take().map_or(0, |slot| slot.bytes);
            self.slot_opened_at = micros(now);
        }
        self.paid_bytes - cost_bytes
    }

    /// How many bytes may go at once without a slot. If all boxes did so, they would fill a quarter of the share.
    pub fn spare_bytes(&mut self, now: Time) -> i64 {
        let (now, (spare, topped_up_at)) = (micros(now), self.spare);
        let rate = self.bytes_per_micro / (4 * self.boxes.max(4)) as f64;
        let most = (rate * 2.0 * ROUND as f64).max(FULL_FRAME_BYTES as f64);
        self.spare = ((spare + rate * (now - topped_up_at) as f64).min(most), now);
        self.spare.0 as i64
    }

    pub fn spend_spare(&mut self, bytes: i64) {
        self.spare.0 -= bytes as f64;
    }

    pub fn has_slot(&self) -> bool {
        self.slot.is_some()
    }

    /// The most that is worth counting when asking for a slot.
    pub fn demand_bytes_max(&self) -> usize {
        self.bytes_in(SLOT_MAX).max(2 * FULL_FRAME_BYTES as i64) as usize
    }

    /// Books a slot for `demand`, and any airtime that we have used without one.
    pub fn claim(&mut self, now: Time, cost_bytes: i64, demand: Demand) -> Option<Claim> {
        let now = micros(now);
        self.paid_bytes = self.paid_bytes.min(cost_bytes + SLACK_BYTES);
        let debt = (cost_bytes - self.paid_bytes).max(0);
        if demand.bytes == 0 || self.slot.is_some() {
            let overdue = debt
                > SLACK_BYTES.max(10 * demand.claim_bytes as i64) + self.slot.as_ref().map_or(0, |slot| slot.bytes);
            self.paid_bytes += if overdue { debt } else { 0 };
            return overdue.then(|| self.book(now, debt));
        }
        let busy = 1 + self.neighbours.values().filter(|neighbour| neighbour.busy_until > now).count() as i64;
        let start = ROUND / 2 / self.boxes;
        let grown = if now - self.slot_opened_at < IDLE { 2 * self.slot_micros } else { 0 };
        self.slot_micros = grown.max(start).min(ROUND / busy).min(SLOT_MAX);
        let bytes_max = self.slot_bytes().max(10 * demand.claim_bytes).max(demand.control_bytes);
        let bytes = demand.bytes.min(bytes_max) as i64;
        self.slot = Some(Slot { claimed_at: now, starts_at: self.full_until.max(now), bytes });
        self.paid_bytes += debt + demand.claim_bytes as i64;
        Some(self.book(now, debt + demand.claim_bytes as i64 + bytes))
    }

    fn book(&mut self, now: Micros, bytes: i64) -> Claim {
        let airtime = (bytes as f64 * self.stretch / self.bytes_per_micro).ceil() as u32;
        let ahead = (self.full_until - now).max(0);
        self.full_until = now + ahead + Micros::from(airtime);
        self.total = self.total.wrapping_add(airtime);
        self.claimed_at = now;
        Claim { at: now as u64, airtime, total: self.total, ahead: ahead.try_into().unwrap_or(u32::MAX) }
    }
}
