//! Version 2 waited for silent boxes only in a table that most boxes fed.

use std::collections::BTreeSet;

use xorcast_model::NodeId;

use crate::table::TableData;
use crate::{Rule, Rules, Source};

impl TableData {
    fn feeders(&self) -> BTreeSet<NodeId> {
        self.sources.iter().filter(|(_, facts)| facts.collects()).filter_map(|(source, _)| source.node).collect()
    }

    pub fn may_feed_by_count(&self, boxes: usize) -> BTreeSet<NodeId> {
        let feeders = self.feeders();
        self.deniers().filter(|node| 2 * feeders.len() > boxes && !feeders.contains(node)).collect()
    }

    /// Finalizing to version 3 shut new folders out of a table that had not waited for silent boxes. No later version does.
    pub(super) fn fit_sources(&mut self, rules: Rules) {
        let boxes = self.sources.keys().filter(|it| it.name == Source::SPOOL).count();
        let has_few_feeders = self.has_spool() && 2 * self.feeders().len() <= boxes;
        self.was_fitted_to_announced = Some(has_few_feeders && !rules.has(Rule::OrderedRecovery));
    }
}
