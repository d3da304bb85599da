//! The listings of late rows. A file may have a few rows for every window of a day, each an excerpt of one object. So the
//! file and its object are kept once, and a window adds only its numbers, which take about two bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, Window, wire};

use super::files::Listed;
use super::{File, Position};

const FILES_PER_BLOCK_MAX: usize = 32;

/// By box, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LateFiles {
    by_box: BTreeMap<NodeId, Vec<Arc<Block>>>,
    /// The file whose parts are being added, by the command that is being applied.
    #[serde(skip)]
    adding: Option<LateFile>,
    /// When each window last expired. Its parts from before that no longer count, and go with their block.
    expired_at: BTreeMap<Window, Position>,
}

#[derive(Clone, Debug, PartialEq)]
struct LateFile {
    /// With the whole object, and no rows.
    listed: Listed,
    parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Part {
    window: Window,
    first_chunk: u32,
    chunks: u32,
    rows: u64,
    bytes: u64,
}

/// Some files of one box. Each column is compressed by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Block {
    name_hashes: Vec<u32>,
    /// The first and the last.
    windows: (Window, Window),
    positions: (Position, Position),
    changed_at: Position,
    files: Bytes,
    /// For each part of each file: how far its window and first chunk are from those before, and its chunks.
    steps: Bytes,
    rows: Bytes,
    /// The low bytes of the parts' sizes differ much, and the rest little.
    sizes: [Bytes; 2],
}

impl LateFiles {
    /// Whether the file's rows in some window are an excerpt, and so belong here.
    pub fn takes(file: &File) -> bool {
        matches!(&file.objects[..], [object] if object.excerpt.is_some())
    }

    /// It counts once [`Self::settle`] has been called.
    pub fn add(&mut self, window: Window, file: File, added_at: Position) {
        let (object, rows) = (&file.objects[0], file.rows);
        let first_chunk = object.excerpt.expect("`takes` said so").first_chunk;
        let part = Part { window, first_chunk, chunks: object.chunks, rows, bytes: object.bytes };
        let listed = Listed { added_at, file: File { rows: 0, objects: vec![object.whole().into_owned()], ..file } };
        if self.adding.as_ref().is_some_and(|it| it.listed != listed) {
            self.settle();
        }
        self.adding.get_or_insert(LateFile { listed, parts: Vec::new() }).parts.push(part);
    }

    pub fn settle(&mut self) {
        let Some(file) = self.adding.take() else { return };
        let (now, blocks) = (file.listed.added_at, self.by_box.entry(file.listed.file.node).or_default());
        let open = blocks.pop_if(|last| last.name_hashes.len() < FILES_PER_BLOCK_MAX);
        let files = Vec::from_iter(open.iter().flat_map(|block| block.unpack()).chain([file]));
        blocks.push(Block::of(&files, now));
    }

    pub fn boxes_from(&self, first: NodeId) -> impl Iterator<Item = NodeId> {
        self.by_box.range(first..).map(|(&node, _)| node)
    }

    /// A window's listings on one box or all, from the blocks that have some from `since` on.
    pub fn listings(&self, window: Window, node: Option<NodeId>, since: Position) -> impl Iterator<Item = Listed> {
        let boxes = self.by_box.range(node.map_or(NodeId(0)..=NodeId(u16::MAX), |node| node..=node));
        let blocks = boxes.flat_map(|(_, blocks)| blocks);
        let blocks = blocks.filter(move |block| block.spans(window) && block.positions.1 >= since);
        blocks.flat_map(|block| block.unpack()).filter_map(move |file| self.listing(&file, window))
    }

