//! A grid of real boxes, with UDP, TLS and a file of credentials each, on addresses of the loopback network.

mod changes;
mod drains;
mod equal_files;
mod returns;
mod revoked_feeders;
mod settings;
mod streams;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};

use crate::harness::{SUBMIT, Site, WINDOW, entries, eventually};

const SUMS: &str = "k,v\nx,4\ny,2\n";

struct Grid {
    site: Site,
    network: String,
    running: BTreeMap<usize, Child>,
}

impl Grid {
    /// Boxes `b1`, `b2` and so on, with s = 1.
    fn start_empty(boxes: usize) -> Self {
        Self::surviving(1, boxes)
    }

    fn surviving(s: u8, boxes: usize) -> Self {
        Self::on_segments(s, &vec![0; boxes])
    }

    /// With the segment of each box.
    fn on_segments(s: u8, segments: &[u16]) -> Self {
        let boxes = segments.len();
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random_range(1..255));
        let mut grid = Self { site: Site::new(), network, running: BTreeMap::new() };
        grid.write_inventory_on((1..).zip(segments.iter().copied()));
        grid.site.ok(&format!("cluster init --cluster c --inventory inventory.csv -s {s}"));
        (1..=boxes).for_each(|index| grid.install(index));
        eventually("the boxes say that they wait to be founded", || {
            let status = grid.site.command("status --cluster c").output().unwrap().stdout;
            String::from_utf8(status).unwrap().contains("cluster found")
        });
        grid.site.ok("cluster found --cluster c");
        grid.wait_until_well();
        grid
    }

    /// With a small table.
    fn start(boxes: usize) -> Self {
        let grid = Self::start_empty(boxes);
        let site = &grid.site;
        site.write("t.sql", "CREATE TABLE t (k VARCHAR NOT NULL, v BIGINT)");
        site.write("a.csv", "k,v\nx,1\ny,2\nx,3\n");
        site.write("sum.sql", "SELECT k, sum(v) AS v FROM t GROUP BY k ORDER BY k");
        site.ok("table create --cluster c --schema t.sql");
        site.ok(&format!("ingest --cluster c --node b1 --table t --window {WINDOW} a.csv"));
        grid
    }

    fn write_inventory(&self, boxes: impl IntoIterator<Item = usize>) {
        self.write_inventory_on(boxes.into_iter().map(|index| (index, 0)));
    }

    /// The segments' numbers, and so their multicast groups, differ from those of other tests.
    fn write_inventory_on(&self, boxes: impl IntoIterator<Item = (usize, u16)>) {
        let first = self.network.split('.').skip(1).fold(0, |sum, part| sum * 256 + part.parse::<u16>().unwrap());
        let row = |(index, segment)| format!("b{index},{}.{index},{},200\n", self.network, first + segment);
        self.site.write(
            "inventory.csv",
            &format!("name,address,segment,mbps\n{}", String::from_iter(boxes.into_iter().map(row))),
        );
    }

    fn install(&mut self, index: usize) {
        self.site.write(&format!("b{index}/box.toml"), &self.site.read(&format!("c/boxes/b{index}.toml")));
        self.run(index);
    }

    fn run(&mut self, index: usize) {
        self.run_by(self.site.command(""), index);
    }

    fn run_by(&mut self, mut node: Command, index: usize) {
        fs::create_dir_all(self.site.path("c/logs")).unwrap();
        let log = File::options().append(true).create(true).open(self.site.path(&format!("c/logs/b{index}.log")));
        node.args(format!("node --config b{index}/box.toml --threads 1 --json-logs").split(' '));
        self.running.insert(index, node.env("XORCAST_LOG", "warn,xorcast=debug").stderr(log.unwrap()).spawn().unwrap());
    }

    fn stop(&mut self, index: usize) {
        let mut child = self.running.remove(&index).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    fn wait_until_well(&self) {
        eventually("all boxes hear each other and have a leader", || {
            let report = String::from_utf8(self.site.command("doctor --cluster c").output().unwrap().stdout).unwrap();
            ["reachability", "leader", "credentials"].iter().all(|check| report.contains(&format!("ok    {check}")))
        });
    }

    fn copy(&self, to: &str, files: &[&str]) {
        files.iter().for_each(|name| self.site.write(&format!("{to}/{name}"), &self.site.read(&format!("c/{name}"))));
    }

    fn assert_computes(&self, id: &str) {
        self.site.ok(&format!("{SUBMIT} --job-id {id} --sql sum.sql --output out.csv"));
        assert_eq!(self.site.read("out.csv"), SUMS);
    }

    /// Sends a roster to a box, and gives the answer.
    fn push(&self, index: usize, roster: Vec<u8>) -> String {
        let client = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true).build().unwrap();
        let push = async {
            client.put(format!("https://{}.{index}:7300/roster", self.network)).body(roster).send().await?.text().await
        };
        tokio::runtime::Runtime::new().unwrap().block_on(push).unwrap()
    }

    fn field(&self, file: &str, name: &str) -> String {
        self.site.read(file).parse::<toml::Table>().unwrap()[name].as_str().unwrap().to_owned()
    }
}

