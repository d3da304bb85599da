//! The requests of a backup and a restore.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::time::{Instant, sleep};
use xorcast_backup::{self as backup, Placing, Remote, RestoreStep, Snapshot, Store, Terms, open, seal};
use xorcast_model::cbor::Cbor;
use xorcast_model::{Digest, Grid, NodeId, Object};
use xorcast_node::{Error, ErrorKind, api};

use super::{Client, Miss, send};
use crate::backup::Place;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// It outlasts elections, and a restart of most boxes.
const PATIENCE: Duration = Duration::from_secs(120);
/// A schedule that cannot keep up would otherwise keep every backup from being made.
const TURN_WAIT_MAX: Duration = Duration::from_secs(600);
/// For a large object, or a large catalog, on a thin link. A box that has stalled is given up sooner.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3600);
/// If so many boxes of a segment, each in touch with the leader, cannot read or store an object, the others there cannot either.
const REFUSALS_MAX: usize = 2;
/// A box that gave no answer, or is cut off, is asked last for this long.
const DOUBT_TIME: Duration = Duration::from_secs(60);

pub struct BackupClient {
    client: Client,
    silent_at: Mutex<BTreeMap<String, Instant>>,
    /// The last that answered. A status grows with the grid, so it is not fetched for every batch.
    leader: Mutex<Option<String>>,
    has_waited_in_vain: AtomicBool,
    /// Where a restore notes what it has stored.
    progress: Option<Place>,
}

fn failed(error: Error) -> backup::Error {
    match error.kind {
        ErrorKind::Unavailable | ErrorKind::NotNow => backup::Error::Failed(error.message),
        _ => backup::Error::Invalid(error.message),
    }
}

fn opened<T: Cbor>(sealed: Bytes) -> backup::Result<T> {
    open(&sealed).map_err(|error| backup::Error::Failed(error.to_string()))
}

impl BackupClient {
    pub fn new(client: Client, progress: Option<Place>) -> Self {
        Self {
            client,
            silent_at: Mutex::default(),
            leader: Mutex::default(),
            has_waited_in_vain: AtomicBool::new(false),
            progress,
        }
    }

    /// An error comes with whether the box itself gave it.
    async fn ask(&self, name: &str, method: Method, path: &str, body: Bytes) -> Result<Bytes, (bool, Error)> {
        let node = self.client.nodes.lock().iter().find(|it| it.name == name).cloned();
        let node =
            node.ok_or_else(|| (false, Error::unavailable(format!("the cluster's folder has no box {name}"))))?;
        let request = self.client.request(&node, method, path).body(body).timeout(ANSWER_WAIT_MAX);
        let answer = tokio::select! {
            answer = async { Ok::<_, Miss>(send(request).await?.bytes().await?) } => answer,
            error = self.client.silence_of(&node) => return Err((false, error)),
        };
        answer.map_err(|miss| (matches!(miss, Miss::Said(_)), miss.into_error(&node)))
    }

    async fn ask_leader(&self, method: Method, path: &str, body: Bytes) -> backup::Result<Bytes> {
        let mut give_up = None;
        loop {
            if give_up.is_some() || self.leader.lock().is_none() {
                // A box that is cut off knows no leader, or an old one.
                self.client.nodes.lock().rotate_left(usize::from(give_up.is_some()));
                let status: api::Status = self.client.get("/v1/status", &()).await.map_err(failed)?;
                *self.leader.lock() = status.leader;
            }
            let leader = self.leader.lock().clone();
            let answer = match leader {
                Some(leader) => self.ask(&leader, method.clone(), path, body.clone()).await.map_err(|(_, it)| it),
                None => Err(Error::unavailable("the cluster has no leader")),
            };
            let give_up = *give_up.get_or_insert(Instant::now() + PATIENCE);
            match answer {
                Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < give_up => {
                    sleep(RETRY_DELAY).await
                }
                answer => return answer.map_err(failed),
            }
        }
    }

