//! Stores the output file that a coordinator writes. A revision stores only the frames that its predecessor lacks, and
//! lists the others where they are.

use std::collections::BTreeMap;
use std::time::Duration;

use fastcdc::v2020::FastCDC;
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::timeout;
use xorcast_model::engine::EngineError;
use xorcast_model::{Blob, Digest, Object, OutputPart, Scratch};
use xorcast_vault::{Protection, Purpose};

use crate::Env;
use crate::protocol::Outcome;
use crate::results::{FRAME_BYTES_MAX, Results, ZSTD_LEVEL};

/// The least, the usual and the most text in a frame of an output that may be revised. Shorter ones compress worse.
const REVISABLE_FRAME_BYTES: [usize; 3] = [4 << 10, 16 << 10, 64 << 10];
/// The log keeps every part for ever.
const PARTS_MAX: usize = 256;
/// Readers fetch whole objects, so one is used only if it gives this share of its bytes.
const USED_ONE_IN: u64 = 3;
/// To store the frames again is quicker than to wait longer for a keeper.
const MANIFEST_WAIT_MAX: Duration = Duration::from_millis(60);

struct Frame {
    compressed: Blob,
    digest: Digest,
    text_bytes: u64,
}

/// Cuts a file into zstd frames. Its content decides where, so a line that changes or is added moves no later cut.
pub struct Writer {
    scratch: Scratch,
    frame_bytes: [usize; 3],
    compressor: zstd::bulk::Compressor<'static>,
    uncut: Vec<u8>,
    frames: Vec<Frame>,
}

/// An object of an earlier output, and the digests of its chunks.
pub struct Stored(Object, Vec<Digest>);

/// A chunk of one of several objects.
type Place = (usize, u32);

impl Writer {
    pub fn new(scratch: Scratch, may_be_revised: bool) -> Result<Self, EngineError> {
        let frame_bytes = if may_be_revised { REVISABLE_FRAME_BYTES } else { [FRAME_BYTES_MAX; 3] };
        let compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
        Ok(Self { scratch, frame_bytes, compressor, uncut: Vec::new(), frames: Vec::new() })
    }

    pub fn push(&mut self, piece: &[u8]) -> Result<(), EngineError> {
        self.uncut.extend_from_slice(piece);
        self.cut(self.frame_bytes[2])
    }

    pub fn finish(mut self) -> Result<Self, EngineError> {
        self.cut(1).map(|()| self)
    }

    pub fn text_bytes(&self) -> u64 {
        self.frames.iter().map(|frame| frame.text_bytes).sum()
    }

    /// It may block.
    pub fn into_frames(self) -> std::io::Result<Vec<bytes::Bytes>> {
        self.frames.iter().map(|frame| frame.compressed.read_all()).collect()
    }

    /// Cuts frames while so many bytes are left.
    fn cut(&mut self, left_bytes_min: usize) -> Result<(), EngineError> {
        let ([least, usual, most], mut start) = (self.frame_bytes, 0);
        let cutter = FastCDC::new(&self.uncut, least, usual, most);
        while self.uncut.len() - start >= left_bytes_min {
            let (_, end) = cutter.cut(start, self.uncut.len() - start);
            let mut compressed = self.compressor.compress(&self.uncut[start..end])?;
            compressed.shrink_to_fit();
            let (digest, text_bytes) = (Digest::of(&compressed), (end - start) as u64);
            self.frames.push(Frame { compressed: self.scratch.keep(compressed)?, digest, text_bytes });
            start = end;
        }
        self.uncut.drain(..start);
        Ok(())
    }

    /// Gives the parts, and how many of their bytes were stored before. The keepers of those have yet to confirm them.
    pub async fn store(self, env: &Env, earlier: Vec<Stored>) -> Outcome<(Vec<OutputPart>, u64)> {
        let places = find(&self.frames, &earlier);
        let (found, new): (Vec<_>, Vec<_>) = self.frames.iter().zip(&places).partition(|(_, place)| place.is_some());
        let reused_bytes = found.into_iter().map(|(frame, _)| frame.compressed.len() as u64).sum();
        let new =
            Results::of_chunks(self.scratch, new.into_iter().map(|(frame, _)| frame.compressed.clone()).collect());
        let (mut objects, mut new_places) = (Vec::from_iter(earlier.into_iter().map(|it| it.0)), Vec::new());
        for OutputPart { object, .. } in new.store(env, Purpose::Result).await? {
            new_places.extend((0..object.chunks).map(|chunk| (objects.len(), chunk)));
            objects.push(object);
        }
        let mut new_places = new_places.into_iter();
        let places = places.into_iter().map(|place| place.or_else(|| new_places.next()).expect("each is found or new"));
        let placed = Vec::from_iter(places.zip(&self.frames));
        let part = |run: &[(Place, &Frame)]| {
            let (((object, first), _), chunks) = (run[0], run.len() as u32);
            let (whole, stored_bytes) = (&objects[object], run.iter().map(|(_, it)| it.compressed.len() as u64).sum());
            let object =
                if chunks == whole.chunks { whole.clone() } else { whole.excerpt(first, chunks, stored_bytes) };
            OutputPart { object, bytes: run.iter().map(|(_, frame)| frame.text_bytes).sum() }
        };
        Ok((placed.chunk_by(|a, b| next(a.0) == b.0).map(part).collect(), reused_bytes))
    }
}

/// Those objects of an earlier output that would need no further copies.
pub async fn stored(env: &Env, earlier: &[OutputPart]) -> Vec<Stored> {
    let is_kept = |object: &Object| env.vault.is_protected(object, Protection::Copies, |it| !env.link.keeps_pace(it));
    let objects = earlier.iter().unique_by(|part| part.object.id).map(|part| part.object.whole().into_owned());
    let read = async |object| {
        let digests = timeout(MANIFEST_WAIT_MAX, env.vault.chunk_digests(&object)).await.ok()?.ok()?;
        Some(Stored(object, digests))
    };
    join_all(objects.filter(is_kept).map(read).collect_vec()).await.into_iter().flatten().collect()
}

fn next((object, chunk): Place) -> Place {
    (object, chunk + 1)
}

/// Where each frame is stored already, as far as that is worth using.
fn find(frames: &[Frame], earlier: &[Stored]) -> Vec<Option<Place>> {
    let mut by_digest = BTreeMap::new();
    for (object, Stored(_, digests)) in earlier.iter().enumerate() {
        by_digest.extend(digests.iter().zip(0..).map(|(digest, chunk)| (digest, (object, chunk))));
    }
    let mut places = Vec::from_iter(frames.iter().map(|frame| by_digest.get(&frame.digest).copied()));
    let mut used_bytes = vec![0; earlier.len()];
    for (frame, place) in frames.iter().zip(&places) {
        place.inspect(|&(object, _)| used_bytes[object] += frame.compressed.len() as u64);
    }
    for place in &mut places {
        place.take_if(|&mut (object, _)| used_bytes[object] * USED_ONE_IN < earlier[object].0.bytes);
    }
    if places.chunk_by(|a, b| a.map(next) == *b).count() > PARTS_MAX {
        places.fill(None);
    }
    places
}
