//! Encrypts each file of a backup by itself, with AES-256-GCM under a key of its own. Its name is authenticated with it, so
//! no file can stand in for another.

use std::collections::BTreeSet;

use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use ring::{hkdf, hmac};
use xorcast_model::Digest;

use crate::format::{LATEST, damaged, is_object_file, object_file};
use crate::{Error, Result, Store};

const MAGIC: &[u8] = b"xorcast encrypted 1\n";
/// It shows the place's key, or that it has none.
const KEY_CHECK: &str = "key-check";
const PLAIN: &[u8] = b"plain\n";
const SALT_BYTES: usize = 32;
const SECRET_BYTES_MIN: usize = 32;

pub struct Key(hkdf::Prk);

impl Key {
    /// The secret must be random, as nothing slows a guess down. An editor may have added a line's end to it.
    pub fn new(secret: &[u8]) -> Result<Self> {
        // Random bytes may end in a few blanks too.
        if secret.len() < SECRET_BYTES_MIN || secret.trim_ascii().len() < SECRET_BYTES_MIN * 3 / 4 {
            return Err(Error::Invalid(format!(
                "a key needs {SECRET_BYTES_MIN} random bytes or more: make one with `openssl rand -hex 32`"
            )));
        }
        Ok(Self(hkdf::Salt::new(hkdf::HKDF_SHA256, MAGIC).extract(secret.trim_ascii_end())))
    }

    /// No two files have one key, so all can have one nonce.
    fn of_file(&self, salt: &[u8; SALT_BYTES]) -> (LessSafeKey, Nonce) {
        let purpose = [b"file", &salt[..]];
        let key = UnboundKey::from(self.0.expand(&purpose, &AES_256_GCM).expect("a key is short"));
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }

    /// An object is named by its digest, against which anyone could check a guess of its bytes.
    fn hide(&self, name: &str) -> String {
        let key = hmac::Key::from(self.0.expand(&[b"names"], hmac::HMAC_SHA256).expect("a key is short"));
        object_file(Digest::of(hmac::sign(&key, name.as_bytes()).as_ref()))
    }

    fn encrypt(&self, name: &str, plain: &[u8]) -> Option<Bytes> {
        let salt = generate(&SystemRandom::new()).ok()?.expose();
        let ((key, nonce), mut file) = (self.of_file(&salt), [MAGIC, &salt, plain].concat());
        let body = &mut file[MAGIC.len() + SALT_BYTES..];
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(name), body).ok()?;
        file.extend_from_slice(tag.as_ref());
        Some(file.into())
    }

    fn decrypt(&self, name: &str, file: &[u8]) -> Option<Bytes> {
        let (salt, body) = file.strip_prefix(MAGIC)?.split_first_chunk()?;
        let ((key, nonce), mut body) = (self.of_file(salt), body.to_vec());
        let length = key.open_in_place(nonce, Aad::from(name), &mut body).ok()?.len();
        body.truncate(length);
        Some(body.into())
    }
}

/// A place is either plain or has one key. [`Self::claim`] it before anything is written.
pub struct Encrypting<S> {
    pub store: S,
    pub key: Option<Key>,
}

impl<S> Encrypting<S> {
    fn stored_name(&self, name: &str) -> String {
        self.key.as_ref().filter(|_| is_object_file(name)).map_or_else(|| name.to_owned(), |key| key.hide(name))
    }
}

impl<S: Store> Encrypting<S> {
    /// Refuses a place that has another key, or none where one is given. A new place gets this one.
    pub async fn claim(&self) -> Result<()> {
        let check = self.store.get(KEY_CHECK).await?;
        if check.as_ref().is_some_and(|file| self.is_own_check(file)) {
            return Ok(());
        }
        // The check may be damaged, and plain places of earlier releases have none. `latest` then decides.
        let is_encrypted = check.as_ref().is_some_and(|file| file.starts_with(MAGIC));
        let has_own_latest = (self.key.is_some() || !is_encrypted) && self.get(LATEST).await?.is_some();
        if check.is_some() && !has_own_latest {
            self.get(KEY_CHECK).await?;
            return Err(damaged(KEY_CHECK, "does not show whether it has a key. Start a new place"));
        }
        self.put(KEY_CHECK, if self.key.is_some() { Bytes::new() } else { PLAIN.into() }).await
    }

