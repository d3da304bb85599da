//! Arithmetic and casts that fail instead of wrapping, and name their column when they do.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Datum, Scalar};
use arrow::compute::kernels::numeric;
use arrow::compute::{CastOptions, cast, cast_with_options, nullif};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Date32Type, Decimal128Type, Field, FieldRef, Float64Type};
use arrow::error::ArrowError;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};

use super::time;

/// The years 1 to 9999, counted from 1970.
const DAYS: RangeInclusive<i32> = -719_162..=2_932_896;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Binary(Operator),
    /// `/` on floats, whose divisor was an integer or a decimal.
    Quotient,
    Negate,
    Cast {
        or_null: bool,
    },
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    operation: Operation,
    result: DataType,
    /// Where in the query this is, for the error.
    place: Arc<str>,
    signature: Signature,
}

/// Replaces the top of `expr`, if it could overflow or would round otherwise than SQL does.
pub fn checked(expr: Expr, schema: &DFSchema, place: &Arc<str>) -> Result<Expr> {
    use Operator::{Divide, Minus, Modulo, Multiply, Plus};
    let is_exact = |expr: &Expr| expr.get_type(schema).is_ok_and(|t| t.is_integer() || t.is_decimal());
    let is_risky = |from: &Expr, to: &FieldRef| from.get_type(schema).is_ok_and(|t| cast_is_risky(&t, to.data_type()));
    let (operation, args) = match &expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right })
            if is_exact(left) && is_exact(right) =>
        {
            (Operation::Binary(*op), vec![*left.clone(), *right.clone()])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Divide, right }) if may_be_exact_zero(right, schema) => {
            (Operation::Quotient, vec![*left.clone(), *right.clone()])
        }
        Expr::Negative(value) if is_exact(value) => (Operation::Negate, vec![*value.clone()]),
        Expr::Cast(to) if is_risky(&to.expr, &to.field) => (Operation::Cast { or_null: false }, vec![*to.expr.clone()]),
        Expr::TryCast(to) if is_risky(&to.expr, &to.field) => {
            (Operation::Cast { or_null: true }, vec![*to.expr.clone()])
        }
        _ => return Ok(expr),
    };
    let signature = Signature::variadic_any(Volatility::Immutable);
    let function = Checked { operation, result: expr.get_type(schema)?, place: place.clone(), signature };
    Ok(ScalarUDF::new_from_impl(function).call(args))
}

/// Whether a divisor is made from an integer or a decimal that may be zero.
pub fn may_be_exact_zero(divisor: &Expr, schema: &DFSchema) -> bool {
    let Expr::Cast(cast) = divisor else { return false };
    let is_zero =
        |constant: &ScalarValue| ScalarValue::new_zero(&constant.data_type()).is_ok_and(|zero| zero == *constant);
    cast.expr.get_type(schema).is_ok_and(|it| it.is_integer() || it.is_decimal())
        && cast.expr.as_literal().is_none_or(is_zero)
}

pub fn cast_is_risky(from: &DataType, to: &DataType) -> bool {
    let is_narrowing = from.is_numeric() && !(from.is_integer() && from.primitive_width() <= to.primitive_width());
    (from.is_string() && (to.is_numeric() || to.is_temporal()))
        || (from.is_numeric() && *to == DataType::Date32)
        || (*from == DataType::Float64 && *to == DataType::Float32)
        || (to.is_integer() && is_narrowing && from != to)
        || (to.is_decimal() && (from.is_floating() || whole_digits(from) > whole_digits(to)))
}

fn whole_digits(data_type: &DataType) -> i16 {
    match data_type {
        DataType::Decimal128(precision, scale) => i16::from(*precision) - i16::from(*scale),
        DataType::Int8 => 3,
        DataType::Int16 => 5,
        DataType::Int32 => 10,
        _ => 19,
    }
}

