//! `xorcast schedule follow`: keeps a copy of a schedule's results somewhere else.
//!
//! For each window's last change in the feed, it delivers the rows of the job that the change names, and then moves the
//! cursor past that change. So a crash repeats one delivery at most.

mod delivery;
mod files;
mod folder;
mod place;
mod postgres;
mod s3;
mod webhook;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};
use url::Url;
use xorcast_node::ErrorKind;
use xorcast_node::api::{Change, ChangeKind, Changes, ChangesQuery, Schedule};

use self::delivery::Delivery;
pub use self::delivery::{has_no_rows, has_rows_of};
pub use self::files::{EXPORTED_FILE, file_name};
pub use self::folder::Folder;
use self::place::Place;
pub use self::s3::Bucket;
use crate::client::Client;
use crate::commands::ClusterArg;
use crate::exit::{bad_input, print};

const FEED_WAIT_MS: u64 = 15_000;
const FETCHES_AT_ONCE_MAX: usize = 4;
const SINK_WAIT_MAX: Duration = Duration::from_secs(300);
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(30)];
/// With `--once`, how long it goes on trying while nothing gets through.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("sink").required(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long)]
    name: String,
    /// A folder or s3://BUCKET/PREFIX, for a Parquet file of each window, or postgresql://..., for a table
    #[arg(long, value_name = "WHERE", group = "sink")]
    to: Option<String>,
    /// Post each result to this address, as JSON
    #[arg(long, value_name = "URL", group = "sink")]
    webhook: Option<Url>,
    /// PostgreSQL's table, which is made if it is missing [default: the schedule's name]
    #[arg(long, conflicts_with = "webhook")]
    table: Option<String>,
    /// Where a webhook's place in the feed is kept [default: a file in the cluster's folder]
    #[arg(long, value_name = "FILE", conflicts_with = "to")]
    cursor: Option<PathBuf>,
    /// Do not post a window's first result if it has no rows, as an alert's mostly has not
    #[arg(long, conflicts_with = "to")]
    skip_empty: bool,
    /// End once the copy is up to date
    #[arg(long)]
    once: bool,
}

#[async_trait]
trait Sink {
    async fn cursor(&mut self) -> Result<Option<String>>;

    /// The most that it sends for these rows. As text they can take a hundred times the room of their Parquet.
    fn upload_bytes(&self, parquet: &Bytes) -> Result<usize>;

    /// Delivers whole or not at all, and durably, and then moves the cursor. False if the cursor is no longer `from`.
    async fn advance(&mut self, from: Option<&str>, delivery: &Delivery, to: &str) -> Result<bool>;
}

pub async fn follow(args: Args) -> Result<()> {
    let client = args.cluster.client()?;
    if client.get::<Vec<Schedule>>("/v1/schedules", &()).await?.iter().all(|it| it.name != args.name) {
        return Err(bad_input(format!("there is no schedule {:?}", args.name)));
    }
    let (mut delivered, mut failing_since, mut delay) = (0, None, RETRY_DELAYS[0]);
    loop {
        let before = delivered;
        let attempt =
            async { catch_up(&client, &args, &mut *in_time(SINK_WAIT_MAX, open(&args)).await?, &mut delivered).await };
        let Err(error) = attempt.await else { return print(format_args!("up to date, after {delivered} windows")) };
        if delivered > before {
            (failing_since, delay) = (None, RETRY_DELAYS[0]);
        }
        let kind = error.downcast_ref::<xorcast_node::Error>().map(|it| it.kind);
        let is_hopeless = kind.is_some_and(|it| !matches!(it, ErrorKind::Unavailable | ErrorKind::NotNow));
        if is_hopeless
            || (delivered == 0 && is_login_refused(&error))
            || (args.once && failing_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE)
        {
            return Err(error);
        }
        eprintln!("xorcast: {error:#}; will try again");
        sleep(delay).await;
        delay = RETRY_DELAYS[1].min(delay * 2);
    }
}

fn is_login_refused(error: &anyhow::Error) -> bool {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    matches!(error.downcast_ref(), Some(PermissionDenied { .. } | Unauthenticated { .. }))
        || error.downcast_ref().is_some_and(postgres::is_login_refused)
}

/// The system's buffers hide how far an upload has come. So each gets the time that it takes on a link of 8 kbit/s, and TCP
/// notices a destination that is gone.
pub fn upload_time(bytes: usize) -> Duration {
    Duration::from_millis(bytes as u64)
}

async fn in_time<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.map_err(|_| anyhow!("the destination does not answer"))?
}

