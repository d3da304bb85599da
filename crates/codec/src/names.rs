//! The names in a sparse run. They are sorted, so each takes only its distance from the last.

use std::cmp::Ordering;

use fearless_simd::{Level, dispatch};

use crate::Decoded;
use crate::bits::{BitReader, BitWriter};
use crate::integers::BLOCK_LEN_MAX;
use crate::lane::{Kind, Lane};
use crate::scatter::Rice;

/// Most runs are a few rows of a far feeder, or late ones. To clear room for a long one would take longer than they do.
const SHORT_RUN_ROWS_MAX: usize = 8;

#[inline(always)]
fn compare(kind: Kind, (left, a): (&Lane, usize), (right, b): (&Lane, usize)) -> Ordering {
    match kind {
        Kind::Bytes => left.bytes_at(a).cmp(right.bytes_at(b)),
        Kind::Wide => (left.high[a], left.values[a]).cmp(&(right.high[b], right.values[b])),
        _ => left.values[a].cmp(&right.values[b]),
    }
}

/// A stable sort of consecutive rows, which have these names.
pub fn sort(rows: &mut [u32], kind: Kind, names: &Lane) {
    let first = rows[0];
    if kind != Kind::Integer {
        return rows.sort_by(|a, b| compare(kind, (names, (a - first) as usize), (names, (b - first) as usize)));
    }
    let entry = |(&name, row): (&i64, u32)| i128::from(name) << 32 | i128::from(row);
    let mut entries = Vec::from_iter(names.values.iter().zip(first..).map(entry));
    entries.sort_unstable();
    rows.iter_mut().zip(entries).for_each(|(row, entry)| *row = entry as u32);
}

/// Each name once, in order.
pub fn distinct(kind: Kind, names: &Lane) -> Lane {
    let (mut rows, mut distinct) = (Vec::from_iter(0..names.len() as u32), Lane::default());
    if !rows.is_empty() {
        sort(&mut rows, kind, names);
    }
    rows.dedup_by(|a, b| names.same(kind, *a as usize, *b as usize));
    distinct.gather(kind, names, rows.iter().map(|&row| row as usize));
    distinct
}

/// Where each of `names` is in `list`, or else where it belongs. Both ascend.
pub fn places<'a>(kind: Kind, list: &'a Lane, names: &'a Lane) -> impl Iterator<Item = Result<usize, usize>> + 'a {
    let mut start = 0;
    (0..names.len()).map(move |row| {
        let order = |place: usize| compare(kind, (list, place), (names, row));
        // It is mostly the next one.
        let mut stride = 1;
        while start + stride <= list.len() && order(start + stride - 1).is_lt() {
            (start, stride) = (start + stride, 2 * stride);
        }
        while stride > 1 {
            stride /= 2;
            start += if start + stride <= list.len() && order(start + stride - 1).is_lt() { stride } else { 0 };
        }
        if start < list.len() && order(start).is_eq() { Ok(start) } else { Err(start) }
    })
}

/// Both ascend, and so does the result.
pub fn merged(kind: Kind, list: &Lane, news: &Lane) -> Lane {
    let (mut merged, mut start) = (Lane::default(), 0);
    merged.values.reserve_exact(list.len() + news.len());
    merged.high.reserve_exact(list.high.len() + news.high.len());
    merged.bytes.reserve_exact(list.bytes.len() + news.bytes.len());
    for (row, Ok(end) | Err(end)) in places(kind, list, news).enumerate() {
        merged.extend(kind, list, std::mem::replace(&mut start, end)..end);
        merged.extend(kind, news, row..row + 1);
    }
    merged.extend(kind, list, start..list.len());
    merged
}

/// With `first_bits`, no name has more.
pub fn write(out: &mut BitWriter, first_bits: Option<u32>, names: &[i64]) {
    match first_bits {
        Some(bits) => out.put(names[0] as u64, bits),
        None => out.signed(names[0]),
    }
    match names.len() {
        1 => {}
        ..=SHORT_RUN_ROWS_MAX => write_gaps::<SHORT_RUN_ROWS_MAX>(out, names),
        _ => write_gaps::<BLOCK_LEN_MAX>(out, names),
    }
}

fn write_gaps<const LEN_MAX: usize>(out: &mut BitWriter, names: &[i64]) {
    let (mut gaps, mut repeats, mut count) = ([0; LEN_MAX], [0_u8; LEN_MAX], 0);
    for (at, pair) in names.windows(2).enumerate() {
        (gaps[count], repeats[at - count]) = (pair[1].wrapping_sub(pair[0]).wrapping_sub(1) as u64, at as u8);
        count += usize::from(pair[0] != pair[1]);
    }
    out.positions(repeats[..names.len() - 1 - count].iter().map(|&at| at.into()), names.len() - 1);
    if count > 0 {
        dispatch!(Level::new(), _ => {
            let (rice, _) = Rice::fitting(&gaps[..count]);
            rice.write(out);
            rice.write_each::<LEN_MAX>(out, gaps[..count].iter().copied());
        });
    }
}

/// `names` must be zeros.
#[inline(always)]
pub fn read(source: &mut BitReader<'_>, first_bits: Option<u32>, names: &mut [i64]) -> Decoded<()> {
    let mut bits = *source;
    let mut name = first_bits.map(|first_bits| bits.take(first_bits) as i64).unwrap_or_else(|| bits.signed());
    names[0] = name;
    let later = &mut names[1..];
    if !later.is_empty() {
        let mut gaps = later.len();
        bits.positions(later.len(), |repeat| (later[repeat], gaps) = (1, gaps - 1))?;
        let rice = (gaps > 0).then(|| Rice::read(&mut bits));
        for place in later {
            if let (0, Some(rice)) = (*place, rice) {
                name = name.wrapping_add(1).wrapping_add_unsigned(rice.read_one(&mut bits));
            }
            *place = name;
        }
    }
    *source = bits;
    Ok(())
}
