//! The book of jobs and results. Joined with the [input](xorcast_input), it is the [`State`] that the log replicates:
//! a pure function of the [`Command`]s applied to it.
//!
//! Each group of modules builds on those above it:
//!
//! | Modules | Job |
//! |---|---|
//! | `job`, `gaps`, `schedule`, `command` | Values |
//! | `packed`, `shelf`, `series`, `volumes`, `objects`, `requests`, `effort` | Where jobs, each schedule's windows, outputs and revision numbers are kept |
//! | `ranges`, `chains`, `forecasts`, `findings`, `staleness`, `conflicts`, `result_tables`, `bundles`, `pins`, `glance` | What a job reads, and whether that is still so |
//! | `results`, `baselines`, `shares`, `yardsticks`, `reruns`, `backfills`, `troubles` | Which job is a window's result, and whether it can have another |
//! | `changes`, `telling` | Follow a change of input to the results that it reaches, and tell of those in the feed |
//! | `jobs`, `batches`, `queries`, `schedules`, `backdating`, `intake`, `lost_changes`, `lost_input`, `unconfirmed`, `recovery`, `restoring`, `state` | The commands |
//! | `transplant` | Fits a backup's state to a new grid |

mod alert;
mod applier;
mod awaited_results;
mod backdating;
mod backfills;
mod baselines;
mod batches;
mod bundles;
mod chains;
mod changes;
mod command;
mod conflicts;
mod effort;
mod findings;
mod forecasts;
mod former_tables;
mod gaps;
mod glance;
mod import;
mod intake;
mod job;
mod jobs;
mod lost_changes;
mod lost_input;
mod normal;
mod objects;
mod packed;
mod pin_runs;
mod pins;
mod precedents;
mod queries;
mod ranges;
mod recovery;
mod requests;
mod reruns;
mod restoring;
mod result_tables;
mod results;
mod schedule;
mod schedules;
mod series;
mod shares;
mod shelf;
mod staleness;
mod state;
mod stored;
mod telling;
mod transplant;
mod troubles;
mod unconfirmed;
mod volumes;
mod with_files;
mod yardsticks;

pub use alert::{Alert, RECEIVERS, WARNINGS};
pub use applier::Applier;
pub use backdating::{Backdating, EarlierResults, WindowRun};
pub use backfills::BackfillPlan;
pub use baselines::{BASELINE_WINDOWS, Baselines};
pub use batches::{Batch, Finished};
pub use bundles::{Bundle, Bundled, Edition, Store};
pub use changes::{Change, Changes, Cursor};
pub use command::{Applied, Command, RecoveryChange, Refusal, ScheduleChange};
pub use effort::effort_of;
pub use forecasts::Forecasts;
pub use gaps::{GAP_WINDOWS_MAX, Gaps, ResultGaps, WindowShortfalls, describe_conflicts, describe_gap};
pub use glance::Glance;
pub use import::{Import, ImportedJob};
pub use job::*;
pub use lost_changes::LastChange;
pub use lost_input::OutdatedResults;
pub use normal::{Examination, Normal, NormalChange, PEAKS_MAX, Peak};
pub use objects::{Owner, WRITTEN_OFF_RESULTS};
pub use pins::PinnedInput;
pub use queries::{QUERY_ID_PREFIX, has_no_start, is_query_id};
pub use recovery::{Caution, Holding};
pub use reruns::ScheduledQuery;
pub use restoring::{Confirmation, RestoreStep};
pub use result_tables::{results_definition, schedule_behind};
pub use schedule::*;
pub use series::Standing;
pub use shares::{Baseline, COUNTED_BYTES_MAX, Evidence, Moves, Peers, Usual};
pub use state::{AuditEntry, Setting, State};
pub use troubles::{Trouble, TroubleKind};
pub use unconfirmed::Unconfirmed;
pub use volumes::Volume;
pub use with_files::WithFiles;
use xorcast_input::{PAGE_ITEMS_MAX, RANGE_WINDOWS_MAX, window_after};
pub use yardsticks::{Yardstick, Yardsticks};
