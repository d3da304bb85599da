//! Short deliveries that no box can tell from whole ones. Each must be put right as soon as the truth arrives.

use std::fs;

use super::{File, SCHEMA, Spools, UNNAMED};
use crate::harness::eventually;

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

fn fail_over_with_a_correction_alone(spools: &Spools, left: &File) {
    fs::create_dir_all(spools.folder("n001/@x")).unwrap();
    spools.fault("kill n000");
    [left, &spools.receipt(0, &[left])].iter().for_each(|it| spools.drop_in("n000/@x", it));
    spools.deliver_whole("n001/@x", 0, &spools.file("c.csv", "c", [9]));
}

/// The grid sees just what it would if the correction were the window's only file.
#[test]
fn an_announced_source_that_fails_over_is_taken_at_its_word_for_a_window_that_the_grid_knew_nothing_of() {
    let spools = Spools::new(&["n000/@x"]);
    fail_over_with_a_correction_alone(&spools, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "c,1,1\n");
}

#[test]
fn a_table_that_every_box_may_feed_waits_for_the_box_that_a_source_has_left() {
    let spools = Spools::new(&[]);
    fs::create_dir_all(spools.folder("n000/@x")).unwrap();
    spools.operate("start-feeding --source @x");
    spools.wait_for_sources(&["n000", "@x"]);
    fail_over_with_a_correction_alone(&spools, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, "n000 has sent no receipt");
}

#[test]
fn a_source_that_fails_over_and_shows_less_than_before_is_in_doubt_until_it_shows_all() {
    let spools = Spools::new(&["n000/@x"]);
    let (first, correction) = (spools.file("b.csv", "b", [0]), spools.file("c.csv", "c", [9]));
    spools.deliver_whole("n000/@x", 0, &first);
    spools.ends_final(0, "b,1,1\n");
    let left = spools.file("a.csv", "a", 0..10);
    fail_over_with_a_correction_alone(&spools, &left);
    spools.waits(0, "@x has a new spool");
    spools.deliver("n001/@x", &left);
    spools.vouch("n001/@x", 0, &[&first, &left, &correction]);
    spools.ends_final(0, "a,10,10\nb,1,1\nc,1,1\n");
}

#[test]
fn a_table_waits_for_a_silent_box_that_had_no_folder_until_it_is_back_or_stopped() {
    let spools = Spools::new(&["n000"]);
    spools.fault("kill n002");
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, "n002 has sent no receipt");
    spools.fault("restart n002");
    spools.wait_for_sources(&["n000"]);
    spools.ends_final(0, "a,10,10\n");
    spools.fault("kill n002");
    spools.operate("stop-feeding --node n002");
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "b", 10..20));
    spools.ends_final(1, "b,10,10\n");
}

/// Its answer, or why it was refused.
fn query(spools: &Spools, window: i64) -> String {
    let range = format!("--from {} --to {}", spools.window(window), spools.window(window + 1));
    let mut command = spools.site.command(&format!("sql --cluster c {range}"));
    let output = command.arg("SELECT concat(count(*), ' rows') AS n FROM t").output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn a_dead_box_holds_back_only_the_windows_that_it_has_not_answered_for() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "a,10,10\n");
    spools.fault("kill n002");
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "b", 10..20));
    spools.waits(1, "n002 has sent no receipt");
    assert!(query(&spools, 0).contains("10 rows"));
    assert!(query(&spools, 1).contains("n002 has sent no receipt"));
}

#[test]
fn a_query_is_not_final_without_a_box_that_has_just_died() {
    let spools = Spools::on("--nodes-per-segment 5", &[]);
    spools.run("schedule remove --name s");
    fs::create_dir_all(spools.folder("n000")).unwrap();
    spools.wait_for_sources(&["n000"]);
    let (file, later) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 10..20));
    spools.deliver_whole("n000", 0, &file);
    eventually("the first window is whole", || query(&spools, 0).contains("10 rows"));
    spools.deliver("n000", &later);
    spools.fault("kill n004");
    spools.vouch("n000", 1, &[&later]);
    assert!(query(&spools, 1).contains("n004 has sent no receipt"));
}

#[test]
fn a_box_that_was_stopped_while_it_was_dead_is_awaited_again_once_it_has_been_back() {
    let spools = Spools::new(&["n000"]);
    spools.fault("kill n002");
    spools.operate("stop-feeding --node n002");
    spools.fault("restart n002");
    // Nothing shows when the leader has asked it, which it does several times a second.
    std::thread::sleep(std::time::Duration::from_secs(5));
    spools.fault("kill n002");
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, "n002 has sent no receipt");
}

#[test]
fn a_table_waits_for_a_collector_that_was_installed_while_its_box_was_down() {
    let spools = Spools::new(&["n000"]);
    let unheard = spools.file("b.csv", "b", 0..10);
    spools.fault("kill n001");
    fs::create_dir_all(spools.folder("n001")).unwrap();
    [&unheard, &spools.receipt(0, &[&unheard])].iter().for_each(|it| spools.drop_in("n001", it));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, "n001 has sent no receipt");
    spools.fault("restart n001");
    spools.result(0, "", |_, _| true);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_table_of_announced_sources_waits_for_no_other_box_and_leaves_other_files_where_they_are() {
    let spools = Spools::with_schema(&SCHEMA.replace("WITH (", "WITH (sources = 'announced', "), &["n000"]);
    let unannounced = spools.file("b.csv", "b", 0..10);
    fs::create_dir_all(spools.folder("n001")).unwrap();
    [&unannounced, &spools.receipt(0, &[&unannounced])].iter().for_each(|it| spools.drop_in("n001", it));
    eventually("doctor names the folder", || spools.site.doctor().contains("source \".\" was not announced"));
    spools.fault("kill n002");
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "a,10,10\n");
    assert!(spools.folder("n001").join("b.csv").exists());
    spools.operate("start-feeding --node n001");
    spools.result(0, "", |rows, _| rows.contains("b,"));
    spools.ends_final(0, "a,10,10\nb,10,10\n");

    spools.operate("stop-feeding --node n001");
    spools.drop_in("n001", &spools.file("c.csv", "c", [0]));
    eventually("doctor names it again", || spools.site.doctor().contains("was not announced"));
    spools.wait_for_sources(&["n000"]);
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
