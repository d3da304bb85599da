//! An operator's word on what will not come, and on files in doubt.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

use xorcast_model::{ObjectId, SegmentId, Window};

use crate::effect::Note;
use crate::listing::Part;
use crate::shelf::Place;
use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Input, Position, Refusal, Rule, Rules, Source, Verdict, Whom, changed, window_after};

/// Each window is given up in its turn, so older ones are left only after the grid was down.
const OVERDUE_WINDOWS_MAX: usize = 8;

impl TableData {
    /// The files that have such a note in some of these windows, each with those.
    pub fn files_noted(
        &self,
        windows: impl RangeBounds<Window> + Clone,
        is_meant: impl Fn(&Source, &Note) -> bool,
    ) -> Vec<(Place, Vec<Window>)> {
        let (mut noted, mut sources) = (BTreeSet::new(), BTreeSet::new());
        for (&window, facts) in self.windows.range(windows) {
            for (source, _) in facts.notes.keys().filter(|(source, note)| is_meant(source, note)) {
                noted.insert(window);
                sources.insert(source);
            }
        }
        let may_hold = |holder: &Source| {
            sources.contains(holder) || holder.node.is_some_and(|it| sources.contains(&Source::new(it, Source::INGEST)))
        };
        let files = self.files_in(self.blocks_in(noted.iter().copied(), may_hold));
        let files = files.map(|(place, file)| {
            let windows = file.noted(&self.expiries, &is_meant).into_iter().filter(|it| noted.contains(it));
            (place, Vec::from_iter(windows))
        });
        files.filter(|(_, windows)| !windows.is_empty()).collect()
    }

    pub fn not_feeding(&self, whom: &Whom) -> Refusal {
        Refusal::NotFeeding { table: self.table.name.clone(), whom: whom.clone() }
    }

    /// The owed sources that an operator means.
    fn chosen(&self, whom: &Whom) -> Result<Vec<(Source, SourceFacts)>, Refusal> {
        if let Whom::Source(source) = whom {
            // A box that is only presumed to feed stands for all its folders, which a word about one must not give up.
            if self.sources.get(source).ok_or_else(|| self.not_feeding(whom))?.standing == Standing::Presumed {
                return Err(Refusal::Invalid(format!(
                    "{source} has not yet said which sources it has. Leave out the source, to give up all of them"
                )));
            }
        }
        let owed = self.sources.iter().filter(|(source, facts)| whom.covers(source) && facts.is_owed());
        Ok(owed.map(|(source, facts)| (source.clone(), facts.clone())).collect())
    }

    /// Only in place of receipts that have not come. A file that one has left out stays unnamed.
    fn excuse_files(
        &mut self,
        whom: &Whom,
        windows: impl RangeBounds<Window> + Clone,
        rules: Rules,
        now: Position,
    ) -> bool {
        let mut did_excuse = false;
        for (place, mut windows) in
            self.files_noted(windows, |source, note| whom.covers(source) && *note == Note::Unnamed)
        {
            self.shelf.open(place.0);
            let source = self.shelf.files(place.0)[place.1].source.clone();
            windows.retain(|&it| self.voucher(&source, it) != Some(Voucher::Receipt));
            if let Some(&last) = windows.last() {
                self.edit(place, |file, _| match rules.has(Rule::WholeWithdrawals) {
                    true => file.excuse(windows, now),
                    false => file.excused_through = Some(last),
                });
                did_excuse = true;
            }
        }
        did_excuse
    }

    /// Unlike a table's own giving up, an operator's also covers the loads of a source that it names, if that only loads.
    pub fn declare_all_lost(
        &mut self,
        whom: &Whom,
        only: Option<Window>,
        before: Window,
        rules: Rules,
        now: Position,
    ) -> Verdict {
        let verdict = self.declare_lost(whom, only, before, rules, now)?;
        match whom {
            Whom::Source(source) if self.give_up_loads(source, only, before) => changed(true),
            _ => Ok(verdict),
        }
    }

