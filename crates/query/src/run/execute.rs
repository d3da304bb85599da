//! Runs one logical plan to its end, on the caller's thread.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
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
use xorcast_model::engine::{self, EngineError, Resources, Result};
use xorcast_operators::unless_cancelled;

use super::feed::{self, Feed};
use super::merge_joins::{MERGING_SESSION, with_null_keys_apart};
use super::pool::Pool;
use super::slicer::Pace;
use super::{Emit, as_of, paced, spill_files, unread};
use crate::error::{failed, without_panic};
use crate::sql::SESSION;

/// DataFusion's sort for the first rows holds them all, and cannot spill.
const HELD_FIRST_ROWS_MAX: usize = 10_000;
const FRUGAL_BATCH_ROWS: usize = 1024;
/// A sort would merge as many spilled runs as the pool holds, and leave nothing to the next sort.
const FRUGAL_MERGED_RUNS_MAX: usize = 8;

static NEVER: AtomicBool = AtomicBool::new(false);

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

    pub fn check_may_go_on(&self) -> Result<()> {
        engine::check_may_go_on(self.cancelled.unwrap_or(&NEVER))
    }
}

/// Every leaf of `plan` must be bound to its rows. A run that lacks memory before it has given any is made once more, frugally.
pub fn execute(plan: LogicalPlan, limits: Limits, emit: Emit<'_>) -> Result<()> {
    let pace = Pace::new(&plan);
    let outcome = execute_in_batches(plan.clone(), None, &pace, limits, &mut |batch| {
        pace.width.go_on();
        emit(batch)
    });
    if !matches!(outcome, Err(EngineError::Memory(_))) || !pace.width.go_on() {
        return outcome;
    }
    pace.expect_swelling();
    // Operators put rows together again by their number, and only a run shows how long they are.
    let frugal_rows = pace.width.rows_of_small_batch().min(FRUGAL_BATCH_ROWS);
    execute_in_batches(as_of::by_sorting(plan).map_err(failed)?, Some(frugal_rows), &pace, limits, emit)
}

/// With `frugal_rows`, batches have that many rows, and operators spill sooner.
fn execute_in_batches(
    mut plan: LogicalPlan,
    frugal_rows: Option<usize>,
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
        let held_rows_max = frugal_rows.unwrap_or(HELD_FIRST_ROWS_MAX);
        let physical = physical(&plan, session).await.and_then(|plan| with_spilling_sorts(plan, held_rows_max));
        let physical = physical.and_then(|plan| paced::after_each_operator(plan, pace)).map_err(failed)?;
        let context = context_for(frugal_rows, limits.resources).map_err(failed)?;
        let mut batches = execute_stream(physical.clone(), Arc::new(context)).map_err(failed)?;
        // Operators yield now and then, even while they have nothing to give.
        let mut next = |context: &mut Context| match limits.check_may_go_on() {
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
    let unread =
        without_panic(EngineError::Query, || unless_cancelled(limits.cancelled.unwrap_or(&NEVER), || block_on(work)))?;
    unread.into_iter().try_for_each(|side| execute(side, limits, &mut |_| Ok(())))
}

fn context_for(frugal_rows: Option<usize>, resources: Option<&Resources>) -> datafusion::common::Result<TaskContext> {
    let (mut runtime, mut config) = (RuntimeEnvBuilder::new(), SESSION.config().clone());
    if let Some(resources) = resources {
        let mut spills = spill_files::in_folder_of(&resources.scratch);
        if frugal_rows.is_some() {
            spills.set_max_spill_merge_fan_in(FRUGAL_MERGED_RUNS_MAX);
        }
        let pool = Pool::new(resources.working_bytes_max, frugal_rows.is_some());
        runtime = runtime.with_memory_pool(Arc::new(pool)).with_disk_manager_builder(spills);
    }
    if let Some(rows) = frugal_rows {
        config = config.with_batch_size(rows);
    }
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
