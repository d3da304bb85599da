//! Keys, and what a receiver remembers of one incarnation of one sender.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use xorcast_model::NodeId;

use super::header::SHORT_COUNTER_BITS;
use crate::{ClusterKey, Incarnation};

pub const TAG_BYTES: usize = 16;

/// A frame that this many later ones have overtaken is late: a quarter of a second at 200 Mbit/s.
const WINDOW_FRAMES: u64 = 4096;

/// The key of one incarnation of one box. Its frame counter is the nonce, so no nonce is used twice.
pub struct FrameKey(LessSafeKey);

pub fn extract(key: &ClusterKey) -> Prk {
    Salt::new(HKDF_SHA256, b"xorcast link 1").extract(&key.secret)
}

impl FrameKey {
    pub fn derive(cluster: &Prk, sender: NodeId, incarnation: Incarnation) -> Self {
        let info: [&[u8]; 2] = [&sender.0.to_be_bytes(), &incarnation.0.to_be_bytes()];
        let material = cluster.expand(&info, &CHACHA20_POLY1305).expect("a key is shorter than HKDF's limit");
        Self(LessSafeKey::new(UnboundKey::from(material)))
    }

    /// Encrypts what follows the header. `binding` is authenticated but not sent.
    pub fn seal(&self, counter: u64, binding: Binding, datagram: &mut Vec<u8>, header_len: usize) {
        let (header, body) = datagram.split_at_mut(header_len);
        let (context, len) = binding.after(header);
        let tag = self.0.seal_in_place_separate_tag(nonce(counter), Aad::from(&context[..len]), body);
        datagram.extend_from_slice(tag.expect("a datagram is shorter than the cipher's limit").as_ref());
    }

    fn open(&self, counter: u64, binding: Binding, (header, body): (&[u8], &[u8]), plain: &mut Vec<u8>) -> bool {
        plain.clear();
        plain.extend_from_slice(body);
        let (context, len) = binding.after(header);
        let opened = self.0.open_in_place(nonce(counter), Aad::from(&context[..len]), plain).map(|text| text.len());
        opened.map(|len| plain.truncate(len)).is_ok()
    }
}

fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// Ties a unicast frame to one incarnation of its receiver, so that no other can be made to accept it.
#[derive(Clone, Copy, Default)]
pub struct Binding {
    pub receiver: NodeId,
    pub tag: u32,
}

impl Binding {
    fn after(self, header: &[u8]) -> ([u8; 40], usize) {
        let mut context = [0; 40];
        context[..2].copy_from_slice(&self.receiver.0.to_be_bytes());
        context[2..6].copy_from_slice(&self.tag.to_be_bytes());
        context[6..][..header.len()].copy_from_slice(header);
        (context, 6 + header.len())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Novelty {
    New,
    Repeated,
    Late,
}

pub struct Session {
    /// One for each cluster key, with the last one that worked in front.
    keys: Vec<FrameKey>,
    highest: u64,
    seen: [u64; (WINDOW_FRAMES / 64) as usize],
    /// The counter of the first frame that named our incarnation. Later frames cannot be recordings from before it.
    pub fresh_from: Option<u64>,
}

impl Session {
    pub fn new(cluster: &[Prk], sender: NodeId, incarnation: Incarnation, counter: u64) -> Self {
        let mut session = Self { keys: Vec::new(), highest: counter, seen: [0; _], fresh_from: None };
        session.rekey(cluster, sender, incarnation);
        session
    }

    pub fn rekey(&mut self, cluster: &[Prk], sender: NodeId, incarnation: Incarnation) {
        self.keys = cluster.iter().map(|key| FrameKey::derive(key, sender, incarnation)).collect();
    }

    /// The counter nearest to the highest so far that ends in these bits.
    pub fn widen(&self, low_bits: u64) -> u64 {
        let unused = 64 - SHORT_COUNTER_BITS;
        self.highest.wrapping_add_signed((low_bits.wrapping_sub(self.highest) << unused) as i64 >> unused)
    }

    pub fn open(&mut self, counter: u64, binding: Binding, sealed: (&[u8], &[u8]), plain: &mut Vec<u8>) -> bool {
        let found = self.keys.iter().position(|key| key.open(counter, binding, sealed, plain));
        found.inspect(|&index| self.keys.swap(0, index)).is_some()
    }

    /// Notes the counter of an authentic frame.
    pub fn record(&mut self, counter: u64) -> Novelty {
        let words = self.seen.len() as u64;
        if counter > self.highest {
            for word in (self.highest / 64 + 1..=counter / 64).take(self.seen.len()) {
                self.seen[(word % words) as usize] = 0;
            }
            self.highest = counter;
        } else if self.highest / 64 - counter / 64 >= words {
            return Novelty::Late;
        }
        let (word, bit) = (&mut self.seen[(counter / 64 % words) as usize], 1 << (counter % 64));
        let novelty = if *word & bit == 0 { Novelty::New } else { Novelty::Repeated };
        *word |= bit;
        novelty
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_window_agrees_with_a_set() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut highest = (7 << SHORT_COUNTER_BITS) - 100_000;
        let mut session = Session::new(&[], NodeId(0), Incarnation(1), highest);
        let mut seen = BTreeSet::new();
        for _ in 0..200_000 {
            let leap = if random.random_ratio(1, 5000) { 20_000 } else { 10 };
            let counter = random.random_range(highest - 5000..highest + leap);
            assert_eq!(session.widen(counter % (1 << SHORT_COUNTER_BITS)), counter);
            match session.record(counter) {
                Novelty::New => assert!(seen.insert(counter)),
                Novelty::Repeated => assert!(seen.contains(&counter)),
                Novelty::Late => assert!(highest - counter > WINDOW_FRAMES - 64),
            }
            highest = highest.max(counter);
        }
    }
}
