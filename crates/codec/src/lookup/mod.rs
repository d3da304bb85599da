//! A table that is searched by key, in a few bytes a row, and the join of stored runs with it.
//!
//! A record is a row's key and then its values. The key's hash picks a part and a bucket in it, so a search reads two
//! places. Each part is a blob: where each bucket starts, and then the records.

mod coding;
mod join;

use std::borrow::Cow;
use std::hint::black_box;
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use xorcast_model::engine::{EngineError, Result};
use xorcast_model::{Blob, Scratch};
use xxhash_rust::xxh3::xxh3_64;

use self::coding::{Coding, Survey};
pub use self::join::{Join, JoinKind};
use crate::arrays::Rows;
use crate::lane::{Kind, Lane};

/// A part is sorted in the processor's cache.
const PART_BYTES: usize = 256 << 10;
const PARTS_MAX: usize = 1024;
/// Each part holds back this much while the rows are dealt.
const DEALT_BYTES_MAX: usize = 16 << 10;
/// With this many, the starts take a byte a row, and a bucket is about a cache line.
const ROWS_PER_BUCKET: usize = 4;
/// What so many searches read stays in the nearest cache.
const SEARCHED_AT_ONCE: usize = 64;
const START_BYTES: usize = size_of::<u32>();

/// Gives all rows to the visitor. It is called twice, and the order may differ.
pub type Scan<'a> = &'a dyn Fn(&mut (dyn FnMut(RecordBatch) -> Result<()> + Send)) -> Result<()>;

/// What it finds, and in which order, depends on the rows alone and not on their order.
pub struct Lookup {
    codings: Vec<Coding>,
    key_columns: usize,
    /// Of every record, if they are all alike.
    record_bytes: Option<usize>,
    parts: Vec<Blob>,
    part_count: usize,
    buckets_per_part: usize,
}

