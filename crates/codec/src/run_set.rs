//! The reducer's fast path: runs by their heads, to be put in order first and decoded afterwards.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use xorcast_model::Blob;
use xorcast_model::engine::Result;

use crate::Decoded;
use crate::arrays::{Rows, batch_of, project};
use crate::bits::prefetch;
use crate::chunk::{SORT_BYTES_MAX, read_runs};
use crate::cut::cut_by;
use crate::lane::{Kind, Lane};
use crate::layout::{Layout, Role};
use crate::merge::Merger;
use crate::reader::Frames;
use crate::runs::{Runs, mask};
use crate::spelling::Spelling;

const RECUT_BYTES_MAX: usize = SORT_BYTES_MAX / 4;
const RUN_BYTES: usize = 64;
const COPIED_BYTES_PER_RUN_MAX: usize = 16;
/// Series can be read as sparse runs are, but a sparse row that is cut as a series becomes a run by itself.
const SPARSE_ROW_WEIGHT: usize = 8;

/// Runs of 1 to 256 rows, in no order, held in memory but still compressed.
///
/// In each run the [`constant`](Self::constant) columns are constant, and [`time`](Self::time) is within one minute
/// or is NULL throughout. Frames that were cut in another way are cut anew. A series may have several runs a minute.
pub struct RunSet {
    frames: Vec<Runs>,
    places: Vec<Place>,
    heads: RecordBatch,
    constant: Vec<usize>,
    time: Option<usize>,
    varying: Vec<bool>,
    copied_bytes: usize,
}

#[derive(Clone, Copy)]
struct Place {
    frame: u32,
    /// A frame's runs, of which there are several only if they are flat rows.
    start: u32,
    len: u16,
    rows: u16,
}

impl RunSet {
    /// One input's streams, with the constant and time columns that most of their rows already have.
    ///
    /// Gives up once it has met more than `runs_max` runs, each of which takes about 64 bytes beside the blobs. A row
    /// that is in no series counts as a run. If the blobs are small beside that limit, they are copied, for speed.
    pub fn read(input: usize, schema: &SchemaRef, blobs: &[Blob], runs_max: usize) -> Result<Option<Self>> {
        let bytes: usize = blobs.iter().map(Blob::len).sum();
        let is_copied = bytes / COPIED_BYTES_PER_RUN_MAX <= runs_max;
        let (mut frames, mut count, mut text_bytes) = (Merger::default(), 0, 0);
        for runs in Frames::new(input, Kind::all(schema), blobs.to_vec()) {
            let runs = runs?;
            count += runs.len();
            // Heads are held decoded, however well they compress.
            text_bytes += runs.heads.iter().map(|head| head.bytes.len()).sum::<usize>();
            if count.max(text_bytes / RUN_BYTES) > runs_max {
                return Ok(None);
            }
            if is_copied { frames.add(runs) } else { frames.add_whole(runs) }
        }
        let set = Self::collect(schema, frames.finish(), &vec![true; schema.fields().len()], runs_max)?;
        Ok(set.map(|set| Self { copied_bytes: if is_copied { bytes } else { 0 }, ..set }))
    }

    /// The same for some `columns` of a few chunks, in one set for each way that they were cut. The other columns are
    /// neither constant nor decoded.
    pub fn from_chunks_as_cut(schema: &SchemaRef, chunks: &[Bytes], columns: &[usize]) -> Result<Vec<Self>> {
        project(schema, columns)?;
        let (kinds, mut sets) = (Kind::all(schema), BTreeMap::<_, Merger>::new());
        let wanted = mask(kinds.len(), columns.iter().copied());
        for chunk in chunks {
            let runs = read_runs(&kinds, chunk, &wanted)?;
            sets.entry(cut_of(&runs.layout, &wanted)).or_default().add(runs);
        }
        let collect =
            |frames: Merger| Ok(Self::collect(schema, frames.finish(), &wanted, usize::MAX)?.expect("no limit"));
        sets.into_values().map(collect).collect()
    }

    fn collect(schema: &SchemaRef, source: Vec<Runs>, wanted: &[bool], runs_max: usize) -> Result<Option<Self>> {
        let (constant, time) = commonest_cut(&source, wanted)?;
        let head_columns: Vec<usize> = constant.iter().copied().chain(time).collect();
        let head_schema = project(schema, &head_columns)?;
        let kinds = Kind::all(schema);
        let varying: Vec<bool> = (0..kinds.len()).map(|column| wanted[column] && !constant.contains(&column)).collect();
        let (mut frames, mut places, mut heads) = (Vec::new(), Vec::new(), Lane::many(head_columns.len()));
        let mut admit = |mut runs: Runs| -> Result<usize> {
            for (lane, &column) in heads.iter_mut().zip(&head_columns) {
                runs.decode_heads(column, 0..runs.len(), lane)?;
            }
            let mut start = 0;
            while start < runs.len() {
                let len = if head_columns.is_empty() { runs.stride(start).len() } else { 1 };
                let rows = (len * runs.rows(start)?) as u16;
                places.push(Place { frame: frames.len() as u32, start: start as u32, len: len as u16, rows });
                start += len;
            }
            let unused = runs.heads.iter_mut().zip(&varying).filter(|(_, varies)| !**varies);
            unused.for_each(|(head, _)| *head = Lane::default());
            frames.push(runs);
            Ok(places.len())
        };

        let (mut odd_rows, all) = (Rows::new(kinds.len()), vec![true; kinds.len()]);
        for runs in source {
            if suits(&runs.layout, &constant, time) {
                admit(runs)?;
                continue;
            }
            for run in 0..runs.len() {
                odd_rows.len += runs.decode_many(run..run + 1, &all, &mut odd_rows.lanes)?;
                if odd_rows.memory_bytes() >= RECUT_BYTES_MAX
                    && admit(cut_by(odd_rows.take(), &kinds, &constant, time))? > runs_max
                {
                    return Ok(None);
                }
            }
        }
        if odd_rows.len > 0 {
            admit(cut_by(odd_rows, &kinds, &constant, time))?;
        }
        if let Some((Kind::Time { units_per_second }, times)) = time.map(|time| kinds[time]).zip(heads.last_mut()) {
            let minute = 60 * units_per_second;
            times.values.iter_mut().for_each(|time| *time = time.div_euclid(minute).saturating_mul(minute));
        }
        Ok(Some(Self {
            heads: batch_of(head_schema, heads.iter(), places.len())?,
            frames,
            places,
            constant,
            time,
            varying,
            copied_bytes: 0,
        }))
    }

