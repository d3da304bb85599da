//! Which log this is, which entries it has had, and what a forced recovery takes back into it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, JobError, NodeId, Window};

use super::files::WindowFiles;
use super::job_book::revision;
use super::ranges::window_after;
use super::{
    Applied, Caution, Failed, Gaps, Job, JobState, Position, Refusal, Rules, Schedule, Stamp, State, Submission,
    Verdict,
};

const LOST: &str = "a forced recovery lost this job. It may have given an output, so its ID is not used again";

/// Those above count forced recoveries, so that a position of a history that was given up is before all of this one's.
const POSITION_BITS: u32 = 40;

/// Whether a forced recovery lies between two positions. What was read at the first may then be gone.
pub fn was_recovered_between(earlier: Position, later: Position) -> bool {
    earlier >> POSITION_BITS < later >> POSITION_BITS
}

/// Tells one cluster's log from every other's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogIdentity(pub [u8; 8]);

impl fmt::Display for LogIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

/// A term, and the box that led in it.
type Author = (u64, NodeId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub identity: Option<LogIdentity>,
    /// The latest epoch whose forced recovery has ended.
    pub epoch: u64,
    pub halted_by: Option<NodeId>,
    /// The index of each author's first entry, oldest first. A log from before this table begins it late.
    pub terms: VecDeque<(u64, Author)>,
    /// By table, the windows of which a restored result read other input than the log has. Files, receipts or withdrawals
    /// went with the entries that were given up, so they count as expired until an operator says that they are whole.
    pub lost_input: BTreeMap<String, BTreeSet<Window>>,
}

/// A stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryChange {
    /// The log's first entry under this identity, or the end of a forced recovery. A later epoch ends a halt.
    Open { identity: LogIdentity, epoch: u64 },
    /// This box has witnessed an entry that the log lacks, and that no recovery up to this epoch gave up.
    Halt { witness: NodeId, epoch: u64 },
    /// Committed jobs that a forced recovery gave up, and the IDs of jobs that may have committed.
    Restore { committed: Vec<Job>, started: Vec<String> },
    /// Later entries follow these rules.
    Rules(Rules),
    /// A caution of which the entry was given up. It counts once for each key.
    Recall { key: Digest, caution: Caution },
    /// Entries were given up, which may have told of sources on these boxes. It counts once for each key.
    CallTheRoll { key: Digest, grid: BTreeSet<NodeId> },
}

impl State {
    pub(super) fn check_is_of_this_history(&self, seen: Position) -> Result<(), Refusal> {
        if was_recovered_between(seen, self.position) { Err(Refusal::Swept) } else { Ok(()) }
    }

