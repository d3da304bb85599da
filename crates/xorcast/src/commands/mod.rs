//! The commands, each with its arguments.

pub mod audit;
pub mod cluster;
pub mod demo;
mod earlier_results;
pub mod export;
pub mod ingest;
pub mod job;
pub mod load;
pub mod reference;
mod report;
pub mod run;
pub mod schedule;
pub mod serve;
pub mod sql;
pub mod submit;
pub mod table;
pub mod warning;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, ValueEnum};
use xorcast_model::Shuffle;
use xorcast_model::engine::OutputFormat;

use self::report::ReportArg;
use crate::client::Client;
use crate::exit::bad_file;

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
        self.format.map(Into::into).or(format_by_name(&self.output)).unwrap_or_default()
    }
}

fn format_by_name(file: &Path) -> Option<OutputFormat> {
    FormatArg::from_str(file.extension()?.to_str()?, true).ok().map(Into::into)
}

/// A stored output is never converted, so it must not be given the other format's name.
fn check_name_fits(file: &Path, format: OutputFormat) -> Result<()> {
    if format_by_name(file).is_some_and(|named| named != format) {
        let format = if format == OutputFormat::Csv { "CSV" } else { "Parquet" };
        return Err(bad_file(file)(format!("the output is {format}: give the file another name")));
    }
    Ok(())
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
