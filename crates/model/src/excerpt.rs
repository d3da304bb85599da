//! An object that is some successive chunks of a larger one, and the stored form of both kinds.

use std::borrow::Cow;
use std::fmt;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Digest, Object, ObjectId, Placement, wire};

/// Set in the stored number of chunks if an excerpt's fields follow. No object of 0.3.0 has it.
const EXCERPT_FOLLOWS: u64 = 1 << 32;

/// Where an object lies in the larger one. It has that one's ID and keepers, since they share their packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub first_chunk: u32,
    whole_digest: Digest,
    whole_chunks: u32,
    whole_bytes: u64,
}

impl Object {
    /// Some chunks of a whole object, which have these bytes.
    pub fn excerpt(&self, first_chunk: u32, chunks: u32, bytes: u64) -> Self {
        assert!(self.excerpt.is_none(), "an excerpt is taken from the whole");
        let first_slot = self.placement.first_slot.wrapping_add(first_chunk);
        let (whole_digest, whole_chunks, whole_bytes) = (self.digest, self.chunks, self.bytes);
        Self {
            id: self.id,
            digest: Digest::of(&wire::encode(&("excerpt", whole_digest, first_chunk, chunks))),
            chunks,
            bytes,
            placement: Placement { first_slot, ..self.placement.clone() },
            excerpt: Some(Excerpt { first_chunk, whole_digest, whole_chunks, whole_bytes }),
        }
    }

    /// The object that the packs hold.
    pub fn whole(&self) -> Cow<'_, Self> {
        let Some(Excerpt { first_chunk, whole_digest: digest, whole_chunks: chunks, whole_bytes: bytes }) =
            self.excerpt
        else {
            return Cow::Borrowed(self);
        };
        let first_slot = self.placement.first_slot.wrapping_sub(first_chunk);
        let placement = Placement { first_slot, ..self.placement.clone() };
        Cow::Owned(Self { id: self.id, digest, chunks, bytes, placement, excerpt: None })
    }

    /// The same chunks, in another placing of the whole.
    pub fn within(&self, whole: &Self) -> Self {
        self.excerpt.map_or_else(|| whole.clone(), |it| whole.excerpt(it.first_chunk, self.chunks, self.bytes))
    }

    /// The digest of the whole, and a chunk's number in it. `None` if this object has no such chunk.
    pub fn locate(&self, chunk: u32) -> Option<(Digest, u32)> {
        let (digest, first) = self.excerpt.map_or((self.digest, 0), |it| (it.whole_digest, it.first_chunk));
        Some((digest, first.checked_add(chunk).filter(|_| chunk < self.chunks)?))
    }
}

/// The whole's fields and then, for an excerpt, its first chunk, its chunks and its bytes.
impl Serialize for Object {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (whole, excerpt) = (self.whole(), self.excerpt.map(|it| (it.first_chunk, self.chunks, self.bytes)));
        let chunks = u64::from(whole.chunks) | if excerpt.is_some() { EXCERPT_FOLLOWS } else { 0 };
        let mut fields = serializer.serialize_tuple(1 + usize::from(excerpt.is_some()))?;
        fields.serialize_element(&(whole.id, whole.digest, chunks, whole.bytes, &whole.placement))?;
        excerpt.iter().try_for_each(|excerpt| fields.serialize_element(excerpt))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Object;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Object, A::Error> {
        let (id, digest, stored_chunks, bytes, placement): (ObjectId, Digest, u64, u64, Placement) =
            fields.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        let chunks = u32::try_from(stored_chunks & !EXCERPT_FOLLOWS).map_err(Error::custom)?;
        let whole = Object { id, digest, chunks, bytes, placement, excerpt: None };
        if stored_chunks & EXCERPT_FOLLOWS == 0 {
            return Ok(whole);
        }
        let (first_chunk, chunks, bytes) = fields.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
        Ok(whole.excerpt(first_chunk, chunks, bytes))
    }
}

/// An object in [`crate::cbor`]: the whole's fields and, for an excerpt, its first chunk, its chunks and its bytes.
#[derive(Encode, Decode)]
struct Stored<'a> {
    #[n(0)]
    id: ObjectId,
    #[n(1)]
    digest: Digest,
    #[n(2)]
    chunks: u32,
    #[n(3)]
    bytes: u64,
    #[n(4)]
    placement: Cow<'a, Placement>,
    #[n(5)]
    excerpt: Option<(u32, u32, u64)>,
}

impl<C> Encode<C> for Object {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        let (whole, excerpt) = (self.whole(), self.excerpt.map(|it| (it.first_chunk, self.chunks, self.bytes)));
        let Self { id, digest, chunks, bytes, ref placement, .. } = *whole;
        encoder.encode(Stored { id, digest, chunks, bytes, placement: Cow::Borrowed(placement), excerpt })?.ok()
    }
}

impl<C> Decode<'_, C> for Object {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let Stored { id, digest, chunks, bytes, placement, excerpt } = decoder.decode()?;
        let whole = Self { id, digest, chunks, bytes, placement: placement.into_owned(), excerpt: None };
        Ok(match excerpt {
            Some((first_chunk, chunks, bytes)) => whole.excerpt(first_chunk, chunks, bytes),
            None => whole,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cell, Design, NodeId, cbor};

    #[test]
    fn a_whole_object_is_stored_as_its_five_fields_and_an_excerpt_comes_back_the_same() {
        let cell = Cell { members: vec![NodeId(1)], design: Design::Subsets { r: 1 } };
        let placement = Placement { cell, first_slot: 3, k: 1, shards: 1, keepers: Vec::new() };
        let fields = wire::encode(&(ObjectId(9), Digest::of(b"a"), 32_768u32, 500u64, &placement));
        let whole: Object = wire::decode(&fields).unwrap();
        assert_eq!((whole.chunks, whole.excerpt, wire::encode(&whole)), (32_768, None, fields));
        let objects = vec![whole.excerpt(0, 2, 10), whole.clone(), whole.excerpt(2, 2, 10)];
        assert_eq!(wire::decode::<Vec<Object>>(&wire::encode(&objects)).unwrap(), objects);
        assert_eq!(cbor::decode::<Vec<Object>>(&cbor::encode(&objects)).unwrap(), objects);
        assert_ne!(objects[0].digest, objects[2].digest);
        assert_eq!((objects[2].locate(1), objects[2].locate(2)), (Some((whole.digest, 3)), None));
        assert_eq!(*objects[2].whole(), whole);
    }
}
