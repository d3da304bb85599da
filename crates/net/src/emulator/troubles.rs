//! Tells what the rig has done to frames from what the segment has: bundles that the machines' own network lost or held
//! up, and stalls of the emulator, beside the frames that a full queue dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BufMut};
use xorcast_model::SegmentId;

use super::record::Record;
use crate::SegmentTraffic;
use crate::protocol::Time;

/// As long as a segment's queue.
const LATE: Duration = Duration::from_millis(50);
/// A record's head, a number and a time.
pub const STAMP_BYTES: usize = super::record::HEAD_BYTES + 8;

struct Source {
    next: u32,
    /// Our clock less theirs in milliseconds, for the quickest bundle so far.
    offset: i64,
}

#[derive(Default, Debug, PartialEq)]
struct Counts {
    bundles: u64,
    /// Less those that were only overtaken.
    lost: i64,
    late: u64,
    delay_max: Duration,
    stall_max: Duration,
}

#[derive(Default)]
pub struct Troubles {
    stamped: BTreeMap<SegmentId, u32>,
    sources: BTreeMap<SegmentId, Source>,
    counts: Counts,
    reported: SegmentTraffic,
}

impl Troubles {
    /// Ends a bundle with a record that is for no box.
    pub fn stamp(&mut self, now: Time, [from, to]: [SegmentId; 2], bundle: &mut Vec<u8>) {
        let (number, mut stamp) = (self.stamped.entry(to).or_default(), Vec::new());
        stamp.put_u32(*number);
        stamp.put_u32(now.as_millis() as u32);
        *number = number.wrapping_add(1);
        Record { to: None, segment: from, datagram: stamp.into() }.write(bundle);
    }

    pub fn note_stamp(&mut self, now: Time, Record { segment, datagram: mut stamp, .. }: Record) {
        let (Ok(number), Ok(sent_at)) = (stamp.try_get_u32(), stamp.try_get_u32()) else { return };
        let offset = now.as_millis() as i64 - i64::from(sent_at);
        if number == 0 {
            self.sources.remove(&segment);
        }
        let source = self.sources.entry(segment).or_insert(Source { next: number, offset });
        let skipped = number.wrapping_sub(source.next) as i32;
        source.next = if skipped < 0 { source.next } else { number.wrapping_add(1) };
        source.offset = source.offset.min(offset);
        let (delay, counts) = (Duration::from_millis((offset - source.offset) as u64), &mut self.counts);
        counts.bundles += 1;
        counts.lost += i64::from(skipped.max(-1));
        counts.late += u64::from(delay > LATE);
        counts.delay_max = counts.delay_max.max(delay);
    }

    pub fn note_stall(&mut self, stall: Duration) {
        self.counts.stall_max = self.counts.stall_max.max(stall);
    }

    /// Of the time since the last report, if anything went wrong in it.
    pub fn report(&mut self, traffic: SegmentTraffic) {
        let Counts { bundles, lost, late, delay_max, stall_max } = std::mem::take(&mut self.counts);
        let before = std::mem::replace(&mut self.reported, traffic);
        let queue_drops = traffic.queue_drops - before.queue_drops;
        if queue_drops > 0 || lost > 0 || late > 0 || stall_max > LATE {
            tracing::info!(
                frames = traffic.frames - before.frames,
                bytes = traffic.bytes - before.bytes,
                control_bytes = traffic.by_class.control - before.by_class.control,
                queue_drops,
                bundles,
                bundles_lost = lost,
                bundles_late = late,
                bundle_delay_max_ms = delay_max.as_millis(),
                own_stall_max_ms = stall_max.as_millis(),
                "frames were dropped or held up"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::record::take_all;
    use super::*;

    #[test]
    fn a_lost_and_a_late_bundle_are_counted_whatever_the_clocks_say() {
        let (mut sender, mut receiver, ms) = (Troubles::default(), Troubles::default(), Duration::from_millis);
        for (sent_at, arrives_at) in [(9_000, Some(1)), (9_010, None), (9_020, Some(21)), (9_030, Some(331))] {
            let mut bundle = Vec::new();
            sender.stamp(ms(sent_at), [SegmentId(0), SegmentId(1)], &mut bundle);
            assert_eq!(bundle.len(), STAMP_BYTES);
            arrives_at.inspect(|&at| take_all(&mut bundle[..].into()).for_each(|it| receiver.note_stamp(ms(at), it)));
        }
        assert_eq!(receiver.counts, Counts { bundles: 3, lost: 1, late: 1, delay_max: ms(300), stall_max: ms(0) });
    }
}
