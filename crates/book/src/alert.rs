//! What makes a schedule an alert. No rule of the log looks at it: the `warn` crate does.

use minicbor::{Decode, Encode};

/// The setting that has what is firing.
pub const WARNINGS: &str = "warnings";
/// The one that says where to send it.
pub const RECEIVERS: &str = "receivers of warnings";

/// From cluster version 3 on.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Alert {
    /// The output column of which each value has a warning of its own.
    #[n(0)]
    pub key: String,
    /// The one that says whether a row fires. Without it, all do.
    #[n(1)]
    pub when: Option<String>,
    /// How many in a million of its readings a key may lack, and still be cleared.
    #[n(2)]
    pub missing_max_ppm: u32,
    /// How long after its window's close a result is stale. `None` is the default.
    #[n(3)]
    pub stale_after_s: Option<u32>,
    /// When it got this key.
    #[n(4)]
    pub defined_unix_ms: i64,
}
