//! Moving frames for those of DataFusion's aggregates that cannot take a row out again.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, internal_err};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ExprSchemable, Signature, WindowFunctionDefinition,
};
use datafusion::physical_expr::PhysicalExpr;
use xorcast_model::engine::check_memory;

use super::SESSION;
use super::time::INTERVAL;
use crate::error::external;

/// A frame's result, times its rows.
const FRAME_RESULTS_BYTES_MAX: usize = 128 << 20;

/// The function to use in place of the call's own, if that cannot follow its frame.
pub fn replacement(call: &WindowFunction, schema: &DFSchema) -> Option<Arc<AggregateUDF>> {
    let WindowFunctionDefinition::AggregateUDF(function) = &call.fun else { return None };
    let refolding = || Arc::new(AggregateUDF::new_from_impl(Refolding(function.clone())));
    match function.name() {
        // All rows of a partition get their results in one step, and only the accumulator can stop that.
        "string_agg" | "array_agg" if call.params.window_frame.end_bound.is_unbounded() => Some(refolding()),
        _ if call.params.window_frame.start_bound.is_unbounded() => None,
        "bool_and" => Some(SESSION.aggregate_functions()["min"].clone()),
        "bool_or" => Some(SESSION.aggregate_functions()["max"].clone()),
        "string_agg" | "bit_and" | "bit_or" | "bit_xor" | "regr_count" => Some(refolding()),
        "sum" if call.params.args[0].get_type(schema).ok()? == INTERVAL => Some(refolding()),
        _ => None,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Refolding(Arc<AggregateUDF>);

impl AggregateUDFImpl for Refolding {
    fn name(&self) -> &str {
        self.0.name()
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

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Frame {
            function: self.0.clone(),
            result: args.return_field,
            schema: args.schema.clone(),
            is_distinct: args.is_distinct,
            ignores_nulls: args.ignore_nulls,
            exprs: args.exprs.to_vec(),
            fields: args.expr_fields.to_vec(),
            batches: VecDeque::new(),
        }))
    }
}

/// Keeps the frame's rows, and folds them afresh for each result.
#[derive(Debug)]
struct Frame {
    function: Arc<AggregateUDF>,
    result: FieldRef,
    schema: Schema,
    is_distinct: bool,
    ignores_nulls: bool,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
    fields: Vec<FieldRef>,
    batches: VecDeque<Vec<ArrayRef>>,
}

impl Accumulator for Frame {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.batches.push_back(args.to_vec());
        Ok(())
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let mut leaving = args[0].len();
        while let Some(first) = self.batches.pop_front() {
            let rows = first[0].len();
            if rows > leaving {
                self.batches.push_front(first.iter().map(|arg| arg.slice(leaving, rows - leaving)).collect());
                break;
            }
            leaving -= rows;
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut fold = self.function.accumulator(AccumulatorArgs {
            return_field: self.result.clone(),
            schema: &self.schema,
            ignore_nulls: self.ignores_nulls,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: self.is_distinct,
            exprs: &self.exprs,
            expr_fields: &self.fields,
        })?;
        self.batches.iter().try_for_each(|batch| fold.update_batch(batch))?;
        let (result, rows) = (fold.evaluate()?, self.batches.iter().map(|batch| batch[0].len()).sum::<usize>());
        if result.size().saturating_mul(rows) > FRAME_RESULTS_BYTES_MAX && self.function.name().ends_with("_agg") {
            let (name, mib) = (self.function.name(), FRAME_RESULTS_BYTES_MAX >> 20);
            return exec_err!("{name} over a frame would give its rows over {mib} MiB in all, which is the limit");
        }
        check_memory().map_err(external)?;
        Ok(result)
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving window has no partial state")
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving window has no partial state")
    }

    fn size(&self) -> usize {
        self.batches.capacity() * size_of::<Vec<ArrayRef>>()
    }
}
