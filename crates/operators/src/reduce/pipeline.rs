//! Finds the part of a plan that the operators can run, and runs it within the memory that it has.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchemaRef, DataFusionError, Result};
use datafusion::execution::context::ExecutionProps;
use datafusion::functions::datetime::expr_fn::date_trunc;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Sort, lit};
use itertools::Itertools;
use xorcast_model::engine::Resources;

use super::Limits;
use super::compile::compile;
use super::expression::{Columns, Shape};
use super::frame::{Frame, batch_of, nullable, relabel};
use super::head::Classes;
use super::source::Source;
use super::streams::{Spool, Streams};
use super::table_key::{SortedMerger, TableKey};
use super::task::{Step, Task};
use crate::with_resources;

pub type Emit<'a> = &'a mut (dyn FnMut(RecordBatch) -> Result<()> + Send);

/// Has DataFusion run some of a pipeline's nodes, first to last, over these rows.
pub type Fallback<'a> = &'a dyn Fn(&[LogicalPlan], &Streams, Emit<'_>) -> Result<()>;

/// The nodes of a plan from its first leaf up, if they start with a chain that these operators can run.
#[derive(Clone, Debug)]
pub struct Pipeline {
    /// Each node is the only input of the next, and at least one is a window or an aggregate.
    chain: Vec<LogicalPlan>,
    /// The rest, such as a sort and a limit, which is left to DataFusion.
    above: Vec<LogicalPlan>,
    props: ExecutionProps,
}

impl Pipeline {
    /// `plan` must be optimized.
    pub fn new(plan: &LogicalPlan, props: &ExecutionProps) -> Option<Self> {
        let mut chain = spine(plan);
        let shapes = vec![Shape::Unknown; chain.first()?.inputs()[0].schema().fields().len()];
        let is_runnable = |&len: &usize| compile(&chain[..len], shapes.clone(), 0, props).is_ok();
        let above = chain.split_off((1..=chain.len()).rev().find(is_runnable)?);
        chain.iter().any(has_partitions).then(|| Self { chain, above, props: props.clone() })
    }

    pub fn leaf(&self) -> &LogicalPlan {
        self.chain[0].inputs()[0]
    }

    /// The operators that it runs, first to last.
    pub fn operator_names(&self) -> Vec<&'static str> {
        let shapes = vec![Shape::Unknown; self.leaf().schema().fields().len()];
        let steps = compile(&self.chain, shapes, 0, &self.props).expect("checked when it was made");
        steps
            .iter()
            .filter_map(|step| if let Step::Operate(operator, _) = step { Some(operator.name()) } else { None })
            .collect()
    }

    /// Emits the plan's result over `rows`, which stand for the leaf, in no order. Returns the conflicting rows.
    pub fn run(&self, rows: &Streams, limits: Limits, fallback: Fallback<'_>, emit: Emit<'_>) -> Result<u64> {
        let run = Run { props: &self.props, fallback, conflicting_rows: Cell::new(0) };
        let run_chain = |emit: Emit<'_>| {
            crate::unless_cancelled(limits.cancelled, || run.run_chain(&self.chain, rows, limits, emit))
        };
        if self.above.is_empty() {
            run_chain(emit)?;
        } else {
            let results = spooled(&self.chain, limits, run_chain)?;
            fallback(&self.above, &results, emit)?;
        }
        Ok(run.conflicting_rows.get())
    }

    /// As [`Self::run`], and keeps the result in scratch.
    pub fn spool(&self, rows: &Streams, limits: Limits, fallback: Fallback<'_>) -> Result<(Streams, u64)> {
        let mut conflicting_rows = 0;
        let run = |emit: Emit<'_>| self.run(rows, limits, fallback, emit).map(|count| conflicting_rows = count);
        let results = spooled(if self.above.is_empty() { &self.chain } else { &self.above }, limits, run)?;
        Ok((results, conflicting_rows))
    }
}

struct Run<'a> {
    props: &'a ExecutionProps,
    fallback: Fallback<'a>,
    conflicting_rows: Cell<u64>,
}

