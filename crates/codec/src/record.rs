//! One run in map output: its token, the number of its format, some fields of fixed width, and a tail of text and body.
//!
//! Where memory allows and there is no text, bodies lie apart, in the order in which they came, and a field gives each
//! one's place. They are then copied a chunk at a time, and only the short records are sorted.
//!
//! Records never leave the process that wrote them, so they are trusted, and built for speed before size.

use bytes::Bytes;
use xorcast_model::engine::Token;

use crate::bits::{width, word_at};
use crate::lane::{Kind, Lane};
use crate::layout::Layout;
use crate::runs::Runs;

/// Fields are written as whole words, so this much must follow the last record.
pub const PADDING_BYTES: usize = 8;
/// So many records stay in the nearest cache while each of their fields is written in turn.
const WRITTEN_AT_ONCE_MAX: usize = 128;

/// A number, as its distance from the least of its kind, in as few bytes as the greatest needs.
#[derive(Clone, Copy)]
pub struct Field {
    offset: usize,
    mask: u64,
    least: i64,
}

impl Field {
    const TOKEN: Self = Self { offset: 0, mask: Token::MAX as u64, least: 0 };

    /// The field that holds the number of a record's format, and where it ends.
    pub fn of_formats(count: usize) -> (Self, usize) {
        let mut end = size_of::<Token>();
        (Self::fitting(0..count as i64, &mut end), end)
    }

    /// Starts at `end`, and moves it.
    fn fitting(values: impl Iterator<Item = i64>, end: &mut usize) -> Self {
        let (least, most) = values.fold((i64::MAX, i64::MIN), |(least, most), it| (least.min(it), most.max(it)));
        let (offset, bytes) = (*end, width(most.wrapping_sub(least) as u64).div_ceil(8));
        *end += bytes as usize;
        Self { offset, mask: u64::MAX.checked_shr(64 - 8 * bytes).unwrap_or(0), least }
    }

    #[inline(always)]
    fn get(&self, record: &[u8]) -> i64 {
        self.least.wrapping_add((word_at(record, self.offset) & self.mask) as i64)
    }

    /// `out` began as zeros, so adding a whole word leaves the neighbours as they are.
    #[inline(always)]
    fn put_each(&self, out: &mut [u8], starts: &[u32], values: impl Iterator<Item = i64>) {
        if self.mask == 0 {
            return;
        }
        for (&start, value) in starts.iter().zip(values) {
            let word = out[start as usize + self.offset..].first_chunk_mut().expect("padding follows");
            *word = (u64::from_le_bytes(*word) | value.wrapping_sub(self.least) as u64).to_le_bytes();
        }
    }
}

/// The runs of one layout that a map has met, with their bodies still where they were read.
pub struct Pile {
    pub layout: Layout,
    pub heads: Vec<Lane>,
    /// Each part's bodies, and how many runs it has.
    parts: Vec<(Bytes, usize)>,
    body_lens: Vec<u32>,
    pub tokens: Vec<Token>,
}

impl Pile {
    pub fn new(layout: Layout) -> Self {
        let heads = Lane::many(layout.columns.len());
        Self { layout, heads, parts: Vec::new(), body_lens: Vec::new(), tokens: Vec::new() }
    }

    pub fn add(&mut self, runs: Runs) {
        runs.append_heads(&mut self.heads);
        let mut start = 0;
        self.body_lens.extend(runs.ends.iter().map(|&end| (end - std::mem::replace(&mut start, end)) as u32));
        self.parts.push((runs.bodies, runs.ends.len()));
    }

    fn texts(&self) -> impl Iterator<Item = &Lane> {
        self.heads.iter().filter(|lane| !lane.bytes.is_empty())
    }

    pub fn tail_lens(&self) -> Vec<u32> {
        let mut lens = self.body_lens.clone();
        for lane in self.texts() {
            lens.iter_mut().enumerate().for_each(|(run, len)| *len += lane.bytes_at(run).len() as u32);
        }
        lens
    }
}

