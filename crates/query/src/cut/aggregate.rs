//! Places a GROUP BY: in the open stage, after combining, or after a shuffle of its rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder, lit};
use itertools::Itertools;
use xorcast_operators::{Combinable, over_counts};

use super::Cutter;
use super::flow::{Flow, Keyed};
use super::key::shared_by_all_sets;
use super::sets::few_sets;
use crate::leaf::{self, Origin};
use crate::rewrite::{self, named};
use crate::sql::SESSION;

impl Cutter<'_> {
    pub(super) fn aggregate(&mut self, aggregate: &Aggregate) -> Result<Flow> {
        let input = self.flow(&aggregate.input)?;
        self.aggregate_over(input, aggregate)
    }

    pub(super) fn aggregate_over(&mut self, input: Flow, aggregate: &Aggregate) -> Result<Flow> {
        let node = LogicalPlan::Aggregate(aggregate.clone());
        let shared = shared_by_all_sets(&aggregate.group_expr);
        let mut input = self.borrow(input, &shared)?;
        match &input {
            Flow::Local(_) => return input.then(&node),
            Flow::Keyed(keyed) if keyed.has_together(&shared) => return input.then(&node),
            _ => {}
        }
        let columns = aggregate.input.schema();
        let calls = aggregate.aggr_expr.iter().map(|expr| Combinable::new(expr, columns)).collect::<Option<Vec<_>>>();
        // These could do with a further stage of states. The others bring their rows together below.
        if let Flow::Keyed(keyed) = &mut input
            && (calls.is_some() || aggregate.aggr_expr.iter().all(|expr| distinct_args(expr).is_some()))
            && self.narrow(keyed, &shared)
        {
            return input.then(&node);
        }
        if let Some(calls) = calls
            && !(matches!(input, Flow::Spread(_)) && is_nearly_a_row_each(&shared, columns))
        {
            return self.combine(input, aggregate, &calls);
        }
        if let Some((values, outer)) = by_distinct_values(aggregate)? {
            let values = self.aggregate_over(input, &values)?;
            return self.aggregate_over(values, &outer)?.then(&as_columns_of(outer, aggregate)?);
        }
        if let Some((values, outer)) = by_counted_values(aggregate)? {
            let values = self.aggregate_over(input, &values)?;
            let outer_node = LogicalPlan::Aggregate(outer.clone());
            return self.together(values, &[])?.then(&outer_node)?.then(&as_columns_of(outer, aggregate)?);
        }
        if aggregate.group_expr.is_empty()
            && let Some(parts) = in_parts(aggregate)?
        {
            return self.flow(&parts);
        }
        if let (Some(sets), []) = (few_sets(aggregate), &shared[..]) {
            return match self.settle(input)? {
                Flow::Spread(rows) => self.set_by_set(&rows, aggregate, &sets),
                local => local.then(&node),
            };
        }
        self.together(input, &shared)?.then(&node)
    }

    /// Aggregates rows where they are, and shuffles one state for each group.
    fn combine(&mut self, input: Flow, aggregate: &Aggregate, calls: &[Combinable]) -> Result<Flow> {
        let groups = grouping_set_to_exprlist(&aggregate.group_expr)?;
        let group = |expr: &Expr| named(group_name(groups.iter().position(|group| *group == expr).unwrap_or(0), expr));
        let states = |phase: &dyn Fn(&Combinable, Expr) -> Expr| {
            let state = |(index, call)| phase(call, named(format!("#state{index}"))).alias(format!("#state{index}"));
            calls.iter().enumerate().map(state).collect_vec()
        };
        let renamed =
            groups.iter().enumerate().map(|(index, &expr)| expr.clone().unalias().alias(group_name(index, expr)));
        let start = Aggregate::try_new(aggregate.input.clone(), renamed.collect(), states(&|call, _| call.start()))?;
        let partial = Arc::new(leaf::scan(Origin::Port(0), &start.schema));
        let by_group = groups.iter().map(|expr| group(expr)).collect();
        let merge = LogicalPlan::Aggregate(Aggregate::try_new(partial.clone(), by_group, states(&Combinable::merge))?);
        let sets = aggregate.group_expr.iter().map(|expr| map_grouping(expr, &group)).collect_vec();
        let shared = shared_by_all_sets(&sets);
        let results = calls.iter().enumerate();
        let results =
            results.map(|(index, call)| call.finish(named(format!("#state{index}"))).alias(format!("#result{index}")));
        let finish = Aggregate::try_new(partial, sets, results.collect())?;

        let input = if matches!(input, Flow::Spread(_)) { self.settle(input)? } else { input };
        let partial = input.then(&LogicalPlan::Aggregate(start))?;
        let partial = if matches!(partial, Flow::Keyed(_)) { self.settle(partial)? } else { partial };
        let partial = match partial {
            Flow::Spread(branches) => Flow::Keyed(Keyed { merge: Some(merge), ..Keyed::shuffle(branches, &shared)? }),
            local => local,
        };
        partial.then(&LogicalPlan::Aggregate(finish.clone()))?.then(&as_columns_of(finish, aggregate)?)
    }
}

/// Unique, and readable in an explanation.
fn group_name(index: usize, expr: &Expr) -> String {
    format!("{}#{index}", crate::explain::text(expr))
}

fn as_columns_of(new: Aggregate, original: &Aggregate) -> Result<LogicalPlan> {
    let exprs = rewrite::aliased(rewrite::columns(&new.schema), &original.schema);
    rewrite::project(LogicalPlan::Aggregate(new), exprs)
}

