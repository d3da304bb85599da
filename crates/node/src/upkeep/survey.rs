//! Compares what the log lists with what keepers confirm. Both health and repair rest on this.
//!
//! A box's word holds until its generation changes. So a survey asks only about boxes whose generation is new, and
//! about objects that are new or lacked a pack last time. While all is well and no box changes, it does not even
//! unpack the log's old windows, which is most of its work.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use xorcast_catalog::{Owner, Position};
use xorcast_model::{NodeId, Object};
use xorcast_vault::{Far, Generation, Protection, Vault, margin, may_be_readable, packs_of};

use super::urgency::Urgency;

/// What the last survey found out. A new leader begins with nothing.
#[derive(Default)]
pub(super) struct Confirmed {
    /// The boxes that answered every question.
    pub generations: BTreeMap<NodeId, Generation>,
    /// Sorted fingerprints of the objects of which none of those boxes lacked a pack.
    objects: Vec<u64>,
    /// The log's position, if no object had a shortfall.
    sound_at: Option<Position>,
    far_tables: BTreeSet<String>,
}

/// What is to be surveyed.
pub(super) struct Extent {
    pub objects: usize,
    /// Whatever changes afterwards does so at this position or a later one.
    pub position: Position,
    /// Those whose input must outlast a segment.
    pub far_tables: BTreeSet<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unchanged,
    /// It has yet to confirm its packs in this generation.
    Changed,
    /// It has given no answer for so long.
    Away(Duration),
    /// It has left the grid.
    Gone,
}

pub(super) struct Survey<'a> {
    vault: &'a Vault,
    s: u8,
    earlier: Vec<u64>,
    /// Windows that last changed before this are known to be sound.
    since: Position,
    confirmed: Confirmed,
    /// By the box's number, since this is read for each of millions of packs.
    standings: Vec<Standing>,
    has_box_fallen_silent: bool,
    /// How many packs the last page asked about.
    pub packs_asked: usize,
}

/// An object that lacks a pack, or has too few on other segments.
pub(super) struct Shortfall {
    pub owner: Owner,
    pub object: Object,
    /// By the keepers that confirm their packs. Negative if they are too few to read it.
    pub margin: i32,
    pub is_exposed: bool,
    pub far: Option<Far>,
    /// It should outlast the loss of any one segment, and can be read, but would not.
    pub is_unspread: bool,
    /// It could not be read even if the boxes that are away came back.
    pub is_lost: bool,
    /// If it is to be restored now: how urgently, and without which keepers.
    pub repair: Option<(Urgency, BTreeSet<NodeId>)>,
}

impl Shortfall {
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.object.placement.keepers.iter().map(|keeper| keeper.node)
    }
}

impl<'a> Survey<'a> {
    /// `generations` are from a roll call, and `away` has every other box of the grid.
    pub fn begin(
        vault: &'a Vault,
        s: u8,
        extent: Extent,
        earlier: Confirmed,
        generations: BTreeMap<NodeId, Generation>,
        away: &BTreeMap<NodeId, Duration>,
    ) -> Self {
        let last = generations.keys().chain(away.keys()).max().map_or(0, |node| node.0);
        let standing = |node| match generations.get(&node) {
            Some(now) if earlier.generations.get(&node) == Some(now) => Standing::Unchanged,
            Some(_) => Standing::Changed,
            None => away.get(&node).copied().map_or(Standing::Gone, Standing::Away),
        };
        let standings = (0..=last).map(NodeId).map(standing).collect();
        // Only a walk of everything drops the fingerprints of expired objects.
        let is_compact = earlier.objects.len() <= 2 * extent.objects;
        let is_same = generations == earlier.generations && extent.far_tables == earlier.far_tables;
        let since = earlier.sound_at.filter(|_| is_compact && is_same);
        let objects = if since.is_some() { earlier.objects.clone() } else { Vec::new() };
        let confirmed =
            Confirmed { generations, objects, sound_at: Some(extent.position), far_tables: extent.far_tables };
        Self {
            vault,
            s,
            earlier: earlier.objects,
            since: since.unwrap_or(0),
            confirmed,
            standings,
            has_box_fallen_silent: false,
            packs_asked: 0,
        }
    }

    /// For `State::objects_since`, which gives the objects to check.
    pub fn since(&self) -> Position {
        self.since
    }

