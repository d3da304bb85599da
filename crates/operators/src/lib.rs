//! What xorcast adds to DataFusion: aggregates whose results do not depend on the order of the rows.

mod aggregates;
mod narrow;

pub use aggregates::{aggregate_functions, with_resources};
