//! One cluster's life in a benchmark: the untimed ingest, and then timed runs.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_model::{SegmentId, Shuffle, Window};
use xorcast_net::Airtime;
use xorcast_node::api::{Explain, Explanation, Job, Submit, WindowTotals};

use super::args::{Args, Clock};
use super::faults::{self, Strike};
use super::figures::{Run, SegmentFigures};
use super::meeting::{Meeting, OTHERS_WAIT_MAX};
use crate::client::Client;
use crate::cluster::process::Usage;
use crate::cluster::{Cluster, TemporaryCluster};
use crate::input::{InputFile, deal};
use crate::progress::Step;
use crate::task::Task;

/// Of the untimed files. It is later than every run's window, so that no change of design comes between the two.
const WINDOW: Window = Window { start_unix_s: 900 << 20 };
/// Time for every machine to read the notes before the clock starts.
const START_DELAY: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(15);

pub struct Session<'a> {
    args: &'a Args,
    task: &'a Task,
    cluster: TemporaryCluster,
    client: Client,
    meeting: Meeting,
    /// By box: the files that are handed over on the clock.
    timed_files: Vec<Vec<InputFile>>,
    inputs: Vec<SegmentInput>,
    /// By box of this machine: what the untimed ingest wrote.
    untimed_written_bytes: Vec<u64>,
    runs: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentInput {
    pub segment: SegmentId,
    pub bytes: u64,
    timed_files: u64,
    untimed_files: u64,
    /// The ingest before the clock starts.
    pub untimed_s: f64,
    pub untimed_airtime: Airtime,
}

/// What this machine's processes have used so far.
struct Reading {
    airtime: Vec<Airtime>,
    boxes: Vec<Option<Usage>>,
    emulators: Vec<Usage>,
}

