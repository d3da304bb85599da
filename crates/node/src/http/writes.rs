//! Rows that are written in one request: ours, and InfluxDB's.
//!
//! The statuses are InfluxDB's on both. Its senders try again after 429 and 5xx, split a batch after 413, and drop it
//! after any other 4xx.

use std::io::Read;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::TryStreamExt;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use xorcast_model::writes::WriteFormat;
use xorcast_stream::{self as stream, Ack, Taken};

use super::openapi::{Argument, Document, Reply};
use super::{Api, Params, Role, Routes, TokenDigest};
use crate::feeds::check_source_name;
use crate::{Error, ErrorKind};

/// Before and after decompression.
const BODY_BYTES_MAX: usize = super::bodies::SHARE_BYTES;
const INFLATED_BYTES_MAX: usize = 2 * BODY_BYTES_MAX;
const GZIP: &[u8] = &[0x1f, 0x8b];
const ZSTD: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// For senders whose address cannot have a query of their own.
const ACK_HEADER: &str = "xorcast-ack";

pub(super) fn add_to(routes: &mut Routes) {
    routes.post("/v1/write", Role::Write, write, "Adds rows of CSV, JSON or Parquet to a table with a key");
    routes.post("/api/v2/write", Role::Write, write_lines, "Adds rows in InfluxDB's line protocol");
    routes.get("/ping", None, ping, "Succeeds if the process runs, as InfluxDB's clients expect");
}

/// Bounds the memory that compressed bodies take once they are not.
pub(super) struct Inflater {
    turn: Mutex<()>,
    memory: Arc<Semaphore>,
}

impl Default for Inflater {
    fn default() -> Self {
        Self { turn: Mutex::default(), memory: Arc::new(Semaphore::new(INFLATED_BYTES_MAX)) }
    }
}

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum AckParam {
    /// 204 once the rows would survive the loss of any s boxes.
    Grid,
    /// 202 once they are synced on this box.
    Box,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct WriteParams {
    table: String,
    /// One source through whichever box, with or without its `@`. By default the token's, or else the token's name.
    source: Option<String>,
    ack: Option<AckParam>,
}

#[derive(Deserialize, JsonSchema)]
struct LinesParams {
    /// The source.
    bucket: Option<String>,
    #[serde(default)]
    precision: Precision,
    ack: Option<AckParam>,
}

#[derive(Clone, Copy, Default, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum Precision {
    #[default]
    Ns,
    Us,
    Ms,
    S,
}

/// A request's body, decompressed.
struct Rows {
    body: Bytes,
    headers: HeaderMap,
    _charge: Option<OwnedSemaphorePermit>,
}

struct Stored(Ack, Taken);

struct Refused(StatusCode, Error);

async fn ping() -> Stored {
    Stored(Ack::Grid, Taken::default())
}

async fn write(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Params(params): Params<WriteParams>,
    rows: Rows,
) -> Result<Stored, Refused> {
    let kind = rows.headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let format = if kind.to_ascii_lowercase().contains("json") { WriteFormat::Json } else { WriteFormat::File };
    let request = rows.request(&holder, params.source, params.ack)?;
    let (table, _) = holder.write_to(&params.table, Some(request.source.clone()))?;
    Ok(Stored(request.ack, api.node.streams().write(table, format, request).await?))
}

async fn write_lines(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Params(params): Params<LinesParams>,
    rows: Rows,
) -> Result<Stored, Refused> {
    let request = rows.request(&holder, params.bucket, params.ack)?;
    let (ack, tick_ns) = (request.ack, 1000_i64.pow(params.precision as u32));
    let taken = api.node.streams().write_lines(holder.table.as_deref(), tick_ns, request).await?;
    let about = taken.refused.describe(taken.rows + taken.refused.rows);
    Err(match taken {
        _ if taken.refused.rows == 0 => return Ok(Stored(ack, taken)),
        Taken { rows: 1.., .. } => Refused(
            StatusCode::UNPROCESSABLE_ENTITY,
            Error::invalid(format!("partial write: the rest were stored. {about}")),
        ),
        _ if taken.forbidden_rows > 0 => Error::new(ErrorKind::Forbidden, about).into(),
        _ if taken.rows_without_table == taken.refused.rows => Error::new(ErrorKind::NotFound, about).into(),
        _ => Error::invalid(about).into(),
    })
}

impl Rows {
    fn request(
        &self,
        holder: &TokenDigest,
        source: Option<String>,
        ack: Option<AckParam>,
    ) -> crate::Result<stream::Request> {
        let name = source.filter(|it| !it.is_empty()).map(|it| format!("@{}", it.strip_prefix('@').unwrap_or(&it)));
        let source = holder.source_for(name)?.unwrap_or_else(|| format!("@{}", holder.name));
        check_source_name(&source)?;
        let ack = match (ack, self.headers.get(ACK_HEADER).map(HeaderValue::as_bytes)) {
            (Some(AckParam::Box), _) | (None, Some(b"box")) => Ack::Box,
            (Some(AckParam::Grid), _) | (None, Some(b"grid") | None) => Ack::Grid,
            (None, Some(_)) => return Err(Error::invalid("Xorcast-Ack is `grid` or `box`")),
        };
        Ok(stream::Request { source, ack, body: self.body.clone() })
    }
}

