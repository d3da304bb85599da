//! Backups and restores in simulated time, where they can take hours and meet expiry, sweeps and sealed manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_backup::{
    Error, Placing, Remote, RestoreOptions, RestoreStep, Restored, Result, Snapshot, Store, TakeOptions, Terms, open,
    restore, take,
};
use xorcast_catalog::{Intake, Stamp, State, Whom, input};
use xorcast_model::{Digest, Grid, NodeId, Object};
use xorcast_net::sim::Network;
use xorcast_node::api::Submit;
use xorcast_node::confirming::Confirm;
use xorcast_node::{LogConfig, Node, Parts};

use crate::site::{CLOSE_UNIX_MS, LEAD_MS, Site, rows, window};
use crate::{ingest, parts};

const MINUTE: Duration = Duration::from_secs(60);
const WITH_INPUT: TakeOptions = TakeOptions { with_input: true, trusts_store: false, accepts_loss: false };

#[derive(Default)]
struct Files(Mutex<BTreeMap<String, Bytes>>);

impl Store for Files {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.0.lock().get(name).cloned())
    }

    async fn has(&self, name: &str) -> Result<bool> {
        Ok(self.0.lock().contains_key(name))
    }

    async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
        Ok(self.0.lock().keys().filter_map(|it| Some(it.strip_prefix(folder)?.strip_prefix('/')?.to_owned())).collect())
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.0.lock().insert(name.to_owned(), bytes);
        Ok(())
    }
}

/// It stalls once: after its first snapshot, or before a restore's first piece.
struct Operator<'a>(&'a Site, Mutex<Duration>, Mutex<BTreeMap<Digest, Vec<Object>>>);

impl Operator<'_> {
    async fn stall(&self) {
        let time = std::mem::take(&mut *self.1.lock());
        sleep(time).await;
    }
}

fn failed(error: xorcast_node::Error) -> Error {
    Error::Failed(error.message)
}

impl Remote for Operator<'_> {
    async fn terms(&self) -> Result<Terms> {
        self.0.leader().backup_terms().await.map_err(failed)
    }

    async fn wait_for_turn(&self, bytes: u64) -> Result<()> {
        while !self.0.leader().backup_turn(bytes).await.map_err(failed)? {}
        Ok(())
    }

    async fn snapshot(&self) -> Result<Snapshot> {
        let sealed = self.0.leader().backup_snapshot("ops", u32::MAX).await.map_err(failed)?;
        self.stall().await;
        Ok(open(&sealed).unwrap())
    }

    async fn step(&self, step: RestoreStep) -> Result<bool> {
        if matches!(step, RestoreStep::Piece { .. }) {
            self.stall().await;
        }
        self.0.leader().restore_step("ops", step).await.map_err(failed)
    }

    async fn fetch(&self, _: &Grid, boxes: &[NodeId], object: &Object) -> Result<Bytes> {
        self.0.nodes[usize::from(boxes[0].0)].backup_object(object).await.map_err(failed)
    }

    async fn placed_before(&self, batch: Digest) -> Option<Vec<Object>> {
        self.2.lock().get(&batch).cloned()
    }

    async fn can_read(&self, objects: &[Object]) -> Result<bool> {
        Ok(self.0.leader().vault.unreadable(objects.iter().collect()).await.unwrap().is_empty())
    }

    async fn note_placed(&self, batch: Digest, objects: &[Object]) {
        self.2.lock().insert(batch, objects.to_vec());
    }

    async fn place(&self, _: &Grid, boxes: &[NodeId], Placing { kind, chunks }: &Placing) -> Result<Object> {
        let placing = Placing { kind: kind.clone(), chunks: chunks.clone() };
        self.0.nodes[usize::from(boxes[0].0)].restore_object(placing).await.map_err(failed)
    }
}

