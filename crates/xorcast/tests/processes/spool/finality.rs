//! Neither the order of files and receipts, nor the times in them, can make a short result final.

use serde_json::json;

use super::{File, NO_RECEIPT, Spools, UNNAMED, lacks};

#[test]
fn rows_go_to_their_windows_and_the_result_names_the_source_that_is_silent() {
    let spools = Spools::new(&["n000", "n001", "n002"]);
    let site = &spools.site;
    // A collector may use one name for every file.
    let [first, crossing, last] = [0..5, 5..12, 12..20].map(|seconds| spools.file("data.csv", "a", seconds));
    [&first, &crossing].iter().for_each(|file| spools.deliver("n000", file));
    spools.vouch("n000", 0, &[&first, &crossing]);
    spools.deliver_whole("n001", 0, &spools.file("data.csv", "b", (0..10).chain(0..5)));
    spools.deliver_whole("n002", 0, &spools.file("data.csv", "b", 0..5));
    spools.ends_final(0, "a,10,10\nb,20,20\n");

    spools.vouch("n000", 1, &[&crossing, &last]);
    spools.deliver("n000", &last);
    spools.deliver_whole("n002", 1, &spools.file("data.csv", "b", 10..15));
    let report = spools.result(1, "--provisional", |_, report| report["missing_boxes"] == json!(["n001"]));
    assert_eq!(spools.rows(), "a,10,10\nb,5,5\n");
    assert_eq!(report["keys"], json!([{"key": "a", "missing_share": 0.0}, {"key": "b", "missing_share": 0.75}]));
    let (id, silent) = (report["job_id"].as_str().unwrap(), format!("n001 {NO_RECEIPT}"));
    assert!(spools.run(&format!("job fetch --job-id {id} --output x --provisional")).contains(&silent));
    site.fails(&format!("job fetch --cluster c --job-id {id} --output x"), 4, "provisional");
    spools.run("schedule result --name s --output out.csv");
    assert_eq!(spools.rows(), "a,10,10\nb,20,20\n");
    spools.waits(1, &silent);

    spools.vouch("n001", 1, &[]);
    let report = spools.ends_final(1, "a,10,10\nb,5,5\n");
    assert_eq!(report["keys"][1], json!({"key": "b", "missing_share": 0.75}), "an honest collector can lose a meter");
}

#[test]
fn a_collector_that_was_down_sends_no_receipt_and_the_window_waits_for_an_operator() {
    let spools = Spools::with_long_windows(&["n000"]);
    let [before, ends, after] = [vec![0, 5, 9], vec![10, 19], vec![20, 25, 29]].map(|it| spools.file("f.csv", "a", it));
    spools.deliver_whole("n000", 0, &before);
    spools.deliver("n000", &ends);
    spools.deliver_whole("n000", 2, &after);
    [0, 2].iter().for_each(|&window| _ = spools.ends_final(window, "a,3,3\n"));
    spools.waits(1, NO_RECEIPT);
    let finding = format!("MEND  readings: n000: {NO_RECEIPT} for window {}", spools.window(1));
    assert!(spools.site.doctor().contains(&finding), "{}", spools.site.doctor());

    spools.operate(&format!("declare-lost --node n000 --window {}", spools.window(1)));
    spools.ends_final(1, "a,2,2\n");
    assert!(spools.site.doctor().contains("ok    readings"));
}

#[test]
fn the_next_windows_file_may_overtake_this_windows_last() {
    let spools = Spools::new(&["n000"]);
    let [most, last, next] = [0..9, 9..10, 10..20].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    [&most, &next].iter().for_each(|file| spools.deliver("n000", file));
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&most, &last]);
    spools.waits(0, &lacks("n000", "9.csv"));
    spools.deliver("n000", &last);
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_later_windows_receipt_vouches_for_no_earlier_one() {
    let spools = Spools::new(&["n000"]);
    let files = Vec::from_iter((0..5).map(|it| spools.file(&format!("{it}.csv"), "a", [it * 2])));
    spools.deliver("n000", &files[0]);
    spools.vouch("n000", 1, &[]);
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &Vec::from_iter(&files));
    for file in files[1..].iter().rev() {
        spools.waits(0, "n000 has not delivered");
        spools.deliver("n000", file);
    }
    spools.ends_final(0, "a,5,5\n");
}

#[test]
fn a_file_that_reaches_the_close_may_be_followed_by_a_second() {
    let spools = Spools::new(&["n000"]);
    let [first, second] = ["a", "b"].map(|key| spools.file(&format!("{key}.csv"), key, 0..10));
    spools.deliver("n000", &first);
    spools.waits(0, NO_RECEIPT);
    spools.deliver("n000", &second);
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&first]);
    spools.waits(0, UNNAMED);
    spools.vouch("n000", 0, &[&second]);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_final_result_says_how_many_late_rows_it_lacks_until_a_receipt_names_them() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    let first = spools.ends_final(0, "a,10,10\n");
    let late = spools.file("b.csv", "b", 3..20);
    spools.deliver("n000", &late);
    spools.waits(0, UNNAMED);
    let served = spools.result(0, "", |_, _| true);
    assert_eq!((&served["job_id"], &served["later_rows"]), (&first["job_id"], &json!(7)));
    spools.vouch("n000", 1, &[&late]);
    spools.ends_final(0, "a,10,10\nb,7,7\n");
}

