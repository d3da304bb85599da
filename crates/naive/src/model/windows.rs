//! What a window holds, whether it is whole, and why not.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::{End, Fact, File, Listing, Model, Standing, Worth, last};
use crate::step::*;

/// What a window lacks of one source.
#[derive(Debug, Default, PartialEq)]
pub struct Lack {
    pub receipt: bool,
    pub awaited_files: usize,
    pub unnamed_files: usize,
}

#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    pub is_expired: bool,
    pub is_sourceless: bool,
    pub lacks: BTreeMap<Source, Lack>,
    pub in_doubt: Vec<Bytes>,
}

impl Verdict {
    pub fn is_whole(&self) -> bool {
        *self == Self::default()
    }
}

/// Sorted: bytes, their rows in a window, how they were read, and when they were suspected.
pub type Content = Vec<(Bytes, u64, Window, (Time, Time), Option<Time>)>;

impl Listing {
    pub fn content<'a>(listings: impl Iterator<Item = &'a Self>) -> Content {
        let of = |it: &Self| (it.file.1, it.rows, it.window, it.reading, it.suspected_at);
        listings.filter(|it| it.rows > 0).map(of).sorted().collect()
    }
}

impl Model {
    pub fn verdict(&self, window: Window, is_scheduled: bool) -> Verdict {
        let needs_receipts = is_scheduled || self.expects_receipts();
        let lacks = Source::all().filter(|_| needs_receipts).map(|source| (source, self.lack(source, window)));
        Verdict {
            is_expired: self.is_expired(window) || self.is_lost(window),
            is_sourceless: is_scheduled && !Source::all().any(|source| self.is_owed(source)),
            lacks: lacks.filter(|(_, lack)| *lack != Lack::default()).collect(),
            in_doubt: self.in_doubt(window).into_iter().map(|file| file.1).sorted().collect(),
        }
    }

    /// An operator's word on one window stands only in place of a receipt that has not come.
    fn has_stand_in(&self, source: Source, window: Window) -> bool {
        self.vouches(Fact::StoodIn(source, Some(window)), source, window) && !self.has_receipt(source, window)
    }

    fn is_stood_in_for(&self, source: Source, window: Window) -> bool {
        let pause = self.facts().rfind(|it| matches!(it.1, Fact::Paused(it, ..) if it == source));
        let paused_at = pause.filter(|it| matches!(it.1, Fact::Paused(.., end) if window < end)).map(|it| it.0);
        (self.has_stand_in(source, window)
            || self.when(Fact::StoodIn(source, None)).max(paused_at)
                > self.when(Fact::Stands(source, Standing::Unknown)))
            && !self.has_untaken_files(source)
    }

    fn lack(&self, source: Source, window: Window) -> Lack {
        let (is_owed, worth) = (self.is_owed_for(source, window), self.worth(source, window));
        let own = self.files_in(window).into_iter().filter(|&file| self.owner(file) == source);
        Lack {
            receipt: is_owed && worth.is_none_or(|it| it == Worth::Partial) && !self.is_stood_in_for(source, window),
            awaited_files: if is_owed { self.awaited(source, window).len() } else { 0 },
            unnamed_files: own.filter(|&it| !self.is_excused(it, window)).map(|it| self.unnamed(it, window)).sum(),
        }
    }

    /// Expiry ends all that was said of a window.
    fn holds(&self, fact: Fact, window: Window) -> bool {
        self.when(fact) > self.when(Fact::Emptied(window))
    }

    pub(super) fn has_receipt(&self, source: Source, window: Window) -> bool {
        self.vouches(Fact::Receipt(source, window), source, window)
    }

    /// `None` without a receipt.
    pub(super) fn worth(&self, source: Source, window: Window) -> Option<Worth> {
        let said = last!(self, Fact::Worth(it, worth) if it == window && source == Source::Named => worth);
        self.has_receipt(source, window).then_some(said.unwrap_or(Worth::Sound))
    }

    pub(super) fn vouches(&self, fact: Fact, source: Source, window: Window) -> bool {
        self.holds(fact, window)
            && self.when(fact) > self.when(Fact::Lost(window)).max(self.when(Fact::TakenBack(source.holder(), window)))
    }

    pub fn has_every_receipt(&self, window: Window) -> bool {
        let is_spared = |it| !self.is_owed(it) || !self.is_owed_for(it, window) && !self.is_stood_in_for(it, window);
        Source::all().all(|it| is_spared(it) || self.worth(it, window) == Some(Worth::Sound))
    }

