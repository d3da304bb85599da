//! The reads of [`State`] that any box may make through the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tokio::time::Instant;
use xorcast_model::{Digest, NodeId, ObjectId, Window, cbor};

use crate::*;

/// Gives each read a variant on the wire, its answer on the leader, and a method of [`Catalog`].
macro_rules! reads {
    ($($n:tt fn $name:ident($($at:tt $argument:ident: $type:ty),*) -> $answer:ty = |$state:ident| $body:expr;)*) => {
        #[expect(non_camel_case_types)]
        #[derive(Clone, Encode, Decode)]
        #[cbor(flat)]
        pub enum Read {
            $(#[n($n)] $name { $(#[n($at)] $argument: $type),* }),*
        }

        impl Read {
            pub fn answer(self, state: &WithFiles<'_>) -> Bytes {
                match self {
                    $(Self::$name { $($argument),* } => {
                        let $state = state;
                        cbor::encode_compressed::<$answer>(&$body)
                    })*
                }
            }
        }

        impl Catalog {$(
            /// Reflects all that was committed before the call.
            pub async fn $name(&self, $($argument: $type,)* deadline: Instant) -> Result<$answer> {
                self.read(Read::$name { $($argument),* }, deadline).await
            }
        )*}
    };
}

// The numbers are those on the wire.
reads! {
    0 fn position() -> Position = |state| state.position();
    1 fn table(0 name: String) -> Option<Table> = |state| state.input().table(&name);
    200 fn position_and_table(0 name: String) -> (Position, Option<Table>) =
        |state| (state.position(), state.input().table(&name).or_else(|| state.input().table(&name.to_lowercase())));
    2 fn tables() -> Vec<Table> = |state| state.input().tables();
    3 fn feeds(0 table: String, 1 before: Window) -> Vec<Feed> = |state| state.feeds(&table, before);
    4 fn lookup_versions(0 table: String) -> BTreeMap<Position, LookupVersion> =
        |state| state.input().lookup_versions(&table);
    5 fn windows(0 table: String, 1 before: Option<Window>, 2 limit: usize) -> Vec<WindowSummary> =
        |state| state.windows(&table, before, limit);
    6 fn windows_needed(0 table: String, 1 range: Range<Window>, 2 open: Window) -> Result<WindowsNeeded, Refusal> =
        |state| state.input().windows_needed(&table, range, open).map_err(Refusal::from);
    7 fn file(0 table: String, 1 window: Window, 2 source: Source, 3 name: String) -> Option<File> =
        |state| state.input().file(&table, window, &source, &name);
    8 fn files(0 table: String, 1 window: Window, 2 after: Option<(NodeId, String)>, 3 limit: usize) -> Vec<File> =
        |state| state.input().files(&table, window, after, limit);
    9 fn known_feeders(0 table: String) -> Vec<NodeId> = |state| state.input().known_feeders(&table);
    10 fn is_named(0 table: String, 1 source: Source, 2 sha256: Digest) -> bool =
        |state| state.input().is_named(&table, &source, sha256);
    100 fn first_reading(0 table: String, 1 source: Source, 2 digests: [Digest; 2], 3 pushed_as: Option<(Window, String)>)
        -> Option<FirstReading> = |state| state.input().first_reading(&table, &source, digests, pushed_as);
    101 fn definition_at(0 table: String, 1 position: Position) -> Option<String> =
        |state| state.input().definition_at(&table, position).map(str::to_owned);
    102 fn withdrawal(0 table: String, 1 whom: Whom, 2 window: Window, 3 file: String) -> Result<Option<Withdrawal>, Refusal> =
        |state| state.input().withdrawal(&table, &whom, window, file).map_err(Refusal::from);
    103 fn dismissal(0 table: String, 1 window: Window, 2 choice: Choice) -> Result<Vec<(MeantFile, Hindrance)>, Refusal> =
        |state| state.input().dismissal(&table, window, &choice).map_err(Refusal::from);
    104 fn gaps_of_loads(0 table: String) -> Vec<Range<Window>> = |state| state.input().gaps_of_loads(&table);
    11 fn job(0 id: String) -> Option<Job> = |state| state.job(&id);
    12 fn jobs(0 filter: JobFilter, 1 before: Option<Position>, 2 limit: usize) -> Vec<Job> =
        |state| state.job_outlines(&filter, before, limit);
    13 fn pinned_input(0 job: String) -> Result<PinnedInput, Refusal> = |state| state.pinned_input(&job);
    14 fn baselines(0 job: String) -> Baselines = |state| state.baselines(&job);
    15 fn schedules() -> BTreeMap<String, Schedule> = |state| state.schedules();
    16 fn ranked_schedules() -> Vec<RankedSchedule> = |state| state.ranked_schedules();
    17 fn scheduled_queries(0 table: String) -> Vec<ScheduledQuery> = |state| state.scheduled_queries(&table);
    170 fn result_makers(0 table: String) -> Vec<Job> = |state| state.result_makers(&table);
    18 fn results(0 schedule: String, 1 through: Option<Window>, 2 only_final: bool, 3 limit: usize) -> Vec<Job> =
        |state| state.results(&schedule, through, only_final, limit);
    19 fn changes(0 schedule: String, 1 after: Cursor, 2 limit: usize) -> Result<Option<Changes>, Refusal> =
        |state| state.changes(&schedule, after, limit);
    20 fn backfill_plan(0 schedule: String, 1 from: Window, 2 to: Window, 3 accepts_fewer_rows: Option<bool>) -> Option<BackfillPlan> =
        |state| state.plan_backfill(&schedule, from..to, accepts_fewer_rows == Some(true));
    21 fn stuck_windows() -> BTreeMap<String, Window> = |state| state.stuck_windows();
    22 fn setting(0 name: String) -> Option<Setting> = |state| state.setting(&name);
    23 fn audit(0 before: Option<Position>, 1 limit: usize) -> Vec<AuditEntry> = |state| state.audit(before, limit);
    24 fn unlisted(0 ids: Vec<ObjectId>) -> Vec<ObjectId> = |state| state.unlisted(&ids);
    61 fn glance(0 submission: Box<Submission>) -> Result<Option<Glance>, Refusal> = |state| state.glance(*submission);
    210 fn glance_to_sift(0 submission: Box<Submission>, 1 sifted: BTreeSet<String>, 2 known_pages: BTreeSet<Digest>)
        -> Result<Option<Glance>, Refusal> = |state| state.glance_to_sift(*submission, &sifted, &known_pages);
    65 fn pin_digest(0 submission: Box<Submission>) -> Result<xorcast_model::Digest, Refusal> =
        |state| state.pin_digest(&submission);
    62 fn yardsticks(0 table: String, 1 results: Vec<(Edition, bool)>) -> Option<Yardsticks> =
        |state| state.yardsticks(&table, &results);
    66 fn had_rows_at_pin(0 job: String, 1 windows: BTreeSet<Window>) -> bool = |state| state.had_rows_at_pin(&job, &windows);
    67 fn definitions_read(0 job: String) -> Option<BTreeMap<String, String>> = |state| state.definitions_read(&job);
    68 fn has_loads_of_version_1(0 table: String) -> bool = |state| state.input().has_loads_of_version_1(&table);
    190 fn old_packed_files(0 table: String) -> input::OldPackedFiles = |state| state.input().old_packed_files(&table);
    107 fn earlier_definitions(0 table: String, 1 limit: usize) -> Vec<String> =
        |state| state.input().earlier_definitions(&table).take(limit).cloned().collect();
    69 fn first_known(0 table: String, 1 source: Source, 2 files: Vec<Digest>) -> Option<usize> =
        |state| files.into_iter().position(|it| state.input().first_reading(&table, &source, [it; 2], None).is_some());
    63 fn definitions() -> (Vec<Table>, Vec<RankedSchedule>) = |state| (state.input().tables(), state.ranked_schedules());
    60 fn job_ids(0 table: String, 1 results: BTreeSet<(Window, u32)>) -> Vec<String> =
        |state| state.job_ids(&table, &results);
    25 fn any_feeds(0 table: String, 1 sources: Vec<Source>) -> bool =
        |state| sources.iter().any(|source| state.input().is_feeding(&table, source));
    130 fn room_for_wide_writes(0 table: String) -> u64 = |state| state.input().room_for_wide_writes(&table);
    26 fn troubles() -> Vec<Trouble> = |state| state.troubles();
    40 fn stream(0 table: String, 1 source: Source) -> Option<input::Stream> = |state| state.input().stream(&table, &source);
    110 fn streams_held_by(0 node: NodeId) -> Vec<(String, Source)> = |state| state.input().streams_held_by(node);
    90 fn manifests_in(0 table: String, 1 window: Window) -> Vec<Manifest> = |state| state.input().manifests_in(&table, window);
    91 fn manifests_listing(0 ids: Vec<ObjectId>) -> Vec<Option<Position>> =
        |state| ids.into_iter().map(|id| state.input().manifest_listing(id)).collect();
    93 fn ids_unknown_until() -> Option<Window> = |state| state.ids_unknown_until();
    94 fn unconfirmed_tables() -> BTreeMap<String, Unconfirmed> = |state| state.unconfirmed_tables();
    96 fn earlier_results(0 table: String) -> Vec<EarlierResults> = |state| state.earlier_results(&table);
    95 fn holds_spools(0 table: String) -> bool = |state| state.holds_spools(&table);
    92 fn listing_manifests(0 among: Vec<Position>) -> Option<Vec<Position>> = |state| {
        let is_listing = |&id: &Position| state.input().manifest(id).is_some_and(|it| it.objects > 0);
        state.input().manifests().next().map(|_| among.into_iter().filter(is_listing).collect())
    };
}

impl Read {
    /// Whether its answer has no pages, and may be megabytes.
    pub fn may_be_long(&self) -> bool {
        matches!(self, Self::pinned_input { .. })
    }

    /// Whether it may compare every result, which can take seconds. No job's step may queue behind that.
    pub fn is_a_survey(&self) -> bool {
        matches!(self, Self::troubles {} | Self::stuck_windows {} | Self::backfill_plan { .. } | Self::jobs { .. })
    }

    /// Whether its cost does not grow with files, windows or jobs. No other is answered on the log's thread.
    pub fn is_one_lookup(&self) -> bool {
        matches!(
            self,
            Self::position {}
                | Self::table { .. }
                | Self::position_and_table { .. }
                | Self::tables {}
                | Self::definitions {}
                | Self::setting { .. }
                | Self::ids_unknown_until {}
                | Self::holds_spools { .. }
                | Self::file { .. }
                | Self::is_named { .. }
                | Self::first_reading { .. }
                | Self::stream { .. }
                | Self::any_feeds { .. }
        )
    }
}
