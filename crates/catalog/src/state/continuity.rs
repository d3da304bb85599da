//! Which stretches of time a box's readings cover.
//!
//! A mark says how far a box has come, not that nothing was lost on the way: a spool may be wiped, restored from an old
//! disk, or left unfilled by a collector that was down. All of these leave a gap between the readings that did arrive.
//! A window with a gap waits for that box, until readings fill the gap or an admin declares it lost.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::Window;

/// Past this, the oldest is forgotten, which leaves a gap in its place.
const SPANS_MAX: usize = 256;
/// A window's marker is written up to this share of its length after the close.
const MARKER_DELAY_DIVISOR: i64 = 15;

/// Seconds of Unix time with no reading missing, as far as can be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub seconds: Range<i64>,
    /// The longest silence that is ordinary before it, and after it. Two spans join if both allow what is between.
    pub silence_s_max: [u32; 2],
}

/// What a spool folder knows of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpoolLife {
    pub id: u64,
    /// No later mark was made from this copy of the folder.
    pub marked_through: Window,
}

impl SpoolLife {
    /// A folder that was in use before lives were recorded.
    pub const UNRECORDED: Self = Self { id: 0, marked_through: Window { start_unix_s: i64::MAX } };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Continuity {
    window_s: u32,
    life: u64,
    /// Every window from this time on is owed whole. An earlier one is, once the box has delivered any of it.
    since_unix_s: i64,
    /// In order, and no two can be joined.
    spans: Vec<Span>,
    /// The spool was replaced during these seconds. A collector that writes markers may not know what was lost with it.
    doubted: Range<i64>,
}

impl Continuity {
    /// `marked` is what the box had marked before its spans were recorded. It is trusted until now.
    pub fn new(window_s: u32, life: u64, marked: Option<Window>, now_unix_s: i64) -> Self {
        let since_unix_s = Window::containing(now_unix_s, window_s).start_unix_s;
        let mut this = Self { window_s, life, since_unix_s, spans: Vec::new(), doubted: 0..0 };
        if let Some(marked) = marked {
            this.note_mark(marked);
            let end = if life == SpoolLife::UNRECORDED.id { now_unix_s } else { i64::MIN };
            this.cover(this.since_unix_s..this.seconds(marked).end.max(end));
            this.life = SpoolLife::UNRECORDED.id;
        }
        this
    }

    /// Whether the folder is another than the one that made the last mark, or an old copy of it.
    pub fn open(&mut self, life: SpoolLife, marked: Option<Window>, now_unix_s: i64) -> bool {
        if std::mem::replace(&mut self.life, life.id) == life.id && Some(life.marked_through) >= marked {
            return false;
        }
        let first_unmarked_unix_s = marked.map(|window| self.seconds(window).end);
        let first_unix_s = first_unmarked_unix_s.or(self.spans.last().map(|span| span.seconds.end));
        let first_unix_s = first_unix_s.unwrap_or(self.since_unix_s);
        self.since_unix_s = self.since_unix_s.min(first_unix_s);
        self.doubted = first_unix_s..now_unix_s.saturating_add(self.marker_delay_s());
        if self.spans.is_empty() {
            self.cover(first_unix_s..first_unix_s);
        }
        self.spans.iter_mut().for_each(|span| span.silence_s_max[1] = 0);
        true
    }

    pub fn note_mark(&mut self, through: Window) {
        if through != Window::EARLIEST {
            self.since_unix_s = self.since_unix_s.min(through.start_unix_s);
        }
    }

    /// The collector's word that it has delivered all of this window.
    pub fn note_marker(&mut self, window: Window) {
        let Range { start, end } = self.seconds(window);
        for part in [start..end.min(self.doubted.start), start.max(self.doubted.end)..end] {
            if !part.is_empty() {
                self.cover(part);
            }
        }
    }

