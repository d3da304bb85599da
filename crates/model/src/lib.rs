//! The words that all parts of xorcast share, and the seam between the cluster and the query engine.

mod budget;
pub mod cbor;
mod cpu;
mod digest;
mod disk_reserve;
pub mod engine;
mod excerpt;
mod grid;
pub mod meter;
mod object;
mod outcome;
mod own_window;
mod parts;
mod pool;
pub mod postgres;
pub mod precedence;
pub mod processor;
mod runs;
mod scratch;
pub mod vital;
mod window;
pub mod wire;
pub mod writes;

pub use budget::{Cache, MemoryBudget, Reservation};
pub use cpu::{Cpu, STACK_BYTES};
pub use digest::Digest;
pub use disk_reserve::DiskReserve;
pub use excerpt::Excerpt;
pub use grid::{Grid, Member, NodeId, SegmentId};
pub use object::{Cell, Design, Keeper, Object, ObjectId, Placement};
pub use outcome::{JobError, JobStats, Output, OutputPart, Shuffle, TimelineEvent};
pub use own_window::OwnWindow;
pub use scratch::{Blob, Scratch};
pub use window::{Moment, Window};
pub use writes::{IntakeRules, Patience, SpoolSources};
