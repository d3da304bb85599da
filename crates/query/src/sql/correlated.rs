//! Turns into joins the correlated subqueries that DataFusion cannot, or gets wrong: all but the plainest.
//!
//! The distinct values of the outer columns are the *domain*. It is joined in at the bottom of the subquery, and its
//! columns are carried to the top: a group or a LIMIT on the way then holds for each of its rows apart. This is the
//! method of Neumann and Kemper, "Unnesting Arbitrary Queries".

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Int64Type;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result, exec_err, plan_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Distinct, Expr, ExprFunctionExt, ExprSchemable, FetchType, Filter, Join, JoinConstraint,
    JoinType, Limit, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, SortExpr, Subquery, Union, Window,
    binary_expr, lit, when,
};
use itertools::Itertools;

use super::kernel::Kernel;
use super::repeats::repeatable;
use super::text::READS_MAX;
use super::{SESSION, comparisons, uniqueness};
use crate::rewrite::{aliased, columns, keeping_names, named, project, renamed, with_inputs};

/// Its first argument, unless its second counts several rows.
const ONLY: Kernel = Kernel {
    name: "subquery",
    takes: "a value and a count",
    types: |args| Some((args.to_vec(), args.first()?.clone())),
    compute: |args| {
        let counts = args.values::<Int64Type>(1)?;
        if (0..args.rows).any(|row| counts.get(row) > Some(&1)) {
            return exec_err!("it gave more than one row, where one value is needed");
        }
        Ok(args.arrays[0].clone())
    },
};

/// It runs after types are coerced.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut names = Names::default();
    let rewritten = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(join) => in_join(join, &mut names).map(Transformed::yes),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => in_expressions(node, &mut names).map(Transformed::yes),
        LogicalPlan::Aggregate(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Distinct(Distinct::On(_)) => in_a_select_list(node, &mut names).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })?;
    Ok(rewritten.data)
}

#[derive(Default)]
struct Names(usize);

impl Names {
    fn next(&mut self) -> String {
        self.0 += 1;
        format!("#outer{}", self.0)
    }
}

/// DataFusion makes joins only of the subqueries in filters and select lists. So the others move to one below their node.
fn in_a_select_list(node: LogicalPlan, names: &mut Names) -> Result<LogicalPlan> {
    let (input, mut moved) = (node.inputs()[0].clone(), Vec::new());
    let mut lower = |part: Expr| {
        if let Expr::AggregateFunction(call) = &part
            && call.params.args.iter().any(Expr::contains_outer)
            && !part.any_column_refs()
        {
            return plan_err!("an aggregate in a subquery must use a column of that subquery");
        }
        if !is_joined(&part) {
            return Ok(Transformed::no(part));
        }
        let name = names.next();
        moved.push(part.alias(&name));
        Ok(Transformed::yes(named(name)))
    };
    let new = keeping_names(node.clone(), |expr| expr.transform_down(&mut lower))?.data;
    if moved.is_empty() {
        return Ok(node);
    }
    let exprs = [columns(input.schema()), moved].concat();
    let new = with_inputs(&new, [in_expressions(project(input, exprs)?, names)?])?.recompute_schema()?;
    project(new, columns(node.schema()))
}

/// Whether the top of `expr` is a subquery that will become a join.
pub fn is_joined(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarSubquery(subquery) => !subquery.outer_ref_columns.is_empty(),
        other => matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)),
    }
}

