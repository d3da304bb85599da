//! A chain of load, forecast and overload against a naive model, under short windows, late rows, holes in the weather,
//! withdrawals, lost ratings and changes of leader. `WARNING_SEEDS=20` tries more than the one.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;

use super::{COUNTED, FINE, LOAD, Meters, OVER, Room};
use crate::harness::eventually;

const KEYS: [&str; 2] = ["a", "b"];
const WINDOWS: usize = 20;
/// In windows. Weather of the past would give its windows jobs.
const AHEAD: i64 = 48;
const RATING: u32 = 10;
/// It is NULL for a hole in the weather, unless the rest is over by itself.
const FORECAST: &str = "SELECT feeder, CASE WHEN count(temp) = 2 OR max(kw + temp) > 10 THEN max(kw + temp) END AS kw
    FROM results.load
    LEFT JOIN weather ON ts - INTERVAL '750 minutes' IN (window_start, window_start + INTERVAL '15 minutes')
    WHERE window_start = window_start() - INTERVAL '30 minutes' GROUP BY 1";

/// All that the grid has been given.
#[derive(Default)]
struct Model {
    /// The forecast is said to handle gaps in the loads, so only the window that it uses must be whole.
    has_word: bool,
    /// By window and key, what its meters read and how many of them have come.
    loads: Vec<[(Meters, usize); 2]>,
    temps: Vec<Option<u32>>,
    has_rating: [bool; 2],
    /// By key, the window that raised its warning.
    firing: BTreeMap<String, String>,
}

impl Model {
    /// Whether the key is over in the newest window, if that is known.
    fn is_over(&self, key: usize) -> Option<bool> {
        let now = self.loads.len() - 1;
        let ((meters, come), temps) = (self.loads[now - 2][key], &self.temps[now..now + 2]);
        let kw = temps.iter().flatten().max().map(|temp| temp + meters[..come].iter().sum::<u32>());
        let is_over = self.has_rating[key] && kw > Some(RATING);
        let is_whole = |index: usize| self.loads[index][key].1 == 2;
        let has_history = is_whole(now) && (self.has_word || is_whole(now - 1));
        let is_known = self.has_rating[key] && !temps.contains(&None) && come == 2 && has_history;
        (is_over || is_known).then_some(is_over)
    }

    /// At every look on the way, each key is as it was or as it will be. So none is cleared or raised in between.
    fn check(&mut self, room: &Room) {
        let (window, before) = (room.window(self.loads.len() as i64 - 1).to_string(), self.firing.clone());
        for (place, key) in KEYS.into_iter().enumerate() {
            match self.is_over(place) {
                Some(true) => _ = self.firing.entry(key.into()).or_insert(window.clone()),
                Some(false) => _ = self.firing.remove(key),
                None => {}
            }
        }
        let unknown = BTreeSet::from_iter((0..2).filter(|&it| self.is_over(it).is_none()).map(|it| KEYS[it]));
        println!("{window}: {:?} fire, and {unknown:?} are unknown", self.firing);
        // A result that is neither true nor false for any key is not new.
        let has_hole = self.temps[self.loads.len() - 1..][..2].contains(&None);
        let is_null = |key: usize| has_hole || (self.has_word && self.loads[self.loads.len() - 3][key].1 < 2);
        let is_blind = (0..2).all(|key| !self.has_rating[key] || (is_null(key) && self.is_over(key).is_none()));
        eventually("the grid agrees with the model", || {
            let list = room.site.ok_json("warning list --cluster c --json");
            let text = |it: &serde_json::Value| it.as_str().unwrap_or_default().to_owned();
            let firing = list["firing"].as_array().unwrap().iter().map(|it| (text(&it["key"]), text(&it["since"])));
            let (firing, alert) = (BTreeMap::from_iter(firing), &list["alerts"][0]);
            for key in KEYS {
                assert!([before.get(key), self.firing.get(key)].contains(&firing.get(key)), "{key} is wrong: {list:#}");
            }
            let said = alert["unknown_keys"].as_object().into_iter().flatten().map(|it| it.0.as_str());
            let is_as_blind = alert["trouble"].is_string() == is_blind;
            alert["window"] == window && is_as_blind && firing == self.firing && said.eq(unknown.iter().copied())
        });
    }
}

