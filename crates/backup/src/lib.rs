//! Takes a backup of a running grid, and restores it into a new one. Both run on the operator's machine.
//!
//! A backup is the log's state at one position, and the objects that it lists. Objects never change, so each is kept once,
//! under its digest. The grid holds nothing for a backup, and a restore changes nothing there until its last step.
//!
//! | Module | Job |
//! |---|---|
//! | `format` | What is stored, and what boxes send and are sent |
//! | `encryption` | A [`Store`] that encrypts its files |
//! | `contents` | Which objects a state needs |
//! | `take`, `restore` | The two commands, over a [`Store`] and a [`Remote`] |
//! | `successors` | Which box of the new grid stands for each of the old |

mod contents;
mod encryption;
mod format;
mod restore;
mod successors;
mod take;

use std::collections::BTreeSet;

use bytes::Bytes;
pub use xorcast_book::{Confirmation, RestoreStep};
use xorcast_model::{Digest, Grid, NodeId, Object};

pub use encryption::{Encrypting, Key};
pub use format::{Content, Kind, Placing, Snapshot, Terms, open, seal};
pub use restore::{RestoreOptions, Restored, restore};
pub use take::{TakeOptions, Taken, take};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The backup or the request is at fault, so another try would end the same.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Failed(String),
}

pub type Result<T> = std::result::Result<T, Error>;

/// A folder or a bucket.
#[expect(async_fn_in_trait, reason = "its users stay on one thread")]
pub trait Store {
    async fn get(&self, name: &str) -> Result<Option<Bytes>>;

    async fn has(&self, name: &str) -> Result<bool>;

    /// The names of the files in a folder, without the folder's.
    async fn list(&self, folder: &str) -> Result<BTreeSet<String>>;

    /// The file appears whole or not at all, and is durable when this returns.
    async fn put(&self, name: &str, bytes: Bytes) -> Result<()>;
}

/// A grid's API. Each call to the leader outlasts a change of leader.
#[expect(async_fn_in_trait, reason = "its users stay on one thread")]
pub trait Remote {
    async fn terms(&self) -> Result<Terms>;

    /// Returns when the schedules can spare the air for so many bytes.
    async fn wait_for_turn(&self, bytes: u64) -> Result<()>;

    async fn snapshot(&self) -> Result<Snapshot>;

    /// Whether it changed anything.
    async fn step(&self, step: RestoreStep) -> Result<bool>;

    /// Asks these boxes in turn, until one gives the object's sealed [`Content`].
    async fn fetch(&self, grid: &Grid, boxes: &[NodeId], object: &Object) -> Result<Bytes>;

    /// Asks these boxes in turn, until one has stored it.
    async fn place(&self, grid: &Grid, boxes: &[NodeId], placing: &Placing) -> Result<Object>;

    async fn can_read(&self, objects: &[Object]) -> Result<bool>;

    /// What [`Self::note_placed`] was given for this batch, be it by an earlier run.
    async fn placed_before(&self, batch: Digest) -> Option<Vec<Object>>;

    async fn note_placed(&self, batch: Digest, objects: &[Object]);
}
