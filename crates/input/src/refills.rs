//! Whether a window has its earlier files back, after they expired or went with a table of the same name.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::Window;

use crate::effect::Note;
use crate::file::FileFacts;
use crate::listing::Part;
use crate::shelf::Place;
use crate::table::TableData;
use crate::window::{Voucher, WindowFacts};
use crate::{Input, Position, Reading, Rule, Rules};

impl FileFacts {
    pub fn has_come_both_ways(&self) -> bool {
        !self.listings.iter().map(|it| it.head.is_by_time).all_equal()
    }
}

impl WindowFacts {
    pub fn is_all_named(&self) -> bool {
        self.has_had_strays.is_none()
            && !self.notes.keys().any(|(_, note)| matches!(note, Note::Unnamed | Note::Excused))
    }
}

impl TableData {
    /// Results still hold a push that has expired. They are wrong once some of its rows count in another window, by their times.
    pub fn take_back_moved_pushes(&mut self, place @ Place(id, index): Place, now: Position) {
        if !self.shelf.files_mut(id)[index].has_come_both_ways() {
            return;
        }
        let is_open = |it| !self.has_ever_expired(it) || self.windows.get(&it).is_some_and(|it| it.is_called_refilled);
        let file = self.file_at(place);
        let counting = file.live_parts(&self.expiries).filter(|it| it.head.is_by_time && it.rows > 0);
        let windows = Vec::from_iter(counting.map(|it| it.window).filter(|&it| is_open(it)));
        self.edit(place, |edited, expiries| {
            let is_past_push =
                |it: &Part| !it.head.is_by_time && it.head.added_at > file.table && !expiries.is_live(it);
            edited.take_back(|it| is_past_push(it) && windows.iter().any(|&window| window != it.window), now, now)
        });
    }

    /// Whether it lacks a file that it had before it expired, and which its receipts need not name: that of a load, of
    /// a stopped source, or of another window's receipt.
    pub fn may_lack_unowed_files(&self, window: Window) -> bool {
        let stored = self.windows.get(&window).map(|facts| facts.stored()).unwrap_or_default();
        let expiry = self.expiries.get(window);
        let was_all_named = expiry.is_some_and(|it| it.was_all_named == Some(true));
        expiry.is_none_or(|it| it.known.digest != stored.digest || it.was_refilled_short.is_some())
            && (!was_all_named || self.has_had_loads() || self.lacks_retired_source(window))
    }

    /// When it expired, if it has been filled again without a file that it had, or got meanwhile. An earlier job may have
    /// read just what it has now, and yet lacks that file.
    pub fn refilled_short_since(&self, window: Window) -> Option<Position> {
        let expiry = self.expiries.get(window)?;
        let expired_at = *expiry.at.last()?;
        let is_short = |facts: &WindowFacts| {
            let written_off = self.losses.get(&window).map_or(0, |it| it.refilled_rows_lost_since(expired_at));
            let lacking = expiry.known.totals.rows.saturating_sub(facts.stored().totals.rows + written_off);
            // A forgotten file that comes again is known twice.
            lacking > expiry.rows.filter(|_| expiry.forgotten.is_some()).unwrap_or(0)
        };
        let is_short = self.windows.get(&window).is_some_and(|it| is_short(it)) && !self.is_expired(window);
        is_short.then_some(expired_at).max(expiry.short_since)
    }

    /// Marks the windows in which this file counts by another window's receipt.
    pub fn note_strays(&mut self, Place(id, index): Place, rules: Rules) {
        let file = &self.shelf.files_mut(id)[index];
        if rules.has(Rule::KnownResends) && file.named_through.is_some() {
            let named = file.live_parts(&self.expiries).filter(|it| it.rows > 0 && file.is_named_in(it.window));
            let claimed = BTreeSet::from_iter(file.claims.iter().map(|it| it.window));
            for window in Vec::from_iter(named.map(|it| it.window).filter(|it| !claimed.contains(it))) {
                self.window_mut(window).has_had_strays = Some(true);
            }
        }
    }
}

impl Input {
    pub(crate) fn precedes_a_short_refill(&self, table: &str, reading: &Reading, windows: &BTreeSet<Window>) -> bool {
        let data =
            self.data(table).filter(|it| it.table.created_at == reading.table && self.rules.has(Rule::RememberedInput));
        data.is_some_and(|data| windows.iter().any(|&it| data.refilled_short_since(it) > Some(reading.position)))
    }

    pub fn may_lack_unowed_files(&self, table: &str, window: Window) -> bool {
        self.data(table).is_some_and(|data| data.may_lack_unowed_files(window))
    }

    pub fn last_expired_at(&self, table: &str, window: Window) -> Option<Position> {
        self.data(table)?.expiries.get(window)?.at.last().copied()
    }

    /// [`Self::has_met_receipts`], and not for want of any.
    pub fn is_whole_by_receipts(&self, table: &str, window: Window) -> bool {
        let facts = self.data(table).and_then(|data| data.windows.get(&window));
        facts.is_some_and(|it| it.has_voucher(Voucher::Receipt)) && self.has_met_receipts(table, window)
    }
}
