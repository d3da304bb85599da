//! A source whose name starts with `@` is one source, through whichever box.

use std::fs;

use super::{NO_RECEIPT, Spools, UNNAMED, lacks};

#[test]
fn a_collector_that_fails_over_counts_once_with_no_operator_though_its_first_box_returns() {
    let spools = Spools::new(&["n000/@north", "n002"]);
    let [first, last] = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    let outbox = [&first, &last, &spools.receipt(0, &[&first, &last])];
    spools.deliver_whole("n002", 0, &spools.file("c.csv", "c", [0]));
    spools.deliver("n000/@north", &first);
    spools.fault("kill n000");
    outbox[1..].iter().for_each(|file| spools.drop_in("n000/@north", file));
    spools.waits(0, &format!("@north {NO_RECEIPT}"));

    fs::create_dir_all(spools.folder("n001/@north")).unwrap();
    outbox.iter().for_each(|file| spools.deliver("n001/@north", file));
    spools.ends_final(0, "a,10,10\nc,1,1\n");

    spools.fault("restart n000");
    outbox.iter().for_each(|file| spools.wait_until_taken("n000/@north", &file.name));
    spools.ends_final(0, "a,10,10\nc,1,1\n");
    spools.wait_for_sources(&["@north", "n002"]);
}

#[test]
fn a_pusher_with_a_name_may_send_each_file_through_any_box() {
    let spools = Spools::new(&[]);
    let [first, last] = [0..5, 5..10].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    let push = |node, files: &[_], vouched| format!("{} --source @south", spools.ingest(node, 0, files, vouched));
    spools.site.ok(&push("n000", &[&first], None));
    let other = last.named(&first.name);
    spools.site.fails(&push("n001", &[&other], None), 2, "with other content");
    assert!(spools.site.ok(&push("n001", &[&first], None)).contains("acknowledged before"));
    let both = [&first, &last];
    spools.site.ok(&push("n001", &[], Some(&both)));
    spools.waits(0, &lacks("@south", &last.name));
    spools.site.ok(&push("n002", &both, None));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn an_operator_names_such_a_source_without_a_box_and_a_word_about_its_box_leaves_it_owing() {
    let spools = Spools::new(&["n000"]);
    std::fs::create_dir(spools.folder("n000/@north")).unwrap();
    spools.operate("start-feeding --source @north");
    spools.wait_for_sources(&["n000", "@north"]);
    let (window, good) = (spools.window(0), spools.file("good.csv", "b", 0..10));
    spools.operate("start-feeding --source @south");
    spools.deliver("n000/@north", &spools.file("half.csv", "b", 0..4));
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.operate("declare-lost --node n000");
    spools.waits(0, &format!("@north {NO_RECEIPT}"));
    spools.deliver_whole("n000/@north", 0, &good);
    spools.waits(0, UNNAMED);
    spools.operate(&format!("withdraw --source @north --window {window} --file half.csv"));
    spools.waits(0, &format!("@south {NO_RECEIPT}"));
    spools.operate(&format!("declare-lost --all-nodes --window {window}"));
    spools.ends_final(0, "a,10,10\nb,10,10\n");

    spools.operate("stop-feeding --source @south");
    spools.wait_for_sources(&["n000", "@north"]);
    for (source, reason) in [("north", "name a node"), ("@", "no name for a source"), ("@a/", "no name for a source")] {
        spools.site.fails(&format!("table start-feeding --cluster c --table t --source {source}"), 2, reason);
    }
}
