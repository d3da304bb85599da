//! A cluster that stays up: what each command promises, and its exit codes.

use crate::harness::{SUBMIT, Site, WINDOW, expect};

const SUMS: &str = "k,v\nx,4\ny,2\n";

#[test]
fn a_file_counts_once_and_a_bad_one_not_at_all() {
    let site = Site::with_small_table();
    let ingest = format!("ingest --cluster c --node n001 --table t --window {WINDOW}");
    assert!(site.ok(&format!("{ingest} a.csv")).contains("before"));
    site.write("other/a.csv", "k,v\nx,100\n");
    site.fails(&format!("{ingest} other/a.csv"), 2, "other content");
    site.write("copy/a.csv", &site.read("a.csv"));
    site.fails(&format!("{ingest} a.csv copy/a.csv"), 2, "has the same name as");
    site.write("bad.csv", &format!("k,v\n{}z,many\n", "z,1\n".repeat(100_000)));
    site.write("good.csv", "k,v\nw,7\n");
    site.fails(&format!("{ingest} bad.csv good.csv"), 2, "bad.csv");
    site.fails(&format!("{ingest} missing.csv"), 2, "missing.csv");
    site.fails(&format!("ingest --cluster c --node n099 --table t --window {WINDOW} a.csv"), 2, "n099");
    site.fails(&format!("ingest --cluster c --node n001 --table u --window {WINDOW} a.csv"), 2, "no table");
    site.fails("ingest --cluster c --node n001 --table t a.csv", 2, "window");
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output out.csv"));
    assert_eq!(site.read("out.csv"), "k,v\nw,7\nx,4\ny,2\n");

    site.ok("table create --cluster c --schema t.sql");
    site.write("t.sql", "CREATE TABLE t (k VARCHAR)");
    site.fails("table create --cluster c --schema t.sql", 2, "another definition");
}

#[test]
fn an_id_names_one_result_for_ever_and_a_refusal_does_not_use_it() {
    let site = Site::with_small_table();
    let later = "--window 2027-01-05T10:30Z";
    site.write("bad.sql", "SELECT nothing FROM t");
    site.write("count.sql", "SELECT count(*) AS n FROM t");
    site.fails(&format!("{SUBMIT} --job-id j --sql bad.sql --output out.csv"), 2, "nothing");
    site.fails(&format!("{SUBMIT} --job-id j --sql count.sql --output out.csv -s 3"), 2, "limit of 2");
    site.fails(&format!("submit --cluster c {later} --job-id j --sql count.sql --output out.csv"), 4, "empty");
    assert!(!site.path("out.csv").exists());

    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output out.csv -s 0 --report report.json"));
    assert_eq!(site.json("report.json")["output_copies"].as_array().unwrap().len(), 3, "the cluster's s still holds");
    site.ok(&format!("ingest --cluster c --node n002 --table t --window {WINDOW} a.csv"));
    site.ok(&format!("ingest --cluster c --node n002 --table t {later} a.csv"));
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output again.csv -s 99 --shuffle plain"));
    assert_eq!([site.read("out.csv"), site.read("again.csv")], [SUMS; 2]);
    site.fails(&format!("{SUBMIT} --job-id j --sql count.sql --output out.csv"), 3, "taken");
    site.fails(&format!("{SUBMIT} --job-id j --sql bad.sql --output out.csv"), 3, "taken");
    site.fails(&format!("submit --cluster c {later} --job-id j --sql sum.sql --output out.csv"), 3, "taken");

    site.fails(&format!("{SUBMIT} --job-id k --sql count.sql --output out.csv"), 4, "may be a copy");
    site.ok(&format!("table dismiss --cluster c --table t --window {WINDOW} --keep-rows"));
    for id in ["..", "a/b?c=d&e#f%20 \"é\"\n", "-x"] {
        let mut submit =
            site.command(&format!("{SUBMIT} {later} --sql count.sql --output n.csv --report n.json --job-id"));
        expect(submit.arg(id).spawn().unwrap(), 0);
        assert_eq!((site.read("n.csv").as_str(), &site.json("n.json")["job_id"]), ("n\n9\n", &id.into()));
    }
    assert_eq!(site.ok("job list --cluster c").lines().count(), 4);
    site.ok("job fetch --cluster c --job-id j --output fetched.csv");
    assert_eq!(site.read("fetched.csv"), SUMS);
    site.fails("job show --cluster c --job-id none", 2, "no job");
    site.fails("job cancel --cluster c --job-id j", 4, "already committed");
    assert!(site.ok(&format!("explain --cluster c --sql sum.sql --window {WINDOW}")).contains("a cell of 5 boxes"));
}

