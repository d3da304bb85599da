//! Runs a job across the boxes.
//!
//! For each stage, the coordinator has every cell map what it holds and count its bytes by token. It cuts the tokens
//! into buckets, gives each bucket to the cell that has most of it, and deals them out in waves:
//!
//! ```text
//! coordinator      a cell's delegate     the cell's members
//!   BeginWave --->  WaveOrder --->  build a stream for each (batch, task), and give their lengths
//!                   Go        --->  all work out one XOR schedule, send their part, and decode
//!   EndWave   --->  Drain     --->  answer when all is sent
//!                   Close     --->  pull what is missing, reduce
//!   TaskEnded <-------------------
//! ```
//!
//! The first wave's tasks pull from other cells while the map still runs. A large result stays on its reducer until the
//! shuffle is over (`coordinator::stage::storing`), and a job can make way for a more urgent one (`worker::suspension`).
//!
//! A scheduled job finds most of this done already, by rounds while its window was open (`coordinator::standing`).
//!
//! Two rules make every chunk count exactly once, whatever fails. A task takes each batch from one source only, whole
//! (`worker::gather`). The coordinator takes each bucket from one task only (`coordinator::ledger`). Everything else,
//! from health to timeouts, decides only how long the job takes.

mod attempts;
mod batches;
mod census;
mod contents;
mod coordinator;
mod lag;
mod output;
mod passing;
mod printing;
mod protocol;
mod results;
mod slots;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use xorcast_model::engine::{Engine, Query, Resources};
use xorcast_model::{Cpu, Digest, Object, OutputPart, SegmentId, Shuffle};
use xorcast_net::Link;
use xorcast_vault::Vault;

pub use coordinator::{Phase, Previewed};
pub use passing::{lapses_at_unix_s, passing_key};
pub use worker::Worker;

/// What a box lends to jobs.
#[derive(Clone)]
pub struct Env {
    pub link: Link,
    pub vault: Vault,
    pub cpu: Cpu,
    pub engine: Arc<dyn Engine>,
    /// `working_bytes_max` is shared by all the reduces that run at once.
    pub resources: Resources,
}

#[derive(Clone, Debug)]
pub struct JobSpec {
    /// The same for every attempt at a job, and for no other job.
    pub key: Digest,
    pub query: Query,
    /// The pinned input.
    pub tables: BTreeMap<String, Vec<Object>>,
    pub shuffle: Shuffle,
    /// While this is true, the job leaves the boxes to others, and they keep its progress. Its sender must
    /// not be dropped then.
    pub is_suspended: watch::Receiver<bool>,
    /// Without one, it builds on no earlier work.
    pub series: Option<Series>,
    /// Of the result that this job revises. Its output may have parts in common with that one.
    pub earlier_output: Vec<OutputPart>,
    /// The longest that it can expect to run between two suspensions. Its waves are cut to fit.
    pub turn_max: Option<Duration>,
    /// Their boxes get no work, as if they were down. Others rebuild their input from shards.
    pub shunned: BTreeSet<SegmentId>,
}

/// Rounds and jobs of one query over an input that changes. Each does only what has changed since the last.
#[derive(Clone, Debug, Default)]
pub struct Series {
    pub name: Digest,
    /// By table, the topic that its new files are broadcast under. Boxes overhear only these.
    pub topics: BTreeMap<String, Digest>,
    /// How many boxes the input is from. Tokens are dealt anew once that has doubled.
    pub origins: usize,
    /// Rounds too take their own cell's rows from what boxes have overheard, and not from a coded wave.
    pub always_overhears: bool,
    /// The round's input is a sample of the last window's. It only serves to deal the tokens.
    pub is_sample: bool,
    /// There is no time left to shuffle the rows again by another key.
    pub is_hurried: bool,
    /// It reads windows that no other series has, so its rounds never borrow.
    pub reads_a_range: bool,
    /// The boxes keep its work at least so long, unless they are told to forget it.
    pub lasts: Duration,
    /// The files that come from then on are the last. The segments take those in by themselves, without waiting for the job.
    pub closes_in: Option<Duration>,
}
