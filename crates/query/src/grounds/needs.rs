//! Which times of a table can reach a query's answer. A forecast may look back a week, and use five hours of it.
//!
//! Each scan is a *variable* whose candidates are the times that its rows may have. So is each list of constants, such as a
//! forecast's steps. Every test of only those is tried on all their candidates, and strikes out the ones that never pass.
//! Any other test is taken to pass, so a time that is struck out can make no difference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, TimestampSecondArray, UInt32Array, new_null_array};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{Field, Schema};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, JoinType, LogicalPlan, Operator, binary_expr};
use itertools::Itertools;
use xorcast_model::engine::{EngineError, Need, Times};
use xorcast_table::{Table, share_column};

use super::marks::Marks;
use super::scanned;
use crate::leaf::{collect_sources, stored_schema};
use crate::rewrite::{named, size};
use crate::{run, sql};

const CONSTANT_ROWS_MAX: usize = 10_000;
/// For one test, and for all.
const TRIALS_MAX: usize = 2 << 20;
const ALL_TRIALS_MAX: usize = 32 << 20;
const NODES_MAX: usize = 200;

/// For each column of a plan, its value in terms of the variables' columns, if it has one.
type Traced = Vec<Option<Expr>>;

#[derive(Default)]
struct Variable {
    table: Option<String>,
    /// The places of the candidates that are left.
    left: Vec<u32>,
    /// It reads more than text and the time, which only say what keys and windows there are.
    reads_values: bool,
    reads_share: bool,
    /// A filter depends on that share.
    is_sifted: bool,
    /// Its rows go into an aggregate or a window function.
    is_pooled: bool,
}

struct Test {
    expr: Expr,
    /// It strikes out only candidates of this variable and later ones. An outer join keeps the other side's rows.
    first_struck: usize,
    /// How many trials it last made. It has nothing new to say until they are fewer.
    trials: usize,
}

struct Solver<'a> {
    tables: &'a [&'a Table],
    times: &'a Times,
    /// Every `missing_share` is taken to be NULL.
    lacks_shares: bool,
    /// Some expression asks whether one is.
    provides_for_null: bool,
    variables: Vec<Variable>,
    /// By name, each with its variable and its value for each candidate.
    columns: BTreeMap<String, (usize, ArrayRef)>,
    tests: Vec<Test>,
}

fn solved<'a>(plan: &LogicalPlan, tables: &'a [&'a Table], times: &'a Times, lacks_shares: bool) -> Solver<'a> {
    let (variables, columns, tests) = Default::default();
    let mut solver = Solver { tables, times, lacks_shares, provides_for_null: false, variables, columns, tests };
    solver.trace(plan);
    solver.solve();
    solver
}

pub fn does_without_shares(plan: &LogicalPlan, tables: &[&Table], times: &Times) -> bool {
    let [with, without] = [false, true].map(|lacks_shares| solved(plan, tables, times, lacks_shares));
    let keeps_rows = with.variables.iter().zip(&without.variables).all(|(with, without)| with.left == without.left);
    !with.variables.iter().any(|it| it.reads_share) || (with.provides_for_null && keeps_rows)
}

pub fn of(plan: &LogicalPlan, tables: &[&Table], times: &Times) -> BTreeMap<String, Vec<Need>> {
    let solver = solved(plan, tables, times, false);
    // A row that is joined by its time stands for a step of a forecast, and nothing makes up for it.
    let joins = solver.tests.iter().map(|it| solver.variables_of(&it.expr)).filter(|it| it.len() > 1);
    let joined = BTreeSet::from_iter(joins.flatten());
    let mut needs = BTreeMap::from_iter(times.iter().map(|(name, it)| (name.clone(), vec![Need::Unused; it.len()])));
    for (place, it) in solver.variables.iter().enumerate() {
        let Some(needs) = it.table.as_ref().and_then(|name| needs.get_mut(name)) else { continue };
        let is_sifted = |it: &Variable| it.is_sifted && it.is_pooled;
        let has_sifted_twin = solver.variables.iter().any(|other| other.table == it.table && is_sifted(other));
        let is_excused = !joined.contains(&place) && (is_sifted(it) || (!it.reads_values && has_sifted_twin));
        for &time in &it.left {
            needs[time as usize] = needs[time as usize].max(if is_excused { Need::Sifted } else { Need::Used });
        }
    }
    needs
}

