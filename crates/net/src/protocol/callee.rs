//! The serving side: runs each request at most once, and keeps its reply until the caller has it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use xorcast_model::{NodeId, wire};

use super::clock::Time;
use super::context::{Context, Event};
use super::courier::{Arrival, Change};
use super::frame::{CallId, Fragment, Frame, MessageId, ReplyHead, RequestHead};
use super::outgoing::Message;
use super::sending::Manner;
use crate::{CallError, Class, Incarnation, Service};

/// Beyond this many running handlers, new requests are ignored, and their callers send them again.
const HANDLERS_MAX: usize = 16_384;
/// Beyond this many kept replies, the same. A short one takes up to 2 kB.
const REPLIES_MAX: usize = 32_768;
const FORMER_INCARNATIONS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    pub from: NodeId,
    call: CallId,
    /// Tells apart the calls of a box's incarnations.
    serial: u64,
}

struct Served {
    serial: u64,
    class: Class,
    running: bool,
    /// We have said `Received`, so the caller has stopped asking for the reply.
    acknowledged: bool,
    heard_at: Time,
}

/// The calls of one box that must not start (again).
#[derive(Default)]
struct Spent {
    below: CallId,
    others: BTreeSet<CallId>,
}

#[derive(Default)]
pub struct Callee {
    served: BTreeMap<(NodeId, CallId), Served>,
    spent: FxHashMap<NodeId, Spent>,
    /// After a box's clock is set back, gossip of an earlier incarnation displaces the live one until that answers a
    /// greeting. Its calls must not run again then.
    spent_formerly: FxHashMap<NodeId, Vec<(Incarnation, Spent)>>,
    running: usize,
    next_serial: u64,
}

impl Callee {
    fn is_spent(&self, from: NodeId, call: CallId) -> bool {
        self.spent.get(&from).is_some_and(|spent| call < spent.below || spent.others.contains(&call))
    }

    pub fn handle_fragment(&mut self, fragment: (Fragment, bool), arrival: &Arrival, context: &mut Context) {
        let (from, call) = (arrival.from, fragment.0.message.call());
        if self.is_spent(from, call) {
            context.courier.counters.late += u64::from(!arrival.multicast);
            return;
        }
        let is_first = fragment.0.index == 0 && !fragment.1;
        if arrival.multicast && is_first && self.read_head(from, call, arrival.payload, context).is_none() {
            return;
        }
        let Context { courier, receiving, schedule, .. } = context;
        let Some(message) = receiving.handle_fragment(fragment, arrival, courier, schedule) else { return };
        let Some((service, body)) = self.read_head(from, call, &message, context) else { return };
        if self.running >= HANDLERS_MAX || self.served.len() - self.running >= REPLIES_MAX {
            return;
        }
        let (serial, heard_at) = (self.next_serial, context.courier.now());
        self.next_serial += 1;
        self.running += 1;
        self.spent.entry(from).or_default().others.insert(call);
        self.served.insert(
            (from, call),
            Served { serial, class: arrival.class, running: true, acknowledged: false, heard_at },
        );
        context.events.push(Event::Request {
            id: RequestId { from, call, serial },
            service,
            urgency: context.courier.urgency_of_served(call),
            request: message.slice_ref(body),
        });
    }