    fn declare_lost(
        &mut self,
        whom: &Whom,
        only: Option<Window>,
        before: Window,
        rules: Rules,
        now: Position,
    ) -> Verdict {
        let expired = only.filter(|&window| rules.has(Rule::WholeWithdrawals) && self.is_expired(window));
        if let Some(window) = expired.filter(|it| !self.windows.contains_key(it) && self.content(*it).totals.rows > 0) {
            return Err(Refusal::Invalid(format!(
                "the input of window {window} has expired, so nothing is owed for it and its result stays as it is. For a new \
                 result, send its files again first"
            )));
        }
        let (untaken, chosen): (Vec<_>, Vec<_>) =
            self.chosen(whom)?.into_iter().partition(|it| it.1.has_untaken_files());
        if let ([(folder, _), ..], []) = (&untaken[..], &chosen[..]) {
            return Err(Refusal::Invalid(format!(
                "the files of {folder} have not been taken, as it may be an archive. If so, run `table stop-feeding` for it. \
                 If a collector writes there, run `table start-feeding --source {}` first",
                folder.name
            )));
        }
        let windows =
            only.map_or((Bound::Unbounded, Bound::Excluded(before)), |it| (Bound::Included(it), Bound::Included(it)));
        let did_excuse = self.excuse_files(whom, windows, rules, now);
        if chosen.is_empty() {
            // A load owes nothing, but a window with a key needs somebody's word that a new export has all its rows.
            if let (Whom::Source(source), Some(window)) = (whom, expired)
                && self.windows.get(&window).is_some_and(|it| it.is_loaded && it.vouchers.get(source).is_none())
            {
                self.window_mut(window).vouchers.insert(source.clone(), Voucher::Operator);
                return changed(true);
            }
            if let Whom::Source(source) = whom
                && rules.has(Rule::WholeWithdrawals)
                && self.coverage.is_none()
                && self.give_up_older_loads(source, only, before, now)
            {
                return changed(true);
            }
            // A stopped source owes nothing, but is among the feeds while its files hold a window back.
            let has_fed = self.sources.iter().any(|(source, it)| whom.covers(source) && it.own_files > 0);
            return if has_fed || did_excuse { changed(did_excuse) } else { Err(self.not_feeding(whom)) };
        }
        let is_awaited = |source: &Source, note: &Note| {
            matches!(note, Note::Awaited { .. }) && chosen.iter().any(|(it, _)| it == source)
        };
        for (place, windows) in self.files_noted(windows, is_awaited) {
            self.edit(place, |file, _| file.struck_off.extend(windows.into_iter().map(|window| (window, now))));
        }
        let is_on_calendar = |window: &Window| window.start_unix_s.checked_rem(self.table.window_s.into()) == Some(0);
        let recorded = only.filter(|it| is_on_calendar(it) || self.windows.contains_key(it));
        for (source, facts) in chosen {
            self.source_mut(&source).stream.iter_mut().for_each(|stream| stream.accept_loss(only, before, rules));
            if let Some(window) = recorded {
                if !self.windows.contains_key(&window) {
                    self.renew(window, true);
                }
                let vouchers = &mut self.window_mut(window).vouchers;
                let voucher = vouchers.get(&source).map_or(Voucher::Operator, Voucher::with_operators_word);
                vouchers.insert(source, voucher);
            } else if only.is_none() {
                self.source_mut(&source).excused_before = facts.excused_before.max(Some(before));
            }
        }
        changed(true)
    }

    /// Those that a standing `declare-lost` would help, in the newest kept windows that start `before` a time.
    fn overdue(&self, before: Window) -> BTreeSet<Whom> {
        let last = window_after(before, -i64::from(self.table.window_s));
        let kept = self.windows.range(..last).rev().take(OVERDUE_WINDOWS_MAX).map(|(&window, _)| window);
        let shortfalls = kept.chain([last]).flat_map(|window| self.wholeness(window, false).shortfalls);
        let owing = shortfalls.filter(|(_, it)| !it.is_undecided && (it.lacks_receipt || it.awaited_files > 0));
        let whom = |source: Source| match source.node {
            Some(node) if self.sources[&source].standing == Standing::Presumed => Whom::Box(node),
            _ => Whom::Source(source),
        };
        owing.map(|(source, _)| whom(source)).collect()
    }

