//! All messages on their way out: whose turn it is, whom to poll, and who has fallen silent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use xorcast_model::NodeId;

use super::bulk::BulkLane;
use super::clock::{Clock, Time};
use super::courier::Courier;
use super::crowd;
use super::frame::{FRAGMENT_BYTES, FULL_FRAME_BYTES, Frame, MessageId, Status, fragments_in, urgency_of};
use super::header::Audience;
use super::health::Watch;
use super::incoming::opening_limit;
use super::loss::LOSSY_TRIES;
use super::outgoing::{Message, Outgoing, Target};
use super::overdue::Delays;
use super::pieces::PIECE_BYTES_MAX;
use super::ration::Ration;
use super::receiving::SHORT_MESSAGE_BYTES_MAX;
use super::schedule::{Lane, Schedule, Work};
use super::stall::{Losses, Stall};
use crate::{Class, Urgency};

/// About a round trip on a busy segment. Between segments it is doubled.
const POLL_AFTER: Duration = Duration::from_millis(25);
/// Added while no frames get lost. Silence then means a slow handler or a slow box, which polls would only slow further.
const LOSSLESS_GRACE: Duration = Duration::from_millis(50);
/// Bulk between segments waits for slots on both, so it gets twice what such calls have lately taken, within these.
const FAR_BULK_POLL_AFTER: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_millis(300);
/// Each call moves that estimate by this at most, so that it follows the median and not the calls that were lost.
const WAIT_STEP: Duration = Duration::from_millis(5);
/// The least wait may have been for a slow handler.
const WAY_GUESS_MAX: Duration = Duration::from_millis(150);
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(10);
/// Each way takes a slot's burst, and some of the sender's time.
const CROSSING_MARGIN: Duration = Duration::from_millis(6);
/// The first polls are quiet, since most often the handler is merely still at work.
const QUIET_POLLS: u32 = 3;
/// The same for a multicall without losses. A quiet poll is one frame, and a loud one three for each receiver.
const UNHURRIED_POLLS: u32 = 5;
const UNANSWERED_POLL_INTERVAL: Duration = Duration::from_millis(80);
/// A callee hears several before it lets the call expire.
const CROWD_POLL_INTERVAL_MAX: Duration = Duration::from_millis(800);
/// For a receiver that answers, but has no credit or memory for us yet.
const WAITING_POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// Such a receiver is at work, so a crowd leaves it more of the air than one that is silent.
const WAITING_CROWD_FACTOR: u32 = 4;
/// Tells the other side that we still care.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// A peer is silent after this many polls without any frame from it: most of a second.
const UNANSWERED_POLLS_MAX: u32 = 11;
/// For a peer that the health service reports as down.
const PROBES_MAX: u32 = 6;
const PROBE_INTERVAL: Duration = Duration::from_millis(35);
/// On one segment at once: a leader, or a few candidates.
const CONSENSUS_CALLERS: usize = 3;
/// A reply this short is a receipt. Behind its sender's own bulk it would make a busy box look like a slow one.
const RECEIPT_BYTES_MAX: usize = 16;

/// A message and its receiver, which is `None` for multicast.
pub type OutgoingKey = (MessageId, Option<NodeId>);

#[derive(Default)]
pub struct Manner {
    /// The box is first asked if it is there.
    pub doubtful: bool,
    /// The same goes to much of the grid.
    pub is_survey: bool,
}

/// One receiver of a message. The leg of a request lasts until the reply, to watch over the callee.
#[derive(Default)]
struct Leg {
    delivered: bool,
    poll_at: Time,
    /// Since we last sent data.
    polls: u32,
    /// The first of those.
    first_polled_at: Option<Time>,
    /// When we last polled, and how many polls in a row have brought no sign of life.
    unanswered: Option<(Time, u32)>,
    stall: Stall,
}

impl Leg {
    fn waited(&self, now: Time) -> Duration {
        self.first_polled_at.map_or(Duration::ZERO, |at| now - at)
    }
}

/// What calls to other segments have taken until the first sign of their reply.
#[derive(Clone, Copy, Default)]
struct Waits {
    usual_for_bulk: Duration,
    least: Option<Duration>,
}

struct Transfer {
    outgoing: Outgoing,
    legs: BTreeMap<NodeId, Leg>,
    remote: bool,
    urgency: Urgency,
    /// A short reply is not acknowledged. If it is lost, the caller's poll asks for it again.
    unacknowledged: bool,
    is_survey: bool,
    scheduled: bool,
    timer: Option<Time>,
    /// The real time of the first frame.
    started_at: Option<Time>,
    /// That of its last turn.
    sent_at: Option<Time>,
}

