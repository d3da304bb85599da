//! The messages of a job. Each request names its service and its reply.

mod bundles;
mod calls;
mod imports;
mod milestones;
mod standing;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_coding::Mask;
use xorcast_model::engine::{Lender, Query, Slots, StageInfo, Token, TokenRange};
use xorcast_model::{Digest, NodeId, Object, OutputPart, SegmentId, Shuffle, wire};
use xorcast_net::{Class, Service};

pub use self::bundles::*;
pub use self::calls::*;
pub use self::imports::*;
pub use self::milestones::*;
pub use self::standing::*;
use crate::batches::{CellOutline, Servers};
use crate::census::Census;
use crate::contents::Contents;

pub const PACKETS: Service = Service(63);
/// A larger task has no partners for XOR, and is pulled in short pages, a few at a time.
pub const SCHEDULED_TASK_BYTES_MAX: u64 = 12 << 20;

pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    const SERVICE: Service;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

macro_rules! requests {
    ($($service:literal: $request:ty => $reply:ty;)*) => {$(
        impl Request for $request {
            const SERVICE: Service = Service($service);
            type Reply = $reply;
        }
    )*};
}

requests! {
    20: MapBundle => ();
    26: Order => Answer;
    27: Announce => ();
    28: Recall => Recalled;
    29: WhichCharters => Vec<CharterId>;
    30: Ask => Option<Delivery>;
    31: PullLayers => Vec<Portion>;
    42: Bring => Brought;
    43: Relay => ();
    44: Relayed => ();
    45: Update => Updated;
    46: Deliveries => ();
    47: AllLengths => Vec<u32>;
    48: PrepareCell => Prepared;
    49: Prepare => Prepared;
    50: BeginWave => WaveSummary;
    51: WaveOrder => Offer;
    52: Go => Load;
    53: Close => bool;
    54: Pull => Page;
    55: Repair => Bytes;
    56: TasksEnded => ();
    57: Cancel => ();
    58: Describe => Bytes;
    59: Release => ();
    60: EndWave => Drained;
    61: Drain => bool;
    62: Store => StoredParts;
    110: Vouch => bool;
    111: Import => ();
    112: Imported => ();
    113: KeepBundle => ();
    114: FetchBundle => Bytes;
    115: WritePart => Written;
    116: PullBundle => Bytes;
    117: PassOn => ();
    118: MilestonePlace => ();
    119: WhichMilestone => Option<MilestonePlace>;
}

/// All that decides a stage's bytes. Its digest is the stage's key, so two boxes that agree on the key agree on the
/// plan, the side inputs and every chunk of every batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageSpec {
    pub semantics: u32,
    pub zone_rules: Option<String>,
    pub job: Digest,
    /// It must not hold up another job that starts while it runs.
    pub is_background: bool,
    pub query: Query,
    /// The query is planned from this one's map.
    pub lender: Option<Lender>,
    pub info: StageInfo,
    pub sides: Vec<Side>,
    #[serde(with = "crate::batches::in_columns")]
    pub cells: Vec<CellOutline>,
    /// Names all that decides its tasks' results, and not who holds the input. Stages with one name share those results.
    pub work: Digest,
    /// Of all cells' manifests.
    pub input: Digest,
    /// See [`crate::JobSpec::shunned`].
    pub shunned: BTreeSet<SegmentId>,
    pub standing: Option<StandingSpec>,
}

/// An input that every box has whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Side<Chunk = Bytes> {
    Chunks(Vec<Chunk>),
    /// A version of a lookup table, which may be large. Each box fetches it once.
    Lookup(Vec<Object>),
}

impl Side {
    /// It stays the same when repair moves an object.
    pub fn digest(&self) -> Digest {
        Digest::of(&match self {
            Self::Chunks(chunks) => wire::encode(chunks),
            Self::Lookup(objects) => wire::encode(&Vec::from_iter(objects.iter().map(|object| object.digest))),
        })
    }
}

/// Asks a neighbour to send this box an object of a lookup table.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relay(pub Object);

#[derive(Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub digest: Digest,
    pub chunks: Vec<Bytes>,
}

/// A cell's part of a stage's input.
pub type Manifest = Vec<Entry>;

/// What a compressed [`Manifest`] travels behind.
pub fn manifest_label(input: Digest, cell: u16) -> Bytes {
    wire::encode(&(input, cell))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub input: u16,
    pub object: Object,
    /// Members that no longer have their copies. They count as if they had been away when the object was placed.
    pub lacking: Mask,
}

impl Entry {
    pub fn contents(&self) -> Contents {
        Contents::of(self.input, self.object.digest)
    }

