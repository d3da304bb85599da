//! The rules for input, written to be plainly right. It only ever appends, and answers each question by reading all
//! that it has. It shares no code with the `input` crate.

mod files;
mod operators;
mod recovery;
mod sources;
mod windows;

pub use windows::{Lack, Verdict};

use crate::step::*;

/// A file is its source and its bytes.
pub type File = (Source, Bytes);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Standing {
    Unknown,
    Presumed,
    Undecided,
    Feeding,
    /// Its box has said that there is no such source.
    Absent,
    Stopped,
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Worth {
    Sound,
    /// One through another box has shown less than an earlier one.
    Partial,
    /// And an operator has let that pass.
    Accepted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fact {
    Defined(Traits),
    Dropped,
    Recovered,
    /// When a source was stopped.
    HadSpool,
    // Of a source.
    Stands(Source, Standing),
    /// It has a folder, or was announced.
    Collects(Source),
    /// When it was stopped, whether the table had a spool or a receipt.
    WasWatched(Source, bool),
    /// And whether only its silence spoke for it.
    WasOnlyPresumed(Source, bool),
    /// It was, and has since denied a folder.
    HadNothing(Source),
    /// To an earlier table of this name.
    HasPushed(Source),
    /// The named source.
    Through(BoxId),
    HeldFiles(BoxId),
    /// Of its box's own sources. So has a table's folder that an operator has stopped by name.
    HeldFolders(BoxId),
    /// An operator has stopped the whole box, or it has told of a folder or denied one since.
    LeftAlone(BoxId, bool),
    /// When it was asked. `None` takes that back.
    Denied(BoxId, Option<Time>),
    Holds(Source, BoxId, Option<Holds>),
    // Of a file.
    Came(File, Name),
    Pushed(File),
    /// By the last delivery that settled its route.
    PushedByTime(File, bool),
    /// A spool has brought or named it.
    Claimed(File),
    /// With its rows in the windows of their times.
    Acknowledged(File, bool),
    Flawed(File, bool),
    FoundFlawed(File),
    /// By the last delivery that gave it a reading.
    Sound(File, bool),
    /// It was kept with a flaw, and has since been read whole.
    Mended(File),
    Refused(File, bool),
    /// As refused.
    Shown(File, Window),
    Withdrawn(File, bool),
    TakenOut(File, Window, Target),
    WithdrawnFromALostTable(File),
    /// Its source was owed when it was taken out.
    WasOwed(File),
    /// Its bytes have been withdrawn.
    Suspect(File),
    /// It is suspect only for such files, and no receipt has named either.
    MayBeMendedBy(File, File),
    /// Whether the next receipt that named it was the first of all those.
    MetFellows(File, bool),
    /// The window has lost its pushed rows, and the rest of the file is yet to come.
    Awaits(File, Window),
    StruckOff(File, Window),
    AwaitedAgain(File, Window),
    Excused(File, Window, bool),
    /// While it counted in another window.
    PushedApart(File),
    /// It is no longer suspect.
    Cleared(File),
    /// As refused, or by a withdrawal that they have come back from in doubt.
    GivenUp(Bytes),
    Kept(File, Window),
    /// From that window on, or altogether.
    Unnamed(File, Option<Window>),
    Named {
        by: Source,
        window: Window,
        file: File,
        name: Name,
        is_pushed: bool,
    },
    // Of a window.
    Receipt(Source, Window),
    /// What the named source's receipts are worth.
    Worth(Window, Worth),
    /// For one window, or for all and for good.
    StoodIn(Source, Option<Window>),
    TakenBack(Source, Window),
    /// It was stopped while others closed the windows before this one. Its last receipt until then comes first.
    Paused(Source, Option<Window>, Window),
    /// A scheduled job for it was pinned, and lacked nothing.
    WasFinal(Window),
    /// The source began to feed when this window was the last to have been final.
    CameAfter(Source, Window),
    /// It has sent a file or a receipt of this window.
    SpokeOf(Source, Window),
    /// It has a file, or was vouched for.
    Begun(Window),
    /// Its first file has come, or a source's first receipt.
    News(Window),

    /// A request has spoken of it, and left nothing in it.
    Touched(Window),
    Emptied(Window),
    /// Had it not been expired already, or had it been filled again?
    Expired {
        window: Window,
        was_whole: bool,
    },
    Thinned(Window),
    /// Unlike a withdrawal, this says nothing against the rows.
    WroteOff(Window),
    /// The end of a recovery.
    HandedIn,
    /// After an expiry, of which it still knew all rows.
    ThinnedWhole(Window),
    Lost(Window),

    Dismissed(Window),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Withdrawn,
    Replaced,
    Expired,
    WrittenOff,
}

/// A file's rows in one window.
#[derive(Clone, Copy, Debug)]
pub struct Listing {
    pub file: File,
    pub window: Window,
    pub name: Name,
    pub rows: u64,
    pub via: BoxId,
    pub is_by_time: bool,
    /// The definitions that gave its options, and its columns.
    pub reading: (Time, Time),
    /// It has the reading of an earlier one.
    pub is_repeat: bool,
    /// It took the place of one with the same rows.
    pub is_reread: bool,
    pub suspected_at: Option<Time>,
    pub from: Time,
    pub end: Option<(Time, End)>,
    /// Also after it has ended in another way.
    pub is_withdrawn: bool,
}

#[derive(Clone, Default)]
pub struct Model {
    pub now: Time,
    /// The rules do not say what a recovery does with a file that only an expired receipt names, nor with a withdrawn
    /// one that was pushed again, or into several windows.
    pub is_left_open: bool,
    /// When the table was made, if there is one.
    pub table: Option<Time>,
    facts: Vec<(Time, Fact)>,
    pub listings: Vec<Listing>,
    /// As they were in the histories that forced recoveries gave up.
    pub given_up: Vec<Listing>,
    /// Each with the time at which its history began.
    thinned_in_lost_histories: Vec<(Time, Window)>,
    /// Listings by their start, each with the time during which a history that was given up was without it.
    absent_from_lost_histories: Vec<(Time, std::ops::RangeInclusive<Time>)>,
}

/// When a fact of that pattern was last stated of this table, with what the pattern gives.
macro_rules! last {
    ($model:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        $model.facts().rev().find_map(|(_, fact)| match fact {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        })
    };
}
use last;

impl Model {
    /// Whether the rules accept it, where they say. It was sent at `seen`, when the table had these traits.
    pub fn apply(&mut self, action: &Action, seen: Time, traits: Traits) -> Option<bool> {
        let is_of_the_past = self.table.is_none_or(|made_at| made_at > seen) || self.when(Fact::Recovered) > Some(seen);
        match *action {
            Action::Create(traits) if self.table.is_none() => self.create(traits),
            Action::Deliver(_) | Action::Receipt(_) if is_of_the_past => return Some(false),
            _ if self.table.is_none() => {}
            Action::Deliver(it) if !it.is_pushed() && !self.may_spool(it.source) => return Some(false),
            Action::Receipt(Receipt { source, is_pushed: false, .. }) | Action::Reject { source, .. }
                if !self.may_spool(source) =>
            {
                return Some(false);
            }
            Action::Alter(alteration) => self.define(self.traits().after(alteration)),
            Action::Drop => self.drop_table(),
            Action::OpenSpool { node, ref folders, .. } if self.traits().takes_only_announced => {
                self.open_announced_spool(node, folders)
            }
            Action::OpenSpool { node, ref folders, holds_files } => self.open_spool(node, folders, holds_files),
            Action::Silence(_) if self.traits().takes_only_announced => {}
            Action::Silence(node) => self.count_on(node),
            Action::Deny(node) => self.answer_the_roll(node, seen),
            Action::Deliver(delivery) => return Some(self.deliver(delivery, seen, traits)),
            Action::Reject { source, via, bytes } => self.reject(source, via, bytes),
            Action::Receipt(ref receipt) => self.take_receipt(receipt),
            Action::Withdraw { whom, window, target } => self.withdraw(whom, window, target),
            Action::Dismiss { window, keep_rows } => return (!self.dismiss(window, keep_rows)).then_some(false),
            Action::DeclareLost { whom, window } => self.declare_lost(whom, window),
            Action::StartFeeding(source) => self.announce(source),
            Action::StopFeeding(whom) => self.stop_feeding(whom),
            Action::WriteOff { segment, window } => self.write_off(segment, window, seen),
            Action::Expire(window) => self.expire(window),
            _ => {}
        }
        None
    }

    pub fn traits(&self) -> Traits {
        last!(self, Fact::Defined(traits) => traits).unwrap_or_default()
    }

    /// It stands for the definition, which no other has in any history.
    fn defined_at(&self) -> Time {
        self.when_any(|fact| matches!(fact, Fact::Defined(_))).unwrap_or(0)
    }

    pub fn tick(&mut self) -> Time {
        self.now += 1;
        self.now
    }

    fn say(&mut self, fact: Fact) {
        let now = self.tick();
        self.facts.push((now, fact));
    }

    /// Those of this table, oldest first.
    fn facts(&self) -> impl DoubleEndedIterator<Item = (Time, Fact)> {
        let first = self.facts.partition_point(|&(at, _)| at < self.table.unwrap_or(Time::MAX));
        self.facts[first..].iter().copied()
    }

    fn when_any(&self, is_meant: impl Fn(Fact) -> bool) -> Option<Time> {
        self.facts().rev().find(|&(_, fact)| is_meant(fact)).map(|(at, _)| at)
    }

    /// `None` is before any time.
    fn when(&self, fact: Fact) -> Option<Time> {
        self.when_any(|it| it == fact)
    }

    fn has(&self, fact: Fact) -> bool {
        self.when(fact).is_some()
    }

    /// Those of this table.
    fn all_listings(&self) -> impl Iterator<Item = &Listing> + Clone {
        self.listings.iter().filter(|it| self.table.is_some_and(|made_at| it.from > made_at))
    }

    pub fn live(&self) -> impl Iterator<Item = &Listing> + Clone {
        self.all_listings().filter(|it| it.end.is_none())
    }

    /// Gives the windows of those that were live.
    fn end(&mut self, end: End, is_meant: impl Fn(&Listing) -> bool) -> Vec<Window> {
        let (now, made_at, mut windows) = (self.tick(), self.table, Vec::new());
        for listing in self.listings.iter_mut().filter(|it| Some(it.from) > made_at && is_meant(it)) {
            listing.is_withdrawn |= end == End::Withdrawn;
            windows.extend(listing.end.is_none().then_some(listing.window));
            listing.end.get_or_insert((now, end));
        }

        windows
    }
}
