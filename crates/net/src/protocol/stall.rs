//! Tells when a transfer gets nowhere, although its receiver is alive.

use std::time::Duration;

use super::clock::Time;

/// After this many rounds of multicast repair that bring it nothing, a receiver is served by unicast. That multiplies
/// the airtime, so mere loss, however heavy, must not look like this.
const MULTICAST_ROUNDS_MAX: u32 = 2;
/// When this many frames in a row have been sent in vain, they may be too long for their path.
const WASTED_FRAMES_MAX: usize = 8;
/// A transfer is given up when it has got nowhere for so many tries, and for so long.
const TRIES_MAX: u32 = 32;
const STALL_TIME_MAX: Duration = Duration::from_secs(10);

/// What a receiver has lost of the fragments that were sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Losses {
    pub first: u16,
    pub count: usize,
    /// All but the last, which may be short.
    pub is_total: bool,
}

impl Losses {
    pub const ONLY_FRAGMENT: Self = Self { first: 0, count: 1, is_total: true };
}

#[derive(Default)]
struct Tries {
    count: u32,
    since: Option<Time>,
}

impl Tries {
    fn add(&mut self, now: Time) {
        self.count += 1;
        self.since.get_or_insert(now);
    }

    fn are_spent(&self, now: Time) -> bool {
        self.count >= TRIES_MAX && self.since.is_some_and(|since| now >= since + STALL_TIME_MAX)
    }
}

#[derive(Default)]
pub struct Stall {
    losses: Option<Losses>,
    /// That after which we heard of them.
    round: Option<u64>,
    /// The rounds of repair that have left the losses as they were.
    rounds: Tries,
    wasted_frames: usize,
    unanswered_polls: Tries,
}

impl Stall {
    pub fn note_poll(&mut self, now: Time) {
        self.unanswered_polls.add(now);
    }

    pub fn note_answer(&mut self) {
        self.unanswered_polls = Tries::default();
    }

    /// Takes what the receiver lacks after the message, or a round of repair.
    pub fn note_losses(&mut self, losses: Losses, round: u64, now: Time) {
        // A slow receiver answers several polls at once.
        if self.round.replace(round) == Some(round) {
            return;
        }
        if self.losses == Some(losses) {
            self.rounds.add(now);
            self.wasted_frames += losses.count;
        } else {
            let wasted_frames = if losses.is_total { losses.count } else { 0 };
            *self = Self { losses: Some(losses), round: Some(round), wasted_frames, ..Self::default() };
        }
    }

    pub fn multicast_fails(&self) -> bool {
        self.rounds.count >= MULTICAST_ROUNDS_MAX
    }

    /// Says so once for each run of wasted frames.
    pub fn take_path_is_suspect(&mut self) -> bool {
        let is_suspect = self.wasted_frames >= WASTED_FRAMES_MAX;
        if is_suspect {
            self.wasted_frames = 0;
        }
        is_suspect
    }

    pub fn is_hopeless(&self, now: Time) -> bool {
        self.rounds.are_spent(now) || self.unanswered_polls.are_spent(now)
    }
}
