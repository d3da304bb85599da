//! The requests that run queries.

use axum::extract::State;
use axum::http::HeaderValue;
use axum::response::Response;
use axum::routing::post;
use axum::{Extension, Json, Router};

use super::auth::Caller;
use super::{Api, Payload, send_file};
use crate::{Answer, Error, Result, api};

/// Some clients and proxies take no more than 8 KiB of headers.
const NOTICE_CHARS_MAX: usize = 1_000;

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/sql", post(answer)).route("/v1/queries", post(start))
}

async fn start(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Sql>,
) -> Result<Json<api::StartedQuery>> {
    api.node.start_query(&caller.0, request).await.map(Json)
}

async fn answer(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Sql>,
) -> Result<Response> {
    let Answer { notices, file, .. } = api.node.answer(&caller.0, request).await?;
    let is_provisional = HeaderValue::from_static(if file.is_provisional { "true" } else { "false" });
    let mut response = send_file(file).await?;
    response.headers_mut().insert("xorcast-provisional", is_provisional);
    for notice in notices {
        let escaped: String = notice.escape_default().take(NOTICE_CHARS_MAX).collect();
        response.headers_mut().append("xorcast-notice", escaped.try_into().map_err(Error::unavailable)?);
    }
    Ok(response)
}
