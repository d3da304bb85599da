//! Flow control for a whole segment: a calendar of airtime, of which every box keeps a copy.
//!
//! A box with something to send multicasts a claim for the next free slot, a few milliseconds long, and sends when
//! the slot comes. Everyone adds the claims that they hear to their copy. Bytes that could not wait, and bytes that
//! came from other segments unasked, are booked with the next claim. So the boxes together keep to the share, whoever
//! is slow or dead, and loss has no bearing on the rate.
//!
//! Busy boxes get equal slots, unless some are spraying. Then those with the earliest sprays get slots in proportion to
//! what they have left, so that they end together, and the rest get half of an equal one.
//!
//! A box *yields* while another has more urgent work than fits its slot: it claims so seldom that all which yield get a
//! twelfth of the air.
//!
//! Control traffic that cannot go without a slot claims an `urgent` one, for which all other slots move back.
//!
//! Claims are entered at the time when they were made, not heard, so the copies agree even if a box reads them late.
//! Silence never means that the segment is free: a box without news assumes that the others go on as they said, and
//! after a while that all of them are sending.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use xorcast_model::NodeId;

use super::bulk::YIELDING_ONE_IN;
use super::clock::Time;
use super::frame::{Claim, FULL_FRAME_BYTES, Spraying};
use super::stretch::Stretch;
use super::urgent::Urgent;
use crate::Urgency;

pub type Micros = i64;

/// The rest of the share lets the queue drain after a burst.
const SHARE_USED: f64 = 0.99;
/// How long the busy boxes take to have one slot each.
const ROUND: Micros = 40_000;
const SLOT_MAX: Micros = 8_000;
const URGENT_SLOT_MAX: Micros = 2_000;
/// Less would not be worth its claim.
const SLOT_BYTES_MIN: usize = 2 * FULL_FRAME_BYTES;
/// On a larger segment, few boxes are busy at once.
pub const BUSY_BOXES_MAX: usize = 32;
/// Slots open this early, so that the wire stays busy when a sender wakes late.
const LEAD: Micros = 10_000;
/// No slot opens before claims made at the same moment have had time to arrive.
const LISTEN: Micros = 3_000;
/// Claims closer than this are ordered by their boxes' numbers.
const TIE: Micros = 1_500;
/// A box that has not claimed for this long is not busy.
const IDLE: Micros = 150_000;
/// A longer silence of all is no stall.
const STALL_MAX: Micros = 500_000;
/// While the segment is in use, its first few boxes make an empty claim this often. That gives a lone sender news,
/// and everyone a measure of the queue.
const SOUNDING_INTERVAL: Micros = 25_000;
pub const SOUNDERS: u8 = 3;
/// This many are asked when those fail.
pub const SOUNDERS_MAX: u8 = 16;
/// With no newer claim than this, we do not know who is sending.
const NEWS_AGE_MAX: Micros = 70_000;
/// Fewer may lie on both sides of a stall.
const UNHEARD_CLAIMS_MIN: u32 = 4;
/// Unbooked airtime is announced, and unused airtime forgotten, beyond this.
const SLACK_BYTES: i64 = 8_000;
/// Airtime that was used without a slot is booked no further ahead than this. No queue is as long, so the rest was
/// dropped, and to pay for it would leave the segment idle for minutes after a flood.
const DEBT_HORIZON: Micros = 500_000;
/// Clocks may differ in pace by one part in this many.
const CLOCK_DRIFT: Micros = 5_000;

struct Slot {
    claimed_at: Micros,
    starts_at: Micros,
    bytes: i64,
    /// When the boxes that want another slot will have had it.
    turn_at: Micros,
    /// When it would be our turn if every box were sending.
    blind_turn_at: Micros,
}

struct Neighbour {
    /// Our clock less theirs, for the quickest claim so far.
    offset: Micros,
    /// On their clock.
    claimed_at: Micros,
    total: u32,
    /// The start and length of its latest slot. When that opens, it will claim again if it has more to send.
    slot: Option<(Micros, Micros)>,
    spraying: Option<Spraying>,
    backlog: Option<Urgency>,
    /// It has more to send, and no silence has been put down to a stall yet.
    may_stall: bool,
}

impl Neighbour {
    /// A box is done, slow or dead only if claims from well after its slot have come through, and none of its own.
    /// One that claimed together with others cannot have known that its turn is up to a round later than it said.
    fn is_expected(&self, news_at: Micros, round: Micros) -> bool {
        self.slot.is_some_and(|(at, _)| news_at < at + round / 2 + if self.backlog.is_some() { round } else { 0 })
    }
}

