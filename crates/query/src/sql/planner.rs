//! Gives operators and calls DuckDB's types, while the query is read.

use std::ops::Range;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions_nested::expr_fn::{array_concat, array_element, array_length};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr, RawScalarExpr};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess, cast, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::sql::sqlparser::ast::BinaryOperator;
use xorcast_model::Window;

use super::kernel::is_kernel;
use super::time::{self, DURATION, INTERVAL, TIME, TIMESTAMP, intervals};
use super::{chains, lists, names, nested_cases, numbers, own_window, stars, unify, using};

/// Their arguments are brought to one type.
pub const UNIFY_ARGUMENTS: [&str; 7] = ["coalesce", "nvl", "nvl2", "nullif", "greatest", "least", "make_array"];

/// DataFusion would give them the text of a list.
const SPELL_ANYTHING: [&str; 10] = [
    "character_length",
    "find_in_set",
    "left",
    "lpad",
    "regexp_count",
    "regexp_replace",
    "reverse",
    "right",
    "rpad",
    "translate",
];

#[derive(Debug)]
pub struct Planner {
    pub makes_chains: bool,
    pub has_plain_numerics: bool,
    /// A quotient of exact numbers is a decimal.
    pub has_exact_quotients: bool,
    pub is_recursive: bool,
    pub widens_reals: bool,
    pub window: Option<Range<Window>>,
}

impl ExprPlanner for Planner {
    /// `/` gives a DOUBLE, `//` divides whole numbers, and a date plus an interval is a timestamp.
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{And, BitwiseXor, Divide, DuckIntegerDivide, Minus, Multiply, Or, Plus, StringConcat};
        let makes_chains = self.makes_chains && !(self.has_exact_quotients && matches!(raw.op, Divide | Multiply));
        let mut raw = match if makes_chains { chains::extend(raw, schema) } else { PlannerResult::Original(raw) } {
            PlannerResult::Original(raw) if !matches!(raw.op, And | Or) => raw,
            settled => return Ok(settled),
        };
        let type_of = |side: &Expr| side.get_type(schema).ok();
        let (Some(mut left), Some(mut right)) = (type_of(&raw.left), type_of(&raw.right)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let both = |test: fn(&DataType) -> bool| [&left, &right].iter().all(|side| test(side) || side.is_null());
        let double = |expr| cast(expr, DataType::Float64);
        if self.widens_reals
            && both(DataType::is_numeric)
            && (left == DataType::Float32) != (right == DataType::Float32)
        {
            (raw.left, raw.right) = (double(raw.left), double(raw.right));
        }
        Ok(PlannerResult::Planned(match raw.op {
            Divide
                if self.has_exact_quotients
                    && let Some(quotient) = super::postgres::rounding::quotient(&raw.left, &raw.right, schema) =>
            {
                quotient
            }
            Divide if both(|side| side.is_numeric() || side.is_string()) => double(raw.left) / double(raw.right),
            Divide if is_span(&left) => intervals::DIVIDE.call(vec![raw.left, raw.right]),
            Multiply
                if (self.has_plain_numerics || self.has_exact_quotients)
                    && let Some(product) =
                        super::postgres::numeric::product_of(&left, &right, self.has_exact_quotients) =>
            {
                product.call(vec![raw.left, raw.right])
            }
            Multiply if is_span(&left) => intervals::MULTIPLY.call(vec![raw.left, raw.right]),
            Multiply if is_span(&right) => intervals::MULTIPLY.call(vec![raw.right, raw.left]),
            StringConcat if lists::join_types(&[left.clone(), right.clone()]).is_some() => {
                return Ok(PlannerResult::Planned(unify::operands(
                    lists::JOIN.call(vec![raw.left, raw.right]),
                    schema,
                )?));
            }
            Minus if is_span(&left) && matches!(right, DataType::Time32(_) | DataType::Time64(_)) => {
                return plan_err!("a time of day cannot be taken from an interval");
            }
            BitwiseXor => return plan_err!("^ means different things in different dialects: use power(a, b)"),
            DuckIntegerDivide if both(DataType::is_integer) => raw.left / raw.right,
            DuckIntegerDivide => return plan_err!("// divides integers only: use floor(a / b)"),
            _ => {
                let is_sum = matches!(raw.op, Plus | Minus);
                if matches!(raw.op, BinaryOperator::Eq | BinaryOperator::NotEq) {
                    unify::read_quoted_truths(vec![&mut raw.left, &mut raw.right], schema);
                }
                // A time of day is the time since midnight.
                if is_sum && left.is_temporal() && right.is_temporal() && !is_span(&left) && !is_span(&right) {
                    for (side, own) in [(&mut raw.left, &mut left), (&mut raw.right, &mut right)] {
                        if matches!(own, DataType::Time32(_) | DataType::Time64(_)) {
                            *side = [TIME, DataType::Int64, DURATION].into_iter().fold(std::mem::take(side), cast);
                            *own = DURATION;
                        }
                    }
                }
                for (side, own, other) in [(&mut raw.left, &left, &right), (&mut raw.right, &right, &left)] {
                    if let Some(wanted) = operand_type(side, own, other, is_sum) {
                        *side = cast(std::mem::take(side), wanted);
                    }
                }
                return Ok(PlannerResult::Original(raw));
            }
        }))
    }

