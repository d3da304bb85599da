//! The meters that are ahead of the rest. One may be fast, or only the busiest. The rows that come next tell which.

use std::collections::BTreeMap;

use xorcast_catalog::input::Spans;
use xorcast_model::Patience;

use super::sample::News;
use super::{Series, is_fresh, jitter_ms, lateness_ms, overlap_ms, spans_of};

/// The rows of any more cover nothing.
const LEADERS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Leaders(BTreeMap<u64, Leader>);

struct Leader {
    clock: Clock,
    latest_unix_ms: i64,
    /// Its rows that cover nothing yet.
    withheld: Spans,
    /// It has gone on from here without the others.
    alone_from_unix_ms: i64,
    trial: Option<Trial>,
    /// Only a leap has put its clock in doubt.
    was_right: bool,
    /// The end of the last write in which it came with meters that are in step.
    accompanied_unix_ms: i64,
}

impl Leader {
    /// A sender that takes boxes in turn makes a busy meter leap in every write. Its earlier rows count once it has gone
    /// on alone for as long as it must without leaps.
    fn release_before_leaps(&mut self, needed_ms: i64, silence_ms: i64, covered: &mut Spans) {
        let alone_ms_since = |unix_ms: i64| overlap_ms(&self.withheld, unix_ms.max(self.accompanied_unix_ms), i64::MAX);
        let mut kept = Spans::default();
        for span in self.withheld.iter() {
            if alone_ms_since(span.1) > needed_ms { &mut *covered } else { &mut kept }.add(span, silence_ms);
        }
        self.withheld = kept;
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Clock {
    Fast,
    /// It was fast, and has since been borne out once. An outage would do that too.
    Doubtful,
    Unknown,
    Right,
    /// The others are so rare that it alone moves the front.
    Leading,
}

/// Each other meter's next row says whether the source had really come this far.
struct Trial {
    unix_ms: i64,
    write: u64,
    against: usize,
    in_favour: usize,
}

pub(super) struct Write {
    pub number: u64,
    /// The earliest row of its meters that are in step.
    pub opening_unix_ms: Option<i64>,
    /// The latest such row, and the latest before this write.
    pub edge_unix_ms: i64,
    pub earlier_edge_unix_ms: Option<i64>,
    pub now_unix_ms: i64,
}

impl Leaders {
    pub fn has(&self, meter: u64) -> bool {
        self.0.contains_key(&meter)
    }

    pub fn is_fast(&self, meter: u64) -> bool {
        self.0.get(&meter).is_some_and(|it| it.clock < Clock::Unknown)
    }

    /// Such rows may be the same again, and say nothing new of its clock.
    pub fn repeats_unproven(&self, series: &Series) -> bool {
        self.0.get(&series.meter()).is_some_and(|it| it.clock < Clock::Right && series.last() <= it.latest_unix_ms)
    }

    pub fn forget_future(&mut self, series: &Series, now_unix_ms: i64) {
        if let Some(leader) = self.0.get_mut(&series.meter()).filter(|_| series.last() <= now_unix_ms) {
            leader.latest_unix_ms = leader.latest_unix_ms.min(now_unix_ms);
        }
    }

    pub fn passed(&self) -> Option<i64> {
        self.0.values().filter(|it| it.clock == Clock::Leading).map(|it| it.latest_unix_ms).max()
    }

    /// After an outage, or writes through other boxes, the others have come as far as a fast meter had. A busy one would have
    /// gone on meanwhile, or be in step with them now.
    pub fn void_trials(&mut self, all: &[Series], edge_unix_ms: i64, silence_ms: i64) {
        let first_unix_ms = all.iter().map(Series::first).min();
        for (meter, leader) in self.0.iter_mut().filter(|it| it.1.clock < Clock::Right) {
            let others_unix_ms = || all.iter().filter(|it| it.meter() != *meter).map(Series::first).min();
            let next_unix_ms = match all.binary_search_by_key(meter, Series::meter).map(|place| all[place]) {
                // In a long write a busy one ends after the others, but does not begin after them.
                Ok(own) if Some(own.first() - silence_ms / 4) <= others_unix_ms() => None,
                Ok(own) if own.last() > edge_unix_ms + silence_ms => own.times().find(|&it| it > leader.latest_unix_ms),
                Ok(_) => None,
                Err(_) => first_unix_ms,
            };
            if next_unix_ms > Some(leader.latest_unix_ms + silence_ms)
                && first_unix_ms > Some(leader.latest_unix_ms - silence_ms)
            {
                leader.trial = None;
                // A write that has only its rows shows nothing either way. They wait for the trial of its new ones.
                if others_unix_ms().is_some() {
                    leader.withheld = Spans::default();
                }
            }
        }
    }

    pub fn judge(&mut self, news: &[News], votes_needed: usize, patience: Patience, covered: &mut Spans) {
        for (&meter, leader) in &mut self.0 {
            let Some(trial) = &mut leader.trial else { continue };
            for vote in news.iter().filter(|it| it.meter != meter && it.previous_write <= trial.write) {
                *if vote.unix_ms + jitter_ms(patience) < trial.unix_ms {
                    &mut trial.against
                } else {
                    &mut trial.in_favour
                } += 1;
            }
            leader.clock = match leader.clock {
                _ if trial.against >= votes_needed => Clock::Fast,
                _ if trial.in_favour < votes_needed => continue,
                Clock::Fast => Clock::Doubtful,
                clock => clock.max(Clock::Right),
            };
            (leader.trial, leader.alone_from_unix_ms, leader.was_right) = (None, i64::MAX, false);
            let withheld = std::mem::take(&mut leader.withheld);
            if leader.clock >= Clock::Right {
                covered.join(&withheld, patience.silence_ms());
            }
        }
    }

    pub fn hear(&mut self, series: Series, write: &Write, patience: Patience, covered: &mut Spans) {
        let Write { number: write, opening_unix_ms: opening, edge_unix_ms, earlier_edge_unix_ms, now_unix_ms } = *write;
        let (silence_ms, last) = (patience.silence_ms(), series.last());
        if !self.make_room_for(&series) {
            return;
        }
        let is_repeat = self.repeats_unproven(&series);
        let leader = self.0.entry(series.meter()).or_insert_with(|| Leader {
            clock: match opening.map(|it| series.first() - it) {
                Some(lead_ms) if lead_ms <= silence_ms / 4 => Clock::Right,
                // Its rows are the others', shifted.
                Some(lead_ms) if series.first() < last && (last - edge_unix_ms - lead_ms).abs() < lead_ms / 2 => {
                    Clock::Fast
                }
                _ => Clock::Unknown,
            },
            latest_unix_ms: series.first(),
            withheld: Spans::default(),
            alone_from_unix_ms: if opening.is_none() && Some(series.first() - silence_ms) <= earlier_edge_unix_ms {
                series.first()
            } else {
                last
            },
            trial: None,
            was_right: false,
            accompanied_unix_ms: last,
        });
        let runs = spans_of(series.times(), silence_ms);
        if is_repeat {
            return leader.withheld.join(&runs, silence_ms);
        } else if runs.iter().any(|it| it.0 > leader.latest_unix_ms + silence_ms) {
            // It may have been set wrong.
            leader.was_right |= leader.clock >= Clock::Right;
            (leader.clock, leader.alone_from_unix_ms) = (leader.clock.min(Clock::Unknown), last);
        }
        leader.alone_from_unix_ms = leader.alone_from_unix_ms.min(last);
        leader.latest_unix_ms = leader.latest_unix_ms.max(last);
        if opening.is_some() {
            leader.accompanied_unix_ms = leader.latest_unix_ms;
        }
        leader.trial.take_if(|it| it.against + it.in_favour == 0);
        leader.trial.get_or_insert(Trial { unix_ms: last, write, against: 0, in_favour: 0 });
        leader.withheld.join(&runs, silence_ms);
        let silences = if leader.clock == Clock::Right { 1 } else { 2 };
        let is_alone = last - leader.alone_from_unix_ms > lateness_ms(patience) + silences * silence_ms;
        if is_alone
            && last <= now_unix_ms + silence_ms
            && (leader.clock >= Clock::Unknown || is_fresh(last, now_unix_ms, silence_ms))
        {
            leader.clock = Clock::Leading;
        }
        if leader.clock >= Clock::Right {
            covered.join(&std::mem::take(&mut leader.withheld), silence_ms);
        } else if leader.was_right
            && last <= now_unix_ms + silence_ms
            && leader.trial.as_ref().is_none_or(|it| it.against == 0)
        {
            leader.release_before_leaps(lateness_ms(patience) + silences * silence_ms, silence_ms, covered);
        }
    }

    fn make_room_for(&mut self, series: &Series) -> bool {
        if self.0.len() < LEADERS_MAX || self.0.contains_key(&series.meter()) {
            return true;
        }
        let judged = self.0.iter().filter(|(_, it)| it.trial.is_none());
        judged.min_by_key(|(_, it)| it.latest_unix_ms).map(|it| *it.0).is_some_and(|it| self.0.remove(&it).is_some())
    }
}
