//! Feeds one table from its folder: looks at what is there, and takes each file and receipt once it is whole.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{Intake, Position, Refusal};
use xorcast_model::engine::TableInfo;
use xorcast_model::{NodeId, Window};

use super::folder::{Entry, Folder, Scan};
use super::readiness::{Readiness, Verdict};
use super::take::Taker;
use super::take_receipt::{is_marker, is_receipt};
use crate::ingest::FILES_AT_ONCE_MAX;
use crate::{Error, ErrorKind, Node, Result};

pub(super) const IDLE_POLL: Duration = Duration::from_millis(250);
/// While a window's receipt is due, because the result waits for it. Most file systems tell of arrivals anyway.
const EAGER_POLL: Duration = Duration::from_millis(20);
const EAGER_MS_MAX: i64 = 10_000;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const RECEIPTS_AT_ONCE_MAX: usize = 16;

/// Never returns.
pub(super) async fn run(node: Node, folder: Folder, name: String) {
    loop {
        let Err(error) = async { Feed::start(&node, &folder, &name).await?.run().await }.await;
        node.spool_errors.note(&name, Some(&error));
        sleep(RETRY_DELAY).await;
    }
}

/// What is being taken, by its claimed path.
#[derive(Default)]
struct Takes {
    running: JoinSet<(PathBuf, Result<()>)>,
    /// With whether each is a receipt.
    paths: BTreeMap<PathBuf, bool>,
    failed: BTreeMap<PathBuf, (Instant, Error)>,
}

struct Feed {
    node: Node,
    folder: Folder,
    name: String,
    table: TableInfo,
    position: Position,
    /// The sources that the log was last told of.
    told: Option<(Vec<String>, bool)>,
    readiness: Readiness,
    last_receipt: Window,
    /// Receipts first, and then the newest file, so that a backlog does not hold up the live window.
    waiting: Vec<Entry>,
    takes: Takes,
}

impl Feed {
    async fn start(node: &Node, folder: &Folder, name: &str) -> Result<Self> {
        let position = node.catalog.position(node.deadline()).await?;
        let table = node.table_info(node.table(name).await?.definition).await?;
        let (told, readiness, waiting, takes) = Default::default();
        let (node, folder, name, last_receipt) = (node.clone(), folder.clone(), name.to_owned(), Window::EARLIEST);
        Ok(Self { node, folder, name, table, position, told, readiness, last_receipt, waiting, takes })
    }

    async fn run(&mut self) -> Result<Infallible> {
        loop {
            let mut arrival = self.folder.disk.arrival();
            if self.node.spool_errors.was_asked_about(&self.name) {
                self.catch_up().await?;
                self.told = None;
            }
            let (now_unix_ms, looked) = (self.node.grid_unix_ms().await?, self.look().await);
            let error = looked.err().or_else(|| self.takes.failed.values().next().map(|(_, error)| error.clone()));
            self.node.spool_errors.note(&self.name, error.as_ref());
            let next_look = Instant::now() + self.poll_delay(now_unix_ms);
            loop {
                self.start_takes(now_unix_ms / 1000);
                tokio::select! { biased;
                    Some(ended) = self.takes.running.join_next() => {
                        let (path, outcome) = ended.map_err(Error::unavailable)?;
                        self.finish(path, outcome).await?;
                    }
                    () = &mut arrival => break,
                    () = sleep_until(next_look) => break,
                }
            }
        }
    }

    /// The log hears of every source in the folder before any of their receipts.
    async fn look(&mut self) -> Result<()> {
        self.waiting.clear();
        let folder = self.folder.clone();
        let scan = self.node.cpu.brief(move || folder.scan()).await;
        let Scan { mut entries, folders, holds_files } = match scan {
            Ok(scan) => scan,
            // A box that cannot use its folder must be missed.
            Err(error) if self.told.is_none() => return self.tell(Vec::new(), false).await.and(Err(error.into())),
            Err(error) => return Err(error.into()),
        };
        if self.told.as_ref().is_none_or(|(told, held)| *told != folders || (holds_files && !held && !told.is_empty()))
        {
            self.tell(folders, holds_files).await?;
        }
        self.readiness.observe(&entries, Instant::now());
        // A claimed file comes first in a scan. One that has since taken its name must wait until it is gone.
        let mut present = BTreeSet::new();
        entries.retain(|entry| present.insert(entry.claimed_path()));
        self.takes.failed.retain(|path, _| present.contains(path));
        entries.sort_by_key(|entry| (!is_receipt(&entry.name), Reverse(entry.status.modified_ns), entry.name.clone()));
        self.waiting = entries;
        Ok(())
    }

