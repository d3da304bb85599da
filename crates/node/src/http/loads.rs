//! The routes of a load.

use axum::extract::State;
use axum::{Extension, Json};

use super::feeds::TableParams;
use super::{Api, Params, Payload, Role, Routes, TokenDigest};
use crate::push::Pushed;
use crate::{Delivery, Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.post(
        "/v1/load/stage",
        Role::Write,
        stage,
        "Stores files from the inbox, which count once a load names them",
    );
    routes.post("/v1/load", Role::Write, load, "Makes staged files count, all or none. Answers whether any is new");
    routes.post("/v1/load/vouch", Role::Write, vouch, "Says that no load is missing between two times");
    routes.get("/v1/load/gaps", Role::Write, gaps, "The times between loads that nothing vouches for, newest first");
}

async fn vouch(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Payload(request): Payload<api::LoadSpan>,
) -> Result<Json<()>> {
    let table = holder.speak_for(&request.table)?.to_owned();
    api.node.vouch_for_span(&holder.name, api::LoadSpan { table, ..request }).await.map(Json)
}

async fn gaps(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Params(params): Params<TableParams>,
) -> Result<Json<Vec<api::LoadSpan>>> {
    api.node.gaps_of_loads(holder.write_to(&params.table, None)?.0).await.map(Json)
}

async fn stage(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Payload(request): Payload<api::Stage>,
) -> Result<Json<Vec<api::Acknowledged>>> {
    let ((table, source), mut staged) = (holder.write_to(&request.table, request.source)?, Vec::new());
    for api::Upload { name, key, is_whole } in request.files {
        let claimed = api.inbox.claim(&holder.name, &key)?;
        let pushed = Pushed { is_whole, ..Delivery { name, path: claimed.path.clone(), content: None }.into() };
        staged.push(api.node.stage_as(request.values, &holder.name, table, source.as_deref(), &key, pushed).await?);
    }
    Ok(Json(staged))
}

async fn load(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Payload(request): Payload<api::Load>,
) -> Result<Json<bool>> {
    // Its files have the sources for which this token staged them.
    let (request, node) =
        (api::Load { table: holder.write_to(&request.table, None)?.0.to_owned(), ..request }, api.node.clone());
    api.node
        .to_the_end(async move { node.load_input(&holder.name, request).await.map_err(|it| it.error) })
        .await
        .map(Json)
}
