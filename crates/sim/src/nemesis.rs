//! Chooses faults and their victims, as an enemy would, as far as the regime allows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Role;
use xorcast_model::NodeId;
use xorcast_node::api::{Job, JobState, Phase};
use xorcast_store::DiskImage;

use crate::Regime;
use crate::world::World;

const AMBUSH_MAX: Duration = Duration::from_secs(3);
const SLOW_CPU_COST: Duration = Duration::from_millis(150);
const SLOW_SYNC: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    Cut,
    /// The box can send, but not receive.
    Deaf,
    /// It can receive, but not send.
    Mute,
    Partition,
    /// Between the segments of its first and last victims, which still reach all others.
    NoRoute,
    Slow,
    FullDisk,
    /// These three also crash the box.
    Wipe,
    RollBack,
    Damage,
}

impl Fault {
    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::RollBack | Self::Damage)
    }
}

pub type Images = BTreeMap<NodeId, DiskImage>;

/// Waits until the job is seen in a phase drawn at random, or in a later one, but not for long.
pub async fn lie_in_wait(world: &World<'_>, job: &str) {
    let wanted = world.pick(&[Phase::Plan, Phase::Map, Phase::Shuffle, Phase::Shuffle, Phase::Reduce, Phase::Output]);
    let watch = async {
        loop {
            sleep(Duration::from_millis(3)).await;
            let Some(&leader) = world.with_role(Role::Leader).first() else { continue };
            match world.ask(leader, AMBUSH_MAX, async |node| node.job(job, Duration::ZERO).await).await {
                Some(Ok(Job { phase: Some(phase), .. })) if phase >= wanted => {
                    return world.history.count(format!("ambushes in phase {}", phase.name()));
                }
                Some(Ok(job)) if job.state != JobState::Running => return world.history.count("ambushes at the end"),
                _ => {}
            }
        }
    };
    _ = timeout(AMBUSH_MAX, watch).await;
}

/// One blow. Returns once its victims are back, unless they stay down.
pub async fn strike(world: &World<'_>, images: &Images) {
    use Fault::*;
    let regime = world.scenario.regime;
    if world.chance(0.05) {
        return block_multicast(world).await;
    }
    if regime == Regime::Storm && world.chance(0.1) {
        return hide_a_commit(world, images).await;
    }
    let fault = match regime {
        // An old disk that no one can detect is only safe up to a limit.
        Regime::Beyond => world.pick(&[Crash, Crash, Pause, Cut, Cut, Partition, FullDisk, Wipe, Wipe]),
        _ => world
            .pick(&[Crash, Crash, Crash, Pause, Pause, Cut, Cut, Partition, Slow, FullDisk, Wipe, RollBack, Damage]),
    };
    let fault = if fault == Cut { world.pick(&[Cut, Deaf, Mute]) } else { fault };
    let stays = world.chance(match regime {
        _ if fault.loses_disk() => 0.0,
        Regime::Within => 0.6,
        Regime::Storm => 0.15,
        Regime::Beyond | Regime::Amnesia => 0.8,
    });
    let victims = choose_victims(world, fault, stays);
    if victims.is_empty() || fault == Partition && world.faults.borrow().partition().is_some() {
        return;
    }
    inflict(world, fault, &victims, stays, images);
    if !stays {
        sleep(world.up_to(Duration::from_secs(8)).max(world.up_to(Duration::from_secs(8)))).await;
        relieve(world, fault, &victims).await;
    }
}

/// A short blow to one box, if the regime allows any.
pub async fn jab(world: &World<'_>) -> bool {
    jab_with(world, world.pick(&[Fault::Crash, Fault::Pause, Fault::Cut, Fault::Deaf, Fault::Mute, Fault::Slow])).await
}

pub async fn jab_with(world: &World<'_>, fault: Fault) -> bool {
    let Some(&victim) = choose_victims(world, fault, false).first() else { return false };
    inflict(world, fault, &[victim], false, &Images::new());
    sleep(Duration::from_secs(1).mul_f64(world.random(|rng| rng.random()))).await;
    relieve(world, fault, &[victim]).await;
    true
}

