//! Keeps several machines in step through the cluster itself.
//!
//! Each segment leaves a note as a row of a table, and every machine reads them all with a job. The notes are only
//! figures: what a machine does is fixed by its own command line.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use xorcast_model::{SegmentId, Window};
use xorcast_node::api::{CreateTable, Ingest, Submit, Table, WindowTotals};

use crate::client::Client;
use crate::cluster::{Cluster, TemporaryCluster};
use crate::files::temporary_folder;
use crate::host::now_unix_ms;
use crate::input::InputFile;

const TABLE: &str = "bench_notes";
const POLL: Duration = Duration::from_millis(15);
/// Another machine may be making, ingesting or checking a great deal of data.
const OTHERS_WAIT_MAX: Duration = Duration::from_secs(1800);
/// Time for every machine to read the last notes before the cluster stops, and then before another takes its ports.
const STOP_DELAYS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(7)];

pub struct Meeting {
    segments: usize,
    /// This machine's segments, each with a box to leave its notes through.
    here: Vec<(SegmentId, String)>,
    step: i64,
    /// When the last notes were complete, by a clock that all machines have read.
    met_unix_ms: i64,
}

impl Meeting {
    pub async fn open(cluster: &Cluster, client: &Client) -> Result<Self> {
        let mut here: Vec<_> = cluster.state.nodes.iter().map(|node| (node.segment, node.name.clone())).collect();
        here.sort();
        here.dedup_by_key(|(segment, _)| *segment);
        let meeting = Self { segments: cluster.config.network.segments.len(), here, step: 0, met_unix_ms: 0 };
        if !meeting.is_alone() {
            let statement = format!("CREATE TABLE {TABLE} (segment INTEGER NOT NULL, note VARCHAR NOT NULL)");
            client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        }
        Ok(meeting)
    }

    pub fn is_alone(&self) -> bool {
        self.here.len() == self.segments
    }

    /// Takes a note for each of this machine's segments, and returns those of all segments, in order.
    pub async fn share<T: Serialize + DeserializeOwned>(&mut self, client: &Client, notes: Vec<T>) -> Result<Vec<T>> {
        if self.is_alone() {
            return Ok(notes);
        }
        self.step += 1;
        let (window, folder) = (Window { start_unix_s: self.step * 900 }, temporary_folder()?);
        let path = folder.path().join("note.csv");
        for ((segment, node), note) in self.here.iter().zip(notes) {
            let mut file = csv::Writer::from_path(&path)?;
            file.write_record(["segment", "note"])?;
            file.write_record([segment.0.to_string(), serde_json::to_string(&note)?])?;
            file.flush()?;
            let request = Ingest { table: TABLE.into(), window: Some(window.to_string()), ..Default::default() };
            client.ingest(node, request, &[InputFile::new(None, &path, "note".into())?]).await?;
        }
        wait_for_files(client, TABLE, window, self.segments as u64).await?;
        let sql = format!("SELECT segment, note FROM {TABLE} ORDER BY segment");
        let request = Submit {
            job_id: format!("notes {}", self.step),
            sql,
            windows: vec![window.to_string()],
            ..Submit::default()
        };
        let job = client.run_job(&request).await?;
        self.met_unix_ms = job.ended_unix_ms.context("a committed job has an end")?;
        client.fetch(job, &path).await?;
        csv::Reader::from_path(&path)?.records().map(|row| Ok(serde_json::from_str(&row?[1])?)).collect()
    }

    /// When the last notes were shared, which is the same time on every machine.
    pub fn met_unix_ms(&self) -> i64 {
        if self.is_alone() { now_unix_ms() } else { self.met_unix_ms }
    }

    pub async fn part(self, cluster: TemporaryCluster) {
        self.moment(STOP_DELAYS[0]).await;
        drop(cluster);
        self.moment(STOP_DELAYS[1]).await;
    }

    /// Waits until `delay` after the last notes were shared, which is the same moment on every machine.
    pub async fn moment(&self, delay: Duration) -> Instant {
        if self.is_alone() {
            return Instant::now();
        }
        let since = Duration::from_millis((now_unix_ms() - self.met_unix_ms).max(0) as u64);
        let moment = Instant::now() + delay - since;
        tokio::time::sleep_until(moment).await;
        moment
    }
}

pub async fn wait_for_files(client: &Client, table: &str, window: Window, files: u64) -> Result<()> {
    let (deadline, window) = (Instant::now() + OTHERS_WAIT_MAX, window.to_string());
    loop {
        let newest: Vec<WindowTotals> = client.get("/v1/windows", &[("table", table), ("limit", "2")]).await?;
        if newest.iter().any(|it| it.window == window && it.input.files >= files) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the other machines have not delivered within {OTHERS_WAIT_MAX:?}");
        sleep(POLL).await;
    }
}
