//! Who sends the XOR of which slices. The scheduler knows only who wants what, and who holds it.
//!
//! In a group of g members, each wants bytes that all the others hold. If member u sends x(u) bytes, a receiver k
//! hears the total less x(k). So the group costs `max(largest want, sum of wants / (g - 1))`, with no padding. What the
//! largest want has beyond the rest is taken out first, and sent with the like from other groups (`overhang`).

use std::ops::Range;

use crate::{CELL_MEMBERS_MAX, Mask, members_of, overhang};

/// A stream that `receiver` lacks and that every one of `holders` has. Streams are numbered by their place in the list.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub receiver: u8,
    pub holders: Mask,
    pub bytes: u32,
}

/// A part of a want that is yet to be scheduled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece {
    stream: u32,
    offset: u32,
    pub bytes: u32,
    pub receiver: u8,
    pub holders: Mask,
}

impl Piece {
    pub fn split_off_front(&mut self, bytes_max: u32) -> Self {
        let front = Self { bytes: self.bytes.min(bytes_max), ..*self };
        (self.offset, self.bytes) = (self.offset + front.bytes, self.bytes - front.bytes);
        front
    }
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

/// A stretch of a transmission for one group, or for one set of overhangs.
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
        let (mut schedule, mut overhangs) = (Self::empty(), Vec::new());
        for pieces in by_group(wants).chunk_by_mut(|a, b| group_of(a) == group_of(b)) {
            if let Some((receiver, mut bytes)) = overhang::find(group_of(&pieces[0]), &wanted(pieces)) {
                for piece in pieces.iter_mut().filter(|piece| piece.receiver == receiver) {
                    let taken = piece.split_off_front(bytes.try_into().unwrap_or(u32::MAX));
                    bytes -= taken.bytes as usize;
                    overhangs.extend(Some(taken).filter(|taken| taken.bytes > 0));
                }
            }
            schedule.add_group(pieces);
        }
        overhang::combine(overhangs, |holders, pieces| {
            let idlest = members_of(holders).min_by_key(|&holder| schedule.transmission_bytes(holder));
            schedule.add_block(idlest.expect("some member holds them all"), pieces[0].bytes as usize, pieces);
        });
        schedule
    }

    /// Every want travels alone.
    pub fn plain(wants: &[Want]) -> Self {
        let mut schedule = Self::empty();
        let mut pieces = by_group(wants);
        let alike = pieces.chunk_by_mut(|a, b| (a.holders, a.receiver) == (b.holders, b.receiver));
        alike.for_each(|pieces| schedule.add_group(pieces));
        schedule
    }

    fn empty() -> Self {
        Self { blocks_by_sender: vec![Vec::new(); CELL_MEMBERS_MAX], slices: Vec::new() }
    }

    /// `pieces` are ordered by receiver, and are used up.
    fn add_group(&mut self, pieces: &mut [Piece]) {
        let mut sent = Vec::with_capacity(pieces.len());
        for (sender, share) in shares(group_of(&pieces[0]), &wanted(pieces)).filter(|&(_, share)| share > 0) {
            sent.clear();
            for bundle in pieces.chunk_by_mut(|a, b| a.receiver == b.receiver).filter(|it| it[0].receiver != sender) {
                let mut room = share;
                for piece in bundle {
                    let front = piece.split_off_front(room.try_into().unwrap_or(u32::MAX));
                    room -= front.bytes as usize;
                    sent.extend(Some(front).filter(|front| front.bytes > 0));
                }
            }
            self.add_block(sender, share, &sent);
        }
        debug_assert!(pieces.iter().all(|piece| piece.bytes == 0));
    }

    /// Each receiver's `pieces` are neighbours, and go end to end.
    fn add_block(&mut self, sender: u8, bytes: usize, pieces: &[Piece]) {
        let (start, first_slice) = (self.transmission_bytes(sender), self.slices.len());
        let (mut receivers, mut at) = (0, start);
        for &Piece { stream, offset, bytes, receiver, .. } in pieces {
            if receivers & 1 << receiver == 0 {
                (receivers, at) = (receivers | 1 << receiver, start);
            }
            self.slices.push(Slice { stream, receiver, offset, bytes, at });
            at += bytes as usize;
        }
        let block = Block { span: start..start + bytes, receivers, slices: first_slice..self.slices.len() };
        self.blocks_by_sender[usize::from(sender)].push(block);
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

fn group_of(piece: &Piece) -> Mask {
    piece.holders | 1 << piece.receiver
}

fn by_group(wants: &[Want]) -> Vec<Piece> {
    let piece = |(stream, &Want { receiver, holders, bytes })| Piece { stream, offset: 0, bytes, receiver, holders };
    let mut pieces: Vec<_> = (0..).zip(wants).map(piece).filter(|it| it.bytes > 0 && it.holders != 0).collect();
    pieces.sort_unstable_by_key(|piece| (group_of(piece), piece.receiver, piece.stream));
    pieces
}

fn wanted(pieces: &[Piece]) -> [usize; CELL_MEMBERS_MAX] {
    let mut wanted = [0; CELL_MEMBERS_MAX];
    pieces.iter().for_each(|piece| wanted[usize::from(piece.receiver)] += piece.bytes as usize);
    wanted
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

    #[test]
    fn the_long_ends_of_two_groups_share_a_packet_if_each_receiver_holds_the_other() {
        // The second group has member 4 in place of 3.
        let moved = |want: Want| Want {
            receiver: want.receiver + want.receiver / 3,
            holders: want.holders & 7 | (want.holders & 8) << 1,
            ..want
        };
        let total = |second| {
            let wants = one_group([1300, 200, 200, 200]).into_iter().chain(one_group(second).into_iter().map(moved));
            Schedule::coded(&Vec::from_iter(wants)).total_bytes()
        };
        assert_eq!(total([200, 1300, 200, 200]), 300 + 300 + 1000);
        assert_eq!(total([200, 200, 200, 1300]), 1300 + 1300);
    }
}
