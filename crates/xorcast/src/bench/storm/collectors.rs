//! Every box's collector. They go on whatever becomes of their boxes, so a struck segment gathers a backlog.

use std::convert::Infallible;
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tokio::time::sleep;
use xorcast_model::engine::OutputFormat;
use xorcast_net::BoxConfig;
use xorcast_workload::Filing;

use super::{Calendar, TABLE, now_unix_s, time_until};
use crate::bench::Args;
use crate::cluster::NodeState;
use crate::files::name_of;
use crate::input::{InputFile, deal, receipt_for};
use crate::task::{Task, TaskArgs};

/// A window's files are made this share of the time to their first landing after it opens, when the last result is in.
const MAKING_DELAY_SHARE: f64 = 0.5;

pub struct Collectors<'a> {
    args: &'a Args,
    calendar: Calendar,
    folder: &'a Path,
    boxes: &'a [BoxConfig],
    /// This machine's.
    nodes: &'a [NodeState],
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
        Ok(Self { args, calendar, folder, boxes, nodes })
    }

    pub async fn deliver_for_ever(&self) -> Result<Infallible> {
        let (calendar, mut number) = (self.calendar, 0);
        loop {
            let start_unix_s = calendar.window(number).start_unix_s;
            sleep(time_until(start_unix_s as f64 + calendar.file_s as f64 * MAKING_DELAY_SHARE)).await;
            let folder = self.folder.join(format!("window-{number}"));
            let task = self.make(number, self.args.own_boxes(), &folder).await?;
            let mut dealt = deal(&task.tables[0].1, self.boxes.len())?;
            dealt.drain(..self.args.own_boxes().map_or(0, |it| it.start));
            let receipts = dealt.par_iter().map(|files| receipt_for(files)).collect::<Result<Vec<_>>>()?;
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
            fs::remove_dir_all(folder)?;
            number += 1;
        }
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
