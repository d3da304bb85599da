//! Who owes a receipt.

use std::fs;

use serde_json::json;

use super::{NO_RECEIPT, SCHEMA, SQL, Spools, lacks};
use crate::harness::eventually;

#[test]
fn each_of_two_collectors_on_a_box_owes_its_own_receipt() {
    let spools = Spools::with_long_windows(&["n000/a", "n000/b"]);
    spools.deliver_whole("n000/a", 0, &spools.file("data.csv", "a", 0..10));
    let silent = format!("n000/b {NO_RECEIPT}");
    spools.waits(0, &silent);
    let report = spools.result(0, "--provisional", |_, it| it["missing_sources"].as_array().unwrap().len() == 1);
    let missing = &report["missing_sources"][0];
    assert_eq!(json!([missing["node"], missing["source"], missing["lacks_receipt"]]), json!(["n000", "b", true]));
    assert!(spools.site.doctor().contains(&format!("MEND  readings: n000/b: {NO_RECEIPT}")));

    // The log remembers a source, whatever happens to its folder.
    spools.lose_spool("n000", || spools.fault("wipe n000"));
    fs::create_dir(spools.folder("n000/a")).unwrap();
    spools.vouch("n000/a", 1, &[]);
    spools.waits(0, &silent);
    fs::create_dir(spools.folder("n000/b")).unwrap();
    spools.deliver_whole("n000/b", 0, &spools.file("data.csv", "b", 0..10));
    spools.waits(0, "n000/b has a new spool");
    spools.operate("declare-lost --node n000 --source b");
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn two_collectors_that_share_a_folder_are_not_final_while_a_file_of_one_is_unnamed() {
    let spools = Spools::new(&["n000"]);
    let [one, other] = ["a", "b"].map(|key| spools.file(&format!("{key}.csv"), key, 0..10));
    spools.deliver("n000", &other);
    spools.deliver_whole("n000", 0, &one);
    spools.waits(0, super::UNNAMED);
    spools.vouch("n000", 0, &[&other]);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn an_operators_word_on_one_source_leaves_the_boxs_others_owing() {
    let spools = Spools::new(&["n000/a", "n000/b", "n000/c"]);
    let (window, lost) = (spools.window(0), spools.file("lost.csv", "c", 0..10));
    spools.deliver("n000/a", &spools.file("a.csv", "a", 0..10));
    spools.vouch("n000/c", 0, &[&lost]);
    spools.site.fails("table stop-feeding --cluster c --table t --node n000 --source typo", 2, "n000");
    spools.site.fails("table declare-lost --cluster c --table t --node n000 --source typo", 2, "n000");

    spools.operate("stop-feeding --node n000 --source b");
    spools.wait_for_sources(&["n000/a", "n000/c"]);
    spools.waits(0, &format!("n000/a {NO_RECEIPT}"));
    spools.operate(&format!("declare-lost --node n000 --source a --window {window}"));
    spools.waits(0, &lacks("n000/c", "lost.csv"));
    spools.operate(&format!("withdraw --node n000 --source c --window {window} --file lost.csv"));
    spools.ends_final(0, "a,10,10\n");
    assert!(spools.run("audit log").contains("admin        stopped source \"b\" of n000 feeding"));

    spools.deliver("n000/b", &spools.file("b.csv", "b", 0..10));
    spools.waits(0, &format!("n000/b {NO_RECEIPT}"));
    spools.operate("stop-feeding --node n000");
    spools.result(0, "--provisional", |rows, _| rows == "a,10,10\nb,10,10\n");
    assert_eq!(spools.new_finals(0), [""; 0], "nobody vouches for a table without a source");
}

#[test]
fn a_tables_folder_is_a_source_once_it_holds_a_file_and_hidden_folders_never_are() {
    let spools = Spools::new(&["n000/a"]);
    for hidden in ["n000/.hidden", "n000/refused"] {
        fs::create_dir(spools.folder(hidden)).unwrap();
        spools.drop_in(hidden, &spools.file("x.csv", "x", 0..10));
    }
    spools.deliver_whole("n000/a", 0, &spools.file("a.csv", "a", 0..10));
    spools.ends_final(0, "a,10,10\n");
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "b", 10..20));
    spools.waits(1, &format!("n000/a {NO_RECEIPT}"));
    spools.deliver_whole("n000/a", 2, &spools.file("a.csv", "a", 20..30));
    spools.waits(2, &format!("n000 {NO_RECEIPT}"));
    spools.vouch("n000", 2, &[]);
    spools.ends_final(2, "a,10,10\n");
}

