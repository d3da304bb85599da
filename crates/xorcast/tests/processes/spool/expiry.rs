//! Input expires by the grid's time alone, and never unnoticed.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::json;

use super::{SCHEMA, Spools};
use crate::harness::{eventually, expect};

const TWO_DAYS_BEHIND: &str = "#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && clock == CLOCK_REALTIME) time->tv_sec -= 2 * 86400;
    return status;
}";

fn with_a_slow_clock_on_n004() -> Spools {
    let spools = Spools::on("--nodes-per-segment 5", &[]);
    let site = &spools.site;
    site.write("slow.c", TWO_DAYS_BEHIND);
    let mut compile = Command::new("cc");
    assert!(
        compile
            .args(["-shared", "-fPIC", "-o", "slow.so", "slow.c"])
            .current_dir(site.path(""))
            .status()
            .unwrap()
            .success()
    );
    let mut restart = site.command("cluster fault --cluster c restart n004");
    expect(restart.env("LD_PRELOAD", site.path("slow.so")).spawn().unwrap(), 0);
    eventually("the clock is wrong", || site.doctor().contains("MEND  clocks: n004"));
    spools
}

#[tokio::test]
async fn a_query_goes_by_the_grids_time_through_a_box_with_a_slow_clock() {
    let spools = with_a_slow_clock_on_n004();
    let sql = format!("SELECT now() > TIMESTAMP '{}' AS is_later", spools.time(0));
    let url = format!("{}/v1/sql", spools.site.node(4)["api"].as_str().unwrap());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().post(url).json(&json!({ "sql": sql }));
    let response = request.bearer_auth(spools.site.read("c/analyst.token").trim()).send().await.unwrap();
    assert_eq!(response.text().await.unwrap(), "is_later\nTrue\n");
}

#[test]
fn a_file_that_comes_through_a_box_with_a_slow_clock_does_not_expire_early() {
    let spools = with_a_slow_clock_on_n004();
    let site = &spools.site;
    let [first, second] = ["a", "b"].map(|key| spools.file("data.csv", key, 0..10));
    spools.push("n004", 0, &[&first], None);

    // Once a younger file of another table has expired, the first has had its chance to.
    site.write("u.sql", &SCHEMA.replace("TABLE t", "TABLE u").replace("= 10", "= 1"));
    spools.run("table create --schema u.sql");
    spools.run("table retention --table u --seconds 2");
    spools.run(&format!("ingest --node n000 --table u --window {} data.csv", spools.window(0)));
    eventually("the other file expires", || spools.run("table windows --table u").is_empty());

    spools.push("n001", 0, &[&second], Some(&[&second]));
    spools.push("n004", 0, &[], Some(&[&first]));
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_job_over_an_expired_window_says_so_until_an_operator_calls_it_whole_again() {
    let spools = Spools::new(&[]);
    spools.run("schedule remove --name s");
    spools.operate("retention --seconds 20");
    let [first, second] = ["a", "b"].map(|key| spools.file(&format!("{key}.csv"), key, 0..10));
    spools.push("n000", 0, &[&first], None);
    eventually("the window expires", || spools.operate("windows").is_empty());
    spools.operate("retention --seconds 86400");
    spools.push("n001", 0, &[&second], None);
    spools.site.fails(&spools.submit(0), 4, "expired");
    spools.site.ok(&format!("{} --provisional --report report.json", spools.submit(0)));
    assert_eq!(spools.site.json("report.json")["expired_windows"], json!([spools.window(0).to_string()]));

    spools.push("n000", 0, &[&first], None);
    spools.operate(&format!("dismiss --window {}", spools.window(0)));
    spools.site.ok(&spools.submit(0));
    assert_eq!(spools.rows(), "a,10,10\nb,10,10\n");
}

#[test]
fn a_box_that_sleeps_through_its_files_expiry_does_not_list_swept_packs_again() {
    let spools = Spools::on("--segments 2 --nodes-per-segment 6 -s 1 -r 2", &[]);
    let site = &spools.site;
    spools.run("schedule remove --name s");
    spools.operate("retention --seconds 20");
    // So that every box sweeps at its shortest interval from now on.
    spools.run("cluster down");
    spools.run("cluster up");
    let file = |window: i64| spools.file("a.csv", "a", window * 10..window * 10 + 10);
    let packs = |node: &str| fs::read_dir(site.path(&format!("c/data/{node}/packs"))).map_or(0, Iterator::count);
    let is_listed = |window| spools.operate("windows").contains(&format!("{}  1 files", spools.window(window)));

    // The listing must commit, and its answer be lost. That is a race, which is run until it is won.
    let (mut window, mut origin) = (0, String::new());
    eventually("a box misses the answer to its listing", || {
        window += 1;
        let status = site.ok_json("status --cluster c --json");
        let Some(leader) = status["leader"].as_str() else { return false };
        // The leader keeps no pack of another segment, so the storing does not wait for it.
        let mut boxes = status["boxes"].as_array().unwrap().iter();
        let own_segment = boxes.clone().find(|it| it["name"] == leader).unwrap()["segment"].clone();
        let far = boxes.rfind(|it| it["segment"] != own_segment && it["is_voter"] == false).unwrap();
        origin = far["name"].as_str().unwrap().to_owned();
        fs::create_dir_all(spools.folder(&origin)).unwrap();
        spools.vouch(&origin, 0, &[]);

        spools.fault(&format!("pause {leader}"));
        spools.drop_in(&origin, &file(window));
        std::thread::sleep(Duration::from_millis(200 + window as u64 % 4 * 150));
        spools.fault(&format!("cut {origin}"));
        spools.fault(&format!("pause {origin}"));
        spools.fault(&format!("resume {leader}"));
        std::thread::sleep(Duration::from_secs(2));
        let is_caught = is_listed(window) && spools.waiting(&origin).contains("a.csv");
        if !is_caught {
            ["heal", "resume"].iter().for_each(|mend| spools.fault(&format!("{mend} {origin}")));
            spools.wait_until_taken(&origin, "a.csv");
            spools.operate(&format!("stop-feeding --node {origin}"));
        }
        is_caught
    });
    let others = || (0..12).map(|index| format!("n{index:03}")).filter(|node| *node != origin);
    // A window that the box still owes would wait for it.
    spools.operate(&format!("declare-lost --node {origin}"));
    eventually("the file expires and is swept", || !is_listed(window) && others().all(|node| packs(&node) == 0));
    spools.operate("retention --seconds 86400");
    ["heal", "resume"].iter().for_each(|mend| spools.fault(&format!("{mend} {origin}")));
    spools.wait_until_taken(&origin, "a.csv");

    // If the box has listed the file again by itself, it must have stored it again too.
    if !is_listed(window) {
        spools.deliver(&origin, &file(window));
    }
    spools.vouch(&origin, window, &[&file(window)]);
    spools.operate(&format!("dismiss --window {}", spools.window(window)));
    site.ok(&spools.submit(window));
    assert_eq!(spools.rows(), "a,10,10\n");
}
