//! Rows of a refused file may count: too many of its others have no plausible time, or a later part of it could not be
//! stored, or it was taken before and is refused when it comes again. They must not count beside its mended copy.
//!
//! The log sees no rows, so any other file that may be from the same collector may be that copy. While a window has such a
//! rival, it waits: until one of the two is withdrawn, or an operator says that both count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::content::{Progress, SourceIndex};
use super::files::Listed;
use super::tables::TableData;
use super::{Label, Position, Refusal, Rules, State};

pub(super) const DOUBTS_NAMED_MAX: usize = 5;

/// A box, and the SHA-256 of one of its files.
pub(super) type FileKey = (NodeId, Digest);

/// A guard for each listing of a refused file. A clone shares each window's until they change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RefusedRows(BTreeMap<Window, Arc<BTreeMap<FileKey, Guard>>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Guard {
    pub source: SourceIndex,
    pub name: String,
    /// Until then it has rows that were set aside, and is not all listed. Its box may be cut off before it says more.
    pub is_refused: bool,
    /// An operator has said that the rows count beside the files from before this position.
    kept_at: Position,
    /// Its source has been stopped since, or its box has left. It may feed again, after a copy has gone another way.
    has_moved: bool,
    pub has_rival: bool,
}

impl Guard {
    pub fn is_kept(&self) -> bool {
        self.kept_at > 0
    }
}

impl RefusedRows {
    pub(super) fn of(&self, window: Window) -> impl Iterator<Item = (FileKey, &Guard)> {
        self.0.get(&window).into_iter().flat_map(|guards| guards.iter()).map(|(&key, guard)| (key, guard))
    }

    /// The files of a box that hold a window back.
    pub(super) fn in_doubt(&self, window: Window, node: NodeId) -> impl Iterator<Item = (Digest, &Guard)> {
        let of_box = (node, Digest([0; 16]))..=(node, Digest([u8::MAX; 16]));
        let guards = self.0.get(&window).into_iter().flat_map(move |guards| guards.range(of_box.clone()));
        guards.filter(|(_, guard)| guard.has_rival).map(|(&(_, sha256), guard)| (sha256, guard))
    }

    pub(super) fn windows_in_doubt(&self) -> impl Iterator<Item = Window> {
        self.0.iter().filter(|(_, guards)| guards.values().any(|it| it.has_rival)).map(|(&window, _)| window)
    }

    pub(super) fn sources_in_doubt(&self) -> BTreeSet<(NodeId, SourceIndex)> {
        let guards = self.0.values().flat_map(|guards| guards.iter()).filter(|(_, guard)| guard.has_rival);
        guards.map(|(&(node, _), guard)| (node, guard.source)).collect()
    }

    pub(super) fn forget(&mut self, windows: &BTreeSet<Window>) {
        self.0.retain(|window, _| !windows.contains(window));
    }

    pub(super) fn get(&self, window: Window, key: FileKey) -> Option<&Guard> {
        self.0.get(&window)?.get(&key)
    }

    fn set(&mut self, window: Window, key: FileKey, guard: Option<Guard>) {
        if self.get(window, key) == guard.as_ref() {
            return;
        }
        let guards = Arc::make_mut(self.0.entry(window).or_default());
        match guard {
            Some(guard) => _ = guards.insert(key, guard),
            None => _ = guards.remove(&key),
        }
        if guards.is_empty() {
            self.0.remove(&window);
        }
    }
}

/// A refused file's listing in one window, and the files there that may repeat its rows, newest first.
pub(super) struct Rivalry {
    pub refused: Listed,
    pub rivals: Vec<Listed>,
}

impl TableData {
    fn windows_of(&self, (node, sha256): FileKey) -> Vec<Window> {
        self.ledger.of(node).and_then(|ledger| ledger.content(sha256)).map(|it| it.windows).unwrap_or_default()
    }

    /// Whether the collector of a refused file may have sent its copy through any box.
    fn may_have_moved(&self, departed: &BTreeSet<NodeId>, node: NodeId, guard: &Guard) -> bool {
        let is_stopped = || self.ledger.of(node).is_some_and(|it| !it.source(guard.source).counts());
        guard.has_moved || departed.contains(&node) || is_stopped()
    }

