//! A table's sources, and how what each has delivered compares with what its receipts name.
//!
//! Both lists only grow, so the order in which files and receipts come does not matter, and neither does any clock.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::box_ledger::BoxLedger;
use super::content::{Content, SourceIndex};
use super::equal_files::EqualFiles;
use super::refused_rows::{FileKey, RefusedRows};
use super::standing::{AWAITED_NAMES_MAX, SourceRecord};
use super::{Label, RefusedFile, Rules, Shortfall, State};

/// One collector.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    pub node: NodeId,
    /// A folder inside the table's folder, or one of the two names below, which no such folder has.
    pub name: String,
}

impl Source {
    /// The table's folder itself.
    pub const SPOOL: &str = ".";
    /// Whoever pushes files to the box.
    pub const INGEST: &str = ".ingest";

    pub fn new(node: NodeId, name: &str) -> Self {
        Self { node, name: name.to_owned() }
    }

    /// As users see it, on a box that they call `node`.
    pub fn describe(node: &str, name: &str) -> String {
        if name == Self::SPOOL { node.to_owned() } else { format!("{node}/{name}") }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Self::describe(&self.node.to_string(), &self.name))
    }
}

/// A file that a box could not take, or not all of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub name: String,
    pub reason: String,
    /// Where its rows probably belong. This only decides where it is shown until a receipt comes.
    pub windows: BTreeSet<Window>,
}

/// A source, as an operator sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub source: Source,
    /// The first and the last window for which it has sent a receipt.
    pub receipts: Option<(Window, Window)>,
    /// For the table's windows that start before the time asked for, newest first.
    pub shortfalls: Vec<(Window, Shortfall)>,
    /// Those of these windows that have expired, with whatever the source had sent for them.
    pub expired: BTreeSet<Window>,
}

/// A clone shares each box's part until that changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    boxes: BTreeMap<NodeId, Arc<BoxLedger>>,
    /// A snapshot has these among its additions.
    #[serde(skip)]
    pub(super) refused_rows: RefusedRows,
    #[serde(skip)]
    pub(super) equal_files: EqualFiles,
}

impl Ledger {
    pub fn given_up(&self, window: Window) -> impl Iterator<Item = NodeId> {
        self.boxes.iter().filter(move |(_, it)| it.has_given_up(window)).map(|(&node, _)| node)
    }

    pub(super) fn of(&self, node: NodeId) -> Option<&BoxLedger> {
        self.boxes.get(&node).map(Arc::as_ref)
    }

    pub(super) fn of_mut(&mut self, node: NodeId) -> &mut BoxLedger {
        Arc::make_mut(self.boxes.entry(node).or_default())
    }

    pub(super) fn boxes(&self) -> impl Iterator<Item = (NodeId, &BoxLedger)> + Clone {
        self.boxes.iter().map(|(&node, ledger)| (node, &**ledger))
    }

    pub(super) fn content(&self, (node, sha256): FileKey) -> Option<Content> {
        self.of(node)?.content(sha256)
    }

    /// The files that have listings.
    pub(super) fn listed(&self) -> impl Iterator<Item = (NodeId, Digest, Content)> {
        let all = self.boxes().flat_map(|(node, it)| it.contents().map(move |(key, content)| (node, key, content)));
        all.filter(|(.., content)| !content.windows.is_empty())
    }

