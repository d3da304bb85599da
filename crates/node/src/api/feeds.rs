//! The boxes that feed a table, what they failed to deliver, and how long the rest is kept.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusedFile {
    pub node: String,
    pub window: String,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRetention {
    pub table: String,
    pub retention_s: u64,
}

/// A box that has a spool folder for a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    pub node: String,
    /// The last window whose end it has marked.
    pub marked_through: Option<String>,
    /// Each keeps its windows provisional.
    pub gaps: Vec<Gap>,
}

/// A time from which a box has delivered no readings, though it has gone on to later ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub from: String,
    pub to: String,
    /// It is before the box's first reading, so there is nothing to mend.
    pub is_initial: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclareLost {
    pub table: String,
    pub node: String,
    /// By default, all its gaps.
    pub window: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StopFeeding {
    pub table: String,
    pub node: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DismissRefusals {
    pub table: String,
    pub window: String,
}