#[test]
fn a_box_that_is_down_when_feeding_begins_is_missed_until_it_denies_having_a_folder() {
    let spools = Spools::new(&[]);
    spools.fault("kill n002");
    spools.site.write("u.sql", &SCHEMA.replace("TABLE t", "TABLE u"));
    spools.site.write("job.sql", &SQL.replace("FROM t", "FROM u"));
    spools.run("table create --schema u.sql");
    let file = spools.file("all.csv", "a", 0..10);
    for file in [&file, &spools.receipt(0, &[&file])] {
        spools.site.write(&format!("c/spool/n000/u/{}", file.name), str::from_utf8(&file.bytes).unwrap());
    }
    let (window, feeds) = (spools.window(0), || spools.run("table feeds --table u"));
    let delivered = format!("n000  {window}\n");
    eventually("the dead box is counted on", || feeds() == format!("{delivered}n002  -\n    {window}  {NO_RECEIPT}\n"));
    spools.site.fails(&spools.submit(0), 4, "n002");
    spools.fault("restart n002");
    eventually("it is excused", || feeds() == delivered);
    spools.site.ok(&spools.submit(0));
}

#[test]
fn stopping_a_source_does_not_excuse_a_half_written_file_that_its_receipt_left_out() {
    let spools = Spools::new(&["n000", "n001"]);
    spools.deliver("n001", &spools.file("half.csv", "b", 0..4));
    spools.deliver_whole("n001", 0, &spools.file("b.csv", "b", 0..10));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    fs::remove_dir_all(spools.folder("n001")).unwrap();
    spools.operate("stop-feeding --node n001");
    spools.waits(0, super::UNNAMED);
    assert!(spools.operate("feeds").contains(&format!("n001  {}  stopped\n", spools.window(0))));
    assert!(spools.site.doctor().contains(&format!("n001: {}", super::UNNAMED)));
    spools.operate(&format!("withdraw --node n001 --window {} --file half.csv", spools.window(0)));
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_query_without_a_start_is_provisional_while_a_box_that_has_vouched_is_down() {
    let spools = Spools::new(&["n000", "n002"]);
    ["n000", "n002"].iter().for_each(|node| spools.deliver_whole(node, 0, &spools.file("a.csv", node, 0..10)));
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "n000", 10..20));
    spools.ends_final(0, "n000,10,10\nn002,10,10\n");
    let ask = |range: String| {
        let mut command = spools.site.command(&format!("sql --cluster c {range}"));
        let output = command.arg("SELECT count(*) AS n FROM t").output().unwrap();
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
    };
    let to = |window| format!("--to {}", spools.window(window));
    let [rows, said] = ask(to(1));
    assert!(rows == "n\n20\n" && said.contains("provisional: table \"t\" has no receipts"), "{said}");

    spools.fault("kill n002");
    eventually("it is seen to be down", || {
        let [rows, said] = ask(to(1));
        rows == "n\n20\n" && said.contains("provisional: boxes that are down (n002)")
    });
    assert_eq!(ask(format!("--from {} {}", spools.window(0), to(1))), ["n\n20\n", ""]);
    // These ask for a time that it has not vouched for.
    for range in [to(2), to(0), format!("--from {} {}", spools.window(-1), to(1))] {
        eventually("it is refused", || ask(range.clone())[1].contains("the input is not complete"));
    }
}
