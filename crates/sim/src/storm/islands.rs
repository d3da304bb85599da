//! A grid with spools falls apart, or loses power and comes back short. Each side must go on giving live results, and
//! every window must end up final, with each row once.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use xorcast_catalog::window_after;
use xorcast_model::{NodeId, Window};
use xorcast_node::{Delivery, api};
use xorcast_toy::Row;

use super::live_oracle::{Oracle, Written};
use super::{SCHEDULE, TABLE, WHO, WINDOW_MS, WINDOW_S, insist, until};
use crate::engine::rows_of;
use crate::world::World;
use crate::{Scenario, storm};

const LOOKUP: &str = "places";
const WINDOWS: i64 = 5;
const FILES_PER_WINDOW: i64 = 2;
/// From a file's arrival until a live result has it.
const AGE_MS_MAX: i64 = 10_000;
/// After a blow, for boxes to find who is left, and to offer their spools again.
const SETTLING_MS: i64 = 15_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    /// Each segment is by itself.
    Backbone,
    Split,
    OneSegment,
    /// Three fifths of the boxes come back.
    PowerCut,
}

pub fn scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario { is_service: true, ..storm::scenario(seed) };
    let segments = SmallRng::seed_from_u64(!seed).random_range(2..=5);
    scenario.grid.members.retain(|_, member| member.segment.0 < segments);
    scenario
}

struct Story<'a> {
    world: &'a World<'a>,
    oracle: Oracle<'a>,
    windows: Vec<Window>,
    /// The boxes that run and reach each other, and since when.
    sides: RefCell<(Vec<Vec<NodeId>>, i64)>,
}

pub async fn run(world: &World<'_>) {
    let first = window_after(Window::containing(world.unix_ms() / 1000, WINDOW_S), WINDOW_S.into());
    let windows = Vec::from_iter((0..WINDOWS).map(|it| window_after(first, it * i64::from(WINDOW_S))));
    let verb = world.pick(&["group", "group", "rekey", "combine", "sort"]);
    let lookup = world.chance(0.5).then(|| rows_of(LOOKUP).into_iter().chain([(1, 1)]).collect::<Vec<Row>>());
    insist(world, NodeId(0), async |node| node.create_table(WHO, format!("{TABLE} {WINDOW_S}")).await).await;
    let mut sql = format!("{verb} {TABLE}");
    if let Some(rows) = &lookup {
        let file = tempfile::NamedTempFile::new().expect("there is a temporary folder");
        std::fs::write(&file, xorcast_toy::file(rows)).expect("it has room");
        let delivery = Delivery { name: LOOKUP.into(), path: file.path().into(), content: None };
        insist(world, NodeId(0), async |node| node.create_table(WHO, format!("{LOOKUP} lookup")).await).await;
        insist(world, NodeId(0), async |node| node.ingest(WHO, LOOKUP, None, vec![delivery.clone()]).await).await;
        sql = format!("{sql} {LOOKUP}");
    }
    world.history.note(&sql);
    let schedule = api::SetSchedule { name: SCHEDULE.into(), sql, from: Some(first.to_string()), ..Default::default() };
    insist(world, NodeId(0), async |node| node.set_schedule(WHO, schedule.clone()).await).await;

    let all = Vec::from_iter(world.scenario.grid.nodes());
    let story =
        Story { world, oracle: Oracle::new(world, verb, lookup), windows, sides: (vec![all.clone()], 0).into() };
    let collectors = join_all(all.iter().map(|&node| story.collect(node)));
    tokio::select! { biased;
        _ = async { tokio::join!(biased; collectors, story.strike(), story.check_ages()) } => {}
        never = story.follow(), if world.chance(0.7) => never,
    }
    story.clear().await;
    for &window in story.windows.iter().rev() {
        story.oracle.check_final(window).await;
    }
}

