//! What was measured in one window. Times count from its close.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;
use xorcast_net::{Airtime, Class};
use xorcast_node::api::Job;

use super::check::compare;
use super::meter::Used;
use super::trial::Plan;
use crate::bench::breakdown::{Breakdown, Facts, SegmentFacts};
use crate::bench::churn::Churn;
use crate::bench::clock::Close;
use crate::bench::faults::Strike;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fall {
    #[serde(flatten)]
    pub strike: Strike,
    pub fell_s: f64,
}

/// The output of the result that stopped the clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub at_s: f64,
    pub sha256: String,
}

/// One segment, as the machine that has it saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentOutcome {
    pub segment: SegmentId,
    /// When the faults were drawn.
    pub leader: Option<String>,
    /// Of the result that stopped the clock.
    pub job_id: String,
    /// Earlier files that were still in healthy boxes' spools at the close.
    pub backlog_files: usize,
    /// The last of this machine's moves into the spools.
    pub landed_s: f64,
    /// The last of the boxes that were healthy at the close.
    pub acknowledged_s: f64,
    pub result_s: f64,
    /// Only the machine whose turn it is fetches.
    pub fetched: Option<Fetched>,
    pub return_to_final_s: Option<f64>,
    /// From the window's opening until its final result.
    pub churn: Churn,
    pub faults: Vec<Fall>,
    pub is_starved: bool,
    pub has_leader: bool,
    /// Until the clock stopped.
    pub from_close: Used,
    /// From the first file to the final result, and to those of any further jobs.
    pub whole_window: Used,
}

#[derive(Debug, Serialize)]
pub struct Outcome {
    pub window: usize,
    /// Whether every fault fell before the commit.
    pub counts: bool,
    pub is_first_of_its_cluster: bool,
    pub close_unix_s: i64,
    pub result_s: f64,
    pub fetched: Fetched,
    pub return_to_final_s: Option<f64>,
    pub pin_s: f64,
    pub commit_s: f64,
    pub faults_before_commit: usize,
    pub segments: Vec<SegmentOutcome>,
    /// The one that stopped the clock.
    pub job: Job,
    /// All that the schedule ran, in order.
    pub jobs: Vec<Job>,
    /// The further schedules' final results, then the further queries.
    pub further_jobs: Vec<Job>,
    pub breakdown: Option<Breakdown>,
}

impl Outcome {
    pub fn new(plan: &Plan, faults: usize, segments: Vec<SegmentOutcome>, jobs: Vec<Job>) -> Option<Self> {
        let (window, close) = (plan.turn.number, plan.close);
        let SegmentOutcome { job_id, result_s, fetched, return_to_final_s, .. } =
            segments[plan.turn.timing_segment(segments.len())].clone();
        let job = jobs.iter().find(|job| job.job_id == job_id)?.clone();
        let (pin_s, commit_s) = (close.seconds_to(job.submitted_unix_ms), close.seconds_to(job.ended_unix_ms?));
        let faults_before_commit = segments.iter().flat_map(|it| &it.faults).filter(|it| it.fell_s < commit_s).count();
        Some(Self {
            window,
            counts: faults_before_commit >= faults,
            is_first_of_its_cluster: false,
            close_unix_s: close.unix_s,
            result_s,
            fetched: fetched?,
            return_to_final_s,
            pin_s,
            commit_s,
            faults_before_commit,
            segments,
            job,
            jobs,
            further_jobs: Vec::new(),
            breakdown: None,
        })
    }

    pub fn check_fetched(&self, expected_sha256: &str) -> Result<()> {
        compare(&self.job.job_id, &self.fetched.sha256, expected_sha256)
    }

