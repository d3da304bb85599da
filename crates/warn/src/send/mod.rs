//! One visit to a receiver: read what it holds, and tell it what is newer.

mod alertmanager;
mod mqtt;

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use minicbor::{Decode, Encode};
use tokio::net::TcpStream;
use tokio::time::timeout;
use xorcast_model::NodeId;

use crate::{Held, Notice, Receiver, Scope};

/// For each answer.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
pub const READ_TIME_MAX: Duration = Duration::from_secs(20);
pub const VISIT_TIME_MAX: Duration = Duration::from_secs(120);
/// Of what a receiver holds.
const HELD_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Default, Encode, Decode)]
pub struct Plan {
    #[n(0)]
    pub scope: Scope,
    /// The box whose visit it is, unless that speaks for the log.
    #[n(1)]
    pub speaker: Option<NodeId>,
}

/// `advise` is asked once the receiver has answered, so that a slow one gets the newest word.
pub async fn visit<F>(receiver: &Receiver, plan: &Plan, advise: impl FnOnce(Held) -> F) -> Result<(), String>
where
    F: Future<Output = Result<Vec<Notice>, String>>,
{
    let (url, advise) = (receiver.parsed()?, |held| async { advise(held).await.map_err(|reason| anyhow!(reason)) });
    let visit = async {
        match url.scheme() {
            "mqtt" | "mqtts" => mqtt::visit(receiver, &url, plan, advise).await,
            _ => alertmanager::visit(receiver, &url, &plan.scope, advise).await,
        }
    };
    within(VISIT_TIME_MAX, visit).await.map_err(|error| format!("{error:#}"))
}

/// Whether this box has a way to it. Several may try at once, as they could not with visits to a broker.
pub async fn connect(receiver: &Receiver) -> Result<(), String> {
    let url = receiver.parsed()?;
    let port = url.port_or_known_default().unwrap_or(mqtt::default_port(receiver));
    let address = format!("{}:{port}", url.host_str().unwrap_or_default());
    let connect = async { Ok(TcpStream::connect(address).await?) };
    within(ANSWER_WAIT_MAX, connect).await.map(drop).map_err(|error| error.to_string())
}

async fn within<T>(time: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(time, work).await.context("it is too slow").flatten()
}