impl Solver<'_> {
    fn trace(&mut self, node: &LogicalPlan) -> Traced {
        let (mut traced, mut sources) = (vec![None; node.schema().fields().len()], Vec::new());
        collect_sources(node, false, &mut sources);
        if sources.is_empty() {
            let rows = constants(node).map(|it| (it.num_rows(), it.columns().iter().cloned().map(Some).collect()));
            return rows.map_or(traced, |(rows, columns)| self.add_variable(Variable::default(), rows, columns));
        } else if let Some((table, places)) = scanned(node, self.tables) {
            return self.scan(table, &places).unwrap_or(traced);
        }
        let (mut read, first_input, mut last_input) = (Vec::new(), self.variables.len(), 0);
        for input in node.inputs() {
            last_input = self.variables.len();
            read.push((&**input.schema(), self.trace(input)));
        }
        let is_share = |table: &Table, place| share_column(table) == Some(place);
        let shares = Marks { tables: self.tables, is_source: &is_share, is_generous: false };
        let marked = shares.of_inputs(node);
        let sifts = matches!(node, LogicalPlan::Filter(it) if shares.has_mark(&it.predicate, &marked));
        let asks_for_null = |part: &Expr| match part {
            Expr::IsNull(it) | Expr::IsNotNull(it) => Ok(shares.has_mark(it, &marked)),
            Expr::ScalarFunction(it) => {
                Ok(["coalesce", sql::COALESCE].contains(&it.name()) && shares.has_mark(part, &marked))
            }
            _ => Ok(false),
        };
        self.provides_for_null |= node.expressions().iter().any(|it| it.exists(asks_for_null).unwrap_or(false));
        for below in &mut self.variables[first_input..] {
            below.is_sifted |= sifts && below.reads_share;
            below.is_pooled |= matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
        }
        let of = |expr: &Expr| in_variables(expr, &read);
        let passed = || read.iter().flat_map(|it| it.1.clone());
        let mut add_tests = |tests: Vec<Option<Expr>>, first_struck| {
            self.tests.extend(tests.into_iter().flatten().map(|expr| Test { expr, first_struck, trials: usize::MAX }));
        };
        let known = match node {
            LogicalPlan::Projection(projection) => projection.expr.iter().map(of).collect(),
            LogicalPlan::SubqueryAlias(_) => passed().collect(),
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => passed().collect(),
            LogicalPlan::Filter(filter) => {
                add_tests(split_conjunction(&filter.predicate).into_iter().map(of).collect(), 0);
                passed().collect()
            }
            // Without its rows, a group is gone and the others are the same.
            LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
                it.group_expr.iter().map(of).collect()
            }
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
                add_tests(tests_of(join, &read), 0);
                passed().collect()
            }
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Left | JoinType::LeftSemi) => {
                add_tests(tests_of(join, &read), if join.join_type == JoinType::Left { last_input } else { 0 });
                read[0].1.clone()
            }
            _ => Traced::new(),
        };
        let walk = node.apply_subqueries(|subquery| Ok((self.trace(subquery), TreeNodeRecursion::Continue).1));
        walk.expect("the visitor never fails");
        traced.iter_mut().zip(known).for_each(|(column, known)| *column = known);
        traced
    }

    fn scan(&mut self, table: &Table, places: &[usize]) -> Option<Traced> {
        let (times, schema) = (self.times.get(table.name())?, table.schema());
        let is_time = |place| Some(place) == table.time_column();
        let starts = TimestampSecondArray::from(times.clone());
        let is_null = |place| self.lacks_shares && share_column(table) == Some(place);
        let values = |&place: &usize| match schema.field(place).data_type() {
            kind if is_time(place) => cast(&starts, kind).ok(),
            kind => is_null(place).then(|| new_null_array(kind, times.len())),
        };
        let values = places.iter().map(values).collect();
        let variable = Variable {
            table: Some(table.name().to_owned()),
            reads_values: places.iter().any(|&it| !is_time(it) && !schema.field(it).data_type().is_string()),
            reads_share: share_column(table).is_some_and(|it| places.contains(&it)),
            ..Variable::default()
        };
        Some(self.add_variable(variable, times.len(), values))
    }

    fn add_variable(&mut self, new: Variable, count: usize, columns: Vec<Option<ArrayRef>>) -> Traced {
        let variable = self.variables.len();
        self.variables.push(Variable { left: (0..count as u32).collect(), ..new });
        let name = |values: Option<ArrayRef>| {
            let name = self.columns.len().to_string();
            self.columns.insert(name.clone(), (variable, values?));
            Some(named(name))
        };
        columns.into_iter().map(name).collect()
    }

    /// The cheapest test goes first, as it may make the others cheaper.
    fn solve(&mut self) {
        let mut trials_left = ALL_TRIALS_MAX;
        loop {
            let costs = self.tests.iter().enumerate().filter_map(|(place, test)| {
                let counts = self.variables_of(&test.expr).into_iter().map(|it| self.variables[it].left.len());
                let trials = counts.fold(1, usize::saturating_mul);
                (trials < test.trials && trials <= TRIALS_MAX.min(trials_left)).then_some((trials, place))
            });
            let Some((trials, place)) = costs.min() else { return };
            (self.tests[place].trials, trials_left) = (trials, trials_left - trials);
            for (variable, passing) in self.passing(&self.tests[place].expr, trials).into_iter().flatten() {
                if variable >= self.tests[place].first_struck {
                    self.variables[variable].left = passing;
                }
            }
        }
    }

    fn variables_of(&self, test: &Expr) -> BTreeSet<usize> {
        test.column_refs().into_iter().map(|it| self.columns[&it.name].0).collect()
    }

    /// By variable, the candidates that pass with some of the others'.
    fn passing(&self, test: &Expr, trials: usize) -> Option<BTreeMap<usize, Vec<u32>>> {
        let (mut picks, mut run) = (BTreeMap::new(), 1);
        for variable in self.variables_of(test) {
            let left = &self.variables[variable].left;
            picks.insert(variable, UInt32Array::from_iter_values((0..trials).map(|it| left[it / run % left.len()])));
            run *= left.len();
        }
        let column = |name: &String| {
            let (variable, values) = &self.columns[name];
            Some((Field::new(name, values.data_type().clone(), true), take(values, &picks[variable], None).ok()?))
        };
        let (fields, columns): (Vec<_>, Vec<_>) =
            test.column_refs().into_iter().map(|it| column(&it.name)).collect::<Option<_>>()?;
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).ok()?;
        let test = sql::SESSION.create_physical_expr(test.clone(), &DFSchema::try_from(rows.schema()).ok()?).ok()?;
        let verdicts = test.evaluate(&rows).ok()?.into_array(trials).ok()?;
        let passed = verdicts.as_boolean_opt()?.iter().positions(|it| it == Some(true)).collect_vec();
        let passing = |picks: UInt32Array| passed.iter().map(|&it| picks.value(it)).sorted_unstable().dedup().collect();
        Some(picks.into_iter().map(|(variable, picks)| (variable, passing(picks))).collect())
    }
}

