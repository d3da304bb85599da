//! Which rows count: files and receipts as they come.

use super::{End, Fact, File, Listing, Model, Worth, last};
use crate::step::*;

impl Model {
    /// What is pushed to a box is one file with what a folder of that box has.
    fn identify(&self, source: Source, bytes: Bytes) -> File {
        let Source::Pusher(node) = source else { return (source, bytes) };
        let files = [(Source::Spool(node), bytes), (Source::Folder(node), bytes)];
        files.into_iter().find(|&file| self.is_known(file)).unwrap_or(files[0])
    }

    /// Also from an earlier table.
    pub(super) fn is_known(&self, file: File) -> bool {
        self.facts.iter().any(|it| matches!(it.1, Fact::Came(it, _) | Fact::TakenOut(it, ..) | Fact::Named { file: it, .. } if it == file))
    }

    pub(super) fn is_claimed(&self, file: File) -> bool {
        matches!(file.0, Source::Folder(_)) || self.has(Fact::Claimed(file))
    }

    /// It is the pusher's until a spool brings or names it.
    pub(super) fn owner(&self, file: File) -> Source {
        match file.0 {
            Source::Spool(node) if self.has(Fact::Pushed(file)) && !self.is_claimed(file) => Source::Pusher(node),
            source => source,
        }
    }

    pub(super) fn is_withdrawn(&self, file: File) -> bool {
        last!(self, Fact::Withdrawn(it, is) if it == file => is) == Some(true)
    }

    /// From any table, and not brought back.
    fn was_ever_withdrawn(&self, file: File) -> bool {
        let word = |&(_, fact): &(Time, Fact)| match fact {
            Fact::Withdrawn(it, is) if it == file => Some(is),
            Fact::WithdrawnFromALostTable(it) if it == file => Some(true),
            _ => None,
        };
        self.facts.iter().rev().find_map(word) == Some(true)
    }

    pub(super) fn is_acknowledged(&self, file: File) -> bool {
        last!(self, Fact::Acknowledged(it, is) if it == file => is) == Some(true)
    }

    pub(super) fn is_pushed_whole(&self, file: File) -> bool {
        self.was_last_pushed_whole(file) && !self.is_withdrawn(file)
    }

    fn was_last_pushed_whole(&self, file: File) -> bool {
        self.all_listings().filter(|it| it.file == file).last().is_some_and(|it| !it.is_by_time)
            && !self.is_acknowledged(file)
    }

    pub(super) fn is_pushed_by_time(&self, file: File) -> bool {
        last!(self, Fact::PushedByTime(it, is) if it == file => is) == Some(true)
    }

    pub(super) fn is_flawed(&self, file: File) -> bool {
        last!(self, Fact::Flawed(it, is) if it == file => is) == Some(true)
    }

    pub(super) fn suspected_at(&self, file: File) -> Option<Time> {
        self.when(Fact::Suspect(file))
            .filter(|&at| Some(at) > self.when(Fact::Withdrawn(file, true)).max(self.when(Fact::Cleared(file))))
    }

    pub(super) fn is_refused(&self, file: File) -> bool {
        last!(self, Fact::Refused(it, is) if it == file => is) == Some(true)
    }

    pub(super) fn live_of(&self, file: File) -> impl Iterator<Item = &Listing> + Clone {
        self.live().filter(move |it| it.file == file)
    }

