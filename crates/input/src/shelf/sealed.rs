//! Takes blocks off the shelf for a manifest, and puts them back.

use std::collections::BTreeSet;

use xorcast_model::{Object, ObjectId, Window};

use super::{Block, BlockId, Keys, OpenBlock, Shelf, hash_of, hints_of, objects_of};
use crate::persistent::Shared;
use crate::{Manifest, Position, Stored};

impl Shelf {
    /// So many `windows` have the manifest among their blocks.
    pub fn seal(&mut self, ids: &[BlockId], mut manifest: Manifest, windows: u32) {
        let mut files = Vec::new();
        for &id in ids {
            let key = (manifest.window, self.blocks[&id].holder.clone());
            let others = self.begun.remove(&key).into_iter().flatten().filter(|&it| it != id);
            self.begun.extend(Some((key, Vec::from_iter(others))).filter(|(_, others)| !others.is_empty()));
            files.extend(self.remove(id));
        }
        let objects = BTreeSet::from_iter(objects_of(&files));
        manifest.objects = objects.len() as u32;
        self.sealed_hints.add(manifest.id, BTreeSet::from_iter(hints_of(&files)));
        self.sealed_objects.add(manifest.id, objects.into_iter().map(hash_of));
        self.blocks.insert(manifest.block, Block::sealed(files.len() as u32, windows));
        self.put_head(manifest.id, manifest);
    }

    fn put_head(&mut self, now: Position, manifest: Manifest) {
        let block = &mut self.blocks[&manifest.block];
        (block.manifest, block.changed_at) = (Some(manifest.id), now);
        self.manifest_objects.insert(manifest.stored.object.id);
        self.manifests.insert(manifest.id, Shared::new(manifest));
    }

    fn take_head(&mut self, id: Position) -> Manifest {
        let manifest = Manifest::clone(&self.manifests.remove(&id).expect("it was just looked up"));
        self.manifest_objects.remove(&manifest.stored.object.id);
        manifest
    }

    pub fn drop_manifest(&mut self, id: Position) -> Manifest {
        let manifest = self.take_head(id);
        self.blocks.remove(&manifest.block);
        self.sealed_hints.remove(id);
        self.sealed_objects.remove(id);
        manifest
    }

    /// Its windows have all expired.
    pub fn release_objects_of(&mut self, manifest: Position) {
        self.sealed_objects.remove(manifest);
        self.manifests[&manifest].objects = 0;
    }

    /// It may be sealed again if its own window is given.
    pub fn put_back(&mut self, id: BlockId, block: Block, begun_in: Option<Window>) {
        if let Some(window) = begun_in {
            self.begun.entry((window, block.holder.clone())).or_default().insert(0, id);
        }
        self.open.insert(id, OpenBlock { files: block.files().into_owned(), indexed: Some(Keys::default()) });
        self.blocks.insert(id, block);
    }

    /// It has other bytes from `now` on, and so another ID.
    pub fn renew_manifest(&mut self, id: Position, stored: Stored, objects: Option<Vec<ObjectId>>, now: Position) {
        let mut manifest = Manifest { id: now, stored, ..self.take_head(id) };
        self.sealed_hints.rename(id, now);
        self.sealed_objects.rename(id, now);
        if let Some(objects) = objects {
            manifest.objects = objects.len() as u32;
            self.sealed_objects.remove(now);
            self.sealed_objects.add(now, objects.into_iter().map(hash_of));
        }
        self.put_head(now, manifest);
    }

    pub fn move_manifest(&mut self, id: Position, object: Object, now: Position) {
        let mut manifest = self.take_head(id);
        manifest.stored.object = object;
        self.put_head(now, manifest);
    }
}
