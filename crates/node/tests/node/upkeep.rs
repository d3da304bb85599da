//! Boxes look after their data by themselves.

mod far;
mod lookups;
mod losses;
mod manifests;
mod pacing;
mod slow_files;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{
    Applied, Command, Delivery, Error, File, Intake, JobOptions, Refusal, Route, Source, Submission, input,
};
use xorcast_model::{Design, Digest, Grid, NodeId, Object, SegmentId, Window};
use xorcast_net::Class;
use xorcast_net::sim::Network;
use xorcast_node::api::Submit;
use xorcast_node::monitor::Redundancy;
use xorcast_node::{LogConfig, Node, Parts};
use xorcast_store::MemoryDisk;
use xorcast_vault::{Purpose, margin};

use crate::parts;

const S: u8 = 2;
const WINDOW: Window = Window { start_unix_s: 0 };
const MINUTE: Duration = Duration::from_secs(60);

struct Cluster {
    network: Network,
    disks: Vec<MemoryDisk>,
    nodes: Vec<Node>,
    boots: u64,
    s: u8,
    unsealed_files_max: usize,
}

impl Cluster {
    /// Two segments of five, so input has k = 2 and a margin of 3.
    async fn start() -> Self {
        Self::of(2, 5, S).await
    }

    async fn of(segments: u16, boxes: u16, s: u8) -> Self {
        Self::on(Network::new(Grid::uniform(segments, boxes), 0), s).await
    }

    async fn on(network: Network, s: u8) -> Self {
        Self::with_unsealed_files(network, s, LogConfig::new(0, 0).unsealed_files_max).await
    }

    async fn with_unsealed_files(network: Network, s: u8, unsealed_files_max: usize) -> Self {
        let boxes = network.grid().members.len();
        let disks = (0..boxes as u64).map(MemoryDisk::new).collect();
        let mut cluster = Self { network, disks, nodes: Vec::new(), boots: 0, s, unsealed_files_max };
        for node in 0..boxes {
            let node = cluster.boot(node).await;
            cluster.nodes.push(node);
        }
        cluster.nodes[0].found(None).await.unwrap();
        sleep(MINUTE).await;
        cluster.nodes[0].create_table("test", "t".into()).await.unwrap();
        cluster
    }

    async fn boot(&mut self, node: usize) -> Node {
        self.boots += 1;
        let (disk, log) = (self.disks[node].mount(), LogConfig::new(self.s.into(), self.boots));
        let log = LogConfig { unsealed_files_max: self.unsealed_files_max, seal_after: 2 * MINUTE, ..log };
        Node::start(Parts { disk, log, ..parts(&self.network, NodeId(node as u16), self.s) }).await.unwrap()
    }

    fn kill(&self, node: usize) {
        self.nodes[node].shut_down();
        self.network.detach(NodeId(node as u16));
        self.disks[node].crash();
    }

    async fn restart(&mut self, node: usize) {
        self.kill(node);
        self.nodes[node] = self.boot(node).await;
    }

    async fn put(&self, purpose: Purpose) -> Object {
        self.nodes[0].vault.put(chunks(), purpose).await.unwrap()
    }

    async fn list(&self, name: &str, object: &Object) -> Result<Applied, Error> {
        self.list_in("t", NodeId(0), name, object).await
    }

    async fn list_in(&self, table: &str, node: NodeId, name: &str, object: &Object) -> Result<Applied, Error> {
        let (catalog, content) = (&self.nodes[0].catalog, Digest::of(name.as_bytes()));
        let file =
            File { node, segment: SegmentId(0), name: name.into(), content, rows: 1, objects: vec![object.clone()] };
        let intake = Intake::Deliver(self.push_of(file).await);
        catalog.propose(input::Command::Intake { table: table.into(), intake }.into(), Instant::now() + MINUTE).await
    }

    async fn push_of(&self, file: File) -> Delivery {
        let plain = Delivery::new(
            Source::new(file.node, Source::INGEST),
            file.node,
            Route::Pushed,
            [file.content, file.content],
            WINDOW,
            self.position().await,
        );
        Delivery { parts: vec![(WINDOW, file)], ..plain }
    }

    async fn position(&self) -> u64 {
        self.nodes[0].catalog.position(Instant::now() + MINUTE).await.unwrap()
    }

    /// The first command dates the input.
    async fn expire(&self) {
        for agreed_unix_ms in [1 << 41, 1 << 42] {
            let (spared, spared_versions) = Default::default();
            let age = input::Command::Age { agreed_unix_ms, default_retention_s: Some(1), spared, spared_versions };
            self.nodes[0].catalog.propose(age.into(), Instant::now() + MINUTE).await.unwrap();
        }
    }

