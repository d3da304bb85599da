//! Times one box's share of the erasure code (k = 10 of 25, 8 kB chunks), three ways. Best of 9 rounds.

use std::hint::black_box;
use std::time::Instant;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

#[path = "../src/shard.rs"]
mod shard;

const K: usize = 10;
const N: usize = 25;
const CHUNK_BYTES: usize = 8000;
const SHARD_BYTES: usize = CHUNK_BYTES / K;

fn time(name: &str, mut work: impl FnMut()) {
    let round = |_| {
        let started = Instant::now();
        (0..500).for_each(|_| work());
        started.elapsed() / 500
    };
    println!("{name}: {:?} a chunk", (0..9).map(round).min().unwrap());
}

fn resident_kb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap().trim().trim_end_matches(" kB").parse().unwrap()
}

fn main() {
    let chunk: Vec<u8> = (0..CHUNK_BYTES).map(|_| rand::random()).collect();
    let encode = |number| {
        let mut out = Vec::new();
        shard::Encoder::new(K as u8, number).append_shard(&chunk, &mut out);
        (number, out)
    };
    let (encoder, mut out) = (shard::Encoder::new(K as u8, 17), Vec::new());
    time("interpolation, own shard", || {
        out.clear();
        encoder.append_shard(black_box(&chunk), &mut out);
    });
    let shards: Vec<_> = (12..22).map(encode).collect();
    let shards: Vec<_> = shards.iter().map(|(number, shard)| (*number, &shard[..])).collect();
    time("interpolation, rebuild", || assert_eq!(shard::rebuild(black_box(&shards), CHUNK_BYTES), chunk));

    let products: Vec<[u8; 256]> = (0..K).map(|_| std::array::from_fn(|_| rand::random())).collect();
    time("product tables, own shard", || {
        let mut sum = [0; SHARD_BYTES];
        for (part, product) in black_box(&chunk).chunks(SHARD_BYTES).zip(&products) {
            sum.iter_mut().zip(part).for_each(|(sum, &byte)| *sum ^= product[usize::from(byte)]);
        }
        black_box(sum);
    });

    let (before_kb, started) = (resident_kb(), Instant::now());
    let recovery = reed_solomon_simd::encode(K, N - K, chunk.chunks(SHARD_BYTES)).unwrap();
    println!("reed-solomon-simd, first use: {:?}, {} kB", started.elapsed(), resident_kb() - before_kb);
    let mut encoder = ReedSolomonEncoder::new(K, N - K, SHARD_BYTES).unwrap();
    time("reed-solomon-simd, all shards", || {
        chunk.chunks(SHARD_BYTES).for_each(|part| encoder.add_original_shard(part).unwrap());
        black_box(encoder.encode().unwrap().recovery(7));
    });
    let mut decoder = ReedSolomonDecoder::new(K, N - K, SHARD_BYTES).unwrap();
    time("reed-solomon-simd, rebuild", || {
        (2..12).for_each(|i| decoder.add_recovery_shard(i, &recovery[i]).unwrap());
        assert_eq!(decoder.decode().unwrap().restored_original(0), Some(&chunk[..SHARD_BYTES]));
    });
}
