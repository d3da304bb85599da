//! Values of any type, in a form that sorts.

use std::fmt::Debug;
use std::hash::Hash;
use std::ops::Range;

use arrow::array::{ArrayRef, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::kernels::sift;
use crate::narrow::{narrow, widen};

const SAMPLE: usize = 1024;
const SORTED_STRETCH_MIN: usize = 8;
/// So many stay in a core's own cache.
const COUNTERS_MAX: usize = 1 << 17;

pub trait Key: Clone + Debug + Default + Hash + Ord + Send + Serialize + DeserializeOwned + Sync + 'static {
    type Column: Debug + Send + Sync;

    fn read(array: &ArrayRef) -> Result<Self::Column>;

    fn of(column: &Self::Column, rows: Range<usize>) -> impl Iterator<Item = Self>;

    fn write(keys: impl Iterator<Item = Option<Self>>, data_type: &DataType) -> Result<ArrayRef>;

    fn heap_bytes(&self) -> usize {
        0
    }

    /// A value that encodes shorter, from which `after_gap` gives this one back.
    fn gap_from(&self, _previous: &Self) -> Self {
        self.clone()
    }

    fn after_gap(&self, gap: Self) -> Self {
        gap
    }

    /// The distinct keys in order, with how often each comes.
    fn tally(keys: Vec<Self>) -> Vec<(Self, u64)> {
        tally_by_sorting(keys)
    }

    /// The key that sorting would put at `rank`.
    fn select(keys: &mut [Self], rank: usize) -> Self {
        keys.select_nth_unstable(rank).1.clone()
    }
}

fn tally_by_sorting<K: Ord>(mut keys: Vec<K>) -> Vec<(K, u64)> {
    // The names in a sparse run ascend, and only a stable sort makes use of that.
    let falls = keys.iter().tuple_windows().take(SAMPLE).filter(|(a, b)| a > b).count();
    if falls * SORTED_STRETCH_MIN <= keys.len().min(SAMPLE) {
        keys.sort()
    } else {
        keys.sort_unstable()
    }
    keys.into_iter().dedup_with_count().map(|(count, key)| (key, count as u64)).collect()
}

fn sample_of(keys: &[i64]) -> impl Iterator<Item = i64> {
    (0..SAMPLE).map(|place| keys[place * keys.len() / SAMPLE])
}

impl Key for i64 {
    type Column = ScalarBuffer<i64>;

    fn read(array: &ArrayRef) -> Result<Self::Column> {
        Ok(narrow(array)?.into_parts().1)
    }

    #[inline]
    fn of(column: &Self::Column, rows: Range<usize>) -> impl Iterator<Item = Self> {
        column[rows].iter().copied()
    }

    fn write(keys: impl Iterator<Item = Option<Self>>, data_type: &DataType) -> Result<ArrayRef> {
        widen(&keys.collect(), data_type)
    }

    fn gap_from(&self, previous: &Self) -> Self {
        self.wrapping_sub(*previous)
    }

    fn after_gap(&self, gap: Self) -> Self {
        self.wrapping_add(gap)
    }

    /// Measurements mostly lie in a narrow range, which is counted in an array. Only the others are sorted.
    fn tally(mut keys: Vec<Self>) -> Vec<(Self, u64)> {
        if !(4 * SAMPLE..=u32::MAX as usize).contains(&keys.len()) {
            return tally_by_sorting(keys);
        }
        let (span, sample) = (keys.len().min(COUNTERS_MAX) as u64, sample_of(&keys).sorted_unstable().collect_vec());
        let reach = |start: usize| sample[start..].partition_point(|key| key.abs_diff(sample[start]) < span);
        let start = (0..SAMPLE).max_by_key(|&start| reach(start)).unwrap_or(0);
        let (low, high) = (sample[start], sample[start + reach(start) - 1]);
        let mut counts = vec![0_u32; high.abs_diff(low) as usize + 1];
        keys.retain(|key| {
            counts
                .get_mut(usize::try_from(key.wrapping_sub(low) as u64).unwrap_or(usize::MAX))
                .map(|count| *count += 1)
                .is_none()
        });
        let counted = (low..=high).zip(counts).filter(|&(_, count)| count > 0).map(|(key, count)| (key, count.into()));
        tally_by_sorting(keys).into_iter().merge(counted).collect()
    }

    /// A sample gives two keys that lie close on either side of the wanted one. One pass then counts the keys below
    /// them and copies out the few between, which moves far less than partitioning all of them.
    fn select(keys: &mut [Self], rank: usize) -> Self {
        /// Three standard deviations of a rank in the sample.
        const MARGIN: usize = 48;
        if keys.len() >= 8 * SAMPLE {
            let mut sample = sample_of(keys).collect_vec();
            let place = rank * SAMPLE / keys.len();
            let mut bound = |place: usize| *sample.select_nth_unstable(place).1;
            let low = place.checked_sub(MARGIN).map_or(i64::MIN, &mut bound);
            let high = if place + MARGIN < SAMPLE { bound(place + MARGIN) } else { i64::MAX };
            let (below, mut between) = sift(keys, low, high);
            if let Some(rank) = rank.checked_sub(below).filter(|&rank| rank < between.len()) {
                return *between.select_nth_unstable(rank).1;
            }
        }
        *keys.select_nth_unstable(rank).1
    }
}

/// A value in Arrow's row format.
pub type RowKey = Box<[u8]>;

fn converter(data_type: &DataType) -> Result<RowConverter> {
    let nulls_last = SortOptions { descending: false, nulls_first: false };
    Ok(RowConverter::new(vec![SortField::new_with_options(data_type.clone(), nulls_last)])?)
}

impl Key for RowKey {
    type Column = Rows;

    fn read(array: &ArrayRef) -> Result<Rows> {
        Ok(converter(array.data_type())?.convert_columns(std::slice::from_ref(array))?)
    }

    fn of(column: &Rows, rows: Range<usize>) -> impl Iterator<Item = Self> {
        rows.map(|row| column.row(row).data().into())
    }

    fn write(keys: impl Iterator<Item = Option<Self>>, data_type: &DataType) -> Result<ArrayRef> {
        let (converter, keys) = (converter(data_type)?, keys.collect_vec());
        let (parser, null) = (converter.parser(), Self::read(&new_null_array(data_type, 1))?);
        let rows = keys.iter().map(|key| parser.parse(key.as_deref().unwrap_or(null.row(0).data())));
        Ok(converter.convert_rows(rows)?.swap_remove(0))
    }

    fn heap_bytes(&self) -> usize {
        self.len().next_multiple_of(16)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn selecting_and_tallying_agree_with_sorting() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let shift = rng.random_range(0..64);
            let mut keys = (0..rng.random_range(1..30_000)).map(|_| rng.random::<i64>() >> shift).collect_vec();
            if rng.random_bool(0.2) {
                // A pattern that hides from the sample.
                (0..1024).map(|place| place * keys.len() / 1024).collect_vec().into_iter().for_each(|at| keys[at] = 0);
            }
            let sorted = keys.iter().copied().sorted().collect_vec();
            for rank in [0, rng.random_range(0..keys.len()), keys.len() - 1] {
                assert_eq!(i64::select(&mut keys.clone(), rank), sorted[rank]);
            }
            assert_eq!(i64::tally(keys), tally_by_sorting(sorted));
        }
    }
}