    async fn ask_in_turn(
        &self,
        grid: &Grid,
        boxes: &[NodeId],
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, Error> {
        let mut boxes = Vec::from_iter(boxes.iter().map(|&node| (grid.name(node), grid.segment_of(node))));
        boxes.sort_by_cached_key(|(name, _)| {
            self.silent_at.lock().get(name).is_some_and(|at| at.elapsed() < DOUBT_TIME)
        });
        let (mut refusals, mut reason) = (BTreeMap::<_, usize>::new(), Error::unavailable("no box has it"));
        for (name, segment) in boxes {
            if refusals.get(&segment) == Some(&REFUSALS_MAX) {
                continue;
            }
            match self.ask(&name, method.clone(), path, body.clone()).await {
                Ok(answer) => return Ok(answer),
                Err((_, error)) if error.kind != ErrorKind::Unavailable => return Err(error),
                Err((true, error)) if self.ask(&name, Method::GET, "/ready", Bytes::new()).await.is_ok() => {
                    *refusals.entry(segment).or_default() += 1;
                    reason = error;
                }
                Err((_, error)) => {
                    self.silent_at.lock().insert(name, Instant::now());
                    reason = if refusals.is_empty() { error } else { reason };
                }
            }
        }
        Err(reason)
    }
}

impl Remote for BackupClient {
    async fn terms(&self) -> backup::Result<Terms> {
        opened(self.ask_leader(Method::GET, "/v1/backup/terms", Bytes::new()).await?)
    }

    async fn wait_for_turn(&self, bytes: u64) -> backup::Result<()> {
        let path = format!("/v1/backup/turn?bytes={bytes}");
        let has_turn = async || Ok(self.ask_leader(Method::GET, &path, Bytes::new()).await? == "true");
        wait_unless_in_vain(&self.has_waited_in_vain, has_turn).await
    }

    async fn placed_before(&self, batch: Digest) -> Option<Vec<Object>> {
        open(&self.progress.as_ref()?.get(&batch.to_string()).await.ok()??).ok()
    }

    async fn can_read(&self, objects: &[Object]) -> backup::Result<bool> {
        Ok(self.ask_leader(Method::POST, "/v1/restore/check", seal(&objects.to_vec())).await? == "true")
    }

    async fn note_placed(&self, batch: Digest, objects: &[Object]) {
        if let Some(progress) = &self.progress {
            // A restore must also work from a folder that cannot be written.
            _ = progress.put(&batch.to_string(), seal(&objects.to_vec())).await;
        }
    }

    async fn snapshot(&self) -> backup::Result<Snapshot> {
        opened(self.ask_leader(Method::POST, &with_known_version("/v1/backup/catalog"), Bytes::new()).await?)
    }

    async fn step(&self, step: RestoreStep) -> backup::Result<bool> {
        Ok(self.ask_leader(Method::PUT, &with_known_version("/v1/restore/step"), seal(&step)).await? == "true")
    }

    async fn fetch(&self, grid: &Grid, boxes: &[NodeId], object: &Object) -> backup::Result<Bytes> {
        self.ask_in_turn(grid, boxes, Method::POST, "/v1/backup/object", seal(object)).await.map_err(failed)
    }

    async fn place(&self, grid: &Grid, boxes: &[NodeId], placing: &Placing) -> backup::Result<Object> {
        let (give_up, body) = (Instant::now() + PATIENCE, seal(placing));
        loop {
            match self.ask_in_turn(grid, boxes, Method::PUT, "/v1/restore/object", body.clone()).await {
                Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < give_up => {
                    sleep(RETRY_DELAY).await
                }
                answer => return opened(answer.map_err(failed)?),
            }
        }
    }
}

fn with_known_version(path: &str) -> String {
    format!("{path}?knows_version={}", xorcast_node::Release::own().cluster_versions.end())
}

/// Once one wait has run out, there are no more.
async fn wait_unless_in_vain(
    was_in_vain: &AtomicBool,
    has_turn: impl AsyncFn() -> backup::Result<bool>,
) -> backup::Result<()> {
    let give_up = Instant::now() + TURN_WAIT_MAX;
    while !was_in_vain.load(Ordering::Relaxed) && !has_turn().await? {
        was_in_vain.fetch_or(Instant::now() >= give_up, Ordering::Relaxed);
    }
    Ok(())
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_schedule_that_never_rests_holds_a_backup_up_only_once() {
    let (was_in_vain, began) = (AtomicBool::new(false), Instant::now());
    for _batch in 0..3 {
        let never = async || {
            sleep(RETRY_DELAY).await;
            Ok(false)
        };
        wait_unless_in_vain(&was_in_vain, never).await.unwrap();
    }
    assert_eq!(began.elapsed(), TURN_WAIT_MAX);
}
