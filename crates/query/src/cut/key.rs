//! Reasons about keys: which columns still hold a shuffled row's values, and which keys follow from which.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan};

use crate::rewrite::named;
use crate::sql::{Step, rounding};

/// A key is worked out for every row, before any filter, so it may use only functions that have a value for all.
const CANNOT_FAIL: [&str; 8] =
    ["date_trunc", "date_bin", "time_bucket", "date_part", "timezone", "lower", "upper", "left"];

const LINEAGE_PARTS_MAX: usize = 500;
const SECOND_NS: i64 = 1_000_000_000;
const DAY_NS: i64 = 86_400 * SECOND_NS;

/// Stands for a value that a row had when it was shuffled.
pub fn variable(index: usize) -> Expr {
    named(format!("#{index}"))
}

/// What some of a plan's columns are, in other terms.
#[derive(Clone, Default)]
pub struct Lineage(Vec<(Column, Expr)>);

impl FromIterator<(Column, Expr)> for Lineage {
    fn from_iter<I: IntoIterator<Item = (Column, Expr)>>(pairs: I) -> Self {
        Self(pairs.into_iter().collect())
    }
}

impl Lineage {
    pub fn of_variables(schema: &DFSchema) -> Self {
        schema.columns().into_iter().zip((0..).map(variable)).collect()
    }

    /// Turns variables back into `values`.
    pub fn of_values(values: &[Expr]) -> Self {
        let variables = (0..).filter_map(|index| variable(index).try_as_col().cloned());
        variables.zip(values.iter().cloned()).collect()
    }

    pub fn add(&mut self, column: Column, value: Expr) {
        self.0.push((column, value));
    }

    /// `expr` in those other terms, if all its columns are known.
    pub fn trace(&self, expr: &Expr) -> Option<Expr> {
        let mut is_known = true;
        let traced = expr.clone().unalias_nested().data.transform_up(|part| {
            match &part {
                Expr::Column(column) => match self.0.iter().find(|(known, _)| known == column) {
                    Some((_, value)) => return Ok(Transformed::yes(value.clone())),
                    None => is_known = false,
                },
                Expr::ScalarSubquery(_) | Expr::GroupingSet(_) => is_known = false,
                _ => {}
            }
            Ok(Transformed::no(part))
        });
        traced.ok().map(|traced| traced.data).filter(|traced| is_known && !is_long(traced))
    }

    /// The lineage of `node`, given that of its input.
    pub fn through(&self, node: &LogicalPlan) -> Self {
        let exprs: Vec<Option<Expr>> = match node {
            LogicalPlan::Filter(_) | LogicalPlan::Window(_) | LogicalPlan::Sort(_) => return self.clone(),
            LogicalPlan::Projection(projection) => projection.expr.iter().cloned().map(Some).collect(),
            // The other groups are NULL in some of the sets.
            LogicalPlan::Aggregate(Aggregate { group_expr, .. })
                if matches!(group_expr[..], [Expr::GroupingSet(_)]) =>
            {
                let (groups, shared) = (grouping_set_to_exprlist(group_expr), shared_by_all_sets(group_expr));
                groups.into_iter().flatten().map(|group| shared.contains(group).then(|| group.clone())).collect()
            }
            LogicalPlan::Aggregate(Aggregate { group_expr, aggr_expr, .. }) => {
                let results =
                    aggr_expr.iter().map(|call| picked_value(call).filter(|value| group_expr.contains(value)));
                group_expr.iter().cloned().map(Some).chain(results).collect()
            }
            _ => return Self::default(),
        };
        let columns = node.schema().columns().into_iter().zip(exprs);
        columns.filter_map(|(column, expr)| Some((column, self.trace(&expr?)?))).collect()
    }
}

/// Each step that uses a column twice doubles its lineage. One that is not known only costs a shuffle.
fn is_long(expr: &Expr) -> bool {
    let mut parts = 0;
    let count = |_: &Expr| {
        parts += 1;
        Ok(parts > LINEAGE_PARTS_MAX)
    };
    expr.exists(count).unwrap_or(true)
}

/// The argument of `first_value`, which is how DataFusion writes each column of DISTINCT ON, even those of its key.
fn picked_value(expr: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { return None };
    call.params.args.pop().filter(|_| call.func.name() == "first_value" && call.params.filter.is_none())
}

pub fn varies(expr: &Expr) -> bool {
    expr.any_column_refs()
}

/// Whether rows that agree on `known` agree on `expr`.
pub fn follows_from(expr: &Expr, known: &[Expr]) -> bool {
    let walk = expr.apply(|part| {
        Ok(match part {
            _ if known.contains(part) => TreeNodeRecursion::Jump,
            Expr::Column(_) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    walk.is_ok_and(|end| end != TreeNodeRecursion::Stop)
}

/// Whether both round one time down, and each bucket of `finer` lies within one of `coarser`.
pub fn holds_whole(coarser: &Expr, finer: &Expr) -> bool {
    let Some(((time, wide), (same, narrow))) = bucket_of_day(coarser).zip(bucket_of_day(finer)) else { return false };
    time == same && wide % narrow == 0
}

pub fn is_minute(expr: &Expr) -> bool {
    bucket_of_day(expr).is_some_and(|(_, width_ns)| width_ns == 60 * SECOND_NS)
}

/// The time and the width, if `expr` rounds down to a whole part of a day. Whatever their origin, such buckets start at midnight.
fn bucket_of_day(expr: &Expr) -> Option<(&Expr, i64)> {
    let (time, Step::Microseconds(width_us)) = rounding(expr)? else { return None };
    let width_ns = width_us.checked_mul(1000)?;
    (width_ns % SECOND_NS == 0 && DAY_NS % width_ns == 0).then_some((time, width_ns))
}

pub fn type_of(expr: &Expr, schema: &DFSchema) -> Option<DataType> {
    expr.get_type(schema).ok()
}

pub fn cannot_fail(expr: &Expr, schema: &DFSchema) -> bool {
    let can_fail = expr.exists(|part| {
        Ok(match part {
            Expr::Column(_) | Expr::Literal(..) => false,
            Expr::Cast(cast) if cast.field.data_type().is_temporal() => {
                !cast.expr.get_type(schema).is_ok_and(|from| from.is_temporal())
            }
            Expr::Cast(cast) => !cast.field.data_type().is_string(),
            Expr::ScalarFunction(call) if CANNOT_FAIL.contains(&call.name()) => {
                // A unit, a width or a zone that comes from a column may be a wrong one.
                let is_about_time = call.name().starts_with("date_") || call.name().starts_with("time");
                is_about_time && call.args.iter().enumerate().any(|(place, arg)| place != 1 && varies(arg))
            }
            _ => true,
        })
    });
    can_fail.is_ok_and(|can_fail| !can_fail)
}

pub fn shared_by_all_sets(groups: &[Expr]) -> Vec<Expr> {
    match groups {
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => common(sets.clone()),
        [Expr::GroupingSet(_)] => Vec::new(),
        plain => plain.to_vec(),
    }
}

/// The expressions that are in every set.
pub fn common(sets: impl IntoIterator<Item = Vec<Expr>>) -> Vec<Expr> {
    let intersect = |all: Vec<Expr>, set: Vec<Expr>| all.into_iter().filter(|expr| set.contains(expr)).collect();
    sets.into_iter().reduce(intersect).unwrap_or_default()
}
