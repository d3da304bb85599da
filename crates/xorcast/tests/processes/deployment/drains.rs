//! What a drain waits for, and what it need not.

use super::Grid;

#[test]
fn a_drain_minds_only_the_short_objects_that_its_own_box_keeps() {
    let mut grid = Grid::start(6);
    (0..12).for_each(|job| grid.assert_computes(&format!("j{job}")));
    grid.write_inventory(1..=7);
    grid.site.ok("cluster apply --cluster c --inventory inventory.csv");
    grid.install(7);
    grid.wait_until_well();
    let status = grid.site.ok_json("status --cluster c --json");
    let mut others = (1..=6).filter(|index| status["boxes"][index - 1]["is_voter"] == false);
    let down = [others.next().unwrap(), others.next().unwrap()];
    down.into_iter().for_each(|index| grid.stop(index));
    grid.site.fails(&format!("cluster drain --cluster c b{}", others.next().unwrap()), 4, "short of copies");
    grid.site.ok("cluster drain --cluster c b7");
}

#[test]
fn known_issue_a_client_with_the_old_certificate_trusts_a_drained_box() {
    let mut grid = Grid::start_empty(4);
    grid.copy("old", &["cluster.json", "api.crt", "admin.token"]);
    grid.site.ok("cluster drain --cluster c b4");
    (1..=4).for_each(|index| grid.stop(index));
    std::fs::remove_dir_all(grid.site.path("b4/data")).unwrap();
    grid.run(4);
    let report = || String::from_utf8(grid.site.command("doctor --cluster old").output().unwrap().stdout).unwrap();
    crate::harness::eventually("the client takes b4's answer", || report().contains("reached no other box"));
}