    /// Gives what [`BoxLedger::retain_windows`] does, for all boxes.
    pub(super) fn retain_windows(&mut self, kept: &BTreeSet<Window>, rules: Rules) -> Vec<(NodeId, Digest, Content)> {
        let boxes = self.boxes.iter_mut().map(|(&node, it)| (node, Arc::make_mut(it).retain_windows(kept, rules)));
        let going =
            boxes.flat_map(|(node, going)| going.into_iter().map(move |(key, content)| (node, key, content))).collect();
        self.forget_expired_equal_files();
        going
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut BoxLedger> {
        self.boxes.values_mut().map(Arc::make_mut)
    }

    /// The window no longer waits for its refused files. False if it waited for none.
    pub(super) fn strike_off_refused(&mut self, window: Window) -> bool {
        let rejected = self.boxes().flat_map(|(node, it)| it.rejections_in(window).map(move |(key, _)| (node, key)));
        // A box forgets its oldest refusals.
        let guarded = self.refused_rows.of(window).filter(|((node, sha256), guard)| {
            guard.is_refused && self.boxes[node].sources().any(|source| source.awaits(window, *sha256))
        });
        let refused = Vec::from_iter(rejected.chain(guarded.map(|(key, _)| key)));
        refused.iter().for_each(|&(node, sha256)| self.of_mut(node).strike_off(window, sha256));
        !refused.is_empty()
    }

    /// For a table that is made again. A source owes receipts until it is stopped.
    pub fn successor(&self, departed: &BTreeSet<NodeId>, rules: Rules) -> Self {
        let boxes = self.boxes().filter(|(node, _)| !departed.contains(node));
        let boxes = boxes.filter_map(|(node, ledger)| Some((node, Arc::new(ledger.successor(rules)?)))).collect();
        let equal_files = if rules >= Rules::Fourth { self.withdrawals_for_successor() } else { EqualFiles::default() };
        Self { boxes, equal_files, ..Self::default() }
    }

    pub fn has_sources(&self) -> bool {
        self.boxes.values().any(|it| it.sources().next().is_some())
    }

    pub fn has_spool(&self) -> bool {
        self.boxes.values().any(|it| it.has_spool())
    }

    pub fn expects_receipts(&self) -> bool {
        self.boxes.values().any(|it| it.expects_receipts())
    }

    pub fn first_receipt(&self) -> Option<Window> {
        self.boxes.values().flat_map(|it| it.sources()).filter_map(|source| Some(source.receipts?.0)).min()
    }

    /// An operator has stood in for every source's receipts of earlier windows.
    pub fn given_up_before(&self) -> Option<Window> {
        self.boxes.values().flat_map(|it| it.sources()).map(|source| source.excused_before).min()
    }

    pub fn has_receipt(&self, window: Window) -> bool {
        self.boxes.values().any(|it| it.has_receipt(window))
    }

    fn all_sources(&self) -> impl Iterator<Item = (NodeId, SourceIndex, &SourceRecord)> {
        self.boxes().flat_map(|(node, it)| it.all_sources().map(move |(index, source)| (node, index, source)))
    }

    /// A refused file whose rows are in doubt is awaited, whatever an operator has said of its source.
    fn shortfall(&self, node: NodeId, index: SourceIndex, source: &SourceRecord, window: Window) -> Option<Shortfall> {
        let mut shortfall = source.shortfall(window);
        for (sha256, guard) in self.refused_rows.in_doubt(window, node) {
            if guard.source == index && !source.awaits(window, sha256) {
                let Shortfall { awaited_files, awaited_names, .. } = shortfall.get_or_insert_default();
                *awaited_files += 1;
                awaited_names.extend((awaited_names.len() < AWAITED_NAMES_MAX).then(|| Label::bare(&guard.name)));
            }
        }
        if let Some(question) = self.equal_files.question(node, index, window) {
            shortfall.get_or_insert_default().ask(question);
        }
        shortfall
    }

    /// The sources whose files may be copies. Even a table that needs no receipts waits for those.
    pub fn questions(&self, window: Window) -> impl Iterator<Item = (Source, Shortfall)> {
        BTreeSet::from_iter(self.equal_files.sources_in_doubt()).into_iter().filter_map(move |(node, index)| {
            let mut shortfall = Shortfall::default();
            shortfall.ask(self.equal_files.question(node, index, window)?);
            Some((Source::new(node, &self.of(node)?.source(index).name), shortfall))
        })
    }

    /// With those that have been stopped.
    pub(super) fn sources_in_doubt(&self) -> BTreeSet<(NodeId, SourceIndex)> {
        self.refused_rows.sources_in_doubt().into_iter().chain(self.equal_files.sources_in_doubt()).collect()
    }

    pub fn shortfalls(&self, window: Window) -> impl Iterator<Item = (Source, Shortfall)> {
        self.all_sources().filter_map(move |(node, index, source)| {
            self.shortfall(node, index, source, window).map(|it| (Source::new(node, &source.name), it))
        })
    }

    pub fn refused_files(&self, window: Window) -> impl Iterator<Item = RefusedFile> {
        self.boxes().flat_map(move |(node, ledger)| {
            let awaited = ledger.rejections_in(window).map(|(sha256, it)| (sha256, &it.name, &*it.reason));
            let in_doubt = self.refused_rows.in_doubt(window, node).filter(|(_, guard)| guard.is_refused);
            let all = awaited.chain(in_doubt.map(|(sha256, guard)| (sha256, &guard.name, IN_DOUBT)));
            all.unique_by(|&(sha256, ..)| sha256).map(move |(_, name, reason)| RefusedFile {
                window,
                node,
                name: name.clone(),
                reason: reason.to_owned(),
            })
        })
    }
}

const IN_DOUBT: &str = "its rows count, and another file may repeat them: run `table dismiss`";

/// More would only repeat that a source is silent.
const SHORTFALLS_PER_FEED_MAX: usize = 100;

impl State {
    /// Whether anything waits for this table's receipts.
    pub fn needs_receipts(&self, table: &str) -> bool {
        self.tables.get(table).is_some_and(|data| data.ledger.expects_receipts())
            || self.schedules.values().any(|schedule| schedule.tables.contains(table))
    }

    /// For a table that needs no receipts, only those with files that may be copies.
    pub fn feeds(&self, table: &str, before: Window) -> Vec<Feed> {
        let Some(data) = self.tables.get(table) else { return Vec::new() };
        let (ledger, needs_receipts) = (&data.ledger, self.needs_receipts(table));
        let in_doubt =
            if needs_receipts { ledger.sources_in_doubt() } else { ledger.equal_files.sources_in_doubt().collect() };
        let sources = ledger
            .all_sources()
            .filter(|&(node, index, it)| (needs_receipts && it.counts()) || in_doubt.contains(&(node, index)));
        let silent = if needs_receipts { data.silent_windows(before) } else { Default::default() };
        sources
            .map(|(node, index, source)| {
                let owed = |&window: &Window| {
                    let shortfall = ledger.shortfall(node, index, source, window)?;
                    (needs_receipts || shortfall.question().is_some()).then_some((window, shortfall))
                };
                let recorded = data.windows.range(..before).rev().filter_map(|(window, _)| owed(window));
                let silent = silent.iter().filter_map(owed).take(SHORTFALLS_PER_FEED_MAX);
                let shortfalls =
                    Vec::from_iter(recorded.take(SHORTFALLS_PER_FEED_MAX).merge_by(silent, |a, b| a.0 > b.0));
                let expired =
                    shortfalls.iter().map(|&(window, _)| window).filter(|&it| data.tombstones.has(it)).collect();
                Feed { source: Source::new(node, &source.name), receipts: source.receipts, shortfalls, expired }
            })
            .collect()
    }
}
