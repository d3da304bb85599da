//! The messages by which a few members fetch other cells' rows for all tasks of their own cell.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::NodeId;
use xorcast_model::engine::TokenRange;

use super::{StageRef, WaveId};

/// Asks a member to pull these cells' rows, and to multicast them as [`Imported`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub stage: StageRef,
    pub id: WaveId,
    pub cells: Vec<u16>,
    /// The ranges of each.
    pub tasks: Vec<Vec<TokenRange>>,
    pub receivers: Vec<NodeId>,
    /// An estimate of what all the tasks take from all other cells.
    pub foreign_bytes: u64,
    pub maps_once: bool,
}

/// Every row that these cells have for these tasks. A length of 0 says that a cell has none.
#[derive(Debug, Serialize, Deserialize)]
pub struct Imported {
    pub stage: StageRef,
    pub id: WaveId,
    pub cells: Vec<u16>,
    /// Each is a hash of the stage's key and the task's ranges.
    pub tasks: Vec<[u8; 8]>,
    /// By cell and then by task.
    pub lengths: Vec<u32>,
    pub streams: Bytes,
}
