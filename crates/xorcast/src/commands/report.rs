//! What every command that fetches a result says about it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use xorcast_node::api::Missing;

use crate::client::Report;
use crate::exit::print;
use crate::files::{WholeFile, write_json};
use crate::progress::bytes;

const KEYS_NAMED_MAX: usize = 10;

#[derive(Args)]
pub struct ReportArg {
    /// Where to write a report, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl ReportArg {
    /// Fails before any work is done if the output or the report could not be written.
    pub fn check_with(&self, output: &Path) -> Result<()> {
        self.report.as_deref().into_iter().chain([output]).try_for_each(WholeFile::check)
    }

    pub fn is_wanted(&self) -> bool {
        self.report.is_some()
    }

    /// Writes the report, if one was asked for, and prints its gist.
    pub fn give(&self, report: &Report) -> Result<()> {
        self.report.iter().try_for_each(|path| write_json(path, report))?;
        announce(report)
    }
}

fn announce(Report { job, output_sha256, missing }: &Report) -> Result<()> {
    let (size, copies) = (bytes(job.output_bytes.unwrap_or(0)), job.output_copies.len());
    print(format_args!("job {:?} is committed: {size} on {copies} boxes, SHA-256 {output_sha256}", job.job_id))?;
    if job.provisional {
        let label = if job.missing_boxes.is_empty() { "" } else { " Missing boxes: " };
        print(format_args!("The result is PROVISIONAL.{label}{}", job.missing_boxes.join(" ")))?;
    }
    for source in job.missing_sources.iter().take(KEYS_NAMED_MAX) {
        print(format_args!(
            "  {} {} for window {} of table {}",
            source.label(),
            source.reason,
            source.window,
            source.table
        ))?;
    }
    for file in job.left_out_files.iter().take(KEYS_NAMED_MAX) {
        print(format_args!("  {:?} of {} could not be read in time", file.name, file.node))?;
    }
    if job.provisional && job.conflicting_rows > 0 {
        print(format_args!("  {}", xorcast_node::describe_conflicts(job.conflicting_rows)))?;
    }
    for table in &job.unconfirmed_tables {
        print(format_args!(
            "  Table {table} was unconfirmed after a restore or a recovery: run `xorcast confirm --table {table}`"
        ))?;
    }
    for doubt in &job.doubts {
        print(format_args!("  It may lack rows: {doubt}"))?;
    }
    for table in &job.tables_without_sources {
        print(format_args!("  Table {table} has no source, so no receipt vouches for it"))?;
    }
    for it in &job.incomplete_results {
        for (windows, what) in [(&it.missing_windows, "no"), (&it.provisional_windows, "a provisional")] {
            for window in windows.iter().rev().take(KEYS_NAMED_MAX) {
                print(format_args!("  {} had {what} result for window {window}", it.table))?;
            }
        }
    }
    for window in &job.expired_windows {
        print(format_args!("  Input of window {window} had expired"))?;
    }
    if job.withdrawn_input {
        print(format_args!("It is WRONG: it holds rows of a file that has been withdrawn since"))?;
    } else if job.revised_input {
        print(format_args!("It is out of date: a result that it read has been revised since"))?;
    } else if job.outdated && job.later_rows == Some(0) {
        print(format_args!("It is out of date: its input has changed, or awaits `xorcast confirm`"))?;
    }
    match job.later_rows {
        Some(0) => {}
        Some(rows) => print(format_args!("It lacks {rows} rows that were acknowledged after it was pinned"))?,
        None => print(format_args!("It may lack later rows, which cannot be counted since a forced recovery"))?,
    }
    if let Some(rows @ 1..) = job.set_aside_rows {
        print(format_args!(
            "{rows} rows of its files were set aside, for a value that cannot be read or an implausible time"
        ))?;
    }
    for file in &job.refused_files {
        print(format_args!("{} refused {:?}: {}", file.node, file.name, file.reason))?;
    }
    missing.iter().try_for_each(print_shares)?;
    let is_short =
        |it: &Missing| it.missing_share != Some(0.0) || it.keys.iter().any(|key| key.missing_share != Some(0.0));
    match (&job.schedule, job.windows.last()) {
        (Some(name), Some(window)) if !job.provisional && missing.iter().any(is_short) => print(format_args!(
            "If meters were taken away or moved, say so: xorcast schedule accept-counts --name {name} --from {window}"
        )),
        _ => Ok(()),
    }
}

fn percent(share: Option<f64>) -> String {
    match share {
        None => "an unknown share".to_owned(),
        Some(share) if share > 0.0 && share < 0.001 => "under 0.1%".to_owned(),
        Some(share) => format!("{:.1}%", share * 100.0),
    }
}

fn print_shares(Missing { missing_share, key_column, keys }: &Missing) -> Result<()> {
    print(format_args!("Probably missing: {} of all rows", percent(*missing_share)))?;
    let mut short: Vec<_> = keys.iter().filter(|it| it.missing_share.is_none_or(|it| it > 0.0)).collect();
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
