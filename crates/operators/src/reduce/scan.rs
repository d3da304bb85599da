//! Runs a map on the runs of stored chunks.

use std::sync::atomic::AtomicBool;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use xorcast_model::Scratch;
use xorcast_model::engine::Resources;

use super::compile::Compiler;
use super::expression::Shape;
use super::frame::{batch_of, nullable};
use super::pipeline::spine;
use super::source::Source;
use super::task::{Step, Task};
use super::{Emit, Limits};

/// Rows that are not among the first of their partition, which may be dropped wherever that is known.
#[derive(Clone, Debug, PartialEq)]
pub struct Cutoff {
    pub partition: Vec<Expr>,
    /// Unless ties are kept, rows that it does not tell apart must be alike for all that follows.
    pub order: Vec<SortExpr>,
    pub count: usize,
    /// Rows that tie with the last of `count` stay too.
    pub keeps_ties: bool,
}

/// A plan that may be run on any part of its rows by itself: filters and expressions, and perhaps a partial aggregate.
#[derive(Clone, Debug)]
pub struct Scan {
    plan: LogicalPlan,
    chain: Vec<LogicalPlan>,
    cutoff: Option<Cutoff>,
    props: ExecutionProps,
}

impl Scan {
    /// `plan` must be optimized. The `cutoff` is in terms of its result.
    pub fn new(plan: &LogicalPlan, cutoff: Option<Cutoff>, props: &ExecutionProps) -> Option<Self> {
        let scan = Self { plan: plan.clone(), chain: spine(plan), cutoff, props: props.clone() };
        scan.compile(vec![Shape::Unknown; scan.leaf().schema().fields().len()], 0).is_ok().then_some(scan)
    }

    pub fn leaf(&self) -> &LogicalPlan {
        self.chain.first().map_or(&self.plan, |first| first.inputs()[0])
    }

    /// `projection` picks the leaf's columns from `schema`. The rows and their order depend on the chunks alone, and not
    /// on this box's memory. Returns how many rows the chunks have.
    pub fn run(&self, schema: &SchemaRef, chunks: &[Bytes], projection: &[usize], emit: Emit<'_>) -> Result<usize> {
        let resources =
            Resources { scratch: Scratch::unlimited(), working_bytes_max: usize::MAX, abandoned: Default::default() };
        let limits = Limits { resources: &resources, cancelled: &AtomicBool::new(false) };
        let (output, mut rows) = (nullable(self.plan.schema()), 0);
        for source in Source::of_chunks(schema, chunks, projection)? {
            rows += (0..source.run_count() as u32).map(|run| source.rows(run)).sum::<usize>();
            let steps = self.compile(source.shapes(), source.run_count())?;
            let task = Task::new(source, steps, limits);
            let mut frames = task.pieces().into_iter().flat_map(|piece| task.result_of(piece));
            frames.try_for_each(|frame| emit(batch_of(&frame?, &output)?))?;
        }
        Ok(rows)
    }

    fn compile(&self, shapes: Vec<Shape>, runs: usize) -> Result<Vec<Step>> {
        let mut compiler = Compiler::new(self.leaf().schema(), shapes, runs, &self.props);
        compiler.chain(&self.chain)?;
        self.cutoff.iter().try_for_each(|cutoff| compiler.cut_off(cutoff))?;
        Ok(compiler.steps)
    }
}
