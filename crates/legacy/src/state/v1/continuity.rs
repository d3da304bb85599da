//! Which stretches of time a box's readings covered. A window with a gap in them waited for that box.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::Window;

use super::doubts::Doubts;
use super::seconds::Seconds;

/// Past this, the oldest is forgotten, which leaves a gap in its place.
const SPANS_MAX: usize = 256;
/// A window's marker is written up to this share of its length after the close.
const MARKER_DELAY_DIVISOR: i64 = 15;
/// A collector's clock may be 2 s ahead, and the second that has begun counts too.
const LEAD_S_MAX: i64 = 3;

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
pub(super) struct Continuity<D = Option<Doubts>> {
    window_s: u32,
    life: u64,
    /// Every window from this time on is owed whole. An earlier one is, once the box has delivered any of it.
    since_unix_s: i64,
    /// In order, and no two can be joined.
    spans: Vec<Span>,
    /// Only 0.2.0's rule sets this: the spool was last replaced during these seconds, so markers do not cover them.
    replaced: Range<i64>,
    /// `None` under 0.2.0's rule. Snapshots before version 3 have them apart, and `()` here.
    pub doubts: D,
}

impl Continuity<()> {
    pub fn with(self, doubts: Option<Doubts>) -> Continuity {
        let Self { window_s, life, since_unix_s, spans, replaced, .. } = self;
        Continuity { window_s, life, since_unix_s, spans, replaced, doubts }
    }
}

impl Continuity {
    /// `marked` is what the box had marked before its spans were recorded. It is trusted until now.
    pub fn new(window_s: u32, life: u64, marked: Option<Window>, now_unix_s: i64) -> Self {
        let since_unix_s = Window::containing(now_unix_s, window_s).start_unix_s;
        let mut this = Self { window_s, life, since_unix_s, spans: Vec::new(), replaced: 0..0, doubts: None };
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
        match self.doubts {
            Some(_) => self.note_loss(marked, now_unix_s),
            None => self.note_loss_as_0_2_0(marked.map(|window| self.seconds(window).end), now_unix_s),
        }
        true
    }

    /// The spool may have held readings from after its last mark, and any that were to fill a gap before it.
    fn note_loss(&mut self, marked: Option<Window>, now_unix_s: i64) {
        let first_unmarked_unix_s = marked.map(|window| self.seconds(window).end);
        self.owe_from(first_unmarked_unix_s.or(self.first_unix_s()).unwrap_or(self.since_unix_s));
        let end = now_unix_s.saturating_add(self.marker_delay_s().max(LEAD_S_MAX));
        let mut unvouched = self.gaps(marked);
        unvouched.push(first_unmarked_unix_s.unwrap_or(i64::MIN)..end);
        self.with_doubts(|doubts| doubts.note_loss(unvouched));
    }

    /// It misses a loss between two spans that have already joined.
    fn note_loss_as_0_2_0(&mut self, first_unmarked_unix_s: Option<i64>, now_unix_s: i64) {
        let first_unix_s = first_unmarked_unix_s.or(self.spans.last().map(|span| span.seconds.end));
        let first_unix_s = first_unix_s.unwrap_or(self.since_unix_s);
        self.owe_from(first_unix_s);
        self.replaced = first_unix_s..now_unix_s.saturating_add(self.marker_delay_s());
        self.spans.iter_mut().for_each(|span| span.silence_s_max[1] = 0);
    }

    fn owe_from(&mut self, unix_s: i64) {
        self.since_unix_s = self.since_unix_s.min(unix_s);
        // So that what follows does not pass for the time before the box's first reading.
        if self.spans.is_empty() {
            self.cover(unix_s..unix_s);
        }
    }

    pub fn note_mark(&mut self, through: Window) {
        if through != Window::EARLIEST {
            self.since_unix_s = self.since_unix_s.min(through.start_unix_s);
            let end_unix_s = self.seconds(through).end;
            self.with_doubts(|doubts| doubts.note_mark(end_unix_s));
        }
    }

    /// The collector's word that it has delivered all of this window.
    pub fn note_marker(&mut self, window: Window) {
        let Range { start, end } = self.seconds(window);
        self.with_doubts(|doubts| doubts.vouch_for(start..end));
        for part in [start..end.min(self.replaced.start), start.max(self.replaced.end)..end] {
            if !part.is_empty() {
                self.cover(part);
            }
        }
    }

    /// These seconds have been listed, given up, or have expired.
    pub fn add(&mut self, span: Span) {
        self.with_doubts(|doubts| doubts.clear(span.seconds.clone()));
        self.join(span);
    }

    fn join(&mut self, mut span: Span) {
        let place = self.spans.partition_point(|it| it.seconds.start <= span.seconds.start);
        // What fills only part of a loss must not pass the rest off as an ordinary silence.
        let follows_loss = self.spans[..place].last().is_some_and(|before| before.silence_s_max[1] == 0);
        let replaced_unix_s = self.replaced.end.saturating_sub(self.marker_delay_s());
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
                span.seconds.start.saturating_sub(ordinary_s) > start
                    || span.seconds.end < end
                    || self.doubted(start..end).next().is_some()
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
        if self.doubts.is_none() {
            return gaps;
        }
        gaps.extend(self.spans.iter().flat_map(|span| self.doubted(span.seconds.clone())));
        Seconds::from_iter(gaps).iter().cloned().collect()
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

    fn doubted(&self, bounds: Range<i64>) -> impl Iterator<Item = Range<i64>> {
        self.doubts.iter().flat_map(move |doubts| doubts.doubted.within(bounds.clone()))
    }

    fn with_doubts(&mut self, change: impl FnOnce(&mut Doubts)) {
        self.doubts.as_mut().map(change);
    }

    fn marker_delay_s(&self) -> i64 {
        i64::from(self.window_s) / MARKER_DELAY_DIVISOR
    }

    fn cover(&mut self, seconds: Range<i64>) {
        self.join(Span { seconds, silence_s_max: [self.window_s - 1; 2] });
    }

    fn seconds(&self, window: Window) -> Range<i64> {
        window.start_unix_s..window.start_unix_s.saturating_add(self.window_s.into())
    }
}
