//! The parts of an output, in [`crate::cbor`]. Hundreds may be excerpts of a few objects, so each object is written once.

use std::borrow::Cow;
use std::collections::BTreeMap;

use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::{Object, OutputPart};

#[derive(Encode, Decode)]
struct Stored<'a> {
    #[n(0)]
    object: Option<Cow<'a, Object>>,
    #[n(1)]
    bytes: u64,
    /// In the object's place: an earlier part with the same whole, and this excerpt's first chunk, chunks and bytes.
    #[n(2)]
    again: Option<(usize, u32, u32, u64)>,
}

pub fn encode<C, W: Write>(
    parts: &[OutputPart],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    let mut firsts = BTreeMap::new();
    encoder.array(parts.len() as u64)?;
    for (index, OutputPart { object, bytes }) in parts.iter().enumerate() {
        let first = *firsts.entry(object.id).or_insert(index);
        let excerpt = object.excerpt.filter(|_| first < index && parts[first].object.whole() == object.whole());
        let again = excerpt.map(|it| (first, it.first_chunk, object.chunks, object.bytes));
        encoder.encode(Stored { object: again.is_none().then_some(Cow::Borrowed(object)), bytes: *bytes, again })?;
    }
    Ok(())
}

pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<OutputPart>, DecodeError> {
    let mut parts = Vec::<OutputPart>::new();
    for stored in decoder.array_iter()? {
        let Stored { object, bytes, again } = stored?;
        let excerpt = |(earlier, first_chunk, chunks, bytes): (usize, _, _, _)| {
            Some(parts.get(earlier)?.object.whole().excerpt(first_chunk, chunks, bytes))
        };
        let object = object.map(Cow::into_owned).or_else(|| excerpt(again?));
        parts.push(OutputPart { object: object.ok_or_else(|| DecodeError::message("a part has no object"))?, bytes });
    }
    Ok(parts)
}

#[cfg(test)]
mod tests {
    use crate::{Cell, Design, Digest, NodeId, Object, ObjectId, Output, OutputPart, Placement, cbor};

    #[test]
    fn excerpts_of_few_objects_are_short_and_come_back_the_same() {
        let object = |id: u64| {
            let cell = Cell { members: vec![NodeId(1)], design: Design::Subsets { r: 1 } };
            let placement = Placement { cell, first_slot: 3, k: 1, shards: 1, keepers: Vec::new() };
            Object { id: ObjectId(!id), digest: Digest::of(b"a"), chunks: 20, bytes: 900, placement, excerpt: None }
        };
        let part = |index: u32| OutputPart { object: object((index % 5).into()).excerpt(index / 5, 1, 45), bytes: 200 };
        let mut output = Output { parts: (0..100).map(part).collect() };
        output.parts[50].object.placement.k = 2;
        output.parts[60].object = object(0);
        let stored = cbor::encode(&output);
        assert!(stored.len() < 1500, "{}", stored.len());
        assert_eq!(cbor::decode::<Output>(&stored).unwrap(), output);
    }
}
