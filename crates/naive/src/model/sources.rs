//! Who owes receipts.

use super::{Fact, Model, Standing, last};
use crate::step::*;

impl Model {
    /// Standings outlive a table.
    pub(super) fn standing(&self, source: Source) -> Standing {
        let of_it = |&(_, fact): &(Time, Fact)| match fact {
            Fact::Stands(it, standing) if it == source => Some(standing),
            _ => None,
        };
        self.facts.iter().rev().find_map(of_it).unwrap_or(Standing::Unknown)
    }

    pub(super) fn is_owed(&self, source: Source) -> bool {
        match self.standing(source) {
            Standing::Presumed | Standing::Undecided => true,
            Standing::Feeding => self.collects(source) || self.has_sent_a_receipt(source) || self.has_pushed(source),
            Standing::Unknown | Standing::Absent | Standing::Stopped | Standing::Archive => false,
        }
    }

    /// Since it last began to feed.
    fn has_lately(&self, source: Source, fact: Fact) -> bool {
        let is_no_break =
            |fact: &Fact| !matches!(*fact, Fact::Stands(it, now) if it == source && now != Standing::Feeding);
        self.facts.iter().rev().map(|it| it.1).take_while(is_no_break).any(|it| it == fact)
    }

    pub(super) fn collects(&self, source: Source) -> bool {
        self.has_lately(source, Fact::Collects(source))
    }

    fn has_sent_a_receipt(&self, source: Source) -> bool {
        self.when_any(|fact| matches!(fact, Fact::Receipt(by, _) if by == source)).is_some()
    }

    fn has_pushed(&self, source: Source) -> bool {
        self.when_any(|fact| matches!(fact, Fact::Pushed(file) if self.owner(file) == source)).is_some()
            || self.has_lately(source, Fact::HasPushed(source))
    }

    pub(super) fn has_untaken_files(&self, source: Source) -> bool {
        self.standing(source) == Standing::Undecided && self.folders_of(source).any(|holds| holds == Holds::Files)
    }

    /// What it holds, on each box that has a folder of it.
    fn folders_of(&self, source: Source) -> impl Iterator<Item = Holds> {
        let on = move |node| {
            self.facts.iter().rev().find_map(|&(_, fact)| match fact {
                Fact::Holds(it, on, holds) if (it, on) == (source, node) => Some(holds),
                _ => None,
            })
        };
        BOXES.filter_map(on).flatten()
    }

    pub(super) fn expects_receipts(&self) -> bool {
        Source::all()
            .any(|it| self.collects(it) || self.standing(it) == Standing::Undecided || self.has_sent_a_receipt(it))
    }

    pub(super) fn hear_from(&mut self, source: Source, via: Option<BoxId>, is_pushed: bool) {
        via.filter(|_| source == Source::Named).into_iter().for_each(|node| self.say(Fact::Through(node)));
        self.feed(source);
        if !is_pushed {
            self.say(Fact::Collects(source));
        }
        if let Source::Spool(node) = source {
            self.say(Fact::HeldFiles(node));
        }
    }

    pub(super) fn is_paused(&self, source: Source) -> bool {
        let ends_it = |it| it == Fact::Stands(source, Standing::Feeding) || it == Fact::HadNothing(source);
        self.when(Fact::Stands(source, Standing::Stopped)) > self.when_any(ends_it)
    }

    fn feed(&mut self, source: Source) {
        let is_paused = self.is_paused(source);
        let closed = self.facts().filter_map(|it| match it.1 {
            Fact::Receipt(by, window) if by != source && is_paused => Some(window),
            _ => None,
        });
        let own = WINDOWS.rev().find(|&it| self.has(Fact::Receipt(source, it)));
        let has_fed = is_paused
            || self.standing(source) == Standing::Feeding
            || self.has(Fact::Stands(source, Standing::Feeding));
        let since = self.when(Fact::Recovered);
        let last_final = WINDOWS.rev().find(|&it| !has_fed && self.when(Fact::WasFinal(it)) > since);
        closed.max().into_iter().for_each(|through| self.say(Fact::Paused(source, own, through + 1)));
        last_final.into_iter().for_each(|it| self.say(Fact::CameAfter(source, it)));
        self.say(Fact::Stands(source, Standing::Feeding));
    }

    pub(super) fn has_collected(&mut self, source: Source, window: Window) {
        let pause = last!(self, Fact::Paused(it, own, end) if it == source => (own, end));
        if let Some((own, _)) = pause.filter(|&(own, end)| own < Some(window) && window < end) {
            self.say(Fact::Paused(source, own, window));
        }
    }

