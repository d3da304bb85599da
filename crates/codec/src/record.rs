//! One run in map output: its token, its length, its layout's number, its head and its body.
//!
//! Records never leave the process that wrote them, so they are trusted, and built for speed before size.

use xorcast_model::engine::Token;

use crate::bits::{unzigzag, width, word_at, zigzag};
use crate::lane::{Kind, Lane};
use crate::layout::Layout;
use crate::runs::Runs;

/// In place of a number's length in bytes.
const NULL: u8 = u8::MAX;

#[inline]
fn put(out: &mut Vec<u8>, number: u64) {
    let len = width(number).div_ceil(8) as usize;
    let end = out.len() + 1 + len;
    out.push(len as u8);
    out.extend_from_slice(&number.to_le_bytes());
    out.truncate(end);
}

#[inline]
fn take(bytes: &mut &[u8]) -> u64 {
    let len = u32::from(bytes[0]);
    let number = word_at(bytes, 1) & u64::MAX.checked_shr(64 - 8 * len).unwrap_or(0);
    *bytes = &bytes[1 + len as usize..];
    number
}

/// `head` is working space.
pub fn write(out: &mut Vec<u8>, head: &mut Vec<u8>, token: Token, layout: usize, runs: &Runs, run: usize) {
    head.clear();
    put(head, layout as u64);
    for (index, column) in runs.layout.heads() {
        let lane = &runs.heads[index];
        match column.stored_kind() {
            _ if lane.is_null(run) => head.push(NULL),
            Kind::Bytes => {
                put(head, lane.bytes_at(run).len() as u64);
                head.extend_from_slice(lane.bytes_at(run));
            }
            Kind::Wide => [lane.values[run], lane.high[run]].into_iter().for_each(|half| put(head, zigzag(half))),
            _ => put(head, zigzag(lane.values[run])),
        }
    }
    let body = runs.body(run);
    out.extend_from_slice(&token.to_le_bytes());
    put(out, (head.len() + body.len()) as u64);
    out.extend_from_slice(head);
    out.extend_from_slice(body);
}

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub token: Token,
    pub layout: usize,
    pub head_and_body: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (token, mut rest) = bytes.split_first_chunk()?;
            let len = take(&mut rest) as usize;
            let mut own;
            (own, bytes) = rest.split_at(len);
            let layout = take(&mut own) as usize;
            Some(Self { token: Token::from_le_bytes(*token), layout, head_and_body: own })
        })
    }

    /// Appends the head to `heads` and returns the body.
    #[inline]
    pub fn split(&self, layout: &Layout, heads: &mut [Lane]) -> &'a [u8] {
        let mut rest = self.head_and_body;
        for (index, column) in layout.heads() {
            let (lane, kind) = (&mut heads[index], column.stored_kind());
            if rest[0] == NULL {
                lane.push_null(kind);
                rest = &rest[1..];
            } else if kind == Kind::Bytes {
                let len = take(&mut rest) as usize;
                lane.push_bytes(&rest[..len]);
                rest = &rest[len..];
            } else {
                lane.values.push(unzigzag(take(&mut rest)));
                if kind == Kind::Wide {
                    lane.high.push(unzigzag(take(&mut rest)));
                }
            }
        }
        rest
    }
}