/// Where the records of one layout have their fields.
pub struct Format {
    pub layout: Layout,
    tail_len: Field,
    heads: Vec<HeadFields>,
    /// Where the body starts, if it lies apart.
    body_start: Option<Field>,
    /// All of a record but its tail.
    fixed_bytes: usize,
    /// The same without `body_start`, which some boxes have and others may not.
    pub head_bytes: usize,
    /// About what a head adds to a stream, where its numbers take bits and not whole bytes.
    pub head_weight: u32,
}

struct HeadFields {
    column: usize,
    is_text: bool,
    /// For text, its length.
    value: Field,
    high: Option<Field>,
    is_null: Option<Field>,
}

impl Format {
    /// Its fields start at `end`. If bodies lie apart, they take `apart_bytes` together.
    pub fn fitting(pile: &Pile, tail_lens: &[u32], mut end: usize, apart_bytes: Option<usize>) -> Self {
        let tail_len = Field::fitting(tail_lens.iter().map(|&len| len.into()), &mut end);
        let heads = pile.layout.heads().map(|(index, column)| {
            let (lane, kind) = (&pile.heads[index], column.stored_kind());
            let value = match kind {
                Kind::Bytes => Field::fitting((0..lane.len()).map(|run| lane.bytes_at(run).len() as i64), &mut end),
                _ => Field::fitting(lane.values.iter().copied(), &mut end),
            };
            let high = (kind == Kind::Wide).then(|| Field::fitting(lane.high.iter().copied(), &mut end));
            let is_null = (!lane.nulls.is_empty()).then(|| Field::fitting(0..2, &mut end));
            HeadFields { column: index, is_text: kind == Kind::Bytes, value, high, is_null }
        });
        let (heads, head_bytes) = (heads.collect(), end);
        let head_weight = ((head_bytes - size_of::<Token>()) as u32 * 3 / 4).max(1);
        let body_start = apart_bytes.map(|bytes| Field::fitting([0, bytes as i64].into_iter(), &mut end));
        Self { layout: pile.layout.clone(), tail_len, heads, body_start, fixed_bytes: end, head_bytes, head_weight }
    }

    pub fn record_bytes(&self, tail_len: u32) -> u32 {
        self.fixed_bytes as u32 + if self.body_start.is_some() { 0 } else { tail_len }
    }

    /// Writes each run at its start. Chunks are read from end to end, which the processor foresees, and it is `out` that
    /// is visited at random, while it is still in the cache from being cleared.
    pub fn write(
        &self,
        pile: &Pile,
        tail_lens: &[u32],
        number: (Field, usize),
        starts: &[u32],
        out: &mut [u8],
        apart: &mut Vec<u8>,
    ) {
        let (texts, mut first) = (Vec::from_iter(pile.texts()), 0);
        for (bodies, count) in &pile.parts {
            let (mut bodies, mut apart_end) = (&bodies[..], apart.len() as i64);
            apart.extend_from_slice(if self.body_start.is_some() { bodies } else { &[] });
            for start in (first..first + count).step_by(WRITTEN_AT_ONCE_MAX) {
                let runs = start..(first + count).min(start + WRITTEN_AT_ONCE_MAX);
                let starts = &starts[runs.clone()];
                Field::TOKEN.put_each(out, starts, pile.tokens[runs.clone()].iter().map(|&token| token.into()));
                number.0.put_each(out, starts, std::iter::repeat(number.1 as i64));
                self.tail_len.put_each(out, starts, tail_lens[runs.clone()].iter().map(|&len| len.into()));
                self.heads.iter().for_each(|head| head.write(&pile.heads[head.column], runs.clone(), starts, out));
                if let Some(body_start) = self.body_start {
                    let start_of = |&len: &u32| {
                        apart_end += i64::from(len);
                        apart_end - i64::from(len)
                    };
                    body_start.put_each(out, starts, tail_lens[runs].iter().map(start_of));
                    continue;
                }
                for (run, &start) in runs.zip(starts) {
                    let body = bodies.split_off(..pile.body_lens[run] as usize).expect("the lengths add up");
                    let mut at = start as usize + self.fixed_bytes;
                    for text in texts.iter().map(|lane| lane.bytes_at(run)) {
                        out[at..][..text.len()].copy_from_slice(text);
                        at += text.len();
                    }
                    out[at..][..body.len()].copy_from_slice(body);
                }
            }
            first += count;
        }
    }
}

