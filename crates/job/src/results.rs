//! Collects what a reduce gives, and stores it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_model::engine::EngineError;
use xorcast_model::{Blob, OutputPart, Scratch};
use xorcast_vault::{BROADCAST_BYTES_MAX, Purpose};

use crate::Env;
use crate::protocol::{Outcome, WeighedChunk};

const PUTS_AT_ONCE: usize = 4;
pub const FRAME_BYTES_MAX: usize = 1 << 20;
pub const ZSTD_LEVEL: i32 = 1;

/// Chunks in order, each with the bytes that it stands for.
#[derive(Clone)]
pub struct Results {
    scratch: Scratch,
    chunks: Vec<(Blob, u64)>,
    pub conflicting_rows: u64,
}

impl Results {
    pub fn new(scratch: Scratch) -> Self {
        Self { scratch, chunks: Vec::new(), conflicting_rows: 0 }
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
