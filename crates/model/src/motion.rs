//! Tells work that is slow from work that stands still. It is the record that the link judges waits by.
//!
//! Work *moves* whenever something that it waited for has ended: a piece on a pool, or a call. It also moves while a thread
//! computes for it, and while the handler of one of its calls does. A wait for a lock or for another task shows nothing, so
//! both sides of a long one are [carried](Motion::carry) by the same `Motion`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::NodeId;

/// Shared work may come to be a part of itself.
const DEPTH_MAX: usize = 6;

tokio::task_local!(static CURRENT: Motion);

#[derive(Clone)]
pub struct Motion(Arc<Mutex<Record>>);

struct Record {
    moved_at: Instant,
    waits: BTreeMap<u64, Wait>,
    waits_begun: u64,
}

#[derive(Clone)]
enum Wait {
    Part(Motion),
    Call(NodeId, u8),
    While(Arc<dyn Fn() -> bool + Send + Sync>),
}

/// What this box knows of some work.
pub struct Stillness {
    pub time: Duration,
    /// By peer and service. Only the peer knows whether such a call moves.
    pub calls: Vec<(NodeId, u8)>,
}

impl Default for Motion {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Record { moved_at: Instant::now(), waits: BTreeMap::new(), waits_begun: 0 })))
    }
}

impl Motion {
    /// What `work` waits for is recorded here.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The same, and until it ends, the task that calls this moves whenever any work of this does.
    pub fn carry<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        Waiting::begin(|| Wait::Part(self.clone())).until(self.scope(work))
    }

    pub fn stillness(&self) -> Stillness {
        let mut stillness = Stillness { time: Duration::MAX, calls: Vec::new() };
        self.add_to(&mut stillness, DEPTH_MAX);
        stillness
    }

    fn add_to(&self, stillness: &mut Stillness, depth: usize) {
        let record = self.0.lock();
        stillness.time = stillness.time.min(record.moved_at.elapsed());
        let waits = Vec::from_iter(record.waits.values().cloned());
        drop(record);
        for wait in waits {
            match wait {
                _ if stillness.time.is_zero() => return,
                Wait::Part(part) if depth > 0 => part.add_to(stillness, depth - 1),
                Wait::Call(peer, service) => stillness.calls.push((peer, service)),
                Wait::While(moves) if moves() => stillness.time = Duration::ZERO,
                Wait::Part(_) | Wait::While(_) => {}
            }
        }
    }
}

/// The running task waits for something. To drop this is to give that up, which is no move.
pub struct Waiting(Option<(Motion, u64)>);

impl Waiting {
    pub fn for_call(peer: NodeId, service: u8) -> Self {
        Self::begin(|| Wait::Call(peer, service))
    }

    /// `moves` is asked only when somebody doubts it, and on any thread.
    pub fn moving_while(moves: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self::begin(|| Wait::While(Arc::new(moves)))
    }

    fn begin(wait: impl FnOnce() -> Wait) -> Self {
        let enter = |motion: &Motion| {
            let record = &mut *motion.0.lock();
            record.waits_begun += 1;
            record.waits.insert(record.waits_begun, wait());
            (motion.clone(), record.waits_begun)
        };
        Self(CURRENT.try_with(enter).ok())
    }

    pub fn end(self) {
        self.0.as_ref().inspect(|(motion, _)| motion.0.lock().moved_at = Instant::now());
    }

    pub fn until<F: Future>(self, end: F) -> impl Future<Output = F::Output> + use<F> {
        end.inspect(move |_| self.end())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.take().map(|(motion, number)| motion.0.lock().waits.remove(&number));
    }
}

/// For a wait that has a limit of its own. Until that, it counts as moving.
pub fn bounded<F: Future>(wait: F) -> impl Future<Output = F::Output> + use<F> {
    Waiting::moving_while(|| true).until(wait)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::Cpu;

    /// Of a piece of work, and of one that is queued behind it.
    async fn are_moving(wait: fn()) -> [bool; 2] {
        let (cpu, is_over) = (Cpu::with_threads(1), Arc::new(AtomicBool::new(false)));
        let (motions, (begin, has_begun)) = ([Motion::default(), Motion::default()], tokio::sync::oneshot::channel());
        let seen = is_over.clone();
        let first = motions[0].carry(cpu.heavy(move || {
            _ = begin.send(());
            while !seen.load(Relaxed) {
                wait();
            }
        }));
        let look = async {
            _ = has_begun.await;
            let blocks = async |motion: &Motion| {
                while motion.stillness().time.is_zero() {
                    sleep(Duration::from_millis(5)).await;
                }
            };
            let moves = async |motion| timeout(Duration::from_secs(3), blocks(motion)).await.is_err();
            let seen = tokio::join!(moves(&motions[0]), moves(&motions[1]));
            is_over.store(true, Relaxed);
            seen.into()
        };
        tokio::join!(biased; first, motions[1].carry(cpu.heavy(|| ())), look).2
    }

    #[tokio::test]
    async fn work_moves_while_a_thread_computes_or_streams_and_not_while_it_is_blocked() {
        let computing = are_moving(std::hint::spin_loop);
        let streaming = are_moving(|| std::thread::sleep(Duration::from_millis(300)));
        let blocked = are_moving(|| std::thread::sleep(Duration::from_secs(5)));
        assert_eq!(tokio::join!(computing, streaming, blocked), ([true; 2], [true; 2], [false; 2]));
    }
}
