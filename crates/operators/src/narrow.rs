//! Values of every type that fits, as 64-bit integers in the same order. Kernels are then written for one type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::Result;

/// Whether [`widen`] gives back exactly what [`narrow`] was given.
pub fn is_lossless(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Boolean | Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Decimal128(..=18, _))
        || matches!(data_type, Timestamp(..) | Date32 | Date64 | Time32(_) | Time64(_) | Duration(_))
}

/// Floats fit too, but lose the sign of zero and the payload of NaN.
pub fn fits(data_type: &DataType) -> bool {
    is_lossless(data_type) || data_type.is_floating()
}

/// An array that is already narrow passes through.
pub fn narrow(array: &dyn Array) -> Result<Int64Array> {
    Ok(match array.data_type() {
        DataType::Decimal128(..) => array.as_primitive::<Decimal128Type>().unary(|value| value as i64),
        float if float.is_floating() => cast(array, &DataType::Float64)?
            .as_primitive::<Float64Type>()
            .unary(|value| flip_if_negative(canonical(value).to_bits() as i64)),
        _ => cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    })
}

pub fn widen(array: &Int64Array, to: &DataType) -> Result<ArrayRef> {
    Ok(match to {
        DataType::Decimal128(..) => Arc::new(array.unary::<_, Decimal128Type>(i128::from).with_data_type(to.clone())),
        float if float.is_floating() => cast(&array.unary::<_, Float64Type>(float_of), to)?,
        DataType::Date32 | DataType::Time32(_) => cast(&cast(array, &DataType::Int32)?, to)?,
        // A cast would read the integers as local times.
        DataType::Timestamp(..) => make_array(array.to_data().into_builder().data_type(to.clone()).build()?),
        _ => cast(array, to)?,
    })
}

pub fn float_of(narrow: i64) -> f64 {
    f64::from_bits(flip_if_negative(narrow) as u64)
}

/// One zero and one NaN, which sorts above infinity.
pub fn canonical(value: f64) -> f64 {
    if value.is_nan() { f64::from_bits(0x7ff8 << 48) } else { value + 0.0 }
}

pub fn flip_if_negative(bits: i64) -> i64 {
    bits ^ (((bits >> 63) as u64) >> 1) as i64
}