impl Drop for Grid {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
    }
}

#[test]
fn a_revoked_box_and_all_that_it_knew_are_shut_out() {
    let mut grid = Grid::start(6);
    grid.copy("backup", &["authority.toml", "grid.toml"]);
    grid.copy("old-client", &["cluster.json", "api.crt", "admin.token"]);
    grid.copy("old-token", &["admin.token"]);
    grid.stop(5);
    assert!(grid.site.ok("cluster revoke --cluster c b1").contains("4 of 5 boxes"));
    grid.assert_computes("after");

    // It learns only that it is out. The box that was away needs no help.
    eventually("b1 stops", || grid.running.get_mut(&1).unwrap().try_wait().unwrap().is_some());
    grid.site.fails("node --config b1/box.toml --data-dir fresh", 2, "b1 has been removed from the grid");
    grid.run(5);
    grid.wait_until_well();

    grid.copy("old-token", &["cluster.json", "api.crt"]);
    grid.site.fails("status --cluster old-token", 2, "valid token");
    let report = grid.site.command("doctor --cluster old-client").output().unwrap().stdout;
    assert!(String::from_utf8(report).unwrap().contains("b2 b3 b4 b5 b6: invalid peer certificate"));

    // Its secret opens no other box's share of the new roster, and neither an old nor an altered roster is taken.
    let stolen = grid
        .site
        .read("c/boxes/b2.toml")
        .replace(&grid.field("b2/box.toml", "secret"), &grid.field("b1/box.toml", "secret"));
    grid.site.write("stolen.toml", &stolen);
    grid.site.fails("node --config stolen.toml", 4, "does not open the roster");
    let [old, mut new] =
        ["b1/box.toml", "c/boxes/b2.toml"].map(|file| hex::decode(grid.field(file, "roster")).unwrap());
    assert_eq!(grid.push(2, old), grid.push(2, new.clone()));
    new[65] += 1;
    assert!(grid.push(2, new).contains("not signed"));

    // Neither an old backup nor an old configuration lets it in again.
    grid.site.fails("cluster apply --cluster backup", 2, "older than the grid");
    grid.site.write("c/grid.toml", &grid.site.read("backup/grid.toml"));
    grid.site.fails("cluster apply --cluster c", 2, "the number of b1 has been used");
    grid.site.ok("cluster rotate --cluster backup");
    assert!(grid.site.ok("status --cluster backup").contains("5 of 5 boxes up"));

    let secrets = [
        grid.field("c/authority.toml", "secret"),
        grid.field("b2/box.toml", "secret"),
        grid.site.read("c/admin.token"),
    ];
    for log in entries(&grid.site.path("c/logs")).into_iter().map(|log| fs::read_to_string(log).unwrap()) {
        assert!(!log.contains("PRIVATE KEY") && secrets.iter().all(|secret| !log.contains(secret.trim())));
        assert!(serde_json::from_str::<serde_json::Value>(log.lines().next().unwrap()).unwrap()["message"].is_string());
    }
    for secret in ["c/authority.toml", "c/boxes/b2.toml", "c/read.token"] {
        assert_eq!(grid.site.path(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn refusals_and_the_audit_log_call_boxes_by_their_names() {
    let Grid { site, .. } = &Grid::start(3);
    site.ok("table start-feeding --cluster c --table t --node b3");
    assert!(site.ok("audit log --cluster c").contains("had b3 start feeding"));
    site.fails(&format!("table withdraw --cluster c --table t --node b3 --window {WINDOW} --file no.csv"), 2, "b3");
}

#[test]
fn a_drained_voter_has_a_successor_even_if_nothing_needs_repair() {
    let mut grid = Grid::start_empty(5);
    grid.site.ok("cluster drain --cluster c b3");
    grid.stop(2);
    grid.site.write("t.sql", "CREATE TABLE t (k VARCHAR)");
    grid.site.ok("table create --cluster c --schema t.sql");
}

#[test]
fn boxes_come_and_go_and_keys_change_while_jobs_run() {
    let mut grid = Grid::start(4);
    grid.write_inventory(2..=5);
    grid.site.fails("cluster apply --cluster c --inventory inventory.csv", 2, "b1 is missing");
    grid.write_inventory(1..=5);
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    grid.install(5);
    grid.wait_until_well();

    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for job in (0..).take_while(|&job| job == 0 || !is_done.load(Ordering::Relaxed)) {
                grid.assert_computes(&format!("j{job}"));
            }
        });
        let changes = ["rotate --keep-clients", "drain b1", "rotate --keep-clients"];
        let outputs = changes.map(|change| grid.site.command(&format!("cluster {change} --cluster c")).output());
        is_done.store(true, Ordering::Relaxed);
        outputs.into_iter().flatten().for_each(|it| assert!(it.status.success(), "{it:?}"));
    });
    // Repair has made up for b1, so the data outlives one more loss, of a box that comes back empty.
    grid.stop(2);
    fs::remove_dir_all(grid.site.path("b2/data")).unwrap();
    grid.assert_computes("last");
    grid.run(2);
    grid.wait_until_well();

    grid.site.fails(&format!("cluster token --cluster c {} --role read", "x".repeat(250)), 2, "up to 200");
    grid.site.ok("cluster token --cluster c forecaster --role read");
    let status = |code| {
        let mut command = grid.site.command("status --cluster c");
        grid.site.write(
            "kept.token",
            &fs::read_to_string(grid.site.path("c/forecaster.token")).unwrap_or_else(|_| grid.site.read("kept.token")),
        );
        assert_eq!(command.env("XORCAST_TOKEN_FILE", "kept.token").output().unwrap().status.code(), Some(code));
    };
    status(0);
    grid.site.ok("cluster token --cluster c forecaster --remove");
    status(2);
}

