//! How far before its window a query asks for rows.
//!
//! The rows' times and the window's edges are followed through the plan as it was written, to every comparison of the two.

use std::collections::HashMap;

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{BinaryExpr, Cast, Distinct, Expr, LogicalPlan, Operator, Subquery, TryCast};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use xorcast_model::Window;
use xorcast_model::engine::{Lookback, Source};
use xorcast_table::Table;

use super::planner::quoted;
use super::time::{Step, read_interval, rounding};
use super::{read, repairs};
use crate::leaf::{self, Leaf, Origin};

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;
/// Each gives its first argument, of some row.
const PICK_A_ROW: [&str; 10] =
    ["min", "max", "any_value", "arg_min", "arg_max", "first_value", "last_value", "nth_value", "lag", "lead"];

pub fn lookback(sql: &str, tables: &[Table], window_s: i64) -> Result<Lookback> {
    // An edge then is its own offset. No other time is a constant yet, but a cast of its text.
    let window = Window { start_unix_s: 0 }..Window { start_unix_s: window_s };
    let (plan, _, tables) = read(sql, tables, Some(window), |_| {})?;
    let mut walk = Walk { tables, window_us: window_s.saturating_mul(SECOND_US), ..Walk::default() };
    walk.columns(&repairs::apply(plan)?);
    let seconds = walk.from_us.unsigned_abs().div_ceil(SECOND_US as u64).try_into().unwrap_or(u32::MAX);
    let is_unclear = walk.is_unclear || walk.compared_us < walk.from_us || (walk.reaches_out && seconds == 0);
    Ok(Lookback { seconds, is_unclear, has_unbounded_scan: walk.unbounded != 0 })
}

/// A bit for each.
type Scans = u128;

/// What a value has to do with time.
#[derive(Clone, Copy, PartialEq)]
enum Value {
    /// A row's time, or that rounded down, from any of these scans.
    Time(Scans),
    /// Such a time, plus or minus something.
    Shifted(Scans),
    /// Made from `now()`, which may be any time after the window.
    Now,
    Edge(Edge),
    Test(Test),
    Computed {
        from_time: bool,
        from_edge: bool,
    },
}

/// It is true only for rows of these scans that it has asked for, from this offset on.
#[derive(Clone, Copy, Default, PartialEq)]
struct Test {
    scans: Scans,
    from_us: i64,
}

impl Test {
    fn and(self, other: Self) -> Self {
        Self { scans: self.scans | other.scans, from_us: self.from_us.min(other.from_us) }
    }

    fn or(self, other: Self) -> Self {
        Self { scans: self.scans & other.scans, ..self.and(other) }
    }
}

/// A time that moves with the window.
#[derive(Clone, Copy, PartialEq)]
struct Edge {
    /// Counted from the window's start.
    earliest_us: i64,
    /// It is a multiple of this.
    grain_us: i64,
}

impl Value {
    const UNRELATED: Self = Self::Computed { from_time: false, from_edge: false };

    fn has_time(self) -> bool {
        matches!(self, Self::Time(_) | Self::Shifted(_) | Self::Computed { from_time: true, .. })
    }

    fn has_edge(self) -> bool {
        matches!(self, Self::Edge(_) | Self::Computed { from_edge: true, .. })
    }

    fn computed(parts: &[Self]) -> Self {
        if parts.contains(&Self::Now) && !parts.iter().any(|it| it.has_time() || it.has_edge()) {
            return Self::Now;
        }
        Self::Computed {
            from_time: parts.iter().any(|it| it.has_time()),
            from_edge: parts.iter().any(|it| it.has_edge()),
        }
    }

    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Edge(a), Self::Edge(b)) => Self::Edge(Edge {
                earliest_us: a.earliest_us.min(b.earliest_us),
                grain_us: gcd(a.grain_us, b.grain_us),
            }),
            (Self::Time(a), Self::Time(b)) => Self::Time(a | b),
            _ => Self::computed(&[self, other]),
        }
    }
}

fn gcd(a: i64, b: i64) -> i64 {
    if b == 0 { a.saturating_abs() } else { gcd(b, a.wrapping_rem(b)) }
}

