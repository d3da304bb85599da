//! Samples sort keys, and cuts their range into parts of about equal size.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use arrow::row::{Row, Rows};
use bytes::Bytes;
use itertools::Itertools;
use xorcast_codec::read_chunk;
use xorcast_model::Blob;
use xorcast_model::engine::{Result, Token};
use xxhash_rust::xxh3::xxh3_64;

use super::feed::Batches;
use super::token::{KeyBytes, prefix};
use crate::error::failed;

const ROWS_PER_SAMPLE: usize = 1024;
/// Only one chunk in this many is decoded.
const CHUNKS_PER_SAMPLED_CHUNK: usize = 8;
/// Any prefix of a key splits the rows correctly. A short one may only split them less evenly.
const SAMPLE_BYTES_MAX: usize = 96;
const SAMPLES_HELD_MAX: usize = 1 << 18;
/// Every box is given all of them.
pub const SPLITTERS_MAX: usize = 1 << 14;
/// A further column of the key is read only if more splitters in a row than this need it.
const TIED_SPLITTERS_MAX: usize = 8;
const SEARCHES_AT_ONCE: usize = 16;

/// A key, and a byte for each of its columns that says where that ends.
pub static SAMPLES: LazyLock<SchemaRef> = LazyLock::new(|| schema(DataType::Binary));
/// A splitter, and the number of columns that it reaches into.
pub static SPLITTERS: LazyLock<SchemaRef> = LazyLock::new(|| schema(DataType::UInt32));

fn schema(columns: DataType) -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("key", DataType::Binary, true), Field::new("columns", columns, true)]))
}

fn binary(values: Vec<impl AsRef<[u8]>>) -> ArrayRef {
    Arc::new(BinaryArray::from_iter_values(values))
}

pub struct Sampler<'a> {
    columns: &'a [KeyBytes],
    stride: usize,
    rows_to_skip: usize,
}

impl<'a> Sampler<'a> {
    /// Also returns the chunks whose rows it wants.
    pub fn new(columns: &'a [KeyBytes], chunks: &[Bytes]) -> (Self, Vec<Bytes>) {
        // The seed keeps many small maps from all taking their first chunk and row.
        let seed = chunks.first().map_or(0, |chunk| xxh3_64(chunk)) as u32 as usize;
        let first = seed % chunks.len().clamp(1, CHUNKS_PER_SAMPLED_CHUNK);
        let picked = chunks.iter().skip(first).step_by(CHUNKS_PER_SAMPLED_CHUNK).cloned().collect_vec();
        let stride = (ROWS_PER_SAMPLE * picked.len() / chunks.len().max(1)).max(1);
        (Self { columns, stride, rows_to_skip: seed % stride }, picked)
    }

    pub fn of_all_rows(columns: &'a [KeyBytes]) -> Self {
        Self { columns, stride: 1, rows_to_skip: 0 }
    }

    pub fn sample(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let picks =
            UInt32Array::from_iter_values((self.rows_to_skip as u32..batch.num_rows() as u32).step_by(self.stride));
        self.rows_to_skip = self.rows_to_skip + picks.len() * self.stride - batch.num_rows();
        let picked = take_record_batch(batch, &picks).map_err(failed)?;
        let (mut keys, mut ends) = (vec![Vec::new(); picks.len()], vec![Vec::new(); picks.len()]);
        for column in self.columns {
            for ((key, ends), part) in keys.iter_mut().zip(&mut ends).zip(&column.of(&picked)?) {
                key.extend(part.data().iter().take(SAMPLE_BYTES_MAX - key.len()));
                ends.push(key.len() as u8);
            }
        }
        RecordBatch::try_new(SAMPLES.clone(), vec![binary(keys), binary(ends)]).map_err(failed)
    }
}

/// Picks the splitters from all samples.
pub fn choose(samples: Batches, splitters_max: usize) -> Result<RecordBatch> {
    let (mut held, mut seen, mut stride) = (Vec::<(Box<[u8]>, Box<[u8]>)>::new(), 0_usize, 1);
    for batch in samples {
        let batch = batch?;
        let column = |index| batch.column(index).as_binary::<i32>().iter().flatten();
        for (key, ends) in column(0).zip(column(1)) {
            if seen.is_multiple_of(stride) {
                held.push((key.into(), ends.into()));
            }
            seen += 1;
            if held.len() == SAMPLES_HELD_MAX {
                held = held.into_iter().step_by(2).collect();
                stride *= 2;
            }
        }
    }
    held.sort_unstable();
    let picks = held.iter().step_by(held.len().div_ceil(splitters_max).max(1)).dedup_by(|a, b| a.0 == b.0);
    // Each is cut to the shortest prefix that is still above the one before.
    let shorten = picks.tuple_windows().map(|((before, _), (key, ends))| {
        let shared = before.iter().zip(key).take_while(|(a, b)| a == b).count();
        (&key[..=shared], 1 + ends.iter().filter(|&&end| usize::from(end) <= shared).count() as u32)
    });
    let splitters = shorten.collect_vec();
    let fewest_of = |tied: &[(&[u8], u32)]| tied.iter().map(|splitter| splitter.1).min();
    let columns_max = splitters.windows(TIED_SPLITTERS_MAX + 1).filter_map(fewest_of).max().unwrap_or(1);
    let (keys, columns): (Vec<_>, Vec<_>) = splitters.into_iter().filter(|splitter| splitter.1 <= columns_max).unzip();
    RecordBatch::try_new(SPLITTERS.clone(), vec![binary(keys), Arc::new(UInt32Array::from(columns))]).map_err(failed)
}

