//! The routes of schedules and their results.

use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};

use super::{Api, Caller, JobParams, Params, Payload, WAIT_MAX};
use crate::{Result, api};

pub(super) fn read_routes() -> Router<Api> {
    Router::new()
        .route("/v1/schedules", get(schedules))
        .route("/v1/result", get(result))
        .route("/v1/result/output", get(result_output))
        .route("/v1/job/missing", get(missing))
}

pub(super) fn admin_routes() -> Router<Api> {
    Router::new()
        .route("/v1/schedules", post(set_schedule))
        .route("/v1/schedule/remove", post(remove_schedule))
        .route("/v1/schedule/backfill", post(backfill))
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

async fn backfill(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Backfill>,
) -> Result<Json<api::Backfilled>> {
    api.node.backfill(&caller.0, request).await.map(Json)
}

async fn result(
    State(api): State<Api>,
    Params(mut query): Params<api::ResultQuery>,
) -> Result<Json<api::ScheduleResult>> {
    query.wait_ms = query.wait_ms.min(WAIT_MAX.as_millis() as u64);
    api.node.await_result(&query).await.map(Json)
}

/// The headers say which result it is.
async fn result_output(api: State<Api>, Params(query): Params<api::ResultQuery>) -> Result<impl IntoResponse> {
    let job = result(api.clone(), Params(api::ResultQuery { shares: Some(false), ..query })).await?.0.job;
    let headers = [
        ("xorcast-job-id", job.job_id.clone()),
        ("xorcast-window", job.windows.concat()),
        ("xorcast-provisional", job.provisional.to_string()),
        ("xorcast-later-rows", job.later_rows.to_string()),
    ];
    let params = JobParams { id: job.job_id, wait_ms: 0, offset: 0, provisional: job.provisional };
    Ok((headers, super::output(api, Params(params)).await?))
}

async fn missing(State(api): State<Api>, Params(params): Params<JobParams>) -> Result<Json<api::Missing>> {
    api.node.missing(&params.id).await.map(Json)
}