    /// The listings in many windows of those of a box's files that are meant. Each block is unpacked once.
    pub fn listings_in(
        &self,
        windows: &BTreeSet<Window>,
        node: NodeId,
        is_meant: impl Fn(&File) -> bool,
    ) -> impl Iterator<Item = (Window, Listed)> {
        let overlaps = |block: &&Arc<Block>| windows.range(block.windows.0..).next().is_some_and(|&it| block.spans(it));
        let files = self.by_box.get(&node).into_iter().flatten().filter(overlaps).flat_map(|block| block.unpack());
        let of_file = |file: LateFile| {
            let parts = file.parts.iter().filter(|part| windows.contains(&part.window) && self.counts(&file, part));
            Vec::from_iter(parts.map(|part| (part.window, file.listing(part))))
        };
        files.filter(move |file| is_meant(&file.listed.file)).flat_map(of_file)
    }

    pub fn get(&self, window: Window, node: NodeId, name: &str) -> Option<Listed> {
        let hash = hash_of(node, name);
        let blocks = self.by_box.get(&node)?.iter().filter(|it| it.spans(window) && it.name_hashes.contains(&hash));
        let mut namesakes = blocks.flat_map(|block| block.unpack()).filter(|it| it.listed.file.name == name);
        namesakes.find_map(|file| self.listing(&file, window))
    }

    fn listing(&self, file: &LateFile, window: Window) -> Option<Listed> {
        file.parts.iter().find(|part| part.window == window && self.counts(file, part)).map(|part| file.listing(part))
    }

    fn counts(&self, file: &LateFile, part: &Part) -> bool {
        self.expired_at.get(&part.window).is_none_or(|&at| at < file.listed.added_at)
    }

    /// Takes out a file's listings in some windows, for a change that concerns them alone.
    pub fn remove(
        &mut self,
        windows: &BTreeSet<Window>,
        node: NodeId,
        name: &str,
        now: Position,
    ) -> Vec<(Window, Listed)> {
        self.settle();
        let listings = Vec::from_iter(self.listings_in(windows, node, |file| file.name == name));
        let gone = BTreeSet::from_iter(listings.iter().map(|(window, listed)| (*window, listed.added_at)));
        if !gone.is_empty() {
            self.change(node, name, now, |file| {
                file.parts.retain(|it| !gone.contains(&(it.window, file.listed.added_at)))
            });
        }
        listings
    }

    /// Gives how many listings have moved, or `None` if no file of this name has either object.
    pub fn replace_object(
        &mut self,
        node: NodeId,
        name: &str,
        [old, new]: [&Object; 2],
        now: Position,
    ) -> Option<usize> {
        let mut moved = None;
        self.change(node, name, now, |file| {
            let whole = &mut file.listed.file.objects[0];
            if [old, new].contains(&&*whole) {
                let has_moved = std::mem::replace(whole, new.clone()) != *new;
                *moved.get_or_insert(0) += if has_moved { file.parts.len() } else { 0 };
            }
        });
        moved
    }

    fn change(&mut self, node: NodeId, name: &str, now: Position, mut change: impl FnMut(&mut LateFile)) {
        let hash = hash_of(node, name);
        for block in self.by_box.get_mut(&node).into_iter().flatten().filter(|it| it.name_hashes.contains(&hash)) {
            let mut files = block.unpack();
            files.iter_mut().filter(|file| file.listed.file.name == name).for_each(&mut change);
            *block = Block::of(&files, now);
        }
    }

    /// Drops the blocks that no window needs any more, of those that are `kept`. Gives each of their objects, with the
    /// number of its listings.
    pub fn expire<T>(
        &mut self,
        windows: &BTreeSet<Window>,
        kept: &BTreeMap<Window, T>,
        now: Position,
    ) -> Vec<(Object, usize)> {
        self.expired_at.extend(windows.iter().map(|&window| (window, now)));
        let is_needed = |block: &Block| {
            let mut spanned = kept.range(block.windows.0..).take_while(|(window, _)| block.spans(**window));
            spanned.any(|(window, _)| self.expired_at.get(window).is_none_or(|&at| at < block.positions.1))
        };
        let dropped =
            self.by_box.values_mut().flat_map(|blocks| blocks.extract_if(.., |it| !is_needed(it)).collect_vec());
        let files = dropped.flat_map(|block| block.unpack());
        let objects = files.map(|mut file| (file.listed.file.objects.remove(0), file.parts.len())).collect();
        self.by_box.retain(|_, blocks| !blocks.is_empty());
        let oldest = self.by_box.values().map(|blocks| blocks[0].positions.0).min();
        self.expired_at.retain(|_, at| oldest.is_some_and(|oldest| oldest < *at));
        objects
    }
}

