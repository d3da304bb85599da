//! All that a box must know, secrets included, in a form that anyone may carry.
//!
//! The operator signs it, so no box can make one. Its contents are encrypted under a fresh key, and that key under
//! each listed box's own secret. So a box that is left out learns nothing, even if it holds every earlier key.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use ring::{hmac, rand as entropy};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, wire};
use xorcast_net::{BoxConfig, KeyRing, NetworkConfig};
use xorcast_node::Change;

use crate::config::Config;
use crate::exit::bad_input;
use crate::tls::Identity;

/// Format 1 is read alike. But a program that knows no other could drop `departed`, and so let a revoked box in again.
const FORMAT: u8 = 2;
/// The audit log misses a change only if there is no leader for so many more.
const EARLIER_CHANGES_MAX: usize = 64;
const SIGNATURE_BYTES: usize = 64;
/// No box has this number, so the operator reads under it.
pub const OPERATOR: NodeId = NodeId(u16::MAX);

#[derive(Clone, Serialize, Deserialize)]
pub struct Contents {
    pub config: Config,
    pub keys: KeyRing,
    pub identity: Identity,
    /// Numbers below this are taken for ever.
    pub next_id: u16,
    /// By name. The log knows a box's files and receipts by its number, so one that comes back must have the same.
    #[serde(default)]
    pub departed: BTreeMap<String, Departed>,
    /// For the audit trail.
    #[serde(flatten)]
    pub change: Change,
    /// Oldest first.
    #[serde(default)]
    pub earlier_changes: Vec<Change>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Departed {
    pub id: NodeId,
    /// Each gives it another secret, so that its old file lets nobody in.
    departures: u32,
}

impl Contents {
    pub fn has_left(&self, name: &str) -> bool {
        self.departed.contains_key(name) && self.config.network.boxes.iter().all(|it| it.name != name)
    }

    pub fn remove_box(&mut self, name: &str) -> Result<BoxConfig> {
        let NetworkConfig { boxes, segments } = &mut self.config.network;
        let position = boxes.iter().position(|it| it.name == name);
        let gone = boxes.remove(position.ok_or_else(|| {
            bad_input(format!("the grid has no box {name:?}. To shut out one that has left, run `cluster rotate`"))
        })?);
        segments.retain(|segment| boxes.iter().any(|it| it.segment == segment.id));
        self.departed.entry(gone.name.clone()).or_insert(Departed { id: gone.id, departures: 0 }).departures += 1;
        Ok(gone)
    }

    pub fn note(&mut self, change: Change) {
        self.earlier_changes.push(std::mem::replace(&mut self.change, change));
        self.earlier_changes.drain(..self.earlier_changes.len().saturating_sub(EARLIER_CHANGES_MAX));
    }

    pub fn secret_of(&self, config: &BoxConfig, operator: &Secret) -> Secret {
        let Some(Departed { departures, .. }) = self.departed.get(&config.name) else {
            return operator.of_box(config.id);
        };
        operator.derive("returned box", &[&config.id.0.to_be_bytes()[..], &departures.to_be_bytes()].concat())
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(#[serde(with = "hex")] [u8; 32]);

#[derive(Serialize, Deserialize)]
struct Body {
    format: u8,
    serial: u64,
    nonce: [u8; 12],
    keys: BTreeMap<NodeId, Vec<u8>>,
    contents: Vec<u8>,
}

/// Its signature has been checked.
pub struct Roster {
    body: Body,
    bytes: Bytes,
}

impl Secret {
    pub fn generate() -> Self {
        Self(random())
    }

    /// The operator's secret gives every box's.
    pub fn of_box(&self, id: NodeId) -> Self {
        self.derive("box", &id.0.to_be_bytes())
    }

    pub fn public_key(&self) -> Vec<u8> {
        self.signer().public_key().as_ref().to_vec()
    }

    /// Shows that the holder of this secret has this roster.
    pub fn receipt(&self, roster: &Roster) -> String {
        self.derive("receipt", &roster.bytes).to_hex()
    }

    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }

    fn signer(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.derive("sign", &[]).0).expect("a seed has 32 bytes")
    }

    fn derive(&self, purpose: &str, detail: &[u8]) -> Self {
        let tag =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &[purpose.as_bytes(), b"\0", detail].concat());
        Self(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.derive("seal", &[]).0).expect("a key has 32 bytes"))
    }

    fn seal(&self, nonce: [u8; 12], plain: &[u8]) -> Vec<u8> {
        let mut sealed = plain.to_vec();
        let outcome =
            self.cipher().seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed);
        outcome.map(|()| sealed).expect("a roster is shorter than the cipher's limit")
    }

    fn open(&self, nonce: [u8; 12], sealed: &[u8]) -> Result<Vec<u8>> {
        let mut buffer = sealed.to_vec();
        let plain = self.cipher().open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut buffer);
        Ok(plain.ok().context("the roster is sealed with another key")?.to_vec())
    }
}

fn random() -> [u8; 32] {
    entropy::generate(&entropy::SystemRandom::new()).expect("the system has a source of randomness").expose()
}

impl Roster {
    pub fn sign(serial: u64, contents: &Contents, operator: &Secret) -> Result<Self> {
        let (key, nonce) = (Secret::generate(), *random().first_chunk().expect("12 is less than 32"));
        let readers = contents.config.network.boxes.iter().map(|it| (it.id, contents.secret_of(it, operator)));
        let readers = readers.chain([(OPERATOR, operator.of_box(OPERATOR))]);
        let keys = readers.map(|(id, secret)| (id, secret.seal(nonce, &key.0))).collect();
        // JSON, so that a later version can add a setting.
        let contents = key.seal(nonce, &wire::encode_compressed(&serde_json::to_string(contents)?));
        let body = Body { format: FORMAT, serial, nonce, keys, contents };
        let signed = wire::encode(&body);
        Ok(Self { body, bytes: [operator.signer().sign(&signed).as_ref(), &signed].concat().into() })
    }

    pub fn verify(bytes: Bytes, public_key: &[u8]) -> Result<Self> {
        let (signature, signed) = bytes.split_at_checked(SIGNATURE_BYTES).context("this is not a roster")?;
        let is_genuine = UnparsedPublicKey::new(&ED25519, public_key).verify(signed, signature).is_ok();
        ensure!(is_genuine, "the roster is not signed by this grid's operator");
        ensure!(
            signed.first().is_some_and(|format| (1..=FORMAT).contains(format)),
            "the roster's format is newer than this program"
        );
        Ok(Self { body: wire::decode(signed)?, bytes })
    }

    pub fn serial(&self) -> u64 {
        self.body.serial
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// `None` if it does not list this box, or another has taken its place.
    pub fn open(&self, id: NodeId, secret: &Secret) -> Result<Option<Contents>> {
        let Body { nonce, keys, contents, .. } = &self.body;
        let Some(key) = keys.get(&id).and_then(|key| secret.open(*nonce, key).ok()) else { return Ok(None) };
        let key = Secret(key.as_slice().try_into()?);
        let text: String = wire::decode_compressed(&key.open(*nonce, contents)?)?;
        // The parser's own message could quote a key.
        serde_json::from_str(&text).ok().map(Some).context("the roster has settings that this version does not know")
    }
}
