//! A small grid with a schedule, on a clock that the tests move.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{Command, Intake, Source, input};
use xorcast_model::{Cpu, Digest, Grid, NodeId, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{Job, JobState, SetSchedule};
use xorcast_node::{Node, Parts, Receipt};
use xorcast_toy::Row;

use crate::{ingest, output, parts, start_all};

/// The grid starts this long before the close of window 0, so that little time has to be simulated.
pub const LEAD_MS: i64 = 20_000;
pub const CLOSE_UNIX_MS: i64 = 1_800_000_900_000;
pub const YEAR_MS: i64 = 365 * 86_400_000;

pub struct Site {
    pub network: Network,
    pub nodes: Vec<Node>,
    pub cpus: Vec<Cpu>,
    pub started: Instant,
}

pub fn window(index: i64) -> Window {
    Window { start_unix_s: CLOSE_UNIX_MS / 1000 + (index - 1) * 900 }
}

/// Each box hears a key of its own and half of key 100. With `sort`, a key's values add up to its count.
pub fn rows(node: usize) -> Vec<Row> {
    [(node as u32, 1), (100, 1)].repeat(10)
}

impl Site {
    pub async fn start(grid: Grid, s: u8, clock_error_ms: impl Fn(u16) -> i64) -> Self {
        let (network, started) = (Network::new(grid.clone(), 0), Instant::now());
        let cpus: Vec<_> = grid.nodes().map(|_| Cpu::simulated()).collect();
        let with_clock = |id: NodeId| {
            let start_unix_ms = CLOSE_UNIX_MS - LEAD_MS + clock_error_ms(id.0);
            let clock = Arc::new(move || start_unix_ms + started.elapsed().as_millis() as i64);
            Parts { cpu: cpus[usize::from(id.0)].clone(), clock, ..parts(&network, id, s) }
        };
        let nodes = start_all(&network, with_clock).await;
        let site = Self { network, nodes, cpus, started };
        // A receipt for a window long past makes every box a source.
        for node in grid.nodes() {
            site.send_receipt(node, -100, Vec::new()).await;
        }
        site
    }

    pub async fn small() -> Self {
        Self::start(Grid::uniform(1, 5), 2, |_| 0).await
    }

    pub async fn schedule(&self, first: i64) {
        let (key_column, count_column) = (Some("key".into()), Some("value".into()));
        let from = Some(window(first).to_string());
        let request = SetSchedule {
            name: "s".into(),
            sql: "sort t".into(),
            from,
            key_column,
            count_column,
            ..Default::default()
        };
        self.nodes[0].set_schedule("test", request).await.unwrap();
    }

    pub async fn propose(&self, command: impl Into<Command>) {
        self.nodes[0].catalog.propose(command.into(), Instant::now() + Duration::from_secs(30)).await.unwrap();
    }

    pub async fn ingest(&self, node: usize, index: i64, name: &str) {
        ingest(&self.nodes[node], window(index), name, &rows(node)).await.unwrap();
    }

    pub async fn deliver(&self, nodes: std::ops::Range<usize>, index: i64) {
        for node in nodes {
            self.ingest(node, index, "a").await;
            self.vouch(node, index, &rows(node)).await;
        }
    }

    pub async fn vouch(&self, node: usize, index: i64, rows: &[Row]) {
        let sha256 = ring::digest::digest(&ring::digest::SHA256, xorcast_toy::file(rows).as_bytes());
        let files = Receipt::parse(&format!("{}  a", hex::encode(sha256))).unwrap().0;
        self.send_receipt(NodeId(node as u16), index, files).await;
    }

    pub async fn send_receipt(&self, node: NodeId, index: i64, files: Vec<(Digest, String)>) {
        let seen = self.nodes[0].catalog.position(Instant::now() + Duration::from_secs(30)).await.unwrap();
        let source = Source::new(node, Source::INGEST);
        let intake = Intake::Receipt { source, via: node, window: window(index), files, is_pushed: true, seen };
        self.propose(input::Command::Intake { table: "t".into(), intake }).await;
    }

    pub async fn set(&self, name: &str, sql: &str, first: i64, priority: Option<i32>) {
        let (name, sql, from) = (name.into(), sql.into(), Some(window(first).to_string()));
        self.nodes[0]
            .set_schedule("test", SetSchedule { name, sql, from, priority, ..Default::default() })
            .await
            .unwrap();
    }

    pub async fn until_after_close(&self, ms: i64) {
        sleep_until(self.started + Duration::from_millis((LEAD_MS + ms) as u64)).await;
    }

    /// The job of this ID once it has ended, which must be within `wait_s` of now.
    pub async fn job(&self, index: i64, revision: &str, wait_s: u64) -> Job {
        self.ended(&format!("s@{}{revision}", window(index)), wait_s).await
    }

    pub async fn ended(&self, id: &str, wait_s: u64) -> Job {
        let deadline = Instant::now() + Duration::from_secs(wait_s);
        loop {
            match self.nodes[0].job(id, Duration::ZERO).await {
                Ok(job) if job.state != JobState::Running => return job,
                other => assert!(Instant::now() < deadline, "{id}: {other:?}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn assert_output(&self, job: &Job, nodes: impl IntoIterator<Item = usize>) {
        let output = output(&self.nodes[0], &job.job_id, 0).await;
        assert_eq!(output, xorcast_toy::reference("sort", &Vec::from_iter(nodes.into_iter().flat_map(rows))));
    }

    pub async fn shares(&self) -> Vec<(String, Option<f64>)> {
        let keys = self.nodes[0].result("s", None, true).await.unwrap().missing.keys;
        keys.into_iter().map(|key| (key.key, key.missing_share)).collect()
    }
}

pub fn started_after_close_ms(job: &Job) -> i64 {
    job.submitted_unix_ms - CLOSE_UNIX_MS
}
