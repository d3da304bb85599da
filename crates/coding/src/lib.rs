//! Placement designs and XOR schedules, with no I/O and no clock.

mod layout;

pub use layout::{CELL_MEMBERS_MAX, Layout, Mask, members_of};