fn run(seed: u64, has_word: bool) {
    let room =
        Room::new(&["weather (ts TIMESTAMP, temp BIGINT)", "ratings (feeder VARCHAR, kw BIGINT) WITH (lookup = true)"]);
    let (site, mut random, mut model) =
        (&room.site, StdRng::seed_from_u64(seed), Model { has_word, ..Model::default() });
    let mut files = String::new();
    for index in 0..WINDOWS + 2 {
        let temp = if random.random_bool(0.15) { 20 } else { 0 };
        model.temps.push(Some(temp).filter(|_| index < 4 || random.random_bool(0.92)));
        site.write(&format!("w{index}.csv"), &format!("ts,temp\n{},{temp}\n", room.time(AHEAD + index as i64)));
        files.extend(model.temps[index].map(|_| format!(" w{index}.csv")));
    }
    site.ok(&format!("load --cluster c --table weather{files}"));
    room.look_up("ratings", "feeder,kw\nnone,0\n");
    room.set("load", LOAD, COUNTED);
    let lookback = if has_word { "--lookback 3600 --handles-gaps results.load" } else { "--lookback 1800" };
    // A forecast that is said to handle gaps must be NULL for a short load too.
    let forecast = if has_word { FORECAST.replace(" OR ", " AND min(n) = 2 OR ") } else { FORECAST.into() };
    room.set("forecast", &forecast, &format!("{lookback} --lookahead 45000 --forecasts --handles-gaps weather"));
    room.alert(
        "SELECT feeder, f.kw > r.kw AS is_over FROM results.forecast f JOIN ratings r USING (feeder)",
        "--handles-gaps ratings",
    );
    for index in 0..WINDOWS {
        let has_rating = KEYS.map(|_| random.random_bool(0.9));
        if std::mem::replace(&mut model.has_rating, has_rating) != has_rating {
            let rows = KEYS.iter().zip(has_rating).filter(|it| it.1).map(|it| format!("{},{RATING}\n", it.0));
            room.look_up("ratings", &format!("feeder,kw\nnone,0\n{}", String::from_iter(rows)));
        }
        if index > 2 && random.random_bool(0.1) && model.temps[index + 1].take().is_some() {
            let (window, file) = (room.window(AHEAD + index as i64 + 1), format!("w{}.csv", index + 1));
            site.ok(&format!(
                "table withdraw --cluster c --table weather --source @load --window {window} --file {file}"
            ));
        }
        let loads = KEYS.map(|_| {
            (
                if random.random_bool(0.35) { OVER } else { FINE },
                if index > 0 && random.random_bool(0.25) { 1 } else { 2 },
            )
        });
        model.loads.push(loads);
        room.load(index as i64, loads.map(|(meters, come)| &meters[..come]));
        if index < 2 {
            continue;
        }
        model.check(&room);
        let late = index - random.random_range(0..3);
        if model.loads[late].iter().any(|it| it.1 < 2) && random.random_bool(0.6) {
            let rest = model.loads[late].each_mut().map(|(meters, come)| &meters[std::mem::replace(come, 2)..]);
            site.ok(&format!("load --cluster c --table r {}", room.readings(late as i64, 1, rest)));
            model.check(&room);
        }
        if index == WINDOWS / 2 {
            room.restart_leader();
            model.check(&room);
        }
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("WARNING_SEEDS").map_or(1, |it| it.parse().unwrap())
}

#[test]
fn a_chain_warns_and_clears_as_the_model_does() {
    seeds().for_each(|seed| run(seed, false));
}

#[test]
fn a_chain_that_handles_gaps_in_its_history_is_held_only_by_the_windows_that_it_uses() {
    seeds().for_each(|seed| run(seed, true));
}
