//! Finds where a row's time is held against that of another row, or against `now()`. The window's edges bound neither.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, LogicalPlan, Operator, WindowFrameBound, WindowFrameUnits};
use itertools::Itertools;
use xorcast_model::engine::schedule_behind;
use xorcast_table::Table;

use super::edges;
use super::flow::{Context, Flow, PICK_A_ROW, Scans, Traced, scanned};
use super::moment::{Moment, Reach};

const RANKS: [&str; 6] = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];

pub fn reach(plan: &LogicalPlan, tables: &[&Table], window_us: i64) -> Reach {
    let mut walk = Walk { tables, window_us, ..Walk::default() };
    walk.columns(plan);
    let untied = walk.of_pairs.iter().filter(|(pair, _)| !walk.tied.contains(pair));
    let of_tests = untied.map(|(_, &reach)| reach).fold(walk.of_tests, Reach::max);
    walk.of_frames.max(if walk.lacks_start(plan) { of_tests } else { Reach::None })
}

#[derive(Default)]
struct Walk<'a> {
    tables: &'a [&'a Table],
    window_us: i64,
    context: Context<Moment>,
    of_tests: Reach,
    of_frames: Reach,
    /// Of tests, by the scans whose times they compare.
    of_pairs: BTreeMap<Scans, Reach>,
    /// Pairs of scans whose rows meet only within a window, whatever else they agree in.
    tied: BTreeSet<Scans>,
}

impl Flow for Walk<'_> {
    type Value = Moment;

    fn context(&mut self) -> &mut Context<Moment> {
        &mut self.context
    }

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<Moment>> {
        let Some((table, places)) = scanned(scan, self.tables) else {
            let are_times = scan.schema().fields().iter().map(|it| it.data_type().is_temporal());
            return Some(
                are_times.map(|is_time| if is_time { Moment::LOOKED_UP } else { Moment::UNRELATED }).collect(),
            );
        };
        let is_result = schedule_behind(table.name()).is_some();
        let (own, schema) = (Moment::stored(self.context.new_scan(), self.window_us, is_result), table.schema());
        let of_column = |place| {
            let field = schema.field(place);
            let time = if Some(place) == table.time_column() { own } else { own.beside(field.name(), is_result) };
            match field.data_type() {
                DataType::Timestamp(..) => time,
                DataType::Date32 => time.date(),
                _ => Moment::UNRELATED,
            }
        };
        Some(places.into_iter().map(of_column).collect())
    }

    fn recursive(&mut self, inputs: &[Moment]) -> Moment {
        Moment::any(inputs)
    }

    fn visit(&mut self, plan: &LogicalPlan, _: &[Scans]) {
        let reach = match plan {
            LogicalPlan::Filter(filter) => return self.require(&filter.predicate),
            LogicalPlan::Join(join) => {
                let tests = join.on.iter().map(|(a, b)| a.clone().eq(b.clone())).chain(join.filter.clone());
                return tests.for_each(|it| self.require(&it));
            }
            LogicalPlan::AsOfJoin(_) => {
                for (left, right) in plan.expressions().iter().tuples() {
                    let (left, right) = (self.value(left), self.value(right));
                    self.compare(left, Operator::GtEq, right);
                }
                return;
            }
            LogicalPlan::Window(window) => {
                let of_call = |expr: &Expr| match expr.clone().unalias() {
                    Expr::WindowFunction(call) => self.reach_of(&call),
                    _ => Reach::None,
                };
                window.window_expr.iter().map(of_call).max().unwrap_or_default()
            }
            LogicalPlan::Distinct(Distinct::On(it)) => self.peers_by(&it.on_expr),
            // Each window gives its part of a longer group, unless the SQL counts on earlier rows.
            LogicalPlan::Aggregate(it) if self.peers_by(&it.group_expr) == Reach::Distance => Reach::Group,
            _ => return,
        };
        if reach > self.of_frames && self.lacks_start(plan) {
            self.of_frames = reach;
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
            _ => return self.made(expr, &parts),
        };
        tests.into_iter().for_each(|(op, right)| self.compare(parts[0], op, right));
        Moment::UNRELATED
    }
}