impl Site {
    /// It has no table, and seals every file that it can.
    async fn empty(grid: Grid, started: Instant) -> Self {
        let network = Network::new(grid.clone(), 0);
        let clock = Arc::new(move || CLOSE_UNIX_MS - LEAD_MS + started.elapsed().as_millis() as i64);
        let start = |id: NodeId| {
            let log = LogConfig::new(1, started.elapsed().as_millis() as u64 + u64::from(id.0));
            let log = LogConfig { unsealed_files_max: 0, seal_after: 2 * MINUTE, ..log };
            Node::start(Parts { log, clock: clock.clone(), ..parts(&network, id, 1) })
        };
        let nodes = Vec::from_iter(join_all(grid.nodes().map(start)).await.into_iter().map(|it| it.unwrap()));
        nodes[0].found(None).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        Self { network, nodes, cpus: Vec::new(), started }
    }

    /// Boxes 2 and 3, of the second segment, have delivered windows -1 and 0, which have results, and box 3 window 1.
    async fn in_service() -> Self {
        let site = Self::empty(Grid::uniform(2, 2), Instant::now()).await;
        site.nodes[0].create_table("test", "t".into()).await.unwrap();
        site.deliver(2..4, -1).await;
        site.deliver(2..4, 0).await;
        site.deliver(3..4, 1).await;
        site.schedule(-1).await;
        sleep(3 * MINUTE).await;
        site
    }

    fn leader(&self) -> &Node {
        &self.nodes[usize::from(self.nodes[0].catalog.status().leader.unwrap().0)]
    }

    async fn state(&self) -> State {
        self.leader().catalog.lead().await.state(State::clone)
    }

    fn operator(&self, stall: Duration) -> Operator<'_> {
        Operator(self, Mutex::new(stall), Mutex::default())
    }

    async fn replaced(self, files: &Files, stall: Duration) -> (Self, Restored) {
        let (new, restored) = self.replaced_unconfirmed(files, stall).await;
        new.nodes[0].confirm("ops", Confirm { all: true, ..Confirm::default() }).await.unwrap();
        (new, restored)
    }

    /// Stops this grid. Box 0 of the new one stands for box 3.
    async fn replaced_unconfirmed(self, files: &Files, stall: Duration) -> (Self, Restored) {
        self.nodes.iter().for_each(Node::shut_down);
        let new = Self::empty(Grid::uniform(1, 3), self.started).await;
        let options = RestoreOptions { renames: vec![("n003".into(), "n000".into())], ..Default::default() };
        let restored = restore(files, &new.operator(stall), options).await.unwrap();
        // As their spools would.
        let boxes = BTreeSet::from([0, 1, 2].map(NodeId));
        let intake = Intake::RollCall { presumed: boxes.clone(), without: boxes };
        new.propose(input::Command::Intake { table: "t".into(), intake }).await;
        (new, restored)
    }
}