fn in_expressions(node: LogicalPlan, names: &mut Names) -> Result<LogicalPlan> {
    let node = keeping_names(node, |expr| expr.transform_up(|part| with_own_name(part, names)))?.data;
    let (input, mut subqueries) = (node.inputs()[0], Vec::new());
    node.apply_expressions(|expr| {
        expr.apply(|part| {
            subqueries.extend(hard_subquery(part, input).map(|subquery| (part.clone(), subquery.clone())));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if subqueries.is_empty() {
        return Ok(node);
    }
    let outer = repeatable(input.clone())?;
    let (mut joined, mut replacements) = (outer.clone(), HashMap::new());
    for (old, subquery) in subqueries.into_iter().unique() {
        let rows = if matches!(old, Expr::ScalarSubquery(_)) { outer.clone() } else { uncorrelated(&outer)? };
        let (mut domain, mut new) = (Domain::new(&rows, &subquery.subquery, names)?, old.clone());
        match &mut new {
            Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) => *subquery = domain.plainly_correlated(subquery)?,
            _ => (joined, new) = domain.join_value(joined, &subquery.subquery)?,
        }
        check_reads(&joined)?;
        replacements.insert(old, new);
    }
    let replace = |part: Expr| Ok(replacements.get(&part).cloned().map_or(Transformed::no(part), Transformed::yes));
    let new = keeping_names(with_inputs(&node, [joined])?, |expr| expr.transform_down(replace))?.data;
    let new = new.recompute_schema()?;
    check_reads(&new)?;
    if new.schema().columns() == node.schema().columns() { Ok(new) } else { project(new, columns(node.schema())) }
}

/// A domain that stays inside a subquery cannot use the columns of a query further out. It may have rows to spare instead.
fn uncorrelated(outer: &LogicalPlan) -> Result<LogicalPlan> {
    if references(outer).is_empty() || !is_plain(outer, false) {
        return Ok(outer.clone());
    }
    let loosened = outer.clone().transform_up(|node| match node {
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            let own = split_conjunction_owned(predicate).into_iter().filter(|test| !test.contains_outer());
            filter(conjunction(own).unwrap_or(lit(true)), Arc::unwrap_or_clone(input)).map(Transformed::yes)
        }
        node => Ok(Transformed::no(node)),
    })?;
    Ok(loosened.data)
}

/// DataFusion puts the two sides of ANY and ALL in one filter, where their names could clash.
fn with_own_name(mut expr: Expr, names: &mut Names) -> Result<Transformed<Expr>> {
    let Expr::SetComparison(test) = &mut expr else { return Ok(Transformed::no(expr)) };
    let rows = deciding_values(test)?.unwrap_or_else(|| (*test.subquery.subquery).clone());
    let values = columns(rows.schema()).into_iter().map(|value| value.alias(names.next())).collect();
    test.subquery.subquery = Arc::new(project(rows, values)?);
    Ok(Transformed::yes(expr))
}

/// Each outer row is compared with each of the subquery's. Its extremes will do, and a NULL if it has one.
fn deciding_values(test: &SetComparison) -> Result<Option<LogicalPlan>> {
    let (rows, is_all) = (&test.subquery.subquery, test.quantifier == SetQuantifier::All);
    let extremes: &[&str] = match (test.op, is_all) {
        (Operator::Gt | Operator::GtEq, true) | (Operator::Lt | Operator::LtEq, false) => &["max"],
        (Operator::Gt | Operator::GtEq, false) | (Operator::Lt | Operator::LtEq, true) => &["min"],
        (Operator::Eq, true) | (Operator::NotEq, false) => &["min", "max"],
        _ => return Ok(None),
    };
    if rows.schema().field(0).data_type().is_null() {
        return Ok(None);
    }
    let value = columns(rows.schema()).remove(0);
    let call = |name: &&str| SESSION.aggregate_functions()[*name].call(vec![value.clone()]).alias(format!("#{name}"));
    let groups = Aggregate::try_new(rows.clone(), vec![value.clone().is_null()], extremes.iter().map(call).collect())?;
    let only = |name: &&str| {
        project(LogicalPlan::Aggregate(groups.clone()), vec![named(format!("#{name}")).alias("#extreme")])
    };
    let mut each: Vec<_> = extremes.iter().map(only).try_collect()?;
    if each.len() == 1 {
        return Ok(each.pop());
    }
    Ok(Some(LogicalPlan::Union(Union::try_new_with_loose_types(each.into_iter().map(Arc::new).collect())?)))
}

/// The subquery at the top of `expr`, if it is one that DataFusion cannot plan.
fn hard_subquery<'a>(expr: &'a Expr, outer: &LogicalPlan) -> Option<&'a Subquery> {
    let subquery = match expr {
        // It knows that such a LIMIT changes nothing.
        Expr::Exists(test) if matches!(&*test.subquery.subquery, LogicalPlan::Limit(Limit { skip: None, input, .. }) if is_plain(input, false) && has_clear_names(input)) =>
        {
            return None;
        }
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => subquery,
        _ => return None,
    };
    needs_domain(&subquery.subquery, outer, matches!(expr, Expr::ScalarSubquery(_))).then_some(subquery)
}

