//! A real box's side: it keeps the newest roster that it has seen, obeys it, and passes it on.

mod checking;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::NodeId;
use xorcast_node::http::{Gate, Tokens};
use xorcast_node::{LogIdentity, Node};

use self::checking::Checker;
use super::connections::serve_http;
use super::peers::{Peers, ROSTER_PATH};
use super::roster::{Contents, Roster, Secret};
use super::roster_file::RosterFile;
use crate::config::{Config, identity_of};
use crate::exit::{bad_file, bad_input};
use crate::tls::TlsListener;

pub const BOX_FILE_VERSION: u32 = 1;
const AUDIT_TOPIC: &str = "roster";
const PEERS_AT_START: usize = 8;
const START_WAIT_MAX: Duration = Duration::from_secs(2);
/// A box that has missed a change of keys hears no one, and asks this often.
const LONELY_INTERVAL: Duration = Duration::from_secs(1);
const PEERS_WHEN_LONELY: usize = 3;
const USUAL_INTERVAL: Duration = Duration::from_secs(30);

/// The one file that a real box needs. It stays valid through every change of keys, until the box leaves the grid.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BoxFile {
    pub(super) version: u32,
    pub name: String,
    pub(super) id: NodeId,
    pub(super) secret: Secret,
    #[serde(with = "hex")]
    pub(super) operator: Vec<u8>,
    /// Good enough to find other boxes, which may have a newer one.
    #[serde(with = "hex")]
    pub(super) roster: Vec<u8>,
}

impl BoxFile {
    pub(super) fn path(dir: &Path, name: &str) -> PathBuf {
        dir.join("boxes").join(format!("{name}.toml"))
    }

    /// `path` is a box's file, or a grid's configuration. `None` is for an emulated grid, which has no such files.
    pub fn find(path: &Path, name: Option<&str>) -> Result<Option<Self>> {
        let text = fs::read_to_string(path).map_err(bad_file(path))?;
        if !text.lines().any(|line| line.starts_with("secret")) {
            let config = Config::load(path)?;
            let name = name.ok_or_else(|| bad_input("with a grid's configuration, give the box's --name"))?;
            return if config.is_emulated() {
                Ok(None)
            } else {
                Self::find(&Self::path(config.dir(), name), Some(name))
            };
        }
        // The parser's own message would quote the secret.
        let file = toml::from_str(&text).ok().filter(|file: &Self| file.version == BOX_FILE_VERSION);
        match file.ok_or_else(|| bad_file(path)("damaged, or of a newer version: copy it again"))? {
            file if name.is_some_and(|name| name != file.name) => {
                Err(bad_file(path)(format!("this is for {}", file.name)))
            }
            file => Ok(Some(file)),
        }
    }

    pub fn config(&self) -> Result<Config> {
        let contents = self.roster()?.open(self.id, &self.secret)?;
        Ok(contents.context("this box's secret does not open the roster")?.config)
    }

    /// The operator's key outlasts every change of the grid.
    pub fn log_identity(&self) -> LogIdentity {
        identity_of(&self.operator)
    }

    fn roster(&self) -> Result<Roster> {
        Roster::verify(self.roster.clone().into(), &self.operator).map_err(bad_input)
    }

    fn open(&self, roster: &Roster) -> Result<Contents> {
        let contents = roster.open(self.id, &self.secret)?;
        contents.ok_or_else(|| bad_input(format!("{} has been removed from the grid", self.name)))
    }
}

pub struct Member {
    file: BoxFile,
    saved: RosterFile,
    peers: Peers,
    roster: watch::Sender<Arc<Roster>>,
    /// The roster that the link, the tokens and TLS follow.
    obeyed: watch::Sender<Arc<Roster>>,
    /// Since it started, another box has answered it.
    is_in_touch: AtomicBool,
    /// Since it started, it has compared rosters with a leader, or as the leader with the voters. Any other box may be as far
    /// behind as this one.
    has_caught_up: AtomicBool,
    /// Those of the last roster that it fetched before that. The operator's push does not show that it started behind.
    missed_settings: Mutex<Option<String>>,
    /// It has fetched a roster that the operator's push did not bring it, so others may lack that too.
    fetched: Notify,
}