#[tokio::test(start_paused = true)]
async fn sealed_input_outlasts_a_restore_of_an_hour_and_its_sources_go_on_through_other_boxes() {
    let (old, files) = (Site::in_service().await, Files::default());
    let before = old.state().await;
    assert_eq!((before.input().manifests().count(), before.input().unsealed_files()), (1, 0));
    let first = take(&files, &old.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    let second = take(&files, &old.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    assert_eq!((first.objects, second.objects, second.new_objects), (10, 10, 0));

    let (new, restored) = old.replaced(&files, 60 * MINUTE).await;
    assert!(restored.orphans.is_empty(), "{restored:?}");
    let after = new.state().await;
    assert_eq!((after.input().manifests().count(), after.input().unsealed_files()), (1, 0));
    for index in [-1, 0] {
        new.assert_output(&new.job(index, "", 0).await, [2, 3]).await;
    }
    assert!(!ingest(&new.nodes[0], window(1), "a", &rows(3)).await.unwrap().is_new, "box 3 had pushed it");
    new.deliver(2..3, 1).await;
    sleep(40 * MINUTE).await;
    let state = new.state().await;
    let last = state.result("s", window(1)).unwrap();
    assert!(!last.is_provisional() && i64::from(last.revision) > CLOSE_UNIX_MS / 1000, "{last:?}");
    new.assert_output(&new.ended(&last.id, 0).await, [2, 3]).await;
    assert_eq!(state.revisions("s", window(0)).count(), 1, "a current result ran again");

    let job =
        Submit { job_id: "j".into(), sql: "sort t".into(), windows: vec![window(0).to_string()], ..Default::default() };
    let refusal = new.nodes[0].submit("test", job.clone()).await.unwrap_err();
    assert!(refusal.message.contains("may have had an output already"), "{refusal}");
    new.nodes[0].submit("test", Submit { new_id: true, ..job }).await.unwrap();
    new.assert_output(&new.ended("j", 60).await, [2, 3]).await;
    assert_eq!(new.nodes[0].redundancy().await.unwrap().exposed, 0);
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_input_the_backup_lacks_keeps_its_result_and_gets_no_empty_one() {
    let (old, files) = (Site::in_service().await, Files::default());
    take(&files, &old.operator(Duration::ZERO), TakeOptions::default()).await.unwrap();
    // Windows 1 to 3 close meanwhile.
    sleep(50 * MINUTE).await;
    let (new, _) = old.replaced(&files, Duration::ZERO).await;
    sleep(11 * MINUTE).await;
    for node in [0, 2] {
        new.ingest(node, 4, "a").await;
        new.vouch(node, 4, &rows(node)).await;
        let (whom, by) = (Whom::Box(NodeId(node as u16)), Stamp::default());
        let intake = Intake::DeclareLost { whom, window: None, before: window(4), by };
        new.propose(input::Command::Intake { table: "t".into(), intake }).await;
    }
    new.ingest(0, 0, "straggler").await;
    sleep(5 * MINUTE).await;
    let state = new.state().await;
    assert_eq!(Vec::from_iter(state.windows_run("s")), [4, 0, -1].map(window));
    assert_eq!(state.revisions("s", window(0)).count(), 1);
    new.assert_output(&new.job(0, "", 0).await, [2, 3]).await;
    let last = state.result("s", window(4)).unwrap();
    assert!(!last.is_provisional());
    new.assert_output(&new.ended(&last.id, 0).await, [0, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_goes_on_from_a_later_point_when_its_input_expires_and_keeps_off_a_close() {
    let (site, files) = (Site::in_service().await, Files::default());
    site.deliver(2..3, 1).await;
    site.until_after_close(890_000).await;
    site.operator(Duration::ZERO).wait_for_turn(0).await.unwrap();
    assert!(site.state().await.result("s", window(1)).is_some(), "it did not wait for the window's job");

    let by = Stamp::default();
    site.propose(input::Command::SetRetention { table: "t".into(), retention_s: Some(1_800), by }).await;
    let taken = take(&files, &site.operator(60 * MINUTE), WITH_INPUT).await.unwrap();
    assert!(taken.lost.is_empty());
    let (new, restored) = site.replaced(&files, Duration::ZERO).await;
    assert_eq!(restored.objects, 3 * 2, "only the outputs are left, each with its header");
    new.assert_output(&new.job(1, "", 0).await, [2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_does_not_hide_one_that_began_later() {
    let (site, files) = (Site::in_service().await, Files::default());
    let take_after = async |delay, stall| {
        sleep(delay).await;
        take(&files, &site.operator(stall), WITH_INPUT).await.unwrap().point
    };
    let (_, newer) = tokio::join!(take_after(Duration::ZERO, 2 * MINUTE), take_after(MINUTE, Duration::ZERO));
    assert_eq!(site.replaced(&files, Duration::ZERO).await.1.point, newer);
}

/// Its write of `latest` hangs on its way.
struct SlowToName<'a>(&'a Files);

impl Store for SlowToName<'_> {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.0.get(name).await
    }

    async fn has(&self, name: &str) -> Result<bool> {
        self.0.has(name).await
    }

    async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
        self.0.list(folder).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        sleep(2 * MINUTE * u32::from(name == "latest")).await;
        self.0.put(name, bytes).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_slow_to_name_its_point_does_not_hide_a_later_one() {
    let (site, files) = (Site::in_service().await, Files::default());
    let (slow, operator) = (SlowToName(&files), site.operator(Duration::ZERO));
    let later = async { (sleep(MINUTE).await, take(&files, &operator, WITH_INPUT).await.unwrap().point).1 };
    let (first, newer) = tokio::join!(take(&slow, &operator, WITH_INPUT), later);
    assert_ne!(first.unwrap().point, newer);
    assert_eq!(site.replaced(&files, Duration::ZERO).await.1.point, newer);
}

#[tokio::test(start_paused = true)]
async fn an_output_that_is_lost_comes_from_another_with_the_same_bytes() {
    let (site, files) = (Site::in_service().await, Files::default());
    let state = site.state().await;
    let (_, lost) = state.objects().next().unwrap();
    assert!(state.objects().any(|(_, it)| it.digest == lost.digest && it.id != lost.id));
    for node in &site.nodes {
        node.vault.sweep(|pack| pack.id != lost.id, Duration::ZERO, async |_| vec![lost.id]).await;
    }
    let taken = take(&files, &site.operator(Duration::ZERO), TakeOptions { accepts_loss: true, ..WITH_INPUT }).await;
    assert_eq!(taken.unwrap().lost, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_was_cut_short_stores_nothing_twice() {
    let (old, files) = (Site::in_service().await, Files::default());
    take(&files, &old.operator(Duration::ZERO), TakeOptions::default()).await.unwrap();
    let new = Site::empty(Grid::uniform(1, 3), old.started).await;
    let (operator, packs) = (new.operator(10 * MINUTE), || new.nodes.iter().flat_map(|it| it.vault.packs()).count());
    tokio::time::timeout(MINUTE, restore(&files, &operator, RestoreOptions::default())).await.unwrap_err();
    let stored = packs();
    restore(&files, &operator, RestoreOptions { key: 1, ..Default::default() }).await.unwrap();
    assert_eq!(packs(), stored);
    new.assert_output(&new.job(0, "", 0).await, [2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_result_that_is_written_off_troubles_neither_the_survey_nor_a_backup() {
    let (site, files) = (Site::in_service().await, Files::default());
    let lost = Vec::from_iter(
        site.state().await.loose_jobs().flat_map(|it| Vec::from_iter(it.stored_objects().map(|it| it.id))),
    );
    for node in &site.nodes {
        node.vault.sweep(|pack| !lost.contains(&pack.id), Duration::ZERO, async |_| lost.clone()).await;
    }
    take(&files, &site.operator(Duration::ZERO), WITH_INPUT).await.unwrap_err();
    let request = xorcast_node::api::WriteOff { table: "t".into(), ..Default::default() };
    assert_eq!(site.nodes[0].write_off("ops", request).await.unwrap().results, 2);
    assert_eq!(site.nodes[0].redundancy().await.unwrap().exposed, 0);
    take(&files, &site.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    let (new, _) = site.replaced(&files, Duration::ZERO).await;
    assert_eq!(new.nodes[0].redundancy().await.unwrap().exposed, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restore_stores_again_what_the_grid_has_lost_meanwhile() {
    let (old, files) = (Site::in_service().await, Files::default());
    take(&files, &old.operator(Duration::ZERO), TakeOptions::default()).await.unwrap();
    let new = Site::empty(Grid::uniform(1, 3), old.started).await;
    let operator = new.operator(10 * MINUTE);
    tokio::time::timeout(MINUTE, restore(&files, &operator, RestoreOptions::default())).await.unwrap_err();
    for node in &new.nodes {
        node.vault.sweep(|_| false, Duration::ZERO, async |packs| packs.iter().map(|it| it.id).collect()).await;
    }
    restore(&files, &operator, RestoreOptions { key: 1, ..Default::default() }).await.unwrap();
    assert_eq!(new.nodes[0].redundancy().await.unwrap().exposed, 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_off_of_one_table_leaves_the_results_of_another_missed() {
    let (site, files) = (Site::in_service().await, Files::default());
    site.nodes[0].create_table("test", "other".into()).await.unwrap();
    for node in &site.nodes {
        node.vault.sweep(|_| false, Duration::ZERO, async |packs| packs.iter().map(|it| it.id).collect()).await;
    }
    let request = xorcast_node::api::WriteOff { table: "other".into(), ..Default::default() };
    assert_eq!(site.nodes[0].write_off("ops", request).await.unwrap().results, 0);
    take(&files, &site.operator(Duration::ZERO), TakeOptions::default()).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_result_that_can_be_read_again_is_no_longer_written_off() {
    let site = Site::in_service().await;
    let state = site.state().await;
    let ids = BTreeSet::from([state.objects().next().unwrap().1.id]);
    let lead = site.leader().catalog.lead().await;
    lead.propose(state.writing_off_results(&ids, Stamp::default())).await.unwrap();
    site.nodes[0].redundancy().await.unwrap();
    assert_eq!(site.state().await.written_off_results(), BTreeSet::new());
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_an_unknown_id_over_a_window_to_come_is_refused() {
    let (old, files) = (Site::in_service().await, Files::default());
    take(&files, &old.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    let (new, _) = old.replaced(&files, Duration::ZERO).await;
    new.ingest(0, 3, "a").await;
    let refusal = new.nodes[0].submit("test", forecast_job()).await.map(drop).unwrap_err();
    assert!(refusal.message.contains("may have had an output already"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_id_over_a_forecast_is_refused_even_once_its_window_has_begun() {
    let (old, files) = (Site::in_service().await, Files::default());
    take(&files, &old.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    old.ingest(2, 3, "a").await;
    old.nodes[0].submit("test", forecast_job()).await.unwrap();
    old.assert_output(&old.ended("ahead", 60).await, [2]).await;
    let (new, _) = old.replaced(&files, Duration::ZERO).await;
    sleep(60 * MINUTE).await;
    new.ingest(0, 3, "a").await;
    let refusal = new.nodes[0].submit("test", forecast_job()).await.map(drop).unwrap_err();
    assert!(refusal.message.contains("may have had an output already"), "{refusal}");

    let confirm = RestoreStep::Confirm(xorcast_backup::Confirmation::JobsAhead(1_800), Stamp::default());
    new.leader().restore_step("ops", confirm).await.unwrap();
    assert_eq!(new.nodes[0].submit("test", forecast_job()).await.map(drop).unwrap_err().message, refusal.message);
    new.ingest(0, 4, "a").await;
    let later = Submit { job_id: "later".into(), windows: vec![window(4).to_string()], ..forecast_job() };
    new.nodes[0].submit("test", later).await.unwrap();
}

fn forecast_job() -> Submit {
    let windows = vec![window(3).to_string()];
    Submit { job_id: "ahead".into(), sql: "sort t".into(), windows, provisional: true, ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn a_restored_lookup_table_is_neither_read_as_final_nor_merged_into() {
    let (old, files, file) = (Site::in_service().await, Files::default(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, xorcast_toy::file(&[(1, 1)])).unwrap();
    let delivery = xorcast_node::Delivery { name: "a".into(), path: file.path().into(), content: None };
    old.nodes[0].create_table("test", "names lookup".into()).await.unwrap();
    old.nodes[0].ingest("test", "names", None, vec![delivery.clone()]).await.unwrap();
    take(&files, &old.operator(Duration::ZERO), WITH_INPUT).await.unwrap();
    let (new, _) = old.replaced_unconfirmed(&files, Duration::ZERO).await;
    let unconfirmed = new.nodes[0].unconfirmed_tables().await.unwrap();
    assert_eq!(Vec::from_iter(unconfirmed.into_iter().map(|it| it.table)), ["names", "t"]);
    let refusal = new.nodes[0].merge("test", "names", "key".into(), vec![delivery.into()]).await.unwrap_err();
    assert!(refusal.message.contains("confirm --table names"), "{refusal}");
    let gaps = new.state().await.gaps(&["names".into(), "latest.s".into()].into(), &[window(-1)].into());
    assert!(gaps.doubted_tables.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_program_that_does_not_know_the_cluster_version_gets_no_snapshot() {
    let site = Site::empty(Grid::uniform(1, 3), Instant::now()).await;
    let version = site.leader().backup_terms().await.unwrap().cluster_version;
    assert!(site.leader().backup_snapshot("ops", version - 1).await.unwrap_err().message.contains("too old"));
    site.leader().backup_snapshot("ops", version).await.unwrap();
}
