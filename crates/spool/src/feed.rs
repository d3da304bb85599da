//! Feeds one table from its folder: looks at what is there, and takes each file and receipt once it is whole.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, select};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Position, Refusal, Rule, input, was_recovered_between};
use xorcast_ingest::{Error, Ingester, Result};
use xorcast_model::engine::TableInfo;
use xorcast_model::{Moment, Window};

use crate::fast_clocks::{Dated, FastClocks};
use crate::folder::{Entry, Folder};
use crate::pace::{EAGER_POLL, IDLE_POLL, REST_PER_FILE, RETRY_DELAY_MIN, STILL_POLL, next_look, retry_delay};
use crate::queue::{Kind, Queue};
use crate::readiness::{Readiness, Verdict};
use crate::sources::Sources;
use crate::take::{Taken, Taker};
use crate::take_receipt::{EarlyReceipts, is_marker};
use crate::unnamed::UnnamedFiles;
use crate::{Spool, Status};

/// The leader's time-zone rules change a few times a year.
const ZONE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The log may have given up the table's definition, or this box's sources.
const RECOVERED: &str = "the log has had a forced recovery, so this starts again";

/// Never returns.
pub(crate) async fn run(spool: Spool, folder: Folder, name: String) {
    loop {
        let Err(error) = async { Feed::start(&spool, &folder, &name).await?.run().await }.await;
        spool.status.note(&name, Some(&error));
        sleep(retry_delay(&spool.ingester)).await;
    }
}

async fn check_need_not_wait(ingester: &Ingester, table: &str) -> Result<()> {
    let catalog = &ingester.catalog;
    if catalog.rules().has(Rule::ConfirmedTables) && catalog.holds_spools(table.to_owned(), catalog.deadline()).await? {
        return Err(Error::unavailable(format!(
            "its files wait, since the table has changed around a restore or a forced recovery. Run `xorcast confirm \
             --table {table}` once all of them are meant for its present definition"
        )));
    }
    Ok(())
}

struct Feed {
    ingester: Ingester,
    status: Arc<Status>,
    folder: Folder,
    name: String,
    table: TableInfo,
    position: Position,
    epoch: u64,
    zone_check_due: Instant,
    sources: Sources,
    /// The name of a source folder that is a symbolic link, to warn about.
    link: Option<String>,
    unannounced: Option<String>,
    readiness: Readiness,
    unnamed: UnnamedFiles,
    last_receipt: Window,
    early_receipts: EarlyReceipts,
    fast_clocks: FastClocks,
    queue: Queue,
    /// Files are known by the paths that they have once claimed.
    takes: JoinSet<(PathBuf, Result<Taken>)>,
    failed: BTreeMap<PathBuf, Failure>,
}

struct Failure {
    first_at: Instant,
    last_at: Instant,
    error: Error,
}

impl Feed {
    async fn start(spool: &Spool, folder: &Folder, name: &str) -> Result<Self> {
        let Spool { ingester, status, .. } = spool.clone();
        let epoch = ingester.catalog.epoch();
        let (position, table) = ingester.position_and_table(name).await?;
        check_need_not_wait(&ingester, name).await?;
        let table = ingester.table_info(table.definition).await?;
        let sources = Sources::new(ingester.clone(), table.name.clone());
        let (link, readiness, unnamed, queue, takes, failed) = Default::default();
        let (folder, name, last_receipt) = (folder.clone(), name.to_owned(), Window::EARLIEST);
        Ok(Self {
            ingester,
            status,
            folder,
            name,
            table,
            position,
            epoch,
            zone_check_due: Instant::now(),
            sources,
            link,
            unannounced: None,
            readiness,
            unnamed,
            last_receipt,
            early_receipts: EarlyReceipts::NONE,
            fast_clocks: FastClocks::default(),
            queue,
            takes,
            failed,
        })
    }

