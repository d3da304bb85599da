//! The stored format: a check on the schema, and one frame.

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use xorcast_model::engine::{EngineError, Result, Sink};

use crate::arrays::{Rows, batch_of, project};
use crate::cut::{Cut, cut, cut_intake, cut_result};
use crate::frame::{self, Header};
use crate::intake::Intake;
use crate::lane::{Kind, Lane};
use crate::layout::{Layout, TimeGrain, Version};
use crate::pile::Pile;
use crate::runs::{RUN_ROWS_MAX, Runs, mask};
use crate::{Damaged, ensure};

/// Rows are sorted this many bytes at a time, unless memory is scarce.
pub const SORT_BYTES_MAX: usize = 64 << 20;
/// Series that pack this well are sorted in half the memory, so twice as many of their rows are taken.
const PACKED_RATIO_MIN: usize = 3;
/// Several results are written at once, and their rows come mostly key by key.
const RESULT_SORT_BYTES_MAX: usize = 8 << 20;
/// What a chunk has on average, unless its rows are wide.
const CHUNK_ROWS: usize = 4_000;
const CHUNK_BYTES: usize = 32 << 10;
/// No chunk has more, whatever the lengths of its runs.
pub(crate) const CHUNK_ROWS_MAX: usize = 2 * CHUNK_ROWS;
const CHUNK_BYTES_MAX: usize = 2 * CHUNK_BYTES;
/// Batches are taken in slices, so that a large one does not overrun [`SORT_BYTES_MAX`] by much.
pub(crate) const SLICE_ROWS: usize = 8_192;

/// Turns batches into chunks, each a fair sample of the series near it. The same batches give the same bytes.
pub struct ChunkWriter {
    schema: SchemaRef,
    kinds: Vec<Kind>,
    rows: Intake,
    sort_bytes_max: usize,
    /// These rows may come to twice that.
    is_stretched: bool,
    pile: Option<Pile>,
}

impl ChunkWriter {
    pub fn new(schema: SchemaRef) -> Self {
        Self::sorting(schema, SORT_BYTES_MAX)
    }

    /// For a file. It may hold twice these bytes: one sort, and a pile of earlier ones. The chunks of a larger file depend on them.
    pub fn sorting(schema: SchemaRef, sort_bytes_max: usize) -> Self {
        Self { sort_bytes_max, pile: Some(Pile::default()), ..Self::for_result(schema) }
    }

