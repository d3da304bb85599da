//! Who sends the XOR of which slices. The scheduler knows only who wants what, and who holds it.
//!
//! In a group of g members, each wants bytes that all the others hold. If member u sends x(u) bytes, a receiver k
//! hears the total less x(k). So the group costs `max(largest want, sum of wants / (g - 1))`, with no padding.

use std::ops::Range;

use crate::{CELL_MEMBERS_MAX, Mask, members_of};

/// A stream that `receiver` lacks and that every one of `holders` has. Streams are numbered by their place in the list.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub receiver: u8,
    pub holders: Mask,
    pub bytes: u32,
}

/// `bytes` of a stream from `offset`, XORed into a sender's transmission at `at`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slice {
    pub stream: u32,
    pub receiver: u8,
    pub offset: u32,
    pub bytes: u32,
    pub at: usize,
}

/// One group's stretch of a transmission.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub span: Range<usize>,
    pub receivers: Mask,
    pub slices: Range<usize>,
}

/// Every box that is given the same wants works out the same schedule, so packets need not describe their slices.
#[derive(Debug)]
pub struct Schedule {
    blocks_by_sender: Vec<Vec<Block>>,
    slices: Vec<Slice>,
}

impl Schedule {
    /// Wants without holders are left out.
    pub fn coded(wants: &[Want]) -> Self {
        Self::grouped(wants, |_| 0)
    }

    /// Every want travels alone.
    pub fn plain(wants: &[Want]) -> Self {
        Self::grouped(wants, |want| want.receiver)
    }

    fn grouped(wants: &[Want], kept_apart_by: impl Fn(&Want) -> u8) -> Self {
        let mut order: Vec<_> = (0..)
            .zip(wants)
            .filter(|(_, want)| want.bytes > 0 && want.holders != 0)
            .map(|(stream, want)| ((want.holders | 1 << want.receiver, kept_apart_by(want)), want.receiver, stream))
            .collect();
        order.sort_unstable();
        let mut schedule = Self { blocks_by_sender: vec![Vec::new(); CELL_MEMBERS_MAX], slices: Vec::new() };
        let mut streams = Vec::new();
        for group in order.chunk_by(|a, b| a.0 == b.0) {
            streams.clear();
            streams.extend(group.iter().map(|&(_, _, stream)| (stream, wants[stream as usize], 0)));
            schedule.add_group(group[0].0.0, &mut streams);
        }
        schedule
    }

    /// `streams` are ordered by receiver, each with the bytes of it that are scheduled so far.
    fn add_group(&mut self, group: Mask, streams: &mut [(u32, Want, u32)]) {
        let mut wanted = [0; CELL_MEMBERS_MAX];
        for (_, want, _) in &*streams {
            wanted[usize::from(want.receiver)] += want.bytes as usize;
        }
        for (sender, share) in shares(group, &wanted).filter(|&(_, share)| share > 0) {
            let (start, first_slice) = (self.transmission_bytes(sender), self.slices.len());
            let mut receivers = 0;
            for bundle in streams.chunk_by_mut(|a, b| a.1.receiver == b.1.receiver) {
                let mut at = start;
                for (stream, want, scheduled) in bundle.iter_mut().filter(|(_, want, _)| want.receiver != sender) {
                    let bytes = ((want.bytes - *scheduled) as usize).min(start + share - at) as u32;
                    if bytes > 0 {
                        self.slices.push(Slice {
                            stream: *stream,
                            receiver: want.receiver,
                            offset: *scheduled,
                            bytes,
                            at,
                        });
                        receivers |= 1 << want.receiver;
                        *scheduled += bytes;
                        at += bytes as usize;
                    }
                }
            }
            let block = Block { span: start..start + share, receivers, slices: first_slice..self.slices.len() };
            self.blocks_by_sender[usize::from(sender)].push(block);
        }
        debug_assert!(streams.iter().all(|(_, want, scheduled)| want.bytes == *scheduled));
    }

    pub fn transmission_bytes(&self, sender: u8) -> usize {
        self.blocks(sender).last().map_or(0, |block| block.span.end)
    }

    pub fn total_bytes(&self) -> usize {
        members_of(Mask::MAX).map(|sender| self.transmission_bytes(sender)).sum()
    }

    /// What the same streams would take without XOR.
    pub fn delivered_bytes(&self) -> usize {
        self.slices.iter().map(|slice| slice.bytes as usize).sum()
    }

    /// The members that have a use for this stretch of a transmission.
    pub fn audience(&self, sender: u8, span: Range<usize>) -> Mask {
        self.blocks_within(sender, span).fold(0, |audience, block| audience | block.receivers)
    }

    pub(crate) fn blocks(&self, sender: u8) -> &[Block] {
        self.blocks_by_sender.get(usize::from(sender)).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn blocks_within(&self, sender: u8, span: Range<usize>) -> impl Iterator<Item = &Block> {
        let blocks = self.blocks(sender);
        let first = blocks.partition_point(|block| block.span.end <= span.start);
        blocks[first..].iter().take_while(move |block| block.span.start < span.end)
    }

    pub(crate) fn slices(&self, block: &Block) -> &[Slice] {
        &self.slices[block.slices.clone()]
    }
}

/// How much each member sends: the least total that serves everyone, spread in proportion to what each may send.
fn shares(group: Mask, wanted: &[usize; CELL_MEMBERS_MAX]) -> impl Iterator<Item = (u8, usize)> {
    let wants = members_of(group).map(|member| wanted[usize::from(member)]);
    let total =
        wants.clone().sum::<usize>().div_ceil(group.count_ones() as usize - 1).max(wants.clone().max().unwrap_or(0));
    let (mut unsent, mut room_left) = (total, wants.map(|want| total - want).sum::<usize>());
    members_of(group).map(move |member| {
        let room = total - wanted[usize::from(member)];
        let share = (unsent * room).div_ceil(room_left.max(1));
        unsent -= share;
        room_left -= room;
        (member, share)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_group(bytes: [u32; 4]) -> Vec<Want> {
        (0..4)
            .map(|receiver| Want { receiver, holders: 0b1111 ^ 1 << receiver, bytes: bytes[receiver as usize] })
            .collect()
    }

    #[test]
    fn moderate_skew_is_free_and_more_costs_only_the_largest_want() {
        assert_eq!(Schedule::coded(&one_group([900, 900, 900, 900])).total_bytes(), 1200);
        assert_eq!(Schedule::coded(&one_group([1200, 600, 700, 1100])).total_bytes(), 1200);
        assert_eq!(Schedule::coded(&one_group([3000, 200, 200, 200])).total_bytes(), 3000);
        assert_eq!(Schedule::plain(&one_group([1200, 600, 700, 1100])).total_bytes(), 3600);
    }

    #[test]
    fn a_member_that_wants_nothing_serves_all_the_others_at_once() {
        let schedule = Schedule::coded(&one_group([500, 500, 500, 0]));
        assert_eq!((schedule.total_bytes(), schedule.transmission_bytes(3)), (500, 500));
    }
}
