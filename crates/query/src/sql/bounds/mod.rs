//! Keeps one call of a function from taking a box's memory, or a thread for good.
//!
//! Every function declares what a row can cost it, and one that does not is not offered. A call is measured against that
//! before it runs.

mod call;
mod costs;
mod operators;
mod pattern;

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use self::call::{Bounded, bounded};
pub use self::operators::on_operators;
use crate::rewrite::keeping_names;

/// Each can double a text.
const DOUBLINGS_MAX: usize = 12;
/// A longer constant may take far more, once it is copied to each row.
pub const USUAL_ROW_BYTES_MAX: usize = 8 << 10;

pub fn is_offered(function: &str) -> bool {
    costs::of(function).is_some()
}

/// It runs before constants are folded.
pub fn on_calls(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let bind = |mut part: Expr| {
            let names_a_type = match &part {
                Expr::ScalarFunction(call) => call.name().starts_with("arrow_"),
                other => matches!(other, Expr::Cast(_) | Expr::TryCast(_)),
            };
            if names_a_type && part.get_type(&schema).is_ok_and(|it| has_fixed_size(&it)) {
                return plan_err!("not supported: a type of fixed size, such as INTEGER[3]: write INTEGER[]");
            }
            if let Expr::ScalarFunction(call) = &mut part
                && let Some(cost) = costs::of(call.name()).filter(|cost| !cost.is_slight())
            {
                call.func = Arc::new(bounded(call.func.clone(), cost));
            }
            Ok(Transformed::yes(part))
        };
        keeping_names(node, |expr| expr.transform_up(bind))
    })?;
    Ok(rewritten.data)
}

/// Even a NULL of such a type takes all its bytes.
fn has_fixed_size(data_type: &DataType) -> bool {
    use DataType::{Dictionary, FixedSizeBinary, FixedSizeList, LargeList, LargeListView, List, ListView, Map};
    match data_type {
        FixedSizeList(..) | FixedSizeBinary(_) | DataType::Union(..) => true,
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | Map(item, _) => {
            has_fixed_size(item.data_type())
        }
        DataType::RunEndEncoded(_, values) => has_fixed_size(values.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_fixed_size(field.data_type())),
        Dictionary(_, values) => has_fixed_size(values),
        _ => false,
    }
}

/// Whether rows may grow so much that the plan cannot safely be given whole batches.
pub fn may_swell(plan: &LogicalPlan) -> bool {
    let mut doublings = 0;
    let mut swells = |part: &Expr| match part {
        Expr::ScalarFunction(call) if super::coalesce::is_sealed(call) => true,
        Expr::ScalarFunction(call) => call.func.inner().downcast_ref::<Bounded>().is_some_and(|function| {
            doublings += usize::from(function.cost.may_grow());
            doublings > DOUBLINGS_MAX || function.cost.may_multiply(&call.args)
        }),
        Expr::WindowFunction(call) => matches!(call.fun.name(), "string_agg" | "array_agg"),
        _ => false,
    };
    let in_node = |node: &LogicalPlan| {
        Ok(node.expressions().iter().any(|expr| expr.exists(|part| Ok(swells(part))).unwrap_or(true)))
    };
    plan.exists(in_node).unwrap_or(true) || copied_constant_bytes(plan) > USUAL_ROW_BYTES_MAX
}

/// The size of the longest constant that may be copied to every row. A call measures its own pattern.
pub fn copied_constant_bytes(plan: &LogicalPlan) -> usize {
    let (mut longest, mut patterns) = (0, HashSet::new());
    let mut note = |part: &Expr| {
        match part {
            Expr::Literal(constant, _) if !patterns.contains(&std::ptr::from_ref(part)) => {
                longest = longest.max(constant.size());
            }
            Expr::ScalarFunction(call)
                if call.func.inner().downcast_ref::<Bounded>().is_some_and(|it| it.cost.has_pattern) =>
            {
                patterns.extend(call.args.get(1).map(std::ptr::from_ref));
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    };
    _ = plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)));
    longest
}
