//! Finds input that cannot be read though its keepers are up, as after they have lost their disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::{NodeId, Object, ObjectId};
use xorcast_vault::{margin, may_be_readable};

use super::Lookout;

const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
const OBJECTS_CHECKED_BLINDLY_MAX: usize = 500;
/// Each takes half a kilobyte. One that is forgotten costs a job that fails, and finds it again.
const WITNESSES_MAX: usize = 2_000;
/// Each takes about 40 bytes.
const UNREADABLE_OBJECTS_MAX: usize = 200_000;
/// Of the objects that witnesses stand for, so many are asked about at each recheck, in turn.
const OTHERS_RECHECKED_MAX: usize = 200;
/// By then its window may have expired.
const WITNESS_AGE_MAX: Duration = Duration::from_secs(3_600);

/// An unreadable object that is checked again for all of its cell that the same keepers lack.
pub(super) struct Witness {
    since: Instant,
    object: Object,
    lacking: Arc<BTreeSet<NodeId>>,
    stands_for: Vec<ObjectId>,
}

fn keepers(object: &Object) -> impl Iterator<Item = NodeId> {
    object.placement.keepers.iter().map(|it| it.node)
}

impl Lookout {
    /// For work that is late, or a round that has failed. The grid may be overloaded, and to ask about all of a large window
    /// takes seconds of the leader's air. A lost disk shows in a keeper's first pack, so that tells which others are in doubt.
    pub async fn check_likely_losses(&self, mut objects: Vec<Object>) {
        if objects.len() > OBJECTS_CHECKED_BLINDLY_MAX {
            let (grid, poor, mut sampled) = (self.link.grid(), self.poor_segments(), BTreeSet::new());
            let has_new_keeper = |it: &&Object| keepers(it).filter(|&node| sampled.insert(node)).count() > 0;
            let words =
                self.vault.words_of_keepers(&Vec::from_iter(objects.iter().filter(has_new_keeper).cloned())).await;
            let forgetful = BTreeSet::from_iter(words.into_iter().filter(|it| !it.1).map(|((_, node), _)| node));
            let is_away = |node| !self.link.is_up(node) || grid.segment_of(node).is_none_or(|it| poor.contains(&it));
            objects.retain(|it| {
                margin(it, |node| is_away(node) || forgetful.contains(&node)) < 0 && !keepers(it).all(is_away)
            });
        }
        self.check_packs(&objects).await;
    }

    /// Asks the keepers whether they still have these.
    pub async fn check_packs(&self, objects: &[Object]) {
        let unreadable = self.unreadable(objects).await;
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        let known = self.findings.borrow().unreadable.clone();
        for (object, lacking) in unreadable {
            // An output's cell is one box, and it stands for no other output.
            let cell = &object.placement.cell;
            if known.get(&object.id).is_none_or(|it| **it != lacking) {
                alike.entry((cell, (cell.members.len() == 1).then_some(object.id), lacking)).or_default().push(object);
            }
        }
        let mut witnesses = self.witnesses.lock();
        for ((.., lacking), objects) in alike {
            let (object, stands_for) = (objects[objects.len() - 1].clone(), objects.iter().map(|it| it.id).collect());
            tracing::warn!(object = ?object.id, alike = objects.len(), "too few boxes have some stored input");
            witnesses.push_back(Witness { since: Instant::now(), object, lacking: lacking.into(), stands_for });
        }
        let mut objects: usize = witnesses.iter().map(|it| it.stands_for.len()).sum();
        while witnesses.len() > WITNESSES_MAX || (objects > UNREADABLE_OBJECTS_MAX && witnesses.len() > 1) {
            objects -= witnesses.pop_front().map_or(0, |it| it.stands_for.len());
        }
        self.publish(&witnesses);
    }

    fn publish(&self, witnesses: &VecDeque<Witness>) {
        let objects = witnesses.iter().flat_map(|it| it.stands_for.iter().map(|&id| (id, it.lacking.clone())));
        self.update(|findings| findings.unreadable = Arc::new(objects.collect()));
    }