    pub fn give_up(&mut self, before: Window, rules: Rules, now: Position) -> Verdict {
        let overdue = self.overdue(before);
        changed(overdue.iter().filter(|whom| self.declare_lost(whom, None, before, rules, now).is_ok()).count() > 0)
    }

    pub fn stop_feeding(&mut self, whom: &Whom, unix_ms: i64, rules: Rules, now: Position) -> Verdict {
        let chosen = self.chosen(whom)?;
        let begun = Window { start_unix_s: unix_ms / 1000 + 1 };
        if rules.has(Rule::PinnedDoubts) && self.has_spool() {
            self.has_had_spool = Some(true);
        }
        let owed_before = if self.expects_receipts() { begun } else { Window::EARLIEST };
        for (source, _) in &chosen {
            let facts = self.source_mut(source);
            let was_only_presumed = facts.standing == Standing::Presumed && facts.paused_at.is_none();
            facts.was_only_presumed = (was_only_presumed && rules.has(Rule::DeclaredSources)).then_some(true);
            facts.paused_at = Some(now).filter(|_| rules.has(Rule::OwedReceipts) && !facts.is_undecided());
            facts.standing = if facts.is_undecided() { Standing::Archive } else { Standing::Stopped { owed_before } };
            (facts.is_collector, facts.has_held_files, facts.resumed_with) = (false, false, None);
            facts.folder.iter_mut().for_each(|it| it.is_retired = true);
            facts.folders = None;
            facts.stream = facts.stream.take().filter(|_| rules.has(Rule::StreamFronts)).map(|it| it.stopped(unix_ms));
        }
        if let (Whom::Source(own @ Source { name, .. }), true) = (whom, rules.has(Rule::DeclaredSources)) {
            self.source_mut(own).has_held_sources |= name == Source::SPOOL;
        }
        let mut was_holder = false;
        if let Whom::Box(node) = whom {
            self.deny(*node);
            self.source_mut(&Source::new(*node, Source::SPOOL)).is_left_alone =
                rules.has(Rule::DeclaredSources).then_some(true);
            was_holder = self.change_streams(|stream| stream.drop_holder(*node, unix_ms, rules));
        }
        changed(self.excuse_files(whom, .., rules, now) || was_holder || !chosen.is_empty())
    }

    pub fn write_off(
        &mut self,
        segment: SegmentId,
        windows: &BTreeSet<Window>,
        lost: &BTreeSet<ObjectId>,
        rules: Rules,
        now: Position,
    ) -> Verdict {
        let mut did_change = false;
        let is_lost = |part: &Part| {
            part.head.segment == segment
                && windows.contains(&part.window)
                && part.wholes().any(|it| lost.contains(&it.id))
        };
        let blocks = BTreeSet::from_iter(lost.iter().flat_map(|&id| self.shelf.blocks_listing(id)));
        let files = self.files_in(blocks).filter(|(_, file)| file.parts().any(|part| is_lost(&part)));
        for place in Vec::from_iter(files.map(|(place, _)| place)) {
            did_change |= self.edit(place, |file, expiries| {
                let windows = Vec::from_iter(file.live_parts(expiries).filter(is_lost).map(|part| (part.window, now)));
                file.struck_off.extend(windows);
                file.change_parts(
                    |part| is_lost(part) && expiries.is_live(part),
                    |head| (head.ended_at, head.is_written_off) = (Some(now), true),
                )
            });
            if rules.has(Rule::RememberedInput) {
                self.note_lost_refills(place, now);
            }
        }
        changed(did_change)
    }
}

impl Input {
    /// Whether giving up the windows that start `before` a time would change anything.
    pub fn is_overdue(&self, table: &str, before: Window) -> bool {
        self.data(table).is_some_and(|data| !data.overdue(before).is_empty())
    }
}