    /// They may lack their statistics.
    pub(crate) fn committed_jobs(&self) -> impl Iterator<Item = Cow<'_, Job>> {
        self.jobs.before(Position::MAX).filter(|job| job.output().is_some())
    }

    /// Whether [`RecoveryChange::Restore`] would have anything to do or to record for this job.
    pub(crate) fn lacks_result(&self, job: &Job) -> bool {
        let digests = |job: &Job| Some(Vec::from_iter(job.output()?.parts.iter().map(|part| part.object.digest)));
        self.jobs.get(&job.id).and_then(|known| digests(&known)) != digests(job)
    }

    pub(super) fn has_lost_input(&self, table: &str, window: Window) -> bool {
        self.recovery.lost_input.get(table).is_some_and(|windows| windows.contains(&window))
    }

    pub(super) fn accept_lost_input(&mut self, table: &str, window: Window) -> bool {
        self.recovery.lost_input.get_mut(table).is_some_and(|windows| windows.remove(&window))
    }

    /// Of a scheduled job that this log has not pinned. Its tables may have to be made again.
    fn note_lost_input(&mut self, job: &Job) {
        let is_unexplained = self.follows(Rules::Third) && self.has_lookalike(job);
        for (name, pinned) in job.pin.readings() {
            let windows = self.windows_read(name, &job.windows, job.pin.range.as_ref());
            let listed = windows.iter().filter_map(|window| self.tables.get(name)?.windows.get(window));
            let totals = listed.fold([0u64; 3], |[files, rows, bytes], WindowFiles { totals, .. }| {
                [files + totals.files, rows.saturating_add(totals.rows), bytes.saturating_add(totals.bytes)]
            });
            if totals != [pinned.files, pinned.rows, pinned.bytes] || is_unexplained {
                self.lose_input(name, windows.into_iter().chain(job.windows.iter().copied()));
            }
        }
    }

    /// Whether a final result of its window read as much with the same SQL. Then some file has taken another's place.
    fn has_lookalike(&self, job: &Job) -> bool {
        let (Some(schedule), Some(&window)) = (&job.schedule, job.windows.last()) else { return false };
        self.revisions(schedule, window).any(|it| {
            let read_as_much =
                (&it.sql, &it.pin.tables, &it.pin.versions) == (&job.sql, &job.pin.tables, &job.pin.versions);
            read_as_much
                && it.id != job.id
                && it.output().is_some()
                && !it.is_provisional()
                && job.pin.results.is_empty()
        })
    }

    /// A withdrawal may be among what was lost, so the files that the log has count only once a receipt names them again.
    pub(super) fn lose_input(&mut self, table: &str, windows: impl Iterator<Item = Window>) {
        let rules = self.rules();
        let lost = self.recovery.lost_input.entry(table.to_owned()).or_default();
        let new = BTreeSet::from_iter(windows.filter(|&window| lost.insert(window)));
        if self.follows(Rules::Third)
            && !new.is_empty()
            && let Some(data) = self.tables.get_mut(table)
        {
            data.ledger.all_mut().for_each(|ledger| ledger.forget_names(&new, rules));
        }
    }

    pub(super) fn change_recovery(&mut self, change: RecoveryChange) -> Verdict {
        match change {
            RecoveryChange::Open { identity, epoch } => {
                let recovery = &mut self.recovery;
                if *recovery.identity.get_or_insert(identity) != identity {
                    return Err(Refusal::Invalid("this log belongs to another cluster".into()));
                }
                if epoch > recovery.epoch {
                    (recovery.epoch, recovery.halted_by) = (epoch, None);
                    if self.follows(Rules::Third) {
                        self.position = self.position.max(epoch.min(u16::MAX.into()) << POSITION_BITS);
                    }
                }
                Ok(Applied::Changed)
            }
            RecoveryChange::Halt { witness, epoch } => {
                (self.recovery.epoch, self.recovery.halted_by) = (epoch, Some(witness));
                Ok(Applied::Changed)
            }
            RecoveryChange::Restore { committed, started } => {
                committed.into_iter().for_each(|job| self.restore_result(job));
                started.into_iter().for_each(|id| self.retire_id(id));
                Ok(Applied::Changed)
            }
            RecoveryChange::Rules(rules) => self.adopt_rules(rules),
            RecoveryChange::Recall { key, caution } => self.recall(key, caution),
            RecoveryChange::CallTheRoll { key, grid } => self.call_the_roll_again(key, &grid),
        }
    }

    fn restore_result(&mut self, mut job: Job) {
        let JobState::Committed(committed) = &job.state else { return };
        let by = recovery_stamp(committed.unix_ms);
        let known = self.jobs.get(&job.id).map(|known| (known.pin.position, known.output().is_some()));
        // Jobs are filed by position, and the old history's positions mean nothing here.
        self.position += 1;
        if known.is_some_and(|(_, has_output)| has_output) {
            if self.lacks_result(&job) {
                self.record(
                    by,
                    format!("found an output of job {:?} that is stored apart from the log's, and may differ", job.id),
                );
            }
            return;
        }
        if job.schedule.is_some() && self.jobs.get(&job.id).is_none_or(|known| known.submitted != job.submitted) {
            self.note_lost_input(&job);
        }
        job.pin.position = known.map_or(self.position, |(position, _)| position);
        self.objects.list(committed.output.parts.iter().map(|part| &part.object));
        self.record(by, format!("restored job {:?} from a box that holds its output", job.id));
        if self.follows(Rules::Fourth) {
            // The roll-ups that read an earlier result must run again.
            self.note_result(&job);
        }
        self.jobs.put(job);
    }

    pub(super) fn slot_of(&self, id: &str) -> Option<(&Schedule, Window)> {
        let (name, rest) = id.rsplit_once('@')?;
        Some((self.schedules.get(name)?, rest.split('.').next()?.parse().ok()?))
    }

    /// Whether a later revision may have committed and been lost, and no operator has called its window whole since.
    pub fn may_have_lost_successor(&self, job: &Job) -> bool {
        let (Some(schedule), Some(&window)) = (&job.schedule, job.windows.last()) else { return false };
        let is_lost = |id: &str| self.jobs.get(id).is_some_and(|it| it.windows.is_empty());
        job.pin.tables.keys().any(|table| self.has_lost_input(table, window)) && {
            let prefix = format!("{schedule}@{window}.");
            let mut revisions = self.jobs.ids_from(&prefix).take_while(|id| id.starts_with(&prefix));
            revisions.any(|id| revision(id) > revision(&job.id) && is_lost(id))
        }
    }

    /// Takes the ID with a job that no one can submit again.
    pub(super) fn retire_id(&mut self, id: String) {
        if self.jobs.get(&id).is_none() {
            self.position += 1;
            // A scheduled job is made only for new input.
            if let Some((schedule, window)) = self.slot_of(&id) {
                let windows = |name| {
                    self.windows_read(
                        name,
                        &[window].into(),
                        Some(&(window..window_after(window, schedule.window_s.into()))),
                    )
                };
                let readings =
                    schedule.tables.iter().filter(|&name| self.tables.get(name).is_some_and(|it| !it.table.is_lookup));
                for (name, windows) in Vec::from_iter(readings.map(|name| (name.clone(), windows(name)))) {
                    self.lose_input(&name, windows.into_iter());
                }
            }
            let failed = JobState::Failed(Failed { error: JobError::Query(LOST.into()), unix_ms: 0 });
            let submission =
                Submission { id: id.clone(), by: recovery_stamp(0), provisional: true, ..Submission::default() };
            _ = self.submit(submission, Gaps::default()).and_then(|_| self.end_job(&id, None, failed));
        }
    }
}

pub(super) fn recovery_stamp(unix_ms: i64) -> Stamp {
    Stamp { who: "recovery".into(), unix_ms }
}
