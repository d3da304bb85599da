//! `xorcast sql`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use tokio::time::timeout;
use xorcast_model::Window;
use xorcast_node::api::{NO_LIVE_JOB, Sql, StartedQuery};
use xorcast_node::{Error, ErrorKind, describe_conflicts};

use super::ClusterArg;
use crate::exit::interruptible;
use crate::files::temporary_folder;

const CANCEL_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The first window to read. Without --from, --to and --window, the bounds on the time in WHERE choose
    #[arg(long, value_name = "W")]
    from: Option<Window>,
    /// The first window to leave out
    #[arg(long, value_name = "W")]
    to: Option<Window>,
    /// A window's start. Repeat it to read several
    #[arg(long, value_name = "W")]
    window: Vec<Window>,
    /// Accept windows that are incomplete or have expired
    #[arg(long)]
    provisional: bool,
    /// One SELECT, DESCRIBE or SHOW TABLES. The answer is CSV, or a table on a terminal
    #[arg(value_name = "SQL", allow_hyphen_values = true)]
    sql: String,
}

pub async fn sql(args: Args) -> Result<()> {
    let request = Sql {
        sql: args.sql,
        windows: args.window.iter().map(Window::to_string).collect(),
        from: args.from.map(|from| from.to_string()),
        to: args.to.map(|to| to.to_string()),
        provisional: args.provisional,
        key: Some(rand::random::<u128>().to_string()),
        ..Sql::default()
    };
    let (client, folder, mut has_ended) = (args.cluster.client()?, temporary_folder()?, false);
    // It outlives a signal, since the query may be about to start.
    let started = client.post_in_any_order::<StartedQuery>("/v1/queries", &request).shared();
    let path = folder.path().join("answer.csv");
    let outcome = interruptible(async {
        has_ended = true;
        if let Some(answer) = client.small_query(&request).await {
            answer.notices.iter().for_each(|notice| eprintln!("xorcast: {notice}"));
            std::fs::write(&path, answer.file)?;
            return tokio::task::spawn_blocking(move || show(&path)).await?;
        }
        has_ended = false;
        if started.clone().await.is_err_and(|it| it.message.ends_with(NO_LIVE_JOB)) {
            let answer = client.query(&request).await?;
            answer.notices.iter().for_each(|notice| eprintln!("xorcast: {notice}"));
            std::fs::write(&path, answer.file)?;
            return tokio::task::spawn_blocking(move || show(&path)).await?;
        }
        let StartedQuery { job, mut notices } = started.clone().await?;
        let job = client.wait(job).await?;
        has_ended = true;
        // They show only once it has run.
        if job.provisional && job.conflicting_rows > 0 {
            let reason = format!("the answer is provisional: {}", describe_conflicts(job.conflicting_rows));
            if !request.provisional {
                return Err(
                    Error::new(ErrorKind::NotNow, format!("{reason}; to accept that, give --provisional")).into()
                );
            }
            notices.push(reason);
        }
        notices.iter().for_each(|notice| eprintln!("xorcast: {notice}"));
        client.fetch(job, &path).await?;
        // On a thread of its own, so that a reader who has stopped reading does not hold up a signal.
        tokio::task::spawn_blocking(move || show(&path)).await?
    })
    .await;
    if !has_ended {
        _ = timeout(CANCEL_WAIT_MAX, async { anyhow::Ok(client.cancel(&started.await?.job.job_id).await?) }).await;
    }
    outcome
}

fn show(csv: &Path) -> Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    let shown = if io::stdout().is_terminal() {
        draw(csv, &mut out)
    } else {
        io::copy(&mut File::open(csv)?, &mut out).map(drop)
    };
    match shown.and_then(|()| out.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Reads the file twice, so that an answer of any length fits in memory.
fn draw(csv: &Path, out: &mut impl Write) -> io::Result<()> {
    // A cell's control characters must not reach the terminal.
    let tame = |cell: &str| {
        cell.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect::<String>()
    };
    let rows = || {
        let rows = csv::ReaderBuilder::new().has_headers(false).from_path(csv)?.into_records();
        io::Result::Ok(rows.map(move |row| io::Result::Ok(row?.iter().map(tame).collect::<Vec<_>>())))
    };
    let mut widths = Vec::new();
    for row in rows()? {
        let row = row?;
        widths.resize(row.len(), 0);
        widths.iter_mut().zip(row).for_each(|(width, cell)| *width = cell.chars().count().max(*width));
    }
    let mut count = 0;
    for (index, row) in rows()?.enumerate() {
        let pad = |(cell, &width): (String, &usize)| {
            let gap = " ".repeat(width - cell.chars().count());
            if cell.parse::<f64>().is_ok() { gap + &cell } else { cell + &gap }
        };
        writeln!(out, "{}", row?.into_iter().zip(&widths).map(pad).collect::<Vec<_>>().join(" | ").trim_end())?;
        if index == 0 {
            writeln!(out, "{}", widths.iter().map(|&width| "-".repeat(width)).collect::<Vec<_>>().join("-+-"))?;
        }
        count = index;
    }
    writeln!(out, "({count} row{})", if count == 1 { "" } else { "s" })
}

#[test]
fn a_terminal_gets_columns_and_no_control_characters() {
    let (file, mut out) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
    std::fs::write(file.path(), "name,kwh\n\"a\nb\",1.5\né,10\n").unwrap();
    draw(file.path(), &mut out).unwrap();
    assert_eq!(String::from_utf8(out).unwrap(), "name | kwh\n-----+----\na\\nb | 1.5\né    |  10\n(2 rows)\n");
}
