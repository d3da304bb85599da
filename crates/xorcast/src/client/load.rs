//! Spreads a load's files over the grid, and makes them count together.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use tokio::time::Instant;
use xorcast_node::api::{Acknowledged, Load, Stage, StagedFile, Values};
use xorcast_node::{Error, ErrorKind};

use super::{ANSWER_WAIT_MAX, Client, Turns, json};
use crate::cluster::NodeState;
use crate::input::InputFile;

const FILES_AT_ONCE_MAX: usize = 16;
/// Boxes that are tried for one file.
const BOXES_MAX: usize = 16;
const ATTEMPTS_MAX: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);

fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Error| it.kind == ErrorKind::Unavailable)
}

impl Client {
    /// Also gives whether any file is new. A file is known by its bytes and folders, so the whole load is safe to repeat.
    pub async fn load(
        &self,
        table: &str,
        source: Option<&str>,
        values: Option<Values>,
        files: &[InputFile],
        replaces: &[String],
        progress: impl Fn(u64),
    ) -> Result<(Vec<Acknowledged>, bool)> {
        // One box of each segment, then another of each.
        let (mut nodes, mut seen) = (self.nodes.lock().clone(), BTreeMap::new());
        nodes.sort_by_cached_key(|node| *seen.entry(node.segment).and_modify(|count| *count += 1).or_insert(0));
        // A box that took long to fail is asked last, or each of its files would wait as long.
        let doubted = RefCell::new(BTreeSet::new());
        let stage_on = async |node: &NodeState, file: &InputFile| {
            let (began, outcome) = (Instant::now(), self.stage(node, table, source, values, file).await);
            if outcome.is_err() && began.elapsed() >= ANSWER_WAIT_MAX {
                doubted.borrow_mut().insert(node.name.clone());
            }
            outcome
        };
        let attempt = async || {
            let bytes_done = Cell::new(0);
            let stage = async |(index, file): (usize, &InputFile)| {
                let mut choices = Vec::from_iter(nodes.iter().cycle().skip(index).take(BOXES_MAX));
                choices.sort_by_key(|it| doubted.borrow().contains(&it.name));
                let mut choices = choices.into_iter();
                let mut outcome = stage_on(choices.next().expect("a grid has boxes"), file).await;
                while let Some(node) = choices.next().filter(|_| outcome.as_ref().is_err_and(may_pass)) {
                    outcome = stage_on(node, file).await;
                }
                bytes_done.set(bytes_done.get() + file.bytes);
                progress(bytes_done.get());
                outcome
            };
            let staged = stream::iter(files.iter().enumerate()).map(stage).buffered(FILES_AT_ONCE_MAX);
            let (files, acknowledged): (Vec<StagedFile>, Vec<_>) = staged.try_collect().await?;
            let node = self.named(&files[0].node)?;
            let load = Load { table: table.to_owned(), files, replaces: replaces.into() };
            let post = || self.request(&node, Method::POST, "/v1/load").json(&load);
            let commit = async { Turns::default().in_order(post).await };
            let is_new = self.unless_silent(&node, commit).await?;
            anyhow::Ok((acknowledged, is_new))
        };
        for _ in 1..ATTEMPTS_MAX {
            match attempt().await {
                Err(error) if may_pass(&error) => tokio::time::sleep(RETRY_DELAY).await,
                outcome => return outcome,
            }
        }
        attempt().await
    }

    async fn stage(
        &self,
        node: &NodeState,
        table: &str,
        source: Option<&str>,
        values: Option<Values>,
        file: &InputFile,
    ) -> Result<(StagedFile, Acknowledged)> {
        let upload = tokio::select! {
            upload = self.hand_over(node, file) => upload?,
            error = self.silence_of(node) => return Err(error.into()),
        };
        let staged = StagedFile { node: node.name.clone(), key: upload.key.clone() };
        let request = Stage { table: table.to_owned(), source: source.map(str::to_owned), files: vec![upload], values };
        let [acknowledged]: [Acknowledged; 1] = self.tell(node, "/v1/load/stage", &request).await?;
        Ok((staged, acknowledged))
    }

    /// It may take any time, but a silent box is given up.
    pub(super) async fn tell<T: serde::de::DeserializeOwned>(
        &self,
        node: &NodeState,
        path: &str,
        request: &impl serde::Serialize,
    ) -> Result<T> {
        Ok(self.unless_silent(node, json(self.request(node, Method::POST, path).json(request))).await?)
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::{get, post, put};
    use axum::{Json, Router};
    use serde_json::json;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::client::testing::client_of;

    const HOUR: Duration = Duration::from_secs(3600);

    fn fake_box(write_time: Duration, staging_time: Duration) -> Router {
        let stage = async move |Json(_): Json<Stage>| {
            sleep(staging_time).await;
            Json(json!([{"name": "a", "rows": 1, "is_new": true}]))
        };
        Router::new()
            .route("/health", get(async || ()))
            .route("/v1/disk", get(move || sleep(write_time)))
            .route("/v1/upload", put(async |_: String| Json(())))
            .route("/v1/load/stage", post(stage))
            .route("/v1/load", post(async |_: String| Json(true)))
    }

    /// In seconds, or `None` if it is not over within ten minutes.
    async fn time_to_load(files: usize, boxes: [Router; 2]) -> Option<u64> {
        // The paused clock then takes small steps while a request is in a socket.
        tokio::spawn(stream::repeat(Duration::from_millis(10)).for_each(sleep));
        let (client, file, began) = (client_of(boxes).await, tempfile::NamedTempFile::new().unwrap(), Instant::now());
        let file = InputFile { owner: None, path: file.path().into(), name: "a".into(), bytes: 0, is_whole: true };
        timeout(HOUR / 6, client.load("t", None, None, &vec![file; files], &[], drop)).await.ok()?.unwrap();
        Some(began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_leaves_a_box_whose_disk_hangs_and_waits_for_it_only_once() {
        let boxes = [fake_box(HOUR, HOUR), fake_box(Duration::ZERO, Duration::ZERO)];
        let took = time_to_load(4 * FILES_AT_ONCE_MAX, boxes).await;
        assert!(took.is_some_and(|it| it < 150), "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_stays_with_a_box_whose_disk_is_slow() {
        let boxes = [fake_box(Duration::from_secs(45), HOUR / 12), fake_box(HOUR, HOUR)];
        assert!(time_to_load(1, boxes).await.is_some());
    }
}
