//! Warnings on this box. The `warn` crate decides.
//!
//! | Module | Job |
//! |---|---|
//! | `options` | What `schedule set` takes for an alert |
//! | `watch` | The loop of the leader, or of an island's first box |
//! | `committed`, `live` | Where each of the two gets its findings |
//! | `ground`, `evidence` | What a result was made from, and for which keys all that is known |
//! | `history`, `forecasts` | What earlier results, and tables of forecasts, may lack |
//! | `keeper`, `handover` | The board, and how every box keeps and hands in what the log lacks of it |
//! | `visits`, `formers`, `courier` | When a receiver is visited, how one is closed out, and by which box |
//! | `changes`, `report` | The API |

mod backlog;
mod changes;
mod committed;
mod courier;
mod evidence;
mod forecasts;
mod formers;
mod ground;
mod handover;
mod history;
mod keeper;
mod live;
mod options;
mod report;
mod visits;
mod watch;

use xorcast_catalog::{Coverage, RankedSchedule, Schedule, schedule_behind};

pub(crate) use self::options::{alert_of, check_chains, options_of};
pub(crate) use self::watch::Watches;
use crate::Node;

pub(crate) fn start(node: &Node) {
    report::serve(node);
    courier::serve(node);
    handover::start(node);
    node.spawn(watch::run(node.clone()));
}

/// A schedule, and all whose results reach it. Each comes once.
fn chain<'a>(of: &'a RankedSchedule, all: &'a [RankedSchedule]) -> Vec<&'a RankedSchedule> {
    let (mut chain, mut next) = (vec![of], 0);
    while let Some(reader) = chain.get(next) {
        for source in reader.schedule.tables.iter().filter_map(|it| schedule_behind(it)) {
            let is_new = chain.iter().all(|it| it.name != source);
            chain.extend(all.iter().find(|it| is_new && it.name == source));
        }
        next += 1;
    }
    chain
}

/// Its columns, if it counts readings by this key.
fn counting<'a>(schedule: &'a Schedule, key: &str) -> Option<&'a Coverage> {
    schedule.coverage.as_ref().filter(|it| it.key == key)
}
