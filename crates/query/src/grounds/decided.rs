//! A key that is absent from `... JOIN ratings USING (feeder) WHERE kw > rating` may have failed the test, or may never have
//! reached it. With `(kw > rating) IS NOT NULL` in its place, the query gives the keys that did reach it. Those are
//! taken away for which it is NULL in any row.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_datafusion_err, plan_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, LogicalPlanBuilder, Operator};
use itertools::Itertools;
use xorcast_table::Table;

use super::marks::{Marked, Marks};
use super::tests_in;
use crate::rewrite::columns;

pub fn keys(plan: LogicalPlan, header: &mut Vec<String>, tables: &[&Table], key: &str) -> Result<LogicalPlan> {
    let place = header.iter().position(|it| it == key).ok_or_else(|| plan_datafusion_err!("no column {key:?}"))?;
    // A reading's key and its time only say which rows belong together.
    let is_measure = |table: &Table, place: usize| {
        let field = table.schema().field(place).clone();
        !(table.is_lookup() || field.data_type().is_temporal() || field.name().eq_ignore_ascii_case(key))
    };
    let measures = Marks { tables, is_source: &is_measure, is_generous: true };
    check_joins(&plan, &measures, key)?;
    check_tests(&plan, &measures)?;
    let (key_type, mut undecided) = (plan.schema().field(place).data_type().clone(), Vec::new());
    let relaxed = plan.transform_up_with_subqueries(|node| {
        let read = measures.of_inputs(&node);
        let with = |outcome: fn(Expr) -> Expr| {
            with_tests(&node, |tests| {
                let (judging, joining): (Vec<_>, Vec<_>) =
                    split_conjunction_owned(tests).into_iter().partition(|it| judges(it, &measures, &read));
                conjunction(judging).and_then(|it| conjunction(joining.into_iter().chain([outcome(it)])))
            })
        };
        let own_key = node.schema().iter().position(|it| it.1.name() == key && *it.1.data_type() == key_type);
        let is_inner = !matches!(&node, LogicalPlan::Join(it) if it.join_type.is_outer());
        if let Some((rows, own_key)) =
            with(Expr::is_null).zip(own_key).filter(|_| is_inner && node.all_out_ref_exprs().is_empty())
        {
            undecided.push(distinct(rows, own_key)?);
        }
        Ok(Transformed::yes(match (with(Expr::is_not_null), node) {
            (_, node) if picks_the_worst(&node, &measures) => node.inputs()[0].clone(),
            (relaxed, node) => relaxed.unwrap_or(node),
        }))
    })?;
    *header = vec![key.to_owned()];
    let without = |keys, (number, lost)| {
        LogicalPlanBuilder::except(
            keys,
            LogicalPlanBuilder::from(lost).alias(format!("undecided{number}"))?.build()?,
            true,
        )
    };
    undecided.into_iter().enumerate().try_fold(distinct(relaxed.data, place)?, without)
}

fn distinct(rows: LogicalPlan, place: usize) -> Result<LogicalPlan> {
    let column = columns(rows.schema()).swap_remove(place);
    LogicalPlanBuilder::from(rows).project([column])?.distinct()?.build()
}

/// `None` if it has no tests, or `change` gives none.
fn with_tests(node: &LogicalPlan, change: impl FnOnce(Expr) -> Option<Expr>) -> Option<LogicalPlan> {
    match node.clone() {
        LogicalPlan::Filter(mut filter) => {
            filter.predicate = change(filter.predicate)?;
            Some(LogicalPlan::Filter(filter))
        }
        LogicalPlan::Join(mut join) => {
            join.filter = Some(change(join.filter?)?);
            Some(LogicalPlan::Join(join))
        }
        _ => None,
    }
}

