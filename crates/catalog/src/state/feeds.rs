//! The boxes that feed a table from their spools, and what each still owes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window, wire};

use super::continuity::{Continuity, Span, SpoolLife};
use super::doubts::Doubts;
use super::{Applied, File, Refusal, RefusedFile, Stamp, State, Verdict, changed};

/// One refused file is enough to keep a window from being final, so the rest need not be named.
const REFUSED_FILES_PER_WINDOW_MAX: usize = 1_000;
const REASON_CHARS_MAX: usize = 500;
/// Comes before version 2 of [`Continuities`]. It is no valid length, so 0.2.0 refuses the snapshot, and drops no doubts.
const VERSION_2: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub from: Window,
    pub marked_through: Option<Window>,
}

impl Feed {
    pub fn last_mark(&self) -> Option<Window> {
        self.marked_through.filter(|&window| window != Window::EARLIEST)
    }
}

/// Seconds for which a box has delivered no readings, though it has gone on to later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedGap {
    pub seconds: Range<i64>,
    /// It is before the box's first reading. Nearly every new box has such a gap, and there is nothing to mend.
    pub is_initial: bool,
}

/// By table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Continuities {
    pub(super) of_feeds: BTreeMap<String, BTreeMap<NodeId, Continuity>>,
    /// Boxes that have said that they have no folder, or that an admin has stopped.
    pub(super) excused: BTreeMap<String, BTreeSet<NodeId>>,
    #[serde(skip)]
    keeps_doubts: bool,
}

impl Continuities {
    /// As 0.2.0 wrote them, for as long as the log follows its rule.
    pub(crate) fn encode(&self) -> Vec<u8> {
        if !self.keeps_doubts {
            return wire::encode(self).into();
        }
        let doubts = self.of_feeds.values().flat_map(BTreeMap::values).map(|it| &it.doubts);
        [VERSION_2, &wire::encode(&(self, Vec::from_iter(doubts)))].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        let Some(bytes) = bytes.strip_prefix(VERSION_2) else { return wire::decode(bytes) };
        let (mut this, doubts): (Self, Vec<Option<Doubts>>) = wire::decode(bytes)?;
        this.all_mut().zip(doubts).for_each(|(continuity, doubts)| continuity.doubts = doubts);
        Ok(Self { keeps_doubts: true, ..this })
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Continuity> {
        self.of_feeds.values_mut().flat_map(BTreeMap::values_mut)
    }
}

impl State {
    /// Whether the log has had [`super::Command::AdoptDoubts`].
    pub fn keeps_doubts(&self) -> bool {
        self.continuities.keeps_doubts
    }

    pub(super) fn adopt_doubts(&mut self) -> Verdict {
        self.continuities.all_mut().for_each(|continuity| _ = continuity.doubts.get_or_insert_default());
        changed(!std::mem::replace(&mut self.continuities.keeps_doubts, true))
    }

    pub fn feeds(&self, table: &str) -> BTreeMap<NodeId, Feed> {
        self.tables.get(table).map(|data| data.feeds.clone()).unwrap_or_default()
    }

    pub fn feed_gaps(&self, table: &str) -> BTreeMap<NodeId, Vec<FeedGap>> {
        let all = self.continuities.of_feeds.get(table).into_iter().flatten();
        let gaps = all.map(|(&node, continuity)| {
            let gap =
                |seconds: Range<i64>| FeedGap { is_initial: Some(seconds.end) <= continuity.first_unix_s(), seconds };
            (node, Vec::from_iter(continuity.gaps(self.last_mark(table, node)).into_iter().map(gap)))
        });
        gaps.filter(|(_, gaps)| !gaps.is_empty()).collect()
    }

    /// Those of `boxes` that have neither opened a spool for the table nor been excused, once any box has opened one.
    pub fn unheard(&self, table: &str, boxes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let Some(opened) = self.continuities.of_feeds.get(table) else { return Vec::new() };
        let is_excused = |node: &NodeId| self.continuities.excused.get(table).is_some_and(|it| it.contains(node));
        boxes
            .filter(|node| !opened.contains_key(node) && !is_excused(node) && self.last_mark(table, *node).is_none())
            .collect()
    }

    pub(super) fn roll_call(&mut self, table: &str, presumed: BTreeSet<NodeId>, without: BTreeSet<NodeId>) -> Verdict {
        // A box that joins the grid, or a table that was fed before rolls were called, leaves the past as it is.
        let last_mark = self.feeds(table).values().filter_map(Feed::last_mark).max();
        let from = last_mark.map_or(Window::EARLIEST, |it| Window { start_unix_s: it.start_unix_s.saturating_add(1) });
        for node in self.unheard(table, presumed.union(&without).copied()) {
            match without.contains(&node) {
                true => self.stop_feeding(table, node)?,
                false => self.start_feeding(table, node, from)?,
            };
        }
        Ok(Applied::Changed)
    }

    pub(super) fn missing_boxes(&self, table: &str, window: Window) -> BTreeSet<NodeId> {
        let feeds = self.tables.get(table).into_iter().flat_map(|data| &data.feeds);
        let unmarked = feeds.filter(|(_, feed)| feed.from <= window && feed.marked_through < Some(window));
        let broken = self.continuities.of_feeds.get(table).into_iter().flatten().filter(|(_, it)| it.has_gap(window));
        unmarked.map(|(&node, _)| node).chain(broken.map(|(&node, _)| node)).collect()
    }

