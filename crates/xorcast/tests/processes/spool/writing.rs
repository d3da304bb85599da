//! Files that are written in place, and so can be seen half done.

use std::fs;
use std::io::Write;
use std::time::{Duration, SystemTime};

use super::{File, NO_RECEIPT, Spools, UNNAMED, lacks};
use crate::harness::eventually;

/// A box takes a file that was written in place only once it has settled, so this shows that any older one has too.
fn let_files_settle(spools: &Spools, file: &File) {
    fs::write(spools.folder("n000").join(&file.name), &file.bytes).unwrap();
    spools.wait_until_taken("n000", &file.name);
}

#[test]
fn an_open_file_or_a_draft_is_left_alone_however_it_is_touched() {
    let spools = Spools::new(&["n000"]);
    let [most, last, next] = [0..8, 8..10, 10..20].map(|it| spools.file(&format!("{}.csv", it.start), "a", it));
    let half = spools.file("draft.csv.part", "a", 8..9);
    spools.deliver("n000", &most);
    let mut open = fs::File::create(spools.folder("n000").join(&last.name)).unwrap();
    open.write_all(&half.bytes).unwrap();
    open.set_permissions(open.metadata().unwrap().permissions()).unwrap();
    open.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    spools.drop_in("n000", &half);
    let_files_settle(&spools, &next);
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&most, &last]);
    spools.waits(0, &lacks("n000", "8.csv"));
    assert_eq!(spools.waiting("n000").len(), 2);

    open.write_all(&last.bytes[half.bytes.len()..]).unwrap();
    drop(open);
    spools.wait_until_taken("n000", &last.name);
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn chmod_or_utimes_between_two_writes_is_not_taken_for_a_rename() {
    let spools = Spools::new(&["n000"]);
    let mut window = 0;
    // A writer that stalls until its file has settled shows nothing, so it tries again in another window.
    eventually("a writer keeps its pace", || {
        window += 1;
        let seconds = window * 10..window * 10 + 10;
        let (file, path) = (spools.file("a.csv", "a", seconds), spools.folder("n000").join(format!("{window}.csv")));
        let mut did_stall = false;
        for line in file.bytes.split_inclusive(|&byte| byte == b'\n') {
            let began = SystemTime::now();
            fs::OpenOptions::new().create(true).append(true).open(&path).unwrap().write_all(line).unwrap();
            std::thread::sleep(Duration::from_millis(30));
            let touch = |reader: fs::File| {
                reader.set_permissions(reader.metadata()?.permissions())?;
                reader.set_modified(began - Duration::from_secs(3600))
            };
            _ = fs::File::open(&path).and_then(touch);
            std::thread::sleep(Duration::from_millis(120));
            did_stall |= began.elapsed().unwrap() > Duration::from_millis(450);
        }
        if !did_stall {
            spools.vouch("n000", window, &[&file]);
            spools.wait_until_taken("n000", &format!("{window}.csv"));
            spools.ends_final(window, "a,10,10\n");
        }
        !did_stall
    });
}

#[test]
fn a_file_that_is_cut_inside_its_last_cell_is_in_no_final_result() {
    let spools = Spools::new(&["n000"]);
    let start = spools.file("a.csv", "a", 0..9);
    let [cut, whole] = ["9", "98765\n"].map(|value| start.followed_by(&format!("{},a,{value}", spools.time(9))));
    let_files_settle(&spools, &cut);
    spools.waits(0, NO_RECEIPT);
    spools.vouch("n000", 0, &[&whole]);
    spools.waits(0, &lacks("n000", "a.csv"));
    spools.deliver("n000", &whole);
    spools.waits(0, UNNAMED);

    let withdraw = format!("withdraw --node n000 --window {} --file", spools.window(0));
    spools.site.fails(&format!("table {withdraw} a.csv --cluster c --table t"), 2, &cut.sha256()[..16]);
    spools.operate(&format!("{withdraw} {}", cut.sha256()));
    spools.ends_final(0, "a,10,98774\n");
    assert!(spools.run("audit log").contains("admin        withdrew file"));
    spools.deliver("n000", &cut);
    spools.ends_final(0, "a,10,98774\n");
}
