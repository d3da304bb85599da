//! What is stored, and what boxes send and are sent.
//!
//! | File | Holds |
//! |---|---|
//! | `objects/XX/DIGEST` | A [`Content`], just as a box sealed it |
//! | `points/NAME` | A [`Point`]. It is written when all its objects are there |
//! | `latest` | The name of the newest point. It is written last |
//! | `key-check` | Nothing, encrypted, or the word `plain`. It is written first |

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_book::State;
use xorcast_input::Rules;
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::wire::Malformed;
use xorcast_model::{Digest, Grid, Object, Window};

use crate::{Error, Result, Store};

const MAGIC: &[u8] = b"xorcast backup 1\n";
pub(crate) const POINTS: &str = "points";
const WITH_INPUT: &str = "-with-input";
pub(crate) const LATEST: &str = "latest";

/// A grid as it is now.
#[derive(Clone, Encode, Decode)]
pub struct Terms {
    #[n(0)]
    pub grid: Grid,
    #[n(1)]
    pub cluster_version: u32,
    #[n(2)]
    pub unix_ms: i64,
    /// Voters should hold no more. Manifests have the rest.
    #[n(3)]
    pub unsealed_files_max: usize,
}

#[derive(Encode, Decode)]
pub struct Snapshot {
    #[n(0)]
    pub terms: Terms,
    /// A [`State`]. These stay the leader's bytes, so that no program's copy drops a field.
    #[cbor(n(1), with = "cbor::shared")]
    pub state: Bytes,
}

#[derive(Encode, Decode)]
pub(crate) struct Point {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub snapshot: Snapshot,
    #[n(2)]
    pub has_input: bool,
    /// The objects that could not be read, and which the operator did without.
    #[n(3)]
    pub lost: BTreeSet<Digest>,
}

/// A whole object, which a box has checked against its digest.
#[derive(Clone, Encode, Decode)]
pub struct Content {
    #[n(0)]
    pub digest: Digest,
    #[cbor(n(1), with = "cbor::shared")]
    pub chunks: Vec<Bytes>,
}

/// It decides how an object is stored.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Kind {
    /// An output or a manifest.
    #[n(0)]
    Copies,
    #[n(1)]
    Volume,
    #[n(2)]
    Input {
        /// Of its table.
        #[n(0)]
        definition: String,
        #[n(1)]
        window: Window,
    },
}

#[derive(Encode, Decode)]
pub struct Placing {
    #[n(0)]
    pub kind: Kind,
    #[cbor(n(1), with = "cbor::shared")]
    pub chunks: Vec<Bytes>,
}

/// With a digest of all its bytes.
pub fn seal<T: Cbor>(value: &T) -> Bytes {
    let body = cbor::encode(value);
    [MAGIC, &Digest::of(&body).0, &body].concat().into()
}

pub fn open<T: Cbor>(sealed: &[u8]) -> std::result::Result<T, Malformed> {
    match sealed.strip_prefix(MAGIC).and_then(|it| it.split_first_chunk()) {
        Some((&digest, body)) if Digest::of(body) == Digest(digest) => cbor::decode(body),
        _ => Err(Malformed::because("its bytes do not match their digest")),
    }
}

pub(crate) fn object_file(digest: Digest) -> String {
    format!("objects/{:02x}/{digest}", digest.0[0])
}

pub(crate) fn is_object_file(name: &str) -> bool {
    name.starts_with("objects/")
}

pub(crate) fn point_name(unix_ms: i64, position: u64, has_input: bool) -> String {
    let time = chrono::DateTime::from_timestamp_millis(unix_ms).unwrap_or_default();
    format!("{}-{position}{}", time.format("%Y%m%dT%H%M%SZ"), if has_input { WITH_INPUT } else { "" })
}

/// From a [`point_name`]. `None` for any other file, such as one that is being written.
pub(crate) fn position_of(point: &str) -> Option<u64> {
    let (time, position) = point.trim_end_matches(WITH_INPUT).split_once('-')?;
    position.parse().ok().filter(|_| time.bytes().all(|it| it.is_ascii_alphanumeric()))
}

pub(crate) fn point_file(name: &str) -> String {
    format!("{POINTS}/{name}")
}

pub(crate) fn damaged(file: &str, how: &str) -> Error {
    Error::Invalid(format!("the backup is damaged: {file} {how}"))
}

impl Content {
    pub(crate) fn of(object: &Object, sealed: &[u8]) -> Option<Self> {
        open(sealed).ok().filter(|it: &Self| it.digest == object.digest)
    }

    pub(crate) async fn read(store: &impl Store, object: &Object) -> Result<Self> {
        let file = object_file(object.digest);
        let sealed = store.get(&file).await?.ok_or_else(|| damaged(&file, "is missing"))?;
        Self::of(object, &sealed).ok_or_else(|| damaged(&file, "does not match its digest"))
    }
}

impl Snapshot {
    pub(crate) fn state(&self) -> Result<State> {
        let state = cbor::decode(&self.state).and_then(|it: State| it.input().check().map(|()| it));
        let mut state =
            state.map_err(|error| Error::Invalid(format!("this release cannot read the grid's catalog: {error}")))?;
        state.set_rules(Rules::of(self.terms.cluster_version));
        Ok(state)
    }
}

impl Point {
    /// That of this name, or else the newest.
    pub async fn read(store: &impl Store, name: Option<&str>) -> Result<Self> {
        let name = match name {
            Some(name) => name.to_owned(),
            None => {
                let none =
                    || Error::Invalid(format!("there is no finished backup here: the file {LATEST:?} is missing"));
                let name = String::from_utf8_lossy(&store.get(LATEST).await?.ok_or_else(none)?).trim().to_owned();
                Some(name)
                    .filter(|it| !it.is_empty())
                    .ok_or_else(|| damaged(LATEST, "names no point: give a --point"))?
            }
        };
        let is_a_name = !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        let (file, none) = (point_file(&name), || Error::Invalid(format!("the backup has no point {name:?}")));
        let sealed = if is_a_name { store.get(&file).await? } else { None }.ok_or_else(none)?;
        let point = open(&sealed).ok().filter(|it: &Self| it.name == name);
        point.ok_or_else(|| damaged(&file, "does not match its digest"))
    }
}
