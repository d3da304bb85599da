//! One cluster's life on the standing clock: it opens each window, has it run, checks it and clears it away.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xorcast_model::{SegmentId, Window};
use xorcast_net::{Airtime, Class};
use xorcast_node::api::{CreateTable, Feed, Job, RemoveSchedule, Table};

use super::check::{Checker, Provisional};
use super::collectors::{Collector, Drafts, WINDOW, files_under, landing_s};
use super::further::{Answers, Further, set_schedule};
use super::meter::Meter;
use super::outcome::Outcome;
use super::trial::{Plan, Seen, Trial, Turn};
use crate::bench::breakdown::Breakdown;
use crate::bench::clock::Close;
use crate::bench::meeting::Meeting;
use crate::bench::{Args, faults};
use crate::client::Client;
use crate::cluster::TemporaryCluster;
use crate::exit::bad_input;
use crate::progress::Step;
use crate::task::Task;

/// Time for every box to find the new table and its schedule before the first file lands.
pub const SET_UP_S: f64 = 3.0;
const FEEDS_POLL: Duration = Duration::from_millis(200);
/// A segment has settled once it carries less than this in that time, control frames aside.
const QUIET: (u64, Duration) = (100_000, Duration::from_secs(1));
const SETTLE_TRIES_MAX: usize = 120;

pub struct Grid<'a> {
    args: &'a Args,
    pub cluster: TemporaryCluster,
    client: Client,
    pub meeting: Meeting,
    meter: Meter,
    windows: u32,
}

#[derive(Serialize, Deserialize)]
struct SegmentInput {
    segment: SegmentId,
    bytes: u64,
    box_files_max: usize,
}

impl<'a> Grid<'a> {
    pub async fn start(args: &'a Args) -> Result<Self> {
        let up =
            TemporaryCluster::up_like(args.cluster.as_deref(), &args.grid, &args.only_segment, args.logs.as_deref());
        let cluster = Step::begin("Starting the cluster").during(up).await?;
        for &segment in &args.starve {
            cluster.config.network.segment(SegmentId(segment)).map_err(bad_input)?;
        }
        let (client, meeting, meter) = (cluster.client()?, Meeting::open(&cluster).await?, Meter::new(&cluster));
        Ok(Self { args, cluster, client, meeting, meter, windows: 0 })
    }

    pub async fn load_lookups(&self, task: &Task) -> Result<()> {
        if self.meeting.is_host() { task.load_lookups(&self.client).await } else { Ok(()) }
    }

    pub async fn stop(mut self) -> Result<Meeting> {
        self.meeting.part(self.cluster).await.map(|()| self.meeting)
    }

