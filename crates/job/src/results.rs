//! Collects what a reduce gives, and stores it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_model::engine::EngineError;
use xorcast_model::{Blob, OutputPart, Scratch};
use xorcast_vault::{BROADCAST_BYTES_MAX, Purpose};

use crate::Env;
use crate::protocol::{Outcome, PrintedFrame, StoredParts, WeighedChunk};

const PUTS_AT_ONCE: usize = 4;
pub const FRAME_BYTES_MAX: usize = 1 << 20;
pub const ZSTD_LEVEL: i32 = 1;

/// Chunks in order, each with the bytes that it stands for.
#[derive(Clone)]
pub struct Results {
    scratch: Scratch,
    chunks: Vec<(Blob, u64)>,
    /// One for each chunk, if they are [printed](crate::printing).
    keys: Vec<Bytes>,
    pub conflicting_rows: u64,
}

impl Results {
    pub fn new(scratch: Scratch) -> Self {
        Self { scratch, chunks: Vec::new(), keys: Vec::new(), conflicting_rows: 0 }
    }

    pub fn of_chunks(scratch: Scratch, chunks: Vec<Blob>) -> Self {
        let chunks = chunks.into_iter().map(|chunk| (chunk.clone(), chunk.len() as u64)).collect();
        Self { chunks, ..Self::new(scratch) }
    }

    pub fn push_chunk(&mut self, chunk: Bytes, weight: u64) -> Result<(), EngineError> {
        self.chunks.push((self.scratch.keep(chunk)?, weight));
        Ok(())
    }

    /// Adds a piece of the output file.
    pub fn push_output(&mut self, piece: &[u8]) -> Result<(), EngineError> {
        for frame in piece.chunks(FRAME_BYTES_MAX) {
            let mut compressed = zstd::bulk::compress(frame, ZSTD_LEVEL)?;
            compressed.shrink_to_fit();
            self.chunks.push((self.scratch.keep(compressed)?, frame.len() as u64));
        }
        Ok(())
    }

    pub fn push_printed(&mut self, key: &Bytes, text: &[u8]) -> Result<(), EngineError> {
        self.push_output(text)?;
        self.keys.resize(self.chunks.len(), key.clone());
        Ok(())
    }

    pub fn append(&mut self, more: Self) {
        self.chunks.extend(more.chunks);
        self.keys.extend(more.keys);
    }

    pub fn is_printed(&self) -> bool {
        !self.keys.is_empty()
    }

    pub fn blobs(&self) -> Vec<Blob> {
        self.chunks.iter().map(|(chunk, _)| chunk.clone()).collect()
    }

    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|(_, bytes)| bytes).sum()
    }

    /// After compression.
    pub fn stored_bytes(&self) -> u64 {
        self.chunks.iter().map(|(chunk, _)| chunk.len() as u64).sum()
    }

    pub async fn read(self, env: &Env) -> Outcome<Vec<WeighedChunk>> {
        env.cpu.brief(move || self.chunks()).await
    }

    /// It may block.
    pub fn chunks(&self) -> Outcome<Vec<WeighedChunk>> {
        let read = |(chunk, weight): &(Blob, u64)| {
            Ok(WeighedChunk { content: chunk.read_all()?, weight: *weight, conflicting_rows: 0 })
        };
        let conflicts = WeighedChunk { content: Bytes::new(), weight: 0, conflicting_rows: self.conflicting_rows };
        self.chunks.iter().map(read).chain((self.conflicting_rows > 0).then_some(Ok(conflicts))).collect()
    }

    /// `store`, with all that the coordinator needs to know.
    pub async fn store_parts(self, env: &Env, purpose: Purpose) -> Outcome<StoredParts> {
        let frame = |(key, (chunk, bytes)): (&Bytes, &(Blob, u64))| PrintedFrame {
            key: key.clone(),
            stored_bytes: chunk.len() as u64,
            bytes: *bytes,
        };
        let frames = self.keys.iter().zip(&self.chunks).map(frame).collect();
        Ok(StoredParts { conflicting_rows: self.conflicting_rows, frames, parts: self.store(env, purpose).await? })
    }

    /// Returns once every part would survive the loss of any s boxes.
    pub async fn store(self, env: &Env, purpose: Purpose) -> Outcome<Vec<OutputPart>> {
        let (mut parts, mut room) = (Vec::<Self>::new(), 0);
        for (chunk, bytes) in self.chunks {
            if chunk.len() >= room {
                parts.push(Self::new(self.scratch.clone()));
                room = BROADCAST_BYTES_MAX;
            }
            room = room.saturating_sub(chunk.len());
            parts.last_mut().expect("the first chunk finds no room").chunks.push((chunk, bytes));
        }
        let put = |part: Self| async move {
            let bytes = part.bytes();
            let chunks = part.read(env).await?.into_iter().map(|chunk| chunk.content).collect();
            Ok(OutputPart { object: env.vault.put(chunks, purpose).await?, bytes })
        };
        stream::iter(parts).map(put).buffered(PUTS_AT_ONCE).try_collect().await
    }
}
