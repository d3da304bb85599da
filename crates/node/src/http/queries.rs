//! The requests that run queries.

use axum::extract::State;
use axum::http::HeaderValue;
use axum::response::Response;
use axum::{Extension, Json};

use super::auth::Caller;
use super::{Api, Payload, Role, Routes, send_file};
use crate::{Answer, Error, Result, api};

/// Some clients and proxies take no more than 8 KiB of headers.
const NOTICE_CHARS_MAX: usize = 1_000;

pub(super) fn add_to(routes: &mut Routes) {
    routes.post(
        "/v1/sql",
        Role::Analyst,
        answer,
        "Runs a query and gives its CSV or Parquet file. Hanging up cancels it",
    );
    routes.post(
        "/v1/queries",
        Role::Analyst,
        start,
        "Starts a query, and returns its job at once. Both are kept for ten minutes after it ends",
    );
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
