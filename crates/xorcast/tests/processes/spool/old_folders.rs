//! Folders in a spool that release 0.3.0 ignored.

use std::fs;

use super::Spools;
use crate::harness::eventually;

#[test]
fn a_folder_that_had_files_under_0_3_0_is_left_alone() {
    let spools = Spools::new(&["n000"]);
    let file = spools.file("a.csv", "a", 0..10);
    spools.fault("kill n000");
    // What that release did not write.
    let data_dir = spools.site.path(spools.site.node(0)["data_dir"].as_str().unwrap());
    ["spool-v1", "catalog/witness"].iter().for_each(|name| _ = fs::remove_file(data_dir.join(name)));
    let archive = spools.folder("n000").join("sent");
    fs::create_dir(&archive).unwrap();
    fs::write(archive.join("copy.csv"), file.followed_by("\n").bytes).unwrap();
    spools.fault("restart n000");
    spools.deliver_whole("n000", 0, &file);
    spools.ends_final(0, "a,10,10\n");
    assert!(archive.join("copy.csv").exists());

    spools.drop_in("n000/sent", &spools.receipt(1, &[]));
    eventually("doctor asks about the folder", || spools.site.doctor().contains("remove the file .left-alone/sent"));
    fs::remove_file(spools.folder("n000").join(".left-alone/sent")).unwrap();
    spools.wait_until_taken("n000/sent", "copy.csv");
}

#[test]
fn a_box_with_an_empty_disk_leaves_alone_what_its_spool_shows_was_ignored() {
    let spools = Spools::new(&["n000/east"]);
    let [file, east, next] =
        [("a", 0), ("b", 0), ("c", 5)].map(|(key, from)| spools.file("a.csv", key, from..from + 5));
    spools.deliver_whole("n000", 0, &file);
    spools.deliver("n000/east", &east);
    spools.fault("kill n000");
    fs::remove_dir_all(spools.site.path(spools.site.node(0)["data_dir"].as_str().unwrap())).unwrap();
    fs::create_dir(spools.folder("n000/sent")).unwrap();
    spools.drop_in("n000/sent", &file.followed_by("\n"));
    spools.drop_in("n000/east", &next);
    spools.fault("restart n000");
    spools.vouch("n000/east", 0, &[&east, &next]);
    spools.wait_until_taken("n000/east", &next.name);
    spools.ends_final(0, "a,5,5\nb,5,5\nc,5,5\n");
    assert!(spools.waiting("n000/sent").contains("a.csv"));

    // A collector may write there after all, so results must wait.
    spools.drop_in("n000/sent", &spools.receipt(1, &[]));
    spools.wait_for_sources(&["n000", "n000/east", "n000/sent"]);
}
