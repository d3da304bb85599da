//! Each holder's newest block stays unpacked, since its next file and its receipt will change it again.

use imbl::OrdMap;

use super::{BlockFiles, BlockId, Shelf};
use crate::file::FileFacts;
use crate::{Position, Source};

/// For all tables together. It holds a window of 2,000 sources that each send a file a minute.
pub(crate) const LOOSE_BYTES_MAX: usize = 48 << 20;
/// About what they take of the heap.
const FILE_BYTES: usize = 1_100;
const OBJECT_BYTES: usize = 350;
const PART_BYTES: usize = 50;

/// It is no part of the state.
#[derive(Clone, Debug, Default)]
pub(super) struct Loose {
    /// Each with its bytes.
    by_holder: OrdMap<Source, (BlockId, usize)>,
    bytes: usize,
    pub used_at: Position,
}

impl PartialEq for Loose {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn bytes_of(file: &FileFacts) -> usize {
    let objects: usize = file.listings.iter().map(|it| it.objects.len()).sum();
    FILE_BYTES + objects * OBJECT_BYTES + file.parts().count() * PART_BYTES
}

impl Shelf {
    pub fn loose_bytes(&self) -> usize {
        self.loose.bytes
    }

    pub fn used_at(&self) -> Position {
        self.loose.used_at
    }

    /// Gives a block its changed files.
    pub(super) fn fill(&mut self, id: BlockId, mut files: BlockFiles) {
        let (bytes, block) = (files.iter().map(|it| bytes_of(it)).sum(), &mut self.blocks[&id]);
        files.iter_mut().filter_map(|it| it.if_unshared()).for_each(FileFacts::shrink_to_fit);
        block.keep_loose(files);
        if self.loose.by_holder.get(&block.holder).is_some_and(|&(newest, _)| newest > id) {
            return block.tighten();
        }
        self.loose.bytes += bytes;
        if let Some((earlier, bytes)) = self.loose.by_holder.insert(block.holder.clone(), (id, bytes)) {
            self.loose.bytes -= bytes;
            self.blocks.get_mut(&earlier).filter(|_| earlier != id).into_iter().for_each(|it| it.tighten());
        }
    }

    /// Packs this holder's block, if it is loose and the one that is meant.
    fn tighten(&mut self, holder: &Source, id: BlockId) {
        if let Some(&(_, bytes)) = self.loose.by_holder.get(holder).filter(|it| it.0 == id) {
            self.loose.by_holder.remove(holder);
            self.loose.bytes -= bytes;
            self.blocks.get_mut(&id).into_iter().for_each(|it| it.tighten());
        }
    }

    pub(super) fn drop_block(&mut self, id: BlockId) {
        self.blocks.remove(&id).into_iter().for_each(|it| self.tighten(&it.holder, id));
    }

    /// Holders come in turn, so to pack the one that has waited longest would always hit the next to come.
    pub fn tighten_to(&mut self, bytes_max: usize) {
        while self.loose.bytes > bytes_max
            && let Some((holder, (id, _))) = self.loose.by_holder.get_max().cloned()
        {
            self.tighten(&holder, id);
        }
    }
}
