//! A committed job's file, whole or in compressed slices.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use schemars::JsonSchema;
use serde::Deserialize;
use xorcast_model::engine::OutputFormat;

use super::{Api, Caller, Params, Role, Routes};
use crate::{Error, ErrorKind, OutputFile, Result};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OutputParams {
    pub id: String,
    /// The first byte to send.
    #[serde(default)]
    pub offset: u64,
    /// Needed for a provisional result.
    #[serde(default)]
    pub provisional: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SliceParams {
    id: String,
    /// Counts from 0.
    slice: u32,
    /// Into how many the file is cut. Some may be empty.
    slices: u32,
    /// Needed for a provisional result.
    #[serde(default)]
    provisional: bool,
}

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/job/output", Role::Read, output, "A committed job's CSV or Parquet file");
    routes.get("/v1/job/output/slice", Role::Read, slice, "A slice of that file, compressed with zstd");
}

/// A query's answer may have raw readings, which a read token cannot see.
async fn check_may_read(api: &Api, caller: Caller, role: Role, id: &str) -> Result<()> {
    if role < Role::Admin
        && xorcast_catalog::is_query_id(id)
        && (role < Role::Analyst || api.node.find_job(id).await?.submitted.who != caller.0)
    {
        return Err(Error::new(ErrorKind::Forbidden, "this needs an admin token, since the query is someone else's"));
    }
    Ok(())
}

async fn output(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(role): Extension<Role>,
    Params(params): Params<OutputParams>,
) -> Result<Response> {
    check_may_read(&api, caller, role, &params.id).await?;
    send_output(&api, params).await
}

/// Its headers do not wait for the keepers, so a client soon knows that this box serves.
async fn slice(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(role): Extension<Role>,
    Params(params): Params<SliceParams>,
) -> Result<Response> {
    check_may_read(&api, caller, role, &params.id).await?;
    let (file, text) = api.node.output_slice(&params.id, params.slice, params.slices).await?;
    let notes = notes_on(&file, params.provisional)?;
    let headers = [
        ("content-type", "application/zstd".to_owned()),
        ("content-length", file.bytes.to_string()),
        ("xorcast-offset", text.start.to_string()),
        ("xorcast-bytes", (text.end - text.start).to_string()),
    ];
    Ok((notes, headers, Body::from_stream(file.pieces)).into_response())
}

pub(super) async fn send_output(api: &Api, params: OutputParams) -> Result<Response> {
    let (file, is_unconfirmed) = match params.provisional {
        true => api.node.output_in_reach(&params.id, params.offset).await?,
        false => (api.node.output(&params.id, params.offset).await?, false),
    };
    if is_unconfirmed {
        return Ok(([("xorcast-unconfirmed", "true")], send_file(file).await?).into_response());
    }
    Ok((notes_on(&file, params.provisional)?, send_file(file).await?).into_response())
}

fn notes_on(file: &OutputFile, takes_provisional: bool) -> Result<[(&'static str, String); 2]> {
    if file.is_provisional && !takes_provisional {
        return Err(Error::new(ErrorKind::NotNow, "the result is provisional: ask with provisional=true"));
    }
    Ok([
        ("xorcast-withdrawn-input", file.since_pin.has_withdrawn_input.to_string()),
        ("xorcast-revised-input", file.since_pin.has_revised_input.to_string()),
    ])
}

/// A failure after the first piece breaks the connection short of `Content-Length`, so no client takes it for whole.
pub(super) async fn send_file(mut file: OutputFile) -> Result<Response> {
    let first = file.pieces.try_next().await?;
    let content_type = match file.format {
        OutputFormat::Csv => "text/csv; charset=utf-8",
        OutputFormat::Parquet => "application/vnd.apache.parquet",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type.to_owned()),
        (header::CONTENT_LENGTH, file.bytes.to_string()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
    ];
    Ok((headers, Body::from_stream(stream::iter(first.map(Ok)).chain(file.pieces))).into_response())
}
