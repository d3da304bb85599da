//! A file whose listing is answered late is not stored again, whichever way it comes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use tempfile::TempDir;
use tokio::time::sleep;
use xorcast_model::{Grid, NodeId};
use xorcast_net::Service;
use xorcast_node::api::{Load, StagedFile, Withdraw};
use xorcast_node::{Delivery, ErrorKind, Node, Result};
use xorcast_spool::RealDisk;

use crate::site::{Site, window};

const LOG: Service = Service(16);
/// A listing is longer.
const READ_BYTES_MAX: usize = 100;
/// It does not vote.
const SENDER: NodeId = NodeId(5);

struct Late {
    site: Site,
    folder: TempDir,
    is_late: Arc<AtomicBool>,
}

impl Late {
    /// While it is late, the log takes the sender's commands, and its answers take a minute. Reads are prompt.
    async fn start() -> Self {
        Self::on_segments(1).await
    }

    async fn on_segments(count: u16) -> Self {
        let (site, is_late) = (Site::start(Grid::uniform(count, 6), 1, |_| 0).await, Arc::new(AtomicBool::new(true)));
        let late = Self { site, folder: tempfile::tempdir().unwrap(), is_late };
        for node in &late.site.nodes {
            late.site.network.intercept(node.link.id(), |service, handler| {
                let is_late = late.is_late.clone();
                Arc::new(move |from, request| {
                    let is_listing = service == LOG
                        && from == SENDER
                        && request.len() > READ_BYTES_MAX
                        && request.windows(4).any(|it| it == b"late");
                    let delay = Duration::from_secs(if is_listing && is_late.load(Ordering::Relaxed) { 60 } else { 0 });
                    handler(from, request).then(move |reply| sleep(delay).map(|()| reply)).boxed()
                })
            });
        }
        late
    }

    fn sender(&self) -> &Node {
        &self.site.nodes[usize::from(SENDER.0)]
    }

    fn mend(&self) {
        self.is_late.store(false, Ordering::Relaxed);
    }

    fn file(&self, name: &str, text: String) -> Delivery {
        let path = self.folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, text).unwrap();
        Delivery { name: "late".into(), path: path.into(), content: None }
    }

    async fn push(&self, value: u64) -> Result<()> {
        let file = self.file("pushed", xorcast_toy::file(&[(1, value)]));
        self.sender().ingest("test", "t", Some(window(0)), vec![file]).await.map(drop)
    }

    async fn load(&self, key: &str) -> Result<()> {
        let (node, file) = (self.sender(), self.file("loaded", timed_rows([0])));
        node.stage("test", "t", None, key, file.into()).await?;
        let files = vec![StagedFile { node: node.link.grid().name(SENDER), key: key.into() }];
        let load = Load { table: "t".into(), files, replaces: Vec::new() };
        node.load_input("test", load).await.map(drop).map_err(|it| it.error)
    }

    async fn spool(&self, windows: impl IntoIterator<Item = i64>) {
        self.file("t/.draft", timed_rows(windows));
        let root = self.folder.path();
        self.sender().watch_spool_on(Arc::new(RealDisk::open(root).unwrap()), root.into());
        sleep(Duration::from_secs(1)).await;
        std::fs::rename(root.join("t/.draft"), root.join("t/late")).unwrap();
    }

    fn is_spool_empty(&self) -> bool {
        !["t/late", "t/.taking/late", "t/refused"].iter().any(|it| self.folder.path().join(it).exists())
    }

    /// How many objects have been stored, and how many of them the log lists.
    async fn objects(&self) -> (usize, u64) {
        let packs = self.site.nodes.iter().flat_map(|it| it.vault.packs());
        (BTreeSet::from_iter(packs.map(|it| it.id)).len(), self.sender().redundancy().await.unwrap().objects as u64)
    }
}

fn timed_rows(windows: impl IntoIterator<Item = i64>) -> String {
    xorcast_toy::timed_file(&Vec::from_iter(windows.into_iter().map(|it| ((1, 1), Some(window(it).start_unix_s)))))
}

