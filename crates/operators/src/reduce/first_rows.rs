//! Keeps the first few rows of each partition, in no order: for a LIMIT, and before `row_number() <= 3`.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use itertools::Itertools;

use super::frame::Frame;
use super::grouper::{Grouper, Keys};
use super::order::Order;
use super::task::{Frames, Input, Operator, single, sorted_by};

/// Until the first rows have been picked once, every row is held.
const HELD_ROWS_MIN: usize = 1024;

#[derive(Debug)]
pub struct FirstRows {
    pub keys: Arc<Keys>,
    pub order: Order,
    /// At least 1.
    pub count: usize,
    pub keeps_ties: bool,
}

impl Operator for FirstRows {
    fn name(&self) -> &'static str {
        "first rows of each partition"
    }

    /// Once a partition has enough rows, the last of them is a bound that turns most others away by one comparison.
    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let (mut grouper, mut bounds) = (Grouper::new(&self.keys), Vec::new());
        let (mut held, mut held_rows, mut held_bytes, mut pick_at_rows) = (Vec::new(), 0, 0, HELD_ROWS_MIN);
        for frame in input.frames() {
            let frame = frame?;
            let (groups, leads) = (grouper.group(&frame)?, self.order.leads(&frame)?);
            bounds.resize(groups.count, i64::MAX);
            let may_lead = BooleanBuffer::collect_bool(leads.len(), |row| leads[row] <= bounds[groups.of_rows[row]]);
            let frame = frame.filter(may_lead)?;
            (held_rows, held_bytes) = (held_rows + frame.rows(), held_bytes + frame.bytes());
            held.extend((frame.rows() > 0).then_some(frame));
            input.check_room(3 * held_bytes + grouper.bytes())?;
            if held_rows >= pick_at_rows {
                held = Vec::from_iter(self.pick(held, &mut grouper, &mut bounds)?);
                (held_rows, held_bytes) = (held[0].rows(), held[0].bytes());
                pick_at_rows = HELD_ROWS_MIN.max(2 * held_rows);
            }
        }
        Ok(single(self.pick(held, &mut grouper, &mut bounds)?))
    }
}

impl FirstRows {
    fn pick(&self, frames: Vec<Frame>, grouper: &mut Grouper, bounds: &mut [i64]) -> Result<Option<Frame>> {
        let Some(frame) = Frame::concat(frames)? else { return Ok(None) };
        let (groups, leads, order) = (grouper.group(&frame)?, self.order.leads(&frame)?, self.order.over(&frame)?);
        let group = |row: u32| groups.of_rows[row as usize];
        let compare = |&a: &u32, &b: &u32| leads[a as usize].cmp(&leads[b as usize]).then_with(|| order.compare(a, b));
        let mut keep = vec![true; frame.rows()];
        let mut rows = sorted_by(&(0..frame.rows() as u32).collect_vec(), |row| group(row) as u32, groups.count);
        for rows in rows.chunk_by_mut(|&a, &b| group(a) == group(b)).filter(|rows| rows.len() >= self.count) {
            let (_, last, later) = rows.select_nth_unstable_by(self.count - 1, compare);
            bounds[group(*last)] = leads[*last as usize];
            later.iter().for_each(|row| keep[*row as usize] = self.keeps_ties && compare(row, last).is_eq());
        }
        frame.filter(keep.into()).map(Some)
    }
}
