//! Cuts that no receipt shows. Feeder a has a meter at each of two sites, and may lack one of them.

use super::{COUNTED, FINE, LOAD, Meters, OVER_LOAD, Room};
use crate::harness::{eventually, expect};

const ONE_SOURCE: &str = "--source @all";
const HELD: &[(&str, &str)] = &[("a", "lacks")];

struct Sites {
    room: Room,
    /// Two boxes on segments of their own. The far one's has no leader.
    near: usize,
    far: usize,
}

impl Sites {
    fn new() -> Self {
        let room = Room::on_grid("--segments 3 -s 1", &[]);
        let leader = room.site.ok_json("status --cluster c --json")["leader"].as_str().unwrap()[1..].parse();
        let near: usize = leader.unwrap();
        let mut alter = room.site.command("table alter --cluster c --sql");
        expect(alter.arg("ALTER TABLE r SET (sources = 'announced')").spawn().unwrap(), 0);
        Self { room, near, far: (near + 3) % 9 }
    }

    fn send(&self, index: i64, node: usize, meters: [Meters; 2], options: &str) -> String {
        let (file, window) = (self.room.readings(index, node, meters), self.room.window(index));
        self.room.site.ok(&format!("ingest --cluster c --node n00{node} --table r --window {window} {options} {file}"));
        file
    }

    /// One source writes through both boxes, and vouches for whatever has come. Each of a's meters reads 9.
    fn stream(&self, index: i64, has_far: bool) {
        let mut receipt = String::new();
        let files = has_far.then(|| self.send(index, self.far, [&[9], &[]], ONE_SOURCE));
        for file in files.into_iter().chain([self.room.readings(index, self.near, [&[9], FINE])]) {
            self.room.write_receipt(&file);
            receipt += &self.room.site.read("receipt");
        }
        self.room.site.write("receipt", &receipt);
        self.send(index, self.near, [&[9], FINE], &format!("{ONE_SOURCE} --receipt receipt"));
    }

    /// The same source has only the near meter, which reads this.
    fn stream_near(&self, index: i64, meter: Meters) {
        self.room.write_receipt(&self.room.readings(index, self.near, [meter, FINE]));
        self.send(index, self.near, [meter, FINE], &format!("{ONE_SOURCE} --receipt receipt"));
    }

    fn alert(&self, load: &str, options: &str) {
        self.room.set("load", load, &format!("{COUNTED} {options}"));
        self.room.alert(OVER_LOAD, "--max-missing 0.5");
        self.room.expect(0, &[("a", "")]);
    }

