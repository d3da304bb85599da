//! The toy engine, with files that exist only as their names.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_model::Digest;
use xorcast_model::engine::{Engine, Plan, Query, Result, Sink, TableInfo};
use xorcast_toy::{Row, Toy};

use crate::scenario::pick;

pub struct NamedFiles(pub Toy);

/// From none to sixty chunks, over few keys or many, with one heavy key.
pub fn rows_of(name: &str) -> Vec<Row> {
    let rng = &mut SmallRng::seed_from_u64(u128::from_le_bytes(Digest::of(name.as_bytes()).0) as u64);
    let (rows_max, keys) = (pick(rng, &[0, 10, 300, 300, 1_000, 3_000]), pick(rng, &[3, 100, 5_000]));
    let rows = rng.random_range(0..=rows_max);
    (0..rows).map(|_| (if rng.random_bool(0.2) { 0 } else { rng.random_range(0..keys) }, rng.random())).collect()
}

impl Engine for NamedFiles {
    fn parse_table(&self, create_table: &str) -> Result<TableInfo> {
        self.0.parse_table(create_table)
    }

    fn read_file(&self, _: &str, _: &Path, name: &str, sink: Sink<'_>) -> Result<u64> {
        let rows = rows_of(name);
        xorcast_toy::chunks(&rows).into_iter().try_for_each(sink)?;
        Ok(rows.len() as u64)
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        self.0.plan(query)
    }
}
