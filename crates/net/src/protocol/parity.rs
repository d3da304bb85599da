//! Reed-Solomon parity over blocks of fragments. One parity frame mends a different loss at each receiver.

use std::ops::Range;

use super::frame::FRAGMENT_BYTES;

pub const BLOCK_FRAGMENTS: usize = 256;

/// The fragments of a block, in a message of `fragments`.
pub fn block_range(block: usize, fragments: usize) -> Range<usize> {
    (block * BLOCK_FRAGMENTS).min(fragments)..((block + 1) * BLOCK_FRAGMENTS).min(fragments)
}

/// How many parity fragments a block of this size has. For a tiny one, resending is cheaper than decoding.
pub fn parity_count(block_fragments: usize) -> usize {
    if block_fragments <= 2 { 0 } else { (block_fragments / 2).max(4) }
}

/// `block` is whole fragments, padded with zeros.
pub fn encode(block: &[u8]) -> Vec<Vec<u8>> {
    let count = block.len() / FRAGMENT_BYTES;
    reed_solomon_simd::encode(count, parity_count(count), block.chunks(FRAGMENT_BYTES))
        .expect("the counts and sizes are within the codec's limits")
}

/// Fills in the fragments of `block` that are not in `have`. There must be as many distinct parity fragments.
pub fn restore(block: &mut [u8], have: &[bool], parity: &[(usize, Vec<u8>)]) {
    let present = block.chunks(FRAGMENT_BYTES).enumerate().filter(|&(index, _)| have[index]);
    let parity = parity.iter().map(|(index, bytes)| (*index, bytes));
    let restored = reed_solomon_simd::decode(have.len(), parity_count(have.len()), present, parity)
        .expect("enough fragments of the right size were gathered");
    for (index, bytes) in restored {
        block[index * FRAGMENT_BYTES..][..FRAGMENT_BYTES].copy_from_slice(&bytes);
    }
}
