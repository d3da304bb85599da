//! How a job ends.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Object};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, JsonSchema)]
#[cbor(flat)]
#[serde(rename_all = "lowercase")]
pub enum Shuffle {
    #[default]
    #[n(0)]
    Coded,
    /// The same placement and waves, without XOR.
    #[n(1)]
    Plain,
}

/// A job's result. The file is the parts' bytes, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Output {
    #[cbor(n(0), with = "crate::parts")]
    pub parts: Vec<OutputPart>,
}

/// Each chunk of `object` is one zstd frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct OutputPart {
    #[n(0)]
    pub object: Object,
    /// After decompression.
    #[n(1)]
    pub bytes: u64,
}

/// What the attempt that committed did. Names are open-ended, so that a new figure is not a new stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct JobStats {
    #[n(0)]
    pub seconds: BTreeMap<String, f64>,
    #[n(1)]
    pub bytes: BTreeMap<String, u64>,
    #[n(2)]
    pub counts: BTreeMap<String, u64>,
    #[n(3)]
    pub timeline: Vec<TimelineEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct TimelineEvent {
    /// Since the attempt began.
    #[n(0)]
    pub at_s: f64,
    #[n(1)]
    pub kind: String,
    #[n(2)]
    pub nodes: Vec<NodeId>,
    #[n(3)]
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum JobError {
    /// The query cannot be answered on this input, say because a sum does not fit. Another attempt would say the same.
    #[error("{0}")]
    #[n(0)]
    Query(#[n(0)] String),
    /// Too many boxes are away. Another attempt may succeed.
    #[error("{reason}")]
    #[n(1)]
    Unavailable {
        #[n(0)]
        reason: String,
        #[n(1)]
        nodes: Vec<NodeId>,
    },
}