    /// The members that hold their part of the object.
    pub fn held_mask(&self) -> Mask {
        self.object.placement.kept_mask() & !self.lacking
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StageRef {
    pub key: Digest,
    /// Whom to ask about a stage that this box does not know.
    pub coordinator: NodeId,
}

impl StageRef {
    pub fn new(key: Digest, coordinator: NodeId) -> Self {
        Self { key, coordinator }
    }
}

/// Asks a neighbour whether a stage still runs, so that its coordinator is asked once for the whole segment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouch(pub StageRef);

/// Asks a delegate to run [`Prepare`] in its cell.
#[derive(Debug, Serialize, Deserialize)]
pub struct PrepareCell(pub Prepare);

/// Asks a member to map its batches.
#[derive(Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub stage: StageRef,
    /// A compressed [`StageSpec`]. A large one is left out at first, since the cell may have it from an earlier attempt.
    pub spec: Option<Bytes>,
    pub cell: u16,
    /// A compressed [`Manifest`], behind its label.
    pub manifest: Bytes,
    pub usable: Mask,
    /// Otherwise the member only learns of the stage.
    pub counts: bool,
    /// The first token of each result that the coordinator has kept from before a suspension, in order.
    pub known_results: Vec<Token>,
    /// The coordinator has kept the cell's census too, so the answer has an empty one.
    pub knows_census: bool,
}

impl Prepare {
    /// Side inputs can be too large to go ahead of bulk traffic.
    pub fn class(&self) -> Class {
        if self.spec.as_ref().map_or(0, Bytes::len) + self.manifest.len() < 256 << 10 {
            Class::Control
        } else {
            Class::Plain
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Prepared {
    pub ready: Mask,
    pub census: Census,
    /// The input that was mapped for the census.
    pub counted_bytes: u64,
    /// Work that was done for an earlier coordinator.
    pub finished: Vec<TaskResult>,
    /// What most of those said that could not.
    pub excuse: Option<String>,
}

/// Tells waves apart across stages and coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaveId {
    pub attempt: u32,
    pub number: u32,
}

/// Asks a delegate to run [`WaveOrder`] and [`Go`] in its cell.
#[derive(Debug, Serialize, Deserialize)]
pub struct BeginWave(pub WaveOrder);

/// Asks a delegate to run [`Drain`] and [`Close`], which can be done any number of times. The member that
/// began the wave is doing so already, and only reports how it went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndWave {
    pub stage: StageRef,
    pub wave: WaveId,
    pub cell: u16,
    pub invited: Mask,
    pub senders: Mask,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Drained {
    /// The members that turned out to have no part in the wave.
    pub absent: Mask,
    /// The members that were given up on before they had sent all.
    pub lagging: Mask,
}

/// The lengths of a member's streams, by batch and then by task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// For the batches of which it is the first usable holder.
    pub first_held: Vec<u32>,
    /// Of the lengths of all that it holds.
    pub digest: u64,
}

/// Asks for the lengths behind an [`Offer`]'s digest.
#[derive(Debug, Serialize, Deserialize)]
pub struct AllLengths(pub WaveId);

/// Opens a wave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaveOrder {
    pub stage: StageRef,
    pub id: WaveId,
    pub cell: u16,
    pub shuffle: Shuffle,
    /// For each cell, the members that are up and keeping pace.
    pub usable: Vec<Mask>,
    /// The map combines or drops most rows. So only the box that counted a batch maps it, and all tasks pull from there.
    pub maps_once: bool,
    /// The boxes are still mapping and the air is idle. So its tasks pull at once.
    pub is_first: bool,
    pub tasks: Vec<TaskOrder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskOrder {
    pub member: u8,
    pub ranges: Vec<TokenRange>,
    /// An estimate.
    pub bytes: u64,
    /// Its cell's streams come by the wave's schedule. If not, it pulls them.
    pub is_scheduled: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WaveSummary {
    /// The members that took part. Others' tasks never began.
    pub ready: Mask,
    pub load: Load,
    pub multicast_is_failing: bool,
    /// What most of those said that could not take part.
    pub excuse: Option<String>,
}

/// The totals of a wave's schedule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub sent_bytes: u64,
    pub delivered_bytes: u64,
}

impl std::ops::Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            delivered_bytes: self.delivered_bytes + other.delivered_bytes,
        }
    }
}

/// Starts the transmissions. Answered once the member has worked out the schedule.
#[derive(Debug, Serialize, Deserialize)]
pub struct Go {
    pub wave: WaveId,
    pub lengths: Lengths,
}

/// Answered when the member's transmission has been sent, with whether it has a part in the wave.
#[derive(Debug, Serialize, Deserialize)]
pub struct Drain(pub WaveId);

#[derive(Debug, Serialize, Deserialize)]
pub struct Lengths {
    pub ready: Mask,
    /// By task and then by batch.
    pub streams: Vec<u32>,
}

