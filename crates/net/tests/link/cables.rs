//! Cables and tunnels that lose packets, or drop the long ones.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use tokio::time::timeout;
use xorcast_net::sim::Cable;
use xorcast_net::{CallError, Class, NarrowPath, SPRAY_BYTES_MAX};

use super::*;

const HANG: Duration = Duration::from_secs(30);

fn tunnel(mtu: usize) -> Cable {
    Cable { mtu, ..Cable::default() }
}

#[tokio::test(start_paused = true)]
async fn messages_of_every_size_pass_a_tunnel_whose_mtu_is_then_known() {
    let sizes = [1390, 3000, 1_000_000];
    let calls = sizes.into_iter().flat_map(|len| [(DIGEST, noise(len)), (PULL, pull(len as u32))]);
    for ((service, request), mtu) in calls.flat_map(|call| [(call.clone(), 1400), (call, 1280)]) {
        let rig = Rig::new(2, 3).await;
        let expected = rig.links[0].call(NodeId(0), service, Class::Plain, request.clone()).await;
        rig.network.set_cable_between_segments(tunnel(mtu));
        let (reply, ms) = timed(timeout(HANG, rig.links[0].call(NodeId(4), service, Class::Plain, request))).await;
        assert!(reply == Ok(expected) && ms < 1500, "{ms} ms");
        sleep_ms(1000).await;
        let (sender, to) = if service == DIGEST { (0, NodeId(4)) } else { (4, NodeId(0)) };
        assert_eq!(rig.links[sender].narrow_paths(), [NarrowPath { to, mtu }]);
    }
}

#[tokio::test(start_paused = true)]
async fn multicast_passes_a_narrow_cable_and_goes_whole_again_once_that_is_mended() {
    for narrow in [0, 3].map(NodeId) {
        let rig = Rig::new(1, 8).await;
        let cost = async || {
            let (before, request) = (rig.airtime(), noise(1_000_000));
            let replies = rig.links[0].multicall(&nodes(0..8), DIGEST, Class::Ingest, request.clone());
            assert_eq!(timeout(HANG, replies.all(async |(_, reply)| reply == Ok(digest(&request)))).await, Ok(true));
            rig.airtime().since(&before).ingest as f64 / 1e6
        };
        rig.network.set_cable_of(narrow, tunnel(1400));
        assert!(cost().await < 2.3 && cost().await < 1.11);

        let (sender, mut heard) = tokio::sync::mpsc::unbounded_channel();
        rig.links[3].on_spray(OWN, move |_, frame| _ = sender.send(frame));
        rig.links[0].spray(OWN, Class::Coded, 0, &nodes(3..4), vec![(1, noise(SPRAY_BYTES_MAX))]).await;
        assert_eq!(timeout(HANG, heard.recv()).await, Ok(Some(noise(SPRAY_BYTES_MAX))));

        rig.network.set_cable_of(narrow, Cable::default());
        sleep_ms(3000).await;
        assert!(rig.links[0].narrow_paths().is_empty() && cost().await < 1.065);
    }
}

#[tokio::test(start_paused = true)]
async fn a_survey_finds_narrow_paths_on_an_idle_grid_and_loss_does_not_fool_it() {
    let rig = Rig::new(3, 4).await;
    let survey = async || join_all(rig.links.iter().map(Link::survey_paths)).await;
    rig.lose(0.2);
    for _ in 0..20 {
        assert!(survey().await.concat().is_empty());
    }
    rig.lose(0.0);
    rig.network.set_cable_of(NodeId(6), tunnel(1420));
    let found = survey().await;
    assert!(found[6].len() == 2 && found.concat().iter().all(|path| path.mtu == 1420), "{found:?}");
    assert!(found.iter().enumerate().all(|(from, paths)| from == 6 || paths.iter().all(|path| path.to.0 == 6)));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_can_get_nowhere_fails() {
    for (to, class) in [(1, Class::Control), (4, Class::Plain)] {
        for (service, request) in
            [(DIGEST, noise(600)), (DIGEST, noise(50_000)), (PULL, pull(600)), (PULL, pull(50_000))]
        {
            let rig = Rig::new(2, 3).await;
            rig.network.set_cable_of(NodeId(to), tunnel(400));
            let reply = timeout(HANG, rig.links[0].call(NodeId(to), service, class, request)).await;
            assert_eq!(reply, Ok(Err(CallError::Unreachable)));
            assert!(rig.links[0].is_up(NodeId(to)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_loses_packets_is_named_everywhere_until_it_is_mended() {
    // A follower, and a monitor.
    for lossy in [7, 0].map(NodeId) {
        let rig = Rig::new(2, 10).await;
        rig.lose(0.01);
        rig.network.set_cable_of(lossy, Cable { loss: 0.3, ..Cable::default() });
        sleep_ms(20_000).await;
        for link in &rig.links {
            assert_eq!(link.lossy(), BTreeSet::from([lossy]), "as {} sees it", link.id());
        }
        rig.network.set_cable_of(lossy, Cable::default());
        sleep_ms(25_000).await;
        assert!(rig.links.iter().all(|link| link.lossy().is_empty()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_slow_or_was_away_is_not_said_to_lose_packets() {
    let rig = Rig::new(1, 5).await;
    rig.network.cut(NodeId(4));
    for _ in 0..50 {
        rig.network.pause(NodeId(3));
        sleep_ms(390).await;
        rig.network.resume(NodeId(3));
        sleep_ms(10).await;
    }
    rig.network.heal(NodeId(4));
    for _ in 0..20 {
        sleep_ms(100).await;
        assert!(rig.links[1].lossy().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn calls_between_segments_stay_quick_when_a_third_of_the_frames_are_lost() {
    let rig = Rig::new(2, 3).await;
    rig.network.set_cable_between_segments(Cable { loss: 1.0 / 3.0, ..Cable::default() });
    for (service, request) in [(DIGEST, noise(8_000)), (DIGEST, noise(80_000)), (PULL, pull(600))] {
        let mut times = Vec::new();
        for _ in 0..300 {
            let (reply, ms) = timed(rig.links[0].call(NodeId(4), service, Class::Output, request.clone())).await;
            assert!(reply.is_ok());
            times.push(ms);
        }
        times.sort_unstable();
        assert!(times[150] < 250 && times[285] < 800, "median {} ms, and {} ms at 95%", times[150], times[285]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_loss_between_segments_does_not_take_a_frame_and_its_copy() {
    let rig = Rig::new(2, 3).await;
    let lose = |loss| rig.network.set_cable_between_segments(Cable { loss, ..Cable::default() });
    let call = || rig.links[0].call(NodeId(4), ECHO, Class::Control, noise(100));
    lose(0.3);
    for _ in 0..100 {
        call().await.unwrap();
    }
    lose(1.0);
    let burst = async {
        sleep_ms(2).await;
        lose(0.0);
    };
    let ((reply, ms), ()) = tokio::join!(timed(call()), burst);
    assert!(reply.is_ok() && ms < 20, "{ms} ms");
}
