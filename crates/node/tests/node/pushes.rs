//! What a box refuses to take in.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_model::engine::{self, Engine, Plan, Query, Sink, TableInfo};
use xorcast_model::{CheckedPath, Grid, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::DropTable;
use xorcast_node::{Delivery, ErrorKind, Node, Parts};
use xorcast_toy::Toy;

use crate::{ingest, parts, start_all};

const WINDOW: Window = Window { start_unix_s: 0 };

/// The toy with time-zone rules, which notes the definition that it reads each file by.
#[derive(Default)]
struct Watched {
    zone_rules: Option<&'static str>,
    /// As a writer might, once the file has been parsed.
    replaces_file_with: Option<&'static str>,
    reads: Mutex<Vec<(String, String)>>,
}

impl Engine for Watched {
    fn zone_rules(&self) -> Option<&'static str> {
        self.zone_rules
    }

    fn parse_table(&self, create_table: &str) -> engine::Result<TableInfo> {
        let (plain, _options) = create_table.split_once(';').unwrap_or((create_table, ""));
        Ok(TableInfo { definition: create_table.into(), ..Toy::default().parse_table(plain)? })
    }

    fn read_file(&self, definition: &str, path: &CheckedPath, name: &str, chunks: Sink<'_>) -> engine::Result<u64> {
        self.reads.lock().push((name.into(), definition.into()));
        let rows = Toy::default().read_file("t", path, name, chunks);
        if let Some(content) = self.replaces_file_with {
            let path = path.as_path();
            std::fs::write(path.with_extension("draft"), content).unwrap();
            std::fs::rename(path.with_extension("draft"), path).unwrap();
        }
        rows
    }

    fn plan(&self, query: &Query) -> engine::Result<Arc<dyn Plan>> {
        Toy::default().plan(query)
    }
}

async fn remake_table(node: &Node, definition: &str) {
    node.drop_table("test", DropTable { table: "t".into(), created_at: None }).await.unwrap();
    node.create_table("test", definition.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_file_that_waits_for_its_turn_is_read_by_the_definition_that_the_table_has_then() {
    let (network, engine) = (Network::with_rate(Grid::uniform(1, 3), 0, 2_000_000), Arc::new(Watched::default()));
    let nodes = start_all(&network, |id| Parts { engine: engine.clone(), ..parts(&network, id, 1) }).await;
    let rows = Vec::from_iter((0..200_000).map(|i| (i, i.into())));
    let ahead = join_all(["1", "2", "3", "4"].map(|name| ingest(&nodes[0], WINDOW, name, &rows)));
    let waiting = async {
        sleep(Duration::from_secs(1)).await;
        let remake = async {
            sleep(Duration::from_secs(1)).await;
            remake_table(&nodes[1], "t;other columns").await;
        };
        tokio::join!(ingest(&nodes[0], WINDOW, "last", &rows[..1]), remake).0
    };
    tokio::join!(ahead, waiting).1.unwrap();
    assert_eq!(engine.reads.lock().last().unwrap(), &("last".into(), "t;other columns".into()));
}

#[tokio::test(start_paused = true)]
async fn a_box_with_other_zone_rules_than_the_leader_takes_no_local_times() {
    let network = Network::new(Grid::uniform(1, 4), 0);
    let engine = |id: usize| Arc::new(Watched { zone_rules: Some(["2026f", "2027a"][id % 2]), ..Watched::default() });
    let nodes = start_all(&network, |id| Parts { engine: engine(id.0.into()), ..parts(&network, id, 1) }).await;
    sleep(Duration::from_secs(5)).await;
    let leader = usize::from(nodes[0].catalog.status().leader.unwrap().0);
    let odd = &nodes[(leader + 1) % 4];
    ingest(odd, WINDOW, "a", &[(1, 1)]).await.unwrap();
    remake_table(odd, "t;time_zone").await;
    assert!(ingest(odd, WINDOW, "a", &[(1, 1)]).await.unwrap_err().message.contains("time-zone rules"));
    ingest(&nodes[(leader + 2) % 4], WINDOW, "a", &[(1, 1)]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_request_without_files_does_not_empty_a_lookup_table() {
    let network = Network::new(Grid::uniform(1, 3), 0);
    let nodes = start_all(&network, |id| parts(&network, id, 1)).await;
    nodes[0].create_table("test", "meters lookup".into()).await.unwrap();
    let outcome = nodes[0].ingest("test", "meters", None, Vec::<Delivery>::new()).await;
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::Invalid);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_replaced_while_it_is_read_is_not_listed() {
    let network = Network::new(Grid::uniform(1, 3), 0);
    let engine = Arc::new(Watched { replaces_file_with: Some("2,2\n"), ..Watched::default() });
    let nodes = start_all(&network, |id| Parts { engine: engine.clone(), ..parts(&network, id, 1) }).await;
    for definition in ["t", "t lookup"] {
        remake_table(&nodes[0], definition).await;
        assert!(ingest(&nodes[0], WINDOW, "a", &[(1, 1)]).await.unwrap_err().message.contains("changed while"));
        assert_eq!(nodes[0].redundancy().await.unwrap().objects, 0);
    }
}
