//! Building a transmission, and decoding its packets as they arrive.

use std::ops::Range;

use crate::schedule::Slice;
use crate::{Mask, Schedule, Want, members_of};

/// The streams that a box holds. If they differ from another holder's, decoding gives wrong bytes without noticing, so
/// every decoded stream must be checked against a digest.
pub trait SideInformation {
    fn stream(&self, stream: u32) -> &[u8];
}

/// All that `sender` transmits.
pub fn encode(schedule: &Schedule, sender: u8, side: &impl SideInformation) -> Vec<u8> {
    let mut transmission = vec![0; schedule.transmission_bytes(sender)];
    for slice in schedule.blocks(sender).iter().flat_map(|block| schedule.slices(block)) {
        xor_slice(&mut transmission, 0, slice, side);
    }
    transmission
}

/// XORs in the part of `slice` that overlaps `packet`, which lies at `packet_at` in the transmission.
fn xor_slice(packet: &mut [u8], packet_at: usize, slice: &Slice, side: &impl SideInformation) {
    if let Some((in_packet, in_stream)) = overlap(slice, packet_at..packet_at + packet.len()) {
        let held = side.stream(slice.stream).get(in_stream).unwrap_or_default();
        packet[in_packet].iter_mut().zip(held).for_each(|(byte, held)| *byte ^= held);
    }
}

/// Where a slice meets a stretch of the transmission: within that stretch, and within the slice's stream.
fn overlap(slice: &Slice, span: Range<usize>) -> Option<(Range<usize>, Range<usize>)> {
    let (start, end) = (slice.at.max(span.start), (slice.at + slice.bytes as usize).min(span.end));
    let in_stream = |position: usize| position - slice.at + slice.offset as usize;
    (start < end).then(|| (start - span.start..end - span.start, in_stream(start)..in_stream(end)))
}

/// Bytes of a wanted stream that no packet brought.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub stream: u32,
    pub span: Range<u32>,
}

/// One receiver's streams. Packets are decoded on arrival and never kept.
#[derive(Debug)]
pub struct Decoder {
    receiver: u8,
    packet_bytes: usize,
    heard_by_sender: Vec<Vec<bool>>,
    /// Where each stream lies in `decoded`. Other receivers' streams are empty.
    starts: Vec<usize>,
    decoded: Vec<u8>,
}

impl Decoder {
    pub fn new(schedule: &Schedule, wants: &[Want], receiver: u8, packet_bytes: usize) -> Self {
        let packets = |sender| vec![false; schedule.transmission_bytes(sender).div_ceil(packet_bytes)];
        let mut starts = vec![0];
        for want in wants {
            starts.push(starts[starts.len() - 1] + if want.receiver == receiver { want.bytes as usize } else { 0 });
        }
        let decoded = vec![0; starts[wants.len()]];
        Self { receiver, packet_bytes, heard_by_sender: members_of(Mask::MAX).map(packets).collect(), starts, decoded }
    }

    /// Takes packet number `index` of a sender's transmission. False if it is a repeat, or not in the schedule.
    pub fn accept(
        &mut self,
        schedule: &Schedule,
        side: &impl SideInformation,
        sender: u8,
        index: usize,
        packet: &mut [u8],
    ) -> bool {
        let is_awaited = self.heard_by_sender.get(usize::from(sender)).and_then(|it| it.get(index)) == Some(&false);
        let span = is_awaited.then(|| self.packet_span(schedule, sender, index));
        let Some(span) = span.filter(|span| span.len() == packet.len()) else { return false };
        self.heard_by_sender[usize::from(sender)][index] = true;
        for block in
            schedule.blocks_within(sender, span.clone()).filter(|block| block.receivers & 1 << self.receiver != 0)
        {
            let slices = schedule.slices(block);
            for other in slices.iter().filter(|slice| slice.receiver != self.receiver) {
                xor_slice(packet, span.start, other, side);
            }
            for own in slices.iter().filter(|slice| slice.receiver == self.receiver) {
                if let Some((in_packet, in_stream)) = overlap(own, span.clone()) {
                    self.decoded[self.starts[own.stream as usize]..][in_stream].copy_from_slice(&packet[in_packet]);
                }
            }
        }
        true
    }

