//! In a spool a file is its content, and counts once.

use std::time::Duration;

use super::{Spools, UNNAMED, lacks};
use crate::harness::eventually;

#[test]
fn the_same_bytes_count_once_under_any_name_but_once_for_each_box() {
    let spools = Spools::new(&["n000", "n001"]);
    let file = spools.file("a.csv", "a", 0..10);
    ["a.csv", "a.csv", "again.csv"].iter().for_each(|name| spools.deliver("n000", &file.named(name)));
    spools.vouch("n000", 0, &[&file]);
    spools.vouch("n001", 0, &[&file]);
    spools.waits(0, &lacks("n001", "a.csv"));
    spools.deliver("n001", &file);
    spools.ends_final(0, "a,20,20\n");
}

#[test]
fn a_window_that_is_sent_again_as_one_file_is_not_final_with_its_rows_twice() {
    let spools = Spools::new(&["n000"]);
    let [first, lost, last] = [0..3, 3..6, 6..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    spools.deliver("n000", &first);
    spools.lose_spool("n000", || {
        spools.fault("wipe n000");
        spools.drop_in("n000", &lost);
    });
    spools.deliver("n000", &last);
    spools.deliver_whole("n000", 0, &spools.file("resend.csv", "a", 0..10));
    let withdraw = |name| spools.operate(&format!("withdraw --node n000 --window {} --file {name}", spools.window(0)));
    spools.waits(0, "2 files that no receipt names");
    withdraw("0.csv");
    spools.waits(0, UNNAMED);
    withdraw("6.csv");
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_file_that_comes_by_ingest_and_by_the_spool_counts_once_in_either_order() {
    let spools = Spools::new(&["n000"]);
    let [first, second, crossing] =
        [0..10, 10..20, 20..35].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    spools.push("n000", 0, &[&first], None);
    spools.deliver("n000", &first);
    spools.vouch("n000", 0, &[&first]);
    spools.ends_final(0, "a,10,10\n");

    spools.deliver("n000", &second);
    assert!(spools.push("n000", 1, &[&second.named("other.csv")], None).contains("before"));
    spools.vouch("n000", 1, &[&second]);
    spools.ends_final(1, "a,10,10\n");

    spools.push("n000", 2, &[&crossing], None);
    spools.deliver("n000", &crossing);
    (2..4).for_each(|window| spools.vouch("n000", window, &[&crossing]));
    spools.ends_final(2, "a,10,10\n");
    spools.ends_final(3, "a,5,5\n");
}

#[test]
fn files_count_once_however_often_their_box_is_killed() {
    let spools = Spools::new(&["n000"]);
    let file = |it: i64| spools.file(&format!("{it:03}.csv"), "a", [it % 10, 10 + it / 10 % 10, 20 + it / 100]);
    let files = Vec::from_iter((0..200).map(file));
    spools.fault("cut n000");
    files.iter().for_each(|file| spools.drop_in("n000", file));
    (0..3).for_each(|window| spools.drop_in("n000", &spools.receipt(window, &Vec::from_iter(&files))));
    let left = || spools.waiting("n000").len();
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(left(), 203, "a box that is cut off removes nothing");
    spools.fault("heal n000");
    while let before @ 1.. = left() {
        eventually("the spool shrinks", || left() < before || left() == 0);
        std::thread::sleep(Duration::from_millis(before as u64 % 23));
        spools.fault("restart n000");
    }
    (0..3).for_each(|window| _ = spools.ends_final(window, "a,200,200\n"));
}

#[test]
fn a_compressed_copy_in_an_archive_folder_does_not_count() {
    let spools = Spools::new(&["n000"]);
    let files = [spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 5..15)];
    files.iter().for_each(|file| spools.deliver("n000", file));
    std::fs::create_dir(spools.folder("n000/sent")).unwrap();
    files.iter().for_each(|file| spools.deliver("n000/sent", &file.gzipped()));
    let refused = spools.refused("n000/sent");
    assert!(refused.len() == 2 && refused[0].1.contains("the same rows as \"a.csv\""), "{refused:?}");

    // Another collector's file of the same size is no copy.
    let other = spools.file("a.csv", "c", 0..10).gzipped();
    spools.deliver_whole("n000/sent", 0, &other);
    spools.vouch("n000", 0, &[&files[0], &files[1]]);
    spools.ends_final(0, "a,10,10\nb,5,5\nc,10,10\n");
}

#[test]
fn an_original_takes_the_place_of_its_compressed_copy_that_came_first() {
    let spools = Spools::new(&["n000"]);
    let file = spools.file("a.csv", "a", 0..10);
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "a", 10..20));
    std::fs::create_dir(spools.folder("n000/sent")).unwrap();
    spools.deliver("n000/sent", &file.gzipped());
    spools.deliver("n000", &file);
    spools.vouch("n000", 0, &[&file]);
    std::fs::remove_dir_all(spools.folder("n000/sent")).unwrap();
    spools.operate("stop-feeding --node n000 --source sent");
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_file_that_comes_again_through_another_box_is_not_final_twice() {
    let spools = Spools::new(&["n000"]);
    let file = spools.file("a.csv", "a", 0..10);
    spools.deliver_whole("n000", 0, &file);
    spools.ends_final(0, "a,10,10\n");
    spools.push("n001", 0, &[&file], Some(&[&file]));
    spools.waits(0, "the same bytes as a file of n000");
    assert!(spools.site.doctor().contains("the same bytes as a file of n000"));
    spools.operate(&format!("withdraw --node n001 --window {} --file a.csv", spools.window(0)));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn known_issue_joined_copies_in_an_archive_folder_count_in_provisional_results() {
    let spools = Spools::new(&["n000"]);
    let [first, last] = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    [&first, &last].iter().for_each(|file| spools.deliver("n000", file));
    std::fs::create_dir(spools.folder("n000/sent")).unwrap();
    spools.deliver("n000/sent", &spools.file("all.csv", "a", 0..10));
    spools.result(0, "--provisional", |rows, _| rows == "a,20,20\n");
}

#[test]
fn no_operator_vouches_unawares_for_the_copies_in_an_archive_folder() {
    let spools = Spools::new(&["n000"]);
    let files = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    files.iter().for_each(|file| spools.deliver("n000", file));
    spools.vouch("n000", 0, &[&files[0], &files[1]]);
    spools.ends_final(0, "a,10,10\n");
    std::fs::create_dir(spools.folder("n000/sent")).unwrap();
    spools.deliver("n000/sent", &spools.file("all.csv", "a", (0..10).rev()));
    // An archive may have the collector's receipts too.
    spools.vouch("n000/sent", 1, &[]);
    let window = spools.window(0);
    for words in
        ["stop-feeding --source sent", "declare-lost", &format!("declare-lost --source sent --window {window}")]
    {
        spools.site.fails(&format!("table {words} --node n000 --table t --cluster c"), 2, "may be an archive");
    }
    spools.operate(&format!("withdraw --node n000 --window {window} --file all.csv"));
    std::fs::remove_dir_all(spools.folder("n000/sent")).unwrap();
    spools.operate("stop-feeding --node n000 --source sent");
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn an_operator_vouches_for_a_second_collector_that_is_known_to_be_one() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "a,10,10\n");
    for source in ["n000/b", "n000/c"] {
        std::fs::create_dir(spools.folder(source)).unwrap();
        spools.deliver(source, &spools.file("first.csv", &source[5..], 5..10));
    }
    spools.operate("start-feeding --node n000 --source b");
    spools.deliver_whole("n000/c", 1, &spools.file("second.csv", "c", 10..20));
    spools.operate(&format!("declare-lost --node n000 --window {}", spools.window(0)));
    spools.ends_final(0, "a,10,10\nb,5,5\nc,5,5\n");
}

#[test]
fn a_file_with_another_value_in_an_earlier_window_is_no_copy() {
    let spools = Spools::new(&["n000/east", "n000/fixes"]);
    let with_late_row =
        |value| spools.file("a.csv", "a", 10..20).followed_by(&format!("{},a,{value}\n", spools.time(9)));
    spools.deliver("n000/east", &with_late_row(9));
    spools.deliver("n000/fixes", &with_late_row(8));
    assert!(!spools.folder("n000/fixes").join("refused").exists());
}
