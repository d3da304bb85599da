//! Threads that take work in order, and sleep as soon as there is none. Rayon's yield the processor some thirty times
//! first, which costs more than most of a box's pieces of work. See journal/quiet-boxes.md.

use std::fs::File;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Pid;

use crate::motion::Waiting;
use crate::{STACK_BYTES, precedence};

/// A thread that streams to a slow disk is blocked at almost any moment. It counts so only if it has not run for this long.
const BLOCKED_TIME_MIN: Duration = Duration::from_secs(2);

/// It is told which of the threads runs it.
type Job = Box<dyn FnOnce(usize) + Send>;

/// Its threads end once it is dropped and their work is done.
pub(crate) struct ThreadPool {
    jobs: mpsc::Sender<Job>,
    pub threads: usize,
    ids: Arc<[Watched]>,
}

#[derive(Default)]
struct Watched {
    id: OnceLock<Pid>,
    /// What the kernel last said of its running time, and when that was found to be new.
    seen: parking_lot::Mutex<Option<(Vec<u8>, Instant)>>,
}

impl ThreadPool {
    pub fn start(name: &str, threads: usize, prepare: impl FnOnce() + Clone + Send + 'static) -> Self {
        let (jobs, queue) = mpsc::channel::<Job>();
        let (queue, threads) = (Arc::new(Mutex::new(queue)), threads.max(1));
        let ids = Arc::from_iter((0..threads).map(|_| Watched::default()));
        for number in 0..threads {
            let (queue, prepare, ids): (_, _, Arc<[Watched]>) = (queue.clone(), prepare.clone(), Arc::clone(&ids));
            let serve = move || {
                prepare();
                _ = precedence::this_thread().map(|id| ids[number].id.set(id));
                std::iter::from_fn(|| queue.lock().ok()?.recv().ok()).for_each(|job| job(number));
            };
            thread::Builder::new()
                .name(name.into())
                .stack_size(STACK_BYTES)
                .spawn(serve)
                .expect("threads can be started");
        }
        Self { jobs, threads, ids }
    }

    /// `job` must not panic. It moves unless its thread is blocked, or all are while it is queued.
    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) -> Waiting {
        let (ids, runner) = (self.ids.clone(), Arc::new(OnceLock::new()));
        let known = runner.clone();
        _ = self.jobs.send(Box::new(move |number| {
            _ = runner.set(number);
            job();
        }));
        Waiting::moving_while(move || {
            !known.get().map_or(&ids[..], |&it| &ids[it..=it]).iter().all(Watched::is_blocked)
        })
    }
}

impl Watched {
    /// Where /proc does not say, only the end of a job shows that it has moved.
    fn is_blocked(&self) -> bool {
        let Some(folder) = self.id.get().map(|id| format!("/proc/self/task/{}", id.as_raw_nonzero())) else {
            return true;
        };
        let mut seen = self.seen.lock();
        if let Ok(times) = std::fs::read(format!("{folder}/schedstat"))
            && seen.as_ref().is_none_or(|it| it.0 != times)
        {
            *seen = Some((times, Instant::now()));
        }
        seen.as_ref().is_none_or(|it| it.1.elapsed() >= BLOCKED_TIME_MIN)
            && File::open(format!("{folder}/stat")).ok().is_none_or(|it| precedence::is_blocked(&it))
    }
}
