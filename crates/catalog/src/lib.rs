//! The catalog of tables, files, jobs and commits: the [`State`] of `input` and `book`, kept by the replicated `log`.
//!
//! Every box runs a [`Catalog`]. The names of all three crates can be had from here.
//!
//! | Modules | Job |
//! |---|---|
//! | `machine`, `entry`, `application` | What the log asks of its application |
//! | `held_cautions`, `held_results`, `holders`, `outdated_results` | What boxes hold in case the log is lost |
//! | `hand_in`, `restoring`, `amnesia` | How that comes back after a forced recovery |
//! | `message`, `service`, `reads` | What boxes ask of each other |
//! | `catalog`, `asker`, `leadership`, `listed`, `manifests`, `interest`, `error` | The handles that the rest of a box uses |

mod amnesia;
mod application;
mod asker;
mod catalog;
mod entry;
mod error;
#[doc(hidden)]
pub mod fuzz;
mod hand_in;
mod held_cautions;
pub mod held_results;
mod holders;
mod interest;
mod leadership;
mod listed;
mod machine;
mod manifests;
mod message;
mod outdated_results;
mod reads;
mod restoring;
mod reviews;
mod service;

pub use amnesia::GridClock;
pub use asker::Asker;
pub use catalog::Catalog;
pub use error::{Error, Result};
pub use interest::Interest;
pub use leadership::Leadership;
pub use manifests::Manifests;
pub use xorcast_book::*;
// `input` has these names too, for its own part.
pub use xorcast_book::{Applied, Caution, Command, Owner, Refusal, SincePin};
pub use xorcast_input::{self as input, *};
pub use xorcast_log::{
    ClusterVersion, Config, LogIdentity, Obstacle, Release, Role, Status, Wish, check_data_folder,
    check_version_of_folder,
};
