//! What xorcast adds to DataFusion: aggregates whose results do not depend on the order of the rows, and operators
//! that work on the codec's runs.

mod aggregates;
mod narrow;
mod reduce;

pub use aggregates::{aggregate_functions, with_resources};
pub use reduce::{Emit, Fallback, Limits, Pipeline, Streams};
