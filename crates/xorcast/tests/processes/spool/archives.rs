//! A folder inside a table's is a source only once it is announced or has a receipt.

use std::fs;

use super::{NO_RECEIPT, Spools};
use crate::harness::eventually;

/// Window 0 is final, and then a folder gets a compressed, a joined and a plain copy of its files.
fn with_archive() -> Spools {
    let spools = Spools::with_long_windows(&["n000"]);
    let files = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    files.iter().for_each(|file| spools.deliver("n000", file));
    spools.vouch("n000", 0, &files.each_ref());
    spools.ends_final(0, "a,10,10\n");
    fs::create_dir(spools.folder("n000/sent")).unwrap();
    for copy in [files[0].gzipped(), files[1].clone(), spools.file("all.csv", "a", (0..20).rev())] {
        spools.drop_in("n000/sent", &copy);
    }
    eventually("doctor asks", || {
        spools.site.doctor().contains(&format!("n000/sent: {NO_RECEIPT} for table t and was not"))
    });
    spools.deliver_whole("n000", 1, &spools.file("10.csv", "a", 10..20));
    spools.waits(1, "its files are left alone");
    spools.result(1, "--provisional", |rows, _| rows == "a,10,10\n");
    spools
}

#[test]
fn an_archive_counts_in_no_result_and_keeps_its_files_whatever_becomes_of_its_box() {
    let spools = with_archive();
    spools.site.fails("table declare-lost --node n000 --source sent --table t --cluster c", 2, "may be an archive");
    spools.operate("declare-lost --node n000");
    spools.waits(1, "its files are left alone");

    spools.operate("stop-feeding --node n000 --source sent");
    ["wipe n000", "restart n000"].iter().for_each(|it| spools.fault(it));
    spools.deliver_whole("n000", 2, &spools.file("20.csv", "a", 20..30));
    (0..3).for_each(|window| _ = spools.ends_final(window, "a,10,10\n"));
    assert_eq!(spools.waiting("n000/sent").len(), 3);
    assert!(!spools.site.doctor().contains("sent:"));
}

#[test]
fn an_archive_that_is_moved_out_needs_no_command() {
    let spools = with_archive();
    fs::rename(spools.folder("n000/sent"), spools.site.path("sent")).unwrap();
    spools.wait_for_sources(&["n000"]);
    (0..2).for_each(|window| _ = spools.ends_final(window, "a,10,10\n"));
}

#[test]
fn a_new_collectors_files_are_taken_once_it_has_a_receipt_or_is_announced() {
    let spools = Spools::new(&["n000"]);
    let [b, c] = ["b", "c"].map(|key| spools.file("first.csv", key, 5..10));
    for (source, file) in [("n000/b", &b), ("n000/c", &c)] {
        fs::create_dir(spools.folder(source)).unwrap();
        spools.drop_in(source, file);
    }
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, &format!("n000/b {NO_RECEIPT}"));
    spools.vouch("n000/b", 0, &[&b]);
    spools.wait_until_taken("n000/b", &b.name);
    spools.waits(0, &format!("n000/c {NO_RECEIPT}"));
    assert!(spools.waiting("n000/c").contains(&c.name));

    spools.operate("start-feeding --node n000 --source c");
    spools.wait_until_taken("n000/c", &c.name);
    spools.operate(&format!("declare-lost --node n000 --window {}", spools.window(0)));
    spools.ends_final(0, "a,10,10\nb,5,5\nc,5,5\n");
}

#[test]
fn a_folder_inside_a_sources_holds_results_back_and_is_taken_only_once_it_is_announced() {
    let spools = Spools::new(&["n000/north"]);
    let inner = spools.file("b.csv", "b", 5..10);
    fs::create_dir(spools.folder("n000/north/sub")).unwrap();
    spools.drop_in("n000/north/sub", &inner);
    spools.deliver_whole("n000/north", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, &format!("n000/north/sub {NO_RECEIPT}"));
    assert!(spools.waiting("n000/north/sub").contains(&inner.name));

    spools.operate("start-feeding --node n000 --source north/sub");
    spools.vouch("n000/north/sub", 0, &[&inner]);
    spools.wait_until_taken("n000/north/sub", &inner.name);
    spools.ends_final(0, "a,10,10\nb,5,5\n");
}
