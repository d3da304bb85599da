//! Collections whose clones share their contents, and which can be stored.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::RangeSet;
use xorcast_model::Window;
use xorcast_model::cbor::Cbor;

pub(crate) type Map<K, V> = Stored<OrdMap<K, V>>;
pub(crate) type List<T> = Stored<Vector<T>>;

/// Any collection, stored as the list of its items.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Stored<T>(pub T);

impl<T> Deref for Stored<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Stored<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<C, T> Encode<C> for Stored<T>
where
    for<'a> &'a T: IntoIterator<Item: Encode<()>>,
{
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.begin_array()?;
        self.0.into_iter().try_for_each(|item| encoder.encode(item)?.ok())?;
        encoder.end()?.ok()
    }
}

impl<'b, C, T: IntoIterator<Item: Cbor> + FromIterator<T::Item>> Decode<'b, C> for Stored<T> {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.array_iter::<T::Item>()?.collect::<Result<_, _>>().map(Self)
    }
}

/// A set of windows, most of which follow each other.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Runs(Arc<RangeSet<Window>>);

impl<C> Encode<C> for Runs {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.encode(Vec::from_iter(self.0.iter()))?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Runs {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let runs = decoder.decode::<Vec<Range<Window>>>()?;
        Ok(Self(Arc::new(runs.into_iter().filter(|run| !run.is_empty()).collect())))
    }
}

impl Runs {
    pub fn contains(&self, window: Window) -> bool {
        self.0.contains(&window)
    }

    pub fn last(&self) -> Option<Range<Window>> {
        self.0.last().cloned()
    }

    pub fn insert(&mut self, range: Range<Window>) {
        if !range.is_empty() {
            Arc::make_mut(&mut self.0).insert(range);
        }
    }

    pub fn remove(&mut self, range: Range<Window>) {
        if !range.is_empty() && self.0.overlaps(&range) {
            Arc::make_mut(&mut self.0).remove(range);
        }
    }

    pub fn gaps(&self, range: Range<Window>) -> std::vec::IntoIter<Range<Window>> {
        if range.is_empty() { Vec::new() } else { Vec::from_iter(self.0.gaps(&range)) }.into_iter()
    }
}
