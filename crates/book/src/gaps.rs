//! What keeps a result from being final.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{LeftOut, ListedFile, RefusedFile, Shortfall, Source, Wholeness};
use xorcast_model::{NodeId, SegmentId, Window};

/// A job keeps its gaps for ever. `missing_boxes` is whole even so.
const SHORTFALLS_MAX: usize = 1_000;
/// Of those whose results are missing, and of those whose results have expired.
pub const GAP_WINDOWS_MAX: usize = 10_000;

/// What is known to be missing from a job's input, or not known to be there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Gaps {
    /// Boxes that have a shortfall, or whose files were left out.
    #[n(0)]
    pub missing_boxes: BTreeSet<NodeId>,
    #[n(1)]
    pub refused_files: Vec<RefusedFile>,
    #[n(2)]
    pub left_out: BTreeSet<SegmentId>,
    #[n(3)]
    pub shortfalls: Vec<WindowShortfalls>,
    /// Windows of which some input has expired, or was given up in a forced recovery.
    #[n(4)]
    pub expired: BTreeSet<Window>,
    /// Tables for which nobody vouches.
    #[n(5)]
    pub sourceless: BTreeSet<String>,
    /// By table of results.
    #[n(6)]
    pub results: BTreeMap<String, ResultGaps>,
    /// By table, of segments that are not left out whole.
    #[n(7)]
    pub left_out_files: BTreeMap<String, BTreeSet<ListedFile>>,
    /// Tables that no operator has confirmed since a restore or a forced recovery.
    #[n(8)]
    pub doubted_tables: Option<BTreeSet<String>>,
    /// Known only at the commit.
    #[n(9)]
    pub conflicting_rows: Option<u64>,
    /// In words, what may be missing where no source is named for it. From cluster version 4 on.
    #[n(10)]
    pub doubts: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct WindowShortfalls {
    #[n(0)]
    pub table: String,
    #[n(1)]
    pub window: Window,
    #[n(2)]
    pub sources: Vec<(Source, Shortfall)>,
}

/// Why a job that reads one schedule's results is provisional.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ResultGaps {
    #[n(0)]
    pub provisional: BTreeSet<Window>,
    #[n(1)]
    pub missing: BTreeSet<Window>,
    /// These have a result, which was out of reach.
    #[n(2)]
    pub unreadable: BTreeSet<Window>,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether it may lack some shortfalls or refused files, which are then no ground for a decision.
    pub fn is_cut(&self) -> bool {
        self.listed_shortfalls().max(self.refused_files.len()) >= SHORTFALLS_MAX
    }

    fn listed_shortfalls(&self) -> usize {
        self.shortfalls.iter().map(|it| it.sources.len()).sum()
    }

    pub fn left_out_of(&self, table: &str) -> LeftOut<'_> {
        LeftOut { segments: &self.left_out, files: self.left_out_files.get(table) }
    }

    /// Whether `shortfalls` may have been cut short.
    pub fn may_have_unlisted_shortfalls(&self) -> bool {
        self.shortfalls.iter().map(|it| it.sources.len()).sum::<usize>() >= SHORTFALLS_MAX
    }

    pub fn leaves_out_files(&self) -> bool {
        !self.left_out.is_empty() || !self.left_out_files.is_empty()
    }

    /// Whether something that was there is left out here, and not in `other`.
    pub fn leaves_out_more_than(&self, other: &Self) -> bool {
        let was_unreadable = |table, window| other.results.get(table).is_some_and(|it| it.unreadable.contains(window));
        !self.left_out.is_subset(&other.left_out)
            || self.left_out_files.iter().any(|(table, files)| files.iter().any(|it| !other.left_out_of(table).has(it)))
            || self.results.iter().any(|(table, it)| it.unreadable.iter().any(|window| !was_unreadable(table, window)))
    }

    pub(crate) fn add(&mut self, table: &str, window: Window, wholeness: Wholeness) {
        let Wholeness { is_expired, is_sourceless, shortfalls: mut sources, refused_files } = wholeness;
        self.expired.extend(is_expired.then_some(window));
        self.sourceless.extend(is_sourceless.then(|| table.to_owned()));
        self.refused_files.extend(refused_files.into_iter().take(SHORTFALLS_MAX - self.refused_files.len()));
        if !sources.is_empty() {
            self.missing_boxes.extend(sources.iter().filter_map(|(_, shortfall)| shortfall.via));
            sources.truncate(SHORTFALLS_MAX - self.listed_shortfalls());
        }
        if !sources.is_empty() {
            self.shortfalls.push(WindowShortfalls { table: table.to_owned(), window, sources });
        }
    }
}

pub fn describe_gap(table: &str, window: Window) -> String {
    format!(
        "no load of table {table:?} vouches for window {window}; if it lacks nothing, say so with `xorcast load --from --to`"
    )
}

pub fn describe_conflicts(rows: u64) -> String {
    format!(
        "{rows} conflicting rows have another value under one key and version. Send the right ones with a higher version, \
         run `xorcast table withdraw` for the wrong file, or `ALTER TABLE ... SET (conflicts = 'greatest')`"
    )
}

impl fmt::Display for ResultGaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(windows, what): (&BTreeSet<Window>, &str)| match (windows.first(), windows.len()) {
            (None, _) => None,
            (Some(only), 1) => Some(format!("has {what} result for {only}")),
            (Some(first), count) => Some(format!("has {what} result for {first} and {} more", count - 1)),
        };
        let kinds = [(&self.missing, "no"), (&self.unreadable, "an unreadable"), (&self.provisional, "a provisional")];
        f.write_str(&kinds.into_iter().filter_map(describe).join(", and "))
    }
}

impl fmt::Display for Gaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMED_MAX: usize = 20;
        let expired = self
            .expired
            .iter()
            .map(|window| format!("input of window {window} has expired, or went in a forced recovery"));
        let sourceless = self.sourceless.iter().map(|table| format!("table {table:?} has no source"));
        let doubted = self.doubted_tables.iter().flatten().map(|table| {
            format!(
                "a restore or a forced recovery may have lost changes of table {table:?}: repeat them, and run `xorcast \
                 confirm --table {table}`"
            )
        });
        let sourceless = sourceless.chain(doubted).chain(self.conflicting_rows.map(describe_conflicts));
        let sourceless = sourceless.chain(self.doubts.iter().flatten().cloned());
        let segments = self.left_out.iter().map(|segment| format!("segment {} is left out", segment.0));
        let unread = self.left_out_files.values().flatten();
        let segments = segments.chain(unread.map(|it| format!("{:?} of {} is left out", it.name, it.node)));
        let shortfalls = || self.shortfalls.iter().flat_map(|it| it.sources.iter().map(|source| (it.window, source)));
        let sources = shortfalls().map(|(window, (source, shortfall))| format!("for {window}, {source} {shortfall}"));
        let explained: BTreeSet<_> = shortfalls().filter_map(|(_, (_, shortfall))| shortfall.via).collect();
        let boxes = self.missing_boxes.difference(&explained).map(|node| format!("{node} is missing"));
        let files = self.refused_files.iter().map(|it| format!("{} refused {:?} ({})", it.node, it.name, it.reason));
        let results = self.results.iter().map(|(table, gaps)| format!("{table} {gaps}"));
        let mut gaps =
            results.chain(expired).chain(sourceless).chain(segments).chain(files).chain(sources).chain(boxes);
        f.write_str(&gaps.by_ref().take(NAMED_MAX).join("; "))?;
        match gaps.count() {
            0 => Ok(()),
            more => write!(f, "; and {more} more"),
        }
    }
}
