//! Talks to a cluster through whichever of its boxes answers first.

mod backup;
mod deal;
mod fetch;
mod ingest;
mod jobs;
mod live;
mod load;
mod queries;
#[cfg(test)]
mod testing;
mod turns;
mod watch;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout};
use xorcast_node::http::Role;
use xorcast_node::{Error, ErrorKind, Refusal};

pub use self::backup::BackupClient;
pub use self::fetch::Report;
use self::turns::Turns;
use crate::cluster::{NodeState, State};
use crate::config::token_path;
use crate::exit::bad_file;
use crate::tls;

/// Names a token file to use in place of those in the cluster's folder.
const TOKEN_FILE_VARIABLE: &str = "XORCAST_TOKEN_FILE";
/// After this much silence a second box is asked too, then a third. Every request is safe to repeat.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const ASKED_AT_ONCE_MAX: usize = 16;
/// Longer than a box takes to find that it cannot reach the log.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(20);
/// For what a box can answer by itself.
const ONE_BOX_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long to go on when no box can answer.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a change waits for its turn, while the log carries out others, or a copy of this one.
const TURN_WAIT_MAX: Duration = Duration::from_secs(120);

/// Between two pieces of an answer. One that moves may take any time.
const STILLNESS_MAX: Duration = Duration::from_secs(20);

const OVERTAKEN_TO_THE_END: &str = "other requests, or slow copies of this one, kept coming in between";
const OUTCOME_UNKNOWN: &str = "The change may have been made, and it is safe to ask again";

pub struct Client {
    http: reqwest::Client,
    token: String,
    /// The last to answer comes first.
    nodes: Mutex<Vec<NodeState>>,
}

/// Why one box gave no useful answer.
enum Miss {
    /// Nothing listens there, so the request had no effect.
    Refused,
    Silent(String),
    Said(Error),
}

/// Why no box gave the answer that was wanted.
enum Unanswered {
    Refused(Error),
    TimedOut(Error),
}

impl Client {
    pub fn open(dir: &Path) -> Result<Self> {
        let mut nodes = State::load(dir)?.nodes;
        nodes.shuffle(&mut rand::rng());
        let strongest =
            [Role::Admin, Role::Analyst].map(|role| token_path(dir, role)).into_iter().find(|it| it.exists());
        let path = std::env::var_os(TOKEN_FILE_VARIABLE).map(Into::into).or(strongest);
        let path = path.unwrap_or_else(|| token_path(dir, Role::Read));
        let token = fs::read_to_string(&path).map_err(bad_file(&path))?.trim().to_owned();
        let mut http = tls::client();
        if nodes.iter().any(|node| node.api.starts_with("https:")) {
            http = http.add_root_certificate(tls::trusted_certificate(dir)?);
        }
        Ok(Self { http: http.build()?, token, nodes: Mutex::new(nodes) })
    }

    /// It differs from grid to grid, even between two that were set up alike.
    pub fn fingerprint(&self) -> xorcast_model::Digest {
        xorcast_model::Digest::of(self.token.as_bytes())
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T, Error> {
        // Only the wait for an answer's start is hedged: more copies of a long one would share the link.
        let ask = async |node: &NodeState| {
            Ok((node.clone(), send(self.request(node, Method::GET, path).query(query)).await?))
        };
        let mut give_up = None;
        loop {
            let (node, response) = self.any_box(PATIENCE, ask).await?;
            match parsed(response).await {
                Err(_) if Instant::now() < *give_up.get_or_insert(Instant::now() + PATIENCE) => {
                    self.nodes.lock().rotate_left(1);
                    sleep_until(Instant::now() + HEDGE_DELAY).await
                }
                answer => return answer.map_err(|miss| miss.into_error(&node)),
            }
        }
    }

    /// For a change. No copy of it takes effect after a later one.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let turns = Turns::default();
        self.change(async |node| turns.in_order(|| self.request(node, Method::POST, path).json(body)).await).await
    }

    /// Any copy may be the one that has overtaken the others, so none is dropped for being slow.
    async fn change<T>(&self, ask: impl AsyncFn(&NodeState) -> Result<T, Miss>) -> Result<T, Error> {
        self.first_answer(PATIENCE, TURN_WAIT_MAX, ask).await.map_err(|failure| match failure {
            Unanswered::Refused(error) => error,
            Unanswered::TimedOut(error) => Error::unavailable(format!("{error}. {OUTCOME_UNKNOWN}")),
        })
    }

