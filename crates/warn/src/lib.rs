//! Warnings. One is a level and not an event: each key of an alert is firing or clear, as of some result.
//!
//! ```text
//! result --> Finding --> Sentry --> Board --> View --(what a receiver holds)--> Notices
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `version` | Which of two results is the newer |
//! | `finding` | Which keys one result raises, and of which others it proves that they are clear |
//! | `ledger`, `census` | Which keys are short in a history, and where a table of forecasts has holes |
//! | `roster` | The series that such a table owes |
//! | `sentry` | An alert's newest finding, and whether that is stale |
//! | `board` | What is firing. The log keeps it, so that a warning outlasts results that know nothing of its key |
//! | `merge` | How an island's board, or a lost history's, becomes one with another |
//! | `view`, `recollection` | What a receiver must be told, given what it holds |
//! | `sender` | Which part of a receiver is read next, and whether it has kept what it was told |
//! | `receiver`, `send` | Alertmanager and MQTT. Nothing else here has a socket or a clock |

mod board;
mod census;
mod finding;
mod ledger;
mod merge;
mod receiver;
mod recollection;
mod roster;
mod send;
mod sender;
mod sentry;
mod version;
mod view;

pub use board::{Board, Level, Subject, Told, Topic, Warning};
pub use census::{Calendar, Census};
pub use finding::{Figures, Finding, Shares, Sight, Witness, keys_in};
pub use ledger::{Ledger, Look};
pub use receiver::{Former, Receiver, Receivers};
pub use roster::{Roster, RosterName, Rosters};
pub use send::{Plan, READ_TIME_MAX, VISIT_TIME_MAX, connect, visit};
pub use sender::{Advice, Held, Scope, Sender, TOPICS_PER_VISIT};
pub use sentry::{Sentry, Terms};
pub use version::Version;
pub use view::{Notice, Place, View};
