//! Requests that a box may take long over, so that only one is asked at a time.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use xorcast_node::api::Sql;
use xorcast_node::{Error, ErrorKind};

use super::{ANSWER_WAIT_MAX, Client, HEDGE_DELAY, Miss, ONE_BOX_WAIT_MAX, PATIENCE, body, parsed, send, send_within};
use crate::cluster::NodeState;

const SMALL_QUERY_WAIT_MAX: Duration = Duration::from_secs(5);
const QUERY: Waits =
    Waits { ready: ONE_BOX_WAIT_MAX, answer: Duration::from_secs(900), lengthenings: 0, retries: PATIENCE };
const LONG_POLL: Waits = Waits { answer: Duration::from_secs(40), ..QUERY };
/// A box begins its answer only when it has fetched all. The first wait is short all the same, as that box may be stuck.
const DOWNLOAD: Waits = Waits {
    ready: Duration::from_secs(1),
    answer: Duration::from_secs(60),
    lengthenings: 3,
    retries: Duration::from_secs(240),
};
/// The next box begins from nothing, so few large steps waste the least.
const LENGTHENING: u32 = 8;

struct Waits {
    /// For the first box to say that it is ready. It grows, since a handshake over a long round trip takes longer.
    ready: Duration,
    /// For an answer's start.
    answer: Duration,
    /// So often the next box gets longer, if that was not enough. Such a try is no failure.
    lengthenings: u32,
    /// From the first failure on.
    retries: Duration,
}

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
        self.in_turn(QUERY, build, Answer::of).await
    }

    /// For a request with `wait_ms`.
    pub async fn wait_for<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T, Error> {
        let build = |node: &NodeState| self.request(node, Method::GET, path).query(query);
        self.in_turn(LONG_POLL, build, parsed).await
    }

    /// Each begins at another box, so that many share the load.
    pub async fn download(&self, path: &str, query: &impl Serialize) -> Result<Bytes, Error> {
        let mut nodes = self.nodes.lock().clone();
        nodes.shuffle(&mut rand::rng());
        let build = |node: &NodeState| self.request(node, Method::GET, path).query(query);
        self.through(nodes).in_turn(DOWNLOAD, build, body).await
    }

    /// It stays with a box for as long as that answers.
    async fn in_turn<T>(
        &self,
        mut waits: Waits,
        build: impl Fn(&NodeState) -> RequestBuilder,
        read: impl AsyncFn(Response) -> Result<T, Miss>,
    ) -> Result<T, Error> {
        let mut give_up = None;
        loop {
            let (node, began) = (self.nodes.lock()[0].clone(), Instant::now());
            let ask = async {
                send(self.request(&node, Method::GET, "/ready").timeout(waits.ready)).await?;
                read(send_within(waits.answer, build(&node)).await?).await
            };
            let outcome = self.unless_silent(&node, ask).await;
            if began.elapsed() >= waits.answer && waits.lengthenings > 0 {
                (waits.answer, waits.lengthenings, give_up) =
                    (waits.answer * LENGTHENING, waits.lengthenings - 1, None);
            }
            match outcome {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && Instant::now() < *give_up.get_or_insert(Instant::now() + waits.retries) =>
                {
                    waits.ready = ANSWER_WAIT_MAX.min(waits.ready + HEDGE_DELAY * 2);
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

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::get;
    use futures::{StreamExt, stream};

    use super::*;
    use crate::client::testing::client_of;

    /// In minutes, from boxes that take so many to begin their answer.
    async fn time_to_download(minutes: [u64; 2]) -> u64 {
        // The paused clock then takes small steps while a request is in a socket.
        tokio::spawn(stream::repeat(Duration::from_millis(10)).for_each(sleep));
        let fake_box = |minutes: u64| {
            let rows = get(move || sleep(Duration::from_secs(60 * minutes)));
            Router::new().route("/health", get(async || ())).route("/ready", get(async || ())).route("/rows", rows)
        };
        let (client, began) = (client_of(minutes.map(fake_box)).await, Instant::now());
        client.download("/rows", &[("id", "a")]).await.unwrap();
        began.elapsed().as_secs() / 60
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_comes_though_every_box_needs_minutes_to_begin_it() {
        assert_eq!(time_to_download([10, 10]).await, 1 + 8 + 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_soon_leaves_a_box_that_is_stuck() {
        for _ in 0..4 {
            assert!(time_to_download([1_000, 0]).await <= 1);
        }
    }
}
