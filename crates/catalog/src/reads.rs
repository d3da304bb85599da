//! The reads of [`State`] that any box may make through the leader.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xorcast_model::{NodeId, ObjectId, Window, wire};

use crate::*;

/// Gives each read a variant on the wire, its answer on the leader, and a method of [`Catalog`].
macro_rules! reads {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $answer:ty = |$state:ident| $body:expr;)*) => {
        #[expect(non_camel_case_types)]
        #[derive(Serialize, Deserialize)]
        pub enum Read {
            $($name { $($argument: $type),* }),*
        }

        impl Read {
            pub fn answer(self, state: &State) -> Bytes {
                match self {
                    $(Self::$name { $($argument),* } => {
                        let $state = state;
                        wire::encode_compressed::<$answer>(&$body)
                    })*
                }
            }
        }

        impl Catalog {$(
            #[doc = concat!("[`State::", stringify!($name), "`], reflecting all that was committed before the call.")]
            pub async fn $name(&self, $($argument: $type,)* deadline: Instant) -> Result<$answer> {
                self.read(Read::$name { $($argument),* }, deadline).await
            }
        )*}
    };
}

// The order is part of the wire format: add at the end.
reads! {
    fn table(name: String) -> Option<Table> = |state| state.table(&name);
    fn tables() -> Vec<Table> = |state| state.tables();
    fn feeds(table: String, before: Window) -> Vec<Feed> = |state| state.feeds(&table, before);
    fn lookup_versions(table: String) -> BTreeMap<Position, LookupVersion> = |state| state.lookup_versions(&table);
    fn windows(table: String, before: Option<Window>, limit: usize) -> Vec<WindowSummary> =
        |state| state.windows(&table, before, limit);
    fn file(table: String, window: Window, node: NodeId, name: String) -> Option<File> =
        |state| state.file(&table, window, node, &name);
    fn files(table: String, window: Window, after: Option<(NodeId, String)>, limit: usize) -> Vec<File> =
        |state| state.files(&table, window, after, limit);
    fn job(id: String) -> Option<Job> = |state| state.job(&id);
    fn jobs(filter: JobFilter, before: Option<Position>, limit: usize) -> Vec<Job> =
        |state| state.jobs(&filter, before, limit);
    fn pinned_input(job: String) -> Result<PinnedInput, Refusal> = |state| state.pinned_input(&job);
    fn schedules() -> BTreeMap<String, Schedule> = |state| state.schedules();
    fn setting(name: String) -> Option<Setting> = |state| state.setting(&name);
    fn audit(before: Option<Position>, limit: usize) -> Vec<AuditEntry> = |state| state.audit(before, limit);
    fn unlisted(ids: Vec<ObjectId>) -> Vec<ObjectId> = |state| state.unlisted(&ids);
    fn results(schedule: String, through: Option<Window>, only_final: bool, limit: usize) -> Vec<Job> =
        |state| state.results(&schedule, through, only_final, limit);
    fn ranked_schedules() -> Vec<RankedSchedule> = |state| state.ranked_schedules();
    fn backfill_plan(schedule: String, from: Window, to: Window) -> Option<BackfillPlan> =
        |state| state.backfill_plan(&schedule, from, to);
    fn position() -> Position = |state| state.position();
    fn windows_needed(table: String, range: std::ops::Range<Window>, open: Window, window_s: u32) -> Result<WindowsNeeded, Refusal> =
        |state| state.windows_needed(&table, range, open, window_s);
    fn known_feeders(table: String) -> Vec<NodeId> = |state| state.known_feeders(&table);
    fn is_named(table: String, node: NodeId, sha256: xorcast_model::Digest) -> bool = |state| state.is_named(&table, node, sha256);
    fn baselines(job: String) -> Baselines = |state| state.baselines(&job);
    fn scheduled_queries(table: String) -> Vec<crate::ScheduledQuery> = |state| state.scheduled_queries(&table);
    fn possible_copies(table: String, window: Window) -> Vec<PossibleCopy> = |state| state.possible_copies(&table, window);
    fn stuck_windows() -> BTreeMap<String, Window> = |state| state.stuck_windows();
}
