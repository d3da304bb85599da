//! The aggregates that need every value of a group: percentiles, and anything over DISTINCT.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type};
use datafusion::common::Result;
use itertools::Itertools;
use xorcast_model::Scratch;

use super::bag::Bag;
use super::fold::Fold;
use super::key::Key;
use crate::narrow::{float_of, narrow, widen};

const BATCH_ROWS: usize = 8192;

/// What to make of each group's values.
pub trait Summary: Debug + Send + Sync + 'static {
    fn ignores_repeats(&self) -> bool;

    fn summarize<K: Key>(&self, bags: &mut [Bag<K>], input: &DataType) -> Result<ArrayRef>;
}

#[derive(Debug)]
pub struct Holistic<K, S> {
    pub summary: S,
    pub input: DataType,
    /// Its last argument says how many rows each one stands for.
    pub takes_counts: bool,
    pub scratch: Scratch,
    pub heap_bytes_max: usize,
    pub key: PhantomData<K>,
}

impl<K: Key, S: Summary> Fold for Holistic<K, S> {
    type Values = (K::Column, Option<Int64Array>);
    type State = Bag<K>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values> {
        let counts = args.last().filter(|_| self.takes_counts).map(|counts| narrow(counts)).transpose()?;
        Ok((K::read(&args[0])?, counts))
    }

    #[inline]
    fn add(&self, bag: &mut Bag<K>, (column, counts): &Self::Values, rows: Range<usize>) {
        let keys = K::of(column, rows.clone());
        match counts {
            Some(counts) => {
                keys.zip(&counts.values()[rows]).for_each(|(key, &count)| bag.add_counted(key, count as u64))
            }
            None if self.summary.ignores_repeats() => bag.extend(keys.dedup()),
            None => bag.extend(keys),
        }
    }

    fn encode(&self, bag: &mut Bag<K>) -> Result<Vec<u8>> {
        bag.encode()
    }

    fn merge(&self, bag: &mut Bag<K>, encoded: &[u8]) -> Result<()> {
        bag.merge(encoded)
    }

    fn finish(&self, bags: &mut [Bag<K>]) -> Result<ArrayRef> {
        self.summary.summarize(bags, &self.input)
    }

    fn heap_bytes(&self, bag: &Bag<K>) -> usize {
        bag.heap_bytes()
    }

    fn heap_bytes_max(&self) -> usize {
        self.heap_bytes_max
    }

    fn shrink(&self, bags: &mut [Bag<K>]) -> Result<()> {
        Bag::shrink_all(bags, self.heap_bytes_max / 2, &self.scratch)
    }
}

#[derive(Debug)]
pub struct CountDistinct;

impl Summary for CountDistinct {
    fn ignores_repeats(&self) -> bool {
        true
    }

    fn summarize<K: Key>(&self, bags: &mut [Bag<K>], _input: &DataType) -> Result<ArrayRef> {
        let counts: Vec<i64> = bags.iter_mut().map(|bag| bag.read(|entries| entries.count() as i64)).try_collect()?;
        Ok(Arc::new(Int64Array::from(counts)))
    }
}

/// Another aggregate, over each value once.
#[derive(Debug)]
pub struct Distinct<F>(pub F);

impl<F: Fold> Summary for Distinct<F> {
    fn ignores_repeats(&self) -> bool {
        true
    }

    fn summarize<K: Key>(&self, bags: &mut [Bag<K>], input: &DataType) -> Result<ArrayRef> {
        let mut states = bags.iter().map(|_| F::State::default()).collect_vec();
        for (bag, state) in bags.iter_mut().zip(&mut states) {
            bag.read(|entries| -> Result<()> {
                for batch in &entries.chunks(BATCH_ROWS) {
                    let values = K::write(batch.map(|(key, _)| Some(key)), input)?;
                    let rows = 0..values.len();
                    self.0.add(state, &self.0.read(&[values])?, rows);
                    if self.0.heap_bytes(state) > self.0.heap_bytes_max() {
                        self.0.shrink(std::slice::from_mut(state))?;
                    }
                }
                Ok(())
            })??;
        }
        self.0.finish(&mut states)
    }
}

#[derive(Debug)]
pub struct Percentile {
    pub fraction: f64,
    pub descending: bool,
    pub interpolates: bool,
}

