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
}

pub async fn reference(args: Args) -> Result<()> {
    Task::read(&args.task, args.output.format())?.reference(&args.output.output, args.memory_mib).await
}
