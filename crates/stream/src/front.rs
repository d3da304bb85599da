//! How far a source's own rows have come, and which times they cover. It owns no clock.
//!
//! One wrong clock would close windows, and fill the gap that an outage has left. So a source has passed only what a quorum of
//! its meters has, and a row covers its time only if its meter is in step with those that come with it.

mod leaders;
mod opening;
mod sample;
#[cfg(test)]
mod tests;

use xorcast_catalog::input::{Census, Spans};
use xorcast_model::Patience;
use xorcast_model::writes::Sighting;

use self::leaders::{Leaders, Write};
use self::opening::Opening;
pub(crate) use self::opening::Past;
use self::sample::{PHASES, Sample};

/// A meter stands apart if it is so many times further from the next than most are.
const SPACINGS_MAX: i64 = 20;

#[derive(Default)]
pub(crate) struct Front {
    pub unix_ms: Option<i64>,
    pub past: Past,
    opening: Opening,
    sample: Sample,
    /// It has heard the source for long enough to know all its meters.
    knows_all: bool,
    leaders: Leaders,
    /// The latest row of a meter that was in step.
    edge_unix_ms: Option<i64>,
    covered: Spans,
    /// The last write had only rows of the moment.
    was_live: bool,
    /// How far some rows have lately been ahead of the clock.
    pub lead_ms: i64,
    /// The edge when they last were.
    lead_unix_ms: i64,
}

/// One meter's rows in a write, in order of time.
#[derive(Clone, Copy)]
struct Series<'a>(&'a [Sighting]);

impl Series<'_> {
    fn meter(&self) -> u64 {
        self.0[0].meter
    }

    fn first(&self) -> i64 {
        self.0[0].unix_ms
    }

    fn last(&self) -> i64 {
        self.0[self.0.len() - 1].unix_ms
    }

    fn times(&self) -> impl Iterator<Item = i64> {
        self.0.iter().map(|it| it.unix_ms)
    }
}

impl Front {
    /// Gives the times that the source's rows are now known to cover.
    pub fn observe(&mut self, sightings: &[Sighting], now_unix_ms: i64, patience: Patience, window_s: u32) -> Spans {
        let memory_ms = i64::from(window_s) * 1000 + patience.silence_ms() + lateness_ms(patience);
        let mut rows = sightings.to_vec();
        if self.sample.writes == 0 {
            let all = by_meter(&mut rows);
            if let Some(spans) = self.opening.hold(&all, self.past, now_unix_ms, patience, memory_ms) {
                self.lead_ms = self.lead_ms.max(lead_ms(&all, now_unix_ms));
                return spans;
            }
            rows.extend(std::mem::take(&mut self.opening).rows);
            self.lead_unix_ms = now_unix_ms;
        }
        let spans = self.judge(&by_meter(&mut rows), now_unix_ms, patience, window_s, memory_ms);
        self.knows_all = overlap_ms(&self.covered, i64::MIN, i64::MAX) > memory_ms;
        spans
    }

    pub fn census(&self) -> Option<Census> {
        (self.sample.writes > 0).then(|| Census { meters: self.sample.all_meters(), is_complete: self.knows_all })
    }

    fn judge(&mut self, all: &[Series], now_unix_ms: i64, patience: Patience, window_s: u32, memory_ms: i64) -> Spans {
        let (silence_ms, times) = (patience.silence_ms(), || all.iter().flat_map(Series::times));
        if all.iter().filter(|it| self.sample.forget_future(it, now_unix_ms + silence_ms)).count() > 0 {
            self.edge_unix_ms.take_if(|it| *it > now_unix_ms + silence_ms);
        }
        all.iter().for_each(|it| self.leaders.forget_future(it, now_unix_ms + silence_ms));
        let before = self.sample.passed();
        let news = self.sample.hear(all, self.unix_ms.max(self.edge_unix_ms));
        let window_ms = i64::from(window_s) * 1000;
        let mut edge = self.edge(all, silence_ms);
        let mut heard = self.covered.clone();
        heard.join(&spans_of(times(), silence_ms), silence_ms);
        if self.sample.forget(all, &heard, self.unix_ms.unwrap_or(edge).max(edge), memory_ms) {
            edge = self.edge(all, silence_ms);
        }
        let (ahead, mut others): (Vec<_>, Vec<_>) = all
            .iter()
            .partition(|it| it.last() > edge || self.leaders.is_fast(it.meter()) || self.leaders.repeats_unproven(it));
        self.leave_out_slow_clocks(&mut others, before, patience);
        let mut spans = spans_of(others.iter().flat_map(Series::times), silence_ms);
        let earlier_edge_unix_ms = self.edge_unix_ms.replace(edge);

        self.leaders.void_trials(all, edge, silence_ms);
        self.leaders.judge(&news, self.sample.votes_needed(), patience, &mut spans);
        let opening_unix_ms = others.iter().map(Series::first).min();
        let write = Write {
            number: self.sample.writes,
            opening_unix_ms,
            edge_unix_ms: edge,
            earlier_edge_unix_ms,
            now_unix_ms,
        };
        // One that is in step only with itself may come to lead.
        let far_unix_ms = self.sample.reached().map_or(i64::MAX, |it| it + silence_ms);
        others.retain(|it| it.last() > far_unix_ms || self.leaders.has(it.meter()));
        for series in ahead.into_iter().chain(others) {
            self.leaders.hear(series, &write, patience, &mut spans);
        }
        // A sender that takes boxes in turn shows each only some of its meters. Then the grid's clock bears a write out.
        let is_live = times().all(|it| is_fresh(it, now_unix_ms, silence_ms));
        if std::mem::replace(&mut self.was_live, is_live) && is_live {
            spans.join(&spans_of(times(), silence_ms), silence_ms);
        }
        self.covered.join(&spans, silence_ms);
        self.unix_ms = self.sample.passed().max(self.leaders.passed());
        let lead_ms = lead_ms(all, now_unix_ms);
        if lead_ms >= self.lead_ms || overlap_ms(&heard, self.lead_unix_ms, edge) > 2 * window_ms.max(silence_ms) {
            (self.lead_ms, self.lead_unix_ms) = (lead_ms, edge.min(now_unix_ms));
        }
        spans
    }

