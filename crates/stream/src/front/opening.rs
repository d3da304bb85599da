//! The first rows that a box hears may be of any part of a source, such as only its wrong clocks. So they are judged together,
//! once they are of enough of the meters that the log knows the source to have.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_catalog::input::Spans;
use xorcast_model::Patience;
use xorcast_model::writes::Sighting;

use super::sample::{PHASES, quorum};
use super::{Series, is_fresh, lateness_ms, spans_of};

const HELD_ROWS_MAX: usize = (64 << 10) / size_of::<Sighting>();
/// So many writes with gaps between them count as one `silence_seconds` without.
const LEAPS_PER_SILENCE: i64 = 8;

/// What the log knows of the source.
#[derive(Clone, Copy, Default, Encode, Decode)]
pub(crate) struct Past {
    #[n(0)]
    pub meters: u32,
    #[n(1)]
    pub passed_unix_ms: Option<i64>,
}

#[derive(Default)]
pub(super) struct Opening {
    pub rows: Vec<Sighting>,
    /// The furthest that all the meters of a write have come.
    reached_unix_ms: Option<i64>,
    /// How long they have gone on without the others.
    alone_ms: i64,
    was_live: bool,
}

impl Opening {
    /// Gives the times that the write covers meanwhile, or `None` if it ends the opening.
    pub fn hold(
        &mut self,
        all: &[Series],
        past: Past,
        now_unix_ms: i64,
        patience: Patience,
        memory_ms: i64,
    ) -> Option<Spans> {
        let silence_ms = patience.silence_ms();
        let (first, last) = (all.iter().map(Series::first).min()?, all.iter().map(Series::last).min()?);
        let before = self.reached_unix_ms.max(past.passed_unix_ms).unwrap_or(first);
        let step_ms = (last - before).max(0);
        self.reached_unix_ms = self.reached_unix_ms.max(Some(last));
        // A fast clock's rows begin with a leap.
        let goes_on = first <= before + silence_ms;
        self.alone_ms += step_ms.min(silence_ms / if goes_on { 1 } else { LEAPS_PER_SILENCE });
        let is_alone = self.alone_ms > lateness_ms(patience) + 2 * silence_ms || (goes_on && step_ms > memory_ms);

        let times = || all.iter().flat_map(Series::times);
        let is_live = times().all(|it| is_fresh(it, now_unix_ms, silence_ms));
        let keeps_time = std::mem::replace(&mut self.was_live, is_live) && is_live && step_ms > 0;

        let rows = Vec::from_iter(all.iter().flat_map(|it| thinned(it, silence_ms)).take(HELD_ROWS_MAX + 1));
        if is_alone || keeps_time || self.rows.len() + rows.len() > HELD_ROWS_MAX {
            return None;
        }
        let is_fast = BTreeMap::from_iter(
            self.rows.iter().chain(&rows).map(|it| (it.meter, it.unix_ms > now_unix_ms + silence_ms)),
        );
        let (meters, fast) = (is_fast.len(), is_fast.values().filter(|&&it| it).count());
        if 2 * fast <= meters && can_stand_for(meters, past.meters as usize) {
            return None;
        }
        self.rows.extend(rows);
        // Late rows may be those of a gap, if they are more than one clock's.
        let are_many = all.iter().filter(|it| Some(it.last()) <= past.passed_unix_ms).count() > PHASES;
        let is_in_step = |lead_ms: i64| lead_ms <= silence_ms && (are_many || -lead_ms <= silence_ms);
        let is_borne_out = |&it: &i64| {
            past.passed_unix_ms.is_some_and(|passed| is_in_step(it - passed)) || is_fresh(it, now_unix_ms, silence_ms)
        };
        Some(spans_of(times().filter(is_borne_out), silence_ms))
    }
}

/// Neither one clock's phases nor 2% of all the meters must be a quorum of those heard.
fn can_stand_for(heard: usize, all: usize) -> bool {
    quorum(heard) >= quorum(all).min(PHASES + 1) && heard >= all / 3
}

/// Enough of its rows to cover the same times.
fn thinned(series: &Series, silence_ms: i64) -> impl Iterator<Item = Sighting> {
    let mut kept_unix_ms = i64::MIN;
    let needed = series.0.iter().enumerate().filter(move |(place, row)| {
        let is_needed = series.0.get(place + 1).is_none_or(|next| next.unix_ms - silence_ms > kept_unix_ms);
        kept_unix_ms = if is_needed { row.unix_ms } else { kept_unix_ms };
        is_needed
    });
    needed.map(|(_, row)| *row)
}
