//! The log's identity, and what a forced recovery rebuilds.

use serde::{Deserialize, Serialize};

use super::{State, Verdict};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Recovery {}

/// A stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryChange {}

impl State {
    pub(super) fn change_recovery(&mut self, change: RecoveryChange) -> Verdict {
        match change {}
    }
}
