//! A key that is absent from `... JOIN ratings USING (feeder) WHERE kw > rating` may have failed the test, or may never have
//! reached it. With `(kw > rating) IS NOT NULL` in its place, the query gives the keys that did reach it.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, plan_datafusion_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, LogicalPlanBuilder, Operator};
use xorcast_table::Table;

use super::marks::{Marked, Marks};
use crate::rewrite::columns;

pub fn keys(plan: LogicalPlan, header: &mut Vec<String>, tables: &[&Table], key: &str) -> Result<LogicalPlan> {
    let place = header.iter().position(|it| it == key).ok_or_else(|| plan_datafusion_err!("no column {key:?}"))?;
    // A reading's key and its time only say which rows belong together.
    let is_measure = |table: &Table, place: usize| {
        let field = table.schema().field(place).clone();
        !(table.is_lookup() || field.data_type().is_temporal() || field.name().eq_ignore_ascii_case(key))
    };
    let measures = Marks { tables, is_source: &is_measure, is_generous: true };
    let relaxed = plan.transform_up_with_subqueries(|node| {
        let read = measures.of_inputs(&node);
        let relax = |tests: Expr| {
            let relax = |test: Expr| if judges(&test, &measures, &read) { test.is_not_null() } else { test };
            conjunction(split_conjunction_owned(tests).into_iter().map(relax)).unwrap_or_default()
        };
        Ok(Transformed::yes(match node {
            LogicalPlan::Filter(mut filter) => {
                filter.predicate = relax(filter.predicate);
                LogicalPlan::Filter(filter)
            }
            LogicalPlan::Join(mut join) => {
                join.filter = join.filter.map(relax);
                LogicalPlan::Join(join)
            }
            // The worst ten are judged among all.
            LogicalPlan::Limit(limit) if read.iter().any(|it| it.1) => limit.input.as_ref().clone(),
            other => other,
        }))
    })?;
    *header = vec![key.to_owned()];
    let column = columns(relaxed.data.schema()).swap_remove(place);
    LogicalPlanBuilder::from(relaxed.data).project([column])?.distinct()?.build()
}

/// A test that joins does not judge.
fn judges(test: &Expr, measures: &Marks, read: &Marked) -> bool {
    let varies = |it: &Expr| it.any_column_refs() || it.contains_outer();
    let joins = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) => {
            varies(left) && varies(right)
        }
        other => other.exists(|part| Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_)))).unwrap_or(true),
    };
    !joins && measures.has_mark(test, read)
}
