//! Gives intervals, rows and lists one order and one equality, wherever values are compared, sorted or used as keys.
//!
//! Intervals go by their length. Rows and lists go part by part, and a NULL among the parts is the greatest. DataFusion has
//! another rule in each operator, so each is given a plain key in place of the value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, make_array};
use arrow::compute::{SortOptions, interleave};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::{InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr, WindowFunctionDefinition,
    cast, lit, when,
};
use itertools::Itertools;

use super::SESSION;
use super::kernel::{Args, IDENTITY, Kernel};
use super::time::{INTERVAL, intervals};
use crate::rewrite::{aliased, columns, keeping_names, named, project};

pub const KEY: Kernel = Kernel {
    name: "key",
    takes: "a value that has an order",
    types: |args| converter(args.first()?).ok().map(|_| (args.to_vec(), DataType::Binary)),
    compute: |args| Ok(Arc::new(keys(&args.arrays[0])?)),
};
/// It tells apart intervals of one length, as breaking ties must.
const EXACT_KEY: Kernel =
    Kernel { name: "exact_key", compute: |args| Ok(Arc::new(exact_keys(&args.arrays[0])?)), ..KEY };
const GREATEST: Kernel = Kernel { name: "greatest_row", compute: |args| extreme(args, true), ..IDENTITY };
const LEAST: Kernel = Kernel { name: "least_row", compute: |args| extreme(args, false), ..IDENTITY };

/// The starts of the names of list functions that test items for equality, and of those that order them.
const MATCH_ITEMS: [&str; 8] = [
    "array_has",
    "array_position",
    "array_remove",
    "array_replace",
    "array_distinct",
    "array_union",
    "array_intersect",
    "array_except",
];
const ORDER_ITEMS: [&str; 3] = ["array_sort", "array_max", "array_min"];

pub fn has_interval(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => has_interval(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_interval(field.data_type())),
        other => *other == INTERVAL,
    }
}

fn converter(data_type: &DataType) -> Result<RowConverter> {
    let options = SortOptions { descending: false, nulls_first: false };
    Ok(RowConverter::new(vec![SortField::new_with_options(data_type.clone(), options)])?)
}

fn by_length(values: &ArrayRef) -> Result<ArrayRef> {
    match values.data_type() {
        &INTERVAL => intervals::lengths_in_days(values.as_primitive()),
        nested if has_interval(nested) => {
            let data = values.to_data();
            let parts =
                data.child_data().iter().map(|part| by_length(&make_array(part.clone())).map(|it| it.to_data()));
            let parts = parts.try_collect()?;
            Ok(make_array(data.into_builder().child_data(parts).build()?))
        }
        _ => Ok(values.clone()),
    }
}

/// Bytes that compare as the values do.
pub fn keys(values: &ArrayRef) -> Result<BinaryArray> {
    exact_keys(&by_length(values)?)
}

fn exact_keys(values: &ArrayRef) -> Result<BinaryArray> {
    let (rows, nulls) =
        (converter(values.data_type())?.convert_columns(std::slice::from_ref(values))?, values.logical_nulls());
    let is_known = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    Ok(rows.iter().enumerate().map(|(row, key)| is_known(row).then(|| key.data())).collect())
}

fn extreme(args: &Args, is_greatest: bool) -> Result<ArrayRef> {
    let keys: Vec<_> = args.arrays.iter().map(keys).try_collect()?;
    let pick = |row: usize| {
        let places = keys.iter().enumerate().map(|(arg, keys)| (arg, row.min(keys.len() - 1)));
        let known = places.filter(|&(arg, row)| keys[arg].is_valid(row));
        let key = |&(arg, row): &(usize, usize)| keys[arg].value(row);
        let best = if is_greatest { known.max_by_key(key) } else { known.min_by_key(key) };
        best.unwrap_or((0, row.min(keys[0].len() - 1)))
    };
    Ok(interleave(&args.arrays.iter().map(AsRef::as_ref).collect_vec(), &(0..args.rows).map(pick).collect_vec())?)
}

fn type_of(expr: &Expr, schema: &DFSchema) -> DataType {
    expr.get_type(schema).unwrap_or(DataType::Null)
}

fn needs_key(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(type_of(expr, schema), found if found.is_nested() || found == INTERVAL)
}

/// What to compare, match or sort by in place of `expr`.
pub fn key(expr: Expr, schema: &DFSchema) -> Expr {
    match type_of(&expr, schema) {
        INTERVAL => intervals::IN_DAYS.call(vec![expr.unalias()]),
        nested if nested.is_nested() => KEY.call(vec![expr.unalias()]),
        _ => expr,
    }
}