fn map_grouping(expr: &Expr, map: &dyn Fn(&Expr) -> Expr) -> Expr {
    let all = |exprs: &Vec<Expr>| exprs.iter().map(map).collect_vec();
    match expr {
        Expr::GroupingSet(GroupingSet::Rollup(exprs)) => Expr::GroupingSet(GroupingSet::Rollup(all(exprs))),
        Expr::GroupingSet(GroupingSet::Cube(exprs)) => Expr::GroupingSet(GroupingSet::Cube(all(exprs))),
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => {
            Expr::GroupingSet(GroupingSet::GroupingSets(sets.iter().map(all).collect()))
        }
        plain => map(plain),
    }
}

/// A batch has few rows for one name at one instant. A state for each would be longer than the coded rows.
fn is_nearly_a_row_each(groups: &[Expr], input: &DFSchema) -> bool {
    let types =
        groups.iter().filter(|expr| expr.try_as_col().is_some()).flat_map(|expr| expr.get_type(input)).collect_vec();
    types.iter().any(DataType::is_string) && types.iter().any(|t| matches!(t, DataType::Timestamp(..)))
}

/// The arguments of a call whose result depends only on which values there are.
fn distinct_args(expr: &Expr) -> Option<Vec<Expr>> {
    match expr.clone().unalias_nested().data {
        Expr::AggregateFunction(call) if call.params.distinct && call.params.filter.is_none() => {
            (call.params.args.len() == 1 && call.params.order_by.is_empty()).then_some(call.params.args)
        }
        _ => None,
    }
}

/// `f(DISTINCT x) GROUP BY g` is `f(x)` over `GROUP BY g, x`, and both of those combine.
fn by_distinct_values(aggregate: &Aggregate) -> Result<Option<(Aggregate, Aggregate)>> {
    let has_sets = matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]);
    let (Ok(Some(args)), false) = (aggregate.aggr_expr.iter().map(distinct_args).all_equal_value(), has_sets) else {
        return Ok(None);
    };
    let exprs = aggregate.group_expr.iter().chain(&args).enumerate();
    let exprs = exprs.map(|(index, expr)| expr.clone().unalias().alias(group_name(index, expr))).collect();
    let values = Aggregate::try_new(aggregate.input.clone(), exprs, Vec::new())?;
    let mut groups = rewrite::columns(&values.schema);
    let value = groups.split_off(aggregate.group_expr.len());
    let calls = aggregate.aggr_expr.iter().map(|expr| {
        let mut plain = expr.clone().unalias_nested().data;
        if let Expr::AggregateFunction(call) = &mut plain {
            (call.params.args, call.params.distinct) = (value.clone(), false);
        }
        plain.alias(expr.schema_name().to_string())
    });
    let outer = Aggregate::try_new(Arc::new(LogicalPlan::Aggregate(values.clone())), groups, calls.collect())?;
    Ok(Some((values, outer)))
}

/// The argument of a percentile that can be worked out from how often each value occurs.
fn counted_arg(expr: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else { return None };
    over_counts(&call, lit(0), lit(0)).map(|_| call.params.args[0].clone())
}

/// A percentile of all rows must be found in one task. Measurements repeat, so that task gets each value once, counted.
fn by_counted_values(aggregate: &Aggregate) -> Result<Option<(Aggregate, Aggregate)>> {
    let (Ok(Some(arg)), []) =
        (aggregate.aggr_expr.iter().map(counted_arg).all_equal_value(), &aggregate.group_expr[..])
    else {
        return Ok(None);
    };
    let (value, count) = (group_name(0, &arg), SESSION.aggregate_functions()["count"].call(vec![lit(1)]));
    let values =
        Aggregate::try_new(aggregate.input.clone(), vec![arg.unalias().alias(&value)], vec![count.alias("#count")])?;
    let calls = aggregate.aggr_expr.iter().filter_map(|expr| {
        let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else { return None };
        Some(over_counts(&call, named(&value), named("#count"))?.alias(expr.schema_name().to_string()))
    });
    let outer = Aggregate::try_new(Arc::new(LogicalPlan::Aggregate(values.clone())), Vec::new(), calls.collect())?;
    Ok(Some((values, outer)))
}

/// With no GROUP BY, one DISTINCT or percentile among other aggregates would send every row to one box. Each kind gets its own pass.
fn in_parts(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let kind = |expr: &Expr| (distinct_args(expr), counted_arg(expr));
    let mut parts: Vec<Vec<Expr>> = Vec::new();
    for expr in &aggregate.aggr_expr {
        match parts.iter_mut().find(|part| kind(&part[0]) == kind(expr)) {
            Some(part) => part.push(expr.clone()),
            None => parts.push(vec![expr.clone()]),
        }
    }
    // A part that needs every row in one task anyway may as well serve for all.
    let is_gathered =
        |expr: &Expr| kind(expr) == (None, None) && Combinable::new(expr, aggregate.input.schema()).is_none();
    if parts.len() < 2 || aggregate.aggr_expr.iter().any(is_gathered) {
        return Ok(None);
    }
    let part = |calls| Aggregate::try_new(aggregate.input.clone(), Vec::new(), calls).map(LogicalPlan::Aggregate);
    let mut joined = LogicalPlanBuilder::from(part(parts.remove(0))?);
    for calls in parts {
        joined = joined.cross_join(part(calls)?)?;
    }
    rewrite::project(joined.build()?, rewrite::columns(&aggregate.schema)).map(Some)
}