pub struct Splitters {
    keys: Vec<Box<[u8]>>,
    /// The start of each key, which decides most comparisons.
    prefixes: Vec<u128>,
    /// Their [`Self::coarse`] values as a full search tree, filled up with the greatest. Node `i` has the children `2i`
    /// and `2i + 1`. Each map pushes it out of the cache, so it is kept small.
    tree: Vec<u64>,
    /// How many of the sort's first columns a token depends on.
    pub columns: usize,
}

impl Splitters {
    pub fn read(chunks: &[Blob]) -> Result<Self> {
        let (mut keys, mut columns) = (Vec::<Box<[u8]>>::new(), 1);
        for chunk in chunks {
            let batch = read_chunk(&SPLITTERS, &chunk.read_all()?, &[0, 1])?;
            keys.extend(batch.column(0).as_binary::<i32>().iter().flatten().map(Box::from));
            columns = batch.column(1).as_primitive::<UInt32Type>().iter().flatten().fold(columns, u32::max);
        }
        Ok(Self::new(keys, columns as usize))
    }

    fn new(mut keys: Vec<Box<[u8]>>, columns: usize) -> Self {
        keys.sort_unstable();
        let nodes = (keys.len() + 1).next_power_of_two();
        let mut splitters =
            Self { prefixes: keys.iter().map(|key| prefix(key)).collect(), keys, tree: Vec::new(), columns };
        let place = |node: usize| (2 * node + 1) * (nodes >> (node.ilog2() + 1)) - nodes - 1;
        let coarse = splitters.coarse();
        let tree = (1..nodes).map(|node| splitters.prefixes.get(place(node)).map_or(u64::MAX, |&start| coarse(start)));
        splitters.tree = [u64::MAX].into_iter().chain(tree).collect();
        splitters
    }

    /// Scales the splitters' range of prefixes to 64 bits, and keeps their order.
    fn coarse(&self) -> impl Fn(u128) -> u64 + use<> {
        let [least, most] = [self.prefixes.first(), self.prefixes.last()].map(|end| end.copied().unwrap_or(0));
        let shift = u64::BITS.saturating_sub((most - least).leading_zeros());
        move |start| u64::try_from(start.saturating_sub(least) >> shift).unwrap_or(u64::MAX)
    }

    /// Each step of a search waits for the one before, so several go in step. A search in a sorted list would compile to
    /// branches, and take five times as long.
    pub fn tokens(&self, keys: &Rows) -> Vec<Token> {
        let coarse = self.coarse();
        let mut values = keys.iter().map(|key| coarse(prefix(key.data()))).collect_vec();
        values.resize(values.len().next_multiple_of(SEARCHES_AT_ONCE), 0);
        let mut leaves = vec![1; values.len()];
        for (nodes, values) in
            leaves.as_chunks_mut::<SEARCHES_AT_ONCE>().0.iter_mut().zip(values.chunks(SEARCHES_AT_ONCE))
        {
            for _ in 0..self.tree.len().ilog2() {
                for (node, value) in nodes.iter_mut().zip(values) {
                    *node = 2 * *node + usize::from(self.tree[*node] < *value);
                }
            }
        }
        let token = |((key, value), leaf): ((Row<'_>, u64), usize)| {
            // The search last turned left at the first splitter that is not below the value.
            let (below, next) = (leaf - self.tree.len(), self.tree[leaf >> (leaf.trailing_ones() + 1)]);
            let rank = if next == value { self.rank_from(below, key.data()) } else { below };
            (((rank as u64) << Token::BITS) / (self.keys.len() as u64 + 1)) as Token
        };
        keys.iter().zip(values).zip(leaves).map(token).collect()
    }

    /// How many splitters are not above `key`, given that the first `below` are not.
    fn rank_from(&self, below: usize, key: &[u8]) -> usize {
        let start = prefix(key);
        let mut rank = below + self.prefixes[below..].partition_point(|&splitter| splitter < start);
        if self.prefixes.get(rank) == Some(&start) {
            let tied = self.prefixes[rank..].partition_point(|&splitter| splitter == start);
            rank += self.keys[rank..rank + tied].partition_point(|splitter| **splitter <= *key);
        }
        rank
    }
}

#[cfg(test)]
mod tests {
    use arrow::row::{RowConverter, SortField};

    use super::*;

    #[test]
    fn a_token_counts_the_splitters_that_are_not_above_its_key() {
        // Some keys differ only after the bytes of their prefix.
        let texts = (0..101).map(|it| format!("{}{}{it}", it % 7, "-".repeat(it % 2 * 20))).collect_vec();
        let converter = RowConverter::new(vec![SortField::new(DataType::Binary)]).unwrap();
        let rows = converter.convert_columns(&[binary(texts)]).unwrap();
        for count in 0..40 {
            let keys = rows.iter().take(count).map(|row| Box::<[u8]>::from(row.data())).collect_vec();
            let below = |key: &[u8]| keys.iter().filter(|splitter| splitter[..] <= *key).count() as u64;
            let expected =
                rows.iter().map(|row| ((below(row.data()) << 32) / (count as u64 + 1)) as Token).collect_vec();
            assert_eq!(Splitters::new(keys, 1).tokens(&rows), expected);
        }
    }
}
