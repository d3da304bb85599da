//! Hands the tables of `tests/sql` to a cluster, piece by piece.
//!
//! Three boxes push rows with their own times, which the queries' constants refer to. Three others spool the readings
//! again with times of the window, so that their files can cross its close.

use std::collections::BTreeMap;
use std::fs;

use chrono::DateTime;
use rand::prelude::*;
use xorcast_model::Window;

use crate::corpus::in_repository;
use crate::harness::{Site, entries, eventually};
use crate::spool::File;

pub const WINDOW_S: i64 = 30;
pub const PIECES: usize = 5;
const PUSHERS: [&str; 3] = ["n000", "n001", "n003"];
const SPOOLERS: [&str; 3] = ["n002", "n004", "n005"];
const BULK: &str = "CREATE TABLE bulk (ts TIMESTAMP NOT NULL, meter_id VARCHAR NOT NULL, id BIGINT, v BIGINT)";
const HOT_SHARE: f64 = 0.4;
/// The recipes' `registers`, whose name the corpus has taken.
pub const KWH_REGISTERS: &str = "kwh_registers";

struct Table {
    name: &'static str,
    header: String,
    /// In order of time.
    rows: Vec<String>,
}

fn read(path: &str) -> String {
    fs::read_to_string(in_repository(path)).unwrap()
}

impl Table {
    fn of_corpus(name: &'static str) -> Self {
        let text = read(&format!("tests/sql/tables/{name}.csv"));
        let (header, rows) = text.split_once('\n').unwrap();
        // A line break inside quotes does not end a row.
        let mut whole = Vec::<String>::new();
        for line in rows.split_inclusive('\n') {
            match whole.last_mut().filter(|row| row.matches('"').count() % 2 == 1) {
                Some(row) => *row += line,
                None => whole.push(line.to_owned()),
            }
        }
        whole.sort();
        Self { name, header: format!("{header}\n"), rows: whole }
    }

    /// One meter, in one minute, gets 40% of the rows.
    fn readings() -> Self {
        let mut table = Self::of_corpus("readings");
        let count = (table.rows.len() as f64 * HOT_SHARE / (1.0 - HOT_SHARE)) as usize;
        let hot = |it: usize| {
            format!(
                "2027-01-05T10:16:{:02}Z,M00,F2,{},{}.{:03},0.1,{}.5\n",
                it % 60,
                it / 60,
                it % 7,
                it % 997,
                225 + it % 30
            )
        };
        table.rows.extend((0..count).map(hot));
        table.rows.sort();
        table
    }

    fn kwh_registers() -> Self {
        let convert = |row: &String| {
            let (time_and_meter, wh) = row.trim_end().rsplit_once(',').unwrap();
            format!("{time_and_meter},F1,0,{}\n", if wh.is_empty() { String::new() } else { format!("{wh}e-3") })
        };
        let rows = Self::of_corpus("registers").rows.iter().map(convert).collect();
        Self { name: KWH_REGISTERS, header: "ts,meter_id,feeder_id,rev,kwh\n".into(), rows }
    }

    /// Its values do not compress, each ID comes early and late, and one meter has 40% of the rows.
    fn bulk(count: u64) -> Self {
        let mut random = StdRng::seed_from_u64(7);
        let row = |index: u64| {
            let (second, meter) = (index * 900 / count, if random.random_bool(HOT_SHARE) { 0 } else { index % 97 });
            let (id, value) = (index % (count / 2 + 1), random.random_range(0..1_u64 << 44));
            format!("2027-01-05T10:{}:{:02}Z,M{meter},{id},{value}\n", 15 + second / 60, second % 60)
        };
        Self { name: "bulk", header: "ts,meter_id,id,v\n".into(), rows: (0..count).map(row).collect() }
    }

    /// Every sixth row is kept for the backlog, which so touches every key. The others are cut by time.
    fn piece(&self, piece: Option<usize>, turn: usize) -> Vec<&str> {
        let belongs = |index: usize| (index % 6 != 5).then_some(index * PIECES / self.rows.len()) == piece;
        let rows = self.rows.iter().enumerate().filter(|&(index, _)| belongs(index));
        rows.skip(turn).step_by(PUSHERS.len()).map(|(_, row)| row.as_str()).collect()
    }
}

pub struct Feed<'a> {
    site: &'a Site,
    tables: Vec<Table>,
    pub window: Window,
    /// By box and table.
    receipts: BTreeMap<(&'static str, &'static str), String>,
}

