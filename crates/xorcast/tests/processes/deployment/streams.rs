//! Rows that a real box has answered for, when it is drained, stopped or cut off.

use rustix::process::{Pid, Signal, kill_process};

use super::Grid;
use crate::harness::eventually;

impl Grid {
    /// Its windows are so long that hardly any test meets a close, at which boxes hand their rows on anyway.
    fn with_stream(boxes: usize) -> Self {
        let grid = Self::start_empty(boxes);
        let columns = "(meter VARCHAR, ts TIMESTAMP, kw DOUBLE, PRIMARY KEY (meter, ts))";
        grid.site
            .write("r.sql", &format!("CREATE TABLE r {columns} WITH (window_seconds = 3600, lateness_seconds = 0)"));
        grid.site.ok("table create --cluster c --schema r.sql");
        grid
    }

    /// The answer's status, or 0.
    pub(super) fn post(&self, index: usize, path: &str, token: &str, body: &str) -> u16 {
        let client = reqwest::Client::builder().no_proxy().danger_accept_invalid_certs(true).build().unwrap();
        let request = client.post(format!("https://{}.{index}:7300{path}", self.network)).bearer_auth(token.trim());
        let send = async { request.header("content-type", "application/json").body(body.to_owned()).send().await };
        tokio::runtime::Runtime::new().unwrap().block_on(send).map_or(0, |it| it.status().as_u16())
    }

    pub(super) fn signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.running[&index]), signal).unwrap();
    }

    /// All rows have one time, so only the first few make a box hand them on.
    fn write_rows(&self, index: usize, meters: std::ops::Range<u32>) {
        let unix_s = self.site.path("r.sql").metadata().map(|it| std::os::unix::fs::MetadataExt::mtime(&it)).unwrap();
        for line in meters.map(|meter| format!("r,meter=m{meter} kw=1 {unix_s}")) {
            let token = self.site.read("c/admin.token");
            eventually("the box takes the row", || {
                self.post(index, "/api/v2/write?precision=s&ack=box", &token, &line) == 202
            });
        }
    }

    fn listed_rows(&self) -> u64 {
        let windows = self.site.ok("table windows --cluster c --table r");
        windows.split_once(" rows").map_or(0, |(before, _)| before.rsplit(' ').next().unwrap().parse().unwrap())
    }
}

#[test]
fn a_drained_box_first_hands_on_its_rows_and_a_dead_one_that_may_hold_some_is_not_drained() {
    let mut grid = Grid::with_stream(5);
    grid.write_rows(5, 0..8);
    eventually("the first rows are listed", || grid.listed_rows() > 0);
    grid.write_rows(4, 8..16);
    eventually("the drain ends", || grid.site.command("cluster drain --cluster c b5").status().unwrap().success());
    assert!(grid.listed_rows() > 8);
    grid.stop(4);
    let token = grid.site.read("c/admin.token");
    eventually("it is refused", || grid.post(3, "/v1/hand-over", &token, r#"{"node": "b4"}"#) == 409);
}

#[test]
fn a_box_that_is_told_to_stop_first_hands_on_its_rows() {
    let mut grid = Grid::with_stream(4);
    grid.write_rows(4, 0..8);
    grid.signal(4, Signal::TERM);
    eventually("it stops", || grid.running.get_mut(&4).unwrap().try_wait().unwrap().is_some());
    assert_eq!(grid.listed_rows(), 8);
}

#[test]
fn a_restarted_box_takes_writes_again_once_it_hears_any_other() {
    let mut grid = Grid::with_stream(5);
    grid.write_rows(5, 0..1);
    (1..=5).for_each(|index| grid.stop(index));
    grid.run(5);
    let token = grid.site.read("c/admin.token");
    eventually("it refuses", || grid.post(5, "/api/v2/write?ack=box", &token, "") == 503);
    grid.run(4);
    grid.write_rows(5, 1..2);
}
