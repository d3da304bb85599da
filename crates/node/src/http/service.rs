//! The routes of schedules, retention and the audit.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;

use super::{Api, Caller, DEFAULT_PAGE_ITEMS, JobParams, JobsParams, Params, Payload, WindowsParams};
use crate::{Error, Result, api};

pub(super) fn read_routes() -> Router<Api> {
    Router::new()
        .route("/v1/schedules", get(schedules))
        .route("/v1/result", get(result))
        .route("/v1/job/missing", get(missing))
        .route("/v1/feeds", get(feeds))
        .route("/v1/audit", get(audit))
}

pub(super) fn admin_routes() -> Router<Api> {
    Router::new()
        .route("/v1/schedules", post(set_schedule))
        .route("/v1/schedule/remove", post(remove_schedule))
        .route("/v1/table/retention", post(set_retention))
        .route("/v1/table/stop-feeding", post(stop_feeding))
        .route("/v1/table/declare-lost", post(declare_lost))
        .route("/v1/table/dismiss", post(dismiss_refusals))
        .route("/v1/job/input", get(job_input))
        .route("/v1/job/input/part", get(job_input_part))
}

#[derive(Deserialize)]
struct ResultParams {
    schedule: String,
    window: Option<String>,
    #[serde(default)]
    provisional: bool,
}

#[derive(Deserialize)]
struct PartParams {
    id: String,
    table: String,
    part: usize,
}

async fn schedules(State(api): State<Api>) -> Result<Json<Vec<api::Schedule>>> {
    api.node.schedules().await.map(Json)
}

async fn set_schedule(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::SetSchedule>,
) -> Result<Json<api::Schedule>> {
    api.node.set_schedule(&caller.0, request).await.map(Json)
}

async fn remove_schedule(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::RemoveSchedule>,
) -> Result<Json<()>> {
    api.node.remove_schedule(&caller.0, request.name).await.map(Json)
}

async fn result(State(api): State<Api>, Params(params): Params<ResultParams>) -> Result<Json<api::ScheduleResult>> {
    let window = params.window.map(|window| window.parse().map_err(Error::invalid)).transpose()?;
    api.node.result(&params.schedule, window, params.provisional).await.map(Json)
}

async fn missing(State(api): State<Api>, Params(params): Params<JobParams>) -> Result<Json<api::Missing>> {
    api.node.missing(&params.id).await.map(Json)
}

async fn feeds(State(api): State<Api>, Params(params): Params<WindowsParams>) -> Result<Json<Vec<api::Feed>>> {
    api.node.feeds(&params.table).await.map(Json)
}

async fn set_retention(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::SetRetention>,
) -> Result<Json<()>> {
    api.node.set_retention(&caller.0, request).await.map(Json)
}

async fn stop_feeding(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::StopFeeding>,
) -> Result<Json<()>> {
    api.node.stop_feeding(&caller.0, request).await.map(Json)
}

async fn declare_lost(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::DeclareLost>,
) -> Result<Json<()>> {
    api.node.declare_lost(&caller.0, request).await.map(Json)
}

async fn dismiss_refusals(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::DismissRefusals>,
) -> Result<Json<()>> {
    api.node.dismiss_refusals(&caller.0, request).await.map(Json)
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
