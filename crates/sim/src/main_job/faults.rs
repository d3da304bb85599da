//! What strikes the last window.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use xorcast_model::{NodeId, SegmentId};
use xorcast_node::api;

use super::timeline::Step;
use super::{TABLE, Trial, WHO};
use crate::storm::until;

const FAULT_SPAN: Duration = Duration::from_millis(500);
const SLOW_SHARE: f64 = 0.1;
const STALLED_SHARE: f64 = 0.05;
/// With much less, a box is seen as down.
const LAGGING_SHARE: f64 = 0.15;
const STALL_TIME: Duration = Duration::from_secs(2);
const HICCUP_MS: std::ops::Range<i64> = 200..1_000;
const CHOKED_BITS_PER_SECOND: u64 = 100_000;
const LOSSY_UPLINK_LOSS: f64 = 0.8;

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Kill,
    Pause,
    Slow,
    Cut,
}

impl Trial<'_> {
    pub fn is_starved(&self, node: NodeId) -> bool {
        self.world.scenario.grid.segment_of(node).is_some_and(|it| self.plan.starved.contains(&it))
    }

    /// Of the processor time that the box usually has.
    pub fn set_share(&self, node: NodeId, share: f64) {
        let usual = self.job.cores * if self.is_starved(node) { self.job.starved_share } else { 1.0 };
        self.world.processors[&node].set_cores(usual * share);
    }

    /// It is known at the close.
    pub async fn harm_for(&self, node: NodeId) -> Option<Harm> {
        until(self.world, self.close_unix_ms).await;
        let is_meant = self.job.strike_leader && !self.job.has_storm() && self.leader() == Some(node);
        if is_meant { Some(Harm::Kill) } else { self.plan.harms.get(&node).copied() }
    }

    pub async fn harm(&self, node: NodeId, harm: Harm) {
        let world = self.world;
        sleep(FAULT_SPAN.mul_f64(world.random(|rng| rng.random()))).await;
        self.note_struck(node);
        match harm {
            Harm::Kill => world.crash(node),
            Harm::Pause => world.network.pause(node),
            Harm::Slow => self.set_share(node, SLOW_SHARE),
            Harm::Cut => world.network.cut(node),
        }
    }

    fn note_struck(&self, node: NodeId) {
        if self.leader() == Some(node) {
            self.note("the leader is struck");
            self.step(Step::Struck);
        }
        self.board().struck_at.entry(node).or_insert(self.world.elapsed());
    }

    pub async fn stall_leader(&self, before_close_s: u32) {
        until(self.world, self.close_unix_ms - i64::from(before_close_s) * 1000).await;
        let Some(leader) = self.leader().filter(|it| self.world.processors.contains_key(it)) else { return };
        self.note(format_args!("{leader} stalls"));
        self.set_share(leader, STALLED_SHARE);
        sleep(STALL_TIME).await;
        self.set_share(leader, 1.0);
    }

    /// Every part comes to the same choice. The box's own last files may never be listed.
    pub async fn hang(&self) -> Option<()> {
        let (organ, grid) = (self.job.hang?, &self.world.scenario.grid);
        until(self.world, self.close_unix_ms - i64::from(self.job.hang_before) * 1000).await;
        let mut node = self.leader()?;
        if let Some(place) = self.job.hang_on {
            let spared = [node, self.plan.client].map(|it| grid.segment_of(it));
            let segment = grid.segments().into_iter().rfind(|&it| !spared.contains(&Some(it)))?;
            node = Vec::from_iter(grid.nodes_on(segment)).into_iter().nth_back(place.into())?;
        }
        self.stormbound.borrow_mut().insert(node);
        self.world.disks.contains_key(&node).then(|| {
            self.note(format_args!("{organ:?} hangs on {node}"));
            self.note_struck(node);
            self.world.hang(node, organ);
        })
    }

    /// Runs beside a box's last files, and never returns.
    pub async fn lag(&self, node: NodeId) {
        let (segment, place) = (node.0 / self.job.boxes, node.0 % self.job.boxes);
        until(self.world, self.close_unix_ms).await;
        if place == self.job.boxes / 2 && self.job.segments - segment <= self.job.laggards {
            self.set_share(node, LAGGING_SHARE);
        }
        std::future::pending().await
    }

    /// As where a segment's boxes share a machine with other guests. Every part draws the same.
    pub async fn hiccup(&self, segment: SegmentId) {
        let (world, Some(mean_s)) = (self.world, self.job.hiccups) else { return };
        let rng = &mut SmallRng::seed_from_u64(world.scenario.seed << 16 | u64::from(segment.0));
        let mut at_unix_ms =
            self.close_unix_ms - i64::from(self.job.windows * self.job.files * self.job.file_gap) * 1000;
        loop {
            let (begins_unix_ms, is_stall) =
                (at_unix_ms + rng.random_range(0..2_000 * i64::from(mean_s)), rng.random());
            at_unix_ms = begins_unix_ms + rng.random_range(HICCUP_MS);
            for (unix_ms, is_on) in [(begins_unix_ms, true), (at_unix_ms, false)] {
                until(world, unix_ms).await;
                let is_spared = |node: &NodeId| self.part.has(segment) && !self.board().struck_at.contains_key(node);
                let boxes = world.scenario.grid.nodes_on(segment).filter(is_spared);
                match (is_stall, is_on) {
                    (true, true) => boxes.for_each(|node| world.network.pause(node)),
                    (true, false) => boxes.for_each(|node| world.network.resume(node)),
                    (false, _) => world.network.set_uplink_rate(segment, is_on.then_some(CHOKED_BITS_PER_SECOND)),
                }
            }
        }
    }

    pub fn withdrawn_name(&self) -> Option<String> {
        self.names(self.plan.client, self.job.windows - 1).next().filter(|_| self.job.withdraw)
    }

    pub async fn withdraw(&self) {
        let Some(file) = self.withdrawn_name().filter(|_| self.part.index == 0) else { return };
        until(self.world, self.close_unix_ms - 1_000).await;
        let (table, node, window) = (TABLE.into(), Some(self.plan.client.to_string()), self.plan.window.to_string());
        let request = api::Withdraw { table, node, source: None, window, file, last_copy: true };
        self.insist(self.plan.client, async |node| node.withdraw(WHO, request.clone()).await).await;
        self.note("a file is withdrawn");
    }

    /// It spares the client, and most voters. Every part comes to the same choice.
    pub async fn storm(&self) {
        let (world, job, grid) = (self.world, self.job, &self.world.scenario.grid);
        let lost = job.leave_out.of(job.segments.into());
        until(world, self.close_unix_ms - i64::from(job.storm_before) * 1000).await;
        let ((leader, voters), mut segments) = (self.leader_and_voters().unwrap_or_default(), grid.segments());
        segments.retain(|&it| Some(it) != grid.segment_of(self.plan.client));
        segments.shuffle(&mut SmallRng::seed_from_u64(world.scenario.seed));
        segments.sort_by_key(|&it| (Some(it) == grid.segment_of(leader)) != job.strike_leader);
        let mut voters_struck = 0;
        segments.retain(|&segment| {
            let with_it = voters_struck + grid.nodes_on(segment).filter(|it| voters.contains(it)).count();
            (2 * with_it < voters.len()).then(|| voters_struck = with_it).is_some()
        });
        for (index, segment) in segments.into_iter().take(lost + usize::from(job.lossy_uplink)).enumerate() {
            self.stormbound.borrow_mut().extend(grid.nodes_on(segment));
            let (is_lossy, is_dark) = (index == lost, index < lost && index % 2 == 1);
            if !is_dark {
                world.network.set_uplink_loss(segment, if is_lossy { LOSSY_UPLINK_LOSS } else { 1.0 });
            }
            if self.part.has(segment) {
                let uplink = if is_lossy { "loses frames" } else { "is cut off" };
                self.note(format_args!("segment {} {}", segment.0, if is_dark { "goes dark" } else { uplink }));
                grid.nodes_on(segment).for_each(|node| self.note_struck(node));
                grid.nodes_on(segment).filter(|_| is_dark).for_each(|node| world.crash(node));
            }
        }
    }
}
