//! Runs a chain of filters, projections, windows and aggregates straight on the codec's runs.
//!
//! A run is one series for one minute, and its *head* has the values that all its rows share. Before any row is
//! decoded, the heads tell which runs can have rows of the same partition. The runs are put in an order in which those
//! are neighbours, for every operator at once. Rows then pass through all the operators a few thousand at a time, as
//! 64-bit integers, and each operator starts afresh wherever its partitions end.
//!
//! ```text
//! plan + heads --compile--> steps --schedule--> order of runs --decode--> frames --steps--> batches
//! ```

mod aggregate;
mod compile;
mod deferred;
mod expression;
mod first_row;
mod first_rows;
mod frame;
mod grouper;
mod head;
mod measure;
mod numbering;
mod order;
mod ordered_window;
mod pipeline;
mod scan;
mod source;
mod streams;
mod table_key;
mod task;
mod whole_window;
mod window_frame;

use std::sync::atomic::AtomicBool;

use datafusion::common::Result;
use xorcast_model::engine::{self, Resources};

pub use self::compile::{has_subquery, over_whole_partition};
pub use self::numbering::{cutoff_of, first_rows_of};
pub use self::pipeline::{Emit, Fallback, Pipeline, spine};
pub use self::scan::{Cutoff, Scan};
pub use self::streams::Streams;
pub use self::table_key::TableKey;
use crate::external;

#[derive(Clone, Copy)]
pub struct Limits<'a> {
    pub resources: &'a Resources,
    pub cancelled: &'a AtomicBool,
}

fn check_may_go_on(limits: Limits) -> Result<()> {
    engine::check_may_go_on(limits.cancelled).map_err(external)
}
