//! Finds input that cannot be read though its keepers are up, as after they have lost their disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::{NodeId, Object, ObjectId};
use xorcast_vault::{margin, may_be_readable};

use super::Lookout;

const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Each takes half a kilobyte. One that is forgotten costs a job that fails, and finds it again.
const WITNESSES_MAX: usize = 2_000;
/// Each takes about 40 bytes.
const UNREADABLE_OBJECTS_MAX: usize = 200_000;
/// By then its window may have expired.
const WITNESS_AGE_MAX: Duration = Duration::from_secs(3_600);

/// An unreadable object that is checked again for all of its cell that the same keepers lack.
pub(super) struct Witness {
    since: Instant,
    object: Object,
    lacking: Arc<BTreeSet<NodeId>>,
    stands_for: Vec<ObjectId>,
}

impl Lookout {
    /// Asks the keepers whether they still have these, for work that has failed or is late.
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

    /// Those that too few keepers on sound segments confirm, the worst last, each with the keepers that lack it.
    /// One that does not answer is held to its last word.
    async fn unreadable<'a>(&self, objects: &'a [Object]) -> Vec<(&'a Object, BTreeSet<NodeId>)> {
        let words = self.vault.words_of_keepers(objects).await;
        let (findings, grid) = (self.findings.borrow().clone(), self.link.grid());
        let is_poor = |node| grid.segment_of(node).is_some_and(|it| findings.poor.contains(&it));
        let is_lost = |object: &Object, node| words.get(&(object.id, node)) != Some(&true) || is_poor(node);
        // To ask takes long if a keeper is on a poor segment.
        let rests_on_whole_copies =
            |it: &&Object| margin(it, |node| is_lost(it, node)) < 0 && may_be_readable(it, |node| is_lost(it, node));
        let whole = self.vault.whole_on_keepers(objects.iter().filter(rests_on_whole_copies).collect()).await;
        let judge = |object: &'a Object| {
            let did_lack = |node| findings.unreadable.get(&object.id).is_some_and(|it| it.contains(&node));
            let lacks = |&node: &NodeId| words.get(&(object.id, node)).map_or_else(|| did_lack(node), |has| !has);
            let lacking: BTreeSet<_> = object.placement.keepers.iter().map(|it| it.node).filter(lacks).collect();
            let margin = margin(object, |node| is_lost(object, node));
            (margin < 0 && !whole.contains(&object.id)).then_some((margin, (object, lacking)))
        };
        let mut found = Vec::from_iter(objects.iter().filter_map(judge));
        found.sort_by_key(|&(margin, _)| -margin);
        found.into_iter().map(|(_, it)| it).collect()
    }

    /// A box may come back, or get its old disk again.
    pub(super) async fn watch_witnesses(&self) {
        loop {
            sleep(RECHECK_INTERVAL).await;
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
