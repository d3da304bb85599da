//! What is too long for one message goes in parts. Such a transfer fails only when it stops advancing, and then resumes.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::{LogId, SnapshotMeta, Vote, foreign};

/// One name never has two contents.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Parcel {
    /// The command of this entry.
    #[n(0)]
    Command(#[cbor(n(0), with = "foreign")] LogId),
    /// This leader's snapshot.
    #[n(1)]
    Snapshot(#[cbor(n(0), with = "foreign")] Vote, #[cbor(n(1), with = "foreign")] SnapshotMeta),
}

#[derive(Encode, Decode)]
pub struct Part {
    #[cbor(n(0), with = "foreign")]
    pub leader: Vote,
    #[n(1)]
    pub parcel: Parcel,
    #[n(2)]
    pub offset: usize,
    #[cbor(n(3), with = "foreign")]
    pub bytes: Bytes,
}

/// The start of the one parcel that a voter is being sent.
#[derive(Default)]
pub struct Arriving(Option<(Parcel, Vec<u8>)>);

impl Arriving {
    /// Returns how much of the parcel is here, which is where the next part must begin.
    pub fn add(&mut self, Part { parcel, offset, bytes, .. }: Part) -> usize {
        self.0.take_if(|(known, _)| *known != parcel);
        let (_, content) = self.0.get_or_insert((parcel, Vec::new()));
        if content.len() == offset {
            content.extend_from_slice(&bytes);
        }
        content.len()
    }

    pub fn take(&mut self, parcel: &Parcel, bytes: usize) -> Option<Bytes> {
        let (_, content) = self.0.take_if(|(known, content)| known == parcel && content.len() == bytes)?;
        Some(content.into_boxed_slice().into())
    }
}
