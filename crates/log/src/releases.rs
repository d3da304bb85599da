//! A box's part in an upgrade: it keeps the cluster version on its disk, and tells the leader what that has yet to learn.

use std::io;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_model::cbor;
use xorcast_net::Class;
use xorcast_store::Disk;

use crate::context::Context;
use crate::message::{LeaderInfo, Request};
use crate::raft::record::{self, Content};
use crate::{ClusterVersion, Release};

/// One record. Every later release must write it so.
const FILE: &str = "catalog/version";
const RETRY: Duration = Duration::from_millis(500);
const DISK_RETRY: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` if the file is missing or damaged. The first leader that the box hears then says it.
async fn read(disk: &dyn Disk) -> io::Result<Option<ClusterVersion>> {
    match record::take(&mut record::read_or_empty(disk, FILE).await?)? {
        Some(Content::Cbor(content)) => Ok(Some(cbor::decode(&content)?)),
        _ => Ok(None),
    }
}

/// Fails if this release must not use the disk.
pub async fn check_version_of_folder(disk: &dyn Disk, release: &Release) -> io::Result<()> {
    let misfit = read(disk).await?.and_then(|version| release.misfit(version, "this data folder"));
    misfit.map_or(Ok(()), |message| Err(io::Error::new(io::ErrorKind::InvalidData, message)))
}

/// Takes a leader's word.
pub fn follow(context: &Context, info: &LeaderInfo) {
    let (own, grid) = (context.config.release.engine_kind(), context.link.grid());
    let is_stranger = |&node: &_| node != context.link.id() && info.engines.of(node) != own;
    context.link.set_strangers(grid.nodes().filter(is_stranger).collect());
    context.raise_version(info.cluster_version);
}

pub async fn keep_version(context: &Context) -> ! {
    let mut written = read(&*context.disk).await.ok().flatten().unwrap_or(0);
    context.raise_version(written);
    let mut versions = context.version.subscribe();
    loop {
        let is_due = |&version: &_| version > written && context.config.release.cluster_versions.contains(&version);
        let version = *versions.wait_for(is_due).await.expect("the context holds the sender");
        match context.disk.put(FILE, record::frame(cbor::encode(&version))).await {
            Ok(()) => written = version,
            Err(_) => sleep(DISK_RETRY).await,
        }
    }
}

/// A leader lacks the version if a forced recovery gave up the entry that raised it. Boxes have gone by it since.
pub async fn correct_leaders(context: &Context) -> ! {
    let (release, mut leaders) = (&context.config.release, context.last_leader.subscribe());
    loop {
        let (info, version) = (leaders.borrow_and_update().clone(), context.cluster_version());
        let correction = info.filter(|_| release.cluster_versions.contains(&version)).and_then(|info| {
            let engine = Some(release.engine_kind()).filter(|&own| own != info.engines.of(context.link.id()));
            let upgrade = (version > info.cluster_version).then_some(Request::Upgrade(version));
            Some((info.leader, engine.map(Request::RunsEngine).or(upgrade)?))
        });
        if let Some((leader, request)) = correction
            && context
                .call_within::<()>(context.pace.stretch(CALL_TIMEOUT), leader, Class::Control, &request)
                .await
                .is_err()
        {
            sleep(context.pace.stretch(RETRY)).await;
        } else {
            _ = leaders.changed().await;
        }
    }
}