/// The tests of an inner join may as well come after it, where a subquery can be planned.
fn in_join(mut join: Join, names: &mut Names) -> Result<LogicalPlan> {
    let is_correlated = |test: &Expr| test.exists(|part| Ok(is_joined(part))).unwrap_or(false);
    let Some(tests) = join.filter.take_if(|tests| join.join_type == JoinType::Inner && is_correlated(tests)) else {
        return in_lateral_join(join, names);
    };
    let (after, within): (Vec<_>, Vec<_>) = split_conjunction_owned(tests).into_iter().partition(is_correlated);
    let join = in_lateral_join(Join { filter: conjunction(within), ..join }, names)?;
    in_expressions(filter(conjunction(after).unwrap_or(lit(true)), join)?, names)
}

fn in_lateral_join(mut join: Join, names: &mut Names) -> Result<LogicalPlan> {
    let right = match &*join.right {
        LogicalPlan::SubqueryAlias(alias) => &*alias.input,
        right => right,
    };
    // DataFusion would drop the keys that USING gave.
    if matches!(right, LogicalPlan::Subquery(_)) {
        let keys = join.on.drain(..).map(|(left, right)| left.eq(right));
        (join.filter, join.join_constraint) = (conjunction(keys.chain(join.filter.take())), JoinConstraint::On);
    }
    let subquery = match right {
        LogicalPlan::Subquery(subquery) if is_bound(&subquery.subquery, &join.left) => subquery,
        _ => return Ok(LogicalPlan::Join(join)),
    };
    let left = repeatable(Arc::unwrap_or_clone(join.left))?;
    let right = Domain::new(&left, &subquery.subquery, names)?.plainly_correlated(subquery)?;
    // DataFusion would take a column in ON for an inner table's that has the same name.
    let rows = renamed((*right.subquery).clone(), join.right.schema())?;
    let right = LogicalPlan::Subquery(right.with_plan(Arc::new(rows)));
    let is_named = matches!(*join.right, LogicalPlan::SubqueryAlias(_));
    join.right = Arc::new(if is_named { with_inputs(&join.right, [right])? } else { right });
    join.left = Arc::new(left);
    let join = LogicalPlan::Join(join);
    check_reads(&join).map(|()| join)
}

/// A domain reads the outer query again, so subqueries on top of one another double the plan.
fn check_reads(plan: &LogicalPlan) -> Result<()> {
    let mut reads = 0;
    plan.apply_with_subqueries(|node| {
        reads += usize::from(node.inputs().is_empty());
        if reads > READS_MAX {
            return plan_err!("the SQL reads tables more than {READS_MAX} times, once its subqueries are written out");
        }
        Ok(TreeNodeRecursion::Continue)
    })
    .map(drop)
}

fn filter(test: Expr, input: LogicalPlan) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Filter(Filter::try_new(test, Arc::new(input))?))
}

