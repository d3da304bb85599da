//! Every box's collector. They go on whatever becomes of their boxes, so a struck segment gathers a backlog.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::sleep;
use xorcast_model::engine::OutputFormat;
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
    nodes: &'a [NodeState],
    /// By window, and then by box.
    made: Mutex<BTreeMap<usize, Vec<Vec<InputFile>>>>,
}

impl<'a> Collectors<'a> {
    pub fn new(args: &'a Args, calendar: Calendar, folder: &'a Path, nodes: &'a [NodeState]) -> Result<Self> {
        nodes.iter().try_for_each(|node| fs::create_dir_all(node.spool_dir.join(TABLE)))?;
        Ok(Self { args, calendar, folder, nodes, made: Mutex::default() })
    }

    pub async fn deliver_for_ever(&self) -> Result<Infallible> {
        let (calendar, mut number) = (self.calendar, 0);
        loop {
            let start_unix_s = calendar.window(number).start_unix_s;
            sleep(time_until(start_unix_s as f64 + calendar.file_s as f64 * MAKING_DELAY_SHARE)).await;
            let filing = Filing { start_unix_s, window_s: calendar.window_s as usize, ..self.args.filing() };
            self.args.recipe(filing, None)?.write(&self.folder_of(number)).await?;
            let dealt = deal(&self.task(number).await?.tables[0].1, self.nodes.len())?;
            let receipts = dealt.par_iter().map(|files| receipt_for(files)).collect::<Result<Vec<_>>>()?;
            self.made.lock().insert(number, dealt.clone());
            ensure!(now_unix_s() < calendar.landing_unix_s(number, 0), "this machine makes the input too slowly");
            for turn in 0..calendar.files() {
                sleep(time_until(calendar.landing_unix_s(number, turn))).await;
                for ((node, files), receipt) in self.nodes.iter().zip(&dealt).zip(&receipts) {
                    let path = &files.get(turn).context("a box has no meters: give more --rows")?.path;
                    land(node, &spool_name(number, path), |draft| fs::hard_link(path, draft))?;
                    if turn + 1 == calendar.files() {
                        let name = format!("{}.receipt", calendar.window(number));
                        land(node, &name, |draft| fs::write(draft, receipt))?;
                    }
                }
            }
            number += 1;
        }
    }

    /// The main job on those of a window's files that `is_wanted` names, by their box and their name in its spool.
    pub async fn task_on(&self, number: usize, is_wanted: impl Fn(&str, &str) -> bool) -> Result<Task> {
        let mut task = self.task(number).await?;
        let made = self.made.lock();
        let files = self.nodes.iter().zip(&made[&number]).flat_map(|(node, files)| {
            files.iter().filter(|file| is_wanted(&node.name, &spool_name(number, &file.path))).cloned()
        });
        task.tables[0].1 = files.collect();
        Ok(task)
    }

    async fn task(&self, number: usize) -> Result<Task> {
        Task::read(&TaskArgs::of_folder(&self.folder_of(number)), OutputFormat::Csv).await
    }

    fn folder_of(&self, number: usize) -> PathBuf {
        self.folder.join(format!("window-{number}"))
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