impl Transfer {
    fn polling(&self) -> usize {
        match self.outgoing.class {
            Class::Consensus => 2,
            Class::Control => 1,
            _ => 0,
        }
    }

    fn is_far_bulk(&self) -> bool {
        self.remote && self.outgoing.class.is_bulk()
    }

    /// Where frames get lost and the air is free, silence more likely means a loss than a wait for a slot.
    fn may_wait_for_slots(&self, courier: &Courier) -> bool {
        self.is_far_bulk() && (courier.segment_is_busy || !courier.has_seen_loss())
    }

    fn patience(&self, waits: Waits, courier: &Courier) -> Duration {
        match self.may_wait_for_slots(courier) {
            true => (waits.usual_for_bulk * 2).clamp(*FAR_BULK_POLL_AFTER.start(), *FAR_BULK_POLL_AFTER.end()),
            false => POLL_AFTER * (1 + u32::from(self.remote)),
        }
        .max(self.round_trip(waits, courier) + ROUND_TRIP_MARGIN)
    }

    /// What is added to the wait after each quiet poll, and before the first.
    fn grace(&self, courier: &Courier) -> Duration {
        let awaits_handler = !self.outgoing.id.is_reply() && self.outgoing.is_all_sent();
        let has_grace = awaits_handler && !courier.has_seen_loss() && self.outgoing.class != Class::Consensus;
        LOSSLESS_GRACE.div_f64(courier.clock.slowness) * u32::from(has_grace)
    }

    /// To another segment: the way there and back, and each queue twice. The other's is taken to be like ours.
    fn round_trip(&self, waits: Waits, courier: &Courier) -> Duration {
        (waits.least.unwrap_or_default().min(WAY_GUESS_MAX) + 4 * courier.queue) * u32::from(self.remote)
    }

    fn waiting(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.legs.iter().filter(|(_, leg)| !leg.delivered).map(|(&node, _)| node)
    }

    /// Of bulk.
    fn goes_ahead(&self) -> bool {
        !self.outgoing.class.is_bulk() || self.outgoing.id.is_reply() && self.outgoing.len <= RECEIPT_BYTES_MAX
    }

    /// How long after its last frame it is first polled. The receiver of a whole reply answers without a slot.
    fn first_patience(&self, waits: Waits, courier: &Courier) -> Duration {
        let is_request = !self.outgoing.id.is_reply();
        match self.is_far_bulk() && (is_request || self.outgoing.is_all_sent()) {
            true => (waits.usual_for_bulk * 2)
                .clamp(POLL_AFTER, if is_request { Duration::MAX } else { 2 * POLL_AFTER })
                .max(self.round_trip(waits, courier) + ROUND_TRIP_MARGIN),
            false => Duration::MAX,
        }
        .min(self.patience(waits, courier))
    }

    fn note_losses(&mut self, node: NodeId, losses: Losses, courier: &mut Courier) {
        let Some(leg) = self.legs.get_mut(&node) else { return };
        leg.stall.note_losses(losses, self.outgoing.last_stamp(), courier.now());
        if self.outgoing.len > PIECE_BYTES_MAX && leg.stall.take_path_is_suspect() {
            courier.suspect_path(node);
        }
    }

    fn poll(&self, quiet: bool) -> Frame {
        Frame::Poll { message: self.outgoing.id, len: self.outgoing.len as u32, quiet }
    }

    fn poll_quietly(&self, key: OutgoingKey, courier: &mut Courier) {
        let (class, poll) = (self.outgoing.class, self.poll(true));
        match key.1 {
            Some(node) => courier.send(node, class, &poll),
            None => _ = courier.multicast(Audience::of(self.waiting()), class, &poll, [&[], &[]]),
        }
    }
}

/// The transfers that wait to poll, in the order in which they fall due.
#[derive(Default)]
struct Polling {
    timers: BTreeSet<(Time, OutgoingKey)>,
    ration: Ration,
}

impl Polling {
    fn next(&self) -> Option<(Time, OutgoingKey)> {
        self.timers.first().map(|&(at, key)| (at.max(self.ration.free_at()), key))
    }
}

