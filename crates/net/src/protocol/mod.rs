//! The protocol, free of sockets and clocks. From the wire upwards:
//!
//! - `header`, `session`, `courier`: sealed datagrams between incarnations of boxes
//! - `paths`, `pieces`: paths that drop long datagrams
//! - `frame`: what a datagram says
//! - `calendar`, `urgent`, `reserve`, `stretch`, `schedule`, `bulk`: when this box may send, and what it sends first
//! - `outgoing`, `incoming`, `parity`, `stall`, `crowd`, `sending`, `receiving`: reliable messages to one box or many
//! - `caller`, `callee`, `sprays`: calls and sprays
//! - `health`, `monitor`, `summaries`, `findings`, `gossip`, `loss`, `overdue`: who is up, who loses packets, and who is waited for
//! - `limit`, `trial`: switches that limit multicast
//! - `endpoint`: all of it, for one box

mod bulk;
mod calendar;
mod callee;
mod caller;
mod clock;
mod context;
mod courier;
mod crowd;
mod endpoint;
mod findings;
mod frame;
pub mod fuzz;
mod gossip;
mod header;
mod health;
mod incoming;
mod limit;
mod loss;
mod monitor;
mod outgoing;
mod overdue;
mod parity;
mod paths;
mod pieces;
mod ration;
mod receiving;
mod replay;
mod reserve;
mod schedule;
mod sending;
mod session;
mod sprays;
mod stall;
mod stretch;
mod summaries;
mod topology;
mod trial;
mod urgent;
mod wiretap;

pub use callee::RequestId;
pub use caller::{Order, Ticket};
pub use clock::Time;
pub use context::Event;
pub use courier::{Datagram, Identity};
pub use endpoint::Endpoint;
#[cfg(test)]
pub use header::Introduction;
pub use header::{
    AUDIENCE_OFFSET, Audience, CLASS_SHIFT, DATAGRAM_BYTES_MAX, FLAG_OFFSET, FRAMING_BYTES, FULL_BYTES_MIN, Header,
    IP_AND_UDP_BYTES, LONG_FORM,
};
pub use overdue::ROUND_TRIP_MAX;
pub use sprays::Spray;
pub use topology::Topology;
pub use wiretap::{Part, Subject, Wiretap};