    /// For a request that can undo nothing, or that must work without a log.
    pub async fn post_in_any_order<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.any_box(PATIENCE, async |node| json(self.request(node, Method::POST, path).json(body)).await).await
    }

    /// Asks one box, once. An error does not name it.
    pub async fn get_from<T: DeserializeOwned>(&self, node: &NodeState, path: &str) -> Result<T, String> {
        json(self.request(node, Method::GET, path).timeout(ONE_BOX_WAIT_MAX)).await.map_err(|miss| match miss {
            Miss::Refused => "not running".to_owned(),
            Miss::Silent(cause) => cause,
            Miss::Said(error) => error.message,
        })
    }

    /// Writes a stream's rows to one box, once.
    pub async fn write(&self, node: &NodeState, path: &str, rows: Bytes) -> Result<(), Error> {
        let request = self.request(node, Method::POST, path).body(rows).timeout(PATIENCE);
        send(request).await.map(drop).map_err(|miss| miss.into_error(node))
    }

    /// Asks one box, without a token.
    pub async fn probe(&self, node: &NodeState, path: &str) -> Result<(), Error> {
        let request = self.http.get(format!("{}{path}", node.api)).timeout(ANSWER_WAIT_MAX);
        send(request).await.map(drop).map_err(|miss| miss.into_error(node))
    }

    /// A client with an order of boxes of its own.
    fn through(&self, nodes: Vec<NodeState>) -> Self {
        Self { http: self.http.clone(), token: self.token.clone(), nodes: Mutex::new(nodes) }
    }

    fn request(&self, node: &NodeState, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", node.api)).bearer_auth(&self.token)
    }

    /// The first answer that any box would have given, or why there was none within `patience`.
    async fn any_box<T>(
        &self,
        patience: Duration,
        ask: impl AsyncFn(&NodeState) -> Result<T, Miss>,
    ) -> Result<T, Error> {
        let answer = self.first_answer(patience, ANSWER_WAIT_MAX, ask).await;
        answer.map_err(|(Unanswered::Refused(error) | Unanswered::TimedOut(error))| error)
    }

    async fn first_answer<T>(
        &self,
        patience: Duration,
        copy_wait_max: Duration,
        ask: impl AsyncFn(&NodeState) -> Result<T, Miss>,
    ) -> Result<T, Unanswered> {
        let (nodes, began) = (self.nodes.lock().clone(), Instant::now());
        let mut give_up = began + patience;
        let (mut asked, mut is_asked) = (FuturesUnordered::new(), vec![false; nodes.len()]);
        let (mut turns, mut next_turn) = ((0..nodes.len()).cycle(), Instant::now());
        let (mut refusals_in_a_row, mut was_unauthorized, mut reason) = (0, false, None);
        loop {
            tokio::select! {
                () = sleep_until(give_up) => break,
                () = sleep_until(next_turn), if asked.len() < ASKED_AT_ONCE_MAX.min(nodes.len()) => {
                    let turn = turns.find(|&turn| !is_asked[turn]).expect("fewer are being asked than there are");
                    let answer = in_time(copy_wait_max, ask(&nodes[turn]));
                    asked.push(async move { (turn, answer.await) });
                    is_asked[turn] = true;
                    next_turn = Instant::now() + HEDGE_DELAY;
                }
                Some((turn, answer)) = asked.next() => {
                    is_asked[turn] = false;
                    match answer.map_err(|miss| miss.at(&nodes[turn])) {
                        Ok(answer) => {
                            self.prefer(&nodes[turn].name);
                            return Ok(answer);
                        }
                        // One box may not have heard of a new token yet.
                        Err(Miss::Said(error)) if error.kind == ErrorKind::Unauthorized && !was_unauthorized => {
                            (was_unauthorized, next_turn) = (true, Instant::now());
                        }
                        Err(Miss::Said(error)) if error.kind != ErrorKind::Unavailable => {
                            return Err(Unanswered::Refused(error));
                        }
                        // The log is at work. That this copy did nothing says nothing of the others.
                        Err(Miss::Said(error)) if is_overtaken(&error) => {
                            give_up = give_up.max((Instant::now() + patience).min(began + TURN_WAIT_MAX));
                            (refusals_in_a_row, reason) = (0, Some(Error::unavailable(OVERTAKEN_TO_THE_END)));
                        }
                        Err(Miss::Refused) => {
                            refusals_in_a_row += 1;
                            if refusals_in_a_row < nodes.len() {
                                next_turn = Instant::now();
                            } else if asked.is_empty() && reason.is_none() && patience <= PATIENCE {
                                return Err(Unanswered::Refused(Error::unavailable("no box is running: is the cluster up?")));
                            }
                        }
                        Err(miss) => {
                            refusals_in_a_row = 0;
                            if matches!(miss, Miss::Said(_)) || reason.is_none() {
                                reason = Some(miss.into_error(&nodes[turn]));
                            }
                        }
                    }
                }
            }
        }
        let reason = reason.map_or(String::new(), |reason| format!(": {reason}"));
        let waited_s = (give_up - began).as_secs();
        Err(Unanswered::TimedOut(Error::unavailable(format!("no box could answer within {waited_s} s{reason}"))))
    }

    /// Asks this box first from now on.
    pub fn prefer(&self, name: &str) {
        let mut nodes = self.nodes.lock();
        let position = nodes.iter().position(|node| node.name == name).unwrap_or(0);
        nodes.rotate_left(position);
    }
}

