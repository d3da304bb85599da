//! The files of one window of one table.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, SegmentId, Window, wire};

use super::Position;
use super::late_files::{hash_of, pack, unpack};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// The box that took it in, and that box's segment.
    pub node: NodeId,
    pub segment: SegmentId,
    pub name: String,
    /// Of the file as it was delivered.
    pub content: Digest,
    pub rows: u64,
    pub objects: Vec<Object>,
}

impl File {
    /// Joins the same file's next excerpt to this one. A job over a day would otherwise have each late file 96 times.
    pub(super) fn take_in_sequel(&mut self, next: &File) -> bool {
        let ([own], [sequel]) = (&mut self.objects[..], &next.objects[..]) else { return false };
        let follows = own.excerpt.zip(sequel.excerpt).is_some_and(|(a, b)| a.first_chunk + own.chunks == b.first_chunk);
        let is_sequel = follows && own.id == sequel.id && (self.node, &self.name) == (next.node, &next.name);
        if let Some(first) = own.excerpt.filter(|_| is_sequel) {
            *own = own.whole().excerpt(first.first_chunk, own.chunks + sequel.chunks, own.bytes + sequel.bytes);
            self.rows += next.rows;
        }
        is_sequel
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedFile {
    pub window: Window,
    pub node: NodeId,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub files: u64,
    pub rows: u64,
    /// Of the stored chunks, counted once.
    pub bytes: u64,
}

impl Totals {
    pub(super) fn add(&mut self, file: &File) {
        self.files += 1;
        self.rows = self.rows.saturating_add(file.rows);
        self.bytes = file.objects.iter().fold(self.bytes, |sum, object| sum.saturating_add(object.bytes));
    }

    fn subtract(&mut self, file: &File) {
        let one = Self::of([file]);
        self.files -= 1;
        (self.rows, self.bytes) = (self.rows.saturating_sub(one.rows), self.bytes.saturating_sub(one.bytes));
    }

    pub(super) fn of<'a>(files: impl IntoIterator<Item = &'a File>) -> Self {
        let mut totals = Self::default();
        files.into_iter().for_each(|file| totals.add(file));
        totals
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listed {
    pub added_at: Position,
    pub file: File,
}

pub(super) type FileMap = BTreeMap<(NodeId, String), Listed>;

/// A day of a large grid is over half a million files. Neighbouring files have nearly the same keepers, so a window
/// that is no longer changing is kept compressed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Shelf {
    Open(Arc<FileMap>),
    Packed(Bytes, #[serde(skip)] NameHashes),
}

/// Sorted, and worked out when they are first needed. A file of late rows is looked for in every window, and must not
/// unpack them all.
#[derive(Clone, Debug, Default)]
pub(super) struct NameHashes(Arc<OnceLock<Vec<u32>>>);

/// They follow from the listings.
impl PartialEq for NameHashes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Shelf {
    /// Whether it can be unpacked.
    pub fn check(&self) -> Result<(), wire::Malformed> {
        let Self::Packed(bytes, _) = self else { return Ok(()) };
        wire::decode_compressed::<Vec<Listed>>(bytes).map(drop)
    }

    fn files(&self) -> Cow<'_, FileMap> {
        let keyed = |it: Listed| ((it.file.node, it.file.name.clone()), it);
        match self {
            Self::Open(files) => Cow::Borrowed(files),
            Self::Packed(bytes, _) => Cow::Owned(unpack(bytes).into_iter().map(keyed).collect()),
        }
    }
}

impl Default for Shelf {
    fn default() -> Self {
        Self::Open(Arc::default())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct WindowFiles {
    pub shelf: Shelf,
    /// Of the files that are not withdrawn, with those that the table keeps among its late files.
    pub totals: Totals,
    /// These stay listed for the jobs that pinned them.
    pub withdrawn_at: BTreeMap<(NodeId, String), Position>,
    pub set_aside_rows: BTreeMap<(NodeId, String), u64>,
    pub opened_at: Position,
    /// When a file was last added or withdrawn.
    pub changed_at: Position,
    /// Retention counts from this time, once the leader has dated the window's last change.
    pub keep_from_unix_ms: i64,
    pub is_dated: bool,
    /// It is from 0.3.0 or earlier, when nobody noted the times of a file's rows.
    pub may_spill_anywhere: bool,
}

impl WindowFiles {
    /// For a window of 0.3.0 or earlier.
    pub fn dated(unix_ms: i64) -> Self {
        Self { keep_from_unix_ms: unix_ms, is_dated: true, may_spill_anywhere: true, ..Self::default() }
    }

    pub fn add(&mut self, file: File, now: Position) {
        self.count(&file, now);
        self.open(now).insert((file.node, file.name.clone()), Listed { added_at: now, file });
    }

    pub fn count(&mut self, file: &File, now: Position) {
        self.totals.add(file);
        self.changed_at = now;
    }

    /// Puts the same rows, stored anew, in the place of a listing.
    pub fn replace(&mut self, file: File, now: Position) {
        self.totals.add(&file);
        let listed = self.open(now).get_mut(&(file.node, file.name.clone())).expect("it is listed");
        let old = std::mem::replace(&mut listed.file, file);
        self.totals.subtract(&old);
    }

    /// The listing takes another name, so that a mended file may have its own.
    pub fn withdraw(&mut self, node: NodeId, name: &str, now: Position) {
        let (old, new) = ((node, name.to_owned()), (node, format!("{name} (withdrawn at {now})")));
        let mut listed = self.open(now).remove(&old).expect("it is listed");
        self.totals.subtract(&listed.file);
        self.changed_at = now;
        listed.file.name.clone_from(&new.1);
        let set_aside_rows = self.set_aside_rows.remove(&old);
        self.set_aside_rows.extend(set_aside_rows.map(|rows| (new.clone(), rows)));
        self.withdrawn_at.insert(new.clone(), now);
        self.open(now).insert(new, listed);
    }

    pub fn has_withdrawn(&self) -> bool {
        !self.withdrawn_at.is_empty()
    }

    /// Those of `listings` that are not withdrawn.
    pub fn counted<'a>(
        &'a self,
        listings: &'a FileMap,
        from: Bound<(NodeId, String)>,
    ) -> impl Iterator<Item = &'a File> {
        let later = listings.range((from, Bound::Unbounded)).filter(|(key, _)| !self.withdrawn_at.contains_key(key));
        later.map(|(_, listed)| &listed.file)
    }

    pub fn get(&self, node: NodeId, name: &str) -> Option<File> {
        if let Shelf::Packed(_, NameHashes(hashes)) = &self.shelf {
            let hashed = || self.files().keys().map(|(node, name)| hash_of(*node, name)).sorted().collect();
            hashes.get_or_init(hashed).binary_search(&hash_of(node, name)).ok()?;
        }
        self.files().get(&(node, name.to_owned())).map(|listed| listed.file.clone())
    }

    pub fn files(&self) -> Cow<'_, FileMap> {
        self.shelf.files()
    }

    pub fn open(&mut self, now: Position) -> &mut FileMap {
        self.opened_at = now;
        if !self.is_open() {
            self.shelf = Shelf::Open(Arc::new(self.files().into_owned()));
        }
        match &mut self.shelf {
            Shelf::Open(files) => Arc::make_mut(files),
            _ => unreachable!("it was just opened"),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.shelf, Shelf::Open(_))
    }

    pub fn pack(&mut self) {
        self.shelf = Shelf::Packed(pack(self.files().values()), NameHashes::default());
    }
}
