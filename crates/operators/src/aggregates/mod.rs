//! Aggregate functions that give the same bits whatever the order of the rows and however they are split.

mod bag;
mod exact;
mod extreme;
mod fold;
mod function;
mod holistic;
mod key;
mod moments;
mod moving;
mod sum;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Expr, LogicalPlan, WindowFunctionDefinition};
use xorcast_model::engine::Resources;

pub(crate) use function::Function;
use function::Kind;
use moments::Statistic;
pub(crate) use moving::Moving;

/// Register these after DataFusion's own, which they replace by name.
///
/// A session that uses them must leave out the `single_distinct_aggregation_to_group_by` rule: it turns a sum into a
/// sum of sums, which rounds twice.
pub fn aggregate_functions() -> Vec<Arc<AggregateUDF>> {
    let builtins = all_default_aggregate_functions();
    let percentile = |interpolates| Kind::Percentile { interpolates, descending: None };
    let statistics = [
        ("var", Statistic::Variance { sample: true }),
        ("var_pop", Statistic::Variance { sample: false }),
        ("stddev", Statistic::Deviation { sample: true }),
        ("stddev_pop", Statistic::Deviation { sample: false }),
        ("covar_samp", Statistic::Covariance { sample: true }),
        ("covar_pop", Statistic::Covariance { sample: false }),
        ("corr", Statistic::Correlation),
        ("regr_slope", Statistic::Slope),
        ("regr_intercept", Statistic::Intercept),
        ("regr_r2", Statistic::R2),
        ("regr_avgx", Statistic::MeanX),
        ("regr_avgy", Statistic::MeanY),
        ("regr_sxx", Statistic::Sxx),
        ("regr_syy", Statistic::Syy),
        ("regr_sxy", Statistic::Sxy),
    ];
    let others = [
        ("count", Kind::Count),
        ("sum", Kind::Sum { is_mean: false }),
        ("avg", Kind::Sum { is_mean: true }),
        ("min", Kind::Extreme { is_max: false }),
        ("max", Kind::Extreme { is_max: true }),
        ("median", Kind::Median),
        ("percentile_cont", percentile(true)),
        ("percentile_disc", percentile(false)),
    ];
    let kinds = statistics.map(|(name, statistic)| (name, Kind::Statistic(statistic))).into_iter().chain(others);
    let function = |(name, kind)| {
        let function = Function::new(name, kind, builtins.iter().find(|builtin| builtin.name() == name).cloned());
        let aliases = match name {
            "var" => Some("variance"),
            "percentile_disc" => Some("quantile_disc"),
            _ => None,
        };
        Arc::new(AggregateUDF::new_from_impl(function.with_aliases(aliases)))
    };
    kinds.map(function).collect()
}

/// A percentile of `value`s that each stand for `count` rows, if `call` is a percentile of every row.
pub fn over_counts(call: &AggregateFunction, value: Expr, count: Expr) -> Option<Expr> {
    let function = Function::of(&call.func)?.taking_counts()?;
    let args = [value].into_iter().chain(call.params.args[1..].iter().cloned()).chain([count]);
    (!call.params.distinct && call.params.filter.is_none())
        .then(|| AggregateUDF::new_from_impl(function).call(args.collect()))
}

/// Tells the plan's percentiles and DISTINCT aggregates how much memory they have, and where to spill.
pub fn with_resources(plan: LogicalPlan, resources: &Resources) -> Result<LogicalPlan> {
    let mut takers = 0;
    let plan = replace_functions(plan, |function, is_distinct| {
        takers += usize::from(function.keeps_values(is_distinct));
        function.clone()
    })?;
    // A buffer grows to twice this, counting it takes as much again, and the operator has needs of its own.
    let heap_bytes_max = resources.working_bytes_max / 8 / takers.max(2);
    replace_functions(plan, |function, _| function.with_room(resources.scratch.clone(), heap_bytes_max))
}

fn replace_functions(plan: LogicalPlan, mut replace: impl FnMut(&Function, bool) -> Function) -> Result<LogicalPlan> {
    let mut replace_in = |mut expr: Expr| {
        let (udf, is_distinct) = match &mut expr {
            Expr::AggregateFunction(call) => (&mut call.func, call.params.distinct),
            Expr::WindowFunction(call) => match &mut call.fun {
                WindowFunctionDefinition::AggregateUDF(udf) => (udf, call.params.distinct),
                WindowFunctionDefinition::WindowUDF(_) => return Ok(Transformed::no(expr)),
            },
            _ => return Ok(Transformed::no(expr)),
        };
        if let Some(function) = Function::of(udf) {
            *udf = Arc::new(AggregateUDF::new_from_impl(replace(function, is_distinct)));
        }
        Ok(Transformed::yes(expr))
    };
    let replaced =
        plan.transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(&mut replace_in)));
    Ok(replaced?.data)
}
