//! `arg_max` and `arg_min`. Each stands for a `first_value`, which takes its place once the ties can be broken.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility};

use super::SESSION;

pub fn functions() -> [Arc<AggregateUDF>; 2] {
    [false, true].map(|is_max| {
        Arc::new(AggregateUDF::new_from_impl(Pick {
            is_max,
            signature: Signature::user_defined(Volatility::Immutable),
        }))
    })
}

/// As in DuckDB, a row counts only if both its value and its key are there.
pub fn as_first_value(function: &AggregateUDF, args: &[Expr], filter: Option<&Expr>) -> Option<AggregateFunction> {
    let (Pick { is_max, .. }, [value, key]) = (function.inner().downcast_ref()?, args) else { return None };
    let counts = filter.cloned().into_iter().chain(args.iter().cloned().map(Expr::is_not_null)).reduce(Expr::and);
    let (first_value, order) = (SESSION.aggregate_functions()["first_value"].clone(), key.clone().sort(!is_max, false));
    Some(AggregateFunction::new_udf(first_value, vec![value.clone()], false, counts.map(Box::new), vec![order], None))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Pick {
    is_max: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Pick {
    fn name(&self) -> &str {
        if self.is_max { "arg_max" } else { "arg_min" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        if args.len() == 2 {
            Ok(args.to_vec())
        } else {
            plan_err!("{} takes a value and what to order it by", self.name())
        }
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(args[0].clone())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        plan_err!("{} cannot take arguments of these types", self.name())
    }
}
