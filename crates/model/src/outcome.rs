//! How a job ends.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Object};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Shuffle {
    #[default]
    Coded,
    /// The same placement and waves, without XOR.
    Plain,
}

/// A job's result. The file is the parts' bytes, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub parts: Vec<OutputPart>,
}

/// Each chunk of `object` is one zstd frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputPart {
    pub object: Object,
    /// After decompression.
    pub bytes: u64,
}

/// What the attempt that committed did. Names are open-ended, so that a new figure is not a new stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobStats {
    pub seconds: BTreeMap<String, f64>,
    pub bytes: BTreeMap<String, u64>,
    pub counts: BTreeMap<String, u64>,
    pub timeline: Vec<TimelineEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineEvent {
    /// Since the attempt began.
    pub at_s: f64,
    pub kind: String,
    pub nodes: Vec<NodeId>,
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobError {
    /// The query cannot be answered on this input, say because a sum does not fit. Another attempt would say the same.
    #[error("{0}")]
    Query(String),
    /// Too many boxes are away. Another attempt may succeed.
    #[error("{reason}")]
    Unavailable { reason: String, nodes: Vec<NodeId> },
}
