//! Samples what this machine's boxes, segments and cores do after a close.

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;
use xorcast_net::{Airtime, Class, EmulatorControl};

use crate::bench::clock::Close;
use crate::cluster::process::Process;
use crate::cluster::{Cluster, NodeState};

/// The second then falls just before the close, while the machine is still quiet.
const FIRST_SAMPLE_S: f64 = -0.3;
const INTERVAL_MIN_S: f64 = 0.25;
/// Of the time since the close, so that a long wait takes few samples.
const INTERVAL_SHARE: f64 = 0.1;
/// The first thread has the program's name.
const FIRST_THREAD: &str = "main";

/// In seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadTime {
    pub computing: f64,
    pub waiting_for_core: f64,
}

/// Of all cores, in the kernel's ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreTime {
    pub all: f64,
    pub idle: f64,
    pub stolen: f64,
}

#[derive(Clone, Debug, Default)]
pub struct BoxTime {
    /// By the threads' name.
    pub threads: BTreeMap<String, ThreadTime>,
    /// With at least one thread in uninterruptible sleep.
    pub on_disk_s: f64,
}

/// What a segment used in some time, and its whole machine's cores.
#[derive(Clone, Debug, Default)]
pub struct Spent {
    pub boxes: Vec<BoxTime>,
    pub airtime: Airtime,
    pub cores: CoreTime,
}

/// What was used between each sample and the next, with their times.
pub struct Recording(Vec<(f64, f64, Spent)>);

/// Each segment has a thread. One for all would lose its core at the close, and read the last segments too late.
pub struct Recorder {
    /// Dropping them ends the threads.
    stops: Vec<mpsc::Sender<()>>,
    threads: Vec<JoinHandle<Result<Recording>>>,
}

struct Probe {
    close: Close,
    segment: SegmentId,
    nodes: Vec<NodeState>,
    control: EmulatorControl,
}

/// The counters as they stand.
struct Sample {
    at_s: f64,
    /// By box, and then by the thread's ID.
    threads: Vec<BTreeMap<i32, Thread>>,
    airtime: Airtime,
    cores: CoreTime,
}

struct Thread {
    name: String,
    time: ThreadTime,
    is_on_disk: bool,
}

impl Recorder {
    /// It follows the processes that run now, from the close until `end_s` at the latest.
    pub fn start(cluster: &Cluster, close: Close, end_s: f64) -> Self {
        let start = |segment| {
            let nodes = cluster.state.nodes.iter().filter(|node| node.segment == segment).cloned().collect();
            let probe = Probe { close, segment, nodes, control: EmulatorControl::new(&cluster.config.network) };
            let (stop, stopped) = mpsc::channel();
            (stop, thread::spawn(move || probe.record(&stopped, end_s)))
        };
        let (stops, threads) = cluster.state.segments().into_iter().map(start).unzip();
        Self { stops, threads }
    }

    /// For each of this machine's segments.
    pub fn stop(self) -> Result<Vec<Recording>> {
        drop(self.stops);
        self.threads.into_iter().map(|it| it.join().map_err(|_| anyhow!("the recorder crashed"))?).collect()
    }
}

impl Probe {
    fn record(&self, stopped: &mpsc::Receiver<()>, end_s: f64) -> Result<Recording> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut spans, mut last, mut next_s) = (Vec::new(), None::<Sample>, FIRST_SAMPLE_S);
        loop {
            let is_stopped = stopped.recv_timeout(self.close.time_until(next_s)) != Err(RecvTimeoutError::Timeout);
            let at_s = self.close.now_s();
            // On a machine that is short of time an emulator may fail to answer. The next sample covers the gap.
            if let Ok(now) = runtime.block_on(self.sample(at_s)) {
                spans.extend(last.map(|last| (last.at_s, at_s, now.since(&last))));
                last = Some(now);
            }
            if is_stopped || at_s >= end_s {
                return Ok(Recording(spans));
            }
            next_s = at_s + INTERVAL_MIN_S.max(at_s * INTERVAL_SHARE);
        }
    }

    async fn sample(&self, at_s: f64) -> Result<Sample> {
        let cores = CoreTime::parse(&fs::read_to_string("/proc/stat")?).unwrap_or_default();
        let threads = self.nodes.iter().map(|node| node.process().map(Thread::all_of).unwrap_or_default()).collect();
        Ok(Sample { at_s, threads, airtime: self.control.traffic(self.segment).await?.by_class, cores })
    }
}

impl Recording {
    /// From the close. What was used between two samples counts as spread evenly.
    pub fn until(&self, end_s: f64) -> Spent {
        let mut all = Spent::default();
        for (from_s, to_s, spent) in &self.0 {
            all.add(spent, ((to_s.min(end_s) - from_s.max(0.0)) / (to_s - from_s)).max(0.0));
        }
        all
    }
}

