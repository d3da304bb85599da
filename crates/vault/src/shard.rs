//! A Reed-Solomon code over GF(256) in which any one shard can be worked out by itself.
//!
//! A chunk is cut into `k` equal parts, which are shards `0..k`. Byte by byte, they are the values of a polynomial
//! at the points `0..k`, and shard `x` is its value at `x`. So encoding and decoding are both interpolation.

/// The field's polynomial, x^8 + x^4 + x^3 + x^2 + 1, less its first term.
const REDUCTION: u8 = 0x1d;
/// Bytes combined at a time. They stay in vector registers.
const BLOCK_BYTES: usize = 128;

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
    /// For each bit, the highest first, the known shards whose Lagrange weight has it.
    terms: Vec<Vec<usize>>,
}

impl Interpolation {
    fn new(known: &[u8], wanted: u8) -> Self {
        if let Some(same) = known.iter().position(|&point| point == wanted) {
            return Self { terms: vec![vec![same]] };
        }
        let log = |value: u8| usize::from(EXP_LOG.1[usize::from(value)]);
        let weight = |&point: &u8| {
            let others = known.iter().filter(|&&other| other != point);
            EXP_LOG.0[others.map(|other| 255 + log(wanted ^ other) - log(point ^ other)).sum::<usize>() % 255]
        };
        let weights: Vec<u8> = known.iter().map(weight).collect();
        Self {
            terms: (0..8).rev().map(|bit| (0..known.len()).filter(|&i| weights[i] >> bit & 1 == 1).collect()).collect(),
        }
    }

    /// Appends `bytes` bytes to `out`. A shorter shard counts as padded with zeros.
    fn apply(&self, shards: &[&[u8]], bytes: usize, out: &mut Vec<u8>) {
        let mut blocks = vec![[0; BLOCK_BYTES]; shards.len()];
        for start in (0..bytes).step_by(BLOCK_BYTES) {
            for (block, shard) in blocks.iter_mut().zip(shards) {
                let rest = shard.get(start..).unwrap_or_default();
                *block = rest.first_chunk().copied().unwrap_or_else(|| {
                    let mut padded = [0; BLOCK_BYTES];
                    padded[..rest.len()].copy_from_slice(rest);
                    padded
                });
            }
            // Horner's rule over the weights' bits needs only doubling and XOR, which compilers vectorise.
            let mut sum = [0; BLOCK_BYTES];
            for terms in &self.terms {
                sum = sum.map(double);
                for &term in terms {
                    sum.iter_mut().zip(&blocks[term]).for_each(|(sum, byte)| *sum ^= byte);
                }
            }
            out.extend_from_slice(&sum[..BLOCK_BYTES.min(bytes - start)]);
        }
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
        let mut parts: Vec<_> = chunk.chunks(bytes.max(1)).collect();
        parts.resize(self.k.into(), &[]);
        self.interpolation.apply(&parts, bytes, out);
    }
}

/// `shards` are `k` shards with different numbers.
pub fn rebuild(shards: &[(u8, &[u8])], chunk_bytes: usize) -> Vec<u8> {
    let (known, contents): (Vec<u8>, Vec<&[u8]>) = shards.iter().copied().unzip();
    let k = known.len() as u8;
    let bytes = shard_bytes(chunk_bytes, k);
    let mut chunk = Vec::with_capacity(bytes * known.len());
    for part in 0..k {
        Interpolation::new(&known, part).apply(&contents, bytes, &mut chunk);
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