impl Run<'_> {
    fn run_chain(&self, chain: &[LogicalPlan], rows: &Streams, limits: Limits, emit: Emit<'_>) -> Result<()> {
        let source = Source::of_streams(rows, limits.resources)?.unwrap_or(Source::Plain(rows));
        match self.execute(chain, rows, source, limits, emit)? {
            Some(rest) => self.run_in_sections(chain, &rest, limits, emit),
            None => Ok(()),
        }
    }

    /// Runs the first operator by itself, on rows dealt by its own key, which may be much finer than the chain's.
    fn run_in_sections(&self, chain: &[LogicalPlan], rows: &Streams, limits: Limits, emit: Emit<'_>) -> Result<()> {
        let mut operators = chain.iter().positions(has_partitions);
        let (first, second) = (operators.next().unwrap_or(0), operators.next().unwrap_or(chain.len()));
        let (before, operator, later) = (&chain[..first], &chain[first..second], &chain[second..]);

        let input = chain[first].inputs()[0].schema();
        let key = self.plain_columns(input).compile_all(&section_key(&chain[first])?)?;
        let mut spool = Spool::new(nullable(input), limits.resources);
        let mut deal = |batch: RecordBatch| {
            let frame = Frame::of_arrays(batch.columns().to_vec(), batch.num_rows());
            let key: Vec<ArrayRef> = key.iter().map(|part| part.array(&frame)).try_collect()?;
            spool.push(batch, &key)
        };
        if before.is_empty() {
            rows.batches().try_for_each(|batch| deal(super::check_may_go_on(limits).and(batch)?))?;
        } else {
            self.execute(before, rows, Source::Plain(rows), limits, &mut deal)?;
        }

        let run_sections = |emit: Emit<'_>| -> Result<()> {
            for section in spool.into_sections()? {
                let section = section?;
                let source = Source::of_streams(&section, limits.resources)?.unwrap_or(Source::Plain(&section));
                if let Some(rest) = self.execute(operator, &section, source, limits, emit)? {
                    self.run_by_sorting(operator, &rest, limits, emit)?;
                }
            }
            Ok(())
        };
        if later.is_empty() {
            return run_sections(emit);
        }
        self.run_chain(later, &spooled(operator, limits, run_sections)?, limits, emit)
    }

    /// For an operator whose partitions do not fit in memory. DataFusion runs it, or only sorts for a table's key.
    fn run_by_sorting(&self, chain: &[LogicalPlan], rows: &Streams, limits: Limits, emit: Emit<'_>) -> Result<()> {
        let key = if let LogicalPlan::Window(window) = &chain[0] { TableKey::of(window) } else { None };
        let Some((key, call)) = key else { return (self.fallback)(chain, rows, emit) };
        let input = chain[0].inputs()[0];
        let by_key = call.params.partition_by.iter().map(|part| part.clone().sort(true, true));
        let expr = by_key.chain(call.params.order_by.iter().cloned()).collect();
        let sort = LogicalPlan::Sort(Sort { expr, input: input.clone().into(), fetch: None });

        let mut merger = SortedMerger::new(key, call, &self.plain_columns(input.schema()))?;
        let (unmarked, marked) = (nullable(input.schema()), nullable(chain[0].schema()));
        let merged = spooled(&chain[..1], limits, |emit| {
            let mut mark = |batch: RecordBatch| {
                let mark: ArrayRef = Arc::new(UInt64Array::from_value(1, batch.num_rows()));
                emit(relabel(batch.columns().iter().cloned().chain([mark]).collect(), batch.num_rows(), &marked)?)
            };
            (self.fallback)(&[sort], rows, &mut |batch| {
                mark(merger.push(relabel(batch.columns().to_vec(), batch.num_rows(), &unmarked)?)?)
            })?;
            let (last, conflicting_rows) = merger.finish();
            self.conflicting_rows.update(|rows| rows + conflicting_rows);
            last.map_or(Ok(()), mark)
        })?;
        (self.fallback)(&chain[1..], &merged, emit)
    }

    fn plain_columns(&self, schema: &DFSchemaRef) -> Columns<'_> {
        let shapes = vec![Shape::Unknown; schema.fields().len()];
        Columns { schema: schema.clone(), shapes, runs: Classes::one(1), props: self.props }
    }

    /// Gives back the rows of the partitions that did not fit in memory, of which nothing was emitted.
    fn execute(
        &self,
        chain: &[LogicalPlan],
        rows: &Streams,
        source: Source,
        limits: Limits,
        emit: Emit<'_>,
    ) -> Result<Option<Streams>> {
        let working_bytes_max = limits.resources.working_bytes_max.saturating_sub(source.bytes());
        let resources = Resources { working_bytes_max, ..limits.resources.clone() };
        let limits = Limits { resources: &resources, ..limits };
        let last = with_resources(chain[chain.len() - 1].clone(), limits.resources)?;
        let mut nodes = spine(&last);
        let chain = nodes.split_off(nodes.len() - chain.len());
        let steps = compile(&chain, source.shapes(), source.run_count(), self.props)?;
        let task = Task::new(source, steps, limits);

        let (input, output) = (nullable(chain[0].inputs()[0].schema()), nullable(last.schema()));
        let mut rest = Spool::new(input.clone(), limits.resources);
        let pieces = task.pieces();
        for piece in &pieces {
            // The last operator reads all of a piece before it gives a row, so it is not too late to give up.
            let mut frames = task.result_of(piece.clone()).peekable();
            if !matches!(frames.peek(), Some(Err(DataFusionError::ResourcesExhausted(_)))) {
                frames.try_for_each(|frame| emit(batch_of(&frame?, &output)?))?;
                self.conflicting_rows.update(|rows| rows + task.take_conflicting_rows());
            } else if pieces.len() == 1 {
                return Ok(Some(rows.clone()));
            } else {
                // They are found again when the piece is done in sections.
                task.take_conflicting_rows();
                task.source_of(piece.clone()).try_for_each(|frame| rest.push(batch_of(&frame?, &input)?, &[]))?;
            }
        }
        (!rest.is_empty()).then(|| rest.into_streams()).transpose()
    }
}

