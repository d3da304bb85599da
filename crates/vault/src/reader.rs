//! Reads many of this box's whole chunks. A map takes a chunk or two from each pack in turn, and opening the pack every
//! time costs as much as the read.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use xorcast_model::{Digest, NodeId, Object, ObjectId};
use xorcast_store::Reader;

use crate::Vault;
use crate::plan::{Holding, may_be_lean, with_one_holder};

impl Vault {
    /// For each chunk, a box that keeps pace and should have it whole. That with the copy on flash has it for longest.
    pub fn likely_holders(&self, Object { placement, chunks, .. }: &Object) -> Vec<Option<NodeId>> {
        let lean = may_be_lean(placement).then(|| with_one_holder(placement));
        let holdings = [Holding::of(lean.as_ref().unwrap_or(placement)), Holding::of(placement)];
        let keepers = || placement.keepers.iter().map(|it| it.node);
        let holder = |chunk| {
            holdings.iter().find_map(|it| {
                let is_whole = it.whole_on(chunk);
                keepers().find(|&node| is_whole(node) && self.0.link.keeps_pace(node))
            })
        };
        (0..*chunks).map(holder).collect()
    }

    /// This box's whole copy of a chunk, with the digest of the object that it has under this ID. It blocks for the disk.
    pub fn read_held_by_id(&self, id: ObjectId, number: u32) -> Option<(Digest, Bytes)> {
        let digest = self.0.shelf.index(id)?.digest;
        Some((digest, self.0.shelf.read_whole(id, digest, number)?))
    }
}

/// Keeps packs open, and so their space taken, until it is dropped.
pub struct HeldReader {
    vault: Vault,
    packs: Mutex<BTreeMap<ObjectId, Reader>>,
}

impl HeldReader {
    pub fn new(vault: Vault) -> Self {
        Self { vault, packs: Mutex::default() }
    }

    /// As [`Vault::read_held`].
    pub fn read(&self, object: &Object, chunk: u32) -> Option<Bytes> {
        let (digest, number) = object.locate(chunk)?;
        let in_memory = self.vault.0.shelf.policy.read(object.id, digest, number);
        // The pack may have been replaced since it was opened, so only a fresh read can tell that it is damaged.
        in_memory.or_else(|| self.read_open(object.id, digest, number)).or_else(|| self.vault.read_held(object, chunk))
    }

    fn read_open(&self, id: ObjectId, digest: Digest, chunk: u32) -> Option<Bytes> {
        let shelf = &self.vault.0.shelf;
        let index = shelf.index(id).filter(|index| index.digest == digest)?;
        let (piece, range) = index.piece(chunk).filter(|(piece, _)| piece.is_whole)?;
        let open = self.packs.lock().get(&id).cloned();
        let read = open.or_else(|| shelf.reader(id).inspect(|it| drop(self.packs.lock().insert(id, it.clone()))))?;
        read(range.start as u64, range.len()).ok().filter(|content| piece.matches(content))
    }
}
