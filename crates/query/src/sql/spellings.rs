//! Writes DuckDB's functions and table functions in terms of those that the planner has.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, DataType, DateTimeField, ExactNumberInfo, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArguments, Ident, Interval, NullTreatment, Query, SelectItem, SetExpr, TableAlias,
    TableFactor, TimezoneInfo, UnaryOperator, Value, ValueWithSpan, Visit, Visitor,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;

use super::clauses::Verdict;
use super::dialect::{cast, text};
use super::lists::ANY;
use super::time::zones::TO_INSTANT;
use super::time::{AT_ZONE, ROUND, read_interval};

/// Each `part(time)` is `date_part('part', time)`.
const DATE_PARTS: [(&str, &str); 18] = [
    ("year", "year"),
    ("isoyear", "isoyear"),
    ("quarter", "quarter"),
    ("month", "month"),
    ("week", "week"),
    ("weekofyear", "week"),
    ("day", "day"),
    ("dayofmonth", "day"),
    ("dayofweek", "dow"),
    ("weekday", "dow"),
    ("isodow", "isodow"),
    ("dayofyear", "doy"),
    ("hour", "hour"),
    ("minute", "minute"),
    ("second", "second"),
    ("millisecond", "millisecond"),
    ("microsecond", "microsecond"),
    ("epoch", "epoch"),
];
/// Each `name(time)` is `strftime(time, pattern)`.
const DATE_NAMES: [(&str, &str); 2] = [("dayname", "%A"), ("monthname", "%B")];
const SYNONYMS: [(&str, &str); 10] = [
    ("first", "first_value"),
    ("last", "last_value"),
    ("list", "array_agg"),
    ("quantile", "quantile_disc"),
    ("max_by", "arg_max"),
    ("argmax", "arg_max"),
    ("min_by", "arg_min"),
    ("argmin", "arg_min"),
    ("regexp_matches", "regexp_like"),
    ("string_split", "string_to_array"),
];

/// What DuckDB means by the codes of a pattern that Chrono reads otherwise.
const CODES: [(&str, &str); 5] =
    [("%f", "%6f"), ("%g", "%3f"), ("%n", "%9f"), ("%c", "%Y-%m-%d %H:%M:%S"), ("%x", "%Y-%m-%d")];

/// Stands first in a row, until the planner takes it out again.
pub const ROW: &str = "#row";

/// Rewrites the top of `expr`.
pub fn respell(expr: &mut Expr) -> Verdict {
    match expr {
        Expr::Function(call) => {
            let reads_a_zone = respell_call(call)?;
            if reads_a_zone {
                *expr = cast(expr.clone(), DataType::Timestamp(None, TimezoneInfo::Tz));
            }
        }
        Expr::AtTimeZone { timestamp, time_zone }
            if !matches!(**time_zone, Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(_), .. })) =>
        {
            *expr = call_of(AT_ZONE.name, [*time_zone.clone(), *timestamp.clone()]);
        }
        Expr::Interval(interval) => {
            if let Some(product) = counted_interval(interval)? {
                *expr = product;
            }
        }
        // DataFusion would put the sign into the text, before its first part alone.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: span } if matches!(**span, Expr::Interval(_)) => {
            **span = Expr::Nested(span.clone());
        }
        // Between brackets, DataFusion does not see the columns of an outer query.
        Expr::Array(list) if has_column(&list.elem) => {
            *expr = call("make_array", list.elem.drain(..).map(argument).collect())
        }
        // DataFusion takes a row in brackets only if it starts with a name or a constant.
        Expr::Tuple(parts) if !parts.is_empty() => parts.insert(0, text(ROW)),
        Expr::AnyOp { left, compare_op, right, .. } if !matches!(**right, Expr::Subquery(_)) => {
            *expr = quantified(left, compare_op, right, false)?;
        }
        Expr::AllOp { left, compare_op, right } if !matches!(**right, Expr::Subquery(_)) => {
            *expr = quantified(left, compare_op, right, true)?;
        }
        // These have a key to join by, which DataFusion would not find.
        Expr::AnyOp { left, compare_op: op @ BinaryOperator::Eq, right, .. }
        | Expr::AllOp { left, compare_op: op @ BinaryOperator::NotEq, right } => {
            if let Expr::Subquery(subquery) = &**right {
                let negated = *op == BinaryOperator::NotEq;
                *expr = Expr::InSubquery { expr: left.clone(), subquery: subquery.clone(), negated };
            }
        }
        Expr::Cast { data_type: to @ DataType::Float(ExactNumberInfo::Precision(25..)), .. } => {
            *to = DataType::Double(ExactNumberInfo::None);
        }
        Expr::Cast { expr: value, data_type, .. } => {
            let digits = if let DataType::Timestamp(digits, _) = data_type { digits.take() } else { None };
            if is_of_instants(data_type) && !matches!(**value, Expr::Value(_)) {
                *expr = call_of(TO_INSTANT.name, [expr.clone()]);
            }
            if let Some(digits) = digits {
                *expr = call_of(ROUND.name, [expr.clone(), Expr::value(Value::Number(digits.to_string(), false))]);
            }
        }
        _ => {}
    }
    ControlFlow::Continue(())
}

