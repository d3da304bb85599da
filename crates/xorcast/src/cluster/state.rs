//! `cluster.json`: where a cluster's boxes answer, and which of its processes run on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;

use super::process::Process;
use crate::config::Config;
use crate::exit::{bad_file, bad_input};
use crate::files::write_json;

const STATE_FILE: &str = "cluster.json";
const VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct State {
    version: u32,
    pub nodes: Vec<NodeState>,
    pub emulators: Vec<EmulatorState>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeState {
    pub name: String,
    pub segment: SegmentId,
    /// `process.pid`, where scripts look for it.
    pid: Option<i32>,
    pub api: String,
    /// `HOST:PORT`.
    #[serde(default)]
    pub postgres: String,
    pub data_dir: PathBuf,
    pub spool_dir: PathBuf,
    process: Option<Process>,
    /// Keeps the box slow.
    pub throttle: Option<Process>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmulatorState {
    pub segment: SegmentId,
    pub process: Process,
}

impl NodeState {
    pub fn position(nodes: &[Self], name: &str) -> Result<usize> {
        let position = nodes.iter().position(|node| node.name == name);
        position.ok_or_else(|| bad_input(format!("there is no box {name:?} here")))
    }

    pub fn new(name: String, segment: SegmentId, api: String, config: &Config) -> Self {
        let (data_dir, spool_dir) = (config.data_dir(&name), config.spool_dir(&name));
        let postgres = config.postgres_address(&name).to_string();
        Self { name, segment, pid: None, api, postgres, data_dir, spool_dir, process: None, throttle: None }
    }

    pub fn process(&self) -> Option<&Process> {
        self.process.as_ref()
    }

    /// Only known of the boxes of a local cluster, which answer without TLS.
    pub fn has_stopped(&self) -> bool {
        self.api.starts_with("http:") && !self.process().is_some_and(Process::is_alive)
    }

    pub fn set_process(&mut self, process: Option<Process>) {
        self.pid = process.as_ref().map(|process| process.pid);
        self.process = process;
    }
}

impl State {
    pub fn new(nodes: Vec<NodeState>) -> Self {
        Self { version: VERSION, nodes, emulators: Vec::new() }
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(STATE_FILE);
        if !path.exists() {
            return Err(bad_input(format!("{} holds no cluster: start one with `xorcast cluster up`", dir.display())));
        }
        let state: Self =
            serde_json::from_slice(&fs::read(&path).map_err(bad_file(&path))?).map_err(bad_file(&path))?;
        match state.version {
            VERSION => Ok(state),
            version => Err(bad_file(&path)(format!("version {version} is unknown"))),
        }
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(STATE_FILE).exists()
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        write_json(&dir.join(STATE_FILE), self)
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        NodeState::position(&self.nodes, name)
    }

    /// Those that run on this machine.
    pub fn segments(&self) -> Vec<SegmentId> {
        self.emulators.iter().map(|it| it.segment).collect()
    }

    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        let of_nodes = self.nodes.iter().flat_map(|node| node.throttle.iter().chain(&node.process));
        of_nodes.chain(self.emulators.iter().map(|emulator| &emulator.process))
    }
}
