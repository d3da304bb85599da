//! `xorcast schedule`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use reqwest::header::HeaderMap;
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_node::api::{
    AcceptCounts, Backfill, Backfilled, LiveQuery, RemoveSchedule, ResultQuery, Schedule, SetSchedule, Table,
};

use super::{ClusterArg, FormatArg, ReportArg};
use crate::exit::{bad_input, print, print_lines};
use crate::files::{WholeFile, read_text};

#[derive(Subcommand)]
pub enum Command {
    /// Run a query after every window, or change a schedule. It keeps the settings that are left out
    Set {
        #[command(flatten)]
        schedule: ScheduleArg,
        #[arg(long, value_name = "FILE")]
        sql: PathBuf,
        /// A result gives the probable missing share of each value of this output column
        #[arg(long, value_name = "COLUMN", requires = "count")]
        key: Option<String>,
        /// The output column that counts the readings behind each row
        #[arg(long, value_name = "COLUMN", requires = "key")]
        count: Option<String>,
        /// The output column that says how many readings should be behind each row [default: earlier results tell]
        #[arg(long, value_name = "COLUMN", requires = "count")]
        expected: Option<String>,
        /// The first window [default: the current one]
        #[arg(long, value_name = "W")]
        from: Option<Window>,
        /// How long after a window's close to wait for boxes that are up [default: 3]
        #[arg(long, value_name = "SECONDS")]
        grace: Option<f64>,
        /// By this long after its close, a window has a result of what could be read [default: 60, or half a window if that is less]
        #[arg(long, value_name = "SECONDS")]
        deadline: Option<f64>,
        /// [default: csv]
        #[arg(long, value_enum)]
        format: Option<FormatArg>,
        /// A higher one goes first, and among equals the schedule that was made first [default: 0]
        #[arg(long, value_name = "N", allow_negative_numbers = true)]
        priority: Option<i32>,
        /// Run less often than once a window, each time over all the windows since [default: the tables' window]
        #[arg(long, value_name = "SECONDS")]
        every: Option<u32>,
        /// Have each job read this much further back. SQL that is not proved to stay in its window needs it, if only as 0
        #[arg(long, value_name = "SECONDS")]
        lookback: Option<u32>,
        /// Have each job read this far beyond its window's close. Its result is final once those windows are whole too
        #[arg(long, value_name = "SECONDS")]
        lookahead: Option<u32>,
        /// What lies ahead are forecasts, such as the weather's. They are read as they are, and later ones run no window again
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        forecasts: Option<bool>,
        /// Your word to alerts that the SQL gives NULL or a short count where this input lacks too much. Repeat it for each, or give '' for none. New SQL drops it
        #[arg(long, value_name = "INPUT")]
        handles_gaps: Option<Vec<String>>,
        /// Delete each result this long after its window's close, for good. 0 keeps them for ever [default: 0]
        #[arg(long, value_name = "SECONDS")]
        keep: Option<u64>,
        #[command(flatten)]
        alert: Box<super::warning::AlertArgs>,
    },
    /// Run past windows again, with the present SQL and lookup tables
    Backfill {
        #[command(flatten)]
        schedule: ScheduleArg,
        /// The first window
        #[arg(long, value_name = "W")]
        from: Window,
        /// Stop before this window [default: the one that is open]
        #[arg(long, value_name = "W")]
        to: Option<Window>,
        /// Replace results even if their table was made again, and may have fewer rows than they read
        #[arg(long)]
        accept_fewer_rows: bool,
    },
    /// Say that a fall in counts is no loss, as when meters were taken away. Missing shares then start afresh
    AcceptCounts {
        #[command(flatten)]
        schedule: ScheduleArg,
        /// The first window whose counts are normal
        #[arg(long, value_name = "W")]
        from: Window,
    },
    /// Keep a copy of the results in a folder, S3 or PostgreSQL, or post each to a webhook
    Follow(crate::follow::Args),
    /// Print every schedule, as JSON, in the order in which they go
    List(ClusterArg),
    /// Stop running a schedule, and cancel its running jobs and backfills. Its results stay
    Remove(ScheduleArg),
    /// Write the newest figures in reach, as CSV. They are not committed, and need no leader
    Live {
        #[command(flatten)]
        schedule: ScheduleArg,
        /// [default: the newest that has rows]
        #[arg(long, value_name = "W")]
        window: Option<Window>,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Ask this box, for what it can reach [default: one that has the log, or else any]
        #[arg(long, value_name = "NODE")]
        node: Option<String>,
        /// Accept only figures other than these
        #[arg(long, value_name = "LIVE_ID")]
        after: Option<String>,
        /// Wait this long for figures, if there are none yet
        #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
        wait: Duration,
    },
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
        /// Accept only a result that is newer than this job's
        #[arg(long, value_name = "JOB_ID")]
        after: Option<String>,
        /// Wait this long for a result, if there is none yet
        #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
        wait: Duration,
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
        Command::Set {
            schedule: ScheduleArg { cluster, name },
            sql,
            key,
            count,
            expected,
            from,
            grace,
            deadline,
            format,
            priority,
            every,
            lookback,
            lookahead,
            forecasts,
            handles_gaps,
            keep,
            alert,
        } => {
            let request = SetSchedule {
                name,
                sql: read_text(&sql)?,
                format: format.map(Into::into),
                from: from.map(|window| window.to_string()),
                grace_s: grace,
                deadline_s: deadline,
                key_column: key,
                count_column: count,
                expected_column: expected,
                priority,
                every_s: every,
                lookback_s: lookback,
                lookahead_s: lookahead,
                forecasts,
                handles_gaps,
                keep_s: keep,
                alert: alert.options(),
            };
            let client = cluster.client()?;
            let earlier: Vec<Schedule> = client.get("/v1/schedules", &()).await?;
            let set: Schedule = client.post("/v1/schedules", &request).await?;
            let Schedule { name, window_s, from, key_column, .. } = &set;
            print(format_args!("schedule {name} runs every {window_s} s, from window {from} on"))?;
            announce_ranges(&set, &client.get::<Vec<_>>("/v1/tables", &()).await?)?;
            if key_column.is_none() && earlier.iter().any(|it| it.name == *name && it.key_column.is_some()) {
                print(
                    "It no longer gives missing shares by key: that needs output with the --key and --count columns",
                )?;
            }
            set.not_live.iter().try_for_each(|reason| print(format_args!("It stops on an island: {reason}")))?;
            super::warning::announce(&client, &set).await
        }
        Command::Backfill { schedule: ScheduleArg { cluster, name }, from, to, accept_fewer_rows } => {
            let request =
                Backfill { name, from: from.to_string(), to: to.map(|window| window.to_string()), accept_fewer_rows };
            announce_backfill(cluster.client()?.post("/v1/schedule/backfill", &request).await?)
        }
        Command::AcceptCounts { schedule: ScheduleArg { cluster, name }, from } => {
            let request = AcceptCounts { name, from: from.to_string() };
            let AcceptCounts { name, from } = cluster.client()?.post("/v1/schedule/accept-counts", &request).await?;
            print(format_args!("results of {name} from window {from} on are no longer compared with earlier ones"))
        }
        Command::Follow(args) => crate::follow::follow(args).await,
        Command::List(cluster) => {
            let schedules: Vec<Schedule> = cluster.client()?.get("/v1/schedules", &()).await?;
            print_lines(serde_json::to_string_pretty(&schedules)?)
        }
        Command::Remove(ScheduleArg { cluster, name }) => {
            let client = cluster.client()?;
            if client.get::<Vec<Schedule>>("/v1/schedules", &()).await?.iter().all(|it| it.name != name) {
                return Err(bad_input(format!("there is no schedule {name:?}")));
            }
            client.post::<()>("/v1/schedule/remove", &RemoveSchedule { name: name.clone() }).await?;
            print(format_args!("schedule {name} is removed"))
        }
        Command::Live { schedule: ScheduleArg { cluster, name }, window, output, node, after, wait } => {
            super::check_name_fits(&output, OutputFormat::Csv)?;
            let file = WholeFile::create(&output)?;
            let query = LiveQuery { schedule: name, window: window.map(|it| it.to_string()), after, wait_ms: 0 };
            let (headers, csv) = cluster.client()?.live(query, node.as_deref(), wait).await?;
            file.finish_with(&csv)?;
            announce_live(&headers)
        }
        Command::Result {
            schedule: ScheduleArg { cluster, name },
            window,
            output,
            report,
            provisional,
            after,
            wait,
        } => {
            report.check_with(&output)?;
            let (client, window) = (cluster.client()?, window.map(|window| window.to_string()));
            let query = ResultQuery { schedule: name, window, provisional, after, wait_ms: 0, shares: Some(false) };
            let job = client.await_result(query, wait).await?;
            super::check_name_fits(&output, job.format)?;
            let mut fetched = client.fetch(job, &output).await?;
            // The estimate comes after the output, and does not hold back a caller who only waits for a final one.
            if fetched.missing.is_none() && (wait.is_zero() || report.is_wanted()) {
                fetched.missing = Some(client.get("/v1/job/missing", &[("id", &fetched.job.job_id)]).await?);
            }
            report.give(&fetched)
        }
    }
}

