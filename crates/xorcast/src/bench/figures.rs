//! What a benchmark measured, for people and as JSON.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xorcast_model::{SegmentId, Shuffle};
use xorcast_net::{Airtime, Class};
use xorcast_node::api::Job;

use super::Args;
use super::faults::Strike;
use crate::config::Config;

/// One segment in one run, as the machine that has it saw it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentFigures {
    pub segment: SegmentId,
    pub seconds: f64,
    pub ingest_s: f64,
    /// Until this machine's files were acknowledged, which shows the one that held up the others.
    pub own_ingest_s: f64,
    /// The ingest before the clock started.
    pub untimed_s: f64,
    /// In bytes, by the emulator's count.
    pub airtime: Airtime,
    pub airtime_after_submission: Airtime,
    pub cpu_s: f64,
    pub box_cpu_s_max: f64,
    pub emulator_cpu_s: f64,
    /// Since the box started.
    pub box_resident_bytes_max: u64,
    pub disk_written_bytes: u64,
    /// For the whole window: before the clock started, and in this run.
    pub box_window_written_bytes_max: u64,
    /// Those that came before the commit.
    pub faults: Vec<Strike>,
    pub output_sha256: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Run {
    /// Until the first machine saw the commit.
    pub seconds: f64,
    pub output_sha256: Option<String>,
    pub segments: Vec<SegmentFigures>,
    pub job: Job,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub worst: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub shuffle: Shuffle,
    pub runs: usize,
    pub figures: BTreeMap<String, Spread>,
    #[serde(skip)]
    pub order: Vec<String>,
    /// Answers that await their check.
    #[serde(skip)]
    pub unchecked: usize,
}

impl Run {
    pub fn new(job: Job, segments: Vec<SegmentFigures>) -> Self {
        let seconds = segments.iter().map(|it| it.seconds).fold(f64::INFINITY, f64::min);
        Self { seconds, output_sha256: segments.iter().find_map(|it| it.output_sha256.clone()), segments, job }
    }

    pub fn job_s(&self) -> f64 {
        self.seconds - self.segments.iter().map(|it| it.ingest_s).fold(f64::INFINITY, f64::min)
    }

    pub fn faults(&self) -> usize {
        self.segments.iter().map(|it| it.faults.len()).sum()
    }

    /// Names end in their unit.
    fn figures(&self, bits_per_second: u64) -> Vec<(String, f64)> {
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let on_air_s = |airtime: &Airtime| airtime.total() as f64 * 8.0 / bits_per_second as f64;
        let max = |figure: &dyn Fn(&SegmentFigures) -> f64| self.segments.iter().map(figure).fold(0.0, f64::max);
        let total = |figure: &dyn Fn(&SegmentFigures) -> f64| self.segments.iter().map(figure).sum::<f64>();
        let rows = self.job.input.values().map(|table| table.rows).sum::<u64>().max(1);
        let mut figures = Vec::new();
        let mut add = |name: &str, value| figures.push((name.to_owned(), value));
        add("time.total_s", self.seconds);
        add("time.ingest_s", self.seconds - self.job_s());
        add("time.submit_to_commit_s", self.job_s());
        add("time.submit_to_reduced_s", self.job_s() - self.job.seconds.get("output").unwrap_or(&0.0));
        add("time.with_untimed_ingest_s", self.seconds + max(&|it| it.untimed_s));
        self.job.seconds.iter().for_each(|(phase, &seconds)| add(&format!("phase.{phase}_s"), seconds));
        add("busiest_segment.airtime_s", max(&|it| on_air_s(&it.airtime)));
        add("busiest_segment.airtime_after_submission_s", max(&|it| on_air_s(&it.airtime_after_submission)));
        let busiest = self.segments.iter().map(|it| it.airtime).max_by_key(Airtime::total).unwrap_or_default();
        for (place, airtime) in
            [("busiest_segment", busiest), ("all_segments", self.segments.iter().map(|it| it.airtime).sum())]
        {
            Class::ALL
                .iter()
                .for_each(|&class| add(&format!("{place}.{}_mb", class.name()), megabytes(airtime[class])));
        }
        add("all_segments.after_submission_mb", total(&|it| megabytes(it.airtime_after_submission.total())));
        add("cpu.all_boxes_s", total(&|it| it.cpu_s));
        add("cpu.per_row_us", total(&|it| it.cpu_s) * 1e6 / rows as f64);
        add("cpu.busiest_box_s", max(&|it| it.box_cpu_s_max));
        add("cpu.busiest_emulator_s", max(&|it| it.emulator_cpu_s));
        add("memory.largest_box_mib", max(&|it| it.box_resident_bytes_max as f64 / f64::from(1 << 20)));
        add("disk.all_boxes_mb", total(&|it| megabytes(it.disk_written_bytes)));
        add("disk.busiest_box_per_window_mb", max(&|it| megabytes(it.box_window_written_bytes_max)));
        figures
    }
}