impl Checked {
    fn compute(&self, args: &[ColumnarValue]) -> Result<ArrayRef> {
        let array = |index: usize| {
            args[index].to_array(match &args[index] {
                ColumnarValue::Array(array) => array.len(),
                ColumnarValue::Scalar(_) => 1,
            })
        };
        let result = match self.operation {
            Operation::Negate => numeric::neg(&array(0)?)?,
            Operation::Cast { or_null } => {
                let (values, options) = (array(0)?, CastOptions { safe: or_null, ..CastOptions::default() });
                match time::read_all(&values, &self.result, or_null) {
                    Some(times) => times?,
                    None => {
                        let results = cast_with_options(
                            &rounded(values.clone(), &self.result, &options)?,
                            &self.result,
                            &options,
                        )?;
                        within_range(&values, results, or_null)?
                    }
                }
            }
            Operation::Quotient => {
                let both = ColumnarValue::values_to_arrays(args)?;
                quotient(&both[0], &both[1])?
            }
            Operation::Binary(operator) => {
                let kernel = kernel_of(operator);
                match args {
                    [ColumnarValue::Scalar(_), ColumnarValue::Array(right)] => kernel(&Scalar::new(array(0)?), right)?,
                    [ColumnarValue::Array(left), ColumnarValue::Scalar(_)] => kernel(left, &Scalar::new(array(1)?))?,
                    _ => kernel(&array(0)?, &array(1)?)?,
                }
            }
        };
        check_precision(&result).map(|()| result)
    }
}

/// Of doubles whose divisors were integers or decimals.
pub fn quotient(dividends: &ArrayRef, divisors: &ArrayRef) -> Result<ArrayRef> {
    let (dividends, divisors) = (dividends.as_primitive::<Float64Type>(), divisors.as_primitive::<Float64Type>());
    if dividends.iter().zip(divisors).any(|(dividend, divisor)| dividend.is_some() && divisor == Some(0.0)) {
        return exec_err!("division by zero: write a / nullif(b, 0) to get NULL instead");
    }
    Ok(numeric::div(dividends, divisors)?)
}

pub fn kernel_of(operator: Operator) -> fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError> {
    match operator {
        Operator::Plus => numeric::add,
        Operator::Minus => numeric::sub,
        Operator::Multiply => numeric::mul,
        Operator::Divide => numeric::div,
        _ => numeric::rem,
    }
}

/// Any narrower result type was chosen wide enough for its operands.
pub fn check_precision(result: &ArrayRef) -> Result<()> {
    if let DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) = result.data_type() {
        result.as_primitive::<Decimal128Type>().validate_decimal_precision(DECIMAL128_MAX_PRECISION)?;
    }
    Ok(())
}

/// Arrow would make a large number an infinite FLOAT, or a date past the year 9999.
fn within_range(values: &ArrayRef, results: ArrayRef, or_null: bool) -> Result<ArrayRef> {
    let (misfits, what) = match (values.data_type(), results.data_type()) {
        (DataType::Float64, DataType::Float32) => {
            let is_misfit = |value: f64| value.is_finite() && (value as f32).is_infinite();
            (
                BooleanArray::from_unary(values.as_primitive::<Float64Type>(), is_misfit),
                "a number is too large for a FLOAT",
            )
        }
        (_, DataType::Date32) => (
            BooleanArray::from_unary(results.as_primitive::<Date32Type>(), |day| !DAYS.contains(&day)),
            "a number cast to DATE counts days from 1970, up to the year 9999: for 20270105 write n::VARCHAR::DATE",
        ),
        _ => return Ok(results),
    };
    if !or_null && misfits.true_count() > 0 {
        return exec_err!("{what}");
    }
    Ok(nullif(&results, &misfits)?)
}

/// Arrow would cut the fraction off.
fn rounded(values: ArrayRef, to: &DataType, options: &CastOptions) -> Result<ArrayRef, ArrowError> {
    match values.data_type() {
        from if from.is_floating() && to.is_integer() => {
            let doubles = cast(&values, &DataType::Float64)?;
            Ok(Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even)))
        }
        from if from.is_decimal() && to.is_integer() => {
            cast(&values, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))
        }
        // Text such as '1.5' or '1e3' is a number too. Any other text is left to fail as an integer.
        from if from.is_string() && to.is_integer() => {
            let numbers = cast(&values, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))?;
            Ok(if options.safe || numbers.null_count() == values.null_count() { numbers } else { values })
        }
        _ => Ok(values),
    }
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.operation {
            Operation::Binary(Operator::Plus) => "add",
            Operation::Binary(Operator::Minus) => "subtract",
            Operation::Binary(Operator::Multiply) => "multiply",
            Operation::Binary(Operator::Divide) => "divide",
            Operation::Binary(_) => "remainder",
            Operation::Quotient => "quotient",
            Operation::Negate => "negate",
            Operation::Cast { .. } => "convert",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let nullable = !self.is_strict() || args.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), self.result.clone(), nullable)))
    }

    fn is_strict(&self) -> bool {
        self.operation != Operation::Cast { or_null: true }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let result =
            self.compute(&call.args).map_err(|error| exec_datafusion_err!("in {}: {}", self.place, error.message()))?;
        if call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_))) {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?));
        }
        Ok(ColumnarValue::Array(result))
    }
}