impl Walk<'_> {
    fn lacks_start(&self, plan: &LogicalPlan) -> bool {
        edges::starts(plan, self.tables, self.window_us).lookback.has_unbounded_scan
    }

    /// Notes a test that all rows must pass.
    fn require(&mut self, test: &Expr) {
        self.value(test);
        for part in split_conjunction(test) {
            if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) = part {
                let (left, right) = (self.value(left), self.value(right));
                if left.is_apart_from(right)
                    && left.form == right.form
                    && !left.or(right).is_distance
                    && left.or(right).peers == Reach::None
                {
                    self.tied.insert(left.rows | right.rows);
                }
            }
        }
    }

    /// Beside a row's own time, a loose one says nothing of its window.
    fn telling_times<'e>(&mut self, keys: impl IntoIterator<Item = &'e Expr>) -> Vec<Moment> {
        keys.into_iter().map(|it| self.value(it)).filter(|it| it.rows != 0).min_set_by_key(|it| it.is_loose)
    }

    fn keep_to_a_window(&mut self, keys: &[Expr]) -> bool {
        self.telling_times(keys).iter().any(|it| it.peers == Reach::None)
    }

    /// Where the rows are that agree in all the keys.
    fn peers_by(&mut self, keys: &[Expr]) -> Reach {
        let widest = keys.iter().map(|it| self.value(it)).filter(|it| it.rows != 0).map(|it| it.peers).max();
        widest.filter(|_| !self.keep_to_a_window(keys)).unwrap_or_default()
    }

    fn compare(&mut self, left: Moment, op: Operator, right: Moment) {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let both = left.or(right);
        if both.is_looked_up && both.rows != 0 {
            self.of_tests = self.of_tests.max(Reach::Neighbours);
        }
        let reach = match op {
            _ if both.is_distance => Reach::Distance,
            _ if !left.is_apart_from(right) => Reach::None,
            Lt | LtEq if right.rows == 0 => Reach::None,
            Gt | GtEq if left.rows == 0 => Reach::None,
            _ if left.form != right.form || left.is_from_now != right.is_from_now => Reach::Distance,
            Eq | NotEq => both.peers,
            _ if both.is_loose => Reach::Distance,
            _ => both.neighbours(),
        };
        let of_pair = self.of_pairs.entry(both.rows).or_default();
        *of_pair = reach.max(*of_pair);
    }

    fn reach_of(&mut self, WindowFunction { fun, params }: &WindowFunction) -> Reach {
        use WindowFrameBound::{Following, Preceding};
        if self.keep_to_a_window(&params.partition_by) {
            return Reach::None;
        }
        let neighbours =
            self.telling_times(params.order_by.iter().map(|it| &it.expr)).into_iter().map(Moment::neighbours).min();
        let frame = &params.window_frame;
        let is_offset = |bound: &&WindowFrameBound| matches!(bound, Preceding(it) | Following(it) if !it.is_null());
        let of_order = match frame.units {
            _ if neighbours.is_none() || RANKS.contains(&fun.name()) => Reach::None,
            WindowFrameUnits::Range if [&frame.start_bound, &frame.end_bound].iter().any(is_offset) => Reach::Distance,
            _ => neighbours.unwrap_or_default(),
        };
        of_order.max(self.peers_by(&params.partition_by))
    }

    /// What `expr` makes of its parts' times.
    fn made(&mut self, expr: &Expr, parts: &[Moment]) -> Moment {
        match expr {
            _ if !parts.iter().any(|it| it.is_time()) => Moment::of_scalar(expr, parts),
            Expr::AggregateFunction(call) if PICK_A_ROW.contains(&call.func.name()) => parts[0],
            Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => parts[0],
            Expr::WindowFunction(call) if PICK_A_ROW.contains(&call.fun.name()) && parts[0].rows != 0 => {
                parts[0].of_rows(self.context.new_scan())
            }
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => Moment::UNRELATED,
            _ => Moment::of_scalar(expr, parts),
        }
    }
}
