//! Sorts rows that fit in memory, one column at a time, so that columns that only break ties are rarely read.

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use xorcast_model::engine::Result;

use super::Emit;
use super::token::{KeyBytes, prefix};
use crate::error::failed;
use crate::leaf::Leaf;
use crate::rewrite::only_columns;

const BATCH_ROWS: usize = 8192;

/// The columns to sort by, each with its encoder.
pub struct Sorter(Vec<(usize, KeyBytes)>);

impl Sorter {
    /// For a plan that only sorts its input by some of its columns.
    pub fn new(plan: &LogicalPlan) -> Option<Self> {
        let LogicalPlan::Sort(sort) = plan else { return None };
        Leaf::of(&sort.input).filter(|_| sort.fetch.is_none())?;
        let key = sort.expr.iter().map(|key| {
            let column = sort.input.schema().maybe_index_of_column(key.expr.try_as_col()?)?;
            Some((
                column,
                KeyBytes::new(std::slice::from_ref(key), &only_columns(sort.input.schema(), &[column]).ok()?).ok()?,
            ))
        });
        key.collect::<Option<_>>().map(Self)
    }

    pub fn sort(&self, batches: Vec<RecordBatch>, emit: Emit<'_>) -> Result<()> {
        let Some(first) = batches.first() else { return Ok(()) };
        let rows = concat_batches(&first.schema(), &batches).map_err(failed)?;
        drop(batches);
        let mut order = (0..rows.num_rows() as u32).collect_vec();
        let mut ties = std::iter::once(0..order.len()).collect_vec();
        for (column, bytes_of) in &self.0 {
            if ties.is_empty() {
                break;
            }
            let tied = UInt32Array::from_iter_values(ties.iter().flat_map(|tie| order[tie.clone()].iter().copied()));
            let values = take_record_batch(&rows.project(&[*column]).map_err(failed)?, &tied).map_err(failed)?;
            let values = bytes_of.of(&values)?;
            let value = |place: u32| values.row(place as usize).data();
            let (mut next, mut entries) = (0, Vec::new());
            for tie in std::mem::take(&mut ties) {
                let places = next..next + tie.len() as u32;
                next = places.end;
                entries.clear();
                entries.extend(places.map(|place| (prefix(value(place)), place)));
                entries.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| value(a.1).cmp(value(b.1))));
                let mut start = tie.start;
                for equal in entries.chunk_by(|a, b| a.0 == b.0 && value(a.1) == value(b.1)) {
                    ties.extend((equal.len() > 1).then_some(start..start + equal.len()));
                    start += equal.len();
                }
                order[tie].iter_mut().zip(&entries).for_each(|(row, entry)| *row = tied.value(entry.1 as usize));
            }
        }
        let take = |part: &[u32]| take_record_batch(&rows, &UInt32Array::from(part.to_vec())).map_err(failed);
        order.chunks(BATCH_ROWS).try_for_each(|part| emit(take(part)?))
    }
}