    pub fn note_final(&mut self, window: Window) {
        if self.when(Fact::Begun(window)) > self.when(Fact::Emptied(window)) {
            self.say(Fact::WasFinal(window));
        }
    }

    fn is_before_its_time(&self, source: Source, window: Window) -> bool {
        let came_at = self.when_any(|it| matches!(it, Fact::CameAfter(it, last) if it == source && window <= last));
        let since = self.when(Fact::Recovered).max(self.when(Fact::Emptied(window)));
        self.facts().any(|(at, fact)| fact == Fact::WasFinal(window) && Some(at) > since && Some(at) < came_at)
            && Source::all().any(|it| self.is_owed(it) && self.has_receipt(it, window))
            && matches!(self.standing(source), Standing::Feeding | Standing::Stopped)
            && self.when_any(|it| matches!(it, Fact::SpokeOf(it, of) if it == source && of <= window)).is_none()
    }

    pub(super) fn announce(&mut self, source: Source) {
        self.hear_from(source, None, false);
    }

    pub(super) fn may_spool(&self, source: Source) -> bool {
        !self.traits().takes_only_announced || self.standing(source) == Standing::Feeding
    }

    pub(super) fn define(&mut self, traits: Traits) {
        let was_announced = self.traits().takes_only_announced;
        self.say(Fact::Defined(traits));
        for node in Vec::from_iter(BOXES.filter(|&it| self.standing(Source::Spool(it)) != Standing::Unknown)) {
            match (was_announced, traits.takes_only_announced) {
                (false, true) => self.deny(node),
                (true, false) => self.count_on(node),
                _ => {}
            }
        }
    }

    /// Unless it has said which sources it has, or an operator has.
    pub(super) fn count_on(&mut self, node: BoxId) {
        if self.is_denier(node) || self.standing(Source::Spool(node)) == Standing::Unknown {
            self.presume(Source::Spool(node));
        }
    }

    fn presume(&mut self, own: Source) {
        if self.standing(own) == Standing::Stopped
            && last!(self, Fact::WasWatched(it, was) if it == own => was) == Some(true)
        {
            self.say(Fact::StoodIn(own, None));
        }
        self.say(Fact::Stands(own, Standing::Presumed));
    }

    fn denied_at(&self, node: BoxId) -> Option<Time> {
        last!(self, Fact::Denied(it, at) if it == node => at).flatten()
    }

    fn is_denier(&self, node: BoxId) -> bool {
        let is_left_alone = last!(self, Fact::LeftAlone(it, is) if it == node => is) == Some(true);
        match self.standing(Source::Spool(node)) {
            Standing::Absent | Standing::Stopped if self.denied_at(node).is_some() => !is_left_alone,
            Standing::Absent => !is_left_alone && !self.has_held_folders(node),
            _ => false,
        }
    }

    fn has_answered_for(&self, node: BoxId, window: Window) -> bool {
        let news_at = self.when(Fact::News(window)).filter(|&at| Some(at) > self.when(Fact::Emptied(window)));
        self.denied_at(node).is_some_and(|at| news_at <= Some(at))
    }

    /// A silent box owes only the windows that it has not answered for.
    pub(super) fn is_owed_for(&self, source: Source, window: Window) -> bool {
        let has_denied = matches!(source, Source::Spool(node) if self.has_answered_for(node, window));
        self.is_owed(source)
            && !(has_denied && self.standing(source) == Standing::Presumed)
            && !self.is_before_its_time(source, window)
    }

    pub(super) fn has_spool(&self) -> bool {
        let has_collector = |source| self.collects(source) || self.standing(source) == Standing::Undecided;
        BOXES.flat_map(|it| [Source::Spool(it), Source::Folder(it)]).any(has_collector)
    }

    /// The boxes without a folder that must be asked before a window is final.
    pub fn unasked(&self, window: Window) -> Vec<BoxId> {
        let has_spool = self.has_spool() || self.has(Fact::HadSpool);
        let is_unasked = |&node: &BoxId| self.is_denier(node) && !self.has_answered_for(node, window);
        BOXES.filter(|_| has_spool && !self.traits().takes_only_announced).filter(is_unasked).collect()
    }

    pub(super) fn answer_the_roll(&mut self, node: BoxId, asked_at: Time) {
        let own = Source::Spool(node);
        if self.standing(own) == Standing::Stopped
            && last!(self, Fact::WasOnlyPresumed(it, was) if it == own => was) == Some(true)
        {
            self.say(Fact::HadNothing(own));
            self.say(Fact::Stands(own, Standing::Absent));
        }
        self.deny(node);
        if matches!(self.standing(own), Standing::Absent | Standing::Stopped) {
            self.say(Fact::Denied(node, self.denied_at(node).max(Some(asked_at))));
            self.say(Fact::LeftAlone(node, false));
        }
    }

