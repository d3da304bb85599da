//! The routes of the audit trail and of exports.

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use schemars::JsonSchema;
use serde::Deserialize;

use super::{Api, Caller, DEFAULT_PAGE_ITEMS, JobParams, PageParams, Params, Role, Routes};
use crate::{Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/audit", Role::Read, audit, "Who changed what, newest first");
    routes.get(
        "/v1/job/input",
        Role::Admin,
        job_input,
        "Lists a job's pinned input, and notes the export in the audit trail",
    );
    routes.get("/v1/job/input/part", Role::Admin, job_input_part, "One part of a job's pinned input");
}

#[derive(Deserialize, JsonSchema)]
struct PartParams {
    id: String,
    table: String,
    /// From 0.
    part: usize,
}

async fn audit(State(api): State<Api>, Params(params): Params<PageParams>) -> Result<Json<Vec<api::AuditEntry>>> {
    api.node.audit(params.before, params.limit.unwrap_or(DEFAULT_PAGE_ITEMS)).await.map(Json)
}

async fn job_input(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<JobParams>,
) -> Result<Json<api::JobInput>> {
    api.node.job_input(&caller.0, &params.id).await.map(Json)
}

async fn job_input_part(State(api): State<Api>, Params(params): Params<PartParams>) -> Result<Response> {
    let file = api.node.job_input_part(&params.id, &params.table, params.part).await?;
    Ok(([(header::CONTENT_TYPE, "application/vnd.apache.parquet")], file).into_response())
}