impl Percentile {
    /// The place of the first value that has the fraction of all `count` at or before it.
    fn discrete_place(&self, count: u64) -> u64 {
        let share = count as f64 * self.fraction;
        // 100 * 0.07 is a hair over 7, only because 0.07 is not a binary fraction.
        let is_whole = (share - share.round()).abs() <= share * 2.0 * f64::EPSILON;
        (if is_whole { share.round() } else { share.ceil() } as u64).saturating_sub(1)
    }

    /// `select` gives the value that sorting would put at a rank of one group.
    pub fn of_ranked<K: Key>(
        &self,
        counts: &[u64],
        input: &DataType,
        mut select: impl FnMut(usize, u64) -> Result<Option<K>>,
    ) -> Result<ArrayRef> {
        let mut values_at = |place: &dyn Fn(u64) -> u64| {
            let one = |(group, &count): (usize, &u64)| match count {
                0 => Ok(None),
                _ if self.descending => select(group, count - 1 - place(count)),
                _ => select(group, place(count)),
            };
            counts.iter().enumerate().map(one).process_results(|keys| K::write(keys, input))?
        };
        if !self.interpolates {
            return values_at(&|count| self.discrete_place(count));
        }
        let place = |count: u64| count.saturating_sub(1) as f64 * self.fraction;
        let from = values_at(&|count| place(count).floor() as u64)?;
        let to = values_at(&|count| place(count).ceil() as u64)?;
        interpolate(&from, &to, counts.iter().map(|&count| place(count).fract()))
    }
}

impl Summary for Percentile {
    fn ignores_repeats(&self) -> bool {
        false
    }

    fn summarize<K: Key>(&self, bags: &mut [Bag<K>], input: &DataType) -> Result<ArrayRef> {
        let counts = bags.iter().map(Bag::len).collect_vec();
        self.of_ranked(&counts, input, |group, rank| bags[group].select(rank))
    }
}

fn interpolate(from: &ArrayRef, to: &ArrayRef, weights: impl Iterator<Item = f64>) -> Result<ArrayRef> {
    fn each<T, U, A: FromIterator<Option<U>>>(
        ends: [impl IntoIterator<Item = Option<T>>; 2],
        weights: impl Iterator<Item = f64>,
        between: impl Fn(T, T, f64) -> U,
    ) -> A {
        let [from, to] = ends;
        itertools::izip!(from, to, weights).map(|(from, to, weight)| Some(between(from?, to?, weight))).collect()
    }
    let data_type = from.data_type();
    if let DataType::Decimal128(..) = data_type {
        let ends = [from, to].map(|end| end.as_primitive::<Decimal128Type>());
        let values: Decimal128Array = each(ends, weights, between_integers);
        return Ok(Arc::new(values.with_data_type(data_type.clone())));
    }
    let ends = [&narrow(from)?, &narrow(to)?];
    let values = if data_type.is_floating() {
        let between = |from, to, weight: f64| match (float_of(from), float_of(to)) {
            (value, _) if from == to => value,
            (from, to) => from.mul_add(1.0 - weight, to * weight),
        };
        narrow(&each::<_, _, arrow::array::Float64Array>(ends, weights, between))?
    } else {
        each(ends, weights, |from, to, weight| between_integers(from.into(), to.into(), weight) as i64)
    };
    widen(&values, data_type)
}

/// Drops the fraction, as a cast does.
fn between_integers(from: i128, to: i128, weight: f64) -> i128 {
    const WEIGHT_PARTS: u128 = 10_u128.pow(f64::DIGITS);
    let distance = to.abs_diff(from);
    if distance >> f64::MANTISSA_DIGITS != 0 {
        let parts = (weight * WEIGHT_PARTS as f64).round() as u128;
        let step = distance / WEIGHT_PARTS * parts + distance % WEIGHT_PARTS * parts / WEIGHT_PARTS;
        return if to < from { from.wrapping_sub_unsigned(step) } else { from.wrapping_add_unsigned(step) };
    }
    let step = distance as f64 * weight * if to < from { -1.0 } else { 1.0 };
    if from.unsigned_abs().max(to.unsigned_abs()) < 1 << 40 {
        return (from as f64 + step) as i128;
    }
    from.saturating_add(step as i128).clamp(from.min(to), from.max(to))
}
