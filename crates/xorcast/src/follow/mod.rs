//! `xorcast schedule follow`: keeps a copy of a schedule's results somewhere else.
//!
//! For each window that the feed names, it asks for the rows that the window has now, and replaces what the sink has. The cursor
//! is saved after the rows, so a crash only repeats some of that.

mod folder;
mod postgres;
mod s3;
mod webhook;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tokio::time::{Instant, sleep, timeout};
use url::Url;
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;
use xorcast_node::ErrorKind;
use xorcast_node::api::{Change, ChangeKind, Changes, ChangesQuery, Job, Schedule, Sql};

pub use self::folder::Folder;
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

/// All that one window has now.
pub struct Delivery {
    change: Change,
    window: Window,
    parquet: Bytes,
}

#[async_trait]
trait Sink {
    async fn cursor(&mut self) -> Result<Option<String>>;

    /// Whole or not at all, and durably.
    async fn replace(&mut self, delivery: &Delivery) -> Result<()>;

    async fn save_cursor(&mut self, cursor: &str) -> Result<()>;
}

impl Delivery {
    fn reader(&self) -> Result<ParquetRecordBatchReaderBuilder<Bytes>> {
        Ok(ParquetRecordBatchReaderBuilder::try_new(self.parquet.clone())?)
    }

    fn is_empty(&self) -> Result<bool> {
        has_no_rows(&self.parquet)
    }
}

pub fn has_no_rows(parquet: &Bytes) -> Result<bool> {
    Ok(ParquetRecordBatchReaderBuilder::try_new(parquet.clone())?.metadata().file_metadata().num_rows() == 0)
}

/// Some file systems take no colon.
pub fn file_name(window: Window) -> String {
    format!("{}.parquet", window.to_string().replace(':', ""))
}

pub async fn follow(args: Args) -> Result<()> {
    let client = args.cluster.client()?;
    if client.get::<Vec<Schedule>>("/v1/schedules", &()).await?.iter().all(|it| it.name != args.name) {
        return Err(bad_input(format!("there is no schedule {:?}", args.name)));
    }
    // A wrong address or password is told at once.
    let mut sink = Some(in_time(open(&args)).await?);
    let (mut delivered, mut failing_since, mut delay) = (0, None, RETRY_DELAYS[0]);
    loop {
        let before = delivered;
        let attempt = async {
            let mut sink = match sink.take() {
                Some(sink) => sink,
                None => in_time(open(&args)).await?,
            };
            catch_up(&client, &args, &mut *sink, &mut delivered).await
        };
        let Err(error) = attempt.await else { return print(format_args!("up to date, after {delivered} windows")) };
        if delivered > before {
            (failing_since, delay) = (None, RETRY_DELAYS[0]);
        }
        let kind = error.downcast_ref::<xorcast_node::Error>().map(|it| it.kind);
        let is_hopeless = kind.is_some_and(|it| !matches!(it, ErrorKind::Unavailable | ErrorKind::NotNow));
        if is_hopeless || (args.once && failing_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE) {
            return Err(error);
        }
        eprintln!("xorcast: {error:#}; will try again");
        sleep(delay).await;
        delay = RETRY_DELAYS[1].min(delay * 2);
    }
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SINK_WAIT_MAX, work).await.map_err(|_| anyhow::anyhow!("the destination does not answer"))?
}

async fn open(args: &Args) -> Result<Box<dyn Sink>> {
    let to = args.to.as_deref().unwrap_or_default();
    let mut sink: Box<dyn Sink> = match (&args.webhook, to.split_once("://").map(|(scheme, _)| scheme)) {
        (Some(url), _) => Box::new(webhook::Webhook::new(url, args)?),
        (_, Some("postgres" | "postgresql")) => {
            Box::new(postgres::Postgres::connect(to, args.table.as_ref().unwrap_or(&args.name)).await?)
        }
        _ if args.table.is_some() => return Err(bad_input("--table is for PostgreSQL")),
        (_, Some("s3")) => Box::new(Bucket::new(to)?),
        (_, Some(_)) => return Err(bad_input("--to takes a folder, s3://... or postgresql://...")),
        (_, None) => Box::new(Folder::create(to.into())?),
    };
    read_cursor(&mut *sink, &args.name).await?;
    Ok(sink)
}

/// It is saved behind its schedule's name, since the windows of two would replace each other.
async fn read_cursor(sink: &mut dyn Sink, name: &str) -> Result<Option<String>> {
    let Some(saved) = sink.cursor().await? else { return Ok(None) };
    match saved.trim().split_once(' ') {
        Some((owner, cursor)) if owner == name => Ok(Some(cursor.to_owned())),
        _ => Err(bad_input(format!("the destination already follows another schedule: {:?}", saved.trim()))),
    }
}

/// Ends only with `--once`, or with an error.
async fn catch_up(client: &Client, args: &Args, sink: &mut dyn Sink, delivered: &mut u64) -> Result<()> {
    let (cursor, wait_ms) = (in_time(read_cursor(sink, &args.name)).await?, if args.once { 0 } else { FEED_WAIT_MS });
    let mut query = ChangesQuery { schedule: args.name.clone(), cursor, wait_ms };
    loop {
        let Changes { changes, cursor } = match client.wait_for("/v1/changes", &query).await {
            Err(error) if error.kind == ErrorKind::Invalid && query.cursor.take().is_some() => {
                eprintln!("xorcast: {error}");
                continue;
            }
            page => page?,
        };
        if changes.is_empty() && args.once {
            return Ok(());
        }
        // An outdated result still has the same rows.
        let news = changes.into_iter().filter(|it| it.kind != ChangeKind::Outdated);
        let last = BTreeMap::from_iter(news.map(|change| (change.window.clone(), change)));
        let mut deliveries =
            stream::iter(last.into_values()).map(|it| fetch(client, &args.name, it)).buffered(FETCHES_AT_ONCE_MAX);
        while let Some(delivery) = deliveries.next().await {
            if let Some(delivery) = delivery? {
                in_time(sink.replace(&delivery)).await?;
                *delivered += 1;
            }
        }
        if query.cursor.as_ref() != Some(&cursor) {
            in_time(sink.save_cursor(&format!("{} {cursor}", args.name))).await?;
            query.cursor = Some(cursor);
        }
    }
}

/// `None` if the result has expired, which must not empty the copy.
async fn fetch(client: &Client, name: &str, change: Change) -> Result<Option<Delivery>> {
    let request = Sql {
        sql: format!("SELECT * FROM results.\"{name}\""),
        windows: vec![change.window.clone()],
        format: OutputFormat::Parquet,
        provisional: true,
        ..Sql::default()
    };
    let window = change.window.parse().map_err(anyhow::Error::msg)?;
    let delivery = Delivery { change, window, parquet: client.query(&request).await?.file };
    if delivery.is_empty()? && client.get::<Job>("/v1/job", &[("id", &delivery.change.job_id)]).await?.output_expired {
        return Ok(None);
    }
    Ok(Some(delivery))
}
