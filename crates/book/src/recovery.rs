//! What a forced recovery takes back into the log.

use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{self as input, Reading, Rule, Rules, Stamp, Touched, WindowState};
use xorcast_model::{Digest, JobError, Window};

use crate::changes::Review;
use crate::command::{Verdict, changed};
use crate::forecasts::Read;
use crate::result_tables::{results_table, was_result};
use crate::series::HeldSlot;
use crate::{
    Command, Failed, Gaps, Job, JobState, Pin, PinnedResults, RecoveryChange, RestoreStep, ScheduleChange, State,
    Submission, Volume, revision_of, schedule_behind, scheduled_id, window_after,
};

const LOST: &str = "a forced recovery lost this job. It may have given an output, so its ID is not used again";

/// What must outlive the log, because results would be final and wrong without it. Boxes hand it in after a recovery.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Caution {
    #[n(0)]
    pub input: Option<input::Caution>,
    /// The audit trail's line.
    #[n(1)]
    pub deed: Option<(Stamp, String)>,
    /// Jobs that are known to hold a withdrawn file, where the input cannot tell.
    #[n(2)]
    pub void_jobs: Vec<String>,
    /// A schedule, and how long it keeps its results at least, if not for ever.
    #[n(3)]
    pub keep: Option<(String, Option<u64>)>,
    #[n(4)]
    pub change: Option<Box<crate::LastChange>>,
    /// A schedule, and the first and the last window of a backfill.
    #[n(5)]
    pub backfill: Option<(String, Window, Window)>,
    /// The time from a backup to its restore.
    #[n(6)]
    pub restore: Option<Range<Window>>,
    #[n(7)]
    pub outdated: Option<Box<crate::OutdatedResults>>,
}

/// What a box keeps beside an output or a volume, so that its jobs outlive the log. They have no statistics.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Holding {
    #[n(0)]
    Output(#[n(0)] Box<Job>),
    #[n(1)]
    Volume(#[n(0)] Volume, #[n(1)] Vec<Job>),
}

impl Caution {
    /// Of the cautions with one subject, a box need keep only the one with the last position.
    pub fn subject_and_position(&self) -> Option<(Digest, input::Position)> {
        let of_change = self.change.as_ref().map(|it| it.subject_and_position());
        of_change.or(self.outdated.as_ref().map(|it| it.subject_and_position()))
    }

    /// The box that keeps it, if not all do.
    pub fn only_keeper(&self) -> Option<xorcast_model::NodeId> {
        self.input.as_ref()?.only_keeper()
    }
}

impl crate::WithFiles<'_> {
    /// For a command that has been applied, be it as a repeat.
    pub fn caution_after(&self, command: &Command) -> Option<Caution> {
        let change = self.last_change_after(command.change()).map(Box::new);
        let keeping = |name: &String, keep_s| {
            let keep = Some((name.clone(), keep_s));
            self.rules().has(Rule::KeptCautions).then(|| Caution { keep, change: change.clone(), ..Caution::default() })
        };
        match command.change() {
            Command::Schedules(ScheduleChange::Set { name, schedule, .. }) => keeping(name, schedule.keep_s),
            Command::Schedules(ScheduleChange::Remove { name, .. }) => keeping(name, None),
            Command::Schedules(ScheduleChange::Backfill { name, windows, .. })
                if self.rules().has(Rule::KeptCautions) =>
            {
                Some(Caution {
                    backfill: Some((name.clone(), *windows.first()?, *windows.last()?)),
                    ..Caution::default()
                })
            }
            Command::Restore(RestoreStep::Finish { .. }) if self.rules().has(Rule::KeptCautions) => {
                Some(Caution { restore: self.last_unknown_time(), ..Caution::default() })
            }
            Command::Input(input::Command::LoadLookup { .. }) => {
                change.is_some().then(|| Caution { change, ..Caution::default() })
            }
            Command::Input(command) => {
                let input = self.files.caution_after(command)?;
                // Recalling one of these does not repeat its command.
                let is_deed = !matches!(input, input::Caution::Retains { .. } | input::Caution::Counted { .. });
                let deed = command.describe().filter(|_| is_deed);
                Some(Caution { input: Some(input), deed, ..Caution::default() })
            }
            _ => None,
        }
    }
}

impl RecoveryChange {
    /// The command by which a leader of this epoch takes it back.
    pub fn handed_in(self, epoch: u64, rules: Rules) -> Command {
        if rules.has(Rule::OrderedRecovery) { Command::HandIn { epoch, change: self } } else { Command::Recovery(self) }
    }
}

impl State {
    /// Every position of the history that was given up is before all that follow. The log calls it when a forced recovery
    /// ends, by which time anything that was handed in has done so too.
    pub fn begin_epoch(&mut self, epoch: u64) {
        self.position = self.position.max(self.start_of(epoch));
        self.doubt_all_tables();
    }

