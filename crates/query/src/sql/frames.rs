//! Makes the sort key of a RANGE frame wide enough for its offsets, which DataFusion would cut to the key's type.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{ExprSchemable, WindowFrameBound, WindowFrameUnits, cast};

use super::comparisons;
use super::time::{TIMESTAMP, timestamp_in_utc};

/// It runs before types are coerced, while the offsets are still text.
pub fn fit_key(call: &mut WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    let (frame, Some(key)) = (&mut call.window_frame, call.order_by.first_mut()) else { return Ok(()) };
    // Arrow cannot sort by one column of that type.
    if matches!(key.expr.get_type(schema), Ok(DataType::Null)) {
        key.expr = cast(std::mem::take(&mut key.expr), DataType::Boolean);
    }
    // Coercion would refuse a row before it is given its key.
    if matches!(key.expr.get_type(schema), Ok(DataType::Struct(_))) {
        key.expr = comparisons::key(std::mem::take(&mut key.expr), schema);
    }
    let offsets = [&mut frame.start_bound, &mut frame.end_bound].into_iter().filter_map(|bound| match bound {
        WindowFrameBound::Preceding(ScalarValue::Utf8(text)) | WindowFrameBound::Following(ScalarValue::Utf8(text)) => {
            text.as_mut()
        }
        _ => None,
    });
    let mut offsets = Vec::from_iter(offsets);
    if frame.units != WindowFrameUnits::Range || offsets.is_empty() {
        return Ok(());
    }
    let places = offsets.iter().filter_map(|offset| Some(offset.split_once('.')?.1.len())).max().unwrap_or(0);
    let decimal = |scale: i8| DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(places.min(38) as i8));
    let is_number = |offset: &String| offset.parse::<f64>().is_ok();
    let own = key.expr.get_type(schema)?;
    let wanted = match &own {
        DataType::Decimal128(_, scale) => decimal(*scale),
        integer if integer.is_integer() && places > 0 => decimal(0),
        integer if integer.is_signed_integer() => DataType::Int64,
        DataType::Date32 => {
            offsets.iter_mut().filter(|offset| is_number(offset)).for_each(|days| days.push_str(" days"));
            TIMESTAMP
        }
        DataType::Timestamp(..) if offsets.iter().any(|offset| is_number(offset)) => {
            return plan_err!("a RANGE over timestamps needs an interval, such as INTERVAL '30 seconds' PRECEDING");
        }
        // A frame must move forward with its row, which a local day does not when the clocks go back.
        DataType::Timestamp(_, Some(_)) => timestamp_in_utc(),
        DataType::Timestamp(_, None) => TIMESTAMP,
        _ => return Ok(()),
    };
    if wanted != own {
        key.expr = cast(std::mem::take(&mut key.expr), wanted);
    }
    Ok(())
}
