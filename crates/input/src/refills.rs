//! Whether a window has its earlier files back, after they expired or went with a table of the same name.

use xorcast_model::Window;

use crate::Input;
use crate::window::Voucher;

impl Input {
    /// Whether it lacks a file that it had before it expired, and for which no receipt may have been asked: that of a load, or of a stopped source.
    pub fn may_lack_unowed_files(&self, table: &str, window: Window) -> bool {
        self.data(table).is_some_and(|data| {
            let stored = data.windows.get(&window).map(|facts| facts.stored()).unwrap_or_default();
            data.expiries.get(window).is_none_or(|expiry| expiry.known.digest != stored.digest)
                && (data.has_had_loads() || self.lacks_retired_source(table, window))
        })
    }

    /// [`Self::has_met_receipts`], and not for want of any.
    pub fn is_whole_by_receipts(&self, table: &str, window: Window) -> bool {
        let facts = self.data(table).and_then(|data| data.windows.get(&window));
        facts.is_some_and(|it| it.has_voucher(Voucher::Receipt)) && self.has_met_receipts(table, window)
    }
}
