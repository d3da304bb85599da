//! Casts values that meet, where DataFusion would bring them to a type that changes them.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Union, Values, cast};
use itertools::Itertools;

use super::kernel::{IDENTITY, Kernel};
use super::planner::{UNIFY_ARGUMENTS, quoted};
use super::time::{TIMESTAMP, dated, zones};
use crate::rewrite::{aliased, columns, project};

/// Marks a CASE for the planner, which has no other way to see one.
pub const TYPED: Kernel = Kernel { name: "#typed", ..IDENTITY };

/// In any other function, a date meets the instants among its arguments.
const KEEP_ARGUMENTS_APART: [&str; 6] = ["struct", "named_struct", "concat", "concat_ws", "format", "printf"];

#[derive(Clone, Copy, PartialEq)]
pub enum Meeting {
    AsOperands,
    InOneColumn,
}

/// What `own` must become among `all`, part by part.
///
/// Where a float meets a decimal, DataFusion would cut the float to 15 places and fail on a large one. A FLOAT that was
/// read from 2.555 equals that decimal only as a FLOAT.
fn type_among(own: &DataType, all: &[DataType], meeting: Meeting) -> DataType {
    let part = |place: usize, field: &FieldRef| {
        let wanted = type_among(field.data_type(), &twins(all, place, field.name()), meeting);
        Arc::new(field.as_ref().clone().with_data_type(wanted))
    };
    let wanted = match own {
        DataType::List(item) => Some(DataType::List(part(0, item))),
        DataType::Struct(fields) => {
            Some(DataType::Struct(fields.iter().enumerate().map(|(at, it)| part(at, it)).collect()))
        }
        DataType::Timestamp(..) if meeting == Meeting::InOneColumn => zones::of_mixture(all),
        _ if own.is_decimal() => {
            all.iter().filter(|it| it.is_floating()).max_by_key(|it| it.primitive_width()).cloned()
        }
        _ => None,
    };
    wanted.unwrap_or_else(|| own.clone())
}

/// The types of the parts that stand opposite the one at `place`.
fn twins(all: &[DataType], place: usize, name: &str) -> Vec<DataType> {
    let twin = |other: &DataType| match other {
        DataType::List(item) => Some(item.data_type().clone()),
        DataType::Struct(fields) => Some(fields.find(name).map(|it| it.1).or(fields.get(place))?.data_type().clone()),
        _ => None,
    };
    all.iter().filter_map(twin).collect()
}

fn parts_of(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::List(item) => std::slice::from_ref(item),
        DataType::Struct(fields) => fields,
        _ => &[],
    }
}

/// Makes each date that meets an instant of a named zone its midnight there, also inside a row or list that is written
/// out. Returns whether there was one.
fn to_midnights(expr: &mut Expr, all: &[DataType], schema: &DFSchema) -> bool {
    let Some(own) = dated_type(expr, all, schema) else { return false };
    match expr {
        Expr::Alias(it) => to_midnights(&mut it.expr, all, schema),
        _ if own == DataType::Date32 => {
            let instants = all.iter().filter(|it| zones::has_own_zone(it)).cloned().collect_vec();
            let zone = zones::of_mixture(&instants).unwrap_or_else(|| instants[0].clone());
            *expr = zones::midnight(std::mem::take(expr), &zone);
            true
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "struct" | "make_array" | "named_struct") => {
            let step = 1 + usize::from(call.name() == "named_struct");
            let parts =
                call.args.iter_mut().skip(step - 1).step_by(step).zip(parts_of(&own).iter().cycle()).enumerate();
            parts
                .map(|(at, (part, field))| to_midnights(part, &twins(all, at, field.name()), schema))
                .fold(false, Ord::max)
        }
        _ => false,
    }
}

/// Its type, if it has a date beside an instant of a named zone. A timestamp that is made of dates counts as one.
fn dated_type(expr: &Expr, all: &[DataType], schema: &DFSchema) -> Option<DataType> {
    let own = all.iter().any(dated::holds_named_zone).then(|| dated::type_of(expr, schema))?.ok()?;
    has_date_beside_zone(&own, all).then_some(own)
}

fn has_date_beside_zone(own: &DataType, all: &[DataType]) -> bool {
    let mut parts = parts_of(own).iter().enumerate();
    (*own == DataType::Date32 && all.iter().any(zones::has_own_zone))
        || parts.any(|(place, it)| has_date_beside_zone(it.data_type(), &twins(all, place, it.name())))
}