    pub(super) fn deliver(&mut self, delivery: Delivery, seen: Time, traits: Traits) -> bool {
        let Delivery { source, bytes, .. } = delivery;
        let (file, whole_into) = (self.identify(source, bytes), delivery.whole_into(traits));
        for windows in delivery.entries(traits) {
            let has_part = |&it: &Window| whole_into.map_or(bytes.rows_read(it, traits) > 0, |window| window == it);
            let has_shrunk = |it| {
                [Fact::Thinned(it), Fact::WroteOff(it), Fact::Emptied(it)].iter().any(|&it| self.when(it) > Some(seen))
            };
            let is_stale = self.defined_at() > seen || windows.clone().filter(has_part).any(has_shrunk);
            let is_name_taken = self.live().any(|it| {
                let is_alike = !it.is_by_time && Some(it.window) == whole_into && it.name == delivery.name();
                is_alike && it.file.0.home() == source.home() && it.file.1 != bytes
            });
            let needs_split = whole_into.is_some() && self.counted(file).last().is_some_and(|it| it.is_by_time);
            let first = self.first_reading(file, delivery, traits);
            let is_misread = first.is_some_and(|it| it.reading.0 != self.defined_at()) != traits.are_of_first_reading;
            let lacks_its_source =
                (matches!(source, Source::Pusher(_)) && bytes.all_rows() > 0 && !self.is_known(file))
                    && self.is_withdrawn((Source::Named, bytes))
                    && self.collects(Source::Named);
            if is_stale
                || lacks_its_source
                || is_name_taken
                || needs_split
                || is_misread
                || self.is_withdrawn(file) && !delivery.is_pushed()
            {
                return false;
            }
            let is_new =
                !self.is_acknowledged(file) && !self.is_pushed_whole(file) && self.live_of(file).next().is_none();
            let undoes_it = delivery.is_pushed() && source != Source::Named && self.was_ever_withdrawn(file);
            let was_withdrawn = !undoes_it && Source::all().any(|it| self.was_ever_withdrawn((it, bytes)));
            let was_dismissed = self.facts.iter().any(|it| it.1 == Fact::GivenUp(bytes));
            let follows_a_twin = (source == Source::Named && whole_into.is_some() && first.is_none())
                && (self.is_pushed_whole(file) || self.is_acknowledged(file))
                && self.all_listings().any(|it| it.file == file && it.is_withdrawn);
            if self.is_withdrawn(file) && was_withdrawn {
                self.say(Fact::GivenUp(bytes));
            }
            let with_rows = Vec::from_iter(windows.clone().filter(|it| has_part(it) && bytes.all_rows() > 0));
            let is_first_entry = !(windows.end..WINDOWS.end).any(|it| has_part(&it));
            let menders = self.possible_menders(source, bytes, &with_rows);
            let may_be_mended = !self.traits().has_key && first.is_none() && is_first_entry && !menders.is_empty();
            if is_new && (was_withdrawn || was_dismissed || may_be_mended) || follows_a_twin {
                self.say(Fact::Suspect(file));
                let awaits_receipt = |&(refused, other): &(File, File)| {
                    [refused.0, other.0] == [file.0; 2]
                        && self.first_receipt(refused).or(self.first_receipt(other)).is_none()
                };
                if !(was_withdrawn || was_dismissed || follows_a_twin) && menders.iter().all(awaits_receipt) {
                    menders.iter().for_each(|&(_, other)| self.say(Fact::MayBeMendedBy(file, other)));
                }
            }
            if !matches!(source, Source::Pusher(_)) || !self.is_claimed(file) {
                self.hear_from(source, Some(delivery.via), delivery.is_pushed());
                self.has_collected(source, windows.clone().rfind(has_part).unwrap_or(delivery.arrived_in()));
                self.say(Fact::SpokeOf(source, windows.clone().find(has_part).unwrap_or(delivery.arrived_in())));
            }

            self.say(Fact::Came(file, delivery.name()));
            self.say(if delivery.is_pushed() { Fact::Pushed(file) } else { Fact::Claimed(file) });
            if !delivery.is_pushed() || !self.live_of(file).any(|it| it.is_by_time) {
                self.say(Fact::PushedByTime(file, delivery.is_pushed() && whole_into.is_none()));
            }
            if self.is_withdrawn(file) {
                self.bring_back(file);
            }
            self.say(Fact::Refused(file, false));
            if whole_into.is_some() || !windows.clone().any(|it| has_part(&it)) {
                self.say(Fact::Touched(delivery.arrived_in()));
            }
            for window in windows.clone().filter(has_part) {
                if self.when(Fact::News(window)) <= self.when(Fact::Emptied(window)) {
                    self.say(Fact::News(window));
                }
            }
            match whole_into {
                Some(_) if bytes.all_rows() == 0 && self.is_acknowledged(file) => {}
                Some(window) => self.list_whole(file, delivery, first, window),
                None => {
                    self.list_by_time(file, delivery, first, traits, windows);
                    self.end_moved_pushes();
                }
            }
        }
        true
    }

