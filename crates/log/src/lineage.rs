//! The log's own state: which log this is, under which version, and which entries it has had.

use std::collections::VecDeque;
use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::NodeId;

use crate::ClusterVersion;

/// A witness that has missed more elections than this is believed.
const TERMS_MAX: usize = 4_096;

/// Tells one cluster's log from every other's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct LogIdentity(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 8]);

impl fmt::Display for LogIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Lineage {
    #[n(0)]
    pub version: ClusterVersion,
    #[n(1)]
    pub opening: Opening,
    #[n(2)]
    pub terms: Terms,
    /// The index of the entry at which the state was last converted, or its rules changed.
    #[n(3)]
    pub converted_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Opening {
    #[n(0)]
    pub identity: Option<LogIdentity>,
    /// The latest epoch whose forced recovery has ended.
    #[n(1)]
    pub epoch: u64,
    #[n(2)]
    pub halted_by: Option<NodeId>,
}

/// An entry that the log writes for itself.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Turn {
    /// The log's first entry under this identity, or the end of a forced recovery. A later epoch ends a halt.
    #[n(0)]
    Open {
        #[n(0)]
        identity: LogIdentity,
        #[n(1)]
        epoch: u64,
    },
    /// This box has witnessed an entry that the log lacks, and that no recovery up to this epoch gave up.
    #[n(1)]
    Halt {
        #[n(0)]
        witness: NodeId,
        #[n(1)]
        epoch: u64,
    },
    /// Later entries are of this version.
    #[n(2)]
    Upgrade(#[n(0)] ClusterVersion),
}

/// A term, and the box that led in it.
type Author = (u64, NodeId);

/// The index of each author's first entry, oldest first. A log from before this table begins it late.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct Terms(#[n(0)] pub VecDeque<(u64, Author)>);

impl Terms {
    /// For every entry of the log, in order.
    pub(crate) fn note_entry(&mut self, index: u64, author: Author) {
        let terms = &mut self.0;
        if terms.back().is_none_or(|(_, latest)| *latest != author) {
            terms.push_back((index, author));
        }
        if terms.len() > TERMS_MAX {
            terms.pop_front();
        }
    }

    /// Whether the applied entry at `index` is by `author`, as far as that is remembered.
    pub(crate) fn has_entry(&self, index: u64, author: Author) -> bool {
        let terms = &self.0;
        match terms.partition_point(|(first, _)| *first <= index).checked_sub(1) {
            Some(at) => terms[at].1 == author,
            None => terms.front().is_none_or(|(_, earliest)| author <= *earliest),
        }
    }
}
