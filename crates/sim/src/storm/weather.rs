//! What a storm does to segments. Most voters are always on segments that it spares.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::join_all;
use rand::seq::SliceRandom;
use xorcast_catalog::Role;
use xorcast_model::{NodeId, SegmentId};

use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    /// Its boxes have no power.
    Dark,
    /// They come back at once, with empty disks.
    Wiped,
    /// With a loss of 1 it is an island.
    LossyUplink(f64),
    ThinUplink {
        bits_per_second: u64,
    },
    /// Both ends still reach all other segments.
    BadRoute {
        to: SegmentId,
        loss: f64,
        is_one_way: bool,
    },
    /// The other end of such a route.
    Bystander,
}

pub struct Weather<'a> {
    world: &'a World<'a>,
    struck: RefCell<BTreeMap<SegmentId, Damage>>,
}

impl<'a> Weather<'a> {
    pub fn new(world: &'a World<'a>) -> Self {
        Self { world, struck: RefCell::default() }
    }

    pub async fn strike(&self) {
        let (world, grid) = (self.world, &self.world.scenario.grid);
        let leader = world.with_role(Role::Leader).pop().unwrap_or_default();
        let voters = world.process(leader).expect("all run before the storm").node.catalog.status().voters;
        let mut segments = grid.segments();
        world.random(|rng| segments.shuffle(rng));
        if world.chance(0.3) {
            segments.sort_by_key(|&it| Some(it) == grid.segment_of(leader));
        }
        for _ in 0..world.pick(&[1, 1, 2, 3]) {
            let (Some(segment), Some(&to)) = (segments.pop(), segments.last()) else { break };
            let damage = world.pick(&[
                Damage::Dark,
                Damage::Wiped,
                Damage::LossyUplink(1.0),
                Damage::LossyUplink(0.8),
                Damage::LossyUplink(world.pick(&[0.3, 0.5, 0.65, 0.9, 0.95])),
                Damage::ThinUplink { bits_per_second: world.pick(&[64_000, 256_000, 1_000_000]) },
                Damage::BadRoute { to, loss: world.pick(&[1.0, 1.0, 0.8]), is_one_way: world.chance(0.3) },
            ]);
            let before = self.struck.borrow().clone();
            let other_end = segments.pop_if(|_| matches!(damage, Damage::BadRoute { .. }));
            self.struck
                .borrow_mut()
                .extend(other_end.map(|it| (it, Damage::Bystander)).into_iter().chain([(segment, damage)]));
            // An output outlasts only one.
            let wiped = self.struck.borrow().values().filter(|&&it| it == Damage::Wiped).count();
            if wiped > 1 || 2 * voters.iter().filter(|&&it| !self.spares(it)).count() >= voters.len() {
                self.struck.replace(before);
                continue;
            }
            world.history.note(format_args!("segment {} is struck: {damage:?}. {leader} leads {voters:?}", segment.0));
            world.history.count(format!("{damage:?}").split(['(', ' ']).next().unwrap_or_default());
            self.set(segment, damage, true).await;
        }
    }

    pub async fn clear(&self) {
        self.world.history.note("the storm is over");
        let struck = self.struck.borrow().clone();
        join_all(struck.into_iter().map(|(segment, damage)| self.set(segment, damage, false))).await;
    }

    async fn set(&self, segment: SegmentId, damage: Damage, is_on: bool) {
        let (world, network) = (self.world, &self.world.network);
        let (boxes, share) = (|| world.scenario.grid.nodes_on(segment), |loss| if is_on { loss } else { 0.0 });
        match damage {
            Damage::Dark | Damage::Wiped if is_on => boxes().for_each(|node| world.crash(node)),
            Damage::LossyUplink(loss) => network.set_uplink_loss(segment, share(loss)),
            Damage::ThinUplink { bits_per_second } => {
                network.set_uplink_rate(segment, is_on.then_some(bits_per_second))
            }
            Damage::BadRoute { to, loss, is_one_way } => {
                network.set_route_loss(segment, to, share(loss));
                network.set_route_loss(to, segment, if is_one_way { 0.0 } else { share(loss) });
            }
            _ => {}
        }
        if let (Damage::Dark, false) | (Damage::Wiped, true) = (damage, is_on) {
            boxes().filter(|_| is_on).for_each(|node| world.disks[&node].wipe());
            join_all(boxes().map(|node| world.start(node))).await;
        }
    }

    fn damage_to(&self, node: NodeId) -> Option<Damage> {
        self.struck.borrow().get(&self.world.scenario.grid.segment_of(node)?).copied()
    }

    pub fn spares(&self, node: NodeId) -> bool {
        self.damage_to(node).is_none()
    }

    pub fn has_wiped(&self, node: NodeId) -> bool {
        self.damage_to(node) == Some(Damage::Wiped)
    }

    pub fn spared_box(&self) -> NodeId {
        self.world.pick(&Vec::from_iter(self.world.scenario.grid.nodes().filter(|&it| self.spares(it))))
    }
}
