//! Rows in the codec's streams, and a way to deal more of them than fit in memory into sections that do.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use xorcast_codec::{MapOutput, StreamReader, write_stream};
use xorcast_model::Blob;
use xorcast_model::engine::{Resources, Token, TokenRange};

use super::external;

const BUCKETS: usize = 1 << 14;

/// The rows of one input, in blobs that each hold whole streams.
#[derive(Clone, Debug)]
pub struct Streams {
    pub input: usize,
    pub schema: SchemaRef,
    pub blobs: Vec<Blob>,
}

impl Streams {
    pub fn batches(&self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        StreamReader::new(self.input, self.schema.clone(), self.blobs.clone()).map(|batch| batch.map_err(external))
    }
}

/// Keeps rows in scratch, compressed, by bucket.
pub struct Spool<'a> {
    schema: SchemaRef,
    resources: &'a Resources,
    batches: Vec<RecordBatch>,
    buckets: Vec<Token>,
    held_bytes: usize,
    parts: Vec<MapOutput>,
    /// What each bucket's rows take when decoded.
    bucket_bytes: Vec<usize>,
}

impl<'a> Spool<'a> {
    pub fn new(schema: SchemaRef, resources: &'a Resources) -> Self {
        let (batches, buckets, parts) = Default::default();
        Self { schema, resources, batches, buckets, held_bytes: 0, parts, bucket_bytes: vec![0; BUCKETS] }
    }

    /// Rows that agree on `key` will be in one section.
    pub fn push(&mut self, batch: RecordBatch, key: &[ArrayRef]) -> Result<()> {
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(key, &RandomState::default(), &mut hashes)?;
        let bytes: usize = batch.columns().iter().flat_map(|column| column.to_data().get_slice_memory_size()).sum();
        let row_bytes = bytes / batch.num_rows().max(1) + size_of::<u64>();
        for bucket in hashes.into_iter().map(|hash| (hash >> (u64::BITS - BUCKETS.ilog2())) as usize) {
            self.bucket_bytes[bucket] += row_bytes;
            self.buckets.push(bucket as Token);
        }
        self.held_bytes += row_bytes * batch.num_rows();
        self.batches.push(batch);
        if self.held_bytes > self.section_bytes_max() { self.flush() } else { Ok(()) }
    }

    /// Sorting or encoding rows takes several times their size. To keep the first row of each partition takes 16 times.
    fn section_bytes_max(&self) -> usize {
        self.resources.working_bytes_max / 20
    }

    fn flush(&mut self) -> Result<()> {
        if !self.buckets.is_empty() {
            let part = MapOutput::from_batches(0, &self.schema, &self.batches, &self.buckets, &self.resources.scratch);
            self.parts.push(part.map_err(external)?);
        }
        self.batches.clear();
        self.buckets.clear();
        self.held_bytes = 0;
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.buckets.is_empty()
    }

    pub fn into_streams(mut self) -> Result<Streams> {
        self.flush()?;
        self.read(TokenRange::ALL)
    }

    /// Each fits in memory, unless one key's rows do not.
    pub fn into_sections(mut self) -> Result<impl Iterator<Item = Result<Streams>> + use<'a>> {
        self.flush()?;
        let mut sections: Vec<(TokenRange, usize)> = Vec::new();
        for (bucket, &bytes) in (0..).zip(&self.bucket_bytes).filter(|(_, bytes)| **bytes > 0) {
            match sections.last_mut() {
                Some((range, total)) if *total + bytes <= self.section_bytes_max() => {
                    (range.last, *total) = (bucket, *total + bytes);
                }
                _ => sections.push((TokenRange { first: bucket, last: bucket }, bytes)),
            }
        }
        Ok(sections.into_iter().map(move |(range, _)| self.read(range)))
    }

    fn read(&self, range: TokenRange) -> Result<Streams> {
        let blob = |part: &MapOutput| -> Result<Blob> {
            let mut stream = Vec::new();
            write_stream(&[part], &[range], &mut stream).map_err(external)?;
            stream.shrink_to_fit();
            Ok(self.resources.scratch.keep(stream)?)
        };
        Ok(Streams {
            input: 0,
            schema: self.schema.clone(),
            blobs: self.parts.iter().map(blob).collect::<Result<_>>()?,
        })
    }
}