    /// DataFusion would make `array_agg(x)[n]` another aggregate, which knows neither DISTINCT nor IGNORE NULLS.
    fn plan_field_access(
        &self,
        raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        Ok(match raw.field_access {
            GetFieldAccess::ListIndex { key } if matches!(raw.expr.get_type(schema), Ok(DataType::List(_))) => {
                PlannerResult::Planned(array_element(raw.expr, *key))
            }
            _ => PlannerResult::Original(raw),
        })
    }

    fn plan_struct_literal(&self, mut args: Vec<Expr>, _: bool) -> Result<PlannerResult<Vec<Expr>>> {
        if args.first().and_then(quoted) == Some(super::spellings::ROW) {
            args.remove(0);
        }
        Ok(PlannerResult::Original(args))
    }

    fn plan_substring(&self, mut args: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        for count in args.iter_mut().skip(1).filter(|count| count.as_literal().is_none()) {
            *count = numbers::AS_BIGINT.call(vec![std::mem::take(count)]);
        }
        Ok(PlannerResult::Original(args))
    }

    fn plan_at_time_zone(&self, args: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        Ok(PlannerResult::Planned(time::TIMEZONE.call(time::zones::with_quoted_instant(args))))
    }

    fn plan_scalar(&self, mut call: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        let is_integer = |arg: &Expr| arg.get_type(schema).is_ok_and(|it| it.is_integer());
        let is_list = |arg: &Expr| matches!(arg.get_type(schema), Ok(DataType::List(_)));
        let is_nested = |arg: &Expr| arg.get_type(schema).is_ok_and(|it| it.is_nested());
        let planned = |expr| Ok(PlannerResult::Planned(expr));
        if let Some(expr) = super::postgres::plan_call(call.func.name(), &mut call.args, schema, self.is_recursive)? {
            return planned(expr);
        }
        if let Some(instant) = time::zones::kept_by(&call, schema)? {
            return planned(instant);
        }
        match (call.func.name(), &mut call.args[..]) {
            ("now", _) => return planned(cast(call.func.call(call.args), time::timestamp_in_utc())),
            (name, args) if own_window::is_edge_of_window(name) => {
                return planned(own_window::edge(name, args, self.window.as_ref())?);
            }
            (name, args) if name == names::NAMED.name => {
                names::with_type(args, schema);
                return planned(call.func.call(call.args));
            }
            (name, _) if name == names::COLUMN.name => return planned(names::settle(call.args, schema)),
            (name, [Expr::Literal(column, _), own, outer]) if name == using::OWN_OR_OUTER.name => {
                let is_own = schema.has_column_with_unqualified_name(&column.to_string());
                return planned(std::mem::take(if is_own { own } else { outer }));
            }
            (name, [value, Expr::Literal(table, _), Expr::Literal(column, _)]) if name == stars::REPLACES.name => {
                let (table, column) = (table.to_string(), column.to_string());
                let mut owners = schema.qualified_fields_with_unqualified_name(&column).into_iter();
                if !owners.any(|(owner, _)| table.is_empty() || owner.is_some_and(|owner| owner.table() == table)) {
                    return plan_err!("there is no column {column} to replace");
                }
                return planned(std::mem::take(value));
            }
            ("concat", args) if args.iter().all(is_list) => {
                return planned(unify::operands(array_concat(call.args), schema)?);
            }
            // NULL stands for a parameter while its statement is described.
            ("array_length", [_, dimension])
                if !dimension.exists(|it| Ok(matches!(it, Expr::Placeholder(_))))?
                    && constant(&cast(dimension.clone(), DataType::Int64))
                        .is_none_or(|it| !it.is_null() && it != 1_i64.into()) =>
            {
                return plan_err!("array_length takes no dimension but 1: write array_length(list[1]) for the second");
            }
            ("character_length", [list]) if is_list(list) => {
                return planned(cast(array_length(std::mem::take(list)), DataType::Int64));
            }
            (name, args) if SPELL_ANYTHING.contains(&name) && args.iter().any(is_nested) => {
                return plan_err!(
                    "{name} takes text, not a list or a row: cast that to VARCHAR, or use a list function"
                );
            }
            (name, [case]) if name == unify::TYPED.name => {
                let case = unify::operands(std::mem::take(case), schema)?;
                return planned(nested_cases::with_typed_parts(case, schema)?);
            }
            (name, _) if name == time::TIMEZONE.name || name == time::AT_ZONE.name => {
                return planned(call.func.call(time::zones::with_quoted_instant(call.args)));
            }
            // It gives a view, and whatever holds one view holds all the buffers that came with it.
            ("md5", _) => return planned(cast(call.func.call(call.args), DataType::Utf8)),
            ("array_sum", [list]) if list.get_type(schema).is_ok_and(|it| lists::sum_types(&[it]).is_some()) => {
                return planned(lists::SUM.call(call.args));
            }
            ("to_date", [days]) if is_integer(days) => return planned(cast(std::mem::take(days), DataType::Date32)),
            ("trunc", [value, places @ ..]) if is_integer(value) && places.len() < 2 => {
                let places = places.first().cloned().unwrap_or(lit(0_i64));
                return planned(numbers::TRUNCATE.call(vec![std::mem::take(value), places]));
            }
            _ => {}
        }
        if UNIFY_ARGUMENTS.contains(&call.func.name()) {
            let times = call.args.iter().flat_map(|arg| arg.get_type(schema)).filter(DataType::is_temporal);
            if let Some(time) = times.max_by_key(|time| *time != DataType::Date32) {
                let wanted = if is_span(&time) { INTERVAL } else { time };
                let texts = call.args.iter_mut().filter(|arg| quoted(arg).is_some());
                texts.for_each(|text| *text = cast(std::mem::take(text), wanted.clone()));
            }
        }
        // DataFusion would read text with no unit as months. Our cast counts seconds.
        let types = Vec::from_iter(call.args.iter().map(|arg| arg.get_type(schema).unwrap_or(DataType::Null)));
        let wanted =
            if is_kernel(&call.func) { call.func.coerce_types(&types).unwrap_or_default() } else { Vec::new() };
        for ((arg, own), wanted) in call.args.iter_mut().zip(types).zip(wanted) {
            if own.is_string() && wanted == INTERVAL {
                *arg = cast(std::mem::take(arg), INTERVAL);
            }
        }
        // Left to DataFusion, a call by another of its names gets an alias that repeats all its arguments.
        planned(unify::operands(call.func.call(call.args), schema)?)
    }
}

