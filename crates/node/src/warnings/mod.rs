//! Warnings on this box. The `warn` crate decides.
//!
//! | Module | Job |
//! |---|---|
//! | `options` | What `schedule set` takes for an alert |
//! | `watch` | The loop of the leader, or of an island's first box |
//! | `committed`, `live` | Where each of the two gets its findings |
//! | `statements` | The options of an alert's chain, and which of them it lacks |
//! | `inquiry`, `ground` | Reads the results behind a finding, for the rule of `warn` |
//! | `pinned`, `backlog`, `cuts`, `briefed` | What each was made from: by the log, or by a box's briefing |
//! | `keeper`, `handover` | The board, and how every box keeps and hands in what the log lacks of it |
//! | `visits`, `formers`, `courier` | When a receiver is visited, how one is closed out, and by which box |
//! | `changes`, `report` | The API |

mod backlog;
mod briefed;
mod changes;
mod committed;
mod courier;
mod cuts;
mod formers;
mod ground;
mod handover;
mod inquiry;
mod keeper;
mod live;
mod options;
mod pinned;
mod report;
mod statements;
mod visits;
mod watch;

pub(crate) use self::handover::until_handed_in;
pub(crate) use self::options::{alert_of, options_of};
pub(crate) use self::watch::Watches;
use crate::Node;

pub(crate) fn start(node: &Node) {
    report::serve(node);
    courier::serve(node);
    handover::start(node);
    node.spawn(watch::run(node.clone()));
}
