//! One message on its way out, to one box or, by multicast, to several.
//!
//! A fragment is lost when its receiver wants it but has seen a later frame. No timer ever resends data: it only
//! sends a poll, which is such a later frame. A slow or silent receiver therefore costs next to no airtime.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use xorcast_model::NodeId;

use super::courier::Courier;
use super::frame::{
    FRAGMENT_BYTES, FRAGMENT_OVERHEAD_BYTES, FULL_FRAME_BYTES, Fragment, Frame, MessageId, Status, fragments_in,
};
use super::header::Audience;
use super::parity::{BLOCK_FRAGMENTS, Places, SPARE_PARITY, block_range, parity_count, xor};
use super::stall::Losses;
use crate::Class;

/// In place of a frame counter, for a fragment that waits to be sent.
const QUEUED: u64 = u64::MAX;
/// Fewer may be most of a short message by chance.
const HEAVY_LOSS_FRAGMENTS_MIN: usize = 16;

/// Kept in two parts, so that the body is never copied.
#[derive(Clone, Default)]
pub struct Message {
    pub head: Bytes,
    pub body: Bytes,
}

impl Message {
    pub fn len(&self) -> usize {
        self.head.len() + self.body.len()
    }

    fn parity(&self, block: usize, number: usize) -> [u8; FRAGMENT_BYTES] {
        let (places, mut sum) = (Places::of_parity(number), [0; FRAGMENT_BYTES]);
        for index in
            block_range(block, fragments_in(self.len())).filter(|index| places.contains(index % BLOCK_FRAGMENTS))
        {
            let [head, body] = self.fragment(index);
            xor(&mut sum, head);
            xor(&mut sum[head.len()..], body);
        }
        sum
    }

    fn fragment(&self, index: usize) -> [&[u8]; 2] {
        let (start, end) = (index * FRAGMENT_BYTES, ((index + 1) * FRAGMENT_BYTES).min(self.len()));
        let split = self.head.len();
        [&self.head[start.min(split)..end.min(split)], &self.body[start.max(split) - split..end.max(split) - split]]
    }
}

#[derive(Clone, Copy)]
pub enum Target {
    One(NodeId),
    Many(Audience),
}

#[derive(Clone, Copy)]
enum Repair {
    Resend(usize),
    Parity { block: usize, number: usize },
}

pub struct Outgoing {
    pub id: MessageId,
    pub class: Class,
    pub len: usize,
    message: Message,
    /// The counter of the frame that last carried each fragment so far.
    stamps: Vec<u64>,
    last_stamp: u64,
    limit: usize,
    repairs: VecDeque<Repair>,
    /// The same for the parity fragments of each block.
    parity_stamps: BTreeMap<usize, Vec<u64>>,
}

fn was_overtaken(stamp: u64, seen: u32) -> bool {
    stamp != QUEUED && seen.wrapping_sub(stamp as u32) as i32 >= 0
}

impl Outgoing {
    pub fn new(id: MessageId, class: Class, message: Message, limit: usize) -> Self {
        let len = message.len();
        let limit = limit.min(fragments_in(len));
        Self {
            id,
            class,
            len,
            message,
            stamps: Vec::new(),
            last_stamp: 0,
            limit,
            repairs: VecDeque::new(),
            parity_stamps: BTreeMap::new(),
        }
    }

    /// The same message, for a receiver that multicast has not served.
    pub fn fork(&self) -> Self {
        // The repairs that wait stay behind, so their fragments must count as sent.
        let stamps = self.stamps.iter().map(|&stamp| if stamp == QUEUED { self.last_stamp } else { stamp }).collect();
        Self { stamps, ..Self::new(self.id, self.class, self.message.clone(), self.limit) }
    }

    /// Frees the message, which everyone has.
    pub fn release(&mut self) {
        *self = Self { len: self.len, ..Self::new(self.id, self.class, Message::default(), 0) };
    }

    pub fn message(&self) -> &Message {
        &self.message
    }

    pub fn has_started(&self) -> bool {
        !self.stamps.is_empty()
    }

    pub fn awaits_credit(&self) -> bool {
        self.has_started() && self.limit < fragments_in(self.len)
    }

    pub fn is_all_sent(&self) -> bool {
        self.stamps.len() == fragments_in(self.len)
    }

    /// This receiver's, if it has any, and all have been sent that may be. Repairs that wait may be another's.
    pub fn losses(&self, status: &Status) -> Option<Losses> {
        let is_settled = self.stamps.len() >= self.limit && was_overtaken(self.last_stamp, status.seen);
        let mut lost = status.wanted.iter().take_while(|&index| is_settled && usize::from(index) < self.stamps.len());
        let (first, count) = (lost.next()?, 1 + lost.count());
        Some(Losses { first, count, is_total: count + 1 >= self.stamps.len() })
    }

