//! Hands files to the one box that receives them.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use xorcast_model::{NodeId, Window};
use xorcast_node::api::{Acknowledged, Ingest, Upload};
use xorcast_node::http::INBOX_FOLDER;
use xorcast_node::{Error, ErrorKind};

use super::{Client, json};
use crate::cluster::NodeState;
use crate::exit::{bad_file, bad_input};
use crate::input::InputFile;

const LIVENESS_PERIOD: Duration = Duration::from_secs(2);
/// A box waits for 10 s before it gives up, so these last about a minute.
const TRIES_MAX: usize = 6;
/// Each takes a socket or two.
const BOXES_AT_ONCE_MAX: usize = 1000;

impl Client {
    /// Returns once all the files are acknowledged. Large files may take any time, but a silent box is given up.
    pub async fn ingest(
        &self,
        name: &str,
        table: &str,
        window: Option<Window>,
        files: &[InputFile],
    ) -> Result<Vec<Acknowledged>> {
        let node = self.nodes.lock().iter().find(|node| node.name == name).cloned();
        let node = node.ok_or_else(|| bad_input(format!("there is no box {name:?} here")))?;
        let deliver = async {
            let files = stream::iter(files).then(|file| self.hand_over(&node, file)).try_collect().await?;
            let request = Ingest { table: table.to_owned(), window: window.map(|it| it.to_string()), files };
            let answer = json(self.request(&node, Method::POST, "/v1/ingest").json(&request)).await;
            Ok(answer.map_err(|miss| miss.into_error(&node))?)
        };
        tokio::select! {
            acknowledged = deliver => acknowledged,
            error = self.silence_of(&node) => Err(error.into()),
        }
    }

    /// Gives box `i` the files of `dealt[i]`, all boxes at once, and returns the number of rows.
    pub async fn ingest_dealt(
        &self,
        table: &str,
        window: Window,
        dealt: &[Vec<InputFile>],
        progress: impl Fn(u64, u64),
    ) -> Result<u64> {
        let bytes_of = |files: &[InputFile]| files.iter().map(|file| file.bytes).sum::<u64>();
        let bytes_total = dealt.iter().map(|files| bytes_of(files)).sum();
        let ingest = async |(id, files): (u16, &Vec<InputFile>)| {
            let acknowledged = self.insist(&NodeId(id).to_string(), table, window, files).await?;
            anyhow::Ok((bytes_of(files), acknowledged.iter().map(|file| file.rows).sum::<u64>()))
        };
        let boxes = stream::iter((0..).zip(dealt).filter(|(_, files)| !files.is_empty()));
        let mut finished = boxes.map(ingest).buffer_unordered(BOXES_AT_ONCE_MAX);
        let (mut bytes_done, mut rows_done) = (0, 0);
        while let Some((bytes, rows)) = finished.try_next().await? {
            (bytes_done, rows_done) = (bytes_done + bytes, rows_done + rows);
            progress(bytes_done, bytes_total);
        }
        Ok(rows_done)
    }

    /// Hands the files over again while the box cannot take them, as a user of `xorcast ingest` would.
    async fn insist(&self, name: &str, table: &str, window: Window, files: &[InputFile]) -> Result<Vec<Acknowledged>> {
        let is_passing = |error: &Error| error.kind == ErrorKind::Unavailable;
        for _ in 1..TRIES_MAX {
            match self.ingest(name, table, Some(window), files).await {
                Err(error) if error.downcast_ref().is_some_and(is_passing) => {}
                outcome => return outcome,
            }
        }
        self.ingest(name, table, Some(window), files).await
    }

    /// A box that this machine started reads the file where it is. Any other is sent a copy.
    async fn hand_over(&self, node: &NodeState, file: &InputFile) -> Result<Upload> {
        let key = format!("{:032x}", rand::random::<u128>());
        // Resolved, because a path such as /dev/stdin would mean something else to the box.
        let link = |path| std::os::unix::fs::symlink(path, node.data_dir.join(INBOX_FOLDER).join(&key));
        if node.process().is_none() || file.path.canonicalize().and_then(link).is_err() {
            let content = tokio::fs::File::open(&file.path).await.map_err(bad_file(&file.path))?;
            let request = self.request(node, Method::PUT, "/v1/upload").query(&[("key", &key)]).body(content);
            json::<()>(request).await.map_err(|miss| miss.into_error(node))?;
        }
        Ok(Upload { name: file.name.clone(), key })
    }

    async fn silence_of(&self, node: &NodeState) -> Error {
        loop {
            tokio::time::sleep(LIVENESS_PERIOD).await;
            if let Err(error) = self.probe(node, "/health").await {
                return error;
            }
        }
    }
}
