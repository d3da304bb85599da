//! `coalesce` of long arguments. DataFusion writes each but the last twice, which doubles with each level of nesting.
//!
//! A function is given its arguments worked out for all rows. So those that can fail move into the function itself.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::is_null;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;

use super::guards::can_fail;
use crate::rewrite::named;

/// While each choice is one of its arguments.
pub const NAME: &str = "first_known";
const REPEATED_NODES_MAX: usize = 30;

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstKnown {
    /// In terms of the arguments, which are columns named after their places.
    choices: Vec<Expr>,
    name: String,
    signature: Signature,
}

fn call(name: String, choices: Vec<Expr>, args: Vec<Expr>) -> Expr {
    let signature = Signature::variadic_any(Volatility::Immutable);
    ScalarUDF::new_from_impl(FirstKnown { choices, name, signature }).call(args)
}

fn argument(place: usize) -> Expr {
    named(format!("#{place}"))
}

pub fn is_long(args: &[Expr]) -> bool {
    args.iter().rev().skip(1).any(|arg| written_nodes(arg) > REPEATED_NODES_MAX)
}

/// Once DataFusion has written out each `coalesce` in it.
fn written_nodes(expr: &Expr) -> usize {
    let copies =
        if matches!(expr, Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl")) { 2 } else { 1 };
    let mut nodes = 1;
    _ = expr.apply_children(|part| {
        nodes += copies * written_nodes(part);
        Ok(TreeNodeRecursion::Continue)
    });
    nodes
}

/// The arguments must have one type.
pub fn of(args: Vec<Expr>) -> Expr {
    call(NAME.to_owned(), (0..args.len()).map(argument).collect(), args)
}

/// Whether it works out more than its arguments show.
pub fn is_sealed(call: &ScalarFunction) -> bool {
    call.func.inner().is::<FirstKnown>() && call.name() != NAME
}

/// Takes in the choices of the top of `expr`, if one can fail. No later rewrite sees them.
pub fn seal(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut args = match expr {
        Expr::ScalarFunction(call) if call.name() == NAME && call.args[1..].iter().any(|it| can_fail(it, schema)) => {
            call.args
        }
        other => return Ok(other),
    };
    let (later, mut choices) = (args.split_off(1), vec![argument(0)]);
    let mut as_argument = |part: Expr| {
        if !matches!(part, Expr::Column(_) | Expr::ScalarSubquery(_)) {
            return Ok(Transformed::no(part));
        }
        let place = args.iter().position(|arg| *arg == part).unwrap_or_else(|| {
            args.push(part);
            args.len() - 1
        });
        Ok(Transformed::yes(argument(place)))
    };
    for choice in later {
        choices.push(choice.transform_up(&mut as_argument)?.data);
    }
    Ok(call(format!("{NAME}[{}]", choices.iter().join(", ")), choices, args))
}

impl ScalarUDFImpl for FirstKnown {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(args[0].clone())
    }

    fn short_circuits(&self) -> bool {
        true
    }

    fn conditional_arguments<'a>(&self, args: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        args.split_first().map(|(first, later)| (vec![first], later.iter().collect()))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let columns: Vec<_> = call.args.into_iter().map(|arg| arg.into_array(rows)).try_collect()?;
        let fields = columns.iter().enumerate();
        let fields = fields.map(|(place, values)| Field::new(format!("#{place}"), values.data_type().clone(), true));
        let (schema, mut values) = (Arc::new(Schema::new(fields.collect_vec())), columns[0].clone());
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
        let schema = DFSchema::try_from(schema)?;
        for choice in &self.choices[1..] {
            let open = is_null(&values)?;
            if open.true_count() == 0 {
                break;
            }
            let choice =
                create_physical_expr(choice, &schema, &ExecutionProps::new(), &PhysicalPlanningContext::default())?;
            values = zip(&open, &choice.evaluate_selection(&batch, &open)?.into_array(rows)?, &values)?;
        }
        Ok(values.into())
    }
}
