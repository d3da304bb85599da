//! `xorcast submit`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use xorcast_model::Window;
use xorcast_node::api::Submit;

use super::{ClusterArg, OutputArgs, ReportArg, ShuffleArg};
use crate::exit::TimedOut;
use crate::files::read_text;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The same ID and SQL again returns the stored result
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    job_id: String,
    /// A window's start, such as 2027-01-05T10:15Z. Repeat it to read several
    #[arg(long, value_name = "W")]
    window: Vec<Window>,
    /// Read every window that starts from this time on, and before --to
    #[arg(long, value_name = "W", requires = "to")]
    from: Option<Window>,
    #[arg(long, value_name = "W", requires = "from")]
    to: Option<Window>,
    #[arg(long, value_name = "FILE")]
    sql: PathBuf,
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    report: ReportArg,
    /// Refuse unless this many faulty boxes can be survived. Every job survives the cluster's limit
    #[arg(short, value_name = "S")]
    s: Option<u16>,
    #[arg(long, value_enum, default_value_t)]
    shuffle: ShuffleArg,
    /// Stop waiting after this long. The job may still commit
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
    /// Fail the job if too many boxes are still away after this long [default: 300]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    deadline: Option<Duration>,
    /// Accept a window that some boxes have not finished delivering
    #[arg(long)]
    provisional: bool,
    /// This ID has never been used. After a restore, the grid cannot tell for windows from before it
    #[arg(long)]
    new_id: bool,
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

pub async fn submit(args: Args) -> Result<()> {
    let request = Submit {
        job_id: args.job_id,
        sql: read_text(&args.sql)?,
        windows: args.window.iter().map(Window::to_string).collect(),
        from: args.from.map(|from| from.to_string()),
        to: args.to.map(|to| to.to_string()),
        format: args.output.format(),
        s: args.s,
        shuffle: args.shuffle.into(),
        deadline_s: args.deadline.map(|deadline| deadline.as_secs_f64()),
        provisional: args.provisional,
        new_id: args.new_id,
    };
    args.report.check_with(&args.output.output)?;
    let client = args.cluster.client()?;
    let work = async { client.fetch(client.run_job(&request).await?, &args.output.output).await };
    let timeout = args.timeout.unwrap_or(Duration::MAX);
    let report = tokio::time::timeout(timeout, work).await.map_err(|_| {
        TimedOut(format!("job {:?} has no result after {timeout:?}, and may still commit", request.job_id))
    })??;
    args.report.give(&report)
}
