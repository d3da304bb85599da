//! All that the log replicates.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use xorcast_input::{Input, Position, Rules, Stamp};
use xorcast_model::Digest;

use crate::command::{Verdict, check_name};
use crate::objects::{Condemned, Outputs};
use crate::packed::Packed;
use crate::requests::Revisions;
use crate::reruns::Alteration;
use crate::series::Series;
use crate::shelf::Shelf;
use crate::stored::{List, Map};
use crate::{
    Applied, Cancelled, Command, Committed, Failed, JobState, PAGE_ITEMS_MAX, RankedSchedule, Refusal, Volume,
};

const AUDIT_ENTRIES_MAX: usize = 20_000;

/// Bytes that mean nothing to the catalog, such as the inventory.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Setting {
    #[n(0)]
    pub version: u64,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub value: Vec<u8>,
}

/// For people to read. No rule looks at it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct AuditEntry {
    #[n(0)]
    pub position: Position,
    #[n(1)]
    pub by: Stamp,
    #[n(2)]
    pub what: String,
}

/// A clone shares all that is large. So whatever walks files or jobs should do it on a clone, away from the log.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct State {
    #[n(0)]
    pub(crate) position: Position,
    #[n(1)]
    pub(crate) input: Input,
    #[n(2)]
    pub(crate) jobs: Shelf,
    #[n(3)]
    pub(crate) schedules: Map<String, RankedSchedule>,
    /// By the name of a schedule, which they outlive.
    #[n(4)]
    pub(crate) series: Map<String, Series>,
    /// When a schedule, a backfill or a table's definition last changed.
    #[n(5)]
    pub(crate) plans_changed_at: Position,
    /// The last of each table.
    #[n(6)]
    pub(crate) alterations: Map<String, Alteration>,
    /// The lookup versions that roll-ups and empty windows have read. No readings keep those.
    #[n(7)]
    pub(crate) roll_up_versions: BTreeSet<Position>,
    #[n(8)]
    pub(crate) outputs: Outputs,
    #[n(9)]
    pub(crate) condemned: Condemned,
    #[n(10)]
    pub(crate) settings: Map<String, Setting>,
    #[n(11)]
    pub(crate) revisions: Revisions,
    /// The keys of what has been handed in after forced recoveries.
    #[n(12)]
    pub(crate) recalled: Map<Digest, ()>,
    #[n(13)]
    pub(crate) audit: List<AuditEntry>,
    #[n(20)]
    pub(crate) volumes: Packed<Position, Volume>,
    #[cbor(n(30), default)]
    pub(crate) restores: crate::restoring::Restores,
    /// Version 1 does not keep them.
    #[n(35)]
    pub(crate) last_changes: Option<crate::lost_changes::LastChanges>,
    #[n(36)]
    pub(crate) unconfirmed: Option<crate::unconfirmed::UnconfirmedTables>,
    #[n(37)]
    pub(crate) backdated: Option<crate::backdating::Backdated>,
    #[cbor(skip)]
    pub(crate) findings: crate::findings::Kept,
    /// While an entry is applied, the weight of the results that it may still review. Before version 4 there is no limit.
    #[cbor(skip)]
    pub(crate) allowance: Option<usize>,
}

impl State {
    /// Counts the commands applied so far.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether a schedule, a backfill or a table's definition has changed.
    pub fn has_other_plans_since(&self, seen: Position) -> bool {
        seen < self.plans_changed_at
    }

    pub fn input(&self) -> &Input {
        &self.input
    }

    pub fn rules(&self) -> Rules {
        self.input.rules()
    }

    pub fn set_rules(&mut self, rules: Rules) {
        self.input.set_rules(rules);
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
        self.drop_overtaken_restore();
        self.as_one_entry(|state| state.execute(command))
    }

    fn execute(&mut self, command: Command) -> Verdict {
        match command {
            Command::Input(ref load @ xorcast_input::Command::LoadLookup { ref table, ref by, .. }) => {
                self.take_in(load.clone()).inspect(|_| self.confirm_lookup(table, by.unix_ms))
            }
            Command::Input(command) => self.take_in(command),
            Command::Submit(submission) => self.submit(submission),
            Command::Commit { job, attempt, output, stats, unix_ms, yardstick } => {
                let conflicting_rows = stats.counts.get("conflicting_rows").copied().unwrap_or(0);
                self.end_job(
                    &job,
                    Some(attempt),
                    JobState::Committed(Committed { output, stats, unix_ms, conflicting_rows, moved: None, yardstick }),
                )
            }
            Command::Fail { job, attempt, error, unix_ms } => {
                self.end_job(&job, Some(attempt), JobState::Failed(Failed { error, unix_ms }))
            }
            Command::Cancel { job, by } => self.end_job(&job, None, JobState::Cancelled(Cancelled { by })),
            Command::ForgetQueries { ids } => self.forget_queries(&ids),
            Command::Schedules(change) => self.change_schedules_for_good(change),
            Command::CommitBatch(batch) => self.commit_batch(batch),
            Command::AddVolume(volume) => self.add_volume(volume),
            Command::ExpireResults { schedule, before } => self.expire_results(&schedule, before),
            Command::Normal { schedule, change } => self.change_normal(&schedule, change),
            Command::Review => self.resume_reviews(),
            Command::ReplaceObject { owner, old, new } => self.replace_object(owner, &old, &new),
            Command::Condemn { ids } => Ok(self.condemn(&ids)),
            Command::SetSetting { name, replaces_version, value, by } => self.set(name, replaces_version, value, by),
            Command::Note { what, by } => {
                self.record(by, what);
                Ok(Applied::Changed)
            }
            Command::Restore(step) => self.take_restore_step(step),
            Command::Backdate(backdating) => self.backdate(backdating),
            Command::Recovery(change) => self.recover(change),
            Command::HandIn { epoch, change } => self.recover_in(epoch, change),
            Command::AsOf { seen, change, asked_at } => {
                self.check_not_overtaken(seen, &change)?;
                self.in_its_turn(asked_at, *change, Self::execute)
            }
        }
    }

    fn set(&mut self, name: String, replaces_version: u64, value: Vec<u8>, by: Stamp) -> Verdict {
        check_name("a setting's name", &name)?;
        let version = self.settings.get(&name).map_or(0, |setting| setting.version);
        if version != replaces_version {
            return Err(Refusal::SettingChanged { name, version });
        }
        self.record(by, format!("changed {name:?}"));
        self.settings.insert(name, Setting { version: version + 1, value });
        Ok(Applied::Changed)
    }

    pub(crate) fn record(&mut self, by: Stamp, what: String) {
        if self.audit.len() == AUDIT_ENTRIES_MAX {
            self.audit.pop_front();
        }
        self.audit.push_back(AuditEntry { position: self.position, by, what });
    }
}
