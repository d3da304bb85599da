//! A Reed-Solomon code over GF(256) in which any one shard can be worked out by itself.
//!
//! A chunk is cut into `k` equal parts, which are shards `0..k`. Byte by byte, they are the values of a polynomial
//! at the points `0..k`, and shard `x` is its value at `x`. So encoding and decoding are both interpolation.

use fearless_simd::{Level, dispatch, prelude::*, u8x16, u8x64};

/// The field's polynomial, x^8 + x^4 + x^3 + x^2 + 1, less its first term.
const REDUCTION: u8 = 0x1d;
/// Bytes that a vector unit multiplies at once, by looking up their halves.
const BLOCK_BYTES: usize = 64;

const fn double(byte: u8) -> u8 {
    (byte << 1) ^ (((byte as i8) >> 7) as u8 & REDUCTION)
}

/// Powers of 2, and their inverse.
const EXP_LOG: ([u8; 255], [u8; 256]) = {
    let (mut exp, mut log, mut power, mut value) = ([0; 255], [0; 256], 0, 1);
    while power < 255 {
        (exp[power], log[value as usize]) = (value, power as u8);
        (power, value) = (power + 1, double(value));
    }
    (exp, log)
};

pub fn shard_bytes(chunk_bytes: usize, k: u8) -> usize {
    chunk_bytes.div_ceil(k.into())
}

/// Works out one shard from `k` others, for any number of chunks.
struct Interpolation {
    /// For each known shard, its Lagrange weight's products with every low half of a byte, and with every high half.
    products: Vec<[[u8; 16]; 2]>,
}

impl Interpolation {
    fn new(known: &[u8], wanted: u8) -> Self {
        let log = |value: u8| usize::from(EXP_LOG.1[usize::from(value)]);
        let weight = |&point: &u8| {
            if known.contains(&wanted) {
                return u8::from(point == wanted);
            }
            let others = known.iter().filter(|&&other| other != point);
            EXP_LOG.0[others.map(|other| 255 + log(wanted ^ other) - log(point ^ other)).sum::<usize>() % 255]
        };
        let product = |a: u8, b: u8| if a == 0 || b == 0 { 0 } else { EXP_LOG.0[(log(a) + log(b)) % 255] };
        let products = |weight| [0, 4].map(|shift| std::array::from_fn(|half| product(weight, (half as u8) << shift)));
        Self { products: known.iter().map(weight).map(products).collect() }
    }

    /// Appends `bytes` bytes to `out`. A shorter shard counts as padded with zeros.
    fn apply<'a>(&self, shards: impl Iterator<Item = &'a [u8]>, bytes: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + bytes.next_multiple_of(BLOCK_BYTES), 0);
        let sums = out[start..].as_chunks_mut::<BLOCK_BYTES>().0;
        dispatch!(Level::new(), simd => for (shard, products) in shards.zip(&self.products) {
            let low = u8x64::block_splat(u8x16::load_array(simd, products[0]));
            let high = u8x64::block_splat(u8x16::load_array(simd, products[1]));
            let (blocks, rest) = shard.as_chunks();
            let mut padded = [0; BLOCK_BYTES];
            padded[..rest.len()].copy_from_slice(rest);
            for (at, sum) in sums.iter_mut().enumerate().take(blocks.len() + 1) {
                let block = u8x64::load_array_ref(simd, blocks.get(at).unwrap_or(&padded));
                let product = low.swizzle_dyn_within_blocks(block & 15) ^ high.swizzle_dyn_within_blocks(block >> 4);
                (u8x64::load_array_ref(simd, sum) ^ product).store_array(sum);
            }
        });
        out.truncate(start + bytes);
    }
}

pub struct Encoder {
    k: u8,
    interpolation: Interpolation,
}

impl Encoder {
    pub fn new(k: u8, shard: u8) -> Self {
        Self { k, interpolation: Interpolation::new(&Vec::from_iter(0..k), shard) }
    }

    pub fn append_shard(&self, chunk: &[u8], out: &mut Vec<u8>) {
        let bytes = shard_bytes(chunk.len(), self.k);
        self.interpolation.apply(chunk.chunks(bytes.max(1)), bytes, out);
    }
}

/// `shards` are `k` shards with different numbers.
pub fn rebuild(shards: &[(u8, &[u8])], chunk_bytes: usize) -> Vec<u8> {
    let (known, contents): (Vec<u8>, Vec<&[u8]>) = shards.iter().copied().unzip();
    let k = known.len() as u8;
    let bytes = shard_bytes(chunk_bytes, k);
    let mut chunk = Vec::with_capacity(bytes * known.len() + BLOCK_BYTES);
    for part in 0..k {
        match shards.iter().find(|(number, _)| *number == part) {
            Some((_, shard)) => {
                chunk.extend_from_slice(shard);
                chunk.resize(bytes * (usize::from(part) + 1), 0);
            }
            None => Interpolation::new(&known, part).apply(contents.iter().copied(), bytes, &mut chunk),
        }
    }
    chunk.truncate(chunk_bytes);
    chunk
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn shard_of(chunk: &[u8], k: u8, shard: u8) -> Vec<u8> {
        let mut out = Vec::new();
        Encoder::new(k, shard).append_shard(chunk, &mut out);
        out
    }

    #[test]
    fn every_k_shards_rebuild_the_chunk() {
        let mut rng = SmallRng::seed_from_u64(1);
        for (k, bytes) in [1, 2, 5, 10].into_iter().cartesian_product([0, 1, 7, 128, 1281, 3001]) {
            let chunk: Vec<u8> = (0..bytes).map(|_| rng.random()).collect();
            let numbers = (0..10).chain([24, 100, 254, 255]);
            let shards: Vec<_> = numbers.map(|shard| (shard, shard_of(&chunk, k, shard))).collect();
            assert!(shards.iter().all(|(_, shard)| shard.len() == shard_bytes(bytes, k)));
            for chosen in shards.iter().map(|(number, shard)| (*number, &shard[..])).combinations(k.into()) {
                assert_eq!(rebuild(&chosen, bytes), chunk);
            }
        }
    }

    /// Stored shards must mean the same for ever. The line through (0, a) and (1, b) is a + (a + b)x.
    #[test]
    fn shards_are_values_of_the_documented_polynomial() {
        assert_eq!(shard_of(&[0x80, 0x01, 0x00], 2, 2), [0x80 ^ 0x1d, 0x01 ^ 0x02]);
        assert_eq!(shard_of(b"whole", 1, 77), b"whole");
    }
}
