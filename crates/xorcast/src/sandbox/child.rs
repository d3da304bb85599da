//! `xorcast trial`: answers its box's requests until one passes a limit, or none comes.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::panic::catch_unwind;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::ValueEnum;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use xorcast_model::wire;
use xorcast_node::{Error, trial};

pub const MEMORY_MIB_MAX: usize = 256;
const QUICK_MEMORY_MIB_MAX: usize = 64;
/// These count processor time, so a busy box allows as much work as an idle one.
const TIME_MAX: Duration = Duration::from_secs(10);
const QUICK_TIME_MAX: Duration = Duration::from_millis(200);
/// What [`slowness`] takes on the processor for which `TIME_MAX` is meant.
const YARDSTICK_TIME: Duration = Duration::from_millis(40);
/// Half of the least that a box walks or drops a plan on.
const STACK_BYTES: usize = 4 << 20;
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_MAX: Duration = Duration::from_secs(5);
/// An exit code.
pub const OUT_OF_TIME: i32 = 9;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Lane {
    /// It gives up early, and that is no verdict.
    Quick,
    Long,
}

enum Event {
    Began(Duration),
    Ended,
}

pub fn serve(lane: Lane) -> Result<()> {
    let memory_mib = if lane == Lane::Quick { QUICK_MEMORY_MIB_MAX } else { MEMORY_MIB_MAX };
    setrlimit(Resource::Data, Rlimit { current: Some((memory_mib as u64) << 20), ..getrlimit(Resource::Data) })?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // If the box runs out of memory, the kernel should take this process.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    if lane == Lane::Quick {
        // A stack that cannot grow panics, and the engine would report that as the statement's fault.
        std::panic::set_hook(Box::new(|_| std::process::abort()));
    }
    let (events, watched) = mpsc::channel();
    thread::Builder::new().stack_size(STACK_BYTES).spawn(move || answer_all(&events))?;
    let (mut began, mut slowness_seen) = (None, None);
    loop {
        match (watched.recv_timeout(if began.is_some() { WATCH_INTERVAL } else { IDLE_MAX }), began) {
            (Ok(Event::Began(at)), _) => began = Some(at),
            (Ok(Event::Ended), _) => began = None,
            (Err(RecvTimeoutError::Timeout), Some(at)) => {
                let used = time_used(UsageWho::RUSAGE_SELF).saturating_sub(at);
                let is_over = match lane {
                    Lane::Quick => used > QUICK_TIME_MAX,
                    Lane::Long => {
                        used > TIME_MAX && used > TIME_MAX.mul_f64(*slowness_seen.get_or_insert_with(slowness))
                    }
                };
                if is_over {
                    std::process::exit(OUT_OF_TIME);
                }
            }
            (Err(_), _) => return Ok(()),
        }
    }
}

/// Each message has its length before it.
fn answer_all(events: &mpsc::Sender<Event>) -> Result<()> {
    let (mut requests, mut replies) = (io::stdin().lock(), io::stdout().lock());
    loop {
        let mut length = [0; 4];
        requests.read_exact(&mut length)?;
        events.send(Event::Began(time_used(UsageWho::RUSAGE_SELF)))?;
        let mut request = vec![0; u32::from_be_bytes(length) as usize];
        requests.read_exact(&mut request)?;
        let reply = answer(&request).context("no trial is of that kind")?;
        replies.write_all(&u32::try_from(reply.len())?.to_be_bytes())?;
        replies.write_all(&reply)?;
        replies.flush()?;
        events.send(Event::Ended)?;
    }
}

fn answer(request: &[u8]) -> Option<Bytes> {
    let mut kinds = trial::KINDS.into_iter().chain(xorcast_postgres::TRIAL_KINDS);
    catch_unwind(move || kinds.find_map(|kind| kind(request, &*xorcast_query::engine()))).unwrap_or_else(|_| {
        Some(wire::encode(&Err::<(), _>(Error::invalid("the query engine has a bug that this statement meets"))))
    })
}

/// How many times slower this box is at a planner's kind of work. It gets that much more time.
fn slowness() -> f64 {
    let began = time_used(UsageWho::RUSAGE_THREAD);
    for _ in 0..200 {
        black_box(BTreeMap::from_iter(
            (0..1_000).map(|number| (format!("column {}", black_box(number)), vec![number])),
        ));
    }
    time_used(UsageWho::RUSAGE_THREAD).saturating_sub(began).div_duration_f64(YARDSTICK_TIME)
}

fn time_used(by: UsageWho) -> Duration {
    let usage = getrusage(by).expect("the arguments are valid");
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds().unsigned_abs())
}
