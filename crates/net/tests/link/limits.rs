//! Switches that limit multicast, and troubles that must not be taken for that.

use futures::StreamExt;
use xorcast_net::sim::{Cable, MulticastLimit};
use xorcast_net::{Class, SPRAY_BYTES_MAX};

use super::multicast::{collect_sprays, cost_of_multicall};
use super::*;

#[tokio::test(start_paused = true)]
async fn unicast_takes_over_from_limited_multicast_until_the_limit_is_lifted() {
    for (frames, interval_ms, sender, loss) in [
        (128, 1000, 0, 0.0),
        (128, 1000, 3, 0.02),
        (1, 8, 0, 0.02),
        (1, 20, 3, 0.0),
        (800, 1000, 3, 0.0),
        (20, 10, 3, 0.0),
    ] {
        let (mut rig, case) = (Rig::new(1, 6).await, format!("{frames} frames in {interval_ms} ms from {sender}"));
        rig.links.swap(0, sender);
        rig.lose(loss);
        let heard = collect_sprays(&rig);
        let views: Vec<_> = rig.links.iter().map(Link::health).collect();
        rig.network.set_multicast_limit(Some(MulticastLimit { frames, interval: Duration::from_millis(interval_ms) }));
        let (cost, ms) = timed(cost_of_multicall(&rig, &nodes(0..6), 5 << 20)).await;
        println!("{case}: {cost:.1} times the bytes in {ms} ms");
        assert!(cost < 8.0 && ms < 2500, "{case}");

        // A box that only sprays learns of no loss, and must be told.
        let frames = vec![(0b11, noise(SPRAY_BYTES_MAX)); 2000];
        rig.links[1].spray(OWN, Class::Coded, 0, &nodes(4..6), frames).await;
        let before = rig.airtime();
        for second in 0..300 {
            sleep_ms(1000).await;
            assert!(rig.links.iter().all(Link::multicast_is_limited), "{case}, after {second} s");
        }
        assert!(heard.lock().len() > 3850, "{case}");
        let share = rig.airtime().since(&before).total() as f64 / (300.0 * 25e6);
        assert!(share < 0.015, "{case}: trials took {share} of the air");

        rig.network.set_multicast_limit(None);
        rig.lose(0.0);
        sleep_ms(66_000).await;
        assert!(!rig.links.iter().any(Link::multicast_is_failing), "{case}");
        assert!(cost_of_multicall(&rig, &nodes(0..6), 5 << 20).await < 1.1, "{case}");
        assert!(views.iter().all(|view| !view.has_changed().unwrap()), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_ends_by_unicast_however_far_its_repair_had_come() {
    for (len, frames) in (1..=20).flat_map(|step| [1, 16, 128].map(|frames| (step * step * 10_000, frames))) {
        let rig = Rig::new(1, 6).await;
        rig.network.set_multicast_limit(Some(MulticastLimit { frames, interval: frames * Duration::from_millis(8) }));
        let (_, ms) = timed(cost_of_multicall(&rig, &nodes(0..6), len)).await;
        assert!(ms < 2000, "{len} bytes took {ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_is_found_while_all_boxes_send() {
    let rig = Rig::new(1, 12).await;
    rig.network.set_multicast_limit(Some(MulticastLimit { frames: 13, interval: Duration::from_millis(100) }));
    let calls = rig.links.iter().map(|link| link.multicall(&nodes(4..8), DIGEST, Class::Ingest, noise(2 << 20)));
    let (are_answered, ms) = timed(futures::stream::select_all(calls).all(async |(_, reply)| reply.is_ok())).await;
    assert!(are_answered && ms < 6500, "{ms} ms");
    assert!(rig.links.iter().all(Link::multicast_is_failing));
    rig.network.set_multicast_limit(None);
    sleep_ms(30_000).await;
    assert!(!rig.links.iter().any(Link::multicast_is_failing));
}

#[tokio::test(start_paused = true)]
async fn loss_and_overload_are_not_taken_for_a_limit() {
    type Trouble = (&'static str, u64, fn(&Rig));
    let troubles: [Trouble; 4] = [
        ("loss everywhere", 200, |rig| rig.lose(0.45)),
        ("the sender's cable", 200, |rig| rig.network.set_cable_of(NodeId(0), Cable { loss: 0.5, ..Cable::default() })),
        ("a thin wire", 15, |_| {}),
        ("receivers that hardly run", 200, |rig| {
            rig.network.set_multicast_buffer_frames(90);
            let network = rig.network.clone();
            tokio::spawn(async move {
                loop {
                    nodes(1..6).into_iter().for_each(|node| network.pause(node));
                    sleep_ms(90).await;
                    nodes(1..6).into_iter().for_each(|node| network.resume(node));
                    sleep_ms(1).await;
                }
            });
        }),
    ];
    for (name, wire_mbit, afflict) in troubles {
        let rig = Rig::on(Network::with_share(Grid::uniform(1, 8), 1, wire_mbit * 1_000_000, 200_000_000));
        sleep_ms(2000).await;
        afflict(&rig);
        let send = async |link: &Link| {
            for _ in 0..3 {
                link.multicall(&nodes(1..6), DIGEST, Class::Ingest, noise(4 << 20)).count().await;
            }
        };
        let alarm = async {
            while rig.links.iter().all(|link| !link.multicast_is_limited() && !link.multicast_is_thinned()) {
                sleep_ms(50).await;
            }
        };
        tokio::select! {
            _ = futures::future::join_all([0, 6, 7].map(|index| send(&rig.links[index]))) => {}
            () = alarm => panic!("{name} was taken for a limit"),
        }
        assert!(rig.airtime().repair > 0, "{name} led to no trial");
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_that_passes_three_fifths_of_the_multicast_is_named_and_multicast_stays_in_use() {
    let rig = Rig::new(1, 6).await;
    rig.network.set_multicast_limit(Some(MulticastLimit { frames: 100, interval: Duration::from_millis(10) }));
    for _ in 0..8 {
        assert!(cost_of_multicall(&rig, &nodes(0..6), 5 << 20).await < 2.5);
    }
    assert!(rig.links[0].multicast_is_thinned());
    sleep_ms(36 * 60_000).await;
    assert!(!rig.links[0].multicast_is_thinned());
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_limit_that_passes_most_multicast_costs_air_and_is_not_named() {
    let rig = Rig::new(1, 6).await;
    rig.network.set_multicast_limit(Some(MulticastLimit { frames: 120, interval: Duration::from_millis(10) }));
    let cost = cost_of_multicall(&rig, &nodes(0..6), 5 << 20).await;
    assert!(
        cost > 1.15 && !rig.links.iter().any(|it| it.multicast_is_limited() || it.multicast_is_thinned()),
        "{cost}"
    );
}
