//! Keeps the first row of each partition: `row_number() = 1`, DISTINCT ON and a table's key.

use std::sync::Arc;

use arrow::array::{Array, BooleanBufferBuilder};
use arrow::buffer::ScalarBuffer;
use datafusion::common::Result;
use itertools::{Itertools, Position};

use super::frame::Frame;
use super::grouper::{Grouper, Keys};
use super::order::{Entry, Order, RowOrder, merge_runs};
use super::table_key::{Merger, Rival};
use super::task::{Frames, Input, Operator, single};
use crate::kernels::for_each_fall;
use crate::narrow;

/// A search costs about as much as merging so many rows.
const SEARCHED_ROWS_RATIO: usize = 4;
/// A slot that is taken costs a wrongly guessed branch.
const SLOTS_PER_ROW_MIN: usize = 4;
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug)]
pub struct FirstRow {
    pub keys: Arc<Keys>,
    pub order: Order,
    /// For a table's key.
    pub merger: Option<Merger>,
}

impl Operator for FirstRow {
    fn name(&self) -> &'static str {
        "first row of each partition"
    }

    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        // The first of the firsts is the first, so a partition need not fit in memory.
        let (mut held, mut held_bytes, mut thin_at_bytes) = (vec![], 0, input.bytes_max() / 8);
        for (position, frame) in input.frames().with_position() {
            held.push(if position == Position::Only { frame? } else { self.thin(frame?)? });
            held_bytes += held.last().map_or(0, Frame::bytes);
            if held_bytes > thin_at_bytes && position != Position::Only {
                held = Frame::concat(held)?.into_iter().map(|frame| self.thin(frame)).try_collect()?;
                held_bytes = held.iter().map(Frame::bytes).sum();
                thin_at_bytes = thin_at_bytes.max(2 * held_bytes);
                input.check_room(4 * thin_at_bytes)?;
            }
        }
        let Some(mut frame) = Frame::concat(held)? else { return Ok(single(None)) };
        let Picks { mut keep, rivals, order } = self.pick(&frame)?;
        if let Some(merger) = &self.merger {
            merger.spread_heads(&mut frame)?;
            input.note_conflicting_rows(merger.merge(&mut frame, &order, &rivals)?);
        }
        Ok(single(Some(frame.filter(keep.finish())?)))
    }
}

struct Picks {
    keep: BooleanBufferBuilder,
    /// One copy of each, in order.
    rivals: Vec<Rival>,
    order: RowOrder,
}

impl FirstRow {
    /// Rivals stay, since only the whole partition shows whether a higher version replaces them.
    fn thin(&self, frame: Frame) -> Result<Frame> {
        let Picks { mut keep, rivals, .. } = self.pick(&frame)?;
        rivals.into_iter().for_each(|rival| keep.set_bit(rival.row as usize, true));
        frame.filter(keep.finish())
    }

    fn pick(&self, frame: &Frame) -> Result<Picks> {
        let order = self.order.over(frame)?;
        let mut keep = BooleanBufferBuilder::new(frame.rows());
        keep.append_n(frame.rows(), true);
        let mut rivals = Vec::new();
        let lose = |row: u32, first: u32| {
            keep.set_bit(row as usize, false);
            if self.merger.as_ref().is_some_and(|merger| merger.are_rivals(&order, row, first)) {
                rivals.push(Rival { greatest: first, row });
            }
        };
        match self.integer_keys(frame)?.as_deref() {
            Some([key]) => self.by_merging(frame, key, &order, lose),
            Some(keys @ [_, ..]) => self.by_probing(frame, keys, &order, lose),
            _ => self.by_hashing(frame, &order, lose)?,
        }
        let compare = |a: &Rival, b: &Rival| a.greatest.cmp(&b.greatest).then_with(|| order.compare(a.row, b.row));
        rivals.sort_unstable_by(compare);
        rivals.dedup_by(|a, b| compare(a, b).is_eq());
        Ok(Picks { keep, rivals, order })
    }

