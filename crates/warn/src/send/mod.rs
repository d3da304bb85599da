//! One visit to a receiver: read what it holds, and tell it what is newer.

mod alertmanager;
mod mqtt;

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::timeout;

use crate::{Receiver, Recollection, Told, View};

/// For each answer.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
const VISIT_TIME_MAX: Duration = Duration::from_secs(120);
/// Of what a receiver holds.
const HELD_BYTES_MAX: usize = 32 << 20;

pub struct Sender {
    receiver: Receiver,
    recollection: Recollection,
}

impl Sender {
    pub fn new(receiver: Receiver) -> Self {
        Self { receiver, recollection: Recollection::default() }
    }

    /// `view` is awaited once the receiver has answered, so that a slow one gets the newest word. It gives none if this box
    /// may no longer speak.
    pub async fn visit(&mut self, view: impl Future<Output = Option<View>>) -> Result<Option<Told>, String> {
        let (url, view) = (self.receiver.parsed()?, async { view.await.context("this box may no longer lead") });
        let visit = async {
            match url.scheme() {
                "mqtt" | "mqtts" => mqtt::visit(&self.receiver, &url, view).await.map(|()| None),
                _ => alertmanager::visit(&self.receiver, &url, &mut self.recollection, view).await.map(Some),
            }
        };
        let visited = timeout(VISIT_TIME_MAX, visit).await.context("it is too slow");
        visited.flatten().map_err(|error| format!("{error:#}"))
    }
}

/// The box has one thread for the log and the link, and a receiver may hold megabytes.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
