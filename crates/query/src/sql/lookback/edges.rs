//! Follows the rows' times and the window's edges to every comparison of the two.

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, JoinType, LogicalPlan, Operator, TryCast, WindowFrameBound, WindowFrameUnits,
};
use xorcast_model::engine::Lookback;
use xorcast_table::Table;

use super::flow::{Context, Flow, PICK_A_ROW, Scans, Traced, interval, scanned, step_of};
use super::{DAY_US, SECOND_US, gcd};
use crate::sql::time::Step;

pub struct Starts {
    pub lookback: Lookback,
    /// Some use of a table has one.
    pub has_any: bool,
    /// An edge is compared with something else than a row's time, such as a lookup table's.
    pub tests_other_times: bool,
    /// Some use of a table starts with the window, and has no end.
    pub is_open_ended: bool,
}

pub fn starts(plan: &LogicalPlan, tables: &[&Table], window_us: i64) -> Starts {
    let mut walk = Walk { tables, window_us, ..Walk::default() };
    walk.columns(plan);
    let seconds = walk.from_us.unsigned_abs().div_ceil(SECOND_US as u64).try_into().unwrap_or(u32::MAX);
    let looks_ahead = walk.steps.iter().any(|(earlier, later)| earlier & walk.own != 0 && later & !walk.ended != 0);
    let is_unclear = walk.is_unclear || looks_ahead || walk.compared_us < walk.from_us;
    Starts {
        lookback: Lookback { seconds, is_unclear, has_unbounded_scan: walk.unbounded != 0 },
        has_any: walk.has_start,
        tests_other_times: walk.tests_other_times,
        is_open_ended: walk.own & !walk.ended != 0,
    }
}

/// What a value has to do with time.
#[derive(Clone, Copy, PartialEq)]
enum Value {
    /// A row's time, or that rounded down, from any of these scans.
    Time(Scans),
    /// The same, plus so many microseconds.
    Shifted(Scans, i64),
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
    /// The scans of which it keeps no rows from before the window, and none from after it.
    own: Scans,
    ended: Scans,
}

impl Test {
    fn and(self, other: Self) -> Self {
        Self {
            scans: self.scans | other.scans,
            from_us: self.from_us.min(other.from_us),
            own: self.own | other.own,
            ended: self.ended | other.ended,
        }
    }

    fn or(self, other: Self) -> Self {
        Self {
            scans: self.scans & other.scans,
            own: self.own & other.own,
            ended: self.ended & other.ended,
            ..self.and(other)
        }
    }
}

/// A time that moves with the window.
#[derive(Clone, Copy, PartialEq)]
struct Edge {
    /// Counted from the window's start.
    earliest_us: i64,
    latest_us: i64,
    /// It is a multiple of this.
    grain_us: i64,
}

impl Value {
    fn has_time(self) -> bool {
        matches!(self, Self::Time(_) | Self::Shifted(..) | Self::Computed { from_time: true, .. })
    }

    fn has_edge(self) -> bool {
        matches!(self, Self::Edge(_) | Self::Computed { from_edge: true, .. })
    }

    fn shifted(self) -> Option<(i64, Scans)> {
        match self {
            Self::Time(scans) => Some((0, scans)),
            Self::Shifted(scans, by_us) => Some((by_us, scans)),
            _ => None,
        }
    }

    fn plus(self, span: IntervalMonthDayNano) -> Option<Self> {
        if let Self::Edge(edge) = self {
            return Some(Self::Edge(edge.plus(span)));
        }
        let (by_us, scans) = self.shifted()?;
        Some(Self::Shifted(scans, Edge { earliest_us: by_us, latest_us: by_us, grain_us: 1 }.plus(span).latest_us))
    }

    fn computed(parts: &[Self]) -> Self {
        Self::Computed {
            from_time: parts.iter().any(|it| it.has_time()),
            from_edge: parts.iter().any(|it| it.has_edge()),
        }
    }
}

impl Traced for Value {
    const UNRELATED: Self = Self::Computed { from_time: false, from_edge: false };

    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Edge(a), Self::Edge(b)) => Self::Edge(Edge {
                earliest_us: a.earliest_us.min(b.earliest_us),
                latest_us: a.latest_us.max(b.latest_us),
                grain_us: gcd(a.grain_us, b.grain_us),
            }),
            (Self::Time(a), Self::Time(b)) => Self::Time(a | b),
            _ => Self::computed(&[self, other]),
        }
    }
}

fn longest_us(months: i64) -> i64 {
    (months / 12 * 366 + months % 12 * 31).saturating_mul(DAY_US)
}

