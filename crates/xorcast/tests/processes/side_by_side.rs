//! Sound commands about one table that run at the same time all succeed, though the log refuses one that is overtaken.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::harness::Site;

#[test]
fn a_lookup_table_is_loaded_while_another_script_makes_it_again_and_again() {
    let (site, is_over) = (Site::with_small_table(), AtomicBool::new(false));
    site.write("l.sql", "CREATE TABLE l (v INTEGER) WITH (lookup = true)");
    site.ok("table create --cluster c --schema l.sql");
    let load = |version: u32| {
        site.write("l.csv", &format!("v\n{version}\n"));
        site.command("ingest --cluster c --node n001 --table l l.csv").output().unwrap()
    };
    let failures = std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                site.command("table create --cluster c --schema l.sql").output().unwrap();
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        });
        let failures = Vec::from_iter((0..30).map(load).filter(|it| !it.status.success()));
        is_over.store(true, Ordering::Relaxed);
        failures
    });
    assert_eq!(failures, []);
}
