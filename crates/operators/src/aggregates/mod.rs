//! Aggregate functions that give the same bits whatever the order of the rows and however they are split.

mod bag;
mod exact;
mod extreme;
mod fold;
mod frames;
mod function;
mod holistic;
mod key;
mod moments;
mod moving;
mod ordered;
mod phase;
mod ridge;
mod sum;

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::{AggregateUDF, Expr, ExprSchemable, LogicalPlan, WindowFunctionDefinition};
use xorcast_model::engine::Resources;

pub(crate) use function::Function;
use function::Kind;
use moments::Statistic;
pub(crate) use moving::Moving;
use ordered::{Ordered, Wanted};
pub use phase::Combinable;
pub(crate) use phase::starts_ours;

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
        ("regr_ridge", Kind::Ridge),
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

/// The function to use for a frame that starts with its partition, if `function` would read all its values for each row.
pub fn over_growing_frame(function: &AggregateUDF, is_distinct: bool) -> Option<Arc<AggregateUDF>> {
    let function = Function::of(function).filter(|ours| ours.keeps_values(is_distinct))?;
    Some(Arc::new(AggregateUDF::new_from_impl(function.in_frame())))
}

/// The same as `call`, with no need for sorted rows, if it is one of the ordered aggregates that we have. Its ORDER BY
/// must tell apart any rows that have different values, and with DISTINCT no others.
pub fn without_sort(call: &AggregateFunction, input: &DFSchema) -> Option<Expr> {
    let (params, value) = (&call.params, call.params.args.first()?);
    let (name, wanted) = match call.func.name() {
        "first_value" => ("first_in_order", Wanted::First),
        "last_value" => ("last_in_order", Wanted::Last),
        "array_agg" => ("array_in_order", Wanted::List),
        "string_agg" => {
            let separator = params.args.get(1)?.as_literal()?.try_as_str()?.unwrap_or_default().to_owned();
            ("string_in_order", Wanted::Text { separator })
        }
        _ => return None,
    };
    let mut keys = params.order_by.clone();
    let place = keys.iter().position(|key| key.expr == *value).unwrap_or_else(|| {
        keys.push(value.clone().sort(true, false));
        keys.len() - 1
    });
    let fields: Option<Vec<_>> = keys.iter().map(|key| key.expr.get_type(input).ok().map(SortField::new)).collect();
    if !RowConverter::supports_fields(&fields?) {
        return None;
    }
    let skips_nulls =
        params.null_treatment == Some(NullTreatment::IgnoreNulls) || matches!(wanted, Wanted::Text { .. });
    let tests = params.filter.as_deref().cloned().into_iter().chain(skips_nulls.then(|| value.clone().is_not_null()));
    let order = keys.iter().map(|key| SortOptions { descending: !key.asc, nulls_first: key.nulls_first }).collect();
    let output = Expr::AggregateFunction(call.clone()).get_type(input).ok()?;
    let function = Function::new(name, Kind::Ordered(Ordered { wanted, order, value: place, output }), None);
    Some(Expr::AggregateFunction(AggregateFunction::new_udf(
        Arc::new(AggregateUDF::new_from_impl(function)),
        keys.into_iter().map(|key| key.expr).collect(),
        params.distinct,
        tests.reduce(Expr::and).map(Box::new),
        Vec::new(),
        None,
    )))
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
