//! Too much of one kind of traffic slows the rest down, but never stops it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::StreamExt;
use tokio::task::JoinSet;
use xorcast_net::Class;

use super::*;

async fn slow_grid() -> Rig {
    let rig = Rig::on(Network::with_rate(Grid::uniform(3, 8), 1, 10_000_000));
    sleep_ms(2000).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_calls_on_each_box_go_on_through_an_outage() {
    let rig = slow_grid().await;
    let (mut callers, done) = (JoinSet::new(), Arc::new(AtomicU32::new(0)));
    for (link, turn) in rig.links.iter().flat_map(|link| (0..400).map(move |turn| (link.clone(), turn))) {
        let (peer, done) = (NodeId((link.id().0 + 1 + turn % 23) % 24), done.clone());
        callers.spawn(async move {
            loop {
                match link.call(peer, PULL, Class::Plain, pull(3000)).await {
                    Ok(_) => _ = done.fetch_add(1, Relaxed),
                    Err(_) => sleep_ms(500).await,
                }
            }
        });
    }
    for cut_off in [0..0, 8..16, 0..0] {
        rig.network.partition(&nodes(cut_off.clone()));
        sleep_ms(16_000).await;
        // With 20 calls on each box it is 540 a second.
        let per_second = done.swap(0, Relaxed) / 16;
        assert!(per_second > 270, "{per_second} calls a second, with {cut_off:?} cut off");
        assert!(rig.links[0].health().borrow().down.iter().eq(&nodes(cut_off)));
    }
}

#[tokio::test(start_paused = true)]
async fn airtime_that_was_taken_without_a_slot_is_not_paid_for_long_afterwards() {
    let rig = slow_grid().await;
    // To give up a call takes a frame, which waits for no slot. These would fill the wire for several seconds.
    rig.links[1].serve(OWN, async |_, _| std::future::pending().await);
    let mut callers = JoinSet::new();
    for link in &rig.links[2..8] {
        for _ in 0..2500 {
            let link = link.clone();
            callers.spawn(async move { link.call(NodeId(1), OWN, Class::Plain, Bytes::new()).await });
        }
    }
    sleep_ms(5000).await;
    callers.shutdown().await;
    let (reply, ms) = timed(rig.links[0].call(NodeId(1), PULL, Class::Plain, pull(1_000_000))).await;
    assert_eq!(reply.unwrap().len(), 1_000_000);
    assert!(ms < 1600, "{ms} ms for 850 ms of airtime");
}

#[tokio::test(start_paused = true)]
async fn a_leaders_endless_control_traffic_does_not_starve_its_bulk() {
    let rig = Rig::new(4, 25).await;
    let mut chatter = JoinSet::new();
    let mut repeat = |from: usize, to: usize, service, request: Bytes, ms| {
        let link = rig.links[from].clone();
        chatter.spawn(async move {
            loop {
                _ = link.call(NodeId(to as u16), service, Class::Control, request.clone()).await;
                sleep_ms(ms).await;
            }
        });
    };
    for (turn, voter) in (25..97).step_by(3).enumerate() {
        repeat(0, voter, ECHO, noise(30), 3);
        if turn < 15 {
            repeat(voter, 0, PULL, pull(100), 15);
        }
    }
    let segment = nodes(0..25);
    let puts = rig.links[..25].iter().map(|link| link.multicall(&segment, DIGEST, Class::Ingest, noise(900_000)));
    let (answers, ms) = timed(futures::stream::select_all(puts).count()).await;
    assert!(answers == 25 * 25 && ms < 1200, "{answers} answers in {ms} ms");
}