    pub(super) fn files_in(&self, window: Window) -> BTreeSet<File> {
        self.live().filter(|it| it.window == window).map(|it| it.file).collect()
    }

    pub(super) fn is_excused(&self, file: File, window: Window) -> bool {
        self.when(Fact::Excused(file, window, true)) > self.when(Fact::Excused(file, window, false))
    }

    /// The lines of a window's receipts: whose, the file, its name, and whether the receipt was pushed.
    pub(super) fn lines(&self, window: Window) -> BTreeSet<(Source, File, Name, bool)> {
        let since = self.when(Fact::Emptied(window));
        let line = |(at, fact)| match fact {
            Fact::Named { by, window: of, file, name, is_pushed } if of == window && Some(at) > since => {
                Some((by, file, name, is_pushed))
            }
            Fact::Awaits(file, of) if of == window && Some(at) > since => {
                Some((file.0, file, file.1.name(false), false))
            }
            _ => None,
        };
        self.facts().filter_map(line).collect()
    }

    pub(super) fn shown(&self, window: Window) -> impl Iterator<Item = File> {
        let since = self.facts().rev().map(|it| it.1).take_while(move |&fact| fact != Fact::Emptied(window));
        since.filter_map(
            move |fact| if let Fact::Shown(file, it) = fact { (it == window).then_some(file) } else { None },
        )
    }

    fn pushed_names(&self, file: File, window: Window) -> usize {
        self.lines(window).into_iter().filter(|&(_, it, _, is_pushed)| it == file && is_pushed).count()
    }

    /// As far as a receipt for the window is concerned.
    pub(super) fn has_come(&self, file: File, window: Window, is_pushed: bool) -> bool {
        let here = self.all_listings().filter(|it| (it.file, it.window) == (file, window));
        let pushed = here.clone().filter(|it| !it.is_by_time && it.end.is_none());
        let has_expired =
            here.filter(|it| it.is_by_time).last().is_some_and(|it| Some(it.from) < self.when(Fact::Emptied(window)));
        self.is_acknowledged(file) && !has_expired || is_pushed && pushed.count() >= self.pushed_names(file, window)
    }

    pub(super) fn is_struck_off(&self, file: File, window: Window) -> bool {
        let ends = [Fact::Emptied(window), Fact::Awaits(file, window), Fact::AwaitedAgain(file, window)];
        self.when(Fact::StruckOff(file, window)) > self.when_any(|it| ends.contains(&it))
    }

    pub(super) fn awaited(&self, source: Source, window: Window) -> BTreeSet<(File, bool)> {
        let is_given_up = |file| self.is_withdrawn(file) || self.is_struck_off(file, window);
        let own = self.lines(window).into_iter().filter(|line| line.0 == source);
        own.filter(|&(_, file, _, is_pushed)| !self.has_come(file, window, is_pushed) && !is_given_up(file))
            .map(|line| (line.1, line.3))
            .collect()
    }

    /// How many of the file's listings in the window no receipt accounts for.
    pub(super) fn unnamed(&self, file: File, window: Window) -> usize {
        let listings = Vec::from_iter(self.live_of(file).filter(|it| it.window == window));
        let is_any_enough = self.is_pushed_by_time(file);
        let named_at = self.when_any(|fact| {
            matches!(fact, Fact::Named { file: it, window: of, .. } if it == file && (of >= window || is_any_enough))
        });
        let has_a_line = self.lines(window).iter().any(|line| line.1 == file);
        let is_pushed_apart = self.is_pushed_whole(file) && self.has(Fact::PushedApart(file));
        let named = match named_at
            > self.when_any(
                |fact| matches!(fact, Fact::Unnamed(it, from) if it == file && from.is_none_or(|from| from <= window && !is_any_enough)),
            ) {
            true => self.pushed_names(file, window).max((has_a_line || !is_pushed_apart).into()),
            false => 0,
        };
        listings.len().saturating_sub(named)
    }

