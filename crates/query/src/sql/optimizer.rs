//! DataFusion's optimizer, with its rules kept from the plans that they would get wrong or blow up.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::common::alias::AliasGenerator;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result, Spans};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, JoinType, LogicalPlan, Operator, Projection, Subquery};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use itertools::Either::{Left, Right};
use itertools::Itertools;

use super::SESSION;
use super::guards::can_fail;
use super::layers::APART;
use super::uniqueness::{Forget, forget, forget_at_top};
use crate::rewrite::size;

/// The first would round a float sum twice. The second moves a LIMIT to where its rows have no order.
const RULES_LEFT_OUT: [&str; 2] = ["single_distinct_aggregation_to_group_by", "push_down_limit"];
/// A test stays above a select list if more than this many nodes would be copied into it.
const COPIED_NODES_MAX: usize = 100;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

pub fn optimize(plan: LogicalPlan, now_unix_ms: i64) -> Result<LogicalPlan> {
    let now = DateTime::from_timestamp_millis(now_unix_ms).unwrap_or_default();
    let rules = SESSION.optimizers().iter().filter(|rule| !RULES_LEFT_OUT.contains(&rule.name()));
    let rules = rules.flat_map(|rule| [Arc::new(Forget) as Rule, Arc::new(Restrained(rule.clone()))]).collect();
    let plan = Optimizer::with_rules(rules).optimize(plan, &Context { now, aliases: Arc::default() }, |_, _| {})?;
    Ok(plan.transform_up_with_subqueries(hide_circular_equalities)?.data)
}

/// After `f(x) = x`, the physical planner writes each `x` as `f(x)` and back, and no longer knows its own sort orders.
fn hide_circular_equalities(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_circular = |test: &Expr| {
        matches!(test, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if !left.column_refs().is_disjoint(&right.column_refs()))
    };
    match node {
        LogicalPlan::Filter(mut filter) if split_conjunction(&filter.predicate).into_iter().any(is_circular) => {
            let tests = split_conjunction_owned(filter.predicate).into_iter();
            filter.predicate =
                conjunction(tests.map(|it| if is_circular(&it) { it.is_true() } else { it })).unwrap_or_default();
            Ok(Transformed::yes(LogicalPlan::Filter(filter)))
        }
        node => Ok(Transformed::no(node)),
    }
}

#[derive(Debug)]
struct Restrained(Rule);

impl OptimizerRule for Restrained {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    /// A change below a node has its schema worked out again, with the keys that were forgotten.
    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let rewritten = self.rewrite_node(forget_at_top(plan)?, config)?;
        if rewritten.transformed { rewritten.map_data(forget) } else { Ok(rewritten) }
    }
}

impl Restrained {
    fn rewrite_node(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match (self.name(), plan) {
            // An `=` that joined these keys would match NULL with NULL, as they do.
            ("extract_equijoin_predicate", LogicalPlan::Join(join))
                if join.null_equality == NullEquality::NullEqualsNull =>
            {
                Ok(Transformed::no(LogicalPlan::Join(join)))
            }
            // It would visit subqueries twice, at every level.
            ("decorrelate_predicate_subquery", plan) if !plan.expressions().iter().any(tests_a_subquery) => {
                Ok(Transformed::no(plan))
            }
            ("decorrelate_predicate_subquery", plan) => {
                self.0.rewrite(hide_own_aggregates(plan)?, config)?.map_data(show_own_aggregates)
            }
            ("push_down_filter", LogicalPlan::Filter(filter)) => self.push_down(filter, config),
            (_, plan) => self.0.rewrite(plan, config),
        }
    }
}

fn tests_a_subquery(expr: &Expr) -> bool {
    expr.exists(|part| Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_)))).unwrap_or(true)
}

/// The rule gives up on some aggregates inside a correlated subquery, even if they use no outer column. It passes over
/// whatever is marked as a subquery of its own.
fn hide_own_aggregates(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hide = |node: LogicalPlan| {
        if !matches!(node, LogicalPlan::Aggregate(_)) || !node.all_out_ref_exprs().is_empty() {
            return Ok(Transformed::no(node));
        }
        let own = Subquery { subquery: Arc::new(node), outer_ref_columns: Vec::new(), spans: Spans::new() };
        Ok(Transformed::new(LogicalPlan::Subquery(own), true, TreeNodeRecursion::Jump))
    };
    let in_subquery = |node: LogicalPlan| match &node {
        LogicalPlan::Subquery(subquery) if !subquery.outer_ref_columns.is_empty() => node.transform_down(hide),
        _ => Ok(Transformed::no(node)),
    };
    Ok(plan.map_subqueries(|subquery| subquery.transform_up_with_subqueries(in_subquery))?.data)
}

