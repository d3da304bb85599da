//! What is known of a value that is made from rows' times. Whatever is not understood may be the same in many windows.

use std::hash::{DefaultHasher, Hash, Hasher};

use arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Operator, TryCast, cast};
use itertools::Itertools;

use super::flow::{Scans, Traced, interval, step_of};
use super::{DAY_US, SECOND_US, gcd};
use crate::sql::planner::{constant, quoted};
use crate::sql::time::{Step, TIMESTAMP};

/// Each gives one of its arguments, or a value between them.
const CHOICES: [&str; 7] = ["coalesce", "nvl", "nullif", "least", "greatest", "generate_series", "range"];
/// Every zone's offset is a multiple of this.
const ZONE_GRAIN_US: i64 = 900 * SECOND_US;

/// Which other rows are asked for, of a table that has no start.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    #[default]
    None,
    /// Those of its group, which a lookback may take in whole.
    Group,
    /// Those that come before or after, among whatever is read.
    Neighbours,
    /// Those of some other time, which may lie outside the window.
    Distance,
}

#[derive(Clone, Copy)]
pub struct Moment {
    /// Those whose times it is made from.
    pub rows: Scans,
    pub is_from_now: bool,
    /// A hash of what was done to the time. It is 0 while the time stays in its window.
    pub form: u64,
    /// It is made from the times of two rows.
    pub is_distance: bool,
    /// It is made from a column that may lie outside its row's window.
    pub is_loose: bool,
    /// It is made from a time in a lookup table.
    pub is_looked_up: bool,
    /// The lookup tables whose columns it is made from.
    pub lookups: Scans,
    /// Tests of these scans' times chose it, so it may name a period, such as the night.
    pub labelled: Scans,
    /// Where the rows are that have the same value.
    pub peers: Reach,
    /// All rows of a window have the same, so its neighbours are in others.
    is_one_per_window: bool,
    /// At each window's edge it is a multiple of this.
    grain_us: i64,
}

impl Moment {
    pub fn stored(rows: Scans, window_us: i64, is_one_per_window: bool) -> Self {
        Self { rows, grain_us: window_us, is_one_per_window, ..Self::UNRELATED }
    }

    pub fn looked_up(lookups: Scans, field: &Field) -> Self {
        let is_looked_up = field.data_type().is_temporal();
        Self { lookups, is_looked_up, form: if is_looked_up { hash(field.name()) } else { 0 }, ..Self::UNRELATED }
    }

    /// What a test of it gives.
    pub fn tested(self) -> Self {
        Self { labelled: self.labelled | self.rows, lookups: self.lookups, ..Self::UNRELATED }
    }

    /// What many rows make of it.
    pub fn aggregated(self) -> Self {
        Self { labelled: 0, lookups: 0, ..self }
    }

    pub fn shared_by_windows(self) -> Self {
        Self { peers: Reach::Distance, ..self }
    }

    /// Another column of its row. A result's is taken to meet the time that it was made from.
    pub fn beside(self, name: &str, is_result: bool) -> Self {
        let loose = Self { is_loose: true, is_one_per_window: false, ..self };
        if is_result { loose } else { Self { form: hash(name), peers: Reach::Neighbours, ..loose } }
    }

    pub fn of_rows(self, rows: Scans) -> Self {
        Self { rows, ..self }
    }

    pub fn is_time(self) -> bool {
        self.rows != 0 || self.is_from_now
    }

    pub fn is_apart_from(self, other: Self) -> bool {
        self.is_time() && other.is_time() && self.rows & other.rows == 0 && self.rows != other.rows
    }

    pub fn any(all: &[Self]) -> Self {
        all.iter().copied().fold(Self::UNRELATED, Self::or)
    }

    pub fn neighbours(self) -> Reach {
        self.peers.max(if self.is_one_per_window { Reach::Distance } else { Reach::Neighbours })
    }

    pub fn date(self) -> Self {
        self.rounded(Step::Microseconds(DAY_US))
    }

    /// A unit that does not divide a day may count from a Monday, which windows do not.
    fn rounded(self, step: Step) -> Self {
        match step {
            Step::Microseconds(length) if gcd(self.grain_us, DAY_US).checked_rem(length) == Some(0) => {
                Self { is_one_per_window: self.is_one_per_window || length == self.grain_us, ..self }
            }
            _ => Self { form: hash((self.form, step)), peers: Reach::Distance, ..self },
        }
    }

    pub fn of_scalar(expr: &Expr, parts: &[Self]) -> Self {
        let computed = Self::computed(expr, parts);
        Self::understood(expr, parts, computed).unwrap_or(Self { peers: Reach::Distance, ..computed })
    }

