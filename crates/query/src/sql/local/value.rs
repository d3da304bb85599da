//! What a value has to do with time. Whatever is made from a row's time, and not understood, is [`Kind::MadeOfTime`].

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Operator, TryCast, Volatility, cast};

use super::edge::{DAY_US, Edge};
use crate::sql::planner::{constant, quoted};
use crate::sql::time::{Step, TIMESTAMP, read_interval, rounding};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A constant, or from a lookup table.
    Fixed,
    Edge(Edge),
    /// Made in some other way from the window's edges or from `now()`.
    Moving,
    /// From a table that has windows, and no time.
    Reading,
    /// It lies in its row's window and is never NULL, so rows that agree in it are of one window.
    OwnTime,
    /// Any other time of a row, as it is stored or as an aggregate picked it.
    OtherTime,
    MadeOfTime,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Value {
    pub kind: Kind,
    /// It is just the time of this scan, plus so many microseconds.
    pub of_scan: Option<(usize, i64)>,
}

impl From<Kind> for Value {
    fn from(kind: Kind) -> Self {
        Self { kind, of_scan: None }
    }
}

impl Value {
    pub fn is_own_time(self) -> bool {
        self.kind == Kind::OwnTime
    }

    pub fn has_time(self) -> bool {
        matches!(self.kind, Kind::OwnTime | Kind::OtherTime | Kind::MadeOfTime)
    }

    /// Where it may be NULL, or of a row of another window.
    pub fn loosened(self) -> Self {
        if self.is_own_time() { Self { kind: Kind::OtherTime, ..self } } else { self }
    }

    /// A time that is made of a sender's text or number says nothing of the row's window.
    pub fn typed(self, data_type: &DataType) -> Self {
        let is_time = matches!(data_type, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64);
        if is_time && self.kind == Kind::Reading { Kind::OtherTime.into() } else { self }
    }

    pub fn either(self, other: Self) -> Self {
        if self.kind == other.kind { self.kind.into() } else { Self::mixed(&[self, other]) }
    }

    /// Any function of these.
    pub fn mixed(parts: &[Self]) -> Self {
        let moves = parts.iter().any(|it| matches!(it.kind, Kind::Edge(_) | Kind::Moving));
        match (moves, parts.iter().any(|it| it.kind == Kind::Reading)) {
            _ if parts.iter().any(|it| it.has_time()) => Kind::MadeOfTime,
            // The reading may be a time that its sender wrote as a number.
            (true, true) => Kind::MadeOfTime,
            (true, false) => Kind::Moving,
            (false, true) => Kind::Reading,
            (false, false) => Kind::Fixed,
        }
        .into()
    }

    /// Of an aggregate or a window function. The first of `parts` is its first argument.
    pub fn of_many_rows(name: &str, parts: &[Self]) -> Self {
        let is_number = matches!(name, "count" | "sum" | "avg" | "row_number" | "rank" | "dense_rank");
        if !is_number && parts.first().is_some_and(|it| it.has_time()) {
            return Kind::OtherTime.into();
        }
        let untimed = |it: &Self| if it.has_time() { Kind::Reading.into() } else { *it };
        Self::mixed(&Vec::from_iter(parts.iter().map(untimed)))
    }

    /// Of an expression over one row, given those of its parts.
    pub fn of(expr: &Expr, parts: &[Self], window_us: i64) -> Self {
        Self::understood(expr, parts, window_us).unwrap_or_else(|| Self::mixed(parts))
    }

    fn understood(expr: &Expr, parts: &[Self], window_us: i64) -> Option<Self> {
        match (expr, parts) {
            (Expr::Alias(_), &[value]) => Some(value),
            (Expr::IsNull(_) | Expr::IsNotNull(_), [Self { kind: Kind::OwnTime | Kind::OtherTime, .. }]) => {
                Some(Kind::Reading.into())
            }
            (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), &[value]) => {
                match field.data_type() {
                    DataType::Date32 => value.rounded(Step::Microseconds(DAY_US), window_us),
                    to if *to == TIMESTAMP => Some(value.typed(to)),
                    _ => None,
                }
            }
            (Expr::BinaryExpr(BinaryExpr { left, op, right }), &[a, b]) => match op {
                Operator::Plus if a.kind == Kind::Fixed => b.plus(interval(left)?),
                Operator::Plus if b.kind == Kind::Fixed => a.plus(interval(right)?),
                Operator::Minus if b.kind == Kind::Fixed => a.plus(interval(right)?.checked_neg()?),
                _ => None,
            },
            (Expr::ScalarFunction(call), []) if call.func.signature().volatility != Volatility::Immutable => {
                Some(Kind::Moving.into())
            }
            (Expr::ScalarFunction(call), &[Self { kind: Kind::Fixed, .. }, time, ..]) => {
                time.rounded(step_of(call)?, window_us)
            }
            _ => None,
        }
    }

    fn plus(self, span: IntervalMonthDayNano) -> Option<Self> {
        if let Kind::Edge(edge) = self.kind {
            return Some(Kind::Edge(edge.plus(span)).into());
        }
        let (scan, shift_us) = self.of_scan.filter(|_| span.months == 0)?;
        Some(Self { kind: Kind::MadeOfTime, of_scan: Some((scan, Edge::at(shift_us, 1).plus(span).latest_us)) })
    }

    /// Windows count from 1970, and buckets from some midnight.
    fn rounded(self, step: Step, window_us: i64) -> Option<Self> {
        match (self.kind, step) {
            (Kind::Edge(edge), _) => Some(Kind::Edge(edge.rounded_down(step, window_us)).into()),
            (Kind::OwnTime, Step::Microseconds(length)) if window_us % length == 0 && DAY_US % length == 0 => {
                Some(Kind::OwnTime.into())
            }
            _ => None,
        }
    }
}

/// Of a call that rounds a time down on a grid through a midnight.
fn step_of(call: &ScalarFunction) -> Option<Step> {
    let [width, time, rest @ ..] = &call.args[..] else { return None };
    let width = match call.name() {
        "date_trunc" | "datetrunc" => width.clone(),
        "date_bin" | "time_bucket" => Expr::Literal(ScalarValue::IntervalMonthDayNano(interval(width)), None),
        _ => return None,
    };
    let (_, step) = rounding(&call.func.call(vec![width, time.clone()]))?;
    let is_on_grid = |origin: &Expr| match (constant(&cast(origin.clone(), TIMESTAMP)), step) {
        (Some(ScalarValue::TimestampMicrosecond(Some(origin_us), _)), Step::Microseconds(length)) => {
            origin.as_literal().is_none_or(|it| it.data_type() != TIMESTAMP)
                && DAY_US % length == 0
                && origin_us % length == 0
        }
        _ => false,
    };
    rest.iter().all(is_on_grid).then_some(step)
}

fn interval(expr: &Expr) -> Option<IntervalMonthDayNano> {
    if let Some(text) = quoted(if let Expr::Cast(cast) = expr { &cast.expr } else { expr }) {
        return read_interval(text).ok();
    }
    match constant(expr)? {
        ScalarValue::IntervalMonthDayNano(span) => span,
        _ => None,
    }
}
