//! When a box lets multicast pile up in its socket.
//!
//! To wake costs far more than to open a frame, and on a busy segment there is a frame or a claim every millisecond. So
//! while those flow, a box wakes only for frames that [may not wait](crate::protocol::Header::may_wait), for its own
//! timers and calls, and otherwise once in a span. Whenever it wakes, it first reads all. See journal/dozing.md.

use std::time::Duration;

use crate::protocol::Time;

/// Well within the time that a sender waits for news of the calendar.
const SPAN_MAX: Duration = Duration::from_millis(20);
/// By so much the senders can be ahead of the share.
const BURST: Duration = Duration::from_millis(20);
/// Fewer in a span are cheaper to wake for.
const FRAMES_MIN: usize = 4;

#[derive(Default)]
pub struct Doze {
    counted_from: Time,
    frames: usize,
    was_busy: bool,
}

impl Doze {
    /// Takes how many frames that could have waited have just been read, and the airtime that their socket has room for.
    /// Returns when to look again, or nothing if every frame is to wake us.
    pub fn until(&mut self, now: Time, frames: usize, room: Duration) -> Option<Time> {
        let span = room.saturating_sub(BURST).min(SPAN_MAX);
        self.frames += frames;
        self.was_busy |= self.frames >= FRAMES_MIN && now < self.counted_from + span;
        if now >= self.counted_from + span {
            let spans = (now - self.counted_from).div_duration_f32(span);
            // Half as many keep it up, since to begin and to end cost a system call each.
            let frames_min = if self.was_busy { FRAMES_MIN / 2 } else { FRAMES_MIN };
            let was_busy = self.frames as f32 >= spans * frames_min as f32;
            *self = Self { counted_from: now, frames: 0, was_busy };
        }
        self.was_busy.then_some(now + span)
    }
}
