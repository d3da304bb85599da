//! `xorcast demo`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Shuffle, Window};
use xorcast_net::Airtime;
use xorcast_node::api::{
    AlertOptions, CreateTable, DropTable, Job, JobState, LiveQuery, LiveSchedule, Phase, RemoveSchedule, ResultQuery,
    Schedule, SendReceipt, SetSchedule, Status, Table, Warnings,
};

use crate::client::Client;
use crate::cluster::{Cluster, Fault, GridArgs, TemporaryCluster};
use crate::exit::print_lines;
use crate::files::{sha256_of, temporary_folder};
use crate::generate::{Recipe, Workload, count};
use crate::host::now_unix_ms;
use crate::input;
use crate::progress::{Step, bytes};
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs, WINDOW};

const PHASE_POLL: Duration = Duration::from_millis(5);
const LINES_SHOWN: usize = 3;
const ISLAND_POLL: Duration = Duration::from_millis(100);
const SCHEDULE: &str = "load";
const ALERT: &str = "overload";
const FEEDERS: &str = "feeders";
const KEY: &str = "feeder_id";
const PEAK: &str = "feeder_peak_kw";
/// Of the highest load on the segment that is cut off.
const RATING_SHARE: f64 = 0.95;
/// The schedule's window stays open for so many times what the first ingest took, and so many seconds more.
const OPEN_INGESTS: f64 = 2.0;
const OPEN_S_MIN: f64 = 4.0;
const RESULT_WAIT_MAX: Duration = Duration::from_secs(600);
const ISLAND_WAIT_MAX: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(after_help = "The demo's grid is small and slow: 2 segments of 12 boxes at 20 Mbit/s, with -r 3 and -s 3.")]
pub struct Args {
    /// Meter readings to make
    #[arg(long, default_value = "4e6", value_parser = count)]
    rows: u64,
    #[command(flatten)]
    grid: GridArgs,
}

struct Outcome {
    label: String,
    seconds: f64,
    airtime: Airtime,
}

#[derive(serde::Deserialize)]
struct FeederMinute {
    feeder_id: String,
    meters: u64,
}

struct Stage<'a> {
    cluster: &'a mut Cluster,
    client: Client,
    task: &'a Task,
    output: &'a Path,
    expected_sha256: String,
}

