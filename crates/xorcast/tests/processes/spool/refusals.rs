//! Files and rows that a box cannot take.

use std::fs;

use super::{File, NO_RECEIPT, Spools, lacks};

#[test]
fn a_file_that_arrives_cut_holds_its_window_until_it_comes_whole() {
    let spools = Spools::new(&["n000"]);
    let (good, whole) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "b", 0..10).gzipped());
    let cut = File::new(&whole.name, &whole.bytes[..whole.bytes.len() - 20]);
    let receipt = spools.receipt(0, &[&good, &whole]);
    spools.fault("pause n000");
    [&good, &cut, &receipt].iter().for_each(|file| spools.drop_in("n000", file));
    spools.fault("resume n000");
    [&good, &cut, &receipt].iter().for_each(|file| spools.wait_until_taken("n000", &file.name));
    spools.waits(0, &lacks("n000", "b.csv.gz"));
    assert_eq!(fs::read(&spools.refused("n000")[0].0).unwrap(), cut.bytes);
    spools.deliver("n000", &whole);
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_refused_file_that_a_receipt_names_holds_its_window_until_it_is_dismissed() {
    let spools = Spools::new(&["n000", "n001"]);
    spools.deliver_whole("n001", 0, &spools.file("b.csv", "b", 0..10));
    let many = spools.file("a.csv", "a", (0..20_000).map(|row| row % 10));
    spools.deliver_whole("n000", 0, &many.followed_by("no,row\n"));
    let [(path, reason)] = &spools.refused("n000")[..] else { panic!() };
    assert!(reason.contains("line 20002"), "{reason}");
    spools.waits(0, "line 20002");
    assert!(spools.operate("windows").contains("  1 refused"));
    spools
        .result(0, "--provisional", |rows, report| rows == "b,10,10\n" && report["refused_files"][0]["node"] == "n000");

    // A mended file is another file. It needs a receipt of its own, and does not settle the refused one.
    let mended = many.named(path.file_name().unwrap().to_str().unwrap());
    fs::remove_file(path).unwrap();
    spools.deliver_whole("n000", 0, &mended);
    assert!(fs::read_dir(path.parent().unwrap()).unwrap().next().is_none());
    spools.waits(0, &lacks("n000", "a.csv"));
    spools.operate(&format!("dismiss --window {}", spools.window(0)));
    spools.ends_final(0, "a,20000,20000\nb,10,10\n");
}

#[test]
fn dismissing_a_refused_file_does_not_stand_in_for_a_receipt() {
    let spools = Spools::new(&["n000"]);
    let (good, bad) = (spools.file("a.csv", "a", 0..5), spools.file("b.csv", "a", 5..10).followed_by("no,row\n"));
    [&good, &bad].iter().for_each(|file| spools.deliver("n000", file));
    spools.operate(&format!("dismiss --window {}", spools.window(0)));
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&good]);
    spools.ends_final(0, "a,5,5\n");
}

#[test]
fn rows_with_a_wild_time_leave_a_result_final_only_within_the_tolerance() {
    let spools = Spools::new(&["n000"]);
    spools.alter("SET (bad_rows_percent = 1)");
    let wild = "1970-01-01T00:00:07Z,b,9\n".repeat(8) + ",b,8\n";
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", (0..900).map(|row| row % 10)).followed_by(&wild));
    let report = spools.ends_final(0, "a,900,900\n");
    assert_eq!(report["set_aside_rows"], 9);
    assert!(spools.run("schedule result --name s --output out.csv").contains("9 rows of its files were set aside"));
    let [(path, reason)] = &spools.refused("n000")[..] else { panic!() };
    assert_eq!(fs::read_to_string(path).unwrap(), format!("ts,k,v\n{wild}"));
    assert!(reason.contains("9 of 909 rows"), "{reason}");

    spools.alter("SET (bad_rows_percent = 0)");
    let next = spools.file("b.csv", "a", (0..900).map(|row| 10 + row % 10));
    spools.deliver_whole("n000", 1, &next.followed_by(",b,8\n"));
    spools.waits(1, "over bad_rows_percent");
}

#[test]
fn a_bad_value_costs_only_its_row_and_an_option_mends_the_file() {
    let spools = Spools::new(&["n000"]);
    let with_bad_row = |window: i64, value: &str| {
        let good = spools.file(&format!("{window}.csv"), "a", (0..199).map(|row| window * 10 + row % 10));
        good.followed_by(&format!("{},a,{value}\n", spools.time(window * 10)))
    };
    let alter = |option: &str| {
        let mut command = spools.site.command("table alter --cluster c --sql");
        crate::harness::expect(command.arg(format!("ALTER TABLE t SET ({option})")).spawn().unwrap(), 0);
    };
    let flawed = with_bad_row(0, "nan");
    spools.deliver_whole("n000", 0, &flawed);
    spools.waits(0, "declare null = 'nan'");
    spools.result(0, "--provisional", |rows, report| rows == "a,199,199\n" && report["set_aside_rows"] == 1);
    assert_eq!(fs::read(&spools.refused("n000")[0].0).unwrap(), flawed.bytes);
    alter("null = 'nan'");
    spools.deliver("n000", &flawed);
    assert_eq!(spools.ends_final(0, "a,200,199\n")["set_aside_rows"], 0);

    alter("bad_rows_percent = 0.5");
    spools.deliver_whole("n000", 1, &with_bad_row(1, "oops"));
    assert_eq!(spools.ends_final(1, "a,199,199\n")["set_aside_rows"], 1);
    let rows = format!("ts,k,v\n{},a,oops\n", spools.time(10));
    assert!(spools.refused("n000").iter().any(|(path, _)| fs::read_to_string(path).unwrap() == rows));
}

