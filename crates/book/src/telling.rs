//! What a schedule's feed says of a result: how it compares with its input, and that it is outdated while a table behind it
//! is unconfirmed. That can reach every result of years, so the log tells it over many entries.

use std::collections::BTreeSet;

use xorcast_input::Rule;
use xorcast_model::Window;

use crate::ranges::LATEST;
use crate::result_tables::results_table;
use crate::series::Entry;
use crate::{Job, Standing, State};

impl State {
    /// Says whether it stands otherwise than it did, be its tables confirmed or not.
    pub(crate) fn tell_standing(&mut self, name: &str, window: Window, result: &Job, standing: Standing) -> bool {
        // A follower could never again fetch the rows of one that has expired.
        let is_doubted = standing == Standing::Current
            && self.rules().has(Rule::OrderedRecovery)
            && !self.has_expired(name, window)
            && self.awaits_confirmation(result);
        let (at, series) = (self.position, self.series_mut(name));
        let slot = series.slots.get_or_default(window);
        let (is_news, earlier) = (slot.told != standing, slot.told_before_doubt.unwrap_or(slot.told));
        let has_other_doubt = slot.told_before_doubt.is_some() != is_doubted;
        (slot.told, slot.told_before_doubt) = (standing, is_doubted.then_some(earlier));
        if is_news || has_other_doubt {
            series.tell(Entry {
                at,
                job: result.pin.position,
                standing: Some(if is_doubted { Standing::Outdated } else { standing }),
                is_of_confirmation: (!is_news && earlier == Standing::Current).then_some(true),
            });
        }
        is_news
    }

    /// After these tables have become unconfirmed, or been confirmed.
    pub(crate) fn begin_retelling(&mut self, tables: &BTreeSet<String>) {
        let is_reached = |name: &&String| !self.tables_behind([&results_table(name)]).is_disjoint(tables);
        let names = self.series.keys().filter(|_| self.rules().has(Rule::OrderedRecovery)).filter(is_reached);
        for name in Vec::from_iter(names.cloned()) {
            self.series_mut(&name).retells_before = Some(LATEST);
        }
    }

    /// Newest first, as far as this entry's allowance goes.
    pub(crate) fn resume_retelling(&mut self) {
        let names = self.series.iter().filter(|(_, it)| it.retells_before.is_some()).map(|(name, _)| name.clone());
        for name in Vec::from_iter(names) {
            let weight = self.weight_of_a_result(&name);
            while self.allowance != Some(0)
                && let Some(end) = self.series[&name].retells_before
            {
                let next = self.series[&name].slots_in(Window::EARLIEST..end).next_back();
                let next = next.map(|(window, slot)| (window, slot.told, slot.told_before_doubt.is_some()));
                self.series_mut(&name).retells_before = next.map(|it| it.0);
                let Some((window, told, was_doubted)) = next else { break };
                let may_change = was_doubted || (told == Standing::Current && !self.has_expired(&name, window));
                self.allowance = self.allowance.map(|left| left.saturating_sub(if may_change { weight } else { 1 }));
                if may_change && let Some(result) = self.result(&name, window).map(|it| it.into_owned()) {
                    self.tell_standing(&name, window, &result, told);
                }
            }
        }
    }
}
