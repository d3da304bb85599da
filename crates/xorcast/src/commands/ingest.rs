//! `xorcast ingest`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use xorcast_model::Window;
use xorcast_node::api::{Acknowledged, Ingest, SendReceipt};
use xorcast_node::{Digests, Receipt, unread_columns_advice};

use super::ClusterArg;
use crate::exit::{bad_file, print};
use crate::files::{name_of, read_text};
use crate::input::{InputFile, check_names_differ, note_twins};

#[derive(Args)]
pub struct IngestArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The box that receives the files
    #[arg(long)]
    node: String,
    #[arg(long, value_name = "T")]
    table: String,
    /// Who sends them. An @NAME is one source through whichever box, and any other belongs to this box [default: .ingest]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// The window's start, such as 2027-01-05T10:15Z. A lookup table needs none: the files are its new version
    #[arg(long, value_name = "W")]
    window: Option<Window>,
    /// Vouch for the window: the output of `sha256sum` for all this source's files of it, or the line `none`
    #[arg(long, value_name = "FILE", requires = "window")]
    receipt: Option<PathBuf>,
    /// For a lookup table: replace only the rows that have one of the files' values in this column
    #[arg(long, value_name = "COLUMN", conflicts_with = "window")]
    merge_on: Option<String>,
    /// For a lookup table: the change came at this earlier time, so the windows that end after it run again
    #[arg(long, value_name = "TIME", conflicts_with = "window")]
    effective_from: Option<Window>,
    #[arg(required_unless_present = "receipt", value_name = "FILE")]
    files: Vec<PathBuf>,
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
        let (table, source, window) = (args.table.clone(), args.source.clone(), args.window.map(|it| it.to_string()));
        let request = Ingest { table, source, window, merge_on: args.merge_on, ..Default::default() };
        let acknowledged = client.ingest(&args.node, request, &files).await?;
        let rows: u64 = acknowledged.iter().map(|file| file.rows).sum();
        for file in &acknowledged {
            let verdict = if file.is_new { "acknowledged" } else { "acknowledged before" };
            let twin = file.same_as.as_ref().map(|name| format!(". It has the same bytes as {name}, and both count"));
            print(format_args!("{}: {} rows {verdict}{}", file.name, file.rows, twin.unwrap_or_default()))?;
            warn_about(file);
        }
        let table = &args.table;
        match acknowledged.first().map(|file| (file.replaced_rows, file.kept_rows)) {
            Some((Some(replaced), Some(kept))) => {
                print(format_args!("this load replaces {replaced} rows of {table}, which now has {}", kept + rows))?
            }
            Some((Some(replaced), None)) => {
                let advice = if rows < replaced {
                    ". To change only some, load the whole table again and use --merge-on"
                } else {
                    ""
                };
                print(format_args!("this load replaces all {replaced} rows of {table}, which now has {rows}{advice}"))?
            }
            _ => {}
        }
        if args.window.is_none() {
            super::earlier_results::follow_load(&client, table, args.effective_from).await?;
        }
        if acknowledged.iter().any(|file| file.starts_debt) {
            let source = args.source.as_deref().unwrap_or(".ingest");
            eprintln!(
                "warning: this source now owes a receipt for every window, and results stay provisional without them. If it \
                 will send none, run `table stop-feeding --table {table} --node {} --source {source}`. `xorcast load` starts no such debt",
                args.node
            );
        }
    }
    if let Some((text, window)) = receipt.zip(args.window) {
        let request = SendReceipt {
            table: args.table,
            source: args.source,
            window: window.to_string(),
            text,
            written_unix_ms,
            ..Default::default()
        };
        client.send_receipt(&args.node, request).await?;
        print(format_args!("the receipt for {window} is acknowledged"))?;
    }
    Ok(())
}

pub fn warn_about(Acknowledged { name, unread_columns, set_aside_rows, doubtful_titles, .. }: &Acknowledged) {
    if !unread_columns.is_empty() {
        eprintln!("warning: {name}: {}", unread_columns_advice(unread_columns));
    }
    if let Some(rows) = set_aside_rows {
        eprintln!("warning: {name}: {rows} rows were not stored, as they cannot be read or are in no plausible window");
    }
    if let Some(warning) = doubtful_titles {
        eprintln!("warning: {name}: {warning}");
    }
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