/// Lets a bare majority commit, puts old disks into some of it and takes away the rest. The voters that are then left
/// are a majority too, and none of them knows of the commit. Random blows almost never add up to this.
async fn hide_a_commit(world: &World<'_>, images: &Images) {
    let s = world.scenario.s();
    let mut voters = [world.with_role(Role::Leader), world.with_role(Role::Follower)].concat();
    if s == 0 || voters.len() != 2 * s + 1 || world.healthy().len() != world.disks.len() {
        return;
    }
    let unaware = voters.split_off(s + 1);
    inflict(world, Fault::Cut, &unaware, false, images);
    sleep(Duration::from_millis(800)).await;

    voters.retain(|node| world.healthy().contains(node));
    world.random(|rng| voters.shuffle(rng));
    let spare = old_disks_max(s).saturating_sub(world.faults.borrow().disk_lost.len());
    let spare = spare.min(s - world.faults.borrow().lost().len());
    let (forgetful, aware) = voters.split_at(spare.min(voters.len()));
    let absence = world.pick(&[Fault::Cut, Fault::Crash]);
    world.history.count("commits hidden behind old disks");
    inflict(world, Fault::RollBack, forgetful, false, images);
    inflict(world, absence, aware, false, images);
    relieve(world, Fault::Cut, &unaware).await;
    relieve(world, Fault::RollBack, forgetful).await;
    sleep(Duration::from_secs(4)).await;
    relieve(world, absence, aware).await;
}

async fn block_multicast(world: &World<'_>) {
    let segment = world.pick(&world.scenario.grid.segments());
    world.history.note(format_args!("multicast stops on segment {}", segment.0));
    world.history.count("fault: NoMulticast");
    world.network.set_multicast_blocked(segment, true);
    if world.chance(0.7) {
        sleep(world.up_to(Duration::from_secs(8))).await;
        world.history.note(format_args!("multicast works on segment {}", segment.0));
        world.network.set_multicast_blocked(segment, false);
    }
}

/// The leader and other voters, neighbours on one segment (which hold the same batches), or any boxes.
fn choose_victims(world: &World<'_>, fault: Fault, stays: bool) -> Vec<NodeId> {
    let (grid, s) = (&world.scenario.grid, world.scenario.s());
    let mut boxes = world.healthy();
    world.random(|rng| boxes.shuffle(rng));
    match world.random(|rng| rng.random_range(0..3)) {
        0 => {
            let (leaders, followers) = (world.with_role(Role::Leader), world.with_role(Role::Follower));
            boxes.sort_by_key(|node| (!leaders.contains(node), !followers.contains(node)));
        }
        1 => {
            let segment = grid.segment_of(world.any_box());
            boxes.sort_by_key(|&node| grid.segment_of(node) != segment);
        }
        _ => {}
    }
    let wanted = world.pick(&[1, 1, s / 2 + 1, s, s, s + 1, grid.members.len() / 2 + 1, grid.members.len()]);
    let faults = world.faults.borrow();
    let (mut ever, mut lost, mut disk_lost) = (faults.ever.clone(), faults.lost(), faults.disk_lost.clone());
    let admit = |set: &mut std::collections::BTreeSet<NodeId>, node, limit| {
        set.contains(&node) || set.len() < limit && set.insert(node)
    };
    let is_allowed = |&node: &NodeId| match world.scenario.regime {
        Regime::Within => admit(&mut ever, node, s),
        Regime::Storm if fault.loses_disk() => {
            admit(&mut disk_lost, node, old_disks_max(s)) && admit(&mut lost, node, s)
        }
        Regime::Storm => !stays || admit(&mut lost, node, s),
        Regime::Beyond | Regime::Amnesia => true,
    };
    boxes.into_iter().filter(is_allowed).take(wanted).collect()
}

/// How many old disks three quarters of the voters are sure to outweigh.
fn old_disks_max(s: usize) -> usize {
    (3 * (2 * s + 1)).div_ceil(4) - s - 1
}

