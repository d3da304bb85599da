//! A new source owes nothing for the windows that had final results before it was heard of. So no window is final sooner
//! for this, and none stops being so when it runs again. Whatever the source sends of such a window shows that it had begun.

use xorcast_model::Window;

use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Input, Rule, Source, Unvouched};

impl TableData {
    /// Just before it is noted as feeding.
    pub(crate) fn note_beginning(&mut self, source: &Source) {
        let (final_before, facts) = (self.final_before, self.source_mut(source));
        // Earlier versions did not note it.
        let has_fed = facts.standing == Standing::Feeding || facts.receipts.is_some() || facts.paused_at.is_some();
        if !has_fed && facts.own_files == 0 {
            facts.begins_with = facts.begins_with.or(final_before);
        }
    }

    pub(crate) fn has_begun_by(&mut self, source: &Source, window: Option<Window>) {
        let begins_with = self.source_mut(source).begins_with.as_mut();
        begins_with.zip(window).into_iter().for_each(|(it, window)| *it = window.min(*it));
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
        Some(window) < facts.begins_with
            && matches!(facts.standing, Standing::Feeding | Standing::Stopped { .. })
            && facts.stream.as_ref().is_none_or(|it| {
                matches!(it.obstacle(window, self.table.window_s), None | Some(Unvouched::Gap))
                    && !it.may_have_lost_rows_of(window)
            })
            && ((self.has_had_loads() && self.has_word_on_loads(window)) || has_a_receipt())
    }

    /// A lost history may have had earlier rows of any source.
    pub(crate) fn forget_beginnings(&mut self) {
        self.final_before = None;
        let late = self.sources.iter().filter(|(_, facts)| facts.begins_with.is_some());
        for source in Vec::from_iter(late.map(|(source, _)| source.clone())) {
            self.source_mut(&source).begins_with = None;
        }
    }
}

impl Input {
    /// A scheduled job that lacks nothing has pinned the table up to this time.
    pub fn note_final(&mut self, table: &str, end: Window) {
        if self.rules.has(Rule::DeclaredSources)
            && self.data(table).is_some_and(|it| it.final_before < Some(end))
            && let Ok(data) = self.data_mut(table)
        {
            data.final_before = Some(end);
        }
    }
}
