//! Which segments' readings an alert's newest results may lack. Receipts need not show a cut: one source may stand for many
//! segments, and an operator may have given its windows up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use xorcast_catalog::{Job, State, window_after};
use xorcast_live::{feeding_segments, lacking_boxes};
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_warn::Terms;

use crate::Node;

type Segments = BTreeSet<SegmentId>;

/// A segment that has added nothing for so many windows is no longer catching up.
const PAUSE_WINDOWS_MAX: i64 = 2;
/// One that is further behind does not count as feeding.
const BEHIND_WINDOWS_MAX: i64 = 1_000;

/// How the judge's box hears the segments.
pub(super) struct Hearing {
    /// No box of these is up.
    dark: Segments,
    poor: Segments,
    /// These may have been dark in the judged window or the one before, or since.
    returned: Segments,
}

pub(super) struct Cuts<'a> {
    state: &'a State,
    grid: &'a Grid,
    hearing: &'a Hearing,
    /// As in [`xorcast_warn::Chain`].
    pub unread: Segments,
    pub partly_read: Segments,
    /// A segment that feeds the results has returned, or is catching up.
    pub has_just_ended: bool,
}

impl Hearing {
    pub fn of(node: &Node, window: Window, terms: &Terms) -> Self {
        let (now_unix_ms, window_ms) = (node.best_unix_ms(), i64::from(terms.window_s) * 1000);
        let since = |unix_ms: i64| Duration::from_millis((now_unix_ms - unix_ms).max(0) as u64);
        let lately = since((window.start_unix_s * 1000).min(now_unix_ms) - window_ms);
        let all = Segments::from_iter(node.link.grid().segments());
        // A box that has started meanwhile cannot tell.
        let returned = match node.lookout.started_at.elapsed() < lately.min(since(terms.defined_unix_ms)) {
            true if all.len() > 1 => all,
            _ => node.lookout.returned_segments(lately),
        };
        let dark = node.dark_segments().into_iter().map(SegmentId).collect();
        Self { dark, poor: node.lookout.poor_segments(), returned }
    }
}

impl<'a> Cuts<'a> {
    pub fn new(state: &'a State, grid: &'a Grid, hearing: &'a Hearing) -> Self {
        Self { state, grid, hearing, unread: [].into(), partly_read: [].into(), has_just_ended: false }
    }

    /// Notes the segments that a job could not read, and says whether readings that it lacks may merely be late. Those of a
    /// box or a sound segment that has delivered nothing in this window or the last are not. `has_readings` is false if its
    /// tables are forecasts on which no count rests.
    pub fn note(&mut self, job: &Job, own: &Range<Window>, has_later_rows: bool, has_readings: bool) -> bool {
        let (input, gaps, Hearing { dark, poor, returned }) = (self.state.input(), &job.pin.gaps, self.hearing);
        let before = window_after(own.start, own.start.start_unix_s - own.end.start_unix_s)..own.start;
        let lacking = BTreeSet::from_iter(lacking_boxes(self.state, job));
        let (mut is_late, mut unnamed, mut read_of_any) = (has_later_rows, lacking.clone(), Segments::new());
        for table in job.pin.reads.keys() {
            let [now, earlier] = [own, &before].map(|span| input.boxes_with_files(table, span.clone()));
            let named = gaps.shortfalls.iter().filter(|it| it.table == *table).flat_map(|it| &it.sources);
            let owing = &BTreeSet::from_iter(named.filter_map(|it| it.1.via)) & &lacking;
            let feeding = feeding_segments(self.state, self.grid, table, own);
            let (heard, heard_earlier) = (self.segments(&now), self.segments(&earlier));
            let metered = if has_readings { feeding.clone() } else { Segments::new() };
            let unheard = if has_later_rows { metered.clone() } else { &metered - &heard };
            let returned = &(returned & &feeding) | &self.catching_up(job, table, own, unheard);
            let shaky = &(poor & &feeding) | &returned;
            // The log shows the files that have come since the job began, too.
            let sure = if has_later_rows { &self.segments(&(&now - &lacking)) - &shaky } else { heard.clone() };
            let read = &sure & &heard_earlier;
            let cut = &(dark & &metered) | &(&(&shaky | &self.segments(&owing)) - &read);
            is_late |= !shaky.is_empty()
                || !(&heard_earlier & &feeding).is_subset(&heard)
                || !lacking.is_disjoint(&(&now | &earlier));
            self.has_just_ended |= !returned.is_empty();
            let is_partly_read = |it: &&_| heard.contains(it) && feeding.contains(it) && !gaps.left_out.contains(it);
            self.partly_read.extend(cut.iter().filter(is_partly_read));
            self.unread.extend(cut);
            unnamed.retain(|it| !owing.contains(it));
            read_of_any.extend(read);
        }
        self.unread.extend(self.segments(&unnamed).difference(&read_of_any).chain(&gaps.left_out));
        is_late
    }

    /// Those of the segments whose newest earlier window has changed lately, and after it first ran. A sender replays the
    /// oldest first. The last window of a stream that has moved away stays as it is.
    fn catching_up(&self, job: &Job, table: &str, own: &Range<Window>, mut sought: Segments) -> Segments {
        let (input, mut found) = (self.state.input(), Segments::new());
        let Some((name, _)) = job.slot().filter(|_| self.grid.segments().len() > 1) else { return found };
        let start = |back: i64| window_after(own.start, back * (own.start.start_unix_s - own.end.start_unix_s));
        let began = |back| self.state.revisions(name, start(back)).last().map(|it| it.pin.position);
        for back in 1..=BEHIND_WINDOWS_MAX {
            if sought.is_empty() {
                break;
            }
            let span = start(back)..start(back - 1);
            let newest = &self.segments(&input.boxes_with_files(table, span.clone())) & &sought;
            if newest.is_empty() {
                continue;
            }
            sought = &sought - &newest;
            let lately = (0..=back.min(PAUSE_WINDOWS_MAX)).filter_map(began).min().unwrap_or(job.pin.position);
            let windows = self.state.windows_read(table, &[].into(), Some(&span));
            if windows.into_iter().any(|it| input.window(table, it).changed_at > lately) {
                found.extend(newest);
            }
        }
        found
    }

    fn segments(&self, boxes: &BTreeSet<NodeId>) -> Segments {
        boxes.iter().filter_map(|&it| self.grid.segment_of(it)).collect()
    }
}
