//! A request to one box may take any time, unless that box has stopped answering or its disk hangs.

use std::time::Duration;

use reqwest::Method;
use tokio::time::{sleep, timeout};
use xorcast_node::Error;

use super::{Client, Miss};
use crate::cluster::NodeState;

const LIVENESS_PERIOD: Duration = Duration::from_secs(2);
/// Each trial is a write to the flash. So this is longer than most requests take, and than a follower's poll.
const DISK_TRIAL_PERIOD: Duration = Duration::from_secs(20);
/// For one byte. A disk counts as failing after a sixth of this, but its box may still get through its work.
const DISK_WAIT_MAX: Duration = Duration::from_secs(60);

impl Client {
    pub(super) async fn unless_silent<T>(
        &self,
        node: &NodeState,
        ask: impl Future<Output = Result<T, Miss>>,
    ) -> Result<T, Error> {
        tokio::select! {
            answer = ask => answer.map_err(|miss| miss.into_error(node)),
            error = self.silence_of(node) => Err(error),
        }
    }

    pub(super) async fn silence_of(&self, node: &NodeState) -> Error {
        tokio::select! {
            error = first_error(LIVENESS_PERIOD, || self.probe(node, "/health")) => error,
            error = first_error(DISK_TRIAL_PERIOD, || self.try_disk(node)) => error,
        }
    }

    /// Any answer will do. Release 0.8.0 has no such trial, and a token that cannot write gets none.
    pub(super) async fn try_disk(&self, node: &NodeState) -> Result<(), Error> {
        let trial = timeout(DISK_WAIT_MAX, self.request(node, Method::GET, "/v1/disk").send()).await;
        let hangs = |_| format!("{}: its disk has not answered for {} s", node.name, DISK_WAIT_MAX.as_secs());
        trial.map(drop).map_err(hangs).map_err(Error::unavailable)
    }
}

async fn first_error<F: Future<Output = Result<(), Error>>>(period: Duration, check: impl Fn() -> F) -> Error {
    loop {
        sleep(period).await;
        if let Err(error) = check().await {
            return error;
        }
    }
}
