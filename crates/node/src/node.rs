//! Puts a box together from its parts.

use std::sync::Arc;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_catalog::{Applied, Catalog, Command, Stamp};
use xorcast_job::{Env, Worker};
use xorcast_model::engine::{Engine, Resources};
use xorcast_model::{Cpu, DiskReserve, NodeId, Scratch, vital};
use xorcast_net::Link;
use xorcast_store::Disk;
use xorcast_stream::Streams;
use xorcast_vault::{Vault, VaultConfig};

use crate::trial::Sandbox;
use crate::{Error, Policy, Result, hosting, placement, runner, schedule, time};

/// Gives Unix milliseconds. They date records and are `now()` in SQL, and no timeout depends on them.
pub type Clock = Arc<dyn Fn() -> i64 + Send + Sync>;

/// All that a box takes from its surroundings, real or simulated.
pub struct Parts {
    pub link: Link,
    pub disk: Arc<dyn Disk>,
    pub cpu: Cpu,
    pub engine: Arc<dyn Engine>,
    pub resources: Resources,
    pub policy: Policy,
    pub clock: Clock,
    /// Its `s` is the policy's. Its seed, which must differ from one start of a box to the next, serves the whole box.
    pub log: xorcast_catalog::Config,
    /// Drawn at each start, and never sent. Nobody can guess the IDs of queries without it.
    pub secret: [u8; 32],
}

/// Runs until [`Node::shut_down`].
#[derive(Clone)]
pub struct Node {
    pub link: Link,
    pub vault: Vault,
    pub catalog: Catalog,
    pub worker: Worker,
    pub live: xorcast_live::Live,
    /// Work without a rank is a client's, and no schedule queues behind it.
    pub(crate) cpu: Cpu,
    pub(crate) intake: Cpu,
    pub(crate) first_cpu: Cpu,
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) sandbox: Option<Arc<dyn Sandbox>>,
    pub(crate) disk_trial: Arc<crate::disk_trial::DiskTrial>,
    pub(crate) download_turns: Arc<crate::output::Turns>,
    pub(crate) scratch: Scratch,
    pub(crate) policy: Policy,
    pub(crate) clock: Clock,
    pub(crate) copies: Arc<crate::upkeep::Reports>,
    pub(crate) query_ids: Arc<crate::queries::Ids>,
    pub(crate) query_lines: Arc<crate::query_gate::Lines>,
    pub(crate) recent_parts: Arc<crate::recent_parts::RecentParts>,
    pub(crate) query_room: Arc<crate::small_queries::Room>,
    pub(crate) result_columns: Arc<schedule::KnownColumns>,
    pub(crate) volumes: Arc<crate::archive::Cache>,
    pub(crate) ingest_turns: Arc<xorcast_ingest::Turns>,
    pub(crate) grid_time: Arc<time::GridTime>,
    pub(crate) known_plan: Arc<placement::KnownPlan>,
    pub(crate) tallies: Arc<schedule::Tallies>,
    pub(crate) lookout: Arc<xorcast_schedule::Lookout>,
    pub(crate) spool_status: Arc<xorcast_spool::Status>,
    pub(crate) stage: Arc<crate::load::Stage>,
    pub(crate) chains: Arc<crate::live::Chains>,
    pub(crate) watches: Arc<crate::warnings::Watches>,
    /// `None` only in the copy that the streams themselves have.
    streams: Option<Streams>,
    stop: CancellationToken,
}

/// Fails if the disk is another cluster's, or this release is too old or too new for it.
pub async fn check_data_folder(disk: &dyn Disk, log: &xorcast_catalog::Config) -> Result<()> {
    let check = async {
        xorcast_catalog::check_version_of_folder(disk, &log.release).await?;
        xorcast_catalog::check_data_folder(disk, log.identity).await
    };
    check.await.map_err(|error| match error.kind() {
        std::io::ErrorKind::InvalidData => Error::invalid(error),
        _ => error.into(),
    })
}

impl Node {
    /// Without a sandbox, as under simulation, trials run in this process.
    pub async fn start(parts: Parts) -> Result<Self> {
        Self::start_with(parts, None).await
    }