    /// If `expr` keeps different times apart.
    fn computed(expr: &Expr, parts: &[Self]) -> Self {
        let forms = parts.iter().map(|it| it.form).collect_vec();
        let form = match expr {
            Expr::Literal(value, _) => hash(value),
            Expr::BinaryExpr(it) => hash((it.op, forms)),
            Expr::ScalarFunction(call) => hash((call.name(), forms)),
            _ => hash((expr.variant_name(), forms)),
        };
        let (any, times) = (Self::any(parts), parts.iter().filter(|it| it.is_time()));
        let is_distance = any.is_distance || times.tuple_windows().any(|(a, &b)| a.is_apart_from(b));
        Self { form, is_distance, grain_us: 1, ..any }
    }

    fn understood(expr: &Expr, parts: &[Self], computed: Self) -> Option<Self> {
        let moved = |time: Self, by_us| Self { grain_us: gcd(time.grain_us, by_us), ..computed };
        let plus = |time, span: &Expr| moved(time, interval(span).map_or(1, |it| it.nanoseconds / 1000));
        Some(match (expr, parts) {
            (Expr::ScalarFunction(call), _) if matches!(call.name(), "now" | "current_date") => {
                Self { is_from_now: true, ..Self::UNRELATED }
            }
            (Expr::Alias(_), &[value]) => value,
            _ if !computed.is_time() => computed,
            (Expr::Case(_), _) => Self::any(parts),
            (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), &[time]) => match field.data_type()
            {
                DataType::Date32 => time.date(),
                DataType::Timestamp(..) => time,
                other if other.is_numeric() || other.is_string() => computed,
                _ => return None,
            },
            (Expr::Negative(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }), _) => computed,
            (Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }), &[a, b]) => {
                if a.is_time() { plus(a, right) } else { plus(b, left) }
            }
            (Expr::ScalarFunction(call), _) => match (call.name(), parts) {
                (name, _) if name == "struct" || CHOICES.contains(&name) => Self::any(parts),
                ("epoch" | "as_text" | "concat" | "||", _) => computed,
                ("date_add", &[time, _]) => plus(time, &call.args[1]),
                ("timezone" | "at_time_zone", _) => moved(Self::any(parts), ZONE_GRAIN_US),
                ("date_part", &[_, time]) => match quoted(&call.args[0])?.to_lowercase().as_str() {
                    "epoch" => computed,
                    // It comes round again, as a meter's name does.
                    unit => {
                        let peers = time.rounded(Step::of_unit(unit).ok()?).peers.max(Reach::Neighbours);
                        Self { peers, ..computed }
                    }
                },
                ("date_bin" | "time_bucket", &[_, time, _]) => {
                    let plain = ScalarFunction::new_udf(call.func.clone(), call.args[..2].to_vec());
                    moved(time, origin_us(&call.args[2])?).rounded(step_of(&plain)?)
                }
                (_, &[_, time]) => time.rounded(step_of(call)?),
                _ => return None,
            },
            _ => return None,
        })
    }
}

impl Traced for Moment {
    const UNRELATED: Self = Self {
        rows: 0,
        is_from_now: false,
        form: 0,
        is_distance: false,
        is_loose: false,
        is_looked_up: false,
        lookups: 0,
        labelled: 0,
        peers: Reach::None,
        is_one_per_window: false,
        grain_us: 0,
    };

    fn or(self, other: Self) -> Self {
        let is_looked_up = self.is_looked_up || other.is_looked_up;
        let (lookups, labelled) = (self.lookups | other.lookups, self.labelled | other.labelled);
        if !self.is_time() || !other.is_time() {
            return Self { is_looked_up, lookups, labelled, ..if self.is_time() { self } else { other } };
        }
        Self {
            rows: self.rows | other.rows,
            is_from_now: self.is_from_now || other.is_from_now,
            form: if self.form == other.form { self.form } else { hash((self.form, other.form)) },
            is_distance: self.is_distance || other.is_distance,
            is_loose: self.is_loose || other.is_loose,
            is_looked_up,
            lookups,
            labelled,
            peers: self.peers.max(other.peers),
            is_one_per_window: self.is_one_per_window && other.is_one_per_window && self.form == other.form,
            grain_us: gcd(self.grain_us, other.grain_us),
        }
    }
}

/// Of a bucket's origin, offset or zone.
fn origin_us(origin: &Expr) -> Option<i64> {
    match constant(&cast(origin.clone(), TIMESTAMP)) {
        Some(ScalarValue::TimestampMicrosecond(time_us, _)) => time_us,
        _ => interval(origin).map(|it| it.nanoseconds / 1000).or(quoted(origin).map(|_| ZONE_GRAIN_US)),
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
