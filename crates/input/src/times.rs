//! Any set of windows, kept as its runs.

use std::ops::{Deref, Range};

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use rangemap::RangeSet;
use xorcast_model::Window;

use crate::window_after;

pub(crate) const ALL_TIME: Range<Window> = Window::EARLIEST..Window { start_unix_s: i64::MAX };

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Times(RangeSet<Window>);

pub(crate) fn time_of(window: Window, window_s: u32) -> Range<Window> {
    window..window_after(window, window_s.into())
}

pub(crate) fn common(a: &Range<Window>, b: &Range<Window>) -> Range<Window> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Times {
    pub fn add(&mut self, runs: impl IntoIterator<Item = Range<Window>>) {
        self.0.extend(runs.into_iter().filter(|it| !it.is_empty()));
    }

    pub fn take_out(&mut self, runs: impl IntoIterator<Item = Range<Window>>) {
        runs.into_iter().filter(|it| !it.is_empty()).for_each(|it| self.0.remove(it));
    }

    pub fn runs(&self) -> impl DoubleEndedIterator<Item = Range<Window>> {
        self.0.iter().cloned()
    }

    pub fn within(&self, range: Range<Window>) -> impl DoubleEndedIterator<Item = Range<Window>> {
        let runs = (!range.is_empty()).then(|| self.0.overlapping(range.clone())).into_iter().flatten();
        runs.map(move |run| common(run, &range))
    }

    pub fn hull(&self) -> Option<Range<Window>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }
}

impl Deref for Times {
    type Target = RangeSet<Window>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl FromIterator<Range<Window>> for Times {
    fn from_iter<I: IntoIterator<Item = Range<Window>>>(runs: I) -> Self {
        let mut times = Self::default();
        times.add(runs);
        times
    }
}

impl<C> Encode<C> for Times {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), minicbor::encode::Error<W::Error>> {
        encoder.encode(Vec::from_iter(self.runs()))?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Times {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        decoder.array_iter()?.collect()
    }
}
