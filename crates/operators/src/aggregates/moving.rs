//! An aggregate over each row's window frame, for all rows in one call.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::concat;
use datafusion::common::Result;
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::fold::Fold;
use super::key::Key;

const STATES_MAX: usize = 1024;

pub trait Moving: Debug {
    /// There is at least one frame, and neither end of a frame lies before that of the last one.
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef>;
}

/// A fold that can remove rows, and how to copy as much of its state as `finish` reads.
#[derive(Debug)]
pub struct MovingFold<F: Fold>(pub F, pub fn(&F::State) -> F::State);

impl<F: Fold> Moving for MovingFold<F> {
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let Self(fold, copy) = self;
        let (values, valid) = (fold.read(args)?, valid_rows(args));
        let each = |rows: Range<usize>| {
            rows.filter(|&row| valid.as_ref().is_none_or(|valid| valid.is_valid(row))).map(|row| row..row + 1)
        };
        let (mut state, mut held) = (F::State::default(), 0..0);
        let mut advance = |frame: &Range<usize>| {
            if frame.start >= held.end {
                (state, held) = (F::State::default(), frame.start..frame.start);
            }
            each(held.end..frame.end).for_each(|row| fold.add(&mut state, &values, row));
            each(held.start..frame.start).for_each(|row| fold.remove(&mut state, &values, row));
            held = frame.clone();
            copy(&state)
        };
        let results =
            frames.chunks(STATES_MAX).map(|frames| fold.finish(&mut frames.iter().map(&mut advance).collect_vec()));
        let results: Vec<ArrayRef> = results.try_collect()?;
        Ok(concat(&results.iter().map(|array| array.as_ref()).collect_vec())?)
    }
}

#[derive(Debug)]
pub struct MovingCount;

impl Moving for MovingCount {
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let mut nulls_before = vec![0; args[0].len() + 1];
        for (row, is_valid) in valid_rows(args).iter().flatten().enumerate() {
            nulls_before[row + 1] = nulls_before[row] + usize::from(!is_valid);
        }
        let count = |frame: &Range<usize>| (frame.len() + nulls_before[frame.start] - nulls_before[frame.end]) as i64;
        Ok(Arc::new(Int64Array::from_iter_values(frames.iter().map(count))))
    }
}

#[derive(Debug)]
pub struct MovingDistinctCount<K>(pub PhantomData<K>);

impl<K: Key> Moving for MovingDistinctCount<K> {
    fn over(&self, args: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let (column, valid) = (K::read(&args[0])?, valid_rows(args));
        let keys = |rows: Range<usize>| {
            let is_valid = |&row: &usize| valid.as_ref().is_none_or(|valid| valid.is_valid(row));
            rows.filter(is_valid).flat_map(|row| K::of(&column, row..row + 1))
        };
        let (mut counts, mut held) = (FxHashMap::<K, usize>::default(), 0..0);
        let advance = |frame: &Range<usize>| {
            keys(held.end..frame.end).for_each(|key| *counts.entry(key).or_default() += 1);
            for key in keys(held.start..frame.start) {
                match counts.get_mut(&key) {
                    Some(count @ 2..) => *count -= 1,
                    _ => drop(counts.remove(&key)),
                }
            }
            held = frame.clone();
            counts.len() as i64
        };
        Ok(Arc::new(Int64Array::from_iter_values(frames.iter().map(advance))))
    }
}

/// The rows that have no NULL argument, unless all do.
pub fn valid_rows(args: &[ArrayRef]) -> Option<NullBuffer> {
    args.iter().fold(None, |valid, arg| NullBuffer::union(valid.as_ref(), arg.logical_nulls().as_ref()))
}
