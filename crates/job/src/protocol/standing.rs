//! The messages of rounds, and of jobs that build on them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Slots, StageId, TokenRange};
use xorcast_model::{Digest, NodeId, SegmentId, Shuffle};
use xorcast_net::Class;

use super::{BundleSummary, Load, TaskOutput, TaskTraffic, WeighedChunk};
use crate::contents::Contents;

/// Makes a stage part of a standing one. Its streams are then split by slot, and its map output is cached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StandingSpec {
    /// Of the series, the plan and the side inputs.
    pub key: Digest,
    /// Otherwise all tokens count as slot 0.
    pub has_slots: bool,
    /// In the stage of a layer, which has no query and no side inputs of its own.
    pub charter: Option<CharterId>,
}

impl StandingSpec {
    pub fn slots(&self) -> Slots {
        if self.has_slots { Slots::MAX } else { 1 }
    }
}

/// The digest of the compressed charter.
pub type CharterId = Digest;

/// All that is fixed about a standing stage. Every box has it, so any of them can lead.
#[derive(Debug, Serialize, Deserialize)]
pub struct Charter {
    pub series: Digest,
    pub stage: StageId,
    pub standing: StandingSpec,
    /// How many charters the stage has had before, and how many of those were of no use.
    pub generation: u32,
    pub fresh_starts: u32,
    /// A compressed [`super::StageSpec`] without input.
    pub spec: Bytes,
    /// The inputs whose files are mapped as they are overheard.
    pub topics: Vec<(u16, Digest)>,
    /// How many boxes had delivered when the tokens were dealt, and how much: in all, and on each segment.
    pub origins: usize,
    pub input_bytes: u64,
    pub counted: BTreeMap<SegmentId, u64>,
    /// The shares were made for so many times that.
    pub growth: u64,
    /// See [`super::WaveOrder::maps_once`].
    pub maps_once: bool,
    /// Their shares have every token exactly once.
    pub crews: Vec<Crew>,
}

/// The shares that are at home on one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crew {
    pub segment: SegmentId,
    pub shares: Vec<Share>,
    /// When the tokens were dealt: the segment's own input, and the rows that other segments had for these shares.
    pub input_bytes: u64,
    pub foreign_bytes: u64,
}

/// Some tokens, whose rows one box keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// Unless it is away.
    pub owner: NodeId,
    pub ranges: Vec<TokenRange>,
    /// When the tokens were dealt.
    pub bytes: u64,
}

/// What each segment that has any input has.
pub type Input = BTreeMap<SegmentId, Contents>;

/// What the rounds so far have shown. It decides only how long things take.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    /// With those under earlier charters.
    pub rounds: u32,
    pub load: Load,
    pub result_bytes: Option<u64>,
    /// Rounds then only shuffle, and the job reduces everything.
    pub are_results_large: bool,
}

/// Asks a segment's delegate for its part of a round or a job. Any box may ask, any number of times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub task: Task,
    pub input: Input,
    /// Whose shares to reduce.
    pub crew: Option<u16>,
    /// The segment's own input, unless another order has it.
    pub listing: Option<Listing>,
    pub terms: Terms,
    pub briefing: Briefing,
}

impl Order {
    /// Long listings must not go ahead of another job's commit.
    pub fn class(&self) -> Class {
        let spec_bytes = self.briefing.borrower.as_ref().map_or(0, |it| it.spec.len());
        if self.listing.as_ref().map_or(0, |it| it.added.len()) + spec_bytes > 8 << 10 {
            Class::Plain
        } else {
            Class::Control
        }
    }
}

/// What is to be made of the rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Task {
    pub charter: CharterId,
    /// That of the charter's [`StandingSpec`], or of a [`Borrower`].
    pub plan: Digest,
    pub job: Digest,
    pub reduce: Reduce,
    pub is_round: bool,
    pub is_background: bool,
    /// A result waits, and a stand-in costs little. So slow answers to pings are reason enough to ask another box.
    pub is_urgent: bool,
}

impl Task {
    /// Whatever becomes of the coordinator, a later order finds the work done. Other schedules' rounds must be able to make way.
    pub fn outlasts_its_order(&self) -> bool {
        self.is_round && !self.is_background
    }

    /// Tasks that agree in this give the same answer for the same rows. Whole results are stored under their job.
    pub fn question(&self) -> impl Serialize {
        (self.plan, self.reduce, self.is_round, (self.reduce == Reduce::Whole).then_some(self.job))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reduce {
    /// Each slot whose rows have changed.
    Changed,
    /// Of those, the ones that the next files will probably leave alone.
    Settled,
    /// All slots at once, as an ordinary task does.
    Whole,
    /// The owners only take the rows in.
    Nothing,
}

/// A segment's input is an earlier one and these further objects.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    pub base: Contents,
    /// A compressed [`super::Manifest`].
    pub added: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// Of the waves that bring the owners their own segment's rows.
    pub shuffle: Shuffle,
    /// There is no wave for a layer that the boxes have overheard.
    pub may_overhear: bool,
    /// Results of more bytes stay in their cell.
    pub returned_bytes_max: u64,
    /// A member gives the order at the close. It knows only its own segment's input, and wants the last of each other's.
    pub is_ahead: bool,
}

/// What each order tells all boxes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    pub notes: Option<Notes>,
    /// They keep the standing stage at least so long.
    pub lasts: Duration,
    /// See [`crate::Series::closes_in`].
    pub closes_in: Option<Duration>,
    /// The segment probably lacks the charter.
    pub is_first: bool,
    pub borrower: Option<Borrower>,
}

