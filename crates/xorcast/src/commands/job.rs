//! `xorcast job` and `xorcast explain`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{Explain, Explanation, Job, JobState};
use xorcast_node::{Error, ErrorKind};

use super::{ClusterArg, ReportArg, check_name_fits};
use crate::exit::{print, print_lines};
use crate::files::read_text;

#[derive(Subcommand)]
pub enum Command {
    /// List jobs, newest first
    List {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
        #[arg(long)]
        json: bool,
    },
    /// Print all that is known of a job, as JSON
    Show(JobArg),
    /// Wait for a job, and write its output
    Fetch {
        #[command(flatten)]
        job: JobArg,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        report: ReportArg,
        /// Accept a result that lacks some boxes' readings
        #[arg(long)]
        provisional: bool,
    },
    /// Stop a running job. Submitting its ID again runs it on the same input
    Cancel(JobArg),
}

#[derive(Args)]
pub struct JobArg {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    job_id: String,
}

#[derive(Args)]
pub struct ExplainArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long, value_name = "FILE")]
    sql: PathBuf,
    /// Also show where this window's input lies, and the bytes to expect
    #[arg(long, value_name = "W")]
    window: Vec<Window>,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::List { cluster, limit, json } => {
            let jobs: Vec<Job> = cluster.client()?.get("/v1/jobs", &[("limit", limit)]).await?;
            if json { print_lines(serde_json::to_string_pretty(&jobs)?) } else { jobs.iter().try_for_each(print_line) }
        }
        Command::Show(JobArg { cluster, job_id }) => {
            let job: Job = cluster.client()?.get("/v1/job", &[("id", job_id)]).await?;
            print_lines(serde_json::to_string_pretty(&job)?)
        }
        Command::Fetch { job: JobArg { cluster, job_id }, output, report, provisional } => {
            report.check_with(&output)?;
            let client = cluster.client()?;
            let job: Job = client.get("/v1/job", &[("id", job_id)]).await?;
            check_name_fits(&output, job.format)?;
            if job.provisional && !provisional {
                return Err(Error::new(ErrorKind::NotNow, "the result is provisional: ask with --provisional").into());
            }
            let fetched = client.fetch(client.wait(job).await?, &output).await?;
            report.give(&fetched)
        }
        Command::Cancel(JobArg { cluster, job_id }) => match cluster.client()?.cancel(&job_id).await? {
            Job { state: JobState::Committed, .. } => {
                Err(Error::new(ErrorKind::NotNow, format!("job {job_id:?} has already committed")).into())
            }
            job => print_line(&job),
        },
    }
}

fn print_line(job: &Job) -> Result<()> {
    let state = match job.state {
        JobState::Committed if job.withdrawn_input => "Withdrawn".into(),
        JobState::Committed if job.provisional => "Provisional".into(),
        state => format!("{state:?}"),
    };
    let submitted = chrono::DateTime::from_timestamp_millis(job.submitted_unix_ms).unwrap_or_default();
    let seconds =
        job.ended_unix_ms.map_or("-".into(), |at| format!("{:.1} s", (at - job.submitted_unix_ms) as f64 / 1e3));
    let (submitted, windows, id) = (submitted.format("%FT%TZ"), job.windows.join(","), job.job_id.escape_debug());
    print(format_args!("{submitted}  {:<11} {seconds:>9}  {windows}  {id}", state.to_lowercase()))
}

pub async fn explain(args: ExplainArgs) -> Result<()> {
    let request = Explain { sql: read_text(&args.sql)?, windows: args.window.iter().map(Window::to_string).collect() };
    let explanation: Explanation = args.cluster.client()?.post_in_any_order("/v1/explain", &request).await?;
    print_lines(explanation.text.trim_end())
}