/// The nodes that lead from the plan's first leaf, which is not among them, to its root.
pub fn spine(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    let nodes = std::iter::successors(Some(plan), |node| node.inputs().first().copied());
    let mut nodes = nodes.filter(|node| !node.inputs().is_empty()).cloned().collect_vec();
    nodes.reverse();
    nodes
}

/// Keeps the result of `chain`, which `run` emits.
fn spooled(chain: &[LogicalPlan], limits: Limits, run: impl FnOnce(Emit<'_>) -> Result<()>) -> Result<Streams> {
    let schema = nullable(chain[chain.len() - 1].schema());
    let mut spool = Spool::new(schema.clone(), limits.resources);
    run(&mut |batch| spool.push(relabel(batch.columns().to_vec(), batch.num_rows(), &schema)?, &[]))?;
    spool.into_streams()
}

fn has_partitions(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Window(_) | LogicalPlan::Aggregate(_))
}

/// What all of the node's partitions or groups agree on. Beside other keys a time counts only by its minute, so that
/// runs stay whole.
fn section_key(node: &LogicalPlan) -> Result<Vec<Expr>> {
    let partition = |expr: &Expr| match expr.clone().unalias_nested().data {
        Expr::WindowFunction(call) => call.params.partition_by,
        _ => Vec::new(),
    };
    let key = match node {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.clone(),
        LogicalPlan::Window(window) => {
            let shared = |a: Vec<Expr>, b: Vec<Expr>| a.into_iter().filter(|part| b.contains(part)).collect();
            window.window_expr.iter().map(partition).reduce(shared).unwrap_or_default()
        }
        _ => Vec::new(),
    };
    let is_fine = key.len() > 2;
    let coarse = |part: Expr| {
        let is_time = matches!(part.get_type(node.inputs()[0].schema())?, DataType::Timestamp(_, None));
        Ok(if is_time && is_fine { date_trunc(lit("minute"), part.unalias()) } else { part })
    };
    key.into_iter().map(coarse).collect()
}
