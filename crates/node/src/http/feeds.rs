//! The routes of sources, receipts and retention.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};

use super::{Api, Caller, Params, Payload, WindowsParams};
use crate::{Result, api};

pub(super) fn read_routes() -> Router<Api> {
    Router::new().route("/v1/feeds", get(feeds))
}

pub(super) fn admin_routes() -> Router<Api> {
    Router::new()
        .route("/v1/receipt", post(receipt))
        .route("/v1/table/withdraw", post(withdraw))
        .route("/v1/table/retention", post(set_retention))
        .route("/v1/table/stop-feeding", post(stop_feeding))
        .route("/v1/table/declare-lost", post(declare_lost))
        .route("/v1/table/dismiss", post(dismiss_refusals))
}

async fn feeds(State(api): State<Api>, Params(params): Params<WindowsParams>) -> Result<Json<Vec<api::Feed>>> {
    api.node.feeds(&params.table).await.map(Json)
}

async fn receipt(State(api): State<Api>, Payload(request): Payload<api::SendReceipt>) -> Result<Json<()>> {
    api.node.push_receipt(request).await.map(Json)
}

async fn withdraw(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Withdraw>,
) -> Result<Json<()>> {
    api.node.withdraw(&caller.0, request).await.map(Json)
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
