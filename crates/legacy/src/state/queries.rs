//! Queries: jobs whose windows are chosen from a range of time, and which are forgotten soon after they end.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::Window;

use super::ranges::Asker;
use super::{Applied, Gaps, Rules, State, Submission, Verdict, changed, schedule_behind};

pub const QUERY_ID_PREFIX: &str = ".sql/";
const YEAR_ONE_UNIX_S: i64 = -62_135_596_800;
/// Past this, a window's spills are taken for one long run.
const SPILL_RUNS_MAX: usize = 64;

/// The digits keep a job that was given such an ID by hand, before there were queries, from being taken for one.
pub fn is_query_id(id: &str) -> bool {
    id.strip_prefix(QUERY_ID_PREFIX)
        .is_some_and(|rest| rest.len() == 32 && rest.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// A query names each window of readings that it needs, so that its range may start before the table did.
pub(super) fn readings_range<'a>(id: &str, range: &'a Option<Range<Window>>) -> Option<&'a Range<Window>> {
    range.as_ref().filter(|_| !is_query_id(id))
}

/// The other windows to which rows of a window belong by their time. A pushed file goes under one window, whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spills(pub(super) BTreeSet<(Window, Window)>);

impl Spills {
    fn add_run(&mut self, (first, last): (Window, Window)) {
        if self.0.iter().all(|run| first < run.0 || run.1 < last) {
            self.0.insert((first, last));
        }
        if self.0.len() > SPILL_RUNS_MAX {
            self.0 = self.0.iter().copied().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).into_iter().collect();
        }
    }
}

impl State {
    pub(super) fn gaps_of_query(&self, Submission { tables, windows, range, by, .. }: &Submission) -> Gaps {
        let (results, readings): (_, BTreeSet<_>) =
            tables.iter().cloned().partition(|table| schedule_behind(table).is_some());
        let (mut gaps, of_results) = (
            self.gaps_in(&readings, windows, None, false),
            self.gaps_for(Asker::Query, &results, windows, range.as_ref()),
        );
        // Nobody can vouch by hand for a window that is still open.
        for (name, data) in readings.iter().filter_map(|name| self.tables.get_key_value(name)) {
            let is_by_hand = self.follows(Rules::Second) && data.window_s > 0 && !data.ledger.expects_receipts();
            let open = is_by_hand.then(|| Window::containing(by.unix_ms.div_euclid(1000), data.window_s));
            if let Some(open) = open.filter(|open| windows.contains(open) && data.windows.contains_key(open)) {
                gaps.shortfalls.extend(self.gaps_of(&[name.clone()].into(), &[open].into(), true).shortfalls);
            }
        }
        gaps.missing_boxes.extend(of_results.missing_boxes);
        gaps.sourceless.extend(of_results.sourceless);
        Gaps { results: of_results.results, ..gaps }
    }

    /// It comes before the file is listed, so no query sees the file without it.
    pub(super) fn note_spills(&mut self, table: &str, window: Window, spills: Spills) -> Verdict {
        let known = self.windowed_mut(table)?.spills.entry(window).or_default();
        spills.0.into_iter().for_each(|run| known.add_run(run));
        Ok(Applied::Changed)
    }

    pub(super) fn forget_queries(&mut self, ids: &[String]) -> Verdict {
        let forgotten: Vec<_> = ids.iter().filter(|id| is_query_id(id)).filter_map(|id| self.jobs.forget(id)).collect();
        let parts = forgotten.iter().filter_map(|job| job.output()).flat_map(|output| &output.parts);
        self.objects.unlist(parts.map(|part| &part.object));
        forgotten.iter().for_each(|job| _ = self.additions.withdrawn_input.remove(&job.pin.position));
        changed(!forgotten.is_empty())
    }
}

/// Whether a range begins before any time that SQL can name.
pub fn has_no_start(range: &Range<Window>) -> bool {
    range.start.start_unix_s < YEAR_ONE_UNIX_S
}
