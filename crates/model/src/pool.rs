//! Threads that take work in order, and sleep as soon as there is none. Rayon's yield the processor some thirty times
//! first, which costs more than most of a box's pieces of work. See journal/quiet-boxes.md.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use crate::STACK_BYTES;

type Job = Box<dyn FnOnce() + Send>;

/// Its threads end once it is dropped and their work is done.
pub(crate) struct ThreadPool {
    jobs: mpsc::Sender<Job>,
    pub threads: usize,
}

impl ThreadPool {
    pub fn start(name: &str, threads: usize, prepare: impl FnOnce() + Clone + Send + 'static) -> Self {
        let (jobs, queue) = mpsc::channel::<Job>();
        let (queue, threads) = (Arc::new(Mutex::new(queue)), threads.max(1));
        for _ in 0..threads {
            let (queue, prepare) = (queue.clone(), prepare.clone());
            let serve = move || {
                prepare();
                std::iter::from_fn(|| queue.lock().ok()?.recv().ok()).for_each(|job| job());
            };
            thread::Builder::new()
                .name(name.into())
                .stack_size(STACK_BYTES)
                .spawn(serve)
                .expect("threads can be started");
        }
        Self { jobs, threads }
    }

    /// `job` must not panic.
    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        _ = self.jobs.send(Box::new(job));
    }
}
