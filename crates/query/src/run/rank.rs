//! Samples sort keys, and cuts their range into parts of about equal size.

use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use itertools::Itertools;
use xorcast_codec::read_chunk;
use xorcast_model::Blob;
use xorcast_model::engine::{Result, Token};

use super::feed::Batches;
use super::token::KeyBytes;
use crate::error::failed;

const ROWS_PER_SAMPLE: usize = 1024;
/// Any prefix of a key splits the rows correctly. A short one may only split them less evenly.
const SAMPLE_BYTES_MAX: usize = 96;
const SAMPLES_HELD_MAX: usize = 1 << 18;
/// Every box is given all of them.
const SPLITTERS_MAX: usize = 1 << 14;

pub static KEYS: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("key", DataType::Binary, true)])));

fn batch_of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Result<RecordBatch> {
    RecordBatch::try_new(KEYS.clone(), vec![Arc::new(BinaryArray::from_iter_values(keys.collect_vec()))])
        .map_err(failed)
}

pub struct Sampler<'a> {
    key: &'a KeyBytes,
    rows_to_skip: usize,
}

impl<'a> Sampler<'a> {
    /// The seed keeps many small maps from all taking their first row, or none.
    pub fn new(key: &'a KeyBytes, seed: u64) -> Self {
        Self { key, rows_to_skip: (seed % ROWS_PER_SAMPLE as u64) as usize }
    }

    pub fn sample(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let picks =
            UInt32Array::from_iter_values((self.rows_to_skip as u32..batch.num_rows() as u32).step_by(ROWS_PER_SAMPLE));
        self.rows_to_skip = self.rows_to_skip + picks.len() * ROWS_PER_SAMPLE - batch.num_rows();
        let keys = self.key.of(&take_record_batch(batch, &picks).map_err(failed)?)?;
        batch_of(keys.iter().map(|key| &key.data()[..key.data().len().min(SAMPLE_BYTES_MAX)]))
    }
}

/// Picks the splitters from all samples.
pub fn choose(samples: Batches) -> Result<RecordBatch> {
    let (mut held, mut seen, mut stride) = (Vec::<Box<[u8]>>::new(), 0_usize, 1);
    for batch in samples {
        for key in batch?.column(0).as_binary::<i32>().iter().flatten() {
            if seen.is_multiple_of(stride) {
                held.push(key.into());
            }
            seen += 1;
            if held.len() == SAMPLES_HELD_MAX {
                held = held.into_iter().step_by(2).collect();
                stride *= 2;
            }
        }
    }
    held.sort_unstable();
    let picks = held.iter().step_by(held.len().div_ceil(SPLITTERS_MAX).max(1)).dedup();
    // Each is cut to the shortest prefix that is still above the one before.
    batch_of(picks.tuple_windows().map(|(before, key)| {
        let shared = before.iter().zip(key.iter()).take_while(|(a, b)| a == b).count();
        &key[..=shared]
    }))
}

pub struct Splitters(Vec<Box<[u8]>>);

impl Splitters {
    pub fn read(chunks: &[Blob]) -> Result<Self> {
        let mut keys = Vec::new();
        for chunk in chunks {
            let batch = read_chunk(&KEYS, &chunk.read_all()?, &[0])?;
            keys.extend(batch.column(0).as_binary::<i32>().iter().flatten().map(Box::from));
        }
        keys.sort_unstable();
        Ok(Self(keys))
    }

    pub fn token(&self, key: &[u8]) -> Token {
        let rank = self.0.partition_point(|splitter| **splitter <= *key) as u64;
        ((rank << Token::BITS) / (self.0.len() as u64 + 1)) as Token
    }
}