/// What a box would like to send.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub bytes: usize,
    /// How much of it is control traffic, which may take longer slots.
    pub control_bytes: usize,
    /// How much of it is at least so urgent.
    pub bytes_by_urgency: [usize; Urgency::ALL.len()],
    /// The cost of one claim, which is high where multicast fails.
    pub claim_bytes: usize,
    pub spraying: Option<Spraying>,
}

impl Demand {
    /// Of the most urgent work that is left after so many bytes.
    fn urgency_after(&self, bytes: usize) -> Option<Urgency> {
        Urgency::ALL.into_iter().find(|&urgency| self.bytes_by_urgency[urgency as usize] > bytes)
    }
}

/// Other boxes have more urgent work than ours.
#[derive(Clone, Copy)]
struct Yielding {
    /// If they say no more.
    until: Micros,
    /// Those that yield, with this one.
    boxes: i64,
}

pub struct Calendar {
    me: NodeId,
    bytes_per_micro: f64,
    /// Those of the segment that are up.
    boxes: i64,
    /// On a thin link, even the least slots make a round longer than `ROUND`. Most times here then grow by this factor.
    pace: f64,
    full_until: Micros,
    neighbours: FxHashMap<NodeId, Neighbour>,
    /// When the newest claim that we have heard was made.
    news_at: Micros,
    /// Ours, for slots.
    claims_since_news: u32,
    slot: Option<Slot>,
    urgent: Urgent,
    /// All that we have booked and may use by now. Less our cost so far, it is what we may still send.
    paid_bytes: i64,
    total: u32,
    claimed_at: Micros,
    slot_opened_at: Micros,
    /// When we claimed our latest slot, and its length.
    last_slot: (Micros, Micros),
    /// While we yield, when we next look whether we may claim.
    claims_at: Option<Micros>,
    /// Since when we have always had more to send than our slot holds.
    backlog_since: Option<Micros>,
    busy_boxes: i64,
    /// A small allowance for sending without a slot, and when it was last topped up.
    spare: (f64, Micros),
    stretch: Stretch,
}

fn micros(time: Time) -> Micros {
    time.as_micros() as Micros
}

/// Our part of a round, given the sprays of the other busy boxes.
fn turn_length(own: Option<Spraying>, others: impl Iterator<Item = Spraying> + Clone, busy_boxes: i64) -> Micros {
    let (equal, all) = (ROUND / busy_boxes, others.chain(own));
    let Some(sequence) = all.clone().map(|spray| spray.sequence).min() else { return equal.min(SLOT_MAX) };
    let earliest = all.filter(|spray| spray.sequence == sequence).map(|spray| i64::from(spray.frames_left));
    let pool = ROUND - equal / 2 * (busy_boxes - earliest.clone().count() as i64);
    let own_frames = own.filter(|spray| spray.sequence == sequence).map_or(0, |spray| i64::from(spray.frames_left));
    (pool * own_frames / earliest.sum::<i64>().max(1)).max(equal / 2).min(SLOT_MAX)
}

