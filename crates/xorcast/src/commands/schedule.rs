//! `xorcast schedule`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{Missing, RemoveSchedule, Schedule, ScheduleResult, SetSchedule};

use super::submit::announce;
use super::{ClusterArg, FormatArg, ReportArg};
use crate::exit::{bad_input, print};
use crate::files::read_text;

const KEYS_NAMED_MAX: usize = 10;
/// Counts differ by about this much from one complete window to the next.
const SHARE_NAMED_MIN: f64 = 0.01;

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
            report.write(&fetched)?;
            announce(&fetched)
        }
    }
}

pub fn print_shares(Missing { missing_share, key_column, keys }: &Missing) -> Result<()> {
    let percent = |share: Option<f64>| share.map_or("an unknown share".into(), |it| format!("{:.1}%", it * 100.0));
    print(format_args!("Probably missing: {} of all rows", percent(*missing_share)))?;
    let mut short: Vec<_> = keys.iter().filter(|it| it.missing_share.is_none_or(|it| it >= SHARE_NAMED_MIN)).collect();
    short.sort_by(|a, b| b.missing_share.unwrap_or(1.0).total_cmp(&a.missing_share.unwrap_or(1.0)));
    let column = key_column.as_deref().unwrap_or_default();
    for key in short.iter().take(KEYS_NAMED_MAX) {
        print(format_args!("  {} of {column} {:?}", percent(key.missing_share), key.key))?;
    }
    match short.len().saturating_sub(KEYS_NAMED_MAX) {
        0 => Ok(()),
        more => print(format_args!("  and some of {more} more, which --report lists")),
    }
}
