//! What a datagram says once it is opened: one frame, in postcard's encoding, and then any payload.

use serde::{Deserialize, Serialize};
use xorcast_model::NodeId;

use super::header::{DATAGRAM_BYTES_MAX, FRAMING_BYTES, Header};
use super::session::TAG_BYTES;
use crate::{CallError, Incarnation, MESSAGE_BYTES_MAX, SPRAY_BYTES_MAX, Urgency};

/// The payload of every fragment but a message's last. Parity needs it to be even.
pub const FRAGMENT_BYTES: usize = 1430;
/// What a fragment takes on the wire beside its payload, typically.
pub const FRAGMENT_OVERHEAD_BYTES: usize = FRAMING_BYTES + Header::len(false, false) + TAG_BYTES + 8;
pub const FULL_FRAME_BYTES: usize = FRAGMENT_BYTES + FRAGMENT_OVERHEAD_BYTES;
/// A message is a head and a body, and its head fits the first fragment.
pub const MESSAGE_LEN_MAX: usize = MESSAGE_BYTES_MAX + FRAGMENT_BYTES;

const BODY_BYTES_MAX: usize = DATAGRAM_BYTES_MAX - Header::len(true, false) - TAG_BYTES;
const _: () = assert!(SPRAY_BYTES_MAX + 2 == BODY_BYTES_MAX && FRAGMENT_BYTES + 14 == BODY_BYTES_MAX);

/// Rises with each call of one incarnation of a box. It tells the call's urgency, so that every frame does.
pub type CallId = u64;

pub fn call_id(serial: u64, urgency: Urgency) -> CallId {
    serial * Urgency::ALL.len() as u64 + urgency as u64
}

pub fn urgency_of(call: CallId) -> Urgency {
    Urgency::ALL[(call % Urgency::ALL.len() as u64) as usize]
}

/// The request or the reply of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId(u64);

impl MessageId {
    pub fn request(call: CallId) -> Self {
        Self(call << 1)
    }

    pub fn reply(call: CallId) -> Self {
        Self(call << 1 | 1)
    }

    pub fn call(self) -> CallId {
        self.0 >> 1
    }

    pub fn is_reply(self) -> bool {
        self.0 & 1 == 1
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    Spray {
        service: u8,
    },
    Data(Fragment),
    Resent(Fragment),
    Parity(Fragment),
    /// "What do you lack?" A box that lacks nothing ignores a quiet poll.
    Poll {
        message: MessageId,
        len: u32,
        quiet: bool,
    },
    Status(Status),
    /// "I have the whole request. I shall send the reply until you close the call."
    Received(CallId),
    /// "I have the reply, or no longer want it."
    Close(CallId),
    /// "That call is over, and its reply forgotten."
    Gone(CallId),
    /// "Show me that you are alive now." The number is the frame's own counter.
    Hello(u64),
    Welcome(u64),
    Claim(Claim),
    Roll(Roll),
    Pulse(Pulse),
    Summary(Summary),
    /// Its payload pads the datagram to this length.
    Probe(u16),
    Probed(u16),
    /// A padded frame of the trial with this number.
    Sample(u32),
    AskTally(u32),
    Tally(Tally),
    /// Whether a switch limits the sender's multicast. It is repeated while that lasts.
    Limited(bool),
}

impl Frame {
    /// Frames that must get through to a box that has lost track of us.
    pub fn needs_introduction(&self) -> bool {
        matches!(
            self,
            Self::Hello(_) | Self::Welcome(_) | Self::Claim(_) | Self::Roll(_) | Self::Poll { quiet: false, .. }
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    pub message: MessageId,
    /// Of the whole message.
    pub len: u32,
    pub index: u16,
}

pub fn fragments_in(len: usize) -> usize {
    len.div_ceil(FRAGMENT_BYTES)
}

/// A receiver's acknowledgement, loss report and credit, in one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub message: MessageId,
    /// The low bits of the newest frame counter seen for this message. What was sent before it and is wanted is lost.
    pub seen: u32,
    /// Fragments below this may be sent.
    pub limit: u16,
    pub wanted: Runs,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RequestHead {
    pub service: u8,
    /// No call that is more than this many before ours will be sent again, so the callee can forget those.
    pub open_calls: u64,
    /// For a multicast request, the boxes that are to run it, each with the tag of its incarnation.
    pub roster: Vec<(NodeId, [u8; 4])>,
}

pub type ReplyHead = Result<(), CallError>;

/// A booking in the segment's calendar. All times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The sender's clock.
    pub at: u64,
    /// The airtime that this claim books.
    pub airtime: u32,
    /// All that the sender has ever booked, wrapping, which makes up for lost claims.
    pub total: u32,
    /// How far ahead the calendar was full, in the sender's view.
    pub ahead: u32,
    /// Otherwise the airtime has been used already.
    pub is_for_slot: bool,
    /// How much of the airtime is a slot for control traffic, which goes ahead of all others.
    pub urgent: u32,
    /// How many of the first boxes of the segment are to answer with a claim, so that the sender has news.
    pub asked: u8,
    pub spraying: Option<Spraying>,
    /// Of the most urgent work that the slot has no room for. 0.7.0 neither writes nor reads it.
    #[serde(skip_serializing_if = "Option::is_none", with = "last_or_absent")]
    pub backlog: Option<Urgency>,
}

/// For a frame's last field, which then takes one byte or none.
mod last_or_absent {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(field: &Option<T>, out: S) -> Result<S::Ok, S::Error> {
        field.as_ref().expect("an absent one is skipped").serialize(out)
    }

