//! Changes of the grid that are cut short, come at a bad time, or are undone.

use std::fs;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair, KeyUsagePurpose};
use serde_json::Value;
use tokio_rustls::rustls::RootCertStore;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};

use super::Grid;
use crate::harness::{Site, WINDOW, eventually};

impl Grid {
    /// Runs a command, which stops when it comes to write `file`.
    fn cut_short(&self, command: &str, file: &str) {
        let (path, text) = (self.site.path(file), self.site.read(file));
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        assert!(!self.site.command(command).output().unwrap().status.success());
        fs::remove_dir(&path).and_then(|()| fs::write(&path, text)).unwrap();
    }

    fn boxes(&self) -> Vec<Value> {
        self.site.ok_json("status --cluster c --json")["boxes"].as_array().unwrap().clone()
    }

    fn names(&self) -> Vec<String> {
        self.boxes().iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
    }
}

#[test]
fn a_drain_that_was_cut_short_is_finished_before_the_next() {
    let grid = Grid::start(6);
    grid.cut_short("cluster drain --cluster c b5", "c/grid.toml");
    assert_eq!(grid.names().len(), 6);
    // It refuses b6 if repair has yet to make up for b5.
    let output = grid.site.command("cluster drain --cluster c b6").output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("Finishing the last change first: drained b5"));
    assert!(grid.site.ok("cluster drain --cluster c b5").contains("have their copies"));
    assert!(grid.site.ok("cluster drain --cluster c b6").contains("have their copies"));
    assert_eq!(grid.names(), ["b1", "b2", "b3", "b4"]);
    grid.assert_computes("after");
}

#[test]
fn apply_finishes_a_revocation_wherever_it_was_cut_short() {
    let grid = Grid::start_empty(6);
    for (node, file) in [("b6", "c/read.token"), ("b5", "c/api.crt")] {
        grid.cut_short(&format!("cluster revoke --cluster c {node}"), file);
        grid.site.ok("cluster apply --cluster c");
        assert!(!grid.names().contains(&node.to_owned()));
    }
}

#[test]
fn a_box_that_returns_under_its_name_has_its_files_but_not_its_old_secret() {
    let mut grid = Grid::start(6);
    let ingest = format!("ingest --cluster c --node b6 --table t --window {WINDOW} b.csv");
    grid.site.write("b.csv", "k,v\nx,5\n");
    grid.site.ok(&ingest);
    grid.stop(6);
    grid.site.ok("cluster revoke --cluster c b6");
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    grid.site.fails("node --config b6/box.toml --data-dir fresh", 2, "b6 has been removed from the grid");
    fs::remove_dir_all(grid.site.path("b6")).unwrap();
    grid.install(6);
    grid.wait_until_well();
    grid.site.ok(&ingest);
    grid.site.ok(&format!("submit --cluster c --window {WINDOW} --job-id j --sql sum.sql --output out.csv"));
    assert_eq!(grid.site.read("out.csv"), "k,v\nx,9\ny,2\n");
}

#[test]
fn drain_goes_by_the_s_that_the_boxes_run_with() {
    let grid = Grid::surviving(2, 5);
    grid.site.write("c/grid.toml", &grid.site.read("c/grid.toml").replace("faults_max = 2", "faults_max = 1"));
    grid.site.ok("cluster apply --cluster c");
    grid.site.fails("cluster drain --cluster c b5", 2, "restart them first");
}

#[test]
fn copies_are_judged_by_a_lowered_s_before_the_leader_restarts() {
    let grid = Grid::surviving(2, 5);
    // With nothing stored, it is the s that the leader asks for.
    let margin = || {
        let client = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true).build().unwrap();
        let ask = client.get(format!("https://{}.1:7300/v1/redundancy", grid.network));
        let ask = ask.bearer_auth(grid.site.read("c/admin.token").trim());
        let text = tokio::runtime::Runtime::new().unwrap().block_on(async { ask.send().await?.text().await });
        serde_json::from_str::<Value>(&text.unwrap()).unwrap()["margin"].take()
    };
    eventually("it asks for 2", || margin() == 2);
    grid.site.write("c/grid.toml", &grid.site.read("c/grid.toml").replace("faults_max = 2", "faults_max = 1"));
    grid.site.ok("cluster apply --cluster c");
    assert_eq!(margin(), 1);
}

#[test]
fn changes_that_are_made_while_no_box_leads_all_reach_the_audit_log() {
    let mut grid = Grid::start_empty(5);
    let voters =
        Vec::from_iter((1..).zip(grid.boxes()).filter(|(_, it)| it["is_voter"] == true).map(|it| it.0).take(2));
    voters.iter().for_each(|&index| grid.stop(index));
    eventually("no box leads", || {
        let status = grid.site.command("status --cluster c --json").output().unwrap().stdout;
        serde_json::from_slice::<Value>(&status).is_ok_and(|status| status["leader"].is_null())
    });
    grid.site.ok("cluster token --cluster c first --role read");
    grid.site.ok("cluster token --cluster c second --role read");
    voters.iter().for_each(|&index| grid.run(index));
    grid.wait_until_well();
    eventually("the last change is noted", || grid.site.ok("audit log --cluster c").contains("made token second"));
    assert!(grid.site.ok("audit log --cluster c").contains("made token first"));
}

