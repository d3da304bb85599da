//! Turns pinned input into a job that builds on the earlier work of its schedule and window.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;
use xorcast_catalog::{File, PinnedInput};
use xorcast_ingest::topic;
use xorcast_job::{JobSpec, Series};
use xorcast_model::engine::Query;
use xorcast_model::{Digest, OwnWindow, Window};
use xorcast_schedule::series_name;

use crate::Node;

impl Node {
    /// A job or a round over this input. Those of one schedule and window build on each other.
    pub(crate) fn job_spec(
        &self,
        key: Digest,
        mut input: PinnedInput,
        scheduled: Option<(&str, Window)>,
        shuffle: xorcast_model::Shuffle,
        is_suspended: watch::Receiver<bool>,
    ) -> JobSpec {
        let series = scheduled.map(|(schedule, window)| Series {
            name: series_name(schedule, window),
            topics: (input.files.iter())
                .filter(|(_, files)| self.worker.can_overhear(delivery_bytes(files)))
                .map(|(table, _)| (table.clone(), topic(table, self.last_window(&input.query, table, window))))
                .collect(),
            origins: BTreeSet::from_iter(input.files.values().flatten().map(|file| file.node)).len(),
            always_overhears: self.policy.always_overhears,
            ..Default::default()
        });
        for table in &mut input.query.tables {
            let rows = input.files.get(&table.name).into_iter().flatten().map(|file| file.rows).sum();
            table.bytes = xorcast_model::engine::weight(table.bytes, rows);
        }
        let objects =
            |(table, files): (String, Vec<File>)| (table, files.into_iter().flat_map(|file| file.objects).collect());
        let tables = input.files.into_iter().map(objects).collect();
        JobSpec {
            key,
            query: input.query,
            tables,
            shuffle,
            is_suspended,
            series,
            earlier_output: Vec::new(),
            turn_max: None,
            shunned: BTreeSet::new(),
        }
    }

    /// That of the table's last files before a schedule's window closes.
    fn last_window(&self, query: &Query, table: &str, window: Window) -> Window {
        let table = query.tables.iter().find(|it| it.name == table);
        match (&query.window, table.and_then(|it| self.engine.parse_table(&it.definition).ok())) {
            (Some(OwnWindow::Between(own)), Some(table)) if table.window_s > 0 => {
                window.max(Window::containing(own.end.start_unix_s - 1, table.window_s))
            }
            _ => window,
        }
    }
}

/// What the busiest segment hears when each of its boxes delivers one more file of its usual size.
fn delivery_bytes(files: &[File]) -> u64 {
    let (mut by_box, mut by_segment) = (BTreeMap::<_, (u64, u64)>::new(), BTreeMap::<_, u64>::new());
    for file in files {
        let (bytes, count) = by_box.entry((file.segment, file.node)).or_default();
        (*bytes, *count) = (*bytes + file.objects.iter().map(|object| object.bytes).sum::<u64>(), *count + 1);
    }
    for ((segment, _), (bytes, count)) in by_box {
        *by_segment.entry(segment).or_default() += bytes / count;
    }
    by_segment.into_values().max().unwrap_or(0)
}
