//! An operator's word that loads will not come.

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::table::TableData;
use crate::window::Voucher;
use crate::{Position, Source};

/// A word on all windows that start `before` a time. It holds only for what was missing then.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(crate) struct LostLoads {
    #[n(0)]
    before: Window,
    #[n(1)]
    at: Position,
    /// The first and the last window that had been loaded.
    #[n(2)]
    loaded: Option<(Window, Window)>,
}

impl TableData {
    /// For one window, or for any that starts `before` a time.
    pub fn give_up_older_loads(
        &mut self,
        source: &Source,
        only: Option<Window>,
        before: Window,
        now: Position,
    ) -> bool {
        let has_loaded = source.node.is_none() && self.sources.get(source).is_some_and(|it| it.own_files > 0);
        let is_missing = |window: Window| {
            window == Window::containing(window.start_unix_s, self.table.window_s) && !self.seems_loaded(window)
        };
        if !has_loaded || !self.has_had_older_loads() || !only.is_none_or(is_missing) {
            return false;
        }
        let kept = self.windows.iter().filter(|it| it.1.is_loaded).map(|it| *it.0);
        let loaded = kept.chain(self.expiries.0.keys().copied()).minmax().into_option();
        self.revive_results(self.windows.keys().copied().collect());
        let word = self.loaders.get_or_insert_default().entry(source.clone()).or_default();
        match only {
            None => {
                *word = Some(LostLoads { before: word.map_or(before, |it| it.before.max(before)), at: now, loaded })
            }
            Some(window) => {
                self.renew(window, true);
                self.window_mut(window).vouchers.insert(source.clone(), Voucher::Operator);
            }
        }
        true
    }

    pub fn loads_given_up_before(&self) -> impl Iterator<Item = Window> {
        self.loaders.iter().flat_map(|it| it.values().flatten()).map(|word| word.before)
    }

    /// The sources whose loads the window does without.
    pub fn older_given_up_loaders(&self, window: Window) -> impl Iterator<Item = &Source> {
        let loaders = self.loaders.iter().flatten().filter(move |&(source, word)| {
            self.seems_left_to_loads(window)
                && (self.voucher(source, window) == Some(Voucher::Operator)
                    || word.is_some_and(|it| self.was_meant(window, it)))
                && !self.seems_loaded(window)
        });
        loaders.map(|(source, _)| source)
    }

    /// Not if a later withdrawal has left it in a gap, or if it follows a load that has since made the history longer.
    fn was_meant(&self, window: Window, LostLoads { before, at, loaded }: LostLoads) -> bool {
        let is_new = |start: Window| loaded.is_none_or(|(first, last)| !(first..=last).contains(&start));
        let was_emptied = |end| !self.load_stands(end) && self.has_withdrawal_since(end, at);
        window < before
            && !self.loaded_before(window).next().is_some_and(is_new)
            && !self.loaded_around(window).any(was_emptied)
    }
}
