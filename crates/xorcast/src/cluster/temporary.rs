//! A cluster that lasts for one command.

use std::fs;
use std::ops::{Deref, DerefMut};
use std::path::Path;

use anyhow::Result;
use tempfile::TempDir;

use super::process::Lifetime;
use super::{Cluster, GridArgs, LOGS_FOLDER};
use crate::config::Config;
use crate::exit::bad_file;
use crate::files::temporary_folder;

/// Removing a file can wait for the disk, and 400 boxes leave 150,000 of them.
const REMOVERS_MAX: usize = 64;

/// Its folder is under `TMPDIR` and goes with it. Its processes end with this one, even if this one is killed.
pub struct TemporaryCluster {
    cluster: Cluster,
    _folder: TempDir,
}

impl TemporaryCluster {
    pub async fn up(grid: &GridArgs) -> Result<Self> {
        Self::up_like(None, grid, &[], None).await
    }

    /// With the configuration and credentials of `model`, but none of its data.
    pub async fn up_like(
        model: Option<&Path>,
        grid: &GridArgs,
        only_segments: &[u16],
        logs: Option<&Path>,
    ) -> Result<Self> {
        let folder = temporary_folder()?;
        if let Some(model) = model {
            Config::copy(model, folder.path())?;
        }
        if let Some(logs) = logs {
            let logs = fs::create_dir_all(logs).and_then(|()| logs.canonicalize()).map_err(bad_file(logs))?;
            std::os::unix::fs::symlink(logs, folder.path().join(LOGS_FOLDER))?;
        }
        let cluster = Cluster::up(folder.path(), grid, only_segments, Lifetime::WithParent).await?;
        Ok(Self { cluster, _folder: folder })
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        // Whatever fails here is tried again as the fields are dropped.
        _ = self.cluster.down();
        let nodes = &self.cluster.state.nodes;
        std::thread::scope(|scope| {
            for nodes in nodes.chunks(nodes.len().div_ceil(REMOVERS_MAX).max(1)) {
                let own = nodes.iter().filter(|node| node.data_dir.starts_with(&self.cluster.dir));
                scope.spawn(|| own.for_each(|node| _ = fs::remove_dir_all(&node.data_dir)));
            }
        });
    }
}

impl Deref for TemporaryCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TemporaryCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
