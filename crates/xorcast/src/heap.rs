//! Keeps a box's resident memory within its limit, whatever has taken it. glibc's allocator would otherwise hold on to all
//! that it has ever had, and caches would not know of the memory that buffers, parsers and reduces use.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use xorcast_model::{MemoryBudget, meter};

/// At this share of the limit, free pages go back to the system. The rest is for what threads take between two looks.
const HIGH_PERCENT: usize = 90;
/// Caches then shrink until it is down to this. Pages that were given back must be cleared when they are used again, so a
/// box that stopped just under the high mark would spend its time on that.
const LOW_PERCENT: usize = 84;
/// A trim holds the allocator's lock, so a box that stays high waits until there may be this much to gain.
const GROWTH_PERCENT: usize = 3;
/// Or this long, because memory that has been freed since stays resident.
const FULL_INTERVAL: Duration = Duration::from_millis(250);
/// From this share on, it is looked at often.
const WATCHED_PERCENT: usize = 74;
/// Below it, as often as the fastest growth needs, within these.
const CALM_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(250)];
const GROWTH_BYTES_PER_S_MAX: f64 = 1.5e9;
const TIGHT_INTERVAL: Duration = Duration::from_millis(10);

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

/// Whenever the process nears its limit, gives the heap's free pages back to the system, and then the budget's caches. If
/// that is not enough, the budget is full, and what jobs would keep in memory spills.
pub fn keep_within(limit_bytes: usize, budget: MemoryBudget) -> std::io::Result<()> {
    let [high, low, growth, watched] =
        [HIGH_PERCENT, LOW_PERCENT, GROWTH_PERCENT, WATCHED_PERCENT].map(|percent| limit_bytes / 100 * percent);
    let statm = Statm(File::open("/proc/self/statm")?);
    let watch = move || {
        let resident = || statm.resident_bytes().unwrap_or(0);
        // The cheaper step comes first, and often makes room enough: a page of the heap that comes back must be cleared.
        let after_trim = || {
            unmap_program();
            if resident() > low {
                trim();
            }
            resident()
        };
        let (mut least, mut relieved_at) = (0, Instant::now());
        loop {
            let found = resident();
            least = least.min(found);
            meter::set_spare_bytes(high.saturating_sub(found.saturating_sub(budget.used_bytes())));
            if found >= high.max(least + growth) || (budget.is_full() && relieved_at.elapsed() > FULL_INTERVAL) {
                let (began, trimmed) = (Instant::now(), after_trim());
                let reclaimed = budget.reclaim(trimmed.saturating_sub(low));
                (least, relieved_at) = (if reclaimed > 0 { after_trim() } else { trimmed }, Instant::now());
                budget.set_full(least >= high);
                meter::set_memory_short(least >= high);
                let mib = [found, trimmed, reclaimed, least, budget.used_bytes()].map(|bytes| bytes >> 20);
                tracing::info!(?mib, took = ?began.elapsed(), "memory is short: found, trimmed, reclaimed, left, reserved");
            }
            let calm_for = Duration::from_secs_f64(watched.saturating_sub(found) as f64 / GROWTH_BYTES_PER_S_MAX);
            let [shortest, longest] = CALM_INTERVALS;
            std::thread::sleep(if found >= watched { TIGHT_INTERVAL } else { calm_for.clamp(shortest, longest) });
        }
    };
    std::thread::Builder::new().name("trim".into()).spawn(watch).map(drop)
}

/// Kept open, since it is read a hundred times a second.
struct Statm(File);

impl Statm {
    fn resident_bytes(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.0.read_at(&mut line, 0).ok()?;
        let pages: usize = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(pages * page_bytes())
    }
}

#[allow(unsafe_code)]
fn page_bytes() -> usize {
    // SAFETY: this takes no pointers.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

#[allow(unsafe_code)]
fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: this takes no pointers, and glibc locks its own heap.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[allow(unsafe_code)]
fn unmap_program() {
    // SAFETY: the callback takes no data.
    unsafe { libc::dl_iterate_phdr(Some(unmap_program_pages), std::ptr::null_mut()) };
}

/// Most of the program's resident pages served only its start or a query's planning, or merely lie beside one that did.
/// They stay in the system's cache while it has room, and come back when they are used.
#[allow(unsafe_code)]
unsafe extern "C" fn unmap_program_pages(
    program: *mut libc::dl_phdr_info,
    _: usize,
    _: *mut libc::c_void,
) -> libc::c_int {
    // SAFETY: the loader passes a valid description, with that many headers.
    let (base, headers) = unsafe {
        ((*program).dlpi_addr, std::slice::from_raw_parts((*program).dlpi_phdr, (*program).dlpi_phnum.into()))
    };
    for segment in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
        let start = (base + segment.p_vaddr) as usize;
        let pages =
            start.next_multiple_of(page_bytes())..(start + segment.p_filesz as usize) / page_bytes() * page_bytes();
        // SAFETY: these pages were never written, so they come back from the file as they were.
        unsafe { libc::madvise(pages.start as *mut _, pages.len(), libc::MADV_DONTNEED) };
    }
    // The program comes first. Its libraries are small.
    1
}
