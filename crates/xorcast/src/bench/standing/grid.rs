//! One cluster's life on the standing clock: it opens each window, has it run, checks it and clears it away.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xorcast_model::SegmentId;
use xorcast_net::{Airtime, Class};
use xorcast_node::api::{CreateTable, Feed, Job, RemoveSchedule, Table};

use super::check::Checker;
use super::clock::Close;
use super::collectors::{Collector, Drafts, files_under, landing_s};
use super::further::{Answers, Further, set_schedule};
use super::meter::Meter;
use super::outcome::Outcome;
use super::trial::{Plan, Trial};
use crate::bench::meeting::Meeting;
use crate::bench::{Args, faults};
use crate::client::Client;
use crate::cluster::TemporaryCluster;
use crate::progress::Step;
use crate::task::Task;

/// Time for every box to find the new table and its schedule before the first file lands.
const SET_UP_S: f64 = 3.0;
const FEEDS_POLL: Duration = Duration::from_millis(200);
/// A segment has settled once it carries less than this in that time, control frames aside.
const QUIET: (u64, Duration) = (100_000, Duration::from_secs(1));
const SETTLE_TRIES_MAX: usize = 120;

pub struct Grid<'a> {
    args: &'a Args,
    task: &'a Task,
    pub cluster: TemporaryCluster,
    client: Client,
    meeting: Meeting,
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
    pub async fn start(args: &'a Args, task: &'a Task) -> Result<Self> {
        let up =
            TemporaryCluster::up_like(args.cluster.as_deref(), &args.grid, &args.only_segment, args.logs.as_deref());
        let cluster = Step::begin("Starting the cluster").during(up).await?;
        let client = cluster.client()?;
        let (meeting, meter) = (Meeting::open(&cluster, &client).await?, Meter::new(&cluster));
        let grid = Self { args, task, cluster, client, meeting, meter, windows: 0 };
        if grid.is_first_machine() {
            task.load_lookups(&grid.client).await?;
        }
        Ok(grid)
    }

    pub async fn stop(self) {
        self.meeting.part(self.cluster).await;
    }

    pub async fn run_window(
        &mut self,
        window: usize,
        collectors: &[Collector],
        expected_sha256: &str,
        further_answers: &mut Answers,
        output: &Path,
    ) -> Result<Outcome> {
        let name = format!("{}_{window}", self.task.tables[0].0.name);
        let drafts = Drafts::write(self.args, collectors, &self.cluster, &name)?;
        self.settle().await?;
        let plan = self.plan(name, window, collectors).await?;
        self.open(&plan, &drafts).await?;
        let trial = Trial::new(self.args, &plan, &mut self.cluster, &self.client, &mut self.meter);
        let (segments, further_jobs) = trial.run(drafts).await?;
        let segments = self.meeting.share(&self.client, segments).await?;
        self.windows += 1;

        let (Plan { name, close, .. }, client) = (plan, &self.client);
        let mut jobs = Vec::<Job>::new();
        let listed: Vec<Job> = client.get("/v1/jobs", &[("limit", 1000)]).await?;
        for job in listed.iter().rev().filter(|job| job.schedule.as_ref() == Some(&name)) {
            jobs.push(client.get("/v1/job", &[("id", &job.job_id)]).await?);
        }
        if self.is_first_machine() {
            client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: name.clone() }).await?;
            let further = Further { args: self.args, table: &name, client };
            further.remove_schedules().await?;
            self.settle().await?;
            further.check(&further_jobs, further_answers, output).await?;
            let collectors = self.meeting.is_alone().then_some(collectors);
            Checker { task: self.task, expected_sha256, output, collectors, client }.check(&name, &jobs).await?;
        }
        self.cluster.state.nodes.iter().try_for_each(|node| fs::remove_dir_all(node.spool_dir.join(&name)))?;
        // No machine reports a window before it has been checked.
        self.meeting.share(client, vec![(); self.cluster.state.emulators.len()]).await?;
        let outcome =
            Outcome::new(window, close, self.args.faults, segments, jobs).context("a result's job is not listed")?;
        Ok(Outcome { is_first_of_its_cluster: self.windows == 1, further_jobs, ..outcome })
    }

    /// Whether another window would fit on every machine. Input cannot be dropped sooner than its retention allows.
    pub async fn has_room(&mut self) -> Result<bool> {
        let files = self.cluster.state.nodes.iter().flat_map(|node| files_under(&node.data_dir));
        let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        let has_room = bytes as f64 * f64::from(self.windows + 1) / f64::from(self.windows) <= self.args.disk_gb * 1e9;
        let notes = vec![has_room; self.cluster.state.emulators.len()];
        Ok(self.meeting.share(&self.client, notes).await?.into_iter().all(|has_room| has_room))
    }

    fn is_first_machine(&self) -> bool {
        self.cluster.state.emulators[0].segment == self.cluster.config.network.segments[0].id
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

    /// Every machine comes to the same.
    async fn plan(&mut self, name: String, window: usize, collectors: &[Collector]) -> Result<Plan> {
        let (args, boxes) = (self.args, &self.cluster.config.network.boxes);
        let input = |segment| {
            let is_here = |it: &&Collector| boxes.iter().any(|node| node.name == it.node && node.segment == segment);
            let files = || collectors.iter().filter(is_here).map(|collector| &collector.files);
            let bytes = files().flatten().map(|file| file.bytes).sum();
            SegmentInput { segment, bytes, box_files_max: files().map(Vec::len).max().unwrap_or(0) }
        };
        let inputs = self.cluster.state.emulators.iter().map(|it| input(it.segment)).collect();
        let inputs = self.meeting.share(&self.client, inputs).await?;
        let files = inputs.iter().map(|input| input.box_files_max).max().unwrap_or(0);
        // Early faults fall before the last file but one, even where there is none.
        let open_s = SET_UP_S - landing_s(args, files.max(3) - 1);
        let close = Close { unix_s: (self.meeting.met_unix_ms() as f64 / 1e3 + open_s).ceil() as i64 };
        let busiest = inputs.iter().max_by_key(|input| input.bytes).map(|input| input.segment);
        let mut targets = faults::targets(&self.cluster, busiest.filter(|_| args.busiest));
        targets.retain(|node| args.among.is_empty() || args.among.contains(node));
        ensure!(args.faults < targets.len(), "{} faults need more than {} boxes", args.faults, targets.len());
        Ok(Plan { name, close, targets, seed: args.seed_of_run(window) })
    }

    /// Returns once every box is a source of the table.
    async fn open(&self, Plan { name, close, .. }: &Plan, drafts: &Drafts) -> Result<()> {
        let (client, table) = (&self.client, &self.task.tables[0].0);
        let definition = table.definition.replacen(&table.name, name, 1);
        let statement = format!("{definition} WITH (window_seconds = {})", close.unix_s);
        client.post::<Table>("/v1/tables", &CreateTable { statement }).await?;
        drafts.show_folders()?;
        if self.is_first_machine() {
            let own_sql = self.task.sql.trim_end().trim_end_matches(';');
            let sql = format!("WITH {} AS (SELECT * FROM {name}) ({own_sql}\n)", table.name);
            set_schedule(client, name.clone(), sql).await?;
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
