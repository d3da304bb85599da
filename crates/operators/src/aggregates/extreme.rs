//! `min` and `max` of the types that narrow to integers, among them floats.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{ArrayRef, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::fold::{Fold, from_bytes, to_bytes};
use crate::kernels::{greatest, least};
use crate::narrow::{narrow, widen};

#[derive(Debug)]
pub struct Extreme {
    pub is_max: bool,
    pub output: DataType,
}

impl Extreme {
    #[inline]
    fn best(&self, so_far: Option<i64>, values: &[i64]) -> Option<i64> {
        let first = so_far.or(values.first().copied())?;
        Some(if self.is_max { greatest(first, values) } else { least(first, values) })
    }
}

impl Fold for Extreme {
    type Values = ScalarBuffer<i64>;
    type State = Option<i64>;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values> {
        Ok(narrow(&args[0])?.into_parts().1)
    }

    #[inline]
    fn add(&self, best: &mut Option<i64>, values: &Self::Values, rows: Range<usize>) {
        *best = self.best(*best, &values[rows]);
    }

    fn scatter(&self, bests: &mut [Option<i64>], values: &Self::Values, groups: &[usize], rows: Range<usize>) -> bool {
        for (&group, &value) in groups[rows.clone()].iter().zip(&values[rows]) {
            bests[group] = self.best(bests[group], &[value]);
        }
        true
    }

    fn encode(&self, best: &mut Option<i64>) -> Result<Vec<u8>> {
        to_bytes(best)
    }

    fn merge(&self, best: &mut Option<i64>, encoded: &[u8]) -> Result<()> {
        *best = self.best(*best, from_bytes::<Option<i64>>(encoded)?.as_slice());
        Ok(())
    }

    fn finish(&self, states: &mut [Option<i64>]) -> Result<ArrayRef> {
        widen(&states.iter().collect::<Int64Array>(), &self.output)
    }
}

/// The same over a moving window. Its state holds, best first, the values that no later one beats.
#[derive(Debug)]
pub struct MovingExtreme(pub Extreme);

impl Fold for MovingExtreme {
    type Values = ScalarBuffer<i64>;
    type State = VecDeque<i64>;

    const CAN_REMOVE: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values> {
        self.0.read(args)
    }

    fn add(&self, candidates: &mut VecDeque<i64>, values: &Self::Values, rows: Range<usize>) {
        for &value in &values[rows] {
            while candidates.back().is_some_and(|&last| self.0.best(Some(last), &[value]) != Some(last)) {
                candidates.pop_back();
            }
            candidates.push_back(value);
        }
    }

    fn remove(&self, candidates: &mut VecDeque<i64>, values: &Self::Values, rows: Range<usize>) {
        for value in &values[rows] {
            if candidates.front() == Some(value) {
                candidates.pop_front();
            }
        }
    }

    fn encode(&self, candidates: &mut VecDeque<i64>) -> Result<Vec<u8>> {
        to_bytes(&candidates.front())
    }

    fn merge(&self, candidates: &mut VecDeque<i64>, encoded: &[u8]) -> Result<()> {
        let best: ScalarBuffer<i64> = from_bytes::<Option<i64>>(encoded)?.into_iter().collect();
        self.add(candidates, &best, 0..best.len());
        Ok(())
    }

    fn finish(&self, states: &mut [VecDeque<i64>]) -> Result<ArrayRef> {
        widen(&states.iter().map(|candidates| candidates.front().copied()).collect(), &self.0.output)
    }
}
