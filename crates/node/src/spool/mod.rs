//! The spool: a folder for each table, whose files this box ingests once, and whose windows it marks.
//!
//! A file goes in this order: it is claimed, its rows are stored and listed, whatever it lacks is recorded in the log,
//! and it is removed or set aside. After a crash at any step it is taken again, under the same label, and the log
//! keeps the first listing.
//!
//! A mark says that this box has delivered a window. The clock alone cannot show that, because the collector may be
//! late or dead. It takes readings that reach the window's last second, or a file named `WINDOW.end`. Nor can a mark
//! show that nothing was lost before it. So each listing says what time its rows cover, and the log looks for gaps.

mod adoption;
mod folder;
mod label;
mod life;
#[cfg(test)]
mod model;
mod progress;
mod roll_call;
mod spans;
mod take;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::{Command, Refusal, RefusedFile, Stamp};
use xorcast_model::Window;
use xorcast_model::engine::TableInfo;

use self::folder::{Entry, Folder, Readiness};
use self::life::Life;
use self::progress::Progress;
use self::take::{Lack, Taken, Taker};
use crate::ingest::FILES_AT_ONCE_MAX;
use crate::{Error, ErrorKind, Node, Result};

const IDLE_POLL: Duration = Duration::from_millis(250);
/// While the last file of a window is due, because the result waits for it.
const EAGER_POLL: Duration = Duration::from_millis(20);
const EAGER_MS_MAX: i64 = 10_000;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const PASS_FILES_MAX: usize = 32;
/// A file that cannot be read counts against this many windows at most.
const SUSPECT_WINDOWS_MAX: usize = 96;

/// By folder, why its last pass failed.
#[derive(Default)]
pub(crate) struct SpoolErrors(Mutex<BTreeMap<String, String>>);

impl SpoolErrors {
    pub fn all(&self) -> BTreeMap<String, String> {
        self.0.lock().clone()
    }

    fn note(&self, folder: &str, error: Option<&Error>) {
        match error {
            Some(error) => self.0.lock().insert(folder.to_owned(), error.to_string()),
            None => self.0.lock().remove(folder),
        };
    }
}

impl Node {
    /// Feeds each table that has a folder of its name in `root`, from now on.
    pub fn watch_spool(&self, root: PathBuf) -> std::io::Result<()> {
        std::fs::create_dir_all(&root)?;
        // A writer that opens a file during our brief lease on it sends this signal, which would end the process.
        drop(signal(SignalKind::io())?);
        self.spawn(adoption::run(self.clone()));
        self.spawn(roll_call::run(self.clone(), root.clone()));
        self.spawn(watch(self.clone(), root));
        Ok(())
    }
}

async fn watch(node: Node, root: PathBuf) {
    let mut feeds = BTreeMap::new();
    loop {
        let entries = std::fs::read_dir(&root).into_iter().flatten().flatten().filter(|it| it.path().is_dir());
        let names: BTreeSet<_> = entries
            .filter_map(|it| it.file_name().into_string().ok())
            .filter(|it| !it.starts_with('.') && it != "lost+found")
            .collect();
        feeds.retain(|name, task: &mut AbortOnDropHandle<()>| names.contains(name) && !task.is_finished());
        node.spool_errors.0.lock().retain(|name, _| names.contains(name));
        for name in names {
            let folder = Folder(root.join(&name));
            let start = || AbortOnDropHandle::new(tokio::spawn(feed(node.clone(), folder, name.clone())));
            feeds.entry(name.clone()).or_insert_with(start);
        }
        sleep(IDLE_POLL).await;
    }
}

async fn feed(node: Node, folder: Folder, name: String) {
    let (mut feed, mut last_error) = (None::<Feed>, None);
    loop {
        let outcome = match &mut feed {
            Some(feed) => feed.pass().await,
            None => Feed::start(&node, &folder, &name).await.map(|it| feed = Some(it)).map(|()| Duration::ZERO),
        };
        if let Err(error) = &outcome {
            if last_error.as_ref() != Some(error) {
                tracing::warn!(table = name, %error, "the spool will try again");
            }
            // The table was dropped, or an operator stopped this feed and the box has come back.
            feed.take_if(|_| error.kind != ErrorKind::Unavailable);
        }
        last_error = outcome.clone().err();
        node.spool_errors.note(&name, last_error.as_ref());
        sleep(outcome.unwrap_or(RETRY_DELAY)).await;
    }
}

struct Feed {
    node: Node,
    folder: Folder,
    life: Life,
    table: TableInfo,
    progress: Progress,
}

