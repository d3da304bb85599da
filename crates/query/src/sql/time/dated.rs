//! Timestamps that are made of dates, such as `day + INTERVAL '1 day'`. Like those dates they are in no zone, though their
//! type is that of a time in UTC.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;

use super::zones::has_own_zone;
use crate::leaf::Leaf;

/// A key in a field's metadata, with a digit for each of its [`leaves`]. It never gets into a plan.
const MARK: &str = "made of dates";

/// Its type, with a date for each timestamp that is made of dates. `schema` must be from [`schema_of`].
pub fn type_of(expr: &Expr, schema: &DFSchema) -> Result<DataType> {
    Ok(with_dates(&expr.get_type(schema)?, &mut origin(expr, schema).into_iter()))
}

fn with_dates(own: &DataType, origins: &mut impl Iterator<Item = Origin>) -> DataType {
    let mut part = |it: &FieldRef| Arc::new(it.as_ref().clone().with_data_type(with_dates(it.data_type(), origins)));
    match own {
        DataType::List(item) => DataType::List(part(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(part).collect()),
        _ => match (origins.take(leaves(own).len()).last(), own) {
            (Some(Origin::Dates), DataType::Timestamp(_, None)) => DataType::Date32,
            _ => own.clone(),
        },
    }
}

/// The plain types in its rows and lists, in order.
fn leaves(own: &DataType) -> Vec<DataType> {
    match base_type(own) {
        DataType::Struct(fields) => fields.iter().flat_map(|it| leaves(it.data_type())).collect(),
        plain => vec![plain],
    }
}

pub fn holds_named_zone(own: &DataType) -> bool {
    leaves(own).iter().any(has_own_zone)
}

/// Whether any value in it is an instant of a named zone.
pub fn has_named_zone(plan: &LogicalPlan) -> Result<bool> {
    let mut is_found = false;
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let is_zoned = |it: &Expr| Ok(it.get_type(&schema).is_ok_and(|it| holds_named_zone(&it)));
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

/// Whether each of its columns is plain, and made of dates.
pub fn of_outputs(plan: &LogicalPlan) -> Result<Vec<bool>> {
    Ok(origins(plan)?.into_iter().map(|it| it == [Origin::Dates]).collect())
}

fn marked(plans: &[&LogicalPlan]) -> Result<DFSchema> {
    let (schema, mut marked) = (merge_schema(plans), Vec::new());
    for plan in plans {
        let columns = plan.schema().iter().zip(origins(plan)?).filter(|it| it.1.contains(&Origin::Dates));
        let digits = |all: Vec<Origin>| all.into_iter().map(|it| u8::from(it == Origin::Dates)).join("");
        marked.extend(columns.map(|((table, field), origins)| ((table, field.name()), digits(origins))));
    }
    if marked.is_empty() {
        return Ok(schema);
    }
    let fields = schema.iter().map(|(table, field)| {
        let mark = marked.iter().find(|it| it.0 == (table, field.name())).map(|it| (MARK.to_owned(), it.1.clone()));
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

/// Of each of its [`leaves`].
fn origin(expr: &Expr, schema: &DFSchema) -> Vec<Origin> {
    let own = expr.get_type(schema).map(|it| leaves(&it)).unwrap_or_default();
    let is_plain = |it: &DataType| matches!(it, DataType::Timestamp(_, None));
    let traced = own.iter().any(is_plain).then(|| traced(expr, own.len(), schema)).flatten();
    let traced = traced.filter(|it| it.len() == own.len());
    let of_leaf = |(at, leaf): (usize, &DataType)| match leaf {
        DataType::Date32 => Origin::Dates,
        DataType::Timestamp(_, None) => traced.as_ref().map_or(Origin::Times, |it| it[at]),
        DataType::Timestamp(..) => Origin::Times,
        _ => Origin::Neither,
    };
    own.iter().enumerate().map(of_leaf).collect()
}

/// Where its `width` leaves come from, if that is known.
fn traced(expr: &Expr, width: usize, schema: &DFSchema) -> Option<Vec<Origin>> {
    match expr {
        Expr::Column(column) => {
            let digits = schema.field_from_column(column).ok()?.metadata().get(MARK)?;
            Some(digits.chars().map(|it| if it == '1' { Origin::Dates } else { Origin::Times }).collect())
        }
        Expr::ScalarSubquery(it) => origins(&it.subquery).ok()?.into_iter().next(),
        Expr::OuterReferenceColumn(..) => None,
        Expr::ScalarFunction(call) if matches!(call.name(), "struct" | "named_struct") => {
            let step = 1 + usize::from(call.name() == "named_struct");
            Some(call.args.iter().skip(step - 1).step_by(step).flat_map(|it| origin(it, schema)).collect())
        }
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            let (row, path) = call.args.split_first()?;
            let (mut within, mut first) = (row.get_type(schema).ok()?, 0);
            for name in path {
                let DataType::Struct(fields) = within else { return None };
                let (place, field) = fields.find(name.as_literal()?.try_as_str()??)?;
                first += fields[..place].iter().map(|it| leaves(it.data_type()).len()).sum::<usize>();
                within = field.data_type().clone();
            }
            Some(origin(row, schema).into_iter().skip(first).take(width).collect())
        }
        _ => {
            let is_unknown = |it| it == Origin::Neither && expr.any_column_refs();
            let mixed = mixture(values_of(expr, schema), width);
            Some(mixed.into_iter().map(|it| if is_unknown(it) { Origin::Times } else { it }).collect())
        }
    }
}

/// Rows mix leaf by leaf.
fn mixture(values: Vec<Vec<Origin>>, width: usize) -> Vec<Origin> {
    let opposite = |at: usize| values.iter().filter(|it| it.len() == width).map(move |it| it[at]);
    (0..width).map(|at| opposite(at).max().unwrap_or(Origin::Neither)).collect()
}

/// Of the parts that its value comes from, which the keys of an order are not.
fn values_of(expr: &Expr, schema: &DFSchema) -> Vec<Vec<Origin>> {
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
    parts.into_iter().map(|it| origin(it, schema)).collect()
}

/// Of each of its columns.
fn origins(plan: &LogicalPlan) -> Result<Vec<Vec<Origin>>> {
    let (inputs, width) = (plan.inputs(), plan.schema().fields().len());
    let of = |exprs: &mut dyn Iterator<Item = &Expr>| {
        let schema = marked(&inputs)?;
        Result::Ok(exprs.map(|it| origin(it, &schema)).collect_vec())
    };
    let leaves_of = |at: usize| leaves(plan.schema().field(at).data_type()).len();
    let mixed = |rows: Vec<Vec<Vec<Origin>>>| {
        (0..width)
            .map(|at| mixture(rows.iter().filter_map(|it| it.get(at).cloned()).collect(), leaves_of(at)))
            .collect()
    };
    let by_name = || {
        let columns = plan.schema().columns().into_iter().map(Expr::Column).collect_vec();
        let schema = marked(&inputs)?;
        let passed_on = |(at, it): (usize, &Expr)| match it.get_type(&schema) {
            Ok(_) => origin(it, &schema),
            Err(_) => vec![Origin::Times; leaves_of(at)],
        };
        Ok(columns.iter().enumerate().map(passed_on).collect())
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
            // A row's parts become columns in their order, and a list may become several.
            let mut inner = origins(&it.input)?.into_iter().map(|it| it.into_iter().cycle()).collect_vec();
            let columns = it.dependency_indices.iter().enumerate();
            Ok(columns.map(|(at, &from)| inner[from].by_ref().take(leaves_of(at)).collect()).collect())
        }
        _ if let Some((leaf, _)) = Leaf::of(plan) => {
            let is_dated =
                |at| leaf.made_of_dates.contains(&at) || *leaf.schema.field(at).data_type() == DataType::Date32;
            Ok((0..width)
                .map(|at| vec![if is_dated(at) { Origin::Dates } else { Origin::Times }; leaves_of(at)])
                .collect())
        }
        _ => by_name(),
    }
}
