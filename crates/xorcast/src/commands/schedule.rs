//! `xorcast schedule`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{RemoveSchedule, Schedule, ScheduleResult, SetSchedule};

use super::{ClusterArg, FormatArg, ReportArg};
use crate::exit::{bad_input, print};
use crate::files::read_text;

#[derive(Subcommand)]
pub enum Command {
    /// Run a query after every window, or change what a schedule runs
    Set {
        #[command(flatten)]
        schedule: ScheduleArg,
        #[arg(long, value_name = "FILE")]
        sql: PathBuf,
        /// A provisional result gives the probable missing share of each value of this output column
        #[arg(long, value_name = "COLUMN", requires = "count")]
        key: Option<String>,
        /// The output column that counts the readings behind each row
        #[arg(long, value_name = "COLUMN", requires = "key")]
        count: Option<String>,
        /// The first window [default: the current one]
        #[arg(long, value_name = "W")]
        from: Option<Window>,
        /// How long after a window's close to wait for boxes that are up [default: 3]
        #[arg(long, value_name = "SECONDS")]
        grace: Option<f64>,
        #[arg(long, value_enum, default_value = "csv")]
        format: FormatArg,
    },
    /// Print every schedule, as JSON
    List(ClusterArg),
    /// Stop running a schedule. Its results stay
    Remove(ScheduleArg),
    /// Write the result of the newest window that has one
    Result {
        #[command(flatten)]
        schedule: ScheduleArg,
        /// This window's, instead
        #[arg(long, value_name = "W")]
        window: Option<Window>,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        report: ReportArg,
        /// Accept a result that lacks some readings. The report gives the missing shares
        #[arg(long)]
        provisional: bool,
    },
}

#[derive(Args)]
pub struct ScheduleArg {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long)]
    name: String,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Set { schedule: ScheduleArg { cluster, name }, sql, key, count, from, grace, format } => {
            let request = SetSchedule {
                name,
                sql: read_text(&sql)?,
                format: format.into(),
                from: from.map(|window| window.to_string()),
                grace_s: grace,
                key_column: key,
                count_column: count,
            };
            let Schedule { name, window_s, from, .. } = cluster.client()?.post("/v1/schedules", &request).await?;
            print(format_args!("schedule {name} runs every {window_s} s, from window {from} on"))
        }
        Command::List(cluster) => {
            let schedules: Vec<Schedule> = cluster.client()?.get("/v1/schedules", &()).await?;
            print(serde_json::to_string_pretty(&schedules)?)
        }
        Command::Remove(ScheduleArg { cluster, name }) => {
            let client = cluster.client()?;
            if client.get::<Vec<Schedule>>("/v1/schedules", &()).await?.iter().all(|it| it.name != name) {
                return Err(bad_input(format!("there is no schedule {name:?}")));
            }
            client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: name.clone() }).await?;
            print(format_args!("schedule {name} is removed"))
        }
        Command::Result { schedule: ScheduleArg { cluster, name }, window, output, report, provisional } => {
            report.check_with(&output)?;
            let client = cluster.client()?;
            let mut query = vec![("schedule", name), ("provisional", provisional.to_string())];
            query.extend(window.map(|window| ("window", window.to_string())));
            let ScheduleResult { job, .. } = client.get("/v1/result", &query).await?;
            let fetched = client.fetch(job, &output).await?;
            report.give(&fetched)
        }
    }
}
