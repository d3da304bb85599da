//! The files of one window of one table.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, SegmentId, Window, wire};

use super::Position;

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
enum Shelf {
    Open(Arc<FileMap>),
    Packed(Bytes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct WindowFiles {
    shelf: Shelf,
    pub totals: Totals,
    pub refused: BTreeMap<(NodeId, String), String>,
    pub opened_at: Position,
    pub newest_unix_ms: i64,
}

impl WindowFiles {
    pub fn new(unix_ms: i64) -> Self {
        Self {
            shelf: Shelf::Open(Arc::default()),
            totals: Totals::default(),
            refused: BTreeMap::new(),
            opened_at: 0,
            newest_unix_ms: unix_ms,
        }
    }

    pub fn files(&self) -> Cow<'_, FileMap> {
        match &self.shelf {
            Shelf::Open(files) => Cow::Borrowed(files),
            Shelf::Packed(bytes) => {
                let files: Vec<Listed> = wire::decode_compressed(bytes).expect("`pack` wrote it");
                Cow::Owned(files.into_iter().map(|it| ((it.file.node, it.file.name.clone()), it)).collect())
            }
        }
    }

    pub fn open(&mut self, now: Position) -> &mut FileMap {
        self.opened_at = now;
        if !self.is_open() {
            self.shelf = Shelf::Open(Arc::new(self.files().into_owned()));
        }
        match &mut self.shelf {
            Shelf::Open(files) => Arc::make_mut(files),
            Shelf::Packed(_) => unreachable!("it was just opened"),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.shelf, Shelf::Open(_))
    }

    pub fn pack(&mut self) {
        self.shelf = Shelf::Packed(wire::encode_compressed(&self.files().values().collect::<Vec<_>>()));
    }

    pub fn refused_files(&self, window: Window) -> impl Iterator<Item = RefusedFile> {
        self.refused.iter().map(move |((node, name), reason)| RefusedFile {
            window,
            node: *node,
            name: name.clone(),
            reason: reason.clone(),
        })
    }
}
