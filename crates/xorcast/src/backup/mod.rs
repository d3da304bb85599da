//! `xorcast backup`, `restore` and `confirm`.

mod store;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use chrono::DateTime;
use clap::Args;
use xorcast_backup::{Encrypting, Key, RestoreOptions, Restored, TakeOptions, Taken};
use xorcast_node::Error;
use xorcast_node::confirming::{Confirm, UnconfirmedTable};

pub use self::store::Place;
use crate::client::BackupClient;
use crate::commands::ClusterArg;
use crate::exit::{bad_file, print};

const KEY_FILE_BYTES_MAX: u64 = 4_096;
const LOSSES_NAMED_MAX: usize = 20;
/// In the grid's folder, until a restore has ended.
const PROGRESS_FOLDER: &str = ".restore-progress";

#[derive(Args)]
#[command(group = clap::ArgGroup::new("secrecy").required(true))]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A folder, or s3://BUCKET/PREFIX. What it has from earlier backups is not copied again
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Encrypt it with the secret in this file, such as the output of `openssl rand -hex 32`. No restore works without it
    #[arg(long, value_name = "FILE", group = "secrecy")]
    key_file: Option<PathBuf>,
    /// Do not encrypt it
    #[arg(long, group = "secrecy")]
    plain: bool,
    /// Also copy the readings that have not expired
    #[arg(long)]
    with_input: bool,
    /// Do not read and check what earlier backups have left there
    #[arg(long)]
    quick: bool,
    /// Do without what the grid cannot read now
    #[arg(long)]
    accept_loss: bool,
}

#[derive(Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The secret with which it was encrypted
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// One of the names in its folder `points` [default: the newest]
    #[arg(long, value_name = "NAME")]
    point: Option<String>,
    /// This box of the new grid takes over the old one's sources [default: the box of the same name]
    #[arg(long, value_name = "OLD_BOX=NEW_BOX", value_parser = parse_rename)]
    rename: Vec<(String, String)>,
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct ConfirmArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// This table's definition, files and withdrawals, and the schedules that read it, are as they should be
    #[arg(long, alias = "lookup", group = "what")]
    table: Vec<String>,
    /// The same for every table
    #[arg(long, group = "what")]
    all: bool,
    /// No lost job read a window that began more than this after the loss. Give 0 if none read a forecast
    #[arg(long, value_name = "SECONDS", group = "what")]
    jobs_ahead: Option<u32>,
    /// The grid's clock was fast at the time, and is right now
    #[arg(long, group = "what")]
    clock: bool,
}

fn parse_rename(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(old, new)| (old.to_owned(), new.to_owned())).ok_or("write it as OLD_BOX=NEW_BOX")
}

fn read_key(path: &Path) -> Result<Key> {
    let mut secret = Vec::new();
    File::open(path).and_then(|it| it.take(KEY_FILE_BYTES_MAX + 1).read_to_end(&mut secret)).map_err(bad_file(path))?;
    if secret.len() as u64 > KEY_FILE_BYTES_MAX {
        return Err(bad_file(path)(format!("a key has {KEY_FILE_BYTES_MAX} bytes at most")));
    }
    Key::new(&secret).map_err(bad_file(path))
}

fn with_exit_code(error: xorcast_backup::Error) -> Error {
    match error {
        xorcast_backup::Error::Invalid(message) => Error::invalid(message),
        xorcast_backup::Error::Failed(message) => Error::unavailable(message),
    }
}

fn warn_of(lost: &[String]) {
    lost.iter().take(LOSSES_NAMED_MAX).for_each(|it| eprintln!("xorcast: the backup lacks {it}"));
    if lost.len() > LOSSES_NAMED_MAX {
        eprintln!("xorcast: it lacks {} more", lost.len() - LOSSES_NAMED_MAX);
    }
}

pub async fn backup(args: BackupArgs) -> Result<()> {
    let (remote, key) =
        (BackupClient::new(args.cluster.client()?, None), args.key_file.as_deref().map(read_key).transpose()?);
    let place = Encrypting { store: Place::create(&args.to)?, key };
    place.claim().await.map_err(with_exit_code)?;
    let options = TakeOptions { with_input: args.with_input, trusts_store: args.quick, accepts_loss: args.accept_loss };
    let Taken { point, objects, new_objects, new_bytes, catalog_bytes, mended_objects, lost } =
        xorcast_backup::take(&place, &remote, options).await.map_err(with_exit_code)?;
    if mended_objects > 0 {
        eprintln!("xorcast: {mended_objects} objects of earlier backups were damaged, and have been copied again");
    }
    warn_of(&lost);
    print(format_args!(
        "backed up {point}: {objects} objects, of which {new_objects} are new with {new_bytes} bytes, \
         and a catalog of {catalog_bytes} bytes"
    ))
}

pub async fn confirm(args: ConfirmArgs) -> Result<()> {
    let request = Confirm { tables: args.table, all: args.all, jobs_ahead_s: args.jobs_ahead, clock: args.clock };
    warn_of_unconfirmed(args.cluster.client()?.post("/v1/confirm", &request).await?);
    print(format_args!("confirmed"))
}

pub fn warn_of_unconfirmed(tables: Vec<UnconfirmedTable>) {
    tables.iter().for_each(|it| eprintln!("xorcast: {}", it.advice));
    if tables.len() > 1 {
        eprintln!("xorcast: `xorcast confirm --all` confirms all of them");
    }
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    let progress = std::path::absolute(args.cluster.dir.join(PROGRESS_FOLDER))?;
    let remote = BackupClient::new(args.cluster.client()?, Some(Place::Folder(progress.clone())));
    let place =
        Encrypting { store: Place::open(&args.from)?, key: args.key_file.as_deref().map(read_key).transpose()? };
    let options = RestoreOptions { point: args.point, renames: args.rename, key: rand::random() };
    let Restored { point, taken_unix_ms, has_input, was_done, objects, bytes, lost, orphans, schedules } =
        xorcast_backup::restore(&place, &remote, options).await.map_err(with_exit_code)?;
    _ = std::fs::remove_dir_all(progress);
    if was_done {
        return print(format_args!("{point} has been restored into this grid already, so nothing was changed"));
    }
    warn_of(&lost);
    for (table, old, new) in orphans {
        eprintln!(
            "xorcast: no box stands for {old}, which fed table {table:?}. Results stay provisional until \
             `table stop-feeding --table {table} --node {new}`"
        );
    }
    for name in schedules {
        eprintln!(
            "xorcast: schedule {name:?} runs as it did at the backup. If it has changed since, set it before you confirm"
        );
    }
    warn_of_unconfirmed(args.cluster.client()?.get("/v1/confirm", &()).await.unwrap_or_default());
    let time = DateTime::from_timestamp_millis(taken_unix_ms).unwrap_or_default().format("%Y-%m-%dT%H:%M:%SZ");
    let readings = if has_input { "with" } else { "without" };
    print(format_args!(
        "restored {point}: the grid as of {time}, {readings} its readings, in {objects} objects of {bytes} bytes"
    ))
}
