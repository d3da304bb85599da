//! Other designs of flow control and repair, for comparison. `XORCAST_RIVAL` chooses one.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq)]
pub enum Rival {
    None,
    /// Each box has an equal, fixed part of the share.
    Fixed,
    /// Each box steers its own rate by queueing delay.
    Delay,
    /// One box keeps the calendar, and grants slots on request.
    Arbiter,
    /// The calendar, with multicast losses resent in place of parity.
    Resend,
}

pub static RIVAL: LazyLock<Rival> = LazyLock::new(|| match std::env::var("XORCAST_RIVAL").as_deref() {
    Ok("fixed") => Rival::Fixed,
    Ok("delay") => Rival::Delay,
    Ok("arbiter") => Rival::Arbiter,
    Ok("resend") => Rival::Resend,
    _ => Rival::None,
});

/// In a claim's `asked`, marks the arbiter's answer.
pub const GRANT: u8 = u8::MAX;
