//! The commands, each with its arguments.

pub mod audit;
pub mod cluster;
pub mod demo;
pub mod job;
pub mod reference;
mod report;
pub mod run;
pub mod schedule;
pub mod serve;
pub mod sql;
pub mod submit;
pub mod table;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use xorcast_model::Shuffle;
use xorcast_model::engine::OutputFormat;

use self::report::ReportArg;
use crate::client::Client;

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