/// A rating for each hour may lack just the hour of the overload, and the key would still come out.
fn check_joins(plan: &LogicalPlan, measures: &Marks, key: &str) -> Result<()> {
    let is_detail =
        |table: &Table, place| !(table.is_lookup() || table.schema().field(place).name().eq_ignore_ascii_case(key));
    let details = Marks { tables: measures.tables, is_source: &is_detail, is_generous: false };
    let lookups = Marks { is_source: &|table, _| table.is_lookup(), ..details };
    let is_outer_detail =
        |it: &Expr| Ok(matches!(it, Expr::OuterReferenceColumn(_, it) if !it.name.eq_ignore_ascii_case(key)));
    let walk = plan.apply_with_subqueries(|node| {
        let [of_details, of_lookups, read] = [&details, &lookups, measures].map(|it| it.of_inputs(node));
        for test in tests_in(node).iter().flat_map(split_conjunction).filter(|it| !judges(it, measures, &read)) {
            if lookups.has_mark(test, &of_lookups)
                && (details.has_mark(test, &of_details) || test.exists(is_outer_detail)?)
            {
                return plan_err!(
                    "it joins a lookup table by more than {key}, so a row that lacks there would pass for no overload"
                );
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.map(drop)
}

/// A key that fails one of these would look as if it had never reached the test, and its warning would stay for ever.
fn check_tests(plan: &LogicalPlan, measures: &Marks) -> Result<()> {
    if !has_judgement(plan, measures) {
        return plan_err!("it compares no readings, but by an = of two columns, EXISTS or IN, which pass for joins");
    }
    let negates_judgement = |part: &Expr| {
        let negated = match part {
            Expr::Not(it) => Some(&**it),
            Expr::Exists(it) => it.negated.then_some(part),
            Expr::InSubquery(it) => it.negated.then_some(part),
            _ => None,
        };
        let has_judging_subquery = |it: &Expr| match it {
            Expr::Exists(it) => Ok(has_judgement(&it.subquery.subquery, measures)),
            Expr::InSubquery(it) => Ok(has_judgement(&it.subquery.subquery, measures)),
            _ => Ok(false),
        };
        negated.map_or(Ok(false), |it| it.exists(has_judging_subquery))
    };
    let walk = plan.apply_with_subqueries(|node| {
        let read = measures.of_inputs(node);
        for test in tests_in(node).iter().flat_map(split_conjunction).filter(|it| !judges(it, measures, &read)) {
            let is_of_one_row = !test.contains_outer() && test.column_refs().iter().map(|it| &it.relation).all_equal();
            let is_equality = matches!((node, test), (LogicalPlan::Filter(_), Expr::BinaryExpr(_)));
            if is_equality && is_of_one_row && measures.has_mark(test, &read) {
                return plan_err!("its test {test} passes for a join");
            } else if test.exists(negates_judgement)? {
                return plan_err!("it compares readings inside NOT EXISTS or NOT IN, which pass for joins");
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.map(drop)
}

fn has_judgement(plan: &LogicalPlan, measures: &Marks) -> bool {
    let walk = plan.apply_with_subqueries(|node| {
        let read = measures.of_inputs(node);
        let is_found = picks_the_worst(node, measures)
            || tests_in(node).iter().flat_map(split_conjunction).any(|it| judges(it, measures, &read));
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    walk.is_ok_and(|it| it == TreeNodeRecursion::Stop)
}

/// The worst ten are judged among all. What they are sorted by need not be in the output.
fn picks_the_worst(node: &LogicalPlan, measures: &Marks) -> bool {
    let LogicalPlan::Limit(limit) = node else { return false };
    let sorted = if let LogicalPlan::Projection(_) = *limit.input { &limit.input } else { node };
    measures.of_inputs(sorted).iter().any(|it| it.1)
}

/// A test that joins does not judge.
fn judges(test: &Expr, measures: &Marks, read: &Marked) -> bool {
    let varies = |it: &Expr| it.any_column_refs() || it.contains_outer();
    let joins = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) => {
            varies(left) && varies(right)
        }
        other => other.exists(|part| Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_)))).unwrap_or(true),
    };
    !joins && measures.has_mark(test, read)
}
