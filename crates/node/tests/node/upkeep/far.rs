//! The input of a table that asks for it outlasts its segment, and repair keeps it so.

use tokio::time::{Instant, sleep};
use xorcast_model::{Grid, NodeId, Object};
use xorcast_net::sim::Network;
use xorcast_node::Delivery;
use xorcast_node::api::Submit;
use xorcast_vault::margin;

use super::{Cluster, MINUTE, S, WINDOW};

const BOXES: usize = 6;
const KEEP_PACK: xorcast_net::Service = xorcast_net::Service(33);

fn on_segment(segment: usize) -> std::ops::Range<usize> {
    segment * BOXES..(segment + 1) * BOXES
}

impl Cluster {
    /// Each box of the last of four segments has pushed a file into the table `f`.
    async fn with_far_input(unsealed_files_max: usize) -> Self {
        let network = Network::new(Grid::uniform(4, BOXES as u16), 0);
        let cluster = Self::with_unsealed_files(network, S, unsealed_files_max).await;
        cluster.nodes[0].create_table("test", "f far".into()).await.unwrap();
        for node in on_segment(3) {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, xorcast_toy::file(&[(1, node as u64)])).unwrap();
            let delivery = Delivery { name: "a".into(), path: file.path().into(), content: None };
            cluster.nodes[node].ingest("test", "f", Some(WINDOW), vec![delivery]).await.unwrap();
        }
        cluster
    }

    async fn far_objects(&self) -> Vec<Object> {
        let files = self.nodes[0].catalog.files("f".into(), WINDOW, None, 99, Instant::now() + MINUTE).await;
        files.unwrap().into_iter().flat_map(|file| file.objects).collect()
    }

    /// The least margin after the loss of any one segment, and of the boxes that are `dead`.
    async fn far_margin(&self, dead: std::ops::Range<usize>) -> i32 {
        let (objects, dead) = (self.far_objects().await, &dead);
        let of = |object, segment| {
            margin(object, |NodeId(node)| {
                let node = usize::from(node);
                on_segment(segment).contains(&node) || dead.contains(&node) || !self.nodes[node].vault.has(object.id)
            })
        };
        objects.iter().flat_map(|object| (0..4).map(move |segment| of(object, segment))).min().unwrap()
    }

    async fn assert_job_reads_all(&self, id: &str) {
        let job =
            Submit { job_id: id.into(), sql: "group f".into(), windows: vec![WINDOW.to_string()], ..Submit::default() };
        self.nodes[0].submit("test", job).await.unwrap();
        self.nodes[0].job(id, MINUTE).await.unwrap();
        let rows = Vec::from_iter(on_segment(3).map(|node| (1, node as u64)));
        assert_eq!(crate::output(&self.nodes[0], id, 0).await, xorcast_toy::reference("group", &rows));
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_reads_the_input_of_a_segment_that_dies_as_it_is_acknowledged() {
    let cluster = Cluster::with_far_input(usize::MAX >> 8).await;
    on_segment(3).for_each(|node| cluster.kill(node));
    cluster.assert_job_reads_all("at once").await;
    let found = cluster.redundancy().await;
    assert_eq!((found.lost, found.unspread.get("table f")), (0, Some(&6)), "{found:?}");
    sleep(20 * MINUTE).await;
    assert_eq!((cluster.far_margin(on_segment(3)).await, cluster.redundancy().await.unspread.len()), (2, 0));
    cluster.assert_job_reads_all("after repair").await;
}

#[tokio::test(start_paused = true)]
async fn sealed_input_outlasts_the_wiping_of_its_far_shards_and_then_of_its_segment() {
    let mut cluster = Cluster::with_far_input(0).await;
    sleep(4 * MINUTE).await;
    assert_eq!(cluster.nodes[cluster.leader()].catalog.lead().await.state(|it| it.input().unsealed_files()), 0);
    for segment in [1, 3] {
        assert_eq!(cluster.far_margin(0..0).await, 2);
        for node in on_segment(segment) {
            cluster.reimage(node).await;
        }
        cluster.assert_job_reads_all(&format!("without segment {segment}")).await;
        sleep(5 * MINUTE).await;
    }
    let found = cluster.redundancy().await;
    assert_eq!((cluster.far_margin(0..0).await, found.exposed, found.unspread.len()), (2, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn input_is_not_acknowledged_until_it_would_outlast_its_segment() {
    let cluster = Cluster::with_far_input(usize::MAX >> 8).await;
    for node in 0..on_segment(3).start {
        cluster.network.intercept(NodeId(node as u16), |service, handler| {
            std::sync::Arc::new(move |from, request| match service == KEEP_PACK {
                true => Box::pin(async { bytes::Bytes::new() }),
                false => handler(from, request),
            })
        });
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, xorcast_toy::file(&[(2, 2)])).unwrap();
    let delivery = Delivery { name: "b".into(), path: file.path().into(), content: None };
    let refusal = cluster.nodes[20].ingest("test", "f", Some(WINDOW), vec![delivery]).await.unwrap_err();
    assert!(refusal.message.contains("outlast its segment"), "{refusal}");
}