/// Returns whether it cast `expr`.
fn bring(expr: &mut Expr, all: &[DataType], meeting: Meeting, schema: &DFSchema) -> Result<bool> {
    let mut is_changed = to_midnights(expr, all, schema);
    let Ok(mut own) = expr.get_type(schema) else { return Ok(is_changed) };
    if dated_type(expr, all, schema).is_some() {
        return plan_err!(
            "a date inside a row or a list meets an instant of a named zone: give it that zone first, with AT TIME ZONE"
        );
    }
    // DataFusion would drop an instant's zone beside a date, though not beside its midnight.
    if meeting == Meeting::InOneColumn && own == DataType::Date32 && all.iter().any(zones::is_instant) {
        (*expr, own, is_changed) = (cast(std::mem::take(expr), TIMESTAMP), TIMESTAMP, true);
    }
    let wanted = Some(type_among(&own, all, meeting)).filter(|it| *it != own);
    Ok(wanted.map(|wanted| *expr = cast(std::mem::take(expr), wanted)).is_some() || is_changed)
}

pub fn meet(exprs: Vec<&mut Expr>, meeting: Meeting, schema: &DFSchema) -> Result<()> {
    let all = exprs.iter().flat_map(|expr| expr.get_type(schema)).unique().collect_vec();
    exprs.into_iter().filter(|_| all.len() > 1).try_for_each(|expr| bring(expr, &all, meeting, schema).map(drop))
}

/// Each argument's type, as an item and as a list.
fn items_and_lists(args: &[Expr], schema: &DFSchema) -> Vec<DataType> {
    let types = args.iter().flat_map(|arg| arg.get_type(schema));
    let items = types.map(|it| if let DataType::List(item) = it { item.data_type().clone() } else { it });
    items.flat_map(|item| [DataType::new_list(item.clone(), true), item]).collect()
}

/// Those at the top of `expr`.
pub fn operands(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    use Meeting::{AsOperands, InOneColumn};
    check_dates(&expr, schema)?;
    if let Expr::InList(test) = &mut expr {
        read_quoted_truths(test.list.iter_mut().chain([&mut *test.expr]).collect(), schema);
    }
    match &mut expr {
        Expr::BinaryExpr(binary) => meet(vec![&mut binary.left, &mut binary.right], AsOperands, schema)?,
        Expr::Between(test) => meet(vec![&mut test.expr, &mut test.low, &mut test.high], AsOperands, schema)?,
        Expr::InList(test) => meet(test.list.iter_mut().chain([&mut *test.expr]).collect(), AsOperands, schema)?,
        Expr::ScalarFunction(call) if UNIFY_ARGUMENTS.contains(&call.name()) || call.name() == "array_concat" => {
            meet(call.args.iter_mut().collect(), InOneColumn, schema)?;
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "array_append" | "array_prepend") => {
            let all = items_and_lists(&call.args, schema);
            call.args.iter_mut().try_for_each(|arg| bring(arg, &all, InOneColumn, schema).map(drop))?;
        }
        Expr::ScalarFunction(call) if !KEEP_ARGUMENTS_APART.contains(&call.name()) && call.args.len() > 1 => {
            let all = items_and_lists(&call.args, schema);
            let is_dated = |arg: &&mut Expr| dated_type(arg, &all, schema).is_some();
            call.args.iter_mut().filter(is_dated).try_for_each(|arg| bring(arg, &all, AsOperands, schema).map(drop))?;
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            meet(whens.into_iter().chain(case.expr.as_deref_mut()).collect(), AsOperands, schema)?;
            let mut results = thens.into_iter().chain(case.else_expr.as_deref_mut()).collect_vec();
            read_quoted_numbers(&mut results, schema)?;
            meet(results, InOneColumn, schema)?;
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let inner = subquery.subquery.schema().fields();
            let values = match &mut **expr {
                Expr::ScalarFunction(row) if inner.len() > 1 => row.args.iter_mut().collect(),
                value => vec![value],
            };
            let both = |(value, field): (&mut Expr, &FieldRef)| {
                let all = Vec::from_iter(value.get_type(schema).into_iter().chain([field.data_type().clone()]));
                bring(value, &all, AsOperands, schema).map(|_| all)
            };
            let types = values.into_iter().zip(inner).map(both).collect::<Result<Vec<_>>>()?;
            subquery.subquery = with_columns_among(&subquery.subquery, &types, AsOperands)?;
        }
        _ => {}
    }
    Ok(expr)
}

