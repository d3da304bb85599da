//! A multicast leaves out what the cell has heard before, and the object is as safe as any, whoever is out of step.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::join_all;
use xorcast_model::engine::{Engine, EngineError, Plan, Query, Result, Roster, Sink, TableInfo};
use xorcast_model::{Grid, Object, Window, wire};
use xorcast_net::sim::Network;
use xorcast_net::{Class, Urgency};

use crate::cluster::{Cluster, chunks, id, keepers, settle, times};

const BOXES: usize = 25;

/// Its rosters know whole chunks.
#[derive(Clone, Default)]
struct Rosters {
    fails_once: Arc<AtomicBool>,
    heard: Vec<Bytes>,
}

impl Engine for Rosters {
    fn roster(&self) -> Option<Box<dyn Roster>> {
        Some(Box::new(self.clone()))
    }

    fn parse_table(&self, _: &str) -> Result<TableInfo> {
        unreachable!()
    }

    fn read_file(&self, _: &str, _: &xorcast_model::CheckedPath, _: &str, _: Sink<'_>) -> Result<u64> {
        unreachable!()
    }

    fn plan(&self, _: &Query) -> Result<Arc<dyn Plan>> {
        unreachable!()
    }
}

impl Roster for Rosters {
    fn abridge(&mut self, _: &str, chunks: &[Bytes]) -> Option<Bytes> {
        let news = Vec::from_iter(chunks.iter().filter(|it| !self.heard.contains(it)).cloned());
        self.heard.extend(news.clone());
        let places = Vec::from_iter(chunks.iter().flat_map(|chunk| self.heard.iter().position(|it| it == chunk)));
        Some(wire::encode(&(news, places)))
    }

    fn restore(&mut self, abridged: &Bytes) -> Result<Vec<Bytes>> {
        if self.fails_once.swap(false, Relaxed) {
            return Err(EngineError::Local("damaged".into()));
        }
        let (news, places): (Vec<Bytes>, Vec<usize>) = wire::decode(abridged).unwrap();
        self.heard.extend(news);
        Ok(places.into_iter().map(|place| self.heard[place].clone()).collect())
    }
}

async fn start() -> (Cluster, Vec<Rosters>) {
    start_at(200_000_000).await
}

async fn start_at(bits_per_second: u64) -> (Cluster, Vec<Rosters>) {
    let cluster = Cluster::on(Network::with_rate(Grid::uniform(1, BOXES as u16), 0, bits_per_second), 12, 5, 0).await;
    let engines = Vec::from_iter((0..BOXES).map(|_| Rosters::default()));
    cluster.vaults.iter().zip(&engines).for_each(|(vault, engine)| vault.abridge_with(Arc::new(engine.clone())));
    (cluster, engines)
}

/// Half of it is the same every minute.
fn file(minute: u64) -> Vec<Bytes> {
    [chunks(1000, 20), chunks(minute, 20)].concat()
}

async fn put(cluster: &Cluster, minute: u64) -> Object {
    cluster.vaults[0].put_input(file(minute), "", Window { start_unix_s: 0 }, None, None, false).await.unwrap()
}

/// In times its size. It must be on all boxes that are up, and the last dozen must be able to read it.
async fn airtime_of(cluster: &Cluster, minute: u64, up: usize) -> f64 {
    let before = cluster.airtime(0)[Class::Ingest];
    let object = put(cluster, minute).await;
    let airtime = times(cluster.airtime(0)[Class::Ingest] - before, object.bytes);
    assert_eq!(keepers(&object).len(), up);
    for reader in BOXES - 12..BOXES {
        assert_eq!(cluster.read(reader, &object).await, file(minute));
    }
    airtime
}

#[tokio::test(start_paused = true)]
async fn a_box_that_returns_or_restarts_costs_one_whole_multicast() {
    let (mut cluster, engines) = start().await;
    assert!((1.0..1.15).contains(&airtime_of(&cluster, 0, BOXES).await));
    assert!(airtime_of(&cluster, 1, BOXES).await < 0.6);
    cluster.network.cut(id(3));
    settle().await;
    assert!(airtime_of(&cluster, 2, BOXES - 1).await < 0.6);
    cluster.network.heal(id(3));
    settle().await;
    assert!((1.0..1.15).contains(&airtime_of(&cluster, 3, BOXES).await));
    cluster.restart(4).await;
    cluster.vaults[4].abridge_with(Arc::new(engines[4].clone()));
    settle().await;
    assert!((1.0..1.15).contains(&airtime_of(&cluster, 4, BOXES).await));
    assert!(airtime_of(&cluster, 5, BOXES).await < 0.6);
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_out_of_step_gets_its_pack_and_is_soon_in_step() {
    let (cluster, engines) = start().await;
    put(&cluster, 0).await;
    engines[20].fails_once.store(true, Relaxed);
    assert!((0.6..1.0).contains(&airtime_of(&cluster, 1, BOXES).await));
    assert!((1.0..1.15).contains(&airtime_of(&cluster, 2, BOXES).await));
    assert!(airtime_of(&cluster, 3, BOXES).await < 0.6);

    engines.iter().for_each(|engine| engine.fails_once.store(true, Relaxed));
    airtime_of(&cluster, 4, BOXES).await;
}

#[tokio::test(start_paused = true)]
async fn objects_that_overtake_each_other_survive_s_losses() {
    let (cluster, _) = start().await;
    let mut objects = join_all((0..4).map(|minute| put(&cluster, minute))).await;
    objects.extend(join_all((4..8).map(|minute| put(&cluster, minute))).await);
    cluster.kill(0..12);
    settle().await;
    for (minute, object) in (0..).zip(&objects) {
        assert_eq!(cluster.read(BOXES - 1, object).await, file(minute));
    }
}

#[tokio::test(start_paused = true)]
async fn objects_that_overlap_on_a_thin_link_all_leave_names_out() {
    for (bits_per_second, urgency) in [(1_000_000, Urgency::Due), (20_000_000, Urgency::Background)] {
        let (cluster, _) = start_at(bits_per_second).await;
        put(&cluster, 0).await;
        let before = cluster.airtime(0)[Class::Ingest];
        let objects = urgency.scope(join_all((1..5).map(|minute| put(&cluster, minute)))).await;
        let airtime = times(cluster.airtime(0)[Class::Ingest] - before, objects.iter().map(|it| it.bytes).sum());
        assert!(airtime < 0.6, "{airtime} at {bits_per_second}");
        for (minute, object) in (1..).zip(&objects) {
            assert_eq!(cluster.read(BOXES - 1, object).await, file(minute));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_live_file_does_not_wait_for_a_backlog() {
    let (cluster, _) = start_at(5_000_000).await;
    let backlog = Urgency::Background.scope(join_all((0..8).map(|minute| put(&cluster, minute))));
    let live = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        put(&cluster, 8).await
    };
    assert!(tokio::select! { _ = backlog => false, _ = live => true });
}
