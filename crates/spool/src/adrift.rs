//! While the box is on an island, it offers a table's files to live results. They stay where they are, and the feed takes
//! them when the log is back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Label;
use xorcast_catalog::input::ONLY_ANNOUNCED;
use xorcast_ingest::{Ingester, Result};
use xorcast_live::{Offer, life_s};
use xorcast_model::engine::TableInfo;

use crate::disk::FileKind;
use crate::folder::{Entry, Folder};
use crate::pace::{IDLE_POLL, REST_PER_FILE, RETRY_DELAY_MIN};
use crate::readiness::{Readiness, Verdict};
use crate::take::Taker;
use crate::take_receipt::{is_marker, is_receipt};

/// After so many the folder is scanned again, so that a backlog does not hold up a new file.
const FILES_PER_LOOK: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_secs(15);

/// A file's source, inode, size and time. A claim changes none of them.
type Identity = (String, u64, u64, i128);

struct Offers {
    ingester: Ingester,
    folder: Folder,
    name: String,
    table: Option<TableInfo>,
    readiness: Readiness,
    /// They outlast a short return of the log. A file that has nothing to offer has none.
    made: BTreeMap<Identity, Option<Offer>>,
    checked_at: Instant,
}

/// Never returns.
pub(crate) async fn run(ingester: Ingester, folder: Folder, name: String) {
    let (table, readiness, made) = Default::default();
    let mut offers = Offers { ingester, folder, name, table, readiness, made, checked_at: Instant::now() };
    loop {
        if offers.made.is_empty() {
            offers.ingester.live.until_on_island().await;
        }
        let arrival = offers.folder.disk.arrival();
        match offers.look().await {
            Ok((files, has_more)) => {
                let pause = if has_more { Duration::ZERO } else { IDLE_POLL };
                _ = tokio::join!(sleep(REST_PER_FILE * files as u32), timeout(pause, arrival));
            }
            Err(error) => {
                tracing::debug!(table = offers.name, %error, "files cannot be offered to live results");
                sleep(RETRY_DELAY_MIN).await;
            }
        }
    }
}

fn identity(Entry { folder, status, .. }: &Entry) -> Identity {
    (folder.source.clone(), status.inode, status.bytes, status.modified_ns)
}

impl Offers {
    /// Gives the number of files, and whether some may still be waiting.
    async fn look(&mut self) -> Result<(usize, bool)> {
        let Some(table) = self.table().await? else { return Ok((0, false)) };
        let mut entries = self.scan(&table).await?;
        let (files, present) = (entries.len(), BTreeSet::from_iter(entries.iter().map(identity)));
        self.made.retain(|file, _| present.contains(file));
        if !self.ingester.live.is_on_island() {
            return Ok((files, false));
        }
        self.drop_unreadable().await;
        let (now, newest_ns) = (Instant::now(), entries.iter().map(|it| it.status.modified_ns).max().unwrap_or(0));
        let newest_ns = newest_ns.min(i128::from(self.ingester.host.own_unix_ms()) * 1_000_000);
        let oldest_ns = newest_ns - i128::from(life_s(table.window_s)) * 1_000_000_000;
        entries.retain(|it| it.status.modified_ns >= oldest_ns && !self.made.contains_key(&identity(it)));
        self.readiness.observe(&entries, now);
        entries.sort_by_key(|it| Reverse(it.status.modified_ns));
        let whole = entries.into_iter().filter(|it| matches!(self.readiness.judge(it, now), Verdict::Whole));
        let offers = Vec::from_iter(whole.take(FILES_PER_LOOK).map(|it| offer(&self.ingester, &table, it)));
        let outcomes: Vec<_> = stream::iter(offers).buffer_unordered(FILES_PER_LOOK).collect().await;
        let has_more = !outcomes.is_empty();
        self.made.extend(outcomes.iter().flatten().cloned());
        outcomes.into_iter().try_for_each(|it| it.map(drop)).map(|()| (files, has_more))
    }

    /// `None` if no schedule reads it.
    async fn table(&mut self) -> Result<Option<TableInfo>> {
        let briefing = self.ingester.live.briefing();
        let table = briefing.tables.get(&self.name).or_else(|| briefing.tables.get(&self.name.to_lowercase()));
        let definition = table.filter(|it| !it.is_lookup).map(|it| &it.definition);
        if definition != self.table.as_ref().map(|it| &it.definition) {
            self.made.clear();
            self.table = None;
            if let Some(definition) = definition {
                self.table = Some(self.ingester.table_info(definition.clone()).await?);
            }
        }
        Ok(self.table.clone())
    }

    /// The files of the folders that were sources, and of those that the log will take for sources as they have receipts.
    async fn scan(&self, table: &TableInfo) -> Result<Vec<Entry>> {
        let (folder, mut sources) = (self.folder.clone(), self.ingester.live.sources(&table.name));
        let scan = move || {
            let (scan, known) = (folder.scan(&sources, &BTreeMap::new())?, sources.len());
            if !sources.contains(ONLY_ANNOUNCED) {
                sources.extend(scan.folders.iter().filter(|(_, it)| it.has_receipt).map(|(name, _)| name.clone()));
            }
            if sources.len() == known { Ok(scan) } else { folder.scan(&sources, &scan.folders) }
        };
        let mut entries = self.ingester.cpu.brief(scan).await?.entries;
        entries.retain(|it| it.status.kind == FileKind::File && !is_receipt(&it.name) && !is_marker(&it.name));
        Ok(entries)
    }

    /// So that they are offered again, on the boxes that are left.
    async fn drop_unreadable(&mut self) {
        if self.checked_at.elapsed() >= CHECK_INTERVAL {
            let objects = Vec::from_iter(self.made.values().flatten().flat_map(Offer::objects).cloned());
            let lost = self.ingester.live.unreadable(&objects).await;
            self.made.retain(|_, offer| !offer.iter().flat_map(Offer::objects).any(|it| lost.contains(&it.id)));
            self.checked_at = Instant::now();
        }
    }
}

async fn offer(ingester: &Ingester, table: &TableInfo, entry: Entry) -> Result<(Identity, Option<Offer>)> {
    let (position, now_unix_s) = (ingester.live.briefed_position(), ingester.host.unix_ms() / 1000);
    let taker = Taker {
        ingester: ingester.clone(),
        table: table.clone(),
        position,
        content: entry.path().into(),
        entry,
        now_unix_s,
        failing_for: Default::default(),
    };
    let digests = taker.digests().await;
    taker.check_unchanged()?;
    // The feed will refuse it.
    let Ok(digests) = digests else { return Ok((identity(&taker.entry), None)) };
    let (check, label) = (|| taker.check_unchanged(), Label::new(&taker.name(), digests.sha256).to_string());
    // A segment that is only set apart still lists its files, and may be so because its air is full. But an offer must not
    // wait for shards that go across its uplink.
    let is_fed = !ingester.live.is_adrift() && !ingester.vault.lacks_boxes() && !table.intake.survives_segment;
    let file = taker.timed_file(&check);
    match if is_fed { file.offer_ahead_of_listing(&label, digests).await } else { file.offer(&label, digests).await } {
        Err(xorcast_ingest::Error::Invalid(_)) => Ok((identity(&taker.entry), None)),
        offer => Ok((identity(&taker.entry), offer?)),
    }
}
