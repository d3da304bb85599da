//! What only cluster versions 1 and 2 run, and what becomes of it when an upgrade is finalized.
//!
//! They inferred from a load's rows which empty windows it spoke for, and from a file's name or size which one it replaced.
//! From the count of a table's collectors they inferred whether a silent box might have one.

pub mod coverage;
mod feeders;
pub mod links;
pub mod lost_loads;
mod settled_loads;
mod stated_spans;
pub mod withdrawn_loads;

use crate::table::TableData;
use crate::{Input, Rule};

impl Input {
    /// Gives each table what the present rules keep of it, if it lacks that.
    pub(crate) fn adopt_rules(&mut self) {
        let lacks_coverage = |data: &TableData| data.coverage.is_none() && data.has_had_loads();
        for name in self.names_where(|data| self.rules.has(Rule::LoadDebts) && lacks_coverage(data)) {
            self.tables[&name].settle_guesses_about_loads();
        }
        let is_unfitted = |data: &TableData| data.was_fitted_to_announced.is_none();
        for name in self.names_where(|data| self.rules.has(Rule::DeclaredSources) && is_unfitted(data)) {
            self.tables[&name].fit_sources(self.rules);
            self.tables[&name].note_nameless_looks();
        }
        for name in self.names_where(|data| self.rules.has(Rule::PinnedDoubts) && data.has_unexamined_loads()) {
            self.tables[&name].note_earlier_outages();
        }
    }
}