    fn start_of(&self, epoch: u64) -> input::Position {
        epoch.saturating_add(self.restores.epochs).min(u16::MAX.into()) << input::POSITION_BITS
    }

    /// What is recalled must come after every job of the lost history, or those would not seem to hold a withdrawn file.
    pub(crate) fn recover_in(&mut self, epoch: u64, change: RecoveryChange) -> Verdict {
        if self.position < self.start_of(epoch) {
            self.begin_epoch(epoch);
            self.position += 1;
        }
        self.recover(change)
    }

    /// Each is taken back once, so that a box that returns late does not overrule what an operator has done since.
    pub fn has_recalled(&self, key: Digest) -> bool {
        self.recalled.contains_key(&key)
    }

    /// Whether [`RecoveryChange::Restore`] would have anything to do or to record for this job.
    pub fn lacks_result(&self, job: &Job) -> bool {
        let digests =
            |job: &Job| job.output().map(|_| Vec::from_iter(job.output_objects().map(|object| object.digest)));
        let has_moved = |job: &Job| job.committed().is_some_and(|it| it.moved.is_some());
        self.jobs.get(&job.id).is_none_or(|known| match has_moved(&known) || has_moved(job) {
            true => (&known.submitted, known.output_bytes()) != (&job.submitted, job.output_bytes()),
            false => digests(&known) != digests(job),
        })
    }

    /// The same for [`RecoveryChange::RestoreVolume`].
    pub fn lacks_volume(&self, volume: &Volume, jobs: &[Job]) -> bool {
        jobs.iter().any(|job| match self.jobs.get(&job.id).filter(|known| known.output().is_some()) {
            Some(known) => self.member_of(volume, &known, job).is_some(),
            None => true,
        })
    }

    /// Its window and revision, if the log's job is the one that was held, and is to be read from this volume.
    fn member_of(&self, volume: &Volume, known: &Job, held: &Job) -> Option<(Window, u32)> {
        let (name, window) = known.slot().filter(|_| !self.lacks_result(held) && known.revision == held.revision)?;
        self.would_move(name, window, known.revision, volume.id).then_some((window, known.revision))
    }

    pub(crate) fn recover(&mut self, change: RecoveryChange) -> Verdict {
        match change {
            RecoveryChange::Restore { committed, started } => {
                committed.into_iter().for_each(|job| self.restore(job));
                started.iter().for_each(|id| self.retire(id));
            }
            RecoveryChange::RestoreVolume { volume, jobs } => {
                jobs.iter().for_each(|job| self.restore(job.clone()));
                let members = jobs.iter().filter_map(|job| self.member_of(&volume, &*self.jobs.get(&job.id)?, job));
                let members = members.collect();
                self.move_into(volume, members);
            }
            RecoveryChange::Recall { key, .. }
            | RecoveryChange::CallTheRoll { key, .. }
            | RecoveryChange::Distrust { key, .. }
                if self.has_recalled(key) =>
            {
                return changed(false);
            }
            RecoveryChange::Recall { key, caution } => {
                self.recalled.insert(key, ());
                self.recall(caution);
            }
            RecoveryChange::CallTheRoll { key, grid } => {
                self.recalled.insert(key, ());
                self.input.call_the_roll(&grid);
            }
            RecoveryChange::Distrust { key, grid, unix_ms, may_lack_ids } => {
                self.recalled.insert(key, ());
                self.input.distrust_streams(unix_ms, &grid);
                if may_lack_ids {
                    self.note_unknown_ids(unix_ms);
                }
            }
        }
        changed(true)
    }

    fn restore(&mut self, mut job: Job) {
        let Some(by) = job.committed().map(|committed| recovery_stamp(committed.unix_ms)) else { return };
        let known = self.jobs.get(&job.id).map(std::borrow::Cow::into_owned);
        // Jobs are filed by position, and several come in one entry.
        self.position += 1;
        if known.as_ref().is_some_and(|known| known.output().is_some()) {
            if self.lacks_result(&job) {
                self.record(
                    by,
                    format!("found an output of job {:?} that is stored apart from the log's, and may differ", job.id),
                );
            }
            return;
        }
        for (table, reading) in &job.pin.reads {
            // It went with the lost history, or was made again there.
            if self.input.table_id(table) < Some(reading.table) {
                self.doubt_table(table);
            }
        }
        let touched = self.compare_with_input(&mut job, known.as_ref());
        job.pin.position = known.as_ref().map_or(self.position, |known| known.pin.position);
        job.pin.carried = known.and_then(|known| known.pin.carried).or(job.pin.carried);
        self.record(by, format!("restored job {:?} from a box that holds its output", job.id));
        self.note_touched(touched, Review::All);
        self.adopt(job);
    }

