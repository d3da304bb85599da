//! Which boxes start again by themselves when the grid's settings have changed, and when.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use super::Grid;
use crate::harness::eventually;

/// A box that means to start again looks once a second whether it may.
const SEVERAL_LOOKS: Duration = Duration::from_secs(4);

impl Grid {
    /// Five boxes whose files say s = 2, where the grid now has 1. All are off, and the `reimaged` ones are empty.
    fn stopped_with_lower_s(reimaged: &[usize]) -> Self {
        let mut grid = Self::surviving(2, 5);
        grid.edit_settings("faults_max = 2", "faults_max = 1");
        (1..=5).for_each(|index| grid.stop(index));
        reimaged.iter().for_each(|index| fs::remove_dir_all(grid.site.path(&format!("b{index}/data"))).unwrap());
        grid
    }

    fn edit_settings(&self, old: &str, new: &str) {
        let text = self.site.read("c/grid.toml");
        assert!(text.contains(old));
        self.site.write("c/grid.toml", &text.replace(old, new));
        self.site.ok("cluster apply --cluster c");
    }

    /// By that box's own view. Null if it does not answer.
    fn status_of(&self, index: usize) -> Value {
        let mut only = self.site.json("c/cluster.json");
        only["nodes"] = vec![self.site.node(index - 1)].into();
        self.copy("only", &["api.crt", "admin.token"]);
        self.site.write("only/cluster.json", &only.to_string());
        let status = self.site.command("status --cluster only --json").output().unwrap().stdout;
        serde_json::from_slice(&status).unwrap_or_default()
    }

    fn wait_for_lower_s(&self, index: usize) {
        eventually(&format!("b{index} runs with s = 1"), || self.status_of(index)["faults_max"] == 1);
    }

    fn wait_until_alone(&self) {
        eventually("a box has started alone", || self.site.doctor().contains("reached no other box"));
    }

    fn has_started_again(&self, index: usize) -> bool {
        self.site.read(&format!("c/logs/b{index}.log")).contains("starting again")
    }
}

#[test]
fn a_box_that_started_out_of_reach_on_its_old_file_takes_the_present_s() {
    let mut grid = Grid::stopped_with_lower_s(&[5]);
    grid.run(5);
    grid.wait_until_alone();
    (1..=4).for_each(|index| grid.run(index));
    grid.wait_for_lower_s(5);
}

#[test]
fn two_boxes_that_at_first_reach_only_each_other_take_the_present_s() {
    let mut grid = Grid::stopped_with_lower_s(&[4, 5]);
    // The second asks the first before it starts.
    grid.run(4);
    grid.wait_until_alone();
    grid.run(5);
    eventually("both answer", || grid.site.doctor().contains("2 of 5 boxes answered"));
    (1..=3).for_each(|index| grid.run(index));
    (4..=5).for_each(|index| grid.wait_for_lower_s(index));
}

#[test]
fn a_box_starts_again_although_its_program_has_been_replaced() {
    let mut grid = Grid::stopped_with_lower_s(&[5]);
    // Another thread's child could inherit a file that this process writes, and so keep it from being run.
    let program = grid.site.path("xorcast");
    assert!(Command::new("cp").arg(env!("CARGO_BIN_EXE_xorcast")).arg(&program).status().unwrap().success());
    let mut node = Command::new(&program);
    node.current_dir(grid.site.path(""));
    grid.run_by(node, 5);
    grid.wait_until_alone();
    fs::remove_file(program).unwrap();
    (1..=4).for_each(|index| grid.run(index));
    grid.wait_for_lower_s(5);
}

#[test]
fn the_operators_push_restarts_no_box_even_if_no_other_has_answered_it_yet() {
    let mut grid = Grid::stopped_with_lower_s(&[5]);
    grid.run(5);
    grid.wait_until_alone();
    let roster = hex::decode(grid.field("c/authority.toml", "roster")).unwrap();
    assert_eq!(grid.push(5, roster).len(), 64, "it gives a receipt");
    sleep(SEVERAL_LOOKS);
    assert!(!grid.has_started_again(5));
}

#[test]
fn a_voter_does_not_start_again_while_the_log_needs_it() {
    let mut grid = Grid::start_empty(3);
    grid.edit_settings("memory_mib = 512", "memory_mib = 600");
    (1..=3).for_each(|index| grid.stop(index));
    // It cannot save the roster, and so goes into service on its old settings.
    let path = grid.site.path("b3/data/b3/roster");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    grid.run(3);
    grid.wait_until_alone();
    (1..=2).for_each(|index| grid.run(index));
    grid.wait_until_well();
    grid.site.write("t.sql", "CREATE TABLE t (k VARCHAR)");
    grid.stop(1);
    grid.site.ok("table create --cluster c --schema t.sql");
    eventually("b3 finds b1 down", || grid.status_of(3)["boxes"][0]["is_up"] == false);

    fs::remove_dir(&path).unwrap();
    eventually("b3 has saved the roster", || path.is_file());
    sleep(SEVERAL_LOOKS);
    assert!(!grid.has_started_again(3));
    grid.site.ok("table list --cluster c");
    grid.run(1);
    eventually("b3 starts again", || grid.has_started_again(3));
    grid.wait_until_well();
}
