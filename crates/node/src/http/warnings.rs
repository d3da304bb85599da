//! The routes of warnings.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};

use super::{Api, Caller, Payload, Role, Routes};
use crate::{Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get(
        "/v1/warnings",
        Role::Read,
        warnings,
        "What is firing, as far as this box can reach. It needs no leader",
    );
    routes.post("/v1/warning/dismiss", Role::Admin, dismiss, "Clears a warning by hand");
    routes.post("/v1/receivers", Role::Admin, set_receiver, "Has warnings sent to Alertmanager or to an MQTT broker");
    routes.post("/v1/receiver/remove", Role::Admin, remove_receiver, "Stops sending them there");
}

async fn warnings(State(api): State<Api>) -> Result<Json<Arc<api::Warnings>>> {
    api.node.warnings().await.map(Json)
}

async fn dismiss(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::DismissWarning>,
) -> Result<Json<()>> {
    api.node.dismiss_warning(&caller.0, request).await.map(Json)
}

async fn set_receiver(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::SetReceiver>,
) -> Result<Json<()>> {
    api.node.set_receiver(&caller.0, request).await?;
    api.node.live.until_all_are_briefed().await;
    Ok(Json(()))
}

async fn remove_receiver(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::RemoveReceiver>,
) -> Result<Json<()>> {
    api.node.remove_receiver(&caller.0, &request.name).await.map(Json)
}