    async fn run(&mut self) -> Result<Infallible> {
        loop {
            if self.ingester.catalog.epoch() > self.epoch {
                return Err(Error::unavailable(RECOVERED));
            }
            let (arrival, stir) = (self.folder.disk.arrival(), self.folder.disk.stir());
            let mut asked = self.status.asked.subscribe();
            if self.status.was_asked_about(&self.name) {
                self.catch_up().await?;
                self.sources.tell_again();
            }
            let (now_unix_ms, looked) = (self.ingester.host.grid_unix_ms().await?, self.look().await);
            let rest = sleep(REST_PER_FILE * looked.as_ref().map_or(0, |&files| files as u32));
            let is_empty = looked.as_ref().is_ok_and(|&files| files == 0) && self.takes.is_empty();
            let error = looked.err().or_else(|| self.trouble());
            self.status.note(&self.name, error.as_ref());
            let delays = self.poll_delays(now_unix_ms, is_empty && error.is_none() && self.sources.are_settled());
            let stir = async { _ = select(stir, pin!(asked.changed())).await };
            let mut next_look = pin!(join(rest, next_look(arrival, stir, delays)));
            loop {
                self.start_takes(now_unix_ms / 1000);
                tokio::select! { biased;
                    Some(ended) = self.takes.join_next() => {
                        let (path, outcome) = ended.map_err(Error::unavailable)?;
                        self.finish(path, outcome).await?;
                    }
                    _ = &mut next_look => break,
                }
            }
        }
    }

    fn trouble(&self) -> Option<Error> {
        let advice = "Make it a folder, or mount the folder there";
        let link = self
            .link
            .iter()
            .map(|name| Error::invalid(format!("source {name:?} is a symbolic link, which is not followed. {advice}")));
        let failed = self.failed.values().map(|it| it.error.clone());
        link.chain(failed).chain(self.fast_clocks.warning().or(self.unannounced.clone()).map(Error::invalid)).next()
    }

    /// Scans the folder, and gives the number of its files. The log hears of every source in the folder before any of their receipts.
    async fn look(&mut self) -> Result<usize> {
        let entries = self.scan().await.inspect_err(|_| self.queue.clear())?;
        self.check_zone_rules().await.inspect_err(|_| self.queue.clear())?;
        let (now_unix_ms, window_s) = (self.ingester.host.grid_unix_ms().await, self.table.window_s);
        let dated = Vec::from_iter(entries.iter().map(|it| Dated::of(it, window_s)));
        let now_unix_ms = now_unix_ms.inspect_err(|_| self.queue.clear())?;
        self.fast_clocks.observe(&dated, now_unix_ms, self.ingester.host.own_unix_ms() - now_unix_ms, window_s);
        let newly_held = entries
            .iter()
            .zip(&dated)
            .filter_map(|(entry, it)| self.fast_clocks.new_name(it).map(|name| (entry.clone(), name)));
        let newly_held = Vec::from_iter(newly_held);
        self.readiness.observe(&entries, Instant::now());
        self.unnamed.observe(&entries, |path| self.queue.is_running(path));
        let present = self.queue.refill(entries);
        self.failed.retain(|path, _| present.contains(path));
        for (entry, name) in newly_held {
            self.ingester.cpu.brief(move || entry.rename(&name.to_string())).await?;
        }
        Ok(present.len())
    }

    /// Not for each file, since storing one should not wait for the leader.
    async fn check_zone_rules(&mut self) -> Result<()> {
        if Instant::now() >= self.zone_check_due {
            if let Err(error) = self.ingester.check_zone_rules(&self.table).await {
                sleep(retry_delay(&self.ingester)).await;
                return Err(error);
            }
            self.zone_check_due = Instant::now() + ZONE_CHECK_INTERVAL;
        }
        Ok(())
    }

    async fn scan(&mut self) -> Result<Vec<Entry>> {
        // Telling the log also answers a roll call that came meanwhile, so that need not be answered again.
        let scan = self.sources.scan(&self.folder, || _ = self.status.was_asked_about(&self.name)).await?;
        self.unannounced = self.sources.warning(&scan);
        self.link = scan.links.into_iter().min();
        Ok(scan.entries)
    }

    fn start_takes(&mut self, now_unix_s: i64) {
        let now = Instant::now();
        // Without the log, each try would only broadcast a file again.
        while !self.ingester.live.is_adrift()
            && let Some((entry, kind)) = self.queue.pop(self.ingester.host.own_unix_ms())
        {
            let path = entry.claimed_path();
            let has_just_failed = self.failed.get(&path).is_some_and(|it| now < it.last_at + RETRY_DELAY_MIN);
            if !has_just_failed && let Some(take) = self.take(entry, kind, now_unix_s, now) {
                self.queue.begin(path.clone(), kind);
                self.takes.spawn(take.map(|outcome| (path, outcome)));
            }
        }
    }

