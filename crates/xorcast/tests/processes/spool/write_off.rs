//! A segment's files are lost.

use std::fs;

use super::{File, Spools, WINDOW_S};
use crate::harness::eventually;

const LOST: &str = "n006 n007 n008";
const WRITE_OFF: &str = "table write-off --cluster c --segment 2";

/// The last of three segments goes down with a file of window 0, and before its receipt.
fn with_a_segment_down() -> (Spools, File) {
    let spools = Spools::on("--segments 3 --nodes-per-segment 3 -s 1", &["n000", "n007"]);
    let lost = spools.file("b.csv", "b", 0..7);
    spools.deliver("n007", &lost);
    assert!(spools.site.ok(&format!("{WRITE_OFF} --accept-loss")).contains("wrote off 0 files"));
    spools.fault(&format!("kill {LOST}"));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    (spools, lost)
}

fn wipe_and_restart(spools: &Spools) {
    LOST.split(' ').for_each(|node| fs::remove_dir_all(spools.site.path(&format!("c/data/{node}/packs"))).unwrap());
    spools.fault(&format!("restart {LOST}"));
    eventually("doctor advises it", || spools.site.doctor().contains("table write-off"));
}

#[test]
fn files_that_were_wiped_are_written_off_and_count_if_they_come_again() {
    let (spools, lost) = with_a_segment_down();
    wipe_and_restart(&spools);
    assert_eq!(spools.new_finals(0), [""; 0]);

    assert!(spools.site.ok(&format!("{WRITE_OFF} --window {}", spools.window(1))).contains("wrote off 0 files"));
    assert_eq!(spools.site.ok(WRITE_OFF), "t: wrote off 1 files with 7 rows, in 1 windows\n");
    assert!(spools.site.ok(WRITE_OFF).contains("wrote off 0 files"));
    spools.ends_final(0, "a,10,10\n");
    assert!(spools.run("audit log").contains("wrote off"));
    eventually("doctor lets the file go", || !spools.site.doctor().contains("is lost"));

    spools.deliver_whole("n007", 0, &lost);
    spools.ends_final(0, "a,10,10\nb,7,7\n");
}

#[test]
fn a_follower_passes_a_result_that_is_written_off_and_copies_it_when_its_disks_return() {
    let spools = Spools::on("--nodes-per-segment 3 -s 1", &["n000"]);
    let deliver = |window: i64, name: &str| {
        spools.deliver_whole("n000", window, &spools.file(name, "a", [window * WINDOW_S]));
        spools.ends_final(window, "a,1,1\n");
    };
    let move_packs = |from: &str, to: &str| {
        spools.fault("kill n000 n001 n002");
        for node in ["n000", "n001", "n002"] {
            let [from, to] = [from, to].map(|it| spools.site.path(&format!("c/data/{node}/{it}")));
            _ = fs::remove_dir_all(&to);
            fs::rename(from, to).unwrap();
        }
        spools.fault("restart n000 n001 n002");
    };
    let follow = || spools.run("schedule follow --name s --to copy --once");
    let has = |window| {
        let name = spools.window(window).to_string().replace(':', "");
        spools.site.path(&format!("copy/{name}.parquet")).exists()
    };
    deliver(0, "a.csv");
    move_packs("packs", "away");
    spools.run("table write-off --segment 0 --accept-loss");
    deliver(1, "b.csv");
    follow();
    assert_eq!([0, 1].map(has), [false, true]);
    move_packs("away", "packs");
    eventually("the copy has it", || {
        _ = (spools.site.doctor(), follow());
        has(0)
    });
}

#[test]
fn a_file_that_is_sent_again_is_not_left_out_with_its_first_segment() {
    let spools = Spools::on("--segments 3 --nodes-per-segment 3 -s 1", &["n007/@x", "n008"]);
    let until_up = |count| {
        eventually("the faults are noticed", || {
            let status = spools.site.ok_json("status --cluster c --json");
            status["boxes"].as_array().unwrap().iter().filter(|it| it["is_up"] == true).count() == count
        })
    };
    // With its neighbours down, the box has other segments keep this one.
    spools.fault("kill n006 n008");
    let resent = spools.file("x.csv", "x", 0..4);
    spools.deliver("n007/@x", &resent);
    spools.fault("restart n006 n008");
    until_up(9);
    spools.deliver("n008", &spools.file("b.csv", "b", 0..7));
    spools.fault(&format!("kill {LOST}"));
    until_up(6);
    fs::create_dir_all(spools.folder("n000/@x")).unwrap();
    spools.deliver("n000/@x", &resent);
    spools.run(&format!("schedule set --name later --sql job.sql --from {}", spools.window(0)));
    let command = "schedule result --cluster c --name later --provisional --output out.csv";
    eventually("there is a result", || spools.site.command(command).output().unwrap().status.success());
    assert_eq!(spools.rows(), "x,4,4\n");
}

#[test]
fn files_on_boxes_that_are_down_are_written_off_only_on_a_further_word() {
    let (spools, _) = with_a_segment_down();
    spools.site.fails(WRITE_OFF, 4, "add --accept-loss");
    assert!(spools.operate("windows").contains("2 files  17 rows"));
    assert!(spools.site.ok(&format!("{WRITE_OFF} --accept-loss")).contains("wrote off 1 files"));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_window_whose_provisional_result_has_the_lost_files_becomes_final() {
    let spools = Spools::on("--segments 3 --nodes-per-segment 3 -s 1", &["n000", "n007"]);
    spools.deliver("n007", &spools.file("b.csv", "b", 0..7));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    let ask =
        format!("schedule result --cluster c --name s --window {} --provisional --output p.csv", spools.window(0));
    eventually("a result has both files", || {
        spools.site.command(&ask).output().unwrap().status.success() && spools.site.read("p.csv").lines().count() == 3
    });
    spools.fault(&format!("kill {LOST}"));
    wipe_and_restart(&spools);
    spools.site.ok(WRITE_OFF);
    spools.ends_final(0, "a,10,10\n");
}
