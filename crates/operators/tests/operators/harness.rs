//! Runs a query both ways.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::prelude::SessionContext;
use itertools::Itertools;
use xorcast_codec::{MapOutput, write_stream};
use xorcast_model::engine::{Resources, TokenRange};
use xorcast_model::{MemoryBudget, Scratch};
use xorcast_operators::{Emit, Limits, Pipeline, Streams};

use crate::session::{lines, plan, session};

pub struct Case {
    session: SessionContext,
    plan: LogicalPlan,
    pipeline: Pipeline,
    pub streams: Streams,
    /// Whatever is kept in its scratch goes to disk.
    pub resources: Resources,
    pub cancelled: AtomicBool,
    pub fell_back: Cell<bool>,
}

impl Case {
    /// If the query has a pipeline.
    pub fn new(rows: &RecordBatch, sql: &str, working_bytes_max: usize) -> Option<Self> {
        let session = session(rows, 1);
        let plan = block_on(unsorted_plan(&session, sql)).unwrap_or_else(|error| panic!("{sql}: {error}"));
        let pipeline = Pipeline::new(&plan, session.state().execution_props())?;
        let fields = pipeline.leaf().schema().fields();
        let projection = fields.iter().map(|field| rows.schema().index_of(field.name()).unwrap()).collect_vec();
        let streams = streams_of(&rows.project(&projection).unwrap());
        let resources = Resources {
            scratch: Scratch::new(MemoryBudget::new(0), std::env::temp_dir()),
            working_bytes_max,
            abandoned: Default::default(),
        };
        Some(Self { session, plan, pipeline, streams, resources, cancelled: false.into(), fell_back: false.into() })
    }

    /// The pipeline's answer, sorted.
    pub fn ours(&self) -> Result<Vec<String>> {
        let fallback = |chain: &[LogicalPlan], rest: &Streams, emit: Emit<'_>| {
            self.fell_back.set(true);
            let table = MemTable::try_new(rest.schema.clone(), vec![rest.batches().try_collect()?])?;
            let LogicalPlan::TableScan(scan) = self.pipeline.leaf().clone() else { panic!("the leaf is a scan") };
            let (source, projected_schema) =
                (provider_as_source(Arc::new(table)), chain[0].inputs()[0].schema().clone());
            let mut plan = LogicalPlan::TableScan(TableScan { source, projected_schema, projection: None, ..scan });
            for node in chain {
                plan = node.clone().map_children(|_| Ok(Transformed::yes(plan.clone())))?.data;
            }
            run_datafusion(&self.session, &plan)?.into_iter().try_for_each(emit)
        };
        let (mut batches, limits) = (vec![], Limits { resources: &self.resources, cancelled: &self.cancelled });
        self.pipeline.run(&self.streams, limits, &fallback, &mut |batch| {
            batches.push(batch);
            Ok(())
        })?;
        Ok(lines(&batches).into_iter().sorted().collect())
    }

    /// Panics unless DataFusion's own operators give these lines.
    pub fn check(&self, ours: &[String]) {
        let twin = lines(&run_datafusion(&self.session, &self.plan).unwrap()).into_iter().sorted().collect_vec();
        let difference = ours.iter().zip_longest(&twin).find(|pair| pair.clone().both().is_none_or(|(a, b)| a != b));
        assert_eq!(difference, None, "{}", self.plan.display_indent());
    }
}

/// DISTINCT ON leaves a sort behind, which does not change which rows there are.
async fn unsorted_plan(session: &SessionContext, sql: &str) -> Result<LogicalPlan> {
    let unsort = |node| match node {
        LogicalPlan::Sort(sort) => Ok(Transformed::yes(Arc::unwrap_or_clone(sort.input))),
        other => Ok(Transformed::no(other)),
    };
    Ok(plan(session, sql).await?.transform_up(unsort)?.data)
}

fn run_datafusion(session: &SessionContext, plan: &LogicalPlan) -> Result<Vec<RecordBatch>> {
    let state = session.state();
    block_on(async {
        let physical = state.query_planner().create_physical_plan(plan, &state).await?;
        datafusion::physical_plan::collect(physical, state.task_ctx()).await
    })
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

/// In three parts, as if from three files, so that a series comes in several runs.
fn streams_of(rows: &RecordBatch) -> Streams {
    let (scratch, part_rows) = (Scratch::unlimited(), rows.num_rows() / 3 + 1);
    let blob = |start: usize| {
        let part = rows.slice(start, part_rows.min(rows.num_rows() - start));
        let tokens = vec![0; part.num_rows()];
        let mapped = MapOutput::from_batches(0, &rows.schema(), &[part], &tokens, &scratch).unwrap();
        let mut stream = vec![];
        write_stream(&[&mapped], &[TokenRange::ALL], &mut stream).unwrap();
        scratch.keep(stream).unwrap()
    };
    Streams { input: 0, schema: rows.schema(), blobs: (0..rows.num_rows()).step_by(part_rows).map(blob).collect() }
}
