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