    /// What is still missing of the scheduled streams, in order, with neighbouring gaps joined.
    pub fn gaps(&self, schedule: &Schedule) -> Vec<Gap> {
        let mut gaps = Vec::new();
        for (sender, heard) in (0..).zip(&self.heard_by_sender) {
            for index in (0..heard.len()).filter(|&index| !heard[index]) {
                let span = self.packet_span(schedule, sender, index);
                let slices = schedule.blocks_within(sender, span.clone()).flat_map(|block| schedule.slices(block));
                gaps.extend(slices.filter(|slice| slice.receiver == self.receiver).filter_map(|slice| {
                    let (_, lost) = overlap(slice, span.clone())?;
                    Some(Gap { stream: slice.stream, span: lost.start as u32..lost.end as u32 })
                }));
            }
        }
        gaps.sort_unstable_by_key(|gap| (gap.stream, gap.span.start));
        gaps.dedup_by(|next, gap| {
            let joins = gap.stream == next.stream && gap.span.end == next.span.start;
            if joins {
                gap.span.end = next.span.end;
            }
            joins
        });
        gaps
    }

    /// Fills a gap with bytes that came another way.
    pub fn fill(&mut self, gap: &Gap, bytes: &[u8]) {
        self.decoded[self.starts[gap.stream as usize]..][gap.span.start as usize..gap.span.end as usize]
            .copy_from_slice(bytes);
    }

    /// Unchecked, and zero where there are gaps.
    pub fn stream(&self, stream: u32) -> &[u8] {
        &self.decoded[self.starts[stream as usize]..self.starts[stream as usize + 1]]
    }

    fn packet_span(&self, schedule: &Schedule, sender: u8, index: usize) -> Range<usize> {
        index * self.packet_bytes..((index + 1) * self.packet_bytes).min(schedule.transmission_bytes(sender))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use xorcast_model::Design;

    use super::*;
    use crate::Layout;

    /// Refuses any stream that the box does not hold.
    struct Held<'a>(u8, &'a [Want], &'a [Vec<u8>]);

    impl SideInformation for Held<'_> {
        fn stream(&self, stream: u32) -> &[u8] {
            assert_ne!(self.1[stream as usize].holders & 1 << self.0, 0);
            &self.2[stream as usize]
        }
    }

    proptest! {
        #[test]
        fn packets_and_their_gaps_make_up_every_stream(
            seed: u64, members in 4..9usize, r in 1..5u8, resolvable: bool, coded: bool, dead in 0..64u32, loss in 0..3u8,
        ) {
            const PACKET_BYTES: usize = 37;
            let mut rng = StdRng::seed_from_u64(seed);
            let design = if resolvable { Design::Resolvable { r } } else { Design::Subsets { r } };
            let Some(layout) = Layout::new(design, members) else { return Ok(()) };
            let live = layout.holding() & !(dead & dead >> 1);
            let mut wants = Vec::new();
            for holders in (0..layout.batches()).map(|batch| layout.holders(batch)) {
                for receiver in members_of(live & !holders) {
                    let holders = layout.group(holders, receiver) & holders & live;
                    let bytes = if holders == 0 { 0 } else { rng.random_range(0..15u32).pow(2) };
                    wants.push(Want { receiver, holders, bytes });
                }
            }
            let streams: Vec<Vec<u8>> = wants.iter().map(|want| (0..want.bytes).map(|_| rng.random()).collect()).collect();
            let schedule = if coded { Schedule::coded(&wants) } else { Schedule::plain(&wants) };
            prop_assert_eq!(schedule.delivered_bytes(), streams.iter().map(Vec::len).sum::<usize>());

            for receiver in members_of(live) {
                let (side, mut decoder) = (Held(receiver, &wants, &streams), Decoder::new(&schedule, &wants, receiver, PACKET_BYTES));
                for sender in members_of(live) {
                    let transmission = encode(&schedule, sender, &Held(sender, &wants, &streams));
                    for (index, packet) in transmission.chunks(PACKET_BYTES).enumerate() {
                        let audience = schedule.audience(sender, index * PACKET_BYTES..(index + 1) * PACKET_BYTES);
                        if audience & 1 << receiver != 0 && rng.random_range(0..4) >= loss {
                            prop_assert!(decoder.accept(&schedule, &side, sender, index, &mut packet.to_vec()));
                            prop_assert!(!decoder.accept(&schedule, &side, sender, index, &mut packet.to_vec()));
                        }
                    }
                }
                let gaps = decoder.gaps(&schedule);
                prop_assert!(loss > 0 || gaps.is_empty());
                for gap in gaps {
                    decoder.fill(&gap, &streams[gap.stream as usize][gap.span.start as usize..gap.span.end as usize]);
                }
                for (stream, _) in (0..).zip(&wants).filter(|(_, want)| want.receiver == receiver) {
                    prop_assert_eq!(decoder.stream(stream), &streams[stream as usize][..]);
                }
            }
        }
    }
}
