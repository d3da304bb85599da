//! The layers on which calls and sprays are built, and what they report upwards.

use bytes::Bytes;
use xorcast_model::NodeId;

use super::callee::RequestId;
use super::caller::Ticket;
use super::courier::Courier;
use super::health::Watch;
use super::receiving::Receiving;
use super::schedule::Schedule;
use super::sending::Sending;
use crate::{CallError, Health, Service, Urgency};

pub enum Event {
    /// Run this handler, and give its result to `Endpoint::reply`.
    Request {
        id: RequestId,
        service: Service,
        urgency: Urgency,
        request: Bytes,
    },
    /// No one waits for this handler any more.
    Abandoned(RequestId),
    Answered(RequestId),
    Reply {
        ticket: Ticket,
        from: NodeId,
        reply: Result<Bytes, CallError>,
    },
    Spray {
        from: NodeId,
        service: Service,
        frame: Bytes,
    },
    Sprayed(Ticket),
    Health(Health),
}

pub struct Context {
    pub courier: Courier,
    pub health: Watch,
    pub sending: Sending,
    pub receiving: Receiving,
    pub schedule: Schedule,
    pub events: Vec<Event>,
}
