//! Functions of numbers for which DataFusion would lose digits without a word.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{Result, exec_datafusion_err};

use super::kernel::{Args, IDENTITY, Kernel};

pub const SHIFT_LEFT: Kernel = Kernel { name: "<<", compute: |args| on_integers(args, shift_left), ..IDENTITY };
pub const SHIFT_RIGHT: Kernel = Kernel { name: ">>", compute: |args| on_integers(args, shift_right), ..IDENTITY };
pub const TRUNCATE: Kernel = Kernel {
    name: "trunc_integer",
    takes: "an integer and a number of places",
    types: |args| (args.len() == 2).then(|| (vec![args[0].clone(), DataType::Int64], args[0].clone())),
    compute: |args| on_integers(args, truncate),
};
pub const ROUND: Kernel = Kernel { name: "round_float", compute: |args| to_places(args, nearest), ..IDENTITY };
pub const TRUNCATE_FLOAT: Kernel =
    Kernel { name: "trunc_float", compute: |args| to_places(args, |scaled, _| scaled.trunc()), ..IDENTITY };
pub const AS_BIGINT: Kernel = Kernel {
    name: "a start or a length",
    takes: "an integer",
    types: |args| {
        args.iter().all(|it| it.is_integer() || it.is_null()).then(|| (vec![DataType::Int64], DataType::Int64))
    },
    ..IDENTITY
};
pub const AT_LEAST_ZERO: Kernel = Kernel {
    name: "at_least_zero",
    compute: |args| {
        let values = args.values::<Int64Type>(0)?;
        Ok(Arc::new(args.each::<_, Int64Array>(|row| Some(Ok(*values.get(row)?.max(&0))))?))
    },
    takes: "an integer",
    types: |args| Some((args.to_vec(), DataType::Int64)),
};

fn on_integers(args: &Args, compute: fn(i64, i64) -> Option<i64>) -> Result<ArrayRef> {
    let (lefts, rights) = (args.values::<Int64Type>(0)?, args.values::<Int64Type>(1)?);
    let results: Int64Array = args.each(|row| {
        let (left, right) = (*lefts.get(row)?, *rights.get(row)?);
        Some(
            compute(left, right)
                .ok_or_else(|| exec_datafusion_err!("overflow, or a number below zero, in {left} and {right}")),
        )
    })?;
    Ok(cast_with_options(&results, &args.result, &DEFAULT_CAST_OPTIONS)?)
}

fn shift_left(value: i64, bits: i64) -> Option<i64> {
    let (value, bits) = (u64::try_from(value).ok()?, u64::try_from(bits).ok()?);
    i64::try_from(u128::from(value) << bits.min(64)).ok()
}

fn shift_right(value: i64, bits: i64) -> Option<i64> {
    Some(if (0..64).contains(&bits) { value >> bits } else { 0 })
}

fn truncate(value: i64, places: i64) -> Option<i64> {
    Some(10_i64.checked_pow(-places.clamp(-99, 0) as u32).map_or(0, |unit| value - value % unit))
}

/// Scaling can round a value onto a half that it lies just short of, as it does 2.675.
fn nearest(scaled: f64, lost: f64) -> f64 {
    if scaled.fract().abs() == 0.5 && lost * scaled.signum() < 0.0 { scaled.trunc() } else { scaled.round() }
}

/// `to_whole` is given the scaled value, and what the scaling lost.
fn to_places(args: &Args, to_whole: fn(f64, f64) -> f64) -> Result<ArrayRef> {
    let (values, places) = (args.values::<Float64Type>(0)?, args.values::<Int64Type>(1)?);
    let one = |value: f64, places: i64| {
        let unit = libm::pow(10.0, places.unsigned_abs() as f64);
        let scaled = if places < 0 { value / unit } else { value * unit };
        let lost = if places < 0 { -scaled.mul_add(unit, -value) } else { value.mul_add(unit, -scaled) };
        let whole = to_whole(scaled, lost);
        match places {
            _ if !value.is_finite() || !scaled.is_finite() || scaled.abs() >= 2_f64.powi(53) => value,
            _ if whole == 0.0 => 0.0,
            ..0 => whole * unit,
            _ => whole / unit,
        }
    };
    let results: Float64Array = args.each(|row| Some(Ok(one(*values.get(row)?, *places.get(row)?))))?;
    Ok(cast_with_options(&results, &args.result, &DEFAULT_CAST_OPTIONS)?)
}
