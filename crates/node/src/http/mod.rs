//! The HTTP API. Users' text, such as a job's ID, travels in JSON or the query string, never in a path.

mod audit;
mod auth;
mod backup;
mod bodies;
mod console;
mod feeds;
mod inbox;
mod live;
mod loads;
mod monitor;
mod openapi;
mod order;
mod outputs;
mod queries;
mod routes;
mod schedules;
mod socket;
mod trust;
mod upgrade;
mod warnings;
mod writes;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use schemars::JsonSchema;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use self::auth::Caller;
pub use self::auth::{Admission, Role, TokenDigest, Tokens};
use self::bodies::Bodies;
pub use self::inbox::INBOX_FOLDER;
use self::inbox::Inbox;
pub use self::order::{POSITION_HEADER, POSITION_WANTED};
use self::outputs::{OutputParams, send_file, send_output};
use self::routes::Routes;
pub use self::socket::{Lobby, tune};
pub use self::trust::{Gate, Trust};
use crate::{Delivery, Error, ErrorKind, Node, Result, api};

const WAIT_MAX: Duration = Duration::from_secs(60);
const RETRY_AFTER_S: u16 = 1;
const DEFAULT_PAGE_ITEMS: usize = 50;
const LISTINGS_AT_ONCE_MAX: usize = 2;

#[derive(Clone)]
struct Api {
    node: Node,
    tokens: Tokens,
    inbox: Inbox,
    bodies: Bodies,
    inflater: Arc<writes::Inflater>,
    /// A page of jobs has all their SQL, and can take tens of megabytes to make.
    listings: Arc<Semaphore>,
}

pub fn router(node: Node, tokens: Tokens, data_dir: &Path) -> io::Result<Router> {
    let api = Api {
        node,
        tokens,
        inbox: Inbox::open(data_dir)?,
        bodies: Bodies::new(),
        inflater: Arc::default(),
        listings: Arc::new(Semaphore::new(LISTINGS_AT_ONCE_MAX)),
    };
    let mut routes = Routes::new(api);
    for add_to in [
        add_to,
        audit::add_to,
        backup::add_to,
        feeds::add_to,
        live::add_to,
        monitor::add_to,
        queries::add_to,
        schedules::add_to,
        loads::add_to,
        upgrade::add_to,
        warnings::add_to,
        writes::add_to,
    ] {
        add_to(&mut routes);
    }
    Ok(routes.into_router().merge(console::router()))
}

fn add_to(routes: &mut Routes) {
    routes.get("/health", None, health, "Succeeds if the process runs");
    routes.get("/ready", None, ready, "Succeeds if the box can reach a leader that has a majority, and has caught up");
    routes.get("/v1/disk", Role::Write, try_disk, "Answers once this box's disk has answered a small write");
    routes.get("/v1/status", Role::Read, status, "The grid as this box sees it");
    routes.get("/v1/tables", Role::Read, tables, "Lists tables");
    routes.get("/v1/windows", Role::Read, windows, "A table's windows, newest first");
    routes.get("/v1/jobs", Role::Read, jobs, "Jobs, newest first");
    routes.get("/v1/job", Role::Read, job, "A job, once it has ended or the wait is over");
    outputs::add_to(routes);
    routes.post("/v1/explain", Role::Read, explain, "Shows how a query would run");
    routes.post("/v1/job/cancel", Role::Analyst, cancel, "Cancels a running job. An analyst may cancel only its own");
    routes.post("/v1/tables", Role::Admin, create_table, "Creates a table");
    routes.post("/v1/table/alter", Role::Admin, alter_table, "Adds columns or a key to a table, or sets its options");
    routes.post("/v1/table/drop", Role::Admin, drop_table, "Drops a table with all its input. Results are kept");
    routes.put("/v1/upload", Role::Write, upload, "Stores a file in this box's inbox for an hour");
    routes.post(
        "/v1/ingest",
        Role::Write,
        ingest,
        "Takes files from the inbox, and answers once they are acknowledged",
    );
    routes.post("/v1/jobs", Role::Admin, submit, "Submits a job, and returns it at once");
    routes.post(
        "/v1/found",
        Role::Admin,
        found,
        "Starts the log of a new cluster, once. A repeat with the same key succeeds too",
    );
    routes.post(
        "/v1/recover",
        Role::Admin,
        recover,
        "Goes on from the newest log in reach and the results that boxes hold. The rest is lost",
    );
}

impl Error {
    fn status(&self) -> StatusCode {
        match self.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorKind::Forbidden => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::IdTaken | ErrorKind::NotNow => StatusCode::CONFLICT,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let retry = (self.kind == ErrorKind::Unavailable).then_some([(header::RETRY_AFTER, RETRY_AFTER_S)]);
        (self.status(), retry, Json(self)).into_response()
    }
}

/// A JSON body, refused in the API's own form of error.
struct Payload<T>(T);

impl<T: DeserializeOwned> FromRequest<Api> for Payload<T> {
    type Rejection = Error;

    async fn from_request(request: Request, api: &Api) -> Result<Self> {
        let body = Bytes::from_request(request, api).await.map_err(|rejection| match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Error::invalid(rejection),
            _ => Error::unavailable(rejection),
        })?;
        serde_json::from_slice(&body).map(Self).map_err(Error::invalid)
    }
}

/// A query string, likewise.
struct Params<T>(T);

impl<T: DeserializeOwned> FromRequestParts<Api> for Params<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(Error::invalid)
    }
}

#[derive(Deserialize, JsonSchema)]
struct JobParams {
    id: String,
}

