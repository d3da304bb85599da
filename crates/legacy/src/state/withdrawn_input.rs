//! Which jobs hold rows of a withdrawn file. They are marked by the entry that withdraws it, and so stay known when the
//! window has expired or the table is gone.

use std::collections::BTreeMap;
use std::ops::Range;

use xorcast_model::{NodeId, SegmentId, Window};

use super::queries::readings_range;
use super::tables::TableData;
use super::{File, Job, Label, Position, Refusal, Rules, State, is_query_id};

/// Rows of one window, and the pins that have them.
pub(super) struct Holding {
    pub pins: Range<Position>,
    /// Where the file was taken in, if that is known.
    pub segment: Option<SegmentId>,
}

pub(super) type Holdings = BTreeMap<Window, Vec<Holding>>;

impl TableData {
    /// A mended file often has the name of the one that was withdrawn, and a repeat of that request must not take it out.
    pub fn check_no_namesake(
        &self,
        node: NodeId,
        window: Window,
        name: &str,
        is_also_called_so: impl Fn(&File) -> bool,
    ) -> Result<(), Refusal> {
        let was_withdrawn = |file: &File| {
            let former = self.former_holdings([window], |it| (it.node, it.content) == (node, file.content));
            former.values().any(|holdings| !holdings.is_empty())
        };
        let is_called_so = |file: &File| Label::bare(&file.name) == name || is_also_called_so(file);
        if self.of_box(window, node).iter().any(|file| is_called_so(file) && !was_withdrawn(file)) {
            return Err(Refusal::Invalid(format!(
                "{name:?} was withdrawn before, and another file of that name has come since. To withdraw that one too, \
                 give 8 or more digits of its SHA-256"
            )));
        }
        Ok(())
    }

    /// Of the listings in these windows that no longer count. A file that was read again has had several.
    pub fn former_holdings(
        &self,
        windows: impl IntoIterator<Item = Window>,
        is_meant: impl Fn(&File) -> bool,
    ) -> Holdings {
        let of_window = |window| {
            let files = self.windows.get(&window).filter(|files| files.has_withdrawn())?;
            let listings = files.files();
            let former =
                files.withdrawn_at.iter().map(|(key, &at)| (&listings[key], at)).filter(|(it, _)| is_meant(&it.file));
            Some((
                window,
                former.map(|(it, at)| Holding { pins: it.added_at..at, segment: Some(it.file.segment) }).collect(),
            ))
        };
        windows.into_iter().filter_map(of_window).collect()
    }
}

impl State {
    pub fn has_withdrawn_input(&self, job: &Job) -> bool {
        self.additions.withdrawn_input.contains(&job.pin.position)
    }

    /// Marks the jobs that pinned these rows, and all that read their results.
    pub(super) fn mark_holders(&mut self, table: &str, holdings: &Holdings) {
        let first = holdings.values().flatten().map(|holding| holding.pins.start).min();
        let Some(first) = first.filter(|_| self.follows(Rules::Second)) else { return };
        // A job reads only results that were pinned before it, so one pass reaches every roll-up.
        for job in self.jobs.since(first) {
            let marked = &mut self.additions.withdrawn_input;
            if holds(&job, table, holdings)
                || job.pin.results.values().flat_map(|it| &it.jobs).any(|it| marked.contains(it))
            {
                marked.insert(job.pin.position);
            }
        }
    }

    /// Whether a job that was pinned since this position read one of the windows, and lacked nothing. A query may read an open one.
    pub(super) fn has_final_job(&self, table: &str, windows: &[Window], since: Position) -> bool {
        let holdings = Holdings::from_iter(
            windows.iter().map(|&it| (it, vec![Holding { pins: since..self.position, segment: None }])),
        );
        self.jobs
            .since(since)
            .any(|job| !job.is_provisional() && !is_query_id(&job.id) && holds(&job, table, &holdings))
    }

    /// For a job that has just been pinned.
    pub(super) fn inherit_marks(&mut self, job: &Job) {
        let marked = &mut self.additions.withdrawn_input;
        if job.pin.results.values().flat_map(|it| &it.jobs).any(|it| marked.contains(it)) {
            marked.insert(job.pin.position);
        }
    }

    /// Of an expired window, only the time of its last withdrawal is known. It may have been of any earlier job's file.
    pub(super) fn adopt_withdrawals(&mut self) {
        let of_table = |(name, data): (&String, &TableData)| {
            let mut holdings = data.former_holdings(data.last_withdrawals.keys().copied(), |_| true);
            for (&window, &at) in &data.last_withdrawals {
                holdings
                    .entry(window)
                    .or_insert_with(|| vec![Holding { pins: data.table.created_at..at, segment: None }]);
            }
            (name.clone(), holdings)
        };
        for (table, holdings) in Vec::from_iter(self.tables.iter().map(of_table)) {
            self.mark_holders(&table, &holdings);
        }
    }
}

fn holds(job: &Job, table: &str, holdings: &Holdings) -> bool {
    let named = job.windows.iter().filter_map(|window| holdings.get(window));
    let ranged = readings_range(&job.id, &job.pin.range).into_iter().flat_map(|range| holdings.range(range.clone()));
    job.pin.tables.contains_key(table)
        && named.chain(ranged.map(|(_, holdings)| holdings)).flatten().any(|holding| {
            holding.pins.contains(&job.pin.position)
                && holding.segment.is_none_or(|it| !job.pin.gaps.left_out.contains(&it))
        })
}
