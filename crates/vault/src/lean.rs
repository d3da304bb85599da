//! Decides what a keeper writes to flash. A *lean* pack leaves out the copies that its box is to map, and has shards in
//! their place.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xorcast_model::{Digest, Keeper, Object, ObjectId};

use crate::fresh::{FreshCopies, Freshness, checked};
use crate::keeper::KeepPack;
use crate::pack::{self, Manifest};
use crate::plan::{Holding, may_be_lean, with_one_holder};
use crate::{FlashCopies, VaultConfig};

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
    memory: Arc<Mutex<FreshCopies>>,
}

impl PackPolicy {
    pub fn new(config: &VaultConfig) -> Self {
        let memory = Arc::new(Mutex::new(FreshCopies::new(config.memory_bytes_max)));
        Self { flash_copies: config.flash_copies, memory }
    }

    pub fn memory(&self) -> MutexGuard<'_, FreshCopies> {
        self.memory.lock()
    }

    /// A copy that is in memory, checked.
    pub fn read(&self, id: ObjectId, digest: Digest, chunk: u32) -> Option<Bytes> {
        let copy = self.memory().read(id, digest, chunk, Instant::now());
        copy.and_then(checked)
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
        let is_in_lean_pack = |chunk| self.flash_copies == FlashCopies::One && of_one.is_whole(chunk, node);
        let is_lean = self.flash_copies != FlashCopies::All
            && may_be_lean(&object.placement)
            && match copies {
                Copies::OnFlash => false,
                Copies::Unwanted => true,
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