    fn first_receipt(&self, file: File) -> Option<Time> {
        let names_it = |&(at, fact): &(Time, Fact)| {
            matches!(fact, Fact::Named { file: it, window, .. } | Fact::Awaits(it, window)
                if it == file && Some(at) > self.when(Fact::Emptied(window)))
        };
        let (named_at, _) = self.facts().find(names_it)?;
        let is_its_start = |it: &(Time, Fact)| it.0 <= named_at && matches!(it.1, Fact::Receipt(..) | Fact::Awaits(..));
        self.facts().rev().find(is_its_start).map(|it| it.0)
    }

    /// Each refusal of these bytes, with each file that has come since and may have their rows of these windows.
    fn possible_menders(&self, source: Source, bytes: Bytes, windows: &[Window]) -> Vec<(File, File)> {
        let refused_at = |file| self.facts().find(|it| it.1 == Fact::Refused(file, true)).map(|it| it.0);
        let last_before = |at: Option<Time>, is_meant: fn(Fact) -> bool| {
            self.facts().rev().find(|it| Some(it.0) <= at && is_meant(it.1)).map(|it| it.0)
        };
        let definition = |file| last_before(refused_at(file), |it| matches!(it, Fact::Defined(_)));
        let refusals = Source::all().map(|it| (it, bytes)).filter(|&it| self.is_refused(it) && !self.is_withdrawn(it));
        let others = self.live().filter(|it| it.rows > 0 && it.file.1 != bytes && windows.contains(&it.window));
        let pairs =
            itertools::iproduct!(refusals, Vec::from_iter(others.map(|it| it.file))).filter(|&(refused, other)| {
                let own = if let Source::Pusher(node) = source { Source::Spool(node) } else { source };
                let is_later = |it: &Listing| {
                    it.rows == 0 || Some(&it.window) <= windows.last() && Some(it.from) > refused_at(refused)
                };
                ([refused.0, own].contains(&other.0) || other.0 == Source::Named && !self.is_owed(other.0))
                    && self.live_of(other).all(is_later)
                    && self.first_receipt(other).is_none_or(|it| Some(it) != self.first_receipt(refused))
                    && definition(other) != definition(refused)
            });
        pairs.collect()
    }

    /// They may have ended since.
    pub(super) fn counted(&self, file: File) -> impl Iterator<Item = &Listing> {
        self.all_listings().filter(move |it| it.file == file && !it.is_withdrawn)
    }

    /// The listing by whose options a delivery must be read.
    fn first_reading(&self, file: File, delivery: Delivery, traits: Traits) -> Option<Listing> {
        if let Some(window) = delivery.whole_into(traits) {
            return self.counted(file).filter(|it| (it.window, it.name) == (window, delivery.name())).last().copied();
        } else if self.was_last_pushed_whole(file) {
            return self.counted(file).min_by_key(|it| it.end.is_some()).copied();
        } else if !self.is_acknowledged(file) {
            return self.counted(file).find(|it| it.is_by_time && it.is_repeat && !self.is_flawed(file)).copied();
        }
        let grew_at = |window| {
            self.all_listings()
                .filter(|it| (it.file, it.window) == (file, window) && !it.is_reread)
                .map(|it| it.from)
                .max()
        };
        let since = self.when(Fact::FoundFlawed(file)).max(self.suspected_at(file));
        let is_kept = WINDOWS
            .into_iter()
            .any(|it| self.when(Fact::Kept(file, it)) > since.max(self.when(Fact::Emptied(it))).max(grew_at(it)));
        let stands = self.is_sound(file) || is_kept && file.1.is_flawed(traits);
        self.counted(file).filter(|it| it.is_by_time && stands).last().copied()
    }

    fn is_sound(&self, file: File) -> bool {
        last!(self, Fact::Sound(it, is) if it == file => is) == Some(true)
    }

    /// A spool's receipt then waits for the spool's copy again.
    fn bring_back(&mut self, file: File) {
        self.say(Fact::Withdrawn(file, false));
        for window in WINDOWS {
            if self.lines(window).iter().filter(|line| line.1 == file).map(|line| line.3).min() != Some(true) {
                self.say(Fact::AwaitedAgain(file, window));
            }
        }
    }

    fn is_read_otherwise(&self, listing: &Listing) -> bool {
        listing.file.1.has_optional_column && listing.from < self.defined_at()
    }

