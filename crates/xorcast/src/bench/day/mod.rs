//! The scheduled clock: files land in spools while boxes keep failing, and a schedule gives each window's results.

mod collectors;
mod weather;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};
use xorcast_node::api::{Job, JobInput, JobState};

use self::collectors::{Collectors, Slot};
use self::weather::Weather;
use super::Args;
use super::figures::Spread;
use crate::client::Client;
use crate::cluster::TemporaryCluster;
use crate::exit::{bad_input, print};
use crate::files::{name_of, sha256_of, write_json};
use crate::progress::{Step, bytes};
use crate::task::{REFERENCE_MEMORY_MIB, Task};

const RESULT_POLL: Duration = Duration::from_millis(500);
const RESULT_WAIT_MAX: Duration = Duration::from_secs(600);
const FAULT_WINDOWS: f64 = 2.0;

#[derive(Serialize)]
struct Outcome {
    /// These count from the close.
    started_s: f64,
    first_result_s: f64,
    final_result_s: f64,
    first: Job,
    last: Job,
}

pub async fn run(args: &Args, task: &Task, expected_sha256: &str, output: &Path) -> Result<()> {
    if args.cluster.is_some() {
        return Err(bad_input("the scheduled clock runs on one machine"));
    }
    let up = TemporaryCluster::up_like(None, &args.grid, &[], args.logs.as_deref());
    let mut cluster = Step::begin("Starting the cluster").during(up).await?;
    let client = cluster.client()?;
    let collectors = Collectors::open(args, task, &cluster, &client).await?;
    let slots = &collectors.slots;

    let mut weather = Weather::new(args, args.fault_span.unwrap_or(FAULT_WINDOWS * f64::from(args.window_seconds)));
    let day = async {
        collectors.deliver_all().await?;
        results(&client, slots, |_| true).await
    };
    weather.during(&mut cluster, day).await?;
    let finals = results(&client, slots, |job| !job.provisional);
    let results = Step::begin("Waiting for the final results").during(finals).await?;
    let resident_bytes_max = weather.resident_bytes_max(&cluster);

    let (mut outcomes, mut provisional) = (Vec::new(), Vec::new());
    for (slot, jobs) in slots.iter().zip(results) {
        for job in &jobs {
            let sha256 = client.fetch(job.clone(), output).await?.output_sha256;
            if job.provisional {
                let input: JobInput = client.get("/v1/job/input", &[("id", &job.job_id)]).await?;
                provisional.push((job.job_id.clone(), input, sha256));
            } else {
                ensure!(sha256.eq_ignore_ascii_case(expected_sha256), "WRONG ANSWER from {}", job.job_id);
            }
        }
        outcomes.push(Outcome::of(slot, &jobs));
    }
    let boxes = cluster.config.network.boxes.len();
    drop(cluster);
    outcomes.iter().try_for_each(|outcome| print(outcome.line()))?;
    for (id, input, sha256) in &provisional {
        pinned_part(task, input, &collectors).reference(output, REFERENCE_MEMORY_MIB).await?;
        ensure!(sha256_of(output)? == *sha256, "WRONG ANSWER from {id}");
    }

    let Spread { median: median_s, worst: worst_s } = Spread::of(outcomes.iter().map(|it| it.first_result_s).collect());
    let (strikes, memory) = (weather.strikes.len(), bytes(resident_bytes_max));
    print(format_args!("{strikes} faults. Every result is right. The largest box was resident with {memory}"))?;
    print(format_args!("Close to first result: median {median_s:.2} s, worst {worst_s:.2} s"))?;
    let figures = json!({
        "version": 1,
        "boxes": boxes,
        "clock": args.clock,
        "output_sha256": expected_sha256,
        "summary": { "median_s": median_s, "worst_s": worst_s, "box_resident_bytes_max": resident_bytes_max },
        "faults": weather.strikes,
        "windows": outcomes,
    });
    args.json.iter().try_for_each(|path| write_json(path, &figures))
}

/// Each window's committed jobs in order, once the last of each will do.
async fn results(client: &Client, slots: &[Slot], will_do: impl Fn(&Job) -> bool) -> Result<Vec<Vec<Job>>> {
    let deadline = Instant::now() + RESULT_WAIT_MAX;
    loop {
        let jobs: Vec<Job> = client.get("/v1/jobs", &[("limit", 1000)]).await?;
        let committed = jobs.iter().rev().filter(|job| job.state == JobState::Committed);
        let of_slot =
            |slot: &Slot| committed.clone().filter(|job| job.schedule.as_ref() == Some(&slot.name)).cloned().collect();
        let results: Vec<Vec<Job>> = slots.iter().map(of_slot).collect();
        let Some(late) = results.iter().position(|jobs| !jobs.last().is_some_and(&will_do)) else { return Ok(results) };
        let reason = jobs.iter().find_map(|job| job.reason.as_deref()).unwrap_or("see the boxes' logs");
        (Instant::now() < deadline).then_some(()).with_context(|| format!("window {late} lacks a result: {reason}"))?;
        sleep(RESULT_POLL).await;
    }
}

/// The task with only those files, as they were handed over, that a job had pinned.
fn pinned_part(task: &Task, input: &JobInput, collectors: &Collectors) -> Task {
    let pinned = input.tables.iter().flat_map(|table| &table.files);
    let pinned: BTreeSet<_> = pinned.filter_map(|file| Some((&file.node, file.name.rsplit_once('~')?.0))).collect();
    let files = collectors.boxes.iter().flat_map(|it| {
        it.files.iter().filter(|file| pinned.contains(&(&it.name, name_of(&file.path).as_str()))).cloned()
    });
    Task { tables: vec![(task.tables[0].0.clone(), files.collect())], sql: task.sql.clone(), ..*task }
}

impl Outcome {
    fn of(slot: &Slot, jobs: &[Job]) -> Self {
        let after_close_s = |unix_ms: i64| (unix_ms - slot.close_unix_ms) as f64 / 1e3;
        let ended_s = |job: &Job| after_close_s(job.ended_unix_ms.expect("it has committed"));
        let (first, last) = (jobs[0].clone(), jobs[jobs.len() - 1].clone());
        let started_s = after_close_s(first.submitted_unix_ms);
        Self { started_s, first_result_s: ended_s(&first), final_result_s: ended_s(&last), first, last }
    }

    fn line(&self) -> String {
        let Self { started_s, first_result_s, final_result_s, first, .. } = self;
        let phases: String = first.seconds.iter().map(|(phase, seconds)| format!(", {phase} {seconds:.1}")).collect();
        let lacking = first.missing_boxes.len();
        format!(
            "{first_result_s:.2} s without {lacking} boxes (start {started_s:.1}{phases}), final after {final_result_s:.0} s"
        )
    }
}
