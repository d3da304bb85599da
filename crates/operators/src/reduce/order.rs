//! Putting rows in order, when they come as runs that mostly are.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, DynComparator, make_comparator};
use arrow::compute::SortOptions;
use datafusion::common::Result;
use itertools::Itertools;

use super::expression::Expression;
use super::frame::Frame;
use crate::narrow;

/// An ORDER BY.
#[derive(Debug)]
pub struct Order(Vec<(Expression, SortOptions)>);

impl Order {
    pub fn new(keys: Vec<(Expression, SortOptions)>) -> Result<Self> {
        let ranked = |(key, options): (Expression, SortOptions)| match key.as_head() {
            Some(head) => Ok((Expression::of_head(head.ranks(options)?), SortOptions { descending: false, ..options })),
            None => Ok((key, options)),
        };
        Ok(Self(keys.into_iter().map(ranked).collect::<Result<_>>()?))
    }

    pub fn over(&self, frame: &Frame) -> Result<RowOrder> {
        let arrays: Vec<_> = self.0.iter().map(|(key, _)| key.array(frame)).try_collect()?;
        let comparators =
            arrays.iter().zip(&self.0).map(|(array, (_, options))| make_comparator(array, array, *options));
        let lead = arrays.first().map(|array| (array.clone(), self.0[0].1));
        Ok(RowOrder { comparators: comparators.try_collect()?, lead, rows: frame.rows() })
    }
}

pub struct RowOrder {
    comparators: Vec<DynComparator>,
    lead: Option<(ArrayRef, SortOptions)>,
    rows: usize,
}

impl RowOrder {
    #[inline]
    pub fn compare(&self, a: u32, b: u32) -> Ordering {
        let mut orderings = self.comparators.iter().map(|compare| compare(a as usize, b as usize));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// For each row, an integer that never contradicts the order. Where two are equal, `compare` decides.
    pub fn leads(&self) -> Result<Vec<i64>> {
        let Some((array, options)) = self.lead.as_ref().filter(|(array, _)| narrow::is_lossless(array.data_type()))
        else {
            return Ok(vec![0; self.rows]);
        };
        let (values, flip) = (narrow::narrow(array)?, -i64::from(options.descending));
        let mut leads = values.values().iter().map(|value| value ^ flip).collect_vec();
        for row in values.nulls().iter().flat_map(|valid| (!valid.inner()).set_indices().collect_vec()) {
            leads[row] = if options.nulls_first { i64::MIN } else { i64::MAX };
        }
        Ok(leads)
    }
}

/// A sort key and its row.
pub type Entry = (i64, u32);

/// Sorts by key. Each rising stretch is merged into what came before it from the back, which moves only the entries
/// that it overlaps: next to none, for a late reading or the next minute.
pub fn merge_runs(entries: &mut [Entry], spare: &mut Vec<Entry>) {
    let rising = |entries: &[Entry]| {
        entries.windows(2).position(|pair| pair[0].0 > pair[1].0).map_or(entries.len(), |at| at + 1)
    };
    let mut moves_left = 4 * entries.len();
    let mut sorted = rising(entries);
    while sorted < entries.len() {
        let end = sorted + rising(&entries[sorted..]);
        spare.clear();
        spare.extend_from_slice(&entries[sorted..end]);
        let mut unmoved = sorted;
        for (before, &entry) in spare.iter().enumerate().rev() {
            while unmoved > 0 && entries[unmoved - 1].0 > entry.0 {
                entries[unmoved + before] = entries[unmoved - 1];
                unmoved -= 1;
            }
            entries[unmoved + before] = entry;
        }
        match moves_left.checked_sub(sorted - unmoved) {
            Some(left) => (moves_left, sorted) = (left, end),
            None => return entries.sort_unstable_by_key(|entry| entry.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn merging_runs_is_sorting() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let runs = (0..rng.random_range(0..20))
                .map(|_| (0..rng.random_range(1..9)).map(|_| rng.random_range(0..30)).sorted());
            let mut entries = runs.flatten().zip(0..).collect_vec();
            let twin = entries.iter().copied().sorted().collect_vec();
            merge_runs(&mut entries, &mut vec![]);
            assert!(entries.is_sorted_by_key(|entry| entry.0));
            assert_eq!(entries.into_iter().sorted().collect_vec(), twin);
        }
    }
}
