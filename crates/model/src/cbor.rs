//! The format that can grow: that of the log's entries, snapshots and messages.
//!
//! A type derives minicbor's `Encode` and `Decode`, and numbers its fields and variants. An enum is `#[cbor(flat)]`.
//!
//! | Change | How |
//! |---|---|
//! | Rename anything | Freely |
//! | Add a field | Give it the next number, and make it an `Option` or `#[cbor(default)]`. Older releases skip it |
//! | Add a variant | Give it the next number. Older releases cannot read it, so it needs a new cluster version |
//! | Remove either | Never use its number again |

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};

use crate::wire::{self, Malformed};

/// What can be written in this format and read back.
pub trait Cbor: Encode<()> + for<'b> Decode<'b, ()> {}

impl<T: Encode<()> + for<'b> Decode<'b, ()>> Cbor for T {}

pub fn encode<T: Encode<()> + ?Sized>(value: &T) -> Bytes {
    minicbor::to_vec(value).expect("writing to memory cannot fail").into()
}

pub fn decode<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<T, Malformed> {
    match decode_front(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed::because(format_args!("{} bytes follow its end", rest.len()))),
    }
}

/// The first value, and what follows it.
pub fn decode_front<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<(T, &'b [u8]), Malformed> {
    let mut decoder = Decoder::new(bytes);
    let value = decoder.decode().map_err(Malformed::because)?;
    Ok((value, &bytes[decoder.position()..]))
}

/// For long, repetitive values, such as lists of objects.
pub fn encode_compressed<T: Encode<()> + ?Sized>(value: &T) -> Bytes {
    wire::compress(&encode(value))
}

pub fn decode_compressed<T: for<'b> Decode<'b, ()>>(bytes: &[u8]) -> Result<T, Malformed> {
    decode(&wire::inflate(bytes)?)
}

/// For a field with an `Arc` or `Bytes` in it, which minicbor does not know: `#[cbor(n(0), with = "cbor::shared")]`.
/// Such a field needs `default` to be added later, even if it is an `Option`.
pub mod shared {
    use std::collections::{BTreeMap, VecDeque};
    use std::sync::Arc;

    use bytes::Bytes;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};

    use super::Cbor;

    type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;
    type Read<T> = Result<T, minicbor::decode::Error>;

    pub fn encode<C, T: Shared, W: Write>(value: &T, encoder: &mut Encoder<W>, _: &mut C) -> Written<W> {
        value.write(encoder)
    }

    pub fn decode<C, T: Shared>(decoder: &mut Decoder<'_>, _: &mut C) -> Read<T> {
        T::read(decoder)
    }

    pub trait Shared: Sized {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W>;
        fn read(decoder: &mut Decoder<'_>) -> Read<Self>;
    }

    impl<T: Cbor> Shared for Arc<T> {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
            encoder.encode(&**self)?.ok()
        }

        fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
            decoder.decode().map(Arc::new)
        }
    }

    impl Shared for Arc<str> {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
            encoder.str(self)?.ok()
        }

        fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
            decoder.str().map(Arc::from)
        }
    }

    impl Shared for Bytes {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
            encoder.bytes(self)?.ok()
        }

        fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
            decoder.bytes().map(Bytes::copy_from_slice)
        }
    }

    impl<T: Shared> Shared for Option<T> {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
            match self {
                Some(value) => value.write(encoder),
                None => encoder.null()?.ok(),
            }
        }

        fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
            match decoder.datatype()? {
                minicbor::data::Type::Null => decoder.null().map(|()| None),
                _ => T::read(decoder).map(Some),
            }
        }
    }

    macro_rules! shared_list {
        ($list:ident) => {
            impl<T: Shared> Shared for $list<T> {
                fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
                    encoder.array(self.len() as u64)?;
                    self.iter().try_for_each(|item| item.write(encoder))
                }

                fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
                    (0..stated(decoder.array()?)?).map(|_| T::read(decoder)).collect()
                }
            }
        };
    }

    shared_list!(Vec);
    shared_list!(VecDeque);

    impl<K: Cbor + Ord, T: Shared> Shared for BTreeMap<K, T> {
        fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
            encoder.map(self.len() as u64)?;
            self.iter().try_for_each(|(key, value)| value.write(encoder.encode(key)?))
        }

        fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
            (0..stated(decoder.map()?)?).map(|_| Ok((decoder.decode()?, T::read(decoder)?))).collect()
        }
    }

    fn stated(length: Option<u64>) -> Read<u64> {
        length.ok_or_else(|| minicbor::decode::Error::message("a list must state its length"))
    }
}
