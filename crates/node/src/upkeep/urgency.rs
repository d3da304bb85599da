//! How soon and how fast an object is repaired. It goes by the margin: how many more losses the object survives.

use std::time::Duration;

use minicbor::{Decode, Encode};
use xorcast_vault::Protection;

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(super) enum Urgency {
    /// One more loss would be the last.
    #[n(0)]
    Critical,
    /// Half of the margin or more is used up, or little is left, or it is an output that is short.
    #[n(1)]
    Low,
    /// Input that is short, but has most of its margin.
    #[n(2)]
    Dented,
    /// No promise depends on the repair: the object has its margin, or is probably past saving.
    #[n(3)]
    Idle,
}

/// An object with less never counts as merely dented, whatever s is.
const DENTED_MARGIN_MIN: i32 = 3;
/// Long enough for a scheduled job to have the segment to itself.
const JOB_WAIT_MAX: Duration = Duration::from_secs(30);

impl Urgency {
    pub const WHEN_SHORT: [Self; 3] = [Self::Critical, Self::Low, Self::Dented];

    pub fn of_short(margin: i32, protection: Protection, s: u8) -> Self {
        match margin {
            ..0 => Self::Idle,
            0 => Self::Critical,
            DENTED_MARGIN_MIN.. if 2 * margin > s.into() && protection == Protection::Shards => Self::Dented,
            _ => Self::Low,
        }
    }

    /// A box that is away for less keeps its packs' place, so that a reboot or a short outage wears no flash.
    pub fn patience(self) -> Duration {
        Duration::from_secs(match self {
            Self::Critical => 30,
            Self::Low => 2 * 60,
            Self::Dented | Self::Idle => 15 * 60,
        })
    }

    /// Repair may take one part in so many of a segment, or `None` if it waits. `busy` is how long jobs have been
    /// running without a break.
    pub fn share_divisor(self, busy: Option<Duration>) -> Option<u32> {
        match (self, busy) {
            (Self::Dented | Self::Idle, Some(busy)) if busy < JOB_WAIT_MAX => None,
            (Self::Critical, _) | (Self::Low | Self::Dented, None) => Some(2),
            _ => Some(10),
        }
    }
}
