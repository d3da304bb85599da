//! The state machine. It is a pure function of the commands applied to it, and knows nothing of Raft.

mod command;
mod continuity;
mod doubts;
mod feeds;
mod files;
mod job;
mod job_book;
mod jobs;
mod objects;
mod recovery;
mod results;
mod seconds;
mod tables;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use command::{Applied, Command, Refusal, Stamp};
pub use continuity::{Span, SpoolLife};
pub use feeds::{Continuities, Feed, FeedGap};
pub use files::{File, RefusedFile, Totals};
pub use job::{
    Cancelled, Committed, Failed, Gaps, Job, JobFilter, JobOptions, JobState, Pin, PinnedInput, Running, Submission,
};
pub use objects::Owner;
pub use recovery::*;
use serde::{Deserialize, Serialize};
pub use tables::{LookupVersion, Table, WindowSummary};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

/// The most items in one page of a listing.
pub const PAGE_ITEMS_MAX: usize = 1_000;
pub const NAME_BYTES_MAX: usize = 255;
const AUDIT_ENTRIES_MAX: usize = 20_000;

/// Counts the commands applied so far.
pub type Position = u64;

pub(crate) type Verdict = Result<Applied, Refusal>;

/// A named query that runs after every window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub sql: String,
    pub tables: BTreeSet<String>,
    pub format: OutputFormat,
    pub options: JobOptions,
    /// The first window that it covers, and the length of each.
    pub from: Window,
    pub window_s: u32,
    /// How long after a window's close it waits for marks.
    pub grace_ms: u32,
    pub coverage: Option<Coverage>,
}

/// The columns of a schedule's output by which results are compared, to judge what a provisional one lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub key: String,
    /// The number of input rows behind a row of output.
    pub count: String,
}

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
    /// A snapshot has these after all the rest, or not at all if it is older than they are.
    #[serde(skip)]
    pub(crate) continuities: Continuities,
    #[serde(skip)]
    recovery: recovery::Recovery,
}

impl State {
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn schedules(&self) -> BTreeMap<String, Schedule> {
        self.schedules.clone()
    }

    pub fn setting(&self, name: &str) -> Option<Setting> {
        self.settings.get(name).cloned()
    }

    /// Newest first. Only the latest 20,000 entries are kept.
    pub fn audit(&self, before: Option<Position>, limit: usize) -> Vec<AuditEntry> {
        let older = self.audit.iter().rev().skip_while(|entry| before.is_some_and(|before| entry.position >= before));
        older.take(limit.min(PAGE_ITEMS_MAX)).cloned().collect()
    }

    pub fn apply(&mut self, command: Command) -> Result<Applied, Refusal> {
        self.position += 1;
        let deed = describe(&command);
        let applied = self.execute(command)?;
        if let (Applied::Changed, Some((by, what))) = (&applied, deed) {
            self.record(by, what);
        }
        Ok(applied)
    }

    fn execute(&mut self, command: Command) -> Verdict {
        match command {
            Command::CreateTable { name, definition, is_lookup, .. } => self.create_table(name, definition, is_lookup),
            Command::DropTable { name, .. } => self.drop_table(name),
            Command::AddFile { table, window, file, unix_ms } => {
                self.condemned.check(&file.objects)?;
                self.add_file(&table, window, file, unix_ms)
            }
            Command::LoadLookup { table, files, by } => {
                self.condemned.check(files.iter().flat_map(|file| &file.objects))?;
                self.load_lookup(&table, files, by)
            }
            Command::ReplaceObject { owner, old, new } => {
                self.condemned.check([&new])?;
                self.replace_object(owner, old, new)
            }
            Command::Submit(submission) => self.submit(submission),
            Command::Commit { job, attempt, output, stats, unix_ms } => {
                self.end_job(&job, Some(attempt), JobState::Committed(Committed { output, stats, unix_ms }))
            }
            Command::Fail { job, attempt, error, unix_ms } => {
                self.end_job(&job, Some(attempt), JobState::Failed(Failed { error, unix_ms }))
            }
            Command::Cancel { job, by } => self.end_job(&job, None, JobState::Cancelled(Cancelled { by })),
            Command::StartFeeding { table, node, from } => self.start_feeding(&table, node, from),
            Command::StopFeeding { table, node, .. } => self.stop_feeding(&table, node),
            Command::Mark { table, node, through, refused, unix_ms } => {
                self.mark(&table, node, through, refused, unix_ms)
            }
            Command::DismissRefusals { table, window, .. } => self.dismiss_refusals(&table, window),
            Command::SetSchedule { name, schedule, .. } => self.set_schedule(name, schedule),
            Command::SetRetention { table, retention_s, .. } => {
                changed(std::mem::replace(&mut self.table_mut(&table)?.table.retention_s, retention_s) != retention_s)
            }
            Command::Expire { now_unix_ms, default_retention_s } => self.expire(now_unix_ms, default_retention_s),
            Command::SetSetting { name, replaces_version, value, .. } => self.set(name, replaces_version, value),
            Command::Note { .. } => Ok(Applied::Changed),
            Command::Mended { table, node, name } => self.mended(&table, node, name),
            Command::Condemn { ids } => Ok(self.condemn(&ids)),
            Command::OpenSpool { table, node, window_s, life, by } => self.open_spool(&table, node, window_s, life, by),
            Command::AddSpooledFile { table, window, file, spans, unix_ms } => {
                self.condemned.check(&file.objects)?;
                self.add_spooled_file(&table, window, file, spans, unix_ms)
            }
            Command::RollCall { table, presumed, without } => self.roll_call(&table, presumed, without),
            Command::NoteMarker { table, node, window } => self.note_marker(&table, node, window),
            Command::DeclareLost { table, node, window, .. } => self.declare_lost(&table, node, window),
            Command::AdoptDoubts => self.adopt_doubts(),
            Command::Recovery(change) => self.change_recovery(change),
        }
    }

    fn set_schedule(&mut self, name: String, schedule: Option<Schedule>) -> Verdict {
        check_name("a schedule's name", &name)?;
        match schedule {
            Some(Schedule { window_s: 0, .. }) => Err(Refusal::Invalid("a window cannot last 0 seconds".into())),
            Some(schedule) => changed(self.schedules.insert(name, schedule.clone()) != Some(schedule)),
            None => changed(self.schedules.remove(&name).is_some()),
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
            (by, format!("set the retention of table {table:?} to {retention}"))
        }
        Command::SetSetting { name, by, .. } => (by, format!("changed {name:?}")),
        Command::Note { what, by } => (by, what.clone()),
        _ => return None,
    };
    Some((by.clone(), what))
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