    fn list(
        &mut self,
        file: File,
        delivery: Delivery,
        first: Option<Listing>,
        window: Window,
        rows: u64,
        is_by_time: bool,
    ) {
        let is_reread = self.listings.iter().any(|it| it.end == Some((self.now, End::Replaced)));
        let (name, via, present, from) = (delivery.name(), delivery.via, self.defined_at(), self.tick());
        let again = |it: Listing| if self.is_read_otherwise(&it) { (it.reading.0, present) } else { it.reading };
        self.listings.push(Listing {
            file,
            window,
            name,
            rows,
            via,
            is_by_time,
            reading: first.map_or((present, present), again),
            is_repeat: first.is_some(),
            is_reread,
            suspected_at: self.suspected_at(file),
            from,
            end: None,
            is_withdrawn: false,
        });
        self.say(Fact::Begun(window));
        if !is_reread {
            self.say(Fact::Excused(file, window, false));
        }
    }

    fn list_whole(&mut self, file: File, delivery: Delivery, first: Option<Listing>, window: Window) {
        if self.live_of(file).any(|it| it.window != window) {
            self.say(Fact::PushedApart(file));
        }
        let earlier = self.live_of(file).find(|it| (it.window, it.name) == (window, delivery.name())).copied();
        if earlier.is_none_or(|it| self.is_read_otherwise(&it)) {
            self.end(End::Replaced, |it| earlier.is_some_and(|earlier| earlier.from == it.from));
            self.list(file, delivery, first, window, file.1.all_rows(), false);
        }
        self.say(Fact::Acknowledged(file, false));
        self.judge(file, false);
    }

    /// A push that has expired is wrong once some of its rows count in another window.
    pub(super) fn end_moved_pushes(&mut self) {
        let is_open = |window| self.when(Fact::Dismissed(window)) >= self.when(Fact::Emptied(window));
        let counting =
            Vec::from_iter(self.live().filter(|it| it.is_by_time && it.rows > 0 && is_open(it.window)).copied());
        let has_moved = |old: &Listing| counting.iter().any(|it| it.file == old.file && it.window != old.window);
        self.end(End::Withdrawn, |it| !it.is_by_time && it.end.is_some() && has_moved(it));
    }

    fn list_by_time(
        &mut self,
        file: File,
        delivery: Delivery,
        first: Option<Listing>,
        traits: Traits,
        windows: std::ops::Range<Window>,
    ) {
        let (is_repeat, is_complete) = (first.is_some() && self.is_acknowledged(file), windows.start == 0);
        let is_flawed = file.1.is_flawed(traits);
        let pushed = Vec::from_iter(self.live_of(file).filter(|it| !it.is_by_time).copied());
        match pushed[..] {
            [only] if windows == WINDOWS && only.rows > 0 && only.rows == file.1.rows_read(only.window, traits) => {
                self.listings.iter_mut().filter(|it| it.from == only.from).for_each(|it| it.is_by_time = true);
            }
            _ => {
                let emptied = self.end(End::Withdrawn, |it| it.file == file && !it.is_by_time && it.end.is_none());
                emptied.into_iter().filter(|_| !is_complete).for_each(|window| self.say(Fact::Awaits(file, window)));
            }
        }
        if first.is_none() {
            let present = self.defined_at();
            self.end(End::Withdrawn, |it| it.file == file && it.is_by_time && it.reading != (present, present));
            let flawed_at = self.when(Fact::FoundFlawed(file));
            let is_kept = |it| self.when(Fact::Kept(file, it)) > self.when(Fact::Emptied(it)).max(flawed_at);
            if self.is_flawed(file) && !is_flawed && WINDOWS.into_iter().any(is_kept) {
                self.say(Fact::Mended(file));
            }
        }
        let before = (self.now, self.is_flawed(file));
        for window in windows {
            let (rows, earlier) = (file.1.rows_read(window, traits), self.live_of(file).find(|it| it.window == window));
            match earlier.copied() {
                Some(it) if it.rows != rows => _ = self.end(End::Withdrawn, |other| other.from == it.from),
                Some(it) if self.is_read_otherwise(&it) => _ = self.end(End::Replaced, |other| other.from == it.from),
                Some(_) => continue,
                None => {}
            }
            if rows > 0 {
                self.list(file, delivery, first, window, rows, true);
            }
        }
        if !is_repeat && (is_complete || before != (self.now, is_flawed)) {
            self.say(Fact::Acknowledged(file, is_complete));
        }
        self.say(Fact::Sound(file, !is_flawed));
        self.judge(file, is_flawed);
    }