impl Edge {
    fn plus(self, span: IntervalMonthDayNano) -> Self {
        let fixed_us = i64::from(span.days).saturating_mul(DAY_US).saturating_add(span.nanoseconds / 1000);
        let months = i64::from(span.months);
        let least_us =
            |months: i64| if months < 0 { -longest_us(-months) } else { (months * 28).saturating_mul(DAY_US) };
        Self {
            earliest_us: self.earliest_us.saturating_add(least_us(months)).saturating_add(fixed_us),
            latest_us: self.latest_us.saturating_sub(least_us(-months)).saturating_add(fixed_us),
            grain_us: gcd(if months == 0 { self.grain_us } else { gcd(self.grain_us, DAY_US) }, fixed_us),
        }
    }

    fn rounded_down(self, step: Step, window_us: i64) -> Self {
        let (longest_us, grain_us) = match step {
            Step::Microseconds(length) => (length, gcd(length, DAY_US)),
            Step::Months(months) => (longest_us(months), DAY_US),
            Step::IsoYear => (53 * 7 * DAY_US, DAY_US),
        };
        Self {
            earliest_us: self.earliest_us.saturating_sub(longest_us - gcd(self.grain_us, grain_us)),
            latest_us: self.latest_us.saturating_sub(self.latest_us.rem_euclid(gcd(window_us, grain_us))),
            grain_us,
        }
    }
}

#[derive(Default)]
struct Walk<'a> {
    tables: &'a [&'a Table],
    window_us: i64,
    context: Context<Value>,
    /// The earliest edge from which a filter takes rows, and the earliest with which a time is compared at all.
    from_us: i64,
    compared_us: i64,
    unbounded: Scans,
    /// As in a [`Test`], of all filters so far.
    own: Scans,
    ended: Scans,
    /// Scans whose rows meet at some distance, the earlier first.
    steps: Vec<(Scans, Scans)>,
    has_start: bool,
    tests_other_times: bool,
    is_unclear: bool,
}

impl Flow for Walk<'_> {
    type Value = Value;

    fn context(&mut self) -> &mut Context<Value> {
        &mut self.context
    }

    /// Its rounds may move a time any distance, and what they compare it with is not followed.
    fn recursive(&mut self, inputs: &[Value]) -> Value {
        let any = Value::computed(inputs);
        self.is_unclear |= any.has_time() && any.has_edge();
        any
    }

    fn visit(&mut self, plan: &LogicalPlan, sides: &[Scans]) {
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
            LogicalPlan::Window(window) if sides[0] & !self.ended != 0 => {
                self.is_unclear |= window.window_expr.iter().any(|call| self.has_frame_ahead(call));
            }
            LogicalPlan::AsOfJoin(_) => {
                let any = Value::computed(&Vec::from_iter(plan.expressions().iter().map(|expr| self.value(expr))));
                self.is_unclear |= any.has_time() && any.has_edge();
            }
            _ => {}
        }
    }

    /// Any column may stand for the time in a table that names none.
    fn stored(&mut self, plan: &LogicalPlan) -> Option<Vec<Value>> {
        let ((table, places), own) = (scanned(plan, self.tables)?, self.context.new_scan());
        self.unbounded |= own;
        let value = |place| match table.time_column() {
            Some(time) if time == place => Value::Time(own),
            time => {
                let from_time = time.is_none() || table.schema().field(place).data_type().is_temporal();
                Value::Computed { from_time, from_edge: false }
            }
        };
        Some(places.into_iter().map(value).collect())
    }

    fn value(&mut self, expr: &Expr) -> Value {
        use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
        let (test, is_negated) = match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => return self.column(column),
            Expr::Literal(ScalarValue::TimestampMicrosecond(Some(offset_us), None), _) => {
                return Value::Edge(Edge { earliest_us: *offset_us, latest_us: *offset_us, grain_us: self.window_us });
            }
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
                let parts = self.parts(expr);
                if let Expr::Case(case) = expr {
                    let (base, branches) = parts.split_at(case.expr.iter().len());
                    for &when in branches.iter().step_by(2).take(case.when_then_expr.len()) {
                        self.compare(base.first().copied().unwrap_or(Value::UNRELATED), Eq, when);
                    }
                }
                return understood(expr, &parts, self.window_us).unwrap_or(Value::computed(&parts));
            }
        };
        if is_negated { Value::UNRELATED } else { Value::Test(test) }
    }
}

