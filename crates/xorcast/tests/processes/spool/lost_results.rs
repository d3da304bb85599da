//! Every copy of an earlier result is out of reach.

use std::fs;

use super::Spools;
use crate::harness::eventually;

const BOXES: &str = "n000 n001 n002";

/// While all boxes are down, so that nothing is repaired.
fn move_packs(spools: &Spools, from: &str, to: &str) {
    spools.fault(&format!("kill {BOXES}"));
    for node in BOXES.split(' ') {
        let [from, to] = [from, to].map(|folder| spools.site.path(&folder.replace("BOX", node)));
        fs::create_dir_all(&to).unwrap();
        for pack in fs::read_dir(from).unwrap().flatten().filter(|it| it.path().is_file()) {
            fs::rename(pack.path(), to.join(pack.file_name())).unwrap();
        }
    }
    spools.fault(&format!("restart {BOXES}"));
}

#[test]
fn an_unreadable_result_withholds_neither_the_next_one_nor_their_roll_up() {
    let spools = Spools::new(&["n000"]);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..10));
    spools.result(0, "", |_, _| true);
    move_packs(&spools, "c/data/BOX/packs", "away/BOX");

    let next = spools.file("b.csv", "a", 10..14);
    spools.deliver("n000", &next);
    let report = spools.result(1, "--provisional", |rows, _| rows == "a,4,4\n");
    assert_eq!(report["keys"], serde_json::json!([{"key": "a", "missing_share": null}]));
    spools.vouch("n000", 1, &[&next]);
    spools.result(1, "", |_, _| true);

    spools.site.write("sum.sql", "SELECT k, sum(n) AS n, sum(v) AS v FROM results.s GROUP BY k");
    spools.run(&format!("schedule set --name sum --sql sum.sql --lookback 10 --from {}", spools.window(1)));
    let roll_up = |options: &str| {
        let command = format!("schedule result --cluster c --name sum --output out.csv --report report.json{options}");
        eventually("the roll-up has a result", || spools.site.command(&command).output().unwrap().status.success());
        (spools.rows(), spools.site.json("report.json"))
    };
    let (rows, report) = roll_up(" --provisional");
    assert_eq!((&*rows, &report["provisional"]), ("a,4,4\n", &true.into()));
    assert!(report["incomplete_results"].to_string().contains(&spools.window(0).to_string()), "{report}");

    move_packs(&spools, "away/BOX", "c/data/BOX/packs");
    assert_eq!(roll_up("").0, "a,14,14\n");
}
