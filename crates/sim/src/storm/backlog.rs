//! A storm cuts one segment off, darkens another and leaves a third a lossy uplink. When they return with their backlog, the
//! open window must keep its live figures and its deadline, and the storm's windows must soon be final.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Role, window_after};
use xorcast_model::{Grid, NodeId, SegmentId, Window};
use xorcast_node::api;

use super::live_oracle::{Oracle, Written};
use super::overload::result;
use super::{DEADLINE_MS, FILES_PER_WINDOW, SCHEDULE, TABLE, WHO, WINDOW_MS, WINDOW_S, insist, until};
use crate::world::World;
use crate::{Promise, Scenario};

/// A calm one, three in the storm, that of the return, and two more.
const WINDOWS: i64 = 7;
const RETURN_WINDOW: usize = 4;
const FILE_MS: i64 = WINDOW_MS / FILES_PER_WINDOW;
/// A segment's files take a tenth of its air.
const ROWS_PER_FILE: usize = 8_000;
const KEYS_PER_SEGMENT: u32 = 40;

pub fn scenario(seed: u64) -> Scenario {
    let (grid, bits_per_second) = (Grid::uniform(7, 6), 5_000_000);
    let mut scenario = Scenario { is_service: true, grid, bits_per_second, ..super::scenario(seed) };
    scenario.policy.faults_max = 3;
    scenario
}

struct Story<'a> {
    world: &'a World<'a>,
    oracle: Oracle<'a>,
    windows: Vec<Window>,
}

pub async fn run(world: &World<'_>, loss: f64) {
    let first = window_after(Window::containing(world.unix_ms() / 1000, WINDOW_S), WINDOW_S.into());
    let windows = Vec::from_iter((0..WINDOWS).map(|it| window_after(first, it * i64::from(WINDOW_S))));
    let (name, sql, from) = (SCHEDULE.into(), format!("group {TABLE}"), Some(first.to_string()));
    let schedule = api::SetSchedule { name, sql, from, ..Default::default() };
    insist(world, NodeId(0), async |node| node.create_table(WHO, format!("{TABLE} {WINDOW_S}")).await).await;
    insist(world, NodeId(0), async |node| node.set_schedule(WHO, schedule.clone()).await).await;
    let story = Story { world, oracle: Oracle::new(world, "group", None), windows };
    tokio::join!(biased; join_all(world.scenario.grid.nodes().map(|node| story.collect(node))), story.judge(loss));
    for &window in &story.windows {
        story.oracle.check_final(window).await;
    }
}

impl Story<'_> {
    /// Nine rows in ten have a key of the box's own segment.
    async fn collect(&self, node: NodeId) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        let (own, segments) = (u32::from(grid.members[&node].segment.0), grid.segments().len() as u32);
        for &window in &self.windows {
            let mut files = Vec::new();
            for index in 1..=FILES_PER_WINDOW {
                let end_ms = window.start_unix_s * 1000 + index * FILE_MS;
                until(world, end_ms).await;
                let row = |_| {
                    let home = if world.chance(0.9) { own } else { (own + 1) % segments };
                    let (key, value) = world.random(|rng| (rng.random_range(0..KEYS_PER_SEGMENT), rng.random()));
                    ((home * KEYS_PER_SEGMENT + key, value), Some(end_ms / 1000 - 1))
                };
                let name = format!("{node}-{}-{index}", window.start_unix_s);
                files.push(self.oracle.deliver(Written::new(node, name, (0..ROWS_PER_FILE).map(row).collect())));
            }
            self.oracle.vouch(node, window, &files);
        }
    }

    async fn judge(&self, loss: f64) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        until(world, self.windows[0].close_unix_ms(WINDOW_S) + 8_000).await;
        let leading = world.with_role(Role::Leader).pop().and_then(|it| grid.segment_of(it));
        let mut segments = grid.segments();
        segments.sort_by_key(|&it| Some(it) != leading);
        let ([cut_off, dark, lossy], spared) = segments.split_first_chunk().expect("it has seven");
        let set_loss = |losses: [f64; 2]| {
            [cut_off, lossy].into_iter().zip(losses).for_each(|(&it, loss)| world.network.set_uplink_loss(it, loss))
        };
        world.history.note(format_args!("{cut_off:?} is cut off, {dark:?} dark and {lossy:?} lossy"));
        set_loss([1.0, loss]);
        grid.nodes_on(*dark).for_each(|node| world.crash(node));
        for &window in &self.windows[1..RETURN_WINDOW] {
            self.ask_for_live_figures(window, spared).await;
        }

        let (window, asked) = (self.windows[RETURN_WINDOW], self.boxes_on(spared)[0]);
        until(world, window.start_unix_s * 1000 + FILE_MS + world.pick(&[-3_000, 0, 3_000])).await;
        world.history.note("the storm is over");
        set_loss([0.0; 2]);
        join_all(grid.nodes_on(*dark).map(|node| world.start(node))).await;
        let live = self.within(FILE_MS, "live figures after the storm", self.live_figures(window, spared));
        let finals = join_all(self.windows[..RETURN_WINDOW].iter().map(|&it| result(world, asked, it, false)));
        let next = async {
            until(world, window.close_unix_ms(WINDOW_S)).await;
            self.within(DEADLINE_MS, "the first result after the storm", result(world, asked, window, true)).await;
        };
        tokio::join!(biased; live, next, self.within(2 * WINDOW_MS, "the storm's final results", finals));
    }

    fn boxes_on(&self, segments: &[SegmentId]) -> Vec<NodeId> {
        segments.iter().flat_map(|&it| self.world.scenario.grid.nodes_on(it)).collect()
    }

    async fn within(&self, limit_ms: i64, what: &str, work: impl Future) {
        let began_ms = self.world.unix_ms();
        match timeout(Duration::from_millis(limit_ms as u64), work).await {
            Ok(_) => self.world.history.note(format_args!("{what} took {} ms", self.world.unix_ms() - began_ms)),
            Err(_) => self.world.history.broke(Promise::Progress, format!("{what} took over {limit_ms} ms")),
        }
    }

    async fn ask_for_live_figures(&self, window: Window, segments: &[SegmentId]) {
        until(self.world, window.start_unix_s * 1000 + FILE_MS).await;
        self.within(FILE_MS, "live figures in the storm", self.live_figures(window, segments)).await;
    }

    /// Until they have a file of each box of these segments.
    async fn live_figures(&self, window: Window, segments: &[SegmentId]) {
        let boxes = self.boxes_on(segments);
        let mut query =
            api::LiveQuery { schedule: SCHEDULE.into(), window: Some(window.to_string()), after: None, wait_ms: 3_000 };
        loop {
            if let Ok((label, digests)) = self.oracle.check_exact(boxes[0], &query).await {
                if boxes.iter().all(|node| self.oracle.origins(&digests).contains(node)) {
                    return;
                }
                query.after = Some(label.id);
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}
