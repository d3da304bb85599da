//! A cell's batches as a stage sees them, and who is asked for each.
//!
//! A box that was away when an object was placed does not hold its chunks. So a batch here is a batch of the design
//! together with the holders that its chunks really have. A design with few batches has each cut in
//! slices, so that all members share the count. Every box derives the same list from a cell's outline.

use serde::{Deserialize, Serialize};
use xorcast_coding::{Layout, Mask, Want, members_of};
use xorcast_model::{Cell, Design, NodeId, Object};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::protocol::{Lengths, SCHEDULED_TASK_BYTES_MAX, TaskOrder};

/// With fewer, the members' shares are too uneven: some have none, and the others seem to lag.
const BATCHES_PER_MEMBER_WANTED: u64 = 24;
/// Smaller slices would cost more in maps and streams than an even share saves.
const SLICE_BYTES_MIN: u64 = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellOutline {
    pub cell: Cell,
    pub dealing: Dealing,
    /// The distinct sets of members that kept the cell's objects.
    pub kept: Vec<Mask>,
    pub input_bytes: u64,
    /// See [`crate::JobSpec::shunned`].
    pub is_shunned: bool,
}

/// How a cell's chunks are dealt into batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dealing {
    /// By the design, whose batches are cut in slices if they are few and large.
    Sliced,
    /// By the design alone, so that a chunk stays in its batch as the input grows.
    Whole,
}

impl CellOutline {
    pub fn member(&self, node: NodeId) -> Option<u8> {
        self.cell.members.iter().position(|&member| member == node).map(|member| member as u8)
    }

    pub fn node(&self, member: u8) -> NodeId {
        self.cell.members[usize::from(member)]
    }

    pub fn nodes(&self, members: Mask) -> Vec<NodeId> {
        members_of(members).map(|member| self.node(member)).collect()
    }

    /// Nobody is chosen from a cell that is shunned.
    pub fn members_where(&self, is_chosen: impl Fn(NodeId) -> bool) -> Mask {
        let is_chosen = |node| !self.is_shunned && is_chosen(node);
        (0..).zip(&self.cell.members).filter(|&(_, &node)| is_chosen(node)).fold(0, |mask, (i, _)| mask | 1 << i)
    }
}

/// Every cell gets all outlines. They are nearly alike, so column by column they compress to a few bytes each.
pub mod in_columns {
    use itertools::{Itertools, izip};
    use serde::{Deserializer, Serializer};

    use super::*;

    /// Each member is given as its distance from the one before.
    type Columns = (Vec<Vec<u16>>, Vec<(Design, Dealing, bool)>, Vec<Vec<Mask>>, Vec<u64>);

    pub fn serialize<S: Serializer>(cells: &[CellOutline], serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let row = |it: &CellOutline| {
            let steps = it.cell.members.iter().map(|node| node.0.wrapping_sub(std::mem::replace(&mut last, node.0)));
            (steps.collect(), (it.cell.design, it.dealing, it.is_shunned), it.kept.clone(), it.input_bytes)
        };
        cells.iter().map(row).multiunzip::<Columns>().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<CellOutline>, D::Error> {
        let ((steps, kinds, kept, bytes), mut last) = (Columns::deserialize(deserializer)?, 0u16);
        let outline = |(steps, (design, dealing, is_shunned), kept, input_bytes): (Vec<u16>, _, _, _)| {
            let member = |step| {
                last = last.wrapping_add(step);
                NodeId(last)
            };
            let cell = Cell { members: steps.into_iter().map(member).collect(), design };
            CellOutline { cell, dealing, kept, input_bytes, is_shunned }
        };
        Ok(izip!(steps, kinds, kept, bytes).map(outline).collect())
    }
}

/// Who may be asked for a cell's batches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Servers {
    pub usable: Mask,
    /// Up, but not keeping pace.
    pub avoided: Mask,
    /// With a turn, few holders serve all batches, which makes for few and long flows. Without, all serve equally.
    pub turn: Option<u32>,
}

pub struct Batches {
    pub layout: Layout,
    /// Each batch of the design, with each set of holders that it has, once for each slice.
    list: Vec<(u32, Mask)>,
    /// Where each batch of the design starts in `list`.
    starts: Vec<u32>,
    slices: u32,
}

