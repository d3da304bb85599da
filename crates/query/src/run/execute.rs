//! Runs one logical plan to its end, on the caller's thread.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use futures::StreamExt;
use xorcast_model::STACK_BYTES;
use xorcast_model::engine::{EngineError, Resources, Result, check_memory};

use super::feed::{self, Feed};
use super::merge_joins::{MERGING_SESSION, with_null_keys_apart};
use super::paced::{self, Pace};
use super::pool::Pool;
use super::{Emit, spill_files, unread};
use crate::error::{failed, without_panic};
use crate::sql::{SESSION, slice_rows_max};

/// DataFusion's sort for the first rows holds them all, and cannot spill.
const HELD_FIRST_ROWS_MAX: usize = 10_000;

#[derive(Clone, Copy, Default)]
pub struct Limits<'a> {
    /// Without them nothing spills, so the order of the result depends only on the order of the input.
    pub resources: Option<&'a Resources>,
    pub cancelled: Option<&'a AtomicBool>,
    /// Neither side of a join may be held in memory.
    pub joins_by_sorting: bool,
}

impl<'a> Limits<'a> {
    pub fn of(resources: &'a Resources) -> Self {
        Self { resources: Some(resources), ..Self::of_map(resources) }
    }

    pub fn of_map(resources: &'a Resources) -> Self {
        Self { cancelled: Some(&resources.abandoned), ..Self::default() }
    }

    pub fn of_task(resources: &'a Resources, cancelled: &'a AtomicBool) -> Self {
        Self { cancelled: Some(cancelled), ..Self::of(resources) }
    }

    pub fn check_cancelled(&self) -> Result<()> {
        match self.cancelled {
            Some(cancelled) if cancelled.load(Ordering::Relaxed) => Err(EngineError::Local("cancelled".into())),
            _ => check_memory(),
        }
    }
}

/// Every leaf of `plan` must be bound to its rows.
pub fn execute(plan: LogicalPlan, limits: Limits, emit: Emit<'_>) -> Result<()> {
    let (pace, usual_rows, mut has_given) = (Pace::new(slice_rows_max(&plan)), SESSION.config().batch_size(), false);
    let outcome = execute_in_batches(plan.clone(), usual_rows, &pace, limits, &mut |batch| {
        has_given = true;
        emit(batch)
    });
    match outcome {
        // Operators put rows together again by their number, and only a run shows how long they are.
        Err(EngineError::Memory(_)) if !has_given && pace.fitting_rows() < usual_rows => {
            execute_in_batches(plan, pace.fitting_rows(), &pace, limits, emit)
        }
        outcome => outcome,
    }
}

fn execute_in_batches(
    mut plan: LogicalPlan,
    batch_rows: usize,
    pace: &Arc<Pace>,
    limits: Limits,
    emit: Emit<'_>,
) -> Result<()> {
    if let Some(resources) = limits.resources {
        plan = xorcast_operators::with_resources(plan, resources).map_err(failed)?;
    }
    let mut session = &*SESSION;
    if limits.joins_by_sorting {
        (plan, session) = (with_null_keys_apart(plan).map_err(failed)?, &MERGING_SESSION);
    }
    let work = async {
        let held_rows_max = if batch_rows < SESSION.config().batch_size() { batch_rows } else { HELD_FIRST_ROWS_MAX };
        let physical = physical(&plan, session).await.and_then(|plan| with_spilling_sorts(plan, held_rows_max));
        let physical = physical.and_then(|plan| paced::after_each_operator(plan, pace)).map_err(failed)?;
        let context = context_for(batch_rows, limits.resources).map_err(failed)?;
        let mut batches = execute_stream(physical.clone(), Arc::new(context)).map_err(failed)?;
        // Operators yield now and then, even while they have nothing to give.
        let mut next = |context: &mut Context| match limits.check_cancelled() {
            Ok(()) => {
                pace.watcher.register(context.waker());
                batches.poll_next_unpin(context).map_err(failed)
            }
            Err(error) => Poll::Ready(Some(Err(error))),
        };
        while let Some(batch) = poll_fn(&mut next).await {
            emit(batch?)?;
        }
        unread::sides(&plan, &physical).map_err(failed)
    };
    let unread = without_panic(EngineError::Query, || block_on(work))?;
    unread.into_iter().try_for_each(|side| execute(side, limits, &mut |_| Ok(())))
}

fn context_for(batch_rows: usize, resources: Option<&Resources>) -> datafusion::common::Result<TaskContext> {
    let mut runtime = RuntimeEnvBuilder::new();
    if let Some(resources) = resources {
        runtime = runtime
            .with_memory_pool(Arc::new(Pool::new(resources.working_bytes_max)))
            .with_disk_manager_builder(spill_files::in_folder_of(&resources.scratch)?);
    }
    let config = SESSION.config().clone().with_batch_size(batch_rows);
    Ok(TaskContext::from(&*SESSION).with_session_config(config).with_runtime(runtime.build_arc()?))
}

/// Fails if DataFusion has no operator for some part of `plan`.
pub fn check(plan: &LogicalPlan) -> datafusion::common::Result<()> {
    let plan = feed::bind(plan.clone(), &|_, _| Ok(Some(Feed::of_batches(Vec::new()))))?;
    block_on(async { physical(&plan, &SESSION).await.map(drop) })
}

/// The plan has been optimized whole. Doing so again could undo the order that breaks its ties.
async fn physical(plan: &LogicalPlan, session: &SessionState) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    DefaultPhysicalPlanner::default().create_physical_plan(plan, session).await
}

fn with_spilling_sorts(
    plan: Arc<dyn ExecutionPlan>,
    held_rows_max: usize,
) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    let sort_all = |node: Arc<dyn ExecutionPlan>| match node.downcast_ref::<SortExec>() {
        Some(sort) if sort.fetch() > Some(held_rows_max) && node.properties().partitioning.partition_count() == 1 => {
            let whole = Arc::new(SortExec::new(sort.expr().clone(), sort.input().clone()));
            Ok(Transformed::yes(Arc::new(GlobalLimitExec::new(whole, 0, sort.fetch())) as _))
        }
        _ => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_up(sort_all)?.data)
}

fn block_on<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let run = || tokio::runtime::Builder::new_current_thread().build().expect("it needs no resources").block_on(work);
    if tokio::runtime::Handle::try_current().is_err() {
        return run();
    }
    // One runtime cannot block inside another.
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run);
        thread.expect("a thread can be started").join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