impl Story<'_> {
    /// A collector writes on while its box is down. Some rows come a file late.
    async fn collect(&self, node: NodeId) {
        for &window in &self.windows {
            let mut files = Vec::new();
            for index in 1..=FILES_PER_WINDOW {
                let end_ms = window.start_unix_s * 1000 + index * WINDOW_MS / FILES_PER_WINDOW;
                until(self.world, end_ms).await;
                let name = format!("{}-{node}-{}-{index}", self.world.scenario.seed, window.start_unix_s);
                let late_s = |row: Row| if row.1.is_multiple_of(20) && window != self.windows[0] { 16 } else { 1 };
                let rows = rows_of(&name).into_iter().take(400).chain([(node.0.into(), end_ms as u64 + 1)]);
                let file = Written::new(node, name, rows.map(|row| (row, Some(end_ms / 1000 - late_s(row)))).collect());
                files.push(self.oracle.deliver(file));
            }
            self.oracle.vouch(node, window, &files);
        }
    }

    async fn strike(&self) {
        let (world, grid, window) = (self.world, &self.world.scenario.grid, self.windows[1]);
        until(world, window.start_unix_s * 1000 + WINDOW_MS / 2 + 2_000).await;
        let withdrawn = self.oracle.withdraw_one(window).await;
        until(world, window.close_unix_ms(WINDOW_S) + world.pick(&[-7_000, -2_000, 20, 300, 5_000])).await;
        self.oracle.note_listings(&self.windows).await;
        let (mut segments, mut boxes) = (grid.segments(), Vec::from_iter(grid.nodes()));
        world.random(|rng| (segments.shuffle(rng), boxes.shuffle(rng)));
        let on = |segments: &[_]| Vec::from_iter(segments.iter().flat_map(|&it| grid.nodes_on(it)));
        let blow = world.pick(&[Blow::Backbone, Blow::Split, Blow::OneSegment, Blow::PowerCut]);
        let sides = match blow {
            Blow::Backbone => Vec::from_iter(segments.chunks(1).map(on)),
            Blow::Split => vec![on(&segments[..segments.len() / 2]), on(&segments[segments.len() / 2..])],
            Blow::OneSegment => vec![on(&segments[..1]), on(&segments[1..])],
            Blow::PowerCut => vec![boxes[..boxes.len() * 3 / 5].to_vec()],
        };
        world.history.note(format_args!("{blow:?}: {sides:?}"));
        world.history.count(format!("{blow:?}"));
        match blow {
            Blow::Backbone => segments.iter().for_each(|&it| world.network.set_uplink_loss(it, 1.0)),
            Blow::Split | Blow::OneSegment => world.network.partition(&sides[0]),
            Blow::PowerCut => self.restart(&boxes, &sides[0]).await,
        }
        self.sides.replace((sides.clone(), world.unix_ms()));

        until(world, self.windows[2].close_unix_ms(WINDOW_S) - 4_000).await;
        let island = sides.iter().find(|side| side.iter().all(|&it| self.is_adrift(it)));
        self.oracle.send_again(&withdrawn, withdrawn.node);
        let Some(island) = island else { return };
        let original = self.oracle.newest_of(world.pick(island));
        self.oracle.send_again(&original, original.node);
        // The log would ask an operator about this one, so it is taken away before the log is back.
        let stray = island.iter().find(|&&it| it != original.node).map(|&it| self.oracle.send_again(&original, it));
        if world.chance(0.5) {
            let restarted = if world.chance(0.5) { island.clone() } else { vec![island[0], world.pick(island)] };
            world.history.note(format_args!("{restarted:?} restart on their island"));
            world.history.count("restarts on an island");
            let restarted = Vec::from_iter(BTreeSet::from_iter(restarted));
            self.restart(&restarted, &restarted).await;
            self.sides.borrow_mut().1 = world.unix_ms();
        }
        until(world, self.windows[WINDOWS as usize - 1].close_unix_ms(WINDOW_S)).await;
        stray.inspect(|(node, path)| self.oracle.take_away(*node, path));
    }

    async fn restart(&self, stopped: &[NodeId], started: &[NodeId]) {
        stopped.iter().for_each(|&node| self.world.crash(node));
        self.oracle.note_crash(stopped);
        join_all(started.iter().map(|&node| self.world.start(node))).await;
    }

    fn is_adrift(&self, node: NodeId) -> bool {
        self.world.process(node).is_some_and(|it| it.node.live.is_adrift())
    }

    async fn clear(&self) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        world.history.note("the storm is over");
        world.network.partition(&[]);
        grid.segments().into_iter().for_each(|it| world.network.set_uplink_loss(it, 0.0));
        join_all(grid.nodes().filter(|&it| world.process(it).is_none()).map(|it| world.start(it))).await;
    }

    /// Each side is asked after each delivery, and must have it in time.
    async fn check_ages(&self) {
        for (&window, index) in self.windows.iter().flat_map(|it| (1..=FILES_PER_WINDOW).map(move |index| (it, index)))
        {
            let delivered_ms = window.start_unix_s * 1000 + index * WINDOW_MS / FILES_PER_WINDOW;
            until(self.world, delivered_ms + 1).await;
            let (sides, since_ms) = self.sides.borrow().clone();
            let check = async |side: &Vec<NodeId>| {
                let mut lacks = None;
                while self.world.unix_ms() < delivered_ms + AGE_MS_MAX {
                    lacks = self.oracle.lacks(side, window, sides.len() == 1 && since_ms == 0).await;
                    if lacks.is_none() {
                        let (age_s, is_island) =
                            ((self.world.unix_ms() - delivered_ms) / 2_000 * 2 + 2, self.is_adrift(side[0]));
                        return self.world.history.count(format!("live within {age_s:2} s, on an island: {is_island}"));
                    }
                    sleep(Duration::from_millis(200)).await;
                }
                if self.sides.borrow().1 + SETTLING_MS <= delivered_ms {
                    self.oracle.broke_progress(format!("{side:?}, {window}: {}", lacks.unwrap_or_default()));
                }
            };
            join_all(sides.iter().map(check)).await;
        }
    }

    /// A reader who takes every live result that some box gives.
    async fn follow(&self) -> ! {
        let mut after = None;
        loop {
            let query = api::LiveQuery { schedule: SCHEDULE.into(), window: None, after, wait_ms: 3_000 };
            after = self.oracle.check_exact(self.world.any_box(), &query).await.ok().map(|it| it.0.id);
            sleep(Duration::from_millis(300)).await;
        }
    }
}
