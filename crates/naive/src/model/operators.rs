//! What an operator's words do.

use itertools::Itertools;

use super::{End, Fact, File, Listing, Model, Standing, Worth, last};
use crate::step::*;

impl Model {
    pub(super) fn withdraw(&mut self, whom: Whom, window: Window, target: Target) {
        let mut found = self.answering_to(target, window);
        self.is_left_open |= matches!(whom, Whom::Box(_)) && found.iter().any(|it| self.has_no_known_box(it.0));
        found.retain(|&(file, _)| self.is_of(whom, file));
        // A name that is asked for again must not take the file that has come in the first one's place.
        if let Ok(file) = found.iter().map(|it| it.0).all_equal_value()
            && found.iter().any(|&(_, counts)| counts)
        {
            let own = self.listings.iter().filter(|it| it.file == file && (it.is_by_time || it.window == window));
            for it in Vec::from_iter(own.map(|it| it.window).filter(|&it| self.knows_all_that_expired(it))) {
                self.say(Fact::ThinnedWhole(it));
            }
            self.take_out(file, window, target);
        }
    }

    /// The files that the window lists, awaits or shows as refused, and whether each still counts.
    fn answering_to(&self, target: Target, window: Window) -> Vec<(File, bool)> {
        let has_name = |file: File| match target {
            Target::Digest(bytes) => file.1 == bytes,
            Target::Name(name) => self.has(Fact::Came(file, name)),
        };
        let fits = |it: &&Listing| if it.is_by_time { has_name(it.file) } else { target.fits(it.file.1, it.name) };
        let listed =
            self.all_listings().filter(|it| it.window == window && Some(it.from) > self.when(Fact::Emptied(window)));
        let mut found =
            Vec::from_iter(listed.filter(fits).map(|it| {
                (it.file, !it.is_withdrawn || !self.is_withdrawn(it.file) && !self.is_pushed_whole(it.file))
            }));
        for (source, file, _, is_pushed) in self.lines(window).into_iter().filter(|line| target.fits(line.1.1, line.2))
        {
            if !self.is_pushed_whole(file) || self.awaited(source, window).contains(&(file, is_pushed)) {
                found.push((file, !self.is_withdrawn(file)));
            } else if !self.has_come(file, window, is_pushed) {
                found.push((file, false));
            }
        }
        found.extend(self.shown(window).filter(|&file| has_name(file)).map(|file| (file, !self.is_withdrawn(file))));
        found
    }

    /// Boxes hand in what they heard of the named source in any order, so a recovery may give it any of them.
    fn has_no_known_box(&self, file: File) -> bool {
        let last_heard = self.when_any(|it| matches!(it, Fact::Through(_)));
        file.0 == Source::Named
            && !self.listings.iter().any(|it| it.file == file)
            && (self.when(Fact::Recovered)..self.when(Fact::HandedIn)).contains(&last_heard)
    }

    /// A box stands also for the files of the named source that came through it.
    fn is_of(&self, whom: Whom, file: File) -> bool {
        let mut listings = self.listings.iter().filter(|it| it.file == file).peekable();
        match whom {
            Whom::One(source) => source.holder() == file.0,
            Whom::Box(_) if file.0 != Source::Named => whom.covers(file.0),
            Whom::Box(node) if listings.peek().is_none() => last!(self, Fact::Through(via) => via) == Some(node),
            Whom::Box(node) => listings.any(|it| it.via == node),
        }
    }

    pub(super) fn take_out(&mut self, file: File, window: Window, target: Target) {
        let goes_whole = self.counted(file).last().is_some_and(|it| it.is_by_time);
        let goes = |it: &Listing| {
            it.file == file && (goes_whole || it.is_by_time || it.window == window && target.fits(file.1, it.name))
        };
        let was_pushed_whole = self.is_pushed_whole(file);
        self.end(End::Withdrawn, goes);
        let names_it =
            |&it: &Window| self.live_of(file).next().is_none() && self.lines(it).iter().any(|line| line.1 == file);
        let reached = self.listings.iter().filter(|it| goes(it)).map(|it| it.window).chain(WINDOWS.filter(names_it));
        let reached = Vec::from_iter(reached.chain([window]));
        reached.iter().for_each(|&it| self.say(Fact::Thinned(it)));
        self.say(Fact::TakenOut(file, window, if goes_whole { Target::Digest(file.1) } else { target }));
        if self.is_owed(self.owner(file)) {
            self.say(Fact::WasOwed(file));
        }
        self.say(Fact::Touched(window));
        self.say(Fact::StruckOff(file, window));

        if self.live_of(file).next().is_none() {
            self.say(Fact::Withdrawn(file, true));
            self.say(Fact::Acknowledged(file, false));
            self.say(Fact::Flawed(file, false));
            // With a key, nobody has been told of its copies.
            let copies = self
                .live()
                .filter(|it| self.traits().has_key && it.file.1 == file.1 && it.is_by_time != was_pushed_whole);
            for copy in Vec::from_iter(copies.map(|it| it.file).unique()) {
                self.say(Fact::Suspect(copy));
                self.listings
                    .iter_mut()
                    .filter(|it| it.file == copy && it.end.is_none())
                    .for_each(|it| it.suspected_at = Some(self.now));
            }
            // Results may also hold it from before it expired, or from an earlier table.
            self.listings
                .iter_mut()
                .chain(&mut self.given_up)
                .filter(|it| goes(it) && reached.contains(&it.window))
                .for_each(|it| it.is_withdrawn = true);
        }
        if !self.is_withdrawn(file) && self.live_of(file).all(|it| it.suspected_at.is_none()) {
            self.say(Fact::Cleared(file));
        }
        for copy in Source::all().map(|source| (source, file.1)) {
            let has_gone =
                (self.is_acknowledged(copy) || self.is_pushed_whole(copy)) && self.live_of(copy).next().is_none();
            if has_gone && self.is_withdrawn(file) {
                self.say(Fact::Suspect(copy));
            }
        }
    }

