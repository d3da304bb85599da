//! What monitoring systems, the console and `xorcast doctor` read.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderName, header};
use schemars::JsonSchema;
use serde::Deserialize;
use xorcast_model::NodeId;

use super::{Api, Params, Role, Routes};
use crate::Result;
use crate::monitor::{Diagnosis, Redundancy, Slot};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/metrics", Role::Read, metrics, "Prometheus metrics");
    routes.get("/v1/diagnosis", Role::Read, diagnosis, "This box's own condition");
    routes.get(
        "/v1/redundancy",
        Role::Read,
        redundancy,
        "Has the boxes confirm their copies, and counts the objects that are short",
    );
    routes.get("/v1/slots", Role::Read, slots, "Each schedule's last 24 closed windows, newest first");
}

async fn metrics(State(api): State<Api>) -> Result<([(HeaderName, &'static str); 1], String)> {
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], api.node.metrics().await?))
}

async fn diagnosis(State(api): State<Api>) -> Result<Json<Diagnosis>> {
    api.node.link.survey_paths().await;
    let far_round_trip_ms = api.node.link.time_far_round_trip().await.map(|it| it.as_millis() as u64);
    Ok(Json(Diagnosis { far_round_trip_ms, ..api.node.diagnosis()? }))
}

#[derive(Deserialize, JsonSchema)]
struct RedundancyParams {
    /// A box's number. `exposed` is then 0 if that box is known to keep no such object.
    keeper: Option<u16>,
}

async fn redundancy(State(api): State<Api>, Params(params): Params<RedundancyParams>) -> Result<Json<Redundancy>> {
    api.node.redundancy_of(params.keeper.map(NodeId)).await.map(Json)
}

async fn slots(State(api): State<Api>) -> Result<Json<Vec<Slot>>> {
    api.node.slots().await.map(Json)
}
