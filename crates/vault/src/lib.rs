//! Objects that survive the loss of any s boxes. `docs/internals/storage.md` describes the whole.
//!
//! The order of a put is a contract: keepers fsync their packs, then `put` returns the `Object`, then the caller
//! writes it to the log, and only then answers its client. A crash before the log has it leaves orphans to `sweep`.

mod abridged;
mod asker;
mod asking;
mod confirm;
mod damage;
mod far;
mod fetch;
mod fresh;
#[doc(hidden)]
pub mod fuzz;
mod holders;
mod holds;
mod keeper;
mod lean;
mod listener;
mod medium;
mod outputs;
mod pack;
mod plan;
mod put;
mod readable;
mod reader;
mod relay;
mod shard;
mod shelf;
mod slots;
mod spread;
mod upkeep;
mod volumes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xorcast_model::{Cell, Cpu, Design, Digest, DiskReserve, NodeId, Object, ObjectId, Scratch, SegmentId, Window};
use xorcast_net::{Link, Service};
use xorcast_store::Disk;

pub use confirm::{Audit, Generation, Look, packs_of};
pub use far::Far;
pub use fresh::Freshness;
pub use holds::{Hold, idle_among};
pub use listener::Broadcast;
pub use plan::{margin, may_be_readable};
pub use readable::Unread;
pub use reader::HeldReader;
pub use shelf::PackInfo;
pub use upkeep::Protection;
pub use volumes::Contents;

pub const OBJECT_BYTES_MAX: usize = 16 << 20;
/// A row is never split, so a chunk that is an object by itself may be larger.
const LONE_CHUNK_BYTES_MAX: usize = 48 << 20;
/// All boxes of a cell can broadcast objects of this size at once, and every receiver has room for them.
pub const BROADCAST_BYTES_MAX: usize = 2 << 20;
pub const OBJECT_CHUNKS_MAX: usize = 1 << 15;

fn bytes_max(chunks: usize) -> usize {
    if chunks == 1 { LONE_CHUNK_BYTES_MAX } else { OBJECT_BYTES_MAX }
}

const KEEP_CHUNKS: Service = Service(32);
const KEEP_PACK: Service = Service(33);
const READ: Service = Service(34);
const SLOTS: Service = Service(35);
const AUDIT: Service = Service(36);
const RESTORE: Service = Service(37);
const ROLL_CALL: Service = Service(38);
const LACKING_COPIES: Service = Service(39);
const HELD: Service = Service(40);
const RELAY: Service = Service(41);
const WHOLE_CHUNKS: Service = Service(163);
const TRY_READING: Service = Service(164);
const HAS_HOLDS: Service = Service(170);

#[derive(Clone, Copy, Debug, Default)]
pub struct VaultConfig {
    /// How many boxes an object can lose, whichever they are.
    pub s: u8,
    /// Holders of each chunk. `None` leaves it to `Layout::choose`.
    pub r: Option<u8>,
    /// Used instead of `Layout::choose` in every cell that it fits.
    pub design: Option<Design>,
    /// For object IDs. It should differ from run to run of a box.
    pub seed: u64,
    pub flash_copies: FlashCopies,
    /// For the copies that are not on flash. Those of a window that outgrows it are written after all.
    pub memory_bytes_max: usize,
}