    /// If a scheduled job read other input than the log has, then files or withdrawals went with the entries that were
    /// given up. Its windows count as expired until an operator says that they are whole.
    fn compare_with_input(&mut self, job: &mut Job, known: Option<&Job>) -> Touched {
        if let Some(known) = known.filter(|known| known.submitted == job.submitted) {
            let gaps = Gaps { conflicting_rows: job.pin.gaps.conflicting_rows, ..known.pin.gaps.clone() };
            job.pin = Pin { gaps, ..known.pin.clone() };
            return Touched::new();
        }
        let mut touched = Touched::new();
        let read = self.all_read_by(job).filter(|it| !it.is_forecast || self.rules().has(Rule::OrderedRecovery));
        for Read { table, reading: mut pinned, windows, is_forecast } in Vec::from_iter(read) {
            let now = self.input.read(&table, &windows, job.pin.gaps.left_out_of(&table), self.position).ok();
            // One that came without an ID and a digest can be compared only by its totals.
            if let Some(now) = now.filter(|_| pinned.table == 0 && !is_forecast) {
                let read = if now.read.totals == pinned.read.totals { now.read } else { pinned.read };
                pinned = Reading { table: now.table, read, ..pinned };
                job.pin.reads.insert(table.clone(), pinned);
            }
            let is_current =
                self.input.since_pin(&table, &pinned, &windows, job.pin.gaps.left_out_of(&table)).is_current;
            // Its files may have come again before it did, and even expired. This log then does not know that it holds them.
            let may_be_later = |it: WindowState| it.changed_at > pinned.position || it.is_expired;
            let has_later_files = || windows.iter().any(|&it| may_be_later(self.input.window(&table, it)));
            job.pin.has_lost_readings = job.pin.has_lost_readings.or(self.uncounted(!is_current && !is_forecast));
            // Nobody owes a forecast, so no window waits for one.
            if job.schedule.is_some() && !is_forecast && (!is_current || self.has_lost_revision_after(job)) {
                touched.extend(self.input.lose(&table, &windows, Some(pinned.position), self.position));
            } else if !is_current || has_later_files() {
                self.input.note_lost_pin(&table, &windows, pinned.position);
            }
        }
        touched
    }

    /// Whether a roll-up may have read results that went in a forced recovery.
    pub(crate) fn may_lack_results(&self) -> bool {
        self.rules().has(Rule::KeptCautions) && input::was_recovered_between(0, self.position)
    }

    /// Nobody knows which files a lost result held, so a roll-up that read it may hold any that its window has had withdrawn.
    pub(crate) fn may_hold_withdrawn_input(&self, job: &Job) -> bool {
        let mut results = job.pin.results.iter().filter_map(|(table, pinned)| Some((schedule_behind(table)?, pinned)));
        self.may_lack_results()
            && results.any(|(name, pinned)| {
                let series = self.series.get(name).filter(|it| it.window_s > 0 && !it.tables.is_empty());
                let tables = series.map(|it| &it.tables).filter(|it| it.iter().all(|it| schedule_behind(it).is_none()));
                let is_lost = |&&(window, revision): &&(Window, u32)| {
                    !self.has_expired(name, window)
                        && revision > 0
                        && self.slot(name, window).is_none_or(|slot| slot.position_of(revision).is_none())
                };
                pinned.read.iter().filter(is_lost).any(|&(window, _)| {
                    let read = series.map_or(job.span(), |it| {
                        let on_s = i64::from(it.window_s) + i64::from(it.lookahead_s.unwrap_or(0));
                        window_after(window, -i64::from(it.lookback_s))..window_after(window, on_s)
                    });
                    self.input.has_had_withdrawals(|table| tables.is_none_or(|it| it.contains(table)), read)
                })
            })
    }

    /// Whether a roll-up's successor went with a revision below, and the result that it read is not there to show it.
    pub(crate) fn has_lost_results_below(&self, job: &Job) -> bool {
        let has_lost = |(table, pinned): (&String, &PinnedResults)| {
            let series = schedule_behind(table).and_then(|name| self.series.get(name));
            series.into_iter().flat_map(|it| it.kept_slots_in(job.span())).any(|(window, slot)| {
                let read = pinned.read.binary_search_by(|it| window.cmp(&it.0)).map_or(0, |at| pinned.read[at].1);
                slot.lost_revision > read && slot.result.as_ref().is_none_or(|it| it.revision < read)
            })
        };
        self.may_lack_results() && self.has_lost_revision_after(job) && job.pin.results.iter().any(has_lost)
    }

