//! Which boxes and segments a result lacks in its own time. The leader's judge of warnings and an island's go by the same.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::{Job, State, schedule_behind, window_after};
use xorcast_model::{Grid, NodeId, SegmentId, Window};

/// A key's usual shortfall is taken from so many.
pub const WINDOWS_BEFORE: usize = 8;
/// A cut that has lasted longer excuses no key. That is ten days of quarter hours.
const CUT_WINDOWS_MAX: i64 = 1_000;

/// By table, since a segment's weather says nothing of its readings.
type Feeding = BTreeMap<String, BTreeSet<SegmentId>>;

/// The last windows before `end` whose results lack no segment and are not void, newest first.
pub fn last_uncut(state: &State, grid: &Grid, name: &str, end: Window) -> Vec<Window> {
    let (window_s, mut feeding) = (state.schedule(name).map_or(1, |it| i64::from(it.schedule.window_s)), None);
    let is_uncut = |&window: &Window| {
        let Some(job) = state.result(name, window) else { return false };
        let all = jobs_of_own_time(state, job);
        let feeding = feeding.get_or_insert_with(|| {
            let tables = all.iter().flat_map(|job| job.pin.reads.keys().map(move |table| (job, table)));
            tables.map(|(job, table)| (table.clone(), feeding_segments(state, grid, table, &own_time(job)))).collect()
        });
        !lacks_segment(state, grid, &all, feeding)
            && state.void_results(name, &(window..window_after(window, 1))).is_empty()
    };
    (1..=CUT_WINDOWS_MAX)
        .map(|back| window_after(end, -back * window_s))
        .filter(is_uncut)
        .take(WINDOWS_BEFORE)
        .collect()
}

/// Those that have delivered rows of a table, in a result's own time or not long before, and may deliver more.
pub fn feeding_segments(state: &State, grid: &Grid, table: &str, own: &Range<Window>) -> BTreeSet<SegmentId> {
    let window_s = own.end.start_unix_s - own.start.start_unix_s;
    state.input().feeding_segments(grid, table, window_after(own.start, -CUT_WINDOWS_MAX * window_s)..own.end)
}

/// A result, and all of its own time that it was made from. Each comes once.
pub fn jobs_of_own_time<'a>(state: &'a State, job: Cow<'a, Job>) -> Vec<Cow<'a, Job>> {
    let (mut all, mut ahead, mut seen) = (Vec::new(), vec![job], BTreeSet::new());
    while let Some(job) = ahead.pop() {
        let start = own_time(&job).start;
        for (table, pinned) in &job.pin.results {
            let name = schedule_behind(table).unwrap_or_default();
            let new = pinned.read.iter().filter(|&&it| start <= it.0 && seen.insert((name.to_owned(), it)));
            ahead.extend(new.filter_map(|it| state.revisions(name, it.0).find(|job| job.revision == it.1)));
        }
        all.push(job);
    }
    all
}

/// Whether these jobs have all readings of no box on a segment that feeds them or owes them some. One source may stand for
/// many segments, so files that have come since may be all that shows it.
fn lacks_segment(state: &State, grid: &Grid, jobs: &[Cow<'_, Job>], feeding: &Feeding) -> bool {
    let (input, mut read, mut has_expired) = (state.input(), Feeding::new(), false);
    let lacking = BTreeSet::from_iter(jobs.iter().flat_map(|it| lacking_boxes(state, it)));
    for job in jobs {
        if !job.pin.gaps.left_out.is_empty() || (!job.pin.reads.is_empty() && state.since_pin(job).later_rows > 0) {
            return true;
        }
        for table in job.pin.reads.keys() {
            let heard = input.boxes_with_files(table, own_time(job));
            read.entry(table.clone())
                .or_default()
                .extend(heard.difference(&lacking).filter_map(|&it| grid.segment_of(it)));
            has_expired |= input.window(table, own_time(job).start).is_expired;
        }
    }
    let mut owing = lacking.into_iter().filter_map(|it| grid.segment_of(it));
    let is_unfed = |(table, read): (&String, &BTreeSet<_>)| feeding.get(table).is_some_and(|it| !it.is_subset(read));
    owing.any(|segment| read.values().all(|it| !it.contains(&segment))) || (!has_expired && read.iter().any(is_unfed))
}

/// Those whose files a job lacks of its own time and its own tables. Its gaps also name what its history lacks, and what the
/// results that it reads do. A silent box that had no collector is none.
pub fn lacking_boxes<'a>(state: &'a State, job: &'a Job) -> impl Iterator<Item = NodeId> {
    let (gaps, own) = (&job.pin.gaps, own_time(job));
    let is_unsure = gaps.may_have_unlisted_shortfalls() || !gaps.left_out.is_empty();
    let is_lacking = move |&node: &NodeId| {
        let all = gaps.shortfalls.iter().flat_map(|it| it.sources.iter().map(move |source| (it, source)));
        let named = Vec::from_iter(all.filter(|it| it.1.1.via == Some(node)));
        let mut owed = named.iter().filter(|(of, source)| !state.input().was_denied(&of.table, &source.0));
        match named.is_empty() {
            _ if gaps.left_out_files.values().flatten().any(|it| it.node == node) => true,
            true => is_unsure || job.pin.results.is_empty(),
            false => owed.any(|it| is_unsure || own.contains(&it.0.window)),
        }
    };
    gaps.missing_boxes.iter().copied().filter(is_lacking)
}

/// The same, with those of the results of its own time that it was made from.
pub fn lacking_below(state: &State, job: Cow<'_, Job>) -> BTreeSet<NodeId> {
    jobs_of_own_time(state, job).iter().flat_map(|it| lacking_boxes(state, it)).collect()
}

fn own_time(job: &Job) -> Range<Window> {
    let window = job.windows.last().copied().unwrap_or(Window::EARLIEST);
    job.pin.own.clone().unwrap_or(window..window_after(window, 1))
}
