//! `xorcast table` and `xorcast ingest`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{CreateTable, Table, WindowTotals};

use super::ClusterArg;
use crate::exit::print;
use crate::files::{name_of, read_text};
use crate::input::InputFile;
use crate::progress::bytes;

#[derive(Subcommand)]
pub enum Command {
    /// Create a table. The same definition again changes nothing
    Create {
        #[command(flatten)]
        cluster: ClusterArg,
        /// One CREATE TABLE statement
        #[arg(long, value_name = "FILE")]
        schema: PathBuf,
    },
    /// Print every table's definition
    List(ClusterArg),
    /// List a table's windows, newest first
    Windows {
        #[command(flatten)]
        cluster: ClusterArg,
        #[arg(long, value_name = "T")]
        table: String,
    },
}

#[derive(Args)]
pub struct IngestArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The box that receives the files
    #[arg(long)]
    node: String,
    #[arg(long, value_name = "T")]
    table: String,
    /// The window's start, such as 2027-01-05T10:15Z. A lookup table needs none: the files are its new version
    #[arg(long, value_name = "W")]
    window: Option<Window>,
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Create { cluster, schema } => {
            let request = CreateTable { statement: read_text(&schema)? };
            let table: Table = cluster.client()?.post("/v1/tables", &request).await?;
            print(format_args!("table {} is ready", table.name))
        }
        Command::List(cluster) => {
            let tables: Vec<Table> = cluster.client()?.get("/v1/tables", &()).await?;
            tables.iter().try_for_each(|table| print(&table.definition))
        }
        Command::Windows { cluster, table } => {
            let windows: Vec<WindowTotals> = cluster.client()?.get("/v1/windows", &[("table", table)]).await?;
            windows.iter().try_for_each(|WindowTotals { window, input, .. }| {
                print(format_args!("{window}  {} files  {} rows  {}", input.files, input.rows, bytes(input.bytes)))
            })
        }
    }
}

pub async fn ingest(args: IngestArgs) -> Result<()> {
    let files = args.files.iter().map(|path| InputFile::new(None, path, name_of(path))).collect::<Result<Vec<_>>>()?;
    for file in args.cluster.client()?.ingest(&args.node, &args.table, args.window, &files).await? {
        let verdict = if file.is_new { "acknowledged" } else { "acknowledged before" };
        print(format_args!("{}: {} rows {verdict}", file.name, file.rows))?;
    }
    Ok(())
}