impl Spread {
    pub fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let count = values.len();
        Self { median: values[(count - 1) / 2].midpoint(values[count / 2]), worst: values[count - 1] }
    }
}

impl Summary {
    pub fn of(runs: &[Run], shuffle: Shuffle, bits_per_second: u64) -> Self {
        let runs = runs.iter().filter(|run| run.job.shuffle == shuffle);
        Self::new(shuffle, runs.map(|run| run.figures(bits_per_second)).collect())
    }

    /// From each run's figures, by name.
    pub fn new(shuffle: Shuffle, runs: Vec<Vec<(String, f64)>>) -> Self {
        let (mut values, mut order) = (BTreeMap::<String, Vec<f64>>::new(), Vec::new());
        for (name, value) in runs.iter().flatten().cloned() {
            if !values.contains_key(&name) {
                order.push(name.clone());
            }
            values.entry(name).or_default().push(value);
        }
        let figures = values.into_iter().map(|(name, values)| (name, Spread::of(values))).collect();
        Self { shuffle, runs: runs.len(), figures, order, unchecked: 0 }
    }

    pub fn table(&self) -> String {
        let verdict = if self.unchecked == 0 {
            "every answer right".into()
        } else {
            format!("{} answers UNCHECKED", self.unchecked)
        };
        let title = format!("{:?} shuffle, {} runs, {verdict}", self.shuffle, self.runs);
        let row = |name: &String| {
            format!("  {name:<46}{:>10.2}{:>10.2}", self.figures[name].median, self.figures[name].worst)
        };
        let header = format!("\n{title:<48}{:>10}{:>10}", "median", "worst");
        [header].into_iter().chain(self.order.iter().map(row)).collect::<Vec<_>>().join("\n")
    }
}

/// What the JSON of every clock starts with.
pub fn header(args: &Args, config: &Config, output_sha256: &str) -> Value {
    json!({
        "version": 1,
        "command": std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned()).collect::<Vec<_>>(),
        "cores": crate::host::cores(),
        "boxes": config.network.boxes.len(),
        "bits_per_second": config.network.segments[0].share_bits_per_second,
        "policy": config.policy,
        "clock": args.clock,
        "output_sha256": output_sha256,
    })
}

/// Each segment's airtime in one run.
pub fn airtime_table(run: &Run) -> String {
    let classes = Class::ALL.map(|class| format!("{:>9}", class.name())).concat();
    let row = |it: &SegmentFigures| {
        let cells = Class::ALL.map(|class| format!("{:>9.2}", it.airtime[class] as f64 / 1e6)).concat();
        format!("  {:>7}{cells}{:>8}", it.segment.0, it.faults.len())
    };
    let header = format!("\nAirtime of the slowest run, in MB\n  segment{classes}  faults");
    [header].into_iter().chain(run.segments.iter().map(row)).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_of_an_even_count_lies_between_the_middle_two() {
        assert_eq!(Spread::of(vec![9.0, 1.0, 2.0, 4.0]), Spread { median: 3.0, worst: 9.0 });
        assert_eq!(Spread::of(vec![5.0, 1.0, 2.0]), Spread { median: 2.0, worst: 5.0 });
    }
}