#[tokio::test(start_paused = true)]
async fn a_spool_asks_again_and_stores_once() {
    let late = Late::start().await;
    late.spool([0]).await;
    sleep(Duration::from_secs(25)).await;
    assert!(!late.is_spool_empty());
    late.mend();
    sleep(Duration::from_secs(60)).await;
    assert_eq!((late.is_spool_empty(), late.objects().await), (true, (1, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_file_waits_longer_at_each_try_and_so_gets_through_a_log_that_stays_late() {
    let late = Late::start().await;
    late.spool([0]).await;
    sleep(Duration::from_secs(150)).await;
    assert_eq!((late.is_spool_empty(), late.objects().await), (true, (1, 1)));
}

#[tokio::test(start_paused = true)]
async fn no_pass_of_a_long_file_is_stored_again() {
    let late = Late::start().await;
    late.spool([0, -1_000].into_iter().chain(-300..0)).await;
    sleep(Duration::from_secs(25)).await;
    late.mend();
    sleep(Duration::from_secs(60)).await;
    assert_eq!((late.is_spool_empty(), late.objects().await), (true, (5, 5)));
}

#[tokio::test(start_paused = true)]
async fn a_push_that_is_sent_again_is_stored_once() {
    let late = Late::start().await;
    for _ in 0..2 {
        assert_eq!(late.push(1).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(late.objects().await, (1, 1));
    }
    late.mend();
    late.push(1).await.unwrap();
    assert_eq!(late.objects().await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_spooled_file_with_a_stray_row_is_not_stored_again_for_being_known() {
    let late = Late::start().await;
    late.spool([0; 200].into_iter().chain([-100_000])).await;
    sleep(Duration::from_secs(25)).await;
    late.mend();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(late.objects().await, (1, 1));
    assert!(!late.folder.path().join("t/.taking/late").exists());
}

#[tokio::test(start_paused = true)]
async fn a_load_that_is_sent_again_is_stored_once() {
    let late = Late::start().await;
    assert_eq!(late.load("first").await.unwrap_err().kind, ErrorKind::Unavailable);
    late.mend();
    late.load("second").await.unwrap();
    assert_eq!(late.objects().await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn other_bytes_under_the_same_name_do_not_get_the_first_objects() {
    let late = Late::start().await;
    late.spool([0]).await;
    sleep(Duration::from_secs(5)).await;
    late.file("t/.taking/late", timed_rows([0, 0]));
    late.mend();
    sleep(Duration::from_secs(60)).await;
    assert_eq!((late.is_spool_empty(), late.objects().await), (true, (2, 2)));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_refused_for_a_row_too_far_ahead_is_read_again_when_that_is_not() {
    let late = Late::start().await;
    let ingester = late.sender().ingester();
    let (position, table) = ingester.position_and_table("t").await.unwrap();
    let (table, delivery) =
        (ingester.table_info(table.definition).await.unwrap(), late.file("a", timed_rows([0, 110])));
    for (now, stray_rows) in [(0, 1), (20, 0)] {
        let file = xorcast_ingest::TimedFile {
            ingester: &ingester,
            table: &table,
            position,
            source: xorcast_catalog::Source::new(SENDER, "a"),
            route: xorcast_catalog::Route::Spooled,
            pushed_for: None,
            path: delivery.path.clone(),
            name: delivery.name.clone(),
            now_unix_s: window(now).start_unix_s,
            check_is_unchanged: &|| Ok(()),
        };
        assert_eq!(file.store_in_turn(&delivery).await.unwrap().0.tally.stray_rows, stray_rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_must_survive_its_segment_is_stored_anew_once_a_far_keeper_is_lost() {
    let late = Late::on_segments(3).await;
    late.site.nodes[0].create_table("test", "f far".into()).await.unwrap();
    let file = || vec![late.file("pushed", xorcast_toy::file(&[(1, 1)]))];
    let push = async || late.sender().ingest("test", "f", Some(window(0)), file()).await;
    for _ in 0..2 {
        push().await.unwrap_err();
        assert_eq!(late.objects().await.0, 1);
    }
    let far_keeper = late.site.nodes[6..].iter().rfind(|it| !it.vault.packs().is_empty()).unwrap();
    late.site.network.cut(far_keeper.link.id());
    sleep(Duration::from_secs(2)).await;
    push().await.unwrap_err();
    assert_eq!(late.objects().await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn what_the_log_refuses_as_stale_is_stored_anew() {
    let late = Late::start().await;
    late.push(1).await.unwrap_err();
    late.mend();
    let (node, window) = (Some(late.sender().link.grid().name(SENDER)), window(0).to_string());
    let withdrawal =
        Withdraw { table: "t".into(), node, source: None, window, file: "late".into(), last_copy: Default::default() };
    late.site.nodes[0].withdraw("test", withdrawal).await.unwrap();
    assert_eq!(late.push(1).await.unwrap_err().kind, ErrorKind::Unavailable);
    late.push(1).await.unwrap();
    assert_eq!(late.objects().await, (2, 2));
}
