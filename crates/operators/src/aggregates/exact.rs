//! Arithmetic that never rounds until the end, so the order of the terms cannot matter.

use std::ops::{Add, Mul, Sub};

use num_bigint::{BigInt, BigUint, Sign};
use serde::{Deserialize, Serialize};

const LIMB_BITS: i32 = 32;
/// The square of a float lies within 2^±2148.
const LIMB_INDEX_MAX: usize = 80;

/// A fixed-point number that has limbs only where its terms had bits: two or three for ordinary data.
///
/// Limbs are 32 bits apart but 128 wide, so adding a term touches one limb and carries nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Limbs {
    first: i32,
    limbs: Vec<i128>,
}

impl Limbs {
    /// Adds `mantissa * 2^exponent`.
    #[inline]
    pub fn add(&mut self, mantissa: i64, exponent: i32) {
        if mantissa != 0 {
            self.add_at(exponent.div_euclid(LIMB_BITS), i128::from(mantissa) << exponent.rem_euclid(LIMB_BITS));
        }
    }

    #[inline]
    pub fn add_wide(&mut self, mantissa: i128, exponent: i32) {
        self.add(i64::from(mantissa as u32), exponent);
        self.add(i64::from((mantissa >> 32) as u32), exponent + 32);
        self.add((mantissa >> 64) as i64, exponent + 64);
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, &limb) in (other.first..).zip(&other.limbs) {
            self.add_at(index, limb);
        }
    }

    #[inline]
    fn add_at(&mut self, index: i32, term: i128) {
        match self.limbs.get_mut((index - self.first) as usize) {
            Some(limb) if limb.checked_add(term).is_some() => *limb += term,
            _ => self.grow_or_carry(index, term),
        }
    }

    #[cold]
    fn grow_or_carry(&mut self, index: i32, term: i128) {
        if self.limbs.is_empty() {
            self.first = index;
        }
        if index < self.first {
            self.limbs.splice(..0, (index..self.first).map(|_| 0));
            self.first = index;
        }
        let at = (index - self.first) as usize;
        self.limbs.resize(self.limbs.len().max(at + 1), 0);
        let limb = self.limbs[at];
        if let Some(sum) = limb.checked_add(term) {
            self.limbs[at] = sum;
        } else {
            self.limbs[at] = i128::from(limb as u32) + i128::from(term as u32);
            self.add_at(index + 1, (limb >> LIMB_BITS) + (term >> LIMB_BITS));
        }
    }

    /// Whether a decoded value lies in the range that real terms can reach.
    pub fn is_plausible(&self) -> bool {
        self.first.unsigned_abs() as usize <= LIMB_INDEX_MAX && self.limbs.len() <= 2 * LIMB_INDEX_MAX
    }

    pub fn heap_bytes(&self) -> usize {
        self.limbs.capacity() * size_of::<i128>()
    }

    /// The float nearest to `self / divisor`, if 128 bits hold the value, as they do for ordinary data.
    pub fn try_over(&self, divisor: u64) -> Option<f64> {
        let push = |high: i128, &limb: &i128| high.checked_mul(1 << LIMB_BITS)?.checked_add(limb);
        let value = self.limbs.iter().rev().try_fold(0, push)?;
        if value == 0 {
            return Some(0.0);
        }
        let raised = value.unsigned_abs().leading_zeros();
        let top = value.unsigned_abs() << raised;
        let quotient = top / u128::from(divisor);
        let lowered = 64 - quotient.leading_zeros();
        let inexact = (quotient >> lowered << lowered) * u128::from(divisor) != top;
        let exponent = self.first * LIMB_BITS - raised as i32 + lowered as i32;
        let magnitude = round((quotient >> lowered) as u64 | u64::from(inexact), exponent);
        Some(if value < 0 { -magnitude + 0.0 } else { magnitude })
    }

    pub fn value(&self) -> Dyadic {
        let mantissa = self.limbs.iter().rev().fold(BigInt::ZERO, |high, &limb| (high << LIMB_BITS) + limb);
        Dyadic { mantissa, exponent: self.first * LIMB_BITS }
    }
}

/// A finite float as `mantissa * 2^exponent`.
#[inline]
pub fn split_float(value: f64) -> (i64, i32) {
    let bits = value.to_bits();
    let biased = (bits >> 52 & 0x7ff) as i32;
    let magnitude = (bits & ((1 << 52) - 1)) as i64 | i64::from(biased > 0) << 52;
    (if value < 0.0 { -magnitude } else { magnitude }, biased.max(1) - 1075)
}

/// `mantissa * 2^exponent`.
#[derive(Clone, Debug)]
pub struct Dyadic {
    mantissa: BigInt,
    exponent: i32,
}

impl Dyadic {
    pub fn whole(value: impl Into<BigInt>) -> Self {
        Self { mantissa: value.into(), exponent: 0 }
    }

