//! `IGNORE NULLS` in window functions that look ahead. DataFusion's would scan a run of NULLs again for each of its rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::compute::{filter, is_not_null};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::function::{ExpressionArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, WindowFunctionDefinition, WindowUDF, WindowUDFImpl};
use datafusion::physical_expr::PhysicalExpr;

/// The function to use in place of the call's own, if that may have to look to the end of its partition.
pub fn replacement(call: &WindowFunction) -> Option<WindowFunctionDefinition> {
    let WindowFunctionDefinition::WindowUDF(function) = &call.fun else { return None };
    let may_look_ahead = match function.name() {
        "lead" | "lag" => true,
        "first_value" | "last_value" | "nth_value" => call.params.window_frame.end_bound.is_unbounded(),
        _ => false,
    };
    (may_look_ahead && call.params.null_treatment == Some(NullTreatment::IgnoreNulls))
        .then(|| Arc::new(WindowUDF::new_from_impl(SkippingNulls(function.clone()))).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SkippingNulls(Arc<WindowUDF>);

impl WindowUDFImpl for SkippingNulls {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(args)
    }

    fn expressions(&self, args: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(args)
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(args)
    }

    fn partition_evaluator(&self, args: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let evaluator = self.0.partition_evaluator_factory(args)?;
        Ok(if evaluator.is_causal() { evaluator } else { Box::new(WholePartition(evaluator)) })
    }
}

/// Is given a partition all at once, which takes one pass.
#[derive(Debug)]
struct WholePartition(Box<dyn PartitionEvaluator>);

impl PartitionEvaluator for WholePartition {
    fn uses_window_frame(&self) -> bool {
        self.0.uses_window_frame()
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        self.0.evaluate_all(values, rows)
    }

    fn evaluate_ranges(&mut self, values: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let has_value = is_not_null(&values[0])?;
        let places = Vec::from_iter(has_value.values().set_indices());
        let values_before = |row| places.partition_point(|&place| place < row);
        let frames = Vec::from_iter(frames.iter().map(|it| values_before(it.start)..values_before(it.end)));
        self.0.evaluate_ranges(&[filter(&values[0], &has_value)?], &frames)
    }
}
