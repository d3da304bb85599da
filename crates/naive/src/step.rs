//! What a history is made of: one table of four windows, three boxes in two segments, and four schedules.

use std::fmt;
use std::ops::Range;

pub type BoxId = u16;
/// Counts windows, and steps.
pub type Window = usize;
pub type Time = usize;

pub const WINDOWS: Range<Window> = 0..4;
pub const BOXES: Range<BoxId> = 0..3;

pub fn segment_of(node: BoxId) -> u16 {
    node / 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    /// The table's folder in a box's spool.
    Spool(BoxId),
    /// A folder inside that.
    Folder(BoxId),
    Pusher(BoxId),
    /// `@x`, through any box.
    Named,
}

impl Source {
    pub fn all() -> impl Iterator<Item = Self> {
        BOXES.flat_map(|node| [Self::Spool(node), Self::Folder(node), Self::Pusher(node)]).chain([Self::Named])
    }

    /// A box's pusher and its spool have their files in common.
    pub fn holder(self) -> Self {
        if let Self::Pusher(node) = self { Self::Spool(node) } else { self }
    }

    pub fn home(self) -> Option<BoxId> {
        match self {
            Self::Spool(node) | Self::Folder(node) | Self::Pusher(node) => Some(node),
            Self::Named => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Whom {
    Box(BoxId),
    One(Source),
}

impl Whom {
    pub fn covers(self, source: Source) -> bool {
        self == Self::One(source) || source.home().is_some_and(|node| self == Self::Box(node))
    }
}

/// A file's bytes. Those with one number hold the same readings, and come under the same name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bytes {
    pub number: u8,
    pub rows: [u8; WINDOWS.end],
    /// Its first row can be read only by a lenient table.
    pub has_bad_row: bool,
    /// So it reads otherwise after each `ALTER`.
    pub has_optional_column: bool,
}

impl Bytes {
    pub fn rows_read(self, window: Window, traits: Traits) -> u64 {
        let is_first = self.rows.iter().position(|&rows| rows > 0) == Some(window);
        u64::from(self.rows[window]) - u64::from(is_first && self.is_flawed(traits))
    }

    /// Where it is shown if it cannot be read.
    pub fn likely_windows(self) -> impl Iterator<Item = Window> {
        WINDOWS.filter(move |&it| self.rows[it] > 0 || self.all_rows() == 0 && it == 0)
    }

    pub fn all_rows(self) -> u64 {
        self.rows.iter().map(|&rows| u64::from(rows)).sum()
    }

    pub fn is_flawed(self, traits: Traits) -> bool {
        self.has_bad_row && !traits.is_lenient
    }

    pub fn name(self, is_twin: bool) -> Name {
        Name { number: self.number, is_twin }
    }
}

impl fmt::Debug for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bad = if self.has_bad_row { " bad" } else { "" };
        let optional = if self.has_optional_column { " optional" } else { "" };
        write!(f, "file{}{:?}{bad}{optional}", self.number, self.rows)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub number: u8,
    /// The second name under which the same bytes may be pushed.
    pub is_twin: bool,
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}.csv", if self.is_twin { "twin" } else { "file" }, self.number)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traits {
    pub has_key: bool,
    pub counts_equal_files: bool,
    pub is_lenient: bool,
    pub takes_only_announced: bool,
    /// These are not the table's, but what a box has been told to read a file by.
    pub are_of_first_reading: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Alteration {
    AddColumn,
    AddKey,
    CountEqualFiles(bool),
    BeLenient(bool),
    TakeOnlyAnnounced(bool),
}

impl Traits {
    pub fn after(self, alteration: Alteration) -> Self {
        match alteration {
            Alteration::AddColumn => self,
            Alteration::AddKey => Self { has_key: true, ..self },
            Alteration::CountEqualFiles(counts_equal_files) => Self { counts_equal_files, ..self },
            Alteration::BeLenient(is_lenient) => Self { is_lenient, ..self },
            Alteration::TakeOnlyAnnounced(takes_only_announced) => Self { takes_only_announced, ..self },
        }
    }
}

/// A long file is listed in several entries, newest windows first, and its box may crash between them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Entries {
    One,
    Two,
    FirstOfTwo,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    Spooled(Entries),
    /// Whole into that window, unless the table has a key.
    Pushed {
        window: Window,
        is_twin: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    pub source: Source,
    pub via: BoxId,
    pub bytes: Bytes,
    pub route: Route,
}

impl Delivery {
    pub fn is_pushed(self) -> bool {
        matches!(self.route, Route::Pushed { .. })
    }

    pub fn name(self) -> Name {
        self.bytes.name(matches!(self.route, Route::Pushed { is_twin: true, .. }))
    }

