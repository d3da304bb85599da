//! Mistakes of a sender that make a final result wrong, since nothing that it has sent shows them.

use super::{File, SCHEMA, Spools};

#[test]
fn known_issue_without_a_key_rows_that_two_different_files_share_count_twice() {
    let spools = Spools::new(&["n000"]);
    let (one, other) = (spools.file("a.csv", "a", [0, 1]), spools.file("b.csv", "a", [1, 2]));
    spools.vouch("n000", 0, &[&one, &other]);
    [one, other].iter().for_each(|file| spools.deliver("n000", file));
    spools.ends_final(0, "a,4,4\n");
}

#[test]
fn known_issue_a_csv_that_was_cut_before_its_receipt_was_made_passes_for_whole() {
    let spools = Spools::new(&["n000"]);
    let whole = format!("ts,k,v\n{0},a,5\n{0},b,123\n{0},c,7\n", spools.time(0));
    spools.deliver_whole("n000", 0, &File::new("a.csv", &whole[..whole.find("3\n").unwrap()]));
    spools.ends_final(0, "a,1,5\nb,1,12\n");
}

#[test]
fn a_correction_without_a_higher_version_is_final_once_the_wrong_file_is_withdrawn() {
    let spools = Spools::with_schema(&SCHEMA.replace("v BIGINT", "v BIGINT, PRIMARY KEY (k, ts)"), &["n000"]);
    let [wrong, right] = ["900", "9"].map(|it| File::new(it, format!("ts,k,v\n{},a,{it}\n", spools.time(0))));
    spools.vouch("n000", 0, &[&wrong, &right]);
    [wrong, right].iter().for_each(|file| spools.deliver("n000", file));
    spools.result(0, "--provisional", |_, report| report["conflicting_rows"] == 1 && report["provisional"] == true);
    spools
        .site
        .ok(&format!("table withdraw --cluster c --table t --node n000 --window {} --file 900", spools.window(0)));
    spools.ends_final(0, "a,1,9\n");
}

#[test]
fn known_issue_one_of_two_collectors_in_a_folder_vouches_for_both() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", [0]));
    spools.ends_final(0, "a,1,1\n");
    spools.deliver_whole("n000", 0, &spools.file("b.csv", "b", [0]));
    spools.ends_final(0, "a,1,1\nb,1,1\n");
}
