//! Keeps a box's resident memory within its limit, whatever has taken it. glibc's allocator would otherwise hold on to all
//! that it has ever had, and caches would not know of the memory that buffers, parsers and reduces use.

use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use xorcast_model::{MemoryBudget, meter};

/// At this share of the limit, free pages go back to the system. The rest is for what threads take between two looks.
const HIGH_PERCENT: usize = 90;
/// Caches then shrink until it is down to this. Pages that were given back must be cleared when they are used again, so a
/// box that stopped just under the high mark would spend its time on that.
const LOW_PERCENT: usize = 84;
/// What work takes between two looks, and between two trims, does not shrink with the limit. So a small one is trimmed
/// this far ahead, and keeps spare caches only while twice as much is free.
const HEADROOM_BYTES_MIN: usize = 24 << 20;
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
/// After this long without growth it sleeps until something is allocated, but for no more than the second.
const STILL_TIME: Duration = Duration::from_millis(250);
const REST_MAX: Duration = Duration::from_secs(2);
/// Plans take this much between two looks, whatever the limit. A small one keeps it free of the program's pages.
const BURST_BYTES: usize = 48 << 20;
const SMALL_LIMIT_BYTES: usize = 256 << 20;
/// What every second of its work needs, and so comes back at once.
const BUSY_PROGRAM_BYTES: usize = 16 << 20;
/// To unmap fewer is not worth a walk over all the stripes.
const UNMAPPED_BYTES_MIN: usize = 2 << 20;
/// A process may have 65,530 mappings.
const STRIPES_MAX: usize = 16_384;

/// Larger blocks go straight back to the system. glibc would raise this to 32 MiB, and keep twice that atop each heap,
/// where no trim reaches it.
#[cfg(target_env = "gnu")]
const BLOCK_BYTES_MAX: libc::c_int = 4 << 20;
/// Under a small limit.
const SMALL_BLOCK_BYTES_MAX: libc::c_int = 1 << 20;
#[cfg(target_env = "gnu")]
const SMALL_HEAPS_MAX: libc::c_int = 2;

/// With a heap for each thread, a box stays resident with the sum of its threads' peaks. With one for all, threads that
/// work at once spend more time waiting for it than working. A small box has no room for that sum.
#[allow(unsafe_code)]
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn suit_to(threads: usize, limit_bytes: usize) {
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointers, and glibc locks its own settings.
    unsafe {
        if threads == 1 {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        } else if limit_bytes < SMALL_LIMIT_BYTES {
            libc::mallopt(libc::M_ARENA_MAX, SMALL_HEAPS_MAX);
        } else {
            keep_free_blocks_up_to(BLOCK_BYTES_MAX);
        }
    }
}

#[allow(unsafe_code)]
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
fn keep_free_blocks_up_to(bytes: libc::c_int) {
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointers, and glibc locks its own settings.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * bytes);
    }
}

/// Whenever the process nears its limit, gives the heap's free pages back to the system, and then the budget's caches. If
/// that is not enough, the budget is full, and what jobs would keep in memory spills.
pub fn keep_within(limit_bytes: usize, budget: MemoryBudget) -> std::io::Result<()> {
    let [high, low, growth, watched] =
        [HIGH_PERCENT, LOW_PERCENT, GROWTH_PERCENT, WATCHED_PERCENT].map(|percent| limit_bytes / 100 * percent);
    let trims_at = high.min(limit_bytes.saturating_sub(HEADROOM_BYTES_MIN));
    let has_room_for_spares = low.min(limit_bytes.saturating_sub(2 * HEADROOM_BYTES_MIN));
    let is_small = limit_bytes < SMALL_LIMIT_BYTES;
    let roomy = if is_small { limit_bytes.saturating_sub(BURST_BYTES) } else { usize::MAX };
    if is_small {
        map_program_sparingly();
        keep_free_blocks_up_to(SMALL_BLOCK_BYTES_MAX);
    }
    let statm = Statm(File::open("/proc/self/statm")?);
    let watch = move || {
        xorcast_model::precedence::enrol(0);
        let resident = || statm.read().unwrap_or_default();
        // Libraries, and other files.
        let after_unmapping = Cell::new(0);
        let unmap = || {
            unmap_program();
            after_unmapping.set(resident().mapped_bytes);
        };
        // The cheaper step comes first, and often makes room enough: a page of the heap that comes back must be cleared.
        let after_trim = || {
            if resident().mapped_bytes >= after_unmapping.get() + UNMAPPED_BYTES_MIN {
                unmap();
            }
            if resident().bytes > has_room_for_spares {
                trim();
            }
            resident().bytes
        };
        let (mut least, mut relieved_at, mut last) = (0, Instant::now(), (0, Instant::now()));
        loop {
            let found = resident().bytes;
            least = least.min(found);
            meter::set_spare_bytes(high.saturating_sub(found.saturating_sub(budget.used_bytes())));
            if found >= trims_at.max(least + growth) || (budget.is_full() && relieved_at.elapsed() > FULL_INTERVAL) {
                let (began, trimmed) = (Instant::now(), after_trim());
                let spares = budget.reclaim_spares(trimmed.saturating_sub(has_room_for_spares));
                let reclaimed = spares + budget.reclaim(trimmed.saturating_sub(low + spares));
                (least, relieved_at) = (if reclaimed > 0 { after_trim() } else { trimmed }, Instant::now());
                budget.set_full(least >= high);
                meter::set_memory_short(least >= high);
                let mib = [found, trimmed, reclaimed, least, budget.used_bytes()].map(|bytes| bytes >> 20);
                tracing::info!(?mib, took = ?began.elapsed(), "memory is short: found, trimmed, reclaimed, left, reserved");
            }
            let now = resident();
            after_unmapping.update(|it| it.min(now.mapped_bytes));
            if now.bytes >= roomy && now.mapped_bytes >= after_unmapping.get() + BUSY_PROGRAM_BYTES {
                unmap();
            }
            last = (found, if found > last.0 || budget.is_full() { Instant::now() } else { last.1 });
            if last.1.elapsed() >= STILL_TIME {
                let began = Instant::now();
                meter::rest(REST_MAX);
                if began.elapsed() < REST_MAX {
                    last.1 = Instant::now();
                }
                continue;
            }
            let time_to =
                |mark: usize| Duration::from_secs_f64(mark.saturating_sub(found) as f64 / GROWTH_BYTES_PER_S_MAX);
            let [shortest, longest] = CALM_INTERVALS;
            let interval = if found >= watched { TIGHT_INTERVAL } else { time_to(watched).clamp(shortest, longest) };
            std::thread::sleep(interval.min(time_to(roomy).max(TIGHT_INTERVAL)));
        }
    };
    std::thread::Builder::new().name("trim".into()).spawn(watch).map(drop)
}

