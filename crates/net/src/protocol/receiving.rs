//! All messages on their way in: the memory that they take, their acknowledgements, and credit for other segments.

use std::collections::BTreeMap;

use bytes::Bytes;
use xorcast_model::NodeId;

use super::bulk::BulkLane;
use super::clock::Time;
use super::courier::{Arrival, Courier};
use super::frame::{
    FRAGMENT_BYTES, FRAGMENT_OVERHEAD_BYTES, FULL_FRAME_BYTES, Fragment, Frame, MESSAGE_LEN_MAX, MessageId, Runs,
    Status, fragments_in, urgency_of,
};
use super::incoming::Incoming;
use super::parity::BLOCK_FRAGMENTS;
use super::schedule::{Lane, Schedule, Work};
use crate::{Class, Urgency};

/// Beyond this, senders of long messages are told to wait. Pages are touched only as fragments arrive.
const REASSEMBLY_BYTES_MAX: usize = 96 << 20;
/// Those that yield are slow to end, and must not keep out what they yield to.
const DUE_REASSEMBLY_BYTES_MAX: usize = 104 << 20;
/// Short messages may go on up to here, so that long ones cannot block them.
const SHORT_REASSEMBLY_BYTES_MAX: usize = 112 << 20;
pub const SHORT_MESSAGE_BYTES_MAX: usize = 64 << 10;
/// A sender on our segment hears from us this often.
const STATUS_INTERVAL_FRAGMENTS: usize = 128;
/// The credit that may be outstanding, in slots of this box: it takes that long to be used.
const CREDIT_SLOTS: usize = 8;
const CREDIT_FRAGMENTS_MIN: usize = 32;
/// Each grant costs a frame.
const GRANT_FRAGMENTS_MIN: usize = 8;
/// A message that is this close to its end goes first. If all took turns, all would end late, and poll meanwhile.
const REST_FRAGMENTS_MAX: usize = 128;

pub type IncomingKey = (NodeId, MessageId);

#[derive(Default)]
pub struct Receiving {
    messages: BTreeMap<IncomingKey, Incoming>,
    bytes: usize,
    remote_messages: usize,
    /// What the calendar gives this box in one turn.
    pub slot_bytes: usize,
}

impl Receiving {
    fn admit(&mut self, id: MessageId, len: usize, arrival: &Arrival, courier: &Courier) -> Option<&mut Incoming> {
        let key = (arrival.from, id);
        if !self.messages.contains_key(&key) {
            let urgency = if id.is_reply() { urgency_of(id.call()) } else { courier.urgency_of_served(id.call()) };
            let bytes_max = match urgency {
                _ if len <= SHORT_MESSAGE_BYTES_MAX => SHORT_REASSEMBLY_BYTES_MAX,
                Urgency::Due => DUE_REASSEMBLY_BYTES_MAX,
                _ => REASSEMBLY_BYTES_MAX,
            };
            if len == 0 || len > MESSAGE_LEN_MAX || self.bytes + len > bytes_max {
                return None;
            }
            let incoming = Incoming::new(arrival.class, urgency, len, arrival.from, courier);
            self.bytes += fragments_in(len) * FRAGMENT_BYTES;
            self.remote_messages += usize::from(incoming.is_remote());
            self.messages.insert(key, incoming);
        }
        let incoming = self.messages.get_mut(&key).filter(|incoming| incoming.len == len)?;
        incoming.note_frame(courier.now(), arrival.counter);
        Some(incoming)
    }

    pub fn remove(&mut self, key: IncomingKey) -> Option<Incoming> {
        let incoming = self.messages.remove(&key)?;
        self.bytes -= fragments_in(incoming.len) * FRAGMENT_BYTES;
        self.remote_messages -= usize::from(incoming.is_remote());
        Some(incoming)
    }

