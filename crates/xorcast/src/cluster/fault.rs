//! Breaks and mends boxes of a local cluster.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use xorcast_net::EmulatorControl;

use super::process::{Process, kill_all};
use super::{Cluster, GridArgs};
use crate::exit::bad_input;

const REJOIN_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    Kill,
    Pause,
    Resume,
    /// A tenth of its speed
    Slow,
    /// Off the network
    Cut,
    /// Ends slow and cut
    Heal,
    /// On whatever its data folder holds
    Restart,
    /// Kill it and empty its data folder
    Wipe,
    /// For segments: their boxes hear only each other
    Isolate,
    /// Ends isolate
    Rejoin,
}

impl Cluster {
    pub async fn fault(&mut self, fault: Fault, names: &[String]) -> Result<()> {
        let position = |name: &String| match fault {
            Fault::Isolate | Fault::Rejoin => {
                let first = self.state.nodes.iter().position(|node| node.segment.0.to_string() == *name);
                first
                    .ok_or_else(|| bad_input(format!("this machine runs no segment {name:?}: give a segment's number")))
            }
            _ => self.state.position(name),
        };
        let mut positions = names.iter().map(position).collect::<Result<Vec<_>>>()?;
        positions.sort();
        positions.dedup();
        let struck = self.strike(fault, &positions).await;
        self.state.save(&self.dir).and(struck)
    }

    /// Does not save the state, so it never waits for the disk.
    pub async fn strike(&mut self, fault: Fault, positions: &[usize]) -> Result<()> {
        match fault {
            Fault::Kill => self.kill(positions),
            Fault::Pause => {
                positions.iter().try_for_each(|&position| self.stop_throttle(position).map(drop))?;
                self.signal(positions, Signal::STOP)
            }
            Fault::Resume => self.signal(positions, Signal::CONT),
            Fault::Slow => positions.iter().try_for_each(|&position| self.start_throttle(position)),
            Fault::Cut => self.set_cut(positions, true).await,
            Fault::Isolate | Fault::Rejoin => {
                let control = EmulatorControl::new(&self.config.network);
                for segment in positions.iter().map(|&position| self.state.nodes[position].segment) {
                    let isolated =
                        control.set_uplink_loss(segment, if fault == Fault::Isolate { 100 } else { 0 }).await;
                    isolated.with_context(|| format!("the emulator of segment {} is silent", segment.0))?;
                }
                Ok(())
            }
            Fault::Heal => {
                for &position in positions {
                    if self.stop_throttle(position)? {
                        self.signal(&[position], Signal::CONT)?;
                    }
                }
                self.set_cut(positions, false).await
            }
            Fault::Restart => {
                if self.state.emulators.is_empty() {
                    bail!("the cluster is down: start it with `xorcast cluster up`");
                }
                self.kill(positions)?;
                self.start_nodes(positions)?;
                self.wait_for(positions, "/health").await?;
                // A script's next fault should find them back. But they may be cut off, or lack a majority.
                timeout(REJOIN_WAIT_MAX, self.wait_for(positions, "/ready")).await.unwrap_or(Ok(()))
            }
            Fault::Wipe => {
                self.kill(positions)?;
                positions.iter().try_for_each(|&position| {
                    let dir = self.config.data_dir(&self.state.nodes[position].name);
                    let removed = if dir.exists() { fs::remove_dir_all(&dir) } else { Ok(()) };
                    removed.and_then(|()| fs::create_dir_all(&dir)).with_context(|| dir.display().to_string())
                })
            }
        }
    }

    /// Only the emulators remember these.
    pub(super) async fn impair_segments(&self, grid: &GridArgs) -> Result<()> {
        let control = EmulatorControl::new(&self.config.network);
        for segment in self.state.emulators.iter().map(|it| it.segment) {
            if grid.block_multicast {
                control.set_multicast_blocked(segment, true).await?;
            }
            if let Some(ms) = grid.segment_delay_ms {
                control.set_delay_ms(segment, ms).await?;
            }
        }
        Ok(())
    }

    fn kill(&mut self, positions: &[usize]) -> Result<()> {
        let nodes = positions.iter().map(|&position| &self.state.nodes[position]);
        kill_all(nodes.flat_map(|node| node.throttle.iter().chain(node.process())))?;
        for &position in positions {
            self.state.nodes[position].set_process(None);
            self.state.nodes[position].throttle = None;
        }
        Ok(())
    }

    fn signal(&self, positions: &[usize], signal: Signal) -> Result<()> {
        let mut processes = positions.iter().filter_map(|&position| self.state.nodes[position].process());
        Ok(processes.try_for_each(|process| process.signal(signal))?)
    }

    fn start_throttle(&mut self, position: usize) -> Result<()> {
        let node = &self.state.nodes[position];
        if let (Some(process), None) = (node.process(), &node.throttle) {
            let target = serde_json::to_string(process)?;
            let configure = |command: &mut std::process::Command| _ = command.args(["throttle", &target]);
            let throttle = Process::spawn(configure, &self.log_path(&node.name), self.lifetime)?;
            self.state.nodes[position].throttle = Some(throttle);
        }
        Ok(())
    }

    /// Whether the box was slow. It may be left stopped.
    fn stop_throttle(&mut self, position: usize) -> Result<bool> {
        let throttle = self.state.nodes[position].throttle.take();
        kill_all(&throttle)?;
        Ok(throttle.is_some())
    }

    async fn set_cut(&self, positions: &[usize], cut: bool) -> Result<()> {
        let (control, grid) = (EmulatorControl::new(&self.config.network), self.config.network.grid());
        for name in positions.iter().map(|&position| &self.state.nodes[position].name) {
            let id = grid.find(name).with_context(|| format!("{name} is not in the configuration"))?;
            control.set_cut(id, cut).await.with_context(|| format!("the emulator of {name} is silent"))?;
        }
        Ok(())
    }
}
