//! Corrects plans for which DataFusion would give a wrong answer. It runs before types are coerced.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprFunctionExt, ExprSchemable, Join, LogicalPlan, Union, Window, cast};
use itertools::Itertools;

use super::frames;
use super::planner::UNIFY_ARGUMENTS;
use crate::rewrite::{aliased, columns, keeping_names, named, project};

pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let repaired = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let repair = |mut expr| {
            if let Expr::WindowFunction(call) = &mut expr {
                frames::fit_key(&mut call.params, &schema)?;
                // DataFusion's own cast of the default would cut its fraction off.
                if let ("lag" | "lead", [value, _, default]) = (call.fun.name(), &mut call.params.args[..])
                    && let Some(data_type) = value.get_type(&schema).ok().filter(|data_type| !data_type.is_null())
                {
                    *default = cast(std::mem::take(default), data_type);
                }
            }
            floats_win(expr, &schema).map(Transformed::yes)
        };
        let node = keeping_names(node, |expr| expr.transform_up(repair))?;
        Ok(Transformed::yes(match node.data {
            LogicalPlan::Union(union) => floats_win_in_union(union)?,
            LogicalPlan::Join(mut join) => {
                join.on.iter_mut().for_each(|(left, right)| widen(vec![left, right], &schema));
                count_duplicates(join)?
            }
            node => node.recompute_schema()?,
        }))
    })?;
    Ok(repaired.data)
}

/// Where a float meets a decimal, DataFusion would cut the float to 15 places and fail on a large one.
fn floats_win(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::BinaryExpr(binary) => widen(vec![&mut binary.left, &mut binary.right], schema),
        Expr::Between(between) => widen(vec![&mut between.expr, &mut between.low, &mut between.high], schema),
        Expr::InList(test) => widen(test.list.iter_mut().chain([&mut *test.expr]).collect(), schema),
        Expr::ScalarFunction(call) if UNIFY_ARGUMENTS.contains(&call.name()) => {
            widen(call.args.iter_mut().collect(), schema)
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            widen(whens.into_iter().chain(case.expr.as_deref_mut()).collect(), schema);
            widen(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect(), schema);
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let inner = subquery.subquery.schema().field(0).data_type();
            let outer = expr.get_type(schema).unwrap_or(DataType::Null);
            let float = widest_float([inner.clone(), outer]);
            if inner.is_decimal() && float.is_some() {
                subquery.subquery = Arc::new(widen_columns(&subquery.subquery, &[float])?);
            } else {
                widen_decimal(expr, &float, schema);
            }
        }
        _ => {}
    }
    Ok(expr)
}

/// A FLOAT that was read from 2.555 equals that decimal only as a FLOAT.
fn widest_float(types: impl IntoIterator<Item = DataType>) -> Option<DataType> {
    types.into_iter().filter(DataType::is_floating).max_by_key(DataType::primitive_width)
}

fn widen(exprs: Vec<&mut Expr>, schema: &DFSchema) {
    let float = widest_float(exprs.iter().flat_map(|expr| expr.get_type(schema)));
    exprs.into_iter().for_each(|expr| widen_decimal(expr, &float, schema));
}

fn widen_decimal(expr: &mut Expr, float: &Option<DataType>, schema: &DFSchema) {
    if let Some(float) = float
        && expr.get_type(schema).is_ok_and(|data_type| data_type.is_decimal())
    {
        *expr = cast(std::mem::take(expr), float.clone());
    }
}

fn widen_columns(plan: &LogicalPlan, floats: &[Option<DataType>]) -> Result<LogicalPlan> {
    let mut exprs = columns(plan.schema());
    exprs.iter_mut().zip(floats).for_each(|(expr, float)| widen_decimal(expr, float, plan.schema()));
    project(plan.clone(), aliased(exprs, plan.schema()))
}

fn floats_win_in_union(union: Union) -> Result<LogicalPlan> {
    let float = |index| widest_float(union.inputs.iter().map(|input| input.schema().field(index).data_type().clone()));
    let floats = (0..union.schema.fields().len()).map(float).collect_vec();
    if floats.iter().all(Option::is_none) {
        return Ok(LogicalPlan::Union(union));
    }
    let inputs = union.inputs.iter().map(|input| widen_columns(input, &floats).map(Arc::new)).try_collect()?;
    Union::try_new_with_loose_types(inputs).map(LogicalPlan::Union)
}

/// DataFusion plans EXCEPT ALL and INTERSECT ALL as if one row on the right matched all its twins on the left.
/// Numbering the twins pairs them off.
fn count_duplicates(mut join: Join) -> Result<LogicalPlan> {
    // Before the optimizer has run, only those operators make a join in which NULLs are equal.
    if join.null_equality != NullEquality::NullEqualsNull || matches!(*join.left, LogicalPlan::Distinct(_)) {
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