#[test]
fn a_marker_or_an_empty_receipt_is_set_aside_and_vouches_for_nothing() {
    let spools = Spools::new(&["n000"]);
    let (file, window) = (spools.file("a.csv", "a", 0..10), spools.window(0));
    spools.deliver("n000", &file);
    spools.deliver("n000", &File::new(&format!("{window}.end"), ""));
    let [(_, reason)] = &spools.refused("n000")[..] else { panic!() };
    assert!(reason.contains("WINDOW.receipt") && reason.contains("sha256sum"), "{reason}");
    assert!(!spools.operate("windows").contains("refused"));
    spools.waits(0, NO_RECEIPT);

    spools.deliver("n000", &File::new(&format!("{window}.receipt"), ""));
    assert!(spools.refused("n000")[1].1.contains("none"));
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&file]);
    assert_eq!(spools.ends_final(0, "a,10,10\n")["refused_files"], json!([]));
}

#[test]
fn a_window_for_which_every_source_says_none_is_final_and_empty() {
    let spools = Spools::new(&["n000", "n001"]);
    ["n000", "n001"].iter().for_each(|source| spools.vouch(source, 0, &[]));
    spools.result(0, "", |rows, _| rows.is_empty());
}

#[test]
fn a_receipt_that_was_written_before_its_window_waits_for_the_close_even_if_its_box_was_down() {
    let spools = Spools::new(&["n000"]);
    spools.fault("kill n000");
    let window = spools.next_window() + 1;
    let (receipt, start_unix_s) = (spools.receipt(window, &[]), spools.window(window).start_unix_s);
    spools.drop_in("n000", &receipt);
    let now_unix_s = || chrono::Utc::now().timestamp();
    crate::harness::eventually("the window begins", || now_unix_s() > start_unix_s);
    spools.fault("restart n000");
    spools.wait_until_taken("n000", &receipt.name);
    assert!(now_unix_s() >= start_unix_s + super::WINDOW_S - 1);
}

#[test]
fn a_receipt_from_a_clock_that_is_fast_waits_for_the_rows_that_follow_it() {
    assert_fast_receipt_waits(&[], &[]);
}

#[test]
fn a_receipt_from_a_clock_that_is_fast_still_waits_after_a_restart() {
    assert_fast_receipt_waits(&[], &["kill n000", "restart n000"]);
}

#[test]
fn a_receipt_from_a_clock_that_is_fast_waits_though_its_box_was_down_until_the_close() {
    assert_fast_receipt_waits(&["kill n000"], &["restart n000"]);
}

fn assert_fast_receipt_waits(faults_before_it: &[&str], faults_after_close: &[&str]) {
    let spools = Spools::new(&["n000"]);
    let (window, now_unix_s) = (spools.next_window() + 1, || chrono::Utc::now().timestamp());
    let (start_unix_s, second) = (spools.window(window).start_unix_s, window * super::WINDOW_S);
    let [head, tail] =
        [("a.csv", 0..2), ("b.csv", 2..10)].map(|(name, it)| spools.file(name, "a", it.map(|s| second + s)));
    spools.deliver("n000", &head);
    faults_before_it.iter().for_each(|it| spools.fault(it));
    let (receipt, draft) = (spools.receipt(window, &[&head]), spools.folder("n000").join(".draft"));
    std::fs::write(&draft, &receipt.bytes).unwrap();
    let close = std::time::UNIX_EPOCH + std::time::Duration::from_secs((start_unix_s + super::WINDOW_S) as u64);
    std::fs::File::open(&draft).unwrap().set_modified(close).unwrap();
    std::fs::rename(draft, spools.folder("n000").join(&receipt.name)).unwrap();
    crate::harness::eventually("the window closes", || now_unix_s() > start_unix_s + super::WINDOW_S);
    faults_after_close.iter().for_each(|it| spools.fault(it));
    crate::harness::eventually("doctor says so", || spools.site.doctor().contains("s fast, so each receipt waits"));
    spools.waits(window, NO_RECEIPT);
    spools.deliver("n000", &tail);
    spools.vouch("n000", window + 1, &[&tail]);
    crate::harness::eventually("all is taken", || spools.waiting("n000").is_empty());
    spools.ends_final(window, "a,10,10\n");
}

#[test]
fn ingest_refuses_a_receipt_that_is_dated_after_a_close_still_to_come() {
    let spools = Spools::new(&["n000"]);
    let window = spools.next_window() + 3;
    let command = spools.ingest("n001", window, &[], Some(&[]));
    let close = std::time::UNIX_EPOCH + std::time::Duration::from_secs(spools.window(window + 1).start_unix_s as u64);
    std::fs::File::open(spools.site.path(&spools.receipt(window, &[]).name)).unwrap().set_modified(close).unwrap();
    spools.site.fails(&command, 2, "s fast");
}
