//! Runs the ingest, the spool and the scheduler on this box. This is all that they see of it.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::sync::watch;
use xorcast_catalog::{Leadership, PinnedInput};
use xorcast_ingest::Ingester;
use xorcast_job::JobSpec;
use xorcast_model::{Design, Digest, Shuffle, Window};
use xorcast_schedule::Scheduler;
use xorcast_spool::{RealDisk, Spool, SpoolDisk};

use crate::audit::Of;
use crate::{Node, retention};

impl Node {
    /// Feeds each table that has a folder of its name in `root`, from now on.
    pub fn watch_spool(&self, root: PathBuf) -> std::io::Result<()> {
        self.streams().set_spool(&root);
        self.watch_spool_on(Arc::new(RealDisk::open(&root)?), root.clone());
        self.spawn(self.streams().clone().watch_inbox(root));
        Ok(())
    }

    pub fn watch_spool_on(&self, disk: Arc<dyn SpoolDisk>, root: PathBuf) {
        self.spawn(Spool::new(self.ingester(), disk, root, self.spool_status.clone()).run());
    }

    pub fn ingester(&self) -> Ingester {
        let Self { link, vault, catalog, intake: cpu, engine, scratch, ingest_turns: turns, live, .. } = self.clone();
        Ingester {
            link,
            vault,
            catalog,
            cpu,
            engine,
            scratch,
            turns,
            host: Arc::new(self.clone()),
            live,
            passing: None,
            repeat: None,
            definition_for_outputs: None,
        }
    }
}

/// Runs the schedules and expires old input, whenever this box leads. On an island it may make live results.
pub(crate) async fn run_schedules(node: Node) {
    let scheduler = Scheduler {
        link: node.link.clone(),
        worker: node.worker.clone(),
        faults_max: node.policy.faults_max.into(),
        lookout: node.lookout.clone(),
        live: node.live.clone(),
        host: Arc::new(node.clone()),
        coordinating: Default::default(),
    };
    let duties = async |lead: Leadership| {
        let for_rounds = lead.on(node.cpu.clone());
        let tally = |job, coverage| {
            let node = node.clone();
            async move { node.tally_in_reach(&job, &coverage).await }
        };
        let read = |object| {
            let node = node.clone();
            async move { node.highest_counts(&object).await.ok().flatten() }
        };
        // Unboxed, they are moved about as one, and that took three quarters of a thread's stack.
        tokio::join!(
            Box::pin(scheduler.run(&for_rounds)),
            Box::pin(retention::keep(&node, lead.clone())),
            Box::pin(node.live.brief(&lead, tally, read)),
            Box::pin(node.keep_examining(&lead)),
            Box::pin(crate::give_up::keep_giving_up(&node, &lead))
        );
    };
    tokio::join!(biased; node.catalog.while_leading(duties), scheduler.run_on_every_box());
}

#[async_trait]
impl xorcast_ingest::Host for Node {
    fn unix_ms(&self) -> i64 {
        self.best_unix_ms()
    }

    fn own_unix_ms(&self) -> i64 {
        (self.clock)()
    }

    async fn grid_unix_ms(&self) -> xorcast_ingest::Result<i64> {
        self.grid_unix_ms().await.map_err(xorcast_ingest::Error::unavailable)
    }

    async fn grid_zone_rules(&self) -> xorcast_ingest::Result<Option<String>> {
        self.release_at(Of::ZoneRules, i64::MAX).await.map_err(xorcast_ingest::Error::unavailable)
    }

    async fn design_for(&self, window: Window) -> xorcast_ingest::Result<Option<Design>> {
        self.design_for(window).await.map_err(xorcast_ingest::Error::unavailable)
    }
}

#[async_trait]
impl xorcast_schedule::Host for Node {
    async fn grid_unix_ms(&self) -> Option<i64> {
        self.grid_unix_ms().await.ok()
    }

    fn least_faults_max(&self) -> usize {
        self.least_faults_max().into()
    }

    async fn call_the_roll(&self, lead: &Leadership, table: String) -> bool {
        // It fails only with the lead, and then so does the job.
        xorcast_spool::call_the_roll(&self.link, lead, table, self.best_unix_ms()).await.unwrap_or(true)
    }

    fn job_spec(
        &self,
        key: Digest,
        input: PinnedInput,
        scheduled: Option<(&str, Window)>,
        shuffle: Shuffle,
        is_suspended: watch::Receiver<bool>,
    ) -> JobSpec {
        self.job_spec(key, input, scheduled, shuffle, is_suspended)
    }
}