/// Arrow cannot sort by one column of rows, or of NULLs that have no type.
pub fn sortable(expr: Expr, schema: &DFSchema) -> Expr {
    match expr.get_type(schema) {
        Ok(DataType::Struct(_)) => EXACT_KEY.call(vec![expr]),
        Ok(DataType::Null) => cast(expr, DataType::Boolean),
        _ => expr,
    }
}

fn to_keys<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) {
    exprs.into_iter().for_each(|expr| *expr = key(std::mem::take(expr), schema));
}

fn sort_keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// It runs after types are coerced, and before subqueries become joins, whose keys must tell all values apart.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let node = keeping_names(node, |expr| expr.transform_up(|expr| in_expr(expr, &schema).map(Transformed::yes)))?;
        in_node(node.data, &schema).map(Transformed::yes)
    })?;
    Ok(rewritten.data)
}

fn in_node(mut node: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    let gives_intervals = node.schema().fields().iter().any(|field| has_interval(field.data_type()));
    match &mut node {
        LogicalPlan::Sort(sort) => to_keys(sort_keys(&mut sort.expr), schema),
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                to_keys([left], join.left.schema());
                to_keys([right], join.right.schema());
            }
        }
        LogicalPlan::AsOfJoin(join) => {
            let test = &mut *join.match_condition;
            let pairs = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
            to_keys(pairs.chain([&mut test.left, &mut test.right]), schema);
        }
        LogicalPlan::Distinct(Distinct::On(distinct)) => {
            let order = distinct.sort_expr.iter_mut().flat_map(|order| sort_keys(order));
            to_keys(distinct.on_expr.iter_mut().chain(order), schema);
        }
        LogicalPlan::Distinct(Distinct::All(input)) if gives_intervals => {
            return in_groups(&Aggregate::try_new(input.clone(), columns(input.schema()), Vec::new())?);
        }
        LogicalPlan::Aggregate(aggregate) if gives_intervals => return in_groups(aggregate),
        LogicalPlan::RecursiveQuery(query) if gives_intervals && query.is_distinct => {
            return plan_err!("not supported: an interval in a recursive UNION: write UNION ALL, or use epoch()");
        }
        _ => {}
    }
    Ok(node)
}

/// A group is shown by one of its own intervals, which keeps its months and days.
fn in_groups(aggregate: &Aggregate) -> Result<LogicalPlan> {
    let (mut groups, mut calls) = (aggregate.group_expr.clone(), aggregate.aggr_expr.clone());
    let (schema, mut results) = (aggregate.input.schema(), columns(&aggregate.schema));
    for (place, group) in groups.iter_mut().enumerate() {
        if let Expr::GroupingSet(sets) = group {
            if sets.distinct_expr().into_iter().any(|part| has_interval(&type_of(part, schema))) {
                return plan_err!("not supported: an interval in grouping sets: group by its epoch()");
            }
        } else if has_interval(&type_of(group, schema)) {
            let (value, name) = (group.clone().unalias(), format!("#interval{place}"));
            *group = key(value.clone(), schema).alias(format!("#length{place}"));
            calls.push(least(value, schema).alias(&name));
            results[place] = named(name);
        }
    }
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input.clone(), groups, calls)?);
    project(groups, aliased(results, &aggregate.schema))
}

/// `min`, of any type.
pub fn least(value: Expr, schema: &DFSchema) -> Expr {
    let (mut function, mut args) = (SESSION.aggregate_functions()["min"].clone(), vec![value]);
    pick_by_key(&mut function, &mut args, schema);
    function.call(args)
}

fn pick_by_key(function: &mut Arc<AggregateUDF>, args: &mut Vec<Expr>, schema: &DFSchema) {
    if matches!(function.name(), "min" | "max" | "any_value") && needs_key(&args[0], schema) {
        let name = if function.name() == "max" { "arg_max" } else { "arg_min" };
        *function = SESSION.aggregate_functions()[name].clone();
        args.push(args[0].clone());
    }
    if matches!(function.name(), "arg_min" | "arg_max") {
        to_keys(args.last_mut(), schema);
    }
}

