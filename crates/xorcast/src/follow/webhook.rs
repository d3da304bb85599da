//! Posts each result as JSON, until the receiver answers with a success. One may come twice, under the same key.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Time64MicrosecondType, TimeUnit};
use arrow::error::ArrowError;
use arrow::json::WriterBuilder;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, JsonArray, NullableEncoder};
use async_trait::async_trait;
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use url::Url;
use xorcast_model::Digest;
use xorcast_node::api::ChangeKind;

use super::delivery::{Delivery, Rows, has_no_rows, reader};
use super::folder::read_if_there;
use super::{Args, Sink};
use crate::exit::bad_input;
use crate::files::WholeFile;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(60);
/// An older result is posted again if it becomes current again.
const REMEMBERED_JOBS_MAX: usize = 1000;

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
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).build()?;
        Ok(Self { http, url: url.clone(), schedule: args.name.clone(), cursor_path, skips_empty: args.skip_empty })
    }

    /// The last jobs whose results the receiver has, and was not told are void.
    fn believed_jobs(&self) -> Result<Vec<String>> {
        let saved = read_if_there(&self.jobs_path())?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&saved).lines().map(str::to_owned).collect())
    }

    fn remember(&self, jobs: &[String]) -> Result<()> {
        let last = &jobs[jobs.len().saturating_sub(REMEMBERED_JOBS_MAX)..];
        WholeFile::create(&self.jobs_path())?.finish_with(last.join("\n").as_bytes())
    }

    fn jobs_path(&self) -> PathBuf {
        self.cursor_path.with_added_extension("jobs")
    }

    async fn post(&self, delivery: &Delivery) -> Result<()> {
        let mut head = serde_json::to_value(&delivery.change)?;
        head["schedule"] = self.schedule.clone().into();
        let mut body = serde_json::to_vec(&head)?;
        body.pop();
        body.extend(b",\"rows\":");
        if let Some(parquet) = delivery.parquet() {
            write_rows(parquet, &mut body)?;
        } else {
            body.extend(b"null");
        }
        body.push(b'}');
        let lack = if delivery.is_written_off { " without rows" } else { "" };
        let key = Digest::of(format!("{} {}{lack}", self.schedule, delivery.cursor).as_bytes());
        let request = self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json");
        let request = request.header("idempotency-key", key.to_string());
        let request = request.timeout(ANSWER_WAIT_MAX + super::upload_time(body.len())).body(body);
        // Its address is often its secret.
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "the webhook answered {status}");
        Ok(())
    }
}

fn write_rows(parquet: &Bytes, body: &mut Vec<u8>) -> Result<()> {
    let mut rows = WriterBuilder::new()
        .with_explicit_nulls(true)
        .with_timestamp_format("%Y-%m-%dT%H:%M:%S%.fZ".into())
        .with_encoder_factory(Arc::new(OddValuesAsText))
        .build::<_, JsonArray>(body);
    reader(parquet)?.build()?.try_for_each(|batch| rows.write(&batch?))?;
    Ok(rows.finish()?)
}

#[async_trait]
impl Sink for Webhook {
    async fn cursor(&mut self) -> Result<Option<String>> {
        Ok(read_if_there(&self.cursor_path)?.map(String::from_utf8).transpose()?)
    }

    fn upload_bytes(&self, parquet: &Bytes) -> Result<usize> {
        let mut body = Vec::new();
        write_rows(parquet, &mut body).map(|()| body.len())
    }

    async fn advance(&mut self, from: Option<&str>, delivery: &Delivery, to: &str) -> Result<bool> {
        let is_first = delivery.change.kind == ChangeKind::Committed && delivery.change.is_revision == Some(false);
        let (id, kind) = (&delivery.change.job_id, delivery.change.kind);
        let mut believed = if from.is_some() { self.believed_jobs()? } else { Vec::new() };
        let is_believed = believed.extract_if(.., |it| it == id).count() > 0;
        // Before the post, since the receiver may act on one that seems to fail.
        if kind == ChangeKind::Void {
            self.remember(&believed)?;
        }
        match &delivery.rows {
            Rows::Keep => {}
            // It was only outdated, which the receiver never heard.
            _ if kind == ChangeKind::Current && is_believed => {}
            Rows::Replace(parquet) if self.skips_empty && is_first && has_no_rows(parquet)? => {}
            _ => self.post(delivery).await?,
        }
        if self.cursor().await?.as_deref() != from {
            return Ok(false);
        }
        believed.extend((kind != ChangeKind::Void && !delivery.is_written_off).then(|| id.clone()));
        self.remember(&believed)?;
        WholeFile::create(&self.cursor_path)?.finish_with(to.as_bytes()).map(|()| true)
    }
}

/// Arrow would write a float that is not finite as null, and an error's text for the end of the day.
#[derive(Debug)]
struct OddValuesAsText;

impl EncoderFactory for OddValuesAsText {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let values = match array.data_type() {
            float if float.is_floating() => {
                let floats: Float64Array = cast(array, &DataType::Float64)?.as_primitive().clone();
                if floats.iter().flatten().all(f64::is_finite) {
                    return Ok(None);
                }
                floats.values().iter().map(|&it| of_float(it)).collect()
            }
            DataType::Time64(TimeUnit::Microsecond) => {
                let times = array.as_primitive::<Time64MicrosecondType>();
                let text = |row| times.value_as_time(row).map_or("24:00:00".into(), |it| it.to_string());
                (0..times.len()).map(|row| text(row).into()).collect()
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(Box::new(Values(values)), array.nulls().cloned())))
    }
}

fn of_float(float: f64) -> serde_json::Value {
    match float {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if float.is_nan() => "NaN".into(),
        _ => float.into(),
    }
}

struct Values(Vec<serde_json::Value>);

impl Encoder for Values {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend(self.0[row].to_string().bytes());
    }
}
