//! Map output: runs sorted by token, with an index of their pages.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use xorcast_model::engine::{EngineError, Mapped, Result, Token};
use xorcast_model::{Blob, Scratch};

use crate::arrays::{Rows, batch_of, project};
use crate::chunk::{SORT_BYTES_MAX, read_runs, slices};
use crate::cut::cut;
use crate::frame;
use crate::index::{Index, Page};
use crate::lane::{Kind, Lane};
use crate::layout::{Layout, Role};
use crate::record::{self, Record};
use crate::runs::{Runs, mask};

/// A box runs several maps at once, so each sorts less at a time than ingest does.
const MAP_SORT_BYTES_MAX: usize = SORT_BYTES_MAX / 2;
/// If tokens have this much on average, each gets a page, and a range with no rows never touches the blob.
const TOKEN_PAGE_BYTES_MIN: usize = 96;
/// Otherwise pages are this long, to keep the index small.
const SHARED_PAGE_BYTES: usize = 512;
/// The index stays in memory when its records do not. With a page for each token, it could be a seventh of their size.
const SPILLED_PAGES_MAX: usize = 1024;
const ZSTD_SAMPLE_BYTES: usize = 8 << 10;

/// How rows get their tokens.
pub struct Key<'a> {
    /// The columns that the key depends on.
    pub columns: &'a [usize],
    pub time_grain: Option<TimeGrain>,
    /// Given a batch of `columns`, in that order, gives a token for each row.
    pub tokens: &'a dyn Fn(&RecordBatch) -> Result<Vec<Token>>,
}

/// A promise that the key depends on this timestamp column only through its Unix time, divided by `seconds` and
/// rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeGrain {
    pub column: usize,
    pub seconds: i64,
}

impl Key<'_> {
    fn is_known_from_heads(&self, layout: &Layout) -> bool {
        self.columns.iter().all(|&column| match layout.columns[column].role {
            Role::Head => true,
            Role::Body => false,
            Role::Clock(clock) => {
                self.time_grain.is_some_and(|grain| grain.column == column && grain.seconds % clock.period_seconds == 0)
            }
        })
    }

    fn tokens_of(&self, batch: &RecordBatch) -> Result<Vec<Token>> {
        let tokens = (self.tokens)(batch)?;
        assert_eq!(tokens.len(), batch.num_rows(), "a key gives one token for each row");
        Ok(tokens)
    }
}

pub struct MapOutput {
    pub(crate) input: usize,
    pub(crate) layouts: Vec<Layout>,
    pub(crate) records: Blob,
    pub(crate) is_compressible: bool,
    pub(crate) index: Index,
}

impl MapOutput {
    /// Maps chunks as they are, but for dropping columns. Where a run's head settles its key, its body is only copied.
    pub fn from_chunks(
        input: usize,
        schema: &SchemaRef,
        chunks: &[Bytes],
        projection: &[usize],
        key: &Key<'_>,
        scratch: &Scratch,
    ) -> Result<Self> {
        let (key_schema, projected_kinds) = (project(schema, key.columns)?, Kind::all(&*project(schema, projection)?));
        let kinds = Kind::all(schema);
        let wanted = mask(kinds.len(), projection.iter().chain(key.columns).copied());
        let (mut whole, mut recut) = (Builder::default(), Builder::default());
        let mut heads = Rows::new(key.columns.len());
        let mut rows = Rows::new(kinds.len());
        for (index, chunk) in chunks.iter().enumerate() {
            let runs = read_runs(&kinds, chunk)?;
            if key.is_known_from_heads(&runs.layout) {
                for (lane, &column) in heads.lanes.iter_mut().zip(key.columns) {
                    runs.decode_heads(column, 0..runs.len(), lane)?;
                }
                heads.len += runs.len();
                whole.parts.push(runs.project(projection)?);
            } else {
                runs.decode_all(&wanted, &mut rows)?;
            }
            if rows.len > 0 && (index + 1 == chunks.len() || rows.memory_bytes() >= MAP_SORT_BYTES_MAX) {
                let rows = rows.take();
                let tokens = key.tokens_of(&rows.to_batch(schema, key.columns)?)?;
                recut.add(rows.project(projection), &projected_kinds, &tokens);
            }
        }
        if heads.len > 0 {
            whole.tokens = key.tokens_of(&batch_of(key_schema, heads.lanes.iter(), heads.len)?)?;
        }
        whole.parts.extend(recut.parts);
        whole.tokens.extend(recut.tokens);
        whole.finish(input, scratch)
    }

    /// Maps any rows. `tokens` has one for each row of each batch in turn.
    pub fn from_batches(
        input: usize,
        schema: &SchemaRef,
        batches: &[RecordBatch],
        mut tokens: &[Token],
        scratch: &Scratch,
    ) -> Result<Self> {
        assert_eq!(tokens.len(), batches.iter().map(RecordBatch::num_rows).sum::<usize>(), "one token for each row");
        let kinds = Kind::all(schema);
        let (mut builder, mut rows) = (Builder::default(), Rows::new(kinds.len()));
        for slice in batches.iter().flat_map(slices) {
            rows.append(schema, &slice)?;
            if rows.len == tokens.len() || rows.memory_bytes() >= MAP_SORT_BYTES_MAX {
                let (own, later) = tokens.split_at(rows.len);
                builder.add(rows.take(), &kinds, own);
                tokens = later;
            }
        }
        builder.finish(input, scratch)
    }
}

