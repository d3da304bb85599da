//! Percentiles and DISTINCT over a window's frame, which take rows in and out without reading the others again.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;

use super::fold::Fold;
use super::holistic::Percentile;
use super::key::Key;

/// How often each value is there.
type Counts<K> = BTreeMap<K, u64>;

/// Returns whether it was the first.
fn count_in<K: Key>(counts: &mut Counts<K>, key: K) -> bool {
    *counts.entry(key).and_modify(|count| *count += 1).or_insert(1) == 1
}

/// Returns whether it was the last.
fn count_out<K: Key>(counts: &mut Counts<K>, key: &K) -> bool {
    match counts.get_mut(key) {
        Some(count @ 2..) => {
            *count -= 1;
            false
        }
        _ => counts.remove(key).is_some(),
    }
}

/// Values in order, with a mark at the one that was last asked for. The next is seldom far from it.
#[derive(Debug, Default)]
pub struct Ranked<K> {
    before_mark: Counts<K>,
    from_mark: Counts<K>,
    rank_of_mark: u64,
    len: u64,
}

impl<K: Key> Ranked<K> {
    /// The half that `key` belongs in, and whether that is the first.
    fn half(&mut self, key: &K) -> (&mut Counts<K>, bool) {
        let is_before = self.before_mark.last_key_value().is_some_and(|(last, _)| key <= last);
        (if is_before { &mut self.before_mark } else { &mut self.from_mark }, is_before)
    }

    fn insert(&mut self, key: K) {
        let (half, is_before) = self.half(&key);
        count_in(half, key);
        (self.rank_of_mark, self.len) = (self.rank_of_mark + u64::from(is_before), self.len + 1);
    }

    fn remove(&mut self, key: &K) {
        let (half, is_before) = self.half(key);
        count_out(half, key);
        (self.rank_of_mark, self.len) = (self.rank_of_mark - u64::from(is_before), self.len - 1);
    }

    fn select(&mut self, rank: u64) -> Option<K> {
        while self.rank_of_mark > rank {
            let (key, count) = self.before_mark.pop_last()?;
            self.from_mark.insert(key, count);
            self.rank_of_mark -= count;
        }
        loop {
            let mark = self.from_mark.first_entry()?;
            if self.rank_of_mark + mark.get() > rank {
                return Some(mark.key().clone());
            }
            let (key, count) = mark.remove_entry();
            self.before_mark.insert(key, count);
            self.rank_of_mark += count;
        }
    }
}

#[derive(Debug)]
pub struct MovingPercentile<K> {
    pub percentile: Percentile,
    pub input: DataType,
    pub key: PhantomData<K>,
}

impl<K: Key> Fold for MovingPercentile<K> {
    type Values = K::Column;
    type State = Ranked<K>;

    const CAN_REMOVE: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<K::Column> {
        K::read(&args[0])
    }

    fn add(&self, frame: &mut Ranked<K>, column: &K::Column, rows: Range<usize>) {
        K::of(column, rows).for_each(|key| frame.insert(key));
    }

    fn remove(&self, frame: &mut Ranked<K>, column: &K::Column, rows: Range<usize>) {
        K::of(column, rows).for_each(|key| frame.remove(&key));
    }

    fn finish(&self, frames: &mut [Ranked<K>]) -> Result<ArrayRef> {
        let counts = frames.iter().map(|frame| frame.len).collect_vec();
        self.percentile.of_ranked(&counts, &self.input, |frame, rank| Ok(frames[frame].select(rank)))
    }
}

/// A fold that can remove rows, over each value once.
#[derive(Debug)]
pub struct MovingDistinct<K, F>(pub F, pub PhantomData<K>);

impl<K: Key, F: Fold> Fold for MovingDistinct<K, F> {
    type Values = (K::Column, F::Values);
    type State = (Counts<K>, F::State);

    const CAN_REMOVE: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values> {
        Ok((K::read(&args[0])?, self.0.read(args)?))
    }

    fn add(&self, (counts, state): &mut Self::State, (column, values): &Self::Values, rows: Range<usize>) {
        for (key, row) in K::of(column, rows.clone()).zip(rows) {
            if count_in(counts, key) {
                self.0.add(state, values, row..row + 1);
            }
        }
    }

    fn remove(&self, (counts, state): &mut Self::State, (column, values): &Self::Values, rows: Range<usize>) {
        for (key, row) in K::of(column, rows.clone()).zip(rows) {
            if count_out(counts, &key) {
                self.0.remove(state, values, row..row + 1);
            }
        }
    }

    fn finish(&self, frames: &mut [Self::State]) -> Result<ArrayRef> {
        let mut states = frames.iter_mut().map(|(_, state)| std::mem::take(state)).collect_vec();
        let results = self.0.finish(&mut states);
        frames.iter_mut().zip(states).for_each(|(frame, state)| frame.1 = state);
        results
    }
}

#[derive(Debug)]
pub struct RowCount;

impl Fold for RowCount {
    type Values = ();
    type State = i64;

    const CAN_REMOVE: bool = true;

    fn read(&self, _: &[ArrayRef]) -> Result<()> {
        Ok(())
    }

    fn add(&self, count: &mut i64, (): &(), rows: Range<usize>) {
        *count += rows.len() as i64;
    }

    fn remove(&self, count: &mut i64, (): &(), rows: Range<usize>) {
        *count -= rows.len() as i64;
    }

    fn finish(&self, counts: &mut [i64]) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(counts.to_vec())))
    }
}