fn longest_us(months: i64) -> i64 {
    (months / 12 * 366 + months % 12 * 31).saturating_mul(DAY_US)
}

impl Edge {
    fn plus(self, span: IntervalMonthDayNano) -> Self {
        let fixed_us = i64::from(span.days).saturating_mul(DAY_US).saturating_add(span.nanoseconds / 1000);
        let (months_us, grain_us) = match i64::from(span.months) {
            0 => (0, self.grain_us),
            back @ ..0 => (-longest_us(-back), gcd(self.grain_us, DAY_US)),
            on => ((on * 28).saturating_mul(DAY_US), gcd(self.grain_us, DAY_US)),
        };
        let earliest_us = self.earliest_us.saturating_add(months_us).saturating_add(fixed_us);
        Self { earliest_us, grain_us: gcd(grain_us, fixed_us) }
    }

    fn rounded_down(self, step: Step) -> Self {
        let (longest_us, grain_us) = match step {
            Step::Microseconds(length) => (length, gcd(length, DAY_US)),
            Step::Months(months) => (longest_us(months), DAY_US),
            Step::IsoYear => (53 * 7 * DAY_US, DAY_US),
        };
        Self { earliest_us: self.earliest_us.saturating_sub(longest_us - gcd(self.grain_us, grain_us)), grain_us }
    }
}

#[derive(Default)]
struct Walk<'a> {
    tables: Vec<&'a Table>,
    window_us: i64,
    /// The columns that each node around this one reads, innermost last.
    scopes: Vec<HashMap<Column, Value>>,
    /// The earliest edge from which a filter takes rows, and the earliest with which a time is compared at all.
    from_us: i64,
    compared_us: i64,
    scans: u32,
    unbounded: Scans,
    is_unclear: bool,
    /// A row's time is compared with one that may lie before the window, and is not an edge.
    reaches_out: bool,
}

