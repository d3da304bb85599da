//! A fuzz target: boxes on a network that a script controls, beside a peer that holds the key but sends nonsense.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Grid, NodeId, wire};

use super::courier::Courier;
use super::frame::{FRAGMENT_BYTES, Fragment, Frame, MessageId};
use super::{Audience, Endpoint, Event, Identity, Order, Spray, Ticket, Time, Topology};
use crate::Urgency;
use crate::sim::Network;
use crate::{Class, Incarnation, SPRAY_BYTES_MAX, Service};

/// On two segments: boxes 0 to 3, and 4 to 7. Each has a liar, and the last two boxes are dead.
const HONEST: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(4)];
const LIARS: [NodeId; 2] = [NodeId(3), NodeId(5)];
const IN_FLIGHT_MAX: usize = 256;
const FRAME_BYTES_MAX: usize = 1300;

#[derive(Serialize, Deserialize)]
enum Step {
    /// Lets up to 32 rounds of so many milliseconds pass, losing one datagram in `loss`.
    Run {
        rounds: u8,
        ms: u8,
        loss: u8,
    },
    Call {
        from: u8,
        to: u8,
        class: Class,
        len: u16,
    },
    Spray {
        from: u8,
        len: u16,
    },
    Cancel {
        from: u8,
        ticket: u8,
    },
    Restart {
        node: u8,
        unix_ms: u8,
    },
    Repeat(u8),
    Overtake(u8),
    Flip {
        datagram: u8,
        at: u8,
        bits: u8,
    },
    Garbage(Vec<u8>),
    Lie {
        from: bool,
        to: Option<u8>,
        class: Class,
        frame: Frame,
        payload: Vec<u8>,
        padded_len: u16,
    },
}

#[derive(Default)]
pub struct Activity {
    /// From honest boxes.
    pub replies: usize,
    /// Nonsense that got as far as a handler.
    pub liars_requests: usize,
}

struct World {
    topology: Arc<Topology>,
    now: Time,
    /// Each with the time of its start.
    boxes: Vec<(Endpoint, Time)>,
    liars: [Courier; 2],
    has_lied: bool,
    /// A datagram and its receiver.
    in_flight: VecDeque<(NodeId, Bytes)>,
    carried: usize,
    requests: BTreeMap<Ticket, Bytes>,
    served: BTreeSet<(Incarnation, NodeId, Bytes)>,
    activity: Activity,
    starts: u32,
}

/// Panics if a box does, if a message changes on its way, or if a request runs twice.
pub fn run(mut script: &[u8]) -> Activity {
    let mut world = World::new();
    while !script.is_empty() {
        match postcard::take_from_bytes(script) {
            Ok((step, rest)) => {
                script = rest;
                world.take(step);
            }
            Err(_) => script = &script[1..],
        }
    }
    world.activity
}

/// Scripts that reach the main paths.
pub fn seeds() -> Vec<Vec<u8>> {
    let settle = |loss| Step::Run { rounds: 31, ms: 10, loss };
    let call = |to, len| Step::Call { from: 0, to, class: Class::Plain, len };
    let lie = |frame, padded_len| Step::Lie {
        from: false,
        to: Some(0),
        class: Class::Control,
        frame,
        payload: vec![1, 0, 0],
        padded_len,
    };
    let fragment = |index| Fragment { message: MessageId::request(1), len: 2 * FRAGMENT_BYTES as u32, index };
    let scripts = [
        vec![settle(0), call(0b10, 20), Step::Spray { from: 0, len: 900 }, Step::Garbage(vec![0x22; 60]), settle(0)],
        vec![call(0b111110, 20_000), settle(5), Step::Restart { node: 1, unix_ms: 2 }, settle(0), settle(0)],
        vec![
            call(0b110110, 3_000),
            lie(Frame::Hello(0), 0),
            lie(Frame::Data(fragment(0)), FRAGMENT_BYTES as u16),
            lie(Frame::Parity(fragment(0)), FRAGMENT_BYTES as u16),
            settle(0),
        ],
    ];
    scripts.map(|steps| steps.iter().flat_map(wire::encode).collect()).into()
}

