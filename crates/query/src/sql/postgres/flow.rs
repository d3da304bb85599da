//! Carries something that is known of each value through a plan, as it was written.

use std::collections::HashMap;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Subquery};

pub trait Traced: Copy {
    const UNRELATED: Self;

    /// For a value that may be either.
    fn or(self, other: Self) -> Self;
}

pub struct Context<V> {
    /// The columns that each node around this one reads, innermost last.
    scopes: Vec<HashMap<Column, V>>,
}

impl<V> Default for Context<V> {
    fn default() -> Self {
        Self { scopes: Vec::new() }
    }
}

pub trait Flow {
    type Value: Traced;

    fn context(&mut self) -> &mut Context<Self::Value>;

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<Self::Value>>;

    fn value(&mut self, expr: &Expr) -> Self::Value;

    /// Each column of a recursive query.
    fn recursive(&mut self, inputs: &[Self::Value]) -> Self::Value;

    fn columns(&mut self, plan: &LogicalPlan) -> Vec<Self::Value> {
        let depth = self.context().scopes.len();
        self.context().scopes.push(HashMap::new());
        let mut inputs = Vec::new();
        // The right side of a lateral join sees the left.
        for input in plan.inputs() {
            let values = self.columns(input);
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

/// The columns of rows that are any of these.
fn one_of<'a, V: Traced + 'a>(rows: impl Iterator<Item = &'a [V]>) -> Vec<V> {
    let either = |a: Vec<V>, b: Vec<V>| a.into_iter().zip(b).map(|(a, b)| a.or(b)).collect();
    rows.map(<[V]>::to_vec).reduce(either).unwrap_or_default()
}
