//! `xorcast load`.

use std::cell::Cell;
use std::cmp::Reverse;
use std::path::PathBuf;

use anyhow::Result;
use itertools::Itertools;
use xorcast_model::Window;
use xorcast_node::api::{LoadSpan, Values};

use super::ClusterArg;
use super::ingest::warn_about;
use crate::client::Client;
use crate::exit::{bad_input, print};
use crate::input::{InputFile, scan};
use crate::progress::{Step, bytes};

const GAPS_NAMED_MAX: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long, value_name = "T")]
    table: String,
    /// What `table withdraw --source` calls it. The same bytes from one source count once [default: @load]
    #[arg(long, value_name = "@NAME")]
    source: Option<String>,
    /// With --to, says that the table lacks no rows from this time on, once these files are in. Empty windows are then final
    #[arg(long, value_name = "W", requires = "to")]
    from: Option<Window>,
    /// The first window that --from leaves out
    #[arg(long, value_name = "W", requires = "from")]
    to: Option<Window>,
    /// A withdrawn file of this source whose place these take: its name, or 8 or more digits of its SHA-256. May be repeated
    #[arg(long, value_name = "FILE", requires = "files")]
    replaces: Vec<String>,
    /// as_in_queries for an output of xorcast, which is stored as it is, or as_in_files. A refusal says when it is needed
    #[arg(long, value_name = "KIND", value_parser = |text: &str| serde_json::from_value::<Values>(text.into()))]
    values: Option<Values>,
    /// Files, or folders of them. Each file goes to one segment, so several spread the load
    #[arg(required_unless_present = "from", value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn load(args: Args) -> Result<()> {
    if !args.files.is_empty() {
        load_files(&args).await?;
    }
    let client = args.cluster.client()?;
    if let Some((from, to)) = args.from.zip(args.to) {
        let span = LoadSpan { table: args.table.clone(), from: from.to_string(), to: to.to_string() };
        client.post::<()>("/v1/load/vouch", &span).await?;
        print(format_args!("Nothing is missing from {from} to {to}"))?;
    }
    warn_of_gaps(&client, &args.cluster, &args.table).await;
    Ok(())
}

/// The command has done its work by now, so a grid that cannot tell does not fail it.
pub async fn warn_of_gaps(client: &Client, cluster: &ClusterArg, table: &str) {
    let gaps: Vec<LoadSpan> = client.get("/v1/load/gaps", &[("table", table)]).await.unwrap_or_default();
    let Some((newest, oldest)) = gaps.first().zip(gaps.last()) else { return };
    let command = |from: &str, to: &str| {
        eprintln!("  xorcast load --cluster {} --table {table} --from {from} --to {to}", cluster.dir.display())
    };
    eprintln!(
        "warning: a file may be missing in these times, so no result is final there. Load it, with --replaces FILE if it \
         takes a withdrawn one's place. If nothing is missing, run:"
    );
    let length_s = |gap: &LoadSpan| {
        Some(gap.to.parse::<Window>().ok()?.start_unix_s - gap.from.parse::<Window>().ok()?.start_unix_s)
    };
    let longest = gaps.iter().sorted_by_key(|it| Reverse(length_s(it))).take(GAPS_NAMED_MAX);
    longest.for_each(|gap| command(&gap.from, &gap.to));
    if gaps.len() > GAPS_NAMED_MAX {
        eprintln!("  Those are the longest of the newest {}. This spans them all:", gaps.len());
        command(&oldest.from, &newest.to);
    }
}

async fn load_files(args: &Args) -> Result<()> {
    let found = args.files.iter().map(|path| scan(path)).collect::<Result<Vec<_>>>()?;
    let files = Vec::from_iter(found.into_iter().flatten().map(|file| InputFile { is_whole: false, ..file }));
    if files.is_empty() {
        return Err(bad_input("there are no files to load"));
    }
    let (client, total, done) = (args.cluster.client()?, files.iter().map(|it| it.bytes).sum(), Cell::new(0));
    let step = Step::begin(format_args!("Loading {}", bytes(total)));
    let load =
        client.load(&args.table, args.source.as_deref(), args.values, &files, &args.replaces, |bytes| done.set(bytes));
    let (acknowledged, is_new) = step.during_share(|| (done.get(), total), load).await?;
    step.end();
    acknowledged.iter().for_each(warn_about);
    let rows: u64 = acknowledged.iter().map(|file| file.rows).sum();
    let files = if files.len() == 1 { "1 file".to_owned() } else { format!("{} files", files.len()) };
    print(format_args!("{rows} rows of {files} {}", if is_new { "loaded" } else { "had been loaded before" }))
}
