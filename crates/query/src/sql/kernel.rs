//! A scalar function that is written as a rule for its types and a loop over its rows.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array, new_null_array};
use arrow::compute::{cast, cast_with_options, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, exec_datafusion_err, plan_datafusion_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use itertools::Itertools;

/// The types to bring the arguments to, and the type of the result. `None` if the function cannot take them.
pub type Types = Option<(Vec<DataType>, DataType)>;

#[derive(Clone, Copy, Debug)]
pub struct Kernel {
    pub name: &'static str,
    /// Completes "it takes ...".
    pub takes: &'static str,
    pub types: fn(&[DataType]) -> Types,
    pub compute: fn(&Args) -> Result<ArrayRef>,
}

/// Gives its first argument.
pub const IDENTITY: Kernel = Kernel {
    name: "identity",
    takes: "a value",
    types: |args| Some((args.to_vec(), args.first()?.clone())),
    compute: |args| Ok(args.arrays[0].clone()),
};

impl Kernel {
    pub fn udf(self) -> ScalarUDF {
        ScalarUDF::new_from_impl(Function(self, Signature::user_defined(Volatility::Immutable)))
    }

    pub fn call(self, args: Vec<Expr>) -> Expr {
        self.udf().call(args)
    }

    fn types(&self, args: &[DataType]) -> Result<(Vec<DataType>, DataType)> {
        let given = || args.iter().join(", ");
        (self.types)(args).ok_or_else(|| plan_datafusion_err!("{} takes {}, not ({})", self.name, self.takes, given()))
    }

    fn run(&self, args: &Args) -> Result<ArrayRef> {
        (self.compute)(args).map_err(|error| match error {
            DataFusionError::ResourcesExhausted(_) | DataFusionError::External(_) => error,
            _ => exec_datafusion_err!("in {}: {}", self.name, error.message()),
        })
    }
}

pub fn is_kernel(function: &ScalarUDF) -> bool {
    function.inner().is::<Function>()
}

/// Runs a kernel on its constants, with NULL for the rest. So a wrong pattern, unit or zone is refused before the job runs.
pub fn try_constants(call: &ScalarFunction, schema: &DFSchema) -> Result<()> {
    let Some(Function(kernel, _)) = call.func.inner().downcast_ref() else { return Ok(()) };
    // A call on constants alone may stand in a branch that is never taken.
    if call.args.iter().all(|arg| arg.as_literal().is_some()) {
        return Ok(());
    }
    let array = |arg: &Expr| match arg.as_literal() {
        Some(constant) => constant.to_array(),
        None => Ok(new_null_array(&arg.get_type(schema)?, 1)),
    };
    let arrays: Vec<_> = call.args.iter().map(array).try_collect()?;
    let result = kernel.types(&arrays.iter().map(|array| array.data_type().clone()).collect_vec())?.1;
    kernel.run(&Args { arrays, rows: 1, result }).map(drop)
}

pub struct Args {
    /// A constant has one value for all rows.
    pub arrays: Vec<ArrayRef>,
    pub rows: usize,
    pub result: DataType,
}

pub struct Values<T>(Vec<Option<T>>);

impl<T> Values<T> {
    pub fn get(&self, row: usize) -> Option<&T> {
        self.0[if self.0.len() == 1 { 0 } else { row }].as_ref()
    }

    pub fn map<U>(self, convert: impl Fn(T) -> U) -> Values<U> {
        self.0.into_iter().map(|value| value.map(&convert)).collect()
    }

    pub fn try_map<U>(self, convert: impl Fn(T) -> Result<U>) -> Result<Values<U>> {
        self.0.into_iter().map(|value| value.map(&convert).transpose()).collect()
    }
}

impl<T> IntoIterator for Values<T> {
    type Item = Option<T>;
    type IntoIter = std::vec::IntoIter<Option<T>>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<T> FromIterator<Option<T>> for Values<T> {
    fn from_iter<I: IntoIterator<Item = Option<T>>>(values: I) -> Self {
        Self(values.into_iter().collect())
    }
}

impl Args {
    pub fn data_type(&self, index: usize) -> Option<&DataType> {
        self.arrays.get(index).map(|array| array.data_type())
    }

    pub fn values<T: ArrowPrimitiveType>(&self, index: usize) -> Result<Values<T::Native>> {
        Ok(cast_with_options(&self.arrays[index], &T::DATA_TYPE, &DEFAULT_CAST_OPTIONS)?
            .as_primitive::<T>()
            .iter()
            .collect())
    }

    /// The argument must be a VARCHAR.
    pub fn texts(&self, index: usize) -> Values<&str> {
        self.arrays[index].as_string::<i32>().iter().collect()
    }

    pub fn parsed<T>(&self, index: usize, parse: impl Fn(&str) -> Result<T>) -> Result<Values<T>> {
        let texts = cast(&self.arrays[index], &DataType::Utf8)?;
        texts.as_string::<i32>().iter().map(|text| text.map(&parse).transpose()).collect()
    }

    /// Copies a constant to each row.
    pub fn for_each_row(&self, values: &ArrayRef) -> Result<ArrayRef> {
        if values.len() == self.rows {
            return Ok(values.clone());
        }
        Ok(take(values, &UInt32Array::from_value(0, self.rows), None)?)
    }

    /// `row` gives `None` where an argument is NULL.
    pub fn each<T, A: FromIterator<Option<T>>>(&self, mut row: impl FnMut(usize) -> Option<Result<T>>) -> Result<A> {
        (0..self.rows).map(|index| row(index).transpose()).collect()
    }
}

#[derive(Debug)]
struct Function(Kernel, Signature);

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.0.name == other.0.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.name.hash(hasher);
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.0.name
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        Ok(self.0.types(args)?.0)
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(self.0.types(args)?.1)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let types = args.arg_fields.iter().map(|field| field.data_type().clone()).collect_vec();
        let result = match (self.return_type(&types)?, args.scalar_arguments.first()) {
            // The type of `AT TIME ZONE 'name'` remembers the zone.
            (DataType::Timestamp(unit, Some(_)), Some(Some(zone))) if self.0.name == super::time::TIMEZONE.name => {
                DataType::Timestamp(unit, Some(zone.to_string().into()))
            }
            (result, _) => result,
        };
        Ok(Arc::new(Field::new(self.0.name, result, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let array = |arg: &ColumnarValue| match arg {
            ColumnarValue::Array(array) => Ok(array.clone()),
            ColumnarValue::Scalar(constant) => constant.to_array(),
        };
        let (arrays, rows) =
            (call.args.iter().map(array).try_collect()?, if is_constant { 1 } else { call.number_rows });
        let result = self.0.run(&Args { arrays, rows, result: call.return_type().clone() })?;
        if is_constant { ScalarValue::try_from_array(&result, 0).map(ColumnarValue::Scalar) } else { Ok(result.into()) }
    }
}