fn in_aggregate(
    function: &mut Arc<AggregateUDF>,
    args: &mut Vec<Expr>,
    is_distinct: bool,
    schema: &DFSchema,
) -> Result<()> {
    pick_by_key(function, args, schema);
    let name = function.name();
    let keeps_values = (is_distinct && !name.starts_with("arg_")) || name == "median" || name.starts_with("percentile");
    // One that interpolates takes the lengths of intervals.
    if let Some(Expr::Cast(cast)) = args.first_mut().filter(|_| keeps_values)
        && type_of(&cast.expr, schema) == INTERVAL
        && matches!(cast.field.data_type(), DataType::Duration(_))
    {
        *cast.expr = intervals::IN_SURE_DAYS.call(vec![std::mem::take(&mut cast.expr)]);
    }
    for arg in args.iter_mut().filter(|arg| keeps_values && has_interval(&type_of(arg, schema))) {
        if name != "count" && type_of(arg, schema) != INTERVAL {
            return plan_err!("not supported: {name} of this form over rows or lists that hold intervals: use epoch()");
        }
        let value = std::mem::take(arg);
        *arg = if name == "count" { key(value, schema) } else { intervals::IN_SURE_DAYS.call(vec![value]) };
    }
    Ok(())
}

fn in_expr(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    match &mut expr {
        Expr::BinaryExpr(test)
            if matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom) =>
        {
            to_keys([&mut *test.left, &mut *test.right], schema);
        }
        Expr::Between(test) => to_keys([&mut *test.expr, &mut *test.low, &mut *test.high], schema),
        Expr::InList(test) if needs_key(&test.expr, schema) => {
            to_keys(test.list.iter_mut().chain([&mut *test.expr]), schema)
        }
        Expr::Case(case) if case.expr.is_some() => {
            to_keys(
                case.when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain(case.expr.as_deref_mut()),
                schema,
            );
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let inner = subquery.subquery.schema().clone();
            let mut values = columns(&inner);
            if values.iter().any(|value| needs_key(value, &inner)) {
                match &mut **expr {
                    Expr::ScalarFunction(row) if values.len() > 1 => to_keys(&mut row.args, schema),
                    _ if values.len() > 1 => return plan_err!("not supported: IN with several columns of these types"),
                    value => to_keys([value], schema),
                }
                to_keys(&mut values, &inner);
                subquery.subquery = Arc::new(project((*subquery.subquery).clone(), aliased(values, &inner))?);
            }
        }
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            in_aggregate(&mut call.func, &mut params.args, params.distinct, schema)?;
            // DISTINCT must be sorted by its value itself, which is right in this direction.
            let is_plain = |key: &SortExpr| key.asc && !key.nulls_first && !has_interval(&type_of(&key.expr, schema));
            let is_by_value = matches!(call.func.name(), "percentile_disc" | "percentile_cont");
            let keys = params.order_by.iter_mut().filter(|key| !is_by_value && !is_plain(key));
            to_keys(keys.map(|key| &mut key.expr), schema);
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            to_keys(params.partition_by.iter_mut().chain(sort_keys(&mut params.order_by)), schema);
            if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
                in_aggregate(function, &mut params.args, params.distinct, schema)?;
            }
        }
        Expr::ScalarFunction(call) => return Ok(in_call(call, schema)?.unwrap_or(expr)),
        _ => {}
    }
    Ok(expr)
}

fn in_call(call: &ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    let (name, args) = (call.name(), &call.args);
    let compares_items = MATCH_ITEMS.iter().chain(&ORDER_ITEMS).any(|start| name.starts_with(start));
    if !compares_items && !matches!(name, "greatest" | "least" | "nullif") {
        return Ok(None);
    }
    let first = type_of(&args[0], schema);
    if compares_items {
        let is_nested = matches!(&first, DataType::List(item) if item.data_type().is_nested());
        let is_ascending = name == "array_sort" && args[1..] == [lit("ASC"), lit("NULLS LAST")];
        if has_interval(&first) || (is_nested && ORDER_ITEMS.contains(&name) && !is_ascending) {
            return plan_err!("not supported: {name} of a list of intervals, rows or lists: unnest it first");
        }
        return Ok(None);
    }
    Ok(Some(match name {
        _ if !needs_key(&args[0], schema) => return Ok(None),
        "nullif" => {
            let is_same = key(args[0].clone(), schema).eq(key(args[1].clone(), schema));
            when(is_same, lit(ScalarValue::try_from(&first)?)).otherwise(args[0].clone())?
        }
        "greatest" => if first == INTERVAL { intervals::LONGEST } else { GREATEST }.call(args.clone()),
        _ => if first == INTERVAL { intervals::SHORTEST } else { LEAST }.call(args.clone()),
    }))
}
