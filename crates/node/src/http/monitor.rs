//! What monitoring systems, the console and `xorcast doctor` read.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};

use super::Api;
use crate::Result;
use crate::monitor::{Diagnosis, Redundancy, Slot};

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/metrics", get(metrics))
        .route("/v1/diagnosis", get(diagnosis))
        .route("/v1/redundancy", get(redundancy))
        .route("/v1/slots", get(slots))
}

async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse> {
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], api.node.metrics()?))
}

async fn diagnosis(State(api): State<Api>) -> Result<Json<Diagnosis>> {
    api.node.link.survey_paths().await;
    api.node.diagnosis().map(Json)
}

async fn redundancy(State(api): State<Api>) -> Result<Json<Redundancy>> {
    api.node.redundancy().await.map(Json)
}

async fn slots(State(api): State<Api>) -> Result<Json<Vec<Slot>>> {
    api.node.slots().await.map(Json)
}
