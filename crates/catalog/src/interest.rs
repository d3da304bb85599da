//! Which running queries clients ask the leader about.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{State, is_query_id};

#[derive(Default)]
pub struct Interest {
    /// The queries that the leader found unfinished, and that nobody has asked about since.
    unclaimed: watch::Sender<BTreeSet<String>>,
    asked: Mutex<BTreeSet<String>>,
}

impl Interest {
    pub(crate) fn at_opening(state: &State) -> Self {
        let ids = state.running_jobs().map(|job| &job.id).filter(|id| is_query_id(id)).cloned();
        Self { unclaimed: watch::Sender::new(ids.collect()), asked: Mutex::default() }
    }

    pub(crate) fn note(&self, state: &State, id: &str) {
        if is_query_id(id) && state.is_running(id) {
            self.unclaimed.send_if_modified(|unclaimed| unclaimed.remove(id));
            self.asked.lock().insert(id.to_owned());
        }
    }

    /// Those asked about since the last call.
    pub fn take_asked(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.asked.lock())
    }

    pub fn is_unclaimed(&self, id: &str) -> bool {
        self.unclaimed.borrow().contains(id)
    }

    pub async fn claimed(&self, id: &str) {
        _ = self.unclaimed.subscribe().wait_for(|unclaimed| !unclaimed.contains(id)).await;
    }
}