impl Spent {
    fn add(&mut self, other: &Self, share: f64) {
        self.boxes.resize_with(other.boxes.len(), BoxTime::default);
        self.boxes.iter_mut().zip(&other.boxes).for_each(|(sum, time)| sum.add(time, share));
        Class::ALL.into_iter().for_each(|class| self.airtime[class] += (other.airtime[class] as f64 * share) as u64);
        self.cores = self.cores.plus(other.cores, share);
    }
}

impl BoxTime {
    fn add(&mut self, other: &Self, share: f64) {
        other.threads.iter().for_each(|(name, &time)| time.add_to(&mut self.threads, name, share));
        self.on_disk_s += other.on_disk_s * share;
    }
}

impl ThreadTime {
    pub fn add_to(self, sums: &mut BTreeMap<String, Self>, name: &str, times: f64) {
        let sum = sums.entry(name.to_owned()).or_default();
        sum.computing += self.computing * times;
        sum.waiting_for_core += self.waiting_for_core * times;
    }
}

impl CoreTime {
    fn plus(self, other: Self, times: f64) -> Self {
        let Self { all, idle, stolen } = self;
        Self { all: all + other.all * times, idle: idle + other.idle * times, stolen: stolen + other.stolen * times }
    }

    /// From `/proc/stat`. Waiting for a disk counts as idle.
    fn parse(text: &str) -> Option<Self> {
        let ticks: Vec<f64> =
            text.split_whitespace().skip(1).take(8).map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [_, _, _, idle, on_disk, _, _, stolen] = ticks[..] else { return None };
        Some(Self { all: ticks.iter().sum(), idle: idle + on_disk, stolen })
    }
}

impl Sample {
    fn since(&self, before: &Self) -> Spent {
        let of_box = |(now, earlier): (&BTreeMap<i32, Thread>, &BTreeMap<i32, Thread>)| {
            let on_disk_s = if now.values().any(|it| it.is_on_disk) { self.at_s - before.at_s } else { 0.0 };
            let mut threads = BTreeMap::new();
            for (id, Thread { name, time, .. }) in now {
                time.add_to(&mut threads, name, 1.0);
                earlier.get(id).into_iter().for_each(|it| it.time.add_to(&mut threads, name, -1.0));
            }
            BoxTime { threads, on_disk_s }
        };
        Spent {
            boxes: self.threads.iter().zip(&before.threads).map(of_box).collect(),
            airtime: self.airtime.since(&before.airtime),
            cores: self.cores.plus(before.cores, -1.0),
        }
    }
}

impl Thread {
    fn all_of(process: &Process) -> BTreeMap<i32, Self> {
        process.threads().into_iter().filter_map(|id| Some((id, Self::read(process.pid, id)?))).collect()
    }

    fn read(pid: i32, id: i32) -> Option<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/task/{id}/{file}")).ok();
        let (stat, schedule) = (read("stat")?, read("schedstat")?);
        let (name, rest) = stat.split_once('(')?.1.rsplit_once(") ")?;
        let mut seconds = schedule.split(' ').map(|ns| ns.parse::<f64>().ok().map(|ns| ns / 1e9));
        Some(Self {
            name: if id == pid { FIRST_THREAD } else { name }.to_owned(),
            time: ThreadTime { computing: seconds.next()??, waiting_for_core: seconds.next()?? },
            is_on_disk: rest.starts_with('D'),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(at_s: f64, threads: &[(i32, f64)], stat: &str) -> Sample {
        let thread = |&(id, computing): &(i32, f64)| {
            let time = ThreadTime { computing, waiting_for_core: 0.0 };
            (id, Thread { name: "pool".into(), time, is_on_disk: id == 3 })
        };
        let airtime = Airtime { ingest: (at_s * 100.0 + 100.0) as u64, ..Airtime::default() };
        let threads = vec![threads.iter().map(thread).collect()];
        Sample { at_s, threads, airtime, cores: CoreTime::parse(stat).unwrap() }
    }

    #[test]
    fn only_the_time_from_the_close_to_the_end_counts_though_threads_come_and_go() {
        let samples = [
            sample(-1.0, &[(1, 50.0), (2, 70.0)], "cpu 0 0 0 0 0 0 0 0 9 9"),
            sample(1.0, &[(1, 51.0), (2, 71.0)], "cpu 100 0 0 40 20 0 0 40 9 9"),
            sample(3.0, &[(1, 51.0), (3, 0.5)], "cpu 100 0 0 40 20 0 0 240 9 9"),
        ];
        let spans = samples.windows(2).map(|pair| (pair[0].at_s, pair[1].at_s, pair[1].since(&pair[0])));
        let Spent { boxes, airtime, cores } = Recording(spans.collect()).until(2.0);
        assert_eq!((boxes[0].threads["pool"].computing, boxes[0].on_disk_s, airtime.ingest), (1.25, 1.0, 200));
        assert_eq!(cores, CoreTime { all: 200.0, idle: 30.0, stolen: 120.0 });
    }
}