    /// `away` says for how long a box that fails to answer has been doing so.
    pub async fn check(&mut self, page: Vec<(Owner, Object)>, away: impl Fn(NodeId) -> Duration) -> Vec<Shortfall> {
        let fingerprints: Vec<_> = page.iter().map(|(_, object)| fingerprint(object)).collect();
        let mut doubted = Vec::new();
        for ((_, object), fingerprint) in page.iter().zip(&fingerprints) {
            let is_new = self.earlier.binary_search(fingerprint).is_err();
            doubted.extend(packs_of(object).filter(|(_, keeper)| match self.standing(keeper.node) {
                Standing::Unchanged => is_new,
                standing => standing == Standing::Changed,
            }));
        }
        self.packs_asked = doubted.len();
        let audit = self.vault.audit(doubted).await;
        for node in audit.silent {
            self.has_box_fallen_silent = true;
            self.confirmed.generations.remove(&node);
            self.standings[usize::from(node.0)] = Standing::Away(away(node));
        }
        let is_unconfirmed = |id, node| {
            audit.lost.contains(&(id, node)) || matches!(self.standing(node), Standing::Away(_) | Standing::Gone)
        };
        let short = page.iter().map(|(_, it)| it).filter(|it| margin(it, |node| is_unconfirmed(it.id, node)) < 0);
        let hopeful = Vec::from_iter(short.filter(|it| may_be_readable(it, |node| is_unconfirmed(it.id, node))));
        let (whole, mut shortfalls) = (self.vault.whole_on_keepers(hopeful).await, Vec::new());
        for ((owner, object), fingerprint) in page.into_iter().zip(fingerprints) {
            let of_object = audit.lost.range((object.id, NodeId(0))..=(object.id, NodeId(u16::MAX)));
            let lacking: BTreeSet<_> = of_object.map(|&(_, node)| node).collect();
            if lacking.is_empty() {
                self.confirmed.objects.push(fingerprint);
            }
            let is_whole = whole.contains(&object.id);
            shortfalls.extend(self.judge(owner, object, &lacking, is_whole));
        }
        self.confirmed.sound_at.take_if(|_| !shortfalls.is_empty());
        shortfalls
    }

    /// Some objects could not be checked, so the next survey must look at all.
    pub fn note_left_out(&mut self) {
        self.confirmed.sound_at = None;
    }

    /// Also says whether the findings are complete. They are not if a box fell silent, and windows were left out.
    pub fn end(mut self) -> (Confirmed, bool) {
        let is_complete = self.since == 0 || !self.has_box_fallen_silent;
        self.confirmed.sound_at.take_if(|_| self.has_box_fallen_silent);
        self.confirmed.objects.sort_unstable();
        self.confirmed.objects.dedup();
        (self.confirmed, is_complete)
    }

    fn standing(&self, node: NodeId) -> Standing {
        self.standings.get(usize::from(node.0)).copied().unwrap_or(Standing::Gone)
    }

    /// A pack that a live box has lost is always replaced. A box that is away is made up for only when it has to be.
    /// An object that `is_whole` on its keepers can be read, though it has too few shards.
    fn judge(&self, owner: Owner, object: Object, lacking: &BTreeSet<NodeId>, is_whole: bool) -> Option<Shortfall> {
        let protection = super::protection_of(&owner);
        let is_absent = |node, patience| match self.standing(node) {
            Standing::Away(away) => away >= patience,
            standing => standing == Standing::Gone,
        };
        let is_lost = |node, patience| is_absent(node, patience) || lacking.contains(&node);
        let is_unconfirmed = |node| is_lost(node, Duration::ZERO);
        let boxes_needed = self.vault.boxes_needed_for(self.s, protection);
        let is_exposed = !self.vault.is_protected_on(&object, protection, boxes_needed, is_unconfirmed);
        let is_long_lost = |node| is_lost(node, Urgency::Idle.patience());
        let far = super::far_of(&owner, &self.confirmed.far_tables);
        let is_too_near = match far {
            Some(far) => self.vault.lacks_far_shards(&object, far, is_long_lost),
            None => {
                protection == Protection::Copies
                    && !is_exposed
                    && !self.vault.is_in_place(&object, protection, boxes_needed, is_long_lost)
            }
        };
        let is_unspread =
            (far.is_some() || protection == Protection::Copies) && self.vault.is_unspread(&object, far, is_unconfirmed);
        if !is_exposed && lacking.is_empty() && !is_too_near && !is_unspread {
            return None;
        }
        let left = if is_whole { 0 } else { margin(&object, is_unconfirmed) };
        if left < 0 && owner.has_ended() {
            return None;
        }
        let urgency = if is_exposed { Urgency::of_short(left, protection, self.s) } else { Urgency::Idle };
        let is_given_up = |node| is_lost(node, urgency.patience());
        // A damaged pack counts as lost, but most of its pieces may still be of use. Boxes have their own copies of lookups.
        let is_worth_trying =
            may_be_readable(&object, |node| is_absent(node, Duration::ZERO)) || far == Some(Far::Lookup);
        let is_due = is_too_near
            || !lacking.is_empty()
            || !self.vault.is_protected_on(&object, protection, boxes_needed, is_given_up);
        let keepers = object.placement.keepers.iter().map(|keeper| keeper.node);
        let repair = (is_worth_trying && is_due).then(|| (urgency, keepers.filter(|&it| is_given_up(it)).collect()));
        let is_lost = !is_whole && margin(&object, |node| is_lost(node, Duration::MAX)) < 0;
        Some(Shortfall { owner, object, margin: left, is_exposed, far, is_unspread, is_lost, repair })
    }
}

fn fingerprint(object: &Object) -> u64 {
    let mut hasher = DefaultHasher::new();
    object.id.0.hash(&mut hasher);
    object.placement.keepers.iter().for_each(|it| (u32::from(it.node.0) << 8 | u32::from(it.shard)).hash(&mut hasher));
    hasher.finish()
}