    pub(super) fn in_doubt(&self, window: Window) -> BTreeSet<File> {
        let with_rows = || self.live().filter(|it| it.rows > 0);
        let traits = self.traits();
        let has_an_equal = |one: &Listing| {
            let mut equals = with_rows().filter(|it| it.file.1 == one.file.1 && it.file != one.file);
            let may_double = |it: &Listing| it.is_by_time != one.is_by_time || !traits.has_key && it.window == window;
            !traits.counts_equal_files && equals.any(may_double)
        };
        let is_doubted = |it: &&Listing| {
            self.is_flawed(it.file)
                || self.suspected_at(it.file) > self.when(Fact::MetFellows(it.file, true))
                || has_an_equal(it)
                || self.when(Fact::Mended(it.file)) > self.when(Fact::Withdrawn(it.file, true))
        };
        let listed = with_rows().filter(|it| it.window == window).filter(is_doubted).map(|it| it.file);
        let named = self.lines(window).into_iter().map(|line| line.1);
        let named = named.filter(|&file| self.is_flawed(file));
        listed.chain(named).filter(|&file| !self.is_kept(file, window)).collect()
    }

    fn is_kept(&self, file: File, window: Window) -> bool {
        let Some(kept_at) = self.when(Fact::Kept(file, window)) else { return false };
        // Any new file may be the mended copy of a flawed one.
        let is_wary = self.is_flawed(file) && !self.traits().has_key && self.files_in(window).contains(&file);
        let mut since = self.all_listings().filter(|it| it.window == window && it.from > kept_at && !it.is_reread);
        Some(kept_at)
            > self
                .when(Fact::Emptied(window))
                .max(self.when(Fact::FoundFlawed(file)))
                .max(self.suspected_at(file))
                .max(self.when(Fact::Mended(file)))
            && !since.any(|it| it.file == file || is_wary && it.rows > 0)
    }

    pub(super) fn expire(&mut self, window: Window) {
        // A forced recovery takes its receipts back.
        let has_had_files =
            self.all_listings().any(|it| it.window == window && Some(it.from) > self.when(Fact::Emptied(window)));
        if has_had_files
            || self.when(Fact::Begun(window)) > self.when(Fact::Emptied(window)).max(self.when(Fact::Lost(window)))
        {
            self.say(Fact::Expired { window, was_whole: !self.is_expired(window) });
        }
        if self.has_record(window) {
            self.say(Fact::Emptied(window));
            self.end(End::Expired, |it| it.window == window);
        }
    }

    pub(super) fn has_record(&self, window: Window) -> bool {
        self.when(Fact::Begun(window))
            .max(self.when_any(|fact| matches!(fact, Fact::Shown(_, it) | Fact::Touched(it) if it == window)))
            > self.when(Fact::Emptied(window))
    }

    /// The rules leave open whether such a window has a record, to be dismissed or to expire.
    pub fn was_only_touched(&self, window: Window) -> bool {
        self.has_record(window) && !self.holds(Fact::Begun(window), window) && self.shown(window).next().is_none()
    }

    pub fn had_a_write_off(&self, window: Window) -> bool {
        self.written_off_since(0).iter().any(|it| it.window == window)
    }

    pub fn written_off_since(&self, since: Time) -> Vec<Listing> {
        self.all_listings().filter(|it| matches!(it.end, Some((at, End::WrittenOff)) if at > since)).copied().collect()
    }

    pub fn was_emptied_since(&self, window: Window, since: Time) -> bool {
        self.table.is_none_or(|made_at| made_at > since) || self.when(Fact::Emptied(window)) > Some(since)
    }

    pub fn has_ever_expired(&self, window: Window) -> bool {
        self.has(Fact::Emptied(window))
    }

    /// Until an operator says that it has been filled again, and there is a sign of that.
    pub fn is_expired(&self, window: Window) -> bool {
        let rows_at = |at| self.listed_at(window, at).map(|it| it.rows).sum::<u64>();
        let Some(most_rows) = self.most_rows_expired(window) else { return false };
        let has_its_files = || {
            let had = self.held_since(window, self.when(Fact::Expired { window, was_whole: true }));
            Listing::content(had.iter()) == Listing::content(self.listed_at(window, self.now))
        };
        let is_stood_in_for = |it| self.has_stand_in(it, window);
        let has_no_copies = || !self.traits().has_key || has_its_files() || Source::all().any(is_stood_in_for);
        let has_a_sign = self.has(Fact::ThinnedWhole(window)) && has_its_files()
            || rows_at(self.now) >= most_rows && has_no_copies()
            || Source::all().any(|it| self.worth(it, window) == Some(Worth::Sound));
        !(self.when(Fact::Dismissed(window)) > self.when(Fact::Emptied(window)) && has_a_sign)
    }

