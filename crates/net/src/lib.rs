//! The link between boxes: one encrypted datagram protocol for control and bulk.
//!
//! [`Link`] is the interface. Below it, `protocol` has no sockets or clocks, and `pump` joins it to a driver: real
//! UDP, an emulated segment, or the in-memory network of [`sim`].

mod absences;
mod channel;
mod cohort;
mod config;
mod doze;
mod driver;
mod emulator;
mod hedges;
mod inbox;
mod kin;
mod lateness;
mod link;
mod naps;
mod overdue;
mod own_stalls;
mod own_thread;
mod protocol;
mod pump;
mod relay;
pub mod sim;
mod stalls;
mod stragglers;
mod survey;
mod types;
mod urgency;
mod watched;

pub use absences::ABSENCE_MIN;
pub use cohort::{Cohort, Tolerance};
pub use config::{BoxConfig, ClusterKey, ConfigError, KeyRing, Medium, NetworkConfig, SegmentConfig};
pub use emulator::{EmulatorControl, run_emulator};
pub use kin::Kind;
pub use lateness::Lateness;
pub use link::Link;
pub use overdue::{Overdue, Trials, Waits};
pub use stragglers::Watches;
pub use types::{
    Airtime, CallError, Class, Counters, Health, Incarnation, MESSAGE_BYTES_MAX, NarrowPath, SPRAY_BYTES_MAX,
    SegmentTraffic, Service,
};
pub use urgency::Urgency;
#[doc(hidden)]
pub use {emulator::fuzz as fuzz_emulator, protocol::fuzz as fuzz_protocol};