fn is_of_instants(data_type: &DataType) -> bool {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(item, _) | ArrayElemTypeDef::AngleBracket(item)) => {
            is_of_instants(item)
        }
        other => matches!(other, DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone)),
    }
}

/// `value op ANY (list)`, or `ALL`, which holds unless the opposite holds for any.
fn quantified(value: &Expr, op: &BinaryOperator, list: &Expr, is_all: bool) -> ControlFlow<String, Expr> {
    let (holds, fails) = match op {
        BinaryOperator::Eq => ("=", "<>"),
        BinaryOperator::NotEq => ("<>", "="),
        BinaryOperator::Lt => ("<", ">="),
        BinaryOperator::LtEq => ("<=", ">"),
        BinaryOperator::Gt => (">", "<="),
        BinaryOperator::GtEq => (">=", "<"),
        other => return ControlFlow::Break(format!("not supported: {other} with ANY or ALL")),
    };
    let any = match (if is_all { fails } else { holds }, list) {
        ("=", Expr::Array(items)) if !items.elem.is_empty() => {
            Expr::InList { expr: Box::new(value.clone()), list: items.elem.clone(), negated: false }
        }
        (signs, _) => call_of(ANY.name, [value.clone(), list.clone(), text(signs)]),
    };
    ControlFlow::Continue(if is_all { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(any) } } else { any })
}

