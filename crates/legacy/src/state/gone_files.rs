//! Files whose listings have expired or gone with their table, and may come again.
//!
//! A job holds a file if it read one of the file's windows, and was pinned after the file came and before that window went.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::content::Content;
use super::late_files::{pack, unpack};
use super::tables::TableData;
use super::withdrawn_input::{Holding, Holdings};
use super::{Delivery, File, Job, Position, Rules, State, window_after};

/// Of all tables. Each takes about ten bytes.
const FILES_MAX: usize = 1 << 18;
const BATCHES_MAX: usize = 10_000;
pub(super) const PRINT_BYTES: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GoneFiles {
    pub(super) batches: VecDeque<Batch>,
    /// By table and window, the kept files that had been there before, with the pins that had them then.
    repeats: BTreeMap<String, BTreeMap<Window, Repeats>>,
}

type Repeats = BTreeMap<Digest, Range<Position>>;

/// Windows that went together, and the files that lost their first listing by that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) table: String,
    at: Position,
    #[serde(with = "super::window_runs")]
    windows: Vec<Window>,
    /// The last window of any of its files.
    reach: Option<Window>,
    /// The first bytes of each file's digest.
    pub(super) prints: Bytes,
    pub(super) files: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct GoneFile {
    added_at: Position,
    is_split: bool,
    pub(super) runs: Vec<RangeInclusive<Window>>,
}

impl GoneFile {
    fn covers(&self, window: Window) -> bool {
        self.runs.iter().any(|run| run.contains(&window))
    }
}

impl Batch {
    fn copies(&self, digests: &[Digest]) -> Vec<GoneFile> {
        let is_meant = |print: &[u8]| digests.iter().any(|it| it.0.starts_with(print));
        let hits = BTreeSet::from_iter(self.prints.chunks(PRINT_BYTES).positions(is_meant));
        let files = if hits.is_empty() { Vec::new() } else { unpack(&self.files) };
        files.into_iter().enumerate().filter(|(index, _)| hits.contains(index)).map(|(_, file)| file).collect()
    }
}

impl TableData {
    /// A pushed file's twins in other windows are other files, and stay.
    fn going_files(
        &self,
        going: &BTreeSet<Window>,
        contents: impl Iterator<Item = (NodeId, Digest, Content)>,
    ) -> Vec<(Digest, GoneFile)> {
        let mut by_window = BTreeMap::<_, Vec<_>>::new();
        for (node, key, mut content) in contents {
            let windows = BTreeSet::from_iter(std::mem::take(&mut content.windows));
            let copies = match content.is_split {
                true => vec![windows],
                false => windows.intersection(going).map(|&it| [it].into()).collect(),
            };
            for windows in copies {
                let runs = windows.iter().map(|&it| it..=it).coalesce(|run, next| {
                    let follows = window_after(*run.end(), self.window_s.into()) == *next.start();
                    if follows { Ok(*run.start()..=*next.end()) } else { Err((run, next)) }
                });
                // A file's newest window is listed first.
                let Some(&newest) = windows.last() else { continue };
                by_window.entry(newest).or_default().push((node, key, content.clone(), runs.collect_vec()));
            }
        }
        let of_window = |(window, files): (Window, Vec<(NodeId, Digest, Content, _)>)| {
            let first_added = self.first_added(window);
            files.into_iter().map(move |(node, key, content, runs)| {
                (key, GoneFile { added_at: first_added(node, &content), is_split: content.is_split, runs })
            })
        };
        by_window.into_iter().flat_map(of_window).sorted_by_key(|(_, file)| file.added_at).collect()
    }
}

impl State {
    /// Before the windows go.
    pub(super) fn note_going(
        &mut self,
        table: &str,
        going: &BTreeSet<Window>,
        contents: impl Iterator<Item = (NodeId, Digest, Content)>,
    ) {
        let files = self.tables[table].going_files(going, contents.take(FILES_MAX + 1));
        let GoneFiles { batches, repeats } = &mut self.additions.gone_files;
        repeats.get_mut(table).into_iter().for_each(|it| it.retain(|window, _| !going.contains(window)));
        repeats.retain(|_, it| !it.is_empty());
        if going.is_empty() && files.is_empty() {
            return;
        }
        let prints = Vec::from_iter(files.iter().flat_map(|(key, _)| key.0.into_iter().take(PRINT_BYTES)));
        batches.push_back(Batch {
            table: table.to_owned(),
            at: self.position,
            windows: going.iter().copied().collect(),
            reach: files.iter().filter_map(|(_, file)| Some(*file.runs.last()?.end())).max(),
            prints: Bytes::copy_from_slice(&prints),
            files: pack(files.into_iter().map(|(_, file)| file)),
        });
        let mut count: usize = batches.iter().map(|it| it.prints.len() / PRINT_BYTES).sum();
        while (count > FILES_MAX || batches.len() > BATCHES_MAX)
            && let Some(old) = batches.pop_front()
        {
            count -= old.prints.len() / PRINT_BYTES;
            let mut own = [&old].into_iter().chain(batches.iter()).filter(|it| it.table == old.table);
            let all_went = own.find(|it| it.windows.last() >= old.reach.as_ref()).map_or(old.at, |it| it.at);
            let known_from = &mut self.additions.former_files.known_from;
            *known_from = all_went.max(*known_from);
        }
    }

