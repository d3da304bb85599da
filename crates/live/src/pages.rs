//! Each box's own copy of the history, in one file for each window of a table. A segment's scribe fetches a page once, and
//! multicasts it. An island adds its own live results, which are the history of the time that it is cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use minicbor::{Decode, Encode};
use tokio::time::{Instant, sleep};
use xorcast_log::record::{self, Content};
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Digest, NodeId, SegmentId, Window, cbor};
use xorcast_net::{Class, Service};

use crate::Live;
use crate::briefing::Edition;
use crate::calls::Request;
use crate::history::{History, PAGE_BYTES_MAX, WITH_SHARES};

const FOLDER: &str = "live-history";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
const FETCH_WAIT_MAX: Duration = Duration::from_secs(30);
const PAGES_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PageId {
    /// Of the table's name.
    #[n(0)]
    table: Digest,
    #[n(1)]
    pub window: Window,
    /// As it was listed, or 0 for a live result.
    #[n(2)]
    pub edition: u64,
}

/// A stored format.
#[derive(Clone, Encode, Decode)]
#[cbor(flat)]
pub enum Page {
    /// An island's own result ends with the segments that it was made from.
    #[n(0)]
    Output(
        #[n(0)] OutputFormat,
        #[cbor(n(1), with = "cbor::shared")] Bytes,
        #[cbor(n(2), default)] PageShares,
        #[n(3)] Option<BTreeSet<SegmentId>>,
    ),
    #[n(1)]
    Chunks(#[cbor(n(0), with = "cbor::shared")] Vec<Bytes>),
}

/// The column `missing_share` of an output. A stored format.
#[derive(Clone, Default, Encode, Decode)]
pub struct PageShares {
    #[n(0)]
    pub of_rows: Vec<Option<f64>>,
    /// That of each further row.
    #[n(1)]
    pub overall: Option<f64>,
}

/// Has a box with this edition of the briefing remove what it no longer needs. The reply is what it lacks.
#[derive(Encode, Decode)]
struct WhichLack(#[n(0)] Edition);

#[derive(Encode, Decode)]
struct KeepPage(#[n(0)] PageId, #[cbor(n(1), with = "cbor::shared")] Bytes);

#[derive(Encode, Decode)]
struct LendPage(#[n(0)] PageId);

impl Request for LendPage {
    const SERVICE: Service = Service(181);
    const CLASS: Class = Class::Repair;
    type Reply = Option<Page>;
}

impl Request for WhichLack {
    const SERVICE: Service = Service(156);
    const CLASS: Class = Class::Repair;
    type Reply = Option<BTreeSet<PageId>>;
}

impl Request for KeepPage {
    const SERVICE: Service = Service(157);
    const CLASS: Class = Class::Repair;
    type Reply = bool;
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, WhichLack(edition)| match live.stamp().edition >= edition {
        true => Some(live.sort_out_pages().await),
        false => None,
    });
    live.serve(async |live: Live, LendPage(id)| live.read_page(id).await);
    live.serve(async |live: Live, KeepPage(id, record)| live.disk.put(&id.file(), record).await.is_ok());
}

impl PageId {
    pub fn new(table: &str, window: Window, edition: u64) -> Self {
        Self { table: Digest::of(table.as_bytes()), window, edition }
    }

    /// Of a committed result.
    pub fn revision(self) -> u32 {
        (self.edition % WITH_SHARES) as u32
    }

    pub fn has_shares(self) -> bool {
        self.edition >= WITH_SHARES
    }

    fn file(self) -> String {
        format!("{FOLDER}/{}_{}_{}", self.table, self.window.start_unix_s, self.edition)
    }

    fn of_file(name: &str, tables: &BTreeMap<String, Digest>) -> Option<Self> {
        let mut parts = name.strip_prefix(FOLDER)?.strip_prefix('/')?.split('_');
        let (table, start_unix_s) = (*tables.get(parts.next()?)?, parts.next()?.parse().ok()?);
        Some(Self { table, window: Window { start_unix_s }, edition: parts.next()?.parse().ok()? })
    }
}

fn listed(history: &History) -> BTreeMap<PageId, &String> {
    let all = history.iter().flat_map(|(table, shelf)| shelf.listed.iter().map(move |it| (table, it)));
    all.map(|(table, (&window, it))| (PageId::new(table, window, it.edition), table)).collect()
}

impl Live {
    /// All files of the folder, with the pages that they are.
    async fn page_files(&self, history: &History) -> Vec<(String, Option<PageId>)> {
        let tables =
            BTreeMap::from_iter(history.keys().map(|it| Digest::of(it.as_bytes())).map(|it| (it.to_string(), it)));
        let files = self.disk.list(FOLDER).await.unwrap_or_default();
        files.into_iter().map(|file| (PageId::of_file(&file.name, &tables), file.name)).map(|it| (it.1, it.0)).collect()
    }

    pub async fn pages_kept(&self, history: &History) -> BTreeSet<PageId> {
        self.page_files(history).await.into_iter().filter_map(|it| it.1).collect()
    }

    /// A damaged one is removed, so that it comes again.
    pub async fn read_page(&self, id: PageId) -> Option<Page> {
        let page = match record::read_whole(&*self.disk, &id.file()).await {
            Ok(Content::Cbor(content)) => self.cpu.brief(move || cbor::decode_compressed(&content).ok()).await,
            _ => None,
        };
        if page.is_none() {
            _ = self.disk.remove(&id.file()).await;
        }
        page
    }

    /// For an island's own result of a closed window. It does not wait for the other boxes.
    pub async fn keep_live_page(&self, id: PageId, csv: Bytes, shares: PageShares, segments: BTreeSet<SegmentId>) {
        if csv.len() as u64 <= PAGE_BYTES_MAX {
            let (record, live) =
                (self.seal(Page::Output(OutputFormat::Csv, csv, shares, Some(segments))).await, self.clone());
            _ = self.disk.put(&id.file(), record.clone()).await;
            let others = Vec::from_iter(self.neighbours().into_iter().filter(|&it| it != self.link.id()));
            tokio::spawn(async move { live.ask_all(&others, &KeepPage(id, record), ANSWER_WAIT_MAX).count().await });
        }
    }

    async fn seal(&self, page: Page) -> Bytes {
        self.cpu.brief(move || record::frame(cbor::encode_compressed(&page))).await
    }

    /// An earlier edition stays until the listed one is there, and a live result until a final one is.
    async fn sort_out_pages(&self) -> BTreeSet<PageId> {
        let (briefing, now_unix_s) = (self.briefing(), self.unix_s());
        let shelves = BTreeMap::from_iter(briefing.history.iter().map(|(name, it)| (Digest::of(name.as_bytes()), it)));
        let files = self.page_files(&briefing.history).await;
        let kept = BTreeSet::from_iter(files.iter().filter_map(|it| it.1));
        let is_needed = |id: PageId| match shelves[&id.table].listed.get(&id.window) {
            Some(listed) if listed.edition == id.edition => true,
            Some(listed) if id.edition == 0 && listed.is_provisional => true,
            Some(listed) => !kept.contains(&PageId { edition: listed.edition, ..id }),
            None => id.edition == 0 && id.window.start_unix_s >= now_unix_s - shelves[&id.table].span_s,
        };
        for (name, _) in files.into_iter().filter(|it| !it.1.is_some_and(is_needed)) {
            _ = self.disk.remove(&name).await;
        }
        listed(&briefing.history).into_keys().filter(|it| !kept.contains(it)).collect()
    }

    /// Sees to it that this segment's boxes have the listed pages, whenever this box is its scribe. `fetch` needs the log.
    pub async fn keep_history<F>(&self, fetch: impl Fn(String, PageId) -> F)
    where
        F: Future<Output = Option<Page>>,
    {
        // What each box was known to have all of, in which of its lives.
        let (mut served, mut history, mut briefing) = (BTreeMap::new(), History::new(), self.briefing());
        let mut has_had_history = false;
        loop {
            sleep(LOOK_INTERVAL).await;
            let (edition, earlier) = (self.stamp().edition, std::mem::replace(&mut briefing, self.briefing()));
            if (!has_had_history || !std::sync::Arc::ptr_eq(&earlier, &briefing)) && briefing.history != history {
                (served, history, has_had_history) = (BTreeMap::new(), briefing.history.clone(), true);
            }
            if !has_had_history || !self.is_scribe() {
                continue;
            }
            let lives = self.neighbours().into_iter().map(|node| (node, self.link.incarnation(node)));
            let mut lives = BTreeMap::from_iter(lives.filter(|(node, life)| served.get(node) != Some(life)));
            if lives.is_empty() {
                continue;
            }
            let (nodes, began) = (Vec::from_iter(lives.keys().copied()), Instant::now());
            let replies = self.ask_all(&nodes, &WhichLack(edition), ANSWER_WAIT_MAX);
            let lacking: BTreeMap<_, _> = replies.filter_map(async |(node, ids)| Some((node, ids?))).collect().await;
            let failed = self.hand_out(&history, &lacking, &fetch).await;
            // Those that got pages are asked again, and then remove the earlier editions.
            lives.retain(|node, _| lacking.get(node).is_some_and(BTreeSet::is_empty));
            served.extend(lives);
            if failed {
                sleep(RETRY_DELAY.max(began.elapsed())).await;
            }
        }
    }

    /// A scribe that was down lacks what its neighbours got meanwhile, and an island can get it nowhere else.
    async fn borrow_page(&self, id: PageId, lacking: &BTreeMap<NodeId, BTreeSet<PageId>>) -> Option<Page> {
        for node in self.neighbours().into_iter().filter(|it| lacking.get(it).is_none_or(|ids| !ids.contains(&id))) {
            if let Ok(Some(Some(page))) = tokio::time::timeout(ANSWER_WAIT_MAX, self.call(node, &LendPage(id))).await {
                return Some(page);
            }
        }
        None
    }

    /// The newest go first. Says whether any could not be had or kept.
    async fn hand_out<F>(
        &self,
        history: &History,
        lacking: &BTreeMap<NodeId, BTreeSet<PageId>>,
        fetch: &impl Fn(String, PageId) -> F,
    ) -> bool
    where
        F: Future<Output = Option<Page>>,
    {
        let mut wanted =
            Vec::from_iter(listed(history).into_iter().filter(|it| lacking.values().any(|ids| ids.contains(&it.0))));
        wanted.sort_by_key(|(id, _)| id.window.start_unix_s.abs_diff(self.unix_s()));
        let hand_out = async |(id, table): (PageId, String)| {
            let record = match self.read_page(id).await {
                Some(page) => self.seal(page).await,
                None if self.is_adrift() => self.seal(self.borrow_page(id, lacking).await?).await,
                None => self.seal(tokio::time::timeout(FETCH_WAIT_MAX, fetch(table, id)).await.ok()??).await,
            };
            let nodes = Vec::from_iter(lacking.iter().filter(|it| it.1.contains(&id)).map(|it| *it.0));
            let kept: Vec<_> = self.ask_all(&nodes, &KeepPage(id, record), ANSWER_WAIT_MAX).collect().await;
            kept.iter().all(|it| it.1).then_some(())
        };
        let work = Vec::from_iter(wanted.into_iter().map(|(id, table)| hand_out((id, table.clone()))));
        stream::iter(work).buffer_unordered(PAGES_AT_ONCE).collect::<Vec<_>>().await.contains(&None)
    }
}
