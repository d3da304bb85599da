//! Makes decimals of floats, texts and products, and fails where their digits do not fit.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Float64Type, i256};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, exec_err};

use crate::sql::arithmetic::check_precision;
use crate::sql::kernel::{Args, Kernel};

/// For values whose places no type shows. That leaves 18 digits before the point, and holds any float from 0.000001 on.
pub const UNKNOWN_PLACES: usize = 20;
/// A DOUBLE of this size may be an epoch, which has 16 digits and is exact in PostgreSQL.
const EPOCH_MIN: f64 = 1e9;

/// A float becomes a `numeric` by the digits that it is sure of, so 1.005 is not below a half.
pub const SURE_DIGITS: Kernel = Kernel {
    name: "#sure_digits",
    takes: "a float",
    types: |args| Some((args.to_vec(), DataType::Utf8)),
    compute: |args| {
        let digits = |float: f64| match args.arrays[0].data_type() {
            DataType::Float32 => f32::DIGITS,
            _ => f64::DIGITS + u32::from(float.abs() >= EPOCH_MIN),
        };
        let floats = arrow::compute::cast(&args.arrays[0], &DataType::Float64)?;
        let spell = |float: f64| by_first_digits(float, digits(float)).to_string();
        Ok(Arc::new(StringArray::from_iter(floats.as_primitive::<Float64Type>().iter().map(|it| it.map(spell)))))
    },
};
pub const FITTING: Kernel = Kernel {
    name: "a cast to numeric",
    takes: "text",
    types: |_| Some((vec![DataType::Utf8], DataType::Utf8)),
    compute: |args| {
        args.parsed(0, |text| if places_needed(text) > Some(UNKNOWN_PLACES) { too_fine() } else { Ok(()) })?;
        Ok(args.arrays[0].clone())
    },
};
/// Cuts a number to the places that fit. If that drops something it does not end in 0, so it still compares with any
/// shorter number, and rounds to one, as it did.
pub const CUT_TO_FIT: Kernel = Kernel {
    name: "a rounded cast to numeric",
    compute: |args| {
        let cut = |text: &str| match text.trim().split_once('.') {
            Some((whole, fraction))
                if places_needed(text) > Some(UNKNOWN_PLACES) && fraction.bytes().all(|it| it.is_ascii_digit()) =>
            {
                let (kept, last) = fraction[..UNKNOWN_PLACES].split_at(UNKNOWN_PLACES - 1);
                format!("{whole}.{kept}{}", last.max("1"))
            }
            _ => text.to_owned(),
        };
        Ok(Arc::new(StringArray::from_iter(args.parsed(0, |text| Ok(cut(text)))?)))
    },
    ..FITTING
};
/// A number's text, with the places that it was written with.
pub const RESPELL: Kernel = Kernel {
    name: "a cast through numeric",
    compute: |args| {
        let texts = args.parsed(0, |text| {
            let number = ScalarValue::try_from_string(text.trim().into(), &widest(places_written(text).unwrap_or(0)))?;
            if places_needed(text) > places(&number.data_type()) {
                return too_fine();
            }
            Ok(number.cast_to(&DataType::Utf8)?.to_string())
        });
        Ok(Arc::new(StringArray::from_iter(texts?)))
    },
    ..FITTING
};
pub const PRODUCT: Kernel = Kernel {
    name: "numeric multiplication",
    takes: "two decimals",
    types: |args| Some((args.to_vec(), widest(args.iter().filter_map(places).max()?.max(UNKNOWN_PLACES)))),
    compute: |args| product(args, false),
};
/// It cuts the product as [`CUT_TO_FIT`] does.
pub const ROUGH_PRODUCT: Kernel =
    Kernel { name: "rounded multiplication", compute: |args| product(args, true), ..PRODUCT };
