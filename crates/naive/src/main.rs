//! Plays many histories on all cores.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use itertools::Itertools;
use rayon::iter::Either;
use rayon::prelude::*;
use xorcast_input::Rules;
use xorcast_naive::{Counts, Failure, loads, play_seed, rows};

/// Of each kind of failure, so many are shrunk and the shortest are shown.
const SHRUNK_MAX: usize = 24;

/// Plays seeded histories against the catalog's state and a naive model of it. RAYON_NUM_THREADS limits the cores.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to play
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many failures of each kind to print
    #[arg(long, default_value_t = 1)]
    show: usize,
    /// Play histories with real rows, loads and streams, and check them by what clients sent
    #[arg(long)]
    rows: bool,
    /// Play histories of loads, withdrawals and the words that pay for them
    #[arg(long, conflicts_with = "rows")]
    loads: bool,
}

fn follow_rows(seeds: std::ops::Range<u64>, show: usize) -> ExitCode {
    let mut breaches: Vec<_> =
        seeds.clone().into_par_iter().filter_map(|seed| rows::play_seed(seed, Rules::default()).err()).collect();
    breaches.sort_by_key(|it| (it.rule, it.story.lines().count()));
    for alike in breaches.chunk_by(|one, other| one.rule == other.rule) {
        alike.iter().take(show).for_each(|breach| println!("{}", breach.story));
        println!("{:9}  failed: {:?}", alike.len(), alike[0].rule);
    }
    println!("{} histories, {} failed", seeds.count(), breaches.len());
    if breaches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn follow_loads(seeds: std::ops::Range<u64>, show: usize) -> ExitCode {
    let failures: Vec<_> = seeds.clone().into_par_iter().filter_map(|seed| loads::play_seed(seed).err()).collect();
    failures.iter().sorted_by_key(|it| it.lines().count()).take(show).for_each(|story| println!("{story}"));
    println!("{} histories, {} failed", seeds.count(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn main() -> ExitCode {
    let (Arguments { seeds, from, show, rows, loads }, began) = (Arguments::parse(), Instant::now());
    if rows {
        return follow_rows(from..from + seeds, show);
    } else if loads {
        return follow_loads(from..from + seeds, show);
    }
    let (passed, mut failures): (Vec<Counts>, Vec<Failure>) = (from..from + seeds)
        .into_par_iter()
        .partition_map(|seed| play_seed(seed).map_or_else(Either::Right, Either::Left));
    failures.sort_by_key(|it| (it.kind, it.steps()));
    for alike in failures.chunk_by(|one, other| one.kind == other.kind) {
        let shrink = |it: &Failure| play_seed(it.seed).err().map(Failure::shrunk);
        let shrunk: Vec<_> = alike.par_iter().take(SHRUNK_MAX).filter_map(shrink).collect();
        shrunk
            .iter()
            .sorted_by_key(|it| it.steps())
            .unique_by(|it| it.shape())
            .take(show)
            .for_each(|failure| println!("{failure}"));
    }
    let counts = passed.into_iter().flatten().into_grouping_map().sum();
    counts.iter().sorted().for_each(|(what, count)| println!("{count:9}  {what}"));
    for alike in failures.chunk_by(|one, other| one.kind == other.kind) {
        let seeds = alike.iter().take(SHRUNK_MAX).map(|it| it.seed).join(" ");
        println!("{:9}  failed: {:?}, such as {seeds}", alike.len(), alike[0].kind);
    }
    println!("{seeds} histories, {} failed, in {} s", failures.len(), began.elapsed().as_secs());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
