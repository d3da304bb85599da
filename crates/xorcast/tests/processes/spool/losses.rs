//! Spools and stored files that are lost.

use std::fs;
use std::process::Command;

use super::{Spools, WINDOW_S, lacks};
use crate::harness::{entries, eventually};

impl Spools {
    pub(super) fn lose_packs(&self) {
        // While they are paused, no repair can come between the removals.
        self.fault("pause n000 n001 n002");
        let packs = entries(&self.site.path("c/data")).into_iter().flat_map(|data| entries(&data.join("packs")));
        packs.for_each(|pack| fs::remove_file(pack).unwrap());
        self.fault("restart n000 n001 n002");
    }
}

#[test]
fn a_spool_that_is_lost_while_its_collectors_clock_is_ahead_leaves_the_window_waiting() {
    let spools = Spools::new(&["n000"]);
    let window = spools.next_window();
    let file = |name, from, to| spools.file(name, "a", window * WINDOW_S + from..window * WINDOW_S + to);
    let (first, lost) = (file("1.csv", 0, 7), file("2.csv", 7, 10));
    spools.deliver("n000", &first);
    spools.lose_spool("n000", || spools.drop_in("n000", &lost));
    spools.vouch("n000", window, &[&first, &lost]);
    spools.waits(window, &lacks("n000", "2.csv"));
    spools.deliver("n000", &lost);
    spools.ends_final(window, "a,10,10\n");
}

#[test]
fn a_spool_that_goes_back_to_a_copy_neither_hides_a_file_nor_repeats_one() {
    let spools = Spools::new(&["n000"]);
    let [first, lost, last] = [10..12, 12..18, 18..20].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    let copy = |from, to| assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    spools.deliver_whole("n000", 0, &spools.file("0.csv", "a", 0..10));
    spools.fault("kill n000");
    spools.drop_in("n000", &first);
    copy(spools.folder("n000"), spools.site.path("backup"));
    spools.fault("restart n000");
    spools.wait_until_taken("n000", &first.name);

    spools.fault("kill n000");
    spools.drop_in("n000", &lost);
    fs::remove_dir_all(spools.folder("n000")).unwrap();
    copy(spools.site.path("backup"), spools.folder("n000"));
    spools.fault("restart n000");
    spools.wait_until_taken("n000", &first.name);
    spools.deliver("n000", &last);
    spools.vouch("n000", 1, &[&first, &lost, &last]);
    spools.waits(1, &lacks("n000", "12.csv"));
    spools.deliver("n000", &lost);
    (0..2).for_each(|window| _ = spools.ends_final(window, "a,10,10\n"));
}

#[test]
fn a_further_receipt_that_replaces_the_first_in_the_spool_does_not_make_the_window_final_without_its_files() {
    let spools = Spools::new(&["n000"]);
    let earlier = Vec::from_iter((0..3).map(|it| spools.file(&format!("{it}.csv"), "a", it * 3..it * 3 + 3)));
    let (earlier, late) = (Vec::from_iter(&earlier), spools.file("late.csv", "b", [9]));
    let receipts = [spools.receipt(0, &earlier), spools.receipt(0, &[&late])];
    spools.fault("kill n000");
    earlier.iter().copied().chain([&receipts[0], &late, &receipts[1]]).for_each(|file| spools.drop_in("n000", file));
    spools.fault("restart n000");
    eventually("the spool is empty", || spools.waiting("n000").is_empty());
    spools.waits(0, "3 files that no receipt names");
    spools.vouch("n000", 0, &earlier);
    spools.ends_final(0, "a,9,9\nb,1,1\n");
}

#[test]
fn what_will_never_come_is_given_up_by_the_file_the_window_or_all_at_once() {
    let spools = Spools::with_long_windows(&["n000", "n001"]);
    let all = spools.file("all.csv", "b", 0..40);
    spools.deliver("n001", &all);
    let lost = Vec::from_iter((0..4).map(|it| spools.file(&format!("{it}.csv"), "a", it * 10..it * 10 + 10)));
    for window in 0..4 {
        spools.vouch("n000", window, &[&lost[window as usize]]);
        spools.vouch("n001", window, &[&all]);
    }
    assert!(spools.site.doctor().contains("MEND  readings: n000: has not delivered \"3.csv\""));
    assert!(spools.operate("feeds").contains(&format!("    {}  has not delivered \"1.csv\"", spools.window(1))));

    spools.operate(&format!("withdraw --node n000 --window {} --file 0.csv", spools.window(0)));
    spools.ends_final(0, "b,10,10\n");
    spools.waits(1, &lacks("n000", "1.csv"));
    spools.operate(&format!("declare-lost --node n000 --window {}", spools.window(1)));
    spools.ends_final(1, "b,10,10\n");
    spools.waits(2, &lacks("n000", "2.csv"));
    spools.operate("declare-lost --all-nodes");
    (2..4).for_each(|window| _ = spools.ends_final(window, "b,10,10\n"));
    assert!(spools.run("audit log").contains("admin        declared lost the readings that n000"));

    spools.deliver("n000", &lost[3]);
    spools.ends_final(3, "a,10,10\nb,10,10\n");
}

#[test]
fn a_file_that_its_keepers_have_lost_is_stored_when_it_comes_again() {
    let spools = Spools::new(&["n000"]);
    let (spooled, pushed) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 0..10));
    spools.deliver("n000", &spooled);
    spools.push("n001", 0, &[&pushed], None);
    spools.lose_packs();
    eventually("the doctor names both files", || {
        let report = spools.site.doctor();
        ["n000", "n001"].iter().all(|node| report.contains(&format!("from {node} is lost")))
    });

    spools.deliver_whole("n000", 0, &spooled);
    spools.push("n001", 0, &[&pushed], Some(&[&pushed]));
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}
