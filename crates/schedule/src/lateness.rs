//! The one rule for lateness: by the deadline, commit what can be read, and name the rest.
//!
//! Unreadable input is left out at once. Slow input is left out once the window is late. The job that reads it too then
//! comes *behind* that result, and holds nothing up. This owns no clock and no socket.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use xorcast_catalog::input::SetAsideByFile;
use xorcast_catalog::{Gaps, Job, ListedFiles, Manifests, Position, RankedSchedule, Rule, State, schedule_behind};
use xorcast_model::{Digest, Moment, Window};

use crate::cutoff::{Access, Alarm, Reach};
use crate::deadline::{Deadline, is_late};
use crate::due::Outlook;
use crate::obstacles::{Obstacles, Part, Portion};

/// Repair moves objects without changing a window's input.
const VERDICT_AGE_MS_MAX: u64 = 10_000;
/// With a job that reads slow input, once an earlier one has been given up.
const PATIENCE_MS_MAX: i64 = 120_000;

pub(crate) fn is_partial(job: &Job) -> bool {
    job.pin.gaps.leaves_out_more_than(&Gaps::default())
}

type Portions = Vec<Portion>;

/// A table, a window, and the range that is read for it.
type Key = (String, Window, Option<[Window; 2]>);

/// A [`Reach`], with what it means for the windows that have been looked at. A window may have 30,000 files.
#[derive(Default)]
pub(crate) struct Verdicts {
    pub reach: Reach,
    pub manifests: Arc<Manifests>,
    since_unix_ms: i64,
    known: Mutex<BTreeMap<Key, Verdict>>,
}

#[derive(Default)]
struct Verdict {
    as_of: Position,
    portions: Portions,
    /// The manifests that it had to do without. It holds only until a job has fetched one.
    missed: Vec<Digest>,
}

impl Verdicts {
    pub fn note(&mut self, reach: Reach, now_unix_ms: i64) {
        if reach != self.reach || now_unix_ms.abs_diff(self.since_unix_ms) > VERDICT_AGE_MS_MAX {
            self.renew(reach, now_unix_ms);
        }
    }

    pub fn renew(&mut self, reach: Reach, now_unix_ms: i64) {
        (self.reach, self.since_unix_ms, self.known) = (reach, now_unix_ms, Mutex::default());
    }

    fn of_files(&self, state: &State, table: &str, window: Window) -> Portions {
        self.remembered((table.to_owned(), window, None), state.input().window(table, window).changed_at, || {
            let mut alike = BTreeMap::<_, Vec<_>>::new();
            // Nearly all files are sound, and those are not copied.
            let mut hindered = BTreeSet::new();
            let (ListedFiles { files, earlier, plain_segments }, missed, least) = loop {
                let is_sound =
                    |segment, object: &_| !hindered.contains(&segment) && self.reach.is_plainly_sound(object);
                // A job fetches the others if it can, and then the next verdict has them.
                let (files, missed) =
                    self.manifests.read_at_once(state, |it| it.input().listed_files_unless(table, window, is_sound));
                // Files that cannot be named can be left out only with their whole segment.
                let mut least = BTreeMap::<_, Access>::new();
                for manifest in &missed {
                    let own = least.entry(manifest.segment()).or_default();
                    *own = self.reach.access([&manifest.stored.object]).max(*own);
                }
                let more = files.plain_segments.iter().filter(|it| least.get(it) > Some(&Access::Sound));
                let more = Vec::from_iter(more.copied());
                if more.is_empty() {
                    break (files, missed, least);
                }
                hindered.extend(more);
            };
            alike.extend(plain_segments.into_iter().map(|segment| ((segment, Access::Sound), Vec::new())));
            alike.extend(least.iter().map(|(&segment, &access)| ((segment, access), Vec::new())));
            for (file, objects) in files {
                let access = self.reach.access(&objects).max(least.get(&file.segment).copied().unwrap_or_default());
                alike.entry((file.segment, access)).or_default().extend((access != Access::Sound).then_some(file));
            }
            let earlier = Arc::new(earlier);
            let portion = |((segment, access), files): (_, Vec<_>)| Portion {
                table: table.into(),
                part: Part::Files(segment, files.into()),
                access,
                has_rows: true,
                has_unlisted: least.get(&segment) == Some(&access),
                earlier: earlier.clone(),
            };
            (alike.into_iter().map(portion).collect(), missed.iter().map(|it| it.stored.digest).collect())
        })
    }

