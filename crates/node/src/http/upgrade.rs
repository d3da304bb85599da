//! Upgrades of a running grid.

use axum::extract::State;
use axum::{Extension, Json};

use super::{Api, Caller, Payload, Role, Routes};
use crate::{Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/upgrade", Role::Read, upgrade, "The cluster version, and each box's release");
    routes.post("/v1/upgrade/finalize", Role::Admin, finalize, "Ends the way back to the release before");
}

async fn upgrade(State(api): State<Api>) -> Result<Json<api::Upgrade>> {
    api.node.upgrade().await.map(Json)
}

async fn finalize(
    State(api): State<Api>,
    Extension(Caller(who)): Extension<Caller>,
    Payload(request): Payload<api::Finalize>,
) -> Result<Json<api::Upgrade>> {
    api.node.finalize(&who, request).await.map(Json)
}