    /// For a query's rows. It holds 8 MiB.
    pub fn for_result(schema: SchemaRef) -> Self {
        let kinds = Kind::all(&schema);
        Self {
            schema,
            rows: Intake::new(&kinds),
            kinds,
            sort_bytes_max: RESULT_SORT_BYTES_MAX,
            is_stretched: false,
            pile: None,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.rows.bytes() + self.pile.as_ref().map_or(0, Pile::bytes)
    }

    pub fn push(&mut self, batch: &RecordBatch, chunks: Sink<'_>) -> Result<()> {
        for slice in slices(batch) {
            self.rows.append(&self.schema, &slice)?;
            if self.rows.bytes() < self.sort_bytes_max << usize::from(self.is_stretched) {
                continue;
            }
            self.is_stretched = !self.is_stretched
                && self.pile.is_some()
                && self.rows.packed_bytes() * PACKED_RATIO_MIN <= self.rows.bytes()
                && self.rows.has_series(&self.kinds);
            if !self.is_stretched {
                self.sort(false, chunks)?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self, chunks: Sink<'_>) -> Result<()> {
        if !self.rows.is_empty() {
            self.sort(true, chunks)?;
        }
        self.merge(chunks)
    }

    fn sort(&mut self, is_last: bool, chunks: Sink<'_>) -> Result<()> {
        let (rows, kinds) = (std::mem::replace(&mut self.rows, Intake::new(&self.kinds)), &self.kinds);
        let Some(pile) = &mut self.pile else { return deal(kinds, &cut_result(rows, kinds), chunks) };
        if pile.bytes() > 0 {
            pile.add_rows(kinds, rows)?;
        } else {
            for Cut { runs, is_crowded, .. } in cut_intake(rows, kinds) {
                if is_last || !is_crowded { deal(kinds, &runs, chunks)? } else { pile.add(kinds, &runs)? }
            }
        }
        // A series that spans two piles pays for its run twice.
        if pile.bytes() >= self.sort_bytes_max { self.merge(chunks) } else { Ok(()) }
    }

    fn merge(&mut self, chunks: Sink<'_>) -> Result<()> {
        let Self { kinds, pile: Some(pile), sort_bytes_max, .. } = self else { return Ok(()) };
        pile.drain(kinds, *sort_bytes_max, |rows| deal_each(kinds, cut(rows, kinds, None), chunks))
    }
}

pub(crate) fn deal_each(kinds: &[Kind], cuts: Vec<Cut>, chunks: Sink<'_>) -> Result<()> {
    cuts.into_iter().try_for_each(|cut| deal(kinds, &cut.runs, chunks))
}

pub(crate) fn deal(kinds: &[Kind], runs: &Runs, chunks: Sink<'_>) -> Result<()> {
    let rows = runs.row_count()?;
    let bytes = runs.bodies.len() + runs.heads.iter().map(|head| head.bytes.len() + 2 * head.len()).sum::<usize>();
    let hands = rows.div_ceil(CHUNK_ROWS).max(bytes.div_ceil(CHUNK_BYTES)).min(runs.len());
    for hand in 0..hands {
        // Flat rows keep their order, which is all that they have to compress by.
        let dealt: Vec<usize> = match runs.layout.is_flat {
            true => (hand * rows / hands..(hand + 1) * rows / hands).collect(),
            false => (hand..runs.len()).step_by(hands).collect(),
        };
        let mut rest = dealt.as_slice();
        while !rest.is_empty() {
            let (own, later) = rest.split_at(fitting(runs, rest)?);
            chunks(chunk_of(kinds, runs, own, true))?;
            rest = later;
        }
    }
    Ok(())
}

pub(crate) fn slices(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows).step_by(SLICE_ROWS).map(move |start| batch.slice(start, SLICE_ROWS.min(rows - start)))
}

/// How many of `dealt` one chunk can take: at least one.
fn fitting(runs: &Runs, dealt: &[usize]) -> Result<usize> {
    let texts: Vec<&Lane> = runs.heads.iter().filter(|head| !head.bytes.is_empty()).collect();
    let (mut rows, mut bytes) = (0, 0);
    for (taken, &run) in dealt.iter().enumerate() {
        if rows + RUN_ROWS_MAX > CHUNK_ROWS_MAX || bytes >= CHUNK_BYTES_MAX {
            return Ok(taken);
        }
        rows += runs.rows(run)?;
        bytes += runs.body(run).len() + texts.iter().map(|head| head.bytes_at(run).len()).sum::<usize>();
    }
    Ok(dealt.len())
}

fn schema_check(kinds: &[Kind]) -> [u8; 2] {
    (xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(kinds.iter().map(|kind| kind.code()))) as u16).to_le_bytes()
}

/// Those of the schema's columns that the chunk has.
pub(crate) fn stored_kinds(schema: &Schema, chunk: &[u8]) -> Option<Vec<Kind>> {
    let mut kinds = Kind::all(schema);
    kinds.truncate(width(&kinds, chunk.first_chunk()?)?);
    Some(kinds)
}

/// Whether its version is that of sparse runs, which flat rows have too.
pub(crate) fn is_sparse(chunk: &[u8]) -> bool {
    let header = chunk.split_first_chunk::<2>().and_then(|(_, frame)| Header::read(frame, frame.len()).ok());
    header.is_some_and(|header| header.version == Version::Sparse)
}

pub(crate) fn chunk_of(kinds: &[Kind], runs: &Runs, own: &[usize], try_zstd: bool) -> Bytes {
    let mut heads = Lane::many(kinds.len());
    for (index, column) in runs.layout.heads() {
        heads[index].gather(column.stored_kind(), &runs.heads[index], own.iter().copied());
    }
    write_chunk(kinds, &runs.layout, &heads, own.iter().map(|&run| runs.body(run)), try_zstd)
}

pub(crate) fn write_chunk<'a>(
    kinds: &[Kind],
    layout: &Layout,
    heads: &[Lane],
    bodies: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
    try_zstd: bool,
) -> Bytes {
    let mut chunk = schema_check(kinds).to_vec();
    frame::write(0, layout, heads, bodies, try_zstd, &mut chunk);
    chunk.shrink_to_fit();
    chunk.into()
}

pub(crate) fn read_runs(kinds: &[Kind], chunk: &Bytes, wanted: &[bool]) -> Result<Runs> {
    within_bounds(read_heads(kinds, chunk, wanted)?)
}

pub(crate) fn within_bounds(runs: Runs) -> Result<Runs> {
    ensure(runs.row_count()? <= CHUNK_ROWS_MAX)?;
    Ok(runs)
}

/// Does not look at the bodies, so it sets no bound on what they decode to.
pub(crate) fn read_heads(kinds: &[Kind], chunk: &Bytes, wanted: &[bool]) -> Result<Runs> {
    let (check, frame) = chunk.split_first_chunk().ok_or(Damaged)?;
    let header = Header::read(frame, frame.len())?;
    let (own, added) = kinds.split_at(
        width(kinds, check).ok_or_else(|| EngineError::Local("a chunk was written with other columns".into()))?,
    );
    ensure(header.payload.end == frame.len())?;
    let mut runs = header.read_runs(chunk.slice_ref(&frame[header.payload.clone()]), own, |column| wanted[column])?;
    for &kind in added {
        let mut nulls = Lane::default();
        (0..runs.len()).for_each(|_| nulls.push_null(kind));
        runs.heads.push(nulls);
        runs.layout.columns.push(crate::layout::Column { kind, role: crate::layout::Role::Head, templates: None });
    }
    Ok(runs)
}

