//! Small steps from which rewritten plans are built.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};

/// Gives `node` new inputs that have the same columns as its old ones.
pub fn with_inputs(node: &LogicalPlan, inputs: impl IntoIterator<Item = LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(node.clone().map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?.data)
}

pub fn columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

/// In nodes.
pub fn size(expr: &Expr) -> usize {
    let mut size = 0;
    _ = expr.apply(|_| {
        size += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    size
}

pub fn named(name: impl Into<String>) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

pub fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(input))?))
}

/// Names each expression after the column of `schema` in its place.
pub fn aliased(exprs: Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    let alias = |(expr, name): (Expr, Column)| match expr {
        Expr::Column(column) if column == name => Expr::Column(column),
        expr => expr.alias_qualified(name.relation, name.name),
    };
    exprs.into_iter().zip(schema.columns()).map(alias).collect()
}

/// The first columns of `input`, under the names of `schema`.
pub fn renamed(input: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    if input.schema().columns() == schema.columns() {
        return Ok(input);
    }
    let exprs = aliased(columns(input.schema()), schema);
    project(input, exprs)
}

pub fn only_columns(schema: &DFSchema, indices: &[usize]) -> Result<DFSchema> {
    let fields = indices.iter().map(|&index| schema.qualified_field(index));
    DFSchema::new_with_metadata(
        fields.map(|(table, field)| (table.cloned(), field.clone())).collect(),
        schema.metadata().clone(),
    )
}

/// Rewrites each expression of `node`, and leaves the names of its columns as they were.
pub fn keeping_names(
    node: LogicalPlan,
    mut rewrite: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let mut keeping_name = |expr| {
        let name = names.save(&expr);
        Ok(rewrite(expr)?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| match expr {
        // Each of its members is a column.
        Expr::GroupingSet(_) => expr.map_children(&mut keeping_name),
        _ => keeping_name(expr),
    })
}
