//! Keeps the facts of a table's files in little room, and finds them.
//!
//! A day of a large grid is over half a million files. A source's files of one window have nearly the same names and
//! keepers, so a few of them are compressed together as a block. A command unpacks only the blocks that it needs,
//! and the newest stay [loose].

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::wire::Malformed;
use xorcast_model::{Digest, ObjectId, Window};

pub(crate) use self::block::Block;
use self::block::BlockFiles;
pub(crate) use self::loose::LOOSE_BYTES_MAX;
use self::loose::Loose;
use crate::file::FileFacts;
use crate::fingerprints::Fingerprints;
use crate::persistent::{self, Shared};
use crate::{Manifest, Position, Source};

mod block;
mod loose;
mod sealed;
mod transplant;

const OPEN_BLOCKS_MAX: usize = 256;

pub(crate) type BlockId = u32;
/// A short hash by which to look for a file. Others may have it too.
pub(crate) type Hint = u64;

/// A file's block, and its place in that. It stays there until the whole block is forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(pub BlockId, pub usize);

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Shelf {
    #[cbor(n(0), with = "persistent::map")]
    pub blocks: OrdMap<BlockId, Block>,
    #[cbor(n(1), with = "persistent::set")]
    hints: OrdSet<(u32, BlockId)>,
    /// An ID is in two halves, which saves a quarter of the room.
    #[cbor(n(2), with = "persistent::set")]
    objects: OrdSet<([u32; 2], BlockId)>,
    /// By window and holder. The last takes the next file.
    #[cbor(n(3), with = "persistent::map")]
    begun: OrdMap<(Window, Source), Vec<BlockId>>,
    #[n(4)]
    next_id: BlockId,
    /// The entries of `objects` that are not the first of their ID.
    #[cbor(n(5), default)]
    repeated_objects: usize,
    #[cbor(n(6), with = "persistent::map")]
    pub manifests: OrdMap<Position, Shared<Manifest>>,
    /// A false match costs a manifest's trip through the log. With three million files, that is 15 a day.
    #[n(7)]
    sealed_hints: Fingerprints<5>,
    /// A false match keeps a pack until that manifest's windows expire.
    #[n(8)]
    sealed_objects: Fingerprints<4>,
    /// Those that hold the manifests.
    #[cbor(n(9), with = "persistent::set")]
    manifest_objects: OrdSet<ObjectId>,
    /// Empty between commands.

    #[cbor(skip)]
    open: BTreeMap<BlockId, OpenBlock>,

    #[cbor(skip)]
    changed: BTreeSet<BlockId>,
    #[cbor(skip)]
    loose: Loose,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct OpenBlock {
    files: BlockFiles,
    /// What the indexes have of it, once it may have changed.
    indexed: Option<Keys>,
}

/// Sorted, and each once.
type Keys = (Vec<u32>, Vec<[u32; 2]>);

pub(crate) fn hint_of_bytes(digest: Digest) -> Hint {
    xxhash_rust::xxh3::xxh3_64(&digest.0)
}

pub(crate) fn hint_of_push(window: Window, name: &str) -> Hint {
    xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), window.start_unix_s as u64)
}

fn halves(ObjectId(id): ObjectId) -> [u32; 2] {
    [(id >> 32) as u32, id as u32]
}

/// Tests number their objects.
fn hash_of(ObjectId(id): ObjectId) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes())
}

fn hints_of(files: &[Shared<FileFacts>]) -> impl Iterator<Item = Hint> {
    let pushed =
        files.iter().flat_map(|file| &file.listings).filter(|it| !it.head.is_by_time).flat_map(|it| it.parts());
    let pushed = pushed.map(|part| hint_of_push(part.window, &part.head.name));
    files.iter().flat_map(|it| it.digests()).map(hint_of_bytes).chain(pushed)
}

fn objects_of(files: &[Shared<FileFacts>]) -> impl Iterator<Item = ObjectId> {
    files.iter().flat_map(|file| &file.listings).flat_map(|it| &it.objects).map(|object| object.id)
}

fn keys_of(files: &[Shared<FileFacts>]) -> Keys {
    let hints = hints_of(files).map(|hint| hint as u32).sorted_unstable().dedup();
    (hints.collect(), objects_of(files).map(halves).sorted_unstable().dedup().collect())
}

fn difference<'a, K: Ord>(keys: &'a [K], others: &'a [K]) -> impl Iterator<Item = &'a K> {
    keys.iter().filter(|key| others.binary_search(key).is_err())
}

fn reindex<K: Ord + Copy>(index: &mut OrdSet<(K, BlockId)>, id: BlockId, old: &[K], new: &[K]) {
    difference(old, new).for_each(|&key| _ = index.remove(&(key, id)));
    index.extend(difference(new, old).map(|&key| (key, id)));
}

