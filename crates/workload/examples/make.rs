//! Writes a workload to a folder.

use std::path::PathBuf;

use clap::Parser;
use xorcast_workload::{Filing, Meters, Shape, TeraSort};

#[derive(Parser)]
struct Arguments {
    dir: PathBuf,
    #[arg(long, default_value_t = 4)]
    segments: usize,
    #[arg(long, default_value_t = 8)]
    nodes_per_segment: usize,
    #[arg(long, default_value_t = 5e6)]
    rows: f64,
    #[arg(long, default_value_t)]
    shape: Shape,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Random records to sort, in place of readings
    #[arg(long)]
    terasort: bool,
    /// All but the last minute as Parquet
    #[arg(long = "compact")]
    is_compact: bool,
    /// From one reading of a meter to the next
    #[arg(long = "period", default_value_t = 1)]
    period_s: usize,
    /// Of all rows, in the last file
    #[arg(long, default_value_t = 0.0)]
    corrections_share: f64,
}

fn main() -> std::io::Result<()> {
    let Arguments {
        dir,
        segments,
        nodes_per_segment,
        rows,
        shape,
        seed,
        terasort,
        is_compact,
        period_s,
        corrections_share,
    } = Arguments::parse();
    let written = if terasort {
        TeraSort { boxes: segments * nodes_per_segment, rows: rows as u64, seed }.write(&dir, &|_, _| ())?
    } else {
        Meters { segments, nodes_per_segment, rows: rows as u64, shape, seed, boxes: None, is_compact }.write_as(
            Filing { period_s, corrections_share, ..Filing::default() },
            &dir,
            &|_, _| (),
        )?
    };
    println!("{} rows, {} bytes, {} files", written.rows, written.bytes, written.files);
    Ok(())
}