    /// The keys that vary within runs, if they all narrow and have no NULLs.
    fn integer_keys(&self, frame: &Frame) -> Result<Option<Vec<ScalarBuffer<i64>>>> {
        if !self.keys.by_row.iter().all(|key| narrow::fits(&key.data_type)) {
            return Ok(None);
        }
        let arrays: Vec<_> = self.keys.by_row.iter().map(|key| narrow::narrow(&key.array(frame)?)).try_collect()?;
        Ok(arrays.into_iter().map(|array| (array.null_count() == 0).then(|| array.into_parts().1)).collect())
    }

    /// For rows that seldom meet, such as one reading each of many meters. One table has each partition's first row so far.
    fn by_probing(&self, frame: &Frame, keys: &[ScalarBuffer<i64>], order: &RowOrder, mut lose: impl FnMut(u32, u32)) {
        const FREE: u32 = u32::MAX;
        let classes = frame.spread(frame.run_ids().map(|run| self.keys.classes.of_run[run as usize]));
        let mut hashes = Vec::from_iter(classes.iter().map(|&class| u64::from(class).wrapping_mul(MIXER)));
        for key in keys {
            for (hash, &value) in hashes.iter_mut().zip(key) {
                let mixed = (*hash ^ value as u64).wrapping_mul(MIXER);
                *hash = (mixed ^ mixed >> 32).wrapping_mul(MIXER);
            }
        }
        let slots = (SLOTS_PER_ROW_MIN * frame.rows()).next_power_of_two();
        let (mut firsts, mut losers) = (vec![FREE; slots], Vec::new());
        let is_same = |a: usize, b: usize| {
            hashes[a] == hashes[b] && classes[a] == classes[b] && keys.iter().all(|key| key[a] == key[b])
        };
        for (row, hash) in (0..).zip(&hashes) {
            let mut slot = (hash >> (u64::BITS - slots.ilog2())) as usize;
            while firsts[slot] != FREE && !is_same(firsts[slot] as usize, row as usize) {
                slot = (slot + 1) & (slots - 1);
            }
            match firsts[slot] {
                FREE => firsts[slot] = row,
                first if order.compare(row, first).is_lt() => {
                    losers.push((std::mem::replace(&mut firsts[slot], row), slot))
                }
                _ => losers.push((row, slot)),
            }
        }
        losers.into_iter().for_each(|(row, slot)| lose(row, firsts[slot]));
    }

    /// Merges the runs of each class by the one key that varies in them. Only rows that meet are compared.
    fn by_merging(&self, frame: &Frame, key: &[i64], order: &RowOrder, mut lose: impl FnMut(u32, u32)) {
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
            for met in entries.chunk_by(|a, b| a.0 == b.0).filter(|met| met.len() > 1) {
                let rows = met.iter().map(|&(_, row)| row);
                let first = rows.clone().min_by(|&a, &b| order.compare(a, b)).expect("rows have met");
                rows.filter(|&row| row != first).for_each(|row| lose(row, first));
            }
        }
    }

    fn by_hashing(&self, frame: &Frame, order: &RowOrder, mut lose: impl FnMut(u32, u32)) -> Result<()> {
        let groups = Grouper::new(&self.keys).group(frame)?;
        let mut firsts: Vec<Entry> = Vec::with_capacity(groups.count);
        for (group, entry) in groups.of_rows.iter().copied().zip(self.order.leads(frame)?.into_iter().zip(0..)) {
            match firsts.get_mut(group) {
                Some(best) if entry.0.cmp(&best.0).then_with(|| order.compare(entry.1, best.1)).is_lt() => {
                    *best = entry
                }
                Some(_) => {}
                None => firsts.push(entry),
            }
        }
        let with_firsts = (0..).zip(groups.of_rows.into_iter().map(|group| firsts[group].1));
        with_firsts.filter(|(row, first)| row != first).for_each(|(row, first)| lose(row, first));
        Ok(())
    }
}
