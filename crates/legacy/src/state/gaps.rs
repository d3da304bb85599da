//! What keeps a result from being final.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, SegmentId, Window};

use super::{RefusedFile, ResultGaps, Source, State};

/// A job keeps its gaps for ever. `missing_boxes` is whole even so.
const SHORTFALLS_MAX: usize = 1_000;

/// What is known to be missing from a job's input, or not known to be there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// Boxes that have a shortfall, or whose files were left out.
    pub missing_boxes: BTreeSet<NodeId>,
    pub refused_files: Vec<RefusedFile>,
    pub left_out: BTreeSet<SegmentId>,
    pub shortfalls: Vec<WindowShortfalls>,
    /// Windows of which some input has expired, or was given up in a forced recovery.
    pub expired: BTreeSet<Window>,
    /// Tables for which nobody vouches.
    pub sourceless: BTreeSet<String>,
    /// By table of results.
    pub results: BTreeMap<String, ResultGaps>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowShortfalls {
    pub table: String,
    pub window: Window,
    pub sources: Vec<(Source, Shortfall)>,
}

/// How a source's receipts for a window differ from what it has delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    pub lacks_receipt: bool,
    /// Files that a receipt names, and that are not acknowledged.
    pub awaited_files: u32,
    /// The first few of those. If none is awaited, it may have a question: stored jobs have room for no further field.
    pub awaited_names: Vec<String>,
    /// Acknowledged files that no receipt names.
    pub unnamed_files: u32,
}

impl Shortfall {
    /// Says that a file of the source may be a copy. Files that it still owes are told first.
    pub(super) fn ask(&mut self, question: String) {
        self.awaited_names.extend((self.awaited_files == 0).then_some(question));
    }

    pub(super) fn question(&self) -> Option<&String> {
        self.awaited_names.first().filter(|_| self.awaited_files == 0)
    }
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(question) = self.question() {
            return write!(
                f,
                "has delivered {question}: `table withdraw` the copy, or run `table dismiss --keep-rows`"
            );
        } else if self.lacks_receipt {
            return f.write_str("has sent no receipt");
        }
        let names = self.awaited_names.iter().map(|name| format!("{name:?}")).join(", ");
        let awaited = match (self.awaited_files as usize).saturating_sub(self.awaited_names.len()) {
            0 => format!("has not delivered {names}"),
            more => format!("has not delivered {names} and {more} more"),
        };
        let unnamed = match self.unnamed_files {
            1 => "has delivered a file that no receipt names".to_owned(),
            files => format!("has delivered {files} files that no receipt names"),
        };
        let parts = [(self.awaited_files, awaited), (self.unnamed_files, unnamed)];
        f.write_str(&parts.into_iter().filter(|(files, _)| *files > 0).map(|(_, text)| text).join(", and "))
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
        let segments = self.left_out.iter().map(|segment| format!("segment {} is left out", segment.0));
        let shortfalls = || self.shortfalls.iter().flat_map(|it| it.sources.iter().map(|source| (it.window, source)));
        let sources = shortfalls().map(|(window, (source, shortfall))| format!("for {window}, {source} {shortfall}"));
        let explained: BTreeSet<_> = shortfalls().map(|(_, (source, _))| source.node).collect();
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

impl State {
    /// What a scheduled job over these tables and windows would lack now.
    pub fn gaps(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>) -> Gaps {
        self.gaps_of(tables, windows, true)
    }

    /// Whoever submits a job by hand vouches for it, if the table has no spool and has never had a receipt.
    pub(super) fn gaps_of(&self, tables: &BTreeSet<String>, windows: &BTreeSet<Window>, is_scheduled: bool) -> Gaps {
        let (mut gaps, mut room) = (Gaps::default(), SHORTFALLS_MAX);
        for (name, data) in tables.iter().filter_map(|name| self.tables.get_key_value(name)) {
            // A schedule has the window's earlier result to go by, and a backfill is an operator's second word.
            let is_short = |window| !is_scheduled && self.is_short_refill(name, window);
            let has_lost = |&&it: &&Window| data.tombstones.has(it) || self.has_lost_input(name, it) || is_short(it);
            gaps.expired.extend(windows.iter().filter(has_lost));
            let needs_receipts = !data.table.is_lookup && (is_scheduled || data.ledger.expects_receipts());
            if !needs_receipts {
                // Whoever submits it may not know of them.
                let in_doubt = data.ledger.refused_rows.windows_in_doubt().filter(|it| windows.contains(it));
                gaps.refused_files.extend(in_doubt.flat_map(|window| data.ledger.refused_files(window)).take(room));
            }
            gaps.sourceless
                .extend((needs_receipts && is_scheduled && !data.ledger.has_sources()).then(|| name.clone()));
            for &window in windows {
                let mut sources = match needs_receipts {
                    true => Vec::from_iter(data.ledger.shortfalls(window)),
                    false => Vec::from_iter(data.ledger.questions(window)),
                };
                gaps.missing_boxes.extend(sources.iter().map(|(source, _)| source.node));
                if needs_receipts {
                    gaps.refused_files.extend(data.ledger.refused_files(window).take(room));
                }
                sources.truncate(room);
                room -= sources.len();
                if !sources.is_empty() {
                    gaps.shortfalls.push(WindowShortfalls { table: name.clone(), window, sources });
                }
            }
        }
        gaps
    }
}
