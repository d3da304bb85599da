use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::StreamExt;
use rand::Rng;
use xorcast_net::{CallError, Class, ClusterKey, KeyRing, NetworkConfig};

use super::*;

/// Counts the calls and sprays that reach a box's handlers.
fn count_deliveries(link: &Link) -> Arc<AtomicU32> {
    let count = Arc::new(AtomicU32::new(0));
    let (calls, sprays) = (count.clone(), count.clone());
    link.serve(OWN, move |_, request| {
        calls.fetch_add(1, Relaxed);
        async { request }
    });
    link.on_spray(OWN, move |_, _| _ = sprays.fetch_add(1, Relaxed));
    count
}

/// Sends box 1 a call, a multicall and a spray, and returns all that it got off the wire.
async fn record_traffic(rig: &Rig, payload: Bytes) -> Vec<Bytes> {
    rig.network.record();
    rig.links[2].call(NodeId(1), OWN, Class::Plain, payload.clone()).await.unwrap();
    rig.links[2].multicall(&nodes(0..2), OWN, Class::Plain, payload.clone()).count().await;
    rig.links[2].spray(OWN, Class::Coded, 0, &nodes(0..2), vec![(0b11, payload)]).await;
    sleep_ms(300).await;
    rig.network.record().into_iter().filter(|(node, _)| node.0 == 1).map(|(_, datagram)| datagram).collect()
}

fn config_for(grid: &Grid) -> NetworkConfig {
    NetworkConfig::emulated_on(grid, 200_000_000, 0.0, [127, 0, 0, 1].into(), 1)
}

#[tokio::test(start_paused = true)]
async fn a_recording_is_unreadable_and_has_no_effect_even_after_restarts() {
    let mut rig = Rig::new(1, 3).await;
    let count = count_deliveries(&rig.links[1]);
    let recording = record_traffic(&rig, "open breaker 7".into()).await;
    assert_eq!(count.swap(0, Relaxed), 3);
    assert!(!recording.iter().any(|datagram| datagram.windows(7).any(|text| text == b"breaker")));

    let play = |rig: &Rig| recording.iter().for_each(|datagram| rig.network.inject(NodeId(1), datagram.clone()));
    play(&rig);
    sleep_ms(100).await;
    assert_eq!((count.load(Relaxed), rig.links[1].counters().repeated), (0, recording.len() as u64));

    for restarted in [vec![1], vec![2, 1]] {
        restarted.into_iter().for_each(|index| rig.restart(index));
        let count = count_deliveries(&rig.links[1]);
        for _ in 0..3 {
            play(&rig);
            sleep_ms(400).await;
        }
        assert_eq!(count.load(Relaxed), 0);
        record_traffic(&rig, noise(10)).await;
        assert_eq!(count.load(Relaxed), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn altered_and_random_datagrams_are_dropped_and_counted() {
    let rig = Rig::new(1, 3).await;
    let count = count_deliveries(&rig.links[1]);
    let recording = record_traffic(&rig, noise(500)).await;
    let mut random = SmallRng::seed_from_u64(1);
    for round in 0..20_000 {
        let mut bytes = recording[round % recording.len()].to_vec();
        let at = random.random_range(0..bytes.len());
        match round % 3 {
            0 => bytes[at] ^= 1 << random.random_range(0..8),
            1 => bytes.truncate(at),
            _ => bytes = noise(random.random_range(0..2000)).into(),
        }
        rig.network.inject(NodeId(1), bytes.into());
        sleep_ms(round as u64 % 2).await;
    }
    let counters = rig.links[1].counters();
    assert!(counters.forged > 5000 && counters.damaged > 5000 && counters.repeated == 0, "{counters:?}");
    assert_eq!(count.load(Relaxed), 3);
    record_traffic(&rig, noise(10)).await;
    assert_eq!(count.load(Relaxed), 6);
}

#[tokio::test(start_paused = true)]
async fn keys_rotate_without_a_failed_call_and_the_old_key_then_opens_nothing() {
    let rig = Rig::new(2, 2).await;
    let (config, old, new) = (config_for(&rig.network.grid()), Network::keys(), ClusterKey::generate("second"));
    let both = KeyRing { keys: vec![old.keys[0].clone(), new.clone()], ..old };
    let steps = [both.clone(), KeyRing { send_with: "second".into(), ..both }, KeyRing::single(new)];
    for keys in &steps {
        for link in &rig.links[..3] {
            link.reconfigure(&config, keys).unwrap();
            for (from, to) in [(0, 1), (1, 2), (2, 0)] {
                assert_eq!(rig.links[from].call(NodeId(to), ECHO, Class::Plain, noise(5000)).await, Ok(noise(5000)));
            }
        }
    }
    assert_eq!(rig.links[3].call(NodeId(0), ECHO, Class::Plain, noise(1)).await, Err(CallError::Unreachable));
    assert!(rig.links[0].counters().forged > 0 && !rig.links[0].is_up(NodeId(3)));
    assert!(!format!("{steps:?}").contains("secret"));
}

#[tokio::test(start_paused = true)]
async fn a_box_can_be_removed_and_added_while_the_rest_run() {
    let rig = Rig::new(2, 3).await;
    let mut smaller = (*rig.network.grid()).clone();
    smaller.members.remove(&NodeId(0));
    rig.links[0].serve(OWN, |_, _| std::future::pending());
    let waiting = tokio::spawn(rig.links[1].call(NodeId(0), OWN, Class::Plain, noise(1)));
    sleep_ms(100).await;
    rig.links[1..].iter().for_each(|link| link.reconfigure(&config_for(&smaller), &Network::keys()).unwrap());
    assert!(rig.links[0].reconfigure(&config_for(&smaller), &Network::keys()).is_err());
    assert_eq!(waiting.await.unwrap(), Err(CallError::Unreachable));
    assert_eq!(rig.links[0].call(NodeId(4), ECHO, Class::Plain, noise(1)).await, Err(CallError::Unreachable));
    sleep_ms(2000).await;
    assert!(rig.links[1..].iter().all(|link| !link.is_up(NodeId(0)) && link.health().borrow().down.is_empty()));

    rig.links.iter().for_each(|link| link.reconfigure(&config_for(&rig.network.grid()), &Network::keys()).unwrap());
    sleep_ms(2000).await;
    assert!(rig.links.iter().all(|link| link.is_up(NodeId(0)) && link.health().borrow().down.is_empty()));
    assert_eq!(rig.links[0].call(NodeId(4), ECHO, Class::Plain, noise(1)).await, Ok(noise(1)));
}
