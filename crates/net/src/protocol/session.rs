//! Keys, and what a receiver remembers of one incarnation of one sender.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use xorcast_model::NodeId;

use super::replay::ReplayWindow;
use crate::{ClusterKey, Incarnation};

pub const TAG_BYTES: usize = 16;

/// The key of one incarnation of one box. Its frame counter is the nonce, so no nonce is used twice.
/// It is kept as bytes, because the library's own type has room for AES, and a box has one for every peer.
pub struct FrameKey([u8; 32]);

/// Releases up to 0.5.0 had other salts, so neither they nor this one can open the other's frames.
const SALT: &[u8] = b"xorcast link 4";

pub fn extract(key: &ClusterKey) -> Prk {
    Salt::new(HKDF_SHA256, SALT).extract(&key.secret)
}

impl FrameKey {
    pub fn derive(cluster: &Prk, sender: NodeId, incarnation: Incarnation) -> Self {
        let info: [&[u8]; 2] = [&sender.0.to_be_bytes(), &incarnation.0.to_be_bytes()];
        let mut key = [0; _];
        let filled = cluster.expand(&info, &CHACHA20_POLY1305).and_then(|material| material.fill(&mut key));
        filled.expect("the key has the cipher's length");
        Self(key)
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("the key has the cipher's length"))
    }

    /// Encrypts what follows the header. `binding` is authenticated but not sent.
    pub fn seal(&self, counter: u64, binding: Binding, datagram: &mut Vec<u8>, header_len: usize) {
        let (header, body) = datagram.split_at_mut(header_len);
        let (context, len) = binding.after(header);
        let tag = self.cipher().seal_in_place_separate_tag(nonce(counter), Aad::from(&context[..len]), body);
        datagram.extend_from_slice(tag.expect("a datagram is shorter than the cipher's limit").as_ref());
    }

    fn open(&self, counter: u64, binding: Binding, (header, body): (&[u8], &[u8]), plain: &mut Vec<u8>) -> bool {
        plain.clear();
        plain.extend_from_slice(body);
        let (context, len) = binding.after(header);
        let opened =
            self.cipher().open_in_place(nonce(counter), Aad::from(&context[..len]), plain).map(|text| text.len());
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

pub struct Session {
    /// One for each cluster key, with the last one that worked in front.
    keys: Vec<FrameKey>,
    pub window: ReplayWindow,
    /// The counter of the first frame that named our incarnation. Later frames cannot be recordings from before it.
    pub fresh_from: Option<u64>,
}

impl Session {
    pub fn new(cluster: &[Prk], sender: NodeId, incarnation: Incarnation, counter: u64) -> Self {
        let mut session = Self { keys: Vec::new(), window: ReplayWindow::new(counter), fresh_from: None };
        session.rekey(cluster, sender, incarnation);
        session
    }

    pub fn rekey(&mut self, cluster: &[Prk], sender: NodeId, incarnation: Incarnation) {
        self.keys = cluster.iter().map(|key| FrameKey::derive(key, sender, incarnation)).collect();
    }

    pub fn open(&mut self, counter: u64, binding: Binding, sealed: (&[u8], &[u8]), plain: &mut Vec<u8>) -> bool {
        let found = self.keys.iter().position(|key| key.open(counter, binding, sealed, plain));
        found.inspect(|&index| self.keys.swap(0, index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_frame_keeps_its_bytes() {
        let cluster = Salt::new(HKDF_SHA256, b"").extract(&[7; 32]);
        let mut datagram = b"headbody".to_vec();
        let binding = Binding { receiver: NodeId(4), tag: 5 };
        FrameKey::derive(&cluster, NodeId(1), Incarnation(2)).seal(3, binding, &mut datagram, 4);
        assert_eq!(hex::encode(&datagram[4..]), "4ecaecf57a5e83b4dac544227cdd0d5dcb878c92");
    }
}