async fn open(args: &Args) -> Result<Box<dyn Sink>> {
    let to = args.to.as_deref().unwrap_or_default();
    Ok(match (&args.webhook, to.split_once("://").map(|(scheme, _)| scheme)) {
        (Some(url), _) => Box::new(webhook::Webhook::new(url, args)?),
        (_, Some("postgres" | "postgresql")) => {
            Box::new(postgres::Postgres::connect(to, args.table.as_ref().unwrap_or(&args.name)).await?)
        }
        _ if args.table.is_some() => return Err(bad_input("--table is for PostgreSQL")),
        (_, Some("s3")) => Box::new(Bucket::new(to)?),
        (_, Some(_)) => return Err(bad_input("--to takes a folder, s3://... or postgresql://...")),
        (_, None) => Box::new(Folder::create(to.into())?),
    })
}

/// Ends only with `--once`, or with an error.
async fn catch_up(client: &Client, args: &Args, sink: &mut dyn Sink, delivered: &mut u64) -> Result<()> {
    // The jobs whose rows it has stored, marked only for an unconfirmed table.
    let (mut last_warning, mut doubted) = (None, std::collections::BTreeSet::new());
    loop {
        let mut saved = in_time(SINK_WAIT_MAX, sink.cursor()).await?;
        let mut place = Place::read(saved.as_deref(), &args.name)?;
        let is_from_start = place.cursor.is_none();
        let news = news(client, args, place.cursor.clone()).await?;
        let is_retry = news.is_empty();
        let mut changes = if is_retry { place.owed.clone() } else { news };
        // A cursor may have passed a revision that the copy never got, and the rows before that must keep their mark.
        for change in changes.iter_mut().filter(|it| it.kind == ChangeKind::Current) {
            change.of_confirmation &= doubted.remove(&change.job_id) || change.is_revision == Some(false);
        }
        let fetches = stream::iter(changes).map(|change| Delivery::fetch(client, change, is_from_start));
        let mut deliveries = fetches.buffered(FETCHES_AT_ONCE_MAX);
        while let Some(delivery) = deliveries.try_next().await? {
            if is_retry && delivery.is_written_off {
                continue;
            }
            place.pass(&delivery)?;
            let next = place.text(&args.name)?;
            let limit = SINK_WAIT_MAX + upload_time(delivery.parquet().map_or(Ok(0), |it| sink.upload_bytes(it))?);
            if !in_time(limit, sink.advance(saved.as_deref(), &delivery, &next)).await? {
                break;
            }
            saved = Some(next);
            let Change { kind, of_confirmation, job_id, .. } = &delivery.change;
            if *kind == ChangeKind::Outdated && *of_confirmation && delivery.parquet().is_some() {
                doubted.insert(job_id.clone());
            }
            *delivered += u64::from(delivery.parquet().is_some());
        }
        if let Some(warning) = place.warning().filter(|it| Some(it) != last_warning.as_ref()) {
            eprintln!("xorcast: {}", last_warning.insert(warning));
        }
        if is_retry && args.once {
            return Ok(());
        }
    }
}

/// Each window's last change after the cursor, in the feed's order.
async fn news(client: &Client, args: &Args, cursor: Option<String>) -> Result<Vec<Change>> {
    let mut query = ChangesQuery { schedule: args.name.clone(), cursor, wait_ms: 0 };
    let (mut last, mut places) = (BTreeMap::<String, (Change, u64, bool)>::new(), 0_u64..);
    loop {
        query.wait_ms = if args.once || !last.is_empty() { 0 } else { FEED_WAIT_MS };
        let Changes { changes, cursor } = match client.wait_for("/v1/changes", &query).await {
            Err(error) if error.kind == ErrorKind::Invalid => {
                return Err(bad_input(format!(
                    "{error}. After a restore or a recovery, the copy may have later results than the grid: save what \
                     you need of it, and delete its cursor to have it replaced"
                )));
            }
            page => page?,
        };
        if changes.is_empty() {
            return Ok(last.into_values().sorted_by_key(|it| it.1).map(|(change, ..)| change).collect());
        }
        // A receiver would take the same rows for another alert.
        let is_wanted =
            |it: &Change| args.webhook.is_none() || (it.kind != ChangeKind::Outdated && !it.of_confirmation);
        for (mut change, place) in changes.into_iter().filter(is_wanted).zip(&mut places) {
            let earlier = last.get(&change.window);
            let has_commit = change.kind == ChangeKind::Committed || earlier.is_some_and(|it| it.2);
            // The copy has no mark to take back, and may not have that result.
            if change.of_confirmation && change.kind == ChangeKind::Current && earlier.is_some() {
                change.of_confirmation = false;
                change.kind = if has_commit { ChangeKind::Committed } else { ChangeKind::Current };
            }
            last.insert(change.window.clone(), (change, place, has_commit));
        }
        query.cursor = Some(cursor);
    }
}
