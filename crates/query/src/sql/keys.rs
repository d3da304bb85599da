//! Has each scan of a table with a `PRIMARY KEY` give one row of each key.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::{normalize_col, unnormalize_col};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, TableScan, Window, lit};
use itertools::Itertools;
use xorcast_model::engine::Source;
use xorcast_operators::{TableKey, has_subquery};
use xorcast_table::{Key, Table};

use super::{can_fail, may_swell};
use crate::leaf::{Leaf, Origin};
use crate::rewrite::{columns, named, project, with_inputs};

const MARK: &str = "#merged";

/// This runs after the optimizer, so no rule can move a test of a value to where it would revive a replaced row.
pub fn apply(plan: LogicalPlan, tables: &[&Table]) -> Result<LogicalPlan> {
    let mut tests = BTreeMap::<String, Vec<Option<Expr>>>::new();
    let keyed = replace_scans(plan.clone(), tables, &mut |table, test| {
        tests.entry(table.to_owned()).or_default().push(test.clone().map(unnormalize_col));
        test
    })?;
    tests.retain(|_, tests| !tests.iter().all_equal() && !tests.contains(&None));
    if tests.is_empty() {
        return Ok(keyed);
    }
    // A job's conflicting rows are the most that any scan of the table has met, so one must meet those of all.
    replace_scans(plan, tables, &mut |table, test| {
        tests.remove(table).map_or(test, |all| all.into_iter().flatten().unique().tree_reduce(Expr::or))
    })
}

/// `choose` gets a scan's table and the test of the keys that it needs, and gives the test of those that it is to read.
fn replace_scans(
    plan: LogicalPlan,
    tables: &[&Table],
    choose: &mut dyn FnMut(&str, Option<Expr>) -> Option<Expr>,
) -> Result<LogicalPlan> {
    let keyed = plan.transform_down_with_subqueries(|node| {
        let (rows, test) = match &node {
            LogicalPlan::Filter(filter) => (&*filter.input, Some(&filter.predicate)),
            other => (other, None),
        };
        let Some((Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan)) = Leaf::of(rows) else {
            return Ok(Transformed::no(node));
        };
        let Some(key) = tables.iter().copied().find(|table| table.name() == name).and_then(Table::key) else {
            return Ok(Transformed::no(node));
        };
        let rows = project(one_row_each(scan, key, test, |it| choose(name, it))?, columns(&scan.projected_schema))?;
        let node = if test.is_some() { with_inputs(&node, [rows])? } else { rows };
        let node = node.map_subqueries(|subquery| replace_scans(subquery, tables, choose).map(Transformed::yes))?.data;
        Ok(Transformed::new(node, true, TreeNodeRecursion::Jump))
    })?;
    Ok(keyed.data)
}

/// The rows with their copies, if this plan is the step that drops the copies. Both have the same columns.
pub fn with_copies(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    let LogicalPlan::Projection(projection) = plan else { return None };
    let LogicalPlan::Filter(filter) = &*projection.input else { return None };
    let LogicalPlan::Window(window) = &*filter.input else { return None };
    TableKey::of(window).map(|_| &*window.input)
}

/// All columns. Keys for which `test` cannot be true may be left out.
fn one_row_each(
    scan: &TableScan,
    key: &Key,
    test: Option<&Expr>,
    choose: impl FnOnce(Option<Expr>) -> Option<Expr>,
) -> Result<LogicalPlan> {
    let schema = Arc::new(DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?);
    let all = columns(&schema);
    let partition = key.columns.iter().map(|&place| all[place].clone()).collect_vec();

    let is_of_key = |test: &&Expr| {
        let reads_key = test.column_refs().into_iter().all(|it| partition.contains(&Expr::Column(it.clone())));
        reads_key && !has_subquery(test) && !can_fail(test, &schema)
    };
    let early = conjunction(test.into_iter().flat_map(split_conjunction).filter(is_of_key).cloned());
    let mut rows = LogicalPlan::TableScan(TableScan { projection: None, projected_schema: schema, ..scan.clone() });
    if let Some(early) = choose(early) {
        let tested = LogicalPlan::Filter(Filter::try_new(normalize_col(early, &rows)?, Arc::new(rows.clone()))?);
        // The operators that merge rows would not take it.
        if !may_swell(&tested) {
            rows = tested;
        }
    }

    let values = key.version.into_iter().chain(0..all.len()).unique().filter(|place| !key.columns.contains(place));
    let merge = TableKey { has_version: key.version.is_some(), counts_conflicts: !key.takes_greatest };
    let merge = merge.call(partition, values.map(|place| all[place].clone()).collect()).alias(MARK);
    let marked = LogicalPlan::Window(Window::try_new(vec![merge], Arc::new(rows))?);
    project(LogicalPlan::Filter(Filter::try_new(named(MARK).eq(lit(1_u64)), Arc::new(marked))?), all)
}
