//! The reducer's fast path: runs by their heads, to be put in order first and decoded afterwards.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use xorcast_model::Blob;
use xorcast_model::engine::Result;

use crate::arrays::{Rows, batch_of, project};
use crate::bits::prefetch;
use crate::chunk::{SORT_BYTES_MAX, read_runs};
use crate::cut::cut_by;
use crate::lane::{Kind, Lane};
use crate::layout::{Layout, Role};
use crate::reader::Frames;
use crate::runs::{Runs, mask};

const RECUT_BYTES_MAX: usize = SORT_BYTES_MAX / 4;

/// Runs of 1 to 256 rows, in no order, held in memory but still compressed.
///
/// In each run the [`constant`](Self::constant) columns are constant, and [`time`](Self::time) ascends within one minute
/// or is NULL throughout. Frames that were cut in another way are cut anew. A series may have several runs a minute.
pub struct RunSet {
    frames: Vec<Runs>,
    places: Vec<Place>,
    heads: RecordBatch,
    constant: Vec<usize>,
    time: Option<usize>,
    varying: Vec<bool>,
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
    /// that is in no series counts as a run.
    pub fn read(input: usize, schema: &SchemaRef, blobs: &[Blob], runs_max: usize) -> Result<Option<Self>> {
        let (mut frames, mut count) = (Vec::new(), 0);
        for runs in Frames::new(input, Kind::all(schema), blobs.to_vec()) {
            count += frames.push_mut(runs?).len();
            if count > runs_max {
                return Ok(None);
            }
        }
        Self::collect(schema, frames, runs_max)
    }

    /// The same for a few chunks. Columns are then numbered as in `projection`.
    pub fn from_chunks_as_cut(schema: &SchemaRef, chunks: &[Bytes], projection: &[usize]) -> Result<Self> {
        let (projected, kinds) = (project(schema, projection)?, Kind::all(schema));
        let frames = chunks.iter().map(|chunk| Ok(read_runs(&kinds, chunk)?.project(projection)?));
        Ok(Self::collect(&projected, frames.collect::<Result<_>>()?, usize::MAX)?.expect("no limit"))
    }

    fn collect(schema: &SchemaRef, source: Vec<Runs>, runs_max: usize) -> Result<Option<Self>> {
        let (constant, time) = commonest_cut(&source)?;
        let head_columns: Vec<usize> = constant.iter().copied().chain(time).collect();
        let head_schema = project(schema, &head_columns)?;
        let kinds = Kind::all(schema);
        let varying: Vec<bool> = mask(kinds.len(), constant.iter().copied()).iter().map(|is| !is).collect();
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
            constant.iter().for_each(|&column| runs.heads[column] = Lane::default());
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
        }))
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

/// The constant and time columns that the most rows have.
fn commonest_cut(frames: &[Runs]) -> Result<(Vec<usize>, Option<usize>)> {
    let mut votes = BTreeMap::new();
    for runs in frames {
        let roles = || runs.layout.columns.iter().map(|column| column.role).enumerate();
        let constant = roles().filter(|&(_, role)| role == Role::Head && !runs.layout.is_flat);
        let time = roles().find(|(_, role)| matches!(role, Role::Clock(clock) if clock.period_seconds == 60));
        let cut = (constant.map(|(column, _)| column).collect(), time.map(|(column, _)| column));
        *votes.entry(cut).or_insert(0) += runs.row_count()?;
    }
    Ok(votes.into_iter().max_by_key(|&(_, rows)| rows).unwrap_or_default().0)
}

fn suits(layout: &Layout, constant: &[usize], time: Option<usize>) -> bool {
    let is_by_minute = |time: usize| match layout.columns[time].role {
        Role::Head => true,
        Role::Body => false,
        Role::Clock(clock) => clock.period_seconds == 60,
    };
    constant.iter().all(|&column| layout.columns[column].role == Role::Head) && time.is_none_or(is_by_minute)
}