    /// It must be finite.
    pub fn of_float(value: f64) -> Self {
        let (mantissa, exponent) = split_float(value);
        Self { mantissa: mantissa.into(), exponent: if mantissa == 0 { 0 } else { exponent } }
    }

    pub fn is_zero(&self) -> bool {
        self.mantissa.sign() == Sign::NoSign
    }

    pub fn is_negative(&self) -> bool {
        self.mantissa.sign() == Sign::Minus
    }

    /// For a sum of integers.
    pub fn into_integer(self) -> BigInt {
        self.mantissa << self.exponent
    }

    /// The float nearest to `self / divisor`, ties to even. The divisor is positive.
    pub fn over(&self, divisor: &Self) -> f64 {
        if self.is_zero() {
            return 0.0;
        }
        let (top, bottom) = (self.mantissa.magnitude(), divisor.mantissa.magnitude());
        // The quotient gets 63 or 64 bits, and its last bit records whether anything was left over.
        let shift = 63 + bottom.bits() as i32 - top.bits() as i32;
        let (top, bottom): (BigUint, BigUint) = (top << shift.max(0), bottom << (-shift).max(0));
        let quotient = &top / &bottom;
        let inexact = &quotient * &bottom != top;
        let quotient = quotient.iter_u64_digits().next().unwrap_or(0) | u64::from(inexact);
        let magnitude = round(quotient, self.exponent - divisor.exponent - shift);
        if self.is_negative() { -magnitude + 0.0 } else { magnitude }
    }
}

/// The float nearest to `mantissa * 2^exponent`, for a mantissa of more than 54 bits.
fn round(mantissa: u64, exponent: i32) -> f64 {
    let dropped = (mantissa.ilog2() as i32 - 52).max(-1074 - exponent);
    if dropped > 64 {
        return 0.0;
    }
    let mantissa = u128::from(mantissa);
    let (kept, rest, half) = (mantissa >> dropped, mantissa & ((1 << dropped) - 1), 1 << (dropped - 1));
    let kept = kept + u128::from(rest > half || (rest == half && kept & 1 == 1));
    // The hidden bit, or a carry out of it, adds itself to the exponent field.
    let bits = (((exponent + dropped + 1074) as u128) << 52) + kept;
    f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64)
}

impl Mul for &Dyadic {
    type Output = Dyadic;

    fn mul(self, other: Self) -> Dyadic {
        Dyadic { mantissa: &self.mantissa * &other.mantissa, exponent: self.exponent + other.exponent }
    }
}

impl Add for Dyadic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.sub(Self { mantissa: -other.mantissa, ..other })
    }
}

impl Sub for Dyadic {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let exponent = self.exponent.min(other.exponent);
        let mantissa = (self.mantissa << (self.exponent - exponent)) - (other.mantissa << (other.exponent - exponent));
        Self { mantissa, exponent }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn exact(values: &[f64]) -> Dyadic {
        sum(values).value()
    }

    fn sum(values: &[f64]) -> Limbs {
        let mut sum = Limbs::default();
        for (mantissa, exponent) in values.iter().copied().map(split_float) {
            sum.add(mantissa, exponent);
        }
        sum
    }

    /// The hardware rounds one addition, product or division correctly, so it is the twin.
    #[test]
    fn single_operations_round_as_the_hardware_does() {
        let mut rng = StdRng::seed_from_u64(1);
        let one = Dyadic::whole(1);
        for _ in 0..200_000 {
            let a = f64::from_bits(rng.random::<u64>() >> (rng.random_range(0..2) * 11));
            let near = f64::from_bits(a.to_bits() ^ rng.random::<u64>() >> rng.random_range(0..64));
            let b = if rng.random() { near } else { -near };
            if a.is_finite() && b.is_finite() && b != 0.0 {
                assert_eq!(exact(&[a, b]).over(&one), a + b, "{a:e} + {b:e}");
                assert_eq!((&exact(&[a]) * &exact(&[b])).over(&one), a * b, "{a:e} * {b:e}");
                assert_eq!(exact(&[a]).over(&exact(&[b.abs()])), a / b.abs(), "{a:e} / {b:e}");
                let count = (rng.random::<u64>() >> rng.random_range(1..64)) + 1;
                let mean = exact(&[a, b]).over(&Dyadic::whole(count));
                assert!(sum(&[a, b]).try_over(count).is_none_or(|quick| quick == mean), "({a:e} + {b:e}) / {count}");
            }
        }
    }

    #[test]
    fn a_full_limb_carries() {
        let mut sum = Limbs::default();
        let terms = [i128::MAX, i128::MAX, 5, i128::MIN, i128::MIN, i128::MIN, -7];
        terms.iter().for_each(|&term| sum.add_at(0, term));
        assert_eq!(sum.value().into_integer(), terms.into_iter().map(BigInt::from).sum());
    }
}