impl World {
    fn new() -> Self {
        let topology = Arc::new(Topology::new(Grid::uniform(2, 4), |_| 200_000_000));
        let identity = |node| Identity { node, incarnation: Incarnation::new(1, 0), first_counter: 0 };
        let start = |node| (Endpoint::new(identity(node), topology.clone(), &Network::keys()).unwrap(), Time::ZERO);
        let (in_flight, requests, served) = Default::default();
        Self {
            now: Time::ZERO,
            boxes: HONEST.map(start).into(),
            liars: LIARS.map(|node| Courier::new(identity(node), topology.clone(), &Network::keys()).unwrap()),
            has_lied: false,
            topology,
            in_flight,
            carried: 0,
            requests,
            served,
            activity: Activity::default(),
            starts: 0,
        }
    }

    fn take(&mut self, step: Step) {
        let honest = |number: u8| usize::from(number) % HONEST.len();
        let queued = self.in_flight.len();
        let ticket = self.requests.len() as Ticket;
        match step {
            Step::Run { rounds, ms, loss } => (0..=rounds % 32).for_each(|_| self.round(ms, loss)),
            Step::Call { from, to, class, len } => {
                let is_called = |node: &NodeId| to >> node.0 & 1 == 1 && *node != HONEST[honest(from)];
                let peers: Vec<_> = self.topology.grid.nodes().filter(is_called).collect();
                let body = (0..len).map(|at| (u64::from(at) * (2 * ticket + 1) % 251) as u8);
                let request: Bytes = ticket.to_le_bytes().into_iter().chain(body).collect();
                self.requests.insert(ticket, request.clone());
                self.boxes[honest(from)].0.call(Order {
                    ticket,
                    peers,
                    service: Service(1),
                    class,
                    urgency: Urgency::ALL[ticket as usize % 3],
                    request,
                });
            }
            Step::Spray { from, len } => {
                self.requests.insert(ticket, Bytes::new());
                let frames = [(0b111, vec![7; usize::from(len) % (SPRAY_BYTES_MAX + 1)].into())].into();
                let spray = Spray {
                    service: Service(1),
                    class: Class::Coded,
                    urgency: Urgency::Due,
                    sequence: 0,
                    boxes: HONEST[..3].into(),
                    frames,
                };
                self.boxes[honest(from)].0.spray(ticket, spray);
            }
            Step::Cancel { from, ticket } => self.boxes[honest(from)].0.cancel(ticket.into()),
            Step::Restart { node, unix_ms } => {
                self.starts += 1;
                let incarnation = Incarnation::new(unix_ms.into(), self.starts << 11);
                let identity = Identity { node: HONEST[honest(node)], incarnation, first_counter: 0 };
                let endpoint = Endpoint::new(identity, self.topology.clone(), &Network::keys()).unwrap();
                self.boxes[honest(node)] = (endpoint, self.now);
            }
            Step::Repeat(_) | Step::Overtake(_) | Step::Flip { .. } if queued == 0 => {}
            Step::Repeat(at) => self.in_flight.push_back(self.in_flight[usize::from(at) % queued].clone()),
            Step::Overtake(at) => self.in_flight.rotate_left(usize::from(at) % queued),
            Step::Flip { datagram, at, bits } => {
                let (_, datagram) = &mut self.in_flight[usize::from(datagram) % queued];
                let mut bytes = datagram.to_vec();
                bytes[usize::from(at) % datagram.len()] ^= bits;
                *datagram = bytes.into();
            }
            Step::Garbage(bytes) => self.boxes[0].0.handle_datagram(&bytes, self.now),
            Step::Lie { from, to, class, frame, mut payload, padded_len } => {
                payload.resize(payload.len().max(padded_len.into()).min(FRAGMENT_BYTES), 0);
                self.lie(usize::from(from), to.map(honest), class, &frame, &payload);
            }
        }
    }

    fn lie(&mut self, liar: usize, to: Option<usize>, class: Class, frame: &Frame, payload: &[u8]) {
        let is_fragment = matches!(frame, Frame::Data(_) | Frame::Resent(_) | Frame::Parity(_));
        let frame_bytes = wire::encode(frame).len();
        if !(is_fragment && frame_bytes <= 14) && frame_bytes + payload.len() > FRAME_BYTES_MAX {
            return;
        }
        self.has_lied = true;
        let liar = &mut self.liars[liar];
        for (node, (endpoint, _)) in HONEST.into_iter().zip(&self.boxes) {
            liar.learn(node, endpoint.incarnation_of(node).unwrap());
        }
        match to {
            Some(to) => liar.send_with(HONEST[to], class, frame, [payload, &[]]),
            None => liar.multicast(Audience::EVERYONE, class, frame, [payload, &[]]),
        };
        for datagram in liar.outbox.drain(..) {
            self.boxes[to.unwrap_or(0)].0.handle_datagram(&datagram.bytes, self.now);
        }
    }

