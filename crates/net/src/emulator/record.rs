//! How datagrams are packed, many at a time, between a box and its emulator and between emulators.

use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use xorcast_model::{NodeId, SegmentId};

/// Length, receiver and segment.
pub const HEAD_BYTES: usize = 6;
const MULTICAST: u16 = u16::MAX;
/// In place of a segment, in a record that tells a box when the next ones reached it.
const ARRIVAL_TIME: SegmentId = SegmentId(u16::MAX);

/// The first byte of a UDP datagram to an emulator says what it is, and in which version.
pub const RECORDS_V1: u8 = 1;
pub const COMMAND_V1: u8 = 2;

pub struct Record {
    /// `None` for multicast.
    pub to: Option<NodeId>,
    pub segment: SegmentId,
    pub datagram: Bytes,
}

impl Record {
    pub fn of_arrival_time(at: SystemTime) -> Self {
        let micros = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        Self { to: None, segment: ARRIVAL_TIME, datagram: Bytes::copy_from_slice(&micros.to_be_bytes()) }
    }

    pub fn arrival_time(&self) -> Option<SystemTime> {
        let micros = u64::from_be_bytes(*self.datagram.first_chunk().filter(|_| self.segment == ARRIVAL_TIME)?);
        SystemTime::UNIX_EPOCH.checked_add(Duration::from_micros(micros))
    }

    pub fn write(&self, out: &mut impl BufMut) {
        out.put_u16(self.datagram.len() as u16);
        out.put_u16(self.to.map_or(MULTICAST, |node| node.0));
        out.put_u16(self.segment.0);
        out.put_slice(&self.datagram);
    }
}

/// Takes the whole records off the front of `bytes`.
pub fn take_all(bytes: &mut BytesMut) -> impl Iterator<Item = Record> {
    std::iter::from_fn(|| {
        let len = usize::from(u16::from_be_bytes(*bytes.first_chunk()?));
        let mut record = (bytes.len() >= HEAD_BYTES + len).then(|| bytes.split_to(HEAD_BYTES + len))?;
        record.advance(2);
        let to = Some(record.get_u16()).filter(|&to| to != MULTICAST).map(NodeId);
        Some(Record { to, segment: SegmentId(record.get_u16()), datagram: record.freeze() })
    })
}