impl Shelf {
    pub fn files(&self, id: BlockId) -> Cow<'_, [Shared<FileFacts>]> {
        match self.open.get(&id) {
            Some(open) => Cow::Borrowed(&open.files),
            None => self.blocks[&id].files(),
        }
    }

    pub fn check(&self) -> Result<(), Malformed> {
        self.blocks.values().filter(|it| it.manifest.is_none()).try_for_each(Block::check)
    }

    /// Whether a block is of a holder that is meant. A manifest that has such a block is missed.
    pub fn is_of(&self, id: BlockId, is_meant: impl Fn(&Source) -> bool) -> bool {
        let block = &self.blocks[&id];
        let Some(manifest) = block.manifest.map(|it| &self.manifests[&it]) else { return is_meant(&block.holder) };
        if manifest.summary().holders.iter().any(is_meant) {
            manifest.miss();
        }
        false
    }

    /// Each with its holder.
    pub fn blocks_with(&self, hint: Hint) -> impl Iterator<Item = (BlockId, &Source)> {
        self.blocks_of_holders(hint, |_| true)
    }

    pub fn blocks_of_holders(
        &self,
        hint: Hint,
        is_meant: impl Fn(&Source) -> bool,
    ) -> impl Iterator<Item = (BlockId, &Source)> {
        self.sealed_hints.find(hint).for_each(|it| _ = self.is_of(self.manifests[&it].block, &is_meant));
        self.unsealed_blocks_with(hint).filter(move |(_, holder)| is_meant(holder))
    }

    pub fn unsealed_blocks_with(&self, hint: Hint) -> impl Iterator<Item = (BlockId, &Source)> {
        let hint = hint as u32;
        self.hints.range((hint, 0)..=(hint, BlockId::MAX)).map(|&(_, id)| (id, &self.blocks[&id].holder))
    }

    pub fn blocks_listing(&self, object: ObjectId) -> impl Iterator<Item = BlockId> {
        self.manifests_listing(object).for_each(|it| self.manifests[&it].miss());
        self.unsealed_blocks_listing(object)
    }

    fn unsealed_blocks_listing(&self, object: ObjectId) -> impl Iterator<Item = BlockId> {
        self.objects.range((halves(object), 0)..=(halves(object), BlockId::MAX)).map(|&(_, id)| id)
    }

    /// Some may not.
    pub fn manifests_listing(&self, object: ObjectId) -> impl Iterator<Item = Position> {
        self.sealed_objects.find(hash_of(object))
    }

    pub fn may_list(&self, object: ObjectId) -> bool {
        self.unsealed_blocks_listing(object).next().is_some()
            || self.manifest_objects.contains(&object)
            || self.manifests_listing(object).next().is_some()
    }

    pub fn object_count(&self) -> usize {
        let sealed: usize = self.manifests.values().map(|it| 1 + it.objects as usize).sum();
        self.objects.len().saturating_sub(self.repeated_objects) + sealed
    }

    /// Keeps a block unpacked for the rest of the command.
    pub fn open(&mut self, id: BlockId) {
        if !self.open.contains_key(&id) {
            if self.open.len() >= OPEN_BLOCKS_MAX {
                self.pack();
            }
            self.open.insert(id, OpenBlock { files: self.files(id).into_owned(), indexed: None });
        }
    }

    pub fn files_mut(&mut self, id: BlockId) -> &mut BlockFiles {
        self.open(id);
        let OpenBlock { files, indexed } = self.open.entry(id).or_default();
        indexed.get_or_insert_with(|| keys_of(files));
        files
    }

    /// Puts a new file beside its holder's others of that window.
    pub fn add(&mut self, window: Window, file: FileFacts) -> Place {
        let key = (window, file.source.holder());
        let id = self
            .begun
            .get(&key)
            .and_then(|ids| ids.last().copied())
            .filter(|id| self.blocks.get(id).is_some_and(Block::has_room));
        let id = id.unwrap_or_else(|| {
            self.next_id = self.next_id.wrapping_add(1);
            self.blocks.insert(self.next_id, Block::of(key.1.clone()));
            self.open.insert(self.next_id, OpenBlock::default());
            self.begun.entry(key).or_default().push(self.next_id);
            self.next_id
        });
        self.blocks[&id].files += 1;
        let files = self.files_mut(id);
        files.push(Shared::new(file));
        Place(id, files.len() - 1)
    }

    pub fn blocks_begun_in(&self, window: Window, holder: &Source) -> Vec<BlockId> {
        let begun = self.begun.get(&(window, holder.clone())).into_iter().flatten().copied();
        begun.filter(|id| self.blocks.contains_key(id)).collect()
    }

    pub fn all_begun_in(&self, window: Window) -> impl Iterator<Item = BlockId> {
        let own = self.begun.range((window, Source::default())..).take_while(move |(key, _)| key.0 == window);
        own.flat_map(|(_, ids)| ids).copied().filter(|id| self.blocks.get(id).is_some_and(Block::is_in_use))
    }

    /// The window's next file begins a new block.
    pub fn close(&mut self, window: Window) {
        let own = self.begun.range((window, Source::default())..).take_while(|(key, _)| key.0 == window);
        Vec::from_iter(own.map(|(key, _)| key.clone())).iter().for_each(|key| _ = self.begun.remove(key));
    }

    pub fn remove(&mut self, id: BlockId) -> BlockFiles {
        let files = std::mem::take(self.files_mut(id));
        self.pack();
        self.drop_block(id);
        self.changed.remove(&id);
        files
    }

    fn pack(&mut self) {
        for (id, OpenBlock { files, indexed }) in std::mem::take(&mut self.open) {
            let Some(old) = indexed else { continue };
            let new = keys_of(&files);
            reindex(&mut self.hints, id, &old.0, &new.0);
            let is_shared = |&&key: &&[u32; 2]| self.objects.range((key, 0)..=(key, BlockId::MAX)).any(|it| it.1 != id);
            let [added, removed] =
                [difference(&new.1, &old.1), difference(&old.1, &new.1)].map(|it| it.filter(is_shared).count());
            self.repeated_objects = (self.repeated_objects + added).saturating_sub(removed);
            reindex(&mut self.objects, id, &old.1, &new.1);
            self.fill(id, files);
            self.changed.insert(id);
        }
    }

    pub fn is_settled(&self) -> bool {
        self.open.is_empty() && self.changed.is_empty()
    }

    /// Ends a command.
    pub fn settle(&mut self, now: Position) {
        self.pack();
        self.loose.used_at = now;
        std::mem::take(&mut self.changed).iter().for_each(|id| self.blocks[id].changed_at = now);
    }
}
