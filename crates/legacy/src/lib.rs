//! Reads what releases 0.3.0 to 0.5.0 stored, and converts it. No other crate knows their rules or their formats.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | Their state machine. An old entry must replay as it did, so change nothing there |
//! | `replica` | Their snapshot, and the replay of entries on it |

mod replica;
pub mod state;

pub use replica::Replica;
use state::Table;

const DEFAULT_RETENTION_S: u64 = 24 * 3600;
