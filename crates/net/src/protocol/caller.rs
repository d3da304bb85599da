//! The calling side: turns an order for several boxes into multicast and unicast calls, and gathers their replies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use xorcast_model::{NodeId, wire};

use super::clock::Time;
use super::context::{Context, Event};
use super::courier::{Arrival, Change};
use super::frame::{
    CallId, FRAGMENT_BYTES, FULL_FRAME_BYTES, Fragment, Frame, MessageId, ReplyHead, RequestHead, call_id, urgency_of,
};
use super::header::Audience;
use super::outgoing::Message;
use super::sending::Manner;
use crate::{CallError, Class, Service, Urgency};

/// The roster must fit the first fragment.
const ROSTER_MAX: usize = 200;
/// On a thin link, calls to this many boxes would hold up heartbeats for seconds. No cell or set of voters is as large.
const SURVEY_BOXES_MIN: usize = 65;
/// How long a multicast waits to learn the incarnations of its receivers. Those still unknown then get unicast.
const GREETING_TIME_MAX: Duration = Duration::from_millis(100);
const GREETING_INTERVAL: Duration = Duration::from_millis(25);

/// The link's name for one call, multicall or spray.
pub type Ticket = u64;

pub struct Order {
    pub ticket: Ticket,
    /// Distinct, and without this box.
    pub peers: Vec<NodeId>,
    pub service: Service,
    pub class: Class,
    pub urgency: Urgency,
    pub request: Bytes,
}

struct Call {
    ticket: Ticket,
    service: Service,
    class: Class,
    /// Those that have yet to reply, and whether each has the whole request.
    callees: BTreeMap<NodeId, bool>,
}

#[derive(Default)]
pub struct Caller {
    calls: BTreeMap<CallId, Call>,
    by_ticket: BTreeSet<(Ticket, CallId)>,
    calls_made: u64,
    /// No request before this one will be sent again.
    floor: CallId,
    /// Orders that wait for greetings, each with the time when it stops waiting.
    greeting: Vec<(Time, Order)>,
    greet_at: Option<Time>,
}

impl Caller {
    pub fn order(&mut self, order: Order, context: &mut Context) {
        self.place(context.courier.now() + GREETING_TIME_MAX, order, context);
    }

    fn place(&mut self, deadline: Time, order: Order, context: &mut Context) {
        let Context { courier, health, .. } = context;
        let listens = |&node: &NodeId| courier.is_local(node) && !health.is_down(node) && !health.needs_unicast(node);
        let (mut group, mut singles): (Vec<_>, Vec<_>) = order.peers.iter().copied().partition(listens);
        if group.len() > 1 {
            group.iter().for_each(|&node| courier.introduce(node));
            singles.extend(group.extract_if(.., |node| courier.incarnation_of(*node).is_none()));
            if courier.now() < deadline
                && singles
                    .iter()
                    .any(|&node| courier.is_local(node) && !health.is_down(node) && !health.needs_unicast(node))
            {
                self.greet_at.get_or_insert(courier.now() + GREETING_INTERVAL);
                return self.greeting.push((deadline, order));
            }
        }
        for callees in group.chunks(ROSTER_MAX).chain(singles.chunks(1)) {
            self.start(&order, callees, context);
        }
    }

    fn start(&mut self, order: &Order, callees: &[NodeId], context: &mut Context) {
        let Order { ticket, service, class, .. } = *order;
        let Context { courier, health, sending, events, .. } = context;
        if !courier.is_member(callees[0]) {
            return events.push(Event::Reply { ticket, from: callees[0], reply: Err(CallError::Unreachable) });
        }
        let id = call_id(self.calls_made, order.urgency);
        self.calls_made += 1;
        let is_sending = |(_, call): &(_, &Call)| call.callees.values().any(|&delivered| !delivered);
        self.floor = self.calls.range(self.floor..).find(is_sending).map_or(id, |(&open, _)| open);
        let entry = |&node| Some((node, courier.incarnation_of(node)?.tag().to_be_bytes()));
        let roster = if callees.len() > 1 { callees.iter().filter_map(entry).collect() } else { Vec::new() };
        let head = wire::encode(&RequestHead { service: service.0, open_calls: id - self.floor, roster });
        let doubtful = health.is_down(callees[0]) || courier.incarnation_of(callees[0]).is_none();
        sending.start(
            MessageId::request(id),
            class,
            Message { head, body: order.request.clone() },
            callees,
            Manner { doubtful, is_survey: order.peers.len() >= SURVEY_BOXES_MIN },
            courier,
        );
        self.calls
            .insert(id, Call { ticket, service, class, callees: callees.iter().map(|&node| (node, false)).collect() });
        self.by_ticket.insert((ticket, id));
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.greet_at
    }