impl FromRequest<Api> for Rows {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Api) -> Result<Self, Refused> {
        let (head, body) = request.into_parts();
        let (body, headers) = (receive(body).await?, head.headers);
        if !is_compressed(&body) {
            return match headers.get(header::CONTENT_ENCODING).filter(|it| *it != "identity" && !body.is_empty()) {
                None => Ok(Self { body: body.into(), headers, _charge: None }),
                Some(_) => Err(Error::invalid("the body has a Content-Encoding, and is neither gzip nor zstd").into()),
            };
        }
        let _turn = api.inflater.turn.lock().await;
        let body = api.node.cpu.decoding(move || inflate(&body)).await?;
        let charge = api.inflater.memory.clone().try_acquire_many_owned(body.len() as u32);
        let charge = charge.map_err(|_| Error::unavailable("this box holds too many long requests: ask again"))?;
        Ok(Self { body: body.into(), headers, _charge: Some(charge) })
    }
}

async fn receive(body: Body) -> Result<Vec<u8>, Refused> {
    let (mut pieces, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.try_next().await.map_err(Error::unavailable)? {
        bytes.extend_from_slice(&piece);
        check_size(&bytes)?;
    }
    Ok(bytes)
}

/// A file's reader would decompress these too, and without this limit. The last is a frame that zstd skips.
fn is_compressed(body: &[u8]) -> bool {
    body.starts_with(GZIP) || body.starts_with(ZSTD) || matches!(body, [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

fn inflate(body: &[u8]) -> Result<Vec<u8>, Refused> {
    let damaged = |error| Error::invalid(format!("the body cannot be decompressed: {error}"));
    let source: Box<dyn Read> = match body.starts_with(GZIP) {
        true => Box::new(flate2::bufread::MultiGzDecoder::new(body)),
        false => Box::new(zstd::Decoder::with_buffer(body).map_err(damaged)?),
    };
    let mut plain = Vec::new();
    source.take(BODY_BYTES_MAX as u64 + 1).read_to_end(&mut plain).map_err(damaged)?;
    check_size(&plain)?;
    if is_compressed(&plain) { Err(Error::invalid("the body is compressed twice").into()) } else { Ok(plain) }
}

fn check_size(body: &[u8]) -> Result<(), stream::Error> {
    let limit = || format!("a write may have {} MiB, before and after decompression", BODY_BYTES_MAX >> 20);
    if body.len() > BODY_BYTES_MAX { Err(stream::Error::TooLarge(limit())) } else { Ok(()) }
}

impl From<Error> for Refused {
    fn from(error: Error) -> Self {
        Self(error.status(), error)
    }
}

impl From<stream::Error> for Refused {
    fn from(error: stream::Error) -> Self {
        match error {
            stream::Error::TooLarge(limit) => Self(StatusCode::PAYLOAD_TOO_LARGE, Error::invalid(limit)),
            stream::Error::Other(error) => Error::from(error).into(),
        }
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let Self(status, error) = self;
        let code = match status {
            StatusCode::BAD_REQUEST => "invalid".to_owned(),
            StatusCode::PAYLOAD_TOO_LARGE => "request too large".to_owned(),
            StatusCode::SERVICE_UNAVAILABLE => "unavailable".to_owned(),
            _ => status.canonical_reason().unwrap_or_default().to_lowercase(),
        };
        let body = Json(json!({ "kind": error.kind, "code": code, "message": error.message }));
        (status, error.into_response().headers().clone(), body).into_response()
    }
}

impl IntoResponse for Stored {
    fn into_response(self) -> Response {
        let Self(ack, Taken { rows, refused, unread_columns, .. }) = self;
        let status = if ack == Ack::Box { StatusCode::ACCEPTED } else { StatusCode::NO_CONTENT };
        let mut headers = HeaderMap::new();
        headers.insert("xorcast-rows", rows.into());
        if refused.rows > 0 {
            headers.insert("xorcast-set-aside-rows", refused.rows.into());
        }
        if let Some(names) = Some(unread_columns).filter(|it| !it.is_empty()) {
            let names = Vec::from_iter(names.iter().take(10).map(|name| name.escape_default().to_string()));
            headers.insert("xorcast-unread-columns", names.join(", ").try_into().expect("it is printable ASCII"));
        }
        (status, headers).into_response()
    }
}

impl Argument for Rows {
    fn describe(operation: &mut Value, _: &mut Document) {
        operation["requestBody"] = json!({ "required": true, "content": { "*/*": {} } });
    }
}

impl Reply for Stored {
    const STATUS: &str = "2XX";

    fn content(_: &mut Document) -> Value {
        json!({})
    }
}