#[derive(Deserialize, JsonSchema)]
struct WaitParams {
    id: String,
    /// 60,000 at most.
    #[serde(default)]
    wait_ms: u64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct PageParams {
    /// The position of the last item on the page before.
    before: Option<u64>,
    limit: Option<usize>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct WindowsParams {
    table: String,
    /// Only windows that start before this time.
    before: Option<String>,
    limit: Option<usize>,
}

#[derive(Deserialize, JsonSchema)]
struct UploadParams {
    /// Up to 64 letters, digits and hyphens.
    key: String,
}

#[derive(Deserialize, JsonSchema)]
struct FoundParams {
    key: Option<u64>,
}

async fn health() -> &'static str {
    "up\n"
}

async fn ready(State(api): State<Api>) -> Result<&'static str> {
    api.node.ready().await.map(|()| "ready\n")
}

async fn try_disk(State(api): State<Api>) -> Json<()> {
    api.node.disk_trial.run().await;
    Json(())
}

async fn status(State(api): State<Api>) -> Json<api::Status> {
    Json(api.node.status())
}

async fn found(State(api): State<Api>, Params(params): Params<FoundParams>) -> Result<Json<()>> {
    api.node.found(params.key).await.map(Json)
}

async fn recover(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Result<Json<()>> {
    api.node.recover(&caller.0).await.map(Json)
}

async fn tables(State(api): State<Api>) -> Result<Json<Vec<api::Table>>> {
    api.node.tables().await.map(Json)
}

async fn create_table(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::CreateTable>,
) -> Result<Json<api::Table>> {
    api.node.create_table(&caller.0, request.statement).await.map(Json)
}

async fn alter_table(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::AlterTable>,
) -> Result<Json<api::Table>> {
    api.node.alter_table(&caller.0, request.statement).await.map(Json)
}

async fn drop_table(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::DropTable>,
) -> Result<Json<()>> {
    api.node.drop_table(&caller.0, request).await.map(Json)
}

async fn windows(
    State(api): State<Api>,
    Params(params): Params<WindowsParams>,
) -> Result<Json<Vec<api::WindowTotals>>> {
    api.node
        .windows_before(&params.table, params.before.as_deref(), params.limit.unwrap_or(DEFAULT_PAGE_ITEMS))
        .await
        .map(Json)
}

async fn upload(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Params(params): Params<UploadParams>,
    body: Body,
) -> Result<Json<()>> {
    api.inbox.receive(&caller.0, &params.key, body, api.node.disk_reserve()).await.map(Json)
}

async fn ingest(
    State(api): State<Api>,
    Extension(holder): Extension<TokenDigest>,
    Payload(request): Payload<api::Ingest>,
) -> Result<Json<Vec<api::Acknowledged>>> {
    let (table, source) = holder.write_to(&request.table, request.source)?;
    if holder.role == Role::Write && (request.is_unsplit || api.node.table(table).await?.is_lookup) {
        return Err(Error::new(ErrorKind::Forbidden, "this needs an admin token: a writer only adds rows to windows"));
    }
    let claimed =
        request.files.iter().map(|file| api.inbox.claim(&holder.name, &file.key)).collect::<Result<Vec<_>>>()?;
    let window = request.window.map(|window| window.parse().map_err(Error::invalid)).transpose()?;
    let deliveries = request.files.into_iter().zip(&claimed);
    let deliveries = deliveries.map(|(file, claimed)| {
        let delivery = Delivery { name: file.name, path: claimed.path.clone(), content: None };
        crate::push::Pushed { delivery, is_whole: file.is_whole, is_unsplit: request.is_unsplit }
    });
    if let Some(column) = request.merge_on {
        return api.node.merge(&holder.name, table, column, Vec::from_iter(deliveries)).await.map(Json);
    }
    api.node.ingest_as(&holder.name, table, source.as_deref(), window, Vec::from_iter(deliveries)).await.map(Json)
}

async fn submit(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Payload(request): Payload<api::Submit>,
) -> Result<Json<api::Job>> {
    api.node.submit(&caller.0, request).await.map(Json)
}

async fn explain(State(api): State<Api>, Payload(request): Payload<api::Explain>) -> Result<Json<api::Explanation>> {
    api.node.explain(request).await.map(Json)
}

async fn jobs(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(role): Extension<Role>,
    Params(params): Params<PageParams>,
) -> Result<Json<Vec<api::Job>>> {
    let _turn = api.listings.acquire().await;
    let jobs = api.node.jobs(params.before, params.limit.unwrap_or(DEFAULT_PAGE_ITEMS)).await?;
    Ok(Json(jobs.into_iter().map(|job| as_seen_by(job, &caller, role)).collect()))
}

async fn job(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(role): Extension<Role>,
    Params(params): Params<WaitParams>,
) -> Result<Json<api::Job>> {
    let job = api.node.job(&params.id, Duration::from_millis(params.wait_ms).min(WAIT_MAX)).await?;
    Ok(Json(as_seen_by(job, &caller, role)))
}

/// An error may quote a cell of the readings, so it is as private as the query's output.
fn as_seen_by(mut job: api::Job, caller: &Caller, role: Role) -> api::Job {
    let is_own = role >= Role::Analyst && job.submitted_by == caller.0;
    if role < Role::Admin && !is_own && xorcast_catalog::is_query_id(&job.job_id) {
        if job.state == api::JobState::Failed {
            job.reason = Some("only its own token and admins see why a query has failed".into());
        }
        job.timeline.iter_mut().for_each(|event| event.detail.clear());
    }
    job
}

async fn cancel(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(role): Extension<Role>,
    Params(params): Params<JobParams>,
) -> Result<Json<api::Job>> {
    if role < Role::Admin && api.node.find_job(&params.id).await?.submitted.who != caller.0 {
        return Err(Error::new(ErrorKind::Forbidden, "this needs an admin token, since the job is someone else's"));
    }
    api.node.cancel(&caller.0, &params.id).await.map(Json)
}