    /// Of the blobs, at most.
    pub fn copied_bytes(&self) -> usize {
        self.copied_bytes
    }

    pub fn constant(&self) -> &[usize] {
        &self.constant
    }

    pub fn time(&self) -> Option<usize> {
        self.time
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    #[inline]
    pub fn rows(&self, run: usize) -> usize {
        self.places[run].rows.into()
    }

    /// A row for each run: the `constant` columns in their order and then, with `time`, the start of the run's minute.
    pub fn heads(&self) -> &RecordBatch {
        &self.heads
    }

    /// The columns of [`heads`](Self::heads), which then has none and takes no memory.
    pub fn take_heads(&mut self) -> Vec<ArrayRef> {
        std::mem::replace(&mut self.heads, RecordBatch::new_empty(Schema::empty().into())).into_parts().1
    }

    /// Has a column of text that is not constant decode as numbers, if all runs spell it alike, and its spelling fits.
    pub fn keep_numbers(&mut self, column: usize, bytes_max: usize) -> Option<Spelling> {
        let templates_of = |runs: &Runs| runs.layout.columns[column].templates.clone();
        let templates = self.frames.first().and_then(templates_of).filter(|_| self.varying[column])?;
        self.frames
            .iter()
            .all(|runs| runs.layout.columns[column].templates.as_ref() == Some(&templates))
            .then_some(())?;
        let spelling = Spelling::new(templates, self.places.iter().map(|place| usize::from(place.rows)).sum());
        (spelling.bytes_max() <= bytes_max).then(|| {
            self.frames.iter_mut().for_each(|runs| runs.keep_numbers(|index| index == column));
            spelling
        })
    }

    /// Brings these runs into the cache.
    pub fn prefetch(&self, runs: impl Iterator<Item = usize>) {
        let places = runs.map(|run| self.places[run]);
        prefetch(places.map(|place| self.frames[place.frame as usize].body(place.start as usize)), usize::MAX);
    }

    /// Appends a run to `lanes`, one for each column of the schema, but for the `constant` ones. Returns its length.
    pub fn decode(&self, run: usize, lanes: &mut [Lane]) -> Result<usize> {
        assert_eq!(lanes.len(), self.varying.len(), "one lane for each column");
        let place = self.places[run];
        let start = place.start as usize;
        Ok(self.frames[place.frame as usize].decode_many(
            start..start + usize::from(place.len),
            &self.varying,
            lanes,
        )?)
    }
}

/// The constant columns and the time.
type Cut = (Vec<usize>, Option<usize>);

fn cut_of(layout: &Layout, wanted: &[bool]) -> Cut {
    let roles = || layout.columns.iter().map(|column| column.role).enumerate().filter(|&(column, _)| wanted[column]);
    let constant = roles().filter(|&(_, role)| role == Role::Head && !layout.is_flat);
    let time = roles().find(|(_, role)| matches!(role, Role::Clock(clock) if clock.period_seconds == 60));
    (constant.map(|(column, _)| column).collect(), time.map(|(column, _)| column))
}

/// The one that the most rows have, where a sparse row counts for more.
fn commonest_cut(frames: &[Runs], wanted: &[bool]) -> Result<Cut> {
    let mut votes = BTreeMap::<_, Vec<&Runs>>::new();
    frames.iter().for_each(|runs| votes.entry(cut_of(&runs.layout, wanted)).or_default().push(runs));
    if votes.len() < 2 {
        return Ok(votes.into_keys().next().unwrap_or_default());
    }
    let weight = |runs: &Runs| Ok(runs.row_count()? * if runs.layout.is_sparse() { SPARSE_ROW_WEIGHT } else { 1 });
    let rows = |(cut, frames): (Cut, Vec<&Runs>)| Ok((frames.into_iter().map(weight).sum::<Decoded<usize>>()?, cut));
    Ok(votes.into_iter().map(rows).collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or_default().1)
}

fn suits(layout: &Layout, constant: &[usize], time: Option<usize>) -> bool {
    let is_by_minute = |time: usize| match layout.columns[time].role {
        Role::Head => true,
        Role::Body | Role::Name => false,
        Role::Clock(clock) => clock.period_seconds == 60,
    };
    constant.iter().all(|&column| layout.columns[column].role == Role::Head) && time.is_none_or(is_by_minute)
}
