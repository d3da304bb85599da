//! Fetches a live result.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use reqwest::Method;
use reqwest::header::HeaderMap;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use xorcast_node::api::{LiveQuery, Status};
use xorcast_node::{Error, ErrorKind};

use super::{Client, HEDGE_DELAY, Miss, PATIENCE, body, json, parsed, send_within};
use crate::cluster::NodeState;

const LEADER_SEARCH_MAX: Duration = Duration::from_secs(2);
const ONE_WAIT_MAX: Duration = Duration::from_secs(10);

impl Client {
    /// Through that box, or else through one that has the log if any answers.
    pub async fn live(&self, mut query: LiveQuery, node: Option<&str>, wait: Duration) -> Result<(HeaderMap, Bytes)> {
        let (began, nodes) = (Instant::now(), self.nodes.lock().clone());
        let named = node.map(|name| NodeState::position(&nodes, name)).transpose()?;
        loop {
            let node = match named {
                Some(position) => nodes[position].clone(),
                None => self.box_in_best_reach().await?,
            };
            query.wait_ms = wait.saturating_sub(began.elapsed()).min(ONE_WAIT_MAX).as_millis() as u64;
            let ask = async {
                let response =
                    send_within(2 * PATIENCE, self.request(&node, Method::GET, "/v1/live").query(&query)).await?;
                Ok::<_, Miss>((response.headers().clone(), body(response).await?))
            };
            let patience = if named.is_some() { wait } else { wait.max(PATIENCE) };
            match ask.await.map_err(|miss| miss.into_error(&node)) {
                Err(error) if error.kind == ErrorKind::NotNow && began.elapsed() < wait => sleep(HEDGE_DELAY).await,
                Err(error) if error.kind == ErrorKind::Unavailable && began.elapsed() < patience => {
                    sleep(HEDGE_DELAY).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    /// For a request that needs no leader: through that box, or else as above.
    pub async fn get_in_reach<T: DeserializeOwned>(&self, path: &str, node: Option<&str>) -> Result<T> {
        let nodes = self.nodes.lock().clone();
        let node = match node {
            Some(name) => nodes[NodeState::position(&nodes, name)?].clone(),
            None => self.box_in_best_reach().await?,
        };
        let ask = async { parsed(send_within(PATIENCE, self.request(&node, Method::GET, path)).await?).await };
        Ok(ask.await.map_err(|miss| miss.into_error(&node))?)
    }

    async fn box_in_best_reach(&self) -> Result<NodeState, Error> {
        let ask = async |node: &NodeState, needs_leader: bool| {
            let status: Status = json(self.request(node, Method::GET, "/v1/status")).await?;
            let is_fit = status.leader.is_some() || !needs_leader;
            is_fit.then(|| node.clone()).ok_or_else(|| Miss::Silent("it has no leader".into()))
        };
        match self.any_box(LEADER_SEARCH_MAX, async |node| ask(node, true).await).await {
            Ok(node) => Ok(node),
            Err(_) => self.any_box(PATIENCE, async |node| ask(node, false).await).await,
        }
    }
}