    fn round(&mut self, ms: u8, loss: u8) {
        self.now += Duration::from_millis(ms.into());
        for (endpoint, started) in &mut self.boxes {
            endpoint.advance(self.now - *started);
        }
        for (to, datagram) in std::mem::take(&mut self.in_flight) {
            self.carried += 1;
            if let Some(index) = HONEST.iter().position(|&node| node == to)
                && !self.carried.is_multiple_of(loss.into())
            {
                self.boxes[index].0.handle_datagram(&datagram, self.now);
            }
        }
        for (index, node) in HONEST.into_iter().enumerate() {
            let output = self.boxes[index].0.poll();
            let grid = &self.topology.grid;
            for datagram in output.datagrams {
                let neighbours = || grid.nodes_on(grid.segment_of(node).unwrap()).collect();
                let bytes = Bytes::from(datagram.bytes);
                self.in_flight.extend(
                    datagram.to.map_or_else(neighbours, |to| vec![to]).into_iter().map(|to| (to, bytes.clone())),
                );
            }
            self.in_flight.truncate(IN_FLIGHT_MAX);
            output.events.into_iter().for_each(|event| self.check(index, event));
        }
    }

    fn check(&mut self, index: usize, event: Event) {
        let endpoint = &mut self.boxes[index].0;
        match event {
            Event::Request { id, request, .. } => {
                if HONEST.contains(&id.from) {
                    assert!(self.requests.values().any(|sent| *sent == request), "a request changed on its way");
                    let me = endpoint.incarnation_of(HONEST[index]).unwrap();
                    let is_first = self.served.insert((me, HONEST[index], request.clone()));
                    assert!(is_first || self.has_lied, "a request ran twice");
                } else {
                    self.activity.liars_requests += 1;
                }
                endpoint.reply(id, Ok(request));
            }
            Event::Reply { ticket, from, reply: Ok(reply) } if HONEST.contains(&from) => {
                assert!(reply == self.requests[&ticket], "a reply changed on its way");
                self.activity.replies += 1;
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Any frame that decodes, with a liking for small numbers, which name real calls and boxes.
    fn any_frame(random: &mut SmallRng) -> Frame {
        loop {
            let bytes: Vec<u8> = (0..60).map(|_| random.random::<u8>() >> random.random_range(0..8)).collect();
            if let Ok((frame, _)) = postcard::take_from_bytes(&bytes) {
                return frame;
            }
        }
    }

    fn plausible_fragment(random: &mut SmallRng) -> Frame {
        let message = [MessageId::request, MessageId::reply][random.random_range(0..2)](random.random_range(0..6));
        let fragment = Fragment { message, len: 6 * FRAGMENT_BYTES as u32, index: random.random_range(0..7) };
        if random.random() { Frame::Data(fragment) } else { Frame::Parity(fragment) }
    }

    #[test]
    fn the_seeds_get_their_replies() {
        assert!(seeds().iter().all(|seed| run(seed).replies > 0));
    }

    #[test]
    fn authentic_nonsense_causes_no_panic() {
        let mut requests = 0;
        for seed in 0..200 {
            let (mut random, mut world) = (SmallRng::seed_from_u64(seed), World::new());
            for step in 0..1000 {
                if step % 200 == 20 {
                    world.take(Step::Call { from: 0, to: 0b101010, class: Class::Plain, len: 20_000 });
                }
                let (frame, padded_len) = match random.random_ratio(1, 4) {
                    true => (plausible_fragment(&mut random), FRAGMENT_BYTES as u16),
                    false => (any_frame(&mut random), random.random_range(0..4)),
                };
                let (from, to) = (random.random(), random.random_ratio(3, 4).then_some(0));
                world.take(Step::Lie { from, to, class: Class::Plain, frame, payload: Vec::new(), padded_len });
                world.take(Step::Run { rounds: 0, ms: 1, loss: 0 });
            }
            requests += world.activity.liars_requests;
        }
        assert!(requests > 100, "the nonsense got no further than the door: {requests}");
    }
}