    /// Returns the service and what follows the head. If the request is not for this incarnation, it closes the call.
    fn read_head<'a>(
        &mut self,
        from: NodeId,
        call: CallId,
        bytes: &'a [u8],
        context: &mut Context,
    ) -> Option<(Service, &'a [u8])> {
        let courier = &mut context.courier;
        match postcard::take_from_bytes::<RequestHead>(bytes) {
            Ok((head, body)) => {
                let spent = self.spent.entry(from).or_default();
                spent.below = spent.below.max(call.saturating_sub(head.open_calls));
                while spent.others.first().is_some_and(|&first| first < spent.below) {
                    spent.others.pop_first();
                }
                let entry = head.roster.iter().find(|(node, _)| *node == courier.me);
                if head.roster.is_empty()
                    || entry.is_some_and(|(_, tag)| *tag == courier.incarnation.tag().to_be_bytes())
                {
                    return Some((Service(head.service), body));
                }
                if entry.is_some() {
                    courier.counters.late += 1;
                    courier.greet(from);
                }
            }
            Err(_) => courier.counters.damaged += 1,
        }
        self.close(from, call, context);
        None
    }

    pub fn handle_poll(&mut self, message: MessageId, len: u32, quiet: bool, arrival: &Arrival, context: &mut Context) {
        let (from, call) = (arrival.from, message.call());
        let is_spent = self.is_spent(from, call);
        let Context { courier, sending, receiving, schedule, .. } = context;
        match self.served.get_mut(&(from, call)) {
            Some(served) => {
                served.heard_at = courier.now();
                if !sending.repeat_or_insist(MessageId::reply(call), from, !quiet, arrival.at, courier) && !quiet {
                    served.acknowledged = true;
                    courier.send(from, served.class, &Frame::Received(call));
                }
            }
            None if is_spent && quiet => {}
            None if is_spent => courier.send(from, arrival.class, &Frame::Gone(call)),
            None => receiving.handle_poll(message, len, arrival, courier, schedule),
        }
    }

    /// The caller has shown that it still wants the reply. Returns whether we still have it.
    pub fn keep(&mut self, from: NodeId, call: CallId, now: Time) -> bool {
        self.served.get_mut(&(from, call)).map(|served| served.heard_at = now).is_some()
    }

    pub fn reply(&mut self, id: RequestId, reply: Result<Bytes, CallError>, context: &mut Context) {
        let served = self.served.get_mut(&(id.from, id.call));
        let Some(served) = served.filter(|served| served.serial == id.serial && served.running) else { return };
        served.running = false;
        self.running -= 1;
        context.events.push(Event::Answered(id));
        let head: ReplyHead = reply.as_ref().map(|_| ()).map_err(|&error| error);
        let message = Message { head: wire::encode(&head), body: reply.unwrap_or_default() };
        context.sending.start(
            MessageId::reply(id.call),
            served.class,
            message,
            &[id.from],
            Manner::default(),
            &context.courier,
        );
        let now = context.courier.clock.real;
        context.sending.repeat_or_insist(
            MessageId::reply(id.call),
            id.from,
            served.acknowledged,
            now,
            &mut context.courier,
        );
    }

    pub fn close(&mut self, from: NodeId, call: CallId, context: &mut Context) {
        let spent = self.spent.entry(from).or_default();
        if call >= spent.below {
            spent.others.insert(call);
        }
        context.receiving.remove((from, MessageId::request(call)));
        context.sending.remove(MessageId::reply(call), from);
        if let Some(Served { running: true, serial, .. }) = self.served.remove(&(from, call)) {
            self.running -= 1;
            context.events.push(Event::Abandoned(RequestId { from, call, serial }));
        }
    }

    /// Closes the calls whose callers have not been heard since this time.
    pub fn expire(&mut self, heard_since: Time, context: &mut Context) {
        let expired = self.served.iter().filter(|(_, served)| served.heard_at < heard_since);
        for (from, call) in expired.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.close(from, call, context);
        }
    }

    /// The box has restarted or left.
    pub fn forget(&mut self, &Change { node, incarnations, .. }: &Change, context: &mut Context) {
        while let Some((&(_, call), _)) = self.served.range((node, 0)..=(node, CallId::MAX)).next() {
            self.close(node, call, context);
        }
        let spent = self.spent.remove(&node);
        let Some([before, now]) = incarnations else { return };
        let former = self.spent_formerly.entry(node).or_default();
        self.spent.extend(former.extract_if(.., |(of, _)| *of == now).map(|(_, spent)| (node, spent)));
        former.extend(spent.map(|spent| (before, spent)));
        former.drain(..former.len().saturating_sub(FORMER_INCARNATIONS_MAX));
    }
}
