//! Hands files to the one box that receives them.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use xorcast_node::api::{Acknowledged, Ingest, SendReceipt, Upload};
use xorcast_node::http::INBOX_FOLDER;

use super::{Client, TURN_WAIT_MAX, Turns, is_overtaken, json};
use crate::cluster::NodeState;
use crate::exit::bad_file;
use crate::host::now_unix_ms;
use crate::input::InputFile;

impl Client {
    /// Returns once all the files are acknowledged. Large files may take any time, but a silent box is given up.
    pub async fn ingest(&self, name: &str, request: Ingest, files: &[InputFile]) -> Result<Vec<Acknowledged>> {
        let node = self.named(name)?;
        let attempt = async || {
            let files = stream::iter(files).then(|file| self.hand_over(&node, file)).try_collect().await?;
            let request = Ingest { files, ..request.clone() };
            let post = || self.request(&node, Method::POST, "/v1/ingest").json(&request);
            // It may be a lookup table's new version.
            let answer =
                if request.window.is_none() { Turns::default().in_order(post).await } else { json(post()).await };
            anyhow::Ok(answer.map_err(|miss| miss.into_error(&node))?)
        };
        // A try uses its uploads up, so one that is overtaken begins with them.
        let deliver = async {
            let (mut outcome, since) = (attempt().await, Instant::now());
            while outcome.as_ref().is_err_and(is_overtaken) && since.elapsed() < TURN_WAIT_MAX {
                outcome = attempt().await;
            }
            outcome
        };
        tokio::select! {
            acknowledged = deliver => acknowledged,
            error = self.silence_of(&node) => Err(error.into()),
        }
    }

    pub async fn send_receipt(&self, name: &str, request: SendReceipt) -> Result<()> {
        let (node, request) = (self.named(name)?, SendReceipt { sent_unix_ms: Some(now_unix_ms()), ..request });
        self.tell(&node, "/v1/receipt", &request).await
    }

    pub(super) fn named(&self, name: &str) -> Result<NodeState> {
        let nodes = self.nodes.lock();
        Ok(nodes[NodeState::position(&nodes, name)?].clone())
    }

    /// A box that this machine started reads the file where it is. Any other is sent a copy.
    pub(super) async fn hand_over(&self, node: &NodeState, file: &InputFile) -> Result<Upload> {
        let key = format!("{:032x}", rand::random::<u128>());
        if node.process().is_none() || !self.link(node, file, &key).await? {
            let content = tokio::fs::File::open(&file.path).await.map_err(bad_file(&file.path))?;
            let request = self.request(node, Method::PUT, "/v1/upload").query(&[("key", &key)]).body(content);
            json::<()>(request).await.map_err(|miss| miss.into_error(node))?;
        }
        Ok(Upload { name: file.name.clone(), key, is_whole: file.is_whole })
    }

    /// Gives whether the box's inbox now has a link to the file.
    async fn link(&self, node: &NodeState, file: &InputFile, key: &str) -> Result<bool> {
        // A thread that waits for a disk can keep this process from ending.
        self.try_disk(node).await?;
        // Resolved, because a path such as /dev/stdin would mean something else to the box.
        let Ok(path) = file.path.canonicalize() else { return Ok(false) };
        Ok(tokio::fs::symlink(path, node.data_dir.join(INBOX_FOLDER).join(key)).await.is_ok())
    }
}