    /// Files that lost some of their listings under earlier rules would never be noted.
    pub(super) fn adopt_half_gone_files(&mut self) {
        for (table, ledger) in Vec::from_iter(self.tables.iter().map(|(name, it)| (name.clone(), it.ledger.clone()))) {
            self.note_going(&table, &BTreeSet::new(), ledger.listed().filter(|(.., it)| !it.expired.is_empty()));
        }
    }

    /// Where the former copies of a file are held.
    fn former_copies(&self, table: &str, digests: &[Digest], is_meant: impl Fn(&GoneFile) -> bool) -> Holdings {
        let batches = Vec::from_iter(self.additions.gone_files.batches.iter().filter(|it| it.table == table));
        let mut holdings = Holdings::new();
        for (index, batch) in batches.iter().enumerate() {
            for file in batch.copies(digests).into_iter().filter(&is_meant) {
                let gone = batches[index..].iter().flat_map(|it| it.windows.iter().map(|&window| (window, it.at)));
                let kept = self.tables[table].windows.keys().map(|&window| (window, self.position));
                for (window, end) in gone.chain(kept).filter(|&(it, _)| file.covers(it)).unique_by(|&(it, _)| it) {
                    holdings.entry(window).or_default().push(Holding { pins: file.added_at..end, segment: None });
                }
            }
        }
        holdings
    }

    /// For a file that is about to be withdrawn by this window, with the listings that it has now.
    pub(super) fn mark_holders_of_gone_copies(
        &mut self,
        table: &str,
        (sha256, content): (Digest, &Content),
        window: Window,
        listings: &[(Window, File)],
    ) {
        let digests = Vec::from_iter(listings.first().map(|(_, file)| file.content).into_iter().chain([sha256]));
        let mut holdings =
            self.former_copies(table, &digests, |it| it.is_split || content.is_split || it.covers(window));
        let known_from = self.additions.former_files.known_from;
        for (window, possible) in self.possible_holdings(table, sha256, window, listings) {
            let known = holdings.entry(window).or_default();
            if known.iter().all(|it| it.pins.start >= known_from) {
                known.extend(possible);
            }
        }
        self.mark_holders(table, &holdings);
    }

    /// For a file that is about to be listed.
    pub(super) fn note_repeat(&mut self, table: &str, Delivery { sha256, blake3, parts, .. }: &Delivery) {
        let windows = parts.iter().map(|&(window, _)| window);
        let refilled = Vec::from_iter(windows.filter(|&it| self.tables[table].tombstones.has_had(it)));
        if !self.follows(Rules::Third) || refilled.is_empty() {
            return;
        }
        let holdings = self.former_copies(table, &[*sha256, *blake3], |_| true);
        for (window, holdings) in refilled.into_iter().filter_map(|it| holdings.get_key_value(&it)) {
            let over = holdings.iter().map(|it| it.pins.clone()).filter(|pins| pins.end < self.position);
            if let Some(pins) = over.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) {
                let repeats = self.additions.gone_files.repeats.entry(table.to_owned()).or_default();
                repeats.entry(*window).or_default().insert(*blake3, pins);
            }
        }
    }

    /// Whether a job has this file's rows from a former copy or, as a scheduled one does, has counted them as later rows.
    pub(super) fn knows_former_copy(&self, job: &Job, table: &str, window: Window, file: &File) -> bool {
        let pins = self.additions.gone_files.repeats.get(table).and_then(|it| it.get(&window)?.get(&file.content));
        pins.is_some_and(|it| job.pin.position < it.end && (job.schedule.is_some() || it.start < job.pin.position))
    }
}