/// Settings are read only at the start.
#[derive(Debug, thiserror::Error)]
#[error("starting again, since this box started out of reach, and the grid's settings have changed")]
pub struct StartAgain;

#[derive(Deserialize)]
struct After {
    after: u64,
}

impl Member {
    /// Asks other boxes first, so that it does not start on keys that have been withdrawn.
    pub async fn join(file: BoxFile, data_dir: &Path) -> Result<Arc<Self>> {
        let (saved, roster) = (RosterFile::in_folder(data_dir), Arc::new(file.roster()?));
        let peers = Peers::new(file.operator.clone())?;
        let (obeyed, roster) = (watch::Sender::new(roster.clone()), watch::Sender::new(roster));
        let (is_in_touch, has_caught_up, missed_settings, fetched) = Default::default();
        let member = Self { file, saved, peers, roster, obeyed, is_in_touch, has_caught_up, missed_settings, fetched };
        if let Some(bytes) = member.saved.read()
            && let Err(error) = member.offer(bytes.into()).await
        {
            tracing::warn!(%error, "ignoring the saved roster");
        }
        _ = timeout(START_WAIT_MAX, member.ask_around(&member.contents()?.config, PEERS_AT_START)).await;
        Ok(Arc::new(member))
    }

    pub fn contents(&self) -> Result<Contents> {
        self.file.open(&self.roster.borrow())
    }

    /// Serves the API and follows the roster, until one leaves this box out.
    pub async fn serve(
        self: Arc<Self>,
        node: Node,
        api: Router,
        tokens: Tokens,
        tcp: TcpListener,
        serve_postgres: impl FnOnce(Option<xorcast_postgres::Tls>),
    ) -> Result<()> {
        let mut rosters = self.roster.subscribe();
        let listener = TlsListener::new(tcp, &self.contents()?.identity)?;
        let (identity, shared) = (listener.identity(), listener.identity());
        let checker = Checker::start(self.clone(), node.clone());
        let judge = checker.clone();
        tokens.gate().judge_by(move || judge.trust());
        serve_postgres(Some(Box::new(move || shared.acceptor())));
        let routes = Router::new().route(ROSTER_PATH, get(give).put(take)).with_state(self.clone());
        let api = api.layer(from_fn_with_state(tokens.gate().clone(), pass_gate));
        let (changes, to_note) = watch::channel(Vec::new());
        let started_with = settings_of(&self.contents()?.config)?;
        let follow = async {
            loop {
                let roster = rosters.borrow_and_update().clone();
                let contents = self.file.open(&roster)?;
                let is_outdated = settings_of(&contents.config)? != started_with
                    && self.missed_settings.lock().as_ref().is_some_and(|missed| *missed != started_with);
                let starts_again = || is_outdated && self.saved.has(&roster) && node.catalog.outlasts_a_restart();
                if starts_again() {
                    return Err(StartAgain.into());
                }
                // First, so that no request with an old token gets to use the new keys.
                tokens.replace(&contents.config.api.tokens);
                node.link.reconfigure(&contents.config.network, &contents.keys)?;
                node.note_configured_s(contents.config.policy.faults_max);
                identity.replace(&contents.identity)?;
                tracing::info!(serial = roster.serial(), change = contents.change.what, "following the roster");
                self.obeyed.send_replace(roster.clone());
                changes.send_replace(contents.earlier_changes.into_iter().chain([contents.change]).collect());
                tokio::select! {
                    _ = rosters.changed() => {}
                    never = self.keep_up(&node, &contents.config) => never,
                    () = until(starts_again) => return Err(StartAgain.into()),
                }
            }
        };
        tokio::select! {
            never = serve_http(listener, api.merge(routes)) => never,
            stopped = follow => stopped,
            never = checker.run() => never,
            () = node.note_changes(AUDIT_TOPIC, to_note) => Ok(()),
        }
    }

