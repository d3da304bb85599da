//! The series, such as weather stations, that a forecast has ever had. A table's rows expire, so only this can tell that
//! one has fallen silent for good.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_model::{Window, cbor};

/// They are one entry of the log, which takes 256 KiB.
const SEALED_BYTES_MAX: usize = 224 << 10;

/// The values of the columns that tell series apart.
pub type Series = Vec<String>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct RosterName {
    #[n(0)]
    pub schedule: String,
    #[n(1)]
    pub table: String,
    /// Those that tell the series apart.
    #[n(2)]
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Roster {
    #[n(0)]
    pub series: BTreeSet<Series>,
    /// An operator has said that those without a row since then are gone.
    #[n(1)]
    pub since: Option<Window>,
    /// It has those of all windows before this one, as they were at this position of the log.
    #[n(2)]
    pub read_to: Option<(Window, u64)>,
}

/// A stored format.
#[derive(Default, Encode, Decode)]
pub struct Rosters(#[n(0)] pub BTreeMap<RosterName, Roster>);

impl Roster {
    /// It begins anew with each later word of an operator.
    pub fn accepted_from(self, since: Option<Window>) -> Self {
        if since > self.since { Self { since, ..Self::default() } } else { self }
    }

    /// Whether a window that last changed at this position may have series that it lacks.
    pub fn has_not_read(&self, window: Window, changed_at: u64) -> bool {
        Some(window) >= self.since && self.read_to.is_none_or(|(end, position)| window >= end || changed_at > position)
    }
}

impl Rosters {
    pub fn open(sealed: Option<&[u8]>) -> Self {
        sealed.and_then(|it| cbor::decode_compressed(it).ok()).unwrap_or_default()
    }

    /// Another alert on the same forecast may have added series meanwhile, and those stay.
    pub fn merge(&mut self, name: RosterName, new: Roster) {
        let own = self.0.entry(name).or_default();
        *own = std::mem::take(own).accepted_from(new.since);
        if own.since == new.since {
            own.read_to = new.read_to;
            own.series.extend(new.series);
        }
    }

    pub fn seal(&self) -> Result<Vec<u8>, String> {
        let sealed = Some(cbor::encode_compressed(self)).filter(|it| it.len() <= SEALED_BYTES_MAX);
        sealed.map(Vec::from).ok_or_else(|| "the tables of forecasts have too many series to remember".into())
    }
}
