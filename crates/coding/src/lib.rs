//! Placement designs and XOR schedules, with no I/O and no clock.

mod cost;
mod layout;
mod overhang;
mod schedule;
mod xor;

pub use cost::{Cost, Workload};
pub use layout::{CELL_MEMBERS_MAX, Layout, Mask, members_of};
pub use schedule::{Schedule, Want};
pub use xor::{Decoder, Gap, SideInformation, encode};
