//! Keeps a thread of high priority from waiting for the others.
//!
//! They all share locks, above all the allocator's. On a crowded core a thread can lose its turn for seconds while it
//! holds one, and Linux lends it no priority. So a watcher does, for as long as the raised thread is blocked. It never
//! allocates, and it sleeps unless some [`Vigil`] is kept. See journal/link-stalls.md.

use std::cell::OnceCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::Duration;

use rustix::process::{Pid, getpriority_process, nice, setpriority_process};

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The lock is free within microseconds of its holder's next turn.
const LOAN: Duration = Duration::from_millis(2);
/// Any more are lent nothing.
const THREADS_MAX: usize = 640;

/// Each with its niceness.
type Threads = [Option<(Pid, i32)>; THREADS_MAX];

static ENROLLED: Mutex<Threads> = Mutex::new([None; _]);
static USUAL_NICENESS: LazyLock<i32> = LazyLock::new(|| getpriority_process(None).unwrap_or(0));
static VIGILS: AtomicUsize = AtomicUsize::new(0);
/// A box has one raised thread. In a process with several, the first is watched.
static WATCHER: OnceLock<Thread> = OnceLock::new();

thread_local!(static PLACE: OnceCell<Place> = const { OnceCell::new() });

struct Place(usize);

impl Drop for Place {
    fn drop(&mut self) {
        enrolled()[self.0] = None;
    }
}

fn enrolled() -> MutexGuard<'static, Threads> {
    ENROLLED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Nothing if /proc counts in another namespace, where the number would name a stranger.
pub(crate) fn this_thread() -> Option<Pid> {
    let path = std::fs::read_link("/proc/thread-self").ok()?;
    let number = path.strip_prefix(Path::new(&std::process::id().to_string()).join("task")).ok()?;
    Pid::from_raw(number.to_str()?.parse().ok()?)
}

/// Makes this thread so much nicer than the first to enrol, and lets it be lent priority. Failing costs only speed.
pub fn enrol(nicer_by: i32) {
    let niceness = *USUAL_NICENESS + nicer_by;
    if let Some(thread) = this_thread().filter(|_| PLACE.with(|own| own.get().is_none())) {
        let place = enrolled().iter_mut().enumerate().find(|(_, it)| it.is_none()).map(|(place, it)| {
            *it = Some((thread, niceness));
            place
        });
        PLACE.with(|own| place.map(|place| own.set(Place(place))));
    }
    // On Linux niceness belongs to the thread, and a new one inherits even what was lent.
    _ = setpriority_process(None, niceness);
}

/// Kept while the raised thread is likely to be blocked, or much depends on it.
pub struct Vigil(());

impl Vigil {
    pub fn keep() -> Self {
        if VIGILS.fetch_add(1, SeqCst) == 0 {
            WATCHER.get().inspect(|watcher| watcher.unpark());
        }
        Self(())
    }
}

impl Drop for Vigil {
    fn drop(&mut self) {
        VIGILS.fetch_sub(1, SeqCst);
    }
}

/// That of one thread, which sleeps only while it rests or is blocked.
#[derive(Clone, Default)]
pub struct Precedence {
    is_resting: Arc<AtomicBool>,
}

impl Precedence {
    pub fn set_resting(&self, is_resting: bool) {
        self.is_resting.store(is_resting, SeqCst);
    }

    /// It does nothing where that is not allowed.
    pub fn raise_this_thread(self, by: i32) {
        let (Ok(niceness), Ok(status)) = (nice(by), File::open("/proc/thread-self/stat")) else { return };
        if WATCHER.get().is_none() {
            let watcher = thread::Builder::new().name("precedence".into()).spawn(move || self.watch(&status, niceness));
            _ = watcher.map(|watcher| WATCHER.set(watcher.thread().clone()));
        }
    }

    fn watch(&self, status: &File, niceness: i32) {
        loop {
            if VIGILS.load(SeqCst) == 0 {
                thread::park();
            }
            thread::sleep(LOOK_EVERY);
            if self.is_blocked(status) {
                // Held throughout, so that none of the numbers can come to name another thread.
                let threads = enrolled();
                threads.iter().flatten().for_each(|&(thread, _)| _ = setpriority_process(Some(thread), niceness));
                _ = (0..LOOK_EVERY.div_duration_f32(LOAN) as u32).any(|_| {
                    thread::sleep(LOAN);
                    !self.is_blocked(status)
                });
                threads.iter().flatten().for_each(|&(thread, own)| _ = setpriority_process(Some(thread), own));
            }
        }
    }

    fn is_blocked(&self, status: &File) -> bool {
        !self.is_resting.load(SeqCst) && is_blocked(status)
    }
}

/// By a thread's `stat` in /proc. One that only waits for a core is not.
pub(crate) fn is_blocked(status: &File) -> bool {
    // Its state follows its name, as in "17 (link) S".
    let mut line = [0; 48];
    status.read_at(&mut line, 0).is_ok() && line.windows(3).any(|it| it == b") S" || it == b") D")
}

#[test]
fn a_thread_that_blocks_the_raised_one_has_its_priority_meanwhile() {
    let (own, lock) = (|| getpriority_process(None).unwrap(), Arc::new(Mutex::new(())));
    let soon_has = |niceness| (0..10_000).any(|_| own() == niceness || (thread::sleep(LOAN / 2), false).1);
    let (held, (raised, was_raised)) = (lock.lock(), std::sync::mpsc::channel());
    let (usual, waiter) = (own(), lock.clone());
    thread::spawn(move || {
        Precedence::default().raise_this_thread(-10);
        raised.send(own()).unwrap();
        drop(waiter.lock());
    });
    // It is the usual one where raising is not allowed.
    let raised = was_raised.recv().unwrap();
    enrol(10);
    let (lowered, _vigil) = (own(), Vigil::keep());
    assert!(soon_has(if raised < usual { raised } else { lowered }));
    drop(held);
    assert!(soon_has(lowered));
}
