//! The state machine. It is a pure function of the commands applied to it, and knows nothing of Raft.

mod archives;
mod baselines;
mod box_ledger;
mod calendar;
mod cautions;
mod command;
mod content;
pub(crate) mod convert;
mod copies;
mod delivered_parts;
mod delivery;
mod departed;
mod digest_map;
mod equal_files;
mod failover;
mod files;
mod former_files;
mod gaps;
mod gone_files;
mod guessed_copies;
mod intake;
mod job;
mod job_book;
mod jobs;
mod label;
mod late_files;
mod ledger;
mod listings;
mod mended_copies;
mod objects;
mod old_withdrawals;
mod other_names;
mod overtaken;
mod queries;
mod ranges;
mod recovery;
mod refills;
mod refused_rows;
mod reread;
mod reruns;
mod result_tables;
mod results;
mod retention;
mod rules;
mod schedules;
mod since_pin;
mod standing;
mod stopped;
mod stranded;
mod table_changes;
mod tables;
mod untraced_expiry;
pub mod v1;
mod window_runs;
mod withdrawn_input;

use std::collections::{BTreeMap, VecDeque};

pub use cautions::Caution;
pub use command::{Applied, Command, Refusal, Stamp};
pub use delivery::{Delivered, Delivery};
pub use files::{File, RefusedFile, Totals};
pub use gaps::{Gaps, Shortfall, WindowShortfalls};
pub use intake::{Intake, RECEIPT_FILES_MAX};
pub use job::{
    Cancelled, Committed, Failed, Job, JobFilter, JobOptions, JobState, Pin, PinnedInput, Running, Submission,
};
pub use label::Label;
pub use ledger::{Feed, Rejection, Source};
pub use mended_copies::Mending;
pub use objects::Owner;
pub use queries::{QUERY_ID_PREFIX, Spills, has_no_start, is_query_id};
pub use ranges::{InputChange, RANGE_WINDOWS_MAX, window_after};
pub use recovery::*;
pub use result_tables::{PinnedResult, PinnedResults, ResultGaps, results_definition, schedule_behind};
pub use retention::Spared;
pub use rules::Rules;
pub use schedules::*;
use serde::{Deserialize, Serialize};
pub use since_pin::SincePin;
pub use table_changes::TableChange;
pub use tables::{LookupVersion, Table, WindowSummary};

/// The most items in one page of a listing.
pub const PAGE_ITEMS_MAX: usize = 1_000;
pub const NAME_BYTES_MAX: usize = 255;
const AUDIT_ENTRIES_MAX: usize = 20_000;
const RETENTION_WAS_SET: &str = "set the retention of table";

/// Counts the commands applied so far.
pub type Position = u64;

pub(crate) type Verdict = Result<Applied, Refusal>;

/// Bytes that mean nothing to the catalog, such as the inventory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub version: u64,
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub position: Position,
    pub by: Stamp,
    pub what: String,
}

/// A clone shares the files and jobs, and takes a few milliseconds on a large grid.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    position: Position,
    tables: BTreeMap<String, tables::TableData>,
    objects: objects::ObjectIndex,
    condemned: objects::Condemned,
    jobs: job_book::JobBook,
    schedules: BTreeMap<String, Schedule>,
    settings: BTreeMap<String, Setting>,
    audit: VecDeque<AuditEntry>,
    marks: v1::Marks,
    schedule_book: schedules::ScheduleBook,
    pub(crate) recovery: recovery::Recovery,
    /// A snapshot has these after all else. Add no other field, here or to any type within.
    #[serde(skip)]
    additions: rules::Additions,
}

