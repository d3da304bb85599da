//! Scalar functions of our own.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type};
use datafusion::common::Result;
use datafusion::functions::utils::make_scalar_function;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::kernel::{Args, Kernel, Types};

macro_rules! of_one_number {
    ($($name:ident: $function:expr),* $(,)?) => {
        [$(Kernel {
            name: stringify!($name),
            takes: "a number",
            types: |args| doubles(args, 1),
            compute: |args| unary(args, $function),
        }),*]
    };
}

const OF_ONE_NUMBER: [Kernel; 18] = of_one_number![
    acos: libm::acos, acosh: libm::acosh, asin: libm::asin, asinh: libm::asinh, atan: libm::atan, atanh: libm::atanh,
    cbrt: libm::cbrt, cos: libm::cos, cosh: libm::cosh, cot: |x| 1.0 / libm::tan(x), exp: libm::exp, ln: libm::log,
    log2: libm::log2, log10: libm::log10, sin: libm::sin, sinh: libm::sinh, tan: libm::tan, tanh: libm::tanh,
];
const POWER: Kernel = Kernel {
    name: "power",
    takes: "two numbers",
    types: |args| doubles(args, 2),
    compute: |args| binary(args, libm::pow),
};
const ATAN2: Kernel = Kernel { name: "atan2", compute: |args| binary(args, libm::atan2), ..POWER };
const LOG: Kernel = Kernel {
    name: "log",
    takes: "a number, or a base and a number",
    types: |args| doubles(args, 1).or(doubles(args, 2)),
    compute: |args| match args.arrays.len() {
        1 => unary(args, libm::log10),
        _ => binary(args, |base, x| libm::log10(x) / libm::log10(base)),
    },
};

fn maths() -> impl Iterator<Item = Kernel> {
    OF_ONE_NUMBER.into_iter().chain([POWER, ATAN2, LOG])
}

/// The system's maths library differs in the last digit from one processor to another. These do not.
pub fn portable_maths() -> impl Iterator<Item = ScalarUDF> {
    maths().map(|kernel| if kernel.name == POWER.name { kernel.udf().with_aliases(["pow"]) } else { kernel.udf() })
}

fn doubles(args: &[DataType], count: usize) -> Types {
    let are_numbers = args.len() == count && args.iter().all(|arg| arg.is_numeric() || arg.is_null());
    are_numbers.then(|| (vec![DataType::Float64; count], DataType::Float64))
}

fn unary(args: &Args, function: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    Ok(Arc::new(args.arrays[0].as_primitive::<Float64Type>().unary::<_, Float64Type>(function)))
}

fn binary(args: &Args, function: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    let (left, right) = (args.for_each_row(&args.arrays[0])?, args.for_each_row(&args.arrays[1])?);
    let results: Float64Array =
        arrow::compute::binary(left.as_primitive::<Float64Type>(), right.as_primitive::<Float64Type>(), function)?;
    Ok(Arc::new(results))
}

/// Leaves one zero and one NaN. Arrow compares floats by their bits, and the sign of a NaN depends on the processor.
pub fn canonical_floats(values: &ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float64 => {
            let canonical = |x: f64| if x.is_nan() { f64::NAN } else { x + 0.0 };
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical))
        }
        DataType::Float32 => {
            let canonical = |x: f32| if x.is_nan() { f32::NAN } else { x + 0.0 };
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(canonical))
        }
        _ => values.clone(),
    }
}

/// Maths gives a NaN where it has no answer.
pub fn is_total(function: &ScalarUDF) -> bool {
    maths().any(|kernel| kernel.name == function.name()) || function.inner().is::<Canonical>()
}

pub fn canonical(float: Expr) -> Expr {
    ScalarUDF::new_from_impl(Canonical(Signature::any(1, Volatility::Immutable))).call(vec![float])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Canonical(Signature);

impl ScalarUDFImpl for Canonical {
    fn name(&self) -> &str {
        "float"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(args[0].clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(args.arg_fields[0].clone())
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        make_scalar_function(|args| Ok(canonical_floats(&args[0])), Vec::new())(&call.args)
    }
}