impl Walk<'_> {
    fn columns(&mut self, plan: &LogicalPlan) -> Vec<Value> {
        self.scopes.push(HashMap::new());
        let (mut inputs, mut sides) = (Vec::new(), Vec::new());
        // The right side of a lateral join sees the left.
        for input in plan.inputs() {
            let (earlier, values) = (self.unbounded, self.columns(input));
            sides.push(self.unbounded & !earlier);
            let depth = self.scopes.len() - 1;
            self.scopes[depth].extend(input.schema().columns().into_iter().zip(values.iter().copied()));
            inputs.push(values);
        }
        let own = Vec::from_iter(plan.expressions().iter().map(|expr| self.value(expr)));
        let mut values = match plan {
            LogicalPlan::TableScan(_) => self.stored(plan).unwrap_or_default(),
            LogicalPlan::Projection(_) => own,
            LogicalPlan::Window(_) => [inputs.concat(), own].concat(),
            LogicalPlan::Aggregate(it) => {
                let groups = grouping_set_to_exprlist(&it.group_expr).unwrap_or_default();
                let mut values = Vec::from_iter(groups.into_iter().map(|expr| self.value(expr)));
                values.resize(it.schema.fields().len() - it.aggr_expr.len(), Value::UNRELATED);
                [&values[..], &own[it.group_expr.len()..]].concat()
            }
            LogicalPlan::Distinct(Distinct::On(it)) => it.select_expr.iter().map(|expr| self.value(expr)).collect(),
            LogicalPlan::Values(it) => one_of(own.chunks(it.schema.fields().len().max(1))),
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => one_of(inputs.iter().map(Vec::as_slice)),
            LogicalPlan::Unnest(it) => it.dependency_indices.iter().map(|&place| inputs[0][place]).collect(),
            // Its rounds may move a time any distance, and what they compare it with is not followed.
            LogicalPlan::RecursiveQuery(_) => {
                let any = Value::computed(&inputs.concat());
                self.is_unclear |= any.has_time() && any.has_edge();
                vec![any; plan.schema().fields().len()]
            }
            _ => plan.schema().columns().iter().map(|column| self.column(column)).collect(),
        };
        match plan {
            LogicalPlan::Filter(filter) => {
                let test = self.condition(&filter.predicate);
                self.filter_by(test, Scans::MAX);
            }
            LogicalPlan::Join(join) => {
                let tests = join.on.iter().map(|(a, b)| a.clone().eq(b.clone())).chain(join.filter.clone());
                let test = tests.map(|it| self.condition(&it)).fold(Test::default(), Test::and);
                let filtered = match join.join_type {
                    JoinType::Left | JoinType::LeftAnti => sides[1],
                    JoinType::Right | JoinType::RightAnti => sides[0],
                    JoinType::Full => 0,
                    _ => Scans::MAX,
                };
                self.filter_by(test, filtered);
            }
            LogicalPlan::Aggregate(aggregate) => {
                let of_call = |expr: &Expr| match &expr.clone().unalias() {
                    Expr::AggregateFunction(call) if let Some(filter) = &call.params.filter => self.condition(filter),
                    _ => Test::default(),
                };
                let test = aggregate.aggr_expr.iter().map(of_call).reduce(Test::or).unwrap_or_default();
                self.filter_by(test, Scans::MAX);
            }
            LogicalPlan::AsOfJoin(_) => {
                let any = Value::computed(&Vec::from_iter(plan.expressions().iter().map(|expr| self.value(expr))));
                self.is_unclear |= any.has_time() && any.has_edge();
            }
            _ => {}
        }
        self.scopes.pop();
        values.resize(plan.schema().fields().len(), Value::UNRELATED);
        values
    }

    /// Any column may stand for the time in a table that names none.
    fn stored(&mut self, plan: &LogicalPlan) -> Option<Vec<Value>> {
        let (leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan) = Leaf::of(plan)? else {
            return None;
        };
        let table = self.tables.iter().find(|it| it.name() == name && !it.is_lookup())?;
        let own = Scans::rotate_left(1, self.scans);
        (self.scans, self.unbounded) = (self.scans + 1, self.unbounded | own);
        let value = |place| match table.time_column() {
            Some(time) if time == place => Value::Time(own),
            time => {
                let from_time = time.is_none() || leaf.schema.field(place).data_type().is_temporal();
                Value::Computed { from_time, from_edge: false }
            }
        };
        Some(leaf::projection(leaf, scan).into_iter().map(value).collect())
    }

    fn column(&self, column: &Column) -> Value {
        let find = |scope: &HashMap<Column, Value>| {
            let by_name = || scope.iter().find(|(it, _)| column.relation.is_none() && it.name == column.name);
            scope.get(column).or_else(|| by_name().map(|(_, value)| value)).copied()
        };
        self.scopes.iter().rev().find_map(find).unwrap_or(Value::UNRELATED)
    }

    fn subquery(&mut self, query: &Subquery) -> Value {
        self.columns(&query.subquery).into_iter().reduce(Value::or).unwrap_or(Value::UNRELATED)
    }

    fn filter_by(&mut self, test: Test, filtered: Scans) {
        if test.scans & filtered != 0 {
            self.unbounded &= !(test.scans & filtered);
            self.from_us = self.from_us.min(test.from_us);
        }
    }

    fn condition(&mut self, expr: &Expr) -> Test {
        let value = self.value(expr);
        self.is_unclear |= value.has_time() && value.has_edge();
        if let Value::Test(test) = value { test } else { Test::default() }
    }

    fn value(&mut self, expr: &Expr) -> Value {
        use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
        let (test, is_negated) = match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => return self.column(column),
            Expr::Literal(ScalarValue::TimestampMicrosecond(Some(offset_us), None), _) => {
                return Value::Edge(Edge { earliest_us: *offset_us, grain_us: self.window_us });
            }
            Expr::ScalarFunction(call) if matches!(call.name(), "now" | "current_date") => return Value::Now,
            Expr::ScalarSubquery(query) => return self.subquery(query),
            Expr::BinaryExpr(BinaryExpr { left, op: And, right }) => {
                (self.condition(left).and(self.condition(right)), false)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Or, right }) => {
                (self.condition(left).or(self.condition(right)), false)
            }
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom),
                right,
            }) => {
                let (left, right) = (self.value(left), self.value(right));
                (self.compare(left, *op, right), false)
            }
            Expr::Between(it) => {
                let [value, low, high] = [&it.expr, &it.low, &it.high].map(|expr| self.value(expr));
                (self.compare(value, GtEq, low).and(self.compare(value, LtEq, high)), it.negated)
            }
            Expr::InList(it) => {
                let (value, items) = (self.value(&it.expr), Vec::from_iter(it.list.iter().map(|it| self.value(it))));
                (
                    items.into_iter().map(|item| self.compare(value, Eq, item)).reduce(Test::or).unwrap_or_default(),
                    it.negated,
                )
            }
            Expr::InSubquery(it) => {
                let (value, items) = (self.value(&it.expr), self.subquery(&it.subquery));
                (self.compare(value, Eq, items), it.negated)
            }
            Expr::SetComparison(it) => {
                let (value, items) = (self.value(&it.expr), self.subquery(&it.subquery));
                (self.compare(value, it.op, items), false)
            }
            Expr::Exists(it) => {
                self.subquery(&it.subquery);
                return Value::UNRELATED;
            }
            _ => {
                let mut parts = Vec::new();
                _ = expr.apply_children(|part| {
                    parts.push(self.value(part));
                    Ok(TreeNodeRecursion::Continue)
                });
                if let Expr::Case(case) = expr {
                    let (base, branches) = parts.split_at(case.expr.iter().len());
                    for &when in branches.iter().step_by(2).take(case.when_then_expr.len()) {
                        self.compare(base.first().copied().unwrap_or(Value::UNRELATED), Eq, when);
                    }
                }
                return understood(expr, &parts).unwrap_or(Value::computed(&parts));
            }
        };
        if is_negated { Value::UNRELATED } else { Value::Test(test) }
    }

    fn compare(&mut self, left: Value, op: Operator, right: Value) -> Test {
        use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
        match (left, right) {
            (Value::Edge(_) | Value::Now | Value::Shifted(_), Value::Time(_)) => {
                self.compare(right, op.swap().unwrap_or(op), left)
            }
            (Value::Time(_), Value::Now) => {
                self.reaches_out |= !matches!(op, Lt | LtEq);
                Test::default()
            }
            (Value::Time(own @ 1..), Value::Shifted(other @ 1..)) => {
                self.reaches_out |= own & other == 0;
                Test::default()
            }
            (Value::Time(scans), Value::Edge(Edge { earliest_us, .. })) => {
                let is_start = matches!(op, Eq | IsNotDistinctFrom | Gt | GtEq);
                self.compared_us = self.compared_us.min(earliest_us);
                // No job reads beyond its window's end.
                self.is_unclear |= earliest_us > self.window_us - i64::from(is_start);
                match op {
                    _ if is_start => Test { scans, from_us: earliest_us },
                    // It asks for whatever a lookback adds.
                    Lt | LtEq if earliest_us <= 0 => Test { scans, from_us: 0 },
                    _ => Test::default(),
                }
            }
            _ => {
                let both = Value::computed(&[left, right]);
                self.is_unclear |= both.has_time() && both.has_edge();
                Test::default()
            }
        }
    }
}