    pub fn arrived_in(self) -> Window {
        if let Route::Pushed { window, .. } = self.route { window } else { WINDOWS.end - 1 }
    }

    /// The window that gets all its rows, if they do not go by their times.
    pub fn whole_into(self, traits: Traits) -> Option<Window> {
        match self.route {
            Route::Pushed { window, .. } if !traits.has_key => Some(window),
            _ => None,
        }
    }

    /// The windows that each of its entries covers. The file is complete once the first window is.
    pub fn entries(self, traits: Traits) -> Vec<Range<Window>> {
        let newest = WINDOWS.rev().find(|&window| self.bytes.rows_read(window, traits) > 0).unwrap_or(0);
        let (first, second) = (newest..WINDOWS.end, 0..newest);
        match self.route {
            Route::Spooled(Entries::Two) if newest > 0 => vec![first, second],
            Route::Spooled(Entries::FirstOfTwo) => vec![first],
            _ => vec![WINDOWS],
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Receipt {
    pub source: Source,
    pub via: BoxId,
    pub window: Window,
    pub lines: Vec<(Bytes, Name)>,
    pub is_pushed: bool,
}

/// What a folder inside a spool holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holds {
    Nothing,
    Files,
    Receipt,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Digest(Bytes),
    Name(Name),
}

impl Target {
    pub fn fits(self, bytes: Bytes, name: Name) -> bool {
        self == Self::Digest(bytes) || self == Self::Name(name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Schedule {
    /// Reads each window of the table, and the lookup table.
    Load,
    /// Reads two windows of the table at a time.
    Pairs,
    /// Reads two results of `Load` at a time.
    RollUp,
    /// Reads a result of `RollUp`, and looks back at the one before.
    Top,
}

impl Schedule {
    pub const ALL: [Self; 4] = [Self::Load, Self::Pairs, Self::RollUp, Self::Top];

    pub fn length(self) -> usize {
        if self == Self::Load { 1 } else { 2 }
    }

    pub fn windows(self) -> impl Iterator<Item = Window> {
        WINDOWS.step_by(self.length())
    }

    /// The schedule whose results it reads.
    pub fn below(self) -> Option<Self> {
        match self {
            Self::Load | Self::Pairs => None,
            Self::RollUp => Some(Self::Load),
            Self::Top => Some(Self::RollUp),
        }
    }

    /// The windows that one of its jobs reads, of the table or of the schedule below.
    pub fn reads(self, window: Window) -> Vec<Window> {
        match self {
            Self::Top => (0..=window).step_by(2).collect(),
            _ => (window..window + self.length()).collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    // Collectors and their boxes.
    OpenSpool {
        node: BoxId,
        folders: Vec<(Source, Holds)>,
        holds_files: bool,
    },
    /// The box answers the roll call: it has no folder for the table.
    Deny(BoxId),
    /// The leader does not hear it.
    Silence(BoxId),
    Deliver(Delivery),
    Reject {
        source: Source,
        via: BoxId,
        bytes: Bytes,
    },
    Receipt(Receipt),
    // Operators.
    Create(Traits),
    Alter(Alteration),
    Drop,
    Withdraw {
        whom: Whom,
        window: Window,
        target: Target,
    },
    Dismiss {
        window: Window,
        keep_rows: bool,
    },
    DeclareLost {
        whom: Whom,
        window: Option<Window>,
    },
    StartFeeding(Source),
    StopFeeding(Whom),
    WriteOff {
        segment: u16,
        window: Window,
    },
    LoadLookup,
    SetSchedule(Schedule),
    RemoveSchedule(Schedule),
    Backfill(Schedule, Window),
    RunByHand {
        window: Window,
        without: Option<u16>,
    },
    /// It leaves out the window's oldest file with rows.
    RunWithoutAFile(Window),
    // The grid itself.
    /// The scheduler submits what is due.
    Start,
    /// Every running job commits.
    Commit,
    /// Those two, until nothing is due.
    CatchUp,
    Expire(Window),
    /// The state is written as a snapshot, and read again.
    Restart,
    /// A forced recovery gives up so many steps. What the boxes kept comes back, in an order that `shuffle` fixes.
    Recover {
        lost_steps: usize,
        shuffle: u64,
    },
}

#[derive(Clone, PartialEq)]
pub struct Step {
    pub action: Action,
    /// It was sent before so many of the steps in front of it.
    pub lag: usize,
}

impl fmt::Debug for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.action)?;
        if self.lag > 0 { write!(f, ", sent {} steps earlier", self.lag) } else { Ok(()) }
    }
}
