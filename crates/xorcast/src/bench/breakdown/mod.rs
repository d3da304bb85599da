//! Where a window's time went, from its close to its result: by phase, by resource, and on the segments that were last.

mod recorder;
mod steps;
mod table;

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;
use xorcast_net::{Airtime, Class};
use xorcast_node::api::Job;

use self::recorder::{CoreTime, ThreadTime};
pub use self::recorder::{Recorder, Recording};
use self::steps::{ACKNOWLEDGED, HEARD, REDUCED, Steps};
use super::clock::Close;
use super::meeting::Meeting;
use crate::cluster::Cluster;

/// The air that no design could do without. Control and repair are left out.
const WORK: [Class; 4] = [Class::Ingest, Class::Coded, Class::Plain, Class::Output];
const LIMIT: &str = "limit.air_for_work_s";
const RESULT: &str = "limit.result_s";

/// What every machine knows of a window.
pub struct Facts<'a> {
    pub close: Close,
    pub result_s: f64,
    /// The schedule's for this window, in order.
    pub jobs: &'a [Job],
    /// That which gave the result.
    pub job_id: String,
    /// For all segments, in order.
    pub segments: Vec<SegmentFacts>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SegmentFacts {
    pub acknowledged_s: Option<f64>,
    /// By a client of its machine.
    pub heard_s: Option<f64>,
    /// In words: its faults, and whatever else sets it apart.
    pub burdens: Vec<String>,
    /// It is starved, or in the storm. Its air is no measure of the work.
    pub is_afflicted: bool,
}

#[derive(Debug, Serialize)]
pub struct Breakdown {
    result_s: f64,
    /// The busiest segment's air for its work, among those that were not afflicted.
    limit_s: f64,
    /// In order of time.
    phases: Vec<Phase>,
    /// When 90% of the segments had reduced, or else the result.
    most_done_s: f64,
    segments: Vec<Segment>,
    #[serde(skip)]
    bits_per_second: u64,
}

/// When half of the segments had finished it, 90%, and the last. Some phases are the leader's alone.
#[derive(Debug, PartialEq, Serialize)]
struct Phase {
    name: String,
    half_s: f64,
    most_s: f64,
    last_s: f64,
    count: usize,
}

#[derive(Debug, Serialize)]
struct Segment {
    burdens: Vec<String>,
    steps: Steps,
    #[serde(flatten)]
    used: SegmentUse,
}

#[derive(Debug, Serialize, Deserialize)]
struct SegmentUse {
    segment: SegmentId,
    /// Its machine's first segment.
    machine: SegmentId,
    boxes: usize,
    /// These are until most were done, summed over its boxes.
    threads: BTreeMap<String, ThreadTime>,
    on_disk_s: f64,
    early_air_bytes: u64,
    early_cores: CoreTime,
    /// The box, the thread's name and its time.
    busiest_thread: Option<(String, String, ThreadTime)>,
    /// These are until the result.
    airtime: Airtime,
    cores: CoreTime,
}

impl Breakdown {
    /// Every machine must call it, and all get the same.
    pub async fn gather(
        facts: Facts<'_>,
        recordings: &[Recording],
        cluster: &Cluster,
        meeting: &mut Meeting,
    ) -> Result<Self> {
        let (Facts { close, result_s, jobs, job_id, segments: known }, own) = (facts, cluster.state.segments());
        let jobs = jobs.split_inclusive(|job| job.job_id == job_id).next().unwrap_or_default();
        let steps = own.iter().map(|&segment| Steps::of(cluster, segment, close, result_s));
        let mut steps = meeting.share(steps.collect::<Result<_>>()?).await?;
        for (Steps(steps), facts) in steps.iter_mut().zip(&known) {
            let times = [(ACKNOWLEDGED, facts.acknowledged_s), (HEARD, facts.heard_s)];
            steps.extend(times.into_iter().filter_map(|(name, at_s)| Some((name.to_owned(), at_s?))));
        }
        let phases = Phase::all(steps.iter().chain([&leaders_steps(close, jobs)]));
        let most_done_s = phases.iter().find(|it| it.name == REDUCED).map_or(result_s, |it| it.most_s);
        let used = meeting.share(SegmentUse::all(cluster, recordings, most_done_s, result_s)).await?;

        let bits_per_second = cluster.config.network.segments[0].share_bits_per_second;
        let sound = used.iter().zip(&known).filter(|(_, facts)| !facts.is_afflicted);
        let work_bytes = sound.map(|(it, _)| WORK.iter().map(|&class| it.airtime[class]).sum::<u64>()).max();
        let limit_s = work_bytes.unwrap_or(0) as f64 * 8.0 / bits_per_second as f64;
        let segment = |((facts, steps), used): ((SegmentFacts, _), _)| Segment { burdens: facts.burdens, steps, used };
        let segments = known.into_iter().zip(steps).zip(used).map(segment).collect();
        Ok(Self { result_s, limit_s, phases, most_done_s, segments, bits_per_second })
    }

