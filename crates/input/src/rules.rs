//! Which rules the log's commands are applied by. Voters of two releases must come to the same state.

use crate::Input;

/// Named after the cluster version that brings them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Exactly those of 0.6.0, down to the texts of refusals and audit lines.
    V1,
    #[default]
    V2,
}

impl Rules {
    /// A box that has yet to learn the version gives 0.
    pub fn of(cluster_version: u32) -> Self {
        if cluster_version < 2 { Self::V1 } else { Self::V2 }
    }

    pub fn has_v2(self) -> bool {
        self >= Self::V2
    }
}

impl Input {
    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn set_rules(&mut self, rules: Rules) {
        self.rules = rules;
    }
}