fn tests_of(join: &Join, read: &[(&DFSchema, Traced)]) -> Vec<Option<Expr>> {
    let meets = |(left, right): &(Expr, Expr)| {
        let (left, right) = in_variables(left, &read[..1]).zip(in_variables(right, &read[1..]))?;
        Some(binary_expr(left, Operator::IsNotDistinctFrom, right))
    };
    let others = join.filter.iter().flat_map(split_conjunction).map(|it| in_variables(it, read));
    join.on.iter().map(meets).chain(others).collect()
}

fn in_variables(expr: &Expr, read: &[(&DFSchema, Traced)]) -> Option<Expr> {
    let mut is_known = !expr.contains_outer() && !xorcast_operators::has_subquery(expr);
    let replaced = expr.clone().unalias_nested().data.transform_up(|part| {
        let Expr::Column(column) = &part else { return Ok(Transformed::no(part)) };
        let value = read.iter().find_map(|(schema, traced)| Some(&traced[schema.maybe_index_of_column(column)?]));
        is_known &= value.is_some_and(Option::is_some);
        Ok(Transformed::yes(value.cloned().flatten().unwrap_or_default()))
    });
    replaced.ok().map(|it| it.data).filter(|it| is_known && size(it) <= NODES_MAX)
}

/// The rows of a plan that reads no table, if they are few.
fn constants(plan: &LogicalPlan) -> Option<RecordBatch> {
    let (schema, mut batches, mut rows) = (stored_schema(plan.schema()), Vec::new(), 0);
    let mut keep = |batch: RecordBatch| {
        rows += batch.num_rows();
        batches.push(run::relabel(&batch, &schema)?);
        if rows > CONSTANT_ROWS_MAX { Err(EngineError::Local("too many rows".into())) } else { Ok(()) }
    };
    run::execute(plan.clone(), run::Limits::default(), &mut keep).ok()?;
    concat_batches(&schema, &batches).ok()
}