    /// `None` once the file is no longer listed there.
    pub(super) fn rivalry(&self, departed: &BTreeSet<NodeId>, window: Window, key: FileKey) -> Option<Rivalry> {
        let ((node, sha256), guard) = (key, self.ledger.refused_rows.get(window, key)?);
        let (content, has_moved) = (self.ledger.of(node)?.content(sha256)?, self.may_have_moved(departed, node, guard));
        let only_box = Some(node).filter(|_| !has_moved && departed.is_empty());
        let listed = self.listed(window, only_box, |it| it.node == node || has_moved || departed.contains(&it.node));
        let (mut own, mut rivals): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|it| it.file.node == node && content.is_listed_as(&it.file));
        rivals.retain(|it| it.added_at >= guard.kept_at);
        rivals.sort_by_key(|it| std::cmp::Reverse(it.added_at));
        Some(Rivalry { refused: own.pop()?, rivals })
    }

    fn review(&mut self, departed: &BTreeSet<NodeId>, window: Window, key: FileKey) {
        let rivalry = self.rivalry(departed, window, key);
        let guard = self.ledger.refused_rows.get(window, key).zip(rivalry).map(|(guard, it)| Guard {
            name: it.refused.file.name,
            has_moved: self.may_have_moved(departed, key.0, guard),
            has_rival: !it.rivals.is_empty(),
            ..guard.clone()
        });
        self.ledger.refused_rows.set(window, key, guard);
    }
}

impl State {
    /// A file has just been refused. A box that has left may have listed the same bytes.
    pub(super) fn guard_refused(&mut self, table: &str, (node, sha256): FileKey) {
        for node in Vec::from_iter(self.departed_besides(node).chain([node])) {
            for window in self.tables[table].windows_of((node, sha256)) {
                self.guard(table, window, (node, sha256), |guard| guard.is_refused = true);
            }
        }
    }

    /// These windows have rows of a file that may yet be refused.
    pub(super) fn guard_unfinished(&mut self, table: &str, key: FileKey, windows: &[Window]) {
        windows.iter().for_each(|&window| self.guard(table, window, key, |_| {}));
    }

    fn guard(&mut self, table: &str, window: Window, key: FileKey, change: impl FnOnce(&mut Guard)) {
        let follows_third = self.follows(Rules::Third);
        let data = self.tables.get_mut(table).filter(|_| follows_third);
        let Some((content, data)) = data.and_then(|it| Some((it.ledger.of(key.0)?.content(key.1)?, it))) else {
            return;
        };
        let new = Guard { source: content.source, ..Guard::default() };
        let mut guard = data.ledger.refused_rows.get(window, key).cloned().unwrap_or(new);
        change(&mut guard);
        data.ledger.refused_rows.set(window, key, Some(guard));
        data.review(&self.additions.departed, window, key);
    }

    /// Another box has listed a departed box's file in its place.
    pub(super) fn pass_on_guards(&mut self, table: &str, from: FileKey, to: FileKey) {
        for window in self.tables[table].windows_of(to) {
            let Some(old) = self.tables[table].ledger.refused_rows.get(window, from).cloned() else { continue };
            self.guard(table, window, to, |guard| *guard = Guard { source: guard.source, ..old });
            self.guard(table, window, from, |_| {});
        }
    }

    /// A spool has taken all of the file. If it had refused it, a copy may have been sent meanwhile.
    pub(super) fn release_taken(&mut self, table: &str, key: FileKey) {
        let data = self.tables.get_mut(table).expect("it has the file");
        let (windows, guards) = (data.windows_of(key), &mut data.ledger.refused_rows);
        for window in windows {
            let may_have_copy = |it: &&Guard| it.is_refused && it.has_rival;
            guards.set(window, key, guards.get(window, key).filter(may_have_copy).cloned());
        }
    }

    /// A box's listings in these windows have changed.
    pub(super) fn review_refused_rows(&mut self, table: &str, node: NodeId, windows: impl IntoIterator<Item = Window>) {
        let (Some(data), departed) = (self.tables.get_mut(table), &self.additions.departed) else { return };
        for window in windows {
            let is_concerned = |((own, _), guard): &(FileKey, &Guard)| {
                *own == node || departed.contains(&node) || data.may_have_moved(departed, *own, guard)
            };
            for key in Vec::from_iter(data.ledger.refused_rows.of(window).filter(is_concerned).map(|(key, _)| key)) {
                data.review(departed, window, key);
            }
        }
    }

