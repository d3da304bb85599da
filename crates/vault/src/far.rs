//! Some objects have enough shards to be read without any one segment. One rule places them all, and repairs them.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::TableInfo;
use xorcast_model::{Grid, NodeId, Object, Placement, SegmentId};
use xorcast_net::Lateness;

use crate::lean::Copies;
use crate::outputs::far_copies;
use crate::plan::K_MAX;
use crate::put::{Content, Failures};
use crate::spread::Spread;
use crate::{Vault, VaultError, margin};

/// Beyond the `k` shards that it takes to read it.
const FAR_SPARES: usize = 2;
/// Each goes to other boxes, where there are any.
const FAR_TRIES_MAX: usize = 3;

/// Why an object must outlast a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Far {
    /// Every segment needs it.
    Lookup,
    /// Its table is declared `survive = 'segment'`.
    Input,
    /// It stands for outputs, which outlast a segment and s/4 more boxes.
    Volume,
}

impl Far {
    /// What its files are promised. A lookup table's far shards are placed where that can be done, and are no promise.
    pub fn of_rows(table: &TableInfo) -> Option<Self> {
        (table.intake.survives_segment && !table.is_lookup).then_some(Self::Input)
    }
}

impl Vault {
    /// Whether it outlasts a segment as well as its put left it, without its keepers that are `is_lost`.
    pub(crate) fn has_its_far_shards(&self, object: &Object, far: Far, is_lost: impl Fn(NodeId) -> bool) -> bool {
        if far == Far::Volume {
            return self.is_spread_widely(object, is_lost);
        }
        let lacking = |segments: Vec<_>| self.lacking_far_shards(object, far, &segments);
        lacking(self.segments_of(object, &is_lost)) <= lacking(self.segments_of(object, |_| false))
            && !self.is_unspread(object, None, is_lost)
    }

    /// Whether it can be read without its keepers that are `is_lost`, but not after the loss of some segment too. On a grid
    /// of one segment that counts only for a table which has asked for more.
    pub fn is_unspread(&self, object: &Object, far: Option<Far>, is_lost: impl Fn(NodeId) -> bool) -> bool {
        let (grid, segments) = (self.0.link.grid(), self.segments_of(object, &is_lost));
        let elsewhere = segments.len() - fullest(&segments).map_or(0, |(most, _)| most);
        elsewhere < object.placement.k.into()
            && margin(object, is_lost) >= 0
            && (far == Some(Far::Input) || !grid.members.values().map(|it| it.segment).all_equal())
    }

    /// Whether boxes that are up could bring it nearer to that and its spares, without its keepers that are `is_lost`.
    pub fn lacks_far_shards(&self, object: &Object, far: Far, is_lost: impl Fn(NodeId) -> bool) -> bool {
        self.has_too_high_k(object, far, &is_lost) || !self.far_targets(object, far, is_lost).is_empty()
    }

    /// Gives it those shards, under the same ID unless its `k` must fall. It fails if no box takes one.
    pub(crate) async fn restore_far_shards(
        &self,
        content: &Arc<Content>,
        object: Object,
        far: Far,
    ) -> Result<Object, VaultError> {
        if self.has_too_high_k(&object, far, |_| false) {
            let Placement { cell, first_slot, .. } = &object.placement;
            let placed = self.place(content, cell, *first_slot, Failures::new()).await?;
            return Ok(self.add_far_shards(content, placed, far).await);
        }
        let restored = self.add_far_shards(content, object.clone(), far).await;
        if restored == object {
            return Err(self.unavailable("no box of another segment took a shard".into(), []));
        }
        Ok(restored)
    }

    /// How an object that is fetched for a repair is stored again.
    pub(crate) fn far_content(&self, content: Content, far: Far) -> Content {
        let copies = if far == Far::Input { content.copies } else { Copies::OnFlash };
        Content { copies, k_max: self.far_k_max(far), ..content }
    }

    fn far_spares(&self, far: Far) -> usize {
        if far == Far::Volume { far_copies(usize::from(self.0.config.s) + 1) - 1 } else { FAR_SPARES }
    }

    /// A box keeps one shard, so `k` must leave the boxes outside the largest segment enough.
    pub(crate) fn far_k_max(&self, far: Far) -> usize {
        let grid = self.0.link.grid();
        let k_max_on = |counts: &dyn Fn(NodeId) -> bool| {
            let sizes = grid.members.iter().filter(|it| counts(*it.0)).counts_by(|it| it.1.segment);
            match sizes.values().sum::<usize>() - sizes.values().max().unwrap_or(&0) {
                0 => K_MAX,
                others => others.saturating_sub(self.far_spares(far)).clamp(1, K_MAX),
            }
        };
        let on_all = k_max_on(&|_| true);
        // A volume has few spares, so it does without boxes that are down, unless that would double its flash.
        let on_live = (far == Far::Volume).then(|| k_max_on(&|node| self.0.link.is_up(node)));
        on_live.filter(|&k| 2 * k > on_all).map_or(on_all, |k| k.min(on_all))
    }

