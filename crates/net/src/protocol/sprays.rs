//! Unreliable multicast frames that wait for airtime.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use xorcast_model::NodeId;

use super::bulk::BulkLane;
use super::caller::Ticket;
use super::context::{Context, Event};
use super::frame::{Frame, Spraying};
use super::header::{Audience, DATAGRAM_BYTES_MAX, FRAMING_BYTES, Header};
use super::schedule::{Lane, Work};
use crate::{Class, SPRAY_BYTES_MAX, Service, Urgency};

const OVERHEAD_BYTES: usize = FRAMING_BYTES + DATAGRAM_BYTES_MAX - SPRAY_BYTES_MAX;
/// Nobody waits for control that may be lost. So much leaves room for the header that says so.
const NOTE_BYTES_MAX: usize = SPRAY_BYTES_MAX + Header::len(true, false) - Header::len(true, true);

pub struct Spray {
    pub service: Service,
    pub class: Class,
    pub urgency: Urgency,
    pub sequence: u32,
    pub boxes: Vec<NodeId>,
    /// Each with a mask over `boxes`.
    pub frames: VecDeque<(u64, Bytes)>,
}

#[derive(Default)]
pub struct Sprays(BTreeMap<Ticket, Spray>);

impl Sprays {
    pub fn start(&mut self, ticket: Ticket, spray: Spray, context: &mut Context) {
        for &node in &spray.boxes {
            if node != context.courier.me && context.courier.is_local(node) && !context.health.is_down(node) {
                context.courier.introduce(node);
            }
        }
        context.schedule.push(Lane::Bulk(BulkLane::Spray, spray.urgency), Work::Spray(ticket));
        self.0.insert(ticket, spray);
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        self.0.remove(&ticket);
    }

    /// Of the most urgent sprays, the one with the lowest sequence number.
    pub fn earliest(&self) -> Option<Spraying> {
        let spray = self.0.values().min_by_key(|spray| (spray.urgency, spray.sequence))?;
        Some(Spraying { sequence: spray.sequence, frames_left: spray.frames.len().try_into().unwrap_or(u16::MAX) })
    }

    /// Stops counting at about `bytes_max`.
    pub fn backlog_bytes(&self, ticket: Ticket, bytes_max: usize) -> usize {
        let mut bytes = 0;
        for (_, frame) in self.0.get(&ticket).iter().flat_map(|spray| &spray.frames) {
            bytes += frame.len() + OVERHEAD_BYTES;
            if bytes >= bytes_max {
                break;
            }
        }
        bytes
    }

    pub fn take_turn(&mut self, ticket: Ticket, cost_bytes_max: i64, context: &mut Context) {
        let Some(spray) = self.0.get_mut(&ticket) else { return };
        let Context { courier, health, schedule, events, .. } = context;
        let mask_of = |test: &dyn Fn(NodeId) -> bool| {
            spray.boxes.iter().enumerate().fold(0u64, |mask, (bit, &node)| mask | u64::from(test(node)) << bit)
        };
        let others = mask_of(&|node| node != courier.me && courier.is_local(node));
        let deaf = others & mask_of(&|node| health.needs_unicast(node));
        let nodes = |mask: u64| {
            spray.boxes.iter().enumerate().filter(move |(bit, _)| mask >> bit & 1 == 1).map(|(_, &node)| node)
        };
        let frame = Frame::Spray { service: spray.service.0 };
        while courier.cost_bytes < cost_bytes_max
            && let Some((mask, payload)) = spray.frames.pop_front()
        {
            let (hearers, is_note) = (mask & others & !deaf, !spray.class.is_bulk() && payload.len() <= NOTE_BYTES_MAX);
            if hearers != 0 && is_note {
                courier.multicast_unhurried(Audience::of(nodes(hearers)), spray.class, &frame, &payload);
            } else if hearers != 0 {
                courier.multicast(Audience::of(nodes(hearers)), spray.class, &frame, [&payload, &[]]);
            }
            for node in nodes(mask & deaf) {
                courier.send_with(node, spray.class, &frame, [&payload, &[]]);
            }
        }
        if spray.frames.is_empty() {
            if spray.class.is_bulk() && others & !deaf != 0 {
                // It answers no greeting, and only wakes those that doze over the last frames.
                courier.multicast(Audience::of(nodes(others & !deaf)), Class::Control, &Frame::Welcome(0), [&[], &[]]);
            }
            self.0.remove(&ticket);
            events.push(Event::Sprayed(ticket));
        } else {
            schedule.push(Lane::Bulk(BulkLane::Spray, spray.urgency), Work::Spray(ticket));
        }
    }
}
