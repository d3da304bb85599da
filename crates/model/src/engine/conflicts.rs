//! Adds up the conflicting rows that a job's stages have met.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Source, StageInfo};

/// By the input whose key they conflict under.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Conflicts(BTreeMap<Option<Source>, u64>);

impl Conflicts {
    /// Gives the total so far. Of the stages that read one table, one meets all the keys that any does, so the highest counts.
    pub fn add(&mut self, stage: &StageInfo, rows: u64) -> u64 {
        let most = self.0.entry(stage.inputs.first().cloned()).or_default();
        *most = rows.max(*most);
        self.total()
    }

    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }
}