    pub(super) fn dismiss(&mut self, window: Window, keep_rows: bool) -> bool {
        let in_doubt = self.in_doubt(window);
        if !in_doubt.is_empty() && !keep_rows {
            return false;
        }
        for file in in_doubt {
            if self.is_flawed(file) {
                self.say(Fact::StruckOff(file, window));
            }
            let mut windows = Vec::from_iter(self.live_of(file).filter(|it| it.is_by_time).map(|it| it.window));
            windows.extend(WINDOWS.filter(|&it| self.is_flawed(file) && self.in_doubt(it).contains(&file)));
            windows.into_iter().chain([window]).for_each(|window| self.say(Fact::Kept(file, window)));
        }
        let concerned = self.lines(window).into_iter().map(|line| line.1).chain(self.shown(window));
        Vec::from_iter(
            concerned
                .filter(|&file| self.is_refused(file) && !self.is_withdrawn(file) && !self.is_struck_off(file, window)),
        )
        .into_iter()
        .flat_map(|file| [Fact::StruckOff(file, window), Fact::GivenUp(file.1)])
        .for_each(|fact| self.say(fact));

        if self.has_record(window) {
            self.say(Fact::Dismissed(window));
            self.end_moved_pushes();
        }
        true
    }

    fn excuse(&mut self, whom: Whom, window: Window) {
        for file in self.files_in(window) {
            let source = self.owner(file);
            if whom.covers(source) && !self.has_receipt(source, window) && self.unnamed(file, window) > 0 {
                self.say(Fact::Excused(file, window, true));
            }
        }
    }

    fn owing(&self, whom: Whom) -> Vec<Source> {
        // A box that has never been heard from can only be given up whole.
        let can_be_meant = |source| matches!(whom, Whom::Box(_)) || self.standing(source) != Standing::Presumed;
        Source::all().filter(|&source| whom.covers(source) && can_be_meant(source) && self.is_owed(source)).collect()
    }

    pub(super) fn declare_lost(&mut self, whom: Whom, only: Option<Window>) {
        let has_gone =
            |it| self.is_expired(it) && !self.has_record(it) && self.holdings(it).iter().any(|it| it.rows > 0);
        if only.is_some_and(has_gone) {
            return;
        }
        let owing = self.owing(whom);
        if owing.is_empty() || !owing.iter().all(|&it| self.has_untaken_files(it)) {
            WINDOWS.filter(|&it| only.is_none_or(|only| only == it)).for_each(|window| self.excuse(whom, window));
        }
        for source in owing {
            let has_untaken_files = self.has_untaken_files(source);
            for window in WINDOWS.filter(|&it| only.is_none_or(|only| only == it) && !has_untaken_files) {
                self.awaited(source, window).into_iter().for_each(|(file, _)| self.say(Fact::StruckOff(file, window)));
                self.say(Fact::StoodIn(source, only));
                if only.is_some() && self.worth(source, window) == Some(Worth::Partial) {
                    self.say(Fact::Worth(window, Worth::Accepted));
                }
                if only.is_some() {
                    self.say(Fact::Begun(window));
                }
            }
        }
    }

    pub(super) fn stop_feeding(&mut self, whom: Whom) {
        WINDOWS.for_each(|window| self.excuse(whom, window));
        if let Whom::One(own @ Source::Spool(node)) = whom
            && ![Standing::Unknown, Standing::Presumed].contains(&self.standing(own))
        {
            self.say(Fact::HeldFolders(node));
        }
        if self.has_spool() && !self.owing(whom).is_empty() {
            self.say(Fact::HadSpool);
        }
        let was_watched = self.expects_receipts();
        for source in self.owing(whom) {
            self.say(Fact::WasWatched(source, was_watched));
            self.say(Fact::WasOnlyPresumed(
                source,
                self.standing(source) == Standing::Presumed && !self.is_paused(source),
            ));
            let is_undecided = self.standing(source) == Standing::Undecided;
            self.say(Fact::Stands(source, if is_undecided { Standing::Archive } else { Standing::Stopped }));
        }
        if let Whom::Box(node) = whom {
            self.deny(node);
            self.say(Fact::LeftAlone(node, true));
        }
    }

    pub(super) fn write_off(&mut self, segment: u16, window: Window, seen: Time) {
        let unseen =
            Vec::from_iter(self.absent_from_lost_histories.iter().filter(|it| it.1.contains(&seen)).map(|it| it.0));
        let was_seen = |it: &Listing| it.from <= seen && !unseen.contains(&it.from);
        let is_lost =
            |it: &Listing| it.window == window && segment_of(it.via) == segment && it.rows > 0 && was_seen(it);
        for file in Vec::from_iter(self.live().filter(|it| is_lost(it)).map(|it| it.file)) {
            self.say(Fact::StruckOff(file, window));
            self.say(Fact::WroteOff(window));
        }
        self.end(End::WrittenOff, is_lost);
    }
}
