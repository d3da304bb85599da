//! Live results on a segment that is cut off, and what follows when it is back.

use std::collections::BTreeSet;
use std::fs;

use super::{SCHEMA, Spools};
use crate::harness::eventually;

/// Waits until the box gives these rows, and returns what the command says.
#[track_caller]
fn live(spools: &Spools, node: &str, rows: &str) -> String {
    let mut command =
        spools.site.command(&format!("schedule live --cluster c --name s --output live.csv --node {node}"));
    let mut said = Vec::new();
    eventually(&format!("{node} gives {rows:?}"), || {
        let output = command.output().unwrap();
        said = output.stdout;
        output.status.success() && spools.site.read("live.csv") == format!("k,n,v,missing_share\n{rows}")
    });
    String::from_utf8(said).unwrap()
}

#[test]
fn an_island_gives_its_own_figures_with_their_shares_and_every_row_counts_once_afterwards() {
    let spools = Spools::stretched(60, SCHEMA, "--segments 3 --nodes-per-segment 3 -s 1", &["n000", "n007"]);
    // A tenth of the meters of `near` report to the far segment.
    let of_far = |window: i64| {
        let stray = format!("{},near,1\n", spools.time(window * 10));
        spools.file("far.csv", "far", window * 10..window * 10 + 5).followed_by(&stray)
    };
    let of_near = |name, seconds| spools.file(name, "near", seconds);
    spools.deliver_whole("n000", 4, &of_far(4));
    spools.deliver_whole("n007", 4, &of_near("a.csv", 40..49));
    spools.ends_final(4, "far,5,5\nnear,10,10\n");
    let (listed, waiting) = (of_near("b.csv", 50..54), of_near("c.csv", 54..59));
    live(&spools, "n007", "far,5,5,0\nnear,10,10,0\n");
    spools.deliver_whole("n000", 5, &of_far(5));
    spools.deliver("n007", &listed);
    let said = live(&spools, "n007", "far,5,5,0\nnear,5,5,0.5\n");
    assert!(said.contains("from segments 0,2") && !said.contains("island"), "{said}");
    let kept = |node| fs::metadata(spools.site.path(&format!("c/data/n{node:03}/live/briefing"))).map(|it| it.len());
    eventually("all boxes have the usual counts", || BTreeSet::from_iter((0..9).map(|it| kept(it).ok())).len() == 1);

    spools.fault("isolate 2");
    for file in [&waiting, &waiting.named("again.csv"), &spools.receipt(5, &[&listed, &waiting])] {
        spools.drop_in("n007", file);
    }
    let said = live(&spools, "n008", "near,9,9,0.1\nfar,,,1\n");
    assert!(said.contains("from segments 2") && said.contains("island"), "{said}");
    spools.fault("restart n006 n007 n008");
    live(&spools, "n007", "near,9,9,0.1\nfar,,,1\n");
    assert_eq!(spools.waiting("n007").len(), 3, "an island acknowledges nothing");

    spools.fault("rejoin 2");
    spools.result(5, "", |rows, _| rows == "far,5,5\nnear,10,10\n");
}

#[test]
fn live_shares_follow_the_usual_counts_though_no_file_has_come() {
    let spools = Spools::with_long_windows(&["n000"]);
    let briefings = || [0, 1, 2].map(|node| fs::read(spools.site.path(&format!("c/data/n00{node}/live/briefing"))));
    let shortest = || briefings().map(|it| it.map_or(0, |it| it.len())).into_iter().min().unwrap();
    eventually("all boxes know the schedule", || shortest() > 0);
    let (without_counts, file) = (shortest(), spools.file("a.csv", "near", 40..49));
    spools.deliver("n000", &file);
    // They begin with a digest of 16 bytes.
    eventually("all boxes have a provisional result's counts", || shortest() >= without_counts + 16);
    live(&spools, "n001", "near,9,9,\n");
    spools.deliver("n000", &spools.receipt(4, &[&file]));
    live(&spools, "n001", "near,9,9,0\n");
}

#[test]
fn a_key_that_reports_once_does_not_pass_for_an_even_one_if_figures_are_first_made_late() {
    // Windows of over an hour, of which the open one is three quarters over.
    let now_unix_s = chrono::Utc::now().timestamp();
    let stretch = (400..).find(|it| (75..78).contains(&(now_unix_s % (10 * it) * 10 / it))).unwrap();
    let spools = Spools::stretched(stretch, SCHEMA, "--nodes-per-segment 3", &["n000"]);
    let early = |second, rows| format!("{},early,1\n", spools.time(second)).repeat(rows);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "even", 0..10).followed_by(&early(0, 40)));
    spools.ends_final(0, "early,40,40\neven,10,10\n");
    spools.deliver("n000", &spools.file("10.csv", "even", [10]).followed_by(&early(10, 30)));
    (11..18).for_each(|second| spools.deliver("n000", &spools.file(&format!("{second}.csv"), "even", [second])));
    live(&spools, "n001", "early,30,30,\neven,8,8,0\n");
}