pub fn inflict(world: &World<'_>, fault: Fault, victims: &[NodeId], stays: bool, images: &Images) {
    let names: Vec<_> = victims.iter().map(NodeId::to_string).collect();
    world.history.note(format_args!("{fault:?}{}: {}", if stays { " for good" } else { "" }, names.join(" ")));
    world.history.count(format!("fault: {fault:?}"));
    if world.with_role(Role::Leader).iter().any(|leader| victims.contains(leader)) {
        world.history.count("faults that struck the leader");
    }
    let faults = &mut *world.faults.borrow_mut();
    faults.ever.extend(victims);
    faults.now.extend(victims);
    faults.for_good.extend(victims.iter().filter(|_| stays));
    faults.disk_lost.extend(victims.iter().filter(|_| fault.loses_disk()));
    faults.disk_last_lost.extend(victims.iter().filter(|_| fault.loses_disk()).map(|&node| (node, Instant::now())));
    if fault == Fault::Partition {
        faults.partitions.push((victims.iter().copied().collect(), None));
        world.network.partition(victims);
    } else if fault == Fault::NoRoute {
        set_route_loss(world, victims, 1.0);
    }
    for &node in victims {
        let disk = &world.disks[&node];
        if fault == Fault::Crash || fault.loses_disk() {
            world.crash(node);
        }
        match fault {
            Fault::Crash | Fault::Partition | Fault::NoRoute => {}
            Fault::Pause => world.network.pause(node),
            Fault::Cut => world.network.cut(node),
            Fault::Deaf => world.network.deafen(node),
            Fault::Mute => world.network.mute(node),
            Fault::Slow => set_speed(world, node, SLOW_CPU_COST, SLOW_SYNC..=SLOW_SYNC),
            Fault::FullDisk => disk.set_capacity(Some(0)),
            Fault::Wipe => disk.wipe(),
            Fault::RollBack => disk.roll_back(&images[&node]),
            Fault::Damage => {
                for file in world.random(|rng| disk.files().choose_multiple(rng, 3).cloned().collect::<Vec<_>>()) {
                    disk.corrupt(&file.name, None);
                }
            }
        }
    }
}

pub async fn relieve(world: &World<'_>, fault: Fault, victims: &[NodeId]) {
    let names: Vec<_> = victims.iter().map(NodeId::to_string).collect();
    world.history.note(format_args!("back from {fault:?}: {}", names.join(" ")));
    if fault == Fault::Partition {
        world.faults.borrow_mut().partitions.iter_mut().for_each(|(_, ended)| _ = ended.get_or_insert(Instant::now()));
        world.network.partition(&[]);
    } else if fault == Fault::NoRoute {
        set_route_loss(world, victims, 0.0);
    }
    let relieve = async |node| {
        match fault {
            Fault::Partition | Fault::NoRoute => {}
            Fault::Pause => world.network.resume(node),
            Fault::Cut | Fault::Deaf | Fault::Mute => world.network.heal(node),
            Fault::Slow => set_speed(world, node, world.scenario.cpu_cost, world.scenario.sync_latency.clone()),
            Fault::FullDisk => world.disks[&node].set_capacity(None),
            Fault::Crash | Fault::Wipe | Fault::RollBack | Fault::Damage => {
                sleep(world.up_to(Duration::from_millis(500))).await;
                world.start(node).await;
            }
        }
        let faults = &mut *world.faults.borrow_mut();
        faults.now.remove(&node);
        faults.last_relieved.extend((fault != Fault::Partition).then(|| (node, Instant::now())));
    };
    join_all(victims.iter().copied().map(relieve)).await;
}

fn set_route_loss(world: &World<'_>, victims: &[NodeId], loss: f64) {
    let ends = [victims.first(), victims.last()].map(|it| world.scenario.grid.segment_of(*it?));
    let [Some(one), Some(other)] = ends else { return };
    world.network.set_route_loss(one, other, loss);
    world.network.set_route_loss(other, one, loss);
}

pub fn set_speed(world: &World<'_>, node: NodeId, cpu_cost: Duration, sync_latency: RangeInclusive<Duration>) {
    world.process(node).inspect(|process| process.cpu.set_simulated_cost(cpu_cost));
    world.disks[&node].set_sync_latencies(sync_latency);
}