#[derive(Default)]
pub struct Sending {
    transfers: BTreeMap<OutgoingKey, Transfer>,
    /// For bulk, control and consensus apart, so that a crowd of one cannot delay the next.
    polling: [Polling; 3],
    /// Transfers that have come to have something to send.
    ready: Vec<(Lane, OutgoingKey)>,
    waits: Waits,
    /// Since this was last cleared, some receiver has lacked most of a stretch of multicast.
    pub has_lost_much_multicast: bool,
    pub delays: Delays,
}

impl Sending {
    /// Starts a message to one box, or to several of our segment.
    pub fn start(
        &mut self,
        id: MessageId,
        class: Class,
        message: Message,
        to: &[NodeId],
        Manner { doubtful, is_survey }: Manner,
        courier: &Courier,
    ) {
        let (key, remote) = ((id, (to.len() == 1).then_some(to[0])), !courier.is_local(to[0]));
        let limit = match key.1 {
            None => usize::MAX,
            Some(_) if doubtful => 0,
            Some(_) => opening_limit(class, remote, to[0], courier),
        };
        let (poll_at, polls) =
            if doubtful { (courier.now(), QUIET_POLLS) } else { (courier.now() + KEEPALIVE_INTERVAL, 0) };
        let legs = to.iter().map(|&node| (node, Leg { poll_at, polls, ..Leg::default() })).collect();
        let unacknowledged = id.is_reply() && message.len() <= FRAGMENT_BYTES;
        let outgoing = Outgoing::new(id, class, message, limit);
        let transfer = Transfer {
            outgoing,
            legs,
            remote,
            urgency: if id.is_reply() { courier.urgency_of_served(id.call()) } else { urgency_of(id.call()) },
            unacknowledged,
            is_survey,
            scheduled: false,
            timer: None,
            started_at: None,
            sent_at: None,
        };
        self.transfers.insert(key, transfer);
        self.settle(key);
    }

    fn find(&mut self, id: MessageId, node: NodeId) -> Option<(OutgoingKey, &mut Transfer)> {
        let key = if self.transfers.contains_key(&(id, Some(node))) { (id, Some(node)) } else { (id, None) };
        self.transfers
            .get_mut(&key)
            .filter(|transfer| transfer.legs.contains_key(&node))
            .map(|transfer| (key, transfer))
    }

    /// Brings the schedule and the timers in line with a transfer that has changed.
    fn settle(&mut self, key: OutgoingKey) {
        let Some(transfer) = self.transfers.get_mut(&key) else { return };
        if transfer.waiting().next().is_none() {
            transfer.outgoing.release();
        }
        let timer = transfer.legs.values().map(|leg| leg.poll_at).min().filter(|_| !transfer.unacknowledged);
        if timer != transfer.timer {
            let timers = &mut self.polling[transfer.polling()].timers;
            std::mem::replace(&mut transfer.timer, timer).map(|old| timers.remove(&(old, key)));
            timers.extend(timer.map(|at| (at, key)));
        }
        if transfer.legs.is_empty() {
            self.transfers.remove(&key);
        } else if !transfer.scheduled && transfer.outgoing.backlog_bytes() > 0 {
            transfer.scheduled = true;
            let is_consensus = transfer.outgoing.class == Class::Consensus;
            let bulk = |lane| Lane::Bulk(lane, transfer.urgency);
            let lane = match key.1 {
                _ if is_consensus && transfer.outgoing.len <= FRAGMENT_BYTES => Lane::Heartbeat,
                _ if is_consensus => Lane::Entries,
                _ if transfer.goes_ahead() && transfer.is_survey => Lane::Survey,
                _ if transfer.goes_ahead() => Lane::Control,
                Some(_) if transfer.remote && (key.0.is_reply() || transfer.outgoing.has_started()) => {
                    bulk(BulkLane::Awaited)
                }
                None if transfer.outgoing.len > SHORT_MESSAGE_BYTES_MAX => bulk(BulkLane::Multicast),
                _ => bulk(BulkLane::Calls),
            };
            self.ready.push((lane, key));
        }
    }

    pub fn enter_ready(&mut self, schedule: &mut Schedule) {
        for (lane, key) in self.ready.drain(..) {
            let is_multicast = matches!(lane, Lane::Bulk(BulkLane::Multicast, _));
            match is_multicast && self.transfers.get(&key).is_some_and(|it| it.started_at.is_some()) {
                true => schedule.push_first(lane, Work::Send(key)),
                false => schedule.push(lane, Work::Send(key)),
            }
        }
    }

