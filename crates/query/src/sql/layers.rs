//! Ties each expression that can fail to the tests that guard it, before the optimizer moves either.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, JoinType, LogicalPlan, Operator, when};
use itertools::Itertools;

use super::correlated::is_joined;
use super::guards::can_fail_for_some_row;
use super::kernel::{IDENTITY, Kernel};
use crate::rewrite::keeping_names;

/// Keeps the optimizer from moving its argument, or seeing that it stands elsewhere too.
pub const APART: Kernel = Kernel { name: "apart", ..IDENTITY };

/// It runs before subqueries become joins.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let node = keeping_names(node, |expr| expr.transform_up(|expr| in_expr(expr, &schema).map(Transformed::yes)))?;
        Ok(Transformed::yes(match node.data {
            LogicalPlan::Filter(filter) => in_layers(filter, &schema)?,
            LogicalPlan::Join(mut join) => {
                let tests = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
                join.filter = conjunction(with_guarded_keys(tests, join.join_type == JoinType::Inner, &schema)?);
                LogicalPlan::Join(join)
            }
            node => node,
        }))
    })?;
    Ok(rewritten.data)
}

fn in_expr(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) = &mut expr
        && becomes_a_join(right)
        && !becomes_a_join(left)
    {
        let is_open = if *op == Operator::Or { left.clone().is_not_true() } else { left.clone().is_not_false() };
        guard_sought_values(right, &is_open, schema)?;
    }
    match &mut expr {
        // The optimizer would write `(g AND b) OR (h AND b)` as `b AND (g OR h)`.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let (lefts, mut rights) = (split_conjunction(left), split_conjunction_owned(std::mem::take(right)));
            for (place, test) in rights.iter_mut().enumerate() {
                let is_guarded = lefts.iter().position(|twin| *twin == test).is_some_and(|twin| twin + place > 0);
                if is_guarded && can_fail_for_some_row(test, schema) {
                    *test = APART.call(vec![std::mem::take(test)]);
                }
            }
            **right = conjunction(rights).unwrap_or_default();
        }
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            let inputs = params.args.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr));
            guard_inputs(inputs, params.filter.as_deref(), schema)?;
        }
        Expr::WindowFunction(call) => guard_inputs(call.params.args.iter_mut(), call.params.filter.as_deref(), schema)?,
        _ => {}
    }
    Ok(expr)
}

/// The `x` of `x IN (subquery)` becomes the key of a join, which is worked out for every row.
fn guard_sought_values(test: &mut Expr, guard: &Expr, schema: &DFSchema) -> Result<()> {
    let in_part = |mut part: Expr| {
        if let Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) = &mut part
            && subquery.subquery.schema().fields().len() == 1
        {
            guard_inputs([&mut **expr].into_iter(), Some(guard), schema)?;
        }
        Ok(Transformed::yes(part))
    };
    *test = std::mem::take(test).transform_up(in_part)?.data;
    Ok(())
}

/// An aggregate's inputs are worked out even for the rows that its FILTER turns away.
fn guard_inputs<'a>(
    inputs: impl Iterator<Item = &'a mut Expr>,
    filter: Option<&Expr>,
    schema: &DFSchema,
) -> Result<()> {
    let Some(filter) = filter else { return Ok(()) };
    for input in inputs.filter(|input| can_fail_for_some_row(input, schema)) {
        *input = when(filter.clone(), std::mem::take(input)).end()?;
    }
    Ok(())
}

fn becomes_a_join(test: &Expr) -> bool {
    test.exists(|part| Ok(is_joined(part))).unwrap_or(true)
}

fn tables(expr: &Expr) -> HashSet<Option<TableReference>> {
    expr.column_refs().into_iter().map(|column| column.relation.clone()).collect()
}

fn may_be_a_key(test: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = test else { return false };
    let (left, right) = (tables(left), tables(right));
    !left.is_empty() && !right.is_empty() && left.is_disjoint(&right) && !becomes_a_join(test)
}

/// A join works its keys out for all rows of a side. In an inner join, the tests that cannot fail have been applied by then.
fn with_guarded_keys(mut tests: Vec<Expr>, is_inner: bool, schema: &DFSchema) -> Result<Vec<Expr>> {
    for place in (0..tests.len()).filter(|&place| may_be_a_key(&tests[place])).collect_vec() {
        let Expr::BinaryExpr(mut equality) = tests[place].clone() else { continue };
        for key in
            [&mut *equality.left, &mut *equality.right].into_iter().filter(|key| can_fail_for_some_row(key, schema))
        {
            let own = tables(key);
            let guards = tests[..place].iter().filter(|test| {
                let is_local = tables(test).is_subset(&own) && !becomes_a_join(test) && !test.contains_outer();
                is_local && (!is_inner || can_fail_for_some_row(test, schema))
            });
            if let Some(guard) = conjunction(guards.cloned()) {
                *key = when(guard, std::mem::take(key)).end()?;
            }
        }
        tests[place] = Expr::BinaryExpr(equality);
    }
    Ok(tests)
}

/// Tests that cannot fail go first. A subquery then gets a filter of its own, so that its join comes in its turn.
fn in_layers(filter: Filter, schema: &DFSchema) -> Result<LogicalPlan> {
    let tests = with_guarded_keys(split_conjunction_owned(filter.predicate), true, schema)?;
    let (mut layers, mut outer) = (vec![Vec::new()], Vec::new());
    let has_joins = tests.iter().any(becomes_a_join);
    for test in
        tests.into_iter().sorted_by_cached_key(|test| becomes_a_join(test) || can_fail_for_some_row(test, schema))
    {
        if has_joins && test.contains_outer() {
            outer.push(test);
        } else if becomes_a_join(&test) || (layers.len() > 1 && !may_be_a_key(&test)) {
            layers.push(vec![test]);
        } else {
            layers[0].push(test);
        }
    }
    let mut layers = layers.into_iter().chain([outer]).filter_map(conjunction);
    layers.try_fold(Arc::unwrap_or_clone(filter.input), |input, test| {
        Filter::try_new(test, Arc::new(input)).map(LogicalPlan::Filter)
    })
}
