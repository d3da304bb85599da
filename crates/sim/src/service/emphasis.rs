//! Runs in service that dwell on one kind of trouble, which the usual draws meet too seldom.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, sleep_until, timeout};
use xorcast_catalog::Role;
use xorcast_model::{Grid, NodeId, Window};
use xorcast_node::Policy;

use super::Service;
use super::left_out::DISTRUST_MAX;
use super::plot::SCHEDULE;
use crate::nemesis::{self, Fault, Images};
use crate::scenario::pick;
use crate::{Regime, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Emphasis {
    None,
    /// While each window's rounds run, and around its close, their input changes or their boxes go.
    Rounds,
    /// At a close the voters are set apart, and keep the log.
    VotersApart,
    /// The faults are so long past when collectors send lost files again that they excuse nothing.
    LongCalm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upset {
    Withdrawal,
    LateRows,
    NewLookup,
    NewSql,
    Failover,
    /// Briefly, so that another may have taken its place when it goes on.
    PausedBox,
    SegmentAway,
    /// Both segments still answer the leader, so only the rows go missing.
    NoRoute,
    ForcedRecovery,
}

impl Scenario {
    /// In service, on enough segments for every way in which cells exchange rows.
    pub fn for_rounds(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(16));
        let (segments, boxes) = pick(rng, &[(2, 6), (3, 3), (3, 4), (4, 3), (5, 2), (5, 3), (6, 2)]);
        let (grid, usual) = (Grid::uniform(segments, boxes), Self::in_service(seed));
        let policy = Policy { faults_max: rng.random_range(1..=3), ..usual.policy };
        Self { grid, policy, ..usual }
    }
}

impl Service<'_> {
    pub(super) async fn dwell(&self) {
        match self.plot.emphasis {
            Emphasis::Rounds => {
                let upsets = self.plot.windows.iter().flat_map(|&it| [it; 4]);
                join_all(upsets.map(|window| self.upset_rounds(window))).await;
            }
            Emphasis::VotersApart => self.set_voters_apart().await,
            Emphasis::None | Emphasis::LongCalm => {}
        }
    }

    pub(super) async fn let_faults_pass(&self) {
        if self.plot.emphasis == Emphasis::LongCalm {
            sleep(DISTRUST_MAX + Duration::from_secs(1)).await;
        }
    }

    async fn upset_rounds(&self, window: Window) {
        use Upset::*;
        let (world, plot) = (self.world, &self.plot);
        let around_close =
            |it: Duration| if world.chance(0.5) { plot.close(window) + it } else { plot.close(window) - it };
        sleep_until(match world.chance(0.5) {
            true => around_close(world.up_to(Duration::from_secs(2))),
            false => {
                plot.opening(window) + plot.window_length().mul_f64(world.random(|rng| rng.random_range(0.3..1.0)))
            }
        })
        .await;
        let upset = world.pick(&[
            Withdrawal,
            Withdrawal,
            LateRows,
            NewLookup,
            NewSql,
            Failover,
            PausedBox,
            SegmentAway,
            NoRoute,
            NoRoute,
        ]);
        // After a lost history, a second blow could take the boxes that the operator's recovery needs.
        let is_allowed = match upset {
            PausedBox => world.scenario.regime != Regime::Amnesia,
            SegmentAway | NoRoute => world.scenario.regime == Regime::Storm,
            _ => true,
        };
        if !is_allowed {
            return;
        }
        self.note_upset(window, upset);
        match upset {
            Withdrawal => self.withdraw_any(window).await,
            LateRows => {
                sleep_until(plot.close(window) + world.up_to(plot.window_length())).await;
                self.correct(self.any_collector(), window).await;
            }
            NewLookup => _ = self.load_lookup().await,
            NewSql => _ = self.set_schedule(SCHEDULE).await,
            NoRoute => self.break_a_route().await,
            Failover => self.fail_over(world.any_box()).await,
            PausedBox => {
                _ = timeout(plot.window_length(), world.job_calls.notified()).await;
                nemesis::jab_with(world, Fault::Pause).await;
            }
            SegmentAway => self.take_a_segment_away().await,
            ForcedRecovery => {}
        }
    }

    pub(super) fn note_upset(&self, window: Window, upset: Upset) {
        self.record.borrow_mut().upsets.insert((window, upset));
    }

    async fn take_a_segment_away(&self) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        let (segment, fault) = (grid.segment_of(world.any_box()), world.pick(&[Fault::Crash, Fault::Partition]));
        let boxes = Vec::from_iter(world.healthy().into_iter().filter(|&it| grid.segment_of(it) == segment));
        if boxes.is_empty() || fault == Fault::Partition && world.faults.borrow().partition().is_some() {
            return;
        }
        self.strike_for_a_while(fault, &boxes).await;
    }

    async fn break_a_route(&self) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        let (healthy, leaders, mut segments) = (world.healthy(), world.with_role(Role::Leader), grid.segments());
        segments.retain(|&it| grid.nodes_on(it).all(|node| healthy.contains(&node) && !leaders.contains(&node)));
        world.random(|rng| segments.shuffle(rng));
        if let Some(ends) = segments.first_chunk::<2>() {
            self.strike_for_a_while(Fault::NoRoute, &Vec::from_iter(ends.iter().flat_map(|&it| grid.nodes_on(it))))
                .await;
        }
    }

    async fn strike_for_a_while(&self, fault: Fault, boxes: &[NodeId]) {
        nemesis::inflict(self.world, fault, boxes, false, &Images::new());
        sleep(self.plot.window_length().mul_f64(self.world.random(|rng| rng.random_range(0.2..1.5)))).await;
        nemesis::relieve(self.world, fault, boxes).await;
    }

    async fn set_voters_apart(&self) {
        let world = self.world;
        sleep_until(self.plot.close(self.plot.windows[0])).await;
        let voters = [world.with_role(Role::Leader), world.with_role(Role::Follower)].concat();
        nemesis::inflict(world, Fault::Partition, &voters, false, &Images::new());
        sleep(Duration::from_secs(8)).await;
        nemesis::relieve(world, Fault::Partition, &voters).await;
    }
}
