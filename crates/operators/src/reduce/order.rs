//! Putting rows in order, when they come as runs that mostly are.

use std::cmp::Ordering;

use arrow::array::{Array, AsArray, DynComparator, make_comparator};
use arrow::buffer::NullBuffer;
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float64Type};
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
        let nulls = arrays.iter().map(|array| array.logical_nulls()).collect();
        Ok(RowOrder { comparators: comparators.try_collect()?, nulls })
    }

    /// For each row, an integer that never contradicts the order, in this frame or any other. Where two are equal,
    /// [`RowOrder::compare`] decides.
    pub fn leads(&self, frame: &Frame) -> Result<Vec<i64>> {
        let Some(((key, options), others)) = self.0.split_first() else { return Ok(vec![0; frame.rows()]) };
        // Whether a key fails must not depend on which rows turn out to tie.
        others.iter().try_for_each(|(key, _)| key.column(frame).map(drop))?;
        let array = key.array(frame)?;
        let mut leads = match array.data_type() {
            integer if narrow::is_lossless(integer) => narrow::narrow(&array)?.values().to_vec(),
            DataType::Float64 => {
                let floats = array.as_primitive::<Float64Type>().values().iter();
                floats.map(|float| narrow::flip_if_negative(float.to_bits() as i64)).collect()
            }
            DataType::Utf8 => array.as_string::<i32>().iter().map(text_lead).collect(),
            DataType::Utf8View => array.as_string_view().iter().map(text_lead).collect(),
            _ => return Ok(vec![0; frame.rows()]),
        };
        if options.descending {
            leads.iter_mut().for_each(|lead| *lead = !*lead);
        }
        for row in array.nulls().iter().flat_map(|valid| (!valid.inner()).set_indices().collect_vec()) {
            leads[row] = if options.nulls_first { i64::MIN } else { i64::MAX };
        }
        Ok(leads)
    }
}

fn text_lead(text: Option<&str>) -> i64 {
    let bytes = text.unwrap_or_default().as_bytes();
    i64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))) ^ i64::MIN
}

pub struct RowOrder {
    comparators: Vec<DynComparator>,
    nulls: Vec<Option<NullBuffer>>,
}

impl RowOrder {
    #[inline]
    pub fn compare(&self, a: u32, b: u32) -> Ordering {
        let mut orderings = self.comparators.iter().map(|compare| compare(a as usize, b as usize));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// The place of the first key in which the rows differ.
    pub fn first_difference(&self, a: u32, b: u32) -> Option<usize> {
        self.comparators.iter().position(|compare| compare(a as usize, b as usize).is_ne())
    }

    pub fn differs(&self, key: usize, a: u32, b: u32) -> bool {
        self.comparators[key](a as usize, b as usize).is_ne()
    }

    pub fn is_null(&self, key: usize, row: u32) -> bool {
        self.nulls[key].as_ref().is_some_and(|nulls| nulls.is_null(row as usize))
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