    /// How far the meters of a write follow each other, from where the quorum is.
    fn edge(&self, all: &[Series], silence_ms: i64) -> i64 {
        let ends = all.iter().filter(|it| !self.leaders.is_fast(it.meter())).map(Series::last);
        reach(ends.collect(), self.sample.reached().max(self.edge_unix_ms).unwrap_or(i64::MIN), silence_ms)
    }

    /// Late rows count, since they may be those of a gap. A slow clock's are late every time.
    fn leave_out_slow_clocks(&mut self, all: &mut Vec<Series>, before: Option<i64>, patience: Patience) {
        let (silence_ms, reached) = (patience.silence_ms(), self.sample.reached());
        let is_late = |it: &Series| Some(it.last() + jitter_ms(patience)) < before;
        let are_all_late = all.iter().all(is_late);
        if are_all_late && all.len() > PHASES {
            return;
        }
        let mut starts = Vec::from_iter(all.iter().map(|it| -it.first()));
        starts.sort_unstable();
        let Some(&most) = starts.get(starts.len() - sample::quorum(starts.len())) else { return };
        let opening = before.unwrap_or(i64::MAX).min(-reach(starts, most, silence_ms));
        all.retain(|it| {
            let is_behind = Some(it.last() + jitter_ms(patience)) < reached;
            // A busy meter begins before the rare ones too, but it ends with them.
            let lag_ms = silence_ms.min((opening - it.first()) / 2);
            let is_shifted = it.first() < opening && Some(it.last() + lag_ms) < reached && !are_all_late;
            !self.sample.is_slow(it, is_late(it), is_behind, is_shifted)
        });
    }
}

fn by_meter(rows: &mut [Sighting]) -> Vec<Series<'_>> {
    rows.sort_unstable_by_key(|it| (it.meter, it.unix_ms));
    rows.chunk_by(|one, next| one.meter == next.meter).map(Series).collect()
}

fn lead_ms(all: &[Series], now_unix_ms: i64) -> i64 {
    all.iter().map(|it| it.last() - now_unix_ms).fold(0, i64::max)
}

/// The last of `times` to which they lead on from `from`, without a gap. The later half must not stand apart either.
fn reach(mut times: Vec<i64>, from: i64, silence_ms: i64) -> i64 {
    times.sort_unstable();
    let (count, mut reached) = (times.len(), from);
    for (place, &time) in times.iter().enumerate() {
        let spacing_ms = (times[count / 2] - times[count / 4]) / (count as i64 / 4 + 1);
        let step_ms_max = if 2 * place < count { silence_ms } else { silence_ms.min(SPACINGS_MAX * spacing_ms) };
        if time.saturating_sub(reached) > step_ms_max {
            break;
        }
        reached = reached.max(time);
    }
    reached
}

fn spans_of(times: impl Iterator<Item = i64>, silence_ms: i64) -> Spans {
    let (mut times, mut spans) = (Vec::from_iter(times), Spans::default());
    times.sort_unstable();
    for run in times.chunk_by(|earlier, later| later - earlier <= silence_ms) {
        spans.add((run[0], run[run.len() - 1]), silence_ms);
    }
    spans
}

fn overlap_ms(spans: &Spans, from_unix_ms: i64, to_unix_ms: i64) -> i64 {
    spans.iter().map(|(first, last)| (last.min(to_unix_ms) - first.max(from_unix_ms)).max(0)).sum()
}

fn lateness_ms(patience: Patience) -> i64 {
    i64::from(patience.lateness_s.unwrap_or(0)) * 1000
}

/// Rows that are out of order by no more than this show no wrong clock.
fn jitter_ms(patience: Patience) -> i64 {
    lateness_ms(patience).min(patience.silence_ms() / 2)
}

fn is_fresh(unix_ms: i64, now_unix_ms: i64, silence_ms: i64) -> bool {
    (0..=silence_ms / 4).contains(&(now_unix_ms - unix_ms))
}