    /// All that the job of a window reads.
    fn of_results(&self, state: &State, table: &str, window: Window, range: Option<&Range<Window>>) -> Portions {
        self.remembered(
            (table.to_owned(), window, range.map(|it| [it.start, it.end])),
            state.last_ended().unwrap_or(0),
            || {
                let portion = |(read, job): (Window, Job)| {
                    let access = self.reach.access(job.stored_objects());
                    let (part, has_rows) = (Part::Result(read), read >= window);
                    Portion {
                        table: table.into(),
                        part,
                        access,
                        has_rows,
                        has_unlisted: false,
                        earlier: Arc::default(),
                    }
                };
                (state.results_read(table, &[window].into(), range).map(portion).collect(), Vec::new())
            },
        )
    }

    fn remembered(&self, key: Key, as_of: Position, judge: impl FnOnce() -> (Portions, Vec<Digest>)) -> Portions {
        let mut known = self.known.lock();
        let entry = known.entry(key).or_default();
        if entry.as_of != as_of || entry.missed.iter().any(|&it| self.manifests.kept(it).is_some()) {
            let (portions, missed) = judge();
            *entry = Verdict { as_of, portions, missed };
        }
        entry.portions.clone()
    }
}

/// How a running job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Course {
    Clear,
    /// It reads slow input, and nobody waits for it.
    Behind,
    /// It must make way for a job that leaves more out.
    Stuck,
}