    pub(super) fn start_feeding(&mut self, table: &str, node: NodeId, from: Window) -> Verdict {
        let feeds = &mut self.windowed_mut(table)?.feeds;
        let is_new = !feeds.contains_key(&node);
        feeds.entry(node).or_insert(Feed { from, marked_through: None });
        changed(is_new)
    }

    pub(super) fn stop_feeding(&mut self, table: &str, node: NodeId) -> Verdict {
        let has_fed = self.table_mut(table)?.feeds.remove(&node).is_some();
        self.continuities.of_feeds.get_mut(table).and_then(|boxes| boxes.remove(&node));
        self.continuities.excused.entry(table.to_owned()).or_default().insert(node);
        changed(has_fed)
    }

    pub(super) fn open_spool(
        &mut self,
        table: &str,
        node: NodeId,
        window_s: u32,
        life: SpoolLife,
        by: Stamp,
    ) -> Verdict {
        if window_s == 0 {
            return Err(Refusal::Invalid("a window cannot last 0 seconds".into()));
        }
        // The spool may hold rows of any window, so the box owes them all until its first mark.
        let verdict = self.start_feeding(table, node, Window::EARLIEST)?;
        let (marked, now_unix_s) = (self.last_mark(table, node), by.unix_ms / 1000);
        let boxes = self.continuities.of_feeds.entry(table.to_owned()).or_default();
        let continuity = boxes.entry(node).or_insert_with(|| Continuity::new(window_s, life.id, marked, now_unix_s));
        if self.continuities.keeps_doubts {
            continuity.doubts.get_or_insert_default();
        }
        if continuity.open(life, marked, now_unix_s) {
            self.record(by, format!("found that its spool for table {table:?} is new, or an old copy"));
        }
        Ok(verdict)
    }

    pub(super) fn add_spooled_file(
        &mut self,
        table: &str,
        window: Window,
        file: File,
        spans: Vec<Span>,
        unix_ms: i64,
    ) -> Verdict {
        let node = file.node;
        self.continuity_mut(table, node)?;
        let applied = self.add_file(table, window, file, unix_ms)?;
        let continuity = self.continuity_mut(table, node)?;
        spans.into_iter().filter(|span| !span.seconds.is_empty()).for_each(|span| continuity.add(span));
        Ok(applied)
    }

    pub(super) fn note_marker(&mut self, table: &str, node: NodeId, window: Window) -> Verdict {
        self.continuity_mut(table, node)?.note_marker(window);
        Ok(Applied::Changed)
    }

    pub(super) fn mark(
        &mut self,
        table: &str,
        node: NodeId,
        through: Window,
        refused: Vec<RefusedFile>,
        unix_ms: i64,
    ) -> Verdict {
        let data = self.windowed_mut(table)?;
        let feed = data.feeds.get_mut(&node).ok_or_else(|| Refusal::NotFeeding { table: table.to_owned(), node })?;
        feed.marked_through = feed.marked_through.max(Some(through));
        for file in refused {
            let files = data.window_mut(file.window, node, unix_ms);
            if files.refused.len() < REFUSED_FILES_PER_WINDOW_MAX {
                files.refused.insert((file.node, file.name), file.reason.chars().take(REASON_CHARS_MAX).collect());
            }
        }
        if let Ok(continuity) = self.continuity_mut(table, node) {
            continuity.note_mark(through);
        }
        Ok(Applied::Changed)
    }

    pub(super) fn declare_lost(&mut self, table: &str, node: NodeId, window: Option<Window>) -> Verdict {
        let marked = self.last_mark(table, node);
        changed(self.continuity_mut(table, node).is_ok_and(|continuity| continuity.write_off(marked, window)))
    }

    /// A refused file leaves a gap too, which goes with it.
    pub(super) fn dismiss_refusals(&mut self, table: &str, window: Window) -> Verdict {
        let files = self.windowed_mut(table)?.windows.get_mut(&window);
        let refused = files.map(|files| std::mem::take(&mut files.refused)).unwrap_or_default();
        for &(node, _) in refused.keys() {
            self.declare_lost(table, node, Some(window))?;
        }
        changed(!refused.is_empty())
    }

    pub(super) fn mended(&mut self, table: &str, node: NodeId, name: String) -> Verdict {
        let (key, windows) = ((node, name), self.windowed_mut(table)?.windows.values_mut());
        changed(windows.filter_map(|files| files.refused.remove(&key)).count() > 0)
    }

    fn last_mark(&self, table: &str, node: NodeId) -> Option<Window> {
        self.tables.get(table)?.feeds.get(&node)?.last_mark()
    }

    fn continuity_mut(&mut self, table: &str, node: NodeId) -> Result<&mut Continuity, Refusal> {
        let continuity = self.continuities.of_feeds.get_mut(table).and_then(|boxes| boxes.get_mut(&node));
        continuity.ok_or_else(|| Refusal::NotFeeding { table: table.to_owned(), node })
    }
}
