//! A token is withdrawn while a box is away.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::Grid;
use crate::harness::eventually;

impl Grid {
    fn with_leaver() -> (Self, String) {
        let grid = Self::start(3);
        grid.site.ok("cluster token --cluster c leaver --role admin");
        let token = grid.site.read("c/leaver.token");
        (grid, token)
    }
}

#[test]
fn a_box_that_returns_refuses_a_withdrawn_token_from_its_first_request() {
    let (grid, token) = Grid::with_leaver();
    grid.signal(3, Signal::STOP);
    grid.site.ok("cluster token --cluster c leaver --remove");
    grid.signal(3, Signal::CONT);
    eventually("it answers", || {
        let status = grid.post(3, "/v1/table/drop", &token, r#"{"table": "t"}"#);
        assert!([0, 401, 503].contains(&status), "{status}");
        status == 401
    });
    assert!(grid.site.ok("table list --cluster c").contains("VARCHAR"));
}

#[test]
fn a_withdrawal_that_all_voters_have_missed_reaches_them_within_seconds() {
    // The voters are alone on their segments, so they have no neighbour to ask.
    let (grid, voters) = (Grid::on_segments(1, &[0, 1, 1, 1, 1, 2, 3]), [1, 6, 7]);
    grid.site.ok("cluster token --cluster c leaver --role admin");
    let token = grid.site.read("c/leaver.token");
    voters.into_iter().for_each(|index| grid.signal(index, Signal::STOP));
    grid.site.ok("cluster token --cluster c leaver --remove");
    voters.into_iter().for_each(|index| grid.signal(index, Signal::CONT));
    let status = |index, token: &str| grid.post(index, "/v1/table/drop", token, r#"{"table": "t"}"#);
    eventually("the other side has the log", || ![0, 503].contains(&status(2, &grid.site.read("c/admin.token"))));
    // Each box also asks any other every 30 s.
    let met_at = Instant::now();
    eventually("all refuse it", || voters.into_iter().all(|index| status(index, &token) == 401));
    assert!(met_at.elapsed() < Duration::from_secs(5), "{:?}", met_at.elapsed());
}

#[test]
fn a_box_that_has_reached_no_other_lets_nobody_in_on_its_postgres_port() {
    let (mut grid, token) = Grid::with_leaver();
    grid.stop(3);
    grid.site.ok("cluster token --cluster c leaver --remove");
    (1..=2).for_each(|index| grid.stop(index));
    grid.run(3);
    eventually("it has started alone", || grid.site.doctor().contains("reached no other box"));
    let url = format!("postgresql://me@{}/xorcast?sslmode=require", grid.site.node(2)["postgres"].as_str().unwrap());
    let mut psql = std::process::Command::new("psql");
    let output =
        psql.args(["-XAtw", "-c", "SHOW server_version", &url]).env("PGPASSWORD", token.trim()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("reached no other box"), "{output:?}");
}
