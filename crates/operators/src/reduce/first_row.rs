//! Keeps the first row of each partition: `row_number() = 1` and DISTINCT ON.

use std::sync::Arc;

use arrow::array::{Array, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use itertools::Itertools;

use super::frame::Frame;
use super::grouper::{Grouper, Keys};
use super::order::{Entry, Order, RowOrder, merge_runs};
use super::task::{Frames, Input, Operator, single};
use crate::narrow;

#[derive(Debug)]
pub struct FirstRow {
    pub keys: Arc<Keys>,
    pub order: Order,
}

impl Operator for FirstRow {
    fn name(&self) -> &'static str {
        "first row of each partition"
    }

    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        // The first of the firsts is the first, so a partition need not fit in memory.
        let (mut held, mut held_bytes, mut thin_at_bytes) = (vec![], 0, input.bytes_max() / 8);
        for frame in input.frames() {
            held.push(self.thin(frame?)?);
            held_bytes += held.last().map_or(0, Frame::bytes);
            if held_bytes > thin_at_bytes {
                held = self.thin_together(held)?.into_iter().collect();
                held_bytes = held.iter().map(Frame::bytes).sum();
                thin_at_bytes = thin_at_bytes.max(2 * held_bytes);
                input.check_room(4 * thin_at_bytes)?;
            }
        }
        Ok(single(self.thin_together(held)?))
    }
}

impl FirstRow {
    fn thin_together(&self, mut frames: Vec<Frame>) -> Result<Option<Frame>> {
        if frames.len() == 1 {
            return Ok(frames.pop());
        }
        Frame::concat(frames)?.map(|frame| self.thin(frame)).transpose()
    }

    fn thin(&self, frame: Frame) -> Result<Frame> {
        let order = self.order.over(&frame)?;
        if let Ok(key) = self.keys.by_row().exactly_one()
            && narrow::fits(&key.data_type)
            && let values = narrow::narrow(&key.array(&frame)?)?
            && values.null_count() == 0
        {
            let keep = self.by_merging(&frame, values.values(), &order);
            return frame.filter(keep);
        }
        let keep = self.by_hashing(&frame, &order)?;
        frame.filter(keep)
    }

    /// Merges the runs of each class by the one key that varies in them. Only rows that meet are compared.
    fn by_merging(&self, frame: &Frame, key: &[i64], order: &RowOrder) -> BooleanBuffer {
        let mut keep = BooleanBufferBuilder::new(frame.rows());
        keep.append_n(frame.rows(), true);
        let class = |run: u32| self.keys.classes.of_run[run as usize];
        let runs = frame.run_ids().map(class).zip(0..).sorted_unstable().collect_vec();
        let (mut entries, mut spare): (Vec<Entry>, _) = (vec![], vec![]);
        for class in runs.chunk_by(|a, b| a.0 == b.0) {
            entries.clear();
            for &(_, run) in class {
                let rows = frame.rows_of(run);
                entries.extend(key[rows.clone()].iter().copied().zip(rows.start as u32..rows.end as u32));
            }
            merge_runs(&mut entries, &mut spare);
            let mut best = entries[0];
            for &entry in &entries[1..] {
                if entry.0 != best.0 {
                    best = entry;
                } else if order.compare(entry.1, best.1).is_lt() {
                    keep.set_bit(std::mem::replace(&mut best, entry).1 as usize, false);
                } else {
                    keep.set_bit(entry.1 as usize, false);
                }
            }
        }
        keep.finish()
    }

    fn by_hashing(&self, frame: &Frame, order: &RowOrder) -> Result<BooleanBuffer> {
        let groups = Grouper::new(&self.keys).group(frame)?;
        let mut firsts: Vec<Entry> = Vec::with_capacity(groups.count);
        for (group, entry) in groups.of_rows.into_iter().zip(self.order.leads(frame)?.into_iter().zip(0..)) {
            match firsts.get_mut(group) {
                Some(best) if entry.0.cmp(&best.0).then_with(|| order.compare(entry.1, best.1)).is_lt() => {
                    *best = entry
                }
                Some(_) => {}
                None => firsts.push(entry),
            }
        }
        let mut keep = BooleanBufferBuilder::new(frame.rows());
        keep.append_n(frame.rows(), false);
        firsts.into_iter().for_each(|(_, row)| keep.set_bit(row as usize, true));
        Ok(keep.finish())
    }
}
