//! Turns into bounded calls the operators that cost as much as a function can, and measures what windows copy.

use std::sync::Arc;

use arrow::array::{ArrayRef, Datum, Scalar};
use arrow::compute::kernels::comparison::{ilike, like};
use arrow::compute::kernels::concat_elements::concat_elements_dyn;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Like, LogicalPlan, Operator};
use xorcast_model::engine::check_room;

use super::call::bounded;
use super::costs::{Cost, JOINS, PAIRS};
use crate::error::external;
use crate::rewrite::keeping_names;
use crate::sizes::longest_bytes;
use crate::sql::coalesce;
use crate::sql::kernel::{Args, IDENTITY, Kernel};
use crate::sql::planner::quoted;

/// A constant LIKE pattern up to this size takes little for each letter of its text.
const SHORT_PATTERN_BYTES: usize = 256;

const JOIN: Kernel = Kernel { name: "||", compute: |args| join(args, &args.arrays), ..IDENTITY };
const LIKE: Kernel = Kernel {
    name: "like",
    takes: "a text and a pattern",
    types: |args| Some((args.to_vec(), DataType::Boolean)),
    compute: |args| Ok(Arc::new(like(&*datum(args, 0), &*datum(args, 1))?)),
};
const ILIKE: Kernel =
    Kernel { name: "ilike", compute: |args| Ok(Arc::new(ilike(&*datum(args, 0), &*datum(args, 1))?)), ..LIKE };
/// A window works its arguments out for a partition at a time, and may then copy any one value to all of those rows.
const COPIED: Kernel = Kernel {
    name: "copied",
    compute: |args| {
        check_room(longest_bytes(&args.arrays[0]).saturating_mul(args.rows)).map_err(external)?;
        args.for_each_row(&args.arrays[0])
    },
    ..IDENTITY
};

/// It runs last, because the optimizer knows the operators and not the calls.
pub fn on_operators(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        keeping_names(node, |expr| {
            expr.transform_up(|part| coalesce::seal(as_call(part, &schema), &schema).map(Transformed::yes))
        })
    })?;
    Ok(rewritten.data)
}

fn as_call(expr: Expr, schema: &DFSchema) -> Expr {
    let call = |kernel: Kernel, cost: Cost, args| bounded(Arc::new(kernel.udf()), cost).call(args);
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => match *left {
            Expr::ScalarFunction(mut chain) if chain.name() == JOIN.name => {
                chain.args.push(*right);
                Expr::ScalarFunction(chain)
            }
            left => call(JOIN, JOINS, vec![left, *right]),
        },
        Expr::Like(Like { negated, expr, pattern, escape_char: None | Some('\\'), case_insensitive })
            if quoted(&pattern).is_none_or(|text| text.len() > SHORT_PATTERN_BYTES) =>
        {
            let test = call(if case_insensitive { ILIKE } else { LIKE }, PAIRS, vec![*expr, *pattern]);
            if negated { !test } else { test }
        }
        Expr::WindowFunction(mut call) => {
            // These give each value to one row. The others' frames are measured as they are folded.
            let skipped = match call.fun.name() {
                "lag" | "lead" if call.params.null_treatment.is_none() => 1,
                "count" | "string_agg" | "array_agg" => usize::MAX,
                _ => 0,
            };
            let may_be_long = |arg: &&mut Expr| {
                arg.as_literal().is_none()
                    && arg.get_type(schema).is_ok_and(|it| it.is_string() || it.is_binary() || it.is_nested())
            };
            for arg in call.params.args.iter_mut().skip(skipped).filter(may_be_long) {
                *arg = COPIED.call(vec![std::mem::take(arg)]);
            }
            Expr::WindowFunction(call)
        }
        other => other,
    }
}

fn datum(args: &Args, place: usize) -> Box<dyn Datum> {
    let values = args.arrays[place].clone();
    if values.len() == 1 { Box::new(Scalar::new(values)) } else { Box::new(values) }
}

/// By halves, so that each byte is copied only a few times.
fn join(args: &Args, parts: &[ArrayRef]) -> Result<ArrayRef> {
    if let [only] = parts {
        return args.for_each_row(only);
    }
    let (left, right) = parts.split_at(parts.len() / 2);
    Ok(concat_elements_dyn(&join(args, left)?, &join(args, right)?)?)
}
