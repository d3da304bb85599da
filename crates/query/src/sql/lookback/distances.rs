//! Finds where a row's time is held against that of another row, or against `now()`. The window's edges bound neither.

use std::hash::{DefaultHasher, Hash, Hasher};

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, LogicalPlan, Operator, TryCast, WindowFrameBound, WindowFrameUnits,
};
use itertools::Itertools;
use xorcast_model::engine::schedule_behind;
use xorcast_table::Table;

use super::flow::{Context, Flow, PICK_A_ROW, Scans, Traced, scanned, step_of};
use super::{DAY_US, edges};
use crate::sql::time::Step;

const RANKS: [&str; 6] = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];
/// Each gives one of its arguments, or a value between them.
const CHOICES: [&str; 7] = ["coalesce", "nvl", "nullif", "least", "greatest", "generate_series", "range"];

/// Which other rows are asked for, of a table that has no start.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    #[default]
    None,
    /// Those that come before or after, among whatever is read.
    Neighbours,
    /// Those of some other time, which may lie outside the window.
    Distance,
}

pub fn reach(plan: &LogicalPlan, tables: &[&Table], window_us: i64) -> Reach {
    let mut walk = Walk { tables, window_us, ..Walk::default() };
    walk.columns(plan);
    walk.of_frames.max(if walk.lacks_start(plan) { walk.of_tests } else { Reach::None })
}

#[derive(Clone, Copy)]
struct Moment {
    /// Those whose times it is made from.
    rows: Scans,
    is_from_now: bool,
    /// A hash of what was done to the time. It is 0 while the time stays in its window.
    form: u64,
    /// All rows of a window have the same, so its neighbours are in others.
    is_one_per_window: bool,
    /// It is made from the times of two rows.
    is_distance: bool,
}

impl Moment {
    fn is_time(self) -> bool {
        self.rows != 0 || self.is_from_now
    }

    fn is_apart_from(self, other: Self) -> bool {
        self.is_time() && other.is_time() && self.rows & other.rows == 0 && self.rows != other.rows
    }

    fn any(all: &[Self]) -> Self {
        all.iter().copied().fold(Self::UNRELATED, Self::or)
    }

    fn neighbours(self) -> Reach {
        if self.is_one_per_window { Reach::Distance } else { Reach::Neighbours }
    }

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
        Self { form, is_distance, ..any }
    }
}

impl Traced for Moment {
    const UNRELATED: Self = Self { rows: 0, is_from_now: false, form: 0, is_one_per_window: false, is_distance: false };

    fn or(self, other: Self) -> Self {
        if !self.is_time() || !other.is_time() {
            return if self.is_time() { self } else { other };
        }
        Self {
            rows: self.rows | other.rows,
            is_from_now: self.is_from_now || other.is_from_now,
            form: if self.form == other.form { self.form } else { hash((self.form, other.form)) },
            is_one_per_window: self.is_one_per_window && other.is_one_per_window && self.form == other.form,
            is_distance: self.is_distance || other.is_distance,
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Default)]
struct Walk<'a> {
    tables: &'a [&'a Table],
    window_us: i64,
    context: Context<Moment>,
    of_tests: Reach,
    of_frames: Reach,
}

impl Flow for Walk<'_> {
    type Value = Moment;

    fn context(&mut self) -> &mut Context<Moment> {
        &mut self.context
    }

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<Moment>> {
        let ((table, places), rows) = (scanned(scan, self.tables)?, self.context.new_scan());
        let time = Moment { rows, is_one_per_window: schedule_behind(table.name()).is_some(), ..Moment::UNRELATED };
        Some(
            places
                .into_iter()
                .map(|it| if Some(it) == table.time_column() { time } else { Moment::UNRELATED })
                .collect(),
        )
    }

    fn recursive(&mut self, inputs: &[Moment]) -> Moment {
        Moment::any(inputs)
    }

    fn visit(&mut self, plan: &LogicalPlan, _: &[Scans]) {
        match plan {
            LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
                for (left, right) in plan.expressions().iter().tuples() {
                    let (left, right) = (self.value(left), self.value(right));
                    let op = if matches!(plan, LogicalPlan::Join(_)) { Operator::Eq } else { Operator::GtEq };
                    self.compare(left, op, right);
                }
            }
            LogicalPlan::Window(window) => {
                let of_call = |expr: &Expr| match expr.clone().unalias() {
                    Expr::WindowFunction(call) => self.reach_of(&call),
                    _ => Reach::None,
                };
                let reach = window.window_expr.iter().map(of_call).max().unwrap_or_default();
                if reach > self.of_frames && self.lacks_start(&window.input) {
                    self.of_frames = reach;
                }
            }
            _ => {}
        }
    }

    fn value(&mut self, expr: &Expr) -> Moment {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        let parts = self.parts(expr);
        let tests = match (expr, &parts[..]) {
            (Expr::Column(column) | Expr::OuterReferenceColumn(_, column), _) => return self.column(column),
            (Expr::ScalarSubquery(query), _) => return self.subquery(query),
            (Expr::BinaryExpr(BinaryExpr { op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), .. }), &[_, right]) => {
                vec![(*op, right)]
            }
            (Expr::BinaryExpr(BinaryExpr { op: IsDistinctFrom | IsNotDistinctFrom, .. }) | Expr::InList(_), _) => {
                parts[1..].iter().map(|&it| (Eq, it)).collect()
            }
            (Expr::Between(_), &[_, low, high]) => vec![(GtEq, low), (LtEq, high)],
            (Expr::InSubquery(it), _) => vec![(Eq, self.subquery(&it.subquery))],
            (Expr::SetComparison(it), _) => vec![(it.op, self.subquery(&it.subquery))],
            (Expr::Exists(it), _) => {
                self.subquery(&it.subquery);
                Vec::new()
            }
            _ => return self.kept(expr, &parts).unwrap_or_else(|| Moment::computed(expr, &parts)),
        };
        tests.into_iter().for_each(|(op, right)| self.compare(parts[0], op, right));
        Moment::UNRELATED
    }
}

