//! `xorcast reference`.

use anyhow::Result;

use super::OutputArgs;
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
    #[command(flatten)]
    output: OutputArgs,
    /// Past this much memory, work spills into TMPDIR
    #[arg(long, value_name = "MIB", default_value_t = REFERENCE_MEMORY_MIB)]
    memory_mib: usize,
    /// What now() gives, such as 2027-01-05T10:30:00.125Z [default: the present]
    #[arg(long, value_name = "TIME")]
    now: Option<chrono::DateTime<chrono::Utc>>,
}

pub async fn reference(args: Args) -> Result<()> {
    let task = Task::read(&args.task, args.output.format()).await?;
    task.warn_of_files()?;
    let now_unix_ms = args.now.map_or(task.now_unix_ms, |now| now.timestamp_millis());
    Task { now_unix_ms, ..task }.reference(&args.output.output, args.memory_mib).await
}
