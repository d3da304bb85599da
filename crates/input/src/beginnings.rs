//! A new source owes nothing for the windows that had final results before it was heard of. So no window is final sooner
//! for this, and none stops being so when it runs again. Whatever the source sends of such a window shows that it had begun.

use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::times::{Times, time_of};
use crate::window::Voucher;
use crate::{Input, Position, Rule, Source, starts};

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Beginning {
    /// The table's last `final_at` when the source was first heard of.
    #[n(0)]
    after: Position,
    /// The earliest window of which it has sent anything.
    #[n(1)]
    first: Option<Window>,
}

/// Times that loads vouch for and that have had final results. Their empty windows have no record to say so.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct FinalTimes {
    #[n(0)]
    pub times: Times,
    /// When the last of them became final.
    #[n(1)]
    at: Position,
    /// A source has begun since, so later ones go into another.
    #[n(2)]
    is_closed: bool,
}

impl TableData {
    /// Just before it is noted as feeding.
    pub(crate) fn note_beginning(&mut self, source: &Source) {
        let (final_at, facts) = (self.final_at, self.source_mut(source));
        // Earlier versions did not note it.
        let has_fed = facts.standing == Standing::Feeding || facts.receipts.is_some() || facts.paused_at.is_some();
        if !has_fed && facts.was_source.is_none() && facts.own_files == 0 && facts.beginning.is_none() {
            facts.beginning = final_at.map(|after| Beginning { after, first: None });
            let finals = self.coverage.iter_mut().flat_map(|it| &mut it.finals);
            finals.filter_map(|it| it.last_mut()).for_each(|it| it.is_closed = true);
        }
    }

    pub(crate) fn has_begun_by(&mut self, source: &Source, window: Option<Window>) {
        if let Some(it) = &mut self.source_mut(source).beginning {
            it.first = it.first.into_iter().chain(window).min();
        }
    }

    /// Somebody else must answer for the window, so a source that has taken the place of all others owes it. And a stream's
    /// box may hold rows of it, or have lost some.
    pub(crate) fn is_before_beginning(&self, facts: &SourceFacts, window: Window) -> bool {
        let has_a_receipt = || {
            self.windows.get(&window).is_some_and(|it| !it.vouchers.is_empty())
                && self
                    .sources
                    .iter()
                    .any(|(source, it)| it.is_owed() && self.voucher(source, window) == Some(Voucher::Receipt))
        };
        let was_final = |Beginning { after, first }| {
            let mut loaded = self.coverage.iter().flat_map(|it| it.finals.iter().flatten());
            first.is_none_or(|it| window < it)
                && (self.windows.get(&window).and_then(|it| it.final_at).is_some_and(|at| at <= after)
                    || (loaded.any(|it| it.at <= after && it.times.contains(&window))
                        && !self.has_ever_expired(window)))
        };
        facts.beginning.is_some_and(was_final)
            && matches!(facts.standing, Standing::Feeding | Standing::Stopped { .. })
            && facts.stream.as_ref().is_none_or(|it| it.has_nothing_more_of(window, self.table.window_s))
            && ((self.has_had_loads() && self.has_word_on_loads(window)) || has_a_receipt())
    }

    fn note_final_beside_loads(&mut self, own: Range<Window>, now: Position) {
        let window_s = self.table.window_s;
        for window in starts(self.first_window_from(own.start), own.end, &own, window_s) {
            let time = [time_of(window, window_s)];
            if self.has_word_on_loads(window) {
                let finals = self.coverage_mut().finals.get_or_insert_default();
                if finals.iter().all(|it| !it.times.contains(&window)) {
                    let mut last = finals.pop_if(|it| !it.is_closed).unwrap_or_default();
                    last.times.add(time);
                    finals.push(FinalTimes { at: now, ..last });
                    self.final_at = Some(now);
                }
            } else if self.has_rows(window) && self.first_receipt().is_none() {
                self.coverage_mut().collected.get_or_insert_default().add(time);
            }
        }
    }

    /// A lost history may have had earlier rows of any source.
    pub(crate) fn forget_beginnings(&mut self) {
        self.final_at = None;
        self.coverage.iter_mut().for_each(|it| it.finals = None);
        let finals = self.windows.iter().filter(|(_, facts)| facts.final_at.is_some());
        for window in Vec::from_iter(finals.map(|(&window, _)| window)) {
            self.windows[&window].final_at = None;
        }
        let late = self.sources.iter().filter(|(_, facts)| facts.beginning.is_some());
        for source in Vec::from_iter(late.map(|(source, _)| source.clone())) {
            self.source_mut(&source).beginning = None;
        }
    }
}

impl Input {
    /// A scheduled job for this time has been pinned, and lacks nothing.
    pub fn note_final(&mut self, table: &str, own: Range<Window>, now: Position) {
        let Some(data) = self.data(table).filter(|_| self.rules.has(Rule::DeclaredSources)) else { return };
        let has_loads = data.coverage.is_some() && self.rules.has(Rule::PinnedDoubts);
        let new = data.windows.range(own.clone()).filter(|(_, it)| it.has_begun() && it.final_at.is_none());
        for window in Vec::from_iter(new.map(|(&window, _)| window)) {
            let data = self.data_mut(table).expect("it was just read");
            (data.windows[&window].final_at, data.final_at) = (Some(now), Some(now));
        }
        if has_loads {
            self.data_mut(table).expect("it was just read").note_final_beside_loads(own, now);
        }
    }
}
