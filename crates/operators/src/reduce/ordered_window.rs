//! Window functions that see the order of a partition: `lag`, `rank`, running sums and the rest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array, UInt32Builder, UInt64Array};
use arrow::compute::take;
use datafusion::common::Result;
use datafusion::physical_expr::window::WindowExpr;
use itertools::Itertools;

use super::expression::{Expression, Inputs};
use super::frame::{Column, Frame, concat_arrays};
use super::grouper::{Grouper, Keys};
use super::order::{Entry, Order, RowOrder, merge_runs};
use super::task::{Frames, Input, Operator, single, sorted_by};
use super::window_frame::Bounds;
use crate::aggregates::Moving;

/// For each row: its group, its sort entry, its place before and after, and its frame.
const SORT_ROW_BYTES: usize = 64;

#[derive(Debug)]
pub struct OrderedWindow {
    pub keys: Arc<Keys>,
    pub order: Order,
    pub calls: Vec<Call>,
}

#[derive(Debug)]
pub enum Call {
    RowNumber,
    Rank {
        is_dense: bool,
    },
    Moving(Box<dyn Moving>, Vec<Expression>, Bounds),
    /// The value so many rows further on, or else the default, which is an array of one.
    Shifted {
        value: Expression,
        rows: isize,
        default: Option<ArrayRef>,
    },
    /// DataFusion evaluates it, one sorted partition at a time.
    Other(Inputs, Arc<dyn WindowExpr>),
}

impl Operator for OrderedWindow {
    fn name(&self) -> &'static str {
        "sorted window"
    }

    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        for frame in input.frames() {
            let frame = frame?;
            bytes += 3 * frame.bytes() + frame.rows() * SORT_ROW_BYTES;
            input.check_room(bytes)?;
            frames.push(frame);
        }
        let Some(mut frame) = Frame::concat(frames)? else { return Ok(single(None)) };
        let sorted = self.sort(&frame)?;
        let mut places = vec![0; frame.rows()];
        sorted.rows.values().iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
        let places = UInt32Array::from(places);
        for call in &self.calls {
            let results = call.evaluate(&frame, &sorted)?;
            frame.columns.push(Column::Rows(take(&results, &places, None)?));
        }
        Ok(single(Some(frame)))
    }
}

struct Sorted {
    entries: Vec<Entry>,
    /// The entries' rows.
    rows: UInt32Array,
    partitions: Vec<Range<usize>>,
    order: RowOrder,
}

impl OrderedWindow {
    fn sort(&self, frame: &Frame) -> Result<Sorted> {
        let (groups, order) = (Grouper::new(&self.keys).group(frame)?, self.order.over(frame)?);
        let group = |row: u32| groups.of_rows[row as usize];
        let leads = self.order.leads(frame)?;
        let rows = sorted_by(&(0..frame.rows() as u32).collect_vec(), |row| group(row) as u32, groups.count);
        let mut entries: Vec<Entry> = rows.into_iter().map(|row| (leads[row as usize], row)).collect();
        let (mut partitions, mut spare) = (Vec::<Range<usize>>::with_capacity(groups.count), Vec::new());
        for partition in entries.chunk_by_mut(|a, b| group(a.1) == group(b.1)) {
            merge_runs(partition, &mut spare);
            for ties in partition.chunk_by_mut(|a, b| a.0 == b.0).filter(|ties| ties.len() > 1) {
                ties.sort_by(|a, b| order.compare(a.1, b.1));
            }
            let start = partitions.last().map_or(0, |last| last.end);
            partitions.push(start..start + partition.len());
        }
        Ok(Sorted {
            rows: UInt32Array::from_iter_values(entries.iter().map(|entry| entry.1)),
            entries,
            partitions,
            order,
        })
    }
}

impl Call {
    /// The results, in sorted order.
    fn evaluate(&self, frame: &Frame, sorted: &Sorted) -> Result<ArrayRef> {
        let Sorted { entries, rows, partitions, order } = sorted;
        match self {
            Self::RowNumber => {
                let numbers = partitions.iter().flat_map(|rows| 1..rows.len() as u64 + 1);
                Ok(Arc::new(UInt64Array::from(numbers.collect_vec())))
            }
            Self::Rank { is_dense } => {
                let mut ranks = Vec::with_capacity(entries.len());
                for partition in partitions {
                    let mut rank = 1;
                    for peers in
                        entries[partition.clone()].chunk_by(|a, b| a.0 == b.0 && order.compare(a.1, b.1).is_eq())
                    {
                        ranks.resize(ranks.len() + peers.len(), rank);
                        rank += if *is_dense { 1 } else { peers.len() as u64 };
                    }
                }
                Ok(Arc::new(UInt64Array::from(ranks)))
            }
            Self::Moving(function, args, bounds) => {
                let args = args.iter().map(|arg| Ok(take(&arg.array(frame)?, rows, None)?));
                function.over(&args.collect::<Result<Vec<_>>>()?, &bounds.frames(entries, partitions, order))
            }
            Self::Shifted { value, rows: shift, default } => {
                let (values, beyond) = match default {
                    Some(default) => {
                        (concat_arrays(&[value.typed_array(frame)?, default.clone()])?, Some(rows.len() as u32))
                    }
                    None => (value.array(frame)?, None),
                };
                let mut sources = UInt32Builder::with_capacity(rows.len());
                for partition in partitions {
                    for place in partition.clone() {
                        let other = place.checked_add_signed(*shift).filter(|other| partition.contains(other));
                        sources.append_option(other.map(|other| rows.value(other)).or(beyond));
                    }
                }
                Ok(take(&values, &sources.finish(), None)?)
            }
            Self::Other(inputs, function) => {
                let column = |index: usize| Ok(take(&frame.array(&frame.columns[index])?, rows, None)?);
                let batch = inputs.batch(column, rows.len())?;
                let results = partitions.iter().map(|rows| function.evaluate(&batch.slice(rows.start, rows.len())));
                concat_arrays(&results.collect::<Result<Vec<_>>>()?)
            }
        }
    }
}