    /// The request has reached this box. From now on we only keep an eye on it.
    pub fn mark_delivered(&mut self, id: MessageId, node: NodeId, courier: &Courier) {
        let clock = &courier.clock;
        if let Some(started_at) = self.find(id, node).and_then(|(_, it)| it.started_at.filter(|_| it.remote))
            && let Some(segment) = courier.topology.grid.segment_of(node)
        {
            self.delays.note_answer(segment, clock.real - started_at, clock.real);
            let wait = (clock.real - started_at).div_f64(clock.slowness);
            self.waits.least = Some(self.waits.least.map_or(wait, |least| least.min(wait)));
        }
        if let Some((key, transfer)) = self.find(id, node) {
            let poll_at = clock.awake + KEEPALIVE_INTERVAL;
            let before =
                transfer.legs.insert(node, Leg { delivered: true, poll_at, polls: QUIET_POLLS, ..Leg::default() });
            let is_news = transfer.is_far_bulk() && before.is_some_and(|leg| !leg.delivered);
            if let Some(started_at) = transfer.started_at.filter(|_| is_news) {
                let wait = (clock.real - started_at).div_f64(clock.slowness).min(*FAR_BULK_POLL_AFTER.end());
                let usual = self.waits.usual_for_bulk;
                self.waits.usual_for_bulk = wait.clamp(usual.saturating_sub(WAIT_STEP), usual + WAIT_STEP);
            }
            self.settle(key);
        }
    }

    /// Returns whether anything had been sent.
    pub fn remove(&mut self, id: MessageId, node: NodeId) -> bool {
        let Some((key, transfer)) = self.find(id, node) else { return false };
        let started = transfer.started_at.is_some();
        transfer.legs.remove(&node);
        self.settle(key);
        started
    }

    /// The message, if this box cannot have had any of it before the real time `since`.
    pub fn unsent_before(&mut self, id: MessageId, node: NodeId, since: Time) -> Option<Message> {
        let (_, transfer) = self.find(id, node)?;
        let unsent = !transfer.legs[&node].delivered && transfer.started_at.is_none_or(|at| at >= since);
        unsent.then(|| transfer.outgoing.message().clone())
    }

    /// Sends a short reply again, or has a reply acknowledged from now on. Returns whether it did the former.
    pub fn repeat_or_insist(
        &mut self,
        id: MessageId,
        node: NodeId,
        insist: bool,
        polled_at: Time,
        courier: &mut Courier,
    ) -> bool {
        let waits = self.waits;
        let Some((key, transfer)) = self.find(id, node) else { return false };
        // The poll has crossed our last frame, which is then only queued or on its way.
        let crossing = transfer.round_trip(waits, courier).max(2 * courier.queue) + CROSSING_MARGIN;
        let has_crossed = transfer.sent_at.is_some_and(|at| polled_at < at + crossing.mul_f64(courier.clock.slowness));
        let has_started = transfer.outgoing.has_started();
        let is_idle = transfer.outgoing.backlog_bytes() == 0 && !has_crossed;
        let repeat = transfer.unacknowledged && has_started;
        if repeat && is_idle {
            transfer.note_losses(node, Losses::ONLY_FRAGMENT, courier);
            transfer.outgoing.resend(0);
        } else if insist && !repeat {
            transfer.unacknowledged = false;
        } else if has_started && is_idle {
            // A quiet poll comes from a caller that has had nothing of the reply.
            transfer.poll_quietly(key, courier);
        }
        self.settle(key);
        repeat
    }

