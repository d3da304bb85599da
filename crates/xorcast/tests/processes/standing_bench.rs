//! `xorcast bench` on the standing clock.

use std::fs;

use serde_json::Value;

use crate::harness::{Site, entries, expect};

const QUICK: &str = "--data . --file-gap 0.05 --last-gap 1 --json bench.json";
const ONE_SEGMENT: &str = "--segments 1 --nodes-per-segment 5";

fn windows(site: &Site) -> Vec<Value> {
    site.json("bench.json")["windows"].as_array().unwrap().clone()
}

fn faults(window: &Value) -> Vec<&Value> {
    window["segments"].as_array().unwrap().iter().flat_map(|it| it["faults"].as_array().unwrap()).collect()
}

#[test]
fn each_window_is_ingested_afresh_and_struck_between_acknowledgement_and_commit() {
    let site = Site::with_readings(1, 5, 100_000);
    let options = "--faults 1 --fault-span 0 --repeats 2 --disk-gb 0 --logs logs";
    site.ok(&format!("bench --preset standing {ONE_SEGMENT} {QUICK} {options}"));
    let counted: Vec<_> = windows(&site).into_iter().filter(|window| window["counts"] == true).collect();
    assert_eq!(counted.len(), 2);
    for window in &counted {
        assert_eq!((&window["job"]["provisional"], &window["is_first_of_its_cluster"]), (&false.into(), &true.into()));
        assert!(window["figures"]["whole_window.busiest_segment.ingest_s"].as_f64() > Some(0.0));
        let [fault] = faults(window)[..] else { panic!("one fault in {window}") };
        assert_ne!(fault["node"], window["segments"][0]["leader"]);
        assert!((0.0..window["commit_s"].as_f64().unwrap()).contains(&fault["fell_s"].as_f64().unwrap()));
        assert_eq!(site.json(&format!("logs/window-{}-jobs.json", window["window"])), window["jobs"]);
    }
    assert!(site.processes().is_empty());
}

#[test]
fn the_leader_is_struck_on_request() {
    let site = Site::with_readings(1, 5, 100_000);
    let options = "--faults 1 --fault-kinds kill --fault-span 0 --repeats 1";
    site.ok(&format!("bench --preset standing-leader {ONE_SEGMENT} {QUICK} {options}"));
    let window = windows(&site).pop().unwrap();
    assert_eq!(faults(&window)[0]["node"], window["segments"][0]["leader"]);
    assert!(window["figures"]["window.terms"].as_f64() >= Some(2.0));
}

#[test]
fn the_paced_clock_runs_consecutive_windows_of_one_table_and_strikes_the_leader_in_those_chosen() {
    let site = Site::new();
    let pace = "--clock paced --window-seconds 20 --file-seconds 10 --period 1 --rows 1e6 --repeats 2";
    let strikes = "--faults 1 --fault-kinds kill --fault-span 0 --strike-leader-in 2";
    site.ok(&format!("bench --preset fleet,field-links {ONE_SEGMENT} {pace} {strikes} --json bench.json"));
    let windows = windows(&site);
    let closes = Vec::from_iter(windows.iter().map(|it| it["close_unix_s"].as_i64().unwrap()));
    assert!(closes[0] % 20 == 0 && closes.windows(2).all(|pair| pair[1] - pair[0] == 20), "{closes:?}");
    let strikes_leader = |it: &Value| faults(it)[0]["node"] == it["segments"][0]["leader"];
    assert!(windows.iter().filter(|it| it["counts"] == true).map(strikes_leader).eq([false, true]));
    for window in &windows {
        assert_eq!(window["job"]["input"]["readings"]["files"], 10);
        assert!(window["figures"]["close_to.every_byte_s"].as_f64() > window["result_s"].as_f64());
        let pinned = window["segments"][0]["churn"]["jobs"].as_array().unwrap();
        assert!(pinned.contains(&window["job"]["job_id"]), "{window}");
    }
}

