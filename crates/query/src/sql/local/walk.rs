//! Goes through a plan as it was written, and notes each step that may need rows of other windows.

use std::ops::Range;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, Expr, Join, JoinType, LogicalPlan, Operator, Subquery,
};
use itertools::Itertools;
use xorcast_model::engine::{Source, Unproved, schedule_behind};
use xorcast_table::Table;

use super::Outputs;
use super::conditions;
use super::edge::{Edge, SECOND_US};
use super::limits::Limits;
use super::value::{Drawn, Kind, Value};
use crate::leaf::{self, Leaf, Origin};

const TESTS: &str = "tests a time against something that may lie outside the window";
const GROUPS: &str = "groups by a time whose rows may lie in several windows";
const AGGREGATES: &str = "aggregates something that it computes from a time";
const PARTITIONS: &str = "has a window function without the time in its PARTITION BY";
const PICKS: &str = "has a DISTINCT ON without the time";
const JOINS: &str = "joins readings, or has them in a subquery, without ON a.time = b.time";
const LIMITS: &str = "takes so many rows in order of time";
const RECURSES: &str = "has readings in a recursive query";
const TESTS_AHEAD: &str = "may test for times at or after the window's end";
const JOINS_AHEAD: &str = "may meet another table's rows of a later time";

/// Uses of tables that have windows, numbered in the order of the walk.
type Scans = Range<usize>;

#[derive(Clone)]
struct Rows {
    schema: DFSchemaRef,
    values: Vec<Value>,
    scans: Scans,
    is_sorted_by_time: bool,
}

impl Rows {
    fn value_of(&self, column: &Column) -> Option<Value> {
        let mut columns = self.schema.iter();
        let place =
            columns.position(|(table, field)| table == column.relation.as_ref() && *field.name() == column.name);
        place.map(|it| self.values[it])
    }
}

pub struct Walk<'a> {
    tables: &'a [Table],
    outputs: &'a Outputs,
    window_us: i64,
    /// The length of the windows whose edges the SQL names. That is shorter for a schedule behind a roll-up.
    pub edge_grain_us: i64,
    /// The inputs of the nodes around this one, innermost last.
    scopes: Vec<Rows>,
    /// The table of each scan.
    scans: Vec<&'a str>,
    has_scan_in_subquery: bool,
    /// Those whose rows may meet at any distance in time.
    meetings: Vec<Scans>,
    limits: Limits,
    reason: Option<&'static str>,
    tests_ahead: bool,
}

impl<'a> Walk<'a> {
    pub fn new(tables: &'a [Table], outputs: &'a Outputs, window_us: i64) -> Self {
        Self {
            tables,
            outputs,
            window_us,
            edge_grain_us: window_us,
            scopes: Vec::new(),
            scans: Vec::new(),
            has_scan_in_subquery: false,
            meetings: Vec::new(),
            limits: Limits::default(),
            reason: None,
            tests_ahead: false,
        }
    }

    pub fn columns(&mut self, plan: &LogicalPlan) -> Vec<Value> {
        self.rows(plan).values
    }

    pub fn finding(mut self) -> Option<Unproved> {
        if self.has_scan_in_subquery && self.scans.len() > 1 {
            self.meet(0..self.scans.len());
        }
        let ends_us = self.limits.ends_us(self.scans.len());
        let is_open = |scan| ends_us.get(&scan).is_none_or(|&end_us| end_us >= self.window_us);
        let joins_ahead =
            self.meetings.iter().any(|it| !self.scans[it.clone()].iter().all_equal() && it.clone().any(is_open));
        let back_us = self.limits.earliest_start_us().map_or(0, |it| it.min(0).unsigned_abs());
        Some(Unproved {
            reason: self.reason?.into(),
            reason_ahead: self
                .tests_ahead
                .then_some(TESTS_AHEAD)
                .or(joins_ahead.then_some(JOINS_AHEAD))
                .map(Into::into),
            least_lookback_s: back_us.div_ceil(SECOND_US as u64).try_into().unwrap_or(u32::MAX),
        })
    }

    fn doubt(&mut self, is_doubtful: bool, reason: &'static str) {
        self.reason = self.reason.or(is_doubtful.then_some(reason));
    }

    fn meet(&mut self, scans: Scans) {
        self.doubt(true, JOINS);
        self.meetings.push(scans);
    }