    fn strike_far(&self, fault: &str) {
        self.room.site.ok(&format!("cluster fault --cluster c {fault} {}", self.far / 3));
        let (site, runtime) = (&self.room.site, tokio::runtime::Runtime::new().unwrap());
        let url = format!("{}/v1/status", site.node(self.near)["api"].as_str().unwrap());
        let (client, token) = (reqwest::Client::builder().no_proxy().build().unwrap(), site.read("c/admin.token"));
        let status = async || client.get(&url).bearer_auth(token.trim()).send().await?.text().await;
        let is_dark = || !runtime.block_on(status()).unwrap().contains(r#""dark_segments":[]"#);
        eventually("the near box has seen that", || is_dark() == (fault == "isolate"));
    }
}

#[test]
fn a_cut_is_seen_by_a_count_that_reads_forecasts_too() {
    let sites = Sites::new();
    sites.stream(0, true);
    sites.alert(LOAD, "--lookback 0 --lookahead 900 --forecasts --handles-gaps r");
    sites.strike_far("isolate");
    for index in 1..=3 {
        sites.stream(index, false);
        sites.room.expect(index, HELD);
    }
}

#[test]
fn a_segment_that_is_back_counts_as_cut_off_until_it_has_delivered() {
    let sites = Sites::new();
    sites.stream(0, true);
    sites.alert(LOAD, "");
    sites.strike_far("isolate");
    for index in 1..=2 {
        sites.stream(index, false);
        sites.room.expect(index, HELD);
    }
    sites.strike_far("rejoin");
    sites.stream(3, false);
    sites.room.expect(3, HELD);
    // No box remembers the cut then.
    let all = String::from_iter((0..9).map(|it| format!(" n00{it}")));
    for fault in ["kill", "restart"] {
        sites.room.site.ok(&format!("cluster fault --cluster c {fault}{all}"));
    }
    sites.stream(4, false);
    sites.room.expect(4, HELD);
}

#[test]
fn a_segment_that_is_up_and_has_just_stopped_delivering_may_be_late() {
    let sites = Sites::new();
    sites.stream(0, true);
    sites.alert(LOAD, "");
    sites.stream(1, false);
    sites.room.expect(1, HELD);
}

#[test]
fn a_cut_is_seen_after_its_segments_files_were_written_off() {
    let sites = Sites::new();
    sites.stream(0, true);
    sites.alert(LOAD, "");
    sites.strike_far("isolate");
    let segment = sites.far / 3;
    let said = sites.room.site.ok(&format!("table write-off --cluster c --segment {segment} --accept-loss"));
    assert!(said.contains("wrote off 1 file"), "{said}");
    for index in 1..=3 {
        sites.stream(index, false);
        sites.room.expect(index, HELD);
    }
}

#[test]
fn a_segment_that_replays_its_backlog_holds_a_key_until_it_stops() {
    let sites = Sites::new();
    sites.stream(0, true);
    sites.alert(LOAD, "");
    for index in 1..=4 {
        sites.stream_near(index, &[11]);
        sites.room.expect(index, &[("a", "")]);
    }
    for (index, replayed, firing) in [(5, Some(1), HELD), (6, Some(2), HELD), (7, None, HELD), (8, None, &[])] {
        if let Some(earlier) = replayed {
            sites.send(earlier, sites.far, [&[9], &[]], ONE_SOURCE);
        }
        sites.stream(index, false);
        sites.room.expect(index, firing);
    }
}

/// The far box has delivered only weather, and vouched for these later windows. It goes dark, and a is relieved.
fn lose_the_weather_box(vouched_for: &[i64], firing: &[(&str, &str)]) {
    let sites = Sites::new();
    let (room, far) = (&sites.room, sites.far);
    room.site.write("t.sql", "CREATE TABLE weather (ts TIMESTAMP, temp BIGINT) WITH (sources = 'announced')");
    room.site.ok("table create --cluster c --schema t.sql");
    room.site.write("w.csv", &format!("ts,temp\n{},0\n", room.time(0)));
    room.write_receipt("w.csv");
    let options = format!("--window {} {ONE_SOURCE} --receipt receipt", room.window(0));
    room.site.ok(&format!("ingest --cluster c --node n00{far} --table weather {options} w.csv"));
    room.site.write("receipt", "none\n");
    for &index in vouched_for {
        let options = format!("--window {} {ONE_SOURCE} --receipt receipt", room.window(index));
        room.site.ok(&format!("ingest --cluster c --node n00{far} --table weather {options}"));
    }
    sites.stream_near(0, &[11]);
    room.set("load", LOAD, COUNTED);
    let sql = "SELECT feeder, kw + (SELECT count(temp) FROM weather) > 10 AS is_over FROM results.load";
    room.alert(sql, "--max-missing 0.5 --lookback 0 --lookahead 900 --forecasts --handles-gaps weather");
    room.expect(0, &[("a", "")]);
    sites.strike_far("isolate");
    sites.stream_near(1, &[1]);
    room.expect(1, firing);
}

#[test]
fn a_dark_segment_that_only_delivered_forecasts_holds_no_key() {
    lose_the_weather_box(&[1, 2], &[]);
}

#[test]
fn known_issue_a_dark_segment_that_owes_forecasts_holds_a_key() {
    lose_the_weather_box(&[], &[("a", "out of reach")]);
}
