//! Keeping objects safe over time. The caller, who knows the log, decides when and for which objects.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xorcast_model::{NodeId, Object, ObjectId, wire};
use xorcast_net::{Class, Lateness};

use crate::keeper::{Refusal, reply, serve_typed};
use crate::lean::Copies;
use crate::pack::Manifest;
use crate::plan::K_MAX;
use crate::put::{Content, Failures};
use crate::spread::Spread;
use crate::{Far, PackInfo, RESTORE, Vault, VaultError, margin, outputs};

const RESTORE_WAIT_MAX: Duration = Duration::from_secs(150);
/// A restore moves its object twice, beside three others and whatever else the segment carries.
const RESTORE_AIRTIMES_MAX: u32 = 16;
/// Half an hour as a rule, which is how long a window is among the newest two.
const SWEEPS_THAT_UNUSED_COPIES_LAST: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// For input and intermediate results.
    Shards,
    /// For output.
    Copies,
}

/// With the boxes that the asker's s needs, which may be more or fewer than the keeper's while s is being lowered.
type Restore = (Object, Protection, Option<Far>, usize, BTreeSet<NodeId>);

pub fn serve(vault: &Vault) {
    let inner = Arc::downgrade(&vault.0);
    serve_typed(&vault.0.link, RESTORE, move |(object, protection, far, boxes_needed, lost): Restore| {
        let vault = inner.upgrade().map(Vault);
        async move {
            let (vault, whole) = (vault?, object.whole());
            let restored =
                vault.restore_whole(&whole, protection, far, boxes_needed, |node| lost.contains(&node)).await;
            Some(restored.map(|whole| object.within(&whole)))
        }
    });
}

impl Vault {
    /// Whether the object keeps the promise of `put` without the boxes that are `is_unusable`. Those, and boxes that
    /// are down, do not count as a second segment that it could have been on.
    pub fn is_protected(&self, object: &Object, protection: Protection, is_unusable: impl Fn(NodeId) -> bool) -> bool {
        self.is_protected_on(object, protection, self.boxes_needed(protection), is_unusable)
    }

    /// `is_protected`, where s is one less than `boxes_needed`.
    pub fn is_protected_on(
        &self,
        object: &Object,
        protection: Protection,
        boxes_needed: usize,
        is_unusable: impl Fn(NodeId) -> bool,
    ) -> bool {
        if protection == Protection::Shards {
            return margin(object, is_unusable) >= boxes_needed as i32 - 1;
        }
        let (link, grid) = (&self.0.link, self.0.link.grid());
        let keepers = || object.placement.keepers.iter().filter(|keeper| !is_unusable(keeper.node));
        let only_segment = keepers().map(|keeper| grid.segment_of(keeper.node)).all_equal_value();
        let is_elsewhere = |node, only| grid.segment_of(node) != only && link.is_up(node) && !is_unusable(node);
        keepers().count() >= boxes_needed
            && !only_segment.is_ok_and(|only| grid.nodes().any(|node| is_elsewhere(node, only)))
    }

    /// `is_protected_on`, and for an output also spread over the segments as far as the boxes that are up allow.
    pub fn is_in_place(
        &self,
        object: &Object,
        protection: Protection,
        boxes_needed: usize,
        is_unusable: impl Fn(NodeId) -> bool,
    ) -> bool {
        let keepers =
            || Vec::from_iter(object.placement.keepers.iter().map(|it| it.node).filter(|&it| !is_unusable(it)));
        let is_usable = |node| self.0.link.is_up(node) && !is_unusable(node);
        self.is_protected_on(object, protection, boxes_needed, &is_unusable)
            && (protection == Protection::Shards
                || outputs::is_spread(&self.0.link.grid(), &keepers(), boxes_needed, is_usable))
    }