#[test]
fn a_window_whose_faults_come_too_late_does_not_count() {
    let site = Site::with_readings(1, 5, 10_000);
    let bench = format!("bench --preset standing {ONE_SEGMENT} {QUICK} --faults 1 --fault-span 1e6 --repeats 1");
    site.fails(&bench, 4, "only 0 of 3 windows");
    assert!(windows(&site).iter().all(|window| window["counts"] == false && faults(window).is_empty()));
}

#[test]
fn any_query_of_the_table_can_be_timed_but_no_row_from_the_future() {
    let site = Site::with_readings(1, 5, 10_000);
    site.write(
        "joined.sql",
        "with hours as (select date_trunc('hour', ts) as hour, max(kw) as top from readings group by 1)
         SELECT feeder_id, count(*) AS readings FROM hours JOIN readings ON hour = date_trunc('hour', readings.ts)
         WHERE kw < top GROUP BY 1 ORDER BY 1 DESC;",
    );
    let bench = format!("bench --clock standing {ONE_SEGMENT} {QUICK} --repeats 1 --sql joined.sql");
    site.ok(&bench);
    site.write("input/n002/99.csv", "ts,meter_id,feeder_id,rev,kw,kvar,volts\n2070-01-01 00:00:00,M,F,0,1,1,240\n");
    site.fails(&bench, 2, "rows from the future");
}

#[test]
fn a_wrong_answer_or_a_refused_file_ends_the_benchmark() {
    let site = Site::with_readings(1, 5, 10_000);
    let bench = format!("bench --clock standing {ONE_SEGMENT} {QUICK} --repeats 1");
    site.write("expected.csv", "something else");
    site.fails(&bench, 4, "WRONG ANSWER");
    site.write("input/n002/03.csv", "not,the,columns\n1,2,3\n");
    site.fails(&bench, 4, "n002 refused 03.csv");
    assert!(site.processes().is_empty());
}

#[test]
fn an_ordinary_day_gives_a_provisional_result_and_then_a_final_one() {
    let site = Site::with_readings(1, 5, 100_000);
    site.ok(&format!(
        "bench --preset ordinary-day {ONE_SEGMENT} {QUICK} --faults 1 --fault-kinds kill,pause --repeats 2"
    ));
    let windows = windows(&site);
    assert_eq!(windows.len(), 2);
    for window in &windows {
        assert_eq!(window["job"]["missing_boxes"], Value::from(vec![faults(window)[0]["node"].clone()]));
        assert_eq!(window["jobs"].as_array().unwrap().last().unwrap()["provisional"], false);
        assert!(window["return_to_final_s"].is_f64());
    }
    assert!(site.processes().is_empty());
}

/// The grid is in `c`, with a copy in `d` as a second machine would have.
fn two_machines() -> Site {
    let site = Site::with_readings(2, 4, 100_000);
    let host = |last: u8| format!("127.{}.{}.{last}", rand::random_range(1..255), rand::random_range(1..255));
    site.ok(&format!("cluster init --cluster c --hosts {},{} --nodes-per-segment 4", host(1), host(2)));
    fs::create_dir(site.path("d")).unwrap();
    for file in entries(&site.path("c")) {
        fs::copy(&file, site.path("d").join(file.file_name().unwrap())).unwrap();
    }
    site
}

#[test]
fn a_machine_tells_its_own_figures_though_the_other_has_failed() {
    let site = two_machines();
    site.write("input/n006/03.csv", "not,the,columns\n1,2,3\n");
    let bench = |machine: &str| site.spawn(&format!("bench --clock standing --repeats 1 {QUICK} {machine}"));
    let machines = ["--cluster c --only-segment 0 --logs c-logs", "--cluster d --only-segment 1 --logs d-logs"];
    machines.map(bench).into_iter().for_each(|bench| drop(expect(bench, 4)));
    for logs in ["c-logs", "d-logs"] {
        let own = site.json(&format!("{logs}/window-1-own.json"));
        assert!(own["result_s"].is_null() && own["whole_window"][0]["cpu_s"].as_f64() > Some(0.0), "{own}");
    }
}

