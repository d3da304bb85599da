//! What is known of files that went under earlier rules, or too long ago for [`super::gone_files`]: at most when they went.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use super::withdrawn_input::{Holding, Holdings};
use super::{File, Position, Rules, State};

/// A quarter of a million files, of all tables.
const PRINT_BYTES_MAX: usize = 1 << 20;
const PRINT_BYTES: usize = 4;
const BATCHES_MAX: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerFiles {
    /// The first bytes of their digests, by when they went.
    batches: VecDeque<(Position, Bytes)>,
    /// A job that was pinned before this may hold a file that went without a trace.
    pub known_from: Position,
}

impl FormerFiles {
    pub fn add(&mut self, digests: impl IntoIterator<Item = Digest>, now: Position) {
        let prints = Vec::from_iter(digests.into_iter().flat_map(|it| it.0.into_iter().take(PRINT_BYTES)));
        self.batches.extend((!prints.is_empty()).then(|| (now, Bytes::copy_from_slice(&prints))));
        let mut bytes: usize = self.batches.iter().map(|(_, prints)| prints.len()).sum();
        while (bytes > PRINT_BYTES_MAX || self.batches.len() > BATCHES_MAX)
            && let Some((at, prints)) = self.batches.pop_front()
        {
            (self.known_from, bytes) = (at, bytes - prints.len());
        }
    }

    fn last_went(&self, sha256: Digest, before: Position) -> Option<Position> {
        let has_it = |prints: &Bytes| prints.chunks(PRINT_BYTES).any(|print| sha256.0.starts_with(print));
        self.batches.iter().rfind(|(at, prints)| *at < before && has_it(prints)).map(|&(at, _)| at)
    }
}

impl State {
    /// Every job from before the file's present listings, if it may have had a copy then.
    pub(super) fn possible_holdings(
        &self,
        table: &str,
        sha256: Digest,
        window: Window,
        listings: &[(Window, File)],
    ) -> Holdings {
        let (data, former) = (&self.tables[table], &self.additions.former_files);
        let windows = BTreeSet::from_iter(listings.iter().map(|&(window, _)| window).chain([window]));
        let was_dropped = self
            .scheduled_over(&windows)
            .iter()
            .any(|job| job.pin.tables.contains_key(table) && job.pin.position < data.table.created_at);
        // The ledger would still know a file that has rows of a window that never expired.
        let may_be_forgotten = was_dropped || windows.iter().all(|&it| data.tombstones.has_had(it));
        let holding = |window: Window| {
            let listing = listings.iter().find(|(at, _)| *at == window);
            let added_at =
                || listing.and_then(|(_, it)| data.added_at(window, it.node, &it.name)).unwrap_or(self.position);
            let since = if data.tombstones.has_had(window) { added_at() } else { data.table.created_at };
            let forgotten = may_be_forgotten.then_some(former.known_from.min(since));
            // Its other windows may have gone at any time after its first.
            let end = former.last_went(sha256, since).map(|_| since).or(forgotten).filter(|&end| end > 0)?;
            Some((window, vec![Holding { pins: 0..end, segment: None }]))
        };
        windows.iter().copied().filter_map(holding).collect()
    }

    /// Under the second rules, for the listings of a file that is about to be withdrawn.
    pub(super) fn mark_holders_of_former_copy(&mut self, table: &str, sha256: Digest, listings: &[(Window, File)]) {
        let (data, former) = (&self.tables[table], &self.additions.former_files);
        let windows = BTreeSet::from_iter(listings.iter().map(|&(window, _)| window));
        let readers = if self.follows(Rules::Second) { self.scheduled_over(&windows) } else { Vec::new() };
        let Some(first) = readers.iter().find(|job| job.pin.tables.contains_key(table)).map(|job| job.pin.position)
        else {
            return;
        };
        // The ledger would still know a file that has rows of a window that never expired.
        let may_be_forgotten = first < data.table.created_at || windows.iter().all(|&it| data.tombstones.has_had(it));
        let holding = |(window, file): &(Window, File)| {
            let is_refill = data.tombstones.has_had(*window);
            let since = if is_refill { data.added_at(*window, file.node, &file.name)? } else { data.table.created_at };
            let went = former.last_went(sha256, since).or(may_be_forgotten.then_some(former.known_from.min(since)))?;
            (first < went).then(|| (*window, vec![Holding { pins: first..went, segment: None }]))
        };
        let holdings = Holdings::from_iter(listings.iter().filter_map(holding));
        self.mark_holders(table, &holdings);
    }
}
