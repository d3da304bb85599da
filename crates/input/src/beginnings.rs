//! A new source owes nothing for the windows that had final results before it was heard of. So no window is final sooner
//! for this, and none stops being so when it runs again. Whatever the source sends of such a window shows that it had begun.

use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Input, Position, Rule, Source, Unvouched};

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Beginning {
    /// The table's last `final_at` when the source was first heard of.
    #[n(0)]
    after: Position,
    /// The earliest window of which it has sent anything.
    #[n(1)]
    first: Option<Window>,
}

impl TableData {
    /// Just before it is noted as feeding.
    pub(crate) fn note_beginning(&mut self, source: &Source) {
        let (final_at, facts) = (self.final_at, self.source_mut(source));
        // Earlier versions did not note it.
        let has_fed = facts.standing == Standing::Feeding || facts.receipts.is_some() || facts.paused_at.is_some();
        if !has_fed && facts.was_source.is_none() && facts.own_files == 0 {
            facts.beginning = facts.beginning.or(final_at.map(|after| Beginning { after, first: None }));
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
            first.is_none_or(|it| window < it)
                && self.windows.get(&window).and_then(|it| it.final_at).is_some_and(|at| at <= after)
        };
        facts.beginning.is_some_and(was_final)
            && matches!(facts.standing, Standing::Feeding | Standing::Stopped { .. })
            && facts.stream.as_ref().is_none_or(|it| {
                matches!(it.obstacle(window, self.table.window_s), None | Some(Unvouched::Gap))
                    && !it.may_have_lost_rows_of(window)
            })
            && ((self.has_had_loads() && self.has_word_on_loads(window)) || has_a_receipt())
    }

    /// A lost history may have had earlier rows of any source.
    pub(crate) fn forget_beginnings(&mut self) {
        self.final_at = None;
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
        let new = data.windows.range(own).filter(|(_, it)| it.has_begun() && it.final_at.is_none());
        for window in Vec::from_iter(new.map(|(&window, _)| window)) {
            let data = self.data_mut(table).expect("it was just read");
            (data.windows[&window].final_at, data.final_at) = (Some(now), Some(now));
        }
    }
}
