//! The standing clock: a schedule is set, files land in the spools while its window is open, and a client waits.

mod check;
pub(super) mod collectors;
mod events;
mod further;
mod grid;
pub(super) mod meter;
mod outcome;
mod own;
pub(super) mod paced;
mod report;
mod starving;
mod trial;

use std::path::Path;

use anyhow::Result;

pub use self::check::EarlierRun;
use self::collectors::Collector;
use self::grid::Grid;
pub use self::grid::jobs_of;
use self::report::Report;
use super::Args;
use crate::task::Task;

pub async fn run(args: &Args, task: &Task, expected_sha256: &str, output: &Path) -> Result<()> {
    let start = async || {
        let grid = Grid::start(args).await?;
        grid.load_lookups(task).await.map(|()| grid)
    };
    let mut grid = start().await?;
    let collectors = Collector::all(&task.tables[0].1, &grid.cluster)?;
    let (mut report, mut answers) = (Report::new(args, &grid, expected_sha256), further::Answers::new());
    while report.wants_more() {
        let turn = report.next_turn();
        if turn.number > 1 && !grid.has_room().await? {
            grid.stop().await?;
            grid = start().await?;
        }
        let (outcome, unchecked) =
            grid.run_window(task, turn, &collectors, expected_sha256, &mut answers, output).await?;
        report.add(&outcome, unchecked)?;
    }
    let mut meeting = grid.stop().await?;
    let unchecked = report.check(task, output).await?;
    report.end(meeting.share_one(unchecked).await?.into_iter().sum())
}
