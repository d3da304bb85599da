//! Requests that a box may take long over, so that only one is asked at a time.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use xorcast_node::api::Sql;
use xorcast_node::{Error, ErrorKind};

use super::{Client, HEDGE_DELAY, Miss, ONE_BOX_WAIT_MAX, PATIENCE, body, parsed, send, send_within};
use crate::cluster::NodeState;

const SMALL_QUERY_WAIT_MAX: Duration = Duration::from_secs(5);
const QUERY_WAIT_MAX: Duration = Duration::from_secs(900);
const LONG_POLL_WAIT_MAX: Duration = Duration::from_secs(40);

pub struct Answer {
    pub file: Bytes,
    pub notices: Vec<String>,
}

impl Answer {
    async fn of(response: Response) -> Result<Self, Miss> {
        let notices = response.headers().get_all("xorcast-notice").iter();
        let notices = notices.map(|it| String::from_utf8_lossy(it.as_bytes()).replace("\\\"", "\"")).collect();
        Ok(Self { notices, file: body(response).await? })
    }

    pub fn is_settled(&self) -> bool {
        self.notices.iter().all(|it| it.starts_with(xorcast_node::api::GIVEN_UP_NOTICE))
    }
}

impl Client {
    /// If the first box that answers can run it by itself, and has no doubt about it.
    pub async fn small_query(&self, request: &Sql) -> Option<Answer> {
        let request = Sql { only_if_small: true, ..request.clone() };
        let ask = async |node: &NodeState| {
            Answer::of(send(self.request(node, Method::POST, "/v1/sql").json(&request)).await?).await
        };
        self.any_box(SMALL_QUERY_WAIT_MAX, ask).await.ok().filter(Answer::is_settled)
    }

    pub async fn query(&self, request: &Sql) -> Result<Answer, Error> {
        let build = |node: &NodeState| self.request(node, Method::POST, "/v1/sql").json(request);
        self.in_turn(QUERY_WAIT_MAX, build, Answer::of).await
    }

    /// For a request with `wait_ms`.
    pub async fn wait_for<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T, Error> {
        let build = |node: &NodeState| self.request(node, Method::GET, path).query(query);
        self.in_turn(LONG_POLL_WAIT_MAX, build, parsed).await
    }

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

    /// It stays with a box for as long as that answers.
    async fn in_turn<T>(
        &self,
        wait: Duration,
        build: impl Fn(&NodeState) -> RequestBuilder,
        read: impl AsyncFn(Response) -> Result<T, Miss>,
    ) -> Result<T, Error> {
        let mut give_up = None;
        loop {
            let node = self.nodes.lock()[0].clone();
            let ask = async {
                send(self.request(&node, Method::GET, "/ready").timeout(ONE_BOX_WAIT_MAX)).await?;
                read(send_within(wait, build(&node)).await?).await
            };
            match self.unless_silent(&node, ask).await {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && Instant::now() < *give_up.get_or_insert(Instant::now() + PATIENCE) =>
                {
                    sleep(HEDGE_DELAY).await;
                    let nodes = &mut *self.nodes.lock();
                    let is_first = nodes[0].name == node.name;
                    nodes.rotate_left(is_first.into());
                }
                outcome => return outcome,
            }
        }
    }
}
