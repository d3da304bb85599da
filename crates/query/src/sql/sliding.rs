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
use xorcast_model::engine::check_room;

use super::SESSION;
use super::time::INTERVAL;
use crate::error::external;
use crate::run::check_may_go_on;
use crate::sizes::value_bytes;

/// A frame's result, times its rows.
const FRAME_RESULTS_BYTES_MAX: usize = 128 << 20;

/// The function to use in place of the call's own, if that cannot follow its frame.
pub fn replacement(call: &WindowFunction, schema: &DFSchema) -> Option<Arc<AggregateUDF>> {
    let WindowFunctionDefinition::AggregateUDF(function) = &call.fun else { return None };
    let frame = &call.params.window_frame;
    let is_running = frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
    let refolding = || Arc::new(AggregateUDF::new_from_impl(Refolding(function.clone(), is_running)));
    match function.name() {
        // All peers get their results in one step, and only the accumulator can stop that.
        "string_agg" | "array_agg" => Some(refolding()),
        _ if is_running => xorcast_operators::over_growing_frame(function, call.params.distinct),
        _ if frame.start_bound.is_unbounded() => None,
        "bool_and" => Some(SESSION.aggregate_functions()["min"].clone()),
        "bool_or" => Some(SESSION.aggregate_functions()["max"].clone()),
        "bit_and" | "bit_or" | "bit_xor" | "regr_count" => Some(refolding()),
        "sum" if call.params.args[0].get_type(schema).ok()? == INTERVAL => Some(refolding()),
        _ => None,
    }
}

/// With whether its frame runs from the start of the partition to some row.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Refolding(Arc<AggregateUDF>, bool);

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
            is_running: self.1,
            batches: VecDeque::new(),
            folded: None,
        }))
    }
}

/// Keeps the frame's rows, and folds them afresh once some have left.
#[derive(Debug)]
struct Frame {
    function: Arc<AggregateUDF>,
    result: FieldRef,
    schema: Schema,
    is_distinct: bool,
    ignores_nulls: bool,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
    fields: Vec<FieldRef>,
    is_running: bool,
    batches: VecDeque<Vec<ArrayRef>>,
    /// The fold of the first batches, and how many those are.
    folded: Option<(Box<dyn Accumulator>, usize)>,
}

impl Frame {
    fn new_fold(&self) -> Result<Box<dyn Accumulator>> {
        self.function.accumulator(AccumulatorArgs {
            return_field: self.result.clone(),
            schema: &self.schema,
            ignore_nulls: self.ignores_nulls,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: self.is_distinct,
            exprs: &self.exprs,
            expr_fields: &self.fields,
        })
    }
}

impl Accumulator for Frame {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.batches.push_back(args.to_vec());
        Ok(())
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let mut leaving = args[0].len();
        self.folded = None;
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
        // All rows of a partition may get their results in one step.
        check_may_go_on().map_err(external)?;
        let (mut fold, folded) = self.folded.take().map_or_else(|| self.new_fold().map(|fold| (fold, 0)), Ok)?;
        for batch in self.batches.range(folded..) {
            // A constant separator comes once for each row.
            check_room(batch.iter().map(|arg| value_bytes(arg, 0..arg.len())).sum()).map_err(external)?;
            fold.update_batch(batch)?;
        }
        let (result, name) = (fold.evaluate()?, self.function.name());
        self.folded = Some((fold, self.batches.len()));
        if name.ends_with("_agg") {
            // In a running frame, the rows that came last are the peers that get this result.
            let takers = self.batches.iter().rev().take(if self.is_running { 1 } else { usize::MAX });
            let bytes = result.size().saturating_mul(takers.map(|batch| batch[0].len()).sum());
            if bytes > FRAME_RESULTS_BYTES_MAX {
                let mib = FRAME_RESULTS_BYTES_MAX >> 20;
                return exec_err!("{name} over a frame would give its rows over {mib} MiB in all, which is the limit");
            }
        }
        check_room(result.size()).map_err(external)?;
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
