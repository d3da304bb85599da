//! Short deliveries that no box can tell from whole ones. Each must be put right as soon as the truth arrives.

use std::fs;

use super::{File, Spools, UNNAMED, lacks};

impl Spools {
    /// The last final result is still served, and says that it is short.
    #[track_caller]
    fn admits_to_lacking(&self, window: i64, rows: u64) {
        self.result(window, "", |_, report| report["later_rows"] == rows);
    }
}

#[test]
fn a_receipt_that_may_leave_out_files_of_a_lost_spool_needs_an_operators_word() {
    let spools = Spools::new(&["n000"]);
    let (lost, correction) = (spools.file("a.csv", "a", 0..10), spools.file("c.csv", "c", [9]));
    spools
        .lose_spool("n000", || [&lost, &spools.receipt(0, &[&lost])].iter().for_each(|it| spools.drop_in("n000", it)));
    spools.deliver_whole("n000", 0, &correction);
    spools.waits(0, "n000 has a new spool");
    assert!(spools.site.doctor().contains("n000: has a new spool"));
    spools.operate("declare-lost --node n000");
    spools.ends_final(0, "c,1,1\n");

    spools.deliver("n000", &lost);
    spools.admits_to_lacking(0, 10);
    spools.waits(0, UNNAMED);
    spools.vouch("n000", 0, &[&lost]);
    spools.ends_final(0, "a,10,10\nc,1,1\n");
}

#[test]
fn known_issue_a_receipt_that_leaves_out_what_a_failover_left_behind_makes_a_short_result_final() {
    let spools = Spools::new(&["n000/@x"]);
    let (left, correction) = (spools.file("a.csv", "a", 0..10), spools.file("c.csv", "c", [9]));
    fs::create_dir_all(spools.folder("n001/@x")).unwrap();
    spools.fault("kill n000");
    [&left, &spools.receipt(0, &[&left])].iter().for_each(|it| spools.drop_in("n000/@x", it));
    spools.deliver_whole("n001/@x", 0, &correction);
    spools.ends_final(0, "c,1,1\n");
}

#[test]
fn a_table_that_most_boxes_feed_waits_for_a_silent_box_that_had_no_folder() {
    let spools = Spools::new(&["n000", "n001"]);
    spools.fault("kill n002");
    spools.wait_for_sources(&["n000", "n001", "n002"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.deliver_whole("n001", 0, &spools.file("b.csv", "b", 0..10));
    spools.waits(0, "n002 has sent no receipt");
    spools.fault("restart n002");
    spools.wait_for_sources(&["n000", "n001"]);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn known_issue_a_table_with_few_sources_misses_a_collector_that_was_installed_while_its_box_was_down() {
    let spools = Spools::new(&["n000"]);
    let [first, last] = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "b", it));
    spools.fault("kill n001");
    fs::create_dir_all(spools.folder("n001")).unwrap();
    [&first, &spools.receipt(0, &[&first, &last])].iter().for_each(|it| spools.drop_in("n001", it));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "a,10,10\n");

    spools.fault("restart n001");
    spools.admits_to_lacking(0, 5);
    spools.wait_until_taken("n001", &spools.receipt(0, &[]).name);
    spools.waits(0, &lacks("n001", "5.csv"));
    spools.deliver("n001", &last);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_pushed_file_that_was_cut_between_lines_is_in_no_final_result_once_the_whole_is_known() {
    let spools = Spools::new(&[]);
    let whole = spools.file("a.csv", "a", 0..1).followed_by(&format!("{},a,98765\n", spools.time(1)));
    let cut = File::new(&whole.name, &whole.bytes[..spools.file("", "a", 0..1).bytes.len()]);
    spools.push("n000", 0, &[&cut], None);
    spools.site.fails(&spools.ingest("n000", 0, &[&whole], None), 2, "a.csv");
    spools.push("n000", 0, &[], Some(&[&whole]));
    spools.waits(0, UNNAMED);

    spools.operate(&format!("withdraw --node n000 --window {} --file {}", spools.window(0), &cut.sha256()[..16]));
    spools.push("n000", 0, &[&whole], None);
    spools.ends_final(0, "a,2,98766\n");
}
