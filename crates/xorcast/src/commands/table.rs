//! `xorcast table` and `xorcast ingest`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use xorcast_model::Window;
use xorcast_node::api::{
    AlterTable, CreateTable, DeclareLost, DismissRefusals, DropTable, Feed, SendReceipt, SetRetention, StartFeeding,
    StopFeeding, Table, WindowTotals, Withdraw,
};
use xorcast_node::{Digests, Receipt, unread_columns_advice};

use super::ClusterArg;
use crate::exit::{bad_file, bad_input, print};
use crate::files::{name_of, read_text};
use crate::input::{InputFile, check_names_differ, note_twins};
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
    /// Add columns. They are NULL in earlier rows, and in files that lack them
    Alter {
        #[command(flatten)]
        cluster: ClusterArg,
        /// ALTER TABLE t ADD COLUMN name TYPE
        #[arg(long, value_name = "STATEMENT")]
        sql: String,
    },
    /// Drop a table with all its input, for good. Results are kept
    Drop(TableArg),
    /// Print every table's definition
    List(ClusterArg),
    /// List a table's windows, newest first
    Windows {
        #[command(flatten)]
        table: TableArg,
        /// How many, from the newest. 1,000 at most
        #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
    },
    /// List a table's sources, each with its last receipt and the closed windows that still wait for it
    Feeds(TableArg),
    /// Keep a window's input this long after its last file or receipt [default: a day]. Results are kept for ever
    Retention {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        seconds: u64,
    },
    /// Have results wait for a new collector, even while its box is down
    StartFeeding {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        node: String,
        /// The collector's folder inside the table's [default: the table's folder itself]
        #[arg(long)]
        source: Option<String>,
    },
    /// Let results be final without a source whose readings will never come
    StopFeeding {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        node: String,
        #[command(flatten)]
        source: SourceArg,
    },
    /// Take a wrong file out of later jobs, or strike a lost one off a receipt
    Withdraw {
        #[command(flatten)]
        table: TableArg,
        #[arg(long)]
        node: String,
        /// Makes no difference, since the same bytes on one box are one file
        #[arg(long, value_name = "NAME", hide = true)]
        source: Option<String>,
        #[arg(long, value_name = "W")]
        window: Window,
        /// Its name, or at least 8 digits of its SHA-256
        #[arg(long, value_name = "NAME")]
        file: String,
    },
    /// Let closed windows be final with what a source has delivered, because the rest will never come
    DeclareLost {
        #[command(flatten)]
        table: TableArg,
        #[arg(long, required_unless_present = "all_nodes")]
        node: Option<String>,
        /// Every box that has a gap, as after a power cut that stopped the collectors
        #[arg(long, conflicts_with = "node")]
        all_nodes: bool,
        #[command(flatten)]
        source: SourceArg,
        /// Only this window
        #[arg(long, value_name = "W")]
        window: Option<Window>,
    },
    /// Let a window be final without its refused files
    Dismiss {
        #[command(flatten)]
        table: TableArg,
        #[arg(long, value_name = "W")]
        window: Window,
        /// No row has come twice: rows of those files that count stay, and so do equal files of two boxes
        #[arg(long)]
        keep_rows: bool,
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
pub struct SourceArg {
    /// A folder inside the table's, `.` for the table's own, or `.ingest` [default: all the box's sources]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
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
    /// Vouch for the window: the output of `sha256sum` for all this box's files of it, or the line `none`
    #[arg(long, value_name = "FILE", requires = "window")]
    receipt: Option<PathBuf>,
    #[arg(required_unless_present = "receipt", value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Create { cluster, schema } => {
            let request = CreateTable { statement: read_text(&schema)? };
            let table: Table = cluster.client()?.post("/v1/tables", &request).await?;
            print(format_args!("table {} is ready", table.name))
        }
        Command::Alter { cluster, sql } => {
            let table: Table = cluster.client()?.post("/v1/table/alter", &AlterTable { statement: sql }).await?;
            print(table.definition)
        }
        Command::Drop(TableArg { cluster, table }) => {
            let client = cluster.client()?;
            let tables: Vec<Table> = client.get("/v1/tables", &()).await?;
            let named = |name: &str| tables.iter().find(|it| it.name == name);
            let found = named(&table).or(named(&table.to_lowercase()));
            let Table { name, created_at, .. } =
                found.ok_or_else(|| bad_input(format!("there is no table {table:?}")))?;
            client
                .post::<()>("/v1/table/drop", &DropTable { table: name.clone(), created_at: Some(*created_at) })
                .await?;
            print(format_args!("table {name} is dropped"))
        }
        Command::List(cluster) => {
            let tables: Vec<Table> = cluster.client()?.get("/v1/tables", &()).await?;
            tables.iter().try_for_each(|table| print(&table.definition))
        }
        Command::Feeds(TableArg { cluster, table }) => {
            let feeds: Vec<Feed> = cluster.client()?.get("/v1/feeds", &[("table", table)]).await?;
            feeds.iter().try_for_each(|feed| {
                print(format_args!("{}  {}", feed.label(), feed.marked_through.as_deref().unwrap_or("-")))?;
                feed.gaps.iter().try_for_each(|gap| print(format_args!("    {}  {}", gap.from, gap.reason)))
            })
        }
        Command::Retention { table: TableArg { cluster, table }, seconds } => {
            Ok(cluster.client()?.post("/v1/table/retention", &SetRetention { table, retention_s: seconds }).await?)
        }
        Command::StartFeeding { table: TableArg { cluster, table }, node, source } => {
            Ok(cluster.client()?.post("/v1/table/start-feeding", &StartFeeding { table, node, source }).await?)
        }
        Command::StopFeeding { table: TableArg { cluster, table }, node, source: SourceArg { source } } => {
            Ok(cluster.client()?.post("/v1/table/stop-feeding", &StopFeeding { table, node, source }).await?)
        }
        Command::Withdraw { table: TableArg { cluster, table }, node, window, file, .. } => {
            let request = Withdraw { table, node, window: window.to_string(), file };
            Ok(cluster.client()?.post("/v1/table/withdraw", &request).await?)
        }
        Command::DeclareLost {
            table: TableArg { cluster, table }, node, source: SourceArg { source }, window, ..
        } => {
            let (client, window) = (cluster.client()?, window.map(|it| it.to_string()));
            let mut nodes = BTreeSet::from_iter(node);
            if nodes.is_empty() {
                let feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", &table)]).await?;
                let is_meant = |feed: &Feed| source.as_ref().is_none_or(|source| *source == feed.source);
                nodes.extend(feeds.into_iter().filter(|it| is_meant(it) && !it.gaps.is_empty()).map(|it| it.node));
                ensure!(!nodes.is_empty(), "no closed window waits for such a source");
            }
            for node in nodes {
                let request =
                    DeclareLost { table: table.clone(), node, source: source.clone(), window: window.clone() };
                client.post::<()>("/v1/table/declare-lost", &request).await?;
            }
            Ok(())
        }
        Command::Dismiss { table: TableArg { cluster, table }, window, keep_rows } => {
            let request = DismissRefusals { table, window: window.to_string(), keep_rows };
            Ok(cluster.client()?.post("/v1/table/dismiss", &request).await?)
        }
        Command::Windows { table: TableArg { cluster, table }, limit } => {
            let query = [("table", table), ("limit", limit.to_string())];
            let windows: Vec<WindowTotals> = cluster.client()?.get("/v1/windows", &query).await?;
            if windows.len() == usize::from(limit) {
                eprintln!("xorcast: these are the newest {} windows: see --limit", windows.len());
            }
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
    let mut files =
        args.files.iter().map(|path| InputFile::new(None, path, name_of(path))).collect::<Result<Vec<_>>>()?;
    check_names_differ(&files)?;
    note_twins(&files)?;
    let (client, receipt) = (args.cluster.client()?, args.receipt.as_deref().map(read_receipt).transpose()?);
    let written_unix_ms = args.receipt.as_deref().and_then(modified_unix_ms);
    let named = receipt.as_deref().map(Receipt::parse).transpose()?.map(|receipt| receipt.0).unwrap_or_default();
    for file in &mut files {
        let digest = || std::fs::File::open(&file.path).and_then(Digests::of).map_err(bad_file(&file.path));
        let own = (!named.is_empty()).then(digest).transpose()?;
        file.is_whole = own.is_some_and(|own| named.iter().any(|(sha256, _)| *sha256 == own.sha256));
    }
    if !files.is_empty() {
        for file in client.ingest(&args.node, &args.table, args.window, &files).await? {
            let verdict = if file.is_new { "acknowledged" } else { "acknowledged before" };
            let twin = file.same_as.map(|name| format!(". It has the same bytes as {name}, and both count"));
            print(format_args!("{}: {} rows {verdict}{}", file.name, file.rows, twin.unwrap_or_default()))?;
            if !file.unread_columns.is_empty() {
                eprintln!("warning: {}: {}", file.name, unread_columns_advice(&file.unread_columns));
            }
            if let Some(warning) = file.doubtful_titles {
                eprintln!("warning: {}: {warning}", file.name);
            }
        }
    }
    if let Some((text, window)) = receipt.zip(args.window) {
        let request =
            SendReceipt { table: args.table, window: window.to_string(), text, written_unix_ms, ..Default::default() };
        client.send_receipt(&args.node, request).await?;
        print(format_args!("the receipt for {window} is acknowledged"))?;
    }
    Ok(())
}

fn modified_unix_ms(path: &Path) -> Option<i64> {
    Some(chrono::DateTime::<chrono::Utc>::from(path.metadata().ok()?.modified().ok()?).timestamp_millis())
}

/// A bad receipt is refused before any file is sent.
fn read_receipt(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    Receipt::parse(&text).map_err(bad_file(path))?;
    Ok(text)
}
