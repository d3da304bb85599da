//! Every box's sender. One window's rows are made once, and get other times for each window in which they are sent.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use xorcast_model::Window;
use xorcast_node::Digests;
use xorcast_workload::Filing;

use super::{Ack, Route};
use crate::bench::storm::{now_unix_s, time_until};
use crate::client::Client;
use crate::cluster::{Cluster, NodeState};
use crate::input::deal;
use crate::task::Task;

/// A collector's file has this many seconds.
pub const FILE_S: usize = 60;
/// As in `2027-01-05T10:15`.
const MINUTE_BYTES: usize = 16;

/// From the minutes of the rows as they were made to those of a window.
pub struct Shift(BTreeMap<Vec<u8>, Vec<u8>>);

impl Shift {
    pub fn new(made: Filing, to: Window) -> Self {
        let minute = |start_unix_s| Window { start_unix_s }.to_string().as_bytes()[..MINUTE_BYTES].to_vec();
        let seconds = (0..made.window_s as i64).step_by(60);
        Self(seconds.map(|it| (minute(made.start_unix_s + it), minute(to.start_unix_s + it))).collect())
    }

    pub fn column(&self, mut csv: Vec<u8>, column: usize) -> Vec<u8> {
        for line in csv.split_mut(|&byte| byte == b'\n') {
            let cell = line.split_mut(|&byte| byte == b',').nth(column).and_then(|it| it.get_mut(..MINUTE_BYTES));
            if let Some((new, cell)) = cell.and_then(|it| Some((self.0.get(it)?, it))) {
                cell.copy_from_slice(new);
            }
        }
        csv
    }
}

pub struct Sender<'a> {
    node: &'a NodeState,
    client: &'a Client,
    filing: Filing,
    /// One for each write.
    parts: Vec<PathBuf>,
}

impl<'a> Sender<'a> {
    pub fn all(task: &Task, cluster: &'a Cluster, client: &'a Client, filing: Filing) -> Result<Vec<Self>> {
        let nodes = &cluster.state.nodes;
        let parts = deal(&task.tables[0].1, nodes.len())?.into_iter().map(|files| {
            let mut paths = Vec::from_iter(files.into_iter().map(|it| it.path));
            // Their numbers have two digits or three.
            paths.sort_by_key(|it| (it.as_os_str().len(), it.clone()));
            paths
        });
        Ok(nodes.iter().zip(parts).map(|(node, parts)| Self { node, client, filing, parts }).collect())
    }

    /// Gives each window's times to an answer, from when each write was due.
    pub async fn send(&self, route: Route) -> Result<Vec<Vec<f64>>> {
        let Some(ack) = route.ack else { return self.spool(route).await.map(|()| Vec::new()) };
        let ack = if matches!(ack, Ack::Box) { "box" } else { "grid" };
        let (path, mut all) =
            (format!("/v1/write?table={}&source={}&ack={ack}", route.name, self.node.name), Vec::new());
        for number in 0..=route.windows {
            let (window, mut waits_s) = (route.window(number), Vec::new());
            // One more write takes the source past the last close.
            for (index, part) in
                self.parts.chunks(1).enumerate().take(if number < route.windows { usize::MAX } else { 1 })
            {
                let due_unix_s = (window.start_unix_s + ((index + 1) * self.filing.file_s) as i64) as f64;
                sleep(time_until(due_unix_s - self.filing.file_s as f64 / 2.0)).await;
                let body = self.rows(part, window).await?;
                sleep(time_until(due_unix_s)).await;
                self.client.write(self.node, &path, body.into()).await?;
                waits_s.push(now_unix_s() - due_unix_s);
            }
            all.push(waits_s);
        }
        Ok(all)
    }

    async fn spool(&self, route: Route) -> Result<()> {
        let folder = self.node.spool_dir.join(route.name);
        fs::create_dir_all(&folder)?;
        for window in (0..route.windows).map(|it| route.window(it)) {
            let mut receipt = String::new();
            for (index, parts) in self.parts.chunks(FILE_S / self.filing.file_s).enumerate() {
                let due_unix_s = (window.start_unix_s + ((index + 1) * FILE_S) as i64) as f64;
                sleep(time_until(due_unix_s - FILE_S as f64 / 2.0)).await;
                let (rows, draft) = (self.rows(parts, window).await?, folder.join(".draft"));
                let write = move || fs::write(&draft, &rows).and_then(|()| Digests::of(&rows[..]));
                let name = format!("{}-{index}.csv", window.start_unix_s);
                receipt += &format!("{:0<64}  {name}\n", spawn_blocking(write).await??.sha256.to_string());
                sleep(time_until(due_unix_s)).await;
                fs::rename(folder.join(".draft"), folder.join(name))?;
            }
            fs::write(folder.join(".draft"), receipt)?;
            fs::rename(folder.join(".draft"), folder.join(format!("{window}.receipt")))?;
        }
        Ok(())
    }

    /// Under one header.
    async fn rows(&self, parts: &[PathBuf], window: Window) -> Result<Vec<u8>> {
        let (parts, shift) = (parts.to_vec(), Shift::new(self.filing, window));
        let read = move || {
            let mut all = Vec::new();
            for part in parts {
                let csv = fs::read(part)?;
                let header = csv.split_inclusive(|&byte| byte == b'\n').next().filter(|_| !all.is_empty());
                all.extend_from_slice(&csv[header.map_or(0, <[u8]>::len)..]);
            }
            Ok(shift.column(all, 0))
        };
        spawn_blocking(read).await?
    }
}
