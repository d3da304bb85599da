//! The streams clock: by the wall clock, some windows come as writes, and then the same rows come as a file a minute.

mod senders;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::sleep;
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Shuffle, Window};
use xorcast_node::api::{CreateTable, RemoveSchedule, ResultQuery, Schedule, SetSchedule, Table};
use xorcast_workload::{FEEDER_LOAD_SQL, Filing, SCHEMA_SQL};

use self::senders::{FILE_S, Sender, Shift};
use super::figures::{Summary, header};
use super::standing::meter::Meter;
use super::storm::{now_unix_s, time_until};
use super::{Args, ingest};
use crate::client::Client;
use crate::cluster::{Cluster, TemporaryCluster};
use crate::exit::{bad_input, print_lines};
use crate::files::write_json;
use crate::progress::Step;
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs};

const SET_UP_S: i64 = 10;
const RESULT_WAIT_MAX: Duration = Duration::from_secs(120);
const KEY: &str = "PRIMARY KEY (feeder_id, meter_id, ts)";
const OPTIONS: &str = "version_column = 'rev', lateness_seconds = 0, silence_seconds = 90";
const RATIOS: [(&str, &str); 3] =
    [("airtime", "busiest_segment.airtime_mb"), ("ingest", "busiest_segment.ingest_mb"), ("cpu", "cpu.all_boxes_s")];

#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum Ack {
    #[default]
    Grid,
    Box,
}

/// One way in, with a table and a schedule of its name.
#[derive(Clone, Copy)]
struct Route {
    name: &'static str,
    /// `None` is the spool.
    ack: Option<Ack>,
    first: Window,
    windows: i64,
    window_s: i64,
}

type Figures = Vec<(String, f64)>;

impl Route {
    fn window(self, number: i64) -> Window {
        Window { start_unix_s: self.first.start_unix_s + number * self.window_s }
    }

    async fn set_up(self, client: &Client) -> Result<()> {
        let named = |sql: &str| sql.replace(" readings (", &format!(" {} ({KEY},", self.name));
        let (columns, window_s) = (named(SCHEMA_SQL.trim_end_matches([';', '\n'])), self.window_s);
        let statement = format!("{columns} WITH (window_seconds = {window_s}, {OPTIONS})");
        client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        let (name, from) = (self.name.into(), Some(self.first.to_string()));
        let sql = FEEDER_LOAD_SQL.replace("FROM readings", &format!("FROM {}", self.name));
        client
            .post::<Schedule>(
                "/v1/schedules",
                &SetSchedule { name, sql, from, lookback_s: Some(0), ..Default::default() },
            )
            .await?;
        Ok(())
    }
}

pub async fn run(args: &Args, folder: &Path) -> Result<()> {
    if !usize::from(args.window_seconds).is_multiple_of(FILE_S) || !FILE_S.is_multiple_of(args.write_seconds) {
        return Err(bad_input("--window-seconds must be whole minutes, and --write-seconds must divide 60"));
    }
    let (window_s, windows) = (i64::from(args.window_seconds), i64::from(args.repeats));
    let filing = Filing { window_s: window_s as usize, file_s: args.write_seconds, ..args.filing() };
    args.recipe(filing, None)?.write(folder).await?;
    let (task, output) =
        (Task::read(&TaskArgs::of_folder(folder), OutputFormat::Csv).await?, folder.join("output.csv"));
    task.reference(&output, REFERENCE_MEMORY_MIB).await?;
    let expected = fs::read(&output)?;

    let up = TemporaryCluster::up_like(None, &args.grid, &[], args.logs.as_deref());
    let cluster = Step::begin("Starting the cluster").during(up).await?;
    let first = Window::containing(now_unix_s() as i64 + SET_UP_S + window_s, window_s as u32);
    let writes = Route { name: "writes", ack: Some(args.ack), first, windows, window_s };
    let files = Route { name: "files", ack: None, first: writes.window(windows), ..writes };
    let (client, mut runs) = (cluster.client()?, vec![Figures::new(); windows as usize]);
    let senders = Sender::all(&task, &cluster, &client, filing)?;
    for route in [writes, files] {
        route.set_up(&client).await?;
        let send = try_join_all(senders.iter().map(|sender| sender.send(route)));
        let watch = watch(route, &cluster, &client, filing, &expected, &output);
        let step = Step::begin(if route.ack.is_some() { "Writing" } else { "Filling the spools" });
        let (waits_s, figures) = step.during(async { tokio::try_join!(send, watch) }).await?;
        client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: route.name.into() }).await?;
        for (number, (run, figures)) in runs.iter_mut().zip(figures).enumerate() {
            let answers = percentiles(waits_s.iter().filter_map(|it| it.get(number)).flatten().copied().collect());
            run.extend(answers.into_iter().chain(figures).map(|(name, it)| (format!("{}.{name}", route.name), it)));
        }
    }
    for run in &mut runs {
        for (ratio, name) in RATIOS {
            let of =
                |route: Route| run.iter().find(|it| it.0 == format!("{}.{name}", route.name)).map_or(0.0, |it| it.1);
            run.push((format!("against_files.{ratio}_times"), of(writes) / of(files)));
        }
    }
    let (mut report, summary) = (header(args, &cluster.config, ""), Summary::new(Shuffle::Coded, runs));
    report["summary"] = json!(summary);
    args.json.iter().try_for_each(|path| write_json(path, &report))?;
    print_lines(summary.table())
}

/// Each window's costs run from the final result before it to its own.
async fn watch(
    route: Route,
    cluster: &Cluster,
    client: &Client,
    filing: Filing,
    expected: &[u8],
    output: &Path,
) -> Result<Vec<Figures>> {
    let (mut meter, mut runs) = (Meter::new(cluster), Vec::new());
    sleep(time_until(route.first.start_unix_s as f64)).await;
    let mut before = meter.read(cluster).await?;
    for (window, next) in (0..route.windows).map(|it| (route.window(it), route.window(it + 1))) {
        // Only a write past the close shows that the window is whole.
        let due_unix_s = next.start_unix_s as f64 + route.ack.map_or(0.0, |_| filing.file_s as f64);
        sleep(time_until(due_unix_s)).await;
        let (schedule, shares) = (route.name.into(), Some(false));
        let query = ResultQuery { schedule, window: Some(window.to_string()), shares, ..Default::default() };
        let job = client.await_result(query, RESULT_WAIT_MAX).await?;
        let (seconds, after) = (now_unix_s() - due_unix_s, meter.read(cluster).await?);
        let input = job.input[route.name];
        client.fetch(job, output).await?;
        let is_right = fs::read(output)? == Shift::new(filing, window).column(expected.to_vec(), 1);
        ensure!(is_right, "WRONG ANSWER for {} in window {window}", route.name);

        let used = Vec::from_iter((0..cluster.state.emulators.len()).map(|it| after.since(&before, cluster, it)));
        let own = [
            ("time.to_final_result_s".to_owned(), seconds),
            ("stored.files".to_owned(), input.files as f64),
            ("stored.per_row_bytes".to_owned(), input.bytes as f64 / input.rows as f64),
        ];
        runs.push([own.into(), ingest::figures(&used)].concat());
        before = after;
    }
    Ok(runs)
}

fn percentiles(mut waits_s: Vec<f64>) -> Figures {
    waits_s.sort_by(f64::total_cmp);
    let at = |percent: usize| Some((format!("answers.p{percent}_s"), *waits_s.get(waits_s.len() * percent / 100)?));
    [50, 99].into_iter().filter_map(at).collect()
}
