//! Spreads a load's files over the grid, and makes them count together.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use xorcast_node::api::{Acknowledged, Load, Stage, StagedFile, Values};
use xorcast_node::{Error, ErrorKind};

use super::{Client, Turns, json};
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
        let attempt = async || {
            let bytes_done = Cell::new(0);
            let stage = async |(index, file): (usize, &InputFile)| {
                let mut choices = nodes.iter().cycle().skip(index).take(BOXES_MAX);
                let mut outcome =
                    self.stage(choices.next().expect("a grid has boxes"), table, source, values, file).await;
                while let Some(node) = choices.next().filter(|_| outcome.as_ref().is_err_and(may_pass)) {
                    outcome = self.stage(node, table, source, values, file).await;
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
        tokio::select! {
            answer = json(self.request(node, Method::POST, path).json(request)) => Ok(answer.map_err(|miss| miss.into_error(node))?),
            error = self.silence_of(node) => Err(error.into()),
        }
    }
}