    pub fn add(&mut self, mut span: Span) {
        let place = self.spans.partition_point(|it| it.seconds.start <= span.seconds.start);
        // What fills only part of a loss must not pass the rest off as an ordinary silence.
        let follows_loss = self.spans[..place].last().is_some_and(|before| before.silence_s_max[1] == 0);
        let replaced_unix_s = self.doubted.end.saturating_sub(self.marker_delay_s());
        let loss_end = self.spans.get(place).map_or(replaced_unix_s, |after| after.seconds.start);
        if follows_loss && span.seconds.end < loss_end {
            span.silence_s_max[1] = 0;
        }
        self.spans.insert(place, span);
        self.spans.dedup_by(|next, span| {
            let allowed_s = span.silence_s_max[1].min(next.silence_s_max[0]);
            let joins = next.seconds.start.saturating_sub(span.seconds.end) <= allowed_s.into();
            if joins && next.seconds.end > span.seconds.end {
                (span.seconds.end, span.silence_s_max[1]) = (next.seconds.end, next.silence_s_max[1]);
            }
            joins
        });
        if self.spans.len() > SPANS_MAX {
            self.spans.remove(0);
        }
    }

    /// Whether the window lacks readings, if the box has marked it.
    pub fn has_gap(&self, window: Window) -> bool {
        let Range { start, end } = self.seconds(window);
        let place = self.spans.partition_point(|span| span.seconds.end <= start);
        match self.spans.get(place).filter(|span| span.seconds.start < end) {
            Some(span) => {
                let ordinary_s = if place == 0 { span.silence_s_max[0].into() } else { 0 };
                span.seconds.start.saturating_sub(ordinary_s) > start || span.seconds.end < end
            }
            None => end > self.since_unix_s,
        }
    }

    /// The seconds that make `has_gap` true, up to the last reading or mark.
    pub fn gaps(&self, marked: Option<Window>) -> Vec<Range<i64>> {
        let window_of = |unix_s| Window::containing(unix_s, self.window_s);
        let ends = [i64::MIN].into_iter().chain(self.spans.iter().map(|span| span.seconds.end));
        let last_unix_s = marked.map(|window| self.seconds(window).end);
        let starts = self.spans.iter().map(|span| span.seconds.start).chain(last_unix_s);
        let mut gaps = Vec::new();
        for (start, end) in ends.zip(starts).filter(|(start, end)| start < end) {
            // Before `since_unix_s`, only the windows that have some readings are owed.
            let owed_again = window_of(end).start_unix_s.min(self.since_unix_s).max(start);
            let rest = if start == i64::MIN { start } else { self.seconds(window_of(start - 1)).end };
            gaps.extend(if rest >= owed_again { [start..end, end..end] } else { [start..rest, owed_again..end] });
        }
        gaps.retain(|gap| !gap.is_empty() && self.has_gap(window_of(gap.start)));
        gaps
    }

    pub fn first_unix_s(&self) -> Option<i64> {
        self.spans.first().map(|span| span.seconds.start)
    }

    /// Fills the gaps, or their parts in one window. Returns whether there were any.
    pub fn write_off(&mut self, marked: Option<Window>, only: Option<Window>) -> bool {
        let within = only.map_or(i64::MIN..i64::MAX, |window| self.seconds(window));
        let parts = self.gaps(marked).into_iter().map(|gap| gap.start.max(within.start)..gap.end.min(within.end));
        let parts: Vec<_> = parts.filter(|part| !part.is_empty()).collect();
        parts.iter().for_each(|part| self.add(Span { seconds: part.clone(), silence_s_max: [0; 2] }));
        !parts.is_empty()
    }

    /// For when all input before this time has expired.
    pub fn forget_before(&mut self, unix_s: i64) {
        if self.spans.first().is_some_and(|span| span.seconds.start < unix_s) {
            self.add(Span { seconds: i64::MIN..unix_s, silence_s_max: [0; 2] });
        }
    }

    fn marker_delay_s(&self) -> i64 {
        i64::from(self.window_s) / MARKER_DELAY_DIVISOR
    }

    fn cover(&mut self, seconds: Range<i64>) {
        self.add(Span { seconds, silence_s_max: [self.window_s - 1; 2] });
    }

    fn seconds(&self, window: Window) -> Range<i64> {
        window.start_unix_s..window.start_unix_s.saturating_add(self.window_s.into())
    }
}
