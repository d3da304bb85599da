//! The words of the link's interface.

use std::collections::BTreeSet;
use std::iter::Sum;
use std::ops::{AddAssign, Index, IndexMut};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::NodeId;

/// The largest request or reply.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// The largest frame of a spray. With its headers it fills an MTU of 1,500.
pub const SPRAY_BYTES_MAX: usize = 1442;

/// Names a handler: 0-15 belong to the link, 16-31 to the catalog, 32-47 to the vault, 48-63 to jobs,
/// and the rest to the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Service(pub u8);

/// What airtime is spent on. `Consensus` and `Control` go ahead of the others, which are bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Control,
    Ingest,
    Coded,
    Plain,
    Repair,
    Output,
    /// Control traffic with queues and a tenth of the air of its own, for the log alone. Release 0.7.0 drops its frames.
    Consensus,
}

impl Class {
    /// As airtime is counted. `Consensus` counts as `Control`.
    pub const ALL: [Self; 6] = [Self::Control, Self::Ingest, Self::Coded, Self::Plain, Self::Repair, Self::Output];

    pub fn name(self) -> &'static str {
        ["control", "ingest", "coded", "plain", "repair", "output", "consensus"][self as usize]
    }

    pub(crate) fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().chain([Self::Consensus]).find(|&class| class as u8 == number)
    }

    pub(crate) fn is_bulk(self) -> bool {
        !matches!(self, Self::Control | Self::Consensus)
    }
}

/// Why a call has no reply. Its handler may or may not have run, but not more than once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum CallError {
    #[error("the box shows no sign of life, has restarted, is not in the grid, or cannot get the message")]
    #[n(0)]
    Unreachable,
    #[error("the box has no handler for this service, or its handler failed")]
    #[n(1)]
    NotServed,
    #[error("the request or its reply is larger than {} MiB", MESSAGE_BYTES_MAX >> 20)]
    #[n(2)]
    TooLarge,
    #[error("this box's link is shut down")]
    #[n(3)]
    Closed,
}

/// One run of a box's process. A restart gives another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    const RANDOM_BITS: u32 = 22;

    /// The time makes incarnations rise, and chance keeps them apart on a box without a clock.
    pub(crate) fn new(unix_ms: u64, random: u32) -> Self {
        Self(unix_ms << Self::RANDOM_BITS | u64::from(random >> (32 - Self::RANDOM_BITS)) | 1)
    }

    /// What a frame carries of its receiver's incarnation. It is never 0.
    pub(crate) fn tag(self) -> u32 {
        self.0 as u32
    }
}

/// Which boxes of the grid seem to be down. At the start none does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    pub down: BTreeSet<NodeId>,
}

/// The way to a box drops IP packets that are longer than `mtu`. We send shorter ones to its whole segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NarrowPath {
    pub to: NodeId,
    pub mtu: usize,
}

/// Bytes on the wire by class, with Ethernet, IP and UDP framing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Airtime {
    pub control: u64,
    pub ingest: u64,
    pub coded: u64,
    pub plain: u64,
    pub repair: u64,
    pub output: u64,
}

impl Airtime {
    pub fn total(&self) -> u64 {
        Class::ALL.iter().map(|&class| self[class]).sum()
    }

    /// What was added after `earlier` was read.
    pub fn since(mut self, earlier: &Self) -> Self {
        for class in Class::ALL {
            self[class] = self[class].saturating_sub(earlier[class]);
        }
        self
    }
}

impl Index<Class> for Airtime {
    type Output = u64;

    fn index(&self, class: Class) -> &u64 {
        match class {
            Class::Control | Class::Consensus => &self.control,
            Class::Ingest => &self.ingest,
            Class::Coded => &self.coded,
            Class::Plain => &self.plain,
            Class::Repair => &self.repair,
            Class::Output => &self.output,
        }
    }
}

impl IndexMut<Class> for Airtime {
    fn index_mut(&mut self, class: Class) -> &mut u64 {
        match class {
            Class::Control | Class::Consensus => &mut self.control,
            Class::Ingest => &mut self.ingest,
            Class::Coded => &mut self.coded,
            Class::Plain => &mut self.plain,
            Class::Repair => &mut self.repair,
            Class::Output => &mut self.output,
        }
    }
}

impl Sum for Airtime {
    fn sum<I: Iterator<Item = Self>>(airtimes: I) -> Self {
        let mut sum = Self::default();
        airtimes.for_each(|airtime| sum += airtime);
        sum
    }
}

impl AddAssign for Airtime {
    fn add_assign(&mut self, other: Self) {
        for class in Class::ALL {
            self[class] += other[class];
        }
    }
}

/// What one box has sent and dropped since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub sent: Airtime,
    /// Frames for a call that is over, or sent before this box or their sender restarted.
    pub late: u64,
    /// Frames that had arrived before. Where packets get lost, some short frames are sent twice on purpose.
    pub repeated: u64,
    /// Frames that are cut short, malformed or of another version.
    pub damaged: u64,
    /// Frames that fail authentication, or come from no box of the grid.
    pub forged: u64,
}

/// What an emulated segment has carried, by the channel's own count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentTraffic {
    /// All airtime, framing included.
    pub bytes: u64,
    pub by_class: Airtime,
    pub frames: u64,
    /// Frames that found the queue full.
    pub queue_drops: u64,
}