fn show_own_aggregates(plan: LogicalPlan) -> Result<LogicalPlan> {
    let show = |mut input: LogicalPlan| {
        while let LogicalPlan::Subquery(own) = &input
            && own.outer_ref_columns.is_empty()
            && matches!(*own.subquery, LogicalPlan::Aggregate(_) | LogicalPlan::Subquery(_))
        {
            input = (*own.subquery).clone();
        }
        Ok(Transformed::yes(input))
    };
    Ok(plan.transform_up_with_subqueries(|node| node.map_children(show))?.data)
}

impl Restrained {
    /// A test that can fail moves only where all that guards it goes too.
    fn push_down(&self, filter: Filter, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (mut tests, mut input) = (split_conjunction_owned(filter.predicate), filter.input);
        while let LogicalPlan::Filter(below) = &*input {
            tests.splice(..0, split_conjunction_owned(below.predicate.clone()));
            input = below.input.clone();
        }
        let tests = tests.into_iter().unique().map(|test| (can_fail(&test, input.schema()), test)).collect_vec();
        let must_stay = |test: &Expr| match &*input {
            LogicalPlan::Projection(projection) => copied_nodes(test, projection) > COPIED_NODES_MAX,
            // It gives a row even for no rows.
            LogicalPlan::Aggregate(aggregate) => matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]),
            _ => false,
        };
        let is_of = |side: &LogicalPlan, test: &Expr| test.column_refs().iter().all(|it| side.schema().has_column(it));
        let has_one_way = match &*input {
            LogicalPlan::Projection(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_)
            | LogicalPlan::Sort(_) => true,
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) => {
                [&join.left, &join.right].iter().any(|side| tests.iter().all(|(_, test)| is_of(side, test)))
            }
            _ => false,
        };
        // The rule sorts tests by their cost, and one risky test may guard another.
        let all_move = has_one_way
            && tests.iter().filter(|(is_risky, _)| *is_risky).count() <= 1
            && !tests.iter().any(|(_, test)| must_stay(test) || is_pinned(test));
        let (moving, mut staying): (Vec<_>, Vec<_>) = tests.into_iter().partition_map(|(is_risky, test)| {
            if all_move || !(is_risky || must_stay(&test)) { Left(test) } else { Right(test) }
        });
        if let Some(test) = conjunction(moving) {
            // Once its guards have gone, a test would seem free to go into its own side.
            let is_of_one_side = |test: &Expr| input.inputs().into_iter().any(|side| is_of(side, test));
            for test in
                staying.iter_mut().filter(|test| input.inputs().len() == 2 && is_of_one_side(test) && !is_pinned(test))
            {
                *test = APART.call(vec![std::mem::take(test)]);
            }
            input = Arc::new(self.0.rewrite(LogicalPlan::Filter(Filter::try_new(test, input)?), config)?.data);
            if let LogicalPlan::Filter(rest) = &*input {
                staying.insert(0, rest.predicate.clone());
                input = rest.input.clone();
            }
        }
        Ok(Transformed::yes(match conjunction(staying) {
            Some(test) => LogicalPlan::Filter(Filter::try_new(test, input)?),
            None => Arc::unwrap_or_clone(input),
        }))
    }
}

fn is_pinned(test: &Expr) -> bool {
    matches!(test, Expr::ScalarFunction(call) if call.name() == APART.name)
}

fn copied_nodes(test: &Expr, projection: &Projection) -> usize {
    let nodes = |(column, uses): (_, usize)| {
        let place = projection.schema.maybe_index_of_column(column);
        place.map_or(0, |place| uses * (size(&projection.expr[place].clone().unalias()) - 1))
    };
    test.column_refs_counts().into_iter().map(nodes).sum()
}

/// The shared session would number aliases across jobs, and boxes would then plan differently.
struct Context {
    now: DateTime<Utc>,
    aliases: Arc<AliasGenerator>,
}

impl OptimizerConfig for Context {
    fn query_execution_start_time(&self) -> Option<DateTime<Utc>> {
        Some(self.now)
    }

    fn alias_generator(&self) -> &Arc<AliasGenerator> {
        &self.aliases
    }

    fn options(&self) -> Arc<ConfigOptions> {
        SESSION.config_options().clone()
    }

    fn function_registry(&self) -> Option<&dyn FunctionRegistry> {
        Some(&*SESSION)
    }
}
