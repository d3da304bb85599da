//! A peer that holds the key but sends nonsense must not crash a box.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_model::{Grid, NodeId};

use super::courier::Courier;
use super::frame::{FRAGMENT_BYTES, Fragment, Frame, MessageId};
use super::{Audience, Endpoint, Event, Identity, Order, Topology};
use crate::sim::Network;
use crate::{Class, Incarnation, Service};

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
fn authentic_nonsense_causes_no_panic() {
    let mut requests = 0;
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (topology, keys) = (Arc::new(Topology::new(Grid::uniform(2, 3), |_| 200_000_000)), Network::keys());
        let identity = |node| Identity { node: NodeId(node), incarnation: Incarnation::new(1, 0), first_counter: 0 };
        let mut endpoint = Endpoint::new(identity(0), topology.clone(), &keys).unwrap();
        let mut peers = [1, 2, 3].map(|node| Courier::new(identity(node), topology.clone(), &keys).unwrap());
        peers.iter_mut().for_each(|peer| peer.learn(NodeId(0), identity(0).incarnation));
        for step in 0..1000 {
            endpoint.advance(Duration::from_millis(step));
            if step % 200 == 20 {
                let (peers, request) = ([1, 2, 3].map(NodeId).into(), vec![0; 20_000].into());
                endpoint.call(Order { ticket: step, peers, service: Service(1), class: Class::Plain, request });
            }
            let (frame, len) = match random.random_ratio(1, 4) {
                true => (plausible_fragment(&mut random), FRAGMENT_BYTES),
                false => (any_frame(&mut random), random.random_range(0..4)),
            };
            let (peer, payload) = (&mut peers[random.random_range(0..3)], vec![0; len]);
            match random.random_ratio(1, 4) {
                true => peer.multicast(Audience::EVERYONE, Class::Plain, &frame, [&payload, &[]]),
                false => peer.send_with(NodeId(0), Class::Plain, &frame, [&payload, &[]]),
            };
            peer.outbox.drain(..).for_each(|datagram| endpoint.handle_datagram(&datagram.bytes));
            for event in endpoint.poll().events {
                if let Event::Request { id, request, .. } = event {
                    requests += 1;
                    endpoint.reply(id, Ok(request));
                }
            }
        }
    }
    assert!(requests > 100, "the nonsense got no further than the door: {requests}");
}
