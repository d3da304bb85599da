//! Hands the workload's files to the spools, unchanged, window after window.
//!
//! Their rows have fixed times, and that is what lets a large workload be used again without copying, and keep its
//! answer. So each window gets a table and a schedule of its own, whose first window runs from 1970 to the close.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tokio::time::sleep;
use xorcast_model::Window;
use xorcast_node::api::{CreateTable, Feed, Schedule, SetSchedule, Table};

use crate::bench::Args;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::files::name_of;
use crate::host::now_unix_ms;
use crate::input::{InputFile, deal};
use crate::task::Task;

const WINDOW: Window = Window { start_unix_s: 0 };
/// Time to make the tables before the first window opens: this much, and a second for each.
const SET_UP_S: i64 = 2;
const FEEDS_POLL: Duration = Duration::from_millis(50);

pub struct Slot {
    /// Of its table and of its schedule.
    pub name: String,
    pub close_unix_ms: i64,
}

pub struct Collector {
    pub name: String,
    pub files: Vec<InputFile>,
    spool: PathBuf,
    receipt: String,
}

pub struct Collectors {
    pub boxes: Vec<Collector>,
    pub slots: Vec<Slot>,
    window_ms: i64,
}

impl Collectors {
    /// Returns once every box counts as feeding every table.
    pub async fn open(args: &Args, task: &Task, cluster: &Cluster, client: &Client) -> Result<Self> {
        let (table, files) = &task.tables[0];
        let collector = |(files, name): (Vec<_>, String)| {
            Ok(Collector { receipt: receipt_for(&files)?, files, spool: cluster.config.spool_dir(&name), name })
        };
        let names = cluster.state.nodes.iter().map(|node| node.name.clone());
        let dealt: Vec<_> = deal(files, names.len())?.into_iter().zip(names).collect();
        let boxes: Vec<_> = dealt.into_par_iter().map(collector).collect::<Result<_>>()?;
        let (count, window_s) = (i64::from(args.repeats), i64::from(args.window_seconds));
        let start_unix_s = now_unix_ms() / 1000 + SET_UP_S + count;
        let slot = |index| Slot {
            name: format!("{}_{index}", table.name),
            close_unix_ms: (start_unix_s + index * window_s) * 1000,
        };
        let slots: Vec<_> = (1..=count).map(slot).collect();

        for Slot { name, close_unix_ms } in &slots {
            let (definition, window_s) = (table.definition.replacen(&table.name, name, 1), close_unix_ms / 1000);
            let statement = format!("{definition} WITH (window_seconds = {window_s})");
            client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
            boxes.iter().try_for_each(|it| fs::create_dir_all(it.spool.join(name)))?;
            let sql = task.sql.replace(&format!("FROM {}", table.name), &format!("FROM {name}"));
            let (name, from) = (name.clone(), Some(WINDOW.to_string()));
            client.post::<Schedule>("/v1/schedules", &SetSchedule { name, sql, from, ..Default::default() }).await?;
        }
        for Slot { name, .. } in &slots {
            while client.get::<Vec<Feed>>("/v1/feeds", &[("table", name)]).await?.len() < boxes.len() {
                ensure!(now_unix_ms() < slots[0].close_unix_ms, "some boxes do not watch their spools");
                sleep(FEEDS_POLL).await;
            }
        }
        Ok(Self { boxes, slots, window_ms: window_s * 1000 })
    }

    /// Each file is moved in when its share of the window is over, so the last one at the close.
    pub async fn deliver_all(&self) -> Result<()> {
        let steps = self.boxes.iter().map(|it| it.files.len()).max().unwrap_or(0);
        for slot in &self.slots {
            for steps_left in (0..steps).rev() {
                let (mut moves, mut receipts) = (Vec::new(), Vec::new());
                for Collector { files, spool, receipt, .. } in &self.boxes {
                    let file = files.iter().rev().nth(steps_left);
                    moves.extend(file.map(|it| (it.path.clone(), spool.join(&slot.name).join(name_of(&it.path)))));
                    receipts.extend(
                        (steps_left == 0).then(|| (spool.join(&slot.name).join(format!("{WINDOW}.receipt")), receipt)),
                    );
                }
                let drafting = move || moves.into_iter().map(|(from, to)| Ok((draft(&from, &to)?, to))).collect();
                let drafts: Result<Vec<_>> = tokio::task::spawn_blocking(drafting).await?;
                for (path, receipt) in &receipts {
                    fs::write(draft_path(path), receipt)?;
                }
                let due_unix_ms = slot.close_unix_ms - self.window_ms * steps_left as i64 / steps as i64;
                sleep(Duration::from_millis((due_unix_ms - now_unix_ms()).max(0) as u64)).await;
                let receipts = receipts.into_iter().map(|(path, _)| (draft_path(&path), path));
                drafts?.into_iter().chain(receipts).try_for_each(|(draft, path)| fs::rename(draft, path))?;
            }
        }
        Ok(())
    }
}

fn receipt_for(files: &[InputFile]) -> Result<String> {
    let line = |file: &InputFile| {
        let sha256 = ring::digest::digest(&ring::digest::SHA256, &fs::read(&file.path)?);
        Ok(format!("{}  {}\n", hex::encode(sha256), name_of(&file.path)))
    };
    if files.is_empty() { Ok("none\n".into()) } else { files.iter().map(line).collect() }
}

fn draft_path(path: &Path) -> PathBuf {
    path.with_added_extension("part")
}

/// A link cannot cross file systems.
fn draft(source: &Path, path: &Path) -> Result<PathBuf> {
    let draft = draft_path(path);
    let made = fs::hard_link(source, &draft).or_else(|_| fs::copy(source, &draft).map(drop));
    made.with_context(|| format!("cannot write {}", draft.display())).map(|()| draft)
}
