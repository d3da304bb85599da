//! The standing clock: a schedule is set, files land in the spools while its window is open, and a client waits.

mod check;
mod clock;
pub(super) mod collectors;
mod events;
mod further;
mod grid;
pub(super) mod meter;
mod outcome;
mod trial;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use xorcast_model::Shuffle;

use self::collectors::Collector;
use self::grid::Grid;
use self::outcome::Outcome;
use super::Args;
use super::figures::{Summary, header};
use crate::exit::print;
use crate::files::write_json;
use crate::task::Task;

/// For each window that is to count.
const TRIES_MAX: usize = 3;

pub async fn run(args: &Args, task: &Task, expected_sha256: &str, output: &Path) -> Result<()> {
    let mut grid = Grid::start(args, task).await?;
    let collectors = Collector::all(&task.tables[0].1, &grid.cluster)?;
    let bits_per_second = grid.cluster.config.network.segments[0].share_bits_per_second;
    let mut report = header(args, &grid.cluster.config, expected_sha256);
    let (wanted, mut counted, mut windows) = (usize::from(args.repeats), Vec::new(), Vec::new());
    let mut answers = further::Answers::new();
    while counted.len() < wanted && windows.len() < TRIES_MAX * wanted {
        if !windows.is_empty() && !grid.has_room().await? {
            grid.stop().await;
            grid = Grid::start(args, task).await?;
        }
        let outcome = grid.run_window(windows.len() + 1, &collectors, expected_sha256, &mut answers, output).await?;
        print(outcome.line())?;
        args.logs.iter().try_for_each(|logs| keep_jobs(logs, &outcome))?;
        let figures = outcome.figures(bits_per_second);
        let mut window = json!(outcome);
        window["figures"] = json!(BTreeMap::from_iter(figures.clone()));
        windows.push(window);
        counted.extend(outcome.counts.then_some(figures));
        // After every window, so that a long run that is cut short leaves its figures.
        report["summary"] = json!(Summary::new(Shuffle::Coded, counted.clone()));
        report["windows"] = json!(windows);
        args.json.iter().try_for_each(|path| write_json(path, &report))?;
    }
    grid.stop().await;
    let (counted_windows, summary) = (counted.len(), Summary::new(Shuffle::Coded, counted));
    print(summary.table())?;
    ensure!(
        counted_windows == wanted,
        "only {counted_windows} of {} windows had every fault before the commit: shorten --fault-span",
        windows.len()
    );
    Ok(())
}

fn keep_jobs(logs: &Path, Outcome { window, jobs, further_jobs, .. }: &Outcome) -> Result<()> {
    write_json(&logs.join(format!("window-{window}-jobs.json")), &Vec::from_iter(jobs.iter().chain(further_jobs)))
}
