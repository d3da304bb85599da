//! `withdraw` and `dismiss` say what they change, and take nothing that the operator did not mean.

use super::{Spools, UNNAMED};
use crate::harness::expect;

impl Spools {
    #[track_caller]
    fn says(&self, words: &str) -> String {
        String::from_utf8(expect(self.site.spawn(&format!("table {words} --table t --cluster c")), 0).stderr).unwrap()
    }

    #[track_caller]
    fn is_refused(&self, words: &str, reason: &str) {
        self.site.fails(&format!("table {words} --table t --cluster c"), 2, reason);
    }
}

#[test]
fn a_dismissal_is_for_one_source_unless_it_says_otherwise() {
    let spools = Spools::new(&["n000", "n001", "n002"]);
    for node in ["n000", "n001", "n002"] {
        spools.deliver_whole(node, 0, &spools.file(&format!("{node}.csv"), node, [0]).followed_by("modem,reset\n"));
    }
    let dismiss = format!("dismiss --window {}", spools.window(0));
    spools.is_refused(&dismiss, "\"n001.csv\"");
    let said = spools.says(&format!("{dismiss} --node n000"));
    assert!(said.contains("gave up \"n000.csv\"") && said.lines().count() == 1, "{said}");
    assert_eq!(spools.says(&format!("{dismiss} --all-nodes")).lines().count(), 2);
    spools.ends_final(0, "");
}

#[test]
fn a_file_that_no_receipt_can_name_any_more_is_kept_on_an_operators_word() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("ahead.csv", "a", [0, 10]));
    spools.deliver("n000", &spools.file("unknown.csv", "b", [11]));
    spools.vouch("n000", 1, &[]);
    let keep = format!("dismiss --window {} --keep-rows", spools.window(1));
    assert!(spools.says(&keep).contains("kept the rows of \"ahead.csv\""));
    spools.waits(1, UNNAMED);
    spools.is_refused(&keep, "\"unknown.csv\"");
    spools.says(&format!("{keep} --file unknown.csv"));
    spools.ends_final(1, "a,1,1\nb,1,1\n");
}

#[test]
fn a_copy_is_told_from_its_original_and_both_go_only_on_request() {
    let spools = Spools::new(&["n000", "n001"]);
    let file = spools.file("a.csv", "a", [0, 1]);
    ["n001", "n000"].into_iter().for_each(|node| spools.deliver_whole(node, 0, &file));
    let feeds = spools.operate("feeds");
    assert!(feeds.contains("may be a copy, as n001 has") && !feeds.contains("may be a copy, as n000 has"), "{feeds}");
    let withdraw = |node| format!("withdraw --window {} --file a.csv --node {node}", spools.window(0));
    assert!(spools.says(&withdraw("n000")).ends_with("from n000, with 2 rows\n"));
    spools.is_refused(&withdraw("n001"), "--last-copy");
    spools.ends_final(0, "a,2,2\n");
    spools.says(&withdraw("n001 --last-copy"));
    spools.ends_final(0, "");
}

#[test]
fn a_folder_that_gives_a_loaded_file_nothing_hides_neither_its_content_nor_its_name() {
    let spools = Spools::new(&["n000"]);
    let file = spools.file("a.csv", "a", [0]);
    spools.deliver_whole("n000", 0, &file);
    spools.ends_final(0, "a,1,1\n");
    for (day, name) in [(1, file.name.clone()), (2, file.sha256())] {
        std::fs::create_dir_all(spools.site.path(&format!("{day}/day={day}"))).unwrap();
        std::fs::write(spools.site.path(&format!("{day}/day={day}/a.csv")), &file.bytes).unwrap();
        spools.run(&format!("load --table t --source @{day} {day}"));
        spools.site.fails(&spools.submit(0), 4, "may be a copy");
        spools.says(&format!("withdraw --window {} --source @{day} --file {name}", spools.window(0)));
        spools.ends_final(0, "a,1,1\n");
    }
}
