//! Stops a series or a recursion that would fill a box's disk before it ended.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, UInt64Type};
use datafusion::common::{Result, exec_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{ColumnarValue, LogicalPlan, LogicalPlanBuilder, Volatility, create_udf};

use crate::rewrite::{columns, named};

pub const SERIES_ROWS_MAX: u64 = 10_000_000;
pub const RECURSION_ROWS_MAX: u64 = 1_000_000;

/// The same rows, or an error once there are more than `rows_max`.
pub fn bounded(plan: LogicalPlan, what: &'static str, rows_max: u64) -> Result<LogicalPlan> {
    let check = move |args: &[ColumnarValue]| {
        let numbers = args[0].to_array(1)?;
        if numbers.as_primitive::<UInt64Type>().values().iter().any(|&number| number > rows_max) {
            return exec_err!("{what} gave more than {rows_max} rows, which is the limit");
        }
        Ok(ColumnarValue::Scalar(true.into()))
    };
    let check =
        create_udf("within_limit", vec![DataType::UInt64], DataType::Boolean, Volatility::Immutable, Arc::new(check));
    let output = columns(plan.schema());
    LogicalPlanBuilder::from(plan)
        .window([row_number().alias("#row")])?
        .filter(check.call(vec![named("#row")]))?
        .project(output)?
        .build()
}
