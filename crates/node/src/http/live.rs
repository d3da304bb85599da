//! The routes of live results. None needs a leader.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use chrono::{DateTime, SecondsFormat};

use super::{Api, JobParams, Params, Role, Routes, WAIT_MAX};
use crate::{Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/live", Role::Read, live, "A schedule's newest figures in reach, as CSV. They are not committed");
    routes.get("/v1/live/input", Role::Read, input, "The files of the live result that has this Xorcast-Live-Id");
    routes.get("/v1/live/schedules", Role::Read, schedules, "The schedules that have live results");
}

async fn live(State(api): State<Api>, asked: HeaderMap, Params(mut query): Params<api::LiveQuery>) -> Result<Response> {
    query.wait_ms = query.wait_ms.min(WAIT_MAX.as_millis() as u64);
    let (label, file) = api.node.live_result(&query).await?;
    let time = |unix_ms| {
        DateTime::from_timestamp_millis(unix_ms).unwrap_or_default().to_rfc3339_opts(SecondsFormat::Secs, true)
    };
    let tag = format!("\"{}\"", label.id);
    let is_known = asked.get(header::IF_NONE_MATCH).is_some_and(|known| *known == tag);
    let headers = [
        ("etag", tag),
        ("xorcast-live-id", label.id),
        ("xorcast-window", label.window.to_string()),
        ("xorcast-as-of", time(label.as_of_unix_ms)),
        ("xorcast-segments", Vec::from_iter(label.segments.iter().map(|it| it.0.to_string())).join(",")),
        ("xorcast-log-heard-at", time(label.log_heard_unix_ms)),
        ("xorcast-island", label.is_of_island.to_string()),
        ("xorcast-conflicting-rows", label.conflicting_rows.to_string()),
        ("cache-control", "no-store".to_owned()),
    ];
    let history = label.recall.map(|it| {
        [
            ("xorcast-history-windows", it.windows.to_string()),
            ("xorcast-history-missing", it.missing.to_string()),
            ("xorcast-history-provisional", it.provisional.to_string()),
            ("xorcast-history-last-final", it.last_final.map(|it| it.to_string()).unwrap_or_default()),
        ]
    });
    if is_known {
        return Ok((StatusCode::NOT_MODIFIED, headers, history, ()).into_response());
    }
    Ok((headers, history, super::send_file(file).await?).into_response())
}

async fn input(State(api): State<Api>, Params(params): Params<JobParams>) -> Result<Json<api::LiveInput>> {
    let _turn = api.listings.acquire().await;
    api.node.live_input(params.id).await.map(Json)
}

async fn schedules(State(api): State<Api>) -> Json<Vec<api::LiveSchedule>> {
    Json(api.node.live_schedules())
}
