//! A manifest is one segment's blocks of one window, which have left the voters for an object of that segment.
//!
//! The voters keep its head: its digest, its place, and enough to tell who needs it. The rules see only blocks that are
//! here, so whatever would have seen a sealed one must be done again once that is back. [`needed_by`] finds that out.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_model::wire::Malformed;
use xorcast_model::{Digest, Object, ObjectId, SegmentId, Window, cbor};

use crate::effect::Note;
use crate::file::FileFacts;
use crate::shelf::{Block, BlockId};
use crate::{Content, Owner, Position, Source};

/// A manifest's head.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Manifest {
    /// When it was sealed. One ID never has two contents.
    #[n(0)]
    pub id: Position,
    #[n(1)]
    pub stored: Stored,
    #[n(2)]
    pub table: String,
    /// The window among whose files the blocks were kept.
    #[n(3)]
    pub window: Window,
    /// Those that took its files in. There are several if a source has moved.
    #[n(4)]
    pub segments: Vec<SegmentId>,
    /// It stands on the shelf as one block.
    #[n(5)]
    pub(crate) block: BlockId,
    /// Those that it lists. There are none once its windows have expired.
    #[n(6)]
    pub objects: u32,
    /// A [`Summary`], compressed.
    #[cbor(n(7), with = "cbor::shared")]
    pub(crate) summary: Bytes,
}

/// Where a manifest's bytes are.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Stored {
    #[n(0)]
    pub object: Object,
    #[n(1)]
    pub digest: Digest,
}

#[derive(Default, Encode, Decode)]
pub(crate) struct Summary {
    #[n(0)]
    pub holders: BTreeSet<Source>,
    /// When each window last got rows from it.
    #[n(1)]
    pub listed_at: BTreeMap<Window, Position>,
    /// What it adds to the windows' sums.
    #[n(2)]
    pub totals: BTreeMap<(Window, SegmentId), Content>,
    /// There are none of these once its receipts have come.
    #[n(3)]
    pub notes: Vec<(Window, Source, Note)>,
    #[n(4)]
    pub set_aside_rows: BTreeMap<(Window, SegmentId, Option<Window>), u64>,
    /// Those of `holders` whose files or receipts concern each window. Version 1 does not say.
    #[n(5)]
    pub holders_by_window: Option<BTreeMap<Window, BTreeSet<Source>>>,
}

impl std::fmt::Display for Manifest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the list of segment {}'s files in table {}, window {}", self.segment().0, self.table, self.window)
    }
}

impl Manifest {
    pub fn segment(&self) -> SegmentId {
        self.segments.first().copied().unwrap_or_default()
    }

    /// What it adds to each window.
    pub fn totals(&self) -> impl Iterator<Item = (Window, crate::Totals)> {
        self.summary().totals.into_iter().map(|((window, _), content)| (window, content.totals))
    }

    pub(crate) fn summary(&self) -> Summary {
        cbor::decode_compressed(&self.summary).unwrap_or_default()
    }

    /// Says that what is under way has not seen this manifest's files.
    pub(crate) fn miss(&self) {
        MISSED.with_borrow_mut(|missed| {
            let missed = missed.as_mut().expect("reads have `Files`, and commands run in `needed_by`");
            missed.entry(self.id).or_insert_with(|| self.clone());
        });
    }
}

thread_local! {
    static MISSED: RefCell<Option<BTreeMap<Position, Manifest>>> = RefCell::default();
}

/// What a command or a read gives, and the manifests that it has missed. Unless there are none, its outcome is wrong.
pub fn needed_by<T>(work: impl FnOnce() -> T) -> (T, Vec<Manifest>) {
    let outer = MISSED.replace(Some(BTreeMap::new()));
    let outcome = work();
    (outcome, MISSED.replace(outer).into_iter().flat_map(BTreeMap::into_values).collect())
}

/// What a manifest's bytes hold.
#[derive(Default, Encode, Decode)]
#[cbor(transparent)]
pub struct Sealed(#[n(0)] pub(crate) Vec<SealedBlock>);

#[derive(Encode, Decode)]
pub(crate) struct SealedBlock {
    #[n(0)]
    pub id: BlockId,
    #[n(1)]
    pub block: Block,
    /// The windows that had it among theirs, and whether each visits it when it expires.
    #[n(2)]
    pub mentions: BTreeMap<Window, bool>,
}

/// Repair has stored a manifest anew, with its objects in their new places. Where an object is has no effect on any window.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Mended {
    #[n(0)]
    pub manifest: Position,
    #[n(1)]
    pub stored: Stored,
    /// All that it lists now, if any has a new ID.
    #[n(2)]
    pub objects: Option<Vec<ObjectId>>,
}

impl Sealed {
    pub fn open(stored: &Stored, bytes: &[u8]) -> Result<Self, Malformed> {
        if Digest::of(bytes) != stored.digest {
            return Err(Malformed::because("these are not the manifest's bytes"));
        }
        let sealed: Self = cbor::decode_compressed(bytes)?;
        sealed.0.iter().try_for_each(|it| it.block.check())?;
        Ok(sealed)
    }

    pub fn to_bytes(&self) -> Bytes {
        cbor::encode_compressed(self)
    }

    pub fn file_count(&self) -> usize {
        self.0.iter().map(|it| it.block.files as usize).sum()
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = FileFacts> {
        self.0.iter().flat_map(|it| it.block.unpack())
    }

    /// Each is whole, and none was written off.
    pub fn objects(&self, table: &str) -> impl Iterator<Item = (Owner, Object)> {
        self.files().flat_map(move |file| crate::objects::objects_of(table, file))
    }

    pub fn object_ids(&self) -> BTreeSet<ObjectId> {
        self.files().flat_map(|file| file.listings).flat_map(|it| it.objects).map(|object| object.id).collect()
    }

    /// Gives the objects that had these IDs their new places.
    pub fn move_objects(&mut self, moved: &BTreeMap<ObjectId, Object>) {
        for SealedBlock { block, .. } in &mut self.0 {
            let mut files = block.unpack();
            for slot in files.iter_mut().flat_map(|file| &mut file.listings).flat_map(|it| &mut it.objects) {
                moved
                    .get(&slot.id)
                    .filter(|it| it.digest == slot.digest)
                    .into_iter()
                    .for_each(|it| slot.clone_from(it));
            }
            block.pack(&files);
        }
    }
}
