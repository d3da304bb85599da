//! Synthetic input for `demo` and `bench`.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use xorcast_workload::{Filing, Meters, Shape, TeraSort};

use crate::progress::Step;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// The main job, on a window of meter readings
    #[default]
    Meters,
    /// The same, where a lookup table of 2.2 million meters gives each reading its feeder
    Lookup,
    /// A total sort of random 100-byte records
    Terasort,
}

#[derive(Clone, Debug)]
pub struct Recipe {
    pub workload: Workload,
    /// Segments, and boxes on each.
    pub size: (u16, u16),
    pub rows: u64,
    pub shape: Shape,
    pub seed: u64,
    /// Only these boxes' files are needed.
    pub boxes: Option<Range<usize>>,
    pub is_compact: bool,
    pub filing: Filing,
}

impl Recipe {
    /// Writes `input/`, `schema.sql` and `job.sql` into `dir`.
    pub async fn write(self, dir: &Path) -> Result<()> {
        let Self { workload, size, rows, shape, seed, boxes, is_compact, filing } = self;
        let (segments, nodes_per_segment, dir) = (usize::from(size.0), usize::from(size.1), dir.to_owned());
        let work = tokio::task::spawn_blocking(move || {
            let step = Step::begin("Making the input");
            let progress = |done, total| step.show_share(done, total);
            let meters = Meters { segments, nodes_per_segment, rows, shape, seed, boxes, is_compact };
            let written = match workload {
                Workload::Meters => meters.write_as(filing, &dir, &progress),
                Workload::Lookup => meters.write_with_lookup(filing, &dir, &progress),
                Workload::Terasort => {
                    TeraSort { boxes: segments * nodes_per_segment, rows, seed }.write(&dir, &progress)
                }
            };
            written.with_context(|| format!("cannot make the input in {}", dir.display()))?;
            step.end();
            Ok(())
        });
        work.await.context("the generator crashed")?
    }
}

/// Reads a count such as `2.02e9`.
pub fn count(text: &str) -> Result<u64, String> {
    let count = text.parse::<f64>().ok().filter(|count| (1.0..=9e10).contains(count));
    count.map(|count| count as u64).ok_or_else(|| "give a count from 1 to 9e10, such as 5e6".to_owned())
}
