//! A source that an operator stops owes nothing more. But the windows that it still owed lack its rows, and are given up.

use xorcast_model::{NodeId, Window};

use super::{Intake, Position, Rules, Stamp, State};

impl State {
    /// A source that is stopped now has owed the windows that start before this. Earlier rules kept no such thing.
    pub(super) fn owed_before(&self, table: &str, by: &Stamp) -> Option<Window> {
        let begun = Window { start_unix_s: by.unix_ms / 1000 + 1 };
        self.follows(Rules::Third).then(|| if self.needs_receipts(table) { begun } else { Window::EARLIEST })
    }

    /// The audit trail tells which sources an operator has stopped, and when.
    pub(super) fn adopt_stops(&mut self) {
        let stops = Vec::from_iter(self.audit.iter().rev().filter(|it| it.what.starts_with("stopped ")).cloned());
        let mut first = Position::MAX;
        for (table, node, source) in self.stopped_sources() {
            let deeds = [None, Some(source.clone())].map(|source| {
                Intake::StopFeeding { node, source, by: Stamp::default() }.describe(&table).map(|(_, what)| what)
            });
            let own = stops.iter().find(|it| deeds.iter().flatten().any(|what| *what == it.what));
            if let Some(stop) = own.filter(|it| it.position > self.tables[&table].table.created_at)
                && let Some(owed_before) = self.owed_before(&table, &stop.by)
            {
                self.tables
                    .get_mut(&table)
                    .expect("it has the source")
                    .ledger
                    .of_mut(node)
                    .retire(&source, owed_before);
                first = first.min(stop.position);
            }
        }
        self.note_given_up_since(first);
    }

    fn stopped_sources(&self) -> Vec<(String, NodeId, String)> {
        let boxes = self.tables.iter().flat_map(|(table, data)| data.ledger.boxes().map(move |it| (table, it)));
        boxes
            .flat_map(|(table, (node, it))| it.stopped().map(move |name| (table.clone(), node, name.clone())))
            .collect()
    }
}
