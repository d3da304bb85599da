//! A cluster in service: collectors feed a table, a schedule runs on every window, and old input expires.
//!
//! `collector`, `operator`, `forecaster` and `faults` act as the `plot` allows, and keep a `record` of what they did and
//! were told. The `oracle` holds the cluster against that.

mod collector;
mod emphasis;
mod faults;
mod first_start;
mod forecaster;
mod left_out;
mod operator;
mod oracle;
mod plot;
mod premises;
mod record;
mod spool;

use std::cell::RefCell;
use std::fmt::Display;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{JobState, Source};
use xorcast_model::{Grid, NodeId, Window};
use xorcast_node::{Delivery, ErrorKind, Node, Policy};

pub use self::emphasis::Emphasis;
pub use self::first_start::{first_start, make_table_after};
use self::oracle::{Check, Input, Oracle, Pinned};
use self::plot::{Collector, Plot};
pub use self::premises::Premises;
use self::record::{Backfill, CollectorIndex, FileId, Record};
pub use self::spool::ROOT as SPOOL_ROOT;
pub(crate) use self::spool::Spool;
use crate::scenario::pick;
use crate::script::{PROGRESS_LIMIT, until};
use crate::world::World;
use crate::{Promise, Regime, Scenario};

const WHO: &str = "simulator";
const ATTEMPTS: u32 = 3;
/// A spool without leases or notices takes 90 s over what is in it, and as long again each time that more is sent.
const MENDING_LIMIT: Duration = Duration::from_secs(360);
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

impl Scenario {
    /// The network's conditions of [`Scenario::from_seed`] on a small grid, since a service runs for longer.
    pub fn in_service(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(32));
        let (segments, boxes) = pick(rng, &[(1, 3), (1, 3), (1, 4), (1, 5), (1, 5), (2, 2), (2, 3), (3, 2), (2, 4)]);
        let grid = Grid::uniform(segments, boxes);
        let most = Policy::default_faults_max(&grid);
        let faults_max = if rng.random_bool(0.7) { most } else { rng.random_range(0..=most) };
        let (r, always_overhears) = (pick(rng, &[None, Some(1), Some(2), Some(3)]), rng.random_bool(0.2));
        let policy = Policy { faults_max, r, always_overhears, ..Policy::default() };
        let regime = pick(rng, &[Regime::Within, Regime::Within, Regime::Storm, Regime::Storm, Regime::Amnesia]);
        Self { is_service: true, grid, policy, regime, ..Self::from_seed(seed) }
    }
}

struct Service<'a> {
    world: &'a World<'a>,
    plot: Plot,
    record: RefCell<Record>,
    oracle: RefCell<Oracle>,
    uploads: TempDir,
}

pub async fn run(world: &World<'_>, emphasis: Emphasis) {
    let (record, oracle) = Default::default();
    let uploads = TempDir::new().expect("there is room for a few small files");
    let service = Service { world, plot: Plot::draw(world, emphasis), record, oracle, uploads };
    let story = async {
        service.under_fire().await;
        service.aftermath().await;
    };
    tokio::select! { biased;
        () = service.watch_for_ever() => {}
        () = service.read_for_ever() => {}
        () = story => {}
    }
}