#[test]
fn a_flawed_files_good_rows_are_in_no_final_result_until_it_is_withdrawn_or_kept() {
    let spools = Spools::new(&["n000"]);
    for window in [0, 1] {
        let good = spools.file(&format!("{window}.csv"), "a", window * 10..window * 10 + 9);
        spools.deliver_whole("n000", window, &good.followed_by("2099-01-01T00:00:00Z,a,1\n"));
        spools.waits(window, "1 of 10 rows");
    }
    spools.deliver_whole("n000", 0, &spools.file("0-mended.csv", "a", 0..10));
    spools.operate("declare-lost --node n000");
    for window in [0, 1] {
        let dismiss = format!("table dismiss --cluster c --table t --window {}", spools.window(window));
        let name = format!("\"{window}.csv\"");
        [&name, "is flawed", "table withdraw", "--keep-rows"]
            .iter()
            .for_each(|words| spools.site.fails(&dismiss, 2, words));
        spools.waits(window, "is flawed");
    }
    spools.result(1, "--provisional", |rows, _| rows == "a,9,9\n");
    assert!(spools.site.doctor().contains("is flawed"));
    spools.operate(&format!("withdraw --node n000 --window {} --file 0.csv", spools.window(0)));
    spools.operate(&format!("dismiss --keep-rows --window {}", spools.window(1)));
    assert_eq!(spools.ends_final(0, "a,10,10\n")["set_aside_rows"], 0);
    assert_eq!(spools.ends_final(1, "a,9,9\n")["set_aside_rows"], 1);
}

#[test]
fn of_two_flawed_files_of_one_name_one_is_withdrawn_by_its_digest_and_the_other_kept() {
    let spools = Spools::new(&["n000"]);
    let flawed = |key| spools.file("data.csv", key, 0..9).followed_by(&format!(",{key},1\n"));
    let files = [spools.file("mended.csv", "a", 0..10), flawed("a"), flawed("b"), spools.file("data.csv", "c", 0..10)];
    spools.vouch("n000", 0, &files.each_ref());
    files.iter().for_each(|file| spools.deliver("n000", file));
    let (window, digest) = (spools.window(0), &files[1].sha256()[..16]);
    spools.site.fails(&format!("table dismiss --window {window} --table t --cluster c"), 2, digest);
    spools.operate(&format!("withdraw --node n000 --window {window} --file {digest}"));
    spools.waits(0, &files[2].sha256()[..16]);
    spools.operate(&format!("dismiss --window {window} --keep-rows"));
    spools.ends_final(0, "a,10,10\nb,9,9\nc,10,10\n");
}

#[test]
fn a_mended_copy_through_another_box_is_not_final_beside_rows_that_were_kept_before() {
    let spools = Spools::new(&["n000", "n001"]);
    let window = spools.window(0);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..9).followed_by(",a,1\n"));
    spools.operate(&format!("dismiss --window {window} --keep-rows"));
    spools.deliver_whole("n001", 0, &spools.file("mended.csv", "a", 0..10));
    spools.site.fails(&format!("table dismiss --window {window} --table t --cluster c"), 2, "is flawed");
    spools.waits(0, "is flawed");
    spools.operate(&format!("withdraw --node n000 --window {window} --file a.csv"));
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_file_that_can_never_be_stored_holds_up_no_later_window() {
    use rand::distr::{Alphanumeric, SampleString};
    let spools = Spools::new(&["n000"]);
    spools.site.write("wide.sql", "CREATE TABLE w (k VARCHAR)");
    spools.site.write("wide.csv", &format!("k\n{}\n", Alphanumeric.sample_string(&mut rand::rng(), 1_000_000)));
    let sql = format!("SELECT TIMESTAMP '{}' AS ts, repeat(k, 24) AS k, 1 AS v FROM w", spools.time(0));
    spools.site.write("huge.sql", &sql);
    spools.site.ok("reference --input wide.csv --schema wide.sql --sql huge.sql --output huge.parquet");
    spools.deliver("n000", &File::new("a.parquet", fs::read(spools.site.path("huge.parquet")).unwrap()));
    assert!(spools.refused("n000")[0].1.contains("limit"));
    spools.deliver_whole("n000", 1, &spools.file("b.csv", "a", 10..20));
    spools.ends_final(1, "a,10,10\n");
}

#[test]
fn a_refused_file_that_comes_again_as_a_hard_link_leaves_the_spool_again() {
    let spools = Spools::new(&["n000"]);
    let bad = spools.file("a.csv", "a", 0..10).followed_by(&format!("{},a,oops\n", spools.time(5)));
    fs::write(spools.site.path("kept"), &bad.bytes).unwrap();
    for _ in 0..2 {
        fs::hard_link(spools.site.path("kept"), spools.folder("n000").join(&bad.name)).unwrap();
        spools.wait_until_taken("n000", &bad.name);
    }
    assert_eq!(spools.refused("n000").len(), 1);
}
