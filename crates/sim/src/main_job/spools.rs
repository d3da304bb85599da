//! Collectors that leave their files in their boxes' spools.

use std::collections::BTreeMap;
use std::path::Path;

use tokio::time::sleep;
use xorcast_model::NodeId;

use super::timeline::Step;
use super::{NEWS_INTERVAL, TABLE, Trial};
use crate::service::{SPOOL_ROOT, Spool};
use crate::world::World;

pub fn open(world: &World<'_>) -> BTreeMap<NodeId, Spool> {
    let open = |&node: &NodeId| {
        let spool = Spool::new(0);
        spool.make_local();
        spool.make_folder(&Path::new(SPOOL_ROOT).join(TABLE));
        world.process(node).expect("no fault has struck yet").node.watch_spool_on(spool.mount(), SPOOL_ROOT.into());
        (node, spool)
    };
    world.disks.keys().map(open).collect()
}

impl Trial<'_> {
    /// Returns once the box has removed it.
    pub async fn spool(&self, node: NodeId, name: &str, content: &str, step: Step) {
        let spool = &self.spools[&node];
        spool.put(&Path::new(SPOOL_ROOT).join(TABLE).join(name), content.as_bytes());
        while spool.waiting().iter().any(|path| path.ends_with(name)) {
            sleep(NEWS_INTERVAL).await;
        }
        self.step(step);
    }
}