    fn has_too_high_k(&self, object: &Object, far: Far, is_lost: impl Fn(NodeId) -> bool) -> bool {
        // Most have all their shards, and that is told without a walk of the grid.
        self.lacking_far_shards(object, far, &self.segments_of(object, is_lost)) > 0
            && usize::from(object.placement.k) > self.far_k_max(far)
    }

    pub(crate) async fn add_far_shards(&self, content: &Arc<Content>, object: Object, far: Far) -> Object {
        let targets = self.far_targets(&object, far, |_| false);
        Spread::new(self, content, object, Failures::new()).add(&targets).await
    }

    /// A grid of one segment can do no better, and `doctor` says so. Repair adds the spares that cannot be placed now.
    pub(crate) async fn outlast_segment(
        &self,
        content: &Arc<Content>,
        mut object: Object,
    ) -> Result<Object, VaultError> {
        for _ in 0..FAR_TRIES_MAX {
            let targets = self.far_targets(&object, Far::Input, |_| false);
            object = Spread::new(self, content, object, Failures::new()).add(&targets).await;
            if !self.is_unspread(&object, None, |_| false) {
                return Ok(object);
            }
            let has_failed = |node: &NodeId| object.placement.keepers.iter().all(|it| it.node != *node);
            targets.into_iter().filter(has_failed).for_each(|node| self.0.link.note_late(node, Lateness::Costly));
        }
        Err(self.unavailable("the file would not outlast its segment: too few boxes of others took a shard".into(), []))
    }

    /// That of each keeper.
    fn segments_of(&self, object: &Object, is_lost: impl Fn(NodeId) -> bool) -> Vec<Option<SegmentId>> {
        let (grid, keepers) = (self.0.link.grid(), object.placement.keepers.iter());
        keepers.filter(|it| !is_lost(it.node)).map(|it| grid.segment_of(it.node)).collect()
    }

    fn lacking_far_shards(&self, object: &Object, far: Far, segments: &[Option<SegmentId>]) -> usize {
        let elsewhere = segments.len() - fullest(segments).map_or(0, |(most, _)| most);
        (usize::from(object.placement.k) + self.far_spares(far)).saturating_sub(elsewhere)
    }

    fn far_targets(&self, object: &Object, far: Far, is_lost: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let (link, placement, mut segments) = (&self.0.link, &object.placement, self.segments_of(object, is_lost));
        let (grid, mut targets) = (link.grid(), Vec::new());
        if self.lacking_far_shards(object, far, &segments) == 0 {
            return targets;
        }
        let mut candidates =
            self.candidates(&placement.cell, |node| placement.keepers.iter().any(|it| it.node == node));
        if far == Far::Input {
            let partners = partners(&grid, placement.cell.members.first().and_then(|&it| grid.segment_of(it)));
            let rank = |node| partners.iter().position(|&it| Some(it) == grid.segment_of(node));
            candidates.sort_by_cached_key(|&it| (link.has_been_late(it, Lateness::Costly), rank(it)));
        }
        while targets.len() < usize::from(u8::MAX - placement.shards)
            && self.lacking_far_shards(object, far, &segments) > 0
            && let Some((_, fullest)) = fullest(&segments)
            && let Some(next) = candidates.iter().position(|&node| grid.segment_of(node) != fullest)
        {
            segments.push(grid.segment_of(candidates[next]));
            targets.push(candidates.remove(next));
        }
        targets
    }
}

/// The segment that is named most often, and how often.
fn fullest(segments: &[Option<SegmentId>]) -> Option<(usize, Option<SegmentId>)> {
    segments.iter().copied().sorted().dedup_with_count().max()
}

/// The segments for the far shards of one's input, best first. Neighbours fail together, so the first is half the grid
/// away. It is the same for all files, so that a segment's survey asks the boxes of two segments, and not every box.
fn partners(grid: &Grid, home: Option<SegmentId>) -> Vec<SegmentId> {
    let mut segments = grid.segments();
    let (own, count) = (segments.iter().position(|&it| Some(it) == home).unwrap_or(0), segments.len());
    segments.rotate_left((own + count / 2) % count.max(1));
    segments
}
