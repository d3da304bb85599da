//! The messages about results that stay in their cells, and about writing the output from there.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Slots, Token, TokenRange};
use xorcast_model::{Digest, NodeId, OutputPart};

use super::{CharterId, Input, StageRef, WeighedChunk};

/// The chunks of each slot that has any.
pub type SlotResults = BTreeMap<u8, Vec<WeighedChunk>>;

pub fn bytes_of_slots(results: &SlotResults) -> usize {
    results.values().flatten().map(|chunk| chunk.content.len()).sum()
}

/// Gives how many of the new slots have a result.
pub fn replace_slots(results: &mut SlotResults, new: Vec<(u8, Vec<WeighedChunk>)>) -> u8 {
    let reduced = new.iter().filter(|(_, chunks)| !chunks.is_empty()).count();
    results.extend(new);
    results.retain(|_, chunks| !chunks.is_empty());
    reduced as u8
}

/// The results of a crew's shares, each under its share's first token.
pub type Bundle = BTreeMap<Token, SlotResults>;

/// The digest of the compressed bundle.
pub type BundleId = Digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BundleSummary {
    pub id: BundleId,
    pub bytes: u64,
    pub conflicting_rows: u64,
    /// A few of its chunks.
    pub sample: Vec<Bytes>,
}

/// Asks a member to keep a compressed [`Bundle`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepBundle {
    pub charter: CharterId,
    /// As in [`super::Task`].
    pub plan: Digest,
    pub crew: u16,
    /// What the results are of.
    pub input: Input,
    pub shares: Vec<ShareLabel>,
    pub content: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShareLabel {
    /// It had the rows.
    pub owner: NodeId,
    pub bytes: u64,
    /// The bundle lacks the results of these.
    pub stale: Slots,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FetchBundle(pub BundleId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduce {
    pub stage: StageRef,
    /// The first time, to spare the box asking for it.
    pub spec: Option<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BundleSource {
    pub id: BundleId,
    /// It fetches the bundle once, and serves all writers in the place of a segment that lags.
    pub relay: Option<NodeId>,
    /// The surest first.
    pub holders: Vec<NodeId>,
}

impl BundleSource {
    pub fn asked_of(&self, node: NodeId) -> AskedBundle {
        AskedBundle { id: self.id, from: if self.relay == Some(node) { self.holders.clone() } else { Vec::new() } }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AskedBundle {
    pub id: BundleId,
    /// The boxes to fetch it from, unless this one should have it.
    pub from: Vec<NodeId>,
}

/// Asks a box to take in the rows that these tokens have in some bundles. It keeps them for as long as the stage.
#[derive(Debug, Serialize, Deserialize)]
pub struct WritePart {
    pub introduction: Introduce,
    pub range: TokenRange,
    pub bundles: Vec<BundleSource>,
    /// Then it makes a part of the output from those bundles alone.
    pub store: Option<Storing>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Storing {
    /// The part begins with this.
    pub header: Bytes,
    /// A box that has just proved quick, for its far copies.
    pub partner: Option<NodeId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub parts: Vec<OutputPart>,
    /// From the request until the first put began.
    pub before_puts: Duration,
}

/// Has a box get ready for the writers, who will pull from it at once.
#[derive(Debug, Serialize, Deserialize)]
pub struct MapBundle {
    pub introduction: Introduce,
    pub bundle: AskedBundle,
}

/// Asks for the stream of a bundle's rows in a stage that writes the output.
#[derive(Debug, Serialize, Deserialize)]
pub struct PullBundle {
    pub stage: StageRef,
    pub bundle: AskedBundle,
    pub range: TokenRange,
}
