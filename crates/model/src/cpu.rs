//! Where blocking work runs, so that it never holds up the network task.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::oneshot;

/// Heavy work yields to the link and the log, or load would look like failure.
const HEAVY_NICENESS: i32 = 10;
/// Query plans are walked recursively.
pub const STACK_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct Cpu(Arc<Kind>);

enum Kind {
    Threads {
        brief: rayon::ThreadPool,
        heavy: rayon::ThreadPool,
    },
    /// The costs are of brief work and of heavy.
    Simulated {
        threads: usize,
        costs_us: [AtomicU64; 2],
    },
}

impl Cpu {
    pub fn with_threads(threads: usize) -> Self {
        let pool = |name: &'static str, niceness| {
            rayon::ThreadPoolBuilder::new()
                .num_threads(threads)
                .stack_size(STACK_BYTES)
                .thread_name(move |_| name.to_owned())
                // On Linux niceness belongs to the thread. Failing to raise it costs only speed.
                .start_handler(move |_| _ = rustix::process::nice(niceness))
                .build()
                .expect("threads can be started at start-up")
        };
        Self(Arc::new(Kind::Threads { brief: pool("brief", 0), heavy: pool("heavy", HEAVY_NICENESS) }))
    }

    /// Runs work on the caller's thread, in an order that a seed fixes.
    pub fn simulated() -> Self {
        Self::simulated_with_threads(1)
    }

    pub fn simulated_with_threads(threads: usize) -> Self {
        Self(Arc::new(Kind::Simulated { threads, costs_us: Default::default() }))
    }

    /// Makes each piece of simulated work take this long.
    pub fn set_simulated_cost(&self, cost: Duration) {
        self.set_simulated_costs(cost, cost);
    }

    pub fn set_simulated_costs(&self, brief: Duration, heavy: Duration) {
        if let Kind::Simulated { costs_us, .. } = &*self.0 {
            costs_us
                .iter()
                .zip([brief, heavy])
                .for_each(|(us, cost)| us.store(cost.as_micros() as u64, Ordering::Relaxed));
        }
    }

    pub fn threads(&self) -> usize {
        match &*self.0 {
            Kind::Threads { heavy, .. } => heavy.current_num_threads(),
            Kind::Simulated { threads, .. } => *threads,
        }
    }

    /// Milliseconds of work that other boxes are waiting for. It never queues behind heavy work.
    pub async fn brief<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(false, work).await
    }

    /// Parsing and reducing. Work that has not begun is skipped if its future is dropped.
    pub async fn heavy<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(true, work).await
    }

    async fn run<T: Send + 'static>(&self, is_heavy: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &*self.0 {
            Kind::Simulated { costs_us, .. } => {
                let cost_us = costs_us[usize::from(is_heavy)].load(Ordering::Relaxed);
                if cost_us > 0 {
                    tokio::time::sleep(Duration::from_micros(cost_us)).await;
                }
                work()
            }
            Kind::Threads { brief, heavy } => {
                let (done, result) = oneshot::channel();
                if is_heavy { heavy } else { brief }.spawn_fifo(move || {
                    if !done.is_closed() {
                        drop(done.send(catch_unwind(AssertUnwindSafe(work))));
                    }
                });
                result.await.expect("the pool outlives its callers").unwrap_or_else(|panic| resume_unwind(panic))
            }
        }
    }
}
