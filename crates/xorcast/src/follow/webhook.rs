//! Posts each result as JSON, until the receiver answers with a success. One may come twice, under the same key.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use arrow::json::WriterBuilder;
use arrow::json::writer::JsonArray;
use async_trait::async_trait;
use reqwest::header::CONTENT_TYPE;
use url::Url;
use xorcast_model::Digest;
use xorcast_node::api::ChangeKind;

use super::folder::read_if_there;
use super::{Args, Delivery, Sink};
use crate::exit::bad_input;
use crate::files::WholeFile;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(60);

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    schedule: String,
    cursor_path: PathBuf,
    skips_empty: bool,
}

impl Webhook {
    pub fn new(url: &Url, args: &Args) -> Result<Self> {
        if !matches!(url.scheme(), "http" | "https") {
            return Err(bad_input("--webhook takes an http:// or https:// address"));
        }
        let own =
            || args.cluster.dir.join(format!("webhook-{}-{}.cursor", args.name, Digest::of(url.as_str().as_bytes())));
        let cursor_path = args.cursor.clone().unwrap_or_else(own);
        WholeFile::check(&cursor_path)?;
        // A redirect would turn the post into a GET, whose success says nothing.
        let http =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(ANSWER_WAIT_MAX).build()?;
        Ok(Self { http, url: url.clone(), schedule: args.name.clone(), cursor_path, skips_empty: args.skip_empty })
    }
}

#[async_trait]
impl Sink for Webhook {
    async fn cursor(&mut self) -> Result<Option<String>> {
        read_if_there(&self.cursor_path)
    }

    async fn replace(&mut self, delivery: &Delivery) -> Result<()> {
        let change = &delivery.change;
        let is_first = change.kind == ChangeKind::Committed && change.job_id.ends_with(&change.window);
        if self.skips_empty && is_first && delivery.is_empty()? {
            return Ok(());
        }
        let mut head = serde_json::to_value(change)?;
        head["schedule"] = self.schedule.clone().into();
        let mut body = serde_json::to_vec(&head)?;
        body.pop();
        body.extend(b",\"rows\":");
        let mut rows = WriterBuilder::new()
            .with_explicit_nulls(true)
            .with_timestamp_format("%Y-%m-%dT%H:%M:%S%.fZ".into())
            .build::<_, JsonArray>(body);
        delivery.reader()?.build()?.try_for_each(|batch| rows.write(&batch?))?;
        rows.finish()?;
        let mut body = rows.into_inner();
        body.push(b'}');
        let request = self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json");
        let request = request.header("idempotency-key", Digest::of(&body).to_string()).body(body);
        // Its address is often its secret.
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "the webhook answered {status}");
        Ok(())
    }

    async fn save_cursor(&mut self, cursor: &str) -> Result<()> {
        WholeFile::create(&self.cursor_path)?.finish_with(cursor.as_bytes())
    }
}