    pub fn deserialize<'a, T: Deserialize<'a>, D: Deserializer<'a>>(rest: D) -> Result<Option<T>, D::Error> {
        Ok(T::deserialize(rest).ok())
    }
}

/// How far a box has come with its earliest spray.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spraying {
    pub sequence: u32,
    pub frames_left: u16,
}

/// A segment's monitor calls the roll, and tells what it knows of the grid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    pub followers: u16,
    pub own: Account,
    /// The boxes of this segment that multicast does not reach.
    pub deaf: Runs,
    /// Of as many other segments as fit, in turn.
    pub others: Vec<Account>,
    pub incarnations: Vec<(NodeId, Incarnation)>,
}

/// The state of the segment that has this monitor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub monitor: NodeId,
    pub down: Runs,
    pub lossy: Runs,
}

/// The answer to a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    pub following: bool,
    pub deaf: bool,
    /// And not a copy of the roll call by unicast.
    pub answers_multicast: bool,
}

/// How many samples of a trial have reached a witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub trial: u32,
    pub multicast: u8,
    pub unicast: u8,
    /// It may itself have dropped multicast, for which it has a socket apart.
    pub was_swamped: bool,
}

/// A monitor's account of its own segment, for the other monitors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub account: Account,
    /// The receiver's summaries have stopped coming, and it is to send one at once.
    pub wants_answer: bool,
    pub followers: u16,
    /// Segments that the sender has just stopped hearing.
    pub silent: Runs,
    pub incarnations: Vec<(NodeId, Incarnation)>,
}

/// An ascending set of numbers, as pairs of how many to skip and how many to take.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Runs(Vec<(u16, u16)>);

impl Runs {
    /// Keeps as many of the lowest numbers as fit in `bytes_max`.
    pub fn new(ascending: impl IntoIterator<Item = u16>, bytes_max: usize) -> Self {
        let varint_bytes = |number: u16| 1 + usize::from(number >= 1 << 7) + usize::from(number >= 1 << 14);
        let (mut runs, mut next, mut bytes) = (Vec::<(u16, u16)>::new(), 0, 0);
        for number in ascending {
            match runs.last_mut() {
                Some((_, len)) if number == next => {
                    bytes += varint_bytes(*len + 1) - varint_bytes(*len);
                    *len += 1;
                }
                _ => {
                    bytes += varint_bytes(number - next) + 1;
                    runs.push((number - next, 1));
                }
            }
            // Leave room for the count of runs, and for the longest run that could follow.
            if bytes + 6 > bytes_max {
                break;
            }
            next = number.saturating_add(1);
        }
        Self(runs)
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> + '_ {
        let ranges = self.0.iter().scan(0u16, |next, &(skip, len)| {
            let start = next.checked_add(skip)?;
            *next = start.checked_add(len)?;
            Some(start..*next)
        });
        ranges.flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_keep_a_prefix_that_fits() {
        let numbers: Vec<u16> = (0..60_000).filter(|n| n % 7 < 3 || (500..900).contains(n)).collect();
        assert_eq!(Runs::new(numbers.iter().copied(), usize::MAX).iter().collect::<Vec<_>>(), numbers);
        for bytes_max in [10, 200, 1200] {
            let runs = Runs::new(numbers.iter().copied(), bytes_max);
            assert!(postcard::to_stdvec(&runs).unwrap().len() <= bytes_max);
            assert!(numbers.starts_with(&runs.iter().collect::<Vec<_>>()) && !runs.0.is_empty());
        }
    }

    #[test]
    fn a_claim_of_0_7_0_is_read_and_has_no_backlog() {
        let (old, new) = ([11, 1, 2, 3, 4, 1, 5, 6, 0], [11, 1, 2, 3, 4, 1, 5, 6, 0, 2]);
        let backlogs = [&old[..], &new].map(|bytes| match postcard::from_bytes(bytes) {
            Ok(Frame::Claim(claim)) => claim.backlog,
            other => panic!("{other:?}"),
        });
        assert_eq!(backlogs, [None, Some(Urgency::Background)]);
    }

    #[test]
    fn runs_that_overflow_end_early() {
        assert_eq!(Runs(vec![(65_000, 2), (65_000, 9)]).iter().collect::<Vec<_>>(), [65_000, 65_001]);
    }
}