    /// Returns false if the box is no receiver of this message.
    pub fn handle_status(&mut self, from: NodeId, status: &Status, courier: &mut Courier, health: &Watch) -> bool {
        let (now, waits) = (courier.now(), self.waits);
        let Some((key, transfer)) = self.find(status.message, from) else { return false };
        if transfer.legs[&from].delivered {
            return true;
        }
        transfer.legs.entry(from).and_modify(|leg| leg.stall.note_answer());
        if let Some(losses) = transfer.outgoing.losses(status) {
            courier.note_loss();
            transfer.note_losses(from, losses, courier);
        }
        let mut is_loss_heavy = false;
        if key.1.is_some() {
            transfer.outgoing.repair_by_resending(status);
        } else if !transfer.legs[&from].stall.multicast_fails() && !health.is_limited {
            is_loss_heavy = transfer.outgoing.repair_by_parity(status);
        } else {
            let legs = transfer.legs.remove_entry(&from).into_iter().collect();
            let fork =
                Transfer { outgoing: transfer.outgoing.fork(), legs, scheduled: false, timer: None, ..*transfer };
            self.transfers.insert((key.0, Some(from)), fork);
            self.settle(key);
            return self.handle_status(from, status, courier, health);
        }
        let wait = match transfer.outgoing.backlog_bytes() {
            _ if transfer.legs[&from].stall.is_hopeless(now) => Duration::ZERO,
            0 => (transfer.patience(waits, courier) * (1 << transfer.legs[&from].polls.min(4)))
                .min(WAITING_POLL_INTERVAL_MAX)
                .max(crowd::pause(from, transfer.legs[&from].waited(now), WAITING_CROWD_FACTOR, courier))
                .min(KEEPALIVE_INTERVAL),
            _ => KEEPALIVE_INTERVAL,
        };
        transfer.legs.entry(from).and_modify(|leg| (leg.poll_at, leg.unanswered) = (now + wait, None));
        if let Some(started_at) = transfer.started_at.filter(|_| transfer.urgency != Urgency::Background) {
            self.delays.note_unfinished(from, courier.clock.real - started_at, courier);
        }
        self.has_lost_much_multicast |= is_loss_heavy;
        self.settle(key);
        true
    }

    /// The most urgent bulk that has begun, and has more to send than it has credit for.
    pub fn awaits_credit(&self) -> Option<Urgency> {
        let awaiting = self.transfers.values().filter(|it| it.is_far_bulk() && it.outgoing.awaits_credit());
        awaiting.map(|it| it.urgency).min()
    }

    pub fn backlog_bytes(&self, key: OutgoingKey) -> usize {
        self.transfers.get(&key).map_or(0, |transfer| transfer.outgoing.backlog_bytes() + reply_deposit(transfer))
    }

    /// Sends until our cost reaches `cost_bytes_max`, or there is nothing left.
    pub fn take_turn(&mut self, key: OutgoingKey, cost_bytes_max: i64, courier: &mut Courier) {
        let Some(transfer) = self.transfers.get_mut(&key) else { return };
        transfer.scheduled = false;
        if transfer.outgoing.backlog_bytes() == 0 {
            return;
        }
        courier.cost_bytes += reply_deposit(transfer) as i64;
        transfer.started_at.get_or_insert(courier.clock.real);
        transfer.sent_at = Some(courier.clock.real);
        let target = key.1.map_or_else(|| Target::Many(Audience::of(transfer.waiting())), Target::One);
        let repairs = transfer.outgoing.repairs_waiting();
        while transfer.outgoing.send_next(target, courier) && courier.cost_bytes < cost_bytes_max {}

        if transfer.outgoing.backlog_bytes() == 0 {
            // Among many frames or many receivers, some loss is likely enough to ask at once.
            if repairs > 2 || key.1.is_none() && fragments_in(transfer.outgoing.len) > 2 {
                transfer.poll_quietly(key, courier);
            }
            courier.copy_last(transfer.goes_ahead());
            let poll_at = courier.now() + transfer.first_patience(self.waits, courier) + transfer.grace(courier);
            for leg in transfer.legs.values_mut().filter(|leg| !leg.delivered && leg.unanswered.is_none()) {
                (leg.poll_at, leg.polls, leg.first_polled_at) = (poll_at, 0, None);
            }
        }
        self.settle(key);
    }

    /// Probes the receivers that the health service has just reported as down.
    pub fn suspect(&mut self, nodes: &BTreeSet<NodeId>, now: Time) {
        let mut touched = Vec::new();
        for (&key, transfer) in &mut self.transfers {
            for (_, leg) in transfer.legs.iter_mut().filter(|(node, _)| nodes.contains(node)) {
                (leg.poll_at, leg.polls) = (now, leg.polls.max(QUIET_POLLS));
                touched.push(key);
            }
        }
        touched.into_iter().for_each(|key| self.settle(key));
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.next_poll().map(|(at, _)| at)
    }

    fn next_poll(&self) -> Option<(Time, OutgoingKey)> {
        self.polling.iter().filter_map(Polling::next).min()
    }