impl Mapped for MapOutput {
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()> {
        let bytes = self.records.read_all()?;
        // A frame packs each number of a head into about two bytes less than a record does.
        let savings: Vec<usize> = self.layouts.iter().map(|layout| layout.heads().count() * 2).collect();
        let mut records = Record::all(&bytes).peekable();
        let mut weight = 0;
        while let Some(record) = records.next() {
            let len = record.head_and_body.len();
            weight += len.saturating_sub(savings[record.layout]).max(len / 4).max(1) as u32;
            if records.peek().is_none_or(|next| next.token != record.token) {
                visit(record.token, std::mem::take(&mut weight));
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct Builder {
    parts: Vec<Runs>,
    /// One for each run of each part in turn.
    tokens: Vec<Token>,
}

impl Builder {
    fn add(&mut self, rows: Rows, kinds: &[Kind], tokens: &[Token]) {
        let cut = cut(rows, kinds, Some(tokens));
        self.tokens.extend(cut.members.iter().map(|&row| tokens[row as usize]));
        self.parts.push(cut.runs);
    }

    fn finish(self, input: usize, scratch: &Scratch) -> Result<MapOutput> {
        let mut layouts: Vec<Layout> = Vec::new();
        // For each run: its layout, its part and its place there.
        let mut places = Vec::with_capacity(self.tokens.len());
        for (part, runs) in self.parts.iter().enumerate() {
            let layout = layouts.iter().position(|layout| *layout == runs.layout).unwrap_or_else(|| {
                layouts.push(runs.layout.clone());
                layouts.len() - 1
            });
            places.extend((0..runs.len() as u32).map(|run| (layout as u32, part as u32, run)));
        }
        let mut order: Vec<u64> =
            (0..).zip(&self.tokens).map(|(place, &token)| u64::from(token) << 32 | place).collect();
        order.sort_unstable();
        let by_token = || order.chunk_by(|a, b| a >> 32 == b >> 32);

        let heads_bytes = |runs: &Runs| runs.heads.iter().map(Lane::memory_bytes).sum::<usize>();
        let bytes: usize = self.parts.iter().map(|runs| runs.bodies.len() + heads_bytes(runs)).sum();
        let page_bytes = if by_token().count() * TOKEN_PAGE_BYTES_MIN <= bytes { 0 } else { SHARED_PAGE_BYTES };
        let (mut records, mut head) = (Vec::with_capacity(bytes + 8 * order.len()), Vec::new());
        let mut pages: Vec<Page> = Vec::new();
        for entries in by_token() {
            let token = (entries[0] >> 32) as Token;
            match pages.last_mut() {
                Some(page) if records.len() - (page.offset as usize) < page_bytes => page.last = token,
                _ => pages.push(Page { first: token, last: token, offset: records.len() as u32 }),
            }
            for &entry in entries {
                let (layout, part, run) = places[entry as u32 as usize];
                record::write(
                    &mut records,
                    &mut head,
                    token,
                    layout as usize,
                    &self.parts[part as usize],
                    run as usize,
                );
            }
        }
        let len = u32::try_from(records.len()).map_err(|_| EngineError::Query("one map gave over 4 GiB".into()))?;
        records.shrink_to_fit();
        let is_compressible = layouts.iter().any(Layout::has_text) && is_compressible(&records);
        let records = scratch.keep(records)?;
        if records.in_memory().is_none() && pages.len() > SPILLED_PAGES_MAX {
            let join = |pages: &[Page]| Page { last: pages[pages.len() - 1].last, ..pages[0] };
            pages = pages.chunks(pages.len().div_ceil(SPILLED_PAGES_MAX)).map(join).collect();
        }
        Ok(MapOutput { input, layouts, is_compressible, records, index: Index::new(pages, len) })
    }
}

/// Every holder compresses each stream anew, which costs more time than the link saves unless a fifth goes.
fn is_compressible(records: &[u8]) -> bool {
    let sample = &records[records.len().saturating_sub(ZSTD_SAMPLE_BYTES) / 2..];
    let sample = &sample[..sample.len().min(ZSTD_SAMPLE_BYTES)];
    frame::compress(sample).len() * 5 <= sample.len() * 4
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringArray};
    use xorcast_model::MemoryBudget;
    use xorcast_model::engine::TokenRange;

    use super::*;
    use crate::write_stream;

    #[test]
    fn a_large_output_on_disk_has_long_pages_and_gives_the_same_streams() {
        let tokens: Vec<Token> = (0..10_000).map(|row| row * 1000).collect();
        let text: ArrayRef = Arc::new(StringArray::from_iter_values(tokens.iter().map(|it| format!("{it:x<200}."))));
        let rows = [RecordBatch::try_from_iter([("text", text)]).unwrap()];
        let [in_memory, spilled] = [usize::MAX, 0].map(|budget| {
            let scratch = Scratch::new(MemoryBudget::new(budget), std::env::temp_dir());
            MapOutput::from_batches(0, &rows[0].schema(), &rows, &tokens, &scratch).unwrap()
        });
        let range = |first, last| TokenRange { first, last };
        assert!(spilled.index.span(range(5000, 5000)).len() > 2 * in_memory.index.span(range(5000, 5000)).len());
        for first in (0..10_000_000).step_by(99_500) {
            let ranges = [range(first, first + 1000), range(first + 2500, first + 30_000)];
            let streams = [&in_memory, &spilled].map(|output| {
                let mut stream = Vec::new();
                write_stream(&[output], &ranges, &mut stream).unwrap();
                stream
            });
            assert!(!streams[0].is_empty() && streams[0] == streams[1]);
        }
    }
}