    async fn keep_up(&self, node: &Node, config: &Config) -> ! {
        let mut asked = Instant::now();
        loop {
            let roster = self.roster.borrow().clone();
            if self.saved.lacks(&roster) {
                _ = self.saved.save(roster).await;
            }
            sleep(LONELY_INTERVAL).await;
            let down = node.link.health().borrow().down.len();
            let is_lonely = node.catalog.leader().borrow().is_none() || 2 * down >= config.network.boxes.len();
            if is_lonely || !self.is_in_touch.load(Ordering::Relaxed) || asked.elapsed() >= USUAL_INTERVAL {
                self.ask_around(config, if is_lonely { PEERS_WHEN_LONELY } else { 1 }).await;
                asked = Instant::now();
            }
        }
    }

    async fn ask_around(&self, config: &Config, count: usize) {
        let others = config.network.boxes.iter().filter(|it| it.id != self.file.id);
        let chosen = others.choose_multiple(&mut rand::rng(), count);
        join_all(chosen.into_iter().map(|it| self.ask(config.api_address(&it.name)))).await;
    }

    /// Whether it now has a roster that is as new as that box's.
    async fn ask(&self, address: SocketAddr) -> bool {
        let serial = self.roster.borrow().serial();
        let Ok(newer) = self.peers.fetch(address, serial).await else { return false };
        self.take_answer(newer).await
    }

    /// The roster in force, once that is the newest that it has.
    async fn until_obeyed(&self) -> Result<Arc<Roster>> {
        let (serial, mut obeyed) = (self.roster.borrow().serial(), self.obeyed.subscribe());
        Ok(obeyed.wait_for(|roster| roster.serial() >= serial).await.context("the box is stopping")?.clone())
    }

    async fn take_answer(&self, newer: Option<Roster>) -> bool {
        if let Some(newer) = newer.as_ref().filter(|_| !self.has_caught_up.load(Ordering::Relaxed)) {
            *self.missed_settings.lock() = self.file.open(newer).and_then(|it| settings_of(&it.config)).ok();
        }
        let serial = self.roster.borrow().serial();
        let outcome = OptionFuture::from(newer.map(|roster| self.adopt(roster))).await.unwrap_or(Ok(()));
        if self.roster.borrow().serial() > serial {
            self.fetched.notify_one();
        }
        self.is_in_touch.fetch_or(outcome.is_ok(), Ordering::Relaxed);
        outcome.inspect_err(|error| tracing::warn!(%error, "cannot take a newer roster")).is_ok()
    }

    async fn offer(&self, bytes: Bytes) -> Result<()> {
        self.adopt(Roster::verify(bytes, &self.file.operator)?).await
    }

    /// An older roster changes nothing, so replaying one brings no key back.
    async fn adopt(&self, roster: Roster) -> Result<()> {
        if roster.serial() <= self.roster.borrow().serial() {
            return Ok(());
        }
        roster.open(self.file.id, &self.file.secret)?;
        let roster = Arc::new(roster);
        if let Err(error) = self.saved.save(roster.clone()).await {
            tracing::warn!(%error, "cannot save the roster yet");
        }
        if roster.serial() > self.roster.borrow().serial() {
            self.roster.send_replace(roster);
        }
        Ok(())
    }
}

async fn until(holds: impl Fn() -> bool) {
    loop {
        sleep(LONELY_INTERVAL).await;
        if holds() {
            return;
        }
    }
}

fn settings_of(config: &Config) -> Result<String> {
    Ok(serde_json::to_string(&(&config.policy, &config.node))?)
}

/// A box that starts from an old image may have left the grid since, or hold tokens that have been withdrawn.
async fn pass_gate(State(gate): State<Gate>, request: Request, next: Next) -> xorcast_node::Result<Response> {
    if request.uri().path() == "/health" {
        return Ok(next.run(request).await);
    }
    gate.check_is_in_touch()?;
    gate.pass(next.run(request)).await
}

async fn give(State(member): State<Arc<Member>>, Query(After { after }): Query<After>) -> Response {
    let roster = member.roster.borrow().clone();
    if roster.serial() > after {
        roster.bytes().clone().into_response()
    } else {
        StatusCode::NO_CONTENT.into_response()
    }
}

/// Answers once the roster is in force.
async fn take(State(member): State<Arc<Member>>, bytes: Bytes) -> Response {
    let receipt = async {
        member.offer(bytes).await?;
        anyhow::Ok(member.file.secret.receipt(&*member.until_obeyed().await?))
    };
    receipt.await.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string())).into_response()
}
