//! Recognises a `row_number()` that is there only to keep each partition's first rows.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Window, cast};
use itertools::Itertools;

use super::scan::Cutoff;

/// The rows that the `later` nodes drop by their number, before anything else can see them.
pub fn cutoff_of(window: &Window, later: &[LogicalPlan]) -> Option<Cutoff> {
    let Expr::WindowFunction(call) = window.window_expr.iter().exactly_one().ok()?.clone().unalias_nested().data else {
        return None;
    };
    let count = greatest_passing(window.input.schema().fields().len(), later)?;
    let cutoff = Cutoff { partition: call.params.partition_by, order: call.params.order_by, count };
    (call.fun.name() == "row_number" && count > 0).then_some(cutoff)
}

fn greatest_passing(mut column: usize, later: &[LogicalPlan]) -> Option<usize> {
    for node in later {
        let number = Expr::Column(node.inputs()[0].schema().qualified_field(column).into());
        let is_number = |expr: &Expr| *expr == number || *expr == cast(number.clone(), DataType::Int64);
        match node {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(projection) => {
                column = projection.expr.iter().position(|expr| is_number(&expr.clone().unalias_nested().data))?;
            }
            LogicalPlan::Filter(filter) => {
                let bound = |test: &Expr| {
                    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
                    let bound = match right.as_literal().filter(|_| is_number(left))? {
                        ScalarValue::UInt64(bound) => usize::try_from((*bound)?).ok()?,
                        ScalarValue::Int64(bound) => usize::try_from((*bound)?).ok()?,
                        _ => return None,
                    };
                    match op {
                        Operator::Eq | Operator::LtEq => Some(bound),
                        Operator::Lt => bound.checked_sub(1),
                        _ => None,
                    }
                };
                return split_conjunction(&filter.predicate).into_iter().filter_map(bound).min();
            }
            _ => return None,
        }
    }
    None
}
