//! Finds where a row's time is held against that of another row, or against `now()`. The window's edges bound neither.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, LogicalPlan, Operator, WindowFrameBound, WindowFrameUnits};
use itertools::Itertools;
use xorcast_model::engine::{Source, schedule_behind};
use xorcast_table::Table;

use super::flow::{Context, Flow, PICK_A_ROW, Scans, Traced, scanned};
use super::lookups::Lookups;
use super::moment::{Moment, Reach};
use super::{edges, gcd};
use crate::leaf::{Leaf, Origin};

const RANKS: [&str; 6] = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];

/// For each table of results, the columns of which a value may be in several windows for being a time's unit or label.
pub type Periods = BTreeMap<String, BTreeSet<usize>>;

/// Those of this plan's result.
pub fn periods(plan: &LogicalPlan, tables: &[&Table], periods: &Periods, window_us: i64) -> BTreeSet<usize> {
    let mut walk = Walk { tables, periods: Some(periods), window_us, ..Walk::default() };
    walk.edges = walk.context.new_scan();
    walk.columns(plan).into_iter().positions(|it| walk.sharers(it) == Reach::Distance).collect()
}

pub fn reach(plan: &LogicalPlan, tables: &[&Table], periods: &Periods, window_us: i64) -> Reach {
    let mut walk = Walk { tables, periods: Some(periods), window_us, ..Walk::default() };
    walk.columns(plan);
    let distant = walk.lookups.distant_pairs().into_iter();
    let distant = distant.filter(|pair| !walk.unions.iter().any(|sides| are_on_two(sides, *pair)));
    walk.of_pairs.extend(distant.map(|(a, b)| (a | b, Reach::Distance)));
    let untied = walk.of_pairs.iter().filter(|(pair, _)| !walk.tied.contains(pair));
    let of_tests = untied.map(|(_, &reach)| reach).fold(walk.of_tests, Reach::max);
    // The sign of a distance is not followed. It may reach ahead if nothing is read for it to reach back to.
    let starts = edges::starts(plan, tables, window_us);
    if starts.is_open_ended && starts.lookback.seconds == 0 && !walk.measured.is_subset(&walk.tied) {
        return Reach::Distance;
    }
    walk.of_frames.max(if starts.lookback.has_unbounded_scan { of_tests } else { Reach::None })
}

fn are_on_two(sides: &[Scans], (a, b): (Scans, Scans)) -> bool {
    let side_of = |scans: Scans| sides.iter().position(|side| side & scans != 0);
    side_of(a).zip(side_of(b)).is_some_and(|(a, b)| a != b)
}

#[derive(Default)]
struct Walk<'a> {
    tables: &'a [&'a Table],
    periods: Option<&'a Periods>,
    /// To a reader of results, the edges of their window are times like any other: those of this scan.
    edges: Scans,
    lookups: Lookups,
    /// The sides of each, whose rows do not meet.
    unions: Vec<Vec<Scans>>,
    window_us: i64,
    context: Context<Moment>,
    of_tests: Reach,
    of_frames: Reach,
    /// Of tests, by the scans whose times they compare.
    of_pairs: BTreeMap<Scans, Reach>,
    /// Pairs of scans whose rows meet only within a window, whatever else they agree in.
    tied: BTreeSet<Scans>,
    /// Pairs whose distance is tested.
    measured: BTreeSet<Scans>,
}

impl Flow for Walk<'_> {
    type Value = Moment;

    fn context(&mut self) -> &mut Context<Moment> {
        &mut self.context
    }

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<Moment>> {
        let Some((table, places)) = scanned(scan, self.tables) else {
            let mut own = 0;
            if let Some((Leaf { origin: Origin::Stored(Source::Table(name)), .. }, _)) = Leaf::of(scan) {
                own = self.context.new_scan();
                self.lookups.add(own, name);
            }
            return Some(scan.schema().fields().iter().map(|field| Moment::looked_up(own, field)).collect());
        };
        let periods = self.periods.and_then(|all| all.get(table.name()));
        let is_result = schedule_behind(table.name()).is_some();
        let (own, schema) = (Moment::stored(self.context.new_scan(), self.window_us, is_result), table.schema());
        let of_column = |place| {
            let field = schema.field(place);
            let time = if Some(place) == table.time_column() { own } else { own.beside(field.name(), is_result) };
            let is_period = periods.is_some_and(|it| it.contains(&place));
            match field.data_type() {
                DataType::Timestamp(..) | DataType::Date32 if is_period => time.shared_by_windows(),
                _ if is_period => time.tested(),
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

    fn visit(&mut self, plan: &LogicalPlan, sides: &[Scans]) {
        let reach = match plan {
            LogicalPlan::Union(_) => return self.unions.push(sides.to_vec()),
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
            (Expr::Literal(ScalarValue::TimestampMicrosecond(Some(offset_us), None), _), _) if self.edges != 0 => {
                return Moment::stored(self.edges, gcd(self.window_us, *offset_us), false);
            }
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
        tests.iter().for_each(|&(op, right)| self.compare(parts[0], op, right));
        Moment::any(&parts).tested()
    }
}

impl Walk<'_> {
    fn lacks_start(&self, plan: &LogicalPlan) -> bool {
        edges::starts(plan, self.tables, self.window_us).lookback.has_unbounded_scan
    }

    /// Notes a test that all rows must pass.
    fn require(&mut self, test: &Expr) {
        for part in split_conjunction(test) {
            let outcome = self.value(part);
            self.lookups.note_required(outcome);
            if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) = part {
                let is_join = [left, right].iter().all(|it| it.any_column_refs() || it.contains_outer());
                let (left, right) = (self.value(left), self.value(right));
                if is_join {
                    self.lookups.note_required_equality(left, right);
                }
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

    fn sharers(&self, value: Moment) -> Reach {
        match value.rows {
            0 if self.lookups.labelled_by(value) != 0 => Reach::Distance,
            0 => Reach::None,
            _ => value.peers,
        }
    }

    /// Where the rows are that agree in all the keys.
    fn peers_by(&mut self, keys: &[Expr]) -> Reach {
        let values = keys.iter().map(|it| self.value(it)).collect_vec();
        let widest = values.into_iter().map(|it| self.sharers(it)).max();
        widest.filter(|_| !self.keep_to_a_window(keys)).unwrap_or_default()
    }

    fn compare(&mut self, left: Moment, op: Operator, right: Moment) {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let both = left.or(right);
        if both.is_looked_up && both.rows != 0 {
            self.of_tests = self.of_tests.max(Reach::Neighbours);
        }
        self.lookups.note_comparison(left, op, right);
        let [a, b] = [left, right].map(|it| if it.rows == 0 { self.lookups.labelled_by(it) } else { 0 });
        let (of_left, of_right) = (a | left.rows, b | right.rows);
        if op == Eq && a | b != 0 && of_left != 0 && of_right != 0 && of_left & of_right == 0 {
            self.of_pairs.insert(of_left | of_right, Reach::Distance);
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
        self.measured.extend((both.is_distance && !both.is_from_now).then_some(both.rows));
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
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) if !parts.iter().any(|it| it.is_time()) => {
                Moment::of_scalar(expr, parts).aggregated()
            }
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
