//! One box's disk gives back other bytes than it was given, in files that are no packs.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::{Rng, SeedableRng};

use crate::harness::{Site, WINDOW, entries};

/// One bit in each 64 KiB.
fn rot(path: &Path) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    for offset in (30_001..file.metadata().unwrap().len()).step_by(64 << 10) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        // A hole is not on the disk.
        file.write_all_at(&[byte[0] ^ u8::from(byte[0] != 0)], offset).unwrap();
    }
}

/// They have no names.
fn spill_files(site: &Site, index: usize) -> Vec<PathBuf> {
    let open = entries(format!("/proc/{}/fd", site.node(index)["pid"]).as_ref()).into_iter();
    let folder = site.path(&format!("c/data/n{index:03}/scratch"));
    open.filter(|it| it.read_link().is_ok_and(|it| it.starts_with(&folder))).collect()
}

#[test]
fn a_lookup_table_that_rots_on_one_box_changes_no_output_and_doctor_names_the_disk() {
    let (site, mut random) = (Site::new(), rand::rngs::StdRng::seed_from_u64(1));
    let meters = Vec::from_iter((0..150_000).map(|_| (random.random::<u128>(), random.random_range(1..200_u64))));
    let lines = |line: fn(&(u128, u64)) -> String| String::from_iter(meters.iter().map(line));
    site.write("m.csv", &format!("meter,factor\n{}", lines(|(meter, factor)| format!("{meter:x},{factor}\n"))));
    site.write("r.csv", &format!("meter,kw\n{}", lines(|(meter, _)| format!("{meter:x},3\n"))));
    site.write("m.sql", "CREATE TABLE m (meter VARCHAR, factor INTEGER) WITH (lookup = true)");
    site.write("r.sql", "CREATE TABLE r (meter VARCHAR, kw INTEGER)");
    site.write("job.sql", "SELECT count(*) AS n, sum(kw * factor) AS kw FROM r JOIN m USING (meter)");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 4 -s 1 --memory-mib 128");
    for (table, window) in [("m", String::new()), ("r", format!("--window {WINDOW}"))] {
        site.ok(&format!("table create --cluster c --schema {table}.sql"));
        site.ok(&format!("ingest --cluster c --node n001 --table {table} {window} {table}.csv"));
    }
    let expected = format!("n,kw\n{},{}\n", meters.len(), meters.iter().map(|it| 3 * it.1).sum::<u64>());
    let assert_right = |id: &str| {
        site.ok(&format!("submit --cluster c --job-id {id} --window {WINDOW} --sql job.sql --output out.csv"));
        assert_eq!(site.read("out.csv"), expected, "job {id}");
    };
    assert_right("sound");
    let rotten = 3;
    spill_files(&site, rotten).iter().for_each(|it| rot(it));
    ["rotten", "later", "last"].into_iter().for_each(assert_right);
    let report = site.doctor();
    assert!(report.contains(&format!("n{rotten:03}: reads have given wrong bytes")), "{report}");
}
