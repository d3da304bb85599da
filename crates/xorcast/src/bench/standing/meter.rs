//! What this machine's segments have used, counted on across the deaths of their boxes.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_net::Airtime;

use crate::cluster::Cluster;
use crate::cluster::process::{Process, Usage};

/// By one segment, between two readings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Used {
    /// In bytes, by the emulator's count.
    pub airtime: Airtime,
    pub cpu_s: f64,
    pub box_cpu_s_max: f64,
    pub emulator_cpu_s: f64,
    pub disk_written_bytes: u64,
    pub box_written_bytes_max: u64,
    /// Since the box first started.
    pub box_resident_bytes_max: u64,
}

#[derive(Clone)]
pub struct Reading {
    airtime: Vec<Airtime>,
    boxes: Vec<Usage>,
    emulators: Vec<Usage>,
}

/// By box.
pub struct Meter(Vec<Account>);

#[derive(Clone, Default)]
struct Account {
    total: Usage,
    last: Option<(Process, Usage)>,
}

impl Meter {
    pub fn new(cluster: &Cluster) -> Self {
        Self(vec![Account::default(); cluster.state.nodes.len()])
    }

    /// Call it before a kill, which takes the figures with it.
    pub fn update(&mut self, cluster: &Cluster, position: usize) {
        let Some(process) = cluster.state.nodes[position].process() else { return };
        let (Some(now), Account { total, last }) = (process.usage(), &mut self.0[position]) else { return };
        let earlier = last.replace((process.clone(), now)).filter(|(earlier, _)| earlier == process);
        let before = earlier.map(|(_, usage)| usage).unwrap_or_default();
        total.cpu_s += now.cpu_s - before.cpu_s;
        total.disk_written_bytes += now.disk_written_bytes.saturating_sub(before.disk_written_bytes);
        total.resident_bytes_peak = total.resident_bytes_peak.max(now.resident_bytes_peak);
    }

    pub async fn read(&mut self, cluster: &Cluster) -> Result<Reading> {
        let airtime = cluster.airtime().await?;
        (0..self.0.len()).for_each(|position| self.update(cluster, position));
        let emulators = cluster.state.emulators.iter().map(|it| it.process.usage().unwrap_or_default()).collect();
        Ok(Reading { airtime, boxes: self.0.iter().map(|account| account.total).collect(), emulators })
    }
}

impl Reading {
    /// For the segment of this machine's emulator number `index`.
    pub fn since(&self, before: &Self, cluster: &Cluster, index: usize) -> Used {
        let mut used = Used {
            airtime: self.airtime[index].since(&before.airtime[index]),
            emulator_cpu_s: self.emulators[index].cpu_s - before.emulators[index].cpu_s,
            ..Used::default()
        };
        let boxes = cluster.state.nodes.iter().zip(self.boxes.iter().zip(&before.boxes));
        for (_, (now, before)) in boxes.filter(|(node, _)| node.segment == cluster.state.emulators[index].segment) {
            let (cpu_s, written_bytes) = (now.cpu_s - before.cpu_s, now.disk_written_bytes - before.disk_written_bytes);
            used.cpu_s += cpu_s;
            used.box_cpu_s_max = used.box_cpu_s_max.max(cpu_s);
            used.disk_written_bytes += written_bytes;
            used.box_written_bytes_max = used.box_written_bytes_max.max(written_bytes);
            used.box_resident_bytes_max = used.box_resident_bytes_max.max(now.resident_bytes_peak);
        }
        used
    }
}
