//! Stored data. Input files, results between stages and outputs are all kept as objects.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Digest, Excerpt, NodeId};

/// Which sets of a cell's boxes hold a batch. `r` is the number of holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Design {
    /// Every set of `r` boxes. Coding gains `r`.
    #[n(0)]
    Subsets {
        #[n(0)]
        r: u8,
    },
    /// One box from each of `r` classes, chosen by a parity check. Coding gains `r - 1`, with far fewer batches.
    #[n(1)]
    Resolvable {
        #[n(0)]
        r: u8,
    },
}

/// The boxes of one segment, at most 32, that hold, map and reduce a window's data.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Cell {
    #[cbor(n(0), with = "crate::runs")]
    pub members: Vec<NodeId>,
    #[n(1)]
    pub design: Design,
}

/// Names one placing of an object. Placing the same content again gives a new ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct ObjectId(#[n(0)] pub u64);

/// A box that has fsynced its part of an object: the chunks that it holds whole, and its shard of each of the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Keeper {
    pub node: NodeId,
    pub shard: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Placement {
    #[n(0)]
    pub cell: Cell,
    /// Chunk `i` belongs to the batch of slot `first_slot + i`. Its holders are the batch's boxes that are keepers.
    #[n(1)]
    pub first_slot: u32,
    /// Any `k` shards rebuild a chunk. With `k` = 1, every keeper has a whole copy.
    #[n(2)]
    pub k: u8,
    /// Shards in the code, whether or not a keeper has them.
    #[n(3)]
    pub shards: u8,
    #[cbor(n(4), with = "crate::runs")]
    pub keepers: Vec<Keeper>,
}

/// A list of chunks, and where they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub id: ObjectId,
    /// Covers every chunk, so that a copy or a rebuilt chunk can be checked.
    pub digest: Digest,
    pub chunks: u32,
    pub bytes: u64,
    pub placement: Placement,
    /// If the chunks are part of a larger object.
    pub excerpt: Option<Excerpt>,
}

impl Placement {
    /// Bit `i` is set if the cell's member `i` is a keeper.
    pub fn kept_mask(&self) -> u32 {
        let kept = |node: &NodeId| self.keepers.iter().any(|keeper| keeper.node == *node);
        self.cell.members.iter().enumerate().filter(|(_, node)| kept(node)).fold(0, |mask, (i, _)| mask | 1 << i)
    }
}
