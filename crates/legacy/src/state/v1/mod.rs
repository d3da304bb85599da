//! Opens what 0.3.0 and earlier stored. Nothing here judges a new job.
//!
//! Those releases guessed from timestamps whether a window was whole. An entry must do the same at every replay, so their
//! entries still follow that rule, and their jobs keep what they were called. The first entry of a later release turns
//! their marks into sources that owe receipts.

mod continuity;
mod doubts;
mod marks;
mod seconds;
mod stored;

pub use continuity::{Span, SpoolLife};
pub(super) use marks::Marks;
pub(crate) use stored::StoredState;
pub use stored::{Gaps, Submission};