impl Walk<'_> {
    fn lacks_start(&self, plan: &LogicalPlan) -> bool {
        edges::starts(plan, self.tables, self.window_us).lookback.has_unbounded_scan
    }

    fn compare(&mut self, left: Moment, op: Operator, right: Moment) {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let reach = match op {
            _ if left.is_distance || right.is_distance => Reach::Distance,
            _ if !left.is_apart_from(right) => Reach::None,
            Lt | LtEq if right.rows == 0 => Reach::None,
            Gt | GtEq if left.rows == 0 => Reach::None,
            _ if left.form != right.form || left.is_from_now != right.is_from_now => Reach::Distance,
            Eq | NotEq => Reach::None,
            _ => left.or(right).neighbours(),
        };
        self.of_tests = self.of_tests.max(reach);
    }

    fn reach_of(&mut self, WindowFunction { fun, params }: &WindowFunction) -> Reach {
        use WindowFrameBound::{Following, Preceding};
        let keys = params.order_by.iter().map(|it| self.value(&it.expr)).collect_vec();
        let (key, frame) = (Moment::any(&keys), &params.window_frame);
        let is_offset = |bound: &&WindowFrameBound| matches!(bound, Preceding(it) | Following(it) if !it.is_null());
        match frame.units {
            _ if key.rows == 0 || RANKS.contains(&fun.name()) => Reach::None,
            WindowFrameUnits::Range if [&frame.start_bound, &frame.end_bound].iter().any(is_offset) => Reach::Distance,
            _ => key.neighbours(),
        }
    }

    /// What `expr` makes of its parts' times, unless it only computes with them.
    fn kept(&mut self, expr: &Expr, parts: &[Moment]) -> Option<Moment> {
        let window_us = self.window_us;
        let rounded = |time: Moment, step| {
            let length_us = if let Step::Microseconds(it) = step { it } else { i64::MAX };
            let is_one_per_window = time.is_one_per_window || length_us >= window_us;
            let stays = window_us.checked_rem(length_us) == Some(0);
            Moment { is_one_per_window, ..if stays { time } else { Moment::computed(expr, parts) } }
        };
        Some(match (expr, parts) {
            (Expr::ScalarFunction(call), _) if matches!(call.name(), "now" | "current_date") => {
                Moment { is_from_now: true, ..Moment::UNRELATED }
            }
            _ if !parts.iter().any(|it| it.is_time()) => return None,
            (Expr::Alias(_) | Expr::Case(_), _) => Moment::any(parts),
            (Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }), &[time]) => match field.data_type()
            {
                DataType::Date32 => rounded(time, Step::Microseconds(DAY_US)),
                DataType::Timestamp(..) => time,
                _ => return None,
            },
            (Expr::ScalarFunction(call), _) if CHOICES.contains(&call.name()) => Moment::any(parts),
            (Expr::ScalarFunction(call), _) if call.name() == "struct" => Moment::any(parts),
            (Expr::ScalarFunction(call), &[_, time]) => rounded(time, step_of(call)?),
            (Expr::AggregateFunction(call), _) if PICK_A_ROW.contains(&call.func.name()) => parts[0],
            (Expr::WindowFunction(call), _) if matches!(call.fun.name(), "lag" | "lead") => parts[0],
            (Expr::WindowFunction(call), _) if PICK_A_ROW.contains(&call.fun.name()) && parts[0].rows != 0 => {
                Moment { rows: self.context.new_scan(), ..parts[0] }
            }
            (Expr::AggregateFunction(_) | Expr::WindowFunction(_), _) => Moment::UNRELATED,
            _ => return None,
        })
    }
}