/// No more packets will come. The reply says whether the member's task began and has yet to be reported.
#[derive(Debug, Serialize, Deserialize)]
pub struct Close {
    pub wave: WaveId,
    pub lagging: Mask,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Cancel(pub WaveId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selection {
    /// The batches for which [`crate::batches::Batches::server`] names the box that is asked.
    Share(Servers),
    List(Vec<u32>),
}

/// Asks for one stream over many batches. Any box can answer, if need be by rebuilding them from shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub stage: StageRef,
    pub cell: u16,
    pub selection: Selection,
    pub ranges: Vec<TokenRange>,
    /// For several tasks at once: how many of the ranges each has. A page then has a list of their streams.
    pub parts: Vec<u32>,
    /// The answer may be large, so it comes in short pages.
    pub is_large: bool,
    /// Others have refused, so answer even if that means fetching much.
    pub insists: bool,
    pub first_unit: u32,
    /// How much of this page's stream has come already.
    pub first_byte: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// Sealed, under the number of its first unit.
    pub stream: Bytes,
    /// Its units have no rows in the others, of any token.
    pub slots: Slots,
    pub next_unit: Option<u32>,
    /// The stream is too long for one reply, and the rest must be asked for.
    pub is_partial: bool,
}

/// Asks for pieces of sealed streams. The reply has them end to end.
#[derive(Debug, Serialize, Deserialize)]
pub struct Repair {
    pub stage: StageRef,
    pub cell: u16,
    pub ranges: Vec<TokenRange>,
    /// Batch, offset and length, in order.
    pub pieces: Vec<(u32, u32, u32)>,
}

/// Each with its task's box.
#[derive(Debug, Serialize, Deserialize)]
pub struct TasksEnded(pub Vec<(NodeId, TaskEnded)>);

/// Asks a delegate to report a task together with others. It answers when the coordinator has the report.
#[derive(Debug, Serialize, Deserialize)]
pub struct PassOn {
    pub coordinator: NodeId,
    pub ended: TaskEnded,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TaskEnded {
    pub stage: Digest,
    pub wave: WaveId,
    pub outcome: Outcome<TaskResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskResult {
    pub ranges: Vec<TokenRange>,
    pub output: TaskOutput,
    pub traffic: TaskTraffic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskOutput {
    Inline(Vec<WeighedChunk>),
    Stored(StoredParts),
    Held(Held),
}

/// A chunk of a stage's result, with its [`weight`](xorcast_model::engine::weight).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WeighedChunk {
    pub content: Bytes,
    pub weight: u64,
    /// A reduce tells of these in one more chunk, without content, so that they are kept and replaced with its result.
    pub conflicting_rows: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredParts {
    pub parts: Vec<OutputPart>,
    pub conflicting_rows: u64,
    /// One for each chunk of the parts, if they are [printed](crate::printing).
    pub frames: Vec<PrintedFrame>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrintedFrame {
    pub key: Bytes,
    pub stored_bytes: u64,
    /// Of its text.
    pub bytes: u64,
}

/// A result that only its reducer has, until it is asked to [`Store`] it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Held {
    pub node: NodeId,
    pub bytes: u64,
    /// The size of its task, in case that has to be done again.
    pub task_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Store {
    pub stage: StageRef,
    pub ranges: Vec<TokenRange>,
}

/// Where a task's bytes came from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TaskTraffic {
    pub held: u64,
    pub decoded: u64,
    pub repaired: u64,
    pub pulled_in_cell: u64,
    pub pulled_across: u64,
    /// Streams that failed their digest.
    pub streams_rejected: u64,
    /// Rows of the past that an owner had to get again.
    pub rebuilt: u64,
}

impl std::ops::Add for TaskTraffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            held: self.held + other.held,
            decoded: self.decoded + other.decoded,
            repaired: self.repaired + other.repaired,
            pulled_in_cell: self.pulled_in_cell + other.pulled_in_cell,
            pulled_across: self.pulled_across + other.pulled_across,
            streams_rejected: self.streams_rejected + other.streams_rejected,
            rebuilt: self.rebuilt + other.rebuilt,
        }
    }
}

impl TaskTraffic {
    pub fn new_bytes(&self) -> u64 {
        self.held + self.decoded + self.repaired + self.pulled_in_cell + self.pulled_across
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Describe {
    pub stage: Digest,
    pub part: StagePart,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum StagePart {
    /// Only whether the stage still runs.
    Nothing,
    Spec,
    Manifest(u16),
}

/// The boxes stop working for a job.
#[derive(Debug, Serialize, Deserialize)]
pub enum Release {
    Ended(Digest),
    Suspended(Digest),
}
