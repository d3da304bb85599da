//! What a job reads of a table, and what has become of that since. Only the list of its files looks at any.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Grid, NodeId, SegmentId, Window};

use crate::listing::{Part, join};
use crate::shelf::{BlockId, hint_of_push};
use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::SegmentPart;
use crate::{
    Content, File, Files, Input, LeftOut, ListedFile, Manifest, PAGE_ITEMS_MAX, Position, Refusal, Rule, Source,
    TableId, Totals,
};

/// Some windows of a table, less what is left out, as they were at a position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Reading {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub position: Position,
    #[n(2)]
    pub read: Content,
    /// With the rows that were left out or had expired.
    #[n(3)]
    pub rows_known: u64,
    #[n(4)]
    pub set_aside_rows: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SincePin {
    /// Its windows have just the content that it read, but for what it left out.
    pub is_current: bool,
    /// Acknowledged for its windows since.
    pub later_rows: u64,
    pub has_withdrawn_input: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowState {
    /// Expiry does not change it.
    pub content: Content,
    pub stored: Totals,
    /// It has expired, or went in a forced recovery, and has not been filled again.
    pub is_expired: bool,
    pub was_refilled: bool,
    /// Since it last expired. They may have been withdrawn.
    pub has_files: bool,
    /// By some receipt, or by an operator.
    pub is_vouched_for: bool,
    /// When a listing last began or ended.
    pub changed_at: Position,
    /// When rows were last withdrawn, by an operator or because their file was read otherwise.
    pub withdrawn_at: Position,
}

type Segments = BTreeSet<SegmentId>;

impl TableData {
    pub fn content(&self, window: Window) -> Content {
        match self.expiries.get(window).filter(|_| self.is_expired(window)) {
            Some(expiry) => expiry.known,
            None => self.windows.get(&window).map(|facts| facts.stored()).unwrap_or_default(),
        }
    }

    fn withdrawn_at(&self, window: Window) -> Position {
        let Some(losses) = self.losses.get(&window) else { return 0 };
        losses.removals.keys().filter_map(|it| it.withdrawn_at).fold(losses.withdrawn_at, Position::max)
    }

    /// What a window had when an earlier table of this name was dropped, unless rows were withdrawn since.
    fn former_content(&self, table: TableId, window: Window) -> Option<Content> {
        let &(dropped_at, digest) = self.former_digests.get(&(table, window))?;
        (self.withdrawn_at(window) < dropped_at).then_some(Content { digest, ..Content::default() })
    }

    fn segments(&self, windows: &BTreeSet<Window>) -> impl Iterator<Item = (&SegmentId, &SegmentPart)> {
        let kept = windows.iter().filter_map(|window| self.windows.get(window));
        kept.flat_map(|facts| &facts.segments).map(|(segment, part)| (segment, &**part))
    }

    /// A segment that is left out may be dark, and its manifests out of reach.
    fn blocks_outside(&self, windows: &BTreeSet<Window>, left_out: &Segments) -> BTreeSet<BlockId> {
        let (blocks, missed) = crate::needed_by(|| self.blocks_in(windows.iter().copied(), |_| true));
        missed.iter().filter(|it| !it.segments.iter().all(|it| left_out.contains(it))).for_each(Manifest::miss);
        blocks
    }

    pub fn pushed_file(&self, window: Window, source: &Source, name: &str) -> Option<File> {
        let blocks = self.shelf.blocks_of_holders(hint_of_push(window, name), |it| *it == source.holder());
        self.files_in(blocks.map(|(id, _)| id)).find_map(|(_, file)| {
            let part = file.live_parts(&self.expiries).find(|part| part.window == window && part.head.name == name)?;
            Some(part.file(file.blake3))
        })
    }
}

impl Input {
    pub fn window(&self, table: &str, window: Window) -> WindowState {
        let Some(data) = self.data(table) else { return WindowState::default() };
        let (facts, is_expired) = (data.windows.get(&window), data.is_expired(window));
        let changed_at = facts.map_or(0, |facts| facts.changed_at);
        let mut owed = data.sources.values().filter(|it| data.is_owed_for(it, window)).peekable();
        let is_left_to_loads = match self.rules.has(Rule::PinnedDoubts) {
            true => data.has_had_loads() && owed.peek().is_none() && data.has_word_on_loads(window),
            false => self.rules.has(Rule::LoadSpans) && data.is_covered(window),
        };
        WindowState {
            content: data.content(window),
            stored: facts.map(|facts| facts.stored().totals).unwrap_or_default(),
            is_expired: is_expired || data.is_lost(window),
            was_refilled: !is_expired && data.has_ever_expired(window),
            has_files: changed_at > 0,
            is_vouched_for: facts.is_some_and(|facts| !facts.vouchers.is_empty())
                || (changed_at == 0 && !is_expired && is_left_to_loads)
                || (owed.peek().is_some() && owed.all(|it| Some(window) < it.excused_before)),
            changed_at,
            withdrawn_at: data.withdrawn_at(window),
        }
    }

    /// Those that have files in these windows.
    pub fn boxes_with_files(&self, table: &str, windows: Range<Window>) -> BTreeSet<NodeId> {
        let kept = self.data(table).into_iter().flat_map(|data| data.windows.range(windows.clone()));
        kept.flat_map(|(_, facts)| facts.segments.values()).flat_map(|it| it.files_by_box.keys().copied()).collect()
    }

    /// The segments that have files in these windows from a box which may deliver more. One stream may come through any box.
    /// A file that was written off still shows that its segment has meters.
    pub fn feeding_segments(&self, grid: &Grid, table: &str, windows: Range<Window>) -> BTreeSet<SegmentId> {
        let (Some(data), mut found) = (self.data(table), BTreeSet::new()) else { return [].into() };
        let boxes = |is_meant: fn(&SourceFacts) -> bool| {
            BTreeSet::from_iter(data.sources.iter().filter(|it| is_meant(it.1)).filter_map(|it| data.box_of(it.0)))
        };
        let owing = boxes(|it| it.is_owed() && it.standing != Standing::Presumed);
        let stopped = boxes(|it| matches!(it.standing, Standing::Stopped { .. }) && it.standing != Standing::ABSENT);
        let has_stream = data.sources.iter().any(|(source, it)| source.node.is_none() && it.is_owed());
        let may_deliver = |node| owing.contains(&node) || (has_stream && !stopped.contains(&node));
        for (segment, part) in data.windows.range(windows.clone()).flat_map(|it| &it.1.segments) {
            let is_new = !found.contains(segment) && part.files_by_box.keys().copied().any(may_deliver);
            found.extend(is_new.then_some(*segment));
        }
        let losses = data.losses.range(windows).filter(|it| !data.is_expired(*it.0)).flat_map(|it| it.1.write_offs());
        let bereft = BTreeSet::from_iter(losses.map(|it| it.0.segment));
        found.extend(bereft.into_iter().filter(|&it| grid.nodes_on(it).any(may_deliver)));
        found
    }

    /// Those of some segments that have files in a window.
    pub fn boxes_on(&self, table: &str, window: Window, segments: &Segments) -> BTreeSet<NodeId> {
        let facts = self.data(table).and_then(|data| data.windows.get(&window));
        segments
            .iter()
            .filter_map(|it| facts?.segments.get(it))
            .flat_map(|it| it.files_by_box.keys().copied())
            .collect()
    }

    pub fn read<'a>(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        left_out: impl Into<LeftOut<'a>>,
        now: Position,
    ) -> Result<Reading, Refusal> {
        let data = self.data(table).ok_or_else(|| Refusal::NoTable(table.to_owned()))?;
        let left_out = left_out.into();
        let parts = || data.segments(windows).filter(|it| !left_out.segments.contains(it.0)).map(|(_, part)| part);
        let mut read: Content = parts().map(|part| part.content).sum();
        let is_kept = |file: &&ListedFile| data.expiries.after(file.window, file.added_at).is_none();
        read -= data.still_left_out(windows, left_out).filter(is_kept).map(|file| file.content).sum();
        // A file with rows in several of the windows counts once.
        let set_aside = parts().flat_map(|part| &part.set_aside_rows);
        let set_aside = set_aside.filter(|(previous, _)| previous.is_none_or(|it| !windows.contains(&it)));
        let set_aside = set_aside.map(|(_, &rows)| rows);
        // Once a file's earlier window has expired and been filled again, one of its terms is negative.
        let set_aside_rows = match self.rules().has(Rule::SetAsideCounts) {
            true => set_aside.fold(0, u64::wrapping_add).cast_signed().max(0).cast_unsigned(),
            false => set_aside.fold(0, u64::saturating_add),
        };
        Ok(Reading {
            table: data.table.created_at,
            position: now,
            read,
            rows_known: windows.iter().map(|&window| data.content(window)).sum::<Content>().totals.rows,
            set_aside_rows: set_aside_rows.saturating_add(data.skipped_rows(windows)),
        })
    }

    pub fn since_pin<'a>(
        &self,
        table: &str,
        reading: &Reading,
        windows: &BTreeSet<Window>,
        left_out: impl Into<LeftOut<'a>>,
    ) -> SincePin {
        let Some(data) = self.legacies.get(table).or(self.tables.get(table)) else { return SincePin::default() };
        let (pin, is_same_table) = (reading.position, reading.table == data.table.created_at);
        let mut content: Content = windows.iter().map(|&window| data.content(window)).sum();
        let rows = content.totals.rows;
        let left_out = left_out.into();
        data.segments(windows).filter(|it| left_out.segments.contains(it.0)).for_each(|(_, it)| content -= it.content);
        // A log that has lost the job's pin may have lost the newest of the files that it left out.
        let has_lost_pin =
            self.rules.has(Rule::RememberedInput) && windows.iter().any(|&it| self.has_lost_pin(table, it, pin));
        for file in data.still_left_out(windows, left_out).filter(|_| is_same_table).sorted_by_key(|it| it.added_at) {
            if !(has_lost_pin && content.digest == reading.read.digest) {
                content -= file.content;
            }
        }

        let (mut removed_rows, mut holds, mut may_hold_unseen) = (0_u64, false, false);
        for (&window, losses) in windows.iter().filter_map(|window| data.losses.get_key_value(window)) {
            for (removal, &count) in losses.removals.iter().filter(|(removal, _)| removal.counted_at(pin)) {
                removed_rows = removed_rows.saturating_add(removal.rows.saturating_mul(count));
                holds |= removal.withdrawn_at.is_some() && !left_out.has_removed(window, removal);
            }
            holds |= losses.suspects.iter().flatten().any(|&(listed_at, at, segment)| {
                let is_left_out = left_out.segments.contains(&segment)
                    || left_out.files().any(|it| (it.window, it.added_at) == (window, listed_at));
                (listed_at..at).contains(&pin) && !is_left_out
            });
            // A withdrawal from the job's own history comes with its removals.
            let is_of_a_later_history =
                losses.withdrawn_at > pin && crate::was_recovered_between(pin, losses.withdrawn_at);
            holds |= is_of_a_later_history && losses.lost_pins.contains(&pin);
            let forgotten = data.expiries.get(window).and_then(|expiry| expiry.forgotten);
            if forgotten.is_some_and(|(at, through)| pin <= through && at < losses.withdrawn_at) {
                // A forgotten file that came again and was withdrawn is still in the digest of what the window had.
                let is_short = data.is_expired(window) || content.totals.rows < reading.read.totals.rows;
                (holds, may_hold_unseen) = (true, may_hold_unseen || is_short);
            }
        }
        // A log that has lost a job's history may take any file for one that it read.
        holds &= reading.read.totals.rows > 0 || !self.rules.has(Rule::OrderedRecovery);
        let former: Content = windows.iter().filter_map(|&window| data.former_content(reading.table, window)).sum();
        let had_same_content = former != Content::default() && former.digest == reading.read.digest;
        let has_same_content = content.digest == reading.read.digest && !may_hold_unseen;
        // All that a later table has came after the pin.
        let later_rows =
            if is_same_table { rows.saturating_add(removed_rows).saturating_sub(reading.rows_known) } else { rows };
        SincePin {
            is_current: has_same_content && is_same_table && !self.precedes_a_short_refill(table, reading, windows),
            later_rows: if has_same_content && left_out.is_empty() { 0 } else { later_rows },
            has_withdrawn_input: may_hold_unseen || (holds && !has_same_content && !had_same_content),
        }
    }

    /// What the present table's windows have, or had when they expired.
    pub fn content_of(&self, table: &str, windows: &BTreeSet<Window>) -> Content {
        self.tables.get(table).into_iter().flat_map(|data| windows.iter().map(|&it| data.content(it))).sum()
    }
}