/// Returns whether the call reads a time that names its zone, which makes it an instant.
fn respell_call(call: &mut Function) -> ControlFlow<String, bool> {
    let name = call.name.to_string().to_lowercase();
    let find = |names: &[(&str, &'static str)]| names.iter().find(|(theirs, _)| *theirs == name).map(|(_, ours)| *ours);
    let FunctionArguments::List(list) = &mut call.args else { return ControlFlow::Continue(false) };
    let args = &mut list.args;
    let starts_with_text = args.first_mut().and_then(pattern_of).is_some();
    let ours = match name.as_str() {
        "strftime" => {
            if args.len() == 2 && pattern_of(&mut args[0]).is_some_and(|first| first.contains('%')) {
                args.swap(0, 1);
            }
            args.iter_mut().skip(1).try_for_each(|pattern| respell_codes(pattern, false))?;
            return ControlFlow::Continue(false);
        }
        "strptime" | "try_strptime" => {
            args.iter_mut().skip(1).try_for_each(|pattern| respell_codes(pattern, true))?;
            let has_zone =
                |pattern: &mut String| pattern.replace("%%", "").to_lowercase().replace(':', "").contains("%z");
            return ControlFlow::Continue(args.iter_mut().skip(1).filter_map(pattern_of).any(has_zone));
        }
        "list_sort" | "array_sort" => {
            let defaults = ["ASC", "NULLS LAST"].into_iter().skip(args.len().saturating_sub(1));
            args.extend(defaults.map(|default| argument(text(default))));
            "array_sort"
        }
        "list_distinct" | "array_distinct" => {
            *args = vec![argument(self::call("array_compact", std::mem::take(args)))];
            "array_distinct"
        }
        "any_value" if call.over.is_none() && !list.clauses.is_empty() => {
            call.null_treatment = Some(NullTreatment::IgnoreNulls);
            "first_value"
        }
        "string_agg" if args.len() == 1 => {
            args.push(argument(text(",")));
            "string_agg"
        }
        "date" => return ControlFlow::Break("there is no function date: write x::DATE".into()),
        "mod" => return ControlFlow::Break("there is no function mod: write a % b".into()),
        "date_trunc" | "datetrunc" if args.len() == 3 => {
            let advice = "date_trunc takes no zone: write time_bucket(INTERVAL '1 day', ts, 'Europe/Paris')";
            return ControlFlow::Break(advice.into());
        }
        "timezone" if !starts_with_text => AT_ZONE.name,
        // A sum, so that it is NULL for no rows, as in DuckDB.
        "count_if" | "countif" => {
            let [FunctionArg::Unnamed(FunctionArgExpr::Expr(test))] = &mut args[..] else {
                return ControlFlow::Break("count_if takes one condition".into());
            };
            let negated = |expr| Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr) };
            *test = cast(negated(negated(Expr::Nested(Box::new(test.clone())))), DataType::BigInt(None));
            "sum"
        }
        _ => match (find(&DATE_PARTS), find(&DATE_NAMES), find(&SYNONYMS)) {
            (Some(part), ..) => {
                args.insert(0, argument(text(part)));
                "date_part"
            }
            (_, Some(pattern), _) => {
                args.push(argument(text(pattern)));
                "strftime"
            }
            (.., Some(synonym)) => synonym,
            _ => return ControlFlow::Continue(false),
        },
    };
    call.name = Ident::new(ours).into();
    ControlFlow::Continue(false)
}

/// Chrono would also read ".25" as 25 microseconds.
fn respell_codes(argument: &mut FunctionArg, is_parsing: bool) -> Verdict {
    let Some(pattern) = pattern_of(argument) else {
        return ControlFlow::Break("the pattern of strftime or strptime must be text in quotes".into());
    };
    let respell = |part: &str| {
        let part = if is_parsing { part.replace(".%f", "%.f").replace(".%g", "%.f") } else { part.to_owned() };
        CODES.iter().fold(part, |part, (theirs, ours)| part.replace(theirs, ours))
    };
    *pattern = pattern.split("%%").map(respell).collect::<Vec<_>>().join("%%");
    ControlFlow::Continue(())
}

/// `INTERVAL (n) HOUR` is `n * INTERVAL '1' HOUR`.
fn counted_interval(interval: &mut Interval) -> ControlFlow<String, Option<Expr>> {
    match &*interval.value {
        // A window frame takes `INTERVAL '30' SECOND`, but not `INTERVAL 30 SECOND`.
        Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) => *interval.value = text(digits),
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(written), .. })
            if interval.leading_field.is_none() && (written.contains(':') || written.ends_with("ago")) =>
        {
            if let Ok(span) = read_interval(written) {
                let units = format!("{} months {} days {} nanoseconds", span.months, span.days, span.nanoseconds);
                *interval.value = text(&units);
            }
        }
        Expr::Value(_) => {}
        Expr::UnaryOp { .. } if interval.leading_field.is_none() => {
            return ControlFlow::Break("INTERVAL needs a unit here: if it is a column, write \"interval\"".into());
        }
        Expr::UnaryOp { expr, .. } if matches!(**expr, Expr::Value(_)) => {}
        _ if interval.leading_field.is_none() => {
            return ControlFlow::Break("write a computed interval as n * INTERVAL '1 minute'".into());
        }
        count => {
            use DateTimeField::{Millisecond, Milliseconds, Second, Seconds};
            // As in DuckDB, only these have a fraction.
            let is_seconds = matches!(interval.leading_field, Some(Second | Seconds | Millisecond | Milliseconds));
            let count = if is_seconds { count.clone() } else { call("trunc", vec![argument(count.clone())]) };
            let unit = Expr::Interval(Interval { value: Box::new(text("1")), ..interval.clone() });
            let product = Expr::BinaryOp { left: Box::new(count), op: BinaryOperator::Multiply, right: Box::new(unit) };
            return ControlFlow::Continue(Some(Expr::Nested(Box::new(product))));
        }
    }
    ControlFlow::Continue(None)
}

