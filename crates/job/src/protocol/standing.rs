//! The messages of rounds, and of jobs that build on them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Slots, StageId, TokenRange};
use xorcast_model::{Digest, NodeId, Shuffle};

use super::{BundleSummary, Bundled, Load, ShareResults, StageRef, TaskOutput, TaskTraffic, WaveId, WeighedChunk};

/// Makes a stage part of a standing one. Its streams are then split by slot, and its map output is cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandingSpec {
    /// The same for all its rounds and jobs.
    pub key: Digest,
    pub generation: u32,
    /// Otherwise all tokens count as slot 0.
    pub has_slots: bool,
    pub is_round: bool,
    /// In a stage of new files only: the stage of all that came before. Unless that is a lender's, only it
    /// has the query and the side inputs.
    pub history: Option<Digest>,
    /// The same for all stages of a schedule that borrows, while its plan and side inputs stay the same.
    pub borrower: Option<Digest>,
    /// In the stage of a history: the inputs whose further files are to be mapped as they are overheard.
    pub topics: Vec<(u16, Digest)>,
    /// Also there: for each layer, the slots outside which it has no rows.
    pub layer_slots: Vec<Slots>,
}

impl StandingSpec {
    pub fn slots(&self) -> Slots {
        if self.has_slots { Slots::MAX } else { 1 }
    }
}

/// Asks a box to keep what the coordinator knows of a standing stage, in case it is lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub label: CheckpointLabel,
    pub content: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointLabel {
    pub bytes: u64,
    /// The series and the stage.
    pub id: (Digest, StageId),
    /// As in its [`StandingSpec`].
    pub key: Digest,
    pub generation: u32,
    /// Of the content.
    pub digest: Digest,
}

/// This box now coordinates all standing stages, and asks which checkpoints another has.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOver(pub NodeId);

/// By the key of its standing stage.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchCheckpoint(pub Digest);

/// Asks a member for its whole cell's rows, as far as it has kept what it overheard.
#[derive(Debug, Serialize, Deserialize)]
pub struct PullOverheard {
    pub stage: StageRef,
    pub cell: u16,
    pub ranges: Vec<TokenRange>,
    /// These two are as in [`super::Pull`].
    pub parts: Vec<u32>,
    pub layers: Option<Vec<u32>>,
    pub slots: Slots,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OverheardRows {
    /// Sealed.
    pub stream: Bytes,
    /// It has no row of these, and every row of the others.
    pub lacking_layers: Vec<u32>,
}

/// A task of a round whose box has kept its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Founded {
    pub owner: NodeId,
    pub id: WaveId,
    pub ranges: Vec<TokenRange>,
    pub bytes: u64,
    /// It has no rows in the others.
    pub touched: Slots,
    pub output: ShareOutput,
}

/// Spares a member asking the coordinator for a stage's spec, and for its own cell's manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduce {
    pub coordinator: NodeId,
    pub spec: Bytes,
    /// Unless the stage has no input in the member's cell.
    pub manifest: Option<(u16, Bytes)>,
}

/// Asks a delegate to have each of its cell's shares brought up to date. Several may be asked, and share the work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateCell {
    pub introduction: Introduce,
    pub members: Vec<NodeId>,
    /// Of this delegate's own wave.
    pub id: WaveId,
    pub shares: Vec<ShareOrder>,
    pub terms: Terms,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareOrder {
    /// With the attempt, it names the task.
    pub number: u32,
    pub owner: NodeId,
    pub ranges: Vec<TokenRange>,
    pub follows: Vec<WaveId>,
    /// Of its rows so far.
    pub bytes: u64,
    pub reduce: Reduce,
    /// If they are known, and the cell [bundles](Terms::bundles) them.
    pub results: Option<ShareResults>,
}

