//! While no work is due, the leader *rests*: its heartbeats are ten times as rare, and say so. Voters then go by the
//! link's word that it is down. Any entry wakes it.

use tokio::sync::watch;

/// In usual heartbeats.
pub const SLOW_BEAT: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Wakefulness {
    #[default]
    Awake,
    /// Its heartbeats announce the rest, and still come as often.
    Drowsy,
    Resting,
}

#[derive(Clone, Default)]
pub struct Rest {
    /// By the application, for this term.
    pub is_allowed: watch::Sender<bool>,
    pub state: watch::Sender<Wakefulness>,
}

impl Rest {
    pub fn is_awake(&self) -> bool {
        *self.state.borrow() == Wakefulness::Awake
    }
}
