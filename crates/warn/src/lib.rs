//! Warnings. One is a level and not an event: each key of an alert is firing or clear, as of some result.
//!
//! ```text
//! result --> Finding --> Sentry --> Board --> View --(what a receiver holds)--> Notices
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `version` | Which of two results is the newer |
//! | `finding` | For which keys one result is true, false or NULL |
//! | `clearing` | The rule by which a key that is false is clear |
//! | `statements`, `ledger`, `backlog` | What that goes by: the schedules' options, each result's counts, and which windows still grow |
//! | `sentry` | An alert's newest finding, and whether that is stale |
//! | `board` | What is firing. The log keeps it, so that a warning outlasts results that know nothing of its key |
//! | `merge` | How an island's board, or a lost history's, becomes one with another |
//! | `view`, `recollection` | What a receiver must be told, given what it holds |
//! | `sender` | Which part of a receiver is read next, and whether it has kept what it was told |
//! | `receiver`, `send` | Alertmanager and MQTT. Nothing else here has a socket or a clock |

mod backlog;
mod board;
mod clearing;
mod finding;
mod ledger;
mod merge;
mod receiver;
mod recollection;
mod send;
mod sender;
mod sentry;
mod statements;
mod version;
mod view;

pub use backlog::{Past, growing_windows};
pub use board::{Board, Level, Subject, Told, Topic, Warning};
pub use clearing::{Chain, Judgement, Link, LinkKind, Read, Record, judge};
pub use finding::{Figures, Finding, Sight};
pub use ledger::{Columns, Ledger, Tally};
pub use receiver::{Former, Receiver, Receivers};
pub use send::{Plan, READ_TIME_MAX, VISIT_TIME_MAX, connect, visit};
pub use sender::{Advice, Held, Scope, Sender, TOPICS_PER_VISIT};
pub use sentry::{Sentry, Terms};
pub use statements::{Counting, Input, Omission, Statement, Statements};
pub use version::Version;
pub use view::{Notice, Place, View};