impl Service<'_> {
    async fn under_fire(&self) {
        let (world, plot) = (self.world, &self.plot);
        self.install_collectors();
        let clocks = join_all(plot.wild_clocks.iter().map(|&node| self.set_a_clock_wrong(node)));
        let tasks =
            (0..plot.collectors.len()).flat_map(|index| plot.windows.iter().map(move |&window| (index, window)));
        let collectors = join_all(tasks.map(|(index, window)| self.collect(index, window)));
        let lose_a_spool = async |_| {
            self.some_time().await;
            self.lose_a_spool().await;
        };
        let meddle = async |_| {
            self.some_time().await;
            sleep(plot.window_length() * world.pick(&[0, 1])).await;
            self.meddle().await;
        };
        let remove_schedule = async {
            self.some_time().await;
            self.remove_and_set_again().await;
        };
        let fail_over = async |_| {
            self.some_time().await;
            self.fail_over(world.pick(&Vec::from_iter(world.scenario.grid.nodes()))).await;
        };
        let the_rest = async {
            self.set_up().await;
            let blows = match world.scenario.regime {
                Regime::Amnesia => 1,
                _ if plot.emphasis == Emphasis::VotersApart => 0,
                _ => world.pick(&[0, 1, 2, 3, 5]),
            };
            let times = |most: f64| 0..world.random(|rng| rng.random_range(0..=(most * plot.mischief) as u32));
            tokio::join!(biased;
                join_all((0..blows).map(|_| self.strike())),
                self.strike_every_round(),
                self.dwell(),
                join_all(times(1.0).map(lose_a_spool)),
                join_all(times(8.0).map(meddle)),
                join_all((0..world.pick(&[0, 1, 1, 3])).map(fail_over)),
                OptionFuture::from(plot.removes_schedule.then_some(remove_schedule)),
            );
        };
        tokio::join!(biased; self.keep_a_box_off_at_first(), clocks, collectors, the_rest);
        if let Some(retention_s) = plot.retention_s {
            sleep(Duration::from_secs(world.random(|rng| rng.random_range(0..retention_s + 8)))).await;
            self.submit(world.pick(&plot.windows)).await;
        }
    }

    fn install_collectors(&self) {
        let collectors = &self.plot.collectors;
        for (index, collector) in collectors.iter().enumerate() {
            self.note(format_args!("{collector:?}"));
            if collector.pushes() || collector.is_installed_late {
                continue;
            }
            self.spool(collector.node).make_folder(&collector.folder());
            // A table's folder that has only ever held folders is no source.
            let is_inside = |it: &Collector| {
                it.node == collector.node && it.folder().parent() == Some(&collector.folder()) && !it.pushes()
            };
            if collector.source.name != Source::SPOOL || !collectors.iter().any(is_inside) {
                self.record.borrow_mut().expected.push(index);
            }
        }
    }

    /// The faults end, collectors send again what is owed, and every window must then have a final result of all its rows.
    async fn aftermath(&self) {
        let (world, windows) = (self.world, &self.plot.windows);
        self.note("calm");
        let dead = self.end_the_faults().await;
        self.let_faults_pass().await;
        self.must("keep input for longer", async || self.set_retention(operator::LONG_RETENTION_S).await).await;
        // Before any file is sent again, which would mend its copies.
        if world.scenario.regime != Regime::Amnesia {
            self.run_by_hand(world.pick(windows)).await;
        }
        self.judge(self.audit());
        self.oracle.borrow().expired.iter().for_each(|&window| self.record.borrow_mut().forget_window(window));

        // The named source, if there is one, is the first.
        if dead.contains(&self.route(0)) {
            self.fail_over(world.pick(&Vec::from_iter(world.scenario.grid.nodes().filter(|it| !dead.contains(it)))))
                .await;
        }
        let living = Vec::from_iter((0..self.plot.collectors.len()).filter(|&it| !dead.contains(&self.route(it))));
        for &index in &living {
            let collector = &self.plot.collectors[index];
            if collector.has_own_folder() && collector.outages == *windows {
                self.must("announce a folder that will get no receipt", async || self.announce(index).await).await;
            }
        }
        let stopped = Vec::from_iter(living.iter().copied().filter(|it| self.record.borrow().stopped.contains(it)));
        if self.plot.is_announced {
            self.must("announce stopped sources again", async || {
                self.announce_if_needed(stopped.iter().copied()).await
            })
            .await;
        }
        self.settle(&living, &dead).await;
        if world.chance(0.3) && living.contains(&0) && self.lose_a_copy_of_a_result(windows[0]).await {
            self.correct(0, windows[0]).await;
            self.settle(&living, &dead).await;
        }
        if world.chance(0.05) && !self.plot.is_announced {
            self.retire_all_sources().await;
            self.settle(&living, &dead).await;
        }
        self.must("read every output", async || self.read_new_outputs().await).await;
        if dead.is_empty() && !self.plot.wild_clocks.is_empty() && world.chance(0.3) {
            self.put_the_leaders_clock_ahead().await;
        }
    }

    async fn settle(&self, living: &[CollectorIndex], dead: &[NodeId]) {
        let (world, windows) = (self.world, &self.plot.windows);
        let (deadline, mut share) = (Instant::now() + MENDING_LIMIT, world.pick(&[0.0, 0.2]));
        let mut given_up = self.given_up_windows();
        loop {
            // The leader may give up a lost manifest only now. Its sources then owe their files and receipts again.
            for window in self.given_up_windows().into_iter().filter(|&it| given_up.insert(it)) {
                self.record.borrow_mut().forget_window(window);
            }
            // Or a file that has only just been taken would be sent again, which costs a spool without leases 90 s.
            self.judge(self.note_removals());
            let owed = join_all(living.iter().map(|&index| self.resend(index, share))).await;
            join_all(windows.iter().map(|&window| self.mend(window, dead))).await;
            let is_behind = world.premises.iter().any(|(node, it)| !dead.contains(node) && it.spool.is_behind());
            let why_not = if owed.contains(&true) || is_behind {
                let waiting = Vec::from_iter(world.premises.iter().map(|(node, it)| (node, it.spool.waiting())));
                Some(format!("not all that collectors send is acknowledged, and the spools hold {waiting:?}"))
            } else {
                join_all(windows.iter().map(|&window| self.tidy_up(window))).await;
                join_all(windows.iter().map(|&window| self.why_not_done(window, dead)))
                    .await
                    .into_iter()
                    .flatten()
                    .next()
            };
            match why_not {
                None => break,
                Some(why) if Instant::now() > deadline => return world.history.broke(Promise::Progress, why),
                Some(_) => sleep(RESEND_INTERVAL).await,
            }
            share = 0.0;
        }
    }

    /// `None` once the window has a result of all that was written for it, which is final if anyone can vouch for it.
    async fn why_not_done(&self, window: Window, dead: &[NodeId]) -> Option<String> {
        let (mut gaps, input) = (self.present_gaps(window), self.present_input(window).unwrap_or_default());
        let is_sourceless = self.record.borrow().may_all_be_stopped() && gaps.sourceless.remove(plot::TABLE);
        // An expired window for which nothing was left to send stays so.
        let is_there = self
            .oracle
            .borrow()
            .state
            .windows(plot::TABLE, None, self.plot.windows.len() + 2)
            .iter()
            .any(|it| it.window == window);
        if !gaps.is_empty() && (is_there || gaps.expired.is_empty()) {
            return Some(format!("window {window} cannot become final: {gaps}"));
        }
        for (id, file) in self.record.borrow().files.iter().filter(|(_, it)| it.content.rows.contains_key(&window)) {
            match (file.is_wrong(), input.contains_key(id)) {
                (true, true) => return Some(format!("{} cannot be withdrawn from window {window}", file.name)),
                (false, false) if id.0.is_none_or(|node| !dead.contains(&node)) => {
                    self.world
                        .history
                        .broke(Promise::Durable, format!("{} was sent again, and {window} lacks it", file.name));
                }
                _ => {}
            }
        }
        if !has_answer(&input) {
            return None;
        }
        // A schedule does not replace a result whose input has gone.
        let id = if self.world.scenario.regime == Regime::Amnesia || self.oracle.borrow().expired.contains(&window) {
            self.run_by_hand(window).await
        } else {
            let result = self.result(window, is_sourceless).await;
            self.judge(result.clone().map(drop));
            result.ok().flatten().map(|job| job.job_id)
        };
        let is_whole = |id: &String| {
            let pinned = &self.oracle.borrow().jobs[id];
            let follows = |it: &Backfill| {
                let is_granted = it.window == window && it.granted.is_some() && !it.may_be_cancelled;
                !is_granted
                    || it.is_followed_by(&pinned.job)
                    || pinned.job.pin.position > it.asked_at && self.has_failed(it)
            };
            let is_backfilled = pinned.job.schedule.is_none() || self.record.borrow().backfills.iter().all(follows);
            (is_sourceless || !pinned.job.is_provisional()) && pinned.input.as_ref() == Some(&input) && is_backfilled
        };
        (!id.as_ref().is_some_and(is_whole)).then(|| format!("window {window} is whole, but its result is {id:?}"))
    }

    /// Whether a job of the backfill failed as the reference run does. Its window then keeps the lookup versions that it had.
    fn has_failed(&self, backfill: &Backfill) -> bool {
        self.oracle.borrow().jobs.values().any(|Pinned { job, reference, .. }| {
            let is_its_own = job.schedule.as_deref() == Some(plot::SCHEDULE) && job.windows.contains(&backfill.window);
            is_its_own
                && backfill.is_followed_by(job)
                && reference.is_none()
                && matches!(job.state, JobState::Failed(_))
        })
    }

    /// Gives the ID of a job that has committed, unless the window has no answer.
    async fn run_by_hand(&self, window: Window) -> Option<String> {
        let deadline = Instant::now() + PROGRESS_LIMIT;
        while has_answer(&self.present_input(window).unwrap_or_default()) {
            if Instant::now() > deadline {
                self.world.history.broke(Promise::Durable, format!("no job over window {window} commits"));
            }
            if let Some(id) = self.submit(window).await {
                // The oracle may see the job later than its submitter hears of it.
                let job = || self.oracle.borrow().jobs.get(&id).map(|it| it.job.clone());
                let has_ended = async || {
                    self.cancel_hopeless_jobs().await;
                    job().is_some_and(|it| !it.is_running())
                };
                until(PROGRESS_LIMIT, has_ended).await;
                if job().expect("the log has a job that was accepted").output().is_some() {
                    return Some(id);
                }
            }
            sleep(RESEND_INTERVAL).await;
        }
        None
    }

    async fn must(&self, what: &str, succeeds: impl AsyncFn() -> bool) {
        if !until(PROGRESS_LIMIT, succeeds).await {
            self.world.history.broke(Promise::Progress, format!("with the faults over, one cannot {what}"));
        }
    }

    /// Through one box or any, a few times over. `None` does not mean that nothing happened.
    async fn request<T>(
        &self,
        through: Option<NodeId>,
        what: &str,
        request: impl AsyncFn(&Node) -> xorcast_node::Result<T>,
    ) -> Option<T> {
        for attempt in 0..ATTEMPTS {
            let node = through.unwrap_or_else(|| self.world.box_for_attempt(attempt + 1));
            match self.world.ask(node, Duration::from_secs(1 + 2 * u64::from(attempt)), &request).await {
                Some(Ok(answer)) => {
                    self.note(format_args!("{node}: {what}"));
                    return Some(answer);
                }
                Some(Err(error)) if error.kind != ErrorKind::Unavailable => {
                    self.note(format_args!("{node} refuses {what}: {error}"));
                    return None;
                }
                answer => {
                    answer
                        .and_then(Result::err)
                        .inspect(|error| self.note(format_args!("{node} puts off {what}: {error}")));
                    sleep(Duration::from_millis(200)).await
                }
            }
        }
        self.note(format_args!("no answer to {what}"));
        None
    }

    fn upload(&self, name: &str, text: &str) -> Delivery {
        let path = self.uploads.path().join(name);
        std::fs::write(&path, text).expect("there is room for a few small files");
        Delivery { name: name.to_owned(), path: path.into(), content: None }
    }

    /// Until some time before the last window closes.
    async fn some_time(&self) {
        let (first, windows) = (self.plot.opening(self.plot.windows[0]), self.plot.windows.len() as u32);
        sleep_until(first + (self.plot.window_length() * windows).mul_f64(self.world.random(|rng| rng.random()))).await;
    }

    fn any_collector(&self) -> CollectorIndex {
        self.world.random(|rng| rng.random_range(0..self.plot.collectors.len()))
    }

    fn dares(&self, chance: f64) -> bool {
        self.world.chance(chance * self.plot.mischief)
    }

    fn spool(&self, node: NodeId) -> &Spool {
        &self.world.premises[&node].spool
    }

    fn name_of(&self, file: FileId) -> String {
        self.record.borrow().files[&file].name.clone()
    }

    fn note(&self, event: impl Display) {
        self.world.history.note(event);
    }

    fn judge(&self, check: Check) {
        if let Err((promise, what)) = check {
            self.world.history.broke(promise, what);
        }
    }
}

fn has_answer(input: &Input) -> bool {
    !input.is_empty() && !xorcast_toy::overflows(input.values().flatten())
}
