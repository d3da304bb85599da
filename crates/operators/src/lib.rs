//! What xorcast adds to DataFusion: aggregates whose results do not depend on the order of the rows, and operators
//! that work on the codec's runs.

mod aggregates;
mod cancelling;
mod kernels;
mod narrow;
mod reduce;

pub use aggregates::{Combinable, aggregate_functions, over_counts, over_growing_frame, with_resources, without_sort};
pub use cancelling::{check_may_go_on, unless_cancelled};
pub use reduce::{
    Cutoff, Emit, Fallback, Limits, Pipeline, Scan, Streams, TableKey, cutoff_of, first_rows_of, has_subquery,
    over_whole_partition, spine,
};

/// Carries one of the engine's errors through DataFusion.
pub fn external(error: xorcast_model::engine::EngineError) -> datafusion::common::DataFusionError {
    datafusion::common::DataFusionError::External(Box::new(error))
}
