//! Parity over blocks of fragments. One parity frame mends a different loss at each receiver.
//!
//! Each is the XOR of a pseudo-random half of its block. A receiver needs one or two more of them than it has lost,
//! where Reed-Solomon would need none more, but decoding takes microseconds and no tables.

use std::ops::Range;

use super::frame::FRAGMENT_BYTES;

pub const BLOCK_FRAGMENTS: usize = 256;
/// Sent beyond a receiver's need, since some parity tells it nothing new.
pub const SPARE_PARITY: usize = 2;
/// In a smaller block, receivers lose too few fragments between them to make up for the spare ones.
const BLOCK_FRAGMENTS_MIN: usize = 24;

/// The fragments of a block, in a message of `fragments`.
pub fn block_range(block: usize, fragments: usize) -> Range<usize> {
    (block * BLOCK_FRAGMENTS).min(fragments)..((block + 1) * BLOCK_FRAGMENTS).min(fragments)
}

/// How many parity fragments a block of this size has.
pub fn parity_count(block_fragments: usize) -> usize {
    if block_fragments < BLOCK_FRAGMENTS_MIN { 0 } else { block_fragments }
}

pub fn xor(into: &mut [u8], from: &[u8]) {
    into.iter_mut().zip(from).for_each(|(into, from)| *into ^= from);
}

/// A set of places in a block.
#[derive(Clone, Copy, Default)]
pub struct Places([u64; BLOCK_FRAGMENTS / 64]);

impl Places {
    /// What a parity fragment covers. This is part of the wire format: SplitMix64, after a first that covers all.
    pub fn of_parity(number: usize) -> Self {
        Self(std::array::from_fn(|word| {
            let mut bits = ((number * 4 + word) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            if number == 0 { u64::MAX } else { bits ^ bits >> 31 }
        }))
    }

    pub fn only(place: usize) -> Self {
        let mut places = Self::default();
        places.flip(place);
        places
    }

    pub fn contains(&self, place: usize) -> bool {
        self.0[place / 64] >> (place % 64) & 1 == 1
    }

    fn flip(&mut self, place: usize) {
        self.0[place / 64] ^= 1 << (place % 64);
    }
}

/// The XOR of the lost fragments at `places`, among which `pivot` is in no other equation.
struct Equation {
    pivot: usize,
    places: Places,
    bytes: Vec<u8>,
}

impl Equation {
    fn subtract(&mut self, other: &Self) {
        if self.places.contains(other.pivot) {
            self.places.0.iter_mut().zip(other.places.0).for_each(|(own, other)| *own ^= other);
            xor(&mut self.bytes, &other.bytes);
        }
    }
}

/// Solves for a block's lost fragments by Gauss-Jordan elimination, a step for each arrival.
#[derive(Default)]
pub struct Solver(Vec<Equation>);

impl Solver {
    /// Takes the XOR of the fragments at `places`. Once the losses are known, it fills them in and returns true.
    /// `block` and `have` must not change in between.
    pub fn add(&mut self, places: Places, payload: &[u8], block: &mut [u8], have: &mut [bool]) -> bool {
        let mut equation = Equation { pivot: 0, places: Places::default(), bytes: payload.to_vec() };
        equation.bytes.resize(FRAGMENT_BYTES, 0);
        for (place, fragment) in block.chunks(FRAGMENT_BYTES).enumerate().filter(|&(place, _)| places.contains(place)) {
            if have[place] { xor(&mut equation.bytes, fragment) } else { equation.places.flip(place) }
        }
        self.0.iter().for_each(|known| equation.subtract(known));
        let Some(pivot) = (0..have.len()).find(|&place| equation.places.contains(place)) else { return false };
        equation.pivot = pivot;
        self.0.iter_mut().for_each(|known| known.subtract(&equation));
        self.0.push(equation);
        if self.0.len() < have.iter().filter(|&&have| !have).count() {
            return false;
        }
        for Equation { pivot, bytes, .. } in &self.0 {
            block[pivot * FRAGMENT_BYTES..][..FRAGMENT_BYTES].copy_from_slice(bytes);
        }
        have.fill(true);
        true
    }

    /// Whether this lost fragment follows from the other lost ones.
    pub fn covers(&self, place: usize) -> bool {
        self.0.iter().any(|equation| equation.pivot == place)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    #[test]
    fn parity_and_resent_fragments_restore_a_block_with_few_to_spare() {
        let (mut random, mut spare) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..300 {
            let mut original = vec![0; random.random_range(BLOCK_FRAGMENTS_MIN..=BLOCK_FRAGMENTS) * FRAGMENT_BYTES];
            random.fill_bytes(&mut original);
            let fragments: Vec<_> = original.chunks(FRAGMENT_BYTES).collect();
            let mut have: Vec<_> = (0..fragments.len()).map(|place| place != 3 && random.random_ratio(9, 10)).collect();
            let kept =
                |(fragment, &have): (&&[u8], &bool)| if have { fragment.to_vec() } else { vec![0; FRAGMENT_BYTES] };
            let mut block: Vec<u8> = fragments.iter().zip(&have).flat_map(kept).collect();
            let (lost, mut solver) = (have.iter().filter(|&&have| !have).count(), Solver::default());
            let arrivals = [Places::only(3)].into_iter().chain((0..).map(Places::of_parity)).position(|places| {
                let mut sum = vec![0; FRAGMENT_BYTES];
                (0..fragments.len())
                    .filter(|&place| places.contains(place))
                    .for_each(|place| xor(&mut sum, fragments[place]));
                solver.add(places, &sum, &mut block, &mut have)
            });
            assert!(block == original);
            spare += arrivals.unwrap() + 1 - lost;
        }
        assert!(spare < 300 * SPARE_PARITY, "{spare}");
    }
}