    fn has_held_folders(&self, node: BoxId) -> bool {
        self.when_ever(Fact::HeldFolders(node)) > self.when_ever(Fact::Stands(Source::Spool(node), Standing::Unknown))
    }

    fn when_ever(&self, fact: Fact) -> Option<Time> {
        self.facts.iter().rfind(|it| it.1 == fact).map(|it| it.0)
    }

    pub(super) fn open_announced_spool(&mut self, node: BoxId, folders: &[(Source, Holds)]) {
        for folder in [Source::Folder(node), Source::Named] {
            if folders.iter().all(|it| it.0 != folder) {
                self.note_folder(node, folder, None);
            }
        }
        self.deny(node);
        self.say(Fact::Denied(node, None));
        for source in folders.iter().map(|it| it.0).chain([Source::Spool(node)]) {
            if self.standing(source) == Standing::Feeding {
                self.say(Fact::Collects(source));
            }
        }
    }

    fn note_folder(&mut self, node: BoxId, folder: Source, holds: Option<Holds>) {
        self.say(Fact::Holds(folder, node, holds));
        match (holds, self.standing(folder)) {
            (Some(Holds::Receipt), _) | (Some(_), Standing::Feeding | Standing::Stopped) => self.announce(folder),
            (Some(_), Standing::Unknown) => self.say(Fact::Stands(folder, Standing::Undecided)),
            (None, Standing::Archive) if folder != Source::Named => self.say(Fact::Stands(folder, Standing::Unknown)),
            (None, Standing::Undecided) if self.folders_of(folder).next().is_none() => {
                self.say(Fact::Stands(folder, Standing::Unknown))
            }
            _ => {}
        }
    }

    pub(super) fn open_spool(&mut self, node: BoxId, folders: &[(Source, Holds)], holds_files: bool) {
        for folder in [Source::Folder(node), Source::Named] {
            self.note_folder(node, folder, folders.iter().find(|it| it.0 == folder).map(|it| it.1));
        }
        self.say(Fact::LeftAlone(node, false));
        self.say(Fact::Denied(node, None));
        // The table's own folder is a source, unless it has only ever held its box's other sources.
        let (own, has_inner) = (Source::Spool(node), folders.iter().any(|it| it.0 != Source::Named));
        if has_inner && self.standing(Source::Folder(node)) == Standing::Feeding {
            self.say(Fact::HeldFolders(node));
        }
        let has_held_files = holds_files || self.has_lately(own, Fact::HeldFiles(node));
        let goes_on = !has_inner && (self.standing(own) == Standing::Feeding || !self.has_held_folders(node));
        if goes_on || has_held_files {
            self.feed(own);
            self.say(Fact::Collects(own));
        } else if self.standing(own) != Standing::Stopped {
            self.say(Fact::Stands(own, Standing::Absent));
        }
        if holds_files {
            self.say(Fact::HeldFiles(node));
        }
        for other in BOXES.map(Source::Spool) {
            if self.standing(other) == Standing::Unknown {
                self.say(Fact::Stands(other, Standing::Presumed));
            }
        }
    }

    pub(super) fn deny(&mut self, node: BoxId) {
        if matches!(self.standing(Source::Spool(node)), Standing::Unknown | Standing::Presumed) {
            self.say(Fact::Stands(Source::Spool(node), Standing::Absent));
        }
    }

    pub(super) fn call_the_roll(&mut self) {
        for node in BOXES {
            self.say(Fact::Denied(node, None));
            if self.standing(Source::Spool(node)) != Standing::Feeding {
                self.presume(Source::Spool(node));
            }
        }
    }

    pub(super) fn create(&mut self, traits: Traits) {
        self.table = Some(self.tick());
        self.say(Fact::Defined(traits));
    }

    /// The next table of this name starts with the sources that are owed, and knows which folders are archives. Its spools call the roll anew.
    pub(super) fn drop_table(&mut self) {
        for source in Source::all() {
            match self.standing(source) {
                Standing::Undecided | Standing::Archive => {}
                Standing::Feeding if self.collects(source) || self.has_sent_a_receipt(source) => {
                    self.say(Fact::Collects(source))
                }
                Standing::Feeding if self.is_owed(source) => self.say(Fact::HasPushed(source)),
                _ => self.say(Fact::Stands(source, Standing::Unknown)),
            }
        }
        self.say(Fact::Dropped);
        self.table = None;
    }
}
