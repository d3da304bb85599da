//! Which of two results is the newer.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use xorcast_model::Window;

/// Every word about a warning carries that of its result, and only a greater one overrules it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Version {
    /// When the schedule became an alert by its present key.
    #[n(0)]
    pub defined_unix_ms: i64,
    #[n(1)]
    pub window: Window,
    /// 0 for a live result, which any committed one of its window overrules.
    #[n(2)]
    pub revision: u32,
    /// When a live result's files were gathered.
    #[n(3)]
    pub gathered_unix_ms: i64,
}

impl Version {
    /// Before all results of the window.
    pub fn before(defined_unix_ms: i64, window: Window) -> Self {
        Self { defined_unix_ms, window, revision: 0, gathered_unix_ms: 0 }
    }

    /// After all results of the window.
    pub fn after(defined_unix_ms: i64, window: Window) -> Self {
        Self { revision: u32::MAX, ..Self::before(defined_unix_ms, window) }
    }

    /// Whether it is an operator's word, and no result's.
    pub(crate) fn is_operators(self) -> bool {
        self.revision == u32::MAX
    }

    pub fn is_live(self) -> bool {
        self.gathered_unix_ms != 0
    }

    /// For people. It ends as its job's ID does, so an island and the grid give a window's first result one name.
    pub fn name(self) -> String {
        match self.revision {
            0 | 1 | u32::MAX => self.window.to_string(),
            revision => format!("{}.{revision}", self.window),
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}.{}", self.defined_unix_ms, self.window.start_unix_s, self.revision, self.gathered_unix_ms)
    }
}

impl FromStr for Version {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(4, '.');
        let mut next = || parts.next().unwrap_or_default();
        Ok(Self {
            defined_unix_ms: next().parse()?,
            window: Window { start_unix_s: next().parse()? },
            revision: next().parse()?,
            gathered_unix_ms: next().parse()?,
        })
    }
}