    async fn add_file(&self) -> Object {
        let object = self.put(Purpose::Input { window: WINDOW }).await;
        self.list("a", &object).await.unwrap();
        object
    }

    async fn listed(&self) -> Object {
        let source = Source::new(NodeId(0), Source::INGEST);
        let file = self.nodes[0].catalog.file("t".into(), WINDOW, source, "a".into(), Instant::now() + MINUTE);
        file.await.unwrap().unwrap().objects.remove(0)
    }

    async fn reimage(&mut self, node: usize) {
        self.kill(node);
        self.disks[node].wipe();
        self.restart(node).await;
    }

    /// With a job that never ends, because its only file was never stored.
    async fn keep_busy(&self) {
        let mut object = self.put(Purpose::Input { window: WINDOW }).await;
        object.id.0 += 1;
        self.list("never stored", &object).await.unwrap();
        let options = JobOptions { deadline_ms: 1 << 40, ..Default::default() };
        let (windows, tables) = ([WINDOW].into(), ["t".into()].into());
        let job =
            Submission { id: "busy".into(), sql: "group t".into(), windows, tables, options, ..Default::default() };
        self.nodes[0].catalog.propose(Command::Submit(job), Instant::now() + MINUTE).await.unwrap();
    }

    async fn redundancy(&self) -> Redundancy {
        self.nodes[0].redundancy().await.unwrap()
    }

    fn leader(&self) -> usize {
        self.nodes[0].catalog.status().leader.unwrap().0.into()
    }

    async fn metric(&self, name: &str) -> String {
        let page = self.nodes[self.leader()].metrics().await.unwrap();
        page.lines().find_map(|line| line.strip_prefix(&format!("xorcast_{name} "))).unwrap().into()
    }

    fn packs(&self) -> usize {
        self.nodes.iter().map(|node| node.vault.packs().len()).sum()
    }
}

