//! Compares and adds intervals by their length.
//!
//! Arrow compares months, then days, then nanoseconds. The difference of two times has only nanoseconds, so no gap
//! would ever be longer than `INTERVAL '1 day'`.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::utils::make_scalar_function;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Operator, ScalarUDF, Volatility, binary_expr, create_udf, lit,
};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const DAY_NANOSECONDS: i64 = 86_400_000_000_000;
/// As in DuckDB and PostgreSQL.
const MONTH_DAYS: i64 = 30;

static IN_DAYS: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let compute = |args: &[ArrayRef]| {
        let intervals = args[0].as_primitive::<IntervalMonthDayNanoType>();
        Ok(Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(in_days)?) as ArrayRef)
    };
    let compute = Arc::new(make_scalar_function(compute, Vec::new()));
    create_udf("in_days", vec![INTERVAL], INTERVAL, Volatility::Immutable, compute)
});

fn in_days(interval: IntervalMonthDayNano) -> Result<IntervalMonthDayNano, ArrowError> {
    let IntervalMonthDayNano { months, days, nanoseconds } = interval;
    let days = i64::from(months) * MONTH_DAYS + i64::from(days) + nanoseconds.div_euclid(DAY_NANOSECONDS);
    let days = days.try_into().map_err(|_| ArrowError::ArithmeticOverflow("an interval is too long".into()))?;
    Ok(IntervalMonthDayNano::new(0, days, nanoseconds.rem_euclid(DAY_NANOSECONDS)))
}

/// Rewrites the top of `expr`, whose operands must have been given one type.
pub fn by_length(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let compares = match &expr {
        Expr::BinaryExpr(binary) => !binary.op.is_numerical_operators(),
        Expr::Between(_) | Expr::InList(_) => true,
        Expr::ScalarFunction(call) if call.name() == "date_part" => {
            return check_part(&call.args, schema).map(|()| expr);
        }
        Expr::ScalarFunction(call) => ["greatest", "least"].contains(&call.name()),
        _ => false,
    };
    let rewrite = |operand: Expr| {
        Ok(if compares && operand.get_type(schema).is_ok_and(|t| t == INTERVAL) {
            Transformed::yes(IN_DAYS.call(vec![operand]))
        } else {
            Transformed::no(operand)
        })
    };
    Ok(expr.map_children(rewrite)?.data)
}

/// For the minutes of 90 minutes, Arrow gives 90 and DuckDB 30.
fn check_part(args: &[Expr], schema: &DFSchema) -> Result<()> {
    let part = args[0].as_literal().and_then(|part| part.try_as_str().flatten());
    let is_whole = part.is_some_and(|part| ["epoch", "day"].contains(&part.to_lowercase().as_str()));
    if !is_whole && matches!(args[1].get_type(schema), Ok(DataType::Duration(_))) {
        return plan_err!(
            "this part of a difference of times means different things in different dialects: use epoch()"
        );
    }
    Ok(())
}

/// Without months or a time zone, a time moves by a fixed length. Arrow would go through the calendar for every row.
pub fn shift_by_duration(expr: Expr, schema: &DFSchema) -> Expr {
    if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = &expr
        && let Some(ScalarValue::IntervalMonthDayNano(Some(span))) = right.as_literal()
        && matches!(left.get_type(schema), Ok(DataType::Timestamp(TimeUnit::Microsecond, None)))
        // A longer one could leave the calendar, which must still fail.
        && span.months == 0 && span.days.unsigned_abs() < 100_000 && span.nanoseconds % 1_000 == 0
    {
        let length = ScalarValue::DurationMicrosecond(Some(
            i64::from(span.days) * (DAY_NANOSECONDS / 1_000) + span.nanoseconds / 1_000,
        ));
        return binary_expr(*left.clone(), *op, lit(length));
    }
    expr
}