    async fn tell(&mut self, folders: Vec<String>, holds_files: bool) -> Result<()> {
        let mut grid = Vec::<std::ops::RangeInclusive<NodeId>>::new();
        for id in BTreeSet::from_iter(self.node.link.grid().nodes()) {
            match grid.last_mut() {
                Some(run) if run.end().0 + 1 == id.0 => *run = *run.start()..=id,
                _ => grid.push(id..=id),
            }
        }
        let open = Intake::OpenSpool {
            node: self.node.link.id(),
            folders: folders.iter().cloned().collect(),
            holds_files,
            grid,
        };
        self.node.take_in(&self.table.name, open).await?;
        self.told = Some((folders, holds_files));
        Ok(())
    }

    fn start_takes(&mut self, now_unix_s: i64) {
        let (now, mut waiting) = (Instant::now(), std::mem::take(&mut self.waiting));
        waiting.retain(|entry| {
            let (path, is_receipt) = (entry.claimed_path(), is_receipt(&entry.name));
            let limit = if is_receipt { RECEIPTS_AT_ONCE_MAX } else { FILES_AT_ONCE_MAX };
            if self.takes.paths.values().filter(|&&it| it == is_receipt).count() >= limit {
                return true;
            }
            let has_just_failed = self.takes.failed.get(&path).is_some_and(|(at, _)| now < *at + RETRY_DELAY);
            if !has_just_failed
                && !self.takes.paths.contains_key(&path)
                && let Some(take) = self.take(entry, now_unix_s, now)
            {
                self.takes.paths.insert(path.clone(), is_receipt);
                self.takes.running.spawn(take.map(|outcome| (path, outcome)));
            }
            false
        });
        self.waiting = waiting;
    }

    /// `None` if the file is not whole yet.
    fn take(&mut self, entry: &Entry, now_unix_s: i64, now: Instant) -> Option<BoxFuture<'static, Result<()>>> {
        let (node, table, position) = (self.node.clone(), self.table.clone(), self.position);
        let mut taker = Taker { node, table, position, entry: entry.clone(), now_unix_s };
        let named = match self.readiness.judge(entry, now) {
            Verdict::Wait => return None,
            Verdict::WholeIfNamed(digests) => Some(digests),
            Verdict::Whole => None,
        };
        if is_receipt(&entry.name) {
            taker.entry = match entry.claim() {
                Ok(claimed) => claimed?,
                Err(error) => return Some(std::future::ready(Err(error.into())).boxed()),
            };
            let read = taker.read_receipt();
            if let Ok((window, receipt)) = &read {
                self.last_receipt = self.last_receipt.max(*window);
                self.readiness.note(receipt.clone());
            }
            return Some(async move { taker.take_receipt(read).await }.boxed());
        }
        let take = async move {
            if let Some(named) = named
                && !taker.digests().await.is_ok_and(|digests| named.contains(&digests.sha256))
            {
                return Ok(());
            }
            let Some(claimed) = taker.entry.claim()? else { return Ok(()) };
            taker.entry = claimed;
            if is_marker(&taker.entry.name) { taker.take_marker().await } else { taker.take_file().await }
        };
        Some(take.boxed())
    }

    async fn finish(&mut self, path: PathBuf, outcome: Result<()>) -> Result<()> {
        self.takes.paths.remove(&path);
        self.takes.failed.remove(&path);
        match outcome {
            Ok(()) => {}
            Err(error) if error.kind == ErrorKind::NotFound => return Err(error),
            // Something has been dropped since `position`. The file is stored anew at the next look.
            Err(error) if error == Refusal::Swept.into() => self.catch_up().await?,
            Err(error) => _ = self.takes.failed.insert(path, (Instant::now(), error)),
        }
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<()> {
        let position = self.node.catalog.position(self.node.deadline()).await?;
        if self.node.table(&self.name).await?.created_at > std::mem::replace(&mut self.position, position) {
            return Err(Error::unavailable("the table has been made anew"));
        }
        Ok(())
    }

    fn poll_delay(&self, now_unix_ms: i64) -> Duration {
        let window_s = self.table.window_s;
        let closed = Window::containing(now_unix_ms / 1000 - i64::from(window_s), window_s);
        let since_close_ms = now_unix_ms - closed.close_unix_ms(window_s);
        if closed > self.last_receipt && since_close_ms < EAGER_MS_MAX {
            return EAGER_POLL;
        }
        IDLE_POLL.min(Duration::from_millis((i64::from(window_s) * 1000 - since_close_ms) as u64))
    }
}