    /// Sends the polls that are due. Returns the messages that are given up, with their receivers.
    pub fn handle_timers(&mut self, courier: &mut Courier, health: &Watch) -> Vec<(MessageId, NodeId)> {
        let (now, mut given_up) = (courier.now(), Vec::new());
        while let Some((_, key)) = self.next_poll().filter(|&(at, _)| at <= now) {
            let cost_before = courier.cost_bytes;
            let transfer = self.transfers.get_mut(&key).expect("a timer goes with its transfer");
            let (patience, class, loud) =
                (transfer.patience(self.waits, courier), transfer.outgoing.class, transfer.poll(false));
            let (busy, grace) = (transfer.outgoing.backlog_bytes() > 0, transfer.grace(courier));
            let (mut quiet, is_unhurried) = (false, key.1.is_none() && !grace.is_zero());
            for (&node, leg) in transfer.legs.iter_mut().filter(|(_, leg)| leg.poll_at <= now) {
                let down = health.is_down(node);
                // All boxes polling all others would fill a thin link, and make them set memory aside too soon.
                // Nor is there anything to ask about a message that still waits for its first turn.
                if (key.1.is_none() || transfer.started_at.is_none())
                    && busy
                    && !down
                    && !leg.delivered
                    && leg.unanswered.is_none()
                {
                    // While it yields to others, its receivers must keep what they have.
                    let Clock { real, slowness, .. } = courier.clock;
                    quiet |= transfer.sent_at.is_some_and(|at| (real - at).div_f64(slowness) >= KEEPALIVE_INTERVAL);
                    leg.poll_at = now + KEEPALIVE_INTERVAL;
                    continue;
                }
                if leg.stall.is_hopeless(now) {
                    leg.poll_at = now + KEEPALIVE_INTERVAL;
                    given_up.push((key.0, node));
                    continue;
                }
                leg.polls += 1;
                leg.first_polled_at.get_or_insert(now);
                let quiet_polls = if is_unhurried && !leg.delivered { UNHURRIED_POLLS } else { QUIET_POLLS };
                if leg.polls <= quiet_polls && !busy && !down {
                    quiet = true;
                    leg.poll_at = now + patience * leg.polls + grace;
                    continue;
                }
                let unanswered = match leg.unanswered {
                    Some((polled_at, count)) if courier.heard_at(node).is_none_or(|at| at <= polled_at) => count,
                    _ => 0,
                };
                if !down {
                    self.delays.note_silence(node, UNANSWERED_POLL_INTERVAL * unanswered, courier);
                }
                let tries = if health.is_lossy(node) || health.is_lossy(courier.me) { LOSSY_TRIES } else { 1 };
                let is_silent = unanswered >= tries * if down { PROBES_MAX } else { UNANSWERED_POLLS_MAX };
                leg.unanswered = Some((now, unanswered + 1));
                // A reply waits for a caller that may only be paused, until its call expires.
                let waited = if class == Class::Consensus { Duration::ZERO } else { leg.waited(now) };
                let in_a_crowd = crowd::pause(node, waited, 1, courier).min(CROWD_POLL_INTERVAL_MAX);
                let interval = if down { PROBE_INTERVAL } else { UNANSWERED_POLL_INTERVAL.max(in_a_crowd) };
                leg.poll_at = now + if is_silent { KEEPALIVE_INTERVAL } else { interval };
                if is_silent && !key.0.is_reply() {
                    given_up.push((key.0, node));
                } else {
                    leg.stall.note_poll(now);
                    courier.send(node, class, &loud);
                    // A box that is swamped with bulk still answers this.
                    if unanswered >= 2 && class.is_bulk() {
                        courier.greet(node);
                    }
                }
            }
            if quiet && is_unhurried {
                courier.multicast_unhurried(Audience::of(transfer.waiting()), class, &transfer.poll(true), &[]);
            } else if quiet {
                transfer.poll_quietly(key, courier);
            }
            let bytes = (courier.cost_bytes - cost_before) as u64;
            let ration = &mut self.polling[transfer.polling()].ration;
            match class {
                Class::Consensus => ration.spend_among(CONSENSUS_CALLERS, &courier.clock, bytes, courier.own_segment()),
                _ => ration.spend(&courier.clock, bytes, courier.own_segment()),
            }
            self.settle(key);
        }
        given_up
    }
}

/// A bulk request to another segment books the first frame of its reply, which comes without credit. Otherwise a
/// burst of small requests would bring a flood. The caller gets it back when the reply begins.
fn reply_deposit(transfer: &Transfer) -> usize {
    let is_pull = transfer.is_far_bulk() && !transfer.outgoing.id.is_reply();
    if is_pull && transfer.started_at.is_none() { FULL_FRAME_BYTES } else { 0 }
}