impl<'a> Session<'a> {
    pub async fn start(args: &'a Args, task: &'a Task) -> Result<Self> {
        let step = Step::begin("Starting the cluster");
        let up =
            TemporaryCluster::up_like(args.cluster.as_deref(), &args.grid, &args.only_segment, args.logs.as_deref());
        let mut cluster = step.during(up).await?;
        let client = cluster.client()?;
        task.create_tables(&client).await?;
        if cluster.state.emulators[0].segment == cluster.config.network.segments[0].id {
            task.load_lookups(&client).await?;
        }
        let mut meeting = Meeting::open(&cluster).await?;
        step.end();

        let (table, files) = &task.tables[0];
        let grid = cluster.config.network.grid();
        let mut untimed_files = deal(files, grid.members.len())?;
        let mut timed_files = Vec::new();
        for (files, member) in untimed_files.iter_mut().zip(grid.members.values()) {
            if cluster.state.position(&member.name).is_err() {
                files.clear();
            }
            timed_files.push(files.split_off(match args.clock {
                Clock::Cold | Clock::Standing | Clock::Paced | Clock::Ingest => 0,
                Clock::Warm => files.len().saturating_sub(1),
                Clock::Placed | Clock::Storm | Clock::Streams => files.len(),
            }));
        }
        let step = Step::begin("Ingesting before the clock starts");
        client.ingest_dealt(&table.name, WINDOW, &untimed_files, |done, total| step.show_share(done, total)).await?;
        let untimed_s = step.end();
        meeting.wait_for_all().await?;

        let reading = Reading::of(&cluster).await?;
        let input = |(segment, &untimed_airtime): (SegmentId, &Airtime)| {
            let of = |dealt: &'_ [Vec<InputFile>]| -> Vec<u64> {
                grid.nodes_on(segment).flat_map(|node| &dealt[usize::from(node.0)]).map(|file| file.bytes).collect()
            };
            let (timed, untimed) = (of(&timed_files), of(&untimed_files));
            let (timed_files, untimed_files) = (timed.len() as u64, untimed.len() as u64);
            let bytes = timed.iter().chain(&untimed).sum();
            SegmentInput { segment, bytes, timed_files, untimed_files, untimed_s, untimed_airtime }
        };
        let inputs = cluster.state.emulators.iter().map(|it| it.segment).zip(&reading.airtime).map(input).collect();
        let inputs = meeting.share(inputs).await?;
        let untimed_written_bytes = reading.boxes.iter().map(|it| it.unwrap_or_default().disk_written_bytes).collect();
        if args.power_cut {
            let step = Step::begin("Restarting after a power cut");
            step.during(faults::cut_power(&mut cluster, &client)).await?;
            step.end();
            meeting.wait_for_all().await?;
        }
        Ok(Self { args, task, cluster, client, meeting, timed_files, inputs, untimed_written_bytes, runs: 0 })
    }

    pub fn inputs(&self) -> &[SegmentInput] {
        &self.inputs
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The plan, each cell's design, and what the cluster would choose now that it has run the job.
    pub async fn explanation(&self) -> Result<String> {
        let request = Explain { sql: self.task.sql.clone(), windows: Vec::new() };
        Ok(self.client.post_in_any_order::<Explanation>("/v1/explain", &request).await?.text)
    }

    pub fn draw_faults(&self, span_s: f64, seed: u64) -> Vec<Strike> {
        let busiest = self.inputs.iter().max_by_key(|input| input.bytes).map(|input| input.segment);
        let targets = faults::targets(&self.cluster, busiest.filter(|_| self.args.busiest));
        faults::draw(targets, &self.args.fault_kinds, self.args.faults, span_s, seed)
    }

    /// The timed files go into a window of their own each time, and the job reads it with that of the untimed ones.
    /// The machine that has the first segment fetches the answer into `output`, with the faults still in force.
    pub async fn run(&mut self, shuffle: Shuffle, strikes: Vec<Strike>, output: &Path) -> Result<Run> {
        self.runs += 1;
        let (table, window) = (&self.task.tables[0].0.name, Window { start_unix_s: self.runs * 900 });
        let timed_files: u64 = self.inputs.iter().map(|input| input.timed_files).sum();
        let has_untimed = self.inputs.iter().any(|input| input.untimed_files > 0);
        let windows = [has_untimed.then_some(WINDOW), (timed_files > 0).then_some(window)];
        let windows = windows.iter().flatten().map(Window::to_string).collect();
        let request = Submit { windows, ..self.task.submission(&format!("run {}", self.runs), window, shuffle) };

        let mut before = Reading::of(&self.cluster).await?;
        let began = self.meeting.moment(START_DELAY).await;
        before.airtime = self.cluster.airtime().await?;
        self.client.ingest_dealt(table, window, &self.timed_files, |_, _| {}).await?;
        let own_ingest_s = began.elapsed().as_secs_f64();
        if timed_files > 0 && !self.meeting.is_alone() {
            wait_for_files(&self.client, table, window, timed_files).await?;
        }
        let acknowledged = Instant::now();
        let at_submission = self.cluster.airtime().await?;
        let (job, struck) = self.run_job(&request, strikes, acknowledged).await?;
        let (seconds, ingest_s) = (began.elapsed().as_secs_f64(), (acknowledged - began).as_secs_f64());
        let mut after = Reading::of(&self.cluster).await?;
        for (strike, last_usage) in &struck {
            let usage = &mut after.boxes[self.cluster.state.position(&strike.node)?];
            *usage = usage.or(*last_usage);
        }

        let mut figures = self.figures(&before, &at_submission, &after);
        for figures in &mut figures {
            (figures.seconds, figures.ingest_s, figures.own_ingest_s) = (seconds, ingest_s, own_ingest_s);
            let nodes = self.cluster.state.nodes.iter().filter(|node| node.segment == figures.segment);
            let strikes = nodes.filter_map(|node| struck.iter().find(|(strike, _)| strike.node == node.name));
            figures.faults = strikes.map(|(strike, _)| strike.clone()).collect();
            if figures.segment == self.inputs[0].segment {
                figures.output_sha256 = Some(self.client.fetch(job.clone(), output).await?.output_sha256);
            }
        }
        faults::end(&mut self.cluster, struck.iter().map(|(strike, _)| strike)).await?;
        faults::wait_until_all_are_up(&self.cluster, &self.client).await?;
        Ok(Run::new(job, self.meeting.share(figures).await?))
    }

    /// Returns the strikes that came before the commit, each with what its box had used by then.
    async fn run_job(
        &mut self,
        request: &Submit,
        mut strikes: Vec<Strike>,
        from: Instant,
    ) -> Result<(Job, Vec<(Strike, Option<Usage>)>)> {
        strikes.retain(|strike| self.cluster.state.position(&strike.node).is_ok());
        let mut job = std::pin::pin!(self.client.run_job(request));
        let mut struck = Vec::new();
        for strike in strikes {
            tokio::select! { biased;
                job = &mut job => return Ok((job?, struck)),
                () = sleep_until(from + Duration::from_secs_f64(strike.at_s)) => {}
            }
            let usage = self.cluster.state.nodes[self.cluster.state.position(&strike.node)?]
                .process()
                .and_then(|it| it.usage());
            self.cluster.fault(strike.fault, std::slice::from_ref(&strike.node)).await?;
            struck.push((strike, usage));
        }
        Ok((job.await?, struck))
    }

    fn figures(&self, before: &Reading, at_submission: &[Airtime], after: &Reading) -> Vec<SegmentFigures> {
        let figures_of = |(i, segment): (usize, SegmentId)| {
            let mut figures = SegmentFigures {
                segment,
                untimed_s: self.inputs.iter().map(|input| input.untimed_s).fold(0.0, f64::max),
                airtime: after.airtime[i].since(&before.airtime[i]),
                airtime_after_submission: after.airtime[i].since(&at_submission[i]),
                emulator_cpu_s: after.emulators[i].cpu_s - before.emulators[i].cpu_s,
                ..SegmentFigures::default()
            };
            for (i, _) in self.cluster.state.nodes.iter().enumerate().filter(|(_, node)| node.segment == segment) {
                let (Some(before), Some(after)) = (before.boxes[i], after.boxes[i]) else { continue };
                let written_bytes = after.disk_written_bytes - before.disk_written_bytes;
                figures.cpu_s += after.cpu_s - before.cpu_s;
                figures.box_cpu_s_max = figures.box_cpu_s_max.max(after.cpu_s - before.cpu_s);
                figures.box_resident_bytes_max = figures.box_resident_bytes_max.max(after.resident_bytes_peak);
                figures.disk_written_bytes += written_bytes;
                figures.box_window_written_bytes_max =
                    figures.box_window_written_bytes_max.max(self.untimed_written_bytes[i] + written_bytes);
            }
            figures
        };
        self.cluster.state.emulators.iter().map(|it| it.segment).enumerate().map(figures_of).collect()
    }

    pub async fn stop(mut self) -> Result<()> {
        self.meeting.part(self.cluster).await
    }
}

async fn wait_for_files(client: &Client, table: &str, window: Window, files: u64) -> Result<()> {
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

impl Reading {
    async fn of(cluster: &Cluster) -> Result<Self> {
        Ok(Self {
            airtime: cluster.airtime().await?,
            boxes: cluster.state.nodes.iter().map(|node| node.process()?.usage()).collect(),
            emulators: cluster.state.emulators.iter().map(|it| it.process.usage().unwrap_or_default()).collect(),
        })
    }
}