pub async fn demo(Args { rows, grid }: Args) -> Result<()> {
    let size = (grid.segments.unwrap_or(2), grid.nodes_per_segment.unwrap_or(12));
    let mut grid = GridArgs { segments: Some(size.0), nodes_per_segment: Some(size.1), ..grid };
    let boxes = grid.grid()?.members.len();
    let mbps = *grid.mbps.get_or_insert(20.0);
    let r = *grid.r.get_or_insert(3);
    let s = *grid.s.get_or_insert(((boxes - 1) / 2).min(3) as u8);
    if s == 0 {
        return Err(crate::exit::bad_input("the demo kills a box, so it needs three boxes and -s 1 at least"));
    }
    let folder = temporary_folder()?;
    let step = Step::begin(format_args!("Starting {boxes} boxes"));
    let mut cluster = step.during(TemporaryCluster::up(&grid)).await?;
    step.end();
    Recipe {
        workload: Workload::Meters,
        size,
        rows,
        shape: Default::default(),
        seed: 1,
        boxes: None,
        is_compact: false,
        filing: Default::default(),
    }
    .write(folder.path())
    .await?;
    let task = Task::read(&TaskArgs::of_folder(folder.path()), OutputFormat::Csv).await?;
    let output = folder.path().join("output.csv");
    task.reference(&output, REFERENCE_MEMORY_MIB).await?;

    let client = cluster.client()?;
    task.create_tables(&client).await?;
    let step = Step::begin(format_args!("Ingesting {} files", task.files().count()));
    let rows = task.ingest(&client, boxes, &step).await?;
    let ingest_s = step.end();
    let ingest_bytes = cluster.total_airtime().await?.ingest;

    let expected_sha256 = sha256_of(&output)?;
    let mut stage = Stage { cluster: &mut cluster, client, task: &task, output: &output, expected_sha256 };
    let plain = stage.run("plain shuffle", Shuffle::Plain, false).await?;
    let coded = stage.run("coded shuffle", Shuffle::Coded, false).await?;
    let standing = stage.run_standing(ingest_s).await?;
    // A smaller segment does not keep its own files.
    let island = if size.0 > 1 && size.1 > s.into() { Some(stage.run_island().await?) } else { None };
    stage.client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: SCHEDULE.into() }).await?;
    let wounded = stage.run("coded shuffle, a box killed", Shuffle::Coded, true).await?;

    let csv_bytes = bytes(task.files().map(|file| file.bytes).sum());
    let mut lines = vec![
        format!(
            "\n{rows} readings ({csv_bytes} of CSV) on {} x {} boxes at {mbps} Mbit/s, r={r}, s={s}.",
            size.0, size.1
        ),
        format!("Ingest broadcast each file once, which took {} of airtime.\n", bytes(ingest_bytes)),
        format!("  {:<36}{:>8}{:>18}{:>14}", "", "seconds", "shuffle airtime", "all airtime"),
    ];
    let shuffled = |airtime: &Airtime| airtime.coded + airtime.plain;
    for Outcome { label, seconds, airtime } in [&plain, &coded, &wounded, &standing] {
        let (shuffle, all) = (bytes(shuffled(airtime)), bytes(airtime.total()));
        lines.push(format!("  {label:<36}{seconds:>8.2}{shuffle:>18}{all:>14}"));
    }
    let gain = shuffled(&plain.airtime) as f64 / shuffled(&coded.airtime).max(1) as f64;
    lines.push(format!(
        "\nThe plain shuffle took {gain:.1} times the airtime of the coded one, counting rows that cross segments."
    ));
    lines.push(
        "The standing job is a schedule. It worked on 14 minutes of files while its window was open. Its figures count \
         from\nthe close, and include ingesting the last minute's."
            .into(),
    );
    lines.extend(island);
    let text = std::fs::read_to_string(&output)?;
    lines.push(format!("All four results are byte-identical to the reference run's {} lines:\n", text.lines().count()));
    lines.extend(text.lines().take(LINES_SHOWN).map(|line| format!("  {line}")));
    print_lines(lines.join("\n"))
}

fn highest_peak(result: &[u8]) -> Result<f64> {
    let mut reader = csv::Reader::from_reader(result);
    let column = reader.headers()?.iter().position(|it| it == PEAK).context("the result has no peaks")?;
    let peaks = reader.records().filter_map(|row| row.ok()?.get(column)?.parse().ok());
    Ok(peaks.fold(0.0, f64::max))
}

