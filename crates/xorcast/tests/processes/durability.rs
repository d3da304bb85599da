//! Health and repair rest on what keepers confirm.

use std::fs;

use crate::harness::{SUBMIT, Site, entries, eventually};

const BOXES: [&str; 5] = ["n000", "n001", "n002", "n003", "n004"];

fn doctor(site: &Site) -> String {
    String::from_utf8(site.command("doctor --cluster c").output().unwrap().stdout).unwrap()
}

fn committed() -> (Site, String) {
    let site = Site::with_small_table();
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output out.csv"));
    let output = site.read("out.csv");
    (site, output)
}

#[test]
fn boxes_that_are_reimaged_one_by_one_on_a_content_doctor_lose_nothing() {
    let (site, output) = committed();
    for name in BOXES {
        site.ok(&format!("cluster fault --cluster c wipe {name}"));
        site.ok(&format!("cluster fault --cluster c restart {name}"));
        eventually("the doctor is content", || {
            let report = doctor(&site);
            ["reachability", "leader", "copies"].iter().all(|check| report.contains(&format!("ok    {check}")))
        });
    }
    site.ok("cluster down --cluster c");
    site.ok("cluster up --cluster c");
    for id in ["j", "another"] {
        site.ok(&format!("{SUBMIT} --job-id {id} --sql sum.sql --output {id}.csv"));
        assert_eq!(site.read(&format!("{id}.csv")), output);
    }
}

#[test]
fn the_doctor_names_what_has_vanished_under_running_boxes() {
    let (site, _) = committed();
    eventually("all copies are confirmed", || doctor(&site).contains("ok    copies"));
    // While they are paused, no repair can come between the removals.
    site.ok(&format!("cluster fault --cluster c pause {}", BOXES.join(" ")));
    for name in BOXES {
        entries(&site.path(&format!("c/data/{name}/packs"))).iter().for_each(|pack| fs::remove_file(pack).unwrap());
    }
    site.ok(&format!("cluster fault --cluster c resume {}", BOXES.join(" ")));
    eventually("both losses are named", || {
        let report = doctor(&site);
        assert!(!report.contains("ok    copies"), "{report}");
        report.contains("MEND  copies: the output of job \"j\" is lost")
            && report.contains("MEND  copies: file \"a.csv\" of table t, window 2027-01-05T10:15Z, from n001 is lost")
    });
}
