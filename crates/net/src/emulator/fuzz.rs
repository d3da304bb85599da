//! A fuzz target: what an emulator reads from its boxes, from other emulators and from its controller.

use std::time::Duration;

use bytes::BytesMut;
use xorcast_model::{NodeId, SegmentId, wire};

use super::port::Port;
use super::record::{self, Record};
use super::segment::Segment;

pub fn run(bytes: &[u8]) {
    let mut segment = Segment::new(SegmentId(0), 1_000_000, 0.0);
    segment.ports.extend((0..3).map(|node| (NodeId(node), Port::new(NodeId(node)))));
    if let Ok(command) = wire::decode(bytes) {
        segment.obey(command);
    }
    for (ms, from) in [(0, Some(NodeId(0))), (10, None), (1_000, Some(NodeId(1)))] {
        let now = Duration::from_millis(ms);
        record::take_all(&mut bytes.into()).for_each(|record| segment.offer(now, from, record));
        segment.depart(now, std::time::UNIX_EPOCH + now);
    }
    let backlogs = segment.ports.values().filter_map(|port| port.due(Duration::ZERO, 3));
    for written in backlogs.chain(segment.bundles.values().flatten().map(|bundle| &bundle[1..])) {
        let mut written = BytesMut::from(written);
        record::take_all(&mut written).for_each(drop);
        assert!(written.is_empty(), "the emulator passed on part of a record");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut bytes = Vec::new();
    for (to, segment) in [(None, 0), (Some(NodeId(1)), 0), (Some(NodeId(9)), 1)] {
        Record { to, segment: SegmentId(segment), datagram: vec![0x23; 40].into() }.write(&mut bytes);
    }
    vec![bytes]
}
