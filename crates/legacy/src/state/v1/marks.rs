//! Replays the entries by which boxes marked the ends of windows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::continuity::{Continuity, SpoolLife};
use super::stored::Gaps;
use crate::state::files::WindowFiles;
use crate::state::retention::Part;
use crate::state::*;

const REFUSED_FILES_PER_WINDOW_MAX: usize = 1_000;
const REASON_CHARS_MAX: usize = 500;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct Marks {
    pub tables: BTreeMap<String, TableMarks>,
    pub keeps_doubts: bool,
    /// Files that were listed before this have been entered in the ledgers.
    adopted_at: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct TableMarks {
    pub(super) feeds: BTreeMap<NodeId, Feed>,
    pub(super) refused: BTreeMap<Window, BTreeMap<(NodeId, String), String>>,
    /// The span of the windows that expired while boxes fed the table.
    pub(super) expired: Option<RangeInclusive<Window>>,
    /// There once any box has opened a spool.
    pub(super) continuities: Option<BTreeMap<NodeId, Continuity>>,
    pub(super) excused: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Feed {
    from: Window,
    marked_through: Option<Window>,
}

impl TableMarks {
    fn last_mark(&self, node: NodeId) -> Option<Window> {
        self.feeds.get(&node)?.marked_through.filter(|&window| window != Window::EARLIEST)
    }

    fn has_expired(&self, window: Window) -> bool {
        self.expired.as_ref().is_some_and(|expired| expired.contains(&window))
    }

    fn continuity(&mut self, table: &str, node: NodeId) -> Result<&mut Continuity, Refusal> {
        let continuity = self.continuities.as_mut().and_then(|boxes| boxes.get_mut(&node));
        continuity.ok_or_else(|| Refusal::NotFeeding { table: table.to_owned(), node })
    }

    fn start_feeding(&mut self, node: NodeId, from: Window) -> Verdict {
        let is_new = !self.feeds.contains_key(&node);
        self.feeds.entry(node).or_insert(Feed { from, marked_through: None });
        changed(is_new)
    }

    fn stop_feeding(&mut self, node: NodeId) -> Verdict {
        self.continuities.as_mut().and_then(|boxes| boxes.remove(&node));
        self.excused.insert(node);
        changed(self.feeds.remove(&node).is_some())
    }

    fn declare_lost(&mut self, node: NodeId, window: Option<Window>) -> bool {
        let marked = self.last_mark(node);
        self.continuity("", node).is_ok_and(|continuity| continuity.write_off(marked, window))
    }
}

impl State {
    pub(in crate::state) fn replay(&mut self, command: Command) -> Verdict {
        match command {
            Command::AddFile { table, window, file, unix_ms } => {
                self.condemned.check(&file.objects)?;
                self.replay_listing(&table, window, file, unix_ms)
            }
            Command::AddSpooledFile { table, window, file, spans, unix_ms } => {
                let node = file.node;
                self.condemned.check(&file.objects)?;
                self.marks(&table)?.continuity(&table, node)?;
                let applied = self.replay_listing(&table, window, file, unix_ms)?;
                let continuity = self.marks(&table)?.continuity(&table, node)?;
                spans.into_iter().filter(|span| !span.seconds.is_empty()).for_each(|span| continuity.add(span));
                Ok(applied)
            }
            Command::SubmitV1(submission) => {
                let gaps = self.guessed_gaps(&submission.tables, &submission.windows);
                self.submit(submission.into(), gaps.into())
            }
            Command::StartFeeding { table, node, from } => self.marks(&table)?.start_feeding(node, from),
            Command::StopFeeding { table, node, .. } => self.marks(&table)?.stop_feeding(node),
            Command::OpenSpool { table, node, window_s, life, by } => self.open_life(&table, node, window_s, life, by),
            Command::RollCall { table, presumed, without } => self.replay_roll_call(&table, presumed, without),
            Command::Mark { table, node, through, refused, unix_ms } => {
                self.mark(&table, node, through, refused, unix_ms)
            }
            Command::NoteMarker { table, node, window } => {
                self.marks(&table)?.continuity(&table, node)?.note_marker(window);
                Ok(Applied::Changed)
            }
            Command::DeclareLost { table, node, window, .. } => changed(self.marks(&table)?.declare_lost(node, window)),
            Command::DismissRefusals { table, window, .. } => {
                let marks = self.marks(&table)?;
                let refused = marks.refused.remove(&window).unwrap_or_default();
                refused.keys().for_each(|&(node, _)| _ = marks.declare_lost(node, Some(window)));
                changed(!refused.is_empty())
            }
            Command::Mended { table, node, name } => {
                let (key, windows) = ((node, name), self.marks(&table)?.refused.values_mut());
                changed(windows.filter_map(|refused| refused.remove(&key)).count() > 0)
            }
            Command::Expire { now_unix_ms, default_retention_s } => {
                self.replay_expiry(now_unix_ms, default_retention_s)
            }
            Command::AdoptDoubts => {
                let all = self.marks.tables.values_mut().flat_map(|it| it.continuities.iter_mut().flatten());
                all.for_each(|(_, continuity)| _ = continuity.doubts.get_or_insert_default());
                changed(!std::mem::replace(&mut self.marks.keeps_doubts, true))
            }
            _ => unreachable!("`execute` takes the other commands"),
        }
    }

    fn marks(&mut self, table: &str) -> Result<&mut TableMarks, Refusal> {
        self.windowed_mut(table)?;
        Ok(self.marks.tables.entry(table.to_owned()).or_default())
    }

    fn reopen(&mut self, table: &str, window: Window, node: NodeId, unix_ms: i64) -> Result<(), Refusal> {
        let windows = &mut self.windowed_mut(table)?.windows;
        let is_new = !windows.contains_key(&window);
        windows.entry(window).or_insert_with(|| WindowFiles::dated(unix_ms));
        let marks = self.marks(table)?;
        if is_new && marks.has_expired(window) {
            let reason = "the window's earlier files have expired".into();
            marks.refused.entry(window).or_default().insert((node, String::new()), reason);
        }
        Ok(())
    }

    fn replay_listing(&mut self, table: &str, window: Window, file: File, unix_ms: i64) -> Verdict {
        check_name("a file's name", &file.name)?;
        self.reopen(table, window, file.node, unix_ms)?;
        match self.file(table, window, file.node, &file.name) {
            Some(listed) if listed.content == file.content => return Ok(Applied::Unchanged),
            Some(_) => return Err(Refusal::FileDiffers { node: file.node, window, name: file.name }),
            None => {}
        }
        self.marks(table)?.refused.entry(window).or_default().remove(&(file.node, file.name.clone()));
        let position = self.position;
        self.objects.list(&file.objects);
        let files = self.windowed_mut(table)?.windows.get_mut(&window).expect("it was just opened");
        files.add(file, position);
        files.keep_from_unix_ms = files.keep_from_unix_ms.max(unix_ms);
        self.pack_idle_windows();
        Ok(Applied::Changed)
    }

    fn open_life(&mut self, table: &str, node: NodeId, window_s: u32, life: SpoolLife, by: Stamp) -> Verdict {
        if window_s == 0 {
            return Err(Refusal::Invalid("a window cannot last 0 seconds".into()));
        }
        let (keeps_doubts, marks) = (self.marks.keeps_doubts, self.marks(table)?);
        let applied = marks.start_feeding(node, Window::EARLIEST)?;
        let (marked, now_unix_s) = (marks.last_mark(node), by.unix_ms / 1000);
        let boxes = marks.continuities.get_or_insert_default();
        let continuity = boxes.entry(node).or_insert_with(|| Continuity::new(window_s, life.id, marked, now_unix_s));
        if keeps_doubts {
            continuity.doubts.get_or_insert_default();
        }
        if continuity.open(life, marked, now_unix_s) {
            self.record(by, format!("found that its spool for table {table:?} is new, or an old copy"));
        }
        Ok(applied)
    }

    fn replay_roll_call(&mut self, table: &str, presumed: BTreeSet<NodeId>, without: BTreeSet<NodeId>) -> Verdict {
        let marks = self.marks(table)?;
        let last_mark = marks.feeds.keys().filter_map(|&node| marks.last_mark(node)).max();
        let from = last_mark.map_or(Window::EARLIEST, |it| Window { start_unix_s: it.start_unix_s.saturating_add(1) });
        for &node in presumed.union(&without) {
            let has_not_opened = marks.continuities.as_ref().is_some_and(|opened| !opened.contains_key(&node));
            if has_not_opened && !marks.excused.contains(&node) && marks.last_mark(node).is_none() {
                if without.contains(&node) { marks.stop_feeding(node) } else { marks.start_feeding(node, from) }?;
            }
        }
        Ok(Applied::Changed)
    }

    fn mark(&mut self, table: &str, node: NodeId, through: Window, refused: Vec<RefusedFile>, unix_ms: i64) -> Verdict {
        let feed = self.marks(table)?.feeds.get_mut(&node);
        let feed = feed.ok_or_else(|| Refusal::NotFeeding { table: table.to_owned(), node })?;
        feed.marked_through = feed.marked_through.max(Some(through));
        for file in refused {
            self.reopen(table, file.window, node, unix_ms)?;
            let refused = self.marks(table)?.refused.entry(file.window).or_default();
            if refused.len() < REFUSED_FILES_PER_WINDOW_MAX {
                refused.insert((file.node, file.name), file.reason.chars().take(REASON_CHARS_MAX).collect());
            }
        }
        if let Ok(continuity) = self.marks(table)?.continuity(table, node) {
            continuity.note_mark(through);
        }
        Ok(Applied::Changed)
    }

    fn replay_expiry(&mut self, now_unix_ms: i64, default_retention_s: u64) -> Verdict {
        let overdue = self.overdue(now_unix_ms, default_retention_s, |_, successor| Some(successor.loaded.unix_ms));
        for (table, part) in &overdue {
            self.drop_part(table, *part);
            let Part::Window(window) = *part else { continue };
            let oldest = self.tables[table].windows.keys().next().map_or(window, |&oldest| oldest.min(window));
            let marks = self.marks(table)?;
            marks.refused.remove(&window);
            if !marks.feeds.is_empty() {
                let (first, last) = marks.expired.take().map_or((window, window), RangeInclusive::into_inner);
                marks.expired = Some(first.min(window)..=last.max(window));
            }
            marks.continuities.iter_mut().flatten().for_each(|(_, it)| it.forget_before(oldest.start_unix_s));
        }
        changed(!overdue.is_empty())
    }

    fn guessed_gaps(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Gaps {
        let mut gaps = Gaps::default();
        for (name, marks) in tables.iter().filter_map(|name| self.marks.tables.get_key_value(name)) {
            for &window in windows {
                let is_gone = marks.has_expired(window) && !self.tables[name].windows.contains_key(&window);
                let unmarked =
                    marks.feeds.iter().filter(|(_, it)| it.from <= window && it.marked_through < Some(window));
                let broken = marks.continuities.iter().flatten().filter(|(_, it)| is_gone || it.has_gap(window));
                gaps.missing_boxes.extend(unmarked.map(|(&node, _)| node).chain(broken.map(|(&node, _)| node)));
                for ((node, name), reason) in marks.refused.get(&window).cloned().into_iter().flatten() {
                    gaps.refused_files.push(RefusedFile { window, node, name, reason });
                }
            }
        }
        gaps
    }

    /// Whether the entry was written by 0.3.0 or earlier.
    pub(in crate::state) fn is_before_ledgers(&self, position: Position) -> bool {
        position < self.marks.adopted_at
    }

    /// Whether the table was made under 0.3.0 or earlier.
    pub(in crate::state) fn is_from_marks(&self, table: &crate::Table) -> bool {
        table.created_at < self.marks.adopted_at
    }

    /// Whether the log has entries of 0.3.0 that no later one has followed.
    pub fn has_marks(&self) -> bool {
        !self.marks.tables.is_empty()
    }

    /// Boxes that fed a table become its sources. Its files are known by BLAKE3 alone, until they are sent again.
    pub(in crate::state) fn adopt_marks(&mut self) {
        let adopted_at = std::mem::replace(&mut self.marks.adopted_at, self.position);
        for (name, marks) in std::mem::take(&mut self.marks.tables) {
            let Some(data) = self.tables.get_mut(&name) else { continue };
            let opened = |node| marks.continuities.as_ref().is_some_and(|it| it.contains_key(&node));
            for &node in marks.feeds.keys() {
                match opened(node) || marks.last_mark(node).is_some() {
                    true => data.ledger.of_mut(node).open_spool(&BTreeSet::new(), true),
                    false => data.ledger.of_mut(node).presume(),
                }
            }
            for (&window, files) in &data.windows {
                for listed in files.files().values().filter(|listed| listed.added_at >= adopted_at) {
                    let File { node, name, content, .. } = &listed.file;
                    data.ledger.of_mut(*node).adopt_file(*content, window, Label::parse(name).is_some());
                }
            }
            let is_reopened = |refused: &BTreeMap<(NodeId, String), String>| refused.keys().any(|it| it.1.is_empty());
            let reopened: BTreeSet<_> = marks.refused.iter().filter(|it| is_reopened(it.1)).map(|it| *it.0).collect();
            for (window, refused) in marks.refused {
                for ((node, name), reason) in refused.into_iter().filter(|((_, name), _)| !name.is_empty()) {
                    let key = Digest::of(name.as_bytes());
                    data.ledger.of_mut(node).adopt_refusal(key, Rejection { name, reason, windows: [window].into() });
                }
            }
            for &node in marks.excused.iter().filter(|node| !marks.feeds.contains_key(node)) {
                data.ledger.of_mut(node).deny();
            }
            if let Some(span) = marks.expired {
                // A window inside the span that is still there, and was not reopened, has lost nothing.
                let is_whole = |window: &Window| !reopened.contains(window);
                data.tombstones.adopt(span.clone(), data.windows.range(span).map(|(&it, _)| it).filter(is_whole));
            }
        }
    }
}
