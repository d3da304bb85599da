//! Sending a job's requests, and how they fail.

use bytes::Bytes;
use futures::{Stream, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::EngineError;
use xorcast_model::{JobError, NodeId, wire};
use xorcast_net::{CallError, Class, Link};
use xorcast_vault::VaultError;

use super::{Describe, Request, StagePart, StageRef};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Failure {
    /// The box that was asked did not answer, or cannot do the work. Another may.
    Box(String),
    Job(JobError),
    /// The work is too large for the box. It fails the job if it is too large for others too.
    Memory(String),
}

pub type Outcome<T> = Result<T, Failure>;

impl Failure {
    pub fn of_box(reason: &str) -> Self {
        Self::Box(reason.to_owned())
    }

    pub fn stalled() -> Self {
        Self::of_box("the box answers pings, but its work does not move")
    }

    pub fn into_job_error(self, node: NodeId) -> JobError {
        match self {
            Self::Box(reason) => JobError::Unavailable { reason, nodes: vec![node] },
            Self::Job(error) => error,
            Self::Memory(reason) => JobError::Query(reason),
        }
    }
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        Self::Box(error.to_string())
    }
}

impl From<wire::Malformed> for Failure {
    fn from(error: wire::Malformed) -> Self {
        Self::Box(error.to_string())
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::Box(error.to_string())
    }
}

impl From<EngineError> for Failure {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Invalid(reason) | EngineError::Query(reason) => Self::Job(JobError::Query(reason)),
            EngineError::Local(reason) => Self::Box(reason),
            EngineError::Memory(_) => Self::Memory(error.to_string()),
        }
    }
}

impl From<VaultError> for Failure {
    fn from(error: VaultError) -> Self {
        match error {
            VaultError::Unavailable { reason, boxes: nodes } => Self::Job(JobError::Unavailable { reason, nodes }),
            VaultError::TooLarge { .. } => Self::Job(JobError::Query(format!("a row is too large to store: {error}"))),
            other => Self::Box(other.to_string()),
        }
    }
}

pub async fn call<R: Request>(link: &Link, peer: NodeId, class: Class, request: &R) -> Outcome<R::Reply> {
    wire::decode(&link.call(peer, R::SERVICE, class, wire::encode(request)).await?)?
}

/// Fails unless the stage's coordinator answers that it still runs it.
pub async fn check_running(link: &Link, stage: StageRef) -> Outcome<()> {
    let request = Describe { stage: stage.key, part: StagePart::Nothing };
    link.unless_hung(call(link, stage.coordinator, Class::Control, &request))
        .await
        .ok_or_else(Failure::stalled)?
        .map(drop)
}

pub fn multicall<R: Request>(
    link: &Link,
    peers: &[NodeId],
    class: Class,
    request: &R,
) -> impl Stream<Item = (NodeId, Outcome<R::Reply>)> + Send + Unpin + use<R> {
    link.multicall(peers, R::SERVICE, class, wire::encode(request)).map(decode_reply)
}

/// Through one box of each other segment. The request may be served more than once.
pub fn multicall_by_segment<R: Request>(
    link: &Link,
    peers: &[NodeId],
    class: Class,
    request: &R,
) -> impl Stream<Item = (NodeId, Outcome<R::Reply>)> + Send + Unpin + use<R> {
    link.multicall_by_segment(peers, R::SERVICE, class, wire::encode(request)).map(decode_reply)
}

fn decode_reply<T: DeserializeOwned>((peer, reply): (NodeId, Result<Bytes, CallError>)) -> (NodeId, Outcome<T>) {
    (peer, reply.map_err(Failure::from).and_then(|reply| wire::decode(&reply)?))
}
