//! `xorcast table`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use itertools::Itertools;
use xorcast_model::Window;
use xorcast_node::api::{
    AlterTable, CreateTable, DeclareLost, DismissRefusals, DropTable, Feed, SetRetention, SettledFile, StartFeeding,
    StopFeeding, Table, WindowTotals, Withdraw, WriteOff, WrittenOff,
};

use super::ClusterArg;
use crate::client::Client;
use crate::exit::{bad_input, print, print_lines};
use crate::files::read_text;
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
    /// Print a CREATE TABLE statement that reads these files, and their first rows as it reads them
    Infer {
        #[arg(long, value_name = "T", default_value = "readings")]
        table: String,
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Add columns or a primary key, or change how later files are read
    Alter {
        #[command(flatten)]
        cluster: ClusterArg,
        /// ALTER TABLE t ADD COLUMN name TYPE, ADD PRIMARY KEY (columns), or SET (option = 'value')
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
    /// Keep a window's input this long after its last file or receipt [default: a day]. Results do not expire with it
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
        /// The collector's box. An @NAME needs none
        #[arg(long, required_unless_present = "source")]
        node: Option<String>,
        /// The collector's folder inside the table's, or its @NAME [default: the table's folder itself]
        #[arg(long, value_name = "NAME")]
        source: Option<String>,
    },
    /// Let results be final without a source whose readings will never come, or a folder that is an archive
    StopFeeding {
        #[command(flatten)]
        table: TableArg,
        #[command(flatten)]
        whom: WhomArgs,
    },
    /// Take a wrong file out of later jobs, or strike a lost one off a receipt
    Withdraw {
        #[command(flatten)]
        table: TableArg,
        #[command(flatten)]
        whom: WhomArgs,
        #[arg(long, value_name = "W")]
        window: Window,
        /// Its name, or at least 8 digits of its SHA-256
        #[arg(long, value_name = "NAME")]
        file: String,
        /// Take it out though its copies have been withdrawn, so that none of its rows stay
        #[arg(long)]
        last_copy: bool,
    },
    /// Let closed windows be final with what a source has delivered, because the rest will never come
    DeclareLost {
        #[command(flatten)]
        table: TableArg,
        /// The source's box. An @NAME needs none
        #[arg(long, required_unless_present_any = ["all_nodes", "source"])]
        node: Option<String>,
        /// Every box and @NAME that has a gap, as after a power cut that stopped the collectors
        #[arg(long, conflicts_with = "node")]
        all_nodes: bool,
        #[command(flatten)]
        source: SourceArg,
        /// Only this window
        #[arg(long, value_name = "W")]
        window: Option<Window>,
        /// Only the rows of this withdrawn load of the source: its name, or at least 8 digits of its SHA-256
        #[arg(long, value_name = "NAME", requires = "source", conflicts_with = "all_nodes")]
        file: Option<String>,
    },
    /// Let a window be final without its refused files
    Dismiss {
        #[command(flatten)]
        table: TableArg,
        #[arg(long, value_name = "W")]
        window: Window,
        /// No row has come twice: files in doubt count, and so do those that only an earlier window's receipt names
        #[arg(long)]
        keep_rows: bool,
        /// Only this box's files. Without it, --source or --all-nodes, the files must all be of one source
        #[arg(long)]
        node: Option<String>,
        #[command(flatten)]
        source: SourceArg,
        /// The files of every source
        #[arg(long, conflicts_with_all = ["node", "source"])]
        all_nodes: bool,
        /// Only this file: its name, or at least 8 digits of its SHA-256. With --keep-rows, no receipt need name it
        #[arg(long, value_name = "NAME")]
        file: Option<String>,
    },
    /// Let windows be final without the files that were lost with a segment. Files that can be read stay
    WriteOff {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Its number, as in a result's left_out_segments
        #[arg(long, value_name = "N")]
        segment: u16,
        /// Only this table
        #[arg(long, value_name = "T")]
        table: Option<String>,
        /// Only this window
        #[arg(long, value_name = "W")]
        window: Option<Window>,
        /// Also give up the files that boxes which are down may still have
        #[arg(long)]
        accept_loss: bool,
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
    /// An @NAME, a folder inside the table's, `.` for the table's own, or `.ingest` [default: all the box's sources]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
}

#[derive(Args)]
pub struct WhomArgs {
    /// The source's box. An @NAME needs none
    #[arg(long, required_unless_present = "source")]
    node: Option<String>,
    #[command(flatten)]
    source: SourceArg,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Create { cluster, schema } => {
            let request = CreateTable { statement: read_text(&schema)? };
            let table: Table = cluster.client()?.post("/v1/tables", &request).await?;
            print(format_args!("table {} is ready", table.name))
        }
        Command::Infer { table, files } => {
            let found = files.iter().map(|path| crate::input::scan(path)).collect::<Result<Vec<_>>>()?;
            let files = Vec::from_iter(found.into_iter().flatten().map(|it| (it.path, it.name)));
            print_lines(xorcast_table::infer(&table, &files).map_err(bad_input)?)
        }
        Command::Alter { cluster, sql } => {
            let table: Table = cluster.client()?.post("/v1/table/alter", &AlterTable { statement: sql }).await?;
            print_lines(table.definition)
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
            tables.iter().try_for_each(|table| print_lines(&table.definition))
        }
        Command::Feeds(TableArg { cluster, table }) => {
            let feeds: Vec<Feed> = cluster.client()?.get("/v1/feeds", &[("table", table)]).await?;
            feeds.iter().filter(|it| !it.is_holder).try_for_each(|feed| {
                let standing = if feed.is_undecided {
                    "  not announced"
                } else if feed.is_stopped {
                    "  stopped"
                } else {
                    ""
                };
                print(format_args!("{}  {}{standing}", feed.label(), feed.marked_through.as_deref().unwrap_or("-")))?;
                let by_reason = feed.gaps.iter().into_group_map_by(|it| &it.reason);
                by_reason.into_iter().sorted_by_key(|(reason, gaps)| (&gaps[0].from, *reason)).try_for_each(
                    |(reason, gaps)| {
                        let more = match &gaps[1..] {
                            [] => String::new(),
                            [only] => format!(" (also {})", only.from),
                            others @ [.., last] => format!(" (also {} more, through {})", others.len(), last.from),
                        };
                        print(format_args!("    {}  {reason}{more}", gaps[0].from))
                    },
                )
            })
        }
        Command::Retention { table: TableArg { cluster, table }, seconds } => {
            Ok(cluster.client()?.post("/v1/table/retention", &SetRetention { table, retention_s: seconds }).await?)
        }
        Command::StartFeeding { table: TableArg { cluster, table }, node, source } => {
            Ok(cluster.client()?.post("/v1/table/start-feeding", &StartFeeding { table, node, source }).await?)
        }
        Command::StopFeeding { table: TableArg { cluster, table }, whom: WhomArgs { node, source } } => Ok(cluster
            .client()?
            .post("/v1/table/stop-feeding", &StopFeeding { table, node, source: source.source })
            .await?),
        Command::Withdraw {
            table: TableArg { cluster, table },
            whom: WhomArgs { node, source },
            window,
            file,
            last_copy,
        } => {
            let (client, source, window) = (cluster.client()?, source.source, window.to_string());
            withdraw(&client, Withdraw { table: table.clone(), node, source, window, file, last_copy }).await?;
            super::load::warn_of_gaps(&client, &cluster, &table).await;
            Ok(())
        }
        Command::DeclareLost {
            table: TableArg { cluster, table },
            node,
            all_nodes,
            source: SourceArg { source },
            window,
            file,
        } => {
            let (client, window) = (cluster.client()?, window.map(|it| it.to_string()));
            let mut debtors = BTreeSet::from([(node, source.clone())]);
            if all_nodes {
                let mut feeds: Vec<Feed> = client.get("/v1/feeds", &[("table", &table)]).await?;
                // Whether a folder is a source at all is for a word about that folder.
                feeds.retain(|it| {
                    !it.gaps.is_empty() && !it.is_undecided && source.as_ref().is_none_or(|name| *name == it.source)
                });
                // To excuse the collectors excuses no load.
                feeds.retain(|it| {
                    source.is_some() || !it.is_stopped || it.gaps.iter().all(|gap| gap.withdrawn_load.is_none())
                });
                let debtor = |feed: Feed| match feed.source.starts_with('@') {
                    true => (None, Some(feed.source)),
                    false => (Some(feed.node), source.clone()),
                };
                debtors = feeds.into_iter().map(debtor).collect();
                ensure!(!debtors.is_empty(), "no closed window waits for such a source");
            }
            for (node, source) in debtors {
                let request =
                    DeclareLost { table: table.clone(), node, source, window: window.clone(), file: file.clone() };
                client.post::<()>("/v1/table/declare-lost", &request).await?;
            }
            Ok(())
        }
        Command::Dismiss {
            table: TableArg { cluster, table },
            window,
            keep_rows,
            node,
            source: SourceArg { source },
            all_nodes,
            file,
        } => {
            let request =
                DismissRefusals { table, window: window.to_string(), keep_rows, node, source, all_nodes, file };
            dismiss(&cluster.client()?, request).await
        }
        Command::WriteOff { cluster, segment, table, window, accept_loss } => {
            let request =
                WriteOff { segment, window: window.map(|it| it.to_string()), accept_loss, ..Default::default() };
            write_off(&cluster.client()?, table, request).await
        }
        Command::Windows { table: TableArg { cluster, table }, limit } => {
            let query = [("table", table), ("limit", limit.to_string())];
            let windows: Vec<WindowTotals> = cluster.client()?.get("/v1/windows", &query).await?;
            if windows.len() == usize::from(limit) {
                eprintln!("xorcast: these are the newest {} windows: see --limit", windows.len());
            }
            windows.iter().try_for_each(|WindowTotals { window, input, refused_files, missing_boxes, .. }| {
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

async fn write_off(client: &Client, table: Option<String>, request: WriteOff) -> Result<()> {
    let all: Vec<Table> = client.get("/v1/tables", &()).await?;
    let with_windows = || all.into_iter().filter(|it| !it.is_lookup).map(|it| it.name).collect();
    let mut out_of_reach = 0;
    for table in table.map_or_else(with_windows, |name| vec![name]) {
        let (mut request, mut files, mut rows, mut windows) = (WriteOff { table, ..request.clone() }, 0, 0, 0);
        loop {
            let part: WrittenOff = client.post("/v1/table/write-off", &request).await?;
            (files, rows, windows) = (files + part.files, rows + part.rows, windows + part.windows.len());
            out_of_reach += part.files_out_of_reach;
            if part.results > 0 {
                eprintln!("xorcast: wrote off {} lost outputs and volumes of old results", part.results);
            }
            request.before = part.continue_before;
            if request.before.is_none() {
                break;
            }
        }
        print(format_args!("{}: wrote off {files} files with {rows} rows, in {windows} windows", request.table))?;
        // A hedged copy may have a later position than the one that was answered. This has no window, and ends their turn.
        let last = WriteOff { window: None, before: Some("0001-01-01T00:00Z".into()), accept_loss: false, ..request };
        client.post::<WrittenOff>("/v1/table/write-off", &last).await?;
    }
    ensure!(
        out_of_reach == 0,
        "{out_of_reach} files cannot be read now, and were kept, since boxes that are down may have them. If those disks \
         are gone for good, add --accept-loss"
    );
    Ok(())
}

/// Names every file, since the operator may have known of only one.
async fn dismiss(client: &Client, request: DismissRefusals) -> Result<()> {
    let files: Option<Vec<SettledFile>> = client.post("/v1/table/dismiss?list=true", &request).await?;
    for SettledFile { source, name, sha256, is_kept, .. } in files.into_iter().flatten() {
        let verb = if is_kept { "kept the rows of" } else { "gave up" };
        eprintln!("xorcast: {verb} {name:?} ({sha256:.16}) from {source}");
    }
    Ok(())
}

async fn withdraw(client: &Client, request: Withdraw) -> Result<()> {
    let files: Option<Vec<SettledFile>> = client.post("/v1/table/withdraw?list=true", &request).await?;
    for SettledFile { source, name, sha256, rows, .. } in files.into_iter().flatten() {
        eprintln!("xorcast: withdrew {name:?} ({sha256:.16}) from {source}, with {rows} rows");
    }
    Ok(())
}
