use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use xorcast_net::{CallError, Class, SPRAY_BYTES_MAX};

use super::*;

/// Multicalls from box 0, checks every reply, and returns the airtime for each byte.
pub async fn cost_of_multicall(rig: &Rig, peers: &[NodeId], len: usize) -> f64 {
    let (before, request) = (rig.airtime(), noise(len));
    let mut replies: Vec<_> = rig.links[0].multicall(peers, DIGEST, Class::Ingest, request.clone()).collect().await;
    replies.sort_by_key(|(node, _)| *node);
    assert_eq!(replies, peers.iter().map(|&node| (node, Ok(digest(&request)))).collect::<Vec<_>>());
    rig.airtime().since(&before).ingest as f64 / len as f64
}

#[tokio::test(start_paused = true)]
async fn a_request_crosses_the_segment_once_and_parity_mends_losses() {
    for (loss, cost_max) in [(0.0, 1.065), (0.01, 1.11), (0.1, 1.33)] {
        // The boxes have only just started, and have yet to hear of each other.
        let rig = Rig::on(Network::new(Grid::uniform(1, 25), 1));
        rig.lose(loss);
        if loss > 0.0 {
            sleep_ms(2000).await;
        }
        let cost = cost_of_multicall(&rig, &nodes(0..25), 4 << 20).await;
        assert!(cost < cost_max, "{cost} at a loss of {loss}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_those_named_run_it_on_any_segment_and_at_any_size() {
    let rig = Rig::new(2, 80).await;
    rig.lose(0.05);
    let peers = [0, 1, 34, 35, 66, 100].map(NodeId);
    let strays = Arc::new(Mutex::new(0));
    for link in rig.links.iter().filter(|link| !peers.contains(&link.id())) {
        let strays = strays.clone();
        link.serve(DIGEST, move |_, request| {
            *strays.lock() += 1;
            async { request }
        });
    }
    for len in [1, 1400, 2000, 4000, 30_000, 367_000, 1_000_000] {
        cost_of_multicall(&rig, &peers, len).await;
    }
    assert_eq!(*strays.lock(), 0);
}

#[tokio::test(start_paused = true)]
async fn dead_and_paused_receivers_hold_up_no_one() {
    let rig = Rig::new(1, 8).await;
    rig.network.detach(NodeId(1));
    rig.network.pause(NodeId(2));
    let mut replies = rig.links[0].multicall(&nodes(1..8), DIGEST, Class::Ingest, noise(5 << 20));
    let (first, ms) = timed(replies.by_ref().take(5).collect::<Vec<_>>()).await;
    assert!(first.iter().all(|(_, reply)| reply.is_ok()) && ms < 260, "{ms}");
    // Its buffer has overflowed by now.
    rig.network.resume(NodeId(2));
    assert_eq!(replies.next().await, Some((NodeId(2), Ok(digest(&noise(5 << 20))))));
    assert_eq!(replies.collect::<Vec<_>>().await, [(NodeId(1), Err(CallError::Unreachable))]);
}

pub fn collect_sprays(rig: &Rig) -> Arc<Mutex<Vec<(NodeId, Bytes)>>> {
    let heard = Arc::new(Mutex::new(Vec::new()));
    for link in &rig.links {
        let (heard, me) = (heard.clone(), link.id());
        link.on_spray(OWN, move |_, frame| heard.lock().push((me, frame)));
    }
    heard
}

#[tokio::test(start_paused = true)]
async fn a_spray_reaches_its_audience_before_the_next_call() {
    let rig = Rig::on(Network::new(Grid::uniform(1, 6), 1));
    let heard = collect_sprays(&rig);
    let frames = (0..1000).map(|index| (if index % 2 == 0 { 0b011 } else { 0b110 }, noise(SPRAY_BYTES_MAX))).collect();
    rig.links[0].spray(OWN, Class::Coded, 0, &nodes(3..6), frames).await;
    rig.links[0].call(NodeId(4), ECHO, Class::Control, noise(1)).await.unwrap();
    let count = |node| heard.lock().iter().filter(|heard| **heard == (NodeId(node), noise(SPRAY_BYTES_MAX))).count();
    assert_eq!([0, 1, 2, 3, 4, 5].map(count), [0, 0, 0, 500, 1000, 500]);
    assert_eq!(rig.airtime().coded, 1000 * 1514);
}

#[tokio::test(start_paused = true)]
async fn when_multicast_fails_unicast_takes_over_until_it_works_again() {
    let rig = Rig::new(1, 6).await;
    let heard = collect_sprays(&rig);
    let views: Vec<_> = rig.links.iter().map(Link::health).collect();
    rig.network.set_multicast_blocked(SegmentId(0), true);
    cost_of_multicall(&rig, &nodes(0..6), 1 << 20).await;
    sleep_ms(1500).await;
    assert!(rig.links.iter().all(Link::multicast_is_failing));
    assert!(cost_of_multicall(&rig, &nodes(0..6), 1 << 20).await < 5.5);
    rig.links[1].spray(OWN, Class::Coded, 0, &nodes(0..6), vec![(0b1101, noise(100))]).await;
    sleep_ms(10).await;
    assert_eq!(heard.lock().len(), 3);
    assert!(views.iter().all(|view| !view.has_changed().unwrap()));

    rig.network.set_multicast_blocked(SegmentId(0), false);
    sleep_ms(700).await;
    assert!(!rig.links.iter().any(Link::multicast_is_failing));
    assert!(cost_of_multicall(&rig, &nodes(0..6), 1 << 20).await < 1.1);
}

#[tokio::test(start_paused = true)]
async fn more_multicalls_than_a_receiver_can_reassemble_at_once_still_cross_once() {
    let (rig, request) = (Rig::new(1, 8).await, noise(4 << 20));
    rig.links.iter().for_each(|link| link.serve(OWN, async |_, _| Bytes::new()));
    let calls = rig.links.iter().flat_map(|link| [link; 6]);
    let calls = calls.map(|link| link.multicall(&nodes(0..8), OWN, Class::Ingest, request.clone()));
    assert!(futures::stream::select_all(calls).all(async |(_, reply)| reply.is_ok()).await);
    let cost = rig.airtime().ingest as f64 / (48 * request.len()) as f64;
    assert!(cost < 1.065, "{cost}");
}
