//! What a box in service has around it: a spool, and a clock that may go wild.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use xorcast_model::engine::{Engine, Plan, Query, Result, Sink, TableInfo, TimedSink};
use xorcast_model::{CheckedPath, Window};
use xorcast_node::{Node, Parts, SpoolDisk};
use xorcast_toy::Toy;

use super::spool::{ROOT, Spool};

pub struct Premises {
    pub spool: Spool,
    clock_error_ms: Arc<AtomicI64>,
}

impl Premises {
    pub fn new(seed: u64) -> Self {
        Self { spool: Spool::new(seed), clock_error_ms: Arc::default() }
    }

    pub fn equip(&self, parts: &mut Parts) {
        let (clock, error_ms) = (parts.clock.clone(), self.clock_error_ms.clone());
        parts.clock = Arc::new(move || clock() + error_ms.load(Ordering::Relaxed));
        parts.engine = Arc::new(SpooledFiles { planner: parts.engine.clone(), disk: self.spool.mount() });
    }

    pub fn watch(&self, node: &Node) {
        node.watch_spool_on(self.spool.mount(), ROOT.into());
    }

    pub(super) fn set_clock_error(&self, error_ms: i64) {
        self.clock_error_ms.store(error_ms, Ordering::Relaxed);
    }
}

/// Reads spooled files from the simulated disk. Pushed ones are real files, since the box hashes those by itself.
struct SpooledFiles {
    planner: Arc<dyn Engine>,
    disk: Arc<dyn SpoolDisk>,
}

impl Engine for SpooledFiles {
    fn parse_table(&self, definition: &str) -> Result<TableInfo> {
        self.planner.parse_table(definition)
    }

    fn read_file(&self, definition: &str, path: &CheckedPath, name: &str, sink: Sink<'_>) -> Result<u64> {
        Toy::default().read_file(definition, path, name, sink)
    }

    fn read_by_window(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        plausible: RangeInclusive<Window>,
        wanted: RangeInclusive<Window>,
        sink: TimedSink<'_>,
    ) -> Result<()> {
        let text = match path.as_path().starts_with(ROOT) {
            true => std::io::read_to_string(self.disk.open(path)?)?,
            false => std::io::read_to_string(path.open()?)?,
        };
        xorcast_toy::split_by_window(&text, name, self.parse_table(definition)?.window_s, plausible, wanted, sink)
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        self.planner.plan(query)
    }
}