    /// Whether it was filled again since, without a file that it had or got when it had expired.
    pub fn was_refilled_short_since(&self, window: Window, since: Time) -> bool {
        let wholes = self.facts().filter(|it| it.1 == Fact::Expired { window, was_whole: true }).map(|it| it.0);
        let ends = wholes.chain((!self.is_expired(window)).then_some(self.now));
        ends.tuple_windows().any(|(whole_at, end)| {
            let emptied_at = self.facts().rfind(|it| it.0 < end && it.1 == Fact::Emptied(window)).map(|it| it.0);
            let had = self.all_listings().filter(|it| it.window == window && it.rows > 0 && !it.is_withdrawn);
            let mut had = had.filter(|it| matches!(it.end, Some((at, End::Expired)) if whole_at < at && at < end));
            let is_back = |old: &Listing| {
                let mut later = self
                    .all_listings()
                    .filter(|it| it.window == window && Some(it.from) > emptied_at && it.from <= end);
                later.any(|it| it.file == old.file && (it.is_by_time || !old.is_by_time && it.name == old.name))
            };
            emptied_at > Some(since) && !had.all(is_back)
        })
    }

    fn most_rows_expired(&self, window: Window) -> Option<u64> {
        let expiries = self.facts().filter(|it| it.1 == Fact::Expired { window, was_whole: true });
        expiries.map(|(at, _)| self.listed_at(window, at).map(|it| it.rows).sum()).max()
    }

    pub(super) fn knows_all_that_expired(&self, window: Window) -> bool {
        let had = self.held_since(window, self.when(Fact::Expired { window, was_whole: true }));
        self.most_rows_expired(window).is_some_and(|most| had.iter().map(|it| it.rows).sum::<u64>() >= most)
    }

    pub fn is_lost(&self, window: Window) -> bool {
        let is_news = |fact: &Fact| matches!(*fact, Fact::Lost(it) | Fact::Dismissed(it) if it == window);
        self.facts.iter().rev().map(|it| it.1).find(is_news) == Some(Fact::Lost(window))
    }

    pub fn lose(&mut self, window: Window) {
        self.say(Fact::Lost(window));
        let lines = self
            .facts()
            .filter_map(|it| if let Fact::Named { file, window, .. } = it.1 { Some((file, window)) } else { None });
        let named = lines.into_grouping_map().max().into_iter().filter(|it| it.1 == window).map(|it| it.0);
        let (named, listed) = (BTreeSet::from_iter(named), self.files_in(window));
        let is_still_named = |&file: &File| self.lines(window).iter().any(|line| line.1 == file);
        self.is_left_open |= !named.difference(&listed).all(is_still_named);
        for file in &named | &listed {
            self.say(Fact::Unnamed(file, Some(window).filter(|_| !self.is_pushed_by_time(file))));
            let first = if self.is_pushed_by_time(file) { 0 } else { window };
            (first..WINDOWS.end).for_each(|it| self.say(Fact::Excused(file, it, false)));
            // Or no operator could stand in for the receipts that named it.
            for later in Vec::from_iter(self.live_of(file).map(|it| it.window).filter(|&it| it > window)) {
                self.say(Fact::TakenBack(file.0, later));
            }
        }
    }

    fn listed_at(&self, window: Window, at: Time) -> impl Iterator<Item = &Listing> {
        self.all_listings()
            .filter(move |it| it.window == window && it.from <= at && it.end.is_none_or(|end| end.0 > at))
    }

    /// What the window is known to hold. Expiry takes nothing from that.
    pub fn holdings(&self, window: Window) -> Vec<Listing> {
        let whole_at = self.when(Fact::Expired { window, was_whole: true }).filter(|_| self.is_expired(window));
        self.held_since(window, whole_at)
    }

    fn held_since(&self, window: Window, whole_at: Option<Time>) -> Vec<Listing> {
        let counts = |it: &&Listing| match it.end {
            Some((at, end)) => {
                end == End::Expired && !it.is_withdrawn && whole_at.is_some_and(|whole_at| at > whole_at)
            }
            None => true,
        };
        let all = Vec::from_iter(self.all_listings().filter(|it| it.window == window).filter(counts).copied());
        let is_of_the_last_kind = |it: &Listing| {
            all.iter().rfind(|last| last.file == it.file).is_some_and(|last| last.is_by_time == it.is_by_time)
        };
        all.iter()
            .copied()
            .rev()
            .filter(is_of_the_last_kind)
            .unique_by(|it| (it.file, (!it.is_by_time).then_some(it.name)))
            .collect()
    }
}