/// How many of these columns a chunk has. Those that its table has gained since it was written read as NULL.
fn width(kinds: &[Kind], check: &[u8; 2]) -> Option<usize> {
    (kinds.len().min(1)..=kinds.len()).rev().find(|&width| schema_check(&kinds[..width]) == *check)
}

/// Refuses columns, from `old_width` on, with which a chunk's check would no longer tell how many it has.
pub fn check_widening(schema: &Schema, old_width: usize) -> Result<()> {
    let kinds = Kind::all(schema);
    match (old_width..kinds.len()).find(|&last| width(&kinds[..last], &schema_check(&kinds[..=last])).is_some()) {
        None => Ok(()),
        Some(last) => Err(EngineError::Invalid(format!(
            "by a rare chance, rows stored with column {:?} could not be told from older ones: give it another type, or \
             add a column of another type first",
            schema.field(last).name()
        ))),
    }
}

/// About the bytes that these chunks take while their runs are read. Text and flat rows take many times what is stored.
pub fn opened_len(schema: &Schema, chunks: &[Bytes]) -> usize {
    let kinds = Kind::all(schema);
    let opened = |chunk: &Bytes| {
        let (check, frame) = chunk.split_first_chunk()?;
        frame::opened_len(frame, &kinds[..width(&kinds, check)?])
    };
    chunks.iter().map(|chunk| opened(chunk).unwrap_or(chunk.len())).sum()
}

pub fn count_rows(schema: &Schema, chunk: &Bytes) -> Result<usize> {
    let kinds = Kind::all(schema);
    Ok(read_heads(&kinds, chunk, &vec![false; kinds.len()])?.row_count()?)
}

/// The listed columns of a chunk that was written with this schema.
pub fn read_chunk(schema: &SchemaRef, chunk: &[u8], projection: &[usize]) -> Result<RecordBatch> {
    read_chunks(schema, &mut std::iter::once(Ok(Bytes::copy_from_slice(chunk))), projection)
}

/// Takes chunks until they make a batch that is worth its overhead. A standing job's results are a few rows each.
pub fn read_chunks(
    schema: &SchemaRef,
    chunks: &mut impl Iterator<Item = std::io::Result<Bytes>>,
    projection: &[usize],
) -> Result<RecordBatch> {
    const ROWS_WANTED: usize = 1024;
    const DECODED_BYTES_WANTED: usize = 1 << 20;
    project(schema, projection)?;
    let kinds = Kind::all(schema);
    let (mut rows, mut bytes) = (Rows::new(kinds.len()), 0);
    let wanted = mask(kinds.len(), projection.iter().copied());
    while rows.len < ROWS_WANTED
        && bytes < ROWS_WANTED * 64
        && rows.memory_bytes() < DECODED_BYTES_WANTED
        && let Some(chunk) = chunks.next().transpose()?
    {
        read_runs(&kinds, &chunk, &wanted)?.decode_all(&wanted, &mut rows)?;
        bytes += chunk.len();
    }
    rows.to_batch(schema, projection)
}

/// The columns that a test or a key depends on.
pub struct HeadColumns {
    pub columns: Vec<usize>,
    pub time_grain: Option<TimeGrain>,
}

/// The chunk without the runs that fail any of the tests that their heads can settle, if it has others. `passes` is
/// given a test's number, and a batch of its columns with a row for each run. Flat rows are left as they are.
pub fn retain_runs(
    schema: &SchemaRef,
    chunk: &Bytes,
    tests: &[&HeadColumns],
    passes: &dyn Fn(usize, &RecordBatch) -> Result<BooleanArray>,
) -> Result<Option<Bytes>> {
    let kinds = Kind::all(schema);
    let runs = read_heads(&kinds, chunk, &vec![false; kinds.len()])?;
    let mut kept = Vec::from_iter(0..runs.len());
    for (number, HeadColumns { columns, time_grain }) in tests.iter().enumerate() {
        if runs.layout.is_flat || !runs.layout.settles(columns, *time_grain) {
            continue;
        }
        let mut lanes = Lane::many(columns.len());
        lanes.iter_mut().zip(columns).try_for_each(|(lane, &column)| runs.decode_heads(column, 0..runs.len(), lane))?;
        let verdicts = passes(number, &batch_of(project(schema, columns)?, lanes.iter(), runs.len())?)?;
        kept.retain(|&run| verdicts.is_valid(run) && verdicts.value(run));
    }
    Ok(match kept.len() {
        0 => None,
        all if all == runs.len() => Some(chunk.clone()),
        _ => Some(chunk_of(&kinds, &runs, &kept, false)),
    })
}