    /// Does not wait for other boxes.
    pub async fn start_with(parts: Parts, sandbox: Option<Arc<dyn Sandbox>>) -> Result<Self> {
        let Parts { link, disk, cpu, engine, resources, policy, clock, mut log, secret } = parts;
        assert_eq!(log.s, u16::from(policy.faults_max));
        check_data_folder(&*disk, &log).await?;
        log.release.zone_rules = engine.zone_rules().map(str::to_owned);
        let own_engine = link.among(log.release.engine_kind());
        let config = VaultConfig {
            s: policy.faults_max,
            r: policy.r,
            design: policy.fixed_design(),
            seed: log.seed,
            flash_copies: policy.flash_copies.unwrap_or_default(),
            // 115 of a box's 512 MiB.
            memory_bytes_max: resources.scratch.budget().limit_bytes() / 5 * 3,
        };
        let vault = Vault::open(config, link.clone(), disk.clone(), cpu.clone()).await?;
        let seed = log.seed;
        let catalog = Catalog::start(link.clone(), disk.clone(), cpu.clone(), log);
        let scratch = resources.scratch.clone();
        vault.yield_memory_to(&scratch);
        vault.abridge_with(engine.clone());
        let query_room = Arc::new(crate::small_queries::Room::new(resources.clone()));
        let env = Env { link: own_engine, vault: vault.clone(), cpu: cpu.clone(), engine: engine.clone(), resources };
        let (worker, stop) = (Worker::start(env), CancellationToken::new());
        let (grid_time, known_plan, tallies, spool_status) = Default::default();
        let (known_time, own_clock): (Arc<time::GridTime>, _) = (Arc::clone(&grid_time), clock.clone());
        let unix_ms = Box::new(move || known_time.best(own_clock()));
        let live = xorcast_live::Live::open(xorcast_live::Parts {
            link: link.clone(),
            vault: vault.clone(),
            catalog: catalog.clone(),
            cpu: cpu.clone(),
            disk: disk.clone(),
            unix_ms,
        })
        .await;
        let mut node = Self {
            lookout: Arc::new(xorcast_schedule::Lookout::new(link.clone(), vault.clone())),
            link,
            vault,
            catalog,
            worker,
            live,
            cpu: cpu.for_queries(),
            intake: cpu.for_intake(),
            first_cpu: cpu,
            engine,
            sandbox,
            disk_trial: Arc::new(crate::disk_trial::DiskTrial::new(disk.clone())),
            download_turns: Arc::default(),
            scratch,
            policy,
            clock,
            copies: Arc::default(),
            query_ids: Arc::new(crate::queries::Ids::new(secret)),
            query_lines: Arc::default(),
            recent_parts: Arc::default(),
            query_room,
            result_columns: Arc::default(),
            volumes: Arc::default(),
            ingest_turns: Arc::default(),
            grid_time,
            known_plan,
            tallies,
            spool_status,
            stage: Arc::default(),
            chains: Arc::default(),
            watches: Arc::default(),
            streams: None,
            stop,
        };
        node.streams = Some(Streams::start(node.ingester(), disk.clone(), seed, node.stop.clone()).await?);
        crate::unknown_ids::lend_clock(&node);
        runner::serve_phases(&node);
        crate::query_gate::serve(&node);
        crate::sifting::serve(&node);
        crate::monitor::serve(&node);
        node.spawn(runner::run(node.clone()));
        node.spawn(crate::abandoned::end_queries(node.clone()));
        node.spawn(crate::retention::forget_queries(node.clone()));
        crate::load::serve(&node);
        time::serve(&node);
        schedule::serve(&node);
        crate::live::unconfirmed::serve(&node, disk.clone());
        crate::archive::start(&node);
        crate::backfill::start(&node);
        node.spawn(crate::live::keep_history(node.clone()));
        crate::warnings::start(&node.in_first_lane());
        crate::retention::serve(&node, disk.clone());
        node.spawn(hosting::run_schedules(node.in_first_lane()));
        node.spawn(node.live.clone().run());
        node.spawn(placement::run(node.clone()));
        crate::upgrade::start(&node);
        crate::upkeep::start(&node, disk);
        Ok(node)
    }

    /// Stops every task of this box at once, as a crash would.
    pub fn shut_down(&self) {
        self.stop.cancel();
        self.link.shut_down();
        self.worker.shut_down();
        self.catalog.shut_down();
    }

    /// For a task that the box cannot do without.
    pub(crate) fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.spawn_for_request(vital::task(work));
    }

    /// Its panic ends only that request.
    pub(crate) fn spawn_for_request(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(work));
    }

    /// For a change of several steps, which must not stop halfway when its client leaves.
    pub(crate) async fn to_the_end<T: Send + 'static>(
        &self,
        change: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (done, outcome) = tokio::sync::oneshot::channel();
        match xorcast_catalog::Asker::current() {
            Some(asker) => self.spawn_for_request(async move { drop(done.send(asker.serve(change).await)) }),
            None => self.spawn_for_request(async move { drop(done.send(change.await)) }),
        }
        outcome.await.map_err(|_| Error::unavailable("this box is shutting down"))?
    }

    pub fn streams(&self) -> &Streams {
        self.streams.as_ref().expect("they start with the box")
    }

    pub fn scratch(&self) -> &Scratch {
        &self.scratch
    }

    pub fn disk_reserve(&self) -> &DiskReserve {
        self.scratch.disk_reserve()
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.catalog.deadline()
    }

    pub(crate) async fn propose(&self, command: Command) -> Result<Applied> {
        self.catalog.propose(command, self.deadline()).await.map_err(|error| self.with_names_if_refused(error))
    }

    pub(crate) fn with_names_if_refused(&self, error: xorcast_catalog::Error) -> crate::Error {
        match error {
            xorcast_catalog::Error::Refused(refusal) => self.with_names(refusal.into()),
            error => error.into(),
        }
    }

    /// The log knows boxes only by their numbers.
    pub(crate) fn with_names(&self, refusal: crate::Error) -> crate::Error {
        crate::Error { message: self.link.grid().with_names(&refusal.message), ..refusal }
    }

    /// For an operator's change that would do harm if it landed after its own repeat.
    pub(crate) async fn propose_unless_overtaken(&self, change: Command) -> Result<Applied> {
        self.propose(change.as_of(self.catalog.position(self.deadline()).await?)).await
    }

    pub(crate) fn stamp(&self, who: &str) -> Stamp {
        Stamp { who: who.to_owned(), unix_ms: self.best_unix_ms() }
    }

    pub(crate) fn names<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> Vec<String> {
        let grid = self.link.grid();
        nodes.into_iter().map(|&node| grid.name(node)).collect()
    }
}
