//! An as-of join by sorting both sides together, which spills. DataFusion's own holds its whole right side.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_window::nth_value::first_value_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    AsOfJoin, Expr, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr, Union, WindowFrame, WindowFunctionDefinition,
    lit,
};
use itertools::Itertools;

use crate::leaf::stored_schema;
use crate::rewrite::{aliased, columns, named, project};
use crate::sql::SESSION;

pub fn by_sorting(plan: LogicalPlan) -> Result<LogicalPlan> {
    let sorted = plan.transform_up(|node| match &node {
        LogicalPlan::AsOfJoin(join) => merged(join).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(sorted.data)
}

/// In the order of the match, each right row begins a stretch, and the left rows of that stretch take its values.
fn merged(join: &AsOfJoin) -> Result<LogicalPlan> {
    let (left, right, condition) = (join.left.schema(), join.right.schema(), &join.match_condition);
    let (left_key, right_key): (Vec<_>, Vec<_>) = join.on.iter().cloned().unzip();
    let known =
        right_key.iter().cloned().fold(condition.right.clone().is_not_null(), |all, it| all.and(it.is_not_null()));
    let sides = [
        (join.left.as_ref().clone(), [columns(left), nulls(right)?, left_key], &condition.left, 0_i64),
        (
            LogicalPlanBuilder::from(join.right.clone()).filter(known)?.build()?,
            [nulls(left)?, columns(right), right_key],
            &condition.right,
            1,
        ),
    ];
    let side = |(rows, values, time, is_right): (_, [Vec<Expr>; 3], &Expr, _)| {
        let values = values.concat().into_iter().enumerate().map(|(place, value)| value.alias(format!("#{place}")));
        project(rows, values.chain([time.clone().alias("#time"), lit(is_right).alias("#right")]).collect())
            .map(Arc::new)
    };
    let inputs: Vec<_> = sides.into_iter().map(side).try_collect()?;
    let schema = Arc::new(DFSchema::try_from(stored_schema(inputs[0].schema()))?);
    let value = |place: usize| named(format!("#{place}"));
    let (left_width, width) = (left.fields().len(), left.fields().len() + right.fields().len());
    let key = (width..width + join.on.len()).map(value).collect_vec();
    let order = vec![
        named("#time").sort(matches!(condition.op, Operator::Gt | Operator::GtEq), true),
        named("#right").sort(matches!(condition.op, Operator::Gt | Operator::Lt), true),
    ];
    let stretch = so_far(SESSION.aggregate_functions()["sum"].clone(), named("#right"), &key, &order).alias("#stretch");
    let stretch_key = [key, vec![named("#stretch")]].concat();
    let matched =
        |place| so_far(first_value_udwf(), value(place), &stretch_key, &order).alias(format!("#match{place}"));
    let mut rows = LogicalPlanBuilder::from(LogicalPlan::Union(Union { inputs, schema })).window([stretch])?;
    if width > left_width {
        rows = rows.window((left_width..width).map(matched))?;
    }
    let output = (0..left_width).map(value).chain((left_width..width).map(|place| named(format!("#match{place}"))));
    project(rows.filter(named("#right").eq(lit(0_i64)))?.build()?, aliased(output.collect(), &join.schema))
}

fn nulls(schema: &DFSchema) -> Result<Vec<Expr>> {
    schema.fields().iter().map(|field| ScalarValue::try_from(field.data_type()).map(lit)).collect()
}

fn so_far(function: impl Into<WindowFunctionDefinition>, value: Expr, key: &[Expr], order: &[SortExpr]) -> Expr {
    let mut call = WindowFunction::new(function, vec![value]);
    (call.params.partition_by, call.params.order_by) = (key.to_vec(), order.to_vec());
    call.params.window_frame = WindowFrame::new(Some(true));
    call.into()
}
