//! Runs a box's trials of SQL in child processes, which have limits on memory, stack and processor time.

mod child;
mod turns;

use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use rustix::process::Signal;
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use xorcast_node::trial::Sandbox;
use xorcast_node::{Error, Result};

pub use self::child::{Lane, serve};
use self::turns::Turns;
use crate::cluster::process::PARENT_VARIABLE;

/// One trial runs in each lane at a time. All start in the quick one, so a plain statement never waits long for a costly one.
pub struct Children {
    box_memory_bytes: usize,
    /// Kept between statements, until it ends for lack of them.
    quick: Turns<Option<Running>>,
    long: Turns<()>,
}

#[async_trait]
impl Sandbox for Children {
    async fn run(&self, kind: &'static str, request: Bytes) -> Result<Bytes> {
        if let Some(reply) = self.try_quickly(kind, request.clone()).await? {
            return Ok(reply);
        }
        // A new process, so that its verdict does not depend on what came before.
        let (_turn, mut running) = (self.long.take(kind).await, Running::start("long")?);
        match running.ask(request).await {
            Some(reply) => Ok(reply),
            None => Err(cause_of(running.process.wait().await?)),
        }
    }

    fn box_memory_bytes(&self) -> usize {
        self.box_memory_bytes
    }
}

impl Children {
    pub fn new(box_memory_bytes: usize) -> Self {
        Self { box_memory_bytes, quick: Turns::default(), long: Turns::default() }
    }

    async fn try_quickly(&self, kind: &'static str, request: Bytes) -> Result<Option<Bytes>> {
        let (mut kept, _turn) = self.quick.take(kind).await;
        let alive = kept.take().and_then(|mut it| matches!(it.process.try_wait(), Ok(None)).then_some(it));
        let mut running = alive.map_or_else(|| Running::start("quick"), Ok)?;
        let reply = running.ask(request).await;
        *kept = reply.is_some().then_some(running);
        Ok(reply)
    }
}

/// Killed when dropped.
struct Running {
    process: Child,
    requests: FramedWrite<ChildStdin, LengthDelimitedCodec>,
    replies: FramedRead<ChildStdout, LengthDelimitedCodec>,
}

impl Running {
    fn start(lane: &str) -> Result<Self> {
        // This is still the same program after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("xorcast").args(["trial", lane]).current_dir("/").kill_on_drop(true);
        command.env(PARENT_VARIABLE, std::process::id().to_string()).env_remove("RUST_BACKTRACE");
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
        let mut process =
            process.map_err(|error| Error::unavailable(format!("cannot start a process to plan in: {error}")))?;
        let codec = || LengthDelimitedCodec::builder().max_frame_length(child::MEMORY_MIB_MAX << 20).new_codec();
        let requests = FramedWrite::new(process.stdin.take().expect("it is piped"), codec());
        let replies = FramedRead::new(process.stdout.take().expect("it is piped"), codec());
        Ok(Self { process, requests, replies })
    }

    /// `None` if it has ended.
    async fn ask(&mut self, request: Bytes) -> Option<Bytes> {
        self.requests.send(request).await.ok()?;
        Some(self.replies.next().await?.ok()?.freeze())
    }
}

/// Only what the statement would meet on every box is its fault.
fn cause_of(status: ExitStatus) -> Error {
    let advice = "nest it less deeply, or take it in parts";
    if status.code() == Some(child::OUT_OF_TIME) {
        Error::invalid(format!("the SQL takes too long to plan: {advice}"))
    } else if [Signal::ABORT, Signal::SEGV].iter().any(|signal| status.signal() == Some(signal.as_raw())) {
        Error::invalid(format!("the SQL is too deep, or takes over {} MiB to plan: {advice}", child::MEMORY_MIB_MAX))
    } else {
        Error::unavailable(format!("the process that planned the SQL was stopped ({status})"))
    }
}
