//! Corrects plans for which DataFusion would give a wrong answer. It runs before types are coerced.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::utils::{base_type, list_ndims};
use datafusion::common::{NullEquality, Result, plan_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Cast, Distinct, Expr, ExprFunctionExt, ExprSchemable, Join, LogicalPlan, TryCast, Window, cast,
};

use super::names::NAMED;
use super::time::dated;
use super::unify::{self, Meeting};
use super::{frames, sorted_by_subquery};
use crate::rewrite::{columns, keeping_names, named, project};

pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let has_zones = dated::has_named_zone(&plan)?;
    let repaired = plan.transform_up_with_subqueries(|node| {
        let schema = dated::schema_of(&node.inputs(), has_zones)?;
        let keeps_marks = calls_grouping(&node);
        let repair = |mut expr| {
            if let Expr::WindowFunction(call) = &mut expr {
                frames::fit_key(&mut call.params, &schema)?;
                // DataFusion's own cast of the default would cut its fraction off.
                if let ("lag" | "lead", [value, _, default]) = (call.fun.name(), &mut call.params.args[..]) {
                    if value.get_type(&schema).is_ok_and(|it| it.is_temporal()) {
                        unify::meet(vec![value, default], Meeting::InOneColumn, &schema)?;
                    }
                    if let Some(data_type) = value.get_type(&schema).ok().filter(|data_type| !data_type.is_null()) {
                        *default = cast(std::mem::take(default), data_type);
                    }
                }
            }
            if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = &expr
                && field.data_type().is_nested()
                && expr.get_type(&schema).is_ok_and(|from| wraps_in_list(&from, field.data_type()))
            {
                return plan_err!(
                    "a text or a number cannot be cast to a list, and an array cannot be a parameter: write \
                     IN ('a', 'b'), ['a', 'b'] or string_split(text, ',')"
                );
            }
            match expr {
                Expr::ScalarFunction(mut call) if call.name() == NAMED.name && !keeps_marks => {
                    Ok(call.args.swap_remove(0))
                }
                expr => unify::operands(expr, &schema),
            }
            .map(Transformed::yes)
        };
        let node = keeping_names(node, |expr| expr.transform_up(repair))?;
        let meet = |left: &mut Expr, right: &mut Expr| unify::meet(vec![left, right], Meeting::AsOperands, &schema);
        Ok(Transformed::yes(match node.data {
            LogicalPlan::Union(union) => unify::in_union(union)?,
            LogicalPlan::Sort(sort) => sorted_by_subquery::with_its_columns(sort)?,
            LogicalPlan::Values(values) => unify::in_values(values)?,
            LogicalPlan::Join(mut join) => {
                join.on.iter_mut().try_for_each(|(left, right)| meet(left, right))?;
                count_duplicates(join)?
            }
            LogicalPlan::AsOfJoin(mut join) => {
                join.on.iter_mut().try_for_each(|(left, right)| meet(left, right))?;
                meet(&mut join.match_condition.left, &mut join.match_condition.right)?;
                LogicalPlan::AsOfJoin(join).recompute_schema()?
            }
            node => node.recompute_schema()?,
        }))
    })?;
    Ok(repaired.data)
}

/// That call does not find a key that has been rewritten, and so has an alias.
pub fn calls_grouping(node: &LogicalPlan) -> bool {
    let is_grouping = |expr: &Expr| matches!(expr, Expr::AggregateFunction(call) if call.func.name() == "grouping");
    matches!(node, LogicalPlan::Aggregate(it) if it.aggr_expr.iter().any(is_grouping))
}

/// Arrow would make the value its list's only item, even if it spells several.
fn wraps_in_list(from: &DataType, to: &DataType) -> bool {
    list_ndims(from) < list_ndims(to) && !base_type(from).is_null()
}

/// DataFusion plans EXCEPT ALL and INTERSECT ALL as if one row on the right matched all its twins on the left.
/// Numbering the twins pairs them off.
fn count_duplicates(mut join: Join) -> Result<LogicalPlan> {
    // Before the optimizer has run, only those operators make a join in which NULLs are equal.
    if join.null_equality != NullEquality::NullEqualsNull
        || matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)))
    {
        return LogicalPlan::Join(join).recompute_schema();
    }
    let output = columns(&join.schema);
    for (side, name) in [(&mut join.left, "#left_twin"), (&mut join.right, "#right_twin")] {
        let number = row_number().partition_by(columns(side.schema())).build()?.alias(name);
        *side = Arc::new(LogicalPlan::Window(Window::try_new(vec![number], side.clone())?));
    }
    join.on.push((named("#left_twin"), named("#right_twin")));
    project(LogicalPlan::Join(join).recompute_schema()?, output)
}
