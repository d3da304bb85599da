//! Which columns of a plan are made from certain columns of its tables.

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use xorcast_table::Table;

use super::scanned;
use crate::rewrite::columns;

/// Each column, and whether it is.
pub type Marked = Vec<(Expr, bool)>;

pub struct Marks<'a> {
    pub tables: &'a [&'a Table],
    /// By its place in its table.
    pub is_source: &'a dyn Fn(&Table, usize) -> bool,
    /// Also what only counts rows that have a mark, and values of an outer query.
    pub is_generous: bool,
}

impl Marks<'_> {
    pub fn of_inputs(&self, node: &LogicalPlan) -> Marked {
        node.inputs().into_iter().flat_map(|it| columns(it.schema()).into_iter().zip(self.of_columns(it))).collect()
    }

    pub fn has_mark(&self, expr: &Expr, read: &Marked) -> bool {
        let has_mark = |part: &Expr| match part {
            Expr::Column(own) => read
                .iter()
                .filter(|it| it.1)
                .filter_map(|it| it.0.try_as_col())
                .any(|it| it.name == own.name && (own.relation.is_none() || it.relation == own.relation)),
            Expr::OuterReferenceColumn(field, _) => self.is_generous && !field.data_type().is_temporal(),
            _ => false,
        };
        expr.exists(|part| Ok(has_mark(part))).unwrap_or(false)
    }

    fn of_columns(&self, node: &LogicalPlan) -> Vec<bool> {
        let (width, read) = (node.schema().fields().len(), self.of_inputs(node));
        let other = self.is_generous && read.iter().any(|it| it.1);
        let of = |expr: &Expr| self.has_mark(expr, &read);
        match (node, scanned(node, self.tables)) {
            (_, Some((table, places))) => places.into_iter().map(|place| (self.is_source)(table, place)).collect(),
            (LogicalPlan::Projection(projection), _) => projection.expr.iter().map(of).collect(),
            (LogicalPlan::Aggregate(it), _) if it.group_expr.len() + it.aggr_expr.len() == width => {
                it.group_expr.iter().map(of).chain(it.aggr_expr.iter().map(|it| other || of(it))).collect()
            }
            (LogicalPlan::Window(it), _) => {
                read.iter().map(|it| it.1).chain(it.window_expr.iter().map(|it| other || of(it))).collect()
            }
            (LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_), _) => {
                (0..width).map(|place| read.iter().skip(place).step_by(width).any(|it| it.1)).collect()
            }
            _ => {
                let passed = |column: Expr| read.iter().find(|it| it.0 == column).map_or(other, |it| it.1);
                columns(node.schema()).into_iter().map(passed).collect()
            }
        }
    }
}
