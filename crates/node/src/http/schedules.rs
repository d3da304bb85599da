//! The routes of schedules and their results.

use axum::extract::State;
use axum::http::HeaderValue;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};

use super::{Api, Caller, JobParams, OutputParams, Params, Payload, Role, Routes, WAIT_MAX, send_file};
use crate::backdating::{EarlierResults, EffectiveFrom};
use crate::{Error, Result, api};

pub(super) fn add_to(routes: &mut Routes) {
    routes.get("/v1/schedules", Role::Read, schedules, "Lists schedules, in the order in which they go");
    routes.get("/v1/schedule/troubles", Role::Read, troubles, "Lists the windows of schedules that need an operator");
    routes.get(
        "/v1/schedule/unproved",
        Role::Read,
        unproved,
        "Lists the schedules that are not proved to stay in their windows, and state no reach",
    );
    routes.get("/v1/result", Role::Read, result, "The job that has a schedule's newest result, or a window's");
    routes.get(
        "/v1/result/output",
        Role::Read,
        result_output,
        "That result's file. The header Xorcast-Job-Id names its job",
    );
    routes.get("/v1/result/rows", Role::Read, rows, "One result as Parquet, with the further columns of results.NAME");
    routes.get("/v1/result/history", Role::Read, history, "One key's highest value in each window, as CSV");
    routes.get(
        "/v1/changes",
        Role::Read,
        changes,
        "Every result of a schedule in the order of their commits, and when each stopped being current",
    );
    routes.get("/v1/job/missing", Role::Read, missing, "What share of each key a job's result probably lacks");
    routes.get(
        "/v1/lookup/earlier-results",
        Role::Read,
        earlier_results,
        "The results that have read an earlier version of a lookup table",
    );
    routes.post(
        "/v1/lookup/effective-from",
        Role::Admin,
        backdate,
        "Makes a lookup table's present version hold from an earlier time. Those windows run again",
    );
    routes.post("/v1/schedules", Role::Admin, set_schedule, "Makes or replaces a schedule");
    routes.post(
        "/v1/schedule/remove",
        Role::Admin,
        remove_schedule,
        "Removes a schedule and cancels its running jobs and backfills. Its results stay",
    );
    routes.post(
        "/v1/schedule/accept-counts",
        Role::Admin,
        accept_counts,
        "Says that a fall in counts is no loss: results from this window on are not compared with earlier ones",
    );
    routes.post(
        "/v1/schedule/backfill",
        Role::Admin,
        backfill,
        "Runs past windows again, with the present SQL and lookup tables",
    );
}

async fn schedules(State(api): State<Api>) -> Result<Json<Vec<api::Schedule>>> {
    api.node.schedules().await.map(Json)
}

async fn earlier_results(
    State(api): State<Api>,
    Params(params): Params<super::feeds::TableParams>,
) -> Result<Json<Vec<EarlierResults>>> {
    api.node.earlier_results(&params.table).await.map(Json)
}

async fn backdate(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<EffectiveFrom>,
) -> Result<Json<Vec<EarlierResults>>> {
    api.node.backdate(&caller.0, request).await.map(Json)
}

async fn troubles(State(api): State<Api>) -> Result<Json<Vec<api::Trouble>>> {
    api.node.troubles().await.map(Json)
}

async fn unproved(State(api): State<Api>) -> Result<Json<Vec<api::UnprovedSchedule>>> {
    api.node.unproved_schedules().await.map(Json)
}

async fn set_schedule(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::SetSchedule>,
) -> Result<Json<api::Schedule>> {
    let mut schedule = api.node.set_schedule(&caller.0, request).await?;
    api.node.live.until_all_are_briefed().await;
    let all = api.node.live.briefing().all_schedules();
    schedule.not_live = all.iter().find(|it| it.name == schedule.name).and_then(|it| api.node.live_obstacle(it, &all));
    Ok(Json(schedule))
}

async fn remove_schedule(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::RemoveSchedule>,
) -> Result<Json<()>> {
    api.node.remove_schedule(&caller.0, request.name).await.map(Json)
}

async fn accept_counts(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::AcceptCounts>,
) -> Result<Json<api::AcceptCounts>> {
    api.node.accept_counts(&caller.0, request).await.map(Json)
}

async fn backfill(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Backfill>,
) -> Result<Json<api::Backfilled>> {
    api.node.backfill(&caller.0, request).await.map(Json)
}

async fn result(
    State(api): State<Api>,
    Params(mut query): Params<api::ResultQuery>,
) -> Result<Json<api::ScheduleResult>> {
    query.wait_ms = query.wait_ms.min(WAIT_MAX.as_millis() as u64);
    api.node.await_result(&query).await.map(Json)
}

async fn changes(State(api): State<Api>, Params(mut query): Params<api::ChangesQuery>) -> Result<Json<api::Changes>> {
    query.wait_ms = query.wait_ms.min(WAIT_MAX.as_millis() as u64);
    api.node.changes(&query).await.map(Json)
}

/// The headers say which result it is.
async fn result_output(api: State<Api>, Params(query): Params<api::ResultQuery>) -> Result<Response> {
    let job = result(api.clone(), Params(api::ResultQuery { shares: Some(false), ..query })).await?.0.job;
    let id = HeaderValue::from_bytes(job.job_id.as_bytes()).map_err(Error::invalid)?;
    let headers = [
        ("xorcast-window", job.windows.concat()),
        ("xorcast-provisional", job.provisional.to_string()),
        ("xorcast-later-rows", job.later_rows.map_or("unknown".into(), |rows| rows.to_string())),
    ];
    let params = OutputParams { id: job.job_id, offset: 0, provisional: job.provisional };
    Ok(([("xorcast-job-id", id)], headers, super::send_output(&api, params).await?).into_response())
}

async fn history(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(request): Params<api::History>,
) -> Result<Response> {
    send_file(api.node.history(&caller.0, request).await?).await
}

async fn rows(State(api): State<Api>, Params(request): Params<api::ResultRows>) -> Result<Response> {
    send_file(api.node.result_as_parquet(request).await?).await
}

async fn missing(State(api): State<Api>, Params(params): Params<JobParams>) -> Result<Json<api::Missing>> {
    api.node.missing(&params.id).await.map(Json)
}
