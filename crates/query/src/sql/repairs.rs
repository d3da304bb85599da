//! Corrects plans for which DataFusion would give a wrong answer. It runs before types are coerced.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result, plan_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, ExprSchemable, Join, LogicalPlan, Union, Values, Window, cast,
};
use itertools::Itertools;

use super::frames;
use super::kernel::{IDENTITY, Kernel};
use super::names::NAMED;
use super::planner::{UNIFY_ARGUMENTS, quoted};
use super::time::zones;
use crate::rewrite::{aliased, columns, keeping_names, named, project};

/// Marks a CASE for the planner, which has no other way to see one.
pub const TYPED: Kernel = Kernel { name: "#typed", ..IDENTITY };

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
            match expr {
                Expr::ScalarFunction(mut call) if call.name() == NAMED.name => Ok(call.args.swap_remove(0)),
                expr => unify(expr, &schema),
            }
            .map(Transformed::yes)
        };
        let node = keeping_names(node, |expr| expr.transform_up(repair))?;
        Ok(Transformed::yes(match node.data {
            LogicalPlan::Union(union) => unify_union(union)?,
            LogicalPlan::Values(values) => unify_values(values)?,
            LogicalPlan::Join(mut join) => {
                join.on.iter_mut().for_each(|(left, right)| widen(vec![left, right], &schema));
                count_duplicates(join)?
            }
            node => node.recompute_schema()?,
        }))
    })?;
    Ok(repaired.data)
}

/// Casts the operands at the top of `expr`, where DataFusion would bring them to a type that changes their values.
pub fn unify(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::BinaryExpr(binary) => widen(vec![&mut binary.left, &mut binary.right], schema),
        Expr::Between(between) => widen(vec![&mut between.expr, &mut between.low, &mut between.high], schema),
        Expr::InList(test) => widen(test.list.iter_mut().chain([&mut *test.expr]).collect(), schema),
        Expr::ScalarFunction(call) if UNIFY_ARGUMENTS.contains(&call.name()) => {
            unify_results(call.args.iter_mut().collect(), schema)
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            widen(whens.into_iter().chain(case.expr.as_deref_mut()).collect(), schema);
            let mut results = thens.into_iter().chain(case.else_expr.as_deref_mut()).collect_vec();
            read_quoted_numbers(&mut results, schema)?;
            unify_results(results, schema);
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let inner = subquery.subquery.schema().field(0).data_type();
            let outer = expr.get_type(schema).unwrap_or(DataType::Null);
            let float = widest_float([inner.clone(), outer]);
            if inner.is_decimal() && float.is_some() {
                subquery.subquery = Arc::new(widen_columns(&subquery.subquery, &[float])?);
            } else {
                bring_to(expr, &float, schema);
            }
        }
        _ => {}
    }
    Ok(expr)
}

/// Beside a number, DataFusion would make text of both. That is left only to text that is plainly no number.
fn read_quoted_numbers(results: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let types = results.iter().flat_map(|result| result.get_type(schema)).collect_vec();
    let numbers = types.iter().filter(|it| it.is_numeric());
    let Some(number) = numbers.max_by_key(|it| (it.is_floating(), it.is_decimal(), it.primitive_width())) else {
        return Ok(());
    };
    if results.iter().filter_map(|result| quoted(result)).any(|text| text.trim().parse::<f64>().is_err()) {
        return Ok(());
    }
    for result in results.iter_mut().filter(|result| result.get_type(schema).is_ok_and(|it| it.is_string())) {
        if quoted(result).is_none() {
            return plan_err!("a CASE cannot mix text and numbers: cast one to the other");
        }
        **result = cast(std::mem::take(*result), number.clone());
    }
    Ok(())
}

/// Where a float meets a decimal, DataFusion would cut the float to 15 places and fail on a large one.
/// A FLOAT that was read from 2.555 equals that decimal only as a FLOAT.
fn widest_float(types: impl IntoIterator<Item = DataType>) -> Option<DataType> {
    types.into_iter().filter(DataType::is_floating).max_by_key(DataType::primitive_width)
}

/// For values that become one column.
fn common_type(types: Vec<DataType>) -> Option<DataType> {
    zones::of_mixture(&types).or_else(|| widest_float(types))
}

fn widen(exprs: Vec<&mut Expr>, schema: &DFSchema) {
    let float = widest_float(exprs.iter().flat_map(|expr| expr.get_type(schema)));
    exprs.into_iter().for_each(|expr| bring_to(expr, &float, schema));
}

fn unify_results(exprs: Vec<&mut Expr>, schema: &DFSchema) {
    let common = common_type(exprs.iter().flat_map(|expr| expr.get_type(schema)).collect());
    exprs.into_iter().for_each(|expr| bring_to(expr, &common, schema));
}

fn bring_to(expr: &mut Expr, common: &Option<DataType>, schema: &DFSchema) {
    let Some(common) = common else { return };
    let must_move = |own: DataType| match common {
        DataType::Timestamp(..) => matches!(own, DataType::Timestamp(..)) && own != *common,
        _ => own.is_decimal(),
    };
    if expr.get_type(schema).is_ok_and(must_move) {
        *expr = cast(std::mem::take(expr), common.clone());
    }
}

fn widen_columns(plan: &LogicalPlan, common: &[Option<DataType>]) -> Result<LogicalPlan> {
    let mut exprs = columns(plan.schema());
    exprs.iter_mut().zip(common).for_each(|(expr, common)| bring_to(expr, common, plan.schema()));
    project(plan.clone(), aliased(exprs, plan.schema()))
}

fn unify_union(union: Union) -> Result<LogicalPlan> {
    let types = |index| union.inputs.iter().map(|input| input.schema().field(index).data_type().clone()).collect();
    let common = (0..union.schema.fields().len()).map(types).map(common_type).collect_vec();
    if common.iter().all(Option::is_none) {
        return Ok(LogicalPlan::Union(union));
    }
    let inputs = union.inputs.iter().map(|input| widen_columns(input, &common).map(Arc::new)).try_collect()?;
    Union::try_new_with_loose_types(inputs).map(LogicalPlan::Union)
}

/// The planner has cast each value to its column's type, by DataFusion's rules. A cast to a plain type is the user's own.
fn unify_values(mut values: Values) -> Result<LogicalPlan> {
    let (none, mut fields) = (DFSchema::empty(), values.schema.fields().to_vec());
    for (index, field) in fields.iter_mut().enumerate() {
        let is_of_planner = |to: &DataType| match to {
            DataType::Timestamp(_, Some(zone)) => &**zone != "UTC",
            other => matches!(other, DataType::Decimal128(30.., 15) | DataType::Decimal128(14.., 7)),
        };
        let written = |row: &Vec<Expr>| match row[index].clone() {
            Expr::Cast(cast) if is_of_planner(cast.field.data_type()) => *cast.expr,
            value => value,
        };
        let column = values.values.iter().map(written).collect_vec();
        let Some(common) = common_type(column.iter().flat_map(|value| value.get_type(&none)).collect()) else {
            continue;
        };
        if is_of_planner(field.data_type()) {
            values.values.iter_mut().zip(column).for_each(|(row, value)| row[index] = cast(value, common.clone()));
            *field = Arc::new(field.as_ref().clone().with_data_type(common));
        }
    }
    values.schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
    Ok(LogicalPlan::Values(values))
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
