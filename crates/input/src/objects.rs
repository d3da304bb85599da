//! The stored objects that input lists: what repair looks after, and what a sweep must leave alone.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Object, ObjectId, Window};

use crate::file::FileFacts;
use crate::listing::Listing;
use crate::table::TableData;
use crate::{Applied, Input, Position, Refusal, changed};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Owner {
    #[n(0)]
    File {
        #[n(0)]
        table: String,
        #[n(1)]
        window: Window,
        #[n(2)]
        node: NodeId,
        #[n(3)]
        name: String,
        /// It was withdrawn or read anew, so only earlier jobs need it.
        #[cbor(skip)]
        has_ended: bool,
    },
    #[n(1)]
    Lookup {
        #[n(0)]
        table: String,
        #[n(1)]
        version: Position,
    },
    #[n(2)]
    Manifest {
        #[n(0)]
        id: Position,
        #[n(1)]
        name: String,
    },
}

impl TableData {
    fn lookup_objects(&self) -> impl Iterator<Item = (Position, &Object)> {
        self.versions
            .iter()
            .flat_map(|(&at, it)| it.loaded.files.iter().flat_map(|file| &file.objects).map(move |it| (at, it)))
    }

    fn objects_since(&self, since: Position) -> impl Iterator<Item = (Owner, Object)> {
        let table = || self.table.name.clone();
        let lookups =
            self.lookup_objects().map(move |(version, it)| (Owner::Lookup { table: table(), version }, it.clone()));
        let blocks = self.shelf.blocks.iter().rev().filter(move |(_, it)| it.is_in_use() && it.changed_at >= since);
        let files = self.files_in(blocks.map(|(&id, _)| id));
        lookups.chain(files.flat_map(|(_, file)| objects_of(&self.table.name, file)))
    }
}

/// Each is whole, and none was written off.
pub(crate) fn objects_of(table: &str, file: FileFacts) -> impl Iterator<Item = (Owner, Object)> {
    file.listings.into_iter().filter(|listing| !listing.head.is_written_off).flat_map(move |listing| {
        let mut last_windows = BTreeMap::new();
        listing.parts().for_each(|part| last_windows.extend(part.wholes().map(|object| (object.id, part.window))));
        let Listing { head, objects, .. } = listing;
        objects.into_iter().filter_map(move |object| {
            let window = *last_windows.get(&object.id)?;
            Some((
                Owner::File {
                    table: table.to_owned(),
                    window,
                    node: head.node,
                    name: head.name.clone(),
                    has_ended: head.ended_at.is_some(),
                },
                object,
            ))
        })
    })
}

impl Input {
    /// Where there are manifests, it is also true of about one in a thousand others.
    pub fn lists(&self, id: ObjectId) -> bool {
        self.shelves().any(|shelf| shelf.may_list(id))
            || self.tables.values().flat_map(|data| data.lookup_objects()).any(|(_, object)| object.id == id)
    }

    /// While that manifest [has objects](crate::Manifest::objects), [`Self::lists`] stays true of this one.
    pub fn manifest_listing(&self, id: ObjectId) -> Option<Position> {
        self.shelves().find_map(|shelf| shelf.manifests_listing(id).next())
    }

    pub fn object_count(&self) -> usize {
        self.tables.values().map(|data| data.shelf.object_count() + data.lookup_objects().count()).sum()
    }

    /// Those of lookup tables, and at least those of the files that have changed from `since` on, newest first. Each is
    /// whole, and none was written off. This unpacks files, so walk a clone. A manifest stands for its files.
    pub fn objects_since(&self, since: Position) -> impl Iterator<Item = (Owner, Object)> {
        let manifests = self.shelves().flat_map(move |shelf| {
            let changed = shelf.manifests.values().filter(move |it| shelf.blocks[&it.block].changed_at >= since);
            changed.map(|it| (Owner::Manifest { id: it.id, name: it.to_string() }, it.stored.object.clone()))
        });
        manifests.chain(self.tables.values().flat_map(move |data| data.objects_since(since)))
    }

    /// Moves a manifest after repair, if it is still where `old` says.
    pub fn move_manifest(
        &mut self,
        id: Position,
        old: &Object,
        new: &Object,
        now: Position,
    ) -> Result<Applied, Refusal> {
        let manifest = self.manifest(id).filter(|it| [old, new].contains(&&it.stored.object));
        let manifest = manifest.ok_or(Refusal::ObjectMoved)?.clone();
        self.home_of(&manifest).shelf.move_manifest(id, new.clone(), now);
        changed(manifest.stored.object != *new)
    }

    /// Moves an object after repair, if it is still where `old` says. All excerpts of it go together.
    pub fn replace_object(
        &mut self,
        table: &str,
        old: &Object,
        new: &Object,
        now: Position,
    ) -> Result<Applied, Refusal> {
        let (old, new) = (old.whole(), new.whole());
        if (old.digest, old.chunks, old.bytes) != (new.digest, new.chunks, new.bytes) {
            return Err(Refusal::Invalid("an object can be moved, but not changed".into()));
        }
        let data = self.data_mut(table).map_err(|_| Refusal::ObjectMoved)?;
        let mut has_moved = None;
        let mut swap = |slot: &mut Object| {
            if [&*old, &*new].contains(&&*slot) {
                *has_moved.get_or_insert(false) |= std::mem::replace(slot, new.clone().into_owned()) != *new;
            }
        };
        for id in Vec::from_iter([old.id, new.id].into_iter().flat_map(|id| data.shelf.blocks_listing(id))) {
            // Where an object is has no effect on any window.
            let listings = data.shelf.files_mut(id).iter_mut().flat_map(|file| &mut file.listings);
            listings.flat_map(|listing| &mut listing.objects).for_each(&mut swap);
        }
        let versions = data.lookup_objects().filter(|(_, object)| [old.id, new.id].contains(&object.id));
        for version in Vec::from_iter(versions.map(|(version, _)| version)) {
            data.versions[&version].loaded.files.iter_mut().flat_map(|file| &mut file.objects).for_each(&mut swap);
        }
        data.settle(now);
        changed(has_moved.ok_or(Refusal::ObjectMoved)?)
    }
}
