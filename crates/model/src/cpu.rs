//! Where blocking work runs, so that it never holds up the network task.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::{oneshot, watch};

use crate::motion::Waiting;
use crate::pool::ThreadPool;
use crate::precedence;
use crate::processor::{Priority, Processor};

/// Heavy work yields to the link and the log, or load would look like failure.
const HEAVY_NICENESS: i32 = 10;
/// Beside heavy work, background work gets an eighth of a core.
const BACKGROUND_NICENESS: i32 = 19;
/// Query plans are walked recursively.
pub const STACK_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct Cpu {
    kind: Arc<Kind>,
    lane: Lane,
}

/// Whose threads run heavy work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    First,
    Background,
    Intake,
    Queries,
    Chains,
}

enum Kind {
    Threads {
        brief: ThreadPool,
        heavy: ThreadPool,
        /// For the other lanes, for decoding and for the scheduler. Each is started when it is first used.
        others: Box<[OnceLock<ThreadPool>; 6]>,
        /// Likewise. The second is for the background, and the third for queries.
        planning: Box<[OnceLock<ThreadPool>; 3]>,
    },
    /// The costs are of brief work and of heavy.
    Simulated { threads: usize, costs_us: [AtomicU64; 2], hung: watch::Sender<Option<Work>> },
}

pub(crate) type Pool = (Work, Lane);

/// Each kind has its own threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Brief,
    Planning,
    Decoding,
    Heavy,
    Scheduling,
}

impl Cpu {
    pub fn with_threads(threads: usize) -> Self {
        let (brief, heavy) = (pool("brief", threads, 0), pool("heavy", threads, HEAVY_NICENESS));
        let kind = Kind::Threads { brief, heavy, others: Box::default(), planning: Box::default() };
        Self { kind: Arc::new(kind), lane: Lane::First }
    }

    /// Its heavy work has threads of its own, so no other work queues behind it, and it yields to all other work.
    pub fn in_background(&self) -> Self {
        Self { kind: self.kind.clone(), lane: Lane::Background }
    }

    /// Its heavy work has threads of its own, so that readings come in however long a job's tasks take.
    pub fn for_intake(&self) -> Self {
        Self { kind: self.kind.clone(), lane: if self.is_background() { self.lane } else { Lane::Intake } }
    }

    /// The same as the background, but no schedule's job queues behind its heavy work or its plans, however many clients ask.
    pub fn for_queries(&self) -> Self {
        Self { kind: self.kind.clone(), lane: Lane::Queries }
    }

    /// One thread for the live results of chained schedules. Each may take half a minute, and a warning may wait for it.
    pub fn for_chains(&self) -> Self {
        Self { kind: self.kind.clone(), lane: Lane::Chains }
    }

    pub fn is_background(&self) -> bool {
        matches!(self.lane, Lane::Background | Lane::Queries)
    }

    /// Runs work on the caller's thread, in an order that a seed fixes.
    pub fn simulated() -> Self {
        Self::simulated_with_threads(1)
    }

    pub fn simulated_with_threads(threads: usize) -> Self {
        Self {
            kind: Arc::new(Kind::Simulated { threads, costs_us: Default::default(), hung: Default::default() }),
            lane: Lane::First,
        }
    }

    /// Makes each piece of simulated work take this long.
    pub fn set_simulated_cost(&self, cost: Duration) {
        self.set_simulated_costs(cost, cost);
    }

    pub fn set_simulated_costs(&self, brief: Duration, heavy: Duration) {
        if let Kind::Simulated { costs_us, .. } = &*self.kind {
            costs_us
                .iter()
                .zip([brief, heavy])
                .for_each(|(us, cost)| us.store(cost.as_micros() as u64, Ordering::Relaxed));
        }
    }

    /// From now on no simulated work of this kind begins, as if its threads were blocked.
    pub fn set_simulated_hang(&self, kind: Option<Work>) {
        if let Kind::Simulated { hung, .. } = &*self.kind {
            hung.send_replace(kind);
        }
    }

    pub fn threads(&self) -> usize {
        match &*self.kind {
            Kind::Threads { heavy, .. } => heavy.threads,
            Kind::Simulated { threads, .. } => *threads,
        }
    }

