//! The routes of schedules and their results.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;

use super::{Api, Caller, JobParams, Params, Payload};
use crate::{Error, Result, api};

pub(super) fn read_routes() -> Router<Api> {
    Router::new()
        .route("/v1/schedules", get(schedules))
        .route("/v1/result", get(result))
        .route("/v1/job/missing", get(missing))
}

pub(super) fn admin_routes() -> Router<Api> {
    Router::new().route("/v1/schedules", post(set_schedule)).route("/v1/schedule/remove", post(remove_schedule))
}

#[derive(Deserialize)]
struct ResultParams {
    schedule: String,
    window: Option<String>,
    #[serde(default)]
    provisional: bool,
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