/// The value of `expr`, given those of its parts, if it still is a row's time or an edge.
fn understood(expr: &Expr, parts: &[Value]) -> Option<Value> {
    let rounded = |value, step| match value {
        Value::Edge(edge) => Value::Edge(Edge::rounded_down(edge, step)),
        other => other,
    };
    // A test of another row's time keeps no row out.
    let picked = |value| if let Value::Time(_) | Value::Test(_) = value { Value::Time(0) } else { value };
    Some(match (expr, parts) {
        _ if parts.iter().all(|it| matches!(it, Value::Computed { .. })) => return None,
        (Expr::Alias(_), &[value]) => value,
        (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), &[value]) => match field.data_type() {
            DataType::Date32 => rounded(value, Step::Microseconds(DAY_US)),
            DataType::Timestamp(_, zone) if zone.as_deref().is_none_or(|it| matches!(it, "UTC" | "+00:00")) => value,
            _ => return None,
        },
        (
            Expr::BinaryExpr(BinaryExpr { op: Operator::Plus | Operator::Minus, .. }),
            &[Value::Time(scans), Value::UNRELATED],
        ) => Value::Shifted(scans),
        (Expr::BinaryExpr(BinaryExpr { left, op, right }), _) => Value::Edge(match (parts, op) {
            ([Value::Edge(edge), _], Operator::Plus) => edge.plus(interval(right)?),
            ([_, Value::Edge(edge)], Operator::Plus) => edge.plus(interval(left)?),
            ([Value::Edge(edge), _], Operator::Minus) => edge.plus(interval(right)?.checked_neg()?),
            _ => return None,
        }),
        (Expr::ScalarFunction(call), _) => match (call.name(), &call.args[..], parts) {
            ("coalesce" | "least" | "greatest", ..) => parts.iter().copied().reduce(Value::or)?,
            ("generate_series" | "range", _, [Value::Edge(a), Value::Edge(b), _]) => {
                Value::Edge(Edge { earliest_us: a.earliest_us.min(b.earliest_us), grain_us: 1 })
            }
            (_, [width, time], &[Value::UNRELATED, value]) => {
                let width = if call.name().ends_with("trunc") {
                    width.clone()
                } else {
                    Expr::Literal(ScalarValue::IntervalMonthDayNano(interval(width)), None)
                };
                rounded(value, rounding(&call.func.call(vec![width, time.clone()]))?.1)
            }
            _ => return None,
        },
        (Expr::AggregateFunction(call), &[value, ..]) if PICK_A_ROW.contains(&call.func.name()) => picked(value),
        (Expr::WindowFunction(call), &[value, ..]) if PICK_A_ROW.contains(&call.fun.name()) => picked(value),
        _ => return None,
    })
}

