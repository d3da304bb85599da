//! How a cell agrees on the lengths of a wave's streams.
//!
//! With many batches, the lengths from every holder would take a twentieth of the wave's airtime. So a batch's first holder
//! gives them, and the others only a digest. If that does not add up, everyone is asked for all.

use std::collections::BTreeMap;

use xorcast_coding::{CELL_MEMBERS_MAX, Mask, members_of};
use xxhash_rust::xxh3::xxh3_64;

use crate::batches::Batches;
use crate::protocol::*;

pub fn mask_of<T>(answers: &BTreeMap<u8, T>) -> Mask {
    answers.keys().fold(0, |mask, member| mask | 1 << member)
}

fn is_first_holder(batches: &Batches, order: &WaveOrder, batch: u32, member: u8) -> bool {
    members_of(batches.holders(batch) & order.usable[usize::from(order.cell)]).next() == Some(member)
}

fn digest(lengths: impl Iterator<Item = u32>) -> u64 {
    xxh3_64(&Vec::from_iter(lengths.flat_map(u32::to_le_bytes)))
}

/// `lengths` are those of all the streams that `member` holds.
pub fn offer(batches: &Batches, order: &WaveOrder, member: u8, lengths: &[u32]) -> Offer {
    let streams = batches.held_streams(&order.tasks, member).zip(lengths);
    let first_held = streams.filter(|&((_, batch), _)| is_first_holder(batches, order, batch, member));
    Offer { first_held: first_held.map(|(_, &length)| length).collect(), digest: digest(lengths.iter().copied()) }
}

/// `None` if a member that was to give lengths is missing, or holders differ.
pub fn assemble(batches: &Batches, order: &WaveOrder, offers: &BTreeMap<u8, Offer>) -> Option<Lengths> {
    let mut streams = vec![0; order.tasks.len() * batches.len()];
    for (&member, offer) in offers {
        let held = batches.held_streams(&order.tasks, member);
        let first_held = held.filter(|&(_, batch)| is_first_holder(batches, order, batch, member));
        for ((task, batch), &length) in first_held.zip(&offer.first_held) {
            streams[batches.stream_number(task, batch)] = length;
        }
    }
    let is_agreed = offers.iter().all(|(&member, offer)| {
        let held = batches.held_streams(&order.tasks, member);
        offer.digest == digest(held.map(|(task, batch)| streams[batches.stream_number(task, batch)]))
    });
    is_agreed.then(|| Lengths { ready: mask_of(offers), streams })
}

/// Puts all of each member's lengths together. A member whose lengths differ from its fellow holders' has other map
/// output, say from another release, and would spoil their packets: it is left out.
pub fn agree(batches: &Batches, tasks: &[TaskOrder], mut answers: BTreeMap<u8, Vec<u32>>) -> Lengths {
    loop {
        let mut first_word: Vec<Option<(u8, u32)>> = vec![None; tasks.len() * batches.len()];
        let mut disputes = [0; CELL_MEMBERS_MAX];
        for (&member, lengths) in &answers {
            for ((task, batch), &length) in batches.held_streams(tasks, member).zip(lengths) {
                let &mut (other, its_length) =
                    first_word[batches.stream_number(task, batch)].get_or_insert((member, length));
                if its_length != length {
                    disputes[usize::from(member)] += 1;
                    disputes[usize::from(other)] += 1;
                }
            }
        }
        match (0..).zip(disputes).filter(|&(_, count)| count > 0).max_by_key(|&(_, count)| count) {
            Some((odd_one, _)) => drop(answers.remove(&odd_one)),
            None => {
                let streams = first_word.iter().map(|word| word.map_or(0, |(_, length)| length)).collect();
                return Lengths { ready: mask_of(&answers), streams };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cell, Design, Digest, NodeId, Shuffle};

    use super::*;
    use crate::batches::{CellOutline, Dealing};

    #[test]
    fn offers_give_each_length_once_and_add_up_only_if_nothing_is_missing_or_disputed() {
        let cell = Cell { members: (0..6).map(NodeId).collect(), design: Design::Subsets { r: 3 } };
        let batches = Batches::of(&CellOutline {
            is_shunned: false,
            cell,
            dealing: Dealing::Sliced,
            kept: vec![0b111111],
            input_bytes: 0,
        });
        let order = WaveOrder {
            stage: StageRef::new(Digest::of(b""), NodeId(0)),
            id: WaveId { attempt: 0, number: 0 },
            cell: 0,
            shuffle: Shuffle::Coded,
            usable: vec![0b111110],
            maps_once: false,
            is_first: false,
            tasks: (1..6).map(|member| TaskOrder { member, ranges: vec![], bytes: 0, is_scheduled: true }).collect(),
        };
        let all = |member| {
            let held = batches.held_streams(&order.tasks, member);
            Vec::from_iter(held.map(|(task, batch)| batches.stream_number(task, batch) as u32 + 1))
        };
        let offers = |members| members_of(members).map(|it| (it, offer(&batches, &order, it, &all(it)))).collect();
        let agreed = |members| agree(&batches, &order.tasks, members_of(members).map(|it| (it, all(it))).collect());

        let mut whole: BTreeMap<u8, Offer> = offers(0b111110);
        let given: usize = whole.values().map(|offer| offer.first_held.len()).sum();
        assert_eq!(given, agreed(0b111110).streams.iter().filter(|&&length| length > 0).count());
        for members in [0b111110, 0b011110] {
            let lengths = assemble(&batches, &order, &offers(members)).unwrap();
            assert_eq!((lengths.ready, lengths.streams), (members, agreed(members).streams));
        }
        assert!(assemble(&batches, &order, &offers(0b111100)).is_none());
        let mut odd = all(5);
        odd[0] += 1;
        whole.insert(5, offer(&batches, &order, 5, &odd));
        assert!(assemble(&batches, &order, &whole).is_none());
    }
}
