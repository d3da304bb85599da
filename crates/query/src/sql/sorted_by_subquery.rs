//! Lets a subquery in an ORDER BY use the columns of its query's tables, which go before aliases of the same name.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort};

use crate::rewrite::{columns, keeping_names, project};

/// A sort sees only the select list, so each such column is added to that under a name of its own.
pub fn with_its_columns(sort: Sort) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(select) = Arc::unwrap_or_clone(sort.input.clone()) else {
        return Ok(LogicalPlan::Sort(sort));
    };
    let (tables, mut exprs, mut names) = (select.input.schema(), select.expr.clone(), HashMap::new());
    let mut redirect = |part: Expr| {
        let Expr::OuterReferenceColumn(_, column) = &part else { return Ok(Transformed::no(part)) };
        let Some(place) = place_in(tables, column) else { return Ok(Transformed::no(part)) };
        let name = names.entry(place).or_insert_with(|| {
            let name = format!("#sort_column{place}");
            exprs.push(Expr::Column(tables.qualified_field(place).into()).alias(&name));
            Column::new_unqualified(name)
        });
        Ok(Transformed::yes(Expr::OuterReferenceColumn(tables.fields()[place].clone(), name.clone())))
    };
    let mut new = LogicalPlan::Sort(sort.clone()).map_subqueries(|subquery| {
        let LogicalPlan::Subquery(mut subquery) = subquery else { return Ok(Transformed::no(subquery)) };
        let rows = Arc::unwrap_or_clone(subquery.subquery)
            .transform_up(|node| keeping_names(node, |expr| expr.transform_up(&mut redirect)))?;
        (subquery.outer_ref_columns, subquery.subquery) = (rows.data.all_out_ref_exprs(), Arc::new(rows.data));
        Ok(Transformed::yes(LogicalPlan::Subquery(subquery)))
    })?;
    match &mut new.data {
        LogicalPlan::Sort(new) if !names.is_empty() => new.input = Arc::new(project((*select.input).clone(), exprs)?),
        _ => return Ok(LogicalPlan::Sort(sort)),
    }
    project(new.data, columns(&select.schema))
}

fn place_in(tables: &DFSchema, column: &Column) -> Option<usize> {
    let is_only = column.relation.is_some() || tables.qualified_fields_with_unqualified_name(&column.name).len() == 1;
    tables.maybe_index_of_column(column).filter(|_| is_only)
}
