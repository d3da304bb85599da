//! When a window runs again, and what its revision stores.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::{Grid, NodeId, OutputPart};
use xorcast_toy::Row;

use crate::site::*;
use crate::{ingest, output};

const S: u8 = 3;

struct Revised {
    site: Site,
    rows: Vec<Row>,
    results: u32,
}

impl Revised {
    async fn start() -> Self {
        let site = Site::start(Grid::uniform(2, 7), S, |_| 0).await;
        site.set("s", "group t", 0, None).await;
        Self { site, rows: Vec::new(), results: 0 }
    }

    /// Gives the ID of the result that has these keys too.
    async fn add(&mut self, keys: impl IntoIterator<Item = u32>) -> String {
        let rows = Vec::from_iter(keys.into_iter().map(|key| (key, u64::from(key + self.results))));
        self.results += 1;
        ingest(&self.site.nodes[0], window(0), &self.results.to_string(), &rows).await.unwrap();
        self.rows.extend(rows);
        let revision = if self.results == 1 { String::new() } else { format!(".{}", self.results) };
        let id = self.site.job(0, &revision, 60).await.job_id;
        assert!(output(&self.site.nodes[0], &id, 0).await == xorcast_toy::reference("group", &self.rows));
        id
    }

    async fn parts(&self, id: &str) -> Vec<OutputPart> {
        let job = self.site.nodes[0].catalog.job(id.into(), Instant::now() + Duration::from_secs(30)).await;
        job.unwrap().unwrap().output().unwrap().parts.clone()
    }

    /// Stops s keepers of the part, but not the leader or the box that the tests use.
    fn stop_keepers(&self, part: &OutputPart) -> BTreeSet<NodeId> {
        let leader = self.site.nodes[0].catalog.leader().borrow().unwrap();
        let keepers = part.object.placement.keepers.iter().map(|keeper| keeper.node);
        let stopped: BTreeSet<_> = keepers.filter(|&node| node != leader && node.0 != 0).take(S.into()).collect();
        stopped.iter().for_each(|node| self.site.nodes[usize::from(node.0)].shut_down());
        stopped
    }
}

fn live_copies(part: &OutputPart, stopped: &BTreeSet<NodeId>) -> usize {
    part.object.placement.keepers.iter().filter(|keeper| !stopped.contains(&keeper.node)).count()
}

#[tokio::test(start_paused = true)]
async fn a_revision_stores_only_what_has_changed_and_repair_mends_all_its_parts() {
    let mut revised = Revised::start().await;
    let first = revised.add((0..40_000).map(|key| 2 * key)).await;
    let whole = revised.parts(&first).await.remove(0).object;
    // One line changes, and one is new.
    let second = revised.add([20_000, 60_001]).await;
    let third = revised.add([40_001]).await;
    let parts = revised.parts(&third).await;
    let new_bytes: u64 = parts.iter().filter(|part| part.object.id != whole.id).map(|part| part.object.bytes).sum();
    assert!(new_bytes > 0 && new_bytes < whole.bytes / 5, "{new_bytes} of {}", whole.bytes);
    assert_eq!(BTreeSet::from_iter(parts.iter().map(|part| part.object.id)).len(), 3);
    let file = xorcast_toy::reference("group", &revised.rows);
    assert!(output(&revised.site.nodes[5], &third, 500_001).await == file[500_001..]);

    let stopped = revised.stop_keepers(&parts[0]);
    sleep(Duration::from_secs(200)).await;
    for id in [first, second, third] {
        assert!(revised.parts(&id).await.iter().all(|part| live_copies(part, &stopped) > S.into()), "{id}");
    }
}

#[tokio::test(start_paused = true)]
async fn parts_that_have_silently_lost_their_copies_get_new_ones_before_the_commit() {
    let mut revised = Revised::start().await;
    let first = revised.add(0..40_000).await;
    let whole = revised.parts(&first).await.remove(0).object;
    let lost = BTreeSet::from_iter(whole.placement.keepers.iter().skip(1).map(|keeper| keeper.node));
    for node in &lost {
        let vault = &revised.site.nodes[usize::from(node.0)].vault;
        vault.sweep(|pack| pack.id != whole.id, Duration::ZERO, async |_| vec![whole.id]).await;
    }
    let second = revised.add([20_000]).await;
    let parts = revised.parts(&second).await;
    assert!(parts.iter().any(|part| part.object.whole().digest == whole.digest));
    for OutputPart { object, .. } in parts {
        let has_copy = |node: NodeId| revised.site.nodes[usize::from(node.0)].vault.has(object.id);
        assert!(object.placement.keepers.iter().filter(|keeper| has_copy(keeper.node)).count() > S.into());
    }
}

#[tokio::test(start_paused = true)]
async fn first_final_results_do_not_wait_for_the_share_of_reruns() {
    let site = Site::small().await;
    for index in -14..0 {
        site.deliver(0..4, index).await;
    }
    site.schedule(-14).await;
    site.job(-14, "", 60).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(4)));
    for index in -14..0 {
        site.deliver(4..5, index).await;
    }
    sleep(Duration::from_secs(400)).await;
    let jobs = site.nodes[0].jobs(None, 100).await.unwrap();
    let finals = Vec::from_iter(jobs.iter().filter(|job| !job.provisional && job.ended_unix_ms.is_some()));
    let busy_ms: i64 = finals.iter().map(|job| job.ended_unix_ms.unwrap() - job.submitted_unix_ms).sum();
    assert!(finals.len() == 14 && busy_ms > 150_000, "{} in {busy_ms} ms, and the share is 90 s", finals.len());
}

#[tokio::test(start_paused = true)]
async fn a_window_without_a_result_goes_before_the_final_results_of_others() {
    let site = Site::small().await;
    for index in -6..0 {
        site.deliver(0..4, index).await;
    }
    site.schedule(-5).await;
    site.job(-5, "", 60).await;
    site.nodes[0].remove_schedule("test", "s".into()).await.unwrap();
    for index in -5..-2 {
        site.deliver(4..5, index).await;
    }
    site.until_after_close(60_000).await;
    site.schedule(-6).await;
    let first = site.job(-6, "", 60).await;
    for index in -5..-2 {
        let last = site.job(index, ".2", 60).await;
        assert!(!last.provisional && last.position > first.position, "window {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rerun_is_not_charged_for_an_outage() {
    let site = Site::small().await;
    let correct = async |index| {
        site.vouch(0, index, &[(7, 1)]).await;
        ingest(&site.nodes[0], window(index), "late", &[(7, 1)]).await.unwrap();
    };
    for index in -5..0 {
        site.deliver(0..5, index).await;
    }
    site.schedule(-5).await;
    site.job(-5, "", 60).await;
    site.until_after_close(60_000).await;
    site.cpus.iter().for_each(|cpu| cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(1)));
    correct(-5).await;
    sleep(Duration::from_millis(500)).await;
    (0..5).for_each(|node| site.network.cut(NodeId(node)));
    sleep(Duration::from_secs(200)).await;
    (0..5).for_each(|node| site.network.heal(NodeId(node)));
    sleep(Duration::from_secs(30)).await;
    let held_up = site.job(-5, ".2", 60).await;
    assert!(held_up.ended_unix_ms.unwrap() - held_up.submitted_unix_ms > 200_000, "{held_up:?}");
    correct(-4).await;
    assert!(!site.job(-4, ".2", 20).await.provisional);
}
