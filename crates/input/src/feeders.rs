//! Who feeds a table's spools. The table says so, and silence never shows that there is no collector.
//!
//! With `every_box`, a box tells of its own folders, and one that is silent is counted on. With `announced`, only an
//! operator makes a source.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::NodeId;

use crate::source::Standing;
use crate::table::TableData;
use crate::{Folder, Input, Refusal, Rule, Rules, Source, Whom};

/// Among the folders that a box may take, it says that the table's own is one only if it is named too.
pub const ONLY_ANNOUNCED: &str = ".announced";

impl TableData {
    pub fn takes_only_announced(&self) -> bool {
        self.table.takes_only_announced.or(self.was_fitted_to_announced) == Some(true)
    }

    pub fn declare_sources(&mut self, takes_only_announced: Option<bool>) {
        self.table.takes_only_announced = takes_only_announced;
        self.was_fitted_to_announced.iter_mut().for_each(|it| *it &= takes_only_announced.is_none());
    }

    /// After an operator's alteration, the sources that the table has stay. One that a forced recovery takes back must not
    /// end its roll call, as a silent box may have become a source before.
    pub fn follow_declaration(&mut self, was_announced: bool) {
        let boxes = Vec::from_iter(self.sources.keys().filter(|it| it.name == Source::SPOOL).filter_map(|it| it.node));
        match (was_announced, self.takes_only_announced()) {
            (false, true) => boxes.into_iter().for_each(|node| self.deny(node)),
            (true, false) => boxes.into_iter().for_each(|node| self.presume_again(node)),
            _ => {}
        }
    }

    /// A box may go on taking a folder for a moment after its source was stopped.
    pub fn check_may_spool(&self, source: &Source) -> Result<(), Refusal> {
        let is_refused = self.takes_only_announced() && !self.is_feeding(source);
        if is_refused { Err(self.not_feeding(&Whom::Source(source.clone()))) } else { Ok(()) }
    }

    /// Gives the folders that are sources, with [`ONLY_ANNOUNCED`].
    pub fn open_announced_spool(
        &mut self,
        node: NodeId,
        folders: &BTreeMap<String, Folder>,
        rules: Rules,
    ) -> BTreeSet<String> {
        self.forget_folders(node, rules, |source| !folders.contains_key(&source.name));
        self.deny(node);
        self.source_mut(&Source::new(node, Source::SPOOL)).denial = None;
        let names = folders.keys().map(String::as_str).chain([Source::SPOOL]);
        let sources = Vec::from_iter(names.map(|name| Source::new(node, name)).filter(|it| self.is_feeding(it)));
        for source in &sources {
            let facts = self.source_mut(source);
            (facts.via, facts.is_collector) = (facts.via.or(Some(node)), true);
        }
        sources.into_iter().map(|it| it.name).chain([ONLY_ANNOUNCED.to_owned()]).collect()
    }

    /// Those that have said that they have no folder, which holds only while they can say otherwise.
    pub fn deniers(&self) -> impl Iterator<Item = NodeId> {
        let deniers = self.sources.iter().filter(|(source, it)| source.name == Source::SPOOL && it.is_denied());
        deniers.filter_map(|(source, _)| source.node)
    }

    pub fn is_open_to_every_box(&self) -> bool {
        !self.takes_only_announced() && (self.has_had_spool.is_some() || self.has_spool())
    }

    /// Whether some box has a folder for it, or is announced to.
    pub fn has_spool(&self) -> bool {
        // A source with `@` may be a stream or a load, so only the box that has its folder tells of one.
        let holds_sources = self.sources.values().any(|facts| facts.has_held_sources);
        self.sources.iter().any(|(source, facts)| {
            facts.collects()
                && source.name != Source::INGEST
                && (source.node.is_some() || facts.is_undecided() || holds_sources)
        })
    }
}

impl Input {
    pub fn takes_only_announced(&self, table: &str) -> bool {
        self.data(table).is_some_and(TableData::takes_only_announced)
    }

    /// Those of `boxes` that have not said whether they have a folder for the table, if any box has one or they are
    /// counted on meanwhile. Each comes with whether it is.
    pub fn unheard(&self, table: &str, boxes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, bool)> {
        let Some(data) = self.data(table) else { return Vec::new() };
        let may_feed = data.is_open_to_every_box();
        let unheard = |node| match data.sources.get(&Source::new(node, Source::SPOOL)) {
            Some(facts) => (facts.standing == Standing::Presumed).then_some((node, true)),
            None => may_feed.then_some((node, false)),
        };
        boxes.filter_map(unheard).collect()
    }

    /// The boxes that had no folder, and on which the table counts as soon as they are silent. The grid has so many `boxes`.
    pub fn may_feed_by_now(&self, table: &str, boxes: usize) -> BTreeSet<NodeId> {
        match self.data(table) {
            Some(data) if self.rules.has(Rule::DeclaredSources) => {
                if data.is_open_to_every_box() {
                    data.deniers().collect()
                } else {
                    BTreeSet::new()
                }
            }
            Some(data) if self.rules.has(Rule::OwedReceipts) => data.may_feed_by_count(boxes),
            _ => BTreeSet::new(),
        }
    }
}
