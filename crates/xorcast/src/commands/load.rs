//! `xorcast load`.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::Result;

use super::ClusterArg;
use super::ingest::warn_about;
use crate::exit::{bad_input, print};
use crate::input::{InputFile, scan};
use crate::progress::{Step, bytes};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long, value_name = "T")]
    table: String,
    /// What `table withdraw --source` calls it. The same bytes from one source count once [default: @load]
    #[arg(long, value_name = "@NAME")]
    source: Option<String>,
    /// Files, or folders of them. Each file goes to one segment, so several spread the load
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn load(args: Args) -> Result<()> {
    let found = args.files.iter().map(|path| scan(path)).collect::<Result<Vec<_>>>()?;
    let files = Vec::from_iter(found.into_iter().flatten().map(|file| InputFile { is_whole: false, ..file }));
    if files.is_empty() {
        return Err(bad_input("there are no files to load"));
    }
    let (client, total, done) = (args.cluster.client()?, files.iter().map(|it| it.bytes).sum(), Cell::new(0));
    let step = Step::begin(format_args!("Loading {}", bytes(total)));
    let load = client.load(&args.table, args.source.as_deref(), &files, |bytes| done.set(bytes));
    let (acknowledged, is_new) = step.during_share(|| (done.get(), total), load).await?;
    step.end();
    acknowledged.iter().for_each(warn_about);
    let rows: u64 = acknowledged.iter().map(|file| file.rows).sum();
    let files = if files.len() == 1 { "1 file".to_owned() } else { format!("{} files", files.len()) };
    print(format_args!("{rows} rows of {files} {}", if is_new { "loaded" } else { "had been loaded before" }))
}
