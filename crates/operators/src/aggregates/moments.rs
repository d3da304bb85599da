//! Variance, covariance, correlation and regression.
//!
//! The schoolbook formula, n·Σx² − (Σx)², is notorious for cancellation. With exact sums it has none, and unlike the
//! usual running updates it gives the same bits in any order.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::exact::{Dyadic, Limbs, split_float};
use super::fold::{Fold, damaged_state, from_bytes, to_bytes};
use super::sum::overflow;
use crate::narrow::canonical;

/// Those of two arguments take `(y, x)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statistic {
    Variance { sample: bool },
    Deviation { sample: bool },
    Covariance { sample: bool },
    Correlation,
    Slope,
    Intercept,
    R2,
    MeanX,
    MeanY,
    Sxx,
    Syy,
    Sxy,
}

#[derive(Debug)]
pub struct Moments {
    pub statistic: Statistic,
    pub column: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sums {
    count: i64,
    not_finite: i64,
    /// Of y, y², x, x² and xy.
    sums: [Limbs; 5],
}

impl Sums {
    /// `sign` is 1 to add the rows and -1 to remove them.
    fn add(&mut self, columns: &[ScalarBuffer<f64>], rows: Range<usize>, sign: i64) {
        self.count += sign * rows.len() as i64;
        let product = |sum: &mut Limbs, a: (i64, i32), b: (i64, i32)| {
            sum.add_wide(i128::from(sign * a.0) * i128::from(b.0), a.1 + b.1);
        };
        let [sum_y, sum_yy, sum_x, sum_xx, sum_xy] = &mut self.sums;
        for row in rows {
            if !columns.iter().all(|column| column[row].is_finite()) {
                self.not_finite += sign;
                continue;
            }
            let y = split_float(columns[0][row]);
            sum_y.add(sign * y.0, y.1);
            product(sum_yy, y, y);
            if let Some(column) = columns.get(1) {
                let x = split_float(column[row]);
                sum_x.add(sign * x.0, x.1);
                product(sum_xx, x, x);
                product(sum_xy, x, y);
            }
        }
    }

    fn evaluate(&self, statistic: Statistic) -> Option<f64> {
        use Statistic::*;
        let is_sample =
            matches!(statistic, Variance { sample } | Deviation { sample } | Covariance { sample } if sample);
        let freedom = self.count - i64::from(is_sample);
        if freedom <= 0 {
            return None;
        }
        if self.not_finite > 0 {
            return Some(canonical(f64::NAN));
        }
        let n = Dyadic::whole(self.count);
        let [y, yy, x, xx, xy] = self.sums.each_ref().map(Limbs::value);
        // Each is n times a sum of products of deviations from the mean.
        let (syy, sxx, sxy) = (&n * &yy - &y * &y, &n * &xx - &x * &x, &n * &xy - &x * &y);
        let pairs = &n * &Dyadic::whole(freedom);
        let r2 = || (&sxy * &sxy).over(&(&sxx * &syy));
        Some(match statistic {
            Variance { .. } => syy.over(&pairs),
            Deviation { .. } => syy.over(&pairs).sqrt(),
            Covariance { .. } => sxy.over(&pairs),
            Correlation | Slope | Intercept | R2 if sxx.is_zero() => return None,
            Correlation if syy.is_zero() => return None,
            Correlation if sxy.is_negative() => -r2().sqrt() + 0.0,
            Correlation => r2().sqrt(),
            R2 if syy.is_zero() => 1.0,
            R2 => r2(),
            Slope => sxy.over(&sxx),
            Intercept => (&y * &xx - &x * &xy).over(&sxx),
            MeanX => x.over(&n),
            MeanY => y.over(&n),
            Sxx => sxx.over(&n),
            Syy => syy.over(&n),
            Sxy => sxy.over(&n),
        })
    }
}

impl Fold for Moments {
    type Values = Vec<ScalarBuffer<f64>>;
    type State = Sums;

    const CAN_REMOVE: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values> {
        Ok(args.iter().map(|arg| arg.as_primitive::<Float64Type>().values().clone()).collect())
    }

    fn add(&self, sums: &mut Sums, columns: &Self::Values, rows: Range<usize>) {
        sums.add(columns, rows, 1);
    }

    fn remove(&self, sums: &mut Sums, columns: &Self::Values, rows: Range<usize>) {
        sums.add(columns, rows, -1);
    }

    fn encode(&self, sums: &mut Sums) -> Result<Vec<u8>> {
        to_bytes(sums)
    }

    fn merge(&self, sums: &mut Sums, encoded: &[u8]) -> Result<()> {
        let other: Sums = from_bytes(encoded)?;
        other.sums.iter().all(Limbs::is_plausible).then_some(()).ok_or_else(damaged_state)?;
        sums.count = sums.count.saturating_add(other.count);
        sums.not_finite = sums.not_finite.saturating_add(other.not_finite);
        sums.sums.iter_mut().zip(&other.sums).for_each(|(sum, other)| sum.merge(other));
        Ok(())
    }

    fn finish(&self, states: &mut [Sums]) -> Result<ArrayRef> {
        let results: Float64Array = states.iter().map(|sums| sums.evaluate(self.statistic)).collect();
        if results.iter().flatten().any(f64::is_infinite) {
            return Err(overflow(&self.column, &DataType::Float64));
        }
        Ok(Arc::new(results))
    }

    fn heap_bytes(&self, sums: &Sums) -> usize {
        sums.sums.iter().map(Limbs::heap_bytes).sum()
    }
}