#[test]
fn doctor_names_the_boxes_that_its_folder_does_not_list() {
    let grid = Grid::start_empty(3);
    grid.copy("client", &["cluster.json", "api.crt", "admin.token"]);
    grid.write_inventory(1..=4);
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    let report = String::from_utf8(grid.site.command("doctor --cluster client").output().unwrap().stdout).unwrap();
    assert!(report.contains("3 of 4 boxes answered") && report.contains("b4: not in this folder"), "{report}");
}

#[test]
fn a_box_that_reaches_no_other_does_not_serve_on_keys_that_may_be_old() {
    let mut grid = Grid::start_empty(3);
    (1..=3).for_each(|index| grid.stop(index));
    grid.run(1);
    eventually("b1 refuses", || grid.site.doctor().contains("reached no other box"));
    grid.run(2);
    eventually("both answer", || grid.site.doctor().contains("2 of 3 boxes answered"));
}

#[test]
fn a_box_with_a_roster_from_another_copy_of_the_folder_follows_the_change_that_won() {
    let mut grid = Grid::start_empty(4);
    grid.copy("other", &["authority.toml", "grid.toml"]);
    grid.cut_short("cluster token --cluster other rival --role admin", "other/grid.toml");
    // It alone has got that roster, and is away.
    grid.stop(4);
    let rival = hex::decode(grid.field("other/authority.toml", "roster")).unwrap();
    fs::write(grid.site.path("b4/data/b4/roster"), rival).unwrap();
    grid.site.ok("cluster token --cluster c read --remove");
    grid.run(4);
    let won = hex::decode(grid.field("c/authority.toml", "roster")).unwrap();
    eventually("b4 has the roster of the others", || fs::read(grid.site.path("b4/data/b4/roster")).unwrap() == won);
}

#[test]
fn the_certificate_after_a_drain_does_not_fit_the_drained_box_and_the_old_one_fits_the_others() {
    let mut grid = Grid::start_empty(4);
    grid.copy("old", &["cluster.json", "api.crt", "admin.token"]);
    grid.site.ok("cluster drain --cluster c b4");
    grid.copy("before", &["cluster.json", "admin.token"]);
    grid.site.write("before/api.crt", &grid.site.read("old/api.crt"));
    grid.site.ok("table list --cluster before");

    // Its own file starts it again, where no other box can tell it that it has left.
    (1..=4).for_each(|index| grid.stop(index));
    fs::remove_dir_all(grid.site.path("b4/data")).unwrap();
    grid.run(4);
    let report = || String::from_utf8(grid.site.command("doctor --cluster old").output().unwrap().stdout).unwrap();
    eventually("b4 answers", || report().contains("reached no other box"));
    grid.copy("old", &["api.crt"]);
    assert!(report().contains("b4: invalid peer certificate"), "{}", report());
}

#[test]
fn more_new_boxes_than_old_ones_can_be_taken_back_if_they_never_ran() {
    let grid = Grid::start(3);
    grid.write_inventory(1..=7);
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    // They could be running, and following another copy of the folder.
    grid.site.fails("cluster token --cluster c other --role read", 4, "only 3 of 7 boxes answer");
    grid.site.ok("cluster revoke --cluster c b4 b5 b6 b7");
    assert_eq!(grid.names(), ["b1", "b2", "b3"]);
}

#[test]
fn a_roster_that_could_not_be_saved_is_saved_once_it_can_be() {
    let grid = Grid::start_empty(3);
    let path = grid.site.path("b3/data/b3/roster");
    grid.site.ok("cluster token --cluster c first --role read");
    eventually("b3 has saved a roster", || path.exists());
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    grid.site.ok("cluster token --cluster c read --remove");
    fs::remove_dir(&path).unwrap();
    let newest = hex::decode(grid.field("c/authority.toml", "roster")).unwrap();
    eventually("b3 has saved the newest", || fs::read(&path).is_ok_and(|saved| saved == newest));
}