    /// In a table of its own, whose one window closes as soon as the files can have landed. The host also returns what it has yet to check.
    pub async fn run_window(
        &mut self,
        task: &Task,
        turn: Turn,
        collectors: &[Collector],
        expected_sha256: &str,
        further_answers: &mut Answers,
        output: &Path,
    ) -> Result<(Outcome, Vec<Provisional>)> {
        let name = format!("{}_{}", task.tables[0].0.name, turn.number);
        let drafts = Drafts::write(self.args, collectors, &self.cluster, &name, WINDOW)?;
        self.settle().await?;
        let (targets, files) = self.survey_input(collectors).await?;
        // Early faults fall before the last file but one, even where there is none.
        let open_s = SET_UP_S - landing_s(self.args, files.max(3) - 1);
        let close = Close { unix_s: (self.meeting.met_unix_ms() as f64 / 1e3 + open_s).ceil() as i64 };
        let plan = Plan { name, window: WINDOW, close, targets, turn };
        self.open(task, &plan, &drafts).await?;
        let outcome = self.time(&plan, drafts, output).await?;

        // Every machine must have read the jobs before the schedule goes.
        self.meeting.wait_for_all().await?;
        let (name, client, mut unchecked) = (plan.name, &self.client, Vec::new());
        if self.meeting.is_host() {
            client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: name.clone() }).await?;
            let further = Further { args: self.args, table: &name, client };
            further.remove_schedules().await?;
            self.settle().await?;
            further.check(&outcome.further_jobs, further_answers, output).await?;
            let grid = &self.cluster.config.network.grid();
            unchecked = Checker { expected_sha256, output, grid, client }.check(&name, &outcome.jobs).await?;
            if !outcome.job.provisional {
                outcome.check_fetched(expected_sha256)?;
            }
        }
        self.cluster.state.nodes.iter().try_for_each(|node| fs::remove_dir_all(node.spool_dir.join(&name)))?;
        // No machine counts a window before its final result has been checked.
        self.meeting.wait_for_all().await.map(|()| (outcome, unchecked))
    }

    /// Runs an open window to its final result, and gathers all machines' figures.
    pub async fn time(&mut self, plan: &Plan, drafts: Drafts, output: &Path) -> Result<Outcome> {
        let trial = Trial::begin(self.args, plan, &mut self.cluster, &self.client, &mut self.meter).await?;
        let Seen { segments, further_jobs, recordings } = trial.run(drafts, output, &mut self.meeting).await?;
        let segments = self.meeting.share(segments).await?;
        self.windows += 1;

        let jobs = jobs_of(&self.client, &plan.name, plan.window).await?;
        let outcome = Outcome::new(plan, self.args.faults, segments, jobs).context("a result's job is not listed")?;
        let breakdown = Some(Breakdown::gather(outcome.facts(), &recordings, &self.cluster, &mut self.meeting).await?);
        Ok(Outcome { is_first_of_its_cluster: self.windows == 1, further_jobs, breakdown, ..outcome })
    }

    /// Whether another window would fit on every machine. Input cannot be dropped sooner than its retention allows.
    pub async fn has_room(&mut self) -> Result<bool> {
        let files = self.cluster.state.nodes.iter().flat_map(|node| files_under(&node.data_dir));
        let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        let has_room = bytes as f64 * f64::from(self.windows + 1) / f64::from(self.windows) <= self.args.disk_gb * 1e9;
        let notes = vec![has_room; self.cluster.state.emulators.len()];
        Ok(self.meeting.share(notes).await?.into_iter().all(|has_room| has_room))
    }

    /// Lets the repairs after the last window's faults end.
    async fn settle(&self) -> Result<()> {
        let carried = |airtime: Airtime| airtime.total() - airtime[Class::Control];
        for _ in 0..SETTLE_TRIES_MAX {
            let before = carried(self.cluster.total_airtime().await?);
            sleep(QUIET.1).await;
            if carried(self.cluster.total_airtime().await?) - before < QUIET.0 {
                return Ok(());
            }
        }
        anyhow::bail!("the network is still busy {:?} after the last window", QUIET.1 * SETTLE_TRIES_MAX as u32)
    }

    /// The boxes that may be struck, and the most files that a box has. Every machine comes to the same.
    pub async fn survey_input(&mut self, collectors: &[Collector]) -> Result<(Vec<String>, usize)> {
        let (args, boxes) = (self.args, &self.cluster.config.network.boxes);
        let input = |segment| {
            let is_here = |it: &&Collector| boxes.iter().any(|node| node.name == it.node && node.segment == segment);
            let files = || collectors.iter().filter(is_here).map(|collector| &collector.files);
            let bytes = files().flatten().map(|file| file.bytes).sum();
            SegmentInput { segment, bytes, box_files_max: files().map(Vec::len).max().unwrap_or(0) }
        };
        let inputs = self.cluster.state.emulators.iter().map(|it| input(it.segment)).collect();
        let inputs = self.meeting.share(inputs).await?;
        let files = inputs.iter().map(|input| input.box_files_max).max().unwrap_or(0);
        let busiest = inputs.iter().max_by_key(|input| input.bytes).map(|input| input.segment);
        let mut targets = faults::targets(&self.cluster, busiest.filter(|_| args.busiest));
        targets.retain(|node| args.among.is_empty() || args.among.contains(node));
        ensure!(args.faults < targets.len(), "{} faults need more than {} boxes", args.faults, targets.len());
        Ok((targets, files))
    }

    /// Returns once every box is a source of the table.
    pub async fn open(&self, task: &Task, Plan { name, window, close, .. }: &Plan, drafts: &Drafts) -> Result<()> {
        let (client, table) = (&self.client, &task.tables[0].0);
        let definition = table.definition.replacen(&table.name, name, 1);
        let statement = format!("{definition} WITH (window_seconds = {})", close.unix_s - window.start_unix_s);
        client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        drafts.show_folders()?;
        if self.meeting.is_host() {
            let own_sql = task.sql.trim_end().trim_end_matches(';');
            let sql = match table.name == *name {
                true => own_sql.to_owned(),
                false => format!("WITH {} AS (SELECT * FROM {name}) ({own_sql}\n)", table.name),
            };
            set_schedule(client, name.clone(), sql, *window).await?;
            Further { args: self.args, table: name, client }.set_schedules().await?;
        }
        while client.get::<Vec<Feed>>("/v1/feeds", &[("table", name)]).await?.len()
            < self.cluster.config.network.boxes.len()
        {
            ensure!(close.now_s() < 0.0, "some boxes do not watch their spools");
            sleep(FEEDS_POLL).await;
        }
        Ok(())
    }
}

/// All that the schedule has run for the window, in order.
pub async fn jobs_of(client: &Client, schedule: &str, window: Window) -> Result<Vec<Job>> {
    let mut jobs = Vec::new();
    let listed: Vec<Job> = client.get("/v1/jobs", &[("limit", 1000)]).await?;
    let is_own = |job: &&Job| job.schedule.as_deref() == Some(schedule) && job.windows == [window.to_string()];
    for job in listed.iter().rev().filter(is_own) {
        jobs.push(client.get("/v1/job", &[("id", &job.job_id)]).await?);
    }
    Ok(jobs)
}
