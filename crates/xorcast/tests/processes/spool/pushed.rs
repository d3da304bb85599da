//! Tables that are fed by `ingest`.

use serde_json::json;

use super::{File, NO_RECEIPT, Spools, UNNAMED, lacks};

#[test]
fn a_schedule_misses_boxes_that_have_pushed_and_fall_silent() {
    let spools = Spools::stretched(1, &super::counting_equal_files(), "--nodes-per-segment 4", &[]);
    let (boxes, send) = (["n000", "n001", "n002", "n003"], |node: &str, window: i64| {
        let file = spools.file("a.csv", "a", window * 10..window * 10 + 10);
        spools.push(node, window, &[], Some(&[&file]));
        spools.push(node, window, &[&file], None);
    });
    // A box is a source from its first push on, so all four have pushed before any vouches.
    boxes.iter().for_each(|node| _ = spools.push(node, 0, &[&spools.file("a.csv", "a", 0..10)], None));
    boxes.iter().for_each(|node| send(node, 0));
    spools.ends_final(0, "a,40,40\n");

    send("n000", 1);
    spools.waits(1, &format!("n003/.ingest {NO_RECEIPT}"));
    let report = spools.result(1, "--provisional", |_, it| it["missing_boxes"] == json!(boxes[1..]));
    assert_eq!(report["missing_share"], 0.75);
    assert!(spools.site.doctor().contains("n001/.ingest"));
    send("n001", 1);
    spools.push("n002", 1, &[], Some(&[]));
    spools.waits(1, "n003/.ingest");
    spools.operate("stop-feeding --node n003");
    spools.ends_final(1, "a,20,20\n");
}

#[test]
fn without_receipts_submit_works_as_ever_but_no_scheduled_result_is_final() {
    let spools = Spools::new(&[]);
    let (file, other) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 0..10));
    spools.push("n000", 0, &[&file], None);
    assert_eq!(spools.result(0, "--provisional", |rows, _| rows == "a,10,10\n")["provisional"], true);
    spools.site.ok(&spools.submit(0));
    assert_eq!(spools.new_finals(0), ["a,10,10\n"]);

    spools.push("n000", 0, &[], Some(&[&other]));
    spools.waits(0, &lacks("n000/.ingest", "b.csv"));
    spools.push("n000", 0, &[&other], None);
    spools.waits(0, UNNAMED);
    spools.push("n000", 0, &[], Some(&[&file]));
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn no_receipt_is_sent_if_it_or_one_of_its_files_is_bad() {
    let spools = Spools::new(&[]);
    let (good, bad) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 0..10).followed_by("no,row\n"));
    let command = spools.ingest("n000", 0, &[&good], Some(&[&good]));
    spools.site.write(&spools.receipt(0, &[]).name, "");
    spools.site.fails(&command, 2, "empty");
    assert_eq!(spools.operate("windows"), "");
    spools.site.fails(&spools.ingest("n000", 0, &[&good, &bad], Some(&[&good])), 2, "b.csv");
    assert!(spools.operate("feeds").contains(NO_RECEIPT));
    spools.push("n000", 0, &[&good], Some(&[&good]));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn two_pushed_files_with_the_same_bytes_both_count_and_the_command_says_so() {
    let spools = Spools::new(&[]);
    let [one, twin] = ["a.csv", "b.csv"].map(|name| spools.file(name, "a", 0..10));
    let said = spools.push("n000", 0, &[&one, &twin], Some(&[&one, &twin]));
    assert!(said.contains("same bytes") && said.contains("both count"), "{said}");
    spools.ends_final(0, "a,20,20\n");
    spools.operate(&format!("withdraw --node n000 --window {} --file b.csv", spools.window(0)));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_receipt_that_names_two_files_with_the_same_bytes_waits_for_both() {
    let spools = Spools::new(&[]);
    let [one, twin] = ["a.csv", "b.csv"].map(|name| spools.file(name, "a", 0..10));
    spools.push("n000", 0, &[&one], Some(&[&one, &twin]));
    spools.waits(0, "n000/.ingest has not delivered");
    spools.push("n000", 0, &[&twin], None);
    spools.ends_final(0, "a,20,20\n");
}

/// As when the files have no time in them, and nothing has changed since the last window.
#[test]
fn bytes_that_were_pushed_for_another_window_do_not_satisfy_a_receipt() {
    let spools = Spools::new(&[]);
    let (same, other) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 10..20));
    spools.push("n000", 0, &[&same], Some(&[&same]));
    spools.push("n000", 1, &[&other], Some(&[&same, &other]));
    spools.waits(1, &lacks("n000/.ingest", "a.csv"));
    spools.push("n000", 1, &[&same], None);
    spools.ends_final(1, "a,10,10\nb,10,10\n");
}

#[test]
fn a_last_line_without_an_end_is_taken_only_if_a_receipt_names_the_file() {
    let spools = Spools::new(&[]);
    let [one, other] = ["a", "b"].map(|key| File::new(key, format!("ts,k,v\n{},{key},98", spools.time(0))));
    spools.site.fails(&spools.ingest("n000", 0, &[&one], None), 2, "line 2: the last line has no end");
    spools.site.fails(&spools.ingest("n000", 0, &[&one], Some(&[&other])), 2, "line 2: the last line has no end");
    spools.push("n000", 0, &[&one], Some(&[&one, &other]));
    spools.push("n000", 0, &[&other], None);
    spools.ends_final(0, "a,1,98\nb,1,98\n");
    spools.site.write("t.sql", super::SCHEMA);
    spools.site.write("all.sql", "SELECT v FROM t");
    spools.site.ok("run --input a --schema t.sql --sql all.sql --output all.csv --nodes-per-segment 3");
    assert_eq!(spools.site.read("all.csv"), "v\n98\n");
}
