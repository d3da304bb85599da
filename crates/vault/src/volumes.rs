//! Objects that are kept for years, and read a chunk at a time. Their shards lie on as many segments as there are.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use xorcast_model::{Cell, Design, Grid, NodeId, Object};
use xorcast_net::{Class, Lateness};

use crate::lean::Copies;
use crate::outputs::far_copies;
use crate::pack::Manifest;
use crate::plan::K_MAX;
use crate::put::{Content, Failures};
use crate::{OBJECT_CHUNKS_MAX, Protection, Vault, VaultError, bytes_max, margin};

const MEMBERS_MAX: usize = xorcast_coding::CELL_MEMBERS_MAX;
const SPARES: usize = 2;

/// An object's manifest. Each fetch needs it, and it may be longer than the chunk that is wanted.
#[derive(Clone)]
pub struct Contents(pub(crate) Arc<Manifest>);

impl Contents {
    pub fn bytes_in_memory(&self) -> usize {
        size_of_val(&self.0.0[..])
    }
}

impl Vault {
    /// Returns when the object would survive any s boxes and, like an output, any one segment with s/4 more boxes. Each
    /// chunk is also whole on one box.
    pub async fn put_volume(&self, chunks: Vec<Bytes>) -> Result<Object, VaultError> {
        let (bytes, count) = (chunks.iter().map(Bytes::len).sum::<usize>(), chunks.len());
        if bytes > bytes_max(count) || count > OBJECT_CHUNKS_MAX {
            return Err(VaultError::TooLarge { bytes: bytes as u64, chunks: count as u64 });
        }
        let (link, s) = (&self.0.link, usize::from(self.0.config.s));
        let grid = link.grid();
        let up = grid.nodes().filter(|&it| link.is_up(it));
        let candidates = up.sorted_by_cached_key(|&it| (link.has_been_late(it, Lateness::Costly), self.random()));
        let members = in_turns(&grid, candidates).take(MEMBERS_MAX.min(K_MAX + s + SPARES)).sorted().collect_vec();
        let lost = most_lost(&grid, &members, s);
        let k_max = members.len().saturating_sub(lost + 1).clamp(1, K_MAX);
        let (manifest, chunks) = self.0.cpu.heavy(move || (Manifest::of(&chunks), chunks)).await;
        let content = Arc::new(Content {
            chunks,
            manifest,
            job: None,
            topic: None,
            copies: Copies::OnFlash,
            is_urgent: false,
            takes_turns: false,
            partner: None,
            protection: Protection::Shards,
            boxes_needed: self.boxes_needed(Protection::Copies).max((lost + 1).min(members.len())),
            k_max,
            class: Class::Repair,
        });
        let object =
            self.place(&content, &Cell { members, design: Design::Subsets { r: 1 } }, 0, Failures::new()).await?;
        match self.is_spread_widely(&object, |_| false) {
            true => Ok(object),
            false => Err(self.unavailable("too few boxes on other segments can keep a volume now".into(), [])),
        }
    }

    /// Whether it would outlast a segment as [`Self::put_volume`] promises, if the grid allows that at all.
    pub fn is_spread_widely(&self, object: &Object, is_lost: impl Fn(NodeId) -> bool) -> bool {
        let (grid, s) = (self.0.link.grid(), usize::from(self.0.config.s));
        let keepers = object.placement.keepers.iter().map(|it| it.node).filter(|&it| !is_lost(it)).collect_vec();
        let fullest = grid.nodes().counts_by(|it| grid.segment_of(it)).into_values().max().unwrap_or(0);
        grid.members.len() - fullest < far_copies(s + 1)
            || margin(object, &is_lost) >= most_lost(&grid, &keepers, s) as i32
    }
}

/// One box of each segment, then a second of each, and so on.
fn in_turns(grid: &Grid, candidates: impl Iterator<Item = NodeId>) -> impl Iterator<Item = NodeId> {
    let mut taken = std::collections::BTreeMap::<_, usize>::new();
    let ranked =
        candidates.map(|node| (*taken.entry(grid.segment_of(node)).and_modify(|it| *it += 1).or_default(), node));
    ranked.sorted_by_key(|&(rank, _)| rank).map(|(_, node)| node)
}

/// How many of these boxes an object must be able to lose.
fn most_lost(grid: &Grid, boxes: &[NodeId], s: usize) -> usize {
    let fullest = boxes.iter().counts_by(|&it| grid.segment_of(it)).into_values().max().unwrap_or(0);
    if grid.segments().len() > 1 { s.max(fullest + far_copies(s + 1) - 1) } else { s }
}
