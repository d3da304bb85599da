//! `run`, `reference`, `demo` and `bench`.

use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Site, TASK, entries, eventually};

#[test]
fn run_gives_the_reference_bytes_whatever_the_placement_shuffle_and_loss() {
    let site = Site::with_readings(2, 4, 200_000);
    for options in ["", "-r 1 -s 0", "-r 2 --shuffle plain", "-r 2 --design resolvable --loss 0.1"] {
        site.ok(&format!("run {TASK} --output out.csv --report report.json --nodes-per-segment 4 {options}"));
        site.assert_expected("out.csv");
        let report = site.json("report.json");
        let sha256 = ring::digest::digest(&ring::digest::SHA256, site.read("out.csv").as_bytes());
        assert_eq!(report["output_sha256"], hex::encode(sha256));
        assert!(report["output_copies"].as_array().unwrap().len() >= 2);
        assert_eq!((&report["provisional"], &report["missing_boxes"]), (&false.into(), &serde_json::json!([])));
        assert!(report["seconds"]["ingest"].is_number() && report["bytes"]["airtime_ingest"].is_number());
    }
    assert!(site.processes().is_empty() && entries(&site.path("tmp")).is_empty());
}

#[test]
fn a_join_reads_loose_files_and_a_lookup_table() {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (k VARCHAR, v BIGINT)");
    site.write("names.sql", "CREATE TABLE names (k VARCHAR, name VARCHAR) WITH (lookup = true)");
    // A loose file with the name and content of a box's own file is another file, and counts again.
    for file in ["in/a.csv", "in/b.csv", "in/c.csv", "in/n000/a.csv", "in/n001/a.csv"] {
        site.write(file, "k,v\nx,1\ny,20\n");
    }
    site.write("names.csv", "k,name\nx,Ex\ny,Why\n");
    site.write("q.sql", "\u{feff}SELECT name, sum(v) AS v FROM t JOIN names USING (k)\r\nGROUP BY name ORDER BY name;");
    let task = "--schema t.sql --input in --schema names.sql --input names.csv --sql q.sql";
    for command in ["reference", "run --nodes-per-segment 3"] {
        site.ok(&format!("{command} {task} --output out.csv"));
        assert_eq!(site.read("out.csv"), "name,v\nEx,5\nWhy,100\n");
        site.ok(&format!("{command} {task} --output out.parquet"));
        assert!(std::fs::read(site.path("out.parquet")).unwrap().starts_with(b"PAR1"));
    }
}

#[test]
fn bad_input_is_refused_and_leaves_an_earlier_output_alone() {
    let site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (k VARCHAR, v BIGINT)");
    site.write("job.sql", "SELECT sum(v) FROM t");
    site.write("bad.sql", "SELECT nothing FROM t");
    site.write("input/n003/a.csv", "k,v\nx,1\ny,many\n");
    site.write("out.csv", "earlier");
    for command in ["reference", "run"] {
        site.fails(&format!("{command} {TASK} --output out.csv"), 2, "a.csv");
        site.fails(&format!("{command} {TASK} --output missing/out.csv"), 2, "missing/out.csv");
        site.fails(
            &format!("{command} --input input --schema schema.sql --sql bad.sql --output out.csv"),
            2,
            "nothing",
        );
        site.fails(&format!("{command} --input none --schema schema.sql --sql job.sql --output out.csv"), 2, "none");
    }
    site.fails(&format!("run {TASK} --output out.csv --segments 1 --nodes-per-segment 3"), 2, "n003");
    site.fails(&format!("run {TASK} --output out.csv -s 4"), 2, "the limit is 3");
    site.fails(&format!("run {TASK} --output out.csv --loss 1.5"), 2, "loss");
    assert_eq!(site.read("out.csv"), "earlier");
    assert!(site.processes().is_empty());
}

#[test]
fn a_killed_run_leaves_no_process() {
    let site = Site::with_readings(1, 4, 400_000);
    let mut run = site.spawn(&format!("run {TASK} --output out.csv --nodes-per-segment 4 --mbps 1"));
    eventually("the command, an emulator and four boxes run", || site.processes().len() == 6);
    run.kill().unwrap();
    run.wait().unwrap();
    eventually("all of them have ended", || site.processes().is_empty());
    assert!(!site.path("out.csv").exists());
}

#[test]
fn reference_ends_on_a_signal_while_it_plans() {
    for (signal, code) in [(Signal::TERM, 143), (Signal::HUP, 129)] {
        let site = Site::new();
        // The command opens the pipe once it listens for signals, and then waits for its SQL as for a slow plan.
        assert!(Command::new("mkfifo").arg(site.path("job.sql")).status().unwrap().success());
        // The tests themselves may run under `nohup`.
        let mut command = Command::new("env");
        command.args(["--default-signal=HUP", env!("CARGO_BIN_EXE_xorcast")]).current_dir(site.path(""));
        let mut reference = command.args(["reference", "--sql", "job.sql", "--output", "out.csv"]).spawn().unwrap();
        let _held_open = std::fs::File::create(site.path("job.sql")).unwrap();
        kill_process(Pid::from_child(&reference), signal).unwrap();
        eventually("it has ended", || reference.try_wait().unwrap().is_some());
        assert_eq!(reference.wait().unwrap().code(), Some(code));
    }
}

#[test]
fn the_demo_checks_its_results() {
    let site = Site::new();
    let summary = site.ok("demo --rows 3e5 --nodes-per-segment 5");
    assert!(summary.contains("n009 killed") && summary.contains("byte-identical"), "{summary}");
    assert!(summary.contains("standing job, from the close"), "{summary}");
    assert!(summary.contains("a live result by itself"), "{summary}");
    assert!(summary.contains(" kW, on F"), "{summary}");
    assert!(site.processes().is_empty());
}

#[test]
fn bench_strikes_boxes_and_notices_a_wrong_answer() {
    let site = Site::with_readings(2, 5, 200_000);
    let bench = "bench --data . --nodes-per-segment 5 -r 2 --repeats 2 --json bench.json";
    site.ok(&format!("{bench} --faults 4 --fault-span 0"));
    let figures = site.json("bench.json");
    assert_eq!(figures["summary"][0]["runs"], 2);
    for run in figures["runs"].as_array().unwrap() {
        let segments = run["segments"].as_array().unwrap();
        assert_eq!(segments.iter().map(|it| it["faults"].as_array().unwrap().len()).sum::<usize>(), 4);
        assert!(segments.iter().all(|it| it["airtime"]["ingest"].as_u64() > Some(0)));
    }
    site.write("expected.csv", "something else");
    site.fails(bench, 4, "WRONG ANSWER");
    assert!(site.processes().is_empty());
}