impl Outlook<'_> {
    pub(crate) fn obstacles<'t>(
        &self,
        tables: impl IntoIterator<Item = &'t String>,
        window: Window,
        range: Option<&Range<Window>>,
    ) -> Obstacles {
        let mut found = Obstacles::default();
        let mut add = |portions: Portions, is_own: bool| {
            found.0.extend(portions.into_iter().map(|it| Portion { has_rows: it.has_rows && is_own, ..it }));
        };
        for table in tables.into_iter().filter(|_| !self.verdicts.reach.is_clear()) {
            if schedule_behind(table).is_some() {
                add(self.verdicts.of_results(self.state, table, window, range), true);
                continue;
            }
            for read in self.state.windows_read(table, &[window].into(), range) {
                add(self.verdicts.of_files(self.state, table, read), read >= window);
            }
        }
        found
    }

    pub(crate) fn is_late(&self, of: &RankedSchedule, window: Window) -> bool {
        is_late(&of.schedule, window, self.now_unix_ms)
    }

    /// Whether a job without the slow input would be of use.
    pub(crate) fn may_skip_slow(&self, obstacles: &Obstacles, result: Option<&Job>, is_late: bool) -> bool {
        let Some(result) = result else { return is_late && obstacles.leave_rows(Access::Slow) };
        !obstacles.has(Access::Slow)
            || ((is_late || obstacles.are_missing_from(result, Access::Slow))
                && self.would_improve(result, obstacles, Access::Slow))
    }

    /// Whether a job without the input that is this bad or worse should take the result's place. If it leaves out more, the
    /// log takes it only for having as many rows, or for shedding withdrawn ones. A sound final result loses no file, whatever else would be gained.
    pub(crate) fn would_improve(&self, result: &Job, obstacles: &Obstacles, from: Access) -> bool {
        let leave_out = obstacles.gaps(from);
        let loses_nothing = [from, Access::Unreadable].into_iter().all(|it| obstacles.are_missing_from(result, it));
        if loses_nothing && (is_partial(result) || leave_out.is_empty()) {
            return true;
        }
        let since = self.state.since_pin(result);
        let is_wrong = since.has_withdrawn_input && self.state.rules().has(Rule::WholeWithdrawals);
        (loses_nothing || result.is_provisional() || since.is_void)
            && self.rows_without(result, &leave_out) > if is_wrong { 0 } else { result.pin.window_rows() }
    }

    pub(crate) fn set_aside_rows_of(
        &self,
        leave_out: &Gaps,
        windows: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> Option<BTreeMap<String, SetAsideByFile>> {
        let of_table = |table: &String| {
            let (windows, left_out) = (self.state.windows_read(table, windows, range), leave_out.left_out_of(table));
            self.verdicts
                .manifests
                .read_at_once(self.state, |it| it.input().set_aside_rows_of(table, &windows, left_out))
                .0
        };
        let tables = leave_out.left_out_files.keys().map(|table| (table.clone(), of_table(table)));
        let rows = BTreeMap::from_iter(tables.filter(|(_, files)| !files.is_empty()));
        (!rows.is_empty() && self.state.rules().has(Rule::SetAsideCounts)).then_some(rows)
    }

    /// Those that a job with the same query would read now.
    fn rows_without(&self, job: &Job, leave_out: &Gaps) -> u64 {
        let (state, range) = (self.state, job.pin.range.as_ref());
        let of_readings = job.pin.reads.keys().filter_map(|table| {
            let windows = state.windows_read(table, &job.windows, range);
            let reading = state.input().read(table, &windows, leave_out.left_out_of(table), state.position());
            Some(reading.ok()?.read.totals.rows)
        });
        let of_results = job.pin.results.keys().flat_map(|table| {
            let is_read =
                |window: &Window| leave_out.results.get(table).is_none_or(|it| !it.unreadable.contains(window));
            let read = state.results_read(table, &job.windows, range).filter(move |(window, _)| is_read(window));
            read.map(|(_, result)| result.pin.window_rows())
        });
        of_readings.chain(of_results).fold(0, u64::saturating_add)
    }

    /// Whether its input has changed by more than slow files, which the next job in a hurry would leave out too.
    pub(crate) fn has_other_sound_input(&self, job: &Job, obstacles: &Obstacles) -> bool {
        let (state, leave_out) = (self.state, obstacles.gaps(Access::Slow));
        let would_read_the_same = || {
            job.pin.reads.iter().all(|(table, pinned)| {
                let windows = state.windows_read(table, &job.windows, job.pin.range.as_ref());
                let reading = state.input().read(table, &windows, leave_out.left_out_of(table), state.position());
                reading.is_ok_and(|it| (it.table, it.read.digest) == (pinned.table, pinned.read.digest))
            })
        };
        let is_still_slow = obstacles.are_partly_among(&job.pin.gaps, Access::Slow);
        state.has_other_input(job) && !(is_still_slow && job.pin.results.is_empty() && would_read_the_same())
    }

    pub(crate) fn course(&self, of: &RankedSchedule, job: &Job) -> Course {
        let Some(&window) = job.windows.last() else { return Course::Clear };
        let range = self.state.with_forecasts(&of.name, window, job.pin.range.as_ref());
        let mut obstacles = self.obstacles(job.pin.tables.keys(), window, range.as_ref());
        let unsettled = &self.verdicts.reach.unsettled;
        obstacles.0.retain(|it| !matches!(it.part, Part::Files(segment, _) if unsettled.contains(&segment)));
        if !obstacles.are_needless_to(job, Access::Unreadable) || self.state.has_written_off_input(job) {
            return Course::Stuck;
        } else if obstacles.are_needless_to(job, Access::Slow) {
            return Course::Clear;
        }
        let result = self.state.result(&of.name, window);
        let (result, is_late) = (result.as_deref(), self.is_late(of, window));
        // Rows that sound segments have delivered since the result must not wait for the slow ones either.
        let has_had_its_time = self.has_passed(job.submitted.unix_ms, Deadline::of(&of.schedule).late_ms());
        let is_awaited = result.is_none_or(|it| has_had_its_time && self.has_other_sound_input(it, &obstacles));
        if is_awaited && self.may_skip_slow(&obstacles, result, is_late) {
            // Jobs that begin anew fill the air themselves. So the longer the deadline has been missed, the longer each may try.
            let deadline_unix_ms = window.close_unix_ms(of.schedule.window_s) + Deadline::of(&of.schedule).ms;
            let patience_ms = (job.submitted.unix_ms - deadline_unix_ms).min(PATIENCE_MS_MAX);
            let may_go_on =
                result.is_none() && job.revision > 1 && !self.has_passed(job.submitted.unix_ms, patience_ms);
            if may_go_on { Course::Clear } else { Course::Stuck }
        } else if is_late || result.is_some() {
            Course::Behind
        } else {
            Course::Clear
        }
    }

    /// The boxes are asked before the cut-off, so that their answers are in by then.
    pub(crate) fn alarm(&self) -> Option<Alarm> {
        let alarm = |RankedSchedule { name, schedule, .. }| {
            let Moment { closed, open, since_close_ms, .. } = Moment::new(self.now_unix_ms, schedule.window_s);
            let deadline = Deadline::of(&schedule);
            let running = || self.state.running_jobs().filter(|job| job.schedule.as_ref() == Some(&name));
            let is_awaited = closed >= schedule.from
                && (since_close_ms < deadline.ms || running().any(|job| job.windows.contains(&closed)))
                && self.state.revisions(&name, closed).all(|job| job.output().is_none())
                && schedule.tables.iter().any(|it| self.state.rows_in(it, closed..open).is_some());
            if is_awaited && since_close_ms >= deadline.asking_ms() {
                return Some(if since_close_ms < deadline.late_ms() { Alarm::Late } else { Alarm::CutOff });
            }
            let ages_ms = running().map(|job| self.now_unix_ms - job.submitted.unix_ms);
            ages_ms
                .chain(is_awaited.then_some(since_close_ms))
                .any(|it| it >= deadline.doubt_ms())
                .then_some(Alarm::Slow)
        };
        self.state.ranked_schedules().into_iter().filter_map(alarm).max()
    }
}

#[cfg(test)]
mod tests;
