//! Aggregates over a whole partition, such as `sum(x) OVER (PARTITION BY k)`. They need no sort.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use datafusion::common::Result;

use super::aggregate::Aggregate;
use super::frame::{Column, Frame};
use super::grouper::Groups;
use super::task::{Frames, Input, Operator, single};

#[derive(Debug)]
pub struct WholeWindow(pub Aggregate);

impl Operator for WholeWindow {
    fn name(&self) -> &'static str {
        "totals in two passes"
    }

    /// One pass works out the results, and a second gives them to the rows. Rows that are too many to keep in between
    /// are decoded again.
    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let mut table = self.0.table()?;
        let (mut kept, mut kept_bytes) = (Some(Vec::new()), 0);
        for frame in input.frames() {
            let frame = frame?;
            let groups = table.add(&frame)?;
            kept_bytes += frame.bytes() + frame.rows() * size_of::<u32>();
            kept.take_if(|_| kept_bytes > input.bytes_max() / 2);
            if let Some(kept) = &mut kept {
                kept.push((frame, indices(&groups)));
            }
            input.check_room(2 * table.bytes())?;
        }
        if table.grouper.count() == 0 {
            return Ok(single(None));
        }
        let (results, mut grouper) = (table.finish()?, table.grouper);
        Ok(match kept {
            Some(kept) => Box::new(kept.into_iter().map(move |(frame, groups)| append(frame, &results, &groups))),
            None => Box::new(input.frames().map(move |frame| {
                let frame = frame?;
                let groups = indices(&grouper.group(&frame)?);
                append(frame, &results, &groups)
            })),
        })
    }
}

fn indices(groups: &Groups) -> UInt32Array {
    UInt32Array::from_iter_values(groups.of_rows.iter().map(|&group| group as u32))
}

fn append(mut frame: Frame, results: &[ArrayRef], groups: &UInt32Array) -> Result<Frame> {
    for result in results {
        frame.columns.push(Column::Rows(take(result, groups, None)?));
    }
    Ok(frame)
}