    /// Those of which too many keepers are gone or say that they lack it, the worst last, each with the latter. One that is up
    /// and does not answer is held to its last word.
    async fn unreadable<'a>(&self, objects: &'a [Object]) -> Vec<(&'a Object, BTreeSet<NodeId>)> {
        let words = self.vault.words_of_keepers(objects).await;
        let (findings, grid) = (self.findings.borrow().clone(), self.link.grid());
        let is_poor = |node| grid.segment_of(node).is_some_and(|it| findings.poor.contains(&it));
        let is_gone = |node| grid.segment_of(node).is_none() || !self.link.is_up(node) && !is_poor(node);
        let lacks = |object: &Object, node| {
            let did_lack = || findings.unreadable.get(&object.id).is_some_and(|it| it.contains(&node));
            words.get(&(object.id, node)).map_or_else(did_lack, |has| !has)
        };
        let is_lost = |object: &Object, node| lacks(object, node) || is_gone(node) || is_poor(node);
        let lacking = |it: &Object| keepers(it).filter(|&node| lacks(it, node)).collect();
        let mut short: Vec<(_, BTreeSet<_>)> = objects.iter().map(|it| (it, lacking(it))).collect();
        // That a segment is poor is known already.
        short.retain(|(it, lacking)| match lacking.is_empty() {
            true => margin(it, is_gone) < 0,
            false => margin(it, |node| is_lost(it, node)) < 0,
        });
        // To ask takes long if a keeper is on a poor segment.
        let rest_on_whole_copies =
            short.iter().map(|it| it.0).filter(|it| may_be_readable(it, |node| is_lost(it, node)));
        let whole = self.vault.whole_on_keepers(rest_on_whole_copies.collect()).await;
        short.retain(|it| !whole.contains(&it.0.id));
        short.sort_by_cached_key(|(it, _)| -margin(it, |node| is_lost(it, node)));
        short
    }

    /// An old disk or a repair may bring back some objects of a cell, and not their witness. Gives the next turn.
    async fn recheck_others(&self, turn: usize) -> usize {
        let mut asked = Vec::new();
        {
            let witnesses = self.witnesses.lock();
            let doubted = witnesses.iter().filter(|it| !it.lacking.is_empty());
            let others = doubted.flat_map(|it| it.stands_for.iter().map(move |&id| (it, id)));
            for (witness, id) in others.filter(|it| it.0.object.id != it.1).skip(turn).take(OTHERS_RECHECKED_MAX) {
                let mut alike = Object { id, ..witness.object.clone() };
                alike.placement.keepers.retain(|it| witness.lacking.contains(&it.node));
                asked.push(alike);
            }
        }
        let words = self.vault.words_of_keepers(&asked).await;
        let found = BTreeSet::from_iter(words.into_iter().filter(|it| it.1).map(|((id, _), _)| id));
        for witness in self.witnesses.lock().iter_mut().filter(|_| !found.is_empty()) {
            witness.stands_for.retain(|id| *id == witness.object.id || !found.contains(id));
        }
        if asked.len() < OTHERS_RECHECKED_MAX { 0 } else { turn + asked.len() - found.len() }
    }

    /// A box may come back, or get its old disk again.
    pub(super) async fn watch_witnesses(&self) {
        let mut turn = 0;
        loop {
            sleep(RECHECK_INTERVAL).await;
            turn = self.recheck_others(turn).await;
            let objects = Vec::from_iter(self.witnesses.lock().iter().map(|it| it.object.clone()));
            let mut verdicts = BTreeMap::from_iter(objects.iter().map(|it| (it.id, None)));
            verdicts.extend(self.unreadable(&objects).await.into_iter().map(|(it, lacking)| (it.id, Some(lacking))));
            let mut witnesses = self.witnesses.lock();
            witnesses.retain_mut(|witness| match verdicts.get(&witness.object.id) {
                Some(Some(lacking)) if witness.since.elapsed() < WITNESS_AGE_MAX => {
                    witness.lacking = lacking.clone().into();
                    true
                }
                Some(_) => false,
                None => true,
            });
            self.publish(&witnesses);
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cpu, Grid, SegmentId, Window};
    use xorcast_net::Link;
    use xorcast_net::sim::Network;
    use xorcast_store::MemoryDisk;
    use xorcast_vault::{FlashCopies, Purpose, Vault, VaultConfig};

    use super::*;

    const INPUT: Purpose = Purpose::Input { window: Window { start_unix_s: 0 } };

    async fn boot(network: &Network, disks: &[MemoryDisk], nodes: std::ops::Range<u16>) -> Vec<(Link, Vault, Cpu)> {
        let (flash_copies, mut boxes) = (FlashCopies::One, Vec::new());
        let config = VaultConfig { s: 2, r: Some(2), design: None, seed: 0, memory_bytes_max: 1 << 20, flash_copies };
        for (node, disk) in nodes.map(NodeId).zip(disks) {
            let (link, cpu) = (network.attach(node), Cpu::simulated());
            boxes.push((link.clone(), Vault::open(config, link, disk.mount(), cpu.clone()).await.unwrap(), cpu));
        }
        sleep(Duration::from_secs(10)).await;
        boxes
    }

    /// Whether an object is called unreadable after its keepers have restarted, and this has been done to them.
    async fn is_called_unreadable(is_poor: bool, harm: impl Fn(&MemoryDisk, &Cpu)) -> bool {
        check(1, is_poor, harm).await.0
    }

    /// The same among so many, and the bytes that the check has cost.
    async fn check(objects: usize, is_poor: bool, harm: impl Fn(&MemoryDisk, &Cpu)) -> (bool, u64) {
        let (network, disks) = (Network::new(Grid::uniform(2, 6), 0), Vec::from_iter((0..12).map(MemoryDisk::new)));
        let boot_all = async || boot(&network, &disks, 0..12).await;
        let object = boot_all().await[0].1.put(vec![vec![7; 5_000].into(); 30], INPUT).await.unwrap();
        (0..12).for_each(|node| network.detach(NodeId(node)));
        let boxes = boot_all().await;
        (0..6).for_each(|node| harm(&disks[node], &boxes[node].2));
        let lookout = Lookout::new(boxes[6].0.clone(), boxes[6].1.clone());
        lookout.update(|findings| findings.poor.extend(is_poor.then_some(SegmentId(0))));
        let (before, alike) = (network.traffic(SegmentId(1)).bytes, |id| Object { id: ObjectId(id), ..object.clone() });
        lookout.check_likely_losses([object.clone()].into_iter().chain((1..objects as u64).map(alike)).collect()).await;
        (!lookout.findings.borrow().unreadable.is_empty(), network.traffic(SegmentId(1)).bytes - before)
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_window_is_asked_about_only_where_a_disk_is_lost() {
        assert!(matches!(check(5_000, false, |_, _| {}).await, (false, ..5_000)));
        assert!(check(5_000, false, |disk, _| disk.wipe()).await.0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_that_is_back_is_readable_though_another_of_its_cell_is_lost() {
        let (network, disks) = (Network::new(Grid::uniform(2, 6), 0), Vec::from_iter((0..12).map(MemoryDisk::new)));
        let put = async |vault: &Vault| vault.put(vec![vec![7; 5_000].into(); 30], INPUT).await.unwrap();
        let boxes = boot(&network, &disks, 0..12).await;
        let (back, images) = (put(&boxes[0].1).await, Vec::from_iter(disks.iter().map(MemoryDisk::snapshot)));
        let objects = [back, put(&boxes[0].1).await];
        disks[..6].iter().for_each(MemoryDisk::wipe);
        let boxes = boot(&network, &disks, 0..12).await;
        let lookout = Lookout::new(boxes[6].0.clone(), boxes[6].1.clone());
        let are_unreadable = || objects.each_ref().map(|it| lookout.findings.borrow().unreadable.contains_key(&it.id));
        lookout.check_packs(&objects).await;
        assert_eq!(are_unreadable(), [true, true]);
        disks[..6].iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
        let _returned = boot(&network, &disks, 0..6).await;
        _ = tokio::time::timeout(3 * RECHECK_INTERVAL, lookout.watch_witnesses()).await;
        assert_eq!(are_unreadable(), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn keepers_that_are_only_slow_have_lost_nothing() {
        assert!(!is_called_unreadable(false, |_, cpu| cpu.set_simulated_cost(Duration::from_secs(30))).await);
        assert!(!is_called_unreadable(true, |_, _| {}).await);
        assert!(is_called_unreadable(false, |disk, _| disk.wipe()).await);
    }
}
