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
    pub drawn: Option<Drawn>,
    /// It may be a row's distance from the window, so any test of it may pick later rows.
    pub is_relative: bool,
    /// The window's edges or `now()` have gone into it, in any way.
    pub has_edge: bool,
}

/// A row's own time, moved and rounded down.
#[derive(Clone, Copy, PartialEq)]
pub struct Drawn {
    /// A bit for each scan that the row may be of.
    scans: u128,
    pub shift_us: i64,
    /// The most that rounding has taken off.
    slack_us: i64,
    /// It is the time column of one scan, and only moved.
    is_exact: bool,
}

impl Drawn {
    pub fn of(scan: usize, is_exact: bool) -> Option<Self> {
        Some(Self { scans: 1_u128.checked_shl(scan as u32)?, shift_us: 0, slack_us: 0, is_exact })
    }

    pub fn is_of(self, scan: usize) -> bool {
        self.scans.checked_shr(scan as u32).is_some_and(|it| it & 1 == 1)
    }

    fn either(self, other: Self) -> Option<Self> {
        let (scans, slack_us) = (self.scans | other.scans, self.slack_us.max(other.slack_us));
        (self.shift_us == other.shift_us).then_some(Self { scans, slack_us, is_exact: false, ..self })
    }
}

impl From<Kind> for Value {
    fn from(kind: Kind) -> Self {
        Self { kind, drawn: None, is_relative: false, has_edge: matches!(kind, Kind::Edge(_) | Kind::Moving) }
    }
}

impl Value {
    pub fn is_own_time(self) -> bool {
        self.kind == Kind::OwnTime
    }

    pub fn has_time(self) -> bool {
        matches!(self.kind, Kind::OwnTime | Kind::OtherTime | Kind::MadeOfTime)
    }

    fn moves(self) -> bool {
        matches!(self.kind, Kind::Edge(_) | Kind::Moving)
    }

    /// If it is just the time of one scan, plus so many microseconds.
    pub fn of_scan(self) -> Option<(usize, i64)> {
        self.drawn.filter(|it| it.is_exact).map(|it| (it.scans.trailing_zeros() as usize, it.shift_us))
    }

    /// Unless `self op bound` is proved to ask for no row from the window's end on. A start before that asks for none.
    pub fn may_pick_later_rows(self, op: Operator, bound: Self, window_us: i64) -> bool {
        let Kind::Edge(edge) = bound.kind else {
            return self.is_relative || (self.has_time() && bound.has_edge && (bound.moves() || !self.has_edge));
        };
        let row_is_later_by_us = match (self.kind, self.drawn) {
            (Kind::OwnTime | Kind::OtherTime, _) => 0,
            (Kind::MadeOfTime, Some(it)) => it.slack_us.saturating_sub(it.shift_us),
            (kind, _) => return kind == Kind::MadeOfTime,
        };
        let beyond_us = i64::from(op == Operator::Gt) - i64::from(op == Operator::Lt);
        edge.latest_us.saturating_add(row_is_later_by_us).saturating_add(beyond_us) >= window_us
    }

    /// Where it may be NULL, or of a row of another window.
    pub fn loosened(self) -> Self {
        if self.is_own_time() { Self { kind: Kind::OtherTime, ..self } } else { self }
    }

    /// A time that is made of a sender's text or number says nothing of the row's window.
    pub fn typed(self, data_type: &DataType) -> Self {
        let is_time = matches!(data_type, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64);
        if is_time && self.kind == Kind::Reading { Self { kind: Kind::OtherTime, ..self } } else { self }
    }

    pub fn either(self, other: Self) -> Self {
        let (mixed, drawn) = (Self::mixed(&[self, other]), self.drawn.zip(other.drawn).and_then(|(a, b)| a.either(b)));
        Self { kind: if self.kind == other.kind { self.kind } else { mixed.kind }, drawn, ..mixed }
    }

    /// Any function of these.
    pub fn mixed(parts: &[Self]) -> Self {
        let moves = parts.iter().any(|it| it.moves());
        let kind = match (moves, parts.iter().any(|it| it.kind == Kind::Reading)) {
            _ if parts.iter().any(|it| it.has_time()) => Kind::MadeOfTime,
            // The reading may be a time that its sender wrote as a number.
            (true, true) => Kind::MadeOfTime,
            (true, false) => Kind::Moving,
            (false, true) => Kind::Reading,
            (false, false) => Kind::Fixed,
        };
        let (is_relative, has_edge) = (parts.iter().any(|it| it.is_relative), parts.iter().any(|it| it.has_edge));
        Self { kind, drawn: None, is_relative, has_edge }
    }

    /// Of an aggregate or a window function. The first of `parts` is its first argument.
    pub fn of_many_rows(name: &str, parts: &[Self]) -> Self {
        let is_number = matches!(name, "count" | "sum" | "avg" | "row_number" | "rank" | "dense_rank");
        if !is_number && parts.first().is_some_and(|it| it.has_time()) {
            return Self { has_edge: parts[0].has_edge, ..Kind::OtherTime.into() };
        }
        let untimed = |it: &Self| if it.has_time() { Kind::Reading.into() } else { *it };
        Self::mixed(&Vec::from_iter(parts.iter().map(untimed)))
    }

    /// Of an expression over one row, given those of its parts.
    pub fn of(expr: &Expr, parts: &[Self], window_us: i64) -> Self {
        let value = Self::understood(expr, parts, window_us).unwrap_or_else(|| Self::mixed(parts));
        // Neither a choice nor a sum is a distance.
        let relates = !matches!(expr, Expr::Case(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::Plus, .. }))
            && parts.iter().any(|it| it.moves())
            && parts.iter().any(|it| it.has_time());
        Self { is_relative: value.is_relative || relates, ..value }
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
        let drawn = self.drawn.filter(|_| span.months == 0)?;
        let drawn = Some(Drawn { shift_us: Edge::at(drawn.shift_us, 1).plus(span).latest_us, ..drawn });
        Some(Self { kind: Kind::MadeOfTime, drawn, ..self })
    }

    /// Windows count from 1970, and buckets from some midnight.
    fn rounded(self, step: Step, window_us: i64) -> Option<Self> {
        match (self.kind, step) {
            (Kind::Edge(edge), _) => Some(Kind::Edge(edge.rounded_down(step, window_us)).into()),
            (kind, Step::Microseconds(length)) if self.has_time() => {
                let stays_own = kind == Kind::OwnTime && window_us % length == 0 && DAY_US % length == 0;
                let coarser =
                    |it: Drawn| Drawn { slack_us: it.slack_us.saturating_add(length - 1), is_exact: false, ..it };
                Some(Self {
                    kind: if stays_own { kind } else { Kind::MadeOfTime },
                    drawn: self.drawn.map(coarser),
                    ..self
                })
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
