//! A link that is thin, long or lossy costs time, and nothing else.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use xorcast_net::Class;

use super::*;

async fn settled(segments: u16, mbps: u64, conditions: Conditions) -> Rig {
    let rig = Rig::on(Network::with_rate(Grid::uniform(segments, 25), 1, mbps * 1_000_000));
    rig.network.set_conditions(conditions);
    sleep_ms(20_000).await;
    rig
}

/// Every box of the first segment multicalls all others. Returns the milliseconds.
async fn ingest(rig: &Rig, bytes: usize) -> u128 {
    let puts = rig.links[..25].iter().map(|link| link.multicall(&nodes(0..25), DIGEST, Class::Ingest, noise(bytes)));
    let (is_whole, ms) = timed(futures::stream::select_all(puts).all(async |(_, reply)| reply.is_ok())).await;
    assert!(is_whole, "a call failed");
    ms
}

#[tokio::test(start_paused = true)]
async fn a_thin_segment_stays_useful_and_its_leader_is_heard() {
    for (segments, mbps) in [(2, 2), (2, 1), (16, 2)] {
        let rig = settled(segments, mbps, Conditions::default()).await;
        let (mut heartbeats, round_trips) = (JoinSet::new(), Arc::new(Mutex::new(Vec::new())));
        for voter in (1..25).map(|place| NodeId(place * segments)) {
            let (leader, round_trips) = (rig.links[0].clone(), round_trips.clone());
            heartbeats.spawn(async move {
                loop {
                    let (_, ms) = timed(leader.call(voter, DIGEST, Class::Control, noise(40))).await;
                    round_trips.lock().push(ms);
                    sleep_ms(150).await;
                }
            });
        }
        let view = rig.links[7].health();
        let ms = ingest(&rig, 50_000 * mbps as usize).await;
        let mut round_trips = round_trips.lock();
        round_trips.sort_unstable();
        let slow = round_trips[round_trips.len() * 99 / 100];
        assert!(ms < 22_000 && slow < 500, "{mbps} Mbit/s: {ms} ms for 10 s of payload, and heartbeats of {slow} ms");
        assert!(!view.has_changed().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_grid_starts_on_the_thinnest_share() {
    let rig = settled(16, 1, Conditions::default()).await;
    let before = rig.airtime().total();
    sleep_ms(4000).await;
    assert!(rig.airtime().total() - before < 4 * 125_000 / 20);
    assert!(rig.links.iter().all(|link| link.health().borrow().down.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn heavy_loss_fails_no_call_and_no_box() {
    let rig = settled(2, 20, Conditions { loss: 0.35, ..Conditions::default() }).await;
    let views: Vec<_> = rig.links.iter().map(Link::health).collect();
    let ms = ingest(&rig, 400_000).await;
    assert!(ms < 12_000, "{ms} ms for 4 s of payload");
    for _ in 0..40 {
        let calls =
            rig.links[..25].iter().zip(25..).map(|(link, to)| link.call(NodeId(to), ECHO, Class::Control, noise(9)));
        assert!(join_all(calls).await.iter().all(Result::is_ok));
    }
    assert!(views.iter().all(|view| !view.has_changed().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_longer_path_is_not_taken_for_a_queue() {
    // It grows while the segment is idle, or in the middle of its work.
    for after_ms in [0, 2000] {
        let delay = |ms| Conditions { delay: Duration::from_millis(ms), ..Conditions::default() };
        let rig = settled(1, 20, delay(2)).await;
        ingest(&rig, 20_000).await;
        let lengthen = async {
            sleep_ms(after_ms).await;
            rig.network.set_conditions(delay(40));
        };
        let ((), ms) = tokio::join!(lengthen, ingest(&rig, 400_000));
        assert!(ms < 7000, "{ms} ms for 4 s of payload");
    }
}

/// The 90th percentile of the time that a box of the first segment takes to call 25 boxes elsewhere.
async fn slow_round_ms(rig: &Rig, service: Service, class: Class, request: Bytes) -> u128 {
    let mut times = Vec::new();
    for link in rig.links[..25].iter().cycle().take(50) {
        times.push(timed(link.multicall(&nodes(25..50), service, class, request.clone()).count()).await.1);
    }
    times.sort_unstable();
    times[44]
}

#[tokio::test(start_paused = true)]
async fn a_little_loss_seldom_delays_a_round_of_short_calls() {
    let rig = settled(2, 200, Conditions { loss: 0.01, ..Conditions::default() }).await;
    sleep_ms(20_000).await;
    assert!(slow_round_ms(&rig, DIGEST, Class::Control, noise(200)).await < 10);
    assert!(slow_round_ms(&rig, PULL, Class::Plain, pull(4000)).await < 70);
}

#[tokio::test(start_paused = true)]
async fn control_and_short_pulls_do_not_wait_behind_sprays() {
    let rig = settled(2, 200, Conditions::default()).await;
    let mut sprayers = JoinSet::new();
    for link in &rig.links[..25] {
        let link = link.clone();
        sprayers.spawn(async move {
            loop {
                link.spray(OWN, Class::Coded, 0, &nodes(0..2), vec![(0b11, noise(1400)); 600]).await;
            }
        });
    }
    assert!(slow_round_ms(&rig, DIGEST, Class::Control, noise(4000)).await < 30);
    assert!(slow_round_ms(&rig, PULL, Class::Plain, pull(4000)).await < 350);
}