impl HeadFields {
    fn write(&self, lane: &Lane, runs: std::ops::Range<usize>, starts: &[u32], out: &mut [u8]) {
        if self.is_text {
            self.value.put_each(out, starts, runs.clone().map(|run| lane.bytes_at(run).len() as i64));
        } else {
            self.value.put_each(out, starts, lane.values[runs.clone()].iter().copied());
        }
        if let Some(high) = self.high {
            high.put_each(out, starts, lane.high[runs.clone()].iter().copied());
        }
        if let Some(is_null) = self.is_null {
            for &run in lane.nulls_in(&runs) {
                is_null.put_each(out, &starts[run as usize - runs.start..], std::iter::once(1));
            }
        }
    }
}

/// All that it takes to read the records of one map.
pub struct Formats {
    pub number: Field,
    pub each: Vec<Format>,
    /// Those that lie apart.
    pub bodies: Vec<u8>,
}

impl Formats {
    /// The records in the first `len` of `bytes`. Those that follow only spare the slow reading of a short word.
    #[inline]
    pub fn read<'a>(&'a self, bytes: &'a [u8], len: usize) -> impl Iterator<Item = Record<'a>> {
        let mut at = 0;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let fields = bytes.get(at..).filter(|_| at < len)?;
                let format = &self.each[self.number.get(fields) as usize];
                let tail_len = format.tail_len.get(fields) as u32;
                let tail = match format.body_start {
                    Some(start) => &self.bodies[start.get(fields) as usize..],
                    None => &fields[format.fixed_bytes..],
                };
                at += format.record_bytes(tail_len) as usize;
                let tail = &tail[..tail_len as usize];
                Some(Record { token: Field::TOKEN.get(fields) as Token, format, fields, tail })
            },
        )
    }
}

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub token: Token,
    pub format: &'a Format,
    fields: &'a [u8],
    /// Once [`take_heads`] has taken the text, the body.
    pub tail: &'a [u8],
}

impl Record<'_> {
    /// About what it adds to a stream.
    pub fn weight(&self) -> usize {
        self.tail.len() + self.format.head_weight as usize
    }
}

/// Appends the heads of records that all have this layout.
pub fn take_heads(records: &mut [Record<'_>], layout: &Layout, heads: &mut [Lane]) {
    for (place, (index, column)) in layout.heads().enumerate() {
        let lane = &mut heads[index];
        let fields = || records.iter().map(|record| (&record.format.heads[place], record.fields));
        let is_null = |(head, fields): (&HeadFields, _)| head.is_null.is_some_and(|field| field.get(fields) == 1);
        lane.nulls.extend((lane.values.len() as u32..).zip(fields()).filter(|(_, it)| is_null(*it)).map(|(at, _)| at));
        if column.stored_kind() == Kind::Wide {
            lane.high.extend(fields().flat_map(|(head, fields)| Some(head.high?.get(fields))));
        }
        if column.stored_kind() != Kind::Bytes {
            lane.values.extend(fields().map(|(head, fields)| head.value.get(fields)));
            continue;
        }
        for record in records.iter_mut() {
            let len = record.format.heads[place].value.get(record.fields) as usize;
            lane.push_bytes(record.tail.split_off(..len).expect("the tail has the text"));
        }
    }
}
