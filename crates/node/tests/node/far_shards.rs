//! A file that must survive its segment is acknowledged only while other segments have its shards.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tempfile::TempDir;
use tokio::time::sleep;
use xorcast_catalog::Source;
use xorcast_model::{Grid, NodeId};
use xorcast_net::Service;
use xorcast_node::api::{Load, StagedFile};
use xorcast_node::{Delivery, ErrorKind, Node, Result};

use crate::site::{Site, window};

const LOG: Service = Service(16);
/// The last box of the first segment. It does not vote.
const SENDER: NodeId = NodeId(5);

struct Far {
    site: Site,
    folder: TempDir,
}

impl Far {
    async fn start() -> Self {
        let site = Site::start(Grid::uniform(3, 6), 1, |_| 0).await;
        site.nodes[0].create_table("test", "f far".into()).await.unwrap();
        Self { site, folder: tempfile::tempdir().unwrap() }
    }

    fn sender(&self) -> &Node {
        &self.site.nodes[usize::from(SENDER.0)]
    }

    fn others(&self) -> &[Node] {
        &self.site.nodes[usize::from(SENDER.0) + 1..]
    }

    fn file(&self, text: String) -> Delivery {
        let path = self.folder.path().join("file");
        std::fs::write(&path, text).unwrap();
        Delivery { name: "precious".into(), path: path.into(), content: None }
    }

    async fn push(&self) -> Result<()> {
        let file = self.file(xorcast_toy::file(&[(1, 1)]));
        self.sender().ingest("test", "f", Some(window(0)), vec![file]).await.map(drop)
    }

    fn shards(&self) -> usize {
        self.others().iter().map(|it| it.vault.packs().len()).sum()
    }

    /// Of the object that stands for the pushed file.
    async fn listed_shards(&self) -> usize {
        let (catalog, source) = (&self.sender().catalog, Source::new(SENDER, Source::INGEST));
        let file = catalog.file("f".into(), window(0), source, "precious".into(), catalog.deadline()).await;
        let id = file.unwrap().unwrap().objects[0].id;
        self.others().iter().filter(|it| it.vault.has(id)).count()
    }

    /// Gives how many there were.
    async fn lose_shards(&self) -> usize {
        let shards = self.shards();
        for node in self.others() {
            node.vault.sweep(|_| false, Duration::ZERO, async |packs| packs.iter().map(|it| it.id).collect()).await;
        }
        assert!(shards > 0 && self.shards() == 0);
        shards
    }
}

#[tokio::test(start_paused = true)]
async fn far_shards_that_are_lost_on_the_way_to_the_log_are_missed() {
    let far = Far::start().await;
    for node in &far.site.nodes {
        far.site.network.intercept(node.link.id(), |service, handler| {
            Arc::new(move |from, request| {
                let is_listing =
                    service == LOG && request.len() > 100 && request.windows(8).any(|it| it == b"precious");
                let handler = handler.clone();
                sleep(Duration::from_secs(is_listing.into())).then(move |()| handler(from, request)).boxed()
            })
        });
    }
    let lose = sleep(Duration::from_millis(700)).then(|()| far.lose_shards());
    let (pushed, shards) = tokio::join!(far.push(), lose);
    assert_eq!(pushed.map_err(|it| it.kind), Err(ErrorKind::Unavailable));
    far.push().await.unwrap();
    assert_eq!(far.listed_shards().await, shards);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_copy_without_its_far_shards_does_not_stand_for_a_file_that_comes_again() {
    let far = Far::start().await;
    far.push().await.unwrap();
    let shards = far.lose_shards().await;
    far.push().await.unwrap();
    assert_eq!(far.listed_shards().await, shards);
}

#[tokio::test(start_paused = true)]
async fn a_staged_file_gets_its_far_shards_back_before_it_is_listed() {
    let far = Far::start().await;
    let file = far.file(xorcast_toy::timed_file(&[((1, 1), Some(window(0).start_unix_s))]));
    far.sender().stage("test", "f", None, "key", file.into()).await.unwrap();
    let shards = far.lose_shards().await;
    sleep(Duration::from_secs(6)).await;
    let files = vec![StagedFile { node: far.sender().link.grid().name(SENDER), key: "key".into() }];
    far.sender().load_input("test", Load { table: "f".into(), files, replaces: Vec::new() }).await.ok().unwrap();
    assert_eq!(far.shards(), shards);
}