fn announce_ranges(
    Schedule { tables, lookback_s, lookahead_s, forecasts, .. }: &Schedule,
    all: &[Table],
) -> Result<()> {
    let edge = |name: &str, sign: char, seconds: u32| match seconds {
        0 => format!("{name}()"),
        _ => format!("{name}() {sign} {seconds} s"),
    };
    let (from, to) = (edge("window_start", '-', *lookback_s), edge("window_end", '+', *lookahead_s));
    tables.iter().try_for_each(|name| match all.iter().any(|it| it.name == *name && it.is_lookup) {
        true => print(format_args!("Each job reads all of {name}")),
        false if *forecasts && all.iter().all(|it| it.name != *name) => {
            print(format_args!("Each job reads {name} from {from} until window_end()"))
        }
        false => print(format_args!("Each job reads {name} from {from} until {to}")),
    })
}

fn announce_live(headers: &HeaderMap) -> Result<()> {
    let said = |name| headers.get(format!("xorcast-{name}")).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let [id, window, as_of, segments, heard_at] = ["live-id", "window", "as-of", "segments", "log-heard-at"].map(said);
    print(format_args!("{id} is not committed. It has window {window} as of {as_of}, from segments {segments}"))?;
    if let Ok(rows @ 1_u64..) = said("conflicting-rows").parse() {
        print(format_args!(
            "It met {rows} conflicting rows, which have the key and version of another, and other values"
        ))?;
    }
    let history = ["history-windows", "history-missing", "history-provisional", "history-last-final"];
    let [windows, missing, provisional, last_final] = history.map(said);
    if !windows.is_empty() {
        let last = if last_final.is_empty() { String::new() } else { format!(". The last final one is {last_final}") };
        print(format_args!(
            "Of the {windows} windows of its history, {missing} are missing and {provisional} are not final{last}"
        ))?;
    }
    if said("island") == "true" {
        print(format_args!("It is from an island, which knows of no withdrawal or new SQL since {heard_at}"))?;
    }
    Ok(())
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn listed(windows: &[String]) -> String {
    match windows {
        [first, .., last] if windows.len() > 100 => format!("{} from {first} to {last}", windows.len()),
        _ => windows.join(" "),
    }
}

fn announce_backfill(
    Backfilled { windows, provisional_windows, expired_windows, short_windows }: Backfilled,
) -> Result<()> {
    let mut expired = format!("these windows have expired, and cannot run again: {}", expired_windows.join(" "));
    if !short_windows.is_empty() {
        expired += &format!(
            "\nthe table of these was made again, and may have fewer rows than their results read. Send the rest, or give --accept-fewer-rows: {}",
            listed(&short_windows)
        );
    }
    if windows.is_empty() {
        let reason = if expired_windows.is_empty() { "no closed window in that range has input" } else { &expired };
        anyhow::bail!("there is nothing to backfill: {reason}");
    }
    print(format_args!("these windows will run again: {}", listed(&windows)))?;
    if !provisional_windows.is_empty() {
        print(format_args!(
            "these lack something, so their new results are provisional: {}",
            listed(&provisional_windows)
        ))?;
    }
    if expired_windows.is_empty() { Ok(()) } else { print_lines(expired) }
}
