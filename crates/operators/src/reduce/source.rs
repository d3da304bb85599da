//! Decodes a task's rows into frames.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::float_semantics::has_float_leaf;
use itertools::Itertools;
use xorcast_codec::{Lane, RunSet};
use xorcast_model::Blob;
use xorcast_model::engine::Resources;

use super::expression::Shape;
use super::external;
use super::frame::{Column, Frame, Names, Run};
use super::head::{Classes, Head};
use super::streams::Streams;
use super::task::Frames;
use crate::narrow;

/// What the codec's list, the heads and the order together take for each run.
const RUN_BYTES: usize = 96;
/// A column of long names may take one part in so many of the room, to be numbered.
const NAMES_SHARE: usize = 4;

pub enum Source<'a> {
    Runs(Runs),
    /// Rows that form no series, or are too many to list. They count as one run with no head.
    Plain(&'a Streams),
}

pub struct Runs {
    set: RunSet,
    schema: SchemaRef,
    columns: Vec<Wanted>,
    /// Of streams that were on disk.
    loaded_bytes: usize,
}

struct Wanted {
    /// In the schema.
    index: usize,
    shape: Shape,
    head: Option<Arc<Head>>,
    names: Option<Arc<Names>>,
}

impl Source<'_> {
    /// Unless the rows form no series, or the list of their runs would leave the operators too little memory.
    pub fn of_streams(rows: &Streams, resources: &Resources) -> Result<Option<Self>> {
        let loaded_bytes = rows.blobs.iter().filter(|blob| blob.in_memory().is_none()).map(Blob::len).sum();
        let Some(room_bytes) = (resources.working_bytes_max / 4 * 3).checked_sub(loaded_bytes) else { return Ok(None) };
        let set = RunSet::read(rows.input, &rows.schema, &rows.blobs, room_bytes / RUN_BYTES).map_err(external)?;
        let source = set.map(|set| {
            Self::new(set, &rows.schema, 0..rows.schema.fields().len(), loaded_bytes, room_bytes / NAMES_SHARE)
        });
        let is_of_use = |Wanted { head, shape, .. }: &Wanted| head.is_some() || !matches!(shape, Shape::Unknown);
        Ok(source
            .transpose()?
            .filter(|source| matches!(source, Self::Runs(runs) if runs.columns.iter().any(is_of_use))))
    }

    /// Each has some of the rows.
    pub fn of_chunks(schema: &SchemaRef, chunks: &[Bytes], projection: &[usize]) -> Result<Vec<Self>> {
        let sets = RunSet::from_chunks_as_cut(schema, chunks, projection).map_err(external)?;
        sets.into_iter().map(|set| Self::new(set, schema, projection.iter().copied(), 0, 0)).collect()
    }

    fn new(
        mut set: RunSet,
        schema: &SchemaRef,
        projection: impl Iterator<Item = usize>,
        loaded_bytes: usize,
        names_bytes_max: usize,
    ) -> Result<Self> {
        let (heads, apart) = (set.take_heads(), Classes::each_apart(set.len()));
        let column = |index: usize| -> Result<Wanted> {
            let data_type = schema.field(index).data_type().clone();
            let names =
                set.keep_numbers(index, names_bytes_max).map(|spelling| Arc::new(Names { spelling, data_type }));
            let (shape, head) = match set.constant().iter().position(|&other| other == index) {
                // Floats that are equal may still differ, as 0.0 and -0.0 do.
                Some(place) if has_float_leaf(heads[place].data_type()) => {
                    (Shape::Unknown, Some(Arc::new(Head { classes: apart.clone(), values: heads[place].clone() })))
                }
                Some(place) => {
                    Head::new(apart.clone(), &heads[place]).map(|head| (Shape::Head(head.clone()), Some(head)))?
                }
                None if set.time() == Some(index) => {
                    (Shape::Time(Head::new(apart.clone(), &heads[set.constant().len()])?), None)
                }
                None if names.is_some() => (Shape::Numbered, None),
                None => (Shape::Unknown, None),
            };
            Ok(Wanted { index, shape, head, names })
        };
        let columns = projection.map(column).try_collect()?;
        Ok(Self::Runs(Runs { set, schema: schema.clone(), columns, loaded_bytes }))
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Runs(runs) => {
                let names = runs.columns.iter().flat_map(|column| &column.names).map(|it| it.spelling.bytes_max());
                runs.loaded_bytes.max(runs.set.copied_bytes()) + runs.set.len() * RUN_BYTES + names.sum::<usize>()
            }
            Self::Plain(_) => 0,
        }
    }

    pub fn run_count(&self) -> usize {
        match self {
            Self::Runs(runs) => runs.set.len(),
            Self::Plain(_) => 1,
        }
    }

    /// A hint, by which runs are packed into frames.
    pub fn rows(&self, run: u32) -> usize {
        match self {
            Self::Runs(runs) => runs.set.rows(run as usize),
            Self::Plain(_) => 1,
        }
    }

    pub fn shapes(&self) -> Vec<Shape> {
        match self {
            Self::Runs(runs) => runs.columns.iter().map(|column| column.shape.clone()).collect(),
            Self::Plain(streams) => vec![Shape::Unknown; streams.schema.fields().len()],
        }
    }

    pub fn frames(&self, runs: &[u32]) -> Frames<'_> {
        match self {
            Self::Runs(source) => Box::new(std::iter::once(source.decode(runs))),
            Self::Plain(streams) => {
                Box::new(streams.batches().map_ok(|batch| Frame::of_arrays(batch.columns().to_vec(), batch.num_rows())))
            }
        }
    }
}

impl Runs {
    fn decode(&self, ids: &[u32]) -> Result<Frame> {
        let mut end = 0;
        let place = |&id: &u32| {
            end += self.set.rows(id as usize) as u32;
            Run { id, end }
        };
        let runs = ids.iter().map(place).collect_vec();
        let mut lanes = vec![Lane::default(); self.schema.fields().len()];
        for column in self.columns.iter().filter(|column| column.head.is_none()) {
            lanes[column.index].values.reserve(end as usize + Lane::SLACK_ROWS);
        }
        self.set.prefetch(ids.iter().map(|&id| id as usize));
        for &id in ids {
            self.set.decode(id as usize, &mut lanes).map_err(external)?;
        }
        let column = |Wanted { index, head, names, .. }: &Wanted| {
            let lane = std::mem::take(&mut lanes[*index]);
            match (head, names) {
                (Some(head), _) => Ok(Column::Head(head.clone())),
                (_, Some(names)) => Ok(Column::Numbered(Arc::new(names.spelling.number(lane)), names.clone())),
                _ => array_of(lane, self.schema.field(*index).data_type()).map(Column::Rows),
            }
        };
        Ok(Frame { columns: self.columns.iter().map(column).try_collect()?, runs })
    }
}

fn array_of(lane: Lane, data_type: &DataType) -> Result<ArrayRef> {
    if !narrow::is_lossless(data_type) {
        return lane.to_array(data_type).map_err(external);
    }
    let nulls = lane.null_buffer();
    Ok(Arc::new(Int64Array::new(lane.values.into(), nulls)))
}
