//! Queries: jobs whose windows are chosen from a range of time, and which are forgotten soon after they end.

use std::collections::BTreeSet;
use std::ops::Range;

use xorcast_model::Window;

use crate::command::{Verdict, changed};
use crate::{Job, State, WithFiles};

pub const QUERY_ID_PREFIX: &str = ".sql/";
const YEAR_ONE_UNIX_S: i64 = -62_135_596_800;

/// The digits keep a stored job that was given such an ID by hand from being taken for one.
pub fn is_query_id(id: &str) -> bool {
    id.strip_prefix(QUERY_ID_PREFIX)
        .is_some_and(|rest| rest.len() == 32 && rest.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Whether a range begins before any time that SQL can name.
pub fn has_no_start(range: &Range<Window>) -> bool {
    range.start.start_unix_s < YEAR_ONE_UNIX_S
}

impl WithFiles<'_> {
    /// In any of the job's tables. For a job that is unknown, they may have had.
    pub fn had_rows_at_pin(&self, id: &str, windows: &BTreeSet<Window>) -> bool {
        self.jobs.get(id).is_none_or(|job| {
            let files = |table: &String| self.files.files_as_of(table, windows, job.pin.position, &BTreeSet::new()).0;
            job.pin.reads.keys().any(|table| !files(table).is_empty())
        })
    }
}

impl State {
    pub fn ended_queries(&self) -> Vec<String> {
        self.jobs
            .open_ids_with(QUERY_ID_PREFIX)
            .filter(|id| is_query_id(id) && !self.is_running(id))
            .map(str::to_owned)
            .collect()
    }

    /// Each with the memory that it takes.
    pub fn ended_query_bytes(&self) -> Vec<(String, usize)> {
        let with_bytes = |id: String| self.jobs.get(&id).map(|job| (id, job.bytes_in_memory()));
        self.ended_queries().into_iter().filter_map(with_bytes).collect()
    }

    pub(crate) fn forget_queries(&mut self, ids: &[String]) -> Verdict {
        let forgotten: Vec<_> = ids.iter().filter(|id| is_query_id(id)).filter_map(|id| self.jobs.forget(id)).collect();
        self.outputs.unlist(forgotten.iter().flat_map(Job::output_objects));
        changed(!forgotten.is_empty())
    }
}
