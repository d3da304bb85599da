//! The routes of sources, receipts and retention.

use axum::extract::State;
use axum::{Extension, Json};
use schemars::JsonSchema;
use serde::Deserialize;

use super::{Api, Caller, Params, Payload, Role, Routes, TokenDigest};
use crate::{Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/feeds", Role::Read, feeds, "A table's sources, and what each still owes");
    routes.post("/v1/receipt", Role::Write, receipt, "Vouches for the files of a window that are pushed to this box");
    routes.post(
        "/v1/table/withdraw",
        Role::Admin,
        withdraw,
        "Takes a wrong file out of later jobs, or strikes a lost one off a receipt",
    );
    routes.post("/v1/table/retention", Role::Admin, set_retention, "Sets how long a table's input is kept");
    routes.post("/v1/table/start-feeding", Role::Admin, start_feeding, "Has results wait for a new source");
    routes.post("/v1/table/stop-feeding", Role::Admin, stop_feeding, "Lets results be final without a source");
    routes.post("/v1/hand-over", Role::Admin, hand_over, "Has a box that is to leave hand on its streams' rows");
    routes.post("/v1/table/declare-lost", Role::Admin, declare_lost, "Stands in for a source's receipts");
    routes.post("/v1/table/dismiss", Role::Admin, dismiss_refusals, "Lets a window be final without its refused files");
    routes.post("/v1/table/write-off", Role::Admin, write_off, "Gives up the files that were lost with a segment");
}

#[derive(Deserialize, JsonSchema)]
pub(super) struct TableParams {
    pub table: String,
}

#[derive(Deserialize, JsonSchema)]
struct ListParams {
    /// Answer with the files that were changed, in place of null.
    #[serde(default)]
    list: bool,
}

async fn feeds(State(api): State<Api>, Params(params): Params<TableParams>) -> Result<Json<Vec<api::Feed>>> {
    api.node.feeds(&params.table).await.map(Json)
}

async fn receipt(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Payload(request): Payload<api::SendReceipt>,
) -> Result<Json<()>> {
    let (table, source) = holder.write_to(&request.table, request.source)?;
    api.node.push_receipt(api::SendReceipt { table: table.to_owned(), source, ..request }).await.map(Json)
}

async fn withdraw(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<ListParams>,
    Payload(request): Payload<api::Withdraw>,
) -> Result<Json<Option<Vec<api::SettledFile>>>> {
    api.node.withdraw(&caller.0, request).await.map(|files| Json(params.list.then_some(files)))
}

async fn set_retention(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::SetRetention>,
) -> Result<Json<()>> {
    api.node.set_retention(&caller.0, request).await.map(Json)
}

async fn start_feeding(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::StartFeeding>,
) -> Result<Json<()>> {
    api.node.start_feeding(&caller.0, request).await.map(Json)
}

async fn stop_feeding(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::StopFeeding>,
) -> Result<Json<()>> {
    api.node.stop_feeding(&caller.0, request).await.map(Json)
}

async fn hand_over(State(api): State<Api>, Payload(request): Payload<api::HandOver>) -> Result<Json<()>> {
    api.node.hand_over(request).await.map(Json)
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
    Params(params): Params<ListParams>,
    Payload(request): Payload<api::DismissRefusals>,
) -> Result<Json<Option<Vec<api::SettledFile>>>> {
    api.node.dismiss_refusals(&caller.0, request).await.map(|files| Json(params.list.then_some(files)))
}

async fn write_off(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::WriteOff>,
) -> Result<Json<api::WrittenOff>> {
    api.node.write_off(&caller.0, request).await.map(Json)
}
