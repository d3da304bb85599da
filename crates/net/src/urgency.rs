//! How soon some work's bulk traffic is needed. It goes with the task, and with each call to the task of its handler.

use serde::{Deserialize, Serialize};
use tokio::task::futures::TaskLocalFuture;

tokio::task_local!(static CURRENT: Urgency);

/// Most urgent first. Control traffic goes ahead of all three.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Urgency {
    /// A result waits for it: the live window's files, and its job.
    #[default]
    Due,
    /// It will be due soon: the rounds before a pin.
    Early,
    /// It has no deadline: backlogs, revisions and repair.
    Background,
}

impl Urgency {
    pub(crate) const ALL: [Self; 3] = [Self::Due, Self::Early, Self::Background];

    /// Of the running task. It is `Due` outside any [`Self::scope`].
    pub fn current() -> Self {
        CURRENT.try_with(|&urgency| urgency).unwrap_or_default()
    }

    /// The calls and sprays that `work` starts have this urgency, and so have their replies and their handlers.
    ///
    /// A spawned task inherits nothing, so spawn `Urgency::current().scope(work)`.
    pub fn scope<F: Future>(self, work: F) -> TaskLocalFuture<Self, F> {
        CURRENT.scope(self, work)
    }
}
