//! Recognises a `row_number()`, a `rank()` or a group that is there only to keep each partition's first rows.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, LogicalPlan, Operator, SortExpr, Window, cast};
use itertools::Itertools;

use super::scan::Cutoff;

/// The rows that the `later` nodes drop by their number, before anything else can see them.
pub fn cutoff_of(window: &Window, later: &[LogicalPlan]) -> Option<Cutoff> {
    let Expr::WindowFunction(call) = window.window_expr.iter().exactly_one().ok()?.clone().unalias_nested().data else {
        return None;
    };
    let count = greatest_passing(window.input.schema().fields().len(), later)?;
    let keeps_ties = call.fun.name() == "rank";
    let cutoff = Cutoff { partition: call.params.partition_by, order: call.params.order_by, count, keeps_ties };
    ((keeps_ties || call.fun.name() == "row_number") && count > 0).then_some(cutoff)
}

/// DataFusion writes DISTINCT ON as `first_value` of every column.
pub fn first_rows_of(aggregate: &Aggregate) -> Option<Cutoff> {
    let order = aggregate.aggr_expr.iter().map(order_of_first_value).all_equal_value().ok()??;
    let is_plain = !matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]);
    is_plain.then(|| Cutoff { partition: aggregate.group_expr.clone(), order, count: 1, keeps_ties: false })
}

fn order_of_first_value(expr: &Expr) -> Option<Vec<SortExpr>> {
    let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else { return None };
    let params = &call.params;
    let is_plain = params.filter.is_none() && params.null_treatment.is_none() && !params.distinct;
    let is_last = ["first_value", "last_value"].iter().position(|&name| name == call.func.name())? == 1;
    is_plain.then(|| params.order_by.iter().map(|sort| if is_last { sort.reverse() } else { sort.clone() }).collect())
}

fn greatest_passing(mut column: usize, later: &[LogicalPlan]) -> Option<usize> {
    for node in later {
        let number = Expr::Column(node.inputs()[0].schema().iter().nth(column)?.into());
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