/// The same for all cells of an increment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// A wave in each cell brings the owners their own cell's rows. Without one, they have overheard them or pull them.
    pub shuffle: Option<Shuffle>,
    /// The new input, as a share of the history.
    pub growth: f64,
    /// Of the last increment's rows, those that came from other cells.
    pub foreign_share: Option<f64>,
    /// These three are as in [`Update`].
    pub oldest_generation: u32,
    pub early_slots: Slots,
    pub maps_once: bool,
    /// The results stay in the cell.
    pub bundles: bool,
    /// The boxes map each file as they hear it.
    pub is_overhearing: bool,
    /// Otherwise a share that its owner cannot do is given up.
    pub has_stand_ins: bool,
    /// A stand-in would have all of a share's rows to gather.
    pub is_patient: bool,
    /// A stand-in, or an owner that has no part in the wave, would cost seconds of air.
    pub is_large: bool,
}

impl Terms {
    /// Whether slow answers to pings are reason enough to ask another box. That has no part in a wave, and would pull all its rows.
    pub fn pings(&self) -> bool {
        !self.is_patient && !self.is_large && self.shuffle.is_none()
    }

    pub fn new_bytes(&self, share: &ShareOrder) -> u64 {
        (share.bytes as f64 * self.growth) as u64
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CellUpdated {
    /// For each share, the box that has done it, unless none could.
    pub shares: Vec<Option<(NodeId, Updated)>>,
    pub bundle: Option<BundleSummary>,
    pub load: Load,
    pub mishaps: Vec<Mishap>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Mishap {
    StandIn { owner: NodeId, node: NodeId },
    Failed { node: NodeId, reason: String },
}

/// Asks a box to bring a share of the tokens up to date with a stage of new files.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    pub stage: StageRef,
    /// What the box keeps afterwards goes by this.
    pub id: WaveId,
    /// The wave that has brought it its own cell's rows. It is over.
    pub wave: Option<WaveId>,
    pub ranges: Vec<TokenRange>,
    /// Its earlier tasks, which together have exactly these tokens' history.
    pub follows: Vec<WaveId>,
    /// No task will follow one that is older.
    pub oldest_generation: u32,
    pub reduce: Reduce,
    /// These have few new rows and much to reduce, so that is done while the rows of the others travel.
    pub early_slots: Slots,
    /// Estimates.
    pub new_bytes: u64,
    pub past_bytes: u64,
    /// What all tasks of its cell take from other cells.
    pub foreign_bytes: u64,
    pub maps_once: bool,
    pub stragglers: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reduce {
    /// Each slot that has new rows, and these.
    Touched {
        and: Slots,
    },
    /// All slots at once, as an ordinary task does.
    Whole,
    Nothing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Updated {
    /// The new files have no rows of its tokens in the others.
    pub touched: Slots,
    pub output: ShareOutput,
    pub traffic: TaskTraffic,
}

impl Updated {
    /// With that of other slots of the same share.
    pub fn and(self, other: Self) -> Self {
        let output = match (self.output, other.output) {
            (ShareOutput::BySlot(ours), ShareOutput::BySlot(theirs)) => ShareOutput::BySlot([ours, theirs].concat()),
            (ShareOutput::TooLarge, _) | (_, ShareOutput::TooLarge) => ShareOutput::TooLarge,
            _ => ShareOutput::Unknown,
        };
        Self { touched: self.touched | other.touched, output, traffic: self.traffic + other.traffic }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShareOutput {
    /// The chunks of each slot that was reduced. The other slots have no new rows.
    BySlot(Vec<(u8, Vec<WeighedChunk>)>),
    /// All its slots, of which so many were reduced.
    Bundled {
        place: Bundled,
        reduced: u8,
    },
    Whole(Box<TaskOutput>),
    /// Too large for the coordinator to keep.
    TooLarge,
    /// The reduce failed on the input so far.
    Unknown,
}

impl ShareOutput {
    pub fn bytes(&self) -> usize {
        let Self::BySlot(slots) = self else { return 0 };
        slots.iter().flat_map(|(_, chunks)| chunks).map(|chunk| chunk.content.len()).sum()
    }
}
