//! Gives some segments of a local cluster only a share of the processor time that the others have.
//!
//! A usual segment has the machine's cores divided by its segments. A starved one's boxes are confined to that many, rounded up,
//! and stopped together for most of each cycle. So it binds on an idle machine too, and needs no privilege.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::process::{Signal, pidfd_send_signal};
use xorcast_model::SegmentId;

use super::Cluster;
use super::process::Process;

/// Each stop wakes every thread twice, so a shorter one would cost the boxes much of their time.
const CYCLE: Duration = Duration::from_millis(50);

/// Lasts until it is dropped.
pub struct Starvation {
    /// By the box's position.
    stopped: Arc<Mutex<BTreeMap<usize, OwnedFd>>>,
    confined: Vec<Process>,
    all_cores: CpuSet,
}

impl Starvation {
    /// Other machines' segments are ignored.
    pub fn begin(cluster: &Cluster, segments: &[SegmentId], share: f64) -> Result<Self> {
        let all_cores = sched_getaffinity(Pid::this())?;
        let cores = Vec::from_iter((0..CpuSet::count()).filter(|&core| all_cores.is_set(core) == Ok(true)));
        let (cores_each, duty) = ration(crate::host::cores(), cluster.state.emulators.len(), share);
        let mut starvation = Self { stopped: Arc::default(), confined: Vec::new(), all_cores };
        for (place, segment) in segments.iter().enumerate() {
            let mut own_cores = CpuSet::new();
            let mut turn = cores.iter().rev().cycle().skip(place * cores_each).take(cores_each);
            turn.try_for_each(|&core| own_cores.set(core))?;
            for (position, node) in cluster.state.nodes.iter().enumerate().filter(|(_, it)| it.segment == *segment) {
                let Some(process) = node.process() else { continue };
                confine(process, &own_cores);
                starvation.confined.push(process.clone());
                starvation.stopped.lock().extend(process.open().map(|descriptor| (position, descriptor)));
            }
        }
        let stopped = starvation.stopped.clone();
        thread::spawn(move || cycle(&stopped, duty));
        Ok(starvation)
    }

    /// Leaves it to another fault to stop and wake this box.
    pub fn release(&self, position: usize) {
        let descriptor = self.stopped.lock().remove(&position);
        signal(&descriptor, Signal::CONT);
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        let stopped = std::mem::take(&mut *self.stopped.lock());
        signal(stopped.values(), Signal::CONT);
        self.confined.iter().for_each(|process| confine(process, &self.all_cores));
    }
}

/// A starved segment's cores, and the share of the time for which it has them.
fn ration(cores: usize, segments: usize, share: f64) -> (usize, f64) {
    let cores_each = cores.div_ceil(segments);
    (cores_each, share * cores as f64 / (segments * cores_each) as f64)
}

fn cycle(stopped: &Mutex<BTreeMap<usize, OwnedFd>>, duty: f64) {
    while !stopped.lock().is_empty() {
        let woken = Instant::now();
        signal(stopped.lock().values(), Signal::CONT);
        thread::sleep(CYCLE.mul_f64(duty).saturating_sub(woken.elapsed()));
        // This thread may have woken late.
        let ran = woken.elapsed();
        signal(stopped.lock().values(), Signal::STOP);
        thread::sleep(ran.div_f64(duty).saturating_sub(woken.elapsed()));
    }
}

/// A box may have been killed.
fn signal<'a>(descriptors: impl IntoIterator<Item = &'a OwnedFd>, signal: Signal) {
    descriptors.into_iter().for_each(|descriptor| _ = pidfd_send_signal(descriptor, signal));
}

/// Twice, for a thread that began during the first pass. Later ones inherit the cores. Any may end meanwhile.
fn confine(process: &Process, cores: &CpuSet) {
    for thread in (0..2).flat_map(|_| process.threads()) {
        _ = sched_setaffinity(Pid::from_raw(thread), cores);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rustix::process::{PidfdFlags, pidfd_open};

    use super::*;

    #[test]
    fn cores_and_duty_together_give_the_share_of_a_usual_segments_cores() {
        assert_eq!(ration(8, 2, 0.25), (4, 0.25));
        assert_eq!(ration(32, 12, 0.375), (3, 1.0 / 3.0));
        assert_eq!(ration(2, 8, 0.5), (1, 0.125));
    }

    #[test]
    fn a_process_that_would_always_compute_gets_only_its_duty() {
        let mut child = std::process::Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let descriptor = pidfd_open(rustix::process::Pid::from_child(&child), PidfdFlags::empty()).unwrap();
        let schedule = format!("/proc/{}/schedstat", child.id());
        let computed_ns = || fs::read_to_string(&schedule).unwrap().split(' ').next().unwrap().parse::<f64>().unwrap();
        let stopped = Mutex::new(BTreeMap::from([(0, descriptor)]));
        let (began, before_ns) = (Instant::now(), computed_ns());
        let share = thread::scope(|scope| {
            scope.spawn(|| cycle(&stopped, 0.1));
            thread::sleep(40 * CYCLE);
            let share = (computed_ns() - before_ns) / began.elapsed().as_nanos() as f64;
            stopped.lock().clear();
            share
        });
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(0.0 < share && share < 0.3, "{share}");
    }
}