    /// Whether a lost history may have given this window a result before any that the log has.
    pub(crate) fn may_have_lost_first_result(&self, name: &str, window: Window, slot: &HeldSlot) -> bool {
        let revisions = slot.jobs.iter().map(|it| it.0);
        // Only a lost job, or a restore, makes a window skip a revision.
        let mut skips = [0].into_iter().chain(revisions).zip(slot.jobs.iter()).filter(|(last, it)| it.0 > last + 1);
        let is_retired = |revision| {
            let job = self.jobs.get(&scheduled_id(name, window, revision));
            job.is_some_and(|it| matches!(&it.state, JobState::Failed(it) if it.error == JobError::Query(LOST.into())))
        };
        let own = || window..window_after(window, self.series[name].window_s.into());
        self.rules().has(Rule::OrderedRecovery)
            && skips.any(|(last, &(next, _))| {
                let mut earlier = slot.jobs.iter().take_while(|it| it.0 <= last).map(|it| self.jobs.at(it.1));
                (is_retired(last + 1) || is_retired(next - 1) || self.overlaps_unknown_time(&own()))
                    && !earlier.any(|it| was_result(&it))
            })
    }

    /// Takes the ID with a job that no one can submit again.
    fn retire(&mut self, id: &str) {
        if self.has_job(id) {
            return;
        }
        self.position += 1;
        let submission = Submission { id: id.to_owned(), by: recovery_stamp(0), ..Submission::default() };
        let job = Job::new(submission, Pin { position: self.position, ..Pin::default() });
        self.adopt(Job { state: JobState::Failed(Failed { error: JobError::Query(LOST.into()), unix_ms: 0 }), ..job });
        if let Some((name, rest)) = id.rsplit_once('@')
            && let Some(window) = rest.split('.').next().and_then(|it| it.parse().ok())
            && (self.had_schedule_at_recovery(name) || revision_of(id) > 1)
        {
            self.note_lost_revision(name, window, revision_of(id));
        }
    }

    /// A scheduled job is made only for new input, so the window has lost some. Its schedule may be lost too.
    fn note_lost_revision(&mut self, name: &str, window: Window, revision: u32) {
        let series = self.series_mut(name);
        let (own, slot) = (window..window_after(window, series.window_s.into()), series.slot_mut(window));
        slot.lost_revision = slot.lost_revision.max(revision);
        let mut tables = self.schedules.get(name).map(|it| it.schedule.tables.clone()).unwrap_or_default();
        if tables.is_empty() && self.rules().has(Rule::KeptCautions) && self.had_schedule_at_recovery(name) {
            tables.clone_from(&self.series[name].tables);
        }
        tables.extend(self.result(name, window).iter().flat_map(|result| result.pin.reads.keys().cloned()));
        let mut touched = Touched::new();
        if self.may_lack_results() {
            tables.extend(self.result(name, window).iter().flat_map(|result| result.pin.results.keys().cloned()));
            touched.insert(results_table(name), [window].into());
        }
        for table in tables {
            let windows = self.windows_read(&table, &[window].into(), Some(&own));
            if self.input.window_s(&table) > 0 {
                self.input.lose(&table, &windows, None, self.position);
            }
            touched.insert(table, windows);
        }
        self.note_touched(touched, Review::All);
    }

    fn recall(&mut self, Caution { input, deed, void_jobs, keep, change, backfill, restore, outdated }: Caution) {
        restore.into_iter().for_each(|it| self.note_unknown_time(it));
        backfill.into_iter().for_each(|it| self.recall_backfill(it));
        change.into_iter().for_each(|it| self.recall_change(*it));
        if let Some((name, keep_s)) = keep
            && let Some(of) = self.schedules.get_mut(&name)
        {
            of.schedule.keep_s = of.schedule.keep_s.zip(keep_s).map(|(own, lost)| own.max(lost));
        }
        let altered = match &input {
            Some(input::Caution::Altered { table, .. }) => self.input.table(&table.name),
            _ => None,
        };
        let mut touched = input.map(|caution| self.input.recall(caution, self.position)).unwrap_or_default();
        if let Some(table) = altered.filter(|before| self.input.table(&before.name).as_ref() != Some(before)) {
            self.doubt_table(&table.name);
            self.hold_spools_if_unconfirmed(&table.name);
        }
        // It may have given a table its key back.
        self.plans_changed_at = self.position;
        for id in void_jobs {
            // Its result, if a box has it, takes this place.
            self.retire(&id);
            let mut job = self.jobs.get(&id).expect("it has a job now").into_owned();
            job.pin.carried.get_or_insert_default().has_withdrawn_input = true;
            for table in job.pin.tables.keys() {
                touched.entry(table.clone()).or_default().extend(&job.windows);
            }
            self.jobs.put(job, self.input.rules());
        }
        self.note_touched(touched, Review::All);
        outdated.into_iter().for_each(|it| self.recall_outdated(*it));
        deed.into_iter().for_each(|(by, what)| self.record(recovery_stamp(by.unix_ms), what));
    }
}

pub(crate) fn recovery_stamp(unix_ms: i64) -> Stamp {
    Stamp { who: "recovery".into(), unix_ms }
}