impl State {
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        self.position += 1;
        let deed = describe(command.change());
        let verdict = self.execute(command);
        self.tables.values_mut().for_each(|data| data.late.settle());
        let applied = verdict?;
        if let (Applied::Changed, Some((by, what))) = (&applied, deed) {
            self.record(by, what);
        }
        Ok(applied)
    }

    fn execute(&mut self, command: Command) -> Verdict {
        if command.is_since_receipts() && self.has_marks() {
            self.adopt_marks();
        }
        match command {
            Command::CreateTable { name, definition, is_lookup, .. } => self.create_table(name, definition, is_lookup),
            Command::DropTable { name, .. } => self.drop_table(name),
            Command::Intake { table, intake } => self.take_in(&table, intake),
            Command::LoadLookup { table, files, by } => {
                self.condemned.check(files.iter().flat_map(|file| &file.objects))?;
                self.load_lookup(&table, files, by)
            }
            Command::ReplaceObject { owner, old, new } => {
                self.condemned.check([&new])?;
                self.replace_object(owner, old, new)
            }
            Command::Submit(submission) => {
                let Submission { tables, windows, range, schedule, .. } = &submission;
                if range.as_ref().is_some_and(std::ops::Range::is_empty) {
                    return Err(Refusal::Invalid("a range of windows must end after its start".into()));
                }
                let gaps = match is_query_id(&submission.id) {
                    true => self.gaps_of_query(&submission),
                    false => self.gaps_in(tables, windows, range.as_ref(), schedule.is_some()),
                };
                self.submit(submission, gaps)
            }
            Command::Commit { job, attempt, output, stats, unix_ms } => {
                self.end_job(&job, Some(attempt), JobState::Committed(Committed { output, stats, unix_ms }))
            }
            Command::Fail { job, attempt, error, unix_ms } => {
                self.end_job(&job, Some(attempt), JobState::Failed(Failed { error, unix_ms }))
            }
            Command::Cancel { job, by } => self.end_job(&job, None, JobState::Cancelled(Cancelled { by })),
            Command::SetSchedule { name, schedule, .. } => self.set_schedule(name, schedule),
            Command::Schedules(change) => self.change_schedules(change),
            Command::SetRetention { table, retention_s, .. } => {
                changed(std::mem::replace(&mut self.table_mut(&table)?.table.retention_s, retention_s) != retention_s)
            }
            Command::Age { agreed_unix_ms, default_retention_s } => {
                self.age(agreed_unix_ms, default_retention_s, &Spared::new())
            }
            Command::AgeSparing { agreed_unix_ms, default_retention_s, spared } => {
                self.age(agreed_unix_ms, Some(default_retention_s), &spared)
            }
            Command::RestoreLookup { table, version, files } => self.restore_lookup(&table, version, files),
            Command::SetSetting { name, replaces_version, value, .. } => self.set(name, replaces_version, value),
            Command::Note { .. } => Ok(Applied::Changed),
            Command::Condemn { ids } => Ok(self.condemn(&ids)),
            Command::NoteSpills { table, window, spills } => self.note_spills(&table, window, spills),
            Command::ChangeTable { name, created_at, change, by } => self.change_table(name, created_at, change, by),
            Command::ForgetQueries { ids } => self.forget_queries(&ids),
            Command::AsOf { seen, change } => self.execute_as_of(seen, *change),
            Command::Departed(nodes) => self.note_departed(nodes),
            Command::Recovery(change) => self.change_recovery(change),
            old @ (Command::AddFile { .. }
            | Command::SubmitV1(_)
            | Command::StartFeeding { .. }
            | Command::StopFeeding { .. }
            | Command::Mark { .. }
            | Command::DismissRefusals { .. }
            | Command::Expire { .. }
            | Command::Mended { .. }
            | Command::OpenSpool { .. }
            | Command::AddSpooledFile { .. }
            | Command::NoteMarker { .. }
            | Command::DeclareLost { .. }
            | Command::RollCall { .. }
            | Command::AdoptDoubts) => self.replay(old),
        }
    }

    fn set(&mut self, name: String, replaces_version: u64, value: Vec<u8>) -> Verdict {
        check_name("a setting's name", &name)?;
        let version = self.settings.get(&name).map_or(0, |setting| setting.version);
        if version != replaces_version {
            return Err(Refusal::SettingChanged { name, version });
        }
        self.settings.insert(name, Setting { version: version + 1, value });
        Ok(Applied::Changed)
    }

    fn record(&mut self, by: Stamp, what: String) {
        if self.audit.len() == AUDIT_ENTRIES_MAX {
            self.audit.pop_front();
        }
        self.audit.push_back(AuditEntry { position: self.position, by, what });
    }
}

/// The audit trail's line for a command that changes something. Jobs write their own.
fn describe(command: &Command) -> Option<(Stamp, String)> {
    let (by, what) = match command {
        Command::CreateTable { name, by, .. } => (by, format!("created table {name:?}")),
        Command::DropTable { name, by } => (by, format!("dropped table {name:?}")),
        Command::LoadLookup { table, by, .. } => (by, format!("loaded a new version of table {table:?}")),
        Command::StopFeeding { table, node, by } => (by, format!("stopped {node} feeding table {table:?}")),
        Command::DismissRefusals { table, window, by } => {
            (by, format!("dismissed the refused files of table {table:?}, window {window}"))
        }
        Command::DeclareLost { table, node, window, by } => {
            let window = window.map_or(String::new(), |window| format!(", window {window}"));
            (by, format!("declared lost the readings that {node} left out of table {table:?}{window}"))
        }
        Command::SetSchedule { name, schedule: Some(_), by } => (by, format!("set schedule {name:?}")),
        Command::SetSchedule { name, schedule: None, by } => (by, format!("removed schedule {name:?}")),
        Command::SetRetention { table, retention_s, by } => {
            let retention = retention_s.map_or("the default".into(), |seconds| format!("{seconds} s"));
            (by, format!("{RETENTION_WAS_SET} {table:?} to {retention}"))
        }
        Command::SetSetting { name, by, .. } => (by, format!("changed {name:?}")),
        Command::Intake { table, intake } => return intake.describe(table),
        Command::Note { what, by } => (by, what.clone()),
        _ => return None,
    };
    Some((by.clone(), what))
}

fn was_cancelled(id: &str) -> String {
    format!("cancelled job {id:?}")
}

fn changed(did_change: bool) -> Verdict {
    Ok(if did_change { Applied::Changed } else { Applied::Unchanged })
}

fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX {
        return Err(Refusal::Invalid(format!("{what} must have 1 to {NAME_BYTES_MAX} bytes")));
    }
    Ok(())
}
