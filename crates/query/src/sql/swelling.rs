//! Functions whose results, or whose work, may be far larger than their arguments. Each is measured before it runs.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, exec_err, resources_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ReturnFieldArgs, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature,
};

const VALUE_BYTES_MAX: u64 = 32 << 20;
const CALL_BYTES_MAX: u64 = 64 << 20;
/// For `levenshtein`: about a second for a slice of its rows.
const PAIRS_MAX: u64 = 100_000_000;
const SLOW_SLICE_ROWS: usize = 8;
const SLICE_ROWS: usize = 8192;
/// A constant count or width up to this adds little to a row.
const SMALL_COUNT: i64 = 64;
/// Each can double a text.
const PLAIN_JOINS_OF_TEXT_MAX: usize = 12;

const MEASURED: [&str; 7] = ["repeat", "lpad", "rpad", "replace", "array_repeat", "array_resize", "levenshtein"];

pub fn measured_functions(session: &SessionState) -> Vec<ScalarUDF> {
    let known = MEASURED.iter().filter_map(|&name| session.scalar_functions().get(name));
    known.map(|function| ScalarUDF::new_from_impl(Measured(function.clone()))).collect()
}

pub fn may_swell(plan: &LogicalPlan) -> bool {
    slice_rows_max(plan).is_some()
}

/// `None` if the plan can safely be given whole batches.
pub fn slice_rows_max(plan: &LogicalPlan) -> Option<usize> {
    let (mut swells, mut is_slow, mut joins_of_text) = (false, false, 0);
    _ = plan.exists(|node| {
        for expr in node.expressions() {
            expr.exists(|part| {
                match part {
                    Expr::ScalarFunction(call) => match call.name() {
                        "repeat" | "lpad" | "rpad" => swells |= !call.args.get(1).is_some_and(is_small_count),
                        "array_repeat" | "array_resize" | "range" | "generate_series" => swells = true,
                        "levenshtein" => is_slow = true,
                        name => joins_of_text += usize::from(name.contains("concat") || name.contains("replace")),
                    },
                    Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => joins_of_text += 1,
                    Expr::WindowFunction(call) => {
                        let is_list = |it: DataType| it.is_nested() && call.fun.name().contains("agg");
                        swells |= call.fun.name() == "string_agg"
                            || part.get_type(node.inputs()[0].schema()).is_ok_and(is_list);
                    }
                    _ => {}
                }
                Ok(false)
            })?;
        }
        Ok(false)
    });
    let swells = swells || joins_of_text > PLAIN_JOINS_OF_TEXT_MAX;
    if is_slow { Some(SLOW_SLICE_ROWS) } else { swells.then_some(SLICE_ROWS) }
}

fn is_small_count(count: &Expr) -> bool {
    count.as_literal().is_some_and(|it| *it <= SMALL_COUNT.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Measured(Arc<ScalarUDF>);

impl Measured {
    fn check(&self, args: &[ColumnarValue], rows: usize) -> Result<()> {
        let name = self.0.name();
        let (first, second) = (sizes(&args[0])?, &args[1]);
        let bytes = match name {
            "repeat" | "array_repeat" => pairwise(&first, &counts(second)?, u64::saturating_mul),
            "lpad" | "rpad" => counts(second)?,
            "array_resize" => counts(second)?.into_iter().map(|count| count.saturating_mul(8)).collect(),
            "replace" => {
                let matches = pairwise(&first, &sizes(second)?, |text, pattern| text.checked_div(pattern).unwrap_or(0));
                pairwise(&matches, &sizes(&args[2])?, u64::saturating_mul)
            }
            _ if pairwise(&first, &sizes(second)?, u64::saturating_mul).iter().any(|&it| it > PAIRS_MAX) => {
                return exec_err!("{name} takes texts whose lengths multiply to {PAIRS_MAX} at most");
            }
            _ => return Ok(()),
        };
        if bytes.iter().any(|&it| it > VALUE_BYTES_MAX) {
            return exec_err!("{name} may give a value of over {} MiB, which is the limit", VALUE_BYTES_MAX >> 20);
        }
        // How often a pattern matches is not known, so only a single value is judged by the worst case.
        if name != "replace" && bytes.iter().sum::<u64>() * (rows / bytes.len().max(1)) as u64 > CALL_BYTES_MAX {
            return resources_err!("{name} would give over {} MiB for one batch of rows", CALL_BYTES_MAX >> 20);
        }
        Ok(())
    }
}

/// A constant has one value, for all rows.
fn pairwise(left: &[u64], right: &[u64], combine: impl Fn(u64, u64) -> u64) -> Vec<u64> {
    let pairs = left.iter().cycle().zip(right.iter().cycle()).take(left.len().max(right.len()));
    pairs.map(|(&left, &right)| combine(left, right)).collect()
}

fn values(arg: &ColumnarValue) -> Result<ArrayRef> {
    match arg {
        ColumnarValue::Array(values) => Ok(values.clone()),
        ColumnarValue::Scalar(value) => value.to_array(),
    }
}

fn counts(arg: &ColumnarValue) -> Result<Vec<u64>> {
    let counts = cast(&values(arg)?, &DataType::Int64)?;
    Ok(counts.as_primitive::<Int64Type>().iter().map(|count| count.unwrap_or(0).max(0) as u64).collect())
}

/// Exact for texts, and otherwise the average.
fn sizes(arg: &ColumnarValue) -> Result<Vec<u64>> {
    let values = values(arg)?;
    if values.data_type().is_string() {
        return counts(&ColumnarValue::Array(arrow::compute::kernels::length::length(&values)?));
    }
    Ok(vec![(values.to_data().get_slice_memory_size()? / values.len().max(1)).max(1) as u64])
}

impl ScalarUDFImpl for Measured {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(args)
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        self.0.return_type(args)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        self.check(&call.args, if is_constant { 1 } else { call.number_rows })?;
        self.0.invoke_with_args(call)
    }
}
