//! Real sockets, on loopback.

use std::net::{Ipv4Addr, SocketAddrV4};

use futures::StreamExt;
use futures::future::try_join_all;
use xorcast_net::{CallError, Class, EmulatorControl, KeyRing, Medium, NetworkConfig, run_emulator};

use super::*;

/// A loopback address that no other test uses.
fn own_host() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

async fn open_all(config: &NetworkConfig) -> Vec<Link> {
    let keys = KeyRing::generate();
    let links = try_join_all(config.boxes.iter().map(|own| Link::open(config, &keys, own.id))).await.unwrap();
    links.into_iter().map(serving).collect()
}

/// Returns the airtime of the ingest class, by the boxes' own count.
async fn exchange(links: &[Link]) -> u64 {
    let request = noise(2_000_000);
    assert!(links[0].call(NodeId(4), ECHO, Class::Plain, request.clone()).await == Ok(request.clone()));
    let replies: Vec<_> = links[1].multicall(&nodes(0..3), DIGEST, Class::Ingest, request.clone()).collect().await;
    assert!(replies.len() == 3 && replies.iter().all(|(_, reply)| *reply == Ok(digest(&request))));
    links.iter().map(|link| link.counters().sent.ingest).sum()
}

#[tokio::test]
async fn emulators_carry_count_and_cut() {
    let config = NetworkConfig::emulated_on(&Grid::uniform(2, 3), 200_000_000, 0.01, own_host().into(), 7400);
    for segment in [0, 1] {
        tokio::spawn(run_emulator(config.clone(), SegmentId(segment)));
    }
    let (links, control) = (open_all(&config).await, EmulatorControl::new(&config));
    assert!(exchange(&links).await > 2_000_000);
    for segment in [0, 1] {
        let traffic = control.traffic(SegmentId(segment)).await.unwrap();
        assert!(traffic.by_class.plain > 4_200_000 && traffic.bytes == traffic.by_class.total());
        assert_eq!(traffic.by_class.ingest > 2_000_000, segment == 0);
    }
    control.set_cut(NodeId(4), true).await.unwrap();
    assert_eq!(links[0].call(NodeId(4), ECHO, Class::Control, noise(1)).await, Err(CallError::Unreachable));
    links[0].health().wait_for(|health| health.down.contains(&NodeId(4))).await.unwrap();
    control.set_cut(NodeId(4), false).await.unwrap();
    links[0].health().wait_for(|health| health.down.is_empty()).await.unwrap();
    control.set_multicast_blocked(SegmentId(0), true).await.unwrap();
    exchange(&links).await;
}

#[tokio::test]
async fn emulators_delay_what_passes_between_them() {
    let mut config = NetworkConfig::emulated_on(&Grid::uniform(2, 3), 200_000_000, 0.0, own_host().into(), 7400);
    for segment in &mut config.segments {
        let Medium::Emulated { round_trip_ms, .. } = &mut segment.medium else { unreachable!() };
        *round_trip_ms = 60;
    }
    for segment in [0, 1] {
        tokio::spawn(run_emulator(config.clone(), SegmentId(segment)));
    }
    let links = open_all(&config).await;
    exchange(&links).await;
    let (reply, ms) = timed(links[0].call(NodeId(4), ECHO, Class::Control, noise(1))).await;
    assert!(reply.is_ok() && ms >= 60, "{ms} ms");
}

#[tokio::test]
async fn udp_carries_unicast_and_multicast() {
    let (host, mut config) =
        (own_host(), NetworkConfig::emulated_on(&Grid::uniform(2, 3), 200_000_000, 0.0, own_host().into(), 1));
    let [_, b, c, _] = host.octets();
    for segment in &mut config.segments {
        segment.medium = Medium::Udp { group: SocketAddrV4::new([239, 255, b, c].into(), 7500 + segment.id.0) };
    }
    config.boxes.iter_mut().for_each(|own| own.address = Some(SocketAddrV4::new(host, 7600 + own.id.0)));
    let links = open_all(&config).await;
    let airtime = exchange(&links).await;
    assert!(airtime < 4_000_000, "the request was not multicast: {airtime}");
}

#[test]
fn a_bad_configuration_is_refused_with_its_reason() {
    let good = NetworkConfig::emulated_on(&Grid::uniform(2, 2), 200_000_000, 0.0, [127, 0, 0, 1].into(), 7400);
    assert_eq!(serde_json::from_str::<NetworkConfig>(&serde_json::to_string(&good).unwrap()).unwrap(), good);
    let reason = |spoil: fn(&mut NetworkConfig)| {
        let mut config = good.clone();
        spoil(&mut config);
        config.validate().unwrap_err().to_string()
    };
    assert!(reason(|config| config.boxes[1].id = NodeId(0)).contains("n001"));
    assert!(reason(|config| config.boxes[1].segment = SegmentId(9)).contains("no segment 9"));
    assert!(reason(|config| config.segments[1].share_bits_per_second = 200).contains("share of segment 1"));
    assert!(
        reason(|config| config.segments[1].medium = Medium::Udp { group: "239.1.1.1:1".parse().unwrap() })
            .contains("mixed")
    );
}
