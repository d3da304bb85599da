//! Rows that are put where no result would look for them.

use std::fs;

use super::{NO_RECEIPT, Spools};
use crate::harness::eventually;

#[test]
fn a_link_to_a_folder_is_a_source_that_delivers_nothing() {
    let spools = Spools::new(&["n000"]);
    let (elsewhere, link) = (spools.site.path("elsewhere"), spools.folder("n000").join("north"));
    fs::create_dir(&elsewhere).unwrap();
    std::os::unix::fs::symlink(elsewhere, &link).unwrap();
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.waits(0, &format!("n000/north {NO_RECEIPT}"));
    eventually("the doctor names the link", || spools.site.doctor().contains("\"north\" is a symbolic link"));

    fs::remove_file(&link).unwrap();
    fs::create_dir(&link).unwrap();
    spools.deliver_whole("n000/north", 0, &spools.file("b.csv", "b", 0..10));
    spools.ends_final(0, "a,10,10\nb,10,10\n");
}

#[test]
fn a_push_to_a_window_that_starts_inside_another_is_refused() {
    let spools = Spools::new(&[]);
    let file = spools.file("a.csv", "a", 5..10);
    for command in [spools.ingest("n000", 0, &[&file], None), spools.ingest("n000", 0, &[], Some(&[&file]))] {
        let command =
            command.replace(&format!("--window {}", spools.window(0)), &format!("--window {}", spools.time(5)));
        spools.site.fails(&command, 2, "no window starts at");
    }
    spools.push("n000", 0, &[&file], Some(&[&file]));
    spools.ends_final(0, "a,5,5\n");
}

#[test]
fn history_is_taken_in_passes_and_every_window_gets_its_rows() {
    let spools = Spools::new(&["n000"]);
    // Every fifth window, so that the oldest are beyond the first pass.
    let file = spools.file("history.csv", "a", (-300..=0).map(|window| window * 50));
    spools.deliver_whole("n000", 0, &file);
    spools.ends_final(0, "a,1,1\n");
    for window in [-5, -750, -1_500] {
        spools.site.ok(&format!("{} --provisional", spools.submit(window)));
        assert_eq!(spools.rows(), "a,1,1\n");
    }
}
