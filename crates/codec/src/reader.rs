//! Reads streams, a frame at a time.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use xorcast_model::Blob;
use xorcast_model::engine::Result;

use crate::arrays::{Rows, batch_of};
use crate::frame::{HEADER_BYTES_MAX, Header};
use crate::lane::Kind;
use crate::runs::Runs;

/// A batch ends at the run that takes it past either.
const BATCH_ROWS_MAX: usize = 8_192;
const BATCH_BYTES_MAX: usize = 4 << 20;
const READ_AHEAD_BYTES: usize = 256 << 10;

/// The frames of one input, from blobs that each hold whole streams.
pub(crate) struct Frames {
    input: usize,
    kinds: Vec<Kind>,
    /// The next one last.
    blobs: Vec<Blob>,
    /// How far the next blob has been read, and the bytes that follow, if they are at hand.
    offset: usize,
    ahead: Bytes,
}

impl Frames {
    pub fn new(input: usize, kinds: Vec<Kind>, mut blobs: Vec<Blob>) -> Self {
        blobs.reverse();
        Self { input, kinds, blobs, offset: 0, ahead: Bytes::new() }
    }

    fn read(&mut self) -> Result<Option<Runs>> {
        while let Some(blob) = self.blobs.last() {
            let available = blob.len() - self.offset;
            if available == 0 {
                self.blobs.pop();
                self.offset = 0;
                continue;
            }
            let read = |len: usize| blob.read(self.offset..self.offset + len.max(READ_AHEAD_BYTES).min(available));
            if self.ahead.len() < HEADER_BYTES_MAX.min(available) {
                self.ahead = read(HEADER_BYTES_MAX)?;
            }
            let header = Header::read(&self.ahead, available)?;
            if header.input == self.input && self.ahead.len() < header.payload.end {
                self.ahead = read(header.payload.end)?;
            }
            let frame = self.ahead.split_to(header.payload.end.min(self.ahead.len()));
            self.offset += header.payload.end;
            if header.input == self.input {
                return Ok(Some(header.read_runs(frame.slice(header.payload.clone()), &self.kinds, |_| true)?));
            }
        }
        Ok(None)
    }
}

impl Iterator for Frames {
    type Item = Result<Runs>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

/// The rows of one input's streams, in batches of bounded size. It stops after an error.
pub struct StreamReader {
    schema: SchemaRef,
    frames: Frames,
    /// A frame and its next run.
    current: Option<(Runs, usize)>,
    rows: Rows,
}

impl StreamReader {
    pub fn new(input: usize, schema: SchemaRef, blobs: Vec<Blob>) -> Self {
        let frames = Frames::new(input, Kind::all(&schema), blobs);
        Self { rows: Rows::new(schema.fields().len()), schema, frames, current: None }
    }

    fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let rows = &mut self.rows;
        rows.clear();
        let wanted = vec![true; rows.lanes.len()];
        while rows.len < BATCH_ROWS_MAX && rows.memory_bytes() < BATCH_BYTES_MAX {
            match &mut self.current {
                Some((runs, run)) if *run < runs.len() => {
                    let stride = runs.stride(*run);
                    *run = stride.end;
                    rows.len += runs.decode_many(stride, &wanted, &mut rows.lanes)?;
                }
                _ => match self.frames.read()? {
                    Some(runs) => self.current = Some((runs, 0)),
                    None => break,
                },
            }
        }
        (rows.len > 0).then(|| batch_of(self.schema.clone(), rows.lanes.iter(), rows.len)).transpose()
    }
}

impl Iterator for StreamReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.read_batch();
        if batch.is_err() {
            self.current = None;
            self.frames.blobs.clear();
        }
        batch.transpose()
    }
}
