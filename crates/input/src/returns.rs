//! Files that come again after they were written off. A result that read them all is none the worse for either.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::listing::Part;
use crate::shelf::Place;
use crate::table::TableData;
use crate::window::{Losses, Removal};
use crate::{Content, Input, Position, Reading, Rule, Rules};

/// Past them a result is called outdated, which it may not be.
const CHOICES_TRIED_MAX: usize = 1_024;

impl Losses {
    pub(crate) fn write_offs(&self) -> impl Iterator<Item = (&Removal, u64)> {
        self.removals.iter().filter(|(it, _)| it.withdrawn_at.is_none()).map(|(it, &count)| (it, count))
    }

    fn returns_since(&self, digest: Digest, since: Position) -> usize {
        self.returns.iter().flat_map(|it| it.range((digest, since)..=(digest, Position::MAX))).count()
    }

    /// Of the files that came again after an expiry, and have been written off since.
    pub(crate) fn refilled_rows_lost_since(&self, expired_at: Position) -> u64 {
        let is_refill =
            |it: &Removal| self.lost_refills.as_ref().is_some_and(|all| all.contains(&(it.digest, it.until)));
        let lost = self.write_offs().filter(|(it, _)| it.until > expired_at && is_refill(it));
        lost.filter(|(it, _)| self.returns_since(it.digest, it.until) == 0).map(|(it, count)| it.rows * count).sum()
    }

    /// The listings that have been written off since a pin and are not back, and whether each counted then.
    fn absent_since(&self, pin: Position) -> impl Iterator<Item = (Digest, bool)> {
        let since = self.write_offs().filter(|(it, _)| it.until >= pin).into_group_map_by(|(it, _)| it.digest);
        since.into_iter().flat_map(move |(digest, removals)| {
            let returns = self.returns_since(digest, pin);
            let gone = removals.iter().map(|it| it.1 as usize).sum::<usize>().saturating_sub(returns);
            let pinned: usize = removals.iter().filter(|it| it.0.counted_at(pin)).map(|it| it.1 as usize).sum();
            (0..gone).map(move |index| (digest, index < pinned))
        })
    }
}

impl TableData {
    /// From then on, this log has taken no row from the window but by a withdrawal.
    pub fn intact_since(&self, window: Window) -> Position {
        let write_offs = self.losses.get(&window).into_iter().flat_map(|it| it.write_offs()).map(|(it, _)| it.until);
        let expiry = self.expiries.get(window).and_then(|it| it.at.last().copied());
        write_offs.chain(expiry).fold(self.table.created_at, Position::max)
    }

    /// Call it when some of a file's listings have been written off.
    pub fn note_lost_refills(&mut self, place: Place, now: Position) {
        let file = self.file_at(place);
        for part in file.parts().filter(|it| it.head.is_written_off && it.head.ended_at == Some(now)) {
            let known_from = self.expiries.get(part.window).map_or(0, |it| it.known_from);
            let is_earlier_copy = |it: Part| {
                (it.window == part.window && it.head.ended_at.is_none() && it.head.added_at > known_from)
                    && (it.head.is_by_time || it.head.name == part.head.name)
                    && self.expiries.has_taken(&it)
            };
            if file.parts().any(is_earlier_copy) {
                let lost = self.losses.entry(part.window).or_default().lost_refills.get_or_insert_default();
                lost.insert((part.content(file.blake3).digest, now));
            }
        }
    }

    /// Call it when some of a file's listings have been withdrawn. What they had brought back is absent again.
    pub fn take_back_returns(&mut self, place: Place) {
        let file = self.file_at(place);
        for part in file.parts().filter(|it| it.head.withdrawn_at.is_some()) {
            let returns = self.losses.get_mut(&part.window).and_then(|it| it.returns.as_mut());
            returns.into_iter().for_each(|it| _ = it.remove(&(part.content(file.blake3).digest, part.head.added_at)));
        }
    }

    /// Call it when a file has been listed.
    pub fn note_returns(&mut self, place: Place, rules: Rules, now: Position) {
        if self.losses.is_empty() {
            return;
        }
        let file = self.file_at(place);
        let has_moved =
            BTreeSet::from_iter(file.parts().filter(|it| it.head.ended_at == Some(now)).map(|it| it.window));
        for part in file.parts().filter(|it| it.head.added_at == now && !has_moved.contains(&it.window)) {
            let digest = part.content(file.blake3).digest;
            // Version 2 also noted a file that had returned already, and so missed its next loss.
            let is_absent = |losses: &Losses| {
                let write_offs: u64 = losses.write_offs().filter(|it| it.0.digest == digest).map(|it| it.1).sum();
                write_offs > if rules.has(Rule::RememberedInput) { losses.returns_since(digest, 0) as u64 } else { 0 }
            };
            if self.losses.get(&part.window).is_some_and(is_absent) {
                self.losses[&part.window].returns.get_or_insert_default().insert((digest, now));
            }
        }
    }
}

impl Input {
    pub fn lacks_written_off_rows(&self, table: &str, window: Window) -> bool {
        let losses = self.data(table).and_then(|data| data.losses.get(&window));
        losses.is_some_and(|losses| losses.write_offs().any(|(it, _)| losses.returns_since(it.digest, it.until) == 0))
    }

    /// Whether the windows have just what a job read of them, less some files that have been written off.
    pub fn has_only_lost_files(&self, table: &str, reading: &Reading, windows: &BTreeSet<Window>) -> bool {
        let data = self.data(table).filter(|_| !self.precedes_a_short_refill(table, reading, windows));
        let Some(data) = data else { return false };
        let absent =
            windows.iter().filter_map(|it| data.losses.get(it)).flat_map(|it| it.absent_since(reading.position));
        let mut rest = reading.read;
        rest -= windows.iter().map(|&it| data.content(it)).sum();
        // A later listing may be of a file that it read, as after an expiry. One that it read may have a later twin.
        let (mut exceptions, mut later) = (Vec::new(), Content::default());
        for (digest, was_pinned) in absent {
            let (file, mut exception) = (Content { digest, ..Content::default() }, Content::default());
            if was_pinned {
                rest -= file;
                exception -= file;
            } else {
                later += file;
                exception += file;
            }
            exceptions.push(exception);
        }
        let choices = exceptions.into_iter().powerset().take(CHOICES_TRIED_MAX).map(|it| it.into_iter().sum());
        choices.chain([later]).any(|it: Content| it.digest == rest.digest)
    }
}