/// Kept open, since it is read a hundred times a second.
struct Statm(File);

#[derive(Default)]
struct Resident {
    bytes: usize,
    /// Those of them that are pages of files, above all the program's.
    mapped_bytes: usize,
}

impl Statm {
    fn read(&self) -> Option<Resident> {
        let mut line = [0; 128];
        let length = self.0.read_at(&mut line, 0).ok()?;
        let mut pages = str::from_utf8(&line[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
        let mut next = || Some(pages.next()?.ok()? * page_bytes());
        Some(Resident { bytes: next()?, mapped_bytes: next()? })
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

/// Most of the program's resident pages served only its start or a query's planning. They stay in the system's cache
/// while it has room, and come back when they are used.
fn unmap_program() {
    program_pages().into_iter().for_each(|pages| advise(pages, libc::MADV_DONTNEED));
}

/// For each page that is used, the kernel maps 64 KiB or 2 MiB around it, but never past the end of its mapping. So the
/// program is cut into stripes, which differ in a flag that is of no consequence to pages of a file.
fn map_program_sparingly() {
    let bytes: usize = program_pages().iter().map(Range::len).sum();
    let stripe_bytes = bytes.div_ceil(STRIPES_MAX).next_multiple_of(page_bytes());
    for pages in program_pages() {
        for start in pages.clone().step_by(2 * stripe_bytes) {
            advise(start..pages.end.min(start + stripe_bytes), libc::MADV_DONTDUMP);
        }
    }
}

#[allow(unsafe_code)]
fn advise(program_pages: Range<usize>, advice: libc::c_int) {
    // SAFETY: these pages were never written, so they come back from the file as they were.
    unsafe { libc::madvise(program_pages.start as *mut _, program_pages.len(), advice) };
}

/// The addresses of those that cannot be written.
#[allow(unsafe_code)]
fn program_pages() -> Vec<Range<usize>> {
    unsafe extern "C" fn list(program: *mut libc::dl_phdr_info, _: usize, all: *mut libc::c_void) -> libc::c_int {
        // SAFETY: the loader passes a valid description, with that many headers, and the pointer that it was given.
        let (base, headers, all) = unsafe {
            let headers = std::slice::from_raw_parts((*program).dlpi_phdr, (*program).dlpi_phnum.into());
            ((*program).dlpi_addr, headers, &mut *all.cast::<Vec<Range<usize>>>())
        };
        for segment in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0) {
            let start = (base + segment.p_vaddr) as usize;
            let end = start + segment.p_filesz as usize;
            all.push(start.next_multiple_of(page_bytes())..end / page_bytes() * page_bytes());
        }
        // The program comes first. Its libraries are small.
        1
    }
    let mut all: Vec<Range<usize>> = Vec::new();
    // SAFETY: the callback takes the data for what it is, and does not keep it.
    unsafe { libc::dl_iterate_phdr(Some(list), (&raw mut all).cast()) };
    all
}
