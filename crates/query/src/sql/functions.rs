//! Scalar functions of our own.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type};
use datafusion::common::{Result, internal_err};
use datafusion::functions::utils::make_scalar_function;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use itertools::Itertools;

use super::kernel::{IDENTITY, Kernel};

/// `coalesce`, with all its arguments worked out.
pub const FIRST_KNOWN: Kernel = Kernel {
    name: "first_known",
    compute: |args| {
        let nulls = args.arrays.iter().map(|array| array.logical_nulls()).collect_vec();
        let pick = |row: usize| {
            let places = args.arrays.iter().enumerate().map(|(arg, array)| (arg, row.min(array.len() - 1)));
            places.find_or_last(|&(arg, row)| nulls[arg].as_ref().is_none_or(|nulls| nulls.is_valid(row)))
        };
        let arrays = args.arrays.iter().map(AsRef::as_ref).collect_vec();
        Ok(arrow::compute::interleave(&arrays, &(0..args.rows).filter_map(pick).collect_vec())?)
    },
    ..IDENTITY
};

type Unary = fn(f64) -> f64;

/// The system's maths library differs in the last digit from one processor to another. These do not.
pub fn portable_maths() -> Vec<ScalarUDF> {
    let unary: [(&str, Unary); 18] = [
        ("acos", libm::acos),
        ("acosh", libm::acosh),
        ("asin", libm::asin),
        ("asinh", libm::asinh),
        ("atan", libm::atan),
        ("atanh", libm::atanh),
        ("cbrt", libm::cbrt),
        ("cos", libm::cos),
        ("cosh", libm::cosh),
        ("cot", |x| 1.0 / libm::tan(x)),
        ("exp", libm::exp),
        ("ln", libm::log),
        ("log2", libm::log2),
        ("log10", libm::log10),
        ("sin", libm::sin),
        ("sinh", libm::sinh),
        ("tan", libm::tan),
        ("tanh", libm::tanh),
    ];
    let maths = |name, counts: &[usize], compute| {
        let signatures = counts.iter().map(|&count| TypeSignature::Uniform(count, vec![DataType::Float64])).collect();
        ScalarUDF::new_from_impl(Maths {
            name,
            compute,
            signature: Signature::one_of(signatures, Volatility::Immutable),
        })
    };
    let log = Compute { one: Some(libm::log10), two: Some(|base, x| libm::log10(x) / libm::log10(base)) };
    let mut functions = unary.map(|(name, one)| maths(name, &[1], Compute { one: Some(one), two: None })).to_vec();
    functions.push(maths("log", &[1, 2], log));
    functions.push(maths("atan2", &[2], Compute { one: None, two: Some(libm::atan2) }));
    functions.push(maths("power", &[2], Compute { one: None, two: Some(libm::pow) }).with_aliases(["pow"]));
    functions
}

#[derive(Debug)]
struct Compute {
    one: Option<Unary>,
    two: Option<fn(f64, f64) -> f64>,
}

#[derive(Debug)]
struct Maths {
    name: &'static str,
    compute: Compute,
    signature: Signature,
}

impl PartialEq for Maths {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Maths {}

impl Hash for Maths {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl ScalarUDFImpl for Maths {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let compute = |args: &[ArrayRef]| {
            let arg = |index: usize| args[index].as_primitive::<Float64Type>();
            let result: Float64Array = match (args.len(), self.compute.one, self.compute.two) {
                (1, Some(one), _) => arg(0).unary(one),
                (2, _, Some(two)) => arrow::compute::binary(arg(0), arg(1), two)?,
                _ => return internal_err!("{} was given {} arguments", self.name, args.len()),
            };
            Ok(Arc::new(result) as ArrayRef)
        };
        make_scalar_function(compute, Vec::new())(&call.args)
    }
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
    function.inner().is::<Maths>() || function.inner().is::<Canonical>()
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