    /// `None` if the file is not whole yet.
    fn take(
        &mut self,
        entry: Entry,
        kind: Kind,
        now_unix_s: i64,
        now: Instant,
    ) -> Option<BoxFuture<'static, Result<Taken>>> {
        let named = match self.readiness.judge(&entry, now) {
            Verdict::Wait => return None,
            Verdict::WholeIfNamed(digests) => Some(digests),
            Verdict::Whole => None,
        };
        let (ingester, table, position) = (self.ingester.clone(), self.table.clone(), self.position);
        let failing_for = self.failed.get(&entry.claimed_path()).map_or(Duration::ZERO, |it| it.last_at - it.first_at);
        let mut taker =
            Taker { ingester, table, position, content: entry.path().into(), entry, now_unix_s, failing_for };
        let Kind::File(lane) = kind else { return self.take_receipt(taker, now) };
        let take = async move {
            if let Some(named) = named
                && !taker.digests().await.is_ok_and(|digests| named.contains(&digests.sha256))
            {
                return Ok(Taken::Done);
            }
            let Some(claimed) = taker.entry.claim()? else { return Ok(Taken::Done) };
            taker.follow(claimed);
            if is_marker(&taker.entry.name) {
                return taker.take_marker().await.map(|()| Taken::Done);
            }
            taker.take_file(lane).await
        };
        Some(take.boxed())
    }

    fn take_receipt(&mut self, mut taker: Taker, now: Instant) -> Option<BoxFuture<'static, Result<Taken>>> {
        let written_unix_s = (taker.entry.status.modified_ns / 1_000_000_000) as i64;
        if self.early_receipts.hold_back(&taker.entry.name, written_unix_s, taker.now_unix_s, self.table.window_s)
            || self.fast_clocks.holds_back(Dated::of(&taker.entry, self.table.window_s))
        {
            return None;
        }
        match taker.entry.claim() {
            Ok(claimed) => taker.follow(claimed?),
            Err(error) => return Some(std::future::ready(Err(error.into())).boxed()),
        }
        let read = taker.read_receipt();
        if let Ok((window, receipt)) = &read {
            if self.unnamed.hold_back(&taker.entry, receipt, |path| self.queue.is_history(path)) {
                return None;
            }
            self.last_receipt = self.last_receipt.max(*window);
            self.readiness.note(receipt.clone(), now);
        }
        Some(async move { taker.take_receipt(read).await.map(|()| Taken::Done) }.boxed())
    }

    async fn finish(&mut self, path: PathBuf, outcome: Result<Taken>) -> Result<()> {
        self.queue.end(&path);
        let last_at = Instant::now();
        let first_at = self.failed.remove(&path).map_or(last_at, |it| it.first_at);
        match outcome {
            Ok(Taken::Done) => {}
            Ok(Taken::Listed(notes)) => {
                self.status.note_file(&self.name, &path.file_name().unwrap_or_default().to_string_lossy(), notes);
            }
            Ok(Taken::IsHistory) => self.queue.move_to_history(path),
            Err(error @ Error::Refused(Refusal::NoTable(_))) => return Err(error),
            Err(Error::Refused(Refusal::Input(input::Refusal::NotFeeding { .. }))) => {
                self.queue.clear();
                self.sources.tell_again();
            }
            // Something has been dropped since `position`. The file is stored anew at the next look.
            Err(Error::Refused(Refusal::Swept)) => self.catch_up().await?,
            Err(error) => _ = self.failed.insert(path, Failure { first_at, last_at, error }),
        }
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<()> {
        let (position, table) = self.ingester.position_and_table(&self.name).await?;
        if was_recovered_between(self.position, position) {
            return Err(Error::unavailable(RECOVERED));
        } else if table.created_at > std::mem::replace(&mut self.position, position) {
            return Err(Error::unavailable("the table has been made anew"));
        }
        check_need_not_wait(&self.ingester, &self.name).await?;
        if table.definition != self.table.definition {
            self.status.unread_columns.lock().remove(&self.name);
        }
        self.table = self.ingester.table_info(table.definition).await?;
        Ok(())
    }

    /// If anything has stirred, and if not.
    fn poll_delays(&self, now_unix_ms: i64, is_still: bool) -> (Duration, Duration) {
        let window_s = self.table.window_s;
        let Moment { closed, until_close_ms, .. } = Moment::new(now_unix_ms, window_s);
        let until_close = Duration::from_millis(until_close_ms as u64);
        let is_eager = closed > self.last_receipt && closed.is_closing(now_unix_ms, window_s);
        let poll = if is_eager { EAGER_POLL } else { IDLE_POLL.min(until_close) };
        (poll, if is_still { STILL_POLL.min(until_close).max(poll) } else { poll })
    }
}