/// The outer columns that `plan` uses, but not those that a lateral join inside it binds.
fn references(plan: &LogicalPlan) -> Vec<Expr> {
    let mut found = Vec::new();
    _ = plan.apply_expressions(|expr| {
        expr.apply(|part| {
            found.extend(matches!(part, Expr::OuterReferenceColumn(..)).then(|| part.clone()));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    found.extend(plan.inputs().into_iter().flat_map(references));
    if let LogicalPlan::Join(join) = plan {
        let is_lateral = join.right.exists(|node| Ok(matches!(node, LogicalPlan::Subquery(_)))).unwrap_or(false);
        found.retain(|reference| !(is_lateral && join.left.schema().has_column(&column_of(reference))));
    }
    found.into_iter().unique().collect()
}

fn column_of(reference: &Expr) -> Column {
    if let Expr::OuterReferenceColumn(_, column) = reference { column.clone() } else { Column::new_unqualified("") }
}

/// Whether outer columns stand only in filters, with nothing above them that sees more than one row at a time.
/// Below an aggregate, they must also be keys.
fn is_plain(plan: &LogicalPlan, is_grouped: bool) -> bool {
    let is_equality = |test: &Expr| match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => [(left, right), (right, left)]
            .iter()
            .any(|(inner, outer)| matches!(***inner, Expr::Column(_)) && !outer.any_column_refs()),
        _ => false,
    };
    let is_step = match plan {
        _ if references(plan).is_empty() => return true,
        LogicalPlan::Filter(filter) if filter.predicate.exists(seeks_outer_value).unwrap_or(true) => false,
        LogicalPlan::Filter(filter) => {
            !is_grouped
                || split_conjunction(&filter.predicate)
                    .into_iter()
                    .filter(|test| test.contains_outer())
                    .all(is_equality)
        }
        _ if plan.contains_outer_reference() => false,
        LogicalPlan::Join(join) => join.join_type == JoinType::Inner,
        other => matches!(other, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)),
    };
    is_step && plan.inputs().into_iter().all(|input| is_plain(input, is_grouped))
}

/// The key of the join that it becomes cannot use the columns of an outer query.
fn seeks_outer_value(test: &Expr) -> Result<bool> {
    Ok(matches!(test, Expr::InSubquery(InSubquery { expr, .. }) | Expr::SetComparison(SetComparison { expr, .. })
        if expr.contains_outer()))
}

/// One aggregate of a key's rows, and nothing more.
fn is_plain_value(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(node) => {
            node.expr.iter().all(|expr| matches!(expr.clone().unalias_nested().data, Expr::Column(_)))
                && is_plain_value(&node.input)
        }
        LogicalPlan::Aggregate(node) => {
            node.group_expr.is_empty() && !plan.contains_outer_reference() && is_plain(&node.input, true)
        }
        _ => false,
    }
}

/// DataFusion carries the inner columns of correlated tests to the top by their bare names, so nothing on the way may
/// have one of those. It also mixes up the sides of a join on that way.
fn has_clear_names(subquery: &LogicalPlan) -> bool {
    carried_names(subquery).is_some()
}

fn carried_names(plan: &LogicalPlan) -> Option<Vec<&str>> {
    if references(plan).is_empty() {
        return Some(Vec::new());
    }
    let mut names = carried_names(plan.inputs().into_iter().exactly_one().ok()?)?;
    let is_clear = match plan {
        LogicalPlan::Filter(filter) => {
            let tests = split_conjunction(&filter.predicate).into_iter().filter(|test| test.contains_outer());
            names.extend(tests.flat_map(Expr::column_refs).map(|column| column.name()));
            // It calls a second column `k` "k:1".
            names.iter().all(|name| !name.contains(':') && plan.schema().fields_with_unqualified_name(name).len() <= 1)
        }
        _ => plan.expressions().iter().all(|it| matches!(it, Expr::Column(_)) || !names.contains(&&*bare_name(it))),
    };
    is_clear.then_some(names)
}

/// A cast goes by the name of what it casts.
fn bare_name(expr: &Expr) -> String {
    match expr {
        Expr::Cast(it) => bare_name(&it.expr),
        Expr::TryCast(it) => bare_name(&it.expr),
        other => other.qualified_name().1,
    }
}

fn is_bound(subquery: &LogicalPlan, outer: &LogicalPlan) -> bool {
    let references = references(subquery);
    !references.is_empty() && references.iter().all(|reference| outer.schema().has_column(&column_of(reference)))
}

fn needs_domain(subquery: &LogicalPlan, outer: &LogicalPlan, is_scalar: bool) -> bool {
    let is_simple = || if is_scalar { is_plain_value(subquery) } else { is_plain(subquery, false) };
    is_bound(subquery, outer) && !(is_simple() && has_clear_names(subquery))
}

struct Domain<'a> {
    references: Vec<Expr>,
    /// One for each reference.
    keys: Vec<Expr>,
    rows: LogicalPlan,
    names: &'a mut Names,
}