#[test]
fn doctor_tells_two_rosters_of_one_number_apart() {
    let grid = Grid::start_empty(3);
    grid.copy("other", &["authority.toml", "grid.toml"]);
    for folder in ["other", "c"] {
        let command = format!("cluster token --cluster {folder} rival --role read");
        grid.cut_short(&command, &format!("{folder}/grid.toml"));
    }
    let roster = |folder| hex::decode(grid.field(&format!("{folder}/authority.toml"), "roster")).unwrap();
    // A box that ran meanwhile could fetch the other side's roster before it is given its own.
    let signal = |boxes: &[usize], signal| boxes.iter().for_each(|&index| grid.signal(index, signal));
    signal(&[3], rustix::process::Signal::STOP);
    [1, 2].into_iter().for_each(|to| _ = grid.push(to, roster("c")));
    signal(&[1, 2], rustix::process::Signal::STOP);
    signal(&[3], rustix::process::Signal::CONT);
    grid.push(3, roster("other"));
    signal(&[1, 2], rustix::process::Signal::CONT);
    let report = grid.site.doctor();
    assert!(report.contains("MEND  credentials: b3: a roster from another copy"), "{report}");
}

impl Grid {
    /// Gives the grid the authority that 0.4.0 would have made.
    fn allow_no_links(&self) {
        let mut saved: toml::Table = self.site.read("c/authority.toml").parse().unwrap();
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "xorcast grid");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::from_pem(saved["issuer"]["key"].as_str().unwrap()).unwrap();
        saved["issuer"]["certificate"] = params.self_signed(&key).unwrap().pem().into();
        self.site.write("c/authority.toml", &saved.to_string());
        self.site.ok("cluster apply --cluster c");
    }

    /// As GnuTLS and Go judge it, which count every link against a path length.
    fn is_signed_directly(&self, index: usize, authority: &str) -> bool {
        let builder = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true).tls_info(true);
        let ask = builder.build().unwrap().get(format!("https://{}.{index}:7300/health", self.network));
        let response = tokio::runtime::Runtime::new().unwrap().block_on(async { ask.send().await }).unwrap();
        let shown = response.extensions().get::<reqwest::tls::TlsInfo>().unwrap().peer_certificate().unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.site.path(authority)).unwrap()).unwrap();
        let name = format!("{}.{index}", self.network).try_into().unwrap();
        #[allow(deprecated, reason = "it is the provider that the program uses")]
        let provider = tokio_rustls::rustls::crypto::ring::default_provider().into();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
        verifier.verify_server_cert(&shown.into(), &[], &name, &[], UnixTime::now()).is_ok()
    }
}

#[test]
fn drains_put_no_link_below_an_authority_that_allows_none() {
    let mut grid = Grid::start_empty(5);
    grid.allow_no_links();
    grid.copy("first", &["cluster.json", "api.crt", "admin.token"]);
    for (node, client) in [("b4", "second"), ("b5", "third")] {
        grid.site.write("b5/last.toml", &grid.site.read("c/boxes/b5.toml"));
        grid.site.ok(&format!("cluster drain --cluster c {node}"));
        grid.copy(client, &["cluster.json", "api.crt", "admin.token"]);
        assert!(grid.is_signed_directly(1, "first/api.crt"));
    }
    let clients = ["first", "second", "third"];
    clients.iter().for_each(|client| _ = grid.site.ok(&format!("table list --cluster {client}")));

    // b5 starts where no box can tell it that it has left.
    (1..=5).for_each(|index| grid.stop(index));
    fs::remove_dir_all(grid.site.path("b5/data")).unwrap();
    fs::rename(grid.site.path("b5/last.toml"), grid.site.path("b5/box.toml")).unwrap();
    grid.run(5);
    let report =
        |site: &Site| String::from_utf8(site.command("doctor --cluster second").output().unwrap().stdout).unwrap();
    eventually("b5 answers", || report(&grid.site).contains("reached no other box"));
    grid.copy("second", &["api.crt"]);
    assert!(report(&grid.site).contains("b5: invalid peer certificate"), "{}", report(&grid.site));

    grid.stop(5);
    (1..=3).for_each(|index| grid.run(index));
    grid.wait_until_well();
    grid.write_inventory(1..=4);
    grid.site.fails("cluster apply --cluster c --inventory inventory.csv", 2, "--clients-updated");
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv --clients-updated");
    assert!(grid.is_signed_directly(1, "c/api.crt"));
}

/// 0.4.0 reads only format 1, and would sign the next roster without the departed boxes.
#[test]
fn a_roster_is_not_in_the_format_of_programs_that_know_of_no_departed_box() {
    let site = Site::new();
    site.write("inventory.csv", "name,address,segment,mbps\na,127.0.0.1,0,200\nb,127.0.0.2,0,200\n");
    site.ok("cluster init --cluster c --inventory inventory.csv");
    let saved: toml::Table = site.read("c/authority.toml").parse().unwrap();
    let after_signature = hex::decode(saved["roster"].as_str().unwrap()).unwrap()[64];
    assert!(after_signature > 1);
}

#[test]
fn an_apply_that_doubles_the_grid_is_finished_before_the_new_boxes_run() {
    let grid = Grid::start_empty(3);
    grid.write_inventory(1..=6);
    grid.cut_short("cluster apply --cluster c --inventory inventory.csv", "c/cluster.json");
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    assert!(grid.site.path("c/boxes/b6.toml").exists());
}
