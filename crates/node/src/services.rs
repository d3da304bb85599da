//! The numbers of the calls that boxes make to each other above jobs. They go on the wire, so none may be reused.

use xorcast_net::Service;

pub const PHASE: Service = Service(64);
pub const TIME: Service = Service(65);
// 66, 75 and 76 are the spool's. 67 and 68 are the soundings of 0.7.0, and 77 is the upgrade's.
pub const SLOTS: Service = Service(80);
pub const REDUNDANCY: Service = Service(81);
pub const RESULT: Service = Service(82);
pub const CHANGES: Service = Service(87);
pub const STORE_RESULTS: Service = Service(83);
pub const WRITE_VOLUME: Service = Service(140);
pub const RUN_BATCH: Service = Service(141);
pub const FREE_BYTES: Service = Service(90);
// 100 to 107, 109 and 171 are those of live results, and 110 to 119 those of jobs.
pub const HELD_JOB: Service = Service(108);
pub const STAGED: Service = Service(121);
// 120 and 122 to 124 are those of streams, and 125 carries rosters.
pub const ADMIT_QUERY: Service = Service(150);
pub const WARNINGS: Service = Service(158);
pub const WARNING_ERRANDS: Service = Service(159);
pub const STEWARD: Service = Service(160);
pub const WRITE_OFF: Service = Service(161);
pub const KEPT_WARNINGS: Service = Service(165);
pub const SIFT: Service = Service(175);
pub const UNREAD_COLUMNS: Service = Service(188);
// 162 is that of restored notes, and 163, 164 and 170 are the vault's.
