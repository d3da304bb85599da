//! `xorcast audit`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Subcommand;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_model::engine::OutputFormat;
use xorcast_node::api::{AuditEntry, Job, JobInput};

use super::ClusterArg;
use crate::client::Client;
use crate::exit::{bad_file, print, print_lines};
use crate::files::{WholeFile, sha256_of, temporary_folder, write_json};
use crate::progress::Step;
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs};

const PARTS_AT_ONCE_MAX: usize = 8;

#[derive(Subcommand)]
pub enum Command {
    /// Show who submitted or changed what, newest first
    Log {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, default_value_t = 50)]
        limit: usize,
        #[arg(long)]
        json: bool,
    },
    /// Write a job's pinned input, and print the `xorcast reference` command that reproduces its output
    Export {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        job_id: String,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
    },
    /// Check a job's output against the reference run on its pinned input, under TMPDIR
    Verify {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        job_id: String,
        /// Past this much memory, the reference run spills
        #[arg(long, value_name = "MIB", default_value_t = REFERENCE_MEMORY_MIB)]
        memory_mib: usize,
    },
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Log { cluster, limit, json } => {
            let entries = read_log(&cluster.client()?, limit).await?;
            if json {
                print_lines(serde_json::to_string_pretty(&entries)?)
            } else {
                entries.iter().try_for_each(print_entry)
            }
        }
        Command::Export { cluster, job_id, to } => {
            let (job, input) = export(&cluster.client()?, &job_id, &to).await?;
            for note in other_release(&input).into_iter().chain(other_zone_rules(&input)) {
                eprintln!("note: {note}");
            }
            let (task, is_ours) = (task_args(Path::new(""), &input), other_release(&input).is_none());
            let tables = task.schema.iter().zip(&task.input);
            let tables =
                tables.map(|(schema, input)| format!(" --schema {} --input {}", schema.display(), input.display()));
            let (tables, now) = (tables.collect::<String>(), time(input.now_unix_ms).format("%FT%T%.3fZ"));
            let ending = if job.format == OutputFormat::Parquet { "parquet" } else { "csv" };
            // Earlier releases, which may have to check the job, know neither the functions nor the options.
            let window = input
                .window_start
                .zip(input.window_end)
                .filter(|_| job.sql.to_lowercase().contains("window_") && is_ours);
            let window = window.map(|(start, end)| format!(" --window {start} --window-end {end}")).unwrap_or_default();
            print(format_args!("xorcast reference{tables} --sql job.sql --now {now}{window} --output output.{ending}"))
        }
        Command::Verify { cluster, job_id, memory_mib } => {
            let (client, dir) = (cluster.client()?, temporary_folder()?);
            let (job, input) = export(&client, &job_id, dir.path()).await?;
            let note = other_zone_rules(&input).map(|note| format!("; {note}")).unwrap_or_default();
            let task = Task::read(&task_args(dir.path(), &input), job.format).await?;
            let output = dir.path().join("output");
            let committed = client.fetch(job, &output).await?.output_sha256;
            Task { now_unix_ms: input.now_unix_ms, ..task }.reference(&output, memory_mib).await?;
            match sha256_of(&output)? {
                same if same == committed => {
                    print(format_args!("job {job_id:?} matches the reference run: SHA-256 {same}{note}"))
                }
                other => match other_release(&input) {
                    Some(advice) => bail!("job {job_id:?} cannot be verified by this program: {advice}{note}"),
                    None => bail!("job {job_id:?} has SHA-256 {committed}, but the reference run gives {other}{note}"),
                },
            }
        }
    }
}

/// A release may change an answer, or how it is written.
fn other_release(input: &JobInput) -> Option<String> {
    let theirs = match (input.release.as_deref(), &input.time_zone_rules) {
        (Some(env!("CARGO_PKG_VERSION")), _) => return None,
        (Some(release), _) => release,
        (None, Some(_)) => "0.4.0",
        (None, None) => "0.3.0",
    };
    Some(format!(
        "the job ran under release {theirs}, which may give other bytes. Check it with that release's \
         `xorcast reference`, on what `xorcast audit export` writes"
    ))
}

