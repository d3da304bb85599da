//! Stores the maps and sets whose clones share their nodes: `#[cbor(n(0), with = "persistent::map")]`.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use xorcast_model::cbor::{self, Cbor};

type Written<W> = Result<(), minicbor::encode::Error<<W as minicbor::encode::Write>::Error>>;
type Read<T> = Result<T, minicbor::decode::Error>;

pub mod map {
    use imbl::OrdMap;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};
    use xorcast_model::cbor::Cbor;

    pub fn encode<C, K: Cbor + Ord, V: Cbor, W: Write>(
        map: &OrdMap<K, V>,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> super::Written<W> {
        encoder.map(map.len() as u64)?;
        map.iter().try_for_each(|(key, value)| encoder.encode(key)?.encode(value)?.ok())
    }

    pub fn decode<C, K: Cbor + Ord + Clone, V: Cbor + Clone>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> super::Read<OrdMap<K, V>> {
        decoder.map_iter::<K, V>()?.collect()
    }
}

pub mod set {
    use imbl::OrdSet;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};
    use xorcast_model::cbor::Cbor;

    pub fn encode<C, T: Cbor + Ord, W: Write>(
        set: &OrdSet<T>,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> super::Written<W> {
        encoder.array(set.len() as u64)?;
        set.iter().try_for_each(|item| encoder.encode(item)?.ok())
    }

    pub fn decode<C, T: Cbor + Ord + Clone>(decoder: &mut Decoder<'_>, _: &mut C) -> super::Read<OrdSet<T>> {
        decoder.array_iter::<T>()?.collect()
    }
}

/// A large value in such a map. It is copied only when it changes while a clone still has it.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub struct Shared<T: Cbor>(#[cbor(n(0), with = "cbor::shared")] Arc<T>);

impl<T: Cbor> Shared<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(value))
    }

    pub fn into_inner(self) -> T
    where
        T: Clone,
    {
        Arc::unwrap_or_clone(self.0)
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn if_unshared(&mut self) -> Option<&mut T> {
        Arc::get_mut(&mut self.0)
    }
}

impl<T: Cbor> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Cbor + Clone> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}