impl LateFile {
    fn listing(&self, &Part { first_chunk, chunks, rows, bytes, .. }: &Part) -> Listed {
        let File { node, segment, ref name, content, ref objects, .. } = self.listed.file;
        let objects = vec![objects[0].excerpt(first_chunk, chunks, bytes)];
        Listed {
            added_at: self.listed.added_at,
            file: File { node, segment, name: name.clone(), content, rows, objects },
        }
    }
}

impl Block {
    fn of(files: &[LateFile], changed_at: Position) -> Arc<Self> {
        let parts = || files.iter().flat_map(|file| &file.parts);
        let steps = |file: &LateFile| {
            let mut before = (0, 0);
            Vec::from_iter(file.parts.iter().map(|part| {
                let (start_unix_s, chunk) =
                    std::mem::replace(&mut before, (part.window.start_unix_s, part.first_chunk));
                (before.0.wrapping_sub(start_unix_s), before.1.wrapping_sub(chunk), part.chunks)
            }))
        };
        let windows = parts().map(|part| part.window).minmax().into_option();
        Arc::new(Self {
            name_hashes: files.iter().map(|file| hash_of(file.listed.file.node, &file.listed.file.name)).collect(),
            windows: windows.unwrap_or((Window { start_unix_s: i64::MAX }, Window::EARLIEST)),
            positions: (files[0].listed.added_at, files[files.len() - 1].listed.added_at),
            changed_at,
            files: pack(files.iter().map(|file| &file.listed)),
            steps: pack(files.iter().map(steps)),
            rows: pack(parts().map(|part| part.rows)),
            sizes: [pack(parts().map(|part| part.bytes as u8)), pack(parts().map(|part| part.bytes >> 8))],
        })
    }

    fn spans(&self, window: Window) -> bool {
        (self.windows.0..=self.windows.1).contains(&window)
    }

    fn unpack(&self) -> Vec<LateFile> {
        let sizes = unpack::<u8>(&self.sizes[0]).into_iter().zip(unpack::<u64>(&self.sizes[1]));
        let mut figures = unpack(&self.rows).into_iter().zip(sizes.map(|(low, rest)| rest << 8 | u64::from(low)));
        let file = |(listed, steps): (Listed, Vec<(i64, u32, u32)>)| {
            let (mut start_unix_s, mut first_chunk) = (0_i64, 0_u32);
            let parts = steps.into_iter().zip(&mut figures).map(|((later_s, further, chunks), (rows, bytes))| {
                (start_unix_s, first_chunk) = (start_unix_s.wrapping_add(later_s), first_chunk.wrapping_add(further));
                Part { window: Window { start_unix_s }, first_chunk, chunks, rows, bytes }
            });
            LateFile { listed, parts: parts.collect() }
        };
        unpack(&self.files).into_iter().zip(unpack(&self.steps)).map(file).collect()
    }
}

pub(super) fn pack<T: Serialize>(items: impl IntoIterator<Item = T>) -> Bytes {
    // A compressor leaves room for the worst case, which would stay allocated.
    Bytes::copy_from_slice(&wire::encode_compressed(&Vec::from_iter(items)))
}

pub(super) fn unpack<T: DeserializeOwned>(packed: &[u8]) -> Vec<T> {
    wire::decode_compressed(packed).expect("`pack` wrote it")
}

pub(super) fn hash_of(node: NodeId, name: &str) -> u32 {
    u32::from_le_bytes(*Digest::of(name.as_bytes()).0.first_chunk().expect("it has 16 bytes")) ^ u32::from(node.0)
}
