//! Which design each segment uses from which window on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_model::{Design, SegmentId, Window};

/// For each segment. Older ones would matter only to files that come very late.
const CHANGES_MAX: usize = 8;

/// A stored format: add versions at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    V1(BTreeMap<SegmentId, BTreeMap<Window, Design>>),
}

impl Default for Plan {
    fn default() -> Self {
        Self::V1(BTreeMap::new())
    }
}

impl Plan {
    /// `None` before the segment's first change.
    pub fn design(&self, segment: SegmentId, window: Window) -> Option<Design> {
        let Self::V1(segments) = self;
        segments.get(&segment)?.range(..=window).next_back().map(|(_, &design)| design)
    }

    pub fn last_change(&self) -> Option<Window> {
        let Self::V1(segments) = self;
        segments.values().flat_map(BTreeMap::keys).max().copied()
    }

    pub fn change(&mut self, segment: SegmentId, from: Window, design: Design) {
        let Self::V1(segments) = self;
        let changes = segments.entry(segment).or_default();
        changes.insert(from, design);
        if changes.len() > CHANGES_MAX {
            changes.pop_first();
        }
    }
}
