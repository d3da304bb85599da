//! Reads what releases 0.3.0 to 0.5.0 stored, and converts it. No other crate knows their rules or their formats.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | Their state machine. An old entry must replay as it did, so change nothing there |
//! | `state::convert` | Gives today's state for theirs |
//! | `replica` | Their snapshot, and the replay of entries on it |

mod replica;
pub mod state;

pub use replica::Replica;
use state::Table;
pub use state::convert::{caution, held_result};

const DEFAULT_RETENTION_S: u64 = 24 * 3600;