impl Calendar {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            bytes_per_micro: 1.0,
            boxes: 1,
            pace: 1.0,
            full_until: 0,
            neighbours: FxHashMap::default(),
            news_at: -IDLE,
            claims_since_news: 0,
            slot: None,
            urgent: Urgent::default(),
            paid_bytes: 0,
            total: 0,
            claimed_at: -IDLE,
            slot_opened_at: -IDLE,
            last_slot: (-IDLE, 0),
            claims_at: None,
            backlog_since: None,
            busy_boxes: 1,
            spare: (f64::MAX, 0),
            stretch: Stretch::default(),
        }
    }

    pub fn configure(&mut self, share_bits_per_second: u64, boxes_up: usize) {
        self.bytes_per_micro = share_bits_per_second as f64 * SHARE_USED / 8e6;
        self.boxes = boxes_up as i64;
        self.suit_pace(0);
    }

    /// Without multicast a claim is dear, so slots are long. Boxes that expected short ones would keep asking for news.
    fn suit_pace(&mut self, claim_bytes: usize) {
        let slot_bytes = SLOT_BYTES_MIN.max(10 * claim_bytes);
        let least_round = ((self.boxes as usize).min(BUSY_BOXES_MAX) * slot_bytes) as f64 / self.bytes_per_micro;
        self.pace = (least_round / ROUND as f64).max(1.0);
    }

    fn paced(&self, time: Micros) -> Micros {
        (time as f64 * self.pace) as Micros
    }

    /// The controller's clock.
    fn unpaced(&self, time: Micros) -> Micros {
        (time as f64 / self.pace) as Micros
    }

    /// Whether a slot that is claimed now would have to wait for others.
    pub fn is_busy(&self, now: Time) -> bool {
        self.full_until > micros(now) + LEAD + self.paced(LISTEN)
    }

    /// How long a frame now waits on the wire, beyond what is usual.
    pub fn queue(&self, now: Time) -> Time {
        Time::from_micros(self.stretch.queue(self.unpaced(micros(now))) as u64)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.neighbours.remove(&node);
    }

    fn bytes_in(&self, time: Micros) -> usize {
        ((time as f64 * self.bytes_per_micro / self.stretch.factor()) as usize).max(SLOT_BYTES_MIN)
    }

    fn airtime_of(&self, bytes: i64) -> Micros {
        (bytes as f64 * self.stretch.factor() / self.bytes_per_micro).ceil() as Micros
    }

    /// What this box can expect to send, or to have sent to it, in one turn.
    pub fn slot_bytes(&self) -> usize {
        self.bytes_in((ROUND / self.busy_boxes).min(SLOT_MAX))
    }

    /// The most that is worth counting when asking for a slot.
    pub fn demand_bytes_max(&self) -> usize {
        if self.has_slot() && self.urgent.slot.is_some() { 0 } else { self.bytes_in(SLOT_MAX) + 1 }
    }

    /// As of our latest claim.
    pub fn is_sole_sender(&self) -> bool {
        self.busy_boxes == 1
    }

    pub fn has_slot(&self) -> bool {
        self.slot.is_some()
    }

    /// Enters a neighbour's claim. `sounding` says that its delay is a fair measure of the queue.
    ///
    /// The time that it has waited to be read is no part of that delay, so a slow box does not take the wire for slow.
    pub fn hear(&mut self, now: Time, arrived_at: Time, from: NodeId, claim: Claim, sounding: bool) {
        let (now, airtime, ahead) = (micros(now), Micros::from(claim.airtime), Micros::from(claim.ahead));
        let [round, tie, long_ago] = [ROUND, TIE, 3 * IDLE].map(|time| self.paced(time));
        let (their_clock, arrived_at) = (claim.at.min(1 << 60) as Micros, micros(arrived_at));
        let neighbour = self.neighbours.entry(from).or_insert(Neighbour {
            offset: arrived_at - their_clock,
            claimed_at: their_clock,
            total: claim.total.wrapping_sub(claim.airtime),
            slot: None,
            spraying: None,
            backlog: None,
            may_stall: false,
        });
        let (elapsed, unheard) = (their_clock - neighbour.claimed_at, claim.total.wrapping_sub(neighbour.total));
        if elapsed < 0 || elapsed < long_ago && (unheard as i32) < 0 {
            return;
        }
        neighbour.offset = (neighbour.offset + elapsed / CLOCK_DRIFT).min(arrived_at - their_clock);
        (neighbour.claimed_at, neighbour.total) = (their_clock, claim.total);
        let at = their_clock + neighbour.offset;
        self.note_news(at);
        if let Some(neighbour) = self.neighbours.get_mut(&from).filter(|_| claim.is_for_slot) {
            (neighbour.slot, neighbour.spraying) = (Some((at + ahead, airtime)), claim.spraying);
            (neighbour.backlog, neighbour.may_stall) = (claim.backlog, claim.backlog.is_some());
        }
        // What we missed long ago has long been sent.
        let booked = if elapsed < long_ago { Micros::from(unheard).min(airtime + round) } else { airtime };

        // A copy that is far fuller than the others would starve its box.
        let excess = (self.full_until - at - ahead - 2 * round).max(0);
        self.full_until = (self.full_until - excess / 8).max(at) + booked;
        let precedes = |ours: Micros| if (at - ours).abs() < tie { from < self.me } else { at < ours };
        let urgent = Micros::from(claim.urgent).min(airtime);
        if urgent > 0 && now < at + round {
            self.urgent.hear(at, urgent, precedes);
        }
        if let Some(slot) = &mut self.slot {
            // A box that wakes reads seconds of claims that precede its own, and whose slots are long past.
            let ahead_of_ours = if precedes(slot.claimed_at) { booked } else { urgent };
            slot.starts_at = (slot.starts_at + ahead_of_ours).min(self.full_until);
        }
        // A claim behind a single slot has met no queue, however long that slot lasts on a thin link.
        let queue = arrived_at - at - (SLOT_BYTES_MIN as f64 / self.bytes_per_micro) as Micros;
        if sounding && let Some(lengthening) = self.stretch.observe(self.unpaced(arrived_at), queue.max(0)) {
            self.neighbours.values_mut().for_each(|neighbour| neighbour.offset += lengthening);
        }
    }

    /// A silence of all counts against no box that had more to send. The whole segment may have been kept from running.
    fn note_news(&mut self, at: Micros) {
        let (silence, round) = (at - self.news_at, self.paced(ROUND));
        if (round / 2..self.paced(STALL_MAX)).contains(&silence) {
            let stalled = self.neighbours.values_mut().filter(|it| it.may_stall && it.is_expected(self.news_at, round));
            let stalled = Vec::from_iter(stalled);
            // Fewer fit a round even with the longest slots.
            let are_many = stalled.len() as i64 >= ROUND / SLOT_MAX;
            for it in stalled.into_iter().filter(|_| are_many) {
                (it.slot, it.may_stall) = (it.slot.map(|(start, airtime)| (start + silence, airtime)), false);
            }
        }
        if silence > 0 {
            (self.news_at, self.claims_since_news) = (at, 0);
        }
    }

    /// Our answer to a neighbour's claim, given our rank among the boxes that are up.
    pub fn sound(&mut self, now: Time, heard: Claim, rank: u8) -> Option<Claim> {
        let (now, is_sounder) = (micros(now), rank < SOUNDERS && heard.is_for_slot);
        let quiet_for = now - self.claimed_at;
        (rank < heard.asked && quiet_for >= self.paced(LISTEN)
            || is_sounder && quiet_for >= self.paced(SOUNDING_INTERVAL))
        .then(|| self.book(now, 0))
    }

    /// Claims arrive in order, so one that was made after our first shows that we have heard of all who began with us.
    fn has_news(&self, at: Micros) -> bool {
        self.boxes == 1
            || self.backlog_since.is_none_or(|since| self.news_at >= since)
                && at - self.news_at < self.paced(NEWS_AGE_MAX)
    }

    /// Several claims in a row have asked for news in vain.
    pub fn is_unheard(&self) -> bool {
        let is_long_ago = |since: Micros| self.claimed_at - since.max(self.news_at) > self.paced(2 * NEWS_AGE_MAX);
        self.boxes > 1 && self.claims_since_news >= UNHEARD_CLAIMS_MIN && self.backlog_since.is_some_and(is_long_ago)
    }

    pub fn opens_at(&self) -> Option<Time> {
        let slot = self.slot.as_ref()?;
        let turn_at = if self.has_news(slot.claimed_at) { slot.turn_at } else { slot.blind_turn_at };
        // Claims that precede ours may still be on their way.
        let unheard =
            (slot.claimed_at - self.news_at).clamp(0, self.paced(ROUND)) * (self.busy_boxes - 1) / self.busy_boxes;
        Some(self.opening(slot, turn_at, unheard))
    }

    /// From then on, a claim that we hear may open our slot, or be answered with a sounding.
    pub fn needs_news_at(&self, is_sounder: bool) -> Option<Time> {
        // The controller overshoots unless those that are asked for news answer at once.
        if self.stretch.is_wire_slow() {
            return Some(Time::ZERO);
        }
        let at_best = self.slot.as_ref().map(|slot| self.opening(slot, slot.turn_at, 0));
        let sounds_at = Time::from_micros((self.claimed_at + self.paced(SOUNDING_INTERVAL)).max(0) as u64);
        at_best.into_iter().chain(is_sounder.then_some(sounds_at)).min()
    }

    fn opening(&self, slot: &Slot, turn_at: Micros, unheard: Micros) -> Time {
        // A box that has been alone for a turn has no one to listen for.
        let is_alone = self.is_sole_sender() && self.backlog_since.is_some_and(|since| since < slot.claimed_at);
        let heard_at = slot.claimed_at + if is_alone { LISTEN } else { self.paced(LISTEN) };
        Time::from_micros((slot.starts_at + unheard - LEAD).max(heard_at).max(turn_at) as u64)
    }

    fn urgent_opens_at(&self) -> Option<Time> {
        let slot = self.urgent.slot?;
        Some(Time::from_micros(slot.starts_at.max(slot.claimed_at + self.paced(LISTEN)) as u64))
    }

    pub fn next_timer(&self) -> Option<Time> {
        let claims_at = self.claims_at.map(|at| Time::from_micros(at as u64));
        [self.opens_at(), self.urgent_opens_at(), claims_at].into_iter().flatten().min()
    }

    /// How many bytes our slots allow now, given all that we have cost so far.
    pub fn allowance(&mut self, now: Time, cost_bytes: i64) -> i64 {
        if self.opens_at().is_some_and(|at| at <= now) {
            let is_used = !self.stretch.is_draining(self.unpaced(micros(now)));
            self.paid_bytes += self.slot.take().filter(|_| is_used).map_or(0, |slot| slot.bytes);
            self.slot_opened_at = micros(now);
        }
        if self.urgent_opens_at().is_some_and(|at| at <= now) {
            self.paid_bytes += self.urgent.slot.take().map_or(0, |slot| slot.bytes);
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

    /// What we have used without a slot, with the next claim, and how much of that is still worth booking.
    fn debt(&self, now: Micros, cost_bytes: i64, demand: Demand) -> (i64, i64) {
        let debt = (cost_bytes - self.paid_bytes).max(0) + demand.claim_bytes as i64;
        let room = self.paced(DEBT_HORIZON) - (self.full_until - now).max(0);
        (debt, if room > 0 { debt.min(self.bytes_in(room) as i64) } else { 0 })
    }

    /// Books a slot for the control traffic of `demand`.
    pub fn claim_urgently(&mut self, now: Time, cost_bytes: i64, demand: Demand) -> Option<Claim> {
        if demand.control_bytes == 0 || self.urgent.slot.is_some() {
            return None;
        }
        let bytes = demand.control_bytes.min(self.bytes_in(URGENT_SLOT_MAX).max(10 * demand.claim_bytes)) as i64;
        let (now, airtime) = (micros(now), self.airtime_of(bytes));
        let (debt, owed) = self.debt(now, cost_bytes, demand);
        self.paid_bytes += debt;
        self.urgent.book(now, self.full_until, bytes, airtime);
        self.slot.iter_mut().for_each(|slot| slot.starts_at += airtime);
        Some(Claim { urgent: airtime as u32, ..self.book(now, owed + bytes) })
    }

    /// Books a slot for `demand`, and any airtime that we have used without one.
    pub fn claim(&mut self, now: Time, cost_bytes: i64, mut demand: Demand) -> Option<Claim> {
        let (now, claim_bytes) = (micros(now), demand.claim_bytes as i64);
        self.suit_pace(demand.claim_bytes);
        let slack_bytes = SLACK_BYTES.min(self.bytes_in(SLOT_MAX) as i64);
        self.paid_bytes = self.paid_bytes.min(cost_bytes + slack_bytes);
        let (debt, owed) = self.debt(now, cost_bytes, demand);
        let urgent_bytes = self.urgent.slot.map_or(0, |slot| slot.bytes as usize).min(demand.control_bytes);
        (demand.bytes, demand.control_bytes) = (demand.bytes - urgent_bytes, demand.control_bytes - urgent_bytes);
        let urgency = demand.urgency_after(urgent_bytes).filter(|_| !self.has_slot());
        let yielding = urgency.and_then(|urgency| self.yielding(now, urgency));
        self.claims_at = yielding.map(|it| it.until.min(self.next_turn_among(it.boxes))).filter(|&at| now < at);
        if demand.bytes == 0 || self.has_slot() || self.claims_at.is_some() {
            self.backlog_since = self.backlog_since.filter(|_| self.has_slot() || self.claims_at.is_some());
            let is_overdue =
                debt >= slack_bytes.max(10 * claim_bytes) + self.slot.as_ref().map_or(0, |slot| slot.bytes);
            self.paid_bytes += if is_overdue { debt } else { 0 };
            return is_overdue.then(|| self.book(now, owed));
        }
        let slot = self.next_slot(now, demand, urgency, yielding);
        self.last_slot = (now, self.airtime_of(slot.bytes));
        let backlog_since = self.backlog_since.unwrap_or(now);
        self.backlog_since = (slot.bytes < demand.bytes as i64).then_some(backlog_since);
        let asked = match self.backlog_since {
            Some(since) if since == now => SOUNDERS,
            Some(_) if !self.has_news(now + self.paced(SOUNDING_INTERVAL)) => SOUNDERS_MAX,
            _ => 0,
        };
        self.paid_bytes += debt;
        let (spraying, backlog) = (demand.spraying, demand.urgency_after(urgent_bytes + slot.bytes as usize));
        let claim = Claim { is_for_slot: true, asked, spraying, backlog, ..self.book(now, owed + slot.bytes) };
        self.slot = Some(slot);
        self.claims_since_news = self.claims_since_news.saturating_add(1);
        Some(claim)
    }

    /// Those with their latest slots.
    fn busy_neighbours(&self, now: Micros) -> impl Iterator<Item = (&Neighbour, (Micros, Micros))> + Clone {
        let (news_at, [round, idle, stall]) = (self.news_at, [ROUND, IDLE, STALL_MAX].map(|time| self.paced(time)));
        let slots = self.neighbours.values().filter_map(|neighbour| Some((neighbour, neighbour.slot?)));
        slots.filter(move |&(it, (at, _))| {
            it.is_expected(news_at, round) && now < at + if it.may_stall { stall } else { idle }
        })
    }

    fn yielding(&self, now: Micros, own: Urgency) -> Option<Yielding> {
        // A box that waits for credit or for credited frames says nothing meanwhile.
        let until =
            |it: &Neighbour| it.slot.map(|(at, airtime)| at + airtime + self.paced(ROUND)).filter(|&at| now < at);
        let backlogs = self.neighbours.values().filter_map(|it| Some((it.backlog?, Reverse(until(it)?))));
        let (first, Reverse(until)) = backlogs.min().filter(|&(first, _)| first < own)?;
        let since = now - 2 * YIELDING_ONE_IN * self.paced(ROUND);
        let yields = |it: &&Neighbour| it.backlog > Some(first) && it.slot.is_some_and(|(at, _)| at > since);
        Some(Yielding { until, boxes: 1 + self.neighbours.values().filter(yields).count() as i64 })
    }

    fn next_turn_among(&self, yielding_boxes: i64) -> Micros {
        let (claimed_at, airtime) = self.last_slot;
        let period = YIELDING_ONE_IN * (airtime * yielding_boxes).min(self.paced(ROUND));
        // They began to yield together. If they came back so, urgent work would wait for all their slots.
        let chance = (FxBuildHasher.hash_one((self.me, claimed_at)) % 256) as i64;
        claimed_at + period / 2 + period * chance / 256
    }

    fn next_slot(&mut self, now: Micros, demand: Demand, urgency: Option<Urgency>, yielding: Option<Yielding>) -> Slot {
        // Those that yield to us will not be back for a while.
        let busy = self.busy_neighbours(now).filter(|(it, _)| it.backlog <= urgency);
        let others: Micros = busy.clone().map(|(_, (_, airtime))| airtime).sum();
        let busy_boxes = 1 + busy.clone().count() as i64;
        let sprays = busy.filter_map(|(it, _)| it.spraying);
        let turn = turn_length(demand.spraying, sprays, busy_boxes).min(ROUND / yielding.map_or(1, |it| it.boxes));
        self.busy_boxes = busy_boxes;
        // Until we know who else has just begun to send, we assume that everyone has.
        let bytes_max = match self.backlog_since {
            Some(_) if self.has_news(now) => self.bytes_in(turn).max(demand.control_bytes),
            _ => self.bytes_in((ROUND / 2 / self.boxes).min(SLOT_MAX)),
        };
        let bytes = demand.bytes.min(bytes_max.max(10 * demand.claim_bytes)) as i64;
        Slot {
            claimed_at: now,
            starts_at: self.full_until.max(now),
            bytes,
            turn_at: self.slot_opened_at + others * 7 / 8,
            blind_turn_at: self.slot_opened_at + (self.airtime_of(bytes) * self.boxes).min(self.paced(IDLE)),
        }
    }

    fn book(&mut self, now: Micros, bytes: i64) -> Claim {
        let (airtime, ahead) = (self.airtime_of(bytes), (self.full_until - now).max(0));
        self.full_until = now + ahead + airtime;
        self.total = self.total.wrapping_add(airtime as u32);
        self.claimed_at = now;
        let ahead = ahead.try_into().unwrap_or(u32::MAX);
        Claim {
            at: now as u64,
            airtime: airtime as u32,
            total: self.total,
            ahead,
            is_for_slot: false,
            urgent: 0,
            asked: 0,
            spraying: None,
            backlog: None,
        }
    }
}