impl Lookup {
    /// The first `key_columns` of `schema` are the key. `scratch_for` is told about how many bytes will be kept.
    pub fn build(
        schema: &SchemaRef,
        key_columns: usize,
        scan: Scan<'_>,
        scratch_for: impl FnOnce(usize) -> Scratch,
    ) -> Result<Self> {
        let (mut surveys, mut rows) = (Vec::from_iter(Kind::all(schema).into_iter().map(Survey::new)), 0);
        scan(&mut |batch| {
            rows += batch.num_rows();
            surveys.iter_mut().zip(&Rows::of(schema, &batch)?.lanes).for_each(|(survey, lane)| survey.add(lane));
            Ok(())
        })?;
        let (codings, bytes): (Vec<_>, Vec<_>) = surveys.into_iter().map(|survey| survey.into_coding(rows)).unzip();
        let bytes = bytes.iter().sum::<usize>() + rows * START_BYTES / ROWS_PER_BUCKET;
        let part_count = bytes.div_ceil(PART_BYTES).clamp(1, PARTS_MAX);
        let mut lookup = Self {
            record_bytes: codings.iter().map(Coding::fixed_bytes).sum(),
            codings,
            key_columns,
            parts: Vec::new(),
            part_count,
            buckets_per_part: rows / part_count / ROWS_PER_BUCKET + 1,
        };
        let scratch = scratch_for(bytes);
        for pieces in lookup.deal(schema, scan, &scratch)? {
            let records = pieces.into_iter().map(|piece| piece.read_all()).collect::<std::io::Result<Vec<_>>>()?;
            lookup.parts.push(scratch.keep(lookup.sorted(&records.concat())?)?);
        }
        Ok(lookup)
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Blob::len).sum()
    }

    pub fn is_damaged(&self) -> bool {
        self.parts.iter().any(Blob::is_damaged)
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().flat_map(Blob::in_memory).map(<[u8]>::len).sum()
    }

    /// Each part's records, in no order.
    fn deal(&self, schema: &SchemaRef, scan: Scan<'_>, scratch: &Scratch) -> Result<Vec<Vec<Blob>>> {
        let (mut dealt, mut open) = (vec![Vec::new(); self.part_count], vec![Vec::new(); self.part_count]);
        scan(&mut |batch| {
            let (rows, mut record) = (Rows::of(schema, &batch)?, Vec::new());
            for row in 0..rows.len {
                record.clear();
                let Some((part, _)) = self.write_key(&rows.lanes, row, &mut record) else { continue };
                for (coding, lane) in self.codings.iter().zip(&rows.lanes).skip(self.key_columns) {
                    coding.write(lane, row, &mut record).expect("the value was surveyed");
                }
                open[part].extend_from_slice(&record);
                if open[part].len() >= DEALT_BYTES_MAX {
                    dealt[part].push(scratch.keep(open[part].clone())?);
                    open[part].clear();
                }
            }
            Ok(())
        })?;
        for (pieces, rest) in dealt.iter_mut().zip(open) {
            pieces.push(scratch.keep(rest)?);
        }
        Ok(dealt)
    }

    /// A whole part, from its records.
    fn sorted(&self, records: &[u8]) -> Result<Vec<u8>> {
        let front_bytes = (self.buckets_per_part + 1) * START_BYTES;
        if u32::try_from(front_bytes + records.len()).is_err() {
            return Err(EngineError::Query("one key has over 4 GiB of rows in a joined table".into()));
        }
        let bucket_of = |record: &[u8]| self.place(&record[..len_of(&self.codings[..self.key_columns], record)]).1;
        let buckets = Vec::from_iter(self.each(records).map(|record| bucket_of(record) as u32));
        let mut ends = vec![0; self.buckets_per_part];
        buckets.iter().for_each(|&bucket| ends[bucket as usize] += 1);
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut sorted = vec![&records[..0]; buckets.len()];
        for (record, bucket) in self.each(records).zip(buckets) {
            sorted[ends[bucket as usize]] = record;
            ends[bucket as usize] += 1;
        }

        let mut part = Vec::with_capacity(front_bytes + records.len());
        part.resize(front_bytes, 0);
        for (bucket, (&start, &end)) in [0].iter().chain(&ends).zip(ends.iter().chain([&sorted.len()])).enumerate() {
            let offset = part.len() as u32;
            part[bucket * START_BYTES..][..START_BYTES].copy_from_slice(&offset.to_le_bytes());
            // The first byte nearly always decides, and saves a call.
            sorted[start..end].sort_unstable_by_key(|record| (record[0], *record));
            sorted[start..end].iter().for_each(|record| part.extend_from_slice(record));
        }
        Ok(part)
    }

    /// Appends a row's key, and gives its place. It has none if it has a NULL, or a value that no row can match.
    #[inline]
    fn write_key(&self, lanes: &[Lane], row: usize, out: &mut Vec<u8>) -> Option<(usize, usize)> {
        let start = out.len();
        for (coding, lane) in self.codings[..self.key_columns].iter().zip(lanes) {
            (!lane.is_null(row)).then(|| coding.write(lane, row, out))??;
        }
        Some(self.place(&out[start..]))
    }

    /// The part and the bucket.
    #[inline]
    fn place(&self, key: &[u8]) -> (usize, usize) {
        let (hash, scaled) =
            (xxh3_64(key), |bits: u32, count: usize| ((u64::from(bits) * count as u64) >> 32) as usize);
        (scaled((hash >> 32) as u32, self.part_count), scaled(hash as u32, self.buckets_per_part))
    }

    #[inline]
    fn each<'a>(&self, mut records: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || {
            records.first()?;
            records.split_off(..self.record_bytes.unwrap_or_else(|| len_of(&self.codings, records)))
        })
    }

    #[inline]
    fn read(&self, part: usize, range: Range<usize>) -> Result<Cow<'_, [u8]>> {
        let part = &self.parts[part];
        Ok(match part.in_memory() {
            Some(bytes) => Cow::Borrowed(&bytes[range]),
            None => Cow::Owned(part.read(range)?.into()),
        })
    }

    /// Visits each row of `keys` in turn, with the values of the records that match it.
    fn search(
        &self,
        keys: &Rows,
        mut visit: impl FnMut(usize, &mut dyn Iterator<Item = &[u8]>) -> Result<()>,
    ) -> Result<()> {
        let in_memory = Vec::from_iter(self.parts.iter().map(|part| part.in_memory().unwrap_or_default()));
        let touch = |sum: u8, part: usize, at: usize| sum ^ in_memory[part].get(at).unwrap_or(&0);
        let (mut coded, mut places, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        // Both reads miss the cache. In a loop that does nothing else, the misses of many keys overlap.
        for first in (0..keys.len).step_by(SEARCHED_AT_ONCE) {
            coded.clear();
            for row in first..keys.len.min(first + SEARCHED_AT_ONCE) {
                let start = coded.len();
                let place = self.write_key(&keys.lanes, row, &mut coded);
                places.push((start..coded.len(), place));
            }
            let wanted = places.iter().filter_map(|(_, place)| *place);
            black_box(wanted.fold(0, |sum, (part, bucket)| touch(sum, part, (bucket + 1) * START_BYTES)));
            for (key, place) in places.drain(..) {
                buckets.push(match place {
                    Some((part, bucket)) => (key, part, self.span(part, bucket)?),
                    None => (key, 0, 0..0),
                });
            }
            black_box(
                buckets.iter().fold(0, |sum, (_, part, span)| touch(touch(sum, *part, span.start), *part, span.end)),
            );
            for (row, (key, part, span)) in (first..).zip(buckets.drain(..)) {
                let (key, records) = (&coded[key], self.read(part, span)?);
                let matches = self.each(&records).filter(|record| record[0] == key[0]);
                visit(row, &mut matches.filter_map(|record| record.strip_prefix(key)))?;
            }
        }
        Ok(())
    }

    /// Where a bucket's records are.
    #[inline]
    fn span(&self, part: usize, bucket: usize) -> Result<Range<usize>> {
        let starts = self.read(part, bucket * START_BYTES..(bucket + 2) * START_BYTES)?;
        let start = |at: usize| u32::from_le_bytes(starts.as_chunks().0[at]) as usize;
        Ok(start(0)..start(1))
    }

    fn values(&self) -> &[Coding] {
        &self.codings[self.key_columns..]
    }
}

/// The bytes that these columns take at the start of `record`.
#[inline]
fn len_of(codings: &[Coding], record: &[u8]) -> usize {
    let mut rest = record;
    codings.iter().for_each(|coding| _ = coding.take(&mut rest));
    record.len() - rest.len()
}