impl<'a> Domain<'a> {
    fn new(outer: &LogicalPlan, subquery: &LogicalPlan, names: &'a mut Names) -> Result<Self> {
        let references = references(subquery);
        let values = references.iter().map(|reference| Expr::Column(column_of(reference)).alias(names.next()));
        let rows = project(outer.clone(), values.collect())?;
        let keys = columns(rows.schema());
        Ok(Self { references, keys, rows: LogicalPlan::Distinct(Distinct::All(Arc::new(rows))), names })
    }

    /// The same subquery, with its outer columns in one filter at its top.
    fn plainly_correlated(&mut self, subquery: &Subquery) -> Result<Subquery> {
        let is_same =
            |(key, outer): (&Expr, &Expr)| binary_expr(key.clone(), Operator::IsNotDistinctFrom, outer.clone());
        let test = conjunction(self.keys.iter().zip(&self.references).map(is_same)).unwrap_or(lit(true));
        let plan = project(filter(test, self.push(&subquery.subquery)?.0)?, columns(subquery.subquery.schema()))?;
        Ok(subquery.with_plan(Arc::new(plan)))
    }

    /// Returns `outer` with more columns, and the value of a scalar subquery in terms of them.
    fn join_value(&mut self, outer: LogicalPlan, subquery: &LogicalPlan) -> Result<(LogicalPlan, Expr)> {
        let (plan, value) = (self.push(subquery)?.0, columns(subquery.schema()).remove(0));
        let (value_name, count_name) = (self.names.next(), self.names.next());
        let (plan, value) = if uniqueness::forget(subquery.clone())?.max_rows().is_some_and(|rows| rows <= 1) {
            (project(plan, [self.keys.clone(), vec![value.alias(&value_name)]].concat())?, named(value_name))
        } else {
            let count = SESSION.aggregate_functions()["count"].call(vec![lit(1_i64)]).alias(&count_name);
            let calls = vec![comparisons::least(value, plan.schema()).alias(&value_name), count];
            let plan = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(plan), self.keys.clone(), calls)?);
            (plan, ONLY.call(vec![named(value_name), named(count_name)]))
        };
        Ok((left_join(outer, self.references.iter().map(column_of).collect(), plan)?, value))
    }

    fn bound(&self, expr: Expr) -> Result<Expr> {
        let bind = |part: Expr| match self.references.iter().position(|reference| *reference == part) {
            Some(place) => Ok(Transformed::yes(self.keys[place].clone())),
            None => Ok(Transformed::no(part)),
        };
        Ok(expr.transform_up(bind)?.data)
    }

    /// Under the names that they had.
    fn all_bound(&self, exprs: &[Expr]) -> Result<Vec<Expr>> {
        let one = |expr: &Expr| {
            let ((table, name), bound) = (expr.qualified_name(), self.bound(expr.clone())?);
            Ok(if bound == *expr { bound } else { bound.unalias().alias_qualified(table, name) })
        };
        exprs.iter().map(one).collect()
    }

    /// The rows of `plan` for each row of the domain, with the domain's columns, and the order that a LIMIT would see.
    fn push(&mut self, plan: &LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
        let keys = self.keys.clone();
        match plan {
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                let bound = |key: &SortExpr| Ok(key.with_expr(self.bound(key.expr.clone())?));
                let order = sort.expr.iter().map(bound).collect::<Result<_>>()?;
                Ok((self.push(&sort.input)?.0, order))
            }
            _ if references(plan).is_empty() && !is_sorted(plan) => {
                Ok((LogicalPlanBuilder::from(plan.clone()).cross_join(self.rows.clone())?.build()?, Vec::new()))
            }
            LogicalPlan::Filter(node) => {
                let (input, order) = self.push(&node.input)?;
                Ok((filter(self.bound(node.predicate.clone())?, input)?, order))
            }
            LogicalPlan::Projection(node) => self.carry(&node.input, self.all_bound(&node.expr)?),
            LogicalPlan::SubqueryAlias(node) => {
                self.carry(&node.input, aliased(columns(node.input.schema()), &node.schema))
            }
            LogicalPlan::Limit(limit) => self.first_rows(limit),
            LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
                Ok((self.groups(aggregate)?, Vec::new()))
            }
            LogicalPlan::Window(window) => {
                let apart = |expr: &Expr| {
                    let mut call = self.bound(expr.clone().unalias_nested().data)?;
                    if let Expr::WindowFunction(call) = &mut call {
                        call.params.partition_by.extend(keys.clone());
                    }
                    Ok(call.alias(expr.schema_name().to_string()))
                };
                let calls = window.window_expr.iter().map(apart).collect::<Result<_>>()?;
                let (input, order) = self.push(&window.input)?;
                let input = Arc::new(super::sort(input, order.clone(), None));
                Ok((LogicalPlan::Window(Window::try_new(calls, input)?), order))
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let rows = project(self.push(input)?.0, [columns(input.schema()), keys].concat())?;
                Ok((LogicalPlan::Distinct(Distinct::All(Arc::new(rows))), Vec::new()))
            }
            LogicalPlan::Unnest(node) => {
                let input = self.push(&node.input)?.0;
                Ok((unnest_with_options(input, node.exec_columns.clone(), node.options.clone())?, Vec::new()))
            }
            LogicalPlan::Join(join)
                if matches!(join.join_type, JoinType::Inner | JoinType::Left) && references(&join.right).is_empty() =>
            {
                let (left, filter) =
                    (self.push(&join.left)?.0, join.filter.clone().map(|it| self.bound(it)).transpose()?);
                let join = LogicalPlan::Join(Join { left: Arc::new(left), filter, ..join.clone() });
                Ok((join.recompute_schema()?, Vec::new()))
            }
            LogicalPlan::Join(join)
                if matches!(
                    join.join_type,
                    JoinType::Inner | JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti
                ) =>
            {
                Ok((self.join_both(join)?, Vec::new()))
            }
            LogicalPlan::Union(union) => {
                let branch = |input: &Arc<LogicalPlan>| {
                    let exprs = [aliased(columns(input.schema()), &union.schema), keys.clone()].concat();
                    project(self.push(input)?.0, exprs).map(Arc::new)
                };
                let all = LogicalPlan::Union(Union::try_new_with_loose_types(
                    union.inputs.iter().map(branch).try_collect()?,
                )?);
                let values = aliased(columns(all.schema()), &union.schema);
                Ok((project(all, [values, keys].concat())?, Vec::new()))
            }
            LogicalPlan::Distinct(Distinct::On(node)) => {
                let place = self.names.next();
                let order = node.sort_expr.clone().unwrap_or_default();
                let number = row_number().partition_by(node.on_expr.clone()).order_by(order.clone()).build()?;
                let numbered = LogicalPlan::Window(Window::try_new(vec![number.alias(&place)], node.input.clone())?);
                let firsts = super::sort(filter(named(place).eq(lit(1_u64)), numbered)?, order, None);
                self.push(&project(firsts, aliased(node.select_expr.clone(), &node.schema))?)
            }
            LogicalPlan::Values(_) => plan_err!(
                "VALUES cannot use the outer query's columns: write LATERAL (SELECT 1, a UNION ALL SELECT 2, b), or \
                 unnest([1, 2]), unnest([a, b]) in the select list"
            ),
            _ => plan_err!("this subquery uses the outer query's columns in a way that is not supported: write a join"),
        }
    }

    /// Each side gets the domain, and rows meet only within one of its rows.
    fn join_both(&mut self, join: &Join) -> Result<LogicalPlan> {
        if join.right.exists(|node| Ok(matches!(node, LogicalPlan::Subquery(_))))? {
            return plan_err!("a lateral join inside a subquery cannot use the outer query's columns: write a join");
        }
        let twins = self.keys.iter().map(|_| self.names.next()).collect_vec();
        let renamed = self.keys.iter().zip(&twins).map(|(key, twin)| key.clone().alias(twin));
        let exprs = columns(join.right.schema()).into_iter().chain(renamed).collect();
        let (left, right) = (self.push(&join.left)?.0, project(self.push(&join.right)?.0, exprs)?);
        let mut tests = self
            .keys
            .iter()
            .zip(twins)
            .map(|(key, twin)| binary_expr(key.clone(), Operator::IsNotDistinctFrom, named(twin)))
            .collect_vec();
        let op =
            if join.null_equality == NullEquality::NullEqualsNull { Operator::IsNotDistinctFrom } else { Operator::Eq };
        tests.extend(
            join.on.iter().map(|(left, right)| binary_expr(left.clone(), op, right.clone())).chain(join.filter.clone()),
        );
        let test = conjunction(tests).map(|test| self.bound(test)).transpose()?;
        LogicalPlanBuilder::from(left).join_on(right, join.join_type, test)?.build()
    }

    /// Projects `exprs`, the domain's columns, and the keys of the input's order.
    fn carry(&mut self, input: &LogicalPlan, mut exprs: Vec<Expr>) -> Result<(LogicalPlan, Vec<SortExpr>)> {
        let (input, mut order) = self.push(input)?;
        exprs.extend(self.keys.clone());
        for key in &mut order {
            let name = self.names.next();
            exprs.push(std::mem::replace(&mut key.expr, named(&name)).alias(name));
        }
        Ok((project(input, exprs)?, order))
    }

    fn first_rows(&mut self, limit: &Limit) -> Result<(LogicalPlan, Vec<SortExpr>)> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return plan_err!("LIMIT and OFFSET must be constants");
        };
        let ((input, order), place) = (self.push(&limit.input)?, self.names.next());
        let number = row_number().partition_by(self.keys.clone()).order_by(order.clone()).build()?.alias(&place);
        let numbered = LogicalPlan::Window(Window::try_new(vec![number], Arc::new(input))?);
        let last = fetch.map(|fetch| named(&place).lt_eq(lit(fetch.saturating_add(skip) as u64)));
        let first = (skip > 0).then(|| named(&place).gt(lit(skip as u64)));
        Ok((filter(conjunction(last.into_iter().chain(first)).unwrap_or(lit(true)), numbered)?, order))
    }

    fn groups(&mut self, aggregate: &Aggregate) -> Result<LogicalPlan> {
        let group = [self.keys.clone(), self.all_bound(&aggregate.group_expr)?].concat();
        let (calls, (input, order)) = (self.all_bound(&aggregate.aggr_expr)?, self.push(&aggregate.input)?);
        let input = super::sort(input, order, None);
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), group, calls)?);
        if !aggregate.group_expr.is_empty() {
            return Ok(groups);
        }
        // With no GROUP BY there is a row even for no rows, in which a count is 0.
        let results = columns(&aggregate.schema);
        let found = self.keys.iter().map(|key| key.clone().alias(self.names.next())).chain(results.clone());
        let keys = self.keys.iter().filter_map(Expr::try_as_col).cloned().collect();
        let all = left_join(self.rows.clone(), keys, project(groups, found.collect())?)?;
        let or_default = |(call, result): (&Expr, Expr)| match call.clone().unalias_nested().data {
            Expr::AggregateFunction(call) => {
                let default = call.func.default_value(&result.get_type(&aggregate.schema)?)?;
                when(result.clone().is_null(), lit(default)).otherwise(result)
            }
            _ => Ok(result),
        };
        let results = aggregate.aggr_expr.iter().zip(results).map(or_default).try_collect()?;
        project(all, [aliased(results, &aggregate.schema), self.keys.clone()].concat())
    }
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Window(_) => is_sorted(plan.inputs()[0]),
        _ => false,
    }
}

/// Matches `keys` with the first columns of `right`, and a NULL with a NULL.
fn left_join(left: LogicalPlan, keys: Vec<Column>, right: LogicalPlan) -> Result<LogicalPlan> {
    let firsts = right.schema().columns().into_iter().take(keys.len()).collect_vec();
    let joined = LogicalPlanBuilder::from(left);
    joined.join_detailed(right, JoinType::Left, (keys, firsts), None, NullEquality::NullEqualsNull)?.build()
}
