//! The ingest clock: what it costs to take a window's files in through the spools, whichever windows their rows are for.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::time::{Instant, sleep};
use xorcast_model::Shuffle;
use xorcast_net::{Airtime, Class};
use xorcast_node::api::{Submit, WindowTotals};

use super::Args;
use super::figures::{Summary, header};
use super::standing::collectors::{Collector, backlog};
use super::standing::meter::{Meter, Used};
use crate::cluster::{Cluster, TemporaryCluster};
use crate::exit::print_lines;
use crate::files::{name_of, write_json};
use crate::progress::Step;
use crate::task::{Task, WINDOW};

const POLL: Duration = Duration::from_millis(100);
const BACKLOG_WAIT_MAX: Duration = Duration::from_secs(900);

pub async fn run(args: &Args, task: &Task, expected_sha256: &str, output: &Path) -> Result<()> {
    let (mut runs, mut report) = (Vec::new(), json!(null));
    for _ in 0..args.repeats {
        let up = TemporaryCluster::up_like(None, &args.grid, &[], args.logs.as_deref());
        let cluster = Step::begin("Starting the cluster").during(up).await?;
        let (client, table) = (cluster.client()?, &task.tables[0].0.name);
        task.create_tables(&client).await?;
        let mut meter = Meter::new(&cluster);
        let (before, began) = (meter.read(&cluster).await?, Instant::now());
        Step::begin("Filling the spools").during(deliver(args, task, &cluster)).await?;
        let (seconds, after) = (began.elapsed().as_secs_f64(), meter.read(&cluster).await?);
        let used =
            Vec::from_iter((0..cluster.state.emulators.len()).map(|index| after.since(&before, &cluster, index)));

        let windows: Vec<WindowTotals> =
            client.get("/v1/windows", &[("table", table.as_str()), ("limit", "1000")]).await?;
        let windows = windows.into_iter().map(|it| it.window).collect();
        let request = Submit { windows, provisional: true, ..task.submission("check", WINDOW, Shuffle::Coded) };
        let began = Instant::now();
        let job = Step::begin("Checking the rows").during(client.run_job(&request)).await?;
        let check_s = began.elapsed().as_secs_f64();
        let sha256 = client.fetch(job, output).await?.output_sha256;
        ensure!(sha256.eq_ignore_ascii_case(expected_sha256), "WRONG ANSWER: SHA-256 {sha256}, not {expected_sha256}");

        let times = [("time.ingest_s".to_owned(), seconds), ("time.job_over_all_windows_s".to_owned(), check_s)];
        runs.push([times.into(), figures(&used)].concat());
        report = header(args, &cluster.config, expected_sha256);
    }
    let summary = Summary::new(Shuffle::Coded, runs);
    report["summary"] = json!(summary);
    args.json.iter().try_for_each(|path| write_json(path, &report))?;
    print_lines(summary.table())
}

/// Returns once every file has left its spool.
async fn deliver(args: &Args, task: &Task, cluster: &Cluster) -> Result<()> {
    let (table, files) = &task.tables[0];
    let collectors = Collector::all(files, cluster)?;
    let folder = |collector: &Collector| cluster.config.spool_dir(&collector.node).join(&table.name);
    collectors.iter().try_for_each(|collector| fs::create_dir_all(folder(collector)))?;
    for turn in 0..collectors.iter().map(|it| it.files.len()).max().unwrap_or(0) {
        sleep(Duration::from_secs_f64(args.file_gap)).await;
        for (folder, file) in collectors.iter().filter_map(|it| Some((folder(it), &it.files.get(turn)?.path))) {
            let draft = folder.join(".draft");
            // A link cannot cross file systems.
            let made = fs::hard_link(file, &draft).or_else(|_| fs::copy(file, &draft).map(drop));
            let moved = made.and_then(|()| fs::rename(&draft, folder.join(name_of(file))));
            moved.with_context(|| format!("cannot deliver into {}", folder.display()))?;
        }
    }
    let deadline = Instant::now() + BACKLOG_WAIT_MAX;
    while let Some(Collector { node, .. }) = collectors.iter().find(|it| backlog(&folder(it)) > 0) {
        ensure!(Instant::now() < deadline, "some files have not left the spool of {node}");
        sleep(POLL).await;
    }
    Ok(())
}

/// Names end in their unit.
pub fn figures(segments: &[Used]) -> Vec<(String, f64)> {
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    let max = |figure: fn(&Used) -> f64| segments.iter().map(figure).fold(0.0, f64::max);
    let busiest = segments.iter().map(|it| it.airtime).max_by_key(Airtime::total).unwrap_or_default();
    let by_class = Class::ALL.map(|class| (format!("busiest_segment.{}_mb", class.name()), megabytes(busiest[class])));
    let others = [
        ("busiest_segment.airtime_mb", megabytes(busiest.total())),
        ("all_segments.airtime_mb", segments.iter().map(|it| megabytes(it.airtime.total())).sum()),
        ("disk.all_boxes_mb", segments.iter().map(|it| megabytes(it.disk_written_bytes)).sum()),
        ("disk.busiest_box_mb", max(|it| it.box_written_bytes_max as f64 / 1e6)),
        ("cpu.all_boxes_s", segments.iter().map(|it| it.cpu_s).sum()),
        ("cpu.busiest_box_s", max(|it| it.box_cpu_s_max)),
        ("memory.largest_box_mib", max(|it| it.box_resident_bytes_max as f64 / f64::from(1 << 20))),
    ];
    by_class.into_iter().chain(others.map(|(name, value)| (name.to_owned(), value))).collect()
}
