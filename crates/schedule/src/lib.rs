//! Schedules: a named query that runs after every window, and again when the window's input changes.
//!
//! `due` decides which jobs the log should get, `lateness` what they leave out, `admission` which of them may run now, `pace` when an open
//! window gets a round, and `needs` which old input must stay. All are functions of the log's state and the time. `submitter` and
//! `rounds` are the leader's loops around them. `rounds` also runs on an island, by another `basis`, and has `publisher` make live results.

mod admission;
mod airtime;
mod arrivals;
mod backlogs;
mod basis;
mod close;
mod cutoff;
mod deadline;
mod due;
mod history;
mod lateness;
mod needs;
mod obstacles;
mod pace;
mod pages;
mod progress;
mod publisher;
mod ranges;
mod rounds;
mod sample;
mod submitter;
#[cfg(test)]
mod test_log;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::sync::watch;
use xorcast_catalog::{Leadership, PinnedInput};
use xorcast_job::{JobSpec, Worker};
use xorcast_live::{Island, Live};
use xorcast_model::{Digest, Shuffle, Window, wire};
use xorcast_net::Link;

pub use admission::{Career, Queued, is_first_schedule_pressed, queue};
pub use close::is_quiet_for;
pub use cutoff::{Lookout, Reach};
pub use deadline::{Deadline, is_late};
pub use due::{backlog, backlog_windows, due_commands};
pub use needs::needed_input;

use crate::basis::Basis;
use crate::cutoff::Post;

/// Those that a forecaster reads, and that late rows mostly belong to.
const RECENT_WINDOWS: usize = 2;
/// Forecasters, revisions and missing shares read the outputs of so many of the newest whole, so those are in no volume.
pub const LOOSE_WINDOWS: usize = xorcast_catalog::BASELINE_WINDOWS + 4;

/// The columns of each table of results, as in a `CREATE TABLE` statement.
pub type ResultColumns = BTreeMap<String, Vec<String>>;

/// What the scheduler asks of the box that it runs on.
#[async_trait]
pub trait Host: Send + Sync {
    /// The time that the grid agrees on, once enough boxes have answered.
    async fn grid_unix_ms(&self) -> Option<i64>;

    /// While s is being lowered, boxes that have restarted store by the new one already.
    fn least_faults_max(&self) -> usize;

    /// Has the log count on the boxes that may have begun to feed this table unheard. Gives whether there are any.
    async fn call_the_roll(&self, lead: &Leadership, table: String) -> bool;

    /// A job or a round over this input. Those of one schedule and window build on each other.
    fn job_spec(
        &self,
        key: Digest,
        input: PinnedInput,
        scheduled: Option<(&str, Window)>,
        shuffle: Shuffle,
        is_suspended: watch::Receiver<bool>,
    ) -> JobSpec;
}

pub struct Scheduler {
    pub link: Link,
    pub worker: Worker,
    pub faults_max: usize,
    pub lookout: Arc<Lookout>,
    pub live: Live,
    pub host: Arc<dyn Host>,
    /// Held by whichever runs rounds, so that an island's have ended before the leader's begin.
    pub coordinating: tokio::sync::Mutex<()>,
}

impl Scheduler {
    /// Submits jobs and runs rounds. Drop it when the leadership is lost.
    pub async fn run(&self, lead: &Leadership) {
        tokio::join!(biased;
            self.lookout.run(lead),
            submitter::run(self, lead.clone()),
            self.run_rounds(lead),
        );
    }

    /// A stranded leader leaves them to its island, which has the files that the log cannot get.
    async fn run_rounds(&self, lead: &Leadership) {
        loop {
            tokio::select! { biased;
                () = self.live.until_stranded(true) => {}
                () = rounds::run(self, Basis::Log(lead)) => {}
            }
            self.live.until_stranded(false).await;
        }
    }

    /// What a box does whether it leads or not. Never returns.
    pub async fn run_on_every_box(&self) {
        let post = || {
            let leads = *self.live.catalog.leader().borrow() == Some(self.link.id());
            let looks = (leads || self.live.looks_out_for_island()) && !self.live.briefing().schedules.is_empty();
            looks.then_some(if leads { Post::Leader } else { Post::Island })
        };
        // A leader is never set apart. The log finds out for itself that it is badly joined, and moves the lead.
        let apart = || {
            &self.lookout.poor_segments()
                | &self.lookout.own_if_poor().into_iter().filter(|_| self.live.is_adrift()).collect()
        };
        tokio::join!(biased;
            self.run_on_islands(),
            self.lookout.watch_segments(self.faults_max, post),
            self.lookout.watch_unrest(|| self.host.least_faults_max()),
            self.live.set_apart(apart),
        );
    }

    /// Runs rounds and makes live results whenever this box is the first of an island.
    async fn run_on_islands(&self) {
        loop {
            self.live.until_coordinates_island(true).await;
            let island = Island::new(self.live.clone());
            tokio::select! { biased;
                () = self.live.until_coordinates_island(false) => {}
                () = rounds::run(self, Basis::Island(&island)) => {}
            }
        }
    }
}

/// Names the work of one schedule and window, so that its rounds and jobs find each other.
pub fn series_name(schedule: &str, window: Window) -> Digest {
    Digest::of(&wire::encode(&(schedule, window)))
}
