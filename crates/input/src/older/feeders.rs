//! Version 2 waited for silent boxes only in a table that most boxes fed.

use std::collections::BTreeSet;

use xorcast_model::NodeId;

use crate::Source;
use crate::table::TableData;

impl TableData {
    fn feeders(&self) -> BTreeSet<NodeId> {
        self.sources.iter().filter(|(_, facts)| facts.collects()).filter_map(|(source, _)| source.node).collect()
    }

    pub fn may_feed_by_count(&self, boxes: usize) -> BTreeSet<NodeId> {
        let feeders = self.feeders();
        self.deniers().filter(|node| 2 * feeders.len() > boxes && !feeders.contains(node)).collect()
    }

    /// A table with spools has heard of every box. One that did not wait for the silent ones must not begin to.
    pub(super) fn fit_sources(&mut self) {
        let boxes = self.sources.keys().filter(|it| it.name == Source::SPOOL).count();
        self.was_fitted_to_announced = Some(self.has_spool() && 2 * self.feeders().len() <= boxes);
    }
}