    pub(super) fn reject(&mut self, source: Source, via: BoxId, bytes: Bytes) {
        let file = (source, bytes);
        self.hear_from(source, Some(via), false);
        bytes.likely_windows().for_each(|it| self.say(Fact::SpokeOf(source, it)));
        if self
            .when_any(|fact| matches!(fact, Fact::Came(it, _) | Fact::Named { file: it, .. } if it == file))
            .is_none()
        {
            self.say(Fact::Claimed(file));
        }
        self.say(Fact::Came(file, bytes.name(false)));
        if !self.live_of(file).any(|it| it.is_by_time) && !self.is_withdrawn(file) {
            self.say(Fact::Refused(file, true));
            bytes.likely_windows().for_each(|it| self.say(Fact::Shown(file, it)));
        }
        bytes.likely_windows().last().into_iter().for_each(|it| self.say(Fact::Touched(it)));
        for listed in Vec::from_iter(self.live().filter(|it| it.file.1 == bytes && it.is_by_time).map(|it| it.file)) {
            self.judge(listed, true);
        }
    }

    fn judge(&mut self, file: File, is_flawed: bool) {
        if is_flawed && !self.is_flawed(file) {
            self.say(Fact::FoundFlawed(file));
        }
        self.say(Fact::Flawed(file, is_flawed));
    }

    /// Of the named source's receipts, once one has come with these lines.
    fn worth_after(&self, window: Window, via: BoxId, lines: &[(Bytes, Name)]) -> Worth {
        let known = Vec::from_iter(self.lines(window).into_iter().map(|it| it.1).filter(|it| it.0 == Source::Named));
        let has_news = lines.iter().any(|it| !known.contains(&(Source::Named, it.0)));
        let mut left_out =
            self.live().filter(|it| known.contains(&it.file) && lines.iter().all(|line| line.0 != it.file.1));
        let earlier = self.worth(Source::Named, window);
        let had_a_word =
            earlier.is_some() || self.vouches(Fact::StoodIn(Source::Named, Some(window)), Source::Named, window);
        match earlier {
            _ if had_a_word && has_news && left_out.clone().any(|it| it.via != via) => Worth::Partial,
            Some(Worth::Partial) if left_out.next().is_none() => Worth::Sound,
            earlier => earlier.unwrap_or(Worth::Sound),
        }
    }

    pub(super) fn take_receipt(&mut self, &Receipt { source, window, ref lines, is_pushed, via }: &Receipt) {
        let is_first = !self.has_receipt(source, window);
        if source == Source::Named {
            self.say(Fact::Worth(window, self.worth_after(window, via, lines)));
        }
        self.hear_from(source, Some(via), is_pushed);
        self.say(Fact::Receipt(source, window));
        self.say(Fact::SpokeOf(source, window));
        if is_first {
            self.say(Fact::News(window));
        }
        self.say(Fact::Begun(window));
        for &(bytes, name) in lines {
            let file = self.identify(source, bytes);
            self.say(Fact::Named { by: source, window, file, name, is_pushed });
            if !is_pushed {
                self.say(Fact::Claimed(file));
            }
        }
        for &(bytes, _) in lines {
            let file = self.identify(source, bytes);
            let since =
                self.suspected_at(file).max(self.when_any(|it| matches!(it, Fact::MetFellows(it, _) if it == file)));
            let menders = Vec::from_iter(self.facts().filter_map(|(at, fact)| match fact {
                Fact::MayBeMendedBy(it, other) if it == file && Some(at) > since => Some(other),
                _ => None,
            }));
            let are_fellows =
                menders.iter().all(|&it| self.first_receipt(it) == self.when(Fact::Receipt(source, window)));
            if !menders.is_empty() {
                self.say(Fact::MetFellows(file, are_fellows));
            }
        }
        for file in self.files_in(window) {
            if is_first && self.owner(file) == source && self.unnamed(file, window) > 0 && self.is_excused(file, window)
            {
                WINDOWS.for_each(|it| self.say(Fact::Excused(file, it, false)));
            }
        }
    }
}