    /// Milliseconds of work that other boxes are waiting for. It never queues behind heavy work.
    pub async fn brief<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Work::Brief, work).await
    }

    /// As urgent as brief work, but a long statement takes seconds, and neither ingest nor the log may wait for that.
    pub async fn planning<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Work::Planning, work).await
    }

    /// The scheduler's looks. They have a thread of their own, so they wait for no client, and the log does not wait for them.
    pub async fn scheduling<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Work::Scheduling, work).await
    }

    /// Reading what a client has written. Nothing else waits for it, and it waits for no file or job.
    pub async fn decoding<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Work::Decoding, work).await
    }

    /// Parsing and reducing. Work that has not begun is skipped if its future is dropped.
    pub async fn heavy<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Work::Heavy, work).await
    }

    async fn run<T: Send + 'static>(&self, kind: Work, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &*self.kind {
            Kind::Simulated { costs_us, hung, .. } => {
                if *hung.borrow() == Some(kind) {
                    _ = hung.subscribe().wait_for(|&it| it != Some(kind)).await.map(drop);
                }
                let waiting = Waiting::moving_while(|| true);
                let cost_us = costs_us[usize::from(kind == Work::Heavy)].load(Ordering::Relaxed);
                if cost_us > 0 {
                    tokio::time::sleep(Duration::from_micros(cost_us)).await;
                }
                let Some(processor) = Processor::current() else {
                    waiting.end();
                    return work();
                };
                let (lane, priority) = match (kind, self.lane) {
                    (Work::Brief, _) => (Lane::First, Priority::Brief),
                    (Work::Planning | Work::Scheduling, lane) => (lane, Priority::Brief),
                    (Work::Heavy, lane) if self.is_background() => (lane, Priority::Background),
                    (_, lane) => (lane, Priority::Heavy),
                };
                waiting.until(processor.run((kind, lane), priority, work)).await
            }
            Kind::Threads { brief, heavy, others, planning } => {
                let [background, intake, queries, chains, decoding, scheduling] = &**others;
                let start = |name, niceness| move || pool(name, self.threads(), niceness);
                let threads = match (kind, self.lane) {
                    (Work::Brief, _) => brief,
                    (Work::Planning, Lane::Queries) => planning[2].get_or_init(start("planning", 0)),
                    (Work::Planning, _) => {
                        planning[usize::from(self.is_background())].get_or_init(start("planning", 0))
                    }
                    (Work::Scheduling, _) => scheduling.get_or_init(|| pool("scheduling", 1, 0)),
                    (Work::Decoding, _) => decoding.get_or_init(start("decoding", HEAVY_NICENESS)),
                    (Work::Heavy, Lane::First) => heavy,
                    (Work::Heavy, Lane::Intake) => intake.get_or_init(start("intake", HEAVY_NICENESS)),
                    (Work::Heavy, Lane::Queries) => queries.get_or_init(start("queries", BACKGROUND_NICENESS)),
                    (Work::Heavy, Lane::Chains) => chains.get_or_init(|| pool("chains", 1, HEAVY_NICENESS)),
                    (Work::Heavy, Lane::Background) => background.get_or_init(start("background", BACKGROUND_NICENESS)),
                };
                let (done, result) = oneshot::channel();
                let waiting = threads.spawn(move || {
                    let _vigil = (kind != Work::Brief).then(precedence::Vigil::keep);
                    if !done.is_closed() {
                        drop(done.send(catch_unwind(AssertUnwindSafe(work))));
                    }
                });
                waiting
                    .until(result)
                    .await
                    .expect("the pool outlives its callers")
                    .unwrap_or_else(|panic| resume_unwind(panic))
            }
        }
    }
}

fn pool(name: &'static str, threads: usize, niceness: i32) -> ThreadPool {
    ThreadPool::start(name, threads, move || precedence::enrol(niceness))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn heavy_work_does_not_queue_behind_background_work() {
        let (cpu, (release, released)) = (Cpu::with_threads(1), std::sync::mpsc::channel());
        let background = cpu.in_background();
        let stuck = background.heavy(move || released.recv_timeout(Duration::from_secs(60)));
        let (stuck, sent) = tokio::join!(biased; stuck, cpu.heavy(move || release.send(())));
        assert!(stuck.is_ok() && sent.is_ok());
    }

    #[tokio::test]
    async fn no_schedule_queues_behind_queries_or_chains() {
        let (cpu, [(one, first), (two, second), (three, third)]) =
            (Cpu::with_threads(1), [(); 3].map(|()| std::sync::mpsc::channel()));
        let (queries, chains, background) = (cpu.for_queries(), cpu.for_chains(), cpu.in_background());
        let query = queries.heavy(move || first.recv_timeout(Duration::from_secs(60)));
        let plan = queries.planning(move || second.recv_timeout(Duration::from_secs(60)));
        let chain = chains.heavy(move || third.recv_timeout(Duration::from_secs(60)));
        let schedules = async {
            for lane in [&cpu, &background] {
                tokio::join!(lane.planning(|| ()), lane.heavy(|| ()));
            }
            cpu.scheduling(move || one.send(()).and(two.send(())).and(three.send(()))).await
        };
        let (query, plan, chain, sent) = tokio::join!(biased; query, plan, chain, schedules);
        assert!(query.is_ok() && plan.is_ok() && chain.is_ok() && sent.is_ok());
    }

    #[tokio::test]
    async fn neither_a_job_nor_a_slow_write_holds_up_intake_or_brief_work() {
        let (cpu, [(one, first), (other, second)]) =
            (Cpu::with_threads(1), [(); 2].map(|()| std::sync::mpsc::channel()));
        let job = cpu.heavy(move || first.recv_timeout(Duration::from_secs(60)));
        let write = cpu.decoding(move || second.recv_timeout(Duration::from_secs(60)));
        let others = async {
            cpu.for_intake().heavy(|| ()).await;
            cpu.brief(move || one.send(()).and(other.send(()))).await
        };
        let (job, write, sent) = tokio::join!(biased; job, write, others);
        assert!(job.is_ok() && write.is_ok() && sent.is_ok());
    }

    #[tokio::test]
    async fn a_slow_plan_holds_up_neither_brief_work_nor_the_first_schedule() {
        let (cpu, (release, released)) = (Cpu::with_threads(1), std::sync::mpsc::channel());
        let background = cpu.in_background();
        let stuck = background.planning(move || released.recv_timeout(Duration::from_secs(60)));
        let others = async {
            cpu.planning(|| ()).await;
            cpu.brief(move || release.send(())).await
        };
        let (stuck, sent) = tokio::join!(biased; stuck, others);
        assert!(stuck.is_ok() && sent.is_ok());
    }
}
