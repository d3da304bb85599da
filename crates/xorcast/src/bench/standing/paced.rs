//! The standing clock at the true pace: consecutive windows of one table by the wall clock, with their idle time.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_workload::Filing;

use super::Report;
use super::collectors::{Collector, Drafts};
use super::grid::{Grid, SET_UP_S};
use super::trial::{DRAW_S, Plan};
use crate::bench::Args;
use crate::bench::clock::Close;
use crate::exit::print;
use crate::files::sha256_of;
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs};

pub async fn run(args: &Args, folder: &Path) -> Result<()> {
    let (mut grid, window_s) = (Grid::start(args).await?, i64::from(args.window_seconds));
    let (input, output) = (folder.join("window"), folder.join("output.csv"));
    grid.meeting.wait_for_all().await?;
    let first_unix_s = ((grid.meeting.met_unix_ms() / 1000 + SET_UP_S as i64) / window_s + 1) * window_s;
    print(format_args!("The first window is {}", Window { start_unix_s: first_unix_s }))?;
    let (mut report, mut outcomes) = (Report::new(args, &grid, ""), Vec::new());
    while report.wants_more() {
        let window = Window { start_unix_s: first_unix_s + outcomes.len() as i64 * window_s };
        let task = make(args, window, args.own_boxes(), &input).await?;
        let (name, files) = (task.tables[0].0.name.clone(), &task.tables[0].1);
        let collectors = Collector::all(files, &grid.cluster)?;
        let drafts = Drafts::write(args, &collectors, &grid.cluster, &name, window)?;
        let (targets, _) = grid.survey_input(&collectors).await?;
        let close = Close { unix_s: window.start_unix_s + window_s };
        let plan = Plan { name, window, close, targets, turn: report.next_turn() };
        if outcomes.is_empty() {
            grid.load_lookups(&task).await?;
            grid.open(&task, &plan, &drafts).await?;
            sleep(close.time_until(-window_s as f64)).await;
        }
        ensure!(close.now_s() < DRAW_S, "the last window took until the close of {window}");
        let late_s = close.now_s() + window_s as f64 - args.file_gap;
        if late_s > 0.0 {
            print(format_args!("The first files of {window} land {late_s:.1} s late"))?;
        }
        let outcome = grid.time(&plan, drafts, &output).await?;
        report.add(&outcome, Vec::new())?;
        outcomes.push((window, outcome));
    }
    // Last, since the reference would take the boxes' processors.
    for (window, outcome) in outcomes.iter().filter(|_| grid.meeting.is_host()) {
        make(args, *window, None, &input).await?.reference(&output, REFERENCE_MEMORY_MIB).await?;
        outcome.check_fetched(&sha256_of(&output)?)?;
    }
    grid.stop().await?;
    report.end(0)
}

/// One window's input, in place of the last one's.
async fn make(args: &Args, window: Window, boxes: Option<Range<usize>>, folder: &Path) -> Result<Task> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    let filing = Filing { start_unix_s: window.start_unix_s, window_s: args.window_seconds.into(), ..args.filing() };
    args.recipe(filing, boxes)?.write(folder).await?;
    let mut files = TaskArgs::of_folder(folder);
    files.sql = args.sql.clone().unwrap_or(files.sql);
    Task::read(&files, OutputFormat::Csv).await
}