/// DataFusion would take an integer beside a date for days from 1970, and `2027-01-07` without quotes is 2019.
fn check_dates(test: &Expr, schema: &DFSchema) -> Result<()> {
    let types = |exprs: &mut dyn Iterator<Item = &Expr>| exprs.flat_map(|expr| expr.get_type(schema)).collect_vec();
    let compared = match test {
        Expr::BinaryExpr(test) if test.op.negate().is_some() => types(&mut [&*test.left, &test.right].into_iter()),
        Expr::Between(test) => types(&mut [&*test.expr, &test.low, &test.high].into_iter()),
        Expr::InList(test) => types(&mut test.list.iter().chain([&*test.expr])),
        Expr::Case(case) => types(&mut case.when_then_expr.iter().map(|(when, _)| &**when).chain(case.expr.as_deref())),
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            expr.get_type(schema).into_iter().chain([subquery.subquery.schema().field(0).data_type().clone()]).collect()
        }
        _ => return Ok(()),
    };
    if compared.contains(&DataType::Date32) && compared.iter().any(DataType::is_integer) {
        return plan_err!("a date cannot be compared with a number: write it in quotes, as '2027-01-07'");
    }
    Ok(())
}

/// DataFusion compares no text with a BOOLEAN, and drivers send `true` as text.
pub fn read_quoted_truths(compared: Vec<&mut Expr>, schema: &DFSchema) {
    if compared.iter().any(|it| quoted(it).is_some())
        && compared.iter().any(|it| it.get_type(schema).is_ok_and(|it| it == DataType::Boolean))
    {
        let texts = compared.into_iter().filter(|it| quoted(it).is_some());
        texts.for_each(|text| *text = cast(std::mem::take(text), DataType::Boolean));
    }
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

fn with_columns_among(plan: &Arc<LogicalPlan>, types: &[Vec<DataType>], meeting: Meeting) -> Result<Arc<LogicalPlan>> {
    let (mut exprs, schema) =
        (columns(plan.schema()), dated::schema_of(&[plan], types.iter().flatten().any(dated::holds_named_zone))?);
    let casts = exprs.iter_mut().zip(types).map(|(expr, all)| bring(expr, all, meeting, &schema).map(usize::from));
    if casts.sum::<Result<usize>>()? == 0 {
        return Ok(plan.clone());
    }
    project((**plan).clone(), aliased(exprs, plan.schema())).map(Arc::new)
}

pub fn in_union(union: Union) -> Result<LogicalPlan> {
    // DataFusion adds the key of an ORDER BY to each side that has it.
    if !union.inputs.iter().map(|input| input.schema().fields().len()).all_equal() {
        return plan_err!("the ORDER BY of a UNION may name only the columns of its result");
    }
    let types =
        |index| union.inputs.iter().map(|input| input.schema().field(index).data_type().clone()).unique().collect();
    let types = (0..union.schema.fields().len()).map(types).collect_vec();
    let inputs = union.inputs.iter().map(|input| with_columns_among(input, &types, Meeting::InOneColumn));
    Union::try_new_with_loose_types(inputs.try_collect()?).map(LogicalPlan::Union)
}

/// The planner has cast each value to its column's type, by DataFusion's rules. A cast to a plain type is the user's own.
pub fn in_values(mut values: Values) -> Result<LogicalPlan> {
    let is_of_planner = |to: &DataType| match to {
        DataType::Timestamp(_, Some(zone)) => &**zone != "UTC",
        other => matches!(other, DataType::Decimal128(30.., 15) | DataType::Decimal128(14.., 7)),
    };
    let mut fields = values.schema.fields().to_vec();
    for index in fields.iter().positions(|field| matches!(field.data_type(), DataType::Timestamp(_, None))) {
        let casts =
            values.values.iter().filter_map(|row| if let Expr::Cast(it) = &row[index] { Some(it) } else { None });
        let from = casts.flat_map(|it| it.expr.get_type(&DFSchema::empty())).collect_vec();
        if from.contains(&DataType::Date32) && from.iter().any(zones::is_instant) {
            return plan_err!("a column of VALUES mixes dates and instants: write the dates as TIMESTAMPTZ");
        }
    }
    for (index, field) in fields.iter_mut().enumerate().filter(|(_, field)| is_of_planner(field.data_type())) {
        let written = |row: &Vec<Expr>| match row[index].clone() {
            Expr::Cast(cast) if is_of_planner(cast.field.data_type()) => *cast.expr,
            value => value,
        };
        let column = values.values.iter().map(written).collect_vec();
        let all = column.iter().flat_map(|value| value.get_type(&DFSchema::empty())).unique().collect_vec();
        let common = type_among(field.data_type(), &all, Meeting::InOneColumn);
        values.values.iter_mut().zip(column).for_each(|(row, value)| row[index] = cast(value, common.clone()));
        *field = Arc::new(field.as_ref().clone().with_data_type(common));
    }
    values.schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
    Ok(LogicalPlan::Values(values))
}