/// Other rules can give other local times for the same input.
fn other_zone_rules(input: &JobInput) -> Option<String> {
    let ours = xorcast_query::engine().zone_rules()?;
    match input.time_zone_rules.as_deref() {
        Some(theirs) if theirs == ours => None,
        Some(theirs) => Some(format!("the job followed the time-zone rules {theirs}, but this program has {ours}")),
        None => Some(format!("the job ran before 0.4.0, under older time-zone rules than this program's {ours}")),
    }
}

async fn read_log(client: &Client, limit: usize) -> Result<Vec<AuditEntry>> {
    let mut entries = Vec::<AuditEntry>::new();
    loop {
        let before = entries.last().map_or(u64::MAX, |entry| entry.position);
        let query = [("before", before), ("limit", (limit - entries.len()) as u64)];
        match client.get::<Vec<AuditEntry>>("/v1/audit", &query).await? {
            page if page.is_empty() => return Ok(entries),
            page => entries.extend(page),
        }
    }
}

fn print_entry(AuditEntry { unix_ms, who, what, .. }: &AuditEntry) -> Result<()> {
    print(format_args!("{}  {:<12} {what}", time(*unix_ms).format("%FT%TZ"), who.escape_debug().to_string()))
}

fn time(unix_ms: i64) -> chrono::DateTime<chrono::Utc> {
    chrono::DateTime::from_timestamp_millis(unix_ms).unwrap_or_default()
}

/// `job.sql` is written last, so an export that was cut short cannot be run.
async fn export(client: &Client, id: &str, dir: &Path) -> Result<(Job, JobInput)> {
    let job: Job = client.get("/v1/job", &[("id", id)]).await?;
    if fs::create_dir_all(dir).and_then(|()| fs::read_dir(dir)).map_err(bad_file(dir))?.next().is_some() {
        return Err(bad_file(dir)("the folder is not empty"));
    }
    let input: JobInput = client.get("/v1/job/input", &[("id", id)]).await?;
    let (task, step) = (task_args(dir, &input), Step::begin("Export"));
    for ((table, schema), folder) in input.tables.iter().zip(&task.schema).zip(&task.input) {
        fs::create_dir_all(folder).map_err(bad_file(folder))?;
        WholeFile::create(schema)?.finish_with(table.definition.as_bytes())?;
        let download = async |part: usize| {
            let query = [("id", id.to_owned()), ("table", table.name.clone()), ("part", part.to_string())];
            let file = client.download("/v1/job/input/part", &query).await?;
            step.show_share(part as u64, table.parts as u64);
            WholeFile::create(&folder.join(format!("{part:05}.parquet")))?.finish_with(&file)
        };
        stream::iter(0..table.parts).map(download).buffer_unordered(PARTS_AT_ONCE_MAX).try_collect::<()>().await?;
    }
    write_json(&dir.join("job.json"), &job)?;
    write_json(&dir.join("input.json"), &input)?;
    WholeFile::create(&task.sql)?.finish_with(job.sql.as_bytes())?;
    step.end();
    Ok((job, input))
}

/// A table's name has only letters, digits, `_` and `-`, perhaps after `results.`.
fn task_args(dir: &Path, input: &JobInput) -> TaskArgs {
    let paths =
        |ending| input.tables.iter().map(|it| dir.join("tables").join(format!("{}{ending}", it.name))).collect();
    let [window, window_end] = [&input.window_start, &input.window_end].map(|it| it.as_ref()?.parse().ok());
    TaskArgs {
        input: paths(""),
        schema: paths(".sql"),
        sql: dir.join("job.sql"),
        window,
        window_end,
        provisional: true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_of_another_release_is_sent_to_that_release() {
        let advice = |rules: Option<&str>, release: Option<&str>| {
            let (time_zone_rules, release) = (rules.map(Into::into), release.map(Into::into));
            other_release(&JobInput {
                now_unix_ms: 0,
                window_start: None,
                window_end: None,
                time_zone_rules,
                release,
                tables: Vec::new(),
            })
        };
        assert!(advice(None, None).unwrap().contains("release 0.3.0"));
        assert!(advice(Some("2026f"), None).unwrap().contains("release 0.4.0"));
        assert_eq!(advice(Some("2026f"), Some(env!("CARGO_PKG_VERSION"))), None);
    }
}
