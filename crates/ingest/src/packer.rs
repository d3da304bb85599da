//! Gathers a parser's chunks into objects.

use bytes::Bytes;
use futures::channel::mpsc;
use xorcast_model::engine::EngineError;
use xorcast_model::{Blob, Scratch, Window};
use xorcast_vault::{BROADCAST_BYTES_MAX, OBJECT_CHUNKS_MAX};

/// With the limits on files and puts at once, this keeps 32 MiB in flight. The rest waits in scratch, and spills if it must.
const OBJECT_BYTES: usize = BROADCAST_BYTES_MAX;

/// The chunks of one object, by window.
pub type Filled = Vec<(Window, Vec<Blob>)>;

/// Gathers chunks until they fill an object.
pub struct Packer {
    scratch: Scratch,
    pub window: Window,
    chunks: Vec<Blob>,
    bytes: usize,
    /// With the chunks that have been sent.
    pub total_bytes: usize,
    sender: mpsc::UnboundedSender<Filled>,
}

impl Packer {
    pub fn new(scratch: Scratch, window: Window, sender: mpsc::UnboundedSender<Filled>) -> Self {
        Self { scratch, window, chunks: Vec::new(), bytes: 0, total_bytes: 0, sender }
    }

    pub fn push(&mut self, chunk: Bytes) -> Result<(), EngineError> {
        if self.bytes + chunk.len() > OBJECT_BYTES || self.chunks.len() == OBJECT_CHUNKS_MAX {
            self.flush()?;
        }
        self.bytes += chunk.len();
        self.total_bytes += chunk.len();
        self.chunks.push(self.scratch.keep(chunk)?);
        Ok(())
    }

    pub fn flush(&mut self) -> Result<(), EngineError> {
        let filled = self.take();
        self.send(filled)
    }

    pub fn take(&mut self) -> Filled {
        self.bytes = 0;
        Vec::from_iter((!self.chunks.is_empty()).then(|| (self.window, std::mem::take(&mut self.chunks))))
    }

    pub fn send(&self, filled: Filled) -> Result<(), EngineError> {
        if filled.is_empty() {
            return Ok(());
        }
        self.sender.unbounded_send(filled).map_err(|_| EngineError::Local("the ingest was abandoned".into()))
    }
}
