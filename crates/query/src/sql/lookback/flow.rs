//! Carries something that is known of each value through a plan, as it was written.

use std::collections::HashMap;

use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Subquery};
use xorcast_model::engine::Source;
use xorcast_table::Table;

use crate::leaf::{self, Leaf, Origin};
use crate::sql::planner::{self, quoted};
use crate::sql::time::{Step, read_interval, rounding};

/// Each gives its first argument, of some row.
pub const PICK_A_ROW: [&str; 10] =
    ["min", "max", "any_value", "arg_min", "arg_max", "first_value", "last_value", "nth_value", "lag", "lead"];

/// A bit for each.
pub type Scans = u128;

pub trait Traced: Copy {
    const UNRELATED: Self;

    /// For a value that may be either.
    fn or(self, other: Self) -> Self;
}

pub struct Context<V> {
    /// The columns that each node around this one reads, innermost last.
    scopes: Vec<HashMap<Column, V>>,
    scans: u32,
}

impl<V> Default for Context<V> {
    fn default() -> Self {
        Self { scopes: Vec::new(), scans: 0 }
    }
}

impl<V> Context<V> {
    pub fn new_scan(&mut self) -> Scans {
        self.scans += 1;
        self.scans_since(self.scans - 1)
    }

    fn scans_since(&self, first: u32) -> Scans {
        (first..self.scans).take(Scans::BITS as usize).fold(0, |all, it| all | Scans::rotate_left(1, it))
    }
}

pub trait Flow {
    type Value: Traced;

    fn context(&mut self) -> &mut Context<Self::Value>;

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<Self::Value>>;

    fn value(&mut self, expr: &Expr) -> Self::Value;

    /// Each column of a recursive query.
    fn recursive(&mut self, inputs: &[Self::Value]) -> Self::Value;

    /// `sides` has the scans below each input.
    fn visit(&mut self, plan: &LogicalPlan, sides: &[Scans]);

    fn columns(&mut self, plan: &LogicalPlan) -> Vec<Self::Value> {
        let depth = self.context().scopes.len();
        self.context().scopes.push(HashMap::new());
        let (mut inputs, mut sides) = (Vec::new(), Vec::new());
        // The right side of a lateral join sees the left.
        for input in plan.inputs() {
            let (first, values) = (self.context().scans, self.columns(input));
            sides.push(self.context().scans_since(first));
            self.context().scopes[depth].extend(input.schema().columns().into_iter().zip(values.iter().copied()));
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
                values.resize(it.schema.fields().len() - it.aggr_expr.len(), Traced::UNRELATED);
                [&values[..], &own[it.group_expr.len()..]].concat()
            }
            LogicalPlan::Distinct(Distinct::On(it)) => it.select_expr.iter().map(|expr| self.value(expr)).collect(),
            LogicalPlan::Values(it) => one_of(own.chunks(it.schema.fields().len().max(1))),
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => one_of(inputs.iter().map(Vec::as_slice)),
            LogicalPlan::Unnest(it) => it.dependency_indices.iter().map(|&place| inputs[0][place]).collect(),
            LogicalPlan::RecursiveQuery(_) => vec![self.recursive(&inputs.concat()); plan.schema().fields().len()],
            _ => plan.schema().columns().iter().map(|column| self.column(column)).collect(),
        };
        self.visit(plan, &sides);
        self.context().scopes.pop();
        values.resize(plan.schema().fields().len(), Traced::UNRELATED);
        values
    }

    fn column(&mut self, column: &Column) -> Self::Value {
        let find = |scope: &HashMap<Column, Self::Value>| {
            let by_name = || scope.iter().find(|(it, _)| column.relation.is_none() && it.name == column.name);
            scope.get(column).or_else(|| by_name().map(|(_, value)| value)).copied()
        };
        self.context().scopes.iter().rev().find_map(find).unwrap_or(Traced::UNRELATED)
    }

    fn subquery(&mut self, query: &Subquery) -> Self::Value {
        self.columns(&query.subquery).into_iter().reduce(Traced::or).unwrap_or(Traced::UNRELATED)
    }

    fn parts(&mut self, expr: &Expr) -> Vec<Self::Value> {
        let mut parts = Vec::new();
        _ = expr.apply_children(|part| {
            parts.push(self.value(part));
            Ok(TreeNodeRecursion::Continue)
        });
        parts
    }
}

/// A table that has windows, and the places of the columns that are read.
pub fn scanned<'a>(plan: &LogicalPlan, tables: &[&'a Table]) -> Option<(&'a Table, Vec<usize>)> {
    let (leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan) = Leaf::of(plan)? else {
        return None;
    };
    Some((tables.iter().find(|it| it.name() == name && !it.is_lookup())?, leaf::projection(leaf, scan)))
}

/// Of a call that rounds a time down.
pub fn step_of(call: &ScalarFunction) -> Option<Step> {
    let [width, time] = &call.args[..] else { return None };
    let width = if call.name().ends_with("trunc") {
        width.clone()
    } else {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(interval(width)), None)
    };
    Some(rounding(&call.func.call(vec![width, time.clone()]))?.1)
}

pub fn interval(constant: &Expr) -> Option<IntervalMonthDayNano> {
    if let Some(text) = quoted(if let Expr::Cast(cast) = constant { &cast.expr } else { constant }) {
        return read_interval(text).ok();
    }
    match planner::constant(constant)? {
        ScalarValue::IntervalMonthDayNano(span) => span,
        _ => None,
    }
}

/// The columns of rows that are any of these.
fn one_of<'a, V: Traced + 'a>(rows: impl Iterator<Item = &'a [V]>) -> Vec<V> {
    let either = |a: Vec<V>, b: Vec<V>| a.into_iter().zip(b).map(|(a, b)| a.or(b)).collect();
    rows.map(<[V]>::to_vec).reduce(either).unwrap_or_default()
}
