//! A simulated box's share of a processor. Work runs at once, says what it would have cost, and then waits that long.
//!
//! Outside [`Processor::scope`], and so on every real box, nothing is charged and nothing waits.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::cpu::Pool;

/// Timers are no finer. Less work is not waited for, but it adds up.
const TICK: Duration = Duration::from_millis(1);
const PRIORITIES: usize = Priority::Background as usize + 1;
/// Those that Linux gives to the niceness of each kind's threads.
const WEIGHTS: [f64; PRIORITIES] = [9_548.0, 1_024.0, 1_024.0, 110.0, 15.0];

#[derive(Clone, Copy)]
pub enum Priority {
    Link,
    Tasks,
    Brief,
    Heavy,
    Background,
}

pub struct Processor {
    accounts: Mutex<Accounts>,
    pools: Mutex<BTreeMap<Pool, Arc<tokio::sync::Mutex<()>>>>,
}

struct Accounts {
    cores: f64,
    served_until: Instant,
    charged_ns: [u64; PRIORITIES],
    served_ns: [u64; PRIORITIES],
}

thread_local! {
    static CURRENT: RefCell<Option<Arc<Processor>>> = const { RefCell::new(None) };
    static PRIORITY: Cell<Priority> = const { Cell::new(Priority::Tasks) };
}

impl Processor {
    pub fn new(cores: f64) -> Arc<Self> {
        let (charged_ns, served_ns) = Default::default();
        let accounts = Accounts { cores, served_until: Instant::now(), charged_ns, served_ns };
        Arc::new(Self { accounts: accounts.into(), pools: Mutex::default() })
    }

    /// That of the box whose code is running.
    pub fn current() -> Option<Arc<Self>> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Gives the one before.
    pub fn set_current(processor: Option<Arc<Self>>) -> Option<Arc<Self>> {
        CURRENT.replace(processor)
    }

    pub async fn scope<T>(processor: Option<Arc<Self>>, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let outer = Self::set_current(processor.clone());
            let outcome = work.as_mut().poll(context);
            Self::set_current(outer);
            outcome
        })
        .await
    }

    pub fn set_cores(&self, cores: f64) {
        self.accounts().cores = cores;
    }

    pub fn used(&self) -> Duration {
        Duration::from_nanos(self.accounts().served_ns.iter().sum())
    }

    pub fn is_idle(&self) -> bool {
        let accounts = self.accounts();
        accounts.served_ns == accounts.charged_ns
    }

    pub fn charge(&self, priority: Priority, ns: u64) {
        self.accounts().charged_ns[priority as usize] += ns;
    }

    /// Until what has been charged so far at this priority has been served.
    pub async fn catch_up(&self, priority: Priority) {
        let level = priority as usize;
        let goal_ns = self.accounts.lock().charged_ns[level];
        loop {
            let left = self.accounts().time_until(level, goal_ns);
            if left < TICK {
                return;
            }
            // The share may grow meanwhile.
            sleep(TICK * left.as_millis().min(100) as u32).await;
        }
    }

    /// Each pool has one thread, which goes on whether or not the caller is polled. Work that has not begun is skipped if
    /// the caller has gone.
    pub(crate) async fn run<T: Send + 'static>(
        self: Arc<Self>,
        pool: Pool,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (thread, (done, result)) = (self.pools.lock().entry(pool).or_default().clone(), oneshot::channel());
        let serve = async move {
            let _turn = thread.lock().await;
            if !done.is_closed() {
                let outer = (Self::set_current(Some(self.clone())), PRIORITY.replace(priority));
                let outcome = catch_unwind(AssertUnwindSafe(work));
                Self::set_current(outer.0);
                PRIORITY.set(outer.1);
                self.catch_up(priority).await;
                drop(done.send(outcome));
            }
        };
        // It is not one of the box's tasks, so its polls are free.
        let caller = Self::set_current(None);
        tokio::spawn(serve);
        Self::set_current(caller);
        result.await.expect("the runtime outlives its callers").unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn accounts(&self) -> MutexGuard<'_, Accounts> {
        let mut accounts = self.accounts.lock();
        accounts.serve_until(Instant::now());
        accounts
    }
}

impl Accounts {
    fn backlog_ns(&self, level: usize) -> u64 {
        self.charged_ns[level] - self.served_ns[level]
    }

    fn serve_until(&mut self, now: Instant) {
        let mut spare_ns = (now - std::mem::replace(&mut self.served_until, now)).as_secs_f64() * self.cores * 1e9;
        // Each turn ends when the time is up, or one kind of work is done.
        while spare_ns >= 1.0 {
            let busy = || (0..PRIORITIES).filter(|&it| self.backlog_ns(it) > 0);
            let weight: f64 = busy().map(|it| WEIGHTS[it]).sum();
            let Some(ns_per_weight) = busy().map(|it| self.backlog_ns(it) as f64 / WEIGHTS[it]).reduce(f64::min) else {
                return;
            };
            let ns_per_weight = ns_per_weight.min(spare_ns / weight);
            for (level, own_weight) in WEIGHTS.into_iter().enumerate() {
                self.served_ns[level] += self.backlog_ns(level).min((ns_per_weight * own_weight).ceil() as u64);
            }
            spare_ns -= ns_per_weight * weight;
        }
    }

    /// Unless more work comes.
    fn time_until(&self, level: usize, goal_ns: u64) -> Duration {
        let ns_per_weight = goal_ns.saturating_sub(self.served_ns[level]) as f64 / WEIGHTS[level];
        let meanwhile = |it: usize| (ns_per_weight * WEIGHTS[it]).min(self.backlog_ns(it) as f64);
        Duration::from_nanos(((0..PRIORITIES).map(meanwhile).sum::<f64>() / self.cores) as u64)
    }
}

/// Charges the running box for the work in hand.
pub fn spend(ns: u64) {
    CURRENT.with_borrow(|current| _ = current.as_ref().inspect(|it| it.charge(PRIORITY.get(), ns)));
}

/// A simulated task runs as soon as it is woken. This holds it for as long as a real one would wait for its turn.
pub async fn turn() {
    if let Some(processor) = Processor::current() {
        processor.catch_up(Priority::Tasks).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cpu;

    #[tokio::test(start_paused = true)]
    async fn work_takes_its_cost_over_the_share_and_heavy_work_yields() {
        let (cpu, began, processor) = (Cpu::simulated(), Instant::now(), Processor::new(0.25));
        let work = || spend(100_000_000);
        let heavy = async { (cpu.heavy(work).await, began.elapsed()).1 };
        let brief = async { (cpu.brief(work).await, began.elapsed()).1 };
        let ends = Processor::scope(Some(processor.clone()), async { tokio::join!(biased; heavy, brief) }).await;
        assert_eq!([ends.0, ends.1].map(|it| (it.as_millis() + 5) / 10), [80, 44]);
        assert!(processor.used() > Duration::from_millis(199));
    }
}
