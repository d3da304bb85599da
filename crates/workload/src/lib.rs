//! Seeded synthetic input for the demo and the benchmarks.
//!
//! Each workload writes `DIR/input/nNNN/*.csv`, `DIR/schema.sql` and `DIR/job.sql`, on all of rayon's threads. The
//! bytes depend on its fields alone.

mod folder;
mod further;
mod grid;
mod meter;
mod readings;
mod register;
mod terasort;

use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use folder::{Progress, Written};
pub use further::further_sql;
pub use grid::Shape;
pub use readings::{Filing, Meters};
pub use terasort::TeraSort;

pub const SCHEMA_SQL: &str = include_str!("../../../examples/schema.sql");
pub const FEEDER_LOAD_SQL: &str = include_str!("../jobs/feeder_load.sql");
const BARE_SCHEMA_SQL: &str = include_str!("../../../examples/lookup/readings.sql");
const LOOKUP_SQL: &str = include_str!("../../../examples/lookup/meters.sql");
const TERASORT_SCHEMA_SQL: &str = include_str!("../../../examples/terasort/schema.sql");
const TERASORT_SQL: &str = include_str!("../../../examples/terasort/job.sql");

/// The window that the readings fill.
pub const WINDOW: &str = "2027-01-05T10:15Z";
pub const WINDOW_START_UNIX_S: i64 = 1_799_144_100;
const WINDOW_S: usize = 900;

/// Random numbers for one thing, which do not depend on what else is drawn or on which thread.
fn random_for(seed: u64, kind: &str, index: usize) -> SmallRng {
    SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(format!("{kind} {index}").as_bytes(), seed))
}
