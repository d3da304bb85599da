//! Map output: runs sorted by token, with an index of their pages.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use xorcast_model::engine::{EngineError, Mapped, Result, Token};
use xorcast_model::{Blob, Reservation, Scratch};

use crate::arrays::{Rows, project};
use crate::chunk::{SORT_BYTES_MAX, read_heads, read_runs, slices, within_bounds};
use crate::cut::cut;
use crate::frame;
use crate::index::{Index, Page, Presence};
use crate::keys::KeyHeads;
use crate::lane::Kind;
use crate::layout::{Role, TimeGrain};
use crate::record::{Field, Format, Formats, PADDING_BYTES, Pile};
use crate::runs::{Runs, mask};

/// A box runs several maps at once, so each sorts less at a time than ingest does.
const MAP_SORT_BYTES_MAX: usize = SORT_BYTES_MAX / 2;
/// If tokens have this much on average, each gets a page, and a range with no rows never touches the blob.
const TOKEN_PAGE_BYTES_MIN: usize = 96;
/// Otherwise pages are this long, to keep the index small.
const SHARED_PAGE_BYTES: usize = 512;
/// The index stays in memory when its records do not. With a page for each token, it could be a seventh of their size.
const SPILLED_PAGES_MAX: usize = 1024;
/// Compressing is slow, so the sample is a 128th of the records, within these bounds. Their streams are as short.
const ZSTD_SAMPLE_BYTES: [usize; 2] = [2 << 10, 8 << 10];

/// How rows get their tokens.
pub struct Key<'a> {
    /// The columns that the key depends on.
    pub columns: &'a [usize],
    pub time_grain: Option<TimeGrain>,
    /// Given a batch of `columns`, in that order, gives a token for each row.
    pub tokens: &'a dyn Fn(&RecordBatch) -> Result<Vec<Token>>,
}

impl Key<'_> {
    pub(crate) fn tokens_of(&self, batch: &RecordBatch) -> Result<Vec<Token>> {
        let tokens = (self.tokens)(batch)?;
        assert_eq!(tokens.len(), batch.num_rows(), "a key gives one token for each row");
        Ok(tokens)
    }
}

pub struct MapOutput {
    pub(crate) input: usize,
    pub(crate) formats: Formats,
    pub(crate) records: Blob,
    pub(crate) is_compressible: bool,
    pub(crate) index: Index,
    bytes: usize,
    /// For the bodies that lie apart.
    _reservation: Option<Reservation>,
}

impl MapOutput {
    /// Whether [`Self::from_chunks`] would only copy the bodies of this chunk's runs.
    pub fn copies(schema: &SchemaRef, chunk: &Bytes, columns: &[usize], time_grain: Option<TimeGrain>) -> Result<bool> {
        let kinds = Kind::all(schema);
        Ok(read_heads(&kinds, chunk, &mask(kinds.len(), columns.iter().copied()))?.layout.settles(columns, time_grain))
    }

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
        let (mut builder, mut rows) = (Builder::default(), Rows::new(kinds.len()));
        // For each chunk whose runs stay whole: where their keys are, how many they are, and their pile.
        let (mut keys, mut whole, mut odd) = (Vec::<KeyHeads>::new(), Vec::with_capacity(chunks.len()), Vec::new());
        for chunk in chunks {
            let mut runs = read_heads(&kinds, chunk, &wanted)?;
            // A key with the name in it leaves no runs worth cutting.
            if key.columns.iter().any(|&column| runs.layout.columns[column].role == Role::Name) {
                runs = within_bounds(runs)?.flatten(&wanted)?;
            }
            if !runs.layout.settles(key.columns, key.time_grain) {
                odd.push(chunk);
                continue;
            }
            let alike = keys.iter().position(|it| it.suits(&runs, key.columns));
            match alike {
                Some(alike) => keys[alike].add(&runs, key.columns),
                None => keys.push(KeyHeads::new(&runs, key.columns, if keys.is_empty() { chunks.len() } else { 1 })),
            }
            whole.push((alike.unwrap_or(keys.len() - 1), runs.len(), builder.pile(runs.project(projection)?)));
            // Chunks are alike as a rule, and a lane that grows is copied under the heap's lock.
            if whole.len() == 1 {
                builder.piles[0].heads.iter_mut().for_each(|lane| lane.reserve_times(chunks.len() - 1));
            }
        }
        let tokens = keys.into_iter().map(|it| it.into_tokens(key, &key_schema)).collect::<Result<Vec<_>>>()?;
        let mut tokens = Vec::from_iter(tokens.iter().map(Vec::as_slice));
        for (keys, count, pile) in whole {
            builder.piles[pile].tokens.extend(tokens[keys].split_off(..count).expect("one for each run"));
        }
        for (index, chunk) in odd.iter().enumerate() {
            read_runs(&kinds, chunk, &wanted)?.decode_all(&wanted, &mut rows)?;
            if index + 1 == odd.len() || rows.memory_bytes() >= MAP_SORT_BYTES_MAX {
                let rows = rows.take();
                let tokens = key.tokens_of(&rows.to_batch(schema, key.columns)?)?;
                builder.add(rows.project(projection), &projected_kinds, &tokens);
            }
        }
        builder.finish(input, scratch)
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

