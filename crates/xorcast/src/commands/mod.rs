//! The commands, each with its arguments.

pub mod audit;
pub mod cluster;
pub mod demo;
pub mod job;
pub mod reference;
pub mod run;
pub mod schedule;
pub mod serve;
pub mod submit;
pub mod table;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, ValueEnum};
use xorcast_model::Shuffle;
use xorcast_model::engine::OutputFormat;

use crate::client::{Client, Report};
use crate::files::{WholeFile, write_json};

#[derive(Args)]
pub struct ClusterArg {
    /// The cluster's folder
    #[arg(long = "cluster", value_name = "D")]
    pub dir: PathBuf,
}

impl ClusterArg {
    pub fn client(&self) -> Result<Client> {
        Client::open(&self.dir)
    }
}

#[derive(Args)]
pub struct OutputArgs {
    /// Where to write the result, whole or not at all
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
    /// [default: parquet if FILE ends in .parquet, otherwise csv]
    #[arg(long)]
    format: Option<FormatArg>,
}

impl OutputArgs {
    pub fn format(&self) -> OutputFormat {
        match self.format {
            Some(format) => format.into(),
            None if self.output.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet")) => {
                OutputFormat::Parquet
            }
            None => OutputFormat::Csv,
        }
    }
}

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

    pub fn write(&self, report: &Report) -> Result<()> {
        self.report.iter().try_for_each(|path| write_json(path, report))
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum FormatArg {
    Csv,
    Parquet,
}

impl From<FormatArg> for OutputFormat {
    fn from(format: FormatArg) -> Self {
        match format {
            FormatArg::Csv => Self::Csv,
            FormatArg::Parquet => Self::Parquet,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum ShuffleArg {
    #[default]
    Coded,
    /// The same placement, without XOR
    Plain,
}

impl From<ShuffleArg> for Shuffle {
    fn from(shuffle: ShuffleArg) -> Self {
        match shuffle {
            ShuffleArg::Coded => Self::Coded,
            ShuffleArg::Plain => Self::Plain,
        }
    }
}

pub fn now_unix_ms() -> i64 {
    chrono::Utc::now().timestamp_millis()
}
