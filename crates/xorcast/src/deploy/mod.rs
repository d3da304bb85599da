//! A grid of real boxes: its credentials, how changes reach it while it runs, and `xorcast doctor`.
//!
//! ```text
//! operator's folder --signs--> roster --pushed to--> boxes <--fetched by-- boxes that were away
//!    (authority)                                    (member)
//! ```

mod authority;
pub mod commands;
mod connections;
pub mod doctor;
mod drain;
pub mod inventory;
mod member;
mod peers;
mod roster;
mod roster_file;
pub mod upgrade;

pub use self::authority::Authority;
pub use self::connections::{IDLE_MAX, serve_http};
pub use self::member::{BoxFile, Member, StartAgain};
pub use self::roster::Secret;
