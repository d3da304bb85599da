//! Every box's collector. They go on whatever becomes of their boxes, so a struck segment gathers a backlog.

use std::cell::Cell;
use std::convert::Infallible;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tokio::time::sleep;
use xorcast_model::SegmentId;
use xorcast_model::engine::OutputFormat;
use xorcast_net::BoxConfig;
use xorcast_workload::Filing;

use super::{Calendar, TABLE, now_unix_s, time_until};
use crate::bench::Args;
use crate::bench::standing::collectors::backlog;
use crate::cluster::NodeState;
use crate::files::name_of;
use crate::input::{InputFile, deal, receipt_for};
use crate::task::{Task, TaskArgs};

const SPOOL_POLL: Duration = Duration::from_millis(50);

/// One window's files and receipts, by box of this machine.
pub struct Batch {
    folder: PathBuf,
    dealt: Vec<Vec<InputFile>>,
    receipts: Vec<String>,
}

pub struct Collectors<'a> {
    args: &'a Args,
    calendar: Calendar,
    folder: &'a Path,
    boxes: &'a [BoxConfig],
    /// This machine's.
    nodes: &'a [NodeState],
    closed_windows: Cell<usize>,
}

impl<'a> Collectors<'a> {
    pub fn new(
        args: &'a Args,
        calendar: Calendar,
        folder: &'a Path,
        boxes: &'a [BoxConfig],
        nodes: &'a [NodeState],
    ) -> Result<Self> {
        nodes.iter().try_for_each(|node| fs::create_dir_all(node.spool_dir.join(TABLE)))?;
        Ok(Self { args, calendar, folder, boxes, nodes, closed_windows: Cell::new(0) })
    }

    /// How long this machine takes to make one window's files.
    pub async fn time_making(&self) -> Result<f64> {
        let began = Instant::now();
        fs::remove_dir_all(self.prepare(0).await?.folder)?;
        Ok(began.elapsed().as_secs_f64())
    }

    pub async fn prepare(&self, number: usize) -> Result<Batch> {
        let folder = self.folder.join(format!("window-{number}"));
        let task = self.make(number, self.args.own_boxes(), &folder).await?;
        let mut dealt = deal(&task.tables[0].1, self.boxes.len())?;
        dealt.drain(..self.args.own_boxes().map_or(0, |it| it.start));
        let receipts = dealt.par_iter().map(|files| receipt_for(files)).collect::<Result<_>>()?;
        Ok(Batch { folder, dealt, receipts })
    }

    /// Should the return outlast the windows that were made beforehand, further ones are made as it goes.
    pub async fn deliver_for_ever(&self, made: Vec<Batch>) -> Result<Infallible> {
        let (calendar, mut made) = (self.calendar, made.into_iter());
        loop {
            let number = self.closed_windows.get();
            let Batch { folder, dealt, receipts } = match made.next() {
                Some(batch) => batch,
                None => self.prepare(number).await?,
            };
            ensure!(now_unix_s() < calendar.landing_unix_s(number, 0), "this machine makes the input too slowly");
            for turn in 0..calendar.files() {
                sleep(time_until(calendar.landing_unix_s(number, turn))).await;
                for ((node, files), receipt) in self.nodes.iter().zip(&dealt).zip(&receipts) {
                    let path = &files.get(turn).context("a box has no meters: give more --rows")?.path;
                    land(node, &spool_name(number, path), |draft| fs::rename(path, draft))?;
                    if turn + 1 == calendar.files() {
                        let name = format!("{}.receipt", calendar.window(number));
                        land(node, &name, |draft| fs::write(draft, receipt))?;
                    }
                }
            }
            self.closed_windows.set(number + 1);
            fs::remove_dir_all(folder)?;
        }
    }

    /// From the close until the segment's spools are empty, if that is before the next files land.
    pub async fn acknowledged_s(&self, number: usize, segment: SegmentId) -> Option<f64> {
        let (close, nodes) = (self.calendar.close(number), || self.nodes.iter().filter(|it| it.segment == segment));
        sleep(close.time_until(0.0)).await;
        while close.now_s() < self.calendar.file_s as f64 {
            if self.closed_windows.get() > number && nodes().all(|node| backlog(&node.spool_dir.join(TABLE)) == 0) {
                return Some(close.now_s());
            }
            sleep(SPOOL_POLL).await;
        }
        None
    }

    /// The main job on those of a window's files that `is_wanted` names, by their box and their name in its spool.
    /// They are made again, with those of other machines, and kept until another window is asked for.
    pub async fn task_on(&self, number: usize, is_wanted: impl Fn(&str, &str) -> bool) -> Result<Task> {
        let checked = self.folder.join("checked");
        let folder = checked.join(number.to_string());
        if checked.exists() && !folder.exists() {
            fs::remove_dir_all(checked)?;
        }
        let mut task = self.make(number, None, &folder).await?;
        let owner = |file: &InputFile| file.owner.map(|it| &self.boxes[usize::from(it.0)].name);
        task.tables[0].1.retain(|file| owner(file).is_some_and(|it| is_wanted(it, &spool_name(number, &file.path))));
        Ok(task)
    }

    async fn make(&self, number: usize, boxes: Option<Range<usize>>, folder: &Path) -> Result<Task> {
        if !folder.exists() {
            let (start_unix_s, window_s) = (self.calendar.window(number).start_unix_s, self.calendar.window_s as usize);
            self.args.recipe(Filing { start_unix_s, window_s, ..self.args.filing() }, boxes)?.write(folder).await?;
        }
        Task::read(&TaskArgs::of_folder(folder), OutputFormat::Csv).await
    }
}

fn spool_name(number: usize, path: &Path) -> String {
    format!("{number}-{}", name_of(path))
}

fn land(node: &NodeState, name: &str, write: impl FnOnce(&Path) -> std::io::Result<()>) -> Result<()> {
    let folder = node.spool_dir.join(TABLE);
    let landed = write(&folder.join(".draft")).and_then(|()| fs::rename(folder.join(".draft"), folder.join(name)));
    landed.with_context(|| format!("cannot deliver into {}", folder.display()))
}