pub const QUOTIENT: Kernel = Kernel {
    name: "numeric division",
    takes: "two exact numbers",
    types: |args| {
        let exact = |it: &DataType| if it.is_integer() { Some(widest(0)) } else { places(it).map(|_| it.clone()) };
        let args = args.iter().map(exact).collect::<Option<Vec<_>>>()?;
        let result = widest(places(args.first()?)?.max(UNKNOWN_PLACES));
        Some((args, result))
    },
    compute: quotient,
};

pub fn by_first_digits(float: f64, digits: u32) -> f64 {
    format!("{float:.0$e}", digits as usize - 1).parse().unwrap_or(float)
}

fn too_fine<T>() -> Result<T> {
    exec_err!(
        "a value needs more than {UNKNOWN_PLACES} places: say how many to keep, as in numeric(38, 9), or use float"
    )
}

fn power_of_ten(exponent: usize) -> i256 {
    i256::from(10).wrapping_pow(exponent as u32)
}

fn places_of(args: &Args) -> [usize; 3] {
    [args.arrays[0].data_type(), args.arrays[1].data_type(), &args.result].map(|it| places(it).unwrap_or(0))
}

fn product(args: &Args, may_cut: bool) -> Result<ArrayRef> {
    let [left, right, result] = places_of(args);
    let unit = power_of_ten(left + right - result);
    by_sizes(args, |left, right| match (left * right / unit, left * right % unit) {
        (cut, i256::ZERO) => Ok(Some(cut)),
        (cut, _) if may_cut => Ok(Some(cut + i256::from(i32::from(cut % i256::from(10) == i256::ZERO)))),
        _ => too_fine(),
    })
}

fn quotient(args: &Args) -> Result<ArrayRef> {
    let [dividend, divisor, result] = places_of(args);
    let unit = power_of_ten(result + divisor - dividend);
    by_sizes(args, |dividend, divisor| match divisor {
        i256::ZERO => exec_err!("division by zero: write a / nullif(b, 0) to get NULL instead"),
        _ => Ok(dividend.checked_mul(unit).and_then(|it| Some(it.checked_add(divisor / i256::from(2))? / divisor))),
    })
}

/// `size` gets two decimals without their signs, and gives `None` if it overflows.
fn by_sizes(args: &Args, size: impl Fn(i256, i256) -> Result<Option<i256>>) -> Result<ArrayRef> {
    let one = |left: i128, right: i128| {
        let size = size(i256::from_i128(left.abs()), i256::from_i128(right.abs()))?.and_then(i256::to_i128);
        Ok(size.ok_or_else(|| exec_datafusion_err!("overflow: use float"))? * left.signum() * right.signum())
    };
    let (lefts, rights) = (args.for_each_row(&args.arrays[0])?, args.for_each_row(&args.arrays[1])?);
    let pairs = lefts.as_primitive::<Decimal128Type>().iter().zip(rights.as_primitive::<Decimal128Type>());
    let results = pairs.map(|(left, right)| Some(one(left?, right?))).map(Option::transpose);
    let results = results.collect::<Result<Decimal128Array>>()?;
    let results: ArrayRef = Arc::new(results.with_data_type(args.result.clone()));
    check_precision(&results).map(|()| results)
}

pub fn widest(places: usize) -> DataType {
    DataType::Decimal128(DECIMAL128_MAX_PRECISION, places.min(DECIMAL128_MAX_PRECISION.into()) as i8)
}

pub fn places(decimal: &DataType) -> Option<usize> {
    if let &DataType::Decimal128(_, places) = decimal { places.try_into().ok() } else { None }
}

pub fn places_written(number: &str) -> Option<usize> {
    places_in(number, |fraction| fraction)
}

pub fn places_needed(number: &str) -> Option<usize> {
    places_in(number, |fraction| fraction.trim_end_matches('0'))
}

fn places_in(number: &str, counted: fn(&str) -> &str) -> Option<usize> {
    let (digits, exponent) = number.trim().split_once(['e', 'E']).unwrap_or((number.trim(), "0"));
    let places = digits.split_once('.').map_or(0, |(_, fraction)| counted(fraction).len());
    Some(places.saturating_add_signed(exponent.parse::<isize>().ok()?.checked_neg()?))
}
