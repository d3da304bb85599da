//! A few files of one holder, compressed together.

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder, decode};
use xorcast_model::cbor;
use xorcast_model::wire::Malformed;

use crate::file::FileFacts;
use crate::persistent::Shared;
use crate::{Position, Source};

const FILES_MAX: usize = 16;
/// A long history must not slow down the files that follow it.
const PACKED_BYTES_MAX: usize = 8 << 10;
/// A list's head and a compressor add less than this to so few bytes.
const GROWTH_BYTES_MAX: usize = 256;

/// A change copies only the file that it is to.
pub(crate) type BlockFiles = Vec<Shared<FileFacts>>;

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Block {
    #[n(0)]
    pub holder: Source,
    #[n(1)]
    pub files: u32,
    /// How many kept windows have it among theirs.
    #[n(2)]
    pub windows: u32,
    #[n(3)]
    pub changed_at: Position,
    #[n(4)]
    body: Body,
    /// Then it stands for all of that manifest's blocks, and has no holder and no bytes.
    #[n(5)]
    pub manifest: Option<Position>,
}

/// Both forms are stored alike, and no rule can tell them apart. So boxes need not agree on which a block has.
#[derive(Clone, Debug)]
enum Body {
    Packed(Bytes),
    /// With a bound on its bytes before compression, if that was cheap to keep.
    Loose(Arc<BlockFiles>, Option<usize>),
}

impl Block {
    /// It is here, and of a kept window.
    pub fn is_in_use(&self) -> bool {
        self.manifest.is_none() && self.windows > 0
    }

    pub(super) fn of(holder: Source) -> Self {
        Self { holder, ..Self::default() }
    }

    /// It stands for a manifest's.
    pub(super) fn sealed(files: u32, windows: u32) -> Self {
        Self { files, windows, ..Self::default() }
    }

    pub(super) fn has_room(&self) -> bool {
        let is_short = |bytes| bytes + GROWTH_BYTES_MAX < PACKED_BYTES_MAX;
        let is_plainly_short = match &self.body {
            Body::Packed(_) => false,
            Body::Loose(files, bytes_max) => bytes_max.is_some_and(is_short) || is_short(encoded_bytes(&**files)),
        };
        (self.files as usize) < FILES_MAX && (is_plainly_short || self.body.packed().len() < PACKED_BYTES_MAX)
    }

    pub fn check(&self) -> Result<(), Malformed> {
        cbor::decode_compressed::<BlockFiles>(&self.body.packed()).map(drop)
    }

    pub fn files(&self) -> Cow<'_, [Shared<FileFacts>]> {
        match &self.body {
            Body::Packed(bytes) => Cow::Owned(cbor::decode_compressed(bytes).expect("it was packed here, or checked")),
            Body::Loose(files, _) => Cow::Borrowed(files),
        }
    }

    pub fn unpack(&self) -> Vec<FileFacts> {
        self.files().into_owned().into_iter().map(Shared::into_inner).collect()
    }

    pub fn pack(&mut self, files: &[FileFacts]) {
        self.body = Body::Packed(compressed(files));
    }

    pub(super) fn keep_loose(&mut self, files: BlockFiles) {
        let (earlier, bytes_max) = match &self.body {
            Body::Packed(_) => (&[][..], Some(0)),
            Body::Loose(files, bytes_max) => (&files[..], *bytes_max),
        };
        let is_new =
            |(index, file): &(usize, &Shared<_>)| earlier.get(*index).is_none_or(|it| !it.is_shared_with(file));
        let bytes_max = match files.iter().enumerate().filter(is_new).at_most_one() {
            Ok(file) => bytes_max.map(|sum| sum + file.map_or(0, |(_, it)| encoded_bytes(it))),
            Err(_) => None,
        };
        self.body = Body::Loose(Arc::new(files), bytes_max);
    }

    pub(super) fn tighten(&mut self) {
        self.body = Body::Packed(self.body.packed());
    }
}

fn compressed(files: &[impl Encode<()>]) -> Bytes {
    // A compressor leaves room for the worst case, which would stay allocated.
    Bytes::copy_from_slice(&cbor::encode_compressed(files))
}

fn encoded_bytes(value: &impl Encode<()>) -> usize {
    struct Counter(usize);

    impl Write for Counter {
        type Error = Infallible;

        fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
            self.0 += bytes.len();
            Ok(())
        }
    }

    let mut counter = Counter(0);
    minicbor::encode(value, &mut counter).expect("counting cannot fail");
    counter.0
}

impl Body {
    fn packed(&self) -> Bytes {
        match self {
            Self::Packed(bytes) => bytes.clone(),
            Self::Loose(files, _) => compressed(files),
        }
    }
}

impl Default for Body {
    fn default() -> Self {
        Self::Packed(Bytes::new())
    }
}

impl PartialEq for Body {
    fn eq(&self, other: &Self) -> bool {
        self.packed() == other.packed()
    }
}

impl<C> Encode<C> for Body {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        cbor::shared::encode(&self.packed(), encoder, context)
    }
}

impl<'b, C> Decode<'b, C> for Body {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        cbor::shared::decode(decoder, context).map(Self::Packed)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::Digest;

    use super::*;

    /// Digests do not compress, so these cross the limit in both forms.
    #[test]
    fn a_loose_block_is_stored_and_has_room_just_as_a_packed_one() {
        let mut verdicts = Vec::new();
        for digests in 400..600_u32 {
            let possible_menders = Some((0..digests).map(|it| Digest::of(&it.to_le_bytes())).collect());
            let file = FileFacts { possible_menders, ..FileFacts::default() };
            let (mut loose, mut packed) = (Block::default(), Block::default());
            loose.keep_loose(vec![Shared::new(file.clone())]);
            packed.pack(&[file]);
            assert_eq!((cbor::encode(&loose), loose.has_room()), (cbor::encode(&packed), packed.has_room()));
            verdicts.push(loose.has_room());
        }
        assert!(verdicts.contains(&true) && verdicts.contains(&false));
    }
}