impl Batches {
    pub fn of(outline: &CellOutline) -> Self {
        let layout = Layout::of(&outline.cell).expect("objects are placed only in cells that their design fits");
        let wanted =
            (BATCHES_PER_MEMBER_WANTED * outline.cell.members.len() as u64).min(outline.input_bytes / SLICE_BYTES_MIN);
        let slices = if layout.r() == 1 || outline.dealing == Dealing::Whole {
            1
        } else {
            (wanted as u32 / layout.batches()).max(1)
        };
        let (mut list, mut starts) = (Vec::new(), Vec::new());
        for batch in 0..layout.batches() {
            let (start, holders) = (list.len(), layout.holders(batch));
            starts.push(start as u32);
            for kept in &outline.kept {
                if !list[start..].contains(&(batch, holders & kept)) {
                    list.extend((0..slices).map(|_| (batch, holders & kept)));
                }
            }
        }
        Self { layout, list, starts, slices }
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn all(&self) -> std::ops::Range<u32> {
        0..self.list.len() as u32
    }

    pub fn holders(&self, batch: u32) -> Mask {
        self.list[batch as usize].1
    }

    pub fn is_held_by(&self, batch: u32, member: u8) -> bool {
        self.holders(batch) & 1 << member != 0
    }

    /// The batch of each of an object's chunks, if these members hold their part of it.
    pub fn of_chunks<'a>(&'a self, object: &'a Object, kept: Mask) -> impl Iterator<Item = u32> + 'a {
        (0..object.chunks).map(move |chunk| {
            let of_design = self.layout.batch_of_slot(object.placement.first_slot.wrapping_add(chunk));
            let wanted = (of_design, self.layout.holders(of_design) & kept);
            let found =
                (self.starts[of_design as usize]..self.all().end).find(|&batch| self.list[batch as usize] == wanted);
            let slice = (object.id.0 as u32).wrapping_add(chunk / self.layout.batches()) % self.slices;
            found.expect("the outline lists every object's keepers") + slice
        })
    }

    /// The member to ask for a batch: a holder or, without one, a spare that will rebuild it.
    pub fn server(&self, batch: u32, Servers { usable, avoided, turn }: Servers) -> Option<u8> {
        let holders = self.holders(batch);
        // A holder that is avoided is still quicker than a rebuild, for the few batches that have no other.
        let last_resort = if holders.count_ones() > 1 { holders & avoided } else { 0 };
        let holders = if holders & usable != 0 { holders & usable } else { last_resort };
        match turn {
            Some(turn) if holders != 0 => self.layout.first_in_cover(holders, turn),
            _ => rendezvous(batch, members_of(if holders != 0 { holders } else { usable }), |&member| member.into()),
        }
    }

    /// The batches that `member` is asked for.
    pub fn share(&self, member: u8, servers: Servers) -> Vec<u32> {
        let may_serve = |&batch: &u32| self.is_held_by(batch, member) || self.holders(batch) & servers.usable == 0;
        self.all().filter(may_serve).filter(|&batch| self.server(batch, servers) == Some(member)).collect()
    }

    /// The streams of a wave that `member` holds and another wants, as (task, batch).
    pub fn held_streams<'a>(&'a self, tasks: &'a [TaskOrder], member: u8) -> impl Iterator<Item = (usize, u32)> + 'a {
        // Batch by batch, so that one batch's map output stays in the cache while it is cut.
        self.all().filter(move |&batch| self.is_held_by(batch, member)).flat_map(move |batch| {
            let wants =
                move |(_, order): &(usize, &TaskOrder)| order.is_scheduled && !self.is_held_by(batch, order.member);
            tasks.iter().enumerate().filter(wants).map(move |(task, _)| (task, batch))
        })
    }

    pub fn stream_number(&self, task: usize, batch: u32) -> usize {
        task * self.len() + batch as usize
    }

    /// One want for each stream number. It has no holders if the schedule will not bring it.
    pub fn wants(&self, tasks: &[TaskOrder], lengths: &Lengths) -> Vec<Want> {
        let streams = tasks.iter().flat_map(|task| self.all().map(move |batch| (task, self.holders(batch))));
        let want = |((task, holders), &bytes): ((&TaskOrder, Mask), &u32)| {
            // Room is set aside for a scheduled stream before any of it has come.
            let is_scheduled = task.is_scheduled && u64::from(bytes) <= SCHEDULED_TASK_BYTES_MAX;
            let is_wanted = is_scheduled && lengths.ready & !holders & 1 << task.member != 0;
            let holders = if is_wanted { self.layout.group(holders, task.member) & holders & lengths.ready } else { 0 };
            Want { receiver: task.member, holders, bytes: if holders == 0 { 0 } else { bytes } }
        };
        streams.zip(&lengths.streams).map(want).collect()
    }
}

/// Picks a candidate for a batch, such that boxes with slightly different candidates mostly pick the same one.
pub fn rendezvous<T>(batch: u32, candidates: impl Iterator<Item = T>, number: impl Fn(&T) -> u64) -> Option<T> {
    candidates.max_by_key(|candidate| xxh3_64_with_seed(&batch.to_le_bytes(), number(candidate)))
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Design, Digest, Keeper, ObjectId, Placement};

    use super::*;

    #[test]
    fn all_members_share_a_large_input_that_each_of_them_holds_whole() {
        let cell = Cell { members: (0..8).map(NodeId).collect(), design: Design::Subsets { r: 8 } };
        let outline = CellOutline {
            is_shunned: false,
            cell: cell.clone(),
            dealing: Dealing::Sliced,
            kept: vec![0xff, 0x7f],
            input_bytes: 1 << 30,
        };
        let keepers = (0..7).map(|shard| Keeper { node: NodeId(shard.into()), shard }).collect();
        let placement = Placement { cell, first_slot: 0, k: 1, shards: 7, keepers };
        let object =
            Object { id: ObjectId(5), digest: Digest::of(b""), chunks: 7000, bytes: 1 << 30, placement, excerpt: None };
        let (batches, mut chunks) = (Batches::of(&outline), [0; 7]);
        for batch in batches.of_chunks(&object, 0x7f) {
            assert_eq!(batches.holders(batch), 0x7f);
            chunks[usize::from(batches.server(batch, Servers { usable: 0xff, avoided: 0, turn: None }).unwrap())] += 1;
        }
        assert!(chunks.iter().all(|share| (500..1500).contains(share)), "{chunks:?}");
        assert_eq!(Batches::of(&CellOutline { input_bytes: 1 << 20, ..outline }).len(), 2);
    }
}
