//! `sum` and `avg`.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Decimal256Array, Float64Array, Int64Array, UInt64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, DecimalType, Float64Type, UInt64Type, i256};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err};
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::exact::{Dyadic, Limbs, split_float};
use super::fold::{Fold, damaged_state, from_bytes, to_bytes};
use crate::kernels;
use crate::narrow::{canonical, narrow, widen};

#[derive(Debug)]
pub struct Sum {
    pub is_mean: bool,
    pub input: DataType,
    pub output: DataType,
    pub column: String,
}

#[derive(Debug)]
pub enum Terms {
    Narrow(ScalarBuffer<i64>),
    Wide(ScalarBuffer<i128>),
    Widest(ScalarBuffer<i256>),
    Floats(ScalarBuffer<f64>),
}

/// The sum is `whole` plus `rest`. Terms of 64 bits never need `rest`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Total {
    count: i64,
    whole: i128,
    rest: Option<Box<Rest>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rest {
    limbs: Limbs,
    /// How many terms were +∞ and how many -∞. A NaN counts as both.
    infinities: [i64; 2],
}

impl Total {
    #[inline]
    fn add_whole(&mut self, term: i128) {
        match self.whole.checked_add(term) {
            Some(sum) => self.whole = sum,
            None => self.rest.get_or_insert_default().limbs.add_wide(term, 0),
        }
    }

    /// `sign` is 1 to add the rows and -1 to remove them.
    #[inline]
    fn add(&mut self, terms: &Terms, rows: Range<usize>, sign: i64) {
        self.count += sign * rows.len() as i64;
        match terms {
            Terms::Narrow(terms) => {
                self.add_whole(i128::from(sign) * kernels::sum(&terms[rows]));
            }
            Terms::Wide(terms) => terms[rows].iter().for_each(|&term| self.add_whole(i128::from(sign) * term)),
            Terms::Widest(terms) => self.rest.get_or_insert_default().add_widest(&terms[rows], sign),
            Terms::Floats(terms) => self.rest.get_or_insert_default().add_floats(&terms[rows], sign),
        }
    }

    fn exact(&self) -> Dyadic {
        let Some(rest) = &self.rest else { return Dyadic::whole(self.whole) };
        let mut limbs = rest.limbs.clone();
        limbs.add_wide(self.whole, 0);
        limbs.value()
    }
}

impl Rest {
    fn add_widest(&mut self, terms: &[i256], sign: i64) {
        for term in terms {
            let (low, high) = term.wrapping_mul(sign.into()).to_parts();
            self.limbs.add_wide((low as u64).into(), 0);
            self.limbs.add_wide((low >> 64) as i128, 64);
            self.limbs.add_wide(high, 128);
        }
    }

    fn add_floats(&mut self, terms: &[f64], sign: i64) {
        for &term in terms {
            if term.is_finite() {
                let (mantissa, exponent) = split_float(term);
                self.limbs.add(sign * mantissa, exponent);
            } else {
                self.infinities[0] += sign * i64::from(term != f64::NEG_INFINITY);
                self.infinities[1] += sign * i64::from(term != f64::INFINITY);
            }
        }
    }
}

pub fn overflow(column: &str, data_type: &DataType) -> DataFusionError {
    exec_datafusion_err!("overflow: {column} does not fit its type, {data_type}")
}

impl Sum {
    fn float(&self, total: &Total) -> Option<f64> {
        match total.rest.as_ref().map(|rest| rest.infinities) {
            None | Some([0, 0]) => {}
            Some([_, 0]) => return Some(f64::INFINITY),
            Some([0, _]) => return Some(f64::NEG_INFINITY),
            Some(_) => return Some(canonical(f64::NAN)),
        }
        let count = if self.is_mean { total.count } else { 1 };
        let scale = match self.input {
            DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => scale,
            _ => 0,
        };
        let small_divisor = 10_i64.checked_pow(scale as u32).and_then(|unit| unit.checked_mul(count));
        if let Some(divisor @ ..=0x1f_ffff_ffff_ffff) = small_divisor
            && total.rest.is_none()
            && total.whole.unsigned_abs() < 1 << 53
        {
            // Both are floats exactly, and the hardware rounds a division correctly.
            return Some(total.whole as i64 as f64 / divisor as f64);
        }
        let power = |digits: i8| BigInt::from(10).pow(digits.max(0) as u32);
        let slowly = || (&total.exact() * &Dyadic::whole(power(-scale))).over(&Dyadic::whole(power(scale) * count));
        let floats = total.rest.as_ref().filter(|_| self.input == DataType::Float64);
        let quotient = floats.and_then(|floats| floats.limbs.try_over(count as u64)).unwrap_or_else(slowly);
        quotient.is_finite().then_some(quotient)
    }