fn chunks() -> Vec<Bytes> {
    (0..20).map(|i| vec![i; 1000].into()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_wiped_box_is_refilled_within_a_minute() {
    let mut cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    for node in 1..5 {
        cluster.disks[node].wipe();
        cluster.restart(node).await;
        assert!(!cluster.nodes[node].vault.has(object.id));
        sleep(MINUTE).await;
        assert!(cluster.nodes[node].vault.scrub(object.id).await, "box {node}");
    }
    assert_eq!(cluster.listed().await, object);
}

#[tokio::test(start_paused = true)]
async fn boxes_that_stay_away_are_made_up_for_but_not_those_that_reboot() {
    let mut cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    sleep(MINUTE).await;
    cluster.restart(1).await;
    sleep(5 * MINUTE).await;
    assert_eq!((cluster.listed().await, cluster.packs()), (object, 5));

    cluster.kill(1);
    sleep(4 * MINUTE).await;
    let restored = cluster.listed().await;
    assert!(margin(&restored, |node| [1, 2].contains(&node.0)) >= S.into());
    [3, 4].into_iter().for_each(|node| cluster.kill(node));
    assert_eq!(cluster.nodes[0].vault.fetch_all(Class::Repair, &restored).await.unwrap(), chunks());
}

#[tokio::test(start_paused = true)]
async fn rot_is_found_by_the_scrub_and_mended_with_no_other_cause() {
    let cluster = Cluster::start().await;
    let object = cluster.add_file().await;
    let pack = format!("packs/{:016x}", object.id.0);
    let on_disk = async || cluster.disks[3].mount().read(&pack).await.unwrap();
    let sound = on_disk().await;
    assert!(cluster.disks[3].corrupt(&pack, Some(5000)));
    assert_ne!(on_disk().await, sound);
    sleep(11 * MINUTE).await;
    assert_eq!(on_disk().await, sound);
    assert!(cluster.nodes[3].vault.scrub(object.id).await);
}

#[tokio::test(start_paused = true)]
async fn packs_that_could_not_be_read_for_a_while_count_again() {
    let cluster = Cluster::of(1, 5, S).await;
    let object = cluster.add_file().await;
    let (pack, mut sound) = (format!("packs/{:016x}", object.id.0), Vec::new());
    for (node, disk) in cluster.nodes.iter().zip(&cluster.disks) {
        sound.push(disk.mount().read(&pack).await.unwrap());
        assert!(disk.corrupt(&pack, Some(1)) && !node.vault.scrub(object.id).await);
    }
    assert_eq!(cluster.redundancy().await.lost, 1);
    // The first scrub passes, and the failed repair is put off for longer and longer.
    sleep(25 * MINUTE).await;
    for (disk, bytes) in cluster.disks.iter().zip(sound) {
        disk.mount().put(&pack, bytes).await.unwrap();
    }
    sleep(MINUTE).await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
    assert!(cluster.nodes.iter().all(|node| node.vault.has(object.id)));
}

#[tokio::test(start_paused = true)]
async fn orphans_go_and_can_never_be_listed_afterwards() {
    let cluster = Cluster::start().await;
    let listed = cluster.add_file().await;
    let orphan = cluster.put(Purpose::Input { window: WINDOW }).await;
    cluster.put(Purpose::Intermediate { job: Digest::of(b"a job that has ended") }).await;
    assert_eq!(cluster.packs(), 15);
    sleep(MINUTE).await;
    assert_eq!(cluster.packs(), 10);
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 5);
    assert!(matches!(cluster.list("late", &orphan).await, Err(Error::Refused(Refusal::Swept))));
    assert_eq!(cluster.nodes[9].vault.fetch_all(Class::Repair, &listed).await.unwrap(), chunks());

    cluster.expire().await;
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_make_the_log_remember_expired_objects() {
    let mut cluster = Cluster::start().await;
    let listed = cluster.add_file().await;
    sleep(16 * MINUTE).await;
    cluster.expire().await;
    cluster.restart(3).await;
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.packs(), 0);

    // The log would refuse a condemned object.
    cluster.nodes[0].create_table("test", "u".into()).await.unwrap();
    assert!(matches!(cluster.list_in("u", NodeId(0), "a", &listed).await, Ok(Applied::Delivered(it)) if it.is_new));
}

#[tokio::test(start_paused = true)]
async fn a_long_job_does_not_keep_expired_input_on_the_disks() {
    let cluster = Cluster::start().await;
    cluster.keep_busy().await;
    cluster.nodes[0].create_table("test", "u".into()).await.unwrap();
    let object = cluster.put(Purpose::Input { window: WINDOW }).await;
    cluster.list_in("u", NodeId(0), "a", &object).await.unwrap();
    sleep(31 * MINUTE).await;
    cluster.expire().await;
    sleep(31 * MINUTE).await;
    assert_eq!(cluster.metric("jobs_running").await, "1");
    assert!(!cluster.nodes.iter().any(|node| node.vault.has(object.id)));
}

#[tokio::test(start_paused = true)]
async fn a_shared_object_is_surveyed_whole_and_not_by_its_excerpt() {
    let cluster = Cluster::of(1, 8, 1).await;
    let (chunks, design) = (Vec::from_iter((0..80).map(|i| vec![i; 100].into())), Some(Design::Subsets { r: 4 }));
    let whole = cluster.nodes[0].vault.put_by(chunks, Purpose::Input { window: WINDOW }, design, None, false);
    let whole = whole.await.unwrap();
    let left = |object: &Object| margin(object, |node| node.0 >= 5);
    assert!(left(&whole) < 1);
    let excerpt = (0..80).map(|chunk| whole.excerpt(chunk, 1, 100)).find(|it| left(it) >= 1).unwrap();
    cluster.list("a", &excerpt).await.unwrap();
    (5..8).for_each(|node| cluster.kill(node));
    sleep(10 * SECOND).await;
    assert_eq!(cluster.redundancy().await.exposed, 1);
}

const SECOND: Duration = Duration::from_secs(1);

async fn commit_job(cluster: &Cluster) -> Vec<u8> {
    let rows: Vec<_> = (0..2000).map(|i| (i % 100, i.into())).collect();
    crate::ingest(&cluster.nodes[0], WINDOW, "rows", &rows).await.unwrap();
    let (job_id, sql, windows) = ("j".into(), "sort t".into(), vec![WINDOW.to_string()]);
    cluster.nodes[0].submit("test", Submit { job_id, sql, windows, ..Submit::default() }).await.unwrap();
    cluster.nodes[0].job("j", 10 * MINUTE).await.unwrap();
    xorcast_toy::reference("sort", &rows)
}

#[tokio::test(start_paused = true)]
async fn boxes_that_are_reimaged_one_by_one_on_a_green_report_lose_nothing() {
    let mut cluster = Cluster::start().await;
    let expected = commit_job(&cluster).await;
    let mut red_reports = 0;
    for node in (0..10).chain(0..10) {
        cluster.reimage(node).await;
        let deadline = Instant::now() + 10 * SECOND;
        while !matches!(cluster.nodes[node].redundancy().await, Ok(Redundancy { exposed: 0, voters_away: 0, .. })) {
            assert!(Instant::now() < deadline, "box {node}");
            red_reports += 1;
            sleep(SECOND / 10).await;
        }
    }
    assert!(red_reports > 0);
    assert_eq!(crate::output(&cluster.nodes[0], "j", 0).await, expected);
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_read_is_named_and_is_lost_only_if_no_silent_box_may_have_it() {
    let mut cluster = Cluster::of(2, 5, 1).await;
    let object = cluster.add_file().await;
    sleep(MINUTE).await;
    assert_eq!(cluster.metric("copies_confirmed").await, "1");
    let names = ["file \"a\" of table t, window 1970-01-01T00:00Z, from n000"];
    let remove = async |cluster: &Cluster, node: usize| {
        assert!(cluster.disks[node].corrupt(&format!("packs/{:016x}", object.id.0), None));
        assert!(!cluster.nodes[node].vault.scrub(object.id).await);
    };
    cluster.kill(4);
    for node in 0..2 {
        remove(&cluster, node).await;
    }
    let found = cluster.redundancy().await;
    assert_eq!((found.exposed, found.lost, found.silent_boxes), (1, 0, vec!["n004".into()]));
    assert_eq!(found.unreadable_names, names);

    for node in 0..5 {
        cluster.disks[node].mount().remove(&format!("packs/{:016x}", object.id.0)).await.unwrap();
    }
    for node in (0..5).rev() {
        cluster.restart(node).await;
    }
    sleep(MINUTE).await;
    let found = cluster.redundancy().await;
    assert_eq!((found.exposed, found.unreadable, found.lost_names), (1, 0, names.map(String::from).into()));
    assert_eq!([cluster.metric("copies_confirmed").await, cluster.metric("objects_lost").await], ["0", "1"]);
}

#[tokio::test(start_paused = true)]
async fn the_last_copies_do_not_wait_for_jobs() {
    let mut cluster = Cluster::start().await;
    cluster.keep_busy().await;
    let mut objects = Vec::new();
    for name in 0..20 {
        objects.push(cluster.put(Purpose::Input { window: WINDOW }).await);
        cluster.list(&name.to_string(), &objects[name]).await.unwrap();
    }
    cluster.reimage(1).await;
    cluster.reimage(2).await;
    sleep(15 * SECOND).await;
    assert_eq!(cluster.metric("jobs_running").await, "1");
    assert!(objects.iter().all(|object| [1, 2].iter().all(|&node| cluster.nodes[node].vault.has(object.id))));
}

#[tokio::test(start_paused = true)]
async fn elections_put_off_no_repair() {
    let cluster = Cluster::start().await;
    cluster.add_file().await;
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    for _ in 0..8 {
        sleep(20 * SECOND).await;
        cluster.nodes[cluster.leader()].catalog.lead().await.step_down().await;
    }
    assert!(margin(&cluster.listed().await, |node| [1, 2].contains(&node.0)) >= S.into());
}

#[tokio::test(start_paused = true)]
async fn an_object_that_lost_copies_on_its_way_to_the_log_is_not_taken_on_trust() {
    let mut cluster = Cluster::start().await;
    cluster.add_file().await;
    let late = cluster.put(Purpose::Input { window: WINDOW }).await;
    cluster.reimage(1).await;
    cluster.reimage(2).await;
    sleep(MINUTE).await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
    cluster.list("late", &late).await.unwrap();
    let found = cluster.redundancy().await;
    assert_eq!((found.objects, found.exposed, found.margin), (2, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_box_on_an_old_disk_is_refilled() {
    let mut cluster = Cluster::start().await;
    let old = cluster.disks[3].snapshot();
    let object = cluster.add_file().await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
    cluster.kill(3);
    cluster.disks[3].roll_back(&old);
    cluster.restart(3).await;
    sleep(MINUTE).await;
    assert!(cluster.nodes[3].vault.scrub(object.id).await);
}

#[tokio::test(start_paused = true)]
async fn input_with_most_of_its_margin_is_reported_at_once_and_rewritten_only_after_a_while() {
    let cluster = Cluster::of(1, 12, 5).await;
    let object = cluster.add_file().await;
    let away = 12 - (margin(&object, |_| false) as usize - 3)..12;
    away.clone().for_each(|node| cluster.kill(node));
    sleep(10 * MINUTE).await;
    let found = cluster.redundancy().await;
    assert_eq!((found.exposed, found.margin, cluster.listed().await), (1, 3, object));
    sleep(6 * MINUTE).await;
    assert_eq!([cluster.metric("copies_confirmed").await, cluster.metric("copies_margin").await], ["1", "5"]);
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_lost_before_the_commit_are_made_up_for_before_it() {
    // With every box a victim, nothing is left of a part, and the job must make it again.
    for victims in [2, 10] {
        let cluster = Cluster::start().await;
        cluster.disks.iter().for_each(|disk| disk.set_sync_latency(SECOND / 100));
        let ruin_first_output = async {
            let mut ruined = BTreeSet::new();
            let mut first = None;
            while cluster.nodes[0].job("j", Duration::ZERO).await.is_err() {
                sleep(SECOND / 1000).await;
            }
            let input: BTreeSet<_> = cluster.nodes.iter().flat_map(|it| it.vault.packs()).map(|it| it.id).collect();
            loop {
                for (node, disk) in cluster.nodes.iter().zip(&cluster.disks) {
                    for pack in node.vault.packs().iter().filter(|it| it.job.is_none() && !input.contains(&it.id)) {
                        if *first.get_or_insert(pack.id) == pack.id
                            && ruined.len() < victims
                            && ruined.insert(node.link.id())
                        {
                            assert!(disk.corrupt(&format!("packs/{:016x}", pack.id.0), Some(15)));
                        }
                    }
                }
                sleep(SECOND / 1000).await;
            }
        };
        let expected = tokio::select! { biased;
            expected = commit_job(&cluster) => expected,
            never = ruin_first_output => never,
        };
        let job = cluster.nodes[0].catalog.job("j".into(), Instant::now() + MINUTE).await.unwrap().unwrap();
        for part in &job.output().unwrap().parts {
            let copies = join_all(cluster.nodes.iter().map(|node| node.vault.scrub(part.object.id))).await;
            let listed = part.object.placement.keepers.iter().filter(|it| copies[usize::from(it.node.0)]);
            assert!(listed.count() > S.into());
        }
        assert_eq!(crate::output(&cluster.nodes[0], "j", 0).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_survey_does_not_pass_for_one_of_a_grid_that_a_box_has_left() {
    let cluster = Cluster::of(1, 5, 1).await;
    let found = cluster.redundancy().await;
    assert!(found.is_about(&Grid::uniform(1, 5)) && !found.is_about(&Grid::uniform(1, 4)));
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_cannot_write_is_not_ready() {
    let cluster = Cluster::of(2, 5, 1).await;
    let is_follower = |node: &Node| node.catalog.status().role == xorcast_catalog::Role::Follower;
    let voter = cluster.nodes.iter().position(is_follower).unwrap();
    cluster.nodes[voter].ready().await.unwrap();
    cluster.disks[voter].set_capacity(Some(0));
    cluster.nodes[cluster.leader()].create_table("test", "u".into()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.nodes[voter].ready().await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_object_that_two_files_share_counts_once() {
    let cluster = Cluster::of(1, 3, 1).await;
    let object = cluster.add_file().await;
    cluster.list_in("t", NodeId(1), "b", &object).await.unwrap();
    for disk in &cluster.disks {
        let packs = disk.files().into_iter().filter(|file| file.name.starts_with("packs/"));
        packs.for_each(|pack| assert!(disk.corrupt(&pack.name, None)));
    }
    join_all(cluster.nodes.iter().map(|node| node.vault.scrub(object.id))).await;
    let found = cluster.redundancy().await;
    assert_eq!((found.objects, found.exposed, found.lost, found.lost_names.len()), (1, 1, 1, 2));
}

#[tokio::test(start_paused = true)]
async fn repair_goes_by_a_lowered_s_that_no_box_has_restarted_with() {
    let cluster = Cluster::of(1, 7, 3).await;
    let mut object = cluster.put(Purpose::Output).await;
    // As after revocations: one copy is left, and only three boxes can store, where the running s needs four.
    object.placement.keepers.truncate(1);
    let keeper = usize::from(object.placement.keepers[0].node.0);
    for disk in (0..7).filter(|&node| node != keeper).take(4).map(|node| &cluster.disks[node]) {
        disk.mount().remove(&format!("packs/{:016x}", object.id.0)).await.unwrap();
        // Only the log may use that.
        disk.set_capacity(Some(8 << 20));
    }
    cluster.nodes.iter().for_each(|node| node.note_configured_s(1));
    cluster.list("a", &object).await.unwrap();
    sleep(5 * MINUTE).await;
    assert_eq!(cluster.redundancy().await.exposed, 0);
}
