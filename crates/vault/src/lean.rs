//! Decides what a keeper writes to flash. A *lean* pack leaves out the copies that its box is to map, and has shards in
//! their place.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xorcast_model::{Cache, Cell, Digest, Keeper, NodeId, Object, ObjectId, Scratch};

use crate::fresh::{Found, FreshCopies, Freshness};
use crate::keeper::KeepPack;
use crate::pack::{self, Manifest};
use crate::plan::{Holding, may_be_lean, with_one_holder};
use crate::{FlashCopies, VaultConfig};

/// Up to this share of a cell may leave out the one whole copy. A job over an old window rebuilds their chunks.
const SPARED_ONE_IN: usize = 8;

/// Where an object's origin wants its r copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Copies {
    OnFlash,
    /// In memory, or on flash if there is no room.
    Fresh(Freshness),
    Unwanted,
}

impl Copies {
    /// For a keeper that is sent nothing but its pack.
    pub fn in_a_pack(self) -> Self {
        if matches!(self, Self::Fresh(_)) { Self::OnFlash } else { self }
    }
}

#[derive(Clone)]
pub struct PackPolicy {
    flash_copies: FlashCopies,
    kept: Arc<Kept>,
}

struct Kept {
    copies: Mutex<FreshCopies>,
    scratch: OnceLock<Scratch>,
    voters: Mutex<BTreeSet<NodeId>>,
}

impl Kept {
    /// What the disk does not take is dropped, and the leader then plans without it.
    fn spill(&self, bytes: usize) -> usize {
        let Some(file) = self.scratch.get().map(Scratch::for_job) else { return 0 };
        let blocks = self.copies.lock().to_spill(bytes);
        for (id, block) in &blocks {
            match file.spill(block) {
                Ok(blob) => self.copies.lock().note_spilled(*id, blob),
                Err(_) => _ = self.copies.lock().remove(*id),
            }
        }
        blocks.iter().map(|(_, block)| block.len()).sum()
    }
}

impl PackPolicy {
    pub fn new(config: &VaultConfig) -> Self {
        let copies = Mutex::new(FreshCopies::new(config.memory_bytes_max));
        Self {
            flash_copies: config.flash_copies,
            kept: Arc::new(Kept { copies, scratch: OnceLock::new(), voters: Mutex::default() }),
        }
    }

    pub fn yield_to(&self, scratch: &Scratch) {
        let budget = self.kept.scratch.get_or_init(|| scratch.clone()).budget();
        budget.add_cache(Cache::IdleCopies, &self.kept, |kept, _| kept.copies.lock().drop_idle(Instant::now()));
        budget.add_cache(Cache::Copies, &self.kept, Kept::spill);
    }

    pub fn note_voters(&self, voters: BTreeSet<NodeId>) {
        *self.kept.voters.lock() = voters;
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.kept.voters.lock().contains(&node)
    }

    /// Where voters are few the grid is large, and its log wears their flash about as much as the whole copy would.
    fn is_spared(&self, node: NodeId, cell: &Cell) -> bool {
        let voters = self.kept.voters.lock();
        voters.contains(&node)
            && cell.members.iter().filter(|it| voters.contains(it)).count() * SPARED_ONE_IN <= cell.members.len()
    }

    pub fn memory(&self) -> MutexGuard<'_, FreshCopies> {
        self.kept.copies.lock()
    }

    /// A copy that the pack leaves out, checked. It may block.
    pub fn read(&self, id: ObjectId, digest: Digest, chunk: u32) -> Option<Bytes> {
        let copy = self.memory().find(id, digest, chunk, Instant::now());
        copy.and_then(Found::read)
    }

    /// The keeper's pack. Fresh copies that it leaves out go into this box's memory.
    pub fn pack(
        &self,
        object: &Object,
        manifest: &Manifest,
        chunks: &[Bytes],
        Keeper { node, shard }: Keeper,
        job: Option<Digest>,
        copies: Copies,
    ) -> KeepPack {
        let one_holder = with_one_holder(&object.placement);
        let (of_design, of_one) = (Holding::of(&object.placement), Holding::of(&one_holder));
        let writes_one = self.flash_copies == FlashCopies::One && !self.is_spared(node, &object.placement.cell);
        let is_in_lean_pack = |chunk| writes_one && of_one.is_whole(chunk, node);
        let is_lean = self.flash_copies != FlashCopies::All
            && may_be_lean(&object.placement)
            && match copies {
                Copies::OnFlash => false,
                Copies::Unwanted => true,
                Copies::Fresh(_) if self.kept.scratch.get().is_some_and(|it| it.budget().is_full()) => false,
                Copies::Fresh(fresh) => {
                    let mut own = Vec::from_iter((0..).zip(chunks.iter().cloned()));
                    own.retain(|&(chunk, _)| of_design.is_whole(chunk, node) && !is_in_lean_pack(chunk));
                    self.memory().add(object.id, object.digest, fresh, &own, Instant::now())
                }
            };
        let is_whole = |chunk| if is_lean { is_in_lean_pack(chunk) } else { of_design.is_whole(chunk, node) };
        KeepPack { job, is_lean, pack: pack::build(object, manifest, chunks, shard, is_whole) }
    }
}
