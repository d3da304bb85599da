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