    /// One segment of each.
    fn machines(&self) -> impl Iterator<Item = &SegmentUse> {
        self.segments.iter().map(|it| &it.used).filter(|it| it.segment == it.machine)
    }

    pub fn figures(&self) -> Vec<(String, f64)> {
        let stolen = self.machines().map(|it| it.cores.stolen / it.cores.all * 100.0).fold(0.0, f64::max);
        let figures = [(LIMIT, self.limit_s), (RESULT, self.result_s), ("machine.stolen_max_percent", stolen)];
        figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }
}

/// Work that is done twice raises a window's own limit, so each result is given as a multiple of the least.
pub fn compare_with_limit(windows: &mut [Vec<(String, f64)>]) {
    let limit_s = windows.iter().flatten().filter(|it| it.0 == LIMIT).map(|it| it.1).fold(f64::INFINITY, f64::min);
    for figure in windows.iter_mut().flatten().filter(|it| it.0 == RESULT) {
        *figure = ("limit.result_times_least".into(), figure.1 / limit_s);
    }
}

fn leaders_steps(close: Close, jobs: &[Job]) -> Steps {
    let pins = jobs.iter().map(|job| ("job pinned", close.seconds_to(job.submitted_unix_ms)));
    let commit_s = jobs.last().and_then(|job| job.ended_unix_ms).map(|it| close.seconds_to(it));
    let output_s = jobs.last().and_then(|job| Some(commit_s? - job.seconds.get("output")?));
    let ends = [("output begun", output_s), ("job committed", commit_s)];
    let ends = ends.into_iter().filter_map(|(name, at_s)| Some((name, at_s?)));
    pins.chain(ends).map(|(name, at_s)| (name.to_owned(), at_s)).collect()
}

impl Phase {
    fn all<'a>(steps: impl IntoIterator<Item = &'a Steps>) -> Vec<Self> {
        let mut times = BTreeMap::<&String, Vec<f64>>::new();
        steps.into_iter().flat_map(|it| &it.0).for_each(|(name, &at_s)| times.entry(name).or_default().push(at_s));
        let phase = |(name, mut times): (&String, Vec<f64>)| {
            times.sort_by(f64::total_cmp);
            let [half_s, most_s, last_s] = [50, 90, 100].map(|it| times[(times.len() * it).div_ceil(100) - 1]);
            Self { name: name.clone(), half_s, most_s, last_s, count: times.len() }
        };
        let mut phases = Vec::from_iter(times.into_iter().map(phase));
        phases.sort_by(|a, b| a.half_s.total_cmp(&b.half_s));
        phases
    }
}

impl SegmentUse {
    /// This machine's.
    fn all(cluster: &Cluster, recordings: &[Recording], most_done_s: f64, result_s: f64) -> Vec<Self> {
        let own = cluster.state.segments();
        let of = |(&segment, recording): (&SegmentId, &Recording)| {
            let (early, whole) = (recording.until(most_done_s), recording.until(result_s));
            let boxes = || cluster.state.nodes.iter().filter(|node| node.segment == segment).zip(&early.boxes);
            let each = || boxes().flat_map(|(node, time)| time.threads.iter().map(move |it| (node, it.0, *it.1)));
            let mut threads = BTreeMap::new();
            each().for_each(|(_, name, time)| time.add_to(&mut threads, name, 1.0));
            let busiest = each().max_by(|a, b| a.2.computing.total_cmp(&b.2.computing));
            Self {
                segment,
                machine: own[0],
                boxes: boxes().count(),
                threads,
                on_disk_s: boxes().map(|(_, time)| time.on_disk_s).sum(),
                early_air_bytes: early.airtime.total(),
                early_cores: early.cores,
                busiest_thread: busiest.map(|(node, name, time)| (node.name.clone(), name.clone(), time)),
                airtime: whole.airtime,
                cores: whole.cores,
            }
        };
        own.iter().zip(recordings).map(of).collect()
    }

    fn computing_s(&self) -> f64 {
        self.threads.values().map(|it| it.computing).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_has_the_times_by_which_half_and_nine_tenths_and_all_had_finished() {
        let steps = Vec::from_iter((1..=20).rev().map(|it| Steps::from_iter([("step".into(), f64::from(it))])));
        let expected = Phase { name: "step".into(), half_s: 10.0, most_s: 18.0, last_s: 20.0, count: 20 };
        assert_eq!(Phase::all(&steps), [expected]);
    }

    #[test]
    fn a_window_that_did_its_work_twice_is_measured_against_one_that_did_not() {
        let mut windows = [(2.0, 4.0), (4.0, 9.0)].map(|it| vec![(LIMIT.to_owned(), it.0), (RESULT.to_owned(), it.1)]);
        compare_with_limit(&mut windows);
        assert_eq!(windows.map(|it| it[1].1), [2.0, 4.5]);
    }
}