impl<'a> Feed<'a> {
    pub fn open(site: &'a Site, bulk_rows: u64) -> Self {
        site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 4 --threads 1");
        let create = |schema: &str| {
            site.write("schema.sql", schema);
            site.ok("table create --cluster c --schema schema.sql");
        };
        for name in ["feeders", "meters"] {
            create(&read(&format!("tests/sql/tables/{name}.sql")));
            site.write("lookup.csv", &read(&format!("tests/sql/tables/{name}.csv")));
            site.ok(&format!("ingest --cluster c --node n000 --table {name} lookup.csv"));
        }
        create(&read("examples/recipes/ratings_schema.sql"));
        site.write("ratings.csv", "feeder_id,rating_kw\nF1,5\nF2,5000\n");
        site.ok("ingest --cluster c --node n000 --table ratings ratings.csv");
        let schemas = ["readings", "registers", "samples"].map(|name| read(&format!("tests/sql/tables/{name}.sql")));
        let recipes_own = read("examples/recipes/registers_schema.sql").replace("registers", KWH_REGISTERS);
        for schema in schemas.iter().chain([&recipes_own, &BULK.to_owned()]) {
            create(&format!("{} WITH (window_seconds = {WINDOW_S})", schema.trim_end().trim_end_matches(';')));
        }
        SPOOLERS.iter().for_each(|node| fs::create_dir(site.path(&format!("c/spool/{node}/readings"))).unwrap());
        let mut tables =
            vec![Table::readings(), Table::of_corpus("registers"), Table::of_corpus("samples"), Table::kwh_registers()];
        tables.extend((bulk_rows > 0).then(|| Table::bulk(bulk_rows)));
        Self { site, tables, window: Window::EARLIEST, receipts: BTreeMap::new() }
    }

    pub fn begin(&mut self, window: Window) {
        (self.window, self.receipts) = (window, BTreeMap::new());
    }

    /// `None` is the backlog. To send a piece again changes nothing.
    pub fn send(&mut self, piece: Option<usize>) {
        let name = piece.map_or("backlog.csv".to_owned(), |it| format!("{it}.csv"));
        for turn in 0..PUSHERS.len() {
            for index in 0..self.tables.len() {
                let table = &self.tables[index];
                let file = File::new(&name, table.header.clone() + &table.piece(piece, turn).concat());
                self.push(PUSHERS[turn], table.name, &file);
            }
            let rows = self.tables[0].piece(piece, turn).into_iter().map(|row| self.retimed(row, 0));
            self.spool(SPOOLERS[turn], &File::new(&name, self.tables[0].header.clone() + &String::from_iter(rows)));
        }
    }

    /// A file of the next window, in which a few rows give this one's last readings a new revision and value.
    pub fn correct(&mut self) {
        let Table { header, rows, .. } = &self.tables[0];
        let corrected = |row: &String| {
            let cells = Vec::from_iter(row.splitn(6, ','));
            format!("{},99,7.777,{}", cells[..3].join(","), cells[5])
        };
        let corrections = Vec::from_iter(rows.iter().rev().take(12).map(corrected));
        let next = rows.iter().take(50).map(|row| self.retimed(row, 1));
        let crossing = String::from_iter(corrections.iter().map(|row| self.retimed(row, 0)).chain(next));
        let [spooled, pushed] = [crossing, corrections.concat()].map(|it| File::new("next.csv", header.clone() + &it));
        self.spool(SPOOLERS[0], &spooled);
        self.push(PUSHERS[0], "readings", &pushed);
    }

    pub fn vouch(&self) {
        for (&(node, table), lines) in &self.receipts {
            let receipt = File::new(&format!("{}.receipt", self.window), lines.as_str());
            if SPOOLERS.contains(&node) {
                self.drop_in(node, &receipt);
            } else {
                self.ingest(node, table, "--receipt", &receipt);
            }
        }
    }

    /// Squeezes the readings' three minutes into this window, or a later one.
    fn retimed(&self, row: &str, windows_later: i64) -> String {
        let (time, rest) = row.split_once(',').unwrap();
        let second = DateTime::parse_from_rfc3339(time).unwrap().timestamp() % 180 * WINDOW_S / 180;
        let unix_s = self.window.start_unix_s + windows_later * WINDOW_S + second;
        format!("{},{rest}", DateTime::from_timestamp(unix_s, 0).unwrap().format("%FT%TZ"))
    }

    fn push(&mut self, node: &'static str, table: &'static str, file: &File) {
        self.ingest(node, table, "", file);
        self.note(node, table, file);
    }

    fn spool(&mut self, node: &'static str, file: &File) {
        self.drop_in(node, file);
        self.note(node, "readings", file);
    }

    fn note(&mut self, node: &'static str, table: &'static str, file: &File) {
        let (lines, line) = (self.receipts.entry((node, table)).or_default(), file.receipt_line());
        if !lines.contains(&line) {
            *lines += &line;
        }
    }

    fn ingest(&self, node: &str, table: &str, option: &str, file: &File) {
        fs::write(self.site.path(&file.name), &file.bytes).unwrap();
        let (window, name) = (self.window, &file.name);
        self.site.ok(&format!("ingest --cluster c --node {node} --table {table} --window {window} {option} {name}"));
    }

    fn drop_in(&self, node: &str, file: &File) {
        let folder = self.site.path(&format!("c/spool/{node}/readings"));
        fs::write(folder.join(".draft"), &file.bytes).unwrap();
        fs::rename(folder.join(".draft"), folder.join(&file.name)).unwrap();
        eventually("the spool is empty", || {
            !folder.join(&file.name).exists() && entries(&folder.join(".taking")).is_empty()
        });
    }
}
