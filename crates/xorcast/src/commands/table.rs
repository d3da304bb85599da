//! `xorcast table` and `xorcast ingest`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{
    CreateTable, DeclareLost, DismissRefusals, Feed, SetRetention, StopFeeding, Table, WindowTotals,
};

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
    Windows(TableArg),
    /// List the boxes that feed a table from their spools, each with its last mark and its gaps
    Feeds(TableArg),
    /// Keep a window's input this long after its last file [default: a day]. Results are kept for ever
    Retention {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        seconds: u64,
    },
    /// Let results be final without a box whose readings will never come
    StopFeeding {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        node: String,
    },
    /// Let windows be final with the gaps that a box has now, because those readings will never come
    DeclareLost {
        #[command(flatten)]
        table: TableArg,
        #[arg(long, required_unless_present = "all_nodes")]
        node: Option<String>,
        /// Every box that has a gap, as after a power cut that stopped the collectors
        #[arg(long, conflicts_with = "node")]
        all_nodes: bool,
        /// Only the gaps in this window
        #[arg(long, value_name = "W")]
        window: Option<Window>,
    },
    /// Let a window be final without its refused files
    Dismiss {
        #[command(flatten)]
        table: TableArg,
        #[arg(long, value_name = "W")]
        window: Window,
    },
}

#[derive(Args)]
pub struct TableArg {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long, value_name = "T")]
    table: String,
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
        Command::Feeds(TableArg { cluster, table }) => {
            let feeds: Vec<Feed> = cluster.client()?.get("/v1/feeds", &[("table", table)]).await?;
            feeds.iter().try_for_each(|Feed { node, marked_through, gaps }| {
                let gaps: String = gaps.iter().map(|gap| format!("  gap from {} to {}", gap.from, gap.to)).collect();
                print(format_args!("{node}  {}{gaps}", marked_through.as_deref().unwrap_or("-")))
            })
        }
        Command::Retention { table: TableArg { cluster, table }, seconds } => {
            Ok(cluster.client()?.post("/v1/table/retention", &SetRetention { table, retention_s: seconds }).await?)
        }
        Command::StopFeeding { table: TableArg { cluster, table }, node } => {
            Ok(cluster.client()?.post("/v1/table/stop-feeding", &StopFeeding { table, node }).await?)
        }
        Command::DeclareLost { table: TableArg { cluster, table }, node, all_nodes, window } => {
            let client = cluster.client()?;
            let mut feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", &table)]).await?;
            feeds.retain(|feed| !feed.gaps.is_empty() && (all_nodes || node.as_ref() == Some(&feed.node)));
            ensure!(
                !feeds.is_empty(),
                "no such box has a gap. One shows only once its box delivers later readings, or a WINDOW.end file. \
                 For a box that never will, use `table stop-feeding`"
            );
            for Feed { node, .. } in feeds {
                let request = DeclareLost { table: table.clone(), node, window: window.map(|it| it.to_string()) };
                client.post::<()>("/v1/table/declare-lost", &request).await?;
            }
            Ok(())
        }
        Command::Dismiss { table: TableArg { cluster, table }, window } => {
            let request = DismissRefusals { table, window: window.to_string() };
            Ok(cluster.client()?.post("/v1/table/dismiss", &request).await?)
        }
        Command::Windows(TableArg { cluster, table }) => {
            let windows: Vec<WindowTotals> = cluster.client()?.get("/v1/windows", &[("table", table)]).await?;
            windows.iter().try_for_each(|WindowTotals { window, input, refused_files, missing_boxes }| {
                let mut lacks = if *refused_files > 0 { format!("  {refused_files} refused") } else { String::new() };
                if !missing_boxes.is_empty() {
                    lacks += &format!("  waiting for {}", missing_boxes.join(" "));
                }
                print(format_args!(
                    "{window}  {} files  {} rows  {}{lacks}",
                    input.files,
                    input.rows,
                    bytes(input.bytes)
                ))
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
