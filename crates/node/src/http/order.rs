//! Keeps a stale copy of a request from undoing a later request.

use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use xorcast_catalog::Asker;

use super::Api;
use crate::{Error, Result};

/// A position of the log that a box has given the client, or [`POSITION_WANTED`].
pub const POSITION_HEADER: &str = "xorcast-position";
/// The box then does nothing, and answers 428 with a position.
pub const POSITION_WANTED: &str = "ask";

pub(super) async fn keep(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let given = request.headers().get(POSITION_HEADER).map(|it| it.to_str().unwrap_or_default());
    if given == Some(POSITION_WANTED) {
        let position = api.node.catalog.position(api.node.deadline()).await?;
        // A client that is still sending its body would not see the answer.
        _ = axum::body::Bytes::from_request(request, &api).await;
        return Ok((StatusCode::PRECONDITION_REQUIRED, [(POSITION_HEADER, position)]).into_response());
    }
    let invalid = |_| Error::invalid(format!("{POSITION_HEADER} is {POSITION_WANTED}, or a number that a box gave"));
    let asked_at = given.map(str::parse).transpose().map_err(invalid)?;
    Ok(Asker::new(asked_at).serve(next.run(request)).await)
}