impl Stage<'_> {
    async fn run(&mut self, label: &str, shuffle: Shuffle, kills: bool) -> Result<Outcome> {
        let before = self.cluster.total_airtime().await?;
        let step = Step::begin(format_args!("Running the job with a {label}"));
        let mut job: Job = self.client.post("/v1/jobs", &self.task.submission(label, WINDOW, shuffle)).await?;
        let mut label = label.to_owned();
        if kills {
            while job.state == JobState::Running && job.phase < Some(Phase::Shuffle) {
                tokio::time::sleep(PHASE_POLL).await;
                job = self.client.get("/v1/job", &[("id", &job.job_id)]).await?;
            }
            let victim = self.cluster.state.nodes.last().expect("a cluster has boxes").name.clone();
            self.cluster.fault(Fault::Kill, std::slice::from_ref(&victim)).await?;
            label = format!(
                "coded, {victim} killed {}",
                job.phase.map_or("at the end".into(), |it| format!("in {}", it.name()))
            );
        }
        let job = step.during(self.client.wait(job)).await?;
        let seconds = step.end();
        let airtime = self.cluster.total_airtime().await?.since(&before);
        self.check(job, Outcome { label, seconds, airtime }).await
    }

    /// Makes the table anew, with a first window that lasts from 1970 until its early files have been worked on.
    async fn run_standing(&self, ingest_s: f64) -> Result<Outcome> {
        let (client, (table, files)) = (&self.client, &self.task.tables[0]);
        let dealt = input::deal(files, self.cluster.state.nodes.len())?;
        let receipts = dealt.iter().map(|files| input::receipt_for(files)).collect::<Result<Vec<_>>>()?;
        let split = |mut files: Vec<_>| (Vec::from_iter(files.pop()), files);
        let (last, early): (Vec<_>, Vec<_>) = dealt.into_iter().map(split).unzip();

        let step = Step::begin("Ingesting again, into a schedule's open window");
        let close_unix_s = now_unix_ms() / 1000 + (OPEN_INGESTS * ingest_s + OPEN_S_MIN) as i64;
        // So that the request is safe to repeat through another box.
        let tables: Vec<Table> = client.get("/v1/tables", &()).await?;
        let created_at = tables.iter().find(|it| it.name == table.name).map(|it| it.created_at);
        client.post::<()>("/v1/table/drop", &DropTable { table: table.name.clone(), created_at }).await?;
        let statement = format!("{} WITH (window_seconds = {close_unix_s})", table.definition);
        client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        let (sql, from) = (self.task.sql.clone(), Some(WINDOW.to_string()));
        let schedule = SetSchedule { name: SCHEDULE.into(), sql, from, lookback_s: Some(0), ..Default::default() };
        client.post::<Schedule>("/v1/schedules", &schedule).await?;
        client.ingest_dealt(&table.name, WINDOW, &early, |done, total| step.show_share(done, total)).await?;
        step.end();
        let until_close = Duration::from_millis((close_unix_s * 1000 - now_unix_ms()).try_into().unwrap_or(0));
        let step = Step::begin("Waiting for the close");
        step.during(tokio::time::sleep(until_close)).await;
        step.end();

        let before = self.cluster.total_airtime().await?;
        let step = Step::begin("Ingesting the last files, and finishing the standing job");
        let boxes = self.cluster.state.nodes.iter().zip(receipts);
        let receipt =
            |text| SendReceipt { table: table.name.clone(), window: WINDOW.to_string(), text, ..Default::default() };
        let vouch = try_join_all(boxes.map(|(node, text)| client.send_receipt(&node.name, receipt(text))));
        step.during(try_join(vouch, client.ingest_dealt(&table.name, WINDOW, &last, |_, _| ()))).await?;
        let query = ResultQuery { schedule: SCHEDULE.into(), ..Default::default() };
        let job = step.during(client.await_result(query, RESULT_WAIT_MAX)).await?;
        let seconds = step.end();
        let airtime = self.cluster.total_airtime().await?.since(&before);
        self.check(job, Outcome { label: "standing job, from the close".into(), seconds, airtime }).await
    }

    /// Cuts off the segment with the fewest voters, and waits until its live result is that of its own files, and
    /// until it warns of an overload by itself.
    async fn run_island(&mut self) -> Result<String> {
        let Status { boxes, .. } = self.client.get("/v1/status", &()).await?;
        let voters = |segment| boxes.iter().filter(|it| it.segment == segment && it.is_voter).count();
        let asked = boxes.iter().min_by_key(|it| voters(it.segment)).expect("a cluster has boxes");
        let ((table, files), nodes) = (&self.task.tables[0], &self.cluster.state.nodes);
        let dealt = nodes.iter().zip(input::deal(files, nodes.len())?);
        let own = dealt.filter(|(node, _)| node.segment.0 == asked.segment).flat_map(|(_, files)| files);
        let (tables, sql) = (vec![(table.clone(), own.collect())], self.task.sql.clone());
        let (own, path) = (Task { tables, sql, window: None, ..*self.task }, self.output.with_file_name("island.csv"));
        own.reference(&path, REFERENCE_MEMORY_MIB).await?;
        let (expected, segment) = (std::fs::read(path)?, [asked.segment.to_string()]);
        let rating_kw = (RATING_SHARE * highest_peak(&expected)?).floor();
        self.set_alert(rating_kw).await?;
        let is_briefed = |all: &Vec<LiveSchedule>| all.iter().any(|it| it.name == ALERT);
        self.ask_until("/v1/live/schedules", &asked.name, is_briefed).await?;

        let step = Step::begin(format_args!("Cutting segment {} off, and asking it for live figures", asked.segment));
        self.cluster.fault(Fault::Isolate, &segment).await?;
        let mut query = LiveQuery { schedule: SCHEDULE.into(), ..Default::default() };
        loop {
            let live = step.during(self.client.live(query.clone(), Some(&asked.name), ISLAND_WAIT_MAX)).await;
            let (headers, body) = live.context("the island has not given the reference run's result for its files")?;
            if body == expected {
                break;
            }
            query.after = headers.get("xorcast-live-id").and_then(|id| id.to_str().ok()).map(str::to_owned);
        }
        let seconds = step.end();
        let step = Step::begin("Waiting for its warning");
        let warns = |it: &Warnings| it.island && it.firing.iter().any(|it| it.key.is_some());
        let Warnings { firing, .. } = step.during(self.ask_until("/v1/warnings", &asked.name, warns)).await?;
        step.end();
        self.cluster.fault(Fault::Rejoin, &segment).await?;
        self.cluster.wait_until_ready().await?;
        self.client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: ALERT.into() }).await?;
        Ok(format!(
            "Segment {} was then cut off. After {seconds:.1} s it gave a live result by itself, exact for its own {} files.\n\
             It also warned that a load was over the rating of {rating_kw} kW, on {}.",
            asked.segment,
            own.files().count(),
            firing.into_iter().filter_map(|it| it.key).take(LINES_SHOWN).join(", ")
        ))
    }

    /// The made-up grid has no list of meters but the result of all its files.
    async fn list_meters(&self) -> Result<()> {
        let path = self.output.with_file_name("feeders.csv");
        let mut most = BTreeMap::new();
        for row in csv::Reader::from_path(self.output)?.deserialize() {
            let FeederMinute { feeder_id, meters } = row?;
            most.entry(feeder_id).and_modify(|it| *it = meters.max(*it)).or_insert(meters);
        }
        let rows = most.iter().map(|(feeder, meters)| format!("{feeder},{meters}")).join("\n");
        std::fs::write(&path, format!("{KEY},due\n{rows}\n"))?;
        let statement = format!("CREATE TABLE {FEEDERS} ({KEY} VARCHAR, due BIGINT) WITH (lookup = true)");
        self.client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        self.client.ingest_dealt(FEEDERS, Window::UNTIMED, &[input::scan(&path)?], |_, _| ()).await.map(drop)
    }

    async fn set_alert(&self, rating_kw: f64) -> Result<Schedule> {
        self.list_meters().await?;
        let sql = format!(
            "SELECT {KEY}, max({PEAK}) > {rating_kw} AS is_over, max({PEAK}) AS peak_kw, min(meters) AS meters, due \
             FROM {FEEDERS} LEFT JOIN results.{SCHEDULE} USING ({KEY}) GROUP BY {KEY}, due"
        );
        let [key_column, when_column, count_column, expected_column] =
            [KEY, "is_over", "meters", "due"].map(|it| Some(it.to_owned()));
        let schedule = SetSchedule {
            name: ALERT.into(),
            sql,
            from: Some(WINDOW.to_string()),
            alert: Some(AlertOptions { key_column: key_column.clone(), when_column, ..Default::default() }),
            key_column,
            count_column,
            expected_column,
            lookback_s: Some(0),
            handles_gaps: Some(vec![FEEDERS.into(), format!("results.{SCHEDULE}")]),
            ..Default::default()
        };
        Ok(self.client.post("/v1/schedules", &schedule).await?)
    }

    async fn ask_until<T: DeserializeOwned>(&self, path: &str, node: &str, will_do: impl Fn(&T) -> bool) -> Result<T> {
        let ask = async {
            loop {
                match self.client.get_in_reach(path, Some(node)).await {
                    Ok(answer) if will_do(&answer) => return answer,
                    _ => tokio::time::sleep(ISLAND_POLL).await,
                }
            }
        };
        tokio::time::timeout(ISLAND_WAIT_MAX, ask).await.with_context(|| format!("{node} lacks the alert in {path}"))
    }

    async fn check(&self, job: Job, outcome: Outcome) -> Result<Outcome> {
        let label = &outcome.label;
        let report = self.client.fetch(job, self.output).await?;
        ensure!(report.output_sha256 == self.expected_sha256, "the result ({label}) differs from the reference run");
        Ok(outcome)
    }
}
