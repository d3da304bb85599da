//! The whole protocol for one box.
//!
//! Its owner calls `advance` with the time, then any of the inputs, then `poll`. It sends the datagrams, acts on the
//! events, and comes back by the deadline.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use xorcast_model::NodeId;

use super::calendar::{Calendar, Demand, SOUNDERS, SOUNDERS_MAX};
use super::callee::{Callee, RequestId};
use super::caller::{Caller, Order, Ticket};
use super::clock::Time;
use super::context::{Context, Event};
use super::courier::{Arrival, Courier, Datagram, Identity};
use super::frame::{Claim, FULL_FRAME_BYTES, Fragment, Frame};
use super::header::{FRAMING_BYTES, Header};
use super::health::Watch;
use super::incoming::opening_limit;
use super::limit::Limit;
use super::paths::Paths;
use super::pieces::{PIECE_BYTES_MAX, Pieces};
use super::reserve::Reserve;
use super::schedule::Work;
use super::sprays::{Spray, Sprays};
use super::topology::Topology;
use super::trial::{Trial, Witness};
use crate::{CallError, ConfigError, Counters, Incarnation, KeyRing, Service, Urgency};

/// What one message may send before the next has its turn.
const TURN_BYTES_MAX: i64 = 44 * FULL_FRAME_BYTES as i64;
/// Bulk goes without a slot only if there is no more of it than this.
const UNBOOKED_BULK_BYTES_MAX: usize = 4 * FULL_FRAME_BYTES;
const CLAIM_BYTES: usize = 109;
/// The other side's part of a call is dropped when it has not been mentioned for this long.
const CALL_EXPIRY: Duration = Duration::from_secs(7);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub struct Output {
    pub datagrams: Vec<Datagram>,
    pub events: Vec<Event>,
    pub deadline: Time,
    /// From then on, claims must be read as they come.
    pub needs_news_at: Option<Time>,
    /// Multicast does not reach this box. Its socket cannot tell, since that hears what the box itself sends.
    pub is_deaf: bool,
}

pub struct Endpoint {
    context: Context,
    calendar: Calendar,
    /// The first boxes of the segment that are up.
    sounders: Vec<NodeId>,
    reserve: Reserve,
    caller: Caller,
    callee: Callee,
    sprays: Sprays,
    pieces: Pieces,
    limit: Limit,
    witness: Witness,
    sweep_at: Time,
    plain: Vec<u8>,
}

impl Endpoint {
    pub fn new(identity: Identity, topology: Arc<Topology>, keys: &KeyRing) -> Result<Self, ConfigError> {
        let courier = Courier::new(identity, topology, keys)?;
        let calendar = Calendar::new(courier.me);
        let (sending, receiving, schedule, events) = Default::default();
        let context = Context { health: Watch::new(&courier), courier, sending, receiving, schedule, events };
        let (sounders, reserve, caller, callee, sprays, pieces, limit, witness, sweep_at, plain) = Default::default();
        let mut endpoint = Self {
            context,
            calendar,
            sounders,
            reserve,
            caller,
            callee,
            sprays,
            pieces,
            limit,
            witness,
            sweep_at,
            plain,
        };
        endpoint.configure_calendar();
        Ok(endpoint)
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>, keys: &KeyRing) -> Result<(), ConfigError> {
        self.context.courier.reconfigure(topology, keys)?;
        self.context.health.note_new_grid(&self.context.courier);
        self.configure_calendar();
        self.apply_changes();
        Ok(())
    }

    fn configure_calendar(&mut self) {
        let segment = self.context.courier.own_segment();
        let up = segment.members.iter().filter(|&&node| !self.context.health.is_down(node));
        self.sounders = up.clone().take(SOUNDERS_MAX.into()).copied().collect();
        self.calendar.configure(segment.share_bits_per_second, up.count());
    }

    pub fn note_peers_are_upgraded(&mut self) {
        self.context.courier.has_older_peers = false;
    }

    /// Of so many full frames.
    pub fn airtime(&self, frames: usize) -> Duration {
        let bits = (8 * frames * FULL_FRAME_BYTES) as u64;
        Duration::from_micros(bits * 1_000_000 / self.context.courier.own_segment().share_bits_per_second)
    }

