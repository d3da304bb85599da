//! The routes of the audit trail and of exports.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::Deserialize;

use super::{Api, Caller, DEFAULT_PAGE_ITEMS, JobParams, JobsParams, Params};
use crate::{Result, api};

pub(super) fn read_routes() -> Router<Api> {
    Router::new().route("/v1/audit", get(audit))
}

pub(super) fn admin_routes() -> Router<Api> {
    Router::new().route("/v1/job/input", get(job_input)).route("/v1/job/input/part", get(job_input_part))
}

#[derive(Deserialize)]
struct PartParams {
    id: String,
    table: String,
    part: usize,
}

async fn audit(State(api): State<Api>, Params(params): Params<JobsParams>) -> Result<Json<Vec<api::AuditEntry>>> {
    api.node.audit(params.before, params.limit.unwrap_or(DEFAULT_PAGE_ITEMS)).await.map(Json)
}

async fn job_input(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<JobParams>,
) -> Result<Json<api::JobInput>> {
    api.node.job_input(&caller.0, &params.id).await.map(Json)
}

async fn job_input_part(State(api): State<Api>, Params(params): Params<PartParams>) -> Result<impl IntoResponse> {
    let file = api.node.job_input_part(&params.id, &params.table, params.part).await?;
    Ok(([(header::CONTENT_TYPE, "application/vnd.apache.parquet")], file))
}
