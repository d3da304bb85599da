//! The part of a datagram that travels in the clear. It is authenticated with the rest.
//!
//! ```text
//! always      isolated:1 kind:2 class:3 long:1 multicast:1, sender:16
//! multicast   audience:48
//! short form  counter:24
//! long form   counter:64, incarnation:64, age in ms:16, receiver's tag:32, version:7 flag:1
//! ```
//!
//! A short frame can be opened only after a long one of its incarnation, so it needs no version.

use bytes::{Buf, BufMut};
use xorcast_model::NodeId;

use crate::{Class, Incarnation};

/// Of the frames' layout. Those of another version are dropped.
const VERSION: u8 = 4;
/// The kinds. Releases 0.3.0 and 0.4.0 sent the other two.
const WHOLE: u8 = 3;
const PIECE: u8 = 0;

pub const IP_AND_UDP_BYTES: usize = 20 + 8;
/// Those and the Ethernet header.
pub const FRAMING_BYTES: usize = 14 + IP_AND_UDP_BYTES;
/// The UDP payload at an MTU of 1,500.
pub const DATAGRAM_BYTES_MAX: usize = 1472;
/// In the first byte.
pub const CLASS_SHIFT: u32 = 2;
pub const LONG_FORM: u8 = 2;
pub const AUDIENCE_OFFSET: usize = 3;
/// Where a multicast frame of the long form has its flag.
pub const FLAG_OFFSET: usize = Header::len(true, true) - 1;
/// Multicast bulk that is shorter ends a message.
pub const FULL_BYTES_MIN: usize = 1455;
pub const SHORT_COUNTER_BITS: u32 = 24;

/// Whom a multicast frame is for. Like a network card's filter it is a hash, which may let others in too. It is
/// exact on a segment of up to 32 consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Audience {
    pub places: u32,
    pub blocks: u16,
}

impl Audience {
    pub const EVERYONE: Self = Self { places: u32::MAX, blocks: u16::MAX };

    pub fn of(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        nodes.into_iter().fold(Self { places: 0, blocks: 0 }, |all, NodeId(id)| Self {
            places: all.places | 1 << (id % 32),
            blocks: all.blocks | 1 << (id / 32 % 16),
        })
    }

    pub fn admits(self, node: NodeId) -> bool {
        let own = Self::of([node]);
        self.places & own.places != 0 && self.blocks & own.blocks != 0
    }
}

/// What a receiver needs in order to open a frame from a stranger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Introduction {
    pub incarnation: Incarnation,
    /// How long the sender has run, up to about a minute.
    pub age_ms: u16,
    /// The tag of the receiver's incarnation, as the sender believes it to be.
    pub receiver_tag: u32,
    /// In unicast: the sender can open the receiver's short frames, and trusts them.
    /// In multicast: the frame [may wait](Header::may_wait). 0.8.0 neither sets nor reads that.
    pub flag: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub class: Class,
    pub sender: NodeId,
    /// What follows is half of another datagram.
    pub is_piece: bool,
    /// The sender has heard no box lately, or has given the receiver up. So the frame does not show that it can be reached.
    pub isolated: bool,
    /// Present in multicast frames.
    pub audience: Option<Audience>,
    /// The short form carries only the low bits.
    pub counter: u64,
    /// Present in the long form.
    pub introduction: Option<Introduction>,
}

impl Header {
    pub const fn len(multicast: bool, long: bool) -> usize {
        AUDIENCE_OFFSET + if multicast { 6 } else { 0 } + if long { 23 } else { 3 }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let form = (u8::from(self.introduction.is_some()) * LONG_FORM) | u8::from(self.audience.is_some());
        let kind = if self.is_piece { PIECE } else { WHOLE };
        out.put_u8(u8::from(self.isolated) << 7 | kind << 5 | (self.class as u8) << CLASS_SHIFT | form);
        out.put_u16(self.sender.0);
        if let Some(audience) = self.audience {
            out.put_u32(audience.places);
            out.put_u16(audience.blocks);
        }
        let Some(introduction) = self.introduction else { return out.put_uint(self.counter, 3) };
        out.put_u64(self.counter);
        out.put_u64(introduction.incarnation.0);
        out.put_u16(introduction.age_ms);
        out.put_u32(introduction.receiver_tag);
        out.put_u8(VERSION << 1 | u8::from(introduction.flag));
    }

    pub fn is_multicast(datagram: &[u8]) -> bool {
        Self::read(datagram).is_some_and(|(header, _)| header.audience.is_some())
    }

    /// Whether it need not wake a box that dozes: multicast that says so, or bulk of which more is likely to follow.
    pub fn may_wait(datagram: &[u8]) -> bool {
        Self::read(datagram).is_some_and(|(header, _)| {
            let is_full_bulk = header.class.is_bulk() && datagram.len() >= FULL_BYTES_MIN;
            header.audience.is_some() && header.introduction.map_or(is_full_bulk, |it| it.flag)
        })
    }

    /// Returns the header and its length.
    pub fn read(mut bytes: &[u8]) -> Option<(Self, usize)> {
        let first = *bytes.first()?;
        let (isolated, long, multicast) = (first >> 7 != 0, first & LONG_FORM != 0, first & 1 != 0);
        let len = Self::len(multicast, long);
        let (kind, is_piece) = (first >> 5 & 3, first >> 5 & 3 == PIECE);
        if kind != WHOLE && !is_piece || bytes.len() < len || long && bytes[len - 1] >> 1 != VERSION {
            return None;
        }
        let class = Class::from_number(bytes.get_u8() >> CLASS_SHIFT & 7)?;
        let sender = NodeId(bytes.get_u16());
        let audience = multicast.then(|| Audience { places: bytes.get_u32(), blocks: bytes.get_u16() });
        let counter = if long { bytes.get_u64() } else { bytes.get_uint(3) };
        let introduction = long.then(|| Introduction {
            incarnation: Incarnation(bytes.get_u64()),
            age_ms: bytes.get_u16(),
            receiver_tag: bytes.get_u32(),
            flag: bytes.get_u8() & 1 != 0,
        });
        Some((Self { class, sender, is_piece, isolated, audience, counter, introduction }, len))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_introduction_is_read_only_if_it_has_this_version() {
        let introduction = Introduction { incarnation: Incarnation(1), age_ms: 2, receiver_tag: 3, flag: true };
        let header = Header {
            class: Class::Control,
            sender: NodeId(4),
            is_piece: false,
            isolated: false,
            audience: None,
            counter: 5,
            introduction: Some(introduction),
        };
        let mut bytes = Vec::new();
        header.write(&mut bytes);
        assert_eq!(Header::read(&bytes), Some((header, bytes.len())));
        for version in [0, VERSION + 1] {
            *bytes.last_mut().unwrap() = version << 1 | 1;
            assert_eq!(Header::read(&bytes), None);
        }
    }
}