    fn is_own_check(&self, file: &[u8]) -> bool {
        self.key.as_ref().map_or(file == PLAIN, |key| key.decrypt(KEY_CHECK, file).is_some())
    }

    async fn has_right_key(&self) -> Result<bool> {
        Ok(self.store.get(KEY_CHECK).await?.is_some_and(|file| self.is_own_check(&file)))
    }
}

impl<S: Store> Store for Encrypting<S> {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let Some(file) = self.store.get(&self.stored_name(name)).await? else { return Ok(None) };
        let fault = match (&self.key, file.starts_with(MAGIC)) {
            (None, false) => return Ok(Some(file)),
            (None, true) => "is encrypted: give its --key-file",
            (Some(_), false) => "is not encrypted, or is damaged. An encrypted backup needs a place of its own",
            (Some(key), true) => match key.decrypt(name, &file) {
                Some(plain) => return Ok(Some(plain)),
                None => "has another key, or is damaged",
            },
        };
        match is_object_file(name) || (name == LATEST && self.has_right_key().await?) {
            // It then fails its check, and the next backup writes it again.
            true => Ok(Some(Bytes::new())),
            false => Err(Error::Invalid(format!("the backup's file {name:?} {fault}"))),
        }
    }

    async fn has(&self, name: &str) -> Result<bool> {
        self.store.has(&self.stored_name(name)).await
    }

    async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
        self.store.list(folder).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let Some(key) = &self.key else { return self.store.put(name, bytes).await };
        let file = key.encrypt(name, &bytes);
        let file = file.ok_or_else(|| Error::Failed("this machine has no source of random numbers".into()))?;
        self.store.put(&self.stored_name(name), file).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    use futures::FutureExt;

    use super::*;

    type Files = RefCell<BTreeMap<String, Bytes>>;

    impl Store for &Files {
        async fn get(&self, name: &str) -> Result<Option<Bytes>> {
            Ok(self.borrow().get(name).cloned())
        }

        async fn has(&self, name: &str) -> Result<bool> {
            Ok(self.borrow().contains_key(name))
        }

        async fn list(&self, folder: &str) -> Result<BTreeSet<String>> {
            Ok(self
                .borrow()
                .keys()
                .filter_map(|it| Some(it.strip_prefix(folder)?.strip_prefix('/')?.to_owned()))
                .collect())
        }

        async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
            self.borrow_mut().insert(name.to_owned(), bytes);
            Ok(())
        }
    }

    #[test]
    fn a_place_keeps_its_key_whichever_one_file_is_missing_or_damaged() {
        let backs_up = |store: &Files, secret: Option<u8>| {
            let place = Encrypting { store, key: secret.map(|it| Key::new(&[it; 32]).unwrap()) };
            let backup = async { place.claim().await.and(Ok(place.put(LATEST, "point".into())))?.await };
            backup.now_or_never().unwrap().is_ok()
        };
        let secrets = [None, Some(1), Some(2)];
        for (own, file, left) in itertools::iproduct!(secrets, [LATEST, KEY_CHECK], [None, Some("damaged")]) {
            let files = Files::default();
            assert!(backs_up(&files, own));
            files.borrow_mut().remove(file);
            files.borrow_mut().extend(left.map(|it| (file.to_owned(), it.into())));
            assert!(secrets.into_iter().all(|it| it == own || !backs_up(&files, it)), "{own:?} {file} {left:?}");
            assert!(backs_up(&files, own), "{own:?} {file} {left:?}");
        }
    }

    #[test]
    fn a_file_opens_only_unchanged_under_its_own_name_and_key() {
        let [key, other] = [1, 2].map(|it| Key::new(&[it; 32]).unwrap());
        let file = key.encrypt("a", b"meter 7").unwrap();
        assert_eq!(key.decrypt("a", &file).unwrap(), &b"meter 7"[..]);
        assert!(!file.windows(5).any(|it| it == b"meter") && file != key.encrypt("a", b"meter 7").unwrap());
        assert!(key.decrypt("b", &file).is_none() && other.decrypt("a", &file).is_none());
        for index in 0..file.len() {
            let mut changed = file.to_vec();
            changed[index] ^= 1;
            assert!(key.decrypt("a", &changed).is_none() && key.decrypt("a", &file[..index]).is_none());
        }
        assert!(key.hide("a") != other.hide("a") && Key::new(b"password").is_err() && Key::new(&[b'\n'; 40]).is_err());
    }
}
