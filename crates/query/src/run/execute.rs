//! Runs one logical plan to its end, on the caller's thread.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::{SessionState, TaskContext};

use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use futures::StreamExt;
use xorcast_model::STACK_BYTES;
use xorcast_model::engine::{EngineError, Resources, Result};

use super::feed::{self, Feed};
use super::merge_joins::{MERGING_SESSION, with_null_keys_apart};
use super::pool::Pool;
use super::{Emit, spill_files, unread};
use crate::error::{failed, without_panic};
use crate::sql::SESSION;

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
            _ => Ok(()),
        }
    }
}

/// Every leaf of `plan` must be bound to its rows.
pub fn execute(mut plan: LogicalPlan, limits: Limits, emit: Emit<'_>) -> Result<()> {
    let mut runtime = RuntimeEnvBuilder::new();
    if let Some(resources) = limits.resources {
        runtime = runtime
            .with_memory_pool(Arc::new(Pool::new(resources.working_bytes_max)))
            .with_disk_manager_builder(spill_files::in_folder_of(&resources.scratch).map_err(failed)?);
        plan = xorcast_operators::with_resources(plan, resources).map_err(failed)?;
    }
    let context = TaskContext::from(&*SESSION).with_runtime(runtime.build_arc().map_err(failed)?);
    let mut session = &*SESSION;
    if limits.joins_by_sorting {
        (plan, session) = (with_null_keys_apart(plan).map_err(failed)?, &MERGING_SESSION);
    }
    let work = async {
        let physical = physical(&plan, session).await.and_then(with_pauses).map_err(failed)?;
        let mut batches = execute_stream(physical.clone(), Arc::new(context)).map_err(failed)?;
        // Operators yield now and then, even while they have nothing to give.
        let mut next = |context: &mut Context| match limits.check_cancelled() {
            Ok(()) => batches.poll_next_unpin(context).map_err(failed),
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

/// Fails if DataFusion has no operator for some part of `plan`.
pub fn check(plan: &LogicalPlan) -> datafusion::common::Result<()> {
    let plan = feed::bind(plan.clone(), &|_, _| Ok(Some(Feed::of_batches(Vec::new()))))?;
    block_on(async { physical(&plan, &SESSION).await.map(drop) })
}

/// The plan has been optimized whole. Doing so again could undo the order that breaks its ties.
async fn physical(plan: &LogicalPlan, session: &SessionState) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    DefaultPhysicalPlanner::default().create_physical_plan(plan, session).await
}

/// DataFusion yields only as it reads its input, and a few rows of that may become any number.
fn with_pauses(plan: Arc<dyn ExecutionPlan>) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    let pause = |node: Arc<dyn ExecutionPlan>| match node.children().len() == 2 || node.is::<UnnestExec>() {
        true => Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)) as _)),
        false => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_up(pause)?.data)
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
