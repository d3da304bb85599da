//! Where a backup is kept: in a folder, or in a bucket.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io::ErrorKind::NotFound;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use xorcast_backup::{Error, Result, Store};

use crate::exit::{bad_file, bad_input};
use crate::files::WholeFile;
use crate::follow::{Bucket, upload_time};

const SILENCE_MAX: Duration = Duration::from_secs(60);
/// With few under way, a backup that is cut short has little to send again.
static UPLOADS: Semaphore = Semaphore::const_new(16);

pub enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

fn failed(name: &str) -> impl FnOnce(anyhow::Error) -> Error {
    move |error| Error::Failed(format!("{name} of the backup: {error:#}"))
}

/// A backup has raw readings, so only its owner may look.
fn create_folder(path: &Path) -> std::io::Result<()> {
    if let (Some(parent), false) = (path.parent(), path.is_dir()) {
        create_folder(parent)?;
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

impl Place {
    pub fn open(address: &str) -> anyhow::Result<Self> {
        match address.split_once("://") {
            Some(("s3", _)) => Ok(Self::Bucket(Bucket::new(address)?)),
            Some(_) => Err(bad_input("a backup is kept in a folder, or at s3://BUCKET/PREFIX")),
            None => Ok(Self::Folder(std::path::absolute(address).map_err(bad_file(address.as_ref()))?)),
        }
    }

    /// Fails now, before any work, if a folder could not be written later.
    pub fn create(address: &str) -> anyhow::Result<Self> {
        let place = Self::open(address)?;
        if let Self::Folder(path) = &place {
            create_folder(path).map_err(bad_file(path))?;
            WholeFile::check(&path.join("latest"))?;
        }
        Ok(place)
    }
}

impl Store for Place {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let get = async {
            match self {
                Self::Folder(path) => match tokio::fs::read(path.join(name)).await {
                    Err(error) if error.kind() == NotFound => Ok(None),
                    read => Ok(Some(read?.into())),
                },
                Self::Bucket(bucket) => match timeout(SILENCE_MAX, bucket.store.get(&bucket.path(name))).await? {
                    Err(object_store::Error::NotFound { .. }) => Ok(None),
                    found => {
                        let (mut pieces, mut bytes) = (found?.into_stream(), Vec::new());
                        while let Some(piece) = timeout(SILENCE_MAX, pieces.try_next()).await?? {
                            bytes.extend_from_slice(&piece);
                        }
                        Ok(Some(bytes.into()))
                    }
                },
            }
        };
        get.await.map_err(failed(name))
    }

    async fn has(&self, name: &str) -> Result<bool> {
        let has = async {
            match self {
                Self::Folder(path) => Ok(path.join(name).try_exists()?),
                Self::Bucket(bucket) => match timeout(SILENCE_MAX, bucket.store.head(&bucket.path(name))).await? {
                    Err(object_store::Error::NotFound { .. }) => Ok(false),
                    found => Ok(found.map(|_| true)?),
                },
            }
        };
        has.await.map_err(failed(name))
    }

    async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
        let list = async {
            match self {
                Self::Folder(path) => match fs::read_dir(path.join(folder)) {
                    Err(error) if error.kind() == NotFound => Ok(BTreeSet::new()),
                    entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect(),
                },
                Self::Bucket(bucket) => {
                    let (mut files, mut names) = (bucket.store.list(Some(&bucket.path(folder))), BTreeSet::new());
                    while let Some(file) = timeout(SILENCE_MAX, files.try_next()).await?? {
                        names.extend(file.location.filename().map(str::to_owned));
                    }
                    Ok(names)
                }
            }
        };
        list.await.map_err(failed(folder))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put = async {
            match self {
                Self::Folder(path) => {
                    let path = path.join(name);
                    let write = move || {
                        path.parent().map(create_folder).transpose()?;
                        WholeFile::create_secret(&path)?.finish_with(&bytes)
                    };
                    tokio::task::spawn_blocking(write).await?
                }
                Self::Bucket(bucket) => {
                    let _turn = UPLOADS.acquire().await?;
                    let limit = SILENCE_MAX + upload_time(bytes.len());
                    Ok(timeout(limit, bucket.store.put(&bucket.path(name), bytes.into())).await?.map(drop)?)
                }
            }
        };
        put.await.map_err(failed(name))
    }
}
