//! Which members of a cell hold each batch. Everything comes from arithmetic on the batch's number.

use xorcast_model::{Cell, Design};

/// A set of a cell's members: bit `i` stands for member `i`.
pub type Mask = u32;

pub const CELL_MEMBERS_MAX: usize = Mask::BITS as usize;
/// Beyond this, streams are too short to be worth their digests.
const BATCHES_MAX: u64 = 200_000;
/// More are used only on request.
const PRACTICAL_BATCHES_MAX: u32 = 5000;

pub fn members_of(mut mask: Mask) -> impl Iterator<Item = u8> + Clone {
    std::iter::from_fn(move || {
        let member = (mask != 0).then(|| mask.trailing_zeros() as u8)?;
        mask &= mask - 1;
        Some(member)
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    design: Design,
    members: u32,
    batches: u32,
    /// Coprime with `batches`, so that consecutive slots visit every batch once, far apart.
    stride: u32,
}

impl Layout {
    /// `None` if the design does not fit this many members, or needs too many batches.
    pub fn new(design: Design, members: usize) -> Option<Self> {
        let members = u32::try_from(members).ok().filter(|&members| members <= Mask::BITS)?;
        let batches = match design {
            Design::Subsets { r } if (1..=members).contains(&r.into()) => binomial(members, r.into()),
            Design::Resolvable { r } if r >= 2 && members / u32::from(r) >= 2 => {
                u64::from(members / u32::from(r)).pow(u32::from(r) - 1)
            }
            _ => return None,
        };
        let batches = (batches <= BATCHES_MAX).then_some(batches as u32)?;
        let golden_section = (u64::from(batches) * 618 / 1000) as u32;
        let stride = (golden_section..).find(|&stride| gcd(stride, batches) == 1)?;
        Some(Self { design, members, batches, stride })
    }

    pub fn of(cell: &Cell) -> Option<Self> {
        Self::new(cell.design, cell.members.len())
    }

    /// The design for a cell, with `r` cut to its size. Without an `r`, the one to start with, before anything
    /// has been measured: it gains most with few batches.
    pub fn choose(members: usize, r: Option<u8>) -> Design {
        const AUTO_R_MAX: u8 = 5;
        /// All subsets gain more, as long as every batch still gets a fair sample of the keys.
        const AUTO_BATCHES_MAX: u32 = 700;
        let fits = |design, batches_max| Self::new(design, members).filter(|layout| layout.batches <= batches_max);
        let largest_r = r.unwrap_or(AUTO_R_MAX.min(members.div_ceil(2) as u8)).clamp(1, members.max(1) as u8);
        let candidates = (1..=largest_r).rev().flat_map(|r| [Design::Subsets { r }, Design::Resolvable { r }]);
        let chosen = match r {
            Some(_) => candidates.filter_map(|design| fits(design, PRACTICAL_BATCHES_MAX)).next(),
            None => candidates
                .filter_map(|design| fits(design, AUTO_BATCHES_MAX))
                .filter(Self::is_practical)
                .max_by_key(|layout| (layout.gain(), std::cmp::Reverse(layout.r()))),
        };
        chosen.map_or(Design::Subsets { r: 1 }, |layout| layout.design)
    }

    /// Whether it has few batches, and leaves few members idle.
    pub(crate) fn is_practical(&self) -> bool {
        self.batches <= PRACTICAL_BATCHES_MAX && self.holding().count_ones() * 8 >= self.members * 7
    }

    pub fn design(&self) -> Design {
        self.design
    }

    pub fn r(&self) -> u8 {
        let (Design::Subsets { r } | Design::Resolvable { r }) = self.design;
        r
    }

    /// Receivers served by each XOR, in a full group.
    pub fn gain(&self) -> u8 {
        match self.design {
            Design::Subsets { r } => r,
            Design::Resolvable { r } => r - 1,
        }
    }

    pub fn batches(&self) -> u32 {
        self.batches
    }

    /// The members that hold any batch. A resolvable design leaves out the remainder of `members / r`.
    pub fn holding(&self) -> Mask {
        match self.design {
            Design::Subsets { .. } => low_bits(self.members),
            Design::Resolvable { r } => low_bits(self.class_size() * u32::from(r)),
        }
    }

    pub fn batch_of_slot(&self, slot: u32) -> u32 {
        (u64::from(slot) * u64::from(self.stride) % u64::from(self.batches)) as u32
    }

    pub fn holders(&self, batch: u32) -> Mask {
        assert!(batch < self.batches);
        match self.design {
            Design::Subsets { r } => {
                // The combinatorial number system, largest member first.
                let (mut rank, mut left, mut mask) = (u64::from(batch), u32::from(r), 0);
                for member in (0..self.members).rev() {
                    if left > 0 && binomial(member, left) <= rank {
                        rank -= binomial(member, left);
                        left -= 1;
                        mask |= 1 << member;
                    }
                }
                mask
            }
            Design::Resolvable { r } => {
                let (q, last_class) = (self.class_size(), u32::from(r) - 1);
                let (mut digits, mut sum, mut mask) = (batch, 0, 0);
                for class in 0..last_class {
                    mask |= 1 << (class * q + digits % q);
                    sum += digits % q;
                    digits /= q;
                }
                mask | 1 << (last_class * q + (q - sum % q) % q)
            }
        }
    }

    /// The group in which `receiver` gets a batch with these `holders`: itself, and holders that each want
    /// something that all the others in the group hold.
    pub fn group(&self, holders: Mask, receiver: u8) -> Mask {
        let own_class = match self.design {
            Design::Resolvable { .. } if self.holding() & 1 << receiver != 0 => {
                let q = self.class_size();
                low_bits(q) << (u32::from(receiver) / q * q)
            }
            _ => 0,
        };
        holders & !own_class | 1 << receiver
    }

    /// One of `holders`, chosen so that few members are chosen for all batches between them. `turn` varies which.
    pub fn first_in_cover(&self, holders: Mask, turn: u32) -> Option<u8> {
        let first = match self.design {
            Design::Subsets { .. } => turn % self.members,
            Design::Resolvable { r } => turn % u32::from(r) * self.class_size(),
        };
        members_of(holders & !low_bits(first)).chain(members_of(holders)).next()
    }

    fn class_size(&self) -> u32 {
        self.members / u32::from(self.r())
    }
}

fn low_bits(count: u32) -> Mask {
    ((1u64 << count) - 1) as Mask
}

/// From Pascal's triangle, as finding a chunk's holders takes dozens.
fn binomial(n: u32, k: u32) -> u64 {
    static TRIANGLE: [[u32; CELL_MEMBERS_MAX + 1]; CELL_MEMBERS_MAX + 1] = {
        let (mut triangle, mut n) = ([[0; CELL_MEMBERS_MAX + 1]; CELL_MEMBERS_MAX + 1], 0);
        while n <= CELL_MEMBERS_MAX {
            let mut k = 0;
            while k <= n {
                triangle[n][k] = if k == 0 { 1 } else { triangle[n - 1][k - 1] + triangle[n - 1][k] };
                k += 1;
            }
            n += 1;
        }
        triangle
    };
    TRIANGLE[n as usize][k as usize].into()
}

fn gcd(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn layouts() -> impl Iterator<Item = Layout> {
        let designs = (1..=5).flat_map(|r| [Design::Subsets { r }, Design::Resolvable { r }]);
        designs.flat_map(|design| [1, 2, 7, 12, 25, 32].into_iter().filter_map(move |n| Layout::new(design, n)))
    }

    #[test]
    fn consecutive_slots_give_every_batch_its_own_r_holders() {
        for layout in layouts() {
            let holders: BTreeSet<_> =
                (0..layout.batches()).map(|slot| layout.holders(layout.batch_of_slot(slot + 77))).collect();
            assert_eq!(holders.len(), layout.batches() as usize, "{layout:?}");
            assert!(
                holders.iter().all(|mask| mask.count_ones() == u32::from(layout.r()) && mask & !layout.holding() == 0)
            );
        }
    }

    #[test]
    fn every_member_of_a_group_wants_one_batch_that_the_others_hold() {
        for layout in layouts().filter(|layout| layout.batches() < 3000) {
            let mut receivers = BTreeMap::<Mask, Vec<u8>>::new();
            for holders in (0..layout.batches()).map(|batch| layout.holders(batch)) {
                for receiver in members_of(layout.holding() & !holders) {
                    let group = layout.group(holders, receiver);
                    assert_eq!(group & !holders, 1 << receiver);
                    receivers.entry(group).or_default().push(receiver);
                }
            }
            for (group, mut receivers) in receivers {
                receivers.sort();
                assert_eq!(receivers, members_of(group).collect::<Vec<_>>(), "{layout:?}");
                assert_eq!(receivers.len(), usize::from(layout.gain()) + 1);
            }
        }
    }

    #[test]
    fn the_chosen_design_always_fits() {
        assert_eq!(Layout::choose(25, None), Design::Resolvable { r: 5 });
        assert_eq!(Layout::choose(25, Some(3)), Design::Subsets { r: 3 });
        assert_eq!(Layout::choose(2, Some(3)), Design::Subsets { r: 2 });
        for members in 1..=CELL_MEMBERS_MAX {
            for r in (1..40).map(Some).chain([None]) {
                assert!(Layout::new(Layout::choose(members, r), members).is_some());
            }
        }
    }
}