impl Feed {
    async fn start(node: &Node, folder: &Folder, name: &str) -> Result<Self> {
        let table = node.table_info(node.table(name).await?.definition).await?;
        let id = node.link.id();
        // First of all, so that a box which cannot use its folder is missed.
        node.propose(Command::StartFeeding { table: table.name.clone(), node: id, from: Window::EARLIEST }).await?;
        let mut life = Life::of(folder, node.grid_unix_ms().await?)?;
        folder.begin_use()?;
        // Whatever was lost before this life was lost before this time.
        let by = Stamp { who: node.link.grid().name(id), unix_ms: node.grid_unix_ms().await? };
        let TableInfo { name, window_s, .. } = table.clone();
        node.propose(Command::OpenSpool { table: name, node: id, window_s, life: life.record, by }).await?;
        let marked = node.catalog.feed(table.name.clone(), id, node.deadline()).await?;
        let marked = marked.ok_or(Refusal::NotFeeding { table: table.name.clone(), node: id })?.marked_through;
        let (node, folder, marked) = (node.clone(), folder.clone(), marked.unwrap_or(Window::EARLIEST));
        life.note_mark(marked)?;
        if marked == Window::EARLIEST {
            // The first mark may come before the leader has called the roll.
            let (table, presumed) = (table.name.clone(), node.link.grid().nodes().collect());
            node.propose(Command::RollCall { table, presumed, without: BTreeSet::new() }).await?;
        }
        Ok(Self { node, folder, life, table, progress: Progress::new(window_s, marked) })
    }