impl Walk<'_> {
    fn filter_by(&mut self, test: Test, filtered: Scans) {
        self.own |= test.own & filtered;
        self.ended |= test.ended & filtered;
        if test.scans & filtered != 0 {
            self.unbounded &= !(test.scans & filtered);
            self.has_start = true;
            self.from_us = self.from_us.min(test.from_us);
        }
    }

    fn has_frame_ahead(&mut self, call: &Expr) -> bool {
        let Expr::WindowFunction(call) = call.clone().unalias() else { return false };
        let (frame, [order]) = (&call.params.window_frame, &call.params.order_by[..]) else { return false };
        let is_ahead = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Following(offset) => order.asc && !offset.is_null(),
            WindowFrameBound::Preceding(offset) => !order.asc && !offset.is_null(),
            WindowFrameBound::CurrentRow => false,
        };
        frame.units == WindowFrameUnits::Range
            && (is_ahead(&frame.start_bound) || is_ahead(&frame.end_bound))
            && self.value(&order.expr).has_time()
    }

    fn condition(&mut self, expr: &Expr) -> Test {
        let value = self.value(expr);
        self.is_unclear |= value.has_time() && value.has_edge();
        if let Value::Test(test) = value { test } else { Test::default() }
    }

    fn compare(&mut self, left: Value, op: Operator, right: Value) -> Test {
        use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
        match (left, right) {
            (Value::Edge(_), Value::Time(_)) => self.compare(right, op.swap().unwrap_or(op), left),
            (Value::Time(scans), Value::Edge(Edge { earliest_us, latest_us, .. })) => {
                let is_start = matches!(op, Eq | IsNotDistinctFrom | Gt | GtEq);
                let is_before_window = matches!(op, Lt | LtEq) && earliest_us == 0;
                self.compared_us = self.compared_us.min(earliest_us - i64::from(is_before_window));
                // No job reads its window's end, or beyond.
                self.is_unclear |= latest_us > self.window_us - i64::from(is_start || op == LtEq);
                let is_end = matches!(op, Eq | IsNotDistinctFrom | Lt | LtEq);
                let end = Test { ended: if is_end { scans } else { 0 }, ..Test::default() };
                match op {
                    _ if is_start => {
                        Test { scans, from_us: earliest_us, own: if earliest_us < 0 { 0 } else { scans }, ..end }
                    }
                    // It asks for whatever a lookback adds.
                    Lt | LtEq if earliest_us <= 0 => Test { scans, ..end },
                    _ => end,
                }
            }
            _ => {
                if let Some((a, b)) = left.shifted().zip(right.shifted()).filter(|(a, b)| a.0 != b.0 && a.1 & b.1 == 0)
                {
                    self.steps.push((a.max(b).1, a.min(b).1));
                }
                let both = Value::computed(&[left, right]);
                self.is_unclear |= both.has_time() && both.has_edge();
                self.tests_other_times |= left.has_edge() != right.has_edge();
                Test::default()
            }
        }
    }
}

/// The value of `expr`, given those of its parts, if it still is a row's time or an edge.
fn understood(expr: &Expr, parts: &[Value], window_us: i64) -> Option<Value> {
    let rounded = |value, step| match value {
        Value::Edge(edge) => Value::Edge(Edge::rounded_down(edge, step, window_us)),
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
        (Expr::BinaryExpr(BinaryExpr { left, op, right }), _) => match (parts, op) {
            (&[Value::UNRELATED, time], Operator::Plus) => time.plus(interval(left)?)?,
            ([time, _], Operator::Plus) => time.plus(interval(right)?)?,
            ([time, _], Operator::Minus) => time.plus(interval(right)?.checked_neg()?)?,
            _ => return None,
        },
        (Expr::ScalarFunction(call), _) => match (call.name(), parts) {
            ("coalesce" | "least" | "greatest", _) => parts.iter().copied().reduce(Value::or)?,
            ("generate_series" | "range", [Value::Edge(a), Value::Edge(b), _]) => {
                let latest_us = a.latest_us.max(b.latest_us.saturating_sub((call.name() == "range").into()));
                Value::Edge(Edge { earliest_us: a.earliest_us.min(b.earliest_us), latest_us, grain_us: 1 })
            }
            (_, &[Value::UNRELATED, value]) => rounded(value, step_of(call)?),
            _ => return None,
        },
        (Expr::AggregateFunction(call), &[value, ..]) if PICK_A_ROW.contains(&call.func.name()) => picked(value),
        (Expr::WindowFunction(call), &[value, ..]) if PICK_A_ROW.contains(&call.fun.name()) => picked(value),
        _ => return None,
    })
}