async fn send(request: RequestBuilder) -> Result<Response, Miss> {
    successful(request.send().await?).await
}

async fn successful(response: Response) -> Result<Response, Miss> {
    if response.status().is_success() { Ok(response) } else { Err(Miss::Said(response.json().await?)) }
}

async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Miss> {
    parsed(send(request).await?).await
}

/// `wait` is for the answer's start.
async fn send_within(wait: Duration, request: RequestBuilder) -> Result<Response, Miss> {
    in_time(wait, send(request)).await
}

async fn body(mut response: Response) -> Result<Bytes, Miss> {
    let mut all = Vec::new();
    while let Some(piece) = in_time(STILLNESS_MAX, async { Ok(response.chunk().await?) }).await? {
        all.extend_from_slice(&piece);
    }
    Ok(all.into())
}

async fn parsed<T: DeserializeOwned>(response: Response) -> Result<T, Miss> {
    serde_json::from_slice(&body(response).await?).map_err(|error| Miss::Silent(error.to_string()))
}

async fn in_time<T>(wait: Duration, work: impl Future<Output = Result<T, Miss>>) -> Result<T, Miss> {
    timeout(wait, work).await.unwrap_or_else(|_| Err(Miss::Silent("timed out".into())))
}

fn is_overtaken(error: &impl ToString) -> bool {
    error.to_string().ends_with(&Refusal::Overtaken.to_string())
}

impl From<reqwest::Error> for Miss {
    fn from(error: reqwest::Error) -> Self {
        let error = anyhow::Error::from(error);
        match error.root_cause().downcast_ref::<std::io::Error>().map(std::io::Error::kind) {
            Some(std::io::ErrorKind::ConnectionRefused) => Self::Refused,
            _ => Self::Silent(error.root_cause().to_string()),
        }
    }
}

impl Miss {
    /// The port of a box that has stopped may have gone to another cluster, which does not know our token.
    fn at(self, node: &NodeState) -> Self {
        match self {
            Self::Said(error) if error.kind == ErrorKind::Unauthorized && node.has_stopped() => Self::Refused,
            miss => miss,
        }
    }

    fn into_error(self, node: &NodeState) -> Error {
        match self.at(node) {
            Self::Silent(_) if node.has_stopped() => Self::Refused.into_error(node),
            Self::Refused => Error::unavailable(format!("{} is not running", node.name)),
            Self::Silent(cause) => Error::unavailable(format!("{} did not answer: {cause}", node.name)),
            Self::Said(error) if error.kind == ErrorKind::Unavailable => {
                Error::unavailable(format!("{}: {error}", node.name))
            }
            Self::Said(error) => error,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::stream;

    use super::*;

    /// Each copy gets its number, in the order of asking.
    async fn change(copy: impl AsyncFn(usize) -> Result<(), Miss>) -> Result<(), Error> {
        let (client, copies) = (testing::client_of(vec![axum::Router::new(); 4]).await, Cell::new(0));
        client.change(async |_| copy(copies.replace(copies.get() + 1)).await).await
    }

    fn overtaken() -> Result<(), Miss> {
        Err(Miss::Said(Refusal::Overtaken.into()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_waits_for_the_slow_copy_that_has_overtaken_the_others() {
        let slow = async |copy| {
            tokio::time::sleep(PATIENCE * if copy == 0 { 2 } else { 0 }).await;
            if copy == 0 { Ok(()) } else { overtaken() }
        };
        change(slow).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_that_never_gets_its_turn_ends_and_does_not_say_that_it_did_nothing() {
        let began = Instant::now();
        let words = change(async |_| overtaken()).await.unwrap_err().to_string();
        assert!(words.contains("may have been made") && !words.contains("did nothing"), "{words}");
        assert_eq!(began.elapsed(), TURN_WAIT_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_takes_any_time_for_as_long_as_it_moves() {
        let with_gaps = async |gap: Duration| {
            let piece = move |_| async move {
                tokio::time::sleep(gap).await;
                std::io::Result::Ok("x")
            };
            let pieces = reqwest::Body::wrap_stream(stream::iter(0..1_000).then(piece));
            body(axum::http::Response::new(pieces).into()).await.ok().map(|it| it.len())
        };
        assert_eq!(with_gaps(STILLNESS_MAX / 2).await, Some(1_000));
        assert_eq!(with_gaps(STILLNESS_MAX * 2).await, None);
    }
}
