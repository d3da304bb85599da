//! The routes of `xorcast backup`, `restore` and `confirm`. The bodies of the first two are in the backup's own format.

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use schemars::JsonSchema;
use serde::Deserialize;
use tokio::sync::{Semaphore, SemaphorePermit};
use xorcast_backup::{open, seal};
use xorcast_model::cbor::Cbor;

use super::{Api, Caller, Params, Payload, Role, Routes};
use crate::confirming::{Confirm, UnconfirmedTable};
use crate::{Error, Result};

/// The largest object, with its framing.
const OBJECT_BODY_BYTES_MAX: usize = 49 << 20;
const BODY_BYTES_MAX: usize = 1 << 20;
/// No program up to 0.8.0 says what it knows when it takes a backup. A restore does without what the older ones leave out.
const LAST_UNSTATED_VERSION: u32 = 3;

/// Bounds the memory that objects take on their way through this box.
static TURNS: Semaphore = Semaphore::const_new(2);

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/backup/terms", Role::Admin, terms, "The grid's boxes, version and time. Ask the leader");
    routes.get("/v1/backup/turn", Role::Admin, turn, "Whether the schedules can spare the air now. Ask the leader");
    routes.post("/v1/backup/catalog", Role::Admin, catalog, "The whole catalog at one point. Ask the leader");
    routes.post("/v1/backup/object", Role::Admin, object, "The bytes of an object that the catalog lists");
    routes.put("/v1/restore/object", Role::Admin, place, "Stores an object of a backup, and says where");
    routes.post("/v1/restore/check", Role::Admin, check, "Whether the objects that a restore has stored can be read");
    routes.put("/v1/restore/step", Role::Admin, step, "Begins, goes on with or ends a restore. Ask the leader");
    routes.get("/v1/confirm", Role::Read, unconfirmed, "The tables that wait for a word after a restore or a recovery");
    routes.post("/v1/confirm", Role::Admin, confirm, "Gives that word, and lists the tables that still wait");
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct TurnParams {
    /// Those that are to be copied.
    #[serde(default)]
    bytes: u64,
}

#[derive(Deserialize, JsonSchema)]
struct ProgramParams {
    /// The last cluster version that the operator's program knows.
    knows_version: Option<u32>,
}

async fn read<T: Cbor>(body: Body, bytes_max: usize) -> Result<T> {
    open(&to_bytes(body, bytes_max).await.map_err(Error::unavailable)?).map_err(Error::invalid)
}

async fn take_turn() -> SemaphorePermit<'static> {
    TURNS.acquire().await.expect("it is never closed")
}

async fn unconfirmed(State(api): State<Api>) -> Result<Json<Vec<UnconfirmedTable>>> {
    api.node.unconfirmed_tables().await.map(Json)
}

async fn confirm(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<Confirm>,
) -> Result<Json<Vec<UnconfirmedTable>>> {
    api.node.confirm(&caller.0, request).await.map(Json)
}

async fn terms(State(api): State<Api>) -> Result<Response> {
    Ok(seal(&api.node.backup_terms().await?).into_response())
}

async fn turn(State(api): State<Api>, Params(params): Params<TurnParams>) -> Result<Json<bool>> {
    api.node.backup_turn(params.bytes).await.map(Json)
}

async fn catalog(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<ProgramParams>,
) -> Result<Response> {
    api.node
        .backup_snapshot(&caller.0, params.knows_version.unwrap_or(LAST_UNSTATED_VERSION))
        .await
        .map(Bytes::into_response)
}

async fn object(State(api): State<Api>, body: Body) -> Result<Response> {
    let (object, _turn) = (read(body, BODY_BYTES_MAX).await?, take_turn().await);
    api.node.backup_object(&object).await.map(Bytes::into_response)
}

async fn place(State(api): State<Api>, body: Body) -> Result<Response> {
    let _turn = take_turn().await;
    Ok(seal(&api.node.restore_object(read(body, OBJECT_BODY_BYTES_MAX).await?).await?).into_response())
}

async fn check(State(api): State<Api>, body: Body) -> Result<Json<bool>> {
    let objects: Vec<xorcast_model::Object> = read(body, BODY_BYTES_MAX).await?;
    Ok(Json(api.node.vault.unreadable(objects.iter().collect()).await?.is_empty()))
}

async fn step(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<ProgramParams>,
    body: Body,
) -> Result<Json<bool>> {
    // It rewrites the catalog, and would drop what it does not know.
    if Some(params.knows_version.unwrap_or(1)) < api.node.catalog.status().cluster_version {
        return Err(Error::invalid("this program is too old to restore into this grid. Install the grid's release"));
    }
    let (node, step) = (api.node.clone(), read(body, BODY_BYTES_MAX).await?);
    api.node.to_the_end(async move { node.restore_step(&caller.0, step).await }).await.map(Json)
}