/// The unit starts a box again after any exit code but 2.
#[test]
fn a_disk_that_cannot_be_written_is_no_reason_to_stay_down() {
    let site = Site::new();
    site.ok("cluster init --cluster c --hosts 127.0.0.1 --nodes-per-segment 3");
    site.write("file", "");
    site.fails("node --config c/grid.toml --name n000 --data-dir file/data", 2, "file/data");
    // No one, not even root, can write there.
    site.fails("node --config c/grid.toml --name n000 --data-dir /proc/xorcast", 4, "/proc/xorcast");
}

#[test]
fn a_local_cluster_computes_with_delay_and_slow_syncs() {
    let site = Site::with_readings(2, 3, 20_000);
    site.fails("cluster up --cluster c --fsync-ms 100-10", 2, "such as 300");
    site.fails("cluster up --cluster c --delay-ms 1100", 2, "0..=500");
    site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 3 --delay-ms 30 --fsync-ms 10-100");
    let config = site.read("c/grid.toml").parse::<toml::Table>().unwrap();
    assert_eq!(config["node"]["fsync_ms"].to_string(), "[10, 100]");
    assert_eq!(site.read("c/grid.toml").matches("round_trip_ms = 30").count(), 2);
    site.ingest_readings();
    site.ok(&format!("{SUBMIT} --job-id j --sql job.sql --output out.csv"));
    site.assert_expected("out.csv");
}

#[test]
fn postgres_clients_need_tls_and_a_token_that_still_holds() {
    let grid = Grid::start(3);
    grid.site.ok("cluster token --cluster c dashboard --role analyst");
    let token = grid.site.read("c/dashboard.token");
    let psql = |options: &str| {
        let address = grid.site.node(1)["postgres"].as_str().unwrap().to_owned();
        let mut psql = std::process::Command::new("psql");
        psql.args(["-XAtw", "-c", "SET xorcast.from = '2027-01-05T00:00Z'; SELECT sum(v) FROM t"]);
        psql.arg(format!("postgresql://me@{address}/xorcast?{options}")).current_dir(grid.site.path("c"));
        let output = psql.env("PGPASSWORD", token.trim()).output().expect("this test needs psql");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let verified = "sslmode=verify-full&sslrootcert=api.crt";
    assert_eq!(psql(verified), "SET\n6\n");
    assert!(psql("sslmode=disable").contains("needs TLS"));
    grid.site.ok("cluster token --cluster c dashboard --remove");
    assert!(psql(verified).contains("not a valid token"));
}