/// How many whole copies of a window's input are written to flash, beside the shards that make it safe. With fewer than
/// all, the r copies stay in memory while the window is fresh. `journal/flash.md` has the figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlashCopies {
    /// Writes a quarter less than `One`, but a job over an old window first rebuilds all of it. For very small flash.
    None,
    /// Half the writes of `All`. A job over an old window runs as if r were 1.
    #[default]
    One,
    /// Jobs over old windows are three times as quick. For large flash, where analysts read the past day often.
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    Input {
        window: Window,
    },
    /// A stage's result. It is placed like input, and freed by `release_job`.
    Intermediate {
        job: Digest,
    },
    /// Whole copies on max(2, s + 1) boxes, of which any one segment leaves more than s/4 to others. Most are on this box's.
    Output,
    /// The same, for an output that the leader makes. Segments take turns with these, or its own would fill up.
    Result,
    /// An `Output` whose far copies go through this box to its segment, if it keeps pace.
    Part {
        partner: NodeId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum VaultError {
    /// Trying again may help, once some of `boxes` are back.
    #[error("{reason}")]
    Unavailable { reason: String, boxes: Vec<NodeId> },
    #[error("an object of {bytes} bytes in {chunks} chunks is past the limit of {} bytes in {OBJECT_CHUNKS_MAX}", bytes_max(*.chunks as usize))]
    TooLarge { bytes: u64, chunks: u64 },
    #[error("there is no chunk {index} in an object of {chunks}")]
    NoSuchChunk { index: u32, chunks: u32 },
}

/// One box's access to all objects. It keeps and serves packs for other boxes until the link is shut down.
#[derive(Clone)]
pub struct Vault(Arc<Inner>);

struct Inner {
    config: VaultConfig,
    link: Link,
    cpu: Cpu,
    shelf: Arc<shelf::Shelf>,
    listener: listener::Listener,
    rosters: Arc<abridged::Rosters>,
    asker: Arc<asker::Asker>,
    holds: holds::Holds,
    /// The size of the objects that this box is placing now.
    sending_bytes: AtomicU64,
    /// Parts of outputs that have lately been put, each with a time before its put began.
    fresh_outputs: Mutex<BTreeMap<ObjectId, Instant>>,
    dealt: Mutex<outputs::Dealt>,
    rng: Mutex<SmallRng>,
    own_copies: std::sync::OnceLock<Box<fetch::OwnCopies>>,
}

impl Vault {
    pub async fn open(config: VaultConfig, link: Link, disk: Arc<dyn Disk>, cpu: Cpu) -> io::Result<Self> {
        let shelf = Arc::new(shelf::Shelf::open(disk, &config).await?);
        let listener = listener::Listener::default();
        let rosters = Arc::<abridged::Rosters>::default();
        keeper::serve(&link, &shelf, &cpu, listener.clone(), rosters.clone());
        confirm::serve(&link, &shelf);
        asking::serve(&link, &shelf, &cpu);
        holders::serve(&link, &shelf);
        slots::serve(&link);
        let holds = holds::Holds::default();
        holds.serve(&link);
        let run = link.incarnation(link.id()).map(|run| run.0);
        let rng = Mutex::new(SmallRng::seed_from_u64(plan::hash(&(config.seed, link.id(), run))));
        let asker = Arc::new(asker::Asker::new(link.clone(), shelf.clone(), cpu.clone()));
        let sending_bytes = AtomicU64::default();
        let vault = Self(Arc::new(Inner {
            config,
            link,
            cpu,
            shelf,
            listener,
            rosters,
            asker,
            holds,
            sending_bytes,
            fresh_outputs: Mutex::default(),
            dealt: Mutex::default(),
            rng,
            own_copies: Default::default(),
        }));
        upkeep::serve(&vault);
        relay::serve(&vault);
        readable::serve(&vault);
        Ok(vault)
    }

    /// Where boxes of `segment` place input or a stage's result. `None` if the segment has no boxes. A `design`
    /// that fits the cell overrides the configuration.
    pub fn cell(&self, segment: SegmentId, purpose: Purpose, design: Option<Design>) -> Option<Cell> {
        let config = VaultConfig { design: design.or(self.0.config.design), ..self.0.config };
        plan::cell(&self.0.link.grid(), segment, purpose, &config)
    }

    /// Whether this box has a pack of the object, in which it has seen no damage.
    pub fn has(&self, id: ObjectId) -> bool {
        self.0.shelf.has(id)
    }

    /// Whether this box could not store its last pack, for another cause than room, or cannot list its packs.
    pub fn disk_is_failing(&self) -> bool {
        self.0.shelf.has_write_failed() || self.0.shelf.is_unlistable()
    }

    /// This box's whole copy of a chunk, unless it is missing or damaged. It blocks for the disk.
    pub fn read_held(&self, object: &Object, chunk: u32) -> Option<Bytes> {
        let (digest, chunk) = object.locate(chunk)?;
        self.0.shelf.read_whole(object.id, digest, chunk)
    }

    /// Makes the copies in memory one of the budget's caches.
    pub fn yield_memory_to(&self, scratch: &Scratch) {
        self.0.shelf.policy.yield_to(scratch);
    }

    /// Has packs leave the log the same room as the box's other writers do.
    pub fn keep_to(&self, reserve: DiskReserve) {
        *self.0.shelf.reserve.lock() = reserve;
    }

    /// They write the log too, so their packs may be leaner.
    pub fn note_voters(&self, voters: impl IntoIterator<Item = NodeId>) {
        self.0.shelf.policy.note_voters(voters.into_iter().collect());
    }

    /// Frees this box's packs of the job's intermediate results.
    pub async fn release_job(&self, job: Digest) {
        for pack in self.packs().into_iter().filter(|pack| pack.job == Some(job)) {
            self.0.shelf.remove(pack.id).await;
        }
    }

    pub fn packs(&self) -> Vec<PackInfo> {
        self.0.shelf.packs()
    }

    fn random(&self) -> u64 {
        self.0.rng.lock().random()
    }

    /// How long `bytes` would take with this box's segment to themselves.
    fn airtime(&self, bytes: u64) -> Duration {
        let link = &self.0.link;
        link.airtime(link.grid().segment_of(link.id()), bytes)
    }

    /// Twice the time for a backlog of this box, if all boxes of its segment are as busy.
    fn queueing_time_max(&self, bytes: u64) -> Duration {
        let grid = self.0.link.grid();
        let senders = grid.segment_of(self.0.link.id()).map_or(0, |own| grid.nodes_on(own).count());
        self.airtime(bytes) * 2 * senders as u32
    }

    fn unavailable(&self, what: String, boxes: impl IntoIterator<Item = (NodeId, keeper::Refusal)>) -> VaultError {
        let grid = self.0.link.grid();
        let boxes: Vec<_> = boxes.into_iter().sorted_by_key(|&(node, refusal)| (refusal, node)).dedup().collect();
        let causes = boxes
            .chunk_by(|a, b| a.1 == b.1)
            .map(|alike| format!("; {}: {}", alike[0].1, alike.iter().map(|&(node, _)| grid.name(node)).join(", ")));
        let reason = what + &causes.collect::<String>();
        VaultError::Unavailable { reason, boxes: boxes.iter().map(|&(node, _)| node).sorted().dedup().collect() }
    }
}