fn is_span(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_) | DataType::Duration(_))
}

pub fn quoted(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

/// What `side` must be cast to, if it is a date or text in quotes beside some other kind of time.
fn operand_type(side: &Expr, own: &DataType, other: &DataType, is_sum: bool) -> Option<DataType> {
    let is_point = matches!(other, DataType::Date32 | DataType::Timestamp(..));
    match quoted(side) {
        Some(text) if is_sum && is_point && time::is_time(text) => Some(other.clone()),
        Some(text) if is_sum && is_span(other) && time::is_time(text) => Some(TIMESTAMP),
        Some(text) if is_sum && *other == DataType::Date32 && text.parse::<i64>().is_ok() => Some(DataType::Int64),
        Some(_) if is_sum && matches!(other, DataType::Timestamp(..)) => Some(INTERVAL),
        Some(text)
            if matches!(other, DataType::Duration(_))
                && text.starts_with(|it: char| it.is_ascii_digit() || it == '-') =>
        {
            Some(INTERVAL)
        }
        None if is_sum && *own == DataType::Date32 && (is_span(other) || *other == TIMESTAMP) => Some(TIMESTAMP),
        _ => None,
    }
}

/// The value of `expr`, if no row is needed for it.
pub fn constant(expr: &Expr) -> Option<ScalarValue> {
    let simplifier = ExprSimplifier::new(SimplifyContext::default());
    simplifier.simplify(simplifier.coerce(expr.clone(), &DFSchema::empty()).ok()?).ok()?.as_literal().cloned()
}