    /// It tells one round of repair from the next.
    pub fn last_stamp(&self) -> u64 {
        self.last_stamp
    }

    pub fn repairs_waiting(&self) -> usize {
        self.repairs.len()
    }

    /// The airtime of all that could be sent now.
    pub fn backlog_bytes(&self) -> usize {
        let new = self.stamps.len()..self.limit;
        let payload = (new.end * FRAGMENT_BYTES).min(self.len).saturating_sub(new.start * FRAGMENT_BYTES);
        let repair_bytes = FULL_FRAME_BYTES.min(self.len + FRAGMENT_OVERHEAD_BYTES);
        payload + new.len() * FRAGMENT_OVERHEAD_BYTES + self.repairs.len() * repair_bytes
    }

    /// Sends one frame, if there is any to send.
    pub fn send_next(&mut self, target: Target, courier: &mut Courier) -> bool {
        let (message, len, class) = (self.id, self.len as u32, self.class);
        let mut send = |kind: fn(Fragment) -> Frame, index: usize, payload: [&[u8]; 2]| {
            let frame = kind(Fragment { message, len, index: index as u16 });
            self.last_stamp = match target {
                Target::One(node) => courier.send_with(node, class, &frame, payload),
                Target::Many(audience) => courier.multicast(audience, class, &frame, payload),
            };
            self.last_stamp
        };
        let next = self.stamps.len();
        match self.repairs.pop_front() {
            Some(Repair::Resend(index)) => {
                self.stamps[index] = send(Frame::Resent, index, self.message.fragment(index));
            }
            Some(Repair::Parity { block, number }) => {
                let stamp =
                    send(Frame::Parity, block * BLOCK_FRAGMENTS + number, [&self.message.parity(block, number), &[]]);
                self.parity_stamps.entry(block).and_modify(|stamps| stamps[number] = stamp);
            }
            None if next < self.limit => self.stamps.push(send(Frame::Data, next, self.message.fragment(next))),
            None => return false,
        }
        true
    }

    pub fn resend(&mut self, index: usize) {
        if let Some(stamp) = self.stamps.get_mut(index).filter(|stamp| **stamp != QUEUED) {
            *stamp = QUEUED;
            self.repairs.push_back(Repair::Resend(index));
        }
    }

    /// Takes the status of the only receiver.
    pub fn repair_by_resending(&mut self, status: &Status) {
        self.limit = self.limit.max(status.limit.into()).min(fragments_in(self.message.len()));
        self.resend_lost(status, 0..self.stamps.len());
    }

    fn resend_lost(&mut self, status: &Status, among: Range<usize>) {
        for index in status
            .wanted
            .iter()
            .map(usize::from)
            .skip_while(|&index| index < among.start)
            .take_while(|&index| index < among.end)
        {
            if was_overtaken(self.stamps[index], status.seen) {
                self.resend(index);
            }
        }
    }

    /// Takes the status of one receiver of many. Where there is too little parity, it resends for all to hear.
    /// Returns whether most of some block was lost, though some of the message has arrived.
    pub fn repair_by_parity(&mut self, status: &Status) -> bool {
        let (fragments, mut is_loss_heavy) = (fragments_in(self.len), false);
        let mut needs = BTreeMap::<usize, usize>::new();
        status.wanted.iter().for_each(|index| *needs.entry(usize::from(index) / BLOCK_FRAGMENTS).or_default() += 1);
        for (block, need) in needs {
            let range = block_range(block, fragments);
            if range.is_empty() || !self.stamps.get(range.end - 1).is_some_and(|&last| was_overtaken(last, status.seen))
            {
                break;
            }
            is_loss_heavy |= need > HEAVY_LOSS_FRAGMENTS_MIN.max(range.len() / 2);
            let sent = self.parity_stamps.get(&block).map_or(&[][..], Vec::as_slice);
            let under_way = sent.iter().filter(|&&stamp| !was_overtaken(stamp, status.seen)).count();
            // Parity is lost at the same rate as data was.
            let extra = (need + SPARE_PARITY + need * need / range.len()).saturating_sub(under_way);
            let left = parity_count(range.len()) - sent.len();
            if need > (under_way + left).min(range.len() / 2) {
                // Such a receiver is slow, and must not keep the others waiting for what they have yet to be sent.
                if self.stamps.len() == fragments {
                    self.resend_lost(status, range);
                }
            } else if extra > 0 {
                self.queue_parity(block, extra.min(left));
            }
        }
        is_loss_heavy && status.wanted.iter().count() < self.stamps.len()
    }

    fn queue_parity(&mut self, block: usize, count: usize) {
        let stamps = self.parity_stamps.entry(block).or_default();
        for _ in 0..count {
            self.repairs.push_back(Repair::Parity { block, number: stamps.len() });
            stamps.push(QUEUED);
        }
    }
}
