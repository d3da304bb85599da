//! The link between boxes: one encrypted datagram protocol for control and bulk.

mod config;
mod link;
pub mod sim;
mod types;

pub use config::{BoxConfig, ClusterKey, ConfigError, KeyRing, Medium, NetworkConfig, SegmentConfig};
pub use link::{EmulatorControl, Link, run_emulator};
pub use types::{
    Airtime, CallError, Class, Counters, Health, Incarnation, MESSAGE_BYTES_MAX, SPRAY_BYTES_MAX, SegmentTraffic,
    Service,
};
