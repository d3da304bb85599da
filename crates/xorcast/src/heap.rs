//! Keeps a box's resident memory near what it has in use. glibc's allocator would otherwise hold on to all that it
//! has ever had.

use std::time::Duration;

const CALM_INTERVAL: Duration = Duration::from_millis(100);
const TIGHT_INTERVAL: Duration = Duration::from_millis(10);
/// From this share of the budget on, it is looked at often.
const WATCHED_PERCENT: usize = 72;
/// Pages that were given back must be cleared when they are used again, so nothing is done below this share of the budget.
const TIGHT_PERCENT: usize = 84;
/// From these shares on, what is unlikely to be used must go, and then all that only saves time.
const CROWDED_PERCENT: usize = 80;
const FULL_PERCENT: usize = 95;
/// A trim holds the allocator's lock, so it waits until there may be this share of the budget to gain.
const GROWTH_PERCENT: usize = 3;

/// Larger blocks go straight back to the system. glibc would raise this to 32 MiB, and keep twice that atop each heap,
/// where no trim reaches it.
#[cfg(target_env = "gnu")]
const BLOCK_BYTES_MAX: libc::c_int = 4 << 20;

/// With a heap for each thread, a box stays resident with the sum of its threads' peaks. With one for all, threads that
/// work at once spend more time waiting for it than working.
#[allow(unsafe_code)]
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn suit_to(threads: usize) {
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointers, and glibc locks its own settings.
    unsafe {
        if threads == 1 {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        } else {
            libc::mallopt(libc::M_MMAP_THRESHOLD, BLOCK_BYTES_MAX);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * BLOCK_BYTES_MAX);
        }
    }
}

/// Gives the heap's free pages back to the system whenever the process nears its budget. If that is not enough, it calls
/// `drop_caches`, with whether all of them must go.
pub fn trim_when_tight(budget_bytes: usize, drop_caches: impl Fn(bool) + Send + 'static) -> std::io::Result<()> {
    let percent = move || Some(resident_bytes()? / (budget_bytes / 100).max(1));
    let watch = move || {
        let mut trimmed_to = 0;
        loop {
            let now = percent().unwrap_or(0);
            trimmed_to = trimmed_to.min(now);
            if now >= TIGHT_PERCENT.max(trimmed_to + GROWTH_PERCENT) {
                trim();
                for (limit, drops_all) in [(CROWDED_PERCENT, false), (FULL_PERCENT, true)] {
                    if percent().is_some_and(|it| it >= limit) {
                        drop_caches(drops_all);
                        trim();
                    }
                }
                trimmed_to = percent().unwrap_or(0);
            }
            std::thread::sleep(if now >= WATCHED_PERCENT { TIGHT_INTERVAL } else { CALM_INTERVAL });
        }
    };
    std::thread::Builder::new().name("trim".into()).spawn(watch).map(drop)
}

fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.split_whitespace().next()?;
    Some(kib.parse::<usize>().ok()? << 10)
}

#[allow(unsafe_code)]
fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this takes no pointers, and glibc locks its own heap.
    unsafe {
        libc::malloc_trim(0);
    }
}
