//! A box may be paused with a request in hand. Its client then repeats the request through another box, and goes on to
//! other changes, which the first copy must not undo when it lands.

use super::schedules::{was_backfilled, was_removed, was_set};
use super::{
    Applied, Command, Position, RETENTION_WAS_SET, Refusal, Rules, ScheduleChange, State, Verdict, describe,
    was_cancelled, was_recovered_between,
};

impl State {
    /// A change that the audit trail has since `seen` was made while this one was under way. Only a client that still waits
    /// can tell that this is no stale copy, so it is told to ask again.
    pub(super) fn execute_as_of(&mut self, seen: Position, change: Command) -> Verdict {
        let rivals = match &change {
            Command::AsOf { .. } => return Err(Refusal::Invalid("a change can have only one condition".into())),
            Command::LoadLookup { table, .. }
                if self.table_mut(table)?.defined_at() > seen || was_recovered_between(seen, self.position) =>
            {
                return Err(Refusal::Swept);
            }
            // It changes nothing, or is refused for its definition.
            Command::CreateTable { name, .. } if self.tables.contains_key(name) => Vec::new(),
            Command::AgeSparing { .. } => self.lines_since(seen, RETENTION_WAS_SET),
            Command::Schedules(ScheduleChange::Backfill { name, .. }) => self.lines_since(seen, &was_backfilled(name)),
            Command::Cancel { job, .. } => vec![was_cancelled(job)],
            Command::Schedules(ScheduleChange::Set { name, .. } | ScheduleChange::Remove { name, .. }) => {
                vec![was_set(name), was_removed(name)]
            }
            other => Vec::from_iter(describe(other).map(|(_, what)| what)),
        };
        let mut since = self.audit.iter().rev().take_while(|entry| entry.position > seen);
        match change {
            change if !since.any(|entry| rivals.contains(&entry.what)) => self.execute(change),
            Command::Cancel { job, .. } if !(self.follows(Rules::Third) && self.is_running(&job)) => {
                self.job(&job).map(|it| Applied::Job(Box::new(it))).ok_or(Refusal::NoJob(job))
            }
            _ if self.follows(Rules::Third) => Err(Refusal::Overtaken),
            _ => Ok(Applied::Unchanged),
        }
    }

    fn lines_since(&self, seen: Position, start: &str) -> Vec<String> {
        let since = self.audit.iter().rev().take_while(|entry| entry.position > seen);
        since.filter(|entry| entry.what.starts_with(start)).map(|entry| entry.what.clone()).collect()
    }
}