fn interval(constant: &Expr) -> Option<IntervalMonthDayNano> {
    if let Some(text) = quoted(if let Expr::Cast(cast) = constant { &cast.expr } else { constant }) {
        return read_interval(text).ok();
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::default());
    match simplifier.simplify(simplifier.coerce(constant.clone(), &DFSchema::empty()).ok()?).ok()? {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(span), _) => span,
        _ => None,
    }
}

/// The columns of rows that are any of these.
fn one_of<'a>(rows: impl Iterator<Item = &'a [Value]>) -> Vec<Value> {
    let either = |a: Vec<Value>, b: Vec<Value>| a.into_iter().zip(b).map(|(a, b)| a.or(b)).collect();
    rows.map(<[Value]>::to_vec).reduce(either).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `None` if it is unclear. `$S` and `$E` are the edges of a quarter hour.
    fn seconds(sql: &str) -> Option<u32> {
        let tables = [
            "CREATE TABLE r (ts TIMESTAMP, m INTEGER, kw INTEGER)",
            "CREATE TABLE l (m INTEGER, since TIMESTAMP, hours INTEGER) WITH (lookup = true)",
        ];
        let sql = sql.replace("$S", "window_start()").replace("$E", "window_end()");
        let found = lookback(&sql, &tables.map(|it| Table::parse(it).unwrap()), 900).unwrap();
        (!found.is_unclear && (found.seconds == 0 || !found.has_unbounded_scan)).then_some(found.seconds)
    }

    #[test]
    fn a_test_of_the_time_asks_for_the_most_that_any_window_needs() {
        for (test, expected) in [
            ("ts >= $S AND ts < $E", Some(0)),
            ("ts >= '2020-01-01' AND ts > TIMESTAMP '1960-01-01 00:00:00'", Some(0)),
            ("ts >= $S - INTERVAL '1 hour' AND ts >= '2020-01-01'", Some(3600)),
            ("$E - 2 * INTERVAL '1 hour' < ts", Some(6300)),
            ("ts BETWEEN $S - '1 day' AND $E - INTERVAL 1 DAY", Some(86_400)),
            ("ts >= $S - INTERVAL '1 month'", Some(31 * 86_400)),
            ("ts >= date_trunc('hour', $S)", Some(2700)),
            ("ts >= date_trunc('hour', $E - INTERVAL '1 second')", Some(2700)),
            ("ts >= time_bucket(INTERVAL '30 minutes', $S)", Some(900)),
            ("ts::DATE = $S::DATE", Some(85_500)),
            ("date_trunc('week', ts) = date_trunc('week', $S)", Some(7 * 86_400 - 900)),
            ("ts >= date_trunc('month', $S)", Some(31 * 86_400 - 900)),
            ("ts >= (SELECT $S - INTERVAL '1 hour')", Some(3600)),
            ("m IN (SELECT m FROM l WHERE since > $S - INTERVAL '1 year') AND hour($S) = 3", Some(0)),
            ("ts < $S - INTERVAL '1 hour'", None),
            ("ts >= $E", None),
            ("ts >= now() - INTERVAL '5 minutes'", None),
            ("ts <= now()", Some(0)),
            ("EXISTS (SELECT 1 FROM r b WHERE b.ts = r.ts - INTERVAL '1 hour')", None),
            ("ts < $E + INTERVAL '1 hour'", None),
            ("kw > (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour')", None),
            ("ts >= $S AND kw > (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour')", Some(3600)),
            ("ts + INTERVAL '1 hour' >= $S", None),
            ("date_diff('minute', ts, $E) < 60", None),
            ("ts >= $S - ($E - $S)", None),
            ("ts >= date_trunc('day', $S AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')", None),
            ("EXISTS (SELECT 1 FROM l WHERE l.m = r.m AND ts >= $S - hours * INTERVAL '1 hour')", None),
        ] {
            assert_eq!(seconds(&format!("SELECT sum(kw) FROM r WHERE {test}")), expected, "{test}");
        }
    }

    #[test]
    fn a_filter_counts_wherever_it_stands_and_a_label_does_not() {
        for (sql, expected) in [
            ("SELECT sum(kw) FILTER (WHERE ts >= $S - INTERVAL '1 hour') FROM r", 3600),
            (
                "SELECT * FROM (SELECT ts AS t, lag(kw) OVER (ORDER BY ts) FROM r) WHERE t >= $S - INTERVAL '1 hour'",
                3600,
            ),
            ("WITH w AS (SELECT $S AS s) SELECT sum(kw) FROM r, w WHERE ts >= s - INTERVAL '1 hour'", 3600),
            (
                "SELECT t, sum(kw) FROM range($S - INTERVAL '1 hour', $E, INTERVAL '1 minute') AS g (t)
                 LEFT JOIN r ON date_trunc('minute', ts) = t GROUP BY 1",
                3600,
            ),
            ("SELECT date_trunc('day', $S) AS day, sum(kw * epoch($E - ts)) FROM r", 0),
            ("SELECT m FROM r GROUP BY 1 HAVING max(ts) < $E - INTERVAL '5 minutes'", 0),
        ] {
            assert_eq!(seconds(sql), Some(expected), "{sql}");
        }
    }

    #[test]
    fn a_test_that_would_leave_a_plain_sum_more_rows_is_unclear() {
        for sql in [
            "SELECT sum(kw), count(*) FILTER (WHERE ts >= $S - INTERVAL '1 hour') FROM r",
            "SELECT sum(kw) FROM r GROUP BY m HAVING max(ts) >= $S - INTERVAL '1 hour'",
            "SELECT sum(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour' OR m = 1",
            "SELECT sum(kw) FROM r WHERE ts NOT BETWEEN $S - INTERVAL '1 hour' AND $E",
            "SELECT sum(kw) FROM r WHERE list_contains([$S - INTERVAL '1 hour'], ts)",
            "SELECT sum(kw) FROM r LEFT JOIN l ON r.m = l.m AND ts >= $S - INTERVAL '1 hour'",
            "SELECT sum(kw), (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour') FROM r WHERE ts < $E",
        ] {
            assert_eq!(seconds(sql), None, "{sql}");
        }
    }
}