    /// The same on every box that mapped the same rows.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Mapped for MapOutput {
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()> {
        for (page, bytes) in self.index.pages() {
            if page.first == page.last {
                visit(page.first, page.weight);
                continue;
            }
            // One read serves all the pages that follow.
            let rest = self.records.read(bytes.start..self.records.len())?;
            let mut records = self.formats.read(&rest, rest.len() - PADDING_BYTES).peekable();
            let mut weight = 0;
            while let Some(record) = records.next() {
                weight += record.weight() as u32;
                if records.peek().is_none_or(|next| next.token != record.token) {
                    visit(record.token, std::mem::take(&mut weight));
                }
            }
            break;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Builder {
    piles: Vec<Pile>,
}

impl Builder {
    /// Says which pile the runs went to. It then lacks their tokens.
    fn pile(&mut self, runs: Runs) -> usize {
        let pile = self.piles.iter().position(|pile| pile.layout == runs.layout).unwrap_or_else(|| {
            self.piles.push(Pile::new(runs.layout.clone()));
            self.piles.len() - 1
        });
        self.piles[pile].add(runs);
        pile
    }

    fn add(&mut self, rows: Rows, kinds: &[Kind], tokens: &[Token]) {
        for cut in cut(rows, kinds, Some(tokens)) {
            let pile = self.pile(cut.runs);
            self.piles[pile].tokens.extend(cut.members.iter().map(|&row| tokens[row as usize]));
        }
    }

    fn finish(self, input: usize, scratch: &Scratch) -> Result<MapOutput> {
        let (number, fields_start) = Field::of_formats(self.piles.len());
        let tail_lens = Vec::from_iter(self.piles.iter().map(Pile::tail_lens));
        let piles = || self.piles.iter().zip(&tail_lens);
        let tail_bytes = tail_lens.iter().flatten().map(|&len| len as usize).sum();
        // Text is judged by a sample of whole records, which must be the same on every box.
        let may_lie_apart = self.piles.iter().all(|pile| !pile.layout.has_text() && !pile.layout.is_flat);
        let reservation = may_lie_apart.then(|| scratch.budget().try_reserve(tail_bytes)).flatten();
        let apart_bytes = reservation.as_ref().map(|_| tail_bytes);
        let formats =
            Vec::from_iter(piles().map(|(pile, lens)| Format::fitting(pile, lens, fields_start, apart_bytes)));

        // For each run of each pile in turn.
        let (mut places, mut order, mut bytes) = (Vec::new(), Vec::new(), tail_bytes);
        for ((pile, lens), format) in piles().zip(&formats) {
            order.extend(pile.tokens.iter().zip(places.len() as u64..).map(|(&token, at)| u64::from(token) << 32 | at));
            places.extend(lens.iter().map(|&len| (format.record_bytes(len), format.head_weight + len)));
            bytes += lens.len() * format.head_bytes;
        }
        let len = places.iter().map(|&(len, _)| len as usize).sum::<usize>();
        // The bound has room for the places of bodies that lie apart, so that it is the same on every box.
        if bytes + places.len() * size_of::<u32>() > u32::MAX as usize {
            return Err(EngineError::Query("one map gave over 4 GiB".into()));
        }
        let (mut pages, presence) = lay_out(order, &mut places, len as u32, bytes);
        let starts = Vec::from_iter(places.into_iter().map(|(start, _)| start));

        let (mut records, mut starts) = (vec![0; len + PADDING_BYTES], &starts[..]);
        let mut bodies = Vec::with_capacity(apart_bytes.unwrap_or(0));
        for (index, ((pile, lens), format)) in piles().zip(&formats).enumerate() {
            let starts = starts.split_off(..lens.len()).expect("one for each run");
            format.write(pile, lens, (number, index), starts, &mut records, &mut bodies);
        }
        let is_compressible = formats.iter().any(|format| format.layout.has_text()) && is_compressible(&records);
        let records = scratch.keep(records)?;
        if records.in_memory().is_none() && pages.len() > SPILLED_PAGES_MAX {
            let join = |pages: &[Page]| Page { last: pages[pages.len() - 1].last, ..pages[0] };
            pages = pages.chunks(pages.len().div_ceil(SPILLED_PAGES_MAX)).map(join).collect();
        }
        let formats = Formats { number, each: formats, bodies };
        Ok(MapOutput {
            input,
            formats,
            is_compressible,
            records,
            index: Index::new(pages, len as u32, presence),
            bytes,
            _reservation: reservation,
        })
    }
}

/// Puts records in the order of their tokens. `places` has each one's length, which becomes its start, and its weight.
/// Each of `order` is a token above its record's place there. The records take `len`, and with their bodies `bytes`.
fn lay_out(order: Vec<u64>, places: &mut [(u32, u32)], len: u32, bytes: usize) -> (Vec<Page>, Presence) {
    let order = sorted_by_upper_half(order);
    let tokens = order.windows(2).filter(|pair| pair[0] >> 32 != pair[1] >> 32).count() + 1;
    let presence = Presence::new(order.iter().map(|entry| (entry >> 32) as Token), tokens, bytes);
    let page_bytes =
        if tokens * TOKEN_PAGE_BYTES_MIN <= bytes { 0 } else { SHARED_PAGE_BYTES * len as usize / bytes.max(1) };
    // Whether a run starts a page is a toss-up, so the next page is always written and only sometimes kept.
    let mut pages = vec![Page::default(); tokens.min(len as usize / page_bytes.max(1) + 1) + 1];
    let (mut count, mut offset, mut full_at, mut last) = (0, 0, 0, u64::MAX);
    for entry in order {
        let token = (entry >> 32) as Token;
        let starts_page = (entry >> 32 != last) & (offset as usize >= full_at);
        pages[count] = Page { first: token, last: token, offset, weight: 0 };
        count += usize::from(starts_page);
        full_at = std::hint::select_unpredictable(starts_page, offset as usize + page_bytes, full_at);
        pages[count - 1].last = token;
        last = entry >> 32;
        let (place, weight) = &mut places[entry as u32 as usize];
        pages[count - 1].weight += *weight;
        offset += std::mem::replace(place, offset);
    }
    pages.truncate(count);
    (pages, presence)
}

/// A stable radix sort. Tokens are in no order, so a sort by comparisons would guess half its branches wrongly.
fn sorted_by_upper_half(mut entries: Vec<u64>) -> Vec<u64> {
    const SHIFTS: [u32; 3] = [32, 43, 54];
    const DIGITS: usize = 1 << 11;
    let digit = |entry: u64, shift: u32| (entry >> shift) as usize % DIGITS;
    let (mut counts, mut sorted) = ([[0_u32; DIGITS]; SHIFTS.len()], vec![0; entries.len()]);
    for &entry in &entries {
        counts.iter_mut().zip(SHIFTS).for_each(|(counts, shift)| counts[digit(entry, shift)] += 1);
    }
    for (next, shift) in counts.iter_mut().zip(SHIFTS) {
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &entry in &entries {
            let next = &mut next[digit(entry, shift)];
            sorted[*next as usize] = entry;
            *next += 1;
        }
        std::mem::swap(&mut entries, &mut sorted);
    }
    entries
}

/// Every holder compresses each stream anew, which costs more time than the link saves unless a fifth goes.
fn is_compressible(records: &[u8]) -> bool {
    let len = (records.len() / 128).clamp(ZSTD_SAMPLE_BYTES[0], ZSTD_SAMPLE_BYTES[1]).min(records.len());
    let sample = &records[(records.len() - len) / 2..][..len];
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
