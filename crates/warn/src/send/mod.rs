//! One visit to a receiver: read what it holds, and tell it what is newer.

mod alertmanager;
mod mqtt;

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use minicbor::{Decode, Encode};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{Notice, Receiver, Recollection, Told, View};

/// For each answer.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
const VISIT_TIME_MAX: Duration = Duration::from_secs(120);
/// Of what a receiver holds.
const HELD_BYTES_MAX: usize = 32 << 20;

/// What a receiver holds.
#[derive(Encode, Decode)]
pub struct Held {
    /// When it started, if it forgets what has ended.
    #[n(0)]
    life: Option<String>,
    #[n(1)]
    notices: Vec<Notice>,
}

/// Decides what one receiver is told.
#[derive(Default)]
pub struct Sender {
    recollection: Recollection,
    /// For a receiver that forgets, what it is being told and by which view.
    under_way: Option<(Vec<Notice>, View)>,
}

impl Sender {
    pub async fn advise(&mut self, Held { life, notices: mut held }: Held, view: View) -> Option<Vec<Notice>> {
        if let Some(life) = &life {
            held = self.recollection.complete(life, held, &view);
        }
        let (notices, view) = aside(move || (view.notices(&held), view)).await.ok()?;
        self.under_way = life.map(|_| (notices.clone(), view));
        Some(notices)
    }

    /// After each visit.
    pub fn finish(&mut self, has_arrived: bool) -> Option<Told> {
        let (notices, view) = self.under_way.take().filter(|_| has_arrived)?;
        self.recollection.note(&notices);
        Some(self.recollection.told(&view))
    }
}

/// `advise` is asked once the receiver has answered, so that a slow one gets the newest word.
pub async fn visit<F>(receiver: &Receiver, advise: impl FnOnce(Held) -> F) -> Result<(), String>
where
    F: Future<Output = Result<Vec<Notice>, String>>,
{
    let (url, advise) = (receiver.parsed()?, |held| async { advise(held).await.map_err(|reason| anyhow!(reason)) });
    let visit = async {
        match url.scheme() {
            "mqtt" | "mqtts" => mqtt::visit(receiver, &url, advise).await,
            _ => alertmanager::visit(receiver, &url, advise).await,
        }
    };
    let visited = timeout(VISIT_TIME_MAX, visit).await.context("it is too slow");
    visited.flatten().map_err(|error| format!("{error:#}"))
}

/// Whether this box has a way to it. Several may try at once, as they could not with visits to a broker.
pub async fn connect(receiver: &Receiver) -> Result<(), String> {
    let url = receiver.parsed()?;
    let port = url.port_or_known_default().unwrap_or(mqtt::default_port(receiver));
    let address = format!("{}:{port}", url.host_str().unwrap_or_default());
    TcpStream::connect(address).await.map(drop).map_err(|error| error.to_string())
}

/// The box has one thread for the log and the link, and a receiver may hold megabytes.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