    pub fn facts(&self) -> Facts<'_> {
        let of = |it: &SegmentOutcome| {
            let faults = it.faults.iter().map(|fall| format!("{} {:?}", fall.strike.node, fall.strike.fault));
            let traits = [(it.is_starved, "starved"), (it.has_leader, "has the leader")];
            let traits = traits.into_iter().filter(|it| it.0).map(|it| it.1.to_owned());
            SegmentFacts {
                acknowledged_s: Some(it.acknowledged_s),
                heard_s: Some(it.result_s),
                burdens: traits.chain(faults.map(|it| it.to_lowercase())).collect(),
                is_afflicted: it.is_starved,
            }
        };
        let (close, segments) = (Close { unix_s: self.close_unix_s }, self.segments.iter().map(of).collect());
        Facts { close, result_s: self.result_s, jobs: &self.jobs, job_id: self.job.job_id.clone(), segments }
    }

    fn churn(&self) -> Churn {
        self.segments.iter().map(|it| it.churn.clone()).sum()
    }

    fn max(&self, figure: impl Fn(&SegmentOutcome) -> f64) -> f64 {
        self.segments.iter().map(figure).fold(0.0, f64::max)
    }

    fn total(&self, figure: impl Fn(&SegmentOutcome) -> f64) -> f64 {
        self.segments.iter().map(figure).sum()
    }

    /// Names end in their unit.
    pub fn figures(&self, bits_per_second: u64) -> Vec<(String, f64)> {
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let on_air_s = |bytes: u64| bytes as f64 * 8.0 / bits_per_second as f64;
        let mut figures = Vec::new();
        let mut add = |name: &str, value| figures.push((name.to_owned(), value));
        add("close_to.result_s", self.result_s);
        add("close_to.every_byte_s", self.fetched.at_s);
        add("close_to.result_at_slowest_client_s", self.max(|it| it.result_s));
        add("close_to.last_move_s", self.max(|it| it.landed_s));
        add("close_to.last_acknowledgement_s", self.max(|it| it.acknowledged_s));
        add("close_to.pin_s", self.pin_s);
        add("close_to.commit_s", self.commit_s);
        let close = Close { unix_s: self.close_unix_s };
        let further_s =
            self.further_jobs.iter().filter_map(|job| job.ended_unix_ms).max().map(|it| close.seconds_to(it));
        further_s.into_iter().for_each(|seconds| add("close_to.last_further_commit_s", seconds));
        self.return_to_final_s.into_iter().for_each(|seconds| add("return_to.final_result_s", seconds));
        self.breakdown.iter().flat_map(Breakdown::figures).for_each(|(name, value)| add(&name, value));
        add("window.backlog_at_close_files", self.total(|it| it.backlog_files as f64));
        add("window.jobs", self.jobs.len() as f64);
        self.churn().figures().into_iter().for_each(|(name, count)| add(&format!("window.{name}"), count));
        let delays = self.segments.iter().flat_map(|it| &it.faults).map(|fall| fall.strike.at_s);
        add("window.acknowledgement_to_fault_max_s", delays.fold(0.0, f64::max));
        self.job.seconds.iter().for_each(|(phase, &seconds)| add(&format!("phase.{phase}_s"), seconds));
        self.job.counts.iter().for_each(|(name, &count)| add(&format!("count.{name}"), count as f64));
        self.job.bytes.iter().for_each(|(name, &bytes)| add(&format!("bytes.{name}_mb"), megabytes(bytes)));
        type Span = fn(&SegmentOutcome) -> &Used;
        for (name, span) in [("from_close", (|it| &it.from_close) as Span), ("whole_window", |it| &it.whole_window)] {
            let busiest =
                self.segments.iter().map(|it| span(it).airtime).max_by_key(Airtime::total).unwrap_or_default();
            add(&format!("{name}.busiest_segment.airtime_s"), on_air_s(busiest.total()));
            for class in Class::ALL {
                add(&format!("{name}.busiest_segment.{}_s", class.name()), on_air_s(busiest[class]));
            }
            add(&format!("{name}.cpu.all_boxes_s"), self.total(|it| span(it).cpu_s));
            add(&format!("{name}.cpu.busiest_segment_s"), self.max(|it| span(it).cpu_s));
            add(&format!("{name}.cpu.busiest_box_s"), self.max(|it| span(it).box_cpu_s_max));
            add(&format!("{name}.cpu.busiest_emulator_s"), self.max(|it| span(it).emulator_cpu_s));
            add(&format!("{name}.disk.all_boxes_mb"), self.total(|it| megabytes(span(it).disk_written_bytes)));
            add(&format!("{name}.disk.busiest_box_mb"), self.max(|it| megabytes(span(it).box_written_bytes_max)));
        }
        add(
            "memory.largest_box_mib",
            self.max(|it| it.whole_window.box_resident_bytes_max as f64 / f64::from(1 << 20)),
        );
        figures
    }

    pub fn line(&self) -> String {
        let Self { window, result_s, pin_s, faults_before_commit: faults, job, .. } = self;
        let acknowledged_s = self.max(|it| it.acknowledged_s);
        let phases: String = job.seconds.iter().map(|(phase, seconds)| format!(", {phase} {seconds:.2}")).collect();
        let mut line = format!(
            "Window {window}, {faults} faults: {result_s:.2} s (acknowledged at {acknowledged_s:.2}, pinned at {pin_s:.2}{phases})"
        );
        let starved = Vec::from_iter(self.segments.iter().filter(|it| it.is_starved).map(|it| it.segment.0));
        if !starved.is_empty() {
            line += &format!(" with segments {starved:?} starved");
        }
        if job.provisional {
            line += &format!(" without {} boxes", job.missing_boxes.len());
        }
        line.extend(self.return_to_final_s.map(|seconds| format!(", final {seconds:.2} s after their return")));
        line += &format!("; every byte at {:.2} s; {}", self.fetched.at_s, self.churn());
        line + if self.counts { "" } else { ". Not counted: the commit came before some faults" }
    }
}
