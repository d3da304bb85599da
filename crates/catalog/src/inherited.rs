//! The queries that a leader finds unfinished, and whether any client still cares for them.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::{State, is_query_id};

pub struct InheritedQueries {
    since: Instant,
    unasked: watch::Sender<BTreeSet<String>>,
}

impl InheritedQueries {
    pub(crate) fn of(state: &State) -> Self {
        let ids = state.running_jobs().map(|job| &job.id).filter(|id| is_query_id(id)).cloned();
        Self { since: Instant::now(), unasked: watch::Sender::new(ids.collect()) }
    }

    pub(crate) fn note_asked(&self, id: &str) {
        self.unasked.send_if_modified(|unasked| unasked.remove(id));
    }

    /// Whether this is one of them, and nobody asks for it `within` this time of the log's opening.
    pub async fn is_abandoned(&self, id: &str, within: Duration) -> bool {
        let mut unasked = self.unasked.subscribe();
        timeout_at(self.since + within, unasked.wait_for(|unasked| !unasked.contains(id))).await.is_err()
    }
}
