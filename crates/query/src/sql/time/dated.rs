//! Timestamps that are made of dates, such as `day + INTERVAL '1 day'`. Like those dates they are in no zone, though their
//! type is that of a time in UTC.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;

use super::zones::has_own_zone;

/// A key in a field's metadata. It never gets into a plan.
const MARK: &str = "made of dates";

/// `schema` must be from [`schema_of`].
pub fn is_made_of_dates(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr.get_type(schema), Ok(DataType::Timestamp(_, None))) && origin(expr, schema) == Origin::Dates
}

/// Whether any value in it is an instant of a named zone.
pub fn has_named_zone(plan: &LogicalPlan) -> Result<bool> {
    let mut is_found = false;
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let is_zoned = |it: &Expr| Ok(it.get_type(&schema).is_ok_and(|it| has_own_zone(&base_type(&it))));
        node.apply_expressions(|expr| {
            is_found |= expr.exists(is_zoned)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(is_found)
}

/// The columns of these plans. If they `may_meet_zones`, those that are made of dates are marked, which takes a walk.
pub fn schema_of(plans: &[&LogicalPlan], may_meet_zones: bool) -> Result<DFSchema> {
    if may_meet_zones { marked(plans) } else { Ok(merge_schema(plans)) }
}

fn marked(plans: &[&LogicalPlan]) -> Result<DFSchema> {
    let (schema, mut marked) = (merge_schema(plans), Vec::new());
    for plan in plans {
        let columns = plan.schema().iter().zip(origins(plan)?).filter(|it| it.1 == Origin::Dates);
        marked.extend(columns.map(|((table, field), _)| (table, field.name())));
    }
    if marked.is_empty() {
        return Ok(schema);
    }
    let fields = schema.iter().map(|(table, field)| {
        let mark = marked.contains(&(table, field.name())).then(|| (MARK.to_owned(), String::new()));
        (table.cloned(), field.as_ref().clone().with_metadata(HashMap::from_iter(mark)).into())
    });
    DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())
}

/// That of a mixture is the greatest of its parts'.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// It is no time, or one that is written out.
    Neither,
    Dates,
    Times,
}

fn origin(expr: &Expr, schema: &DFSchema) -> Origin {
    match (expr.get_type(schema).map(|it| base_type(&it)), expr) {
        (Ok(DataType::Date32), _) => Origin::Dates,
        (Ok(DataType::Timestamp(_, Some(_))), _) => Origin::Times,
        (Ok(DataType::Timestamp(..)), Expr::Column(column)) => match schema.field_from_column(column) {
            Ok(field) if field.metadata().contains_key(MARK) => Origin::Dates,
            _ => Origin::Times,
        },
        (Ok(DataType::Timestamp(..)), Expr::ScalarSubquery(it)) => {
            origins(&it.subquery).map_or(Origin::Times, |it| it[0])
        }
        (Ok(DataType::Timestamp(..)), Expr::OuterReferenceColumn(..)) => Origin::Times,
        (Ok(DataType::Timestamp(..)), _) => match values_of(expr, schema) {
            Origin::Neither if expr.any_column_refs() => Origin::Times,
            origin => origin,
        },
        _ => Origin::Neither,
    }
}

/// Of the parts that its value comes from, which the keys of an order are not.
fn values_of(expr: &Expr, schema: &DFSchema) -> Origin {
    let mut parts = Vec::new();
    match expr {
        Expr::AggregateFunction(call) => parts.extend(call.params.args.first()),
        Expr::WindowFunction(call) => parts.extend(&call.params.args),
        _ => {
            _ = expr.apply_children(|part| {
                parts.push(part);
                Ok(TreeNodeRecursion::Continue)
            })
        }
    }
    parts.into_iter().map(|it| origin(it, schema)).max().unwrap_or(Origin::Neither)
}

/// Of each of its columns.
fn origins(plan: &LogicalPlan) -> Result<Vec<Origin>> {
    let (inputs, width) = (plan.inputs(), plan.schema().fields().len());
    let of = |exprs: &mut dyn Iterator<Item = &Expr>| {
        let schema = marked(&inputs)?;
        Result::Ok(exprs.map(|it| origin(it, &schema)).collect_vec())
    };
    let mixed = |rows: Vec<Vec<Origin>>| {
        (0..width).map(|at| rows.iter().filter_map(|it| it.get(at).copied()).max().unwrap_or(Origin::Times)).collect()
    };
    let by_name = || {
        let columns = plan.schema().columns().into_iter().map(Expr::Column).collect_vec();
        let schema = marked(&inputs)?;
        let is_passed_on = |it: &Expr| it.get_type(&schema).is_ok();
        Ok(columns.iter().map(|it| if is_passed_on(it) { origin(it, &schema) } else { Origin::Times }).collect())
    };
    match plan {
        LogicalPlan::Projection(it) => of(&mut it.expr.iter()),
        LogicalPlan::Aggregate(it) if it.group_expr.len() + it.aggr_expr.len() == width => {
            of(&mut it.group_expr.iter().chain(&it.aggr_expr))
        }
        LogicalPlan::Window(it) => {
            let passed_on = it.input.schema().columns().into_iter().map(Expr::Column).collect_vec();
            of(&mut passed_on.iter().chain(&it.window_expr))
        }
        LogicalPlan::Values(it) => Ok(mixed(it.values.iter().map(|row| of(&mut row.iter())).try_collect()?)),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            Ok(mixed(inputs.iter().map(|it| origins(it)).try_collect()?))
        }
        LogicalPlan::Unnest(it) => {
            let lists = origins(&it.input)?;
            Ok(it.dependency_indices.iter().map(|&at| lists[at]).collect())
        }
        _ => by_name(),
    }
}
