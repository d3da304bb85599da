//! What is too long for one message goes in parts. Such a transfer fails only when it stops advancing, and then resumes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LogId, SnapshotMeta, Vote};

/// One name never has two contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Parcel {
    /// The command of this entry.
    Command(LogId),
    /// This leader's snapshot.
    Snapshot(Vote, SnapshotMeta),
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    pub leader: Vote,
    pub parcel: Parcel,
    pub offset: usize,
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
