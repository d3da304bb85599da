//! In a spool a file is its content, and counts once.

use std::time::Duration;

use super::{File, SCHEMA, Spools, UNNAMED, lacks};
use crate::harness::eventually;

#[test]
fn the_same_bytes_count_once_under_any_name_but_once_for_each_source_if_the_table_says_so() {
    let spools = Spools::with_schema(&super::counting_equal_files(), &["n000", "n001"]);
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
fn equal_files_of_two_sources_wait_until_an_operator_keeps_both() {
    let spools = Spools::new(&["n000/a", "n000/b"]);
    ["n000/a", "n000/b"].iter().for_each(|source| spools.deliver_whole(source, 0, &spools.file("a.csv", "a", 0..10)));
    let dismiss = format!("table dismiss --cluster c --table t --window {}", spools.window(0));
    ["\"a.csv\"", "table withdraw", "--keep-rows"].iter().for_each(|words| spools.site.fails(&dismiss, 2, words));
    spools.operate("declare-lost --all-nodes");
    spools.waits(0, "n000/a has the same content");
    let said = crate::harness::expect(spools.site.spawn(&format!("{dismiss} --keep-rows")), 0).stderr;
    assert_eq!(String::from_utf8_lossy(&said).matches("kept the rows of \"a.csv\"").count(), 2);
    spools.ends_final(0, "a,20,20\n");
}

#[test]
fn equal_files_that_wait_count_once_the_table_is_altered_to_say_so() {
    let spools = Spools::new(&["n000/a", "n000/b"]);
    ["n000/a", "n000/b"].iter().for_each(|source| spools.deliver_whole(source, 1, &spools.file("b.csv", "a", 10..20)));
    spools.waits(1, "n000/a has the same content");
    let mut alter = spools.site.command("table alter --cluster c --sql");
    crate::harness::expect(alter.arg("ALTER TABLE t SET (equal_files = 'count')").spawn().unwrap(), 0);
    spools.ends_final(1, "a,20,20\n");
}

#[test]
fn a_file_that_comes_again_through_another_box_is_not_final_twice() {
    let spools = Spools::new(&["n000"]);
    let file = spools.file("a.csv", "a", 0..10);
    spools.deliver_whole("n000", 0, &file);
    spools.ends_final(0, "a,10,10\n");
    spools.push("n001", 0, &[&file], Some(&[&file]));
    spools.waits(0, "n000 has the same content");
    assert!(spools.site.doctor().contains("n000 has the same content"));
    spools.operate(&format!("withdraw --node n001 --window {} --file a.csv", spools.window(0)));
    spools.ends_final(0, "a,10,10\n");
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

#[test]
fn run_counts_equal_files_as_reference_does_and_says_so() {
    let site = crate::harness::Site::new();
    site.write("schema.sql", "CREATE TABLE t (v BIGINT)");
    site.write("job.sql", "SELECT sum(v) AS v FROM t");
    ["input/a.csv", "input/b.csv"].iter().for_each(|name| site.write(name, "v\n1\n"));
    site.fails(&format!("run {} --output out.csv --nodes-per-segment 3", crate::harness::TASK), 0, "the same bytes");
    assert_eq!(site.read("out.csv"), "v\n2\n");
}

#[test]
fn a_compressed_copy_from_another_source_is_in_doubt_by_either_route() {
    let spools = Spools::new(&["n000", "n001"]);
    let [first, second] = [0..10, 10..20].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    let copies = [&first, &second].map(|it| it.gzipped().named("copy.csv.gz"));
    spools.deliver_whole("n000", 0, &first);
    spools.deliver_whole("n001", 0, &copies[0]);
    spools.push("n001", 1, &[&copies[1]], None);
    spools.vouch("n001", 1, &[&copies[1]]);
    spools.deliver_whole("n000", 1, &second);
    for window in 0..2 {
        spools.waits(window, "has the same content");
        spools.operate(&format!("withdraw --node n001 --window {} --file copy.csv.gz", spools.window(window)));
        spools.ends_final(window, "a,10,10\n");
    }
}

#[test]
fn the_same_rows_in_another_order_or_spelling_are_in_doubt() {
    let spools = Spools::new(&["n000"]);
    let one = spools.file("a.csv", "a", [0, 1]);
    let copy = File::new("b.csv", format!("k;v;ts\r\na;1;{}\r\n\"a\";1;{}\r\n", spools.time(1), spools.time(0)));
    spools.vouch("n000", 0, &[&one, &copy]);
    [one, copy].iter().for_each(|file| spools.deliver("n000", file));
    spools.waits(0, "may be a copy");
    spools.operate(&format!("withdraw --node n000 --window {} --file b.csv", spools.window(0)));
    spools.ends_final(0, "a,2,2\n");
}

#[test]
fn a_copy_is_in_doubt_whatever_its_skipped_lines_and_unread_columns_say() {
    let spools = Spools::with_schema(&SCHEMA.replace("WITH (", "WITH (comment = '#', footer = 'End', "), &["n000"]);
    let texts = [
        "\nts,k,v\nROW\n",
        "Export of M1\nts,k,v\nROW\n",
        "ts,k,v\nROW\n# M1\n",
        "ts,k,v\nROW\nEnd of M1\n",
        "ts,k,v,meter\nROW,M1\n",
    ];
    let file =
        |name: String, text: &str, key| File::new(&name, text.replace("ROW", &format!("{},k{key},1", spools.time(0))));
    let pairs = (0..).zip(texts).flat_map(|(key, text)| {
        [file(format!("{key}.csv"), "ts,k,v\nROW\n", key), file(format!("copy{key}.csv"), text, key)]
    });
    let files = Vec::from_iter(pairs);
    spools.vouch("n000", 0, &Vec::from_iter(&files));
    files.iter().for_each(|file| spools.deliver("n000", file));
    for key in 0..texts.len() {
        spools.waits(0, "may be a copy");
        spools.operate(&format!("withdraw --node n000 --window {} --file copy{key}.csv", spools.window(0)));
    }
    spools.ends_final(0, &String::from_iter((0..texts.len()).map(|key| format!("k{key},1,1\n"))));
}

#[test]
fn equal_rows_under_other_titles_both_count_once_an_operator_has_said_so() {
    let spools = Spools::new(&["n000"]);
    let files = ["M1", "M2"]
        .map(|it| File::new(&format!("{it}.csv"), format!("Export of {it}\nts,k,v\n{},a,1\n", spools.time(0))));
    spools.vouch("n000", 0, &Vec::from_iter(&files));
    files.iter().for_each(|file| spools.deliver("n000", file));
    spools.waits(0, "may be a copy");
    spools.operate(&format!("dismiss --window {} --keep-rows", spools.window(0)));
    spools.ends_final(0, "a,2,2\n");
}
