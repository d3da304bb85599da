//! The same files as in a folder, in a bucket. The `AWS_*` variables give its address and keys.

use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};
use url::Url;

use super::{in_time, upload_time};
use crate::exit::bad_input;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);

pub struct Bucket {
    pub store: AmazonS3,
    prefix: Path,
}

impl Bucket {
    /// Its caller limits the time of each request.
    pub fn new(url: &str) -> Result<Self> {
        let timeout = object_store::aws::AmazonS3ConfigKey::Client(object_store::ClientConfigKey::Timeout);
        let builder = AmazonS3Builder::from_env().with_config(timeout, "1day");
        // Without keys, the library would go and ask a cloud's metadata service.
        if std::env::var_os("AWS_ACCESS_KEY_ID").is_none() {
            return Err(bad_input(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT unless it is Amazon's",
            ));
        }
        let prefix = Path::from_url_path(Url::parse(url).map_err(bad_input)?.path()).map_err(bad_input)?;
        let retries = RetryConfig { max_retries: 2, ..RetryConfig::default() };
        Ok(Self { store: builder.with_url(url).with_retry(retries).build().map_err(bad_input)?, prefix })
    }

    pub fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }
}

#[async_trait]
impl super::files::Files for Bucket {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let get = async {
            match self.store.get(&self.path(name)).await {
                Err(Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?)),
            }
        };
        in_time(ANSWER_WAIT_MAX, get).await
    }

    /// It names what it replaces, since a request that was given up may still arrive after later ones.
    async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        let path = self.path(name);
        let mode = match in_time(ANSWER_WAIT_MAX, self.store.head(&path).map(Ok)).await? {
            Err(Error::NotFound { .. }) => PutMode::Create,
            found => found.map(|it| PutMode::Update(UpdateVersion { e_tag: it.e_tag, version: it.version }))?,
        };
        let limit = ANSWER_WAIT_MAX + upload_time(content.len());
        let put = async {
            match self.store.put_opts(&path, content.clone().into(), mode.into()).await {
                // By `AWS_CONDITIONAL_PUT=disabled`.
                Err(Error::NotImplemented { .. }) => self.store.put(&path, content.into()).await?,
                outcome => outcome?,
            };
            Ok(())
        };
        in_time(limit, put).await
    }
}