    /// A box has left the grid, or one of its sources has been stopped.
    pub(super) fn review_after_move(&mut self, table: &str, node: NodeId) {
        let windows = Vec::from_iter(self.tables[table].ledger.refused_rows.0.keys().copied());
        self.review_refused_rows(table, node, windows);
    }

    /// Before a window's refused files are dismissed. Their rows stay, but beside a rival only if the operator `insists`.
    pub(super) fn keep_refused_rows(&mut self, table: &str, window: Window, insists: bool) -> Result<bool, Refusal> {
        let (data, position) = (&self.tables[table], self.position);
        let keys = Vec::from_iter(data.ledger.refused_rows.of(window).map(|(key, _)| key));
        let doubts = Vec::from_iter(keys.iter().filter_map(|&key| {
            data.rivalry(&self.additions.departed, window, key).filter(|it| !it.rivals.is_empty()).map(|it| (key, it))
        }));
        if !insists && !doubts.is_empty() {
            return Err(Refusal::Invalid(describe_doubts(window, &doubts)));
        }
        let is_open = |(key, guard): &(FileKey, &Guard)| {
            guard.has_rival || !guard.is_kept() || doubts.iter().any(|(doubted, _)| doubted == key)
        };
        let open = Vec::from_iter(data.ledger.refused_rows.of(window).filter(is_open).map(|(key, _)| key));
        for &key in &open {
            self.guard(table, window, key, |guard| (guard.kept_at, guard.has_moved) = (position, false));
        }
        Ok(!open.is_empty())
    }

    pub(super) fn refused_rows(&self) -> BTreeMap<String, RefusedRows> {
        self.tables.iter().map(|(name, data)| (name.clone(), data.ledger.refused_rows.clone())).collect()
    }

    pub(super) fn restore_refused_rows(&mut self, mut by_table: BTreeMap<String, RefusedRows>) {
        for (name, data) in &mut self.tables {
            data.ledger.refused_rows = by_table.remove(name).unwrap_or_default();
        }
    }

    /// Earlier rules kept no such record. Rows that an operator has let pass stay kept.
    pub(super) fn adopt_refused_rows(&mut self) {
        let (mut found, position) = (Vec::new(), self.position);
        for (table, data) in &self.tables {
            for (node, ledger) in data.ledger.boxes() {
                let unfinished = ledger.contents().filter(|(_, it)| it.progress == Progress::Awaited);
                // Release 0.3.0 did not say whether a file was all listed, and knew it by its BLAKE3.
                for (sha256, content) in unfinished.filter(|(key, it)| !it.windows.is_empty() && !it.has_blake3(*key)) {
                    let is_struck_off = ledger.has_struck_off(sha256);
                    let is_refused = is_struck_off || ledger.rejection(sha256).is_some();
                    let awaiting = BTreeSet::from_iter(ledger.windows_awaiting(sha256));
                    for &window in &content.windows {
                        let has_word = is_struck_off || Some(window) <= content.excused_through;
                        let is_kept = has_word && !awaiting.contains(&window);
                        found.push((table.clone(), window, (node, sha256), is_refused, is_kept));
                    }
                }
            }
        }
        for (table, window, key, is_refused, is_kept) in found {
            let kept_at = if is_kept { position } else { 0 };
            self.guard(&table, window, key, |guard| (guard.is_refused, guard.kept_at) = (is_refused, kept_at));
        }
    }
}

fn describe_doubts(window: Window, doubts: &[(FileKey, Rivalry)]) -> String {
    let name = |it: &Listed| format!("{:?} of {}", Label::bare(&it.file.name), it.file.node);
    let mut named = doubts.iter().take(DOUBTS_NAMED_MAX).map(|((_, sha256), Rivalry { refused, rivals })| {
        let others = if rivals.len() > 1 { format!(" and {} more", rivals.len() - 1) } else { String::new() };
        format!("{} of {} (digest {sha256}), beside {}{others}", refused.file.rows, name(refused), name(&rivals[0]))
    });
    let more = doubts.len().checked_sub(DOUBTS_NAMED_MAX + 1).map(|more| format!("; and those of {} more", more + 1));
    format!(
        "rows of refused files still count in window {window}, and other files may repeat them: {}{}. If a refused file \
         has been mended, run `table withdraw --file DIGEST` for it. If no row has come twice, run `table dismiss --keep-rows`",
        named.join("; "),
        more.unwrap_or_default()
    )
}