/// Another query's plan for the same rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Borrower {
    /// Of the plan and its side inputs.
    pub key: Digest,
    /// As in [`Charter`].
    pub spec: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The segment does not know the listing's base.
    ListAll,
    Done(Box<Done>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Done {
    /// Of the segment's own input, what was in layers already.
    pub reused_bytes: u64,
    pub load: Load,
    pub crew: Reduced,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reduced {
    /// For each share.
    pub fates: Vec<Fate>,
    /// Of the rows of each share.
    pub bytes: Vec<u64>,
    pub bundle: Option<BundleSummary>,
    /// If it is small.
    pub content: Option<Bytes>,
    pub traffic: TaskTraffic,
    /// These count slots.
    pub results_reused: u64,
    pub results_reduced: u64,
    pub mishaps: Vec<Mishap>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fate {
    /// The bundle has all its results for the order's input.
    Bundled,
    Whole(Box<TaskOutput>),
    /// Too large to keep.
    TooLarge,
    /// Some slots are not reduced, as was ordered or since the query fails on the input so far.
    Unfinished,
    /// No box could take its rows in.
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mishap {
    StandIn { owner: NodeId, node: NodeId },
    Failed { node: NodeId, reason: String },
}

/// Some objects of one cell. It never changes, and its name is the sum of theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layer {
    /// Of the stage that maps it: a compressed [`super::StageSpec`], and each cell's labelled [`super::Manifest`].
    pub spec: Bytes,
    pub manifests: Vec<Bytes>,
}

/// A delegate tells its segment of an order, and of the layers that the segment's input is cut into.
#[derive(Debug, Serialize, Deserialize)]
pub struct Announce {
    pub id: CharterId,
    pub charter: Option<Bytes>,
    pub briefing: Briefing,
    pub new_layers: Vec<Layer>,
    pub layering: Option<Vec<(Contents, Slots)>>,
    pub finality: Finality,
    /// Those that have input, if the coordinator has said so.
    pub segments: Option<Vec<SegmentId>>,
}

/// How likely an input is to be a window's last. Nothing but time depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finality {
    #[default]
    Open,
    /// Each box of the segment has delivered a file since the close.
    Delivered,
    Pinned,
}

/// Asks a box for what it knows of a standing stage.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recall {
    pub id: CharterId,
    pub wants_charter: bool,
    /// Only a neighbour has any of use.
    pub wants_layers: bool,
    /// The box may itself be about to get the charter.
    pub may_wait: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Recalled {
    pub charter: Option<Bytes>,
    pub notes: Notes,
    pub layers: Vec<Layer>,
    pub layerings: Vec<(SegmentId, Vec<(Contents, Slots)>)>,
    pub bundles: Vec<super::KeepBundle>,
}

/// Asks for the newest charter of each stage of this series.
#[derive(Debug, Serialize, Deserialize)]
pub struct WhichCharters(pub Digest);

/// Asks any box of a segment which layers make up some of its input. The reply is `None` if it does not know yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub charter: CharterId,
    /// `None` for the window's last.
    pub wanted: Option<Contents>,
    /// An input of that segment whose layers the asker has.
    pub known: Contents,
    /// With the new layers' rows for this crew, if they are few.
    pub crew: Option<u16>,
    /// It is asked only once, so even a box that lacks the charter holds it.
    pub is_round: bool,
}

/// The layers of `base` and these make up `whole`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub segment: SegmentId,
    pub whole: Contents,
    pub is_last: bool,
    pub base: Contents,
    pub layers: Vec<Delivered>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivered {
    pub name: Contents,
    /// It has no rows in the others.
    pub slots: Slots,
    /// One stream for each share of the crew. An empty one says that there are no rows.
    pub rows: Option<Vec<Bytes>>,
}

/// Asks a member to [`Ask`] these segments, and to multicast the answers as [`Deliveries`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bring {
    pub charter: CharterId,
    pub crew: u16,
    /// Each as in [`Ask`].
    pub wanted: Vec<(SegmentId, Option<Contents>)>,
    /// What the answers of all segments should take.
    pub airtime: Duration,
    pub is_urgent: bool,
    /// It goes on without a segment that lags.
    pub is_round: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Brought {
    pub input: Input,
    /// Of rows.
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Deliveries {
    pub charter: CharterId,
    pub crew: Option<u16>,
    pub deliveries: Vec<Delivery>,
}

/// Asks any box of a segment for one share's rows in some of its layers.
#[derive(Debug, Serialize, Deserialize)]
pub struct PullLayers {
    pub charter: CharterId,
    pub share: ShareId,
    pub layers: Vec<Contents>,
    /// A layer that has no row in these is not wanted.
    pub slots: Slots,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Portion {
    Rows(Bytes),
    /// The layer has rows only in these slots.
    Elsewhere(Slots),
    /// Its holders must be asked. This is its stage's spec.
    Held(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareId {
    pub crew: u16,
    pub number: u16,
}

/// Asks a box to bring a share's results up to date.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    pub task: Task,
    pub share: ShareId,
    pub input: Input,
    /// The input that the delegate has results for, where it differs.
    pub before: Input,
    /// Those that it has none for.
    pub stale: Slots,
    pub put_off: Slots,
    pub stragglers: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Updated {
    pub output: ShareOutput,
    /// Of its rows, as far as the box knows.
    pub bytes: u64,
    pub traffic: TaskTraffic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShareOutput {
    /// The chunks of each slot that was reduced. The results of the others stand, unless they are `stale`.
    BySlot {
        reduced: Vec<(u8, Vec<WeighedChunk>)>,
        stale: Slots,
    },
    Whole(Box<TaskOutput>),
    TooLarge,
    Unknown,
}

impl ShareOutput {
    pub fn bytes(&self) -> usize {
        let Self::BySlot { reduced, .. } = self else { return 0 };
        reduced.iter().flat_map(|(_, chunks)| chunks).map(|chunk| chunk.content.len()).sum()
    }
}
