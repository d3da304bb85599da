//! Every segment needs a lookup table. So its objects have enough shards to be read without any one segment.

use std::sync::Arc;

use itertools::Itertools;
use xorcast_model::{NodeId, Object, Placement};

use crate::lean::Copies;
use crate::plan::K_MAX;
use crate::put::{Content, Failures};
use crate::spread::Spread;
use crate::{Protection, Vault, VaultError};

/// Beyond the `k` shards that it takes to read it.
const FAR_SPARES: usize = 2;

impl Vault {
    /// Whether boxes that are up could bring a lookup's object nearer to that, without its keepers that are `is_lost`.
    pub fn lacks_far_shards(&self, object: &Object, is_lost: impl Fn(NodeId) -> bool) -> bool {
        self.has_too_high_k(object) || !self.far_targets(object, is_lost).is_empty()
    }

    /// Gives it those shards, under the same ID unless its `k` must fall. It fails if no box takes one.
    pub async fn restore_far_shards(&self, object: Object) -> Result<Object, VaultError> {
        if !self.lacks_far_shards(&object, |_| false) {
            return Ok(object);
        }
        let boxes_needed = self.boxes_needed(Protection::Shards);
        let content = self.content_to_restore(&object, Protection::Shards, boxes_needed).await?;
        let content = Arc::new(Content { copies: Copies::OnFlash, k_max: self.lookup_k_max(), ..content });
        if self.has_too_high_k(&object) {
            let Placement { cell, first_slot, .. } = &object.placement;
            let placed = self.place(&content, cell, *first_slot, Failures::new()).await?;
            return Ok(self.add_far_shards(&content, placed).await);
        }
        let restored = self.add_far_shards(&content, object.clone()).await;
        if restored.placement.keepers.len() == object.placement.keepers.len() {
            return Err(self.unavailable("no box of another segment took a lookup table's shard".into(), []));
        }
        Ok(restored)
    }

    /// A box keeps one shard, so `k` must leave the boxes outside the largest segment enough.
    pub(crate) fn lookup_k_max(&self) -> usize {
        let grid = self.0.link.grid();
        let largest = grid.segments().into_iter().map(|segment| grid.nodes_on(segment).count()).max().unwrap_or(0);
        match grid.members.len() - largest {
            0 => K_MAX,
            others => others.saturating_sub(FAR_SPARES).clamp(1, K_MAX),
        }
    }

    fn has_too_high_k(&self, object: &Object) -> bool {
        usize::from(object.placement.k) > self.lookup_k_max()
    }

    pub(crate) async fn add_far_shards(&self, content: &Arc<Content>, object: Object) -> Object {
        let targets = self.far_targets(&object, |_| false);
        Spread::new(self, content, object, Failures::new()).add(&targets).await
    }

    fn far_targets(&self, Object { placement, .. }: &Object, is_lost: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let grid = self.0.link.grid();
        let all_keepers = placement.keepers.iter().map(|keeper| keeper.node).collect_vec();
        let mut segments =
            all_keepers.iter().filter(|&&node| !is_lost(node)).map(|&node| grid.segment_of(node)).collect_vec();
        let (mut candidates, mut targets) =
            (self.candidates(&placement.cell, |node| all_keepers.contains(&node)), Vec::new());
        while targets.len() < usize::from(u8::MAX - placement.shards)
            && let Some((most, &fullest)) = segments.iter().sorted().dedup_with_count().max()
            && segments.len() - most < usize::from(placement.k) + FAR_SPARES
            && let Some(next) = candidates.iter().position(|&node| grid.segment_of(node) != fullest)
        {
            segments.push(grid.segment_of(candidates[next]));
            targets.push(candidates.remove(next));
        }
        targets
    }
}