    /// Drops the messages for which this says so, given the sender and when it last sent any part.
    pub fn discard(&mut self, unwanted: impl Fn(NodeId, Time) -> bool) {
        let keys = self.messages.iter().filter(|(key, incoming)| unwanted(key.0, incoming.heard_at));
        for key in keys.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    /// Returns the message once it is whole.
    pub fn handle_fragment(
        &mut self,
        (fragment, is_parity): (Fragment, bool),
        arrival: &Arrival,
        courier: &mut Courier,
        schedule: &mut Schedule,
    ) -> Option<Bytes> {
        let (key, len, index) = ((arrival.from, fragment.message), fragment.len as usize, usize::from(fragment.index));
        let size = len.saturating_sub(index * FRAGMENT_BYTES).min(FRAGMENT_BYTES);
        if !is_parity && (size == 0 || size != arrival.payload.len()) {
            courier.counters.damaged += 1;
            return None;
        }
        if arrival.is_repair {
            courier.note_loss();
        }
        if !is_parity && len == size {
            self.remove(key);
            return Some(Bytes::copy_from_slice(arrival.payload));
        }
        let incoming = self.admit(fragment.message, len, arrival, courier)?;
        let reach = incoming.reach();
        if is_parity {
            incoming.add_parity(index, arrival.payload);
        } else if !incoming.add_data(index, arrival.payload) {
            courier.counters.repeated += 1;
        }
        if incoming.is_complete() {
            return self.remove(key).map(Incoming::into_message);
        }
        let passed = |step: usize| incoming.reach() / step > reach / step;
        let is_last = incoming.reach() > reach && incoming.reach() == fragments_in(len);
        let report = match (arrival.multicast, incoming.is_remote()) {
            (true, _) => passed(BLOCK_FRAGMENTS) && incoming.has_gap(),
            (false, true) => is_last || passed(STATUS_INTERVAL_FRAGMENTS) && incoming.has_gap(),
            (false, false) => is_last || passed(STATUS_INTERVAL_FRAGMENTS),
        };
        if report && arrival.multicast {
            // The poll at the message's end brings another.
            courier.send(key.0, incoming.class, &Frame::Status(incoming.status(key.1)));
        } else if report {
            courier.send_surely(key.0, incoming.class, &Frame::Status(incoming.status(key.1)));
        }
        self.ask_for_credit(key, schedule);
        None
    }

    pub fn handle_poll(
        &mut self,
        message: MessageId,
        len: u32,
        arrival: &Arrival,
        courier: &mut Courier,
        schedule: &mut Schedule,
    ) {
        let status = match self.admit(message, len as usize, arrival, courier) {
            Some(incoming) => {
                // What many segments send unasked overflows our queue, and its repairs would keep it so.
                let is_pushed = incoming.class.is_bulk() && !message.is_reply() && incoming.reach() == 0;
                let came_unasked = incoming.class == Class::Control || is_pushed;
                let is_crowded = came_unasked && incoming.is_remote() && courier.segment_is_busy;
                incoming.awaits_repair |= is_crowded && incoming.fragments_lacking() > 0;
                incoming.status(message)
            }
            None => Status { message, seen: arrival.counter as u32, limit: 0, wanted: Runs::default() },
        };
        courier.send_surely(arrival.from, arrival.class, &Frame::Status(status));
        self.ask_for_credit((arrival.from, message), schedule);
    }

    fn credit_window(&self) -> usize {
        (CREDIT_SLOTS * self.slot_bytes / FULL_FRAME_BYTES / self.remote_messages.max(1)).max(CREDIT_FRAGMENTS_MIN)
    }

    fn ask_for_credit(&mut self, key: IncomingKey, schedule: &mut Schedule) {
        let window = self.credit_window();
        let Some(incoming) = self.messages.get_mut(&key) else { return };
        if !incoming.scheduled && (incoming.awaits_repair || incoming.credit_wanted(window) > 0) {
            incoming.scheduled = true;
            let bulk = Lane::Bulk(BulkLane::Credit, incoming.urgency);
            match incoming.class {
                Class::Consensus => schedule.push(Lane::Heartbeat, Work::Credit(key)),
                Class::Control => schedule.push(Lane::Control, Work::Credit(key)),
                _ if incoming.is_nearly_granted(REST_FRAGMENTS_MAX) => schedule.push_first(bulk, Work::Credit(key)),
                _ => schedule.push(bulk, Work::Credit(key)),
            }
        }
    }

    /// The most urgent bulk that needs more credit than it is about to get.
    pub fn owes_credit(&self) -> Option<Urgency> {
        let window = self.credit_window();
        let owed = self.messages.values().filter(|it| it.class.is_bulk() && it.needs_credit_beyond(window));
        owed.map(|it| it.urgency).min()
    }

    pub fn backlog_bytes(&self, key: IncomingKey) -> usize {
        self.messages.get(&key).map_or(0, |incoming| {
            let fragments = incoming.credit_wanted(self.credit_window());
            incoming.bytes_of_credit(fragments) + (fragments + 1) * FRAGMENT_OVERHEAD_BYTES + repair_bytes(incoming)
        })
    }

    /// Gives credit for about `bytes` of our airtime.
    pub fn take_turn(&mut self, key: IncomingKey, bytes: usize, courier: &mut Courier, schedule: &mut Schedule) {
        let window = self.credit_window();
        let Some(incoming) = self.messages.get_mut(&key) else { return };
        incoming.scheduled = false;
        let fragments = incoming.credit_wanted(window).min(bytes.div_ceil(FULL_FRAME_BYTES).max(GRANT_FRAGMENTS_MIN));
        if fragments > 0 || incoming.awaits_repair {
            courier.cost_bytes += repair_bytes(incoming) as i64;
            incoming.awaits_repair = false;
            courier.cost_bytes += (incoming.bytes_of_credit(fragments) + fragments * FRAGMENT_OVERHEAD_BYTES) as i64;
            incoming.add_credit(fragments);
            courier.send_surely(key.0, incoming.class, &Frame::Status(incoming.status(key.1)));
            self.ask_for_credit(key, schedule);
        }
    }
}

fn repair_bytes(incoming: &Incoming) -> usize {
    if incoming.awaits_repair { (incoming.fragments_lacking() * FULL_FRAME_BYTES).min(incoming.len) } else { 0 }
}
