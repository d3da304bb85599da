//! What a window cost.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use xorcast_model::SegmentId;
use xorcast_net::Airtime;

use super::MainJob;
use super::timeline::Timeline;
use super::traffic::{Account, Traffic};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures {
    /// From the close until a client hears of it.
    pub first_result: Option<Duration>,
    /// After a storm, the first with all files of the other segments.
    pub final_result: Option<Duration>,
    /// Until the client has all of the final one.
    pub last_byte: Option<Duration>,
    /// Those in which some box came to lead, the first included.
    pub terms: usize,
    /// The leader before had not been struck.
    pub needless_changes: usize,
    pub jobs: usize,
    pub input_bytes: u64,
    /// Coded and plain, on all segments, from the first file on.
    pub shuffled_bytes: u64,
    pub bytes_reduced_again: u64,
    /// From the close to the final result, on the segment that had most of it.
    pub control_air: Duration,
    pub rows_air: Duration,
    /// Frames that found a segment's queue full, in the whole run.
    pub queue_drops: u64,
    /// Of all boxes.
    pub cpu_before_close: Duration,
    pub cpu_after_close: Duration,
    /// After the close, of the box that used most.
    pub busiest_cpu: Duration,
    /// The worst of the starved segments, and the median of the others.
    pub starved: Option<Burden>,
    pub usual: Burden,
    pub timeline: Timeline,
    pub traffic: Account,
}

/// What one segment had to do after the close.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Burden {
    pub air: Duration,
    /// From other segments.
    pub calls: u64,
    pub cpu: Duration,
}

impl Burden {
    /// Of each figure by itself, the one at that place among all, which ascend.
    fn pick(all: &[Self], place: usize) -> Option<Self> {
        Some(Self {
            air: all.iter().map(|it| it.air).sorted().nth(place)?,
            calls: all.iter().map(|it| it.calls).sorted().nth(place)?,
            cpu: all.iter().map(|it| it.cpu).sorted().nth(place)?,
        })
    }
}

impl fmt::Display for Burden {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "air {:.2} s, {} calls, CPU {:.2} s", self.air.as_secs_f64(), self.calls, self.cpu.as_secs_f64())
    }
}

/// What the parts have counted.
#[derive(Default)]
pub struct Counts {
    /// Those that simply add up.
    pub figures: Figures,
    pub job_ids: BTreeSet<String>,
    /// After the close.
    pub air: BTreeMap<SegmentId, Airtime>,
    pub cpu: BTreeMap<Option<SegmentId>, Duration>,
    pub starved: BTreeSet<SegmentId>,
    pub traffic: Traffic,
}

impl Counts {
    pub fn figures(&self, job: &MainJob) -> Figures {
        let busiest = |bytes_of: fn(&Airtime) -> u64| {
            let (bytes, segment) =
                self.air.iter().map(|(&at, air)| (bytes_of(air), at)).max().unwrap_or((0, SegmentId(0)));
            (Duration::from_micros(bytes * 8 / job.mbit), segment)
        };
        let ((control_air, segment), (rows_air, _)) = (busiest(|it| it.control), busiest(|it| it.total() - it.control));
        let burden = |(&segment, air): (&SegmentId, &Airtime)| Burden {
            air: Duration::from_micros(air.total() * 8 / job.mbit),
            calls: self.traffic.calls_into(segment),
            cpu: self.cpu.get(&Some(segment)).copied().unwrap_or_default(),
        };
        let [starved, others] = [true, false]
            .map(|is| Vec::from_iter(self.air.iter().filter(|it| self.starved.contains(it.0) == is).map(burden)));
        let (starved, usual) = (
            Burden::pick(&starved, starved.len().saturating_sub(1)),
            Burden::pick(&others, others.len() / 2).unwrap_or_default(),
        );
        let shown = self.starved.iter().copied().max_by_key(|it| self.air.get(it).map(Airtime::total));
        let (jobs, traffic) = (self.job_ids.len(), self.traffic.account(shown.unwrap_or(segment)));
        Figures { jobs, control_air, rows_air, starved, usual, traffic, ..self.figures.clone() }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let s = |time: Duration| format!("{:.2} s", time.as_secs_f64());
        let mb = |bytes: u64| format!("{:.1} MB", bytes as f64 / 1e6);
        let [first, last, whole] =
            [self.first_result, self.final_result, self.last_byte].map(|it| it.map_or("none".into(), s));
        let Self { terms, needless_changes, jobs, .. } = self;
        writeln!(f, "\n{}\n{}", self.timeline, self.traffic)?;
        writeln!(f, "from the close: first result {first}, final {last}, its last byte {whole}")?;
        writeln!(f, "terms {terms}, changes of leader that no fault caused {needless_changes}, jobs {jobs}")?;
        let [input, shuffled, again] = [self.input_bytes, self.shuffled_bytes, self.bytes_reduced_again].map(mb);
        writeln!(f, "input {input}, shuffled {shuffled}, reduced again {again}")?;
        writeln!(f, "busiest air after the close: control {}, rows {}", s(self.control_air), s(self.rows_air))?;
        writeln!(f, "a usual segment after the close: {}", self.usual)?;
        self.starved.iter().try_for_each(|it| writeln!(f, "a starved one: {it}"))?;
        writeln!(f, "frames that full queues dropped {}", self.queue_drops)?;
        writeln!(f, "calls for rows between segments after the close {}", self.traffic.calls_for_far_rows())?;
        let [all, rest] = [true, false].map(|with_listings| mb(self.traffic.leader_bytes(with_listings)));
        writeln!(f, "the leader's bytes for the window {all}, without the log's entries and proposals {rest}")?;
        let [before, after, busiest] = [self.cpu_before_close, self.cpu_after_close, self.busiest_cpu].map(s);
        writeln!(f, "CPU before the close {before}, after it {after}, of which one box has {busiest}")
    }
}