    /// Takes the files that are whole, marks what they complete, and says how long to wait before looking again.
    async fn pass(&mut self) -> Result<Duration> {
        let now_unix_ms = self.node.grid_unix_ms().await?;
        self.check_life()?;
        let now_unix_s = now_unix_ms / 1000;
        let (markers, claimed): (Vec<_>, Vec<_>) = self.claim()?.into_iter().partition(|it| it.ends.is_some());
        let taker = Taker { node: &self.node, folder: &self.folder, table: &self.table, now_unix_s };
        let takes: Vec<_> = claimed.iter().map(|entry| taker.take(&entry.name)).collect();
        let outcomes: Vec<_> = stream::iter(takes).buffered(FILES_AT_ONCE_MAX).collect().await;
        let (mut acknowledged, mut first_error) = (Vec::new(), None);
        for (entry, outcome) in claimed.iter().zip(outcomes) {
            match async { self.account_for(entry, outcome?, now_unix_s).await }.await {
                Ok(is_acknowledged) => acknowledged.extend(is_acknowledged.then_some(&entry.name)),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        self.take_markers(&markers, &mut acknowledged, now_unix_s).await?;
        // Until the mark is in the log, these files are the only record that their window has ended.
        self.mark(&acknowledged).await?;
        acknowledged.iter().try_for_each(|name| self.folder.remove(name))?;
        first_error.map_or(Ok(()), Err)?;
        Ok(if claimed.is_empty() && acknowledged.is_empty() { self.poll_delay(now_unix_ms) } else { Duration::ZERO })
    }

    fn check_life(&self) -> Result<()> {
        if !(self.life.goes_on() && self.folder.was_used()) {
            return Err(Error::new(ErrorKind::NotFound, "the folder has been emptied or replaced"));
        }
        Ok(())
    }

    fn claim(&self) -> Result<Vec<Entry>> {
        let mut claimed = Vec::new();
        for entry in self.folder.scan()? {
            let is_ours = match entry.readiness {
                Readiness::Claimed => true,
                Readiness::Whole => self.folder.claim(&entry.name)?,
                Readiness::Settling | Readiness::Open => false,
            };
            claimed.extend(is_ours.then_some(entry));
            if claimed.len() == PASS_FILES_MAX {
                break;
            }
        }
        Ok(claimed)
    }

    /// Whether the file was acknowledged. If not, it has been set aside.
    async fn account_for(&mut self, entry: &Entry, taken: Taken, now_unix_s: i64) -> Result<bool> {
        let (table, node, name) = (self.table.name.clone(), self.node.link.id(), entry.name.to_string_lossy());
        if let Some(lack) = taken.lack {
            let refused = |window| RefusedFile { window, node, name: lack.label.clone(), reason: lack.reason.clone() };
            let refused = self.suspects(&lack, entry, now_unix_s).into_iter().map(refused).collect();
            let (through, unix_ms) = (self.progress.marked, now_unix_s * 1000);
            self.node.propose(Command::Mark { table: table.clone(), node, through, refused, unix_ms }).await?;
            if lack.is_whole_file {
                tracing::warn!(table, file = lack.label, reason = lack.reason, "refused a file");
                let (folder, name) = (self.folder.clone(), entry.name.clone());
                self.node.cpu.brief(move || folder.refuse(&name, &lack.label, &lack.reason)).await?;
                return Ok(false);
            }
        }
        if label::is_label(&name) {
            self.node.propose(Command::Mended { table, node, name: name.to_string() }).await?;
            self.folder.forget_reason(&name)?;
        }
        if let Some(unix_s) = taken.reach_unix_s {
            self.progress.reach(unix_s, now_unix_s);
        }
        Ok(true)
    }

    async fn take_markers<'a>(
        &mut self,
        markers: &'a [Entry],
        acknowledged: &mut Vec<&'a OsString>,
        now_unix_s: i64,
    ) -> Result<()> {
        if markers.is_empty() {
            return Ok(());
        }
        let left = self.left(acknowledged)?;
        for marker in markers.iter().filter(|it| progress::may_take(it, &left)) {
            let (table, node, window_s) = (self.table.name.clone(), self.node.link.id(), self.table.window_s);
            let window = Window::containing(marker.ends.expect("it is a marker").start_unix_s, window_s);
            self.node.propose(Command::NoteMarker { table, node, window }).await?;
            self.progress.reach(window.close_unix_ms(window_s) / 1000, now_unix_s);
            acknowledged.push(&marker.name);
        }
        Ok(())
    }

    /// A scan can miss a file and yet show one that came after it. This one begins later than both.
    fn left(&self, acknowledged: &[&OsString]) -> Result<Vec<Entry>> {
        let mut left = self.folder.scan()?;
        // An empty folder shows nothing if it is no longer the one that had the files.
        self.check_life()?;
        left.retain(|it| it.readiness != Readiness::Claimed || !acknowledged.contains(&&it.name));
        Ok(left)
    }

    /// The windows that may lack a refused file's rows: those that it shows, and those that were being delivered when
    /// it was written.
    fn suspects(&self, lack: &Lack, entry: &Entry, now_unix_s: i64) -> BTreeSet<Window> {
        let window_s = self.table.window_s;
        let mut suspects: BTreeSet<_> = lack.windows.iter().rev().take(SUSPECT_WINDOWS_MAX).copied().collect();
        if suspects.is_empty() {
            // The last file of a window is written just after its close, and the first of the next a fifteenth later.
            let written_unix_s = now_unix_s - entry.since_modified.as_secs() as i64 - i64::from(window_s / 30);
            let last = Window::containing(written_unix_s, window_s);
            let delivered = self.progress.marked.max(self.progress.reached);
            let earlier = (1..).map(|back| Window { start_unix_s: last.start_unix_s - back * i64::from(window_s) });
            let undelivered = earlier.take_while(|&window| delivered != Window::EARLIEST && window > delivered);
            suspects.extend(undelivered.take(SUSPECT_WINDOWS_MAX).chain([last]));
            if delivered >= last {
                suspects = [Window { start_unix_s: delivered.start_unix_s + i64::from(window_s) }].into();
            }
        }
        suspects
    }

    async fn mark(&mut self, acknowledged: &[&OsString]) -> Result<()> {
        if self.progress.reached <= self.progress.marked {
            return Ok(());
        }
        let now_unix_s = self.node.grid_unix_ms().await? / 1000;
        let left = self.left(acknowledged)?;
        if let Some(through) = self.progress.due(&left, now_unix_s) {
            let (table, node, unix_ms) = (self.table.name.clone(), self.node.link.id(), (self.node.clock)());
            self.life.note_mark(through)?;
            self.node.propose(Command::Mark { table, node, through, refused: Vec::new(), unix_ms }).await?;
            self.progress.marked = through;
        }
        Ok(())
    }

    fn poll_delay(&self, now_unix_ms: i64) -> Duration {
        let window_s = self.table.window_s;
        let closed = Window::containing(now_unix_ms / 1000 - i64::from(window_s), window_s);
        let since_close_ms = now_unix_ms - closed.close_unix_ms(window_s);
        if closed > self.progress.marked && since_close_ms < EAGER_MS_MAX {
            return EAGER_POLL;
        }
        IDLE_POLL.min(Duration::from_millis((i64::from(window_s) * 1000 - since_close_ms) as u64))
    }
}