#[test]
fn a_query_without_an_answer_fails_and_writes_nothing() {
    let site = Site::with_small_table();
    site.write("big.csv", "k,v\nx,9223372036854775807\n");
    site.write("add.sql", "SELECT v + v AS twice FROM t");
    site.ok(&format!("ingest --cluster c --node n000 --table t --window {WINDOW} big.csv"));
    site.fails(&format!("{SUBMIT} --job-id j --sql add.sql --output out.csv"), 4, "failed");
    assert!(!site.path("out.csv").exists());
    assert_eq!(site.ok_json("job show --cluster c --job-id j")["state"], "failed");
}

#[test]
fn after_down_and_up_a_resubmission_runs_nothing() {
    let site = Site::with_readings(2, 4, 100_000);
    site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 4 -r 2");
    site.ingest_readings();
    let submit = format!("{SUBMIT} --job-id j --sql job.sql");
    site.ok(&format!("{submit} --output first.csv --report first.json"));
    let shuffled = || {
        let traffic = site.ok_json("cluster traffic --cluster c");
        let segments = traffic["segments"].as_array().unwrap();
        assert!(segments.len() == 2 && segments.iter().all(|it| it["bytes"].as_u64() > Some(0)));
        let classes = segments.iter().flat_map(|it| ["coded", "plain"].map(|class| &it["by_class"][class]));
        classes.map(|bytes| bytes.as_u64().unwrap()).sum::<u64>()
    };
    assert!(shuffled() > 0);

    site.ok("cluster fault --cluster c pause n001");
    site.ok("cluster fault --cluster c slow n002");
    site.ok("cluster down --cluster c");
    assert!(site.processes().is_empty());
    site.fails(&format!("{submit} --output second.csv"), 4, "no box is running");
    site.fails("cluster up --cluster c --segments 3", 2, "--segments 2");
    site.ok("cluster up --cluster c");
    site.ok(&format!("{submit} --output second.csv --report second.json"));
    site.assert_expected("first.csv");
    site.assert_expected("second.csv");
    assert_eq!(site.json("first.json")["ended_unix_ms"], site.json("second.json")["ended_unix_ms"]);
    assert_eq!(shuffled(), 0);

    site.ok("cluster up --cluster c");
    assert_eq!(site.processes().len(), 10);
    site.ok(&format!("{SUBMIT} --job-id k --sql job.sql --output third.csv"));
    site.assert_expected("third.csv");
}

#[test]
fn a_recycled_process_id_is_left_alone() {
    let site = Site::with_small_table();
    site.ok("cluster fault --cluster c kill n004");
    assert!(site.node(4)["pid"].is_null());
    let mut bystander = std::process::Command::new("sleep").arg("600").spawn().unwrap();
    let mut state = site.json("c/cluster.json");
    state["nodes"][4]["pid"] = bystander.id().into();
    state["nodes"][4]["process"] =
        serde_json::json!({ "pid": bystander.id(), "started": site.node(0)["process"]["started"] });
    site.write("c/cluster.json", &state.to_string());
    site.ok("cluster down --cluster c");
    assert!(bystander.try_wait().unwrap().is_none());
    bystander.kill().unwrap();
    bystander.wait().unwrap();
}