    pub fn counters(&self) -> Counters {
        self.context.courier.counters
    }

    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        self.context.courier.incarnation_of(node)
    }

    pub fn multicast_is_failing(&self) -> bool {
        !self.context.health.deaf().is_empty() || self.multicast_is_limited()
    }

    pub fn multicast_misses(&self, node: NodeId) -> bool {
        self.context.health.needs_unicast(node)
    }

    pub fn multicast_is_limited(&self) -> bool {
        self.context.health.is_limited
    }

    pub fn multicast_is_thinned(&self) -> bool {
        self.limit.drops_multicast()
    }

    /// So much multicast has come at once that its socket may have been full.
    pub fn note_swamped(&mut self) {
        self.witness.swamped_at = Some(self.context.courier.now());
    }

    pub fn lossy(&self) -> &BTreeSet<NodeId> {
        self.context.health.lossy()
    }

    pub fn overdue(&mut self) -> Vec<(std::time::Duration, NodeId, crate::Overdue)> {
        self.context.sending.delays.overdue(self.context.courier.now())
    }

    pub fn round_trip(&self, segment: xorcast_model::SegmentId) -> Option<Duration> {
        self.context.sending.delays.round_trip(segment)
    }

    pub fn paths(&self) -> &Paths {
        &self.context.courier.paths
    }

    pub fn advance(&mut self, now: Time) {
        self.context.courier.clock.advance(now);
        self.context.courier.segment_is_busy = self.calendar.is_busy(now);
        self.context.courier.note_queue(self.calendar.queue(now).div_f64(self.context.courier.clock.slowness));
    }

    pub fn call(&mut self, order: Order) {
        self.caller.order(order, &mut self.context);
    }

    pub fn spray(&mut self, ticket: Ticket, spray: Spray) {
        self.sprays.start(ticket, spray, &mut self.context);
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        self.caller.cancel(ticket, &mut self.context);
        self.sprays.cancel(ticket);
    }

    pub fn reply(&mut self, id: RequestId, reply: Result<Bytes, CallError>) {
        self.callee.reply(id, reply, &mut self.context);
    }

    pub fn handle_datagram(&mut self, datagram: &[u8], arrived_at: Time) {
        let arrived_at = arrived_at.min(self.context.courier.clock.real);
        let Some((header, len)) = Header::read(datagram).filter(|(header, _)| header.is_piece) else {
            return self.handle_whole(datagram, arrived_at);
        };
        let courier = &mut self.context.courier;
        if !courier.is_member(header.sender) || datagram.len() > PIECE_BYTES_MAX {
            courier.counters.damaged += 1;
        } else if let Some(whole) = self.pieces.join(&header, &datagram[len..]) {
            courier.cost_bytes += if courier.is_local(header.sender) { 0 } else { (2 * len + FRAMING_BYTES) as i64 };
            self.handle_whole(&whole, arrived_at);
        }
    }

    fn handle_whole(&mut self, datagram: &[u8], arrived_at: Time) {
        let mut plain = std::mem::take(&mut self.plain);
        let opened = self.context.courier.open(datagram, arrived_at, &mut plain);
        self.apply_changes();
        if let Some((frame, arrival)) = opened {
            let Context { courier, health, .. } = &mut self.context;
            let opening = || opening_limit(arrival.class, true, courier.me, courier);
            let had_credit = matches!(frame, Frame::Data(data) if usize::from(data.index) >= opening());
            if !had_credit && !courier.is_local(arrival.from) {
                courier.cost_bytes += (datagram.len() + FRAMING_BYTES) as i64;
            }
            if arrival.fresh {
                health.witness(arrival.from);
            }
            self.handle_frame(frame, &arrival);
            self.apply_changes();
        }
        self.plain = plain;
    }

    fn handle_frame(&mut self, frame: Frame, arrival: &Arrival) {
        let (context, from) = (&mut self.context, arrival.from);
        let (now, courier) = (context.courier.now(), &mut context.courier);
        match frame {
            Frame::Spray { .. } | Frame::Roll(_) if !arrival.fresh => {
                courier.counters.late += u64::from(matches!(frame, Frame::Spray { .. }));
                courier.greet(from);
            }
            Frame::Spray { service } => {
                let frame = Bytes::copy_from_slice(arrival.payload);
                context.events.push(Event::Spray { from, service: Service(service), frame });
            }
            Frame::Data(fragment) | Frame::Resent(fragment) => self.handle_fragment((fragment, false), arrival),
            Frame::Parity(fragment) => self.handle_fragment((fragment, true), arrival),
            Frame::Poll { message, len, .. } if message.is_reply() => {
                self.caller.handle_poll(message, len, arrival, context)
            }
            Frame::Poll { message, len, quiet } => self.callee.handle_poll(message, len, quiet, arrival, context),
            Frame::Status(status) => {
                let call = status.message.call();
                if status.message.is_reply() {
                    self.callee.keep(from, call, now);
                }
                if !context.sending.handle_status(from, &status, courier, &context.health) && !status.message.is_reply()
                {
                    courier.send(from, arrival.class, &Frame::Close(call));
                }
            }
            Frame::Received(call) => _ = self.caller.note_delivered(call, from, context),
            Frame::Close(call) => self.callee.close(from, call, context),
            Frame::Gone(call) => self.caller.finish(call, from, Err(CallError::Unreachable), context),
            Frame::Hello(_) | Frame::Welcome(_) | Frame::Probe(_) | Frame::Probed(_) => {}
            // Two segments may share a wire and a multicast address by mistake.
            Frame::Claim(_) | Frame::Roll(_) | Frame::Limited(_) if !courier.is_local(from) => {}
            Frame::Limited(is_limited) => self.limit.handle_warning(from, is_limited, courier),
            Frame::Sample(trial) => self.witness.count(trial, arrival, now),
            Frame::AskTally(trial) => self.witness.answer(from, trial, courier),
            Frame::Tally(tally) => self.limit.trial.iter_mut().for_each(|trial| trial.handle_tally(from, tally)),
            Frame::Claim(claim) => self.handle_claim(from, claim, arrival.at),
            Frame::Roll(roll) => context.health.handle_roll(roll, arrival, courier),
            Frame::Pulse(pulse) => context.health.handle_pulse(from, pulse, courier),
            // If the sender can hear this, its next summary will count.
            Frame::Summary(_) if arrival.isolated => courier.greet(from),
            Frame::Summary(summary) => context.health.handle_summary(from, summary, courier),
        }
    }

    fn handle_fragment(&mut self, fragment: (Fragment, bool), arrival: &Arrival) {
        self.context.receiving.slot_bytes = self.calendar.slot_bytes();
        if fragment.0.message.is_reply() {
            self.caller.handle_fragment(fragment, arrival, &mut self.context);
        } else {
            self.callee.handle_fragment(fragment, arrival, &mut self.context);
        }
    }

    fn handle_claim(&mut self, from: NodeId, claim: Claim, arrived_at: Time) {
        let Context { courier, health, .. } = &mut self.context;
        let rank_of = |wanted| self.sounders.iter().take_while(|&&node| node != wanted).count() as u8;
        self.calendar.hear(courier.clock.real, arrived_at, from, claim, rank_of(from) < SOUNDERS);
        if let Some(claim) = self.calendar.sound(courier.clock.real, claim, rank_of(courier.me)) {
            health.broadcast(&Frame::Claim(claim), true, courier);
        }
    }

    /// Drops all that concerned the earlier incarnations of peers.
    fn apply_changes(&mut self) {
        let context = &mut self.context;
        if context.courier.changes.is_empty() {
            return;
        }
        for change in std::mem::take(&mut context.courier.changes) {
            self.calendar.forget(change.node);
            self.callee.forget(&change, context);
            context.receiving.discard(|from, _| from == change.node);
            context.health.note_change(change.node, &context.courier);
            self.caller.handle_change(&change, context);
        }
        self.caller.resume(context);
    }

    pub fn poll(&mut self) -> Output {
        self.handle_timers();
        self.transmit();
        let Context { courier, health, sending, schedule, events, .. } = &mut self.context;
        courier.send_due_copies();
        let ask_at = self.limit.trial.as_ref().and_then(Trial::next_timer);
        let timers =
            [sending.next_timer(), self.caller.next_timer(), courier.next_probe_at(), courier.next_copy_at(), ask_at];
        let alarm = courier.clock.set_alarm(timers.into_iter().flatten().fold(health.next_timer(), Time::min));
        let reserve_at = schedule.has_consensus().then(|| self.reserve.free_at());
        let deadline = self.calendar.next_timer().into_iter().chain(reserve_at).fold(alarm, Time::min);
        Output {
            datagrams: std::mem::take(&mut courier.outbox),
            events: std::mem::take(events),
            deadline,
            needs_news_at: self
                .calendar
                .needs_news_at(self.sounders.iter().take(SOUNDERS.into()).any(|&it| it == courier.me)),
            is_deaf: health.is_deaf(courier.me),
        }
    }

    fn handle_timers(&mut self) {
        let context = &mut self.context;
        let now = context.courier.now();
        context.health.handle_timer(&mut context.courier);
        if let Some((health, fallen)) = context.health.take_change(&context.courier) {
            let courier = &mut context.courier;
            courier.written_off = health.down.iter().copied().filter(|&node| !courier.is_local(node)).collect();
            courier.paths.retain(|node| !health.down.contains(&node));
            context.events.push(Event::Health(health));
            context.sending.suspect(&fallen, now);
            self.configure_calendar();
        }
        let context = &mut self.context;
        if self.caller.next_timer().is_some_and(|at| at <= now) {
            self.caller.resume(context);
        }
        for (message, node) in context.sending.handle_timers(&mut context.courier, &context.health) {
            if message.is_reply() {
                self.callee.close(node, message.call(), context);
            } else {
                self.caller.finish(message.call(), node, Err(CallError::Unreachable), context);
            }
        }
        context.courier.send_probes();
        let is_suspected = std::mem::take(&mut context.sending.has_lost_much_multicast) || self.calendar.is_unheard();
        self.limit.advance(is_suspected, &mut context.courier, &mut context.health, &mut context.schedule);
        // The health service wakes us often enough for this.
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_INTERVAL;
            let heard_since = now.saturating_sub(CALL_EXPIRY);
            self.callee.expire(heard_since, context);
            context.receiving.discard(|_, heard_at| heard_at < heard_since);
        }
    }

    /// Sends what the calendar allows, and claims a slot for the rest.
    fn transmit(&mut self) {
        let now = self.context.courier.clock.real;
        self.use_reserve(now);
        let mut is_bulk_due = self.calendar.opens_at().is_some_and(|at| at <= now);
        loop {
            self.context.sending.enter_ready(&mut self.context.schedule);
            let cost_bytes = self.context.courier.cost_bytes;
            let (booked, spare) = (self.calendar.allowance(now, cost_bytes), self.calendar.spare_bytes(now));
            let is_booked = booked > 0;
            if !is_booked && (spare <= 0 || !self.may_go_unbooked(spare)) {
                break;
            }
            is_bulk_due &= self.context.schedule.has_control();
            let Some(work) = self.context.schedule.pop() else { break };
            let spent = self.take_turn(work, if is_booked { booked } else { spare }.min(TURN_BYTES_MAX));
            self.context.schedule.charge(spent);
            if !is_booked {
                self.calendar.spend_spare(spent);
            }
        }
        // What came up since the claim goes first. On a busy leader that could take every slot from a message's last frames.
        if is_bulk_due && let Some(work) = self.context.schedule.pop_bulk() {
            let spent = self.take_turn(work, FULL_FRAME_BYTES as i64);
            self.context.schedule.charge(spent);
            self.context.sending.enter_ready(&mut self.context.schedule);
        }
        let demand = self.demand(self.calendar.demand_bytes_max(), !self.calendar.has_slot());
        let demand = Demand { spraying: self.sprays.earliest(), ..demand };
        let Context { courier, health, sending, receiving, .. } = &mut self.context;
        let urgent = self.calendar.claim_urgently(now, courier.cost_bytes, demand);
        // Claims go ahead of the burst, which would delay them, and at worst leave no room for them in the queue.
        let burst = courier.outbox.len();
        for mut claim in urgent.into_iter().chain(self.calendar.claim(now, courier.cost_bytes, demand)) {
            if claim.is_for_slot && claim.backlog != Some(Urgency::Due) {
                // Or those that yield would fill the calendar between two grants.
                let backlogs = [claim.backlog, sending.awaits_credit(), receiving.owes_credit()];
                claim.backlog = backlogs.into_iter().flatten().min();
            }
            // On a busy segment, the claims of others are news enough.
            let may_wait = claim.asked == 0 || !self.calendar.is_sole_sender();
            health.broadcast(&Frame::Claim(claim), may_wait, courier);
        }
        courier.outbox.rotate_left(burst);
    }

    fn use_reserve(&mut self, now: Time) {
        while self.reserve.free_at() <= now {
            self.context.sending.enter_ready(&mut self.context.schedule);
            let Some(work) = self.context.schedule.pop_consensus() else { break };
            let spent = self.take_turn(work, FULL_FRAME_BYTES as i64);
            self.reserve.spend(now, spent.max(0) as u64, self.context.courier.own_segment());
        }
    }

    /// Returns what it has cost.
    fn take_turn(&mut self, work: Work, bytes: i64) -> i64 {
        let Context { courier, sending, receiving, schedule, .. } = &mut self.context;
        let (cost_bytes, cost_bytes_max) = (courier.cost_bytes, courier.cost_bytes + bytes);
        match work {
            Work::Send(key) => sending.take_turn(key, cost_bytes_max, courier),
            Work::Credit(key) => receiving.take_turn(key, bytes as usize, courier, schedule),
            Work::Spray(ticket) => self.sprays.take_turn(ticket, cost_bytes_max, &mut self.context),
            Work::Trial => {
                if let Some(trial) = &mut self.limit.trial {
                    trial.take_turn(cost_bytes_max, courier);
                    if trial.backlog_bytes() > 0 {
                        schedule.push(Trial::LANE, Work::Trial);
                    }
                }
            }
        }
        self.context.courier.cost_bytes - cost_bytes
    }

    /// Control traffic may. So may a little bulk, if it leaves as much for control. A spray waits for its greetings.
    fn may_go_unbooked(&self, spare_bytes: i64) -> bool {
        let bytes_max = UNBOOKED_BULK_BYTES_MAX.min(spare_bytes as usize / 2);
        let schedule = &self.context.schedule;
        schedule.has_control()
            || !self.calendar.has_slot()
                && self.demand(bytes_max + 1, true).bytes <= bytes_max
                && !schedule.iter().any(|(_, work)| matches!(work, Work::Spray(_)))
    }

    /// Stops counting at `bytes_max`.
    fn demand(&self, bytes_max: usize, with_bulk: bool) -> Demand {
        let Context { courier, health, sending, receiving, schedule, .. } = &self.context;
        let mut demand =
            Demand { claim_bytes: CLAIM_BYTES * (1 + health.unreached(courier).len()), ..Demand::default() };
        for (urgency, work) in schedule.iter() {
            if demand.bytes >= bytes_max || urgency.is_some() && !with_bulk {
                break;
            }
            let bytes = match work {
                Work::Send(key) => sending.backlog_bytes(key),
                Work::Credit(key) => receiving.backlog_bytes(key),
                Work::Spray(ticket) => self.sprays.backlog_bytes(ticket, bytes_max),
                Work::Trial => self.limit.trial.as_ref().map_or(0, Trial::backlog_bytes),
            };
            // Work that has been cancelled still needs a turn, to leave the schedule.
            demand.bytes = (demand.bytes + bytes.max(1)).min(bytes_max);
            if urgency.is_none() {
                demand.control_bytes = demand.bytes;
            }
            demand.bytes_by_urgency[urgency.unwrap_or_default() as usize..].fill(demand.bytes);
        }
        demand
    }
}