    fn rows(&mut self, plan: &LogicalPlan) -> Rows {
        let (first, depth) = (self.scans.len(), self.scopes.len());
        // The right side of a lateral join sees the left.
        for input in plan.inputs() {
            let rows = self.rows(input);
            self.scopes.push(rows);
        }
        let inputs = self.scopes[depth..].to_vec();
        let mut is_sorted_by_time = matches!(&inputs[..], [input] if input.is_sorted_by_time);
        let values = match (plan, &inputs[..]) {
            (LogicalPlan::TableScan(_), _) => self.scan(plan),
            (LogicalPlan::Projection(it), _) => self.values(&it.expr),
            (LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_), [input]) => input.values.clone(),
            (LogicalPlan::Filter(it), [input]) => {
                self.require(&it.predicate, &input.scans);
                input.values.clone()
            }
            (LogicalPlan::Sort(it), [input]) => {
                is_sorted_by_time = self.values(it.expr.iter().map(|it| &it.expr)).iter().any(|it| it.has_time());
                self.doubt(is_sorted_by_time && it.fetch.is_some(), LIMITS);
                input.values.clone()
            }
            (LogicalPlan::Limit(_), [input]) => {
                self.doubt(is_sorted_by_time, LIMITS);
                input.values.iter().map(|it| it.kind.into()).collect()
            }
            (LogicalPlan::Aggregate(it), [input]) => self.aggregate(it, input),
            (LogicalPlan::Window(it), [input]) => {
                let calls = it.window_expr.iter().map(|call| self.call(call, input)).collect_vec();
                [input.values.clone(), calls].concat()
            }
            (LogicalPlan::Distinct(Distinct::All(_)), [input]) => {
                self.group_by(&input.values);
                input.values.clone()
            }
            (LogicalPlan::Distinct(Distinct::On(it)), [input]) => {
                let has_time = self.values(&it.on_expr).iter().any(|it| it.is_own_time());
                self.doubt(!has_time && !input.scans.is_empty(), PICKS);
                let order = self.values(it.sort_expr.iter().flatten().map(|it| &it.expr));
                self.doubt(order.iter().any(|it| it.kind == Kind::MadeOfTime), AGGREGATES);
                self.values(&it.select_expr)
            }
            (LogicalPlan::Join(it), [left, right]) => self.join(it, left, right),
            (LogicalPlan::Union(_), _) => {
                let either = |a: Vec<Value>, b: Vec<Value>| a.into_iter().zip(b).map(|(a, b)| a.either(b)).collect();
                inputs.into_iter().map(|it| it.values).reduce(either).unwrap_or_default()
            }
            (LogicalPlan::Unnest(it), [input]) => it.dependency_indices.iter().map(|&at| input.values[at]).collect(),
            _ => self.other(plan, &inputs, first),
        };
        self.scopes.truncate(depth);
        let values = values.into_iter().chain(std::iter::repeat(Kind::MadeOfTime.into()));
        let values = values.zip(plan.schema().fields()).map(|(it, field)| it.typed(field.data_type())).collect();
        Rows { schema: plan.schema().clone(), values, scans: first..self.scans.len(), is_sorted_by_time }
    }

    /// `VALUES`, an `ASOF JOIN`, a recursive query, or a step that a later DataFusion brings.
    fn other(&mut self, plan: &LogicalPlan, inputs: &[Rows], first: usize) -> Vec<Value> {
        let own = self.values(&plan.expressions());
        if inputs.iter().filter(|it| !it.scans.is_empty()).count() > 1 {
            self.meet(first..self.scans.len());
        }
        self.doubt(own.iter().any(|it| it.has_time()), TESTS);
        self.note_matches(&own, &own);
        let all = inputs.iter().flat_map(|it| &it.values).map(|it| it.loosened()).collect_vec();
        match plan {
            LogicalPlan::AsOfJoin(_) => self.values(&crate::rewrite::columns(plan.schema())),
            _ => {
                self.doubt(self.scans.len() > first, RECURSES);
                vec![Value::mixed(&[own, all].concat()); plan.schema().fields().len()]
            }
        }
        .into_iter()
        .map(Value::loosened)
        .collect()
    }

    fn scan(&mut self, plan: &LogicalPlan) -> Vec<Value> {
        let all = |kind: Kind| vec![kind.into(); plan.schema().fields().len()];
        let Some((leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan)) = Leaf::of(plan) else {
            return all(Kind::Moving);
        };
        let Some(table) = self.tables.iter().find(|it| it.name() == name && !it.is_lookup()) else {
            return all(Kind::Fixed);
        };
        let (own, output, schema) = (self.scans.len(), self.outputs.get(name), table.schema());
        self.scans.push(table.name());
        let value = |place| match output {
            _ if table.time_column() == Some(place) => Value { drawn: Drawn::of(own, true), ..Kind::OwnTime.into() },
            None if schedule_behind(name).is_some() => Kind::OtherTime.into(),
            _ => {
                let kind = output.and_then(|it| it.get(schema.field(place).name()).copied()).unwrap_or(Kind::Reading);
                Value { drawn: Drawn::of(own, false).filter(|_| kind == Kind::OwnTime), ..kind.into() }
            }
        };
        leaf::projection(leaf, scan).into_iter().map(value).collect()
    }

    /// Without any time among its keys, a group is the window's, which is what a schedule is for.
    fn group_by(&mut self, keys: &[Value]) {
        self.doubt(keys.iter().any(|it| it.has_time()) && !keys.iter().any(|it| it.is_own_time()), GROUPS);
    }

    fn aggregate(&mut self, aggregate: &Aggregate, input: &Rows) -> Vec<Value> {
        let keys = self.values(grouping_set_to_exprlist(&aggregate.group_expr).unwrap_or_default());
        let has_sets = aggregate.group_expr.iter().any(|it| matches!(it, Expr::GroupingSet(_)));
        let typed = keys.iter().zip(aggregate.schema.fields()).map(|(it, field)| it.typed(field.data_type()));
        let mut values = typed.map(|it| if has_sets { it.loosened() } else { it }).collect_vec();
        self.group_by(&values);
        values.resize(aggregate.schema.fields().len() - aggregate.aggr_expr.len(), Kind::Fixed.into());
        values.extend(aggregate.aggr_expr.iter().map(|call| self.call(call, input)));
        values
    }

    /// An aggregate or a window function.
    fn call(&mut self, expr: &Expr, input: &Rows) -> Value {
        let (name, keys) = match expr {
            Expr::Alias(it) => return self.call(&it.expr, input),
            Expr::AggregateFunction(it) => (it.func.name(), None),
            Expr::WindowFunction(it) => (it.fun.name(), Some(&it.params.partition_by)),
            _ => return self.value(expr),
        };
        let mut parts = self.parts(expr, false);
        match keys {
            Some(keys) if !self.values(keys).iter().any(|it| it.is_own_time()) => {
                self.doubt(!input.scans.is_empty(), PARTITIONS);
            }
            _ => {}
        }
        self.doubt(parts.iter().any(|it| it.kind == Kind::MadeOfTime), AGGREGATES);
        parts.extend((!input.scans.is_empty()).then_some(Value::from(Kind::Reading)));
        Value::of_many_rows(name, &parts)
    }

    fn join(&mut self, join: &Join, left: &Rows, right: &Rows) -> Vec<Value> {
        // The two sides of an EXCEPT may have the same names.
        let mut on_side = |side: &Rows, expr: &Expr| {
            self.scopes.push(side.clone());
            let value = self.value(expr);
            self.scopes.pop();
            value
        };
        let keys = join.on.iter().map(|(a, b)| (on_side(left, a), on_side(right, b))).collect_vec();
        keys.iter().for_each(|&(a, b)| self.note_test(a, Operator::Eq, b));
        let is_own = |&(a, b): &(Value, Value)| a.is_own_time() && b.is_own_time();
        let mut is_keyed = keys.iter().any(is_own);
        // A test of an outer join keeps no row of its outer side away.
        let (limited, [pads_left, pads_right]) = match join.join_type {
            JoinType::Left | JoinType::LeftAnti => (right.scans.clone(), [false, true]),
            JoinType::Right | JoinType::RightAnti => (left.scans.clone(), [true, false]),
            JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi => {
                (left.scans.start..right.scans.end, [false; 2])
            }
            _ => (0..0, [true; 2]),
        };
        let is_of = |side: &Rows, expr: &Expr| expr.column_refs().iter().all(|it| side.value_of(it).is_some());
        let mut rest = Vec::new();
        for test in join.filter.iter().flat_map(split_conjunction) {
            match test {
                Expr::BinaryExpr(BinaryExpr { left: a, op: Operator::Eq | Operator::IsNotDistinctFrom, right: b })
                    if [(a, b), (b, a)].iter().any(|(a, b)| is_of(left, a) && is_of(right, b))
                        && !test.contains_outer()
                        && is_own(&(self.value(a), self.value(b))) =>
                {
                    is_keyed = true;
                }
                _ => rest.push(test),
            }
        }
        if !is_keyed && !left.scans.is_empty() && !right.scans.is_empty() {
            self.meet(left.scans.start..right.scans.end);
        }
        let is_plain = |it: &Value| !it.has_time() || (is_keyed && it.kind != Kind::MadeOfTime);
        self.doubt(!keys.iter().all(|(a, b)| is_plain(a) && is_plain(b)), TESTS);
        self.require_all(&rest, &limited);
        let padded =
            |side: &Rows, pads: bool| side.values.iter().map(|it| if pads { it.loosened() } else { *it }).collect();
        match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => left.values.clone(),
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => right.values.clone(),
            _ => [padded(left, pads_left), padded(right, pads_right)].into_iter().collect::<Vec<Vec<_>>>().concat(),
        }
    }

    fn require(&mut self, test: &Expr, limited: &Scans) {
        self.require_all(&split_conjunction(test), limited);
    }

    /// Tests that the rows of some scans must all pass. An end without a start asks for all that came before.
    fn require_all(&mut self, tests: &[&Expr], limited: &Scans) {
        use Operator::{Lt, LtEq};
        let (mut started, mut ended) = (Vec::new(), Vec::new());
        for test in tests {
            let (value, comparisons) = (self.value_as(test, true), conditions::bounds_in(test));
            self.doubt(comparisons.is_empty() && value.has_time(), TESTS);
            for (left, op, right) in comparisons {
                let (a, b) = (self.value(left), self.value(right));
                let mut is_bound = false;
                for (expr, time, op, bound) in [(left, a, op, b), (right, b, op.swap().unwrap_or(op), a)] {
                    for (scan, drawn) in
                        limited.clone().filter_map(|scan| Some((scan, time.drawn.filter(|it| it.is_of(scan))?)))
                    {
                        self.limits.note_start((scan, drawn.shift_us), op, bound);
                        time.of_scan().into_iter().for_each(|of_scan| self.limits.note_end(of_scan, op, bound));
                    }
                    let (true, Kind::Edge(edge)) = (time.has_time(), bound.kind) else { continue };
                    let is_ahead = time.may_pick_later_rows(op, bound, self.window_us);
                    is_bound = time.is_own_time() && !is_ahead && edge.earliest_us >= i64::from(op == Lt);
                    (if matches!(op, Lt | LtEq) { &mut ended } else { &mut started }).push(expr);
                }
                self.doubt(!is_bound && Value::mixed(&[a, b]).has_time(), TESTS);
            }
        }
        self.doubt(!ended.iter().all(|it| started.contains(it)), TESTS);
    }

    fn values<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<Value> {
        exprs.into_iter().map(|it| self.value(it)).collect()
    }

    fn note_test(&mut self, a: Value, op: Operator, b: Value) {
        self.tests_ahead |= a.may_pick_later_rows(op, b, self.window_us)
            || b.may_pick_later_rows(op.swap().unwrap_or(op), a, self.window_us);
    }

    /// Any of the first may be compared with any of the second.
    fn note_matches(&mut self, first: &[Value], second: &[Value]) {
        first.iter().cartesian_product(second).for_each(|(&a, &b)| self.note_test(a, Operator::Eq, b));
    }

    fn parts(&mut self, expr: &Expr, is_required: bool) -> Vec<Value> {
        let mut parts = Vec::new();
        _ = expr.apply_children(|part| {
            parts.push(self.value_as(part, conditions::requires(expr, part, is_required)));
            Ok(TreeNodeRecursion::Continue)
        });
        parts
    }

    fn value(&mut self, expr: &Expr) -> Value {
        self.value_as(expr, false)
    }

    /// A test `is_required` if the rows that fail it count for nothing.
    fn value_as(&mut self, expr: &Expr, is_required: bool) -> Value {
        let mut parts = self.parts(expr, is_required);
        let tests = conditions::comparisons_in(expr, is_required);
        if !tests.is_empty() {
            tests.into_iter().for_each(|(op, place)| self.note_test(parts[0], op, parts[place]));
            let outcome = Value::mixed(if matches!(expr, Expr::Case(_)) { &parts[1..] } else { &[] });
            return Value { kind: Value::mixed(&parts).kind, ..outcome };
        }
        match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => self.column(column),
            Expr::Literal(ScalarValue::TimestampMicrosecond(Some(offset_us), None), _) => {
                Kind::Edge(Edge::at(*offset_us, self.edge_grain_us)).into()
            }
            Expr::ScalarSubquery(query) => Value::mixed(&self.subquery(query)),
            Expr::Exists(Exists { subquery, .. }) => {
                self.subquery(subquery);
                Kind::Reading.into()
            }
            Expr::InSubquery(InSubquery { subquery, .. }) | Expr::SetComparison(SetComparison { subquery, .. }) => {
                let rows = self.subquery(subquery);
                self.note_matches(&parts, &rows);
                parts.extend(rows);
                Value { kind: Value::mixed(&parts).kind, ..Value::mixed(&[]) }
            }
            _ => {
                let value = Value::of(expr, &parts, self.window_us);
                let is_ahead = |it: &Value| matches!(it.kind, Kind::Edge(edge) if edge.latest_us > self.window_us);
                self.tests_ahead |= value.has_time() && parts.iter().any(is_ahead) || is_required && value.is_relative;
                value
            }
        }
    }

    fn subquery(&mut self, query: &Subquery) -> Vec<Value> {
        let rows = self.rows(&query.subquery);
        self.has_scan_in_subquery |= !rows.scans.is_empty();
        rows.values
    }

    fn column(&self, column: &Column) -> Value {
        self.scopes.iter().rev().find_map(|rows| rows.value_of(column)).unwrap_or(Kind::MadeOfTime.into())
    }
}