    /// Tries again to place the orders that wait for greetings.
    pub fn resume(&mut self, context: &mut Context) {
        self.greet_at = None;
        for (deadline, order) in std::mem::take(&mut self.greeting) {
            self.place(deadline, order, context);
        }
    }

    pub fn cancel(&mut self, ticket: Ticket, context: &mut Context) {
        self.greeting.retain(|(_, order)| order.ticket != ticket);
        while let Some(&(_, id)) = self.by_ticket.range((ticket, 0)..=(ticket, CallId::MAX)).next() {
            let call = &self.calls[&id];
            let (class, mut callees) = (call.class, call.callees.keys().copied().collect::<Vec<_>>());
            callees.retain(|&node| self.retire(id, node, context));
            match callees[..] {
                [] => {}
                [node] => context.courier.send(node, class, &Frame::Close(id)),
                _ => _ = context.courier.multicast(Audience::of(callees), class, &Frame::Close(id), [&[], &[]]),
            }
        }
    }

    /// Forgets one callee of a call. Returns whether it had been sent anything.
    fn retire(&mut self, id: CallId, node: NodeId, context: &mut Context) -> bool {
        let Some(call) = self.calls.get_mut(&id) else { return false };
        call.callees.remove(&node);
        let started = context.sending.remove(MessageId::request(id), node);
        context.receiving.remove((node, MessageId::reply(id)));
        if started && call.class.is_bulk() && !context.courier.is_local(node) {
            context.courier.cost_bytes -= FULL_FRAME_BYTES as i64;
        }
        if call.callees.is_empty() {
            self.by_ticket.remove(&(call.ticket, id));
            self.calls.remove(&id);
        }
        started
    }

    pub fn finish(&mut self, id: CallId, from: NodeId, reply: Result<Bytes, CallError>, context: &mut Context) {
        if let Some(call) = self.calls.get(&id).filter(|call| call.callees.contains_key(&from)) {
            context.events.push(Event::Reply { ticket: call.ticket, from, reply });
            self.retire(id, from, context);
        }
    }

    /// Notes that a callee has the whole request. Returns whether we knew, or `None` if we await nothing from it.
    pub fn note_delivered(&mut self, id: CallId, from: NodeId, context: &mut Context) -> Option<bool> {
        let delivered = self.calls.get_mut(&id)?.callees.get_mut(&from)?;
        context.sending.mark_delivered(MessageId::request(id), from, &context.courier);
        Some(std::mem::replace(delivered, true))
    }

    pub fn handle_fragment(&mut self, fragment: (Fragment, bool), arrival: &Arrival, context: &mut Context) {
        let (id, from) = (fragment.0.message.call(), arrival.from);
        let Some(was_acknowledged) = self.note_delivered(id, from, context) else {
            context.courier.counters.late += 1;
            return;
        };
        let Context { courier, receiving, schedule, .. } = context;
        let Some(message) = receiving.handle_fragment(fragment, arrival, courier, schedule) else { return };
        if was_acknowledged || message.len() > FRAGMENT_BYTES {
            courier.send(from, arrival.class, &Frame::Close(id));
        }
        let reply = match postcard::take_from_bytes::<ReplyHead>(&message) {
            Ok((head, body)) => head.map(|()| message.slice_ref(body)),
            Err(_) => Err(CallError::NotServed),
        };
        self.finish(id, from, reply, context);
    }

    pub fn handle_poll(&mut self, message: MessageId, len: u32, arrival: &Arrival, context: &mut Context) {
        let awaited = self.note_delivered(message.call(), arrival.from, context).is_some();
        let Context { courier, receiving, schedule, .. } = context;
        if awaited {
            receiving.handle_poll(message, len, arrival, courier, schedule);
        } else {
            courier.send(arrival.from, arrival.class, &Frame::Close(message.call()));
        }
    }

    /// A call goes to the new incarnation only if the old one cannot have run it.
    pub fn handle_change(&mut self, Change { node, since, .. }: &Change, context: &mut Context) {
        let affected = self.calls.iter().filter(|(_, call)| call.callees.contains_key(node));
        for (id, ticket, service, class) in
            affected.map(|(&id, call)| (id, call.ticket, call.service, call.class)).collect::<Vec<_>>()
        {
            match context.sending.unsent_before(MessageId::request(id), *node, *since) {
                Some(Message { body: request, .. }) => {
                    self.retire(id, *node, context);
                    let order = Order { ticket, peers: Vec::new(), service, class, urgency: urgency_of(id), request };
                    self.start(&order, &[*node], context);
                }
                None => self.finish(id, *node, Err(CallError::Unreachable), context),
            }
        }
    }
}