#[test]
fn two_machines_share_an_ordinary_day() {
    let site = two_machines();
    let bench = |machine: &str| {
        site.spawn(&format!(
            "bench --clock standing --early-faults --faults 1 --fault-kinds kill --repeats 1 {QUICK} {machine}"
        ))
    };
    let machines = ["--cluster c --only-segment 0", "--cluster d --only-segment 1 --json d.json"];
    machines.map(bench).into_iter().for_each(|bench| drop(expect(bench, 0)));
    let window = windows(&site).pop().unwrap();
    assert_eq!((faults(&window).len(), &window["job"]["provisional"]), (1, &true.into()));
    assert_eq!(window["jobs"].as_array().unwrap().last().unwrap()["input"]["readings_1"]["files"], 120);
    assert_eq!(site.json("bench.json")["summary"], site.json("d.json")["summary"]);
}

#[test]
fn provisional_results_for_which_no_machine_has_the_input_are_checked_elsewhere() {
    let site = two_machines();
    let day = format!("bench --clock standing --early-faults --faults 1 --fault-kinds kill --repeats 1 {QUICK}");
    fs::create_dir_all(site.path("first/input")).unwrap();
    for name in ["schema.sql", "job.sql", "expected.csv", "input/n000", "input/n001", "input/n002", "input/n003"] {
        std::os::unix::fs::symlink(site.path(name), site.path("first").join(name)).unwrap();
    }
    let machines = ["--cluster c --only-segment 0 --data first", "--cluster d --only-segment 1 --json d.json"];
    machines.map(|machine| site.spawn(&format!("{day} {machine}"))).into_iter().for_each(|it| drop(expect(it, 4)));
    site.fails("bench --check bench.json --data first", 2, "the input lacks some files");
    site.ok("bench --check bench.json --data .");

    let mut report = site.json("bench.json");
    report["unchecked"][0]["sha256"] = report["output_sha256"].clone();
    site.write("bench.json", &report.to_string());
    site.fails("bench --check bench.json --data .", 4, "WRONG ANSWER");
}

#[test]
fn two_machines_tell_where_the_time_went_in_a_calm_window_and_a_starved_one() {
    let site = two_machines();
    let bench = format!("bench --clock standing --repeats 2 --starve 1 --starve-in 2 {QUICK}");
    let machines = ["--cluster c --only-segment 0", "--cluster d --only-segment 1 --json d.json"];
    machines.map(|machine| site.spawn(&format!("{bench} {machine}"))).into_iter().for_each(|it| drop(expect(it, 0)));
    let windows = windows(&site);
    let starved = |window: &Value| [0, 1].map(|segment| window["segments"][segment]["is_starved"] == true);
    assert!(windows.iter().map(starved).eq([[false, false], [false, true]]));
    assert!(site.json("bench.json")["summary"]["figures"]["starved.result_times_calm"]["worst"].as_f64() > Some(0.0));
    for window in &windows {
        let breakdown = &window["breakdown"];
        let phase = |name| breakdown["phases"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
        let steps = ["job pinned", "order has come", "order is reduced", "job committed"].map(phase);
        assert!(steps.is_sorted_by_key(|it| it["half_s"].as_f64()), "{breakdown}");
        // A segment whose first files came after the count has no keys to reduce, but it still cuts its layer.
        assert_eq!(["files acknowledged", "order is cut"].map(|it| &phase(it)["count"]), [2, 2], "{breakdown}");
        for (number, segment) in breakdown["segments"].as_array().unwrap().iter().enumerate() {
            assert_eq!(segment["machine"], number);
            let used = [&segment["threads"]["link"]["computing"], &segment["airtime"]["ingest"]];
            assert!(used.iter().all(|it| it.as_f64() > Some(0.0)), "{segment}");
        }
    }
}