/// DataFusion's table function takes only constants, and times only up to 2262. Any other series unnests a list.
pub fn respell_series(table: &mut TableFactor) {
    let (name, args, alias) = match table {
        TableFactor::Table { name, args: Some(args), alias, .. } => (name, &args.args, alias),
        TableFactor::Function { name, args, alias, .. } => (name, &*args, alias),
        _ => return,
    };
    let written = name.to_string().to_lowercase();
    if !matches!(written.as_str(), "generate_series" | "range") {
        return;
    } else if args.iter().all(|arg| arg.to_string().parse::<i64>().is_ok()) {
        // Plans compare their scans by name.
        *name = Ident::with_quote('"', format!("{written} {}", args.iter().join(" "))).into();
        return;
    }
    let name = written;
    let lateral = has_column(args);
    let mut subquery = parser("SELECT 1").parse_query().expect("it is SQL");
    if let SetExpr::Select(select) = &mut *subquery.body {
        let expr = call("unnest", vec![argument(call(&name, args.clone()))]);
        select.projection = vec![SelectItem::ExprWithAlias { expr, alias: Ident::new("value") }];
    }
    let unnamed = TableAlias { explicit: true, name: Ident::new(name), columns: Vec::new(), at: None };
    *table = TableFactor::Derived { lateral, subquery, alias: Some(alias.take().unwrap_or(unnamed)), sample: None };
}

pub fn is_aggregate(expr: &Expr) -> bool {
    let Expr::Function(call @ Function { over: None, .. }) = expr else { return false };
    let name = call.name.to_string().to_lowercase();
    let ours = SYNONYMS.iter().find(|(theirs, _)| *theirs == name).map_or(&*name, |(_, ours)| ours);
    matches!(ours, "count_if" | "countif") || super::SESSION.aggregate_functions().contains_key(ours)
}

pub fn has_column(node: &impl Visit) -> bool {
    has_own(node, |expr| matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
}

/// Whether some part that is not inside a subquery passes the test.
pub fn has_own(node: &impl Visit, test: fn(&Expr) -> bool) -> bool {
    node.visit(&mut Finds { depth: 0, test }).is_break()
}

struct Finds {
    depth: usize,
    test: fn(&Expr) -> bool,
}

impl Visitor for Finds {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if self.depth == 0 && (self.test)(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

pub fn parser(sql: &str) -> Parser<'static> {
    Parser::new(&GenericDialect).try_with_sql(sql).expect("it is SQL")
}

fn call(name: &str, args: Vec<FunctionArg>) -> Expr {
    let mut call = parser("f()").parse_expr().expect("it is SQL");
    if let Expr::Function(Function { name: own, args: FunctionArguments::List(list), .. }) = &mut call {
        (*own, list.args) = (Ident::new(name).into(), args);
    }
    call
}

pub fn call_of<const N: usize>(name: &str, args: [Expr; N]) -> Expr {
    call(name, args.map(argument).into())
}

fn argument(expr: Expr) -> FunctionArg {
    FunctionArg::Unnamed(expr.into())
}

fn pattern_of(argument: &mut FunctionArg) -> Option<&mut String> {
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(constant))) = argument else { return None };
    if let Value::SingleQuotedString(text) = &mut constant.value { Some(text) } else { None }
}
