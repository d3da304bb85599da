//! `xorcast run`.

use anyhow::Result;
use xorcast_net::Class;

use super::{OutputArgs, ReportArg, ShuffleArg};
use crate::cluster::{GridArgs, TemporaryCluster};
use crate::input::{boxes_needed, deal};
use crate::progress::Step;
use crate::task::{Task, TaskArgs, WINDOW};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    task: TaskArgs,
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    report: ReportArg,
    #[arg(long, value_enum, default_value_t)]
    shuffle: ShuffleArg,
    #[command(flatten)]
    grid: GridArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let task = Task::read(&args.task, args.output.format()).await?;
    args.report.check_with(&args.output.output)?;
    let grid = args.grid.fit(boxes_needed(task.files()));
    let boxes = grid.grid()?.members.len();
    task.tables.iter().try_for_each(|(_, files)| deal(files, boxes).map(drop))?;
    task.warn_of_files()?;

    let step = Step::begin(format_args!("Starting {boxes} boxes"));
    let cluster = step.during(TemporaryCluster::up(&grid)).await?;
    let client = cluster.client()?;
    task.create_tables(&client).await?;
    let start_s = step.end();

    let step = Step::begin(format_args!("Ingesting {} files", task.files().count()));
    task.ingest(&client, boxes, &step).await?;
    let ingest_s = step.end();

    let before = cluster.total_airtime().await?;
    let step = Step::begin("Running the job");
    let job = step.during(client.run_job(&task.submission("run", WINDOW, args.shuffle.into()))).await?;
    let job_s = step.end();
    let after = cluster.total_airtime().await?;

    let mut report = client.fetch(job, &args.output.output).await?;
    let seconds = [("cluster_start", start_s), ("ingest", ingest_s), ("submit_to_commit", job_s)];
    report.job.seconds.extend(seconds.map(|(phase, seconds)| (phase.to_owned(), seconds)));
    report.job.bytes.extend(Class::ALL.map(|class| (format!("airtime_{}", class.name()), after[class])));
    report.job.bytes.insert("airtime_after_submit".to_owned(), after.since(&before).total());
    args.report.give(&report)
}