impl Files<'_> {
    /// `None` if some are gone. Those that have come again since will do.
    pub fn files_read<'a>(
        &self,
        table: &str,
        reading: &Reading,
        windows: &BTreeSet<Window>,
        left_out: impl Into<LeftOut<'a>>,
    ) -> Option<Vec<File>> {
        let data = self.data(table).filter(|data| data.table.created_at == reading.table)?;
        let left_out = left_out.into();
        let (files, then @ Content { totals, .. }) = self.files_as_of(table, windows, reading.position, left_out);
        let is_lost =
            |window| data.losses.get(window).is_some_and(|it| it.is_lost || it.lost_pins.contains(&reading.position));
        // Files from before the pin can go, but none can come. A lost file that is stored again may take other bytes.
        let are_as_many = (totals.files, totals.rows) == (reading.read.totals.files, reading.read.totals.rows);
        // The digest of an imported pin lacks the windows that had expired.
        let is_same = |it: Content| (it.digest, it.totals.rows) == (reading.read.digest, reading.read.totals.rows);
        if is_same(then) || (are_as_many && !windows.iter().any(is_lost)) {
            return Some(files);
        }
        let (files, now) = self.files_as_of(table, windows, Position::MAX, left_out);
        (is_same(now) && data.defined_at() < reading.position).then_some(files)
    }

    /// The files that counted just before a position, and have not expired, in order of window, box and name.
    pub fn files_as_of<'a>(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        position: Position,
        left_out: impl Into<LeftOut<'a>>,
    ) -> (Vec<File>, Content) {
        let Some(data) = self.data(table) else { return Default::default() };
        let left_out = left_out.into();
        let counted = |part: &Part| {
            (part.head.added_at < position && part.head.ended_at.is_none_or(|at| position <= at))
                && (windows.contains(&part.window) && !left_out.segments.contains(&part.head.segment))
                && !data.expiries.has_taken(part)
        };
        let (mut files, mut content) = (Vec::new(), Content::default());
        for id in data.blocks_outside(windows, left_out.segments) {
            for file in data.shelf.files(id).iter() {
                let unread = left_out.parts_of(file);
                let is_read = |part: &Part| !unread.iter().any(|it| it.lives_on_as(part));
                let parts = Vec::from_iter(file.parts().filter(counted).filter(is_read));
                content += parts.iter().map(|part| part.content(file.blake3)).sum();
                files.extend(parts.chunk_by(Part::leads_to).map(|run| (run[0].window, join(run, file.blake3))));
            }
        }
        files.sort_by(|(window, a), (other, b)| (window, a.node, &a.name).cmp(&(other, b.node, &b.name)));
        (files.into_iter().map(|(_, file)| file).collect(), content)
    }

    /// In order of box and name. Two sources of a box may have files of one name, which are on one page.
    pub fn files(&self, table: &str, window: Window, after: Option<(NodeId, String)>, limit: usize) -> Vec<File> {
        let (mut files, _) = self.files_as_of(table, &[window].into(), Position::MAX, &Segments::new());
        files.retain(|file| after.as_ref().is_none_or(|(node, name)| (file.node, &file.name) > (*node, name)));
        let mut page = Vec::new();
        for namesakes in files.chunk_by(|a, b| (a.node, &a.name) == (b.node, &b.name)) {
            if page.len() < limit.min(PAGE_ITEMS_MAX) {
                page.extend_from_slice(namesakes);
            }
        }
        page
    }

    /// The file that a source has pushed into a window under a name.
    pub fn file(&self, table: &str, window: Window, source: &Source, name: &str) -> Option<File> {
        self.data(table)?.pushed_file(window, source, name)
    }
}
