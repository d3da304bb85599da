//! When the nemesis strikes a service, and the faults that only a service meets.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use xorcast_catalog::Role;
use xorcast_model::{NodeId, Window};

use super::Service;
use super::emphasis::Upset;
use super::plot::{SCHEDULE, TABLE};
use crate::clients::pack_name;
use crate::nemesis::{self, Fault, Images};
use crate::{Regime, script};

/// A round begins once no file has come for about this long.
const QUIET_BEFORE_A_ROUND: Duration = Duration::from_millis(450);
const QUIET_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 86_400_000;

impl Service<'_> {
    /// Returns once every box is back that is to come back by itself.
    pub(super) async fn strike(&self) {
        let world = self.world;
        self.some_time().await;
        let images: Images = world.disks.iter().map(|(&node, disk)| (node, disk.snapshot())).collect();
        let next_close = self.plot.windows.iter().map(|&it| self.plot.close(it)).find(|&close| close > Instant::now());
        match (next_close, world.random(|rng| rng.random_range(0..3))) {
            (Some(close), 0) => sleep_until(close + world.up_to(Duration::from_secs(2))).await,
            (Some(close), 1) => _ = timeout_at(close, self.await_a_round()).await,
            _ => sleep(world.up_to(self.plot.window_length()).max(world.up_to(self.plot.window_length()))).await,
        }
        match world.scenario.regime {
            Regime::Amnesia => self.make_most_boxes_forget(&images).await,
            _ => nemesis::strike(world, &images).await,
        }
    }

    /// In some runs, a box fails briefly in each round: just after the jobs' services are called while no job runs.
    pub(super) async fn strike_every_round(&self) {
        let world = self.world;
        if world.scenario.regime == Regime::Amnesia || !world.chance(0.2) {
            return;
        }
        let last_close = self.plot.close(*self.plot.windows.last().expect("a plot has windows"));
        let rounds = futures::stream::unfold((), async |()| {
            while timeout(QUIET_BETWEEN_ROUNDS, world.job_calls.notified()).await.is_ok() || self.is_any_job_running() {
            }
            world.job_calls.notified().await;
            Some((!self.is_any_job_running(), ()))
        });
        let strike = async |is_round| {
            if is_round {
                sleep(world.up_to(Duration::from_millis(50))).await;
                let was_struck = nemesis::jab(world).await;
                world.history.count(if was_struck {
                    "rounds: struck in turn"
                } else {
                    "rounds: spared, with no box to strike"
                });
            }
        };
        rounds.take_until(sleep_until(last_close)).for_each_concurrent(None, strike).await;
    }

    /// So that it cannot say whether it has a folder.
    pub(super) async fn keep_a_box_off_at_first(&self) {
        let world = self.world;
        if world.scenario.s() > 0 && world.scenario.regime != Regime::Amnesia && world.chance(0.15) {
            let victim = [self.route(self.any_collector())];
            nemesis::inflict(world, Fault::Crash, &victim, false, &Images::new());
            sleep_until(
                self.plot.close(self.plot.windows[0])
                    + world.up_to(self.plot.window_length())
                    + self.plot.window_length() * world.pick(&[0, 1]),
            )
            .await;
            nemesis::relieve(world, Fault::Crash, &victim).await;
        }
    }

    async fn await_a_round(&self) {
        let last_change = || self.oracle.borrow().state.windows(TABLE, None, 1).pop().map(|it| it.changed_at);
        let (mut seen, mut since) = (last_change(), None::<Instant>);
        while since.is_none_or(|since| since.elapsed() < QUIET_BEFORE_A_ROUND) {
            sleep(Duration::from_millis(20)).await;
            if std::mem::replace(&mut seen, last_change()) != seen {
                since = Some(Instant::now());
            }
        }
        sleep(self.world.up_to(Duration::from_millis(400))).await;
        self.world.history.count("blows aimed at a round");
    }

    /// The power fails, and more than s boxes return with old or empty disks. Over a quarter remember.
    async fn make_most_boxes_forget(&self, images: &Images) {
        let (world, mut all) = (self.world, self.world.healthy());
        world.random(|rng| all.shuffle(rng));
        let most = all.len() - all.len() / 4 - 1;
        let forgetful = &all[..world.random(|rng| rng.random_range(most.min(world.scenario.s() + 1)..=most))];
        let wiped_share = world.pick(&[0.0, 0.5, 1.0]);
        let (wiped, old): (Vec<_>, Vec<_>) = forgetful.iter().partition(|_| world.chance(wiped_share));
        nemesis::inflict(world, Fault::Crash, &all, false, images);
        nemesis::inflict(world, Fault::Wipe, &wiped, false, images);
        nemesis::inflict(world, Fault::RollBack, &old, false, images);
        self.forget();
        let open = self.plot.windows.iter().find(|&&it| self.plot.close(it) > Instant::now());
        open.inspect(|&&window| self.note_upset(window, Upset::ForcedRecovery));
        nemesis::relieve(world, Fault::Crash, &all).await;
        self.revive_the_log().await;
        self.set_up().await;
    }

    /// From a box that keeps running, so that only asking it would tell. False if no further loss is allowed.
    pub(super) async fn lose_a_copy_of_a_result(&self, window: Window) -> bool {
        let result = self.oracle.borrow().state.results(SCHEDULE, Some(window), false, 1).pop();
        let part = result.as_ref().and_then(|job| job.output()?.parts.first());
        let has_room = self.world.faults.borrow().lost().len() < self.world.scenario.s();
        let Some(object) = part.map(|part| &part.object).filter(|_| has_room) else { return false };
        let keeper = self.world.pick(&object.placement.keepers).node;
        self.note(format_args!("{keeper} loses a pack of the result of {window}"));
        self.world.history.count("fault: LostPack");
        self.world.faults.borrow_mut().pack_last_lost.insert((keeper, pack_name(object)), Instant::now());
        self.world.disks[&keeper].mount().remove(&pack_name(object)).await.is_ok()
    }

    pub(super) async fn set_a_clock_wrong(&self, node: NodeId) {
        if self.world.chance(0.5) {
            self.some_time().await;
        }
        // Only the leader's clock could expire anything.
        let leader = self.world.with_role(Role::Leader).pop().filter(|_| self.world.chance(0.5));
        let node = leader.unwrap_or(node);
        let error_ms = self.world.pick(&[-1, 1]) * self.world.pick(&[10 * MINUTE_MS, 3 * DAY_MS, 800 * DAY_MS]);
        self.note(format_args!("the clock of {node} jumps by {} s", error_ms / 1000));
        self.world.history.count("fault: WildClock");
        self.world.premises[&node].set_clock_error(error_ms);
    }

    /// Input is spared while its window waits for anything, so a fast clock has most to take when all is final.
    pub(super) async fn put_the_leaders_clock_ahead(&self) {
        const LOOK_FOR_OLD_INPUT: Duration = Duration::from_secs(6);
        self.world.premises.values().for_each(|premises| premises.set_clock_error(0));
        sleep(LOOK_FOR_OLD_INPUT).await;
        if let Some(leader) = self.world.with_role(Role::Leader).pop() {
            self.note(format_args!("the clock of {leader} jumps by three days"));
            self.world.premises[&leader].set_clock_error(3 * DAY_MS);
            sleep(LOOK_FOR_OLD_INPUT).await;
        }
    }

    /// The boxes that were struck for good are repaired, or switched off. Gives those that stay off.
    pub(super) async fn end_the_faults(&self) -> Vec<NodeId> {
        let (world, images) = (self.world, Images::new());
        let struck = Vec::from_iter(world.faults.borrow().for_good.clone());
        if !struck.is_empty() {
            for fault in [Fault::Pause, Fault::Cut, Fault::Partition, Fault::Slow, Fault::FullDisk] {
                nemesis::relieve(world, fault, &struck).await;
            }
            nemesis::inflict(world, Fault::Crash, &struck, true, &images);
        }
        let dead = if world.chance(0.5) { struck.clone() } else { Vec::new() };
        if dead.is_empty() {
            join_all(struck.iter().map(|node| nemesis::relieve(world, Fault::Crash, std::slice::from_ref(node)))).await;
        } else {
            // They might now outvote the sane ones.
            world.premises.values().for_each(|premises| premises.set_clock_error(0));
        }
        script::recover_from_outage(world).await;
        dead
    }
}