    /// Brings an object back to the promise of `put`, without the copies on boxes that are `is_lost`. Such a box is
    /// given a new pack if it is up.
    ///
    /// It adds keepers under the same ID if it can, and otherwise places the object anew with a lower `k`. It removes
    /// nothing, so the old `Object` stays readable until `sweep` takes it.
    pub async fn restore(
        &self,
        object: &Object,
        protection: Protection,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> Result<Object, VaultError> {
        // A pack with less than the whole would pass for a keeper of the other excerpts too.
        let whole =
            self.restore_whole(&object.whole(), protection, None, self.boxes_needed(protection), is_lost).await?;
        Ok(object.within(&whole))
    }

    pub(crate) async fn restore_whole(
        &self,
        object: &Object,
        protection: Protection,
        far: Option<Far>,
        boxes_needed: usize,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> Result<Object, VaultError> {
        let mut left = object.clone();
        left.placement.keepers.retain(|keeper| !is_lost(keeper.node));
        let cell = &object.placement.cell;
        let is_keeper = |node| left.placement.keepers.iter().any(|keeper| keeper.node == node);
        let is_wanted =
            |&node: &NodeId| protection == Protection::Shards && self.0.link.is_up(node) && !is_keeper(node);
        let members: Vec<_> = cell.members.iter().copied().filter(is_wanted).collect();
        let is_sound = members.is_empty() && self.is_in_place(&left, protection, boxes_needed, |_| false);
        let is_too_near = |object: &Object| far.filter(|&far| self.lacks_far_shards(object, far, |_| false));
        if is_sound && is_too_near(&left).is_none() {
            return Ok(left);
        }
        let content = self.content_to_restore(object, protection, boxes_needed).await?;
        let content = Arc::new(far.into_iter().fold(content, |content, far| self.far_content(content, far)));
        let restored = match Spread::new(self, &content, left, Failures::new()).run(&members).await {
            Ok(restored) => restored,
            Err(mut failures) => {
                failures.retain(|_, refusal| *refusal != Refusal::Missing);
                self.place(&content, cell, object.placement.first_slot, failures).await?
            }
        };
        let Some(far) = is_too_near(&restored) else { return Ok(restored) };
        // What has been mended is listed even so.
        let spread = self.restore_far_shards(&content, restored.clone(), far).await;
        spread.or_else(|error| if is_sound { Err(error) } else { Ok(restored) })
    }

    async fn content_to_restore(
        &self,
        object: &Object,
        protection: Protection,
        boxes_needed: usize,
    ) -> Result<Content, VaultError> {
        let chunks = self.fetch_all(Class::Repair, object).await?;
        let (manifest, chunks) = self.0.cpu.heavy(move || (Manifest::of(&chunks), chunks)).await;
        // A lookup table keeps its copies on flash, and so does input that was stored with all of them.
        let has_full_pack = self.0.shelf.with_entry(object.id, |entry| !entry.info.is_lean) == Some(true);
        Ok(Content {
            chunks,
            manifest,
            job: None,
            topic: None,
            copies: if has_full_pack { Copies::OnFlash } else { Copies::Unwanted },
            is_urgent: false,
            takes_turns: false,
            partner: None,
            protection,
            boxes_needed,
            k_max: K_MAX,
            class: Class::Repair,
        })
    }

    /// `restore` for the loss of `s` boxes, done by one of the object's keepers, so that its bytes stay on their segment.
    /// With `far`, it also gets the shards that it lacks on other segments.
    pub async fn restore_by_keeper(
        &self,
        object: &Object,
        protection: Protection,
        far: Option<Far>,
        s: u8,
        lost: &BTreeSet<NodeId>,
    ) -> Result<Object, VaultError> {
        let (link, placement, boxes_needed) = (&self.0.link, &object.placement, self.boxes_needed_for(s, protection));
        let keepers = placement.keepers.iter().map(|keeper| keeper.node);
        let rank = |node: &NodeId| {
            (self.0.link.has_been_late(*node, Lateness::Costly), !placement.cell.members.contains(node), self.random())
        };
        let keeper = keepers.filter(|node| link.is_up(*node) && !lost.contains(node)).min_by_key(rank);
        let order = (object.clone(), protection, far, boxes_needed, lost.clone());
        let outcome = self.restore_by(keeper, &order).await;
        // What any box can read is never given up, so that box must bring it back.
        if outcome.is_err()
            && margin(object, |node| lost.contains(&node)) < 0
            && let Some((_, reader)) = self.find_readers(vec![object]).await.unwrap_or_default().pop_first()
            && Some(reader) != keeper
        {
            return self.restore_by(Some(reader), &order).await;
        }
        outcome
    }

    /// This box does it if the other does not answer.
    async fn restore_by(&self, node: Option<NodeId>, order: &Restore) -> Result<Object, VaultError> {
        let (link, &(ref object, protection, far, boxes_needed, ref lost)) = (&self.0.link, order);
        if let Some(node) = node {
            let call = link.call(node, RESTORE, Class::Repair, wire::encode(order));
            let airtime = link.airtime(link.grid().segment_of(node), object.whole().bytes);
            match timeout(RESTORE_WAIT_MAX + RESTORE_AIRTIMES_MAX * airtime, call)
                .await
                .ok()
                .and_then(|restored| reply(restored).ok())
                .flatten()
            {
                Some(restored) => return restored,
                None => self.0.link.note_late(node, Lateness::Costly),
            }
        }
        let whole =
            self.restore_whole(&object.whole(), protection, far, boxes_needed, |node| lost.contains(&node)).await?;
        Ok(object.within(&whole))
    }

    /// Reads one of this box's packs and checks every byte. A damaged pack stops counting in `has` and `audit`.
    pub async fn scrub(&self, id: ObjectId) -> bool {
        self.0.shelf.scrub(id, &self.0.cpu).await.is_some()
    }

    /// Those that a read or a scrub has failed on. Each counts again once a scrub finds it whole.
    pub fn damaged_packs(&self) -> Vec<PackInfo> {
        self.0.shelf.damaged_packs()
    }

    /// Removes this box's packs that sweeps have found unreferenced for `older_than`, and returns the bytes freed.
    ///
    /// No delay can rule out a put whose box is paused on its way to the log. So the packs are first offered to
    /// `condemn`, which returns those that the log does not refer to and from now on refuses.
    pub async fn sweep(
        &self,
        is_referenced: impl Fn(&PackInfo) -> bool,
        older_than: Duration,
        condemn: impl AsyncFnOnce(Vec<PackInfo>) -> Vec<ObjectId>,
    ) -> u64 {
        // Or the cache would fill over weeks with outputs that were read once, and with the places of packs that are gone.
        self.0.shelf.forget_indexes();
        // Where windows are small, copies would otherwise pile up in memory for the whole retention.
        self.0.shelf.policy.memory().drop_stale(older_than * SWEEPS_THAT_UNUSED_COPIES_LAST, Instant::now());
        let mut orphans = self.packs();
        orphans.retain(|pack| {
            let is_orphan = !is_referenced(pack);
            let since = self.0.shelf.with_entry(pack.id, |entry| {
                entry.unreferenced_since = is_orphan.then(|| entry.unreferenced_since.unwrap_or_else(Instant::now));
                entry.unreferenced_since
            });
            since.flatten().is_some_and(|since| since.elapsed() >= older_than)
        });
        let mut freed_bytes = 0;
        for id in if orphans.is_empty() { Vec::new() } else { condemn(orphans).await } {
            freed_bytes += self.0.shelf.remove(id).await;
        }
        self.0.shelf.dissolve_sparse_bundles().await;
        freed_bytes
    }
}
