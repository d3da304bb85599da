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
use crate::kernels::for_each_fall;
use crate::narrow;

/// A search costs about as much as merging so many rows.
const SEARCHED_ROWS_RATIO: usize = 4;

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
        // For each run, the rows whose key is not above that of the row before.
        let (mut falls, mut falls_before) = (Vec::new(), Vec::with_capacity(frame.runs.len() + 1));
        for_each_fall(key, |row| falls.push(row));
        let mut ends = frame.runs.iter().map(|run| run.end as usize).peekable();
        falls_before.push(0);
        for (count, &row) in falls.iter().chain(&[usize::MAX]).enumerate() {
            while ends.next_if(|&end| end <= row).is_some() {
                falls_before.push(count);
            }
        }
        let mut meeting = Vec::new();
        for class in runs.chunk_by(|a, b| a.0 == b.0) {
            entries.clear();
            let (mut longest, mut rows_in_all) = (class[0].1, 0);
            for &(_, run) in class {
                rows_in_all += frame.rows_of(run).len();
                longest = if frame.rows_of(run).len() > frame.rows_of(longest).len() { run } else { longest };
            }
            let main = frame.rows_of(longest);
            let repeats =
                falls[falls_before[longest]..falls_before[longest + 1]].iter().filter(|&&row| row > main.start);
            // If the others are a few late rows, only the main run's rows that share a key with some row need a look.
            let is_searched = (rows_in_all - main.len()) * SEARCHED_ROWS_RATIO <= main.len()
                && repeats.clone().all(|&row| key[row] == key[row - 1]);
            for &(_, run) in class.iter().filter(|&&(_, run)| !is_searched || run != longest) {
                let rows = frame.rows_of(run);
                entries.extend(key[rows.clone()].iter().copied().zip(rows.start as u32..rows.end as u32));
            }
            if is_searched {
                meeting.clear();
                repeats.for_each(|&row| meeting.extend([row - 1, row]));
                let found = |&(late, _): &Entry| {
                    Some(main.start + key[main.clone()].partition_point(|&it| it < late))
                        .filter(|&row| row < main.end && key[row] == late)
                };
                meeting.extend(entries.iter().filter_map(found));
                meeting.sort_unstable();
                meeting.dedup();
                entries.extend(meeting.iter().map(|&row| (key[row], row as u32)));
            }
            if entries.len() < 2 {
                continue;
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