    /// Only durations have a mean that is an integer.
    fn integer(&self, total: &Total) -> Option<i128> {
        let sum = if total.rest.is_some() { total.exact().into_integer().try_into().ok()? } else { total.whole };
        Some(if self.is_mean { sum / i128::from(total.count) } else { sum })
    }

    fn collect<T, A: FromIterator<Option<T>>>(&self, totals: &[Total], fit: impl Fn(&Total) -> Option<T>) -> Result<A> {
        let fit = |total| fit(total).ok_or_else(|| overflow(&self.column, &self.output));
        totals.iter().map(|total| (total.count > 0).then(|| fit(total)).transpose()).collect()
    }
}

impl Fold for Sum {
    type Values = Terms;
    type State = Total;

    const CAN_REMOVE: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Terms> {
        let array = &args[0];
        Ok(match array.data_type() {
            DataType::Float64 => Terms::Floats(array.as_primitive::<Float64Type>().values().clone()),
            DataType::Decimal128(..) => Terms::Wide(array.as_primitive::<Decimal128Type>().values().clone()),
            DataType::Decimal256(..) => Terms::Widest(array.as_primitive::<Decimal256Type>().values().clone()),
            DataType::UInt64 => {
                Terms::Wide(array.as_primitive::<UInt64Type>().values().iter().map(|&term| term.into()).collect())
            }
            _ => Terms::Narrow(narrow(array)?.into_parts().1),
        })
    }

    #[inline]
    fn add(&self, total: &mut Total, terms: &Terms, rows: Range<usize>) {
        total.add(terms, rows, 1);
    }

    fn scatter(&self, totals: &mut [Total], terms: &Terms, groups: &[usize], rows: Range<usize>) -> bool {
        let Terms::Narrow(terms) = terms else { return false };
        for (&group, &term) in groups[rows.clone()].iter().zip(&terms[rows]) {
            let total = &mut totals[group];
            total.count += 1;
            total.add_whole(term.into());
        }
        true
    }

    fn remove(&self, total: &mut Total, terms: &Terms, rows: Range<usize>) {
        total.add(terms, rows, -1);
    }

    fn encode(&self, total: &mut Total) -> Result<Vec<u8>> {
        // A sum needs to know only whether there was a row, and a count that never varies compresses to nothing.
        let count = if self.is_mean { total.count } else { total.count.min(1) };
        to_bytes(&(count, total.whole, &total.rest))
    }

    fn merge(&self, total: &mut Total, encoded: &[u8]) -> Result<()> {
        let other: Total = from_bytes(encoded)?;
        total.count = total.count.saturating_add(other.count);
        total.add_whole(other.whole);
        if let Some(other) = other.rest {
            other.limbs.is_plausible().then_some(()).ok_or_else(damaged_state)?;
            let rest = total.rest.get_or_insert_default();
            rest.limbs.merge(&other.limbs);
            rest.infinities = [0, 1].map(|side| rest.infinities[side].saturating_add(other.infinities[side]));
        }
        Ok(())
    }

    fn finish(&self, totals: &mut [Total]) -> Result<ArrayRef> {
        Ok(match self.output {
            DataType::Float64 => Arc::new(self.collect::<_, Float64Array>(totals, |total| self.float(total))?),
            DataType::UInt64 => {
                Arc::new(self.collect::<u64, UInt64Array>(totals, |total| self.integer(total)?.try_into().ok())?)
            }
            DataType::Decimal128(digits, _) => {
                let fits = |sum: &i128| Decimal128Type::is_valid_decimal_precision(*sum, digits);
                let sums: Decimal128Array = self.collect(totals, |total| self.integer(total).filter(fits))?;
                Arc::new(sums.with_data_type(self.output.clone()))
            }
            DataType::Decimal256(digits, _) => {
                let fits = |sum: &i256| Decimal256Type::is_valid_decimal_precision(*sum, digits);
                let sum = |total: &Total| i256::from_string(&total.exact().into_integer().to_string()).filter(fits);
                Arc::new(self.collect::<_, Decimal256Array>(totals, sum)?.with_data_type(self.output.clone()))
            }
            _ => {
                let sums = self.collect::<i64, Int64Array>(totals, |total| self.integer(total)?.try_into().ok())?;
                widen(&sums, &self.output)?
            }
        })
    }

    #[inline]
    fn heap_bytes(&self, total: &Total) -> usize {
        total.rest.as_ref().map_or(0, |rest| size_of::<Rest>() + rest.limbs.heap_bytes())
    }
}
